"""The adaptive rule for jobs that need more precision than adam.py has, in more rounds.

The gradient keeps about 57 bits. `squares` needs up to 127, and is kept exactly, as WORD_COUNT
signed digits in base 2**VIEW_SHIFT.
"""

import itertools
import math

import numpy as np

from duotrain.mpc.engine import VIEW_SHIFT, Engine, T, round_to_nearest
from duotrain.nn.optimizers.adam import (
    COARSE_BITS,
    FixedAdam,
    bound_bias_gain,
    bound_velocity_ratio,
    compute_bias_gain,
)
from duotrain.nn.optimizers.gradient import (
    CONSTANT_BITS,
    MAX_VELOCITY_SHIFT,
    GradientPlan,
    Residual,
    RuleUpdate,
    get_bit_count,
    get_excess_bits,
)
from duotrain.nn.optimizers.inverse_root import (
    evaluate_inverse_root,
    fit_coefficients,
    list_exponents,
)
from duotrain.nn.optimizers.rescaling import rescale_and_clamp, rescale_digits
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.optimizers.squares import LIMB_BITS, MARGIN
from duotrain.nn.optimizers.velocity import WideVelocity

WORD_COUNT = 4
ROOT_LIMIT = math.sqrt(2.0**127)  # The top digit of `squares` is then no larger than the others.
MIN_ACCURATE_RATE_BITS = 51

FINEST_RESOLUTION = 2.0**-34
EPS_BITS = 20
"""A resolution below FINEST_RESOLUTION and eps / 2**EPS_BITS only costs the inverse root bits."""

LEVEL_SHIFT = 16
"""The product takes the velocity without 0, 1 or 2 times this many bits: the divisor's level."""

_VIEW_OFFSETS = np.array([[1], [2], [2]])  # They exceed what the lower digits subtract from a view.


