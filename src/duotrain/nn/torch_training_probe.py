"""Finds properties of a PyTorch module that affect only training, not a stored model's scores."""

import itertools
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from duotrain.exit_status import is_transient_error
from duotrain.nn.torch_calls import (
    ModuleFunction,
    apply_torch_settings,
    flatten_tensors,
    is_allocation_error,
    observe_operators,
    scale_backward,
)
from duotrain.nn.torch_probe import (
    ROW_SPANS,
    add_weight_noise,
    are_values_close,
    computes_in_dtype,
    depends_on_counter,
    draw_probe_values,
)
from duotrain.ring.types import Floats

_TOLERANCE = 1e-5  # A module may compute in float32.
_PARTITION_TOLERANCE = 1e-3  # An iterative solver's stopping criterion may span all rows.
# Powers of two, for which a linear backward pass rounds exactly as it does for the divisor 1.
_GRADIENT_DIVISORS = (2.0**24, 2.0**-12)
_FLOAT16_GRADIENT_DIVISOR = 2.0**-4  # The others would underflow and overflow.
# A weight constraint is often inactive at the initial weights.
_WEIGHT_OFFSETS = (1.0, -1.0, 16.0, -16.0)
# Pruning changes only small weights, and quantization can commute with an integer offset.
_WEIGHT_BOUNDS = (2.0**-12, 2.0**-6, 1.0)
_LARGE_INPUT_FACTOR = 64.0  # A penalty may apply only to large activations.
# A fixed-point iteration may never converge with the probe's weights, inputs or gradients.
_OPERATOR_LIMIT_FACTOR = 16


