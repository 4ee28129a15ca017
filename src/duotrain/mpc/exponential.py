"""`exact_math.exp` and the sigmoid of nn/losses.py on any engine, with the same roundings."""

import functools
import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from duotrain import exact_math
from duotrain.mpc.engine import Engine, T
from duotrain.mpc.floats import (
    EXPONENT_BITS,
    FRACTION_BITS,
    SharedFloat,
    add_floats,
    convert_integer,
    encode_floats,
    invert_mantissa,
    multiply_floats,
    scale_float,
    split_sign,
)
from duotrain.mpc.wide_products import (
    MANTISSA_BITS,
    WIDE_SHIFT,
    WideInteger,
    compare_thresholds,
    compute_power,
    evaluate_steps,
    multiply_limbs,
    multiply_shared,
    round_wide,
    split_limbs,
    stack_rows,
)
from duotrain.ring.types import Words

MAX_MAGNITUDE = 88
_ARGUMENT_BITS = 55  # A double of at least 1/8 is a multiple of 2**-55.
_MAX_REMAINDER = 0.3466  # Above log(2) / 2.
_SUM_SHIFT = 56  # The bits of a product that lie below the last bit of its sum with a constant.


class _Reduction(NamedTuple):
    """The least magnitude of each multiple of log(2) but 0, and the two parts of each multiple."""

    thresholds: Words
    high_parts: Words
    low_parts: Words


class _Level(NamedTuple):
    """A partial result of Horner's method is an integer of 53 to bit_count bits * 2**exponent."""

    coefficient: int
    exponent: int
    bit_count: int
    upper_bound: float


async def compute_sigmoid(
    engine: Engine[T], magnitude: SharedFloat[T], is_negative: T
) -> SharedFloat[T]:
    """Return the sigmoid of a logit whose magnitude is at most MAX_MAGNITUDE."""
    odds = await compute_negative_exp(engine, magnitude)
    shift = engine.add_constant(odds.exponent, _SUM_SHIFT + FRACTION_BITS)

    async def split_power() -> T:
        power = await compute_power(engine, shift, _SUM_SHIFT, EXPONENT_BITS)
        return await split_limbs(engine, power)

    async def select_numerator() -> SharedFloat[T]:
        parts = [
            engine.add_constant(
                await engine.select(is_negative, engine.add_constant(part, -one)), one
            )
            for part, one in zip(odds, (2**FRACTION_BITS, -FRACTION_BITS), strict=True)
        ]
        return SharedFloat(*parts)

    limbs, power, numerator = await engine.gather(
        split_limbs(engine, odds.mantissa), split_power(), select_numerator()
    )
    total = _add_coefficient(engine, await multiply_limbs(engine, limbs, power), 2**FRACTION_BITS)
    denominator, _ = await round_wide(engine, total, [_SUM_SHIFT])
    exponent = engine.add_constant(denominator * 0, -MANTISSA_BITS)
    inverse = SharedFloat(await invert_mantissa(engine, denominator), exponent)
    return await multiply_floats(engine, numerator, inverse)


async def compute_negative_exp(engine: Engine[T], magnitude: SharedFloat[T]) -> SharedFloat[T]:
    """Return exp(-magnitude), for a magnitude in [0, MAX_MAGNITUDE]."""
    reduction = _plan_reduction()
    # A magnitude below 1/8 keeps its mantissa and exponent, and its multiple is 0.
    shifts = np.arange(math.frexp(MAX_MAGNITUDE)[1] + _ARGUMENT_BITS - MANTISSA_BITS + 1)
    bits = await compare_thresholds(
        engine, magnitude.exponent, shifts[1:] - _ARGUMENT_BITS, EXPONENT_BITS
    )
    argument_exponent = magnitude.exponent - bits.sum(0)
    power = evaluate_steps(engine, bits, 1 << shifts)
    argument = await multiply_shared(engine, magnitude.mantissa, power)
    bits = await compare_thresholds(engine, argument, reduction.thresholds, 62)
    mantissa, exponent = await convert_integer(
        engine, evaluate_steps(engine, bits, reduction.high_parts) - argument
    )
    low_part = SharedFloat(*(evaluate_steps(engine, bits, row) for row in reduction.low_parts))
    remainder = SharedFloat(mantissa, exponent + argument_exponent)
    series = await _evaluate_series(engine, await add_floats(engine, remainder, low_part))
    return SharedFloat(series.mantissa, series.exponent - bits.sum(0))


