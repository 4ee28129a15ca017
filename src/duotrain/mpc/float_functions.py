"""`exp` and `log1p` of exact_math.py on any engine, with the same roundings in the same order."""

import functools
import math
from typing import NamedTuple

import numpy as np

from duotrain import exact_math
from duotrain.mpc.engine import Engine, T
from duotrain.mpc.float_series import evaluate_polynomial
from duotrain.mpc.floats import (
    EXPONENT_BITS,
    FRACTION_BITS,
    SharedFloat,
    add_floats,
    convert_integer,
    create_constant,
    divide_floats,
    encode_floats,
    multiply_floats,
    negate_float,
    scale_float,
    select_float,
    split_float_sign,
)
from duotrain.mpc.wide_products import (
    MANTISSA_BITS,
    compare_thresholds,
    evaluate_steps,
    multiply_shared,
    shift_right,
)
from duotrain.ring.types import Words

MAX_MAGNITUDE = 88
"""exp(-MAX_MAGNITUDE) is below 2**-126."""
_ARGUMENT_BITS = 55  # A double of at least 1/8 is a multiple of 2**-55.
_MAX_REMAINDER = 0.3466  # Above log(2) / 2.
_MAX_SQUARE = 0.0295  # Above the square of (sqrt(2) - 1) / (sqrt(2) + 1).


class _Reduction(NamedTuple):
    """The least magnitude of each multiple of log(2) but 0, and the two parts of each multiple."""

    thresholds: Words
    high_parts: Words
    low_parts: Words


async def limit_magnitude(engine: Engine[T], value: SharedFloat[T]) -> SharedFloat[T]:
    """Return min(value, MAX_MAGNITUDE) for a positive value."""
    key_bits = MAX_MAGNITUDE.bit_length() - 1
    key = await shift_right(engine, value.mantissa, FRACTION_BITS - key_bits)
    key = key + value.exponent * 2**key_bits
    threshold = MAX_MAGNITUDE + (key_bits - FRACTION_BITS) * 2**key_bits
    bits = await compare_thresholds(engine, key, threshold, EXPONENT_BITS + key_bits + 1)
    return await select_float(engine, bits[0], create_constant(engine, key, MAX_MAGNITUDE), value)


async def compute_negative_exp(engine: Engine[T], magnitude: SharedFloat[T]) -> SharedFloat[T]:
    """Return exp(-magnitude), for a magnitude in [0, MAX_MAGNITUDE]."""
    reduction = _plan_reduction()
    # A magnitude below 1/8 keeps its mantissa and exponent, and its multiple is 0.
    shifts = np.arange(MAX_MAGNITUDE.bit_length() + _ARGUMENT_BITS - MANTISSA_BITS + 1)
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
    remainder = await add_floats(engine, remainder, low_part)
    series = await evaluate_polynomial(engine, exact_math.EXP_SERIES, remainder, _MAX_REMAINDER)
    return SharedFloat(series.mantissa, series.exponent - bits.sum(0))


async def compute_log1p(
    engine: Engine[T], value: SharedFloat[T], total: SharedFloat[T]
) -> SharedFloat[T]:
    """Return log(1 + value) for a value in [0, 1]. total is the result of `add_one`."""

    async def compute_correction() -> SharedFloat[T]:
        difference = engine.add_constant(-total.mantissa, 2**FRACTION_BITS)
        negated = scale_float(engine, await convert_integer(engine, difference), -FRACTION_BITS)
        return await _divide_signed(engine, await add_floats(engine, value, negated), total)

    terms = await engine.gather(_compute_log(engine, total.mantissa), compute_correction())
    return await add_floats(engine, *terms)


async def _compute_log(engine: Engine[T], mantissa: T) -> SharedFloat[T]:
    """Return log(mantissa * 2**-FRACTION_BITS), for a mantissa in [2**52, 2**53]."""
    threshold = int(math.ldexp(exact_math.SQRT_HALF, MANTISSA_BITS))
    powers = await compare_thresholds(engine, mantissa, threshold, MANTISSA_BITS)
    reduced = mantissa * 2 - await engine.select(powers[0], mantissa)
    offset, denominator = [
        scale_float(engine, value, -MANTISSA_BITS)
        for value in await engine.gather(
            convert_integer(engine, engine.add_constant(reduced, -(2**MANTISSA_BITS))),
            convert_integer(engine, engine.add_constant(reduced, 2**MANTISSA_BITS)),
        )
    ]
    # The ratio and offset - tail have the sign of offset, so their product is positive.
    ratio = await divide_floats(engine, (await split_float_sign(engine, offset))[0], denominator)
    square = await multiply_floats(engine, ratio, ratio)
    series = await evaluate_polynomial(engine, exact_math.ATANH_SERIES, square, _MAX_SQUARE)
    tail = await multiply_floats(engine, square, series)
    factor, _ = await split_float_sign(engine, await add_floats(engine, offset, negate_float(tail)))
    product = await multiply_floats(engine, ratio, factor)
    result = await add_floats(engine, offset, negate_float(product))
    for part in reversed(exact_math.LN2_PARTS):
        rows = encode_floats(np.array([0.0, part]))
        term = SharedFloat(*(evaluate_steps(engine, powers, row) for row in rows))
        result = await add_floats(engine, result, term)
    return result


async def _divide_signed(
    engine: Engine[T], numerator: SharedFloat[T], denominator: SharedFloat[T]
) -> SharedFloat[T]:
    magnitude, signs = await split_float_sign(engine, numerator)
    mantissa, exponent = await divide_floats(engine, magnitude, denominator)
    return SharedFloat(await multiply_shared(engine, mantissa, signs), exponent)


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