@dataclass(frozen=True)
class TrainingProbe:
    function: ModuleFunction
    initial_weights: Floats
    inputs: Floats

    def depends_on_gradient_scale(self) -> bool:
        """Return whether `backward(c * gradient)` differs from `c * backward(gradient)`."""
        import torch

        def has_other_gradients(divisor: float) -> bool:
            pairs = zip(self._compute_gradients(divisor), self._compute_gradients(1), strict=True)
            return not all(are_values_close(*pair, _TOLERANCE) for pair in pairs)

        def has_penalty(input_factor: float) -> bool:
            with self._limit_operator_count():
                gradients = self._run_passes(self._noisy_weights, 1, 0.0, input_factor=input_factor)
            return any((np.abs(each) > 0).any() for each in gradients)

        def has_float16() -> bool:
            return computes_in_dtype(
                self.function, self.initial_weights, self.inputs, True, torch.float16
            )

        if any(_evaluate_predicate(has_penalty, each) for each in (1.0, _LARGE_INPUT_FACTOR)):
            return True
        if not any(_evaluate_predicate(has_other_gradients, each) for each in _GRADIENT_DIVISORS):
            return False
        return not _evaluate_predicate(has_float16) or _evaluate_predicate(
            has_other_gradients, _FLOAT16_GRADIENT_DIVISOR
        )

    def allows_interleaved_calls(self) -> bool:
        """Return whether a backward pass is unaffected by a later forward pass of other rows."""

        def has_equal_gradients() -> bool:
            function, weights = self.function, self._noisy_weights
            operator_limit = self._limit_operator_count()  # This calls the module too.
            outputs, backward = function.forward(weights, self.inputs, is_training=True)
            function.forward(weights, self.inputs[:0:-1].copy(), is_training=True)
            gradient = draw_probe_values("gradient", *outputs.shape)
            with operator_limit:
                actual = backward(gradient.copy())
            expected = function.run_passes_atomically(weights, self.inputs, gradient)
            return all(map(np.array_equal, actual, expected))

        with apply_torch_settings(self.function.default_dtype):
            return _evaluate_predicate(has_equal_gradients)

    def has_nonadditive_gradients(self, batch_size: int) -> bool:
        """Return whether the gradients of a mean loss depend on how the rows are partitioned."""

        def depends_on_partition(divisor: float, gradient_bound: float) -> bool:
            input_gradients, weight_gradients = zip(
                *(self._compute_gradients(divisor, gradient_bound, rows) for rows in ROW_SPANS),
                strict=True,
            )
            joined = np.concatenate(input_gradients), np.sum(weight_gradients, axis=0)
            pairs = zip(joined, self._compute_gradients(divisor, gradient_bound), strict=True)
            return not all(are_values_close(*pair, _PARTITION_TOLERANCE) for pair in pairs)

        # A zero gradient isolates a term that each chunk would add again, such as weight decay.
        return self.depends_on_gradient_scale() and (
            _evaluate_predicate(depends_on_partition, batch_size, 1.0)
            or _evaluate_predicate(depends_on_partition, max(_GRADIENT_DIVISORS), 0.0)
        )

    def has_weight_constraint(self, is_update_nonlinear: bool) -> bool:
        """Return whether the module changes its parameters in a way that must persist.

        Training discards each change, which is exact for a linear projection, such as a mask,
        that evaluation applies too. `is_update_nonlinear` tells whether the optimizer's update is
        nonlinear in the weights.
        """
        noisy_weights = self._noisy_weights
        uniforms = draw_probe_values("offsets", 1, noisy_weights.size)[0]
        samples = itertools.chain(
            (noisy_weights + offset * np.sign(uniforms) for offset in _WEIGHT_OFFSETS),
            (bound * uniforms for bound in _WEIGHT_BOUNDS),
        )

        def affects_next_step(weights: Floats) -> bool:
            constrained = self._compute_constrained_weights(weights)
            if np.array_equal(constrained, weights):
                return False
            actual, expected = (
                self._compute_constrained_weights(
                    each - weights + noisy_weights + is_update_nonlinear * np.sin(each)
                )
                for each in (weights, constrained)
            )
            return not are_values_close(actual, expected, _TOLERANCE)

        def affects_evaluation() -> bool:
            _, gradient = self._compute_gradients(1)
            weights = self.initial_weights - gradient / (1 + np.linalg.norm(gradient))
            constrained = self._compute_constrained_weights(weights)
            if np.array_equal(constrained, weights):
                return False
            actual, expected = (
                self.function.forward(each, self.inputs, is_training=False)[0]
                for each in (weights, constrained)
            )
            return not are_values_close(actual, expected, _TOLERANCE)

        return _evaluate_predicate(affects_evaluation) or any(
            _evaluate_predicate(affects_next_step, weights) for weights in samples
        )

    def has_mutating_post_accumulate_hook(self) -> bool:
        """Return whether a hook that only `Tensor.backward` calls would change an update."""
        import torch

        parameters = list(self.function.module.parameters())

        def changes_update() -> bool:
            _, expected = self._compute_gradients(1, 1 / len(self.inputs))
            weights = self.function.read_weights()
            with apply_torch_settings(self.function.default_dtype):
                outputs = self.function.module(torch.tensor(self.inputs).requires_grad_().clone())
                gradient = draw_probe_values("gradient", *outputs.shape) / len(self.inputs)
                outputs.backward(torch.from_numpy(gradient))
            actual = flatten_tensors(
                torch.zeros_like(each) if each.grad is None else each.grad for each in parameters
            )
            pairs = (actual, expected), (self.function.read_weights(), weights)
            return not all(are_values_close(*pair, _TOLERANCE) for pair in pairs)

        has_hook = any(each._post_accumulate_grad_hooks for each in parameters)
        return has_hook and _evaluate_predicate(changes_update)

    def has_counter_dependent_gradients(self) -> bool:
        """Call this last, because it leaves the module's counters advanced."""
        return _evaluate_predicate(
            depends_on_counter, self.function, self.function, lambda _: self._compute_gradients(1)
        )

    def _compute_gradients(
        self, divisor: float, gradient_bound: float = 1.0, rows: slice = slice(None)
    ) -> tuple[Floats, Floats]:
        with self._limit_operator_count():
            return self._run_passes(self._noisy_weights, divisor, gradient_bound, rows)

    def _compute_constrained_weights(self, weights: Floats) -> Floats:
        """Return what the parameters hold after both passes with `weights`."""
        with self._limit_operator_count():
            self._run_passes(weights)
        return self.function.read_weights()

    def _run_passes(
        self,
        weights: Floats,
        divisor: float = 1,
        gradient_bound: float = 1.0,
        rows: slice = slice(None),
        input_factor: float = 1.0,
    ) -> tuple[Floats, Floats]:
        inputs = input_factor * self.inputs[rows]
        outputs, backward = self.function.forward(weights, inputs, is_training=True)
        gradient = draw_probe_values("gradient", len(self.inputs), outputs.shape[1])
        return scale_backward(backward, divisor)(gradient_bound * gradient[rows])

    def _limit_operator_count(self) -> AbstractContextManager[None]:
        operator_counter, operator_limit = itertools.count(1), self._operator_limit

        def check_operator_count(_result: object) -> None:
            if next(operator_counter) > operator_limit:
                raise RuntimeError(f"the module ran more than {operator_limit} operators")

        return observe_operators(check_operator_count)

    @cached_property
    def _operator_limit(self) -> int:
        operator_counter = itertools.count()
        with observe_operators(lambda _result: next(operator_counter)):
            self._run_passes(self._noisy_weights)
        return _OPERATOR_LIMIT_FACTOR * next(operator_counter)

    @property
    def _noisy_weights(self) -> Floats:
        return add_weight_noise(self.initial_weights)


def _evaluate_predicate(predicate: Callable[..., bool], *arguments: object) -> bool:
    """Return False if the module raises, because it may accept only a narrower range of values."""
    try:
        return predicate(*arguments)
    except Exception as error:
        if is_transient_error(error):
            raise
        if is_allocation_error(error):
            raise MemoryError from None
        return False