async def _evaluate_series(engine: Engine[T], remainder: SharedFloat[T]) -> SharedFloat[T]:
    """Run Horner's method, which rounds each product and each sum."""
    levels = _plan_levels()
    changes = [above.exponent - level.exponent for above, level in pairwise(levels)]
    distinct_changes = sorted(set(changes))
    # The power of two that aligns a product with its coefficient, for the largest change.
    shift = engine.add_constant(remainder.exponent, _SUM_SHIFT + FRACTION_BITS + max(changes))
    (magnitude, is_negative), bits = await engine.gather(
        split_sign(engine, remainder.mantissa, MANTISSA_BITS + 1),
        compare_thresholds(engine, shift, range(_SUM_SHIFT), EXPONENT_BITS),
    )
    powers = np.r_[0, 1 << np.arange(_SUM_SHIFT)]
    rows = [evaluate_steps(engine, bits, powers >> max(changes) - n) for n in distinct_changes]
    signs = engine.add_constant(is_negative * -2, 1).reshape((1, -1))
    signed_powers = await multiply_shared(engine, stack_rows(engine, *rows), signs)
    operands = engine.concatenate([magnitude.reshape((1, -1)), signed_powers])
    limbs = (await split_limbs(engine, operands.reshape((-1,)))).reshape((2, len(rows) + 1, -1))

    value = engine.add_constant(magnitude * 0, levels[0].coefficient)
    for (above, level), change in zip(pairwise(levels), changes, strict=True):
        product = await multiply_limbs(engine, limbs[:, 0], await split_limbs(engine, value))
        value, _ = await round_wide(engine, product, range(FRACTION_BITS, above.bit_count + 1))
        power = limbs[:, 1 + distinct_changes.index(change)]
        product = await multiply_limbs(engine, power, await split_limbs(engine, value))
        value, shift_index = await round_wide(
            engine,
            _add_coefficient(engine, product, level.coefficient),
            range(_SUM_SHIFT, _SUM_SHIFT + level.bit_count - FRACTION_BITS),
            is_normalized=level is levels[-1],
        )
    return scale_float(engine, SharedFloat(value, shift_index), levels[-1].exponent)


def _add_coefficient(engine: Engine[T], value: WideInteger[T], coefficient: int) -> WideInteger[T]:
    high, low = divmod(coefficient << _SUM_SHIFT, 2**WIDE_SHIFT)
    return WideInteger(engine.add_constant(value.high, high), engine.add_constant(value.low, low))


@functools.cache
def _plan_levels() -> list[_Level]:
    """Bound each partial result by interval arithmetic, from the highest power down."""
    levels: list[_Level] = []
    for coefficient in map(float, exact_math.EXP_SERIES[::-1]):
        radius = _MAX_REMAINDER * levels[-1].upper_bound if levels else 0.0
        low_bits, high_bits = (math.frexp(coefficient + sign * radius)[1] for sign in (-1, 1))
        exponent = low_bits - MANTISSA_BITS
        integer = int(math.ldexp(coefficient, -exponent))
        levels.append(_Level(integer, exponent, high_bits - exponent, coefficient + radius))
    return levels


@functools.cache
def _plan_reduction() -> _Reduction:
    high_part, low_part = exact_math.LN2_PARTS
    period = high_part + low_part
    multiples = np.arange(round(MAX_MAGNITUDE / period) + 1, dtype=np.float64)
    # Each threshold is within a few doubles of its real value.
    candidates = ((multiples[1:] - 0.5) * period).view(np.int64)[:, None] + np.arange(-4, 5)
    is_reached = np.rint(candidates.view(np.float64) / period) == multiples[1:, None]
    thresholds = (candidates[:, 0] + is_reached.argmax(1)).view(np.float64)
    return _Reduction(
        np.ldexp(thresholds, _ARGUMENT_BITS).astype(np.int64),
        np.ldexp(multiples * high_part, _ARGUMENT_BITS).astype(np.int64),
        encode_floats(multiples * low_part),
    )
