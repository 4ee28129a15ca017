"""Sums of a public constant and a smaller double on any engine, and Horner's method with them.

Such a sum has one of at most two exponents, so it takes a third of the rounds of `add_floats`.
"""

import functools
import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from duotrain.mpc.engine import Engine, T
from duotrain.mpc.floats import (
    EXPONENT_BITS,
    FRACTION_BITS,
    SharedFloat,
    multiply_by_power,
    scale_float,
    split_float_sign,
)
from duotrain.mpc.wide_products import (
    MANTISSA_BITS,
    WIDE_SHIFT,
    WideInteger,
    compare_thresholds,
    evaluate_steps,
    multiply_limbs,
    multiply_shared,
    round_wide,
    split_limbs,
    stack_rows,
)
from duotrain.ring.types import Floats

_SUM_SHIFT = 56
"""The bits of an aligned term below the last bit of its sum. A term of at most 55 bits that is
shifted further is below a quarter of that bit, and changes nothing."""


class _Level(NamedTuple):
    """A partial result of Horner's method is an integer of 53 to bit_count bits * 2**exponent."""

    coefficient: int
    exponent: int
    bit_count: int
    upper_bound: float


async def add_one(engine: Engine[T], value: SharedFloat[T]) -> SharedFloat[T]:
    """Return 1 + value, for a value in [0, 1]. The result's exponent is -FRACTION_BITS."""
    shift = engine.add_constant(value.exponent, _SUM_SHIFT + FRACTION_BITS)
    term = await multiply_by_power(engine, value.mantissa, shift)
    total = _add_coefficient(engine, term, 2**FRACTION_BITS)
    mantissa, zeros = await round_wide(engine, total, [_SUM_SHIFT])
    return scale_float(engine, SharedFloat(mantissa, zeros), -FRACTION_BITS)


async def evaluate_polynomial(
    engine: Engine[T], coefficients: Floats, value: SharedFloat[T], bound: float
) -> SharedFloat[T]:
    """Repeat the kernel of this name, for abs(value) <= bound < 1/2 and descending coefficients."""
    levels = _plan_levels(tuple(coefficients.tolist()), bound)
    changes = [above.exponent - level.exponent for above, level in pairwise(levels)]
    distinct_changes = sorted(set(changes))
    # The power of two that aligns a product with its coefficient, for the largest change.
    shift = engine.add_constant(value.exponent, _SUM_SHIFT + FRACTION_BITS + max(changes))
    ((magnitude, _), signs), bits = await engine.gather(
        split_float_sign(engine, value),
        compare_thresholds(engine, shift, range(_SUM_SHIFT), EXPONENT_BITS),
    )
    powers = np.r_[0, 1 << np.arange(_SUM_SHIFT)]
    rows = [evaluate_steps(engine, bits, powers >> max(changes) - n) for n in distinct_changes]
    signed_powers = await multiply_shared(engine, stack_rows(engine, *rows), signs.reshape((1, -1)))
    operands = engine.concatenate([magnitude.reshape((1, -1)), signed_powers])
    limbs = (await split_limbs(engine, operands.reshape((-1,)))).reshape((2, len(rows) + 1, -1))

    total = engine.add_constant(magnitude * 0, levels[0].coefficient)
    for (above, level), change in zip(pairwise(levels), changes, strict=True):
        product = await multiply_limbs(engine, limbs[:, 0], await split_limbs(engine, total))
        term, _ = await round_wide(engine, product, range(FRACTION_BITS, above.bit_count + 1))
        power = limbs[:, 1 + distinct_changes.index(change)]
        aligned = await multiply_limbs(engine, power, await split_limbs(engine, term))
        total, shift_index = await round_wide(
            engine,
            _add_coefficient(engine, aligned, level.coefficient),
            range(_SUM_SHIFT, _SUM_SHIFT + level.bit_count - FRACTION_BITS),
            is_normalized=level is levels[-1],
        )
    return scale_float(engine, SharedFloat(total, shift_index), levels[-1].exponent)


def _add_coefficient(engine: Engine[T], value: WideInteger[T], coefficient: int) -> WideInteger[T]:
    high, low = divmod(coefficient << _SUM_SHIFT, 2**WIDE_SHIFT)
    return WideInteger(engine.add_constant(value.high, high), engine.add_constant(value.low, low))


@functools.cache
def _plan_levels(coefficients: tuple[float, ...], bound: float) -> list[_Level]:
    """Bound each partial result by interval arithmetic, from the highest power down."""
    levels: list[_Level] = []
    for coefficient in reversed(coefficients):
        radius = bound * levels[-1].upper_bound if levels else 0.0
        low_bits, high_bits = (math.frexp(coefficient + sign * radius)[1] for sign in (-1, 1))
        if radius >= coefficient or high_bits > low_bits + 1:
            raise ValueError(f"coefficient {coefficient} does not dominate the terms above it")
        exponent = low_bits - MANTISSA_BITS
        integer = int(math.ldexp(coefficient, -exponent))
        levels.append(_Level(integer, exponent, high_bits - exponent, coefficient + radius))
    return levels
