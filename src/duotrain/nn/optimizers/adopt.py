"""ADOPT in fixed point: momentum SGD on the product of the gradient and a prepared factor.

The factor is 1 / divisor. Its product may wrap where the normalized gradient is clipped, so the
gradient itself is compared with limit = clip_value * divisor. Neither depends on the newest
gradient, so `prepare_slots` computes them while that is being summed. See journal/adopt.md.
"""

import math
from fractions import Fraction

import numpy as np

from duotrain.config.job import MAX_STEP_COUNT
from duotrain.mpc.engine import MANTISSA_BITS, Engine, MantissaTable, T
from duotrain.nn.optimizers.gradient import (
    GradientScale,
    Residual,
    RuleUpdate,
    create_budget_error,
    get_excess_bits,
)
from duotrain.nn.optimizers.inverse_root import list_exponents
from duotrain.nn.optimizers.rescaling import rescale_value
from duotrain.nn.optimizers.rule import Root, UpdateRule
from duotrain.nn.optimizers.sgd import FixedSgd
from duotrain.nn.optimizers.squares import MARGIN, FixedSquares, is_accurate_decay
from duotrain.ring.fixed import encode_fixed

GRADIENT_BITS = 40
"""The rounded gradient and eps are below 2**GRADIENT_BITS."""
COLUMN_BITS = 12
NORMALIZED_BITS = GRADIENT_BITS + COLUMN_BITS - 1
"""The normalized gradient's fraction bits. The smallest factor is an entry of its column."""
MAX_SHIFT = 40

_INDEX_BITS = tuple(range(MANTISSA_BITS - 7, MANTISSA_BITS + 1))
_ROOTS = np.sqrt(np.outer([1, 2], 1 + (np.arange(128) + 0.5) / 128)).ravel()
"""sqrt(squares) is 2**(exponent // 2) times the entry of _INDEX_BITS, within 2e-3."""
_HALF_EXPONENTS = list_exponents(2) // 2


