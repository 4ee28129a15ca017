"""Finds properties of a PyTorch module that affect only training, not a stored model's scores."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from duotrain.exit_status import is_transient_error
from duotrain.nn.torch_calls import ModuleFunction, is_allocation_error, scale_backward
from duotrain.nn.torch_probe import (
    ROW_SPANS,
    add_weight_noise,
    are_values_close,
    computes_in_dtype,
    draw_probe_values,
)
from duotrain.ring.types import Floats

_TOLERANCE = 1e-5  # A module may compute in float32.
# Powers of two, for which a linear backward pass rounds exactly as it does for the divisor 1.
_GRADIENT_DIVISORS = (2.0**24, 2.0**-12)
_FLOAT16_GRADIENT_DIVISORS = (2.0**-4,)  # The others would underflow and overflow.
# A weight constraint is often inactive at the initial weights.
_WEIGHT_OFFSETS = (1.0, -1.0, 16.0, -16.0)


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

        has_float16 = computes_in_dtype(
            self.function, self.initial_weights, self.inputs, True, torch.float16
        )
        divisors = _FLOAT16_GRADIENT_DIVISORS if has_float16 else _GRADIENT_DIVISORS
        return _is_true_for_any(has_other_gradients, divisors)

    def has_nonadditive_gradients(self, batch_size: int) -> bool:
        """Return whether the gradients of a mean loss depend on how the rows are partitioned."""

        def depends_on_partition(divisor: float) -> bool:
            input_gradients, weight_gradients = zip(
                *(self._compute_gradients(divisor, rows) for rows in ROW_SPANS), strict=True
            )
            joined = np.concatenate(input_gradients), np.sum(weight_gradients, axis=0)
            pairs = zip(joined, self._compute_gradients(divisor), strict=True)
            return not all(are_values_close(*pair, _TOLERANCE) for pair in pairs)

        return self.depends_on_gradient_scale() and _is_true_for_any(
            depends_on_partition, (batch_size, max(_GRADIENT_DIVISORS))
        )

    def has_weight_constraint(self, is_update_nonlinear: bool) -> bool:
        """Return whether the module changes its parameters in a way that must persist.

        Training discards each change, which is exact for a linear projection, such as a mask.
        `is_update_nonlinear` tells whether the optimizer's update is nonlinear in the weights.
        """
        signs = np.sign(draw_probe_values("offsets", 1, self.initial_weights.size)[0])

        def affects_next_step(offset: float) -> bool:
            weights = add_weight_noise(self.initial_weights) + offset * signs
            constrained = self._compute_constrained_weights(weights)
            if np.array_equal(constrained, weights):
                return False
            actual, expected = (
                self._compute_constrained_weights(
                    each - offset * signs + is_update_nonlinear * np.sin(each)
                )
                for each in (weights, constrained)
            )
            return not are_values_close(actual, expected, _TOLERANCE)

        return _is_true_for_any(affects_next_step, _WEIGHT_OFFSETS)

    def _compute_gradients(
        self, divisor: float, rows: slice = slice(None)
    ) -> tuple[Floats, Floats]:
        weights = add_weight_noise(self.initial_weights)
        outputs, backward = self.function.forward(weights, self.inputs[rows], is_training=True)
        gradient = draw_probe_values("gradient", len(self.inputs), outputs.shape[1])
        return scale_backward(backward, divisor)(gradient[rows])

    def _compute_constrained_weights(self, weights: Floats) -> Floats:
        """Return what the parameters hold after both passes with `weights`."""
        outputs, backward = self.function.forward(weights, self.inputs, is_training=True)
        backward(draw_probe_values("gradient", *outputs.shape))
        return self.function.read_weights()


def _is_true_for_any(predicate: Callable[[float], bool], values: Iterable[float]) -> bool:
    """Skip a value for which the module raises, because it may accept only a narrower range."""
    for value in values:
        try:
            if predicate(value):
                return True
        except Exception as error:
            if is_transient_error(error):
                raise
            if is_allocation_error(error):
                raise MemoryError from None
    return False