class WideAdam:
    """The slots are the velocity and the digits of `squares`, stored after their decay."""

    slot_count = 1 + WORD_COUNT
    min_rate_bits = FixedAdam.min_rate_bits

    def __init__(self, rule: UpdateRule, gradient: GradientPlan) -> None:
        self._rule = rule
        root_bound = gradient.bound * math.sqrt(MARGIN / (1 - rule.square_momentum))
        finest_resolution = min(FINEST_RESOLUTION, math.ldexp(rule.eps, -EPS_BITS))
        self._shift = max(
            get_excess_bits(root_bound, ROOT_LIMIT),
            get_bit_count(1 / (1 - rule.momentum)),
            min(get_bit_count(finest_resolution / gradient.unit) - 1, MAX_VELOCITY_SHIFT),
        )
        self._velocity = WideVelocity(rule.momentum, self._shift, gradient.bound)
        self._decay = round(math.ldexp(rule.square_momentum, CONSTANT_BITS))
        self.resolution = math.ldexp(gradient.unit, self._shift)
        self._epsilon_scale = max(1 / self.resolution, 1 / rule.eps)
        ratio_bound = bound_bias_gain(rule) * bound_velocity_ratio(
            rule.momentum, 2.0**-CONSTANT_BITS, self._decay / 2**CONSTANT_BITS
        )
        rounding_bound = (2 + ratio_bound) / (rule.eps * self._epsilon_scale)
        self.change_bound = MARGIN * rule.spec.lr * (ratio_bound + rounding_bound)

    def has_accurate_rates(self, fraction_bits: int) -> bool:
        """Return whether the coefficients meet the error bound, given the residual's scale."""
        is_decay_accurate = self._decay >= 2**12 or not self._rule.square_momentum
        rate = math.ldexp(self._rule.spec.lr, fraction_bits)
        return is_decay_accurate and rate >= 2**MIN_ACCURATE_RATE_BITS

    async def rescale_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        """The slots may also be narrow Adam's, in the order of `list_slot_terms`."""
        velocity = await rescale_and_clamp(engine, slots[0], shift, self._velocity.bound)
        digits = [slots[1 + index] for index in range(WORD_COUNT)]
        return [velocity, *await rescale_digits(engine, digits, shift)]

    async def start_update(
        self, engine: Engine[T], slots: T, gradient: T, step: int, residual: Residual[T]
    ) -> RuleUpdate[T]:
        gradient = await engine.absorb_offset(gradient)  # Once, for both branches.
        (
            (velocity, coarse, coarsest),
            (factor, is_coarse, is_coarsest, digits),
        ) = await engine.gather(
            self._update_velocity(engine, slots[0], gradient, step),
            self._update_squares(engine, slots[1:], gradient, step, residual.fraction_bits),
        )
        differences = await engine.gather(
            engine.select(is_coarse, coarse - velocity),
            engine.select(is_coarsest, -coarsest - coarse),  # At this level the factor is negated.
        )
        operand = await engine.mask(velocity + differences[0] + differences[1])
        updated, carry = await residual.subtract(engine, engine.multiply(operand, factor))
        return RuleUpdate(updated, carry, [velocity, *digits])

    async def _update_velocity(
        self, engine: Engine[T], velocity: T, gradient: T, step: int
    ) -> list[T]:
        """Return the new velocity at each level."""
        velocity = await self._velocity.update(engine, velocity, gradient, step)
        roundings = [round_to_nearest(LEVEL_SHIFT), round_to_nearest(2 * LEVEL_SHIFT)]
        return [velocity, *await engine.truncate_each(velocity, roundings)]

    async def _update_squares(
        self, engine: Engine[T], digits: T, gradient: T, step: int, fraction_bits: int
    ) -> tuple[T, T, T, list[T]]:
        """Return the results of `_compute_factor`, and the new digits."""
        digits = await self._add_square(engine, digits, gradient)
        (factor, is_coarse, is_coarsest), decayed = await engine.gather(
            self._compute_factor(engine, digits, step, fraction_bits),
            self._decay_squares(engine, digits),
        )
        return factor, is_coarse, is_coarsest, decayed

    async def _add_square(self, engine: Engine[T], digits: T, gradient: T) -> T:
        """Return digits of at most 2**(VIEW_SHIFT - 1), plus a carry of under 2**18."""
        rounded = await engine.absorb_offset(await engine.truncate(gradient, self._shift))
        roundings = [round_to_nearest(index * LIMB_BITS) for index in range(1, WORD_COUNT)]
        prefixes = [rounded, *await engine.truncate_each(rounded, roundings)]
        limbs = [low - high * 2**LIMB_BITS for low, high in itertools.pairwise(prefixes)]
        limbs = await engine.gather(*map(engine.mask, [*limbs, prefixes[-1]]))
        sums = [digits[index] for index in range(WORD_COUNT)]
        for left, right in itertools.combinations_with_replacement(range(WORD_COUNT), 2):
            index, is_odd = divmod(left + right, 2)
            multiplier = (1 + (left != right)) << (LIMB_BITS * is_odd)
            sums[index] = sums[index] + engine.multiply(limbs[left], limbs[right]) * multiplier
        digits = await engine.absorb_offset(engine.concatenate(sums).reshape(digits.shape))
        carries = await engine.truncate(digits[:-1], VIEW_SHIFT)
        sums = [digits[index] for index in range(WORD_COUNT)]
        for index in range(WORD_COUNT - 1):
            sums[index] = sums[index] - carries[index] * 2**VIEW_SHIFT
            sums[index + 1] = sums[index + 1] + carries[index]
        return await engine.absorb_offset(engine.concatenate(sums).reshape(digits.shape))

    async def _compute_factor(
        self, engine: Engine[T], digits: T, step: int, fraction_bits: int
    ) -> tuple[T, T, T]:
        """Return rate / (sqrt(squares) + epsilon), and whether its level is at least 1, and is 2.

        A lookup has only one flag, so the factor's sign carries the second.
        """
        rates, exponents = self._rule.compute_rates(step), list_exponents(WORD_COUNT - 1)
        epsilon = rates.epsilon * self._epsilon_scale
        divisor_bits = np.frexp(np.sqrt(np.ldexp(1.0, exponents)) + epsilon)[1] - 1
        spare_bits = divisor_bits - COARSE_BITS - get_bit_count(compute_bias_gain(self._rule, step))
        levels = np.clip(spare_bits // LEVEL_SHIFT, 0, 2)
        numerators = np.ldexp(rates.velocity_rate, fraction_bits + LEVEL_SHIFT * levels)
        table = fit_coefficients(exponents, np.where(levels == 2, -numerators, numerators), epsilon)
        views = engine.add_constant(digits[:-1] + digits[1:] * 2**VIEW_SHIFT, _VIEW_OFFSETS)
        factor, is_coarse = await evaluate_inverse_root(engine, views, table, levels > 0)
        factor = await engine.mask(factor)
        return factor, is_coarse, await engine.is_positive(-factor, 62)

    async def _decay_squares(self, engine: Engine[T], digits: T) -> list[T]:
        """Each digit's remainder moves to the digit below, so only the lowest one is rounded."""
        products = digits * self._decay
        quotients = await engine.truncate(products, CONSTANT_BITS, has_slack=True)
        remainders = (products - quotients * 2**CONSTANT_BITS) * 2 ** (VIEW_SHIFT - CONSTANT_BITS)
        lower_digits = [quotients[index] + remainders[index + 1] for index in range(WORD_COUNT - 1)]
        return [*lower_digits, quotients[WORD_COUNT - 1]]
