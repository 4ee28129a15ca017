"""The decaying sum of a gradient's squares in fixed point, for Adam and ADOPT.

The gradient is rounded to about 42 bits, so `squares` needs up to 94. It is kept exactly, as
high * 2**VIEW_SHIFT + low, and both words may exceed VIEW_SHIFT bits. See journal/adam-on-shares.md
for the alternatives.
"""

import math
from collections.abc import Sequence
from fractions import Fraction

import numpy as np

from duotrain.mpc.engine import VIEW_SHIFT, Engine, Rounding, T, round_to_nearest
from duotrain.nn.optimizers.gradient import (
    TRUNCATION_BOUND,
    create_budget_error,
    get_excess_bits,
)
from duotrain.nn.optimizers.rescaling import convert_wide_squares, rescale_squares
from duotrain.nn.optimizers.rule import UpdateRule

MAX_BETAS = (0.999, 0.99999)
LIMB_BITS = VIEW_SHIFT // 2
MAX_HIGH_LIMB = 2**28  # Its cross term in the square, times 2**VIEW_SHIFT, must fit `low`.
DECAY_BITS = 12
MIN_ROUNDED_DECAY = 0.25  # Below it, an error of 2**-DECAY_BITS in the factor exceeds the bound.
MARGIN = 1.01  # Covers the rounding of the decay rates, and the inverse root's error.

HIGH_VIEW_OFFSET = 2**17
"""More than one step's `low` adds to the high view, while that is below 2**VIEW_SHIFT."""
LOW_VIEW_OFFSET = 1

_CARRY_ROUNDING, _HIGH_ROUNDING = round_to_nearest(VIEW_SHIFT), round_to_nearest(DECAY_BITS)


def compute_decay_rate(factor: Fraction) -> Fraction:
    return (1 - factor) * (1 << DECAY_BITS)


def is_accurate_decay(factor: Fraction) -> bool:
    """Return whether `apply_decay` meets the error bound for this factor."""
    return factor >= MIN_ROUNDED_DECAY or compute_decay_rate(factor).denominator == 1


class FixedSquares:
    """`squares` is [high, low], in units of 2**shift gradient words, squared."""

    def __init__(self, rule: UpdateRule, gradient_bound: float, min_shift: int) -> None:
        if rule.momentum > MAX_BETAS[0] or rule.square_momentum > MAX_BETAS[1]:
            raise create_budget_error(f"use betas of at most {list(MAX_BETAS)}")
        step_count = max(1, rule.root_interval)  # Between two decays.
        square_count = MARGIN / (1 - rule.square_momentum) + (step_count - 1)
        high_limit = min(math.sqrt(TRUNCATION_BOUND / square_count) - 1, MAX_HIGH_LIMB / step_count)
        self.shift = max(get_excess_bits(gradient_bound, high_limit) - LIMB_BITS, min_shift)
        square_bound = math.ldexp(gradient_bound * gradient_bound, -2 * self.shift - VIEW_SHIFT)
        self._high_bound = int(square_bound * rule.square_momentum / (1 - rule.square_momentum))
        high_offset = HIGH_VIEW_OFFSET * math.ceil(math.sqrt(step_count))
        self._view_offsets = np.array([[LOW_VIEW_OFFSET], [high_offset]])

    async def rescale_words(self, engine: Engine[T], high: T, low: T, shift: int) -> list[T]:
        return await rescale_squares(engine, high, low, shift, self._high_bound)

    async def convert_wide_words(self, engine: Engine[T], high: T, low: T, shift: int) -> list[T]:
        return await convert_wide_squares(engine, high, low, shift, self._high_bound)

    async def add_gradient(self, engine: Engine[T], squares: Sequence[T], gradient: T) -> list[T]:
        terms = await engine.square_truncations(gradient, [self.shift, self.shift + LIMB_BITS])
        high = await engine.absorb_offset(squares[0] + terms[1])
        return [high, await engine.absorb_offset(squares[1] + terms[0] - terms[1] * 2**VIEW_SHIFT)]

    async def decompose_views(self, engine: Engine[T], squares: Sequence[T]) -> tuple[T, list[T]]:
        """Return the operand of a lookup, and the parities for `apply_decay`."""
        high, low = squares
        views = engine.concatenate([high * 2**VIEW_SHIFT + low, high]).reshape((2, -1))
        # With both roundings' offsets, the low view has the lowest bit of all three truncations.
        return await engine.decompose(
            engine.add_constant(views, self._view_offsets),
            _CARRY_ROUNDING.offset + (_HIGH_ROUNDING.offset << VIEW_SHIFT) - LOW_VIEW_OFFSET,
            [DECAY_BITS, VIEW_SHIFT, VIEW_SHIFT + DECAY_BITS],
        )

    async def apply_decay(
        self,
        engine: Engine[T],
        squares: Sequence[T],
        parities: Sequence[T],
        factor: Fraction,
        ordinal: int,
    ) -> list[T]:
        """Subtract count * floor(squares / 2**DECAY_BITS), and carry from `low` to `high`.

        `count` alternates between two integers so that its sum over the ordinals follows the exact
        factor. So the weight of every past gradient is right to 2**-DECAY_BITS, whatever its age.
        """
        rate = compute_decay_rate(factor)
        count = math.floor(ordinal * rate) - math.floor((ordinal - 1) * rate)
        (high, low), (low_parity, sum_parity, high_parity) = squares, parities
        low_part, carry = await engine.truncate_each(
            low, [Rounding(DECAY_BITS, 0), _CARRY_ROUNDING], [low_parity, sum_parity - high]
        )
        high, low = high + carry, low - carry * 2**VIEW_SHIFT
        (high_part,) = await engine.truncate_each(high, [_HIGH_ROUNDING], [high_parity])
        remainder = high - high_part * 2**DECAY_BITS - carry
        low_part = low_part + remainder * 2 ** (VIEW_SHIFT - DECAY_BITS)
        return [high - high_part * count, low - low_part * count]
