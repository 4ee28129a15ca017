"""The non-adaptive rule in fixed point."""

import math

from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.gradient import GradientPlan, create_budget_error, get_bit_count
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.optimizers.velocity import FixedVelocity

COEFFICIENT_BITS = 18
"""The precision of 1 - momentum and of the learning rate. The velocity gets the other bits."""

MAX_MOMENTUM = 0.9999


class FixedSgd:
    """The only slot is the velocity, if there is a momentum."""

    min_rate_bits = 0

    def __init__(self, rule: UpdateRule, gradient: GradientPlan) -> None:
        if rule.momentum > MAX_MOMENTUM:
            raise create_budget_error(f"use a momentum of at most {MAX_MOMENTUM}")
        self._rule = rule
        self._shift = COEFFICIENT_BITS + get_bit_count(1 / (1 - rule.momentum))
        self._velocity = FixedVelocity(rule.momentum, self._shift, gradient.bound)
        self.resolution = math.ldexp(gradient.unit, self._shift)
        """The unit of the velocity, as a mean gradient."""
        self.slot_count = 1 if rule.momentum else 0
        # Nesterov's gradient + momentum * velocity has the velocity's bound too. The margin covers
        # the rounding of the coefficients.
        self.change_bound = 1.01 * rule.spec.lr * self._velocity.bound * self.resolution

    async def compute_change(
        self, engine: Engine[T], slots: T, gradient: T, step: int, fraction_bits: int
    ) -> tuple[T, list[T]]:
        """Return what to subtract from the weights, with fraction_bits, and the new slots."""
        rates = self._rule.compute_rates(step)
        scale = math.ldexp(self.resolution, fraction_bits)
        rate = round((rates.velocity_rate + rates.gradient_rate) * scale)
        if not self.slot_count:
            return await engine.truncate(gradient, self._shift) * rate, []
        velocity = await self._velocity.update(engine, slots[0], gradient, step)
        change = velocity * rate
        if rates.gradient_rate:
            # At the velocity's scale, gradient = velocity - momentum * previous velocity.
            change = change - slots[0] * round(rates.gradient_rate * self._rule.momentum * scale)
        return change, [velocity]
