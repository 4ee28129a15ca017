"""Runs the PyTorch modules of setup versions 1 to 5 as their releases did, without a capture.

Such a module may have gradient hooks and in-place constraints. Two probes select how its backward
pass is called, and the digests of stored runs depend on their results.
"""

from collections.abc import Callable
from functools import cached_property, partial

import numpy as np
import torch

from duotrain.config.job import Job
from duotrain.nn.pytorch.eager import (
    ModuleFunction,
    OperatorObserver,
    apply_torch_settings,
    create_function,
    draw_probe_inputs,
    translate_factory_errors,
)
from duotrain.nn.pytorch.function import Backward, raise_resource_error
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.tensors import compute_gradients, split_weights
from duotrain.nn.pytorch.values import add_weight_noise, are_values_close, draw_probe_values
from duotrain.ring.types import Floats

_TOLERANCE = 1e-5  # A module may compute in float32.
# Powers of two, for which a linear backward pass rounds exactly as it does for the divisor 1.
_GRADIENT_DIVISORS = (2.0**24, 2.0**-12)
_FLOAT16_GRADIENT_DIVISOR = 2.0**-4  # The others would underflow and overflow.
_LARGE_INPUT_FACTOR = 64.0  # A penalty may apply only to large activations.
# A fixed-point iteration may never converge with the probe's weights, inputs or gradients.
_OPERATOR_LIMIT_FACTOR = 16


class EagerFunction:
    """Calls the user's code in this process."""

    def __init__(self, job: Job, source: ModuleSource) -> None:
        with translate_factory_errors(source):
            self._function = create_function(source)
        # Layers pass on the gradient of the summed loss, whereas PyTorch passes that of the mean.
        is_averaged = job.get_rules().averages_module_gradient
        self._gradient_divisor = job.training.batch_size if is_averaged else 1
        self._probe = _BackwardProbe(self._function, draw_probe_inputs(source))

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        divisor, probe = self._gradient_divisor, self._probe
        with apply_torch_settings(self._function.default_dtype):
            is_scaled = is_training and divisor != 1 and probe.depends_on_gradient_scale
            repeats_forward = is_training and not probe.allows_interleaved_calls
        outputs, backward = self._function.forward(weights, inputs, is_training)
        repeat_passes = partial(_run_passes, self._function, weights, inputs)
        if repeats_forward:
            backward = repeat_passes

        def run_both_passes(gradient: Floats) -> tuple[Floats, Floats]:
            """An inactive nonlinearity, such as a wide clamp, must not change the rounding."""
            scaled, unscaled = repeat_passes(gradient, divisor), backward(gradient)
            return unscaled if all(map(_differs_only_by_rounding, unscaled, scaled)) else scaled

        return outputs, run_both_passes if is_scaled else backward


