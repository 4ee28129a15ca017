"""IEEE 754 double arithmetic on any engine, bit for bit, with an unbounded exponent.

Nothing is opened, and no result depends on an error margin. A function that names a positive
operand also accepts 0.
"""

import functools
from typing import Generic, NamedTuple

import numpy as np

from duotrain.mpc.engine import Engine, Rounding, T
from duotrain.mpc.wide_products import (
    LIMB_BITS,
    MANTISSA_BITS,
    WIDE_SHIFT,
    WideInteger,
    compare_thresholds,
    evaluate_steps,
    multiply_limbs,
    multiply_shared,
    round_wide,
    shift_right,
    split_limbs,
    stack_rows,
)
from duotrain.ring.types import Floats, Words

FRACTION_BITS = MANTISSA_BITS - 1
EXPONENT_BITS = 16
"""Every exponent and every difference of two is below 2**EXPONENT_BITS in magnitude."""
ZERO_EXPONENT = -4096
MAX_DIVISOR = 2**16
_INTEGER_BITS = 62
_INVERSE_BITS = FRACTION_BITS + MANTISSA_BITS
_SUM_GUARD_BITS = 4


class SharedFloat(NamedTuple, Generic[T]):
    """mantissa * 2**exponent, where abs(mantissa) is in [2**52, 2**53]. Neither has an offset.

    Zero has the mantissa 0 and an exponent below that of every double.
    """

    mantissa: T
    exponent: T


def encode_floats(values: Floats) -> Words:
    """Return the rows (mantissa, exponent) of finite values."""
    fractions, exponents = np.frexp(values)
    mantissas = np.ldexp(fractions, MANTISSA_BITS).astype(np.int64)
    return np.array([mantissas, np.where(mantissas, exponents - MANTISSA_BITS, ZERO_EXPONENT)])


