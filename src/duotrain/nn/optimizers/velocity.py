"""velocity = momentum * velocity + gradient in fixed point, with one truncation."""

import math

from duotrain.mpc.engine import Engine, T

MAX_VELOCITY_SHIFT = 40
GRADIENT_LIMIT = 2**61 - 2 ** (MAX_VELOCITY_SHIFT + 1)
_GOLDEN_RATIO_WORD = 0x9E3779B97F4A7C15


class FixedVelocity:
    """velocity += (gradient - damping * velocity) / 2**shift, in units of 2**shift gradient words.

    `damping * velocity` is a moving average of the gradient, so it exceeds the gradient's bound by
    at most 2**shift. The difference fits in one word, although the plain sum would not.
    """

    def __init__(self, momentum: float, shift: int, gradient_bound: float) -> None:
        self._shift = shift
        self._damping = round(math.ldexp(1 - momentum, shift))
        self.bound = (gradient_bound + 2**shift) / self._damping

    def compute_excess(self, engine: Engine[T], velocity: T, gradient: T, step: int) -> T:
        """Return the value whose truncation by `shift` is the velocity's increment."""
        # Rounding to nearest would stop a small velocity from decaying, so a dead unit would drift
        # forever. This public offset is uniform over the steps, and 0 stays 0.
        offset = (step * _GOLDEN_RATIO_WORD % 2**64 - 2**63) >> (64 - self._shift)
        return engine.add_constant(gradient - velocity * self._damping, offset)