class FixedAdopt:
    """The slots are the squares, then the factor and the limit, then SGD's.

    With a root_interval of 1, each step computes the factor and the limit, so they have no slots.
    """

    min_rate_bits = 43
    """SGD's rate gets 10 bits. With more, its truncations would need a further round."""

    def __init__(self, rule: UpdateRule, gradient: GradientScale) -> None:
        self._rule = rule
        self._gradient_bound = gradient.bound
        bound = MARGIN * max(gradient.bound, rule.eps / gradient.unit)
        self._squares = FixedSquares(rule, gradient.bound, get_excess_bits(bound, 2**GRADIENT_BITS))
        if self._squares.shift > MAX_SHIFT:
            raise create_budget_error("lower eps or raise max_grad_norm")
        self.resolution = math.ldexp(gradient.unit, self._squares.shift)
        """The unit to which a mean gradient is rounded. A smaller eps is raised to it."""
        self._epsilon = max(1.0, rule.eps / self.resolution)
        # Rounding can at most double a gradient that is within its limit.
        normalized_bound = 2 * MARGIN * math.sqrt(math.sqrt(MAX_STEP_COUNT)) * 2**NORMALIZED_BITS
        self._sgd = FixedSgd(rule, GradientScale(2.0**-NORMALIZED_BITS, normalized_bound))
        self._own_slot_count = 2 if rule.root_interval == 1 else 4
        self.slot_count = self._own_slot_count + self._sgd.slot_count
        self.change_bound = self._sgd.change_bound * (1 - rule.momentum)

    def has_accurate_rates(self, fraction_bits: int) -> bool:
        """Return whether the decay over each interval is. min_rate_bits covers SGD's rate."""
        beta, intervals = Fraction(self._rule.square_momentum), range(self._rule.root_interval)
        return all(is_accurate_decay(beta ** (index + 1)) for index in intervals)

    async def rescale_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        """The product of the factor and the limit does not grow, and the velocity has no unit."""
        rows = [slots[index] for index in range(self.slot_count)]
        rows[:2] = await self._squares.rescale_words(engine, rows[0], rows[1], shift)
        if self._own_slot_count > 2 and shift:
            rows[2] = await rescale_value(engine, rows[2], -shift, 2**61, rounds_down=True)
            rows[3] = await rescale_value(engine, rows[3], shift, 2**61, rounds_down=True)
        return rows

    async def prepare_slots(self, engine: Engine[T], slots: T, step: int) -> list[T]:
        """Return the decayed squares, the masked factor and the limit of this step."""
        root, squares = self._rule.find_root(step), [slots[0], slots[1]]
        if root.step < step - 1:
            return [*squares, await engine.mask(slots[2]), slots[3]]
        views, parities = await self._squares.decompose_views(engine, squares)
        ordinal = root.step // root.step_count
        squares, results = await engine.gather(
            self._squares.apply_decay(engine, squares, parities, root.square_decay, ordinal),
            self._look_up_root(engine, views, root),
        )
        return [*squares, *results]

    async def start_update(
        self,
        prepared: list[T],
        engine: Engine[T],
        slots: T,
        gradient: T,
        step: int,
        residual: Residual[T],
    ) -> RuleUpdate[T]:
        """prepared is the result of `prepare_slots`."""
        *squares, factor, limit = prepared
        gradient = await engine.absorb_offset(gradient)  # Once, for both of its uses.
        clip_value = round(math.ldexp(self._rule.find_root(step).clip_value, NORMALIZED_BITS))
        normalized = await engine.multiply_saturated(
            gradient, self._squares.shift, factor, limit, clip_value
        )
        count = self._own_slot_count
        update = await self._sgd.start_update(engine, slots[count:], normalized, step, residual)

        async def compute_slots() -> list[T]:
            new_squares = await self._squares.add_gradient(engine, squares, gradient)
            return [*new_squares, *prepared[2:count], *await update.load_slots()]

        return RuleUpdate(update.residual, update.carry, compute_slots)

    async def _look_up_root(self, engine: Engine[T], views: T, root: Root) -> list[T]:
        """Return the masked factor and the limit.

        Each is a power of two times an entry of one column above eps, or of a second column in the
        octave of eps. Below that octave it is a constant.
        """
        count_root, shift = math.sqrt(root.square_count), self._squares.shift
        fraction, exponent = math.frexp(self._epsilon * count_root)
        roots = np.stack([_ROOTS, np.maximum(_ROOTS, 2 * fraction)], axis=1)
        is_used = np.stack([exponent <= _HALF_EXPONENTS, exponent - 1 == _HALF_EXPONENTS], axis=1)
        factor_scale, factor_bits = math.frexp(math.ldexp(count_root, NORMALIZED_BITS))
        limit_scale, limit_bits = math.frexp(math.ldexp(root.clip_value / count_root, shift))
        columns = encode_fixed(np.hstack([factor_scale / roots, limit_scale * roots]), COLUMN_BITS)
        factor_powers = np.ldexp(1.0, factor_bits - COLUMN_BITS - _HALF_EXPONENTS)
        # No gradient exceeds a limit above its bound, so that need not be exact.
        max_power = math.ceil(self._gradient_bound / max(1, columns[0, 2]))
        limit_powers = np.ldexp(1.0, limit_bits - COLUMN_BITS + _HALF_EXPONENTS).clip(0, max_power)
        coefficients = [powers[:, None] * is_used for powers in (factor_powers, limit_powers)]
        table = np.column_stack([*coefficients, ~is_used.any(1)]).astype(np.int64)
        products, is_below = await engine.look_up_products(
            views, table, MantissaTable(_INDEX_BITS, columns)
        )
        factor = products[:2].sum(0) + is_below * round(2**NORMALIZED_BITS / self._epsilon)
        min_limit = round(min(math.ldexp(root.clip_value * self._epsilon, shift), 2**61))
        limit = await engine.absorb_offset(products[2:].sum(0) + is_below * min_limit)
        return [await engine.mask(factor), limit]