def encode_divisors(divisors: Words) -> Words:
    """Return three limbs and the exponent of the reciprocals of integers in [1, MAX_DIVISOR]."""
    if divisors.min() < 1 or divisors.max() > MAX_DIVISOR:
        raise ValueError(f"divisors must be between 1 and {MAX_DIVISOR}")
    bit_counts = np.frexp(divisors - 1)[1].astype(np.int64)
    remainders, limbs = 1 << FRACTION_BITS - LIMB_BITS + bit_counts, []
    for _ in range(3):
        limbs.append(remainders // divisors)
        remainders = remainders % divisors << LIMB_BITS
    return np.array([*limbs[::-1], -FRACTION_BITS - bit_counts])


def scale_float(engine: Engine[T], value: SharedFloat[T], exponent: int) -> SharedFloat[T]:
    """Return value * 2**exponent."""
    return SharedFloat(value.mantissa, engine.add_constant(value.exponent, exponent))


def negate_float(value: SharedFloat[T]) -> SharedFloat[T]:
    return SharedFloat(-value.mantissa, value.exponent)


def create_constant(engine: Engine[T], template: T, value: float) -> SharedFloat[T]:
    """Return a public value in the shape of template, which has no offset."""
    parts = encode_floats(np.array(value, np.float64))
    return SharedFloat(*(engine.add_constant(template * 0, int(part)) for part in parts))


async def select_float(
    engine: Engine[T], bits: T, chosen: SharedFloat[T], other: SharedFloat[T]
) -> SharedFloat[T]:
    """Return chosen where bits, a result of `is_positive`, is 1, and other elsewhere."""
    mantissa, exponent = await engine.gather(
        engine.select(bits, chosen.mantissa - other.mantissa),
        engine.select(bits, chosen.exponent - other.exponent),
    )
    return SharedFloat(other.mantissa + mantissa, other.exponent + exponent)


async def split_float_sign(engine: Engine[T], value: SharedFloat[T]) -> tuple[SharedFloat[T], T]:
    """Return abs(value), and 1 or -1."""
    mantissa, is_negative = await split_sign(engine, value.mantissa, MANTISSA_BITS + 1)
    return SharedFloat(mantissa, value.exponent), engine.add_constant(is_negative * -2, 1)


async def split_sign(engine: Engine[T], value: T, bit_count: int) -> tuple[T, T]:
    """Return abs(value), and value < 0 as from `is_positive`."""
    is_negative, masked = await engine.gather(
        engine.is_positive(-value, bit_count), engine.mask(value)
    )
    return value - await engine.select(is_negative, masked) * 2, is_negative


async def convert_integer(engine: Engine[T], value: T) -> SharedFloat[T]:
    """Round an integer to a double, for abs(value) < 2**62."""
    exponents = []
    for step in 8, 1:
        shifts = step * np.arange(7, -1, -1)
        thresholds = np.r_[1, 1 << _INTEGER_BITS - shifts[:-1]]
        bits = await compare_thresholds(engine, stack_rows(engine, value, -value), thresholds, 63)
        bits = bits.reshape((len(thresholds), 2, -1)).sum(1)
        value = await multiply_shared(engine, value, evaluate_steps(engine, bits[1:], 1 << shifts))
        exponents.append(evaluate_steps(engine, bits, np.r_[ZERO_EXPONENT // 2, -shifts]))
    shift = _INTEGER_BITS - MANTISSA_BITS
    roundings = [Rounding(shift + 1, offset) for offset in (2**shift // 2, 3 * 2**shift // 2 - 1)]
    first, second = await engine.truncate_each(value, roundings)
    return SharedFloat(first + second, engine.add_constant(exponents[0] + exponents[1], shift))


async def add_floats(
    engine: Engine[T], left: SharedFloat[T], right: SharedFloat[T]
) -> SharedFloat[T]:
    difference = left.exponent - right.exponent
    is_left_larger, *differences = await engine.gather(
        engine.is_positive(difference, EXPONENT_BITS),
        engine.mask(left.mantissa - right.mantissa),
        engine.mask(difference),
    )
    mantissa_change, exponent_change = [await engine.select(is_left_larger, d) for d in differences]
    larger = SharedFloat(right.mantissa + mantissa_change, right.exponent + exponent_change)
    # An operand that is shifted out is below a quarter of the last bit, and changes nothing.
    shift = engine.add_constant(difference - exponent_change * 2, WIDE_SHIFT)
    smaller = await multiply_by_power(engine, left.mantissa - mantissa_change, shift)
    # The sum of a floor and a ceiling is odd if it is inexact, which keeps the last rounding exact.
    dropped_bits = WIDE_SHIFT - _SUM_GUARD_BITS
    operands = stack_rows(
        engine, smaller.low, engine.add_constant(smaller.low, 2**dropped_bits - 1)
    )
    total = (await shift_right(engine, operands, dropped_bits)).sum(0)
    total = total + (larger.mantissa + smaller.high) * 2 ** (_SUM_GUARD_BITS + 1)
    mantissa, exponent = await convert_integer(engine, total)
    return scale_float(
        engine, SharedFloat(mantissa, exponent + larger.exponent), -_SUM_GUARD_BITS - 1
    )


async def multiply_floats(
    engine: Engine[T], left: SharedFloat[T], right: SharedFloat[T]
) -> SharedFloat[T]:
    """Multiply positive values."""
    limbs = await engine.gather(*(split_limbs(engine, value.mantissa) for value in (left, right)))
    product = await multiply_limbs(engine, *limbs)
    return await _round_product(engine, product, left.exponent + right.exponent)


async def divide_by_integer(engine: Engine[T], value: SharedFloat[T], divisor: T) -> SharedFloat[T]:
    """Divide a positive value by the owned result of `encode_divisors`.

    The product with the reciprocal is within 2**-22 of the quotient, in units of its last bit. The
    quotient is at least 1 / (2 * MAX_DIVISOR) from a tie, so both round alike.
    """
    limbs = await split_limbs(engine, value.mantissa)
    high, low = await multiply_limbs(engine, limbs, divisor[1:3])
    low = low + await engine.absorb_offset(engine.multiply(limbs[1], divisor[0]))
    return await _round_product(engine, WideInteger(high, low), value.exponent + divisor[3])


async def divide_floats(
    engine: Engine[T], numerator: SharedFloat[T], denominator: SharedFloat[T]
) -> SharedFloat[T]:
    """Divide a positive value by one above 0."""
    quotient_bits = MANTISSA_BITS + 2
    inverse = await invert_float(engine, denominator)
    limbs = await engine.gather(*(split_limbs(engine, v.mantissa) for v in (numerator, inverse)))
    high, low = await multiply_limbs(engine, *limbs)
    shift = _INVERSE_BITS - quotient_bits
    estimate = await engine.estimate_shift(low, shift) + high * 2 ** (WIDE_SHIFT - shift)
    # The quotient is between 4 below the estimate and 6 above it.
    residual = numerator.mantissa * 2**quotient_bits
    residual = residual - await multiply_shared(engine, estimate, denominator.mantissa)
    steps = np.arange(-5, 8)[:, None]
    residuals = residual.reshape((1, -1)) - denominator.mantissa.reshape((1, -1)) * steps
    bits = await compare_thresholds(engine, residuals, [0, 1], 58)
    # As in `add_floats`, this is the sum of the quotient's floor and its ceiling.
    total = engine.add_constant(estimate * 2, 2 * steps.min() - 1)
    total = total + bits.reshape((2 * len(steps), -1)).sum(0)
    mantissa, exponent = await convert_integer(engine, total)
    exponent = exponent + numerator.exponent - denominator.exponent
    return scale_float(engine, SharedFloat(mantissa, exponent), -quotient_bits - 1)


async def invert_float(engine: Engine[T], value: SharedFloat[T]) -> SharedFloat[T]:
    """Return 1 / value, for a value above 0."""
    mantissa, one, shift = value.mantissa, 2**LIMB_BITS, FRACTION_BITS - LIMB_BITS
    coarse = await engine.estimate_shift(mantissa, shift)
    # Newton's method in units of 1 / one. The relative error starts at 1/17, and ends below 2**-26.
    inverse = await engine.estimate_shift(coarse * -(8 * one // 17), LIMB_BITS)
    coarse, masked, inverse = await engine.gather(
        *map(engine.mask, (coarse, mantissa, engine.add_constant(inverse, 24 * one // 17)))
    )
    for _ in range(3):
        product = await engine.estimate_shift(engine.multiply(coarse, inverse), LIMB_BITS)
        factor = await engine.mask(engine.add_constant(-product, 2 * one))
        product = engine.multiply(inverse, factor)
        inverse = await engine.mask(await engine.estimate_shift(product, LIMB_BITS))
    # Each residual is a multiple of 2**64 less a product, and small, so the ring holds it exactly.
    residual = await engine.mask(await engine.estimate_shift(-engine.multiply(masked, inverse), 25))
    estimate = await engine.estimate_shift(engine.multiply(inverse, residual), 32)
    estimate = estimate + inverse * 2 ** (MANTISSA_BITS - LIMB_BITS)
    excess = await multiply_shared(engine, estimate * 2, masked)
    # The estimate is less than 4 too low, and not too high. No quotient is a tie.
    multiples = mantissa.reshape((1, -1)) * np.arange(1, 9, 2)[:, None]
    is_too_low = await engine.is_positive(-multiples - excess.reshape((1, -1)), 58)
    result = SharedFloat(estimate + is_too_low.sum(0), -value.exponent)
    return scale_float(engine, result, -_INVERSE_BITS)


async def floor_float(engine: Engine[T], value: SharedFloat[T]) -> T:
    """Return the floor if the exponent is negative, or else the mantissa."""
    # Below 2**-5, only the sign matters.
    bits = await compare_thresholds(engine, value.exponent, range(1 - WIDE_SHIFT, 1), EXPONENT_BITS)
    power = evaluate_steps(engine, bits, 1 << np.arange(WIDE_SHIFT + 1))
    split = functools.partial(split_limbs, engine)
    high, low = await multiply_limbs(
        engine, *await engine.gather(split(value.mantissa), split(power))
    )
    result: T = high + await shift_right(engine, low, WIDE_SHIFT)
    return result


async def multiply_by_power(engine: Engine[T], value: T, exponent: T) -> WideInteger[T]:
    """Return value * 2**min(exponent, WIDE_SHIFT), or 0 if exponent is negative."""

    async def split_power() -> T:
        bits = await compare_thresholds(engine, exponent, range(WIDE_SHIFT + 1), EXPONENT_BITS)
        powers = np.r_[0, 1 << np.arange(WIDE_SHIFT + 1)]
        return await split_limbs(engine, evaluate_steps(engine, bits, powers))

    limbs = await engine.gather(split_limbs(engine, value), split_power())
    return await multiply_limbs(engine, *limbs)


async def _round_product(engine: Engine[T], product: WideInteger[T], exponent: T) -> SharedFloat[T]:
    shifts = FRACTION_BITS, MANTISSA_BITS
    mantissa, shift_index = await round_wide(engine, product, shifts, is_normalized=True)
    return scale_float(engine, SharedFloat(mantissa, exponent + shift_index), FRACTION_BITS)
