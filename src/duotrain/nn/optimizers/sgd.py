"""The non-adaptive rule in fixed point."""

import math

from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.gradient import (
    GradientScale,
    Residual,
    RuleUpdate,
    create_budget_error,
    get_bit_count,
    multiply_constant,
)
from duotrain.nn.optimizers.rescaling import rescale_and_clamp, rescale_value
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.optimizers.velocity import FixedVelocity, WideVelocity

COEFFICIENT_BITS = 18
"""The precision of 1 - momentum and of the learning rate. The velocity gets the other bits."""

MAX_MOMENTUM = 0.9999
MAX_RATE_ERROR = 8e-6  # With the rounding of 1 - momentum, a step's relative error is under 1e-5.


class _MomentumRule:
    """The only slot is the velocity, if there is a momentum."""

    min_rate_bits = 0
    _velocity: FixedVelocity | WideVelocity

    async def rescale_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        return [await rescale_value(engine, slots[0], shift, self._velocity.bound)]

    async def convert_wide_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        return [await rescale_and_clamp(engine, slots[0], shift, self._velocity.bound)]


class FixedSgd(_MomentumRule):
    _velocity: FixedVelocity

    def __init__(self, rule: UpdateRule, gradient: GradientScale) -> None:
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

    def has_accurate_rates(self, fraction_bits: int) -> bool:
        """Return whether the coefficients meet the error bound, given the residual's scale."""
        rate = self._rule.spec.lr * math.ldexp(self.resolution, fraction_bits)
        if self._rule.compute_rates(1).gradient_rate:
            error = 1.0  # Nesterov's rule rounds two rates.
        else:
            error = abs(round(rate) - rate) if self._rule.has_constant_rate else 0.5
        return error <= MAX_RATE_ERROR * rate

    async def start_update(
        self, engine: Engine[T], slots: T, gradient: T, step: int, residual: Residual[T]
    ) -> RuleUpdate[T]:
        rates = self._rule.compute_rates(step)
        scale = math.ldexp(self.resolution, residual.fraction_bits)
        rate = round((rates.velocity_rate + rates.gradient_rate) * scale)
        base, excess = residual.value, gradient
        if self.slot_count:
            # At the velocity's scale, gradient = velocity - momentum * previous velocity.
            nesterov_rate = round(rates.gradient_rate * self._rule.momentum * scale)
            base = base - slots[0] * (rate - nesterov_rate)
            excess = self._velocity.compute_excess(engine, slots[0], gradient, step)
        increment, carry = await engine.truncate_twice(
            excess, self._shift, base, -rate, residual.carry_shift
        )
        return RuleUpdate(
            base - increment * rate, carry, [slots[0] + increment] if self.slot_count else []
        )


class WideSgd(_MomentumRule):
    """`FixedSgd` with a resolution that is COEFFICIENT_BITS finer, in more rounds."""

    _velocity: WideVelocity

    def __init__(self, rule: UpdateRule, gradient: GradientScale) -> None:
        self._rule, self._gradient_unit = rule, gradient.unit
        shift = get_bit_count(1 / (1 - rule.momentum))
        self._velocity = WideVelocity(rule.momentum, shift, gradient.bound)
        self.resolution = math.ldexp(gradient.unit, shift)
        self.slot_count = 1 if rule.momentum else 0
        self.change_bound = 1.01 * rule.spec.lr * self._velocity.bound * self.resolution

    def has_accurate_rates(self, fraction_bits: int) -> bool:
        """The rates are not rounded to the residual's scale."""
        return True

    async def start_update(
        self, engine: Engine[T], slots: T, gradient: T, step: int, residual: Residual[T]
    ) -> RuleUpdate[T]:
        rates, new_slots = self._rule.compute_rates(step), []
        terms = [(gradient, rates.velocity_rate * self._gradient_unit)]
        if self.slot_count:
            new_slots = [await self._velocity.update(engine, slots[0], gradient, step)]
            terms = [
                (new_slots[0], rates.velocity_rate * self.resolution),
                (gradient, rates.gradient_rate * self._gradient_unit),
            ]
        first, *others = await engine.gather(
            *(
                multiply_constant(engine, value, math.ldexp(rate, residual.fraction_bits))
                for value, rate in terms
            )
        )
        updated, carry = await residual.subtract(engine, sum(others, first))
        return RuleUpdate(updated, carry, new_slots)