class _BackwardProbe:
    def __init__(self, function: ModuleFunction, inputs: Floats) -> None:
        self._function, self._inputs = function, inputs
        self._weights = add_weight_noise(function.initial_weights)

    @cached_property
    def depends_on_gradient_scale(self) -> bool:
        """Whether `backward(c * gradient)` differs from `c * backward(gradient)`."""

        def has_other_gradients(divisor: float) -> bool:
            pairs = zip(self._compute_gradients(divisor), self._compute_gradients(1), strict=True)
            return not all(are_values_close(*pair, _TOLERANCE) for pair in pairs)

        def has_penalty(input_factor: float) -> bool:
            gradients = self._compute_gradients(1, 0.0, input_factor)
            return any((np.abs(each) > 0).any() for each in gradients)

        def has_float16() -> bool:
            weights = self._function.initial_weights
            return self._function.computes_in_dtype(weights, self._inputs, True, torch.float16)

        if any(_evaluate_predicate(has_penalty, each) for each in (1.0, _LARGE_INPUT_FACTOR)):
            return True
        if not any(_evaluate_predicate(has_other_gradients, each) for each in _GRADIENT_DIVISORS):
            return False
        return not _evaluate_predicate(has_float16) or _evaluate_predicate(
            has_other_gradients, _FLOAT16_GRADIENT_DIVISOR
        )

    @cached_property
    def allows_interleaved_calls(self) -> bool:
        """Whether a backward pass is unaffected by a later forward pass of other rows."""

        def has_equal_gradients() -> bool:
            function, weights, inputs = self._function, self._weights, self._inputs
            observer = OperatorObserver(self._operator_limit)  # This calls the module too.
            outputs, backward = function.forward(weights, inputs, is_training=True)
            function.forward(weights, inputs[:0:-1].copy(), is_training=True)
            gradient = draw_probe_values("gradient", *outputs.shape)
            with observer:
                actual = backward(gradient.copy())
            return all(
                map(np.array_equal, actual, _run_passes(function, weights, inputs, gradient))
            )

        return _evaluate_predicate(has_equal_gradients)

    def _compute_gradients(self, *arguments: float) -> tuple[Floats, Floats]:
        with OperatorObserver(self._operator_limit):
            return self._run_probe(*arguments)

    def _run_probe(
        self, divisor: float = 1, gradient_bound: float = 1.0, input_factor: float = 1.0
    ) -> tuple[Floats, Floats]:
        outputs, backward = self._function.forward(self._weights, input_factor * self._inputs, True)
        gradient = gradient_bound * draw_probe_values("gradient", *outputs.shape)
        return _run_scaled_backward(backward, gradient, divisor)

    @cached_property
    def _operator_limit(self) -> int:
        with OperatorObserver() as observer:
            self._run_probe()
        return _OPERATOR_LIMIT_FACTOR * int(observer.operator_count)


class _Format2Function(ModuleFunction):
    """Has the gradients in the fingerprints of model format 2. Never train with them.

    Activation checkpointing repeats the forward pass with the initial weights here.
    """

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        def backward(gradient: Floats) -> tuple[Floats, Floats]:
            with apply_torch_settings(self.default_dtype):
                self.load_weights(self.initial_weights, is_training=True)
                leaf, flat = (torch.tensor(each, requires_grad=True) for each in (inputs, weights))
                shapes = {name: each.shape for name, each in self.module.named_parameters()}
                views = dict(zip(shapes, split_weights(flat, list(shapes.values())), strict=True))
                outputs = torch.func.functional_call(self.module, views, (leaf.clone(),))
                return compute_gradients(outputs, gradient, leaf, [flat])

        return super().forward(weights, inputs, is_training)[0], backward


def compute_stored_projections(
    source: ModuleSource, weights: Floats, is_format_2: bool
) -> list[int | None]:
    with translate_factory_errors(source):
        function = create_function(source, _Format2Function if is_format_2 else ModuleFunction)
    return function.compute_projections(weights, source.in_features)


def _run_passes(
    function: ModuleFunction, weights: Floats, inputs: Floats, gradient: Floats, divisor: int = 1
) -> tuple[Floats, Floats]:
    """Return the gradients of a training call, with no other call between its two passes."""
    with apply_torch_settings(function.default_dtype):
        _, backward = function.forward(weights, inputs, is_training=True)
        return _run_scaled_backward(backward, gradient, divisor)


def _run_scaled_backward(
    backward: Backward, gradient: Floats, divisor: float
) -> tuple[Floats, Floats]:
    input_gradient, weight_gradient = backward(gradient / divisor)
    return input_gradient * divisor, weight_gradient * divisor


def _differs_only_by_rounding(actual: Floats, expected: Floats) -> bool:
    limit = _TOLERANCE * np.abs(expected).max(initial=0.0)
    return bool(np.isfinite(limit)) and np.allclose(actual, expected, rtol=0, atol=limit)


def _evaluate_predicate(predicate: Callable[..., bool], *arguments: object) -> bool:
    """Return False if the module raises, because it may accept only a narrower range of values."""
    try:
        return predicate(*arguments)
    except Exception as error:
        raise_resource_error(error)
        return False
