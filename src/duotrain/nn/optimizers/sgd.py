"""The non-adaptive rule in fixed point, with one truncation."""

import math

from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.gradient import GradientPlan, create_budget_error, get_bit_count
from duotrain.nn.optimizers.rule import StepRates, UpdateRule

COEFFICIENT_BITS = 18
"""The precision of 1 - momentum and of the learning rate. The velocity gets the other bits."""

MAX_VELOCITY_SHIFT = 32


class FixedSgd:
    """velocity += round((gradient - damping * velocity) / 2**shift).

    `damping * velocity` is a moving average of the gradient, so it has the gradient's bound, and
    the difference fits in one word although momentum * velocity + gradient would not.
    """

    GRADIENT_LIMIT = 2**61 - 2 ** (MAX_VELOCITY_SHIFT + 1)

    def __init__(self, rule: UpdateRule, gradient: GradientPlan) -> None:
        self._shift = shift = COEFFICIENT_BITS + get_bit_count(1 / (1 - rule.momentum))
        if shift > MAX_VELOCITY_SHIFT:
            raise create_budget_error("use a momentum of at most 0.9999")
        self._damping = round(math.ldexp(1 - rule.momentum, shift))
        self._momentum = rule.momentum
        self._velocity_unit = math.ldexp(gradient.unit, shift)
        velocity_bound = (gradient.bound + 2**shift) / self._damping
        self.slot_count = 1 if rule.momentum else 0
        # Nesterov's gradient + momentum * velocity has the velocity's bound too. The margin covers
        # the rounding of the coefficients.
        self.change_bound = 1.01 * rule.spec.lr * velocity_bound * self._velocity_unit

    async def compute_change(
        self, engine: Engine[T], slots: T, gradient: T, rates: StepRates, fraction_bits: int
    ) -> tuple[T, list[T]]:
        """Return what to subtract from the weights, with fraction_bits, and the new slots."""
        scale = math.ldexp(self._velocity_unit, fraction_bits)
        rate = round((rates.velocity_rate + rates.gradient_rate) * scale)
        if not self.slot_count:
            return await engine.truncate(gradient, self._shift) * rate, []
        previous = slots[0]
        increment = await engine.truncate(gradient - previous * self._damping, self._shift)
        velocity = previous + increment
        change = velocity * rate
        if rates.gradient_rate:
            # At the velocity's scale, gradient = velocity - momentum * previous.
            change = change - previous * round(rates.gradient_rate * self._momentum * scale)
        return change, [velocity]
