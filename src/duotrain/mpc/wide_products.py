"""Step functions, and products beyond a word with their rounding to 53 bits, on any engine.

Every tensor has one element per row in its last axis.
"""

from collections.abc import Sequence
from typing import Generic, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from duotrain.mpc.engine import Engine, T

MANTISSA_BITS = 53
LIMB_BITS = 29
WIDE_SHIFT = 2 * LIMB_BITS
_GUARD_BITS = 3


class WideInteger(NamedTuple, Generic[T]):
    """high * 2**WIDE_SHIFT + low, where abs(low) < 2**(WIDE_SHIFT + 1.9)."""

    high: T
    low: T


def stack_rows(engine: Engine[T], *values: T) -> T:
    return engine.concatenate([value.reshape((1, -1)) for value in values])


def create_column(values: ArrayLike) -> np.ndarray[tuple[int, int], np.dtype[np.int64]]:
    return np.asarray(values, np.int64).reshape(-1, 1)


async def compare_thresholds(
    engine: Engine[T], value: T, thresholds: ArrayLike, bit_count: int
) -> T:
    """Return value >= threshold in one row per threshold, for differences below 2**bit_count."""
    column = create_column(thresholds)
    rows = (await engine.absorb_offset(value)).reshape((1, -1)) * np.ones_like(column)
    return await engine.is_positive(engine.add_constant(rows, 1 - column), bit_count)


def evaluate_steps(engine: Engine[T], bits: T, table: ArrayLike) -> T:
    """Return table[n], where the first n rows of bits are 1 and the others 0."""
    column = create_column(table)
    return engine.add_constant((bits * np.diff(column, axis=0)).sum(0), int(column[0, 0]))


async def multiply_shared(engine: Engine[T], left: T, right: T) -> T:
    """Return the product without an offset, in one round."""
    left, right = await engine.gather(engine.mask(left), engine.mask(right))
    return await engine.absorb_offset(engine.multiply(left, right))


async def shift_right(engine: Engine[T], value: T, shift: int) -> T:
    """Return value >> shift, for abs(value) < 2**61.9."""
    return await engine.truncate(engine.add_constant(value, -(2 ** (shift - 1))), shift)


async def split_limbs(engine: Engine[T], value: T) -> T:
    """Return masked rows (low, high) with value = high * 2**LIMB_BITS + low."""
    high, low = await _split_word(engine, value)
    return await engine.mask(stack_rows(engine, low, high))


async def multiply_limbs(engine: Engine[T], left: T, right: T) -> WideInteger[T]:
    """Multiply two results of `split_limbs`, whose values are at most 2**WIDE_SHIFT."""
    middle = engine.multiply(left, right[::-1]).sum(0)
    outer = await engine.absorb_offset(engine.multiply(left, right))
    high, low = await _split_word(engine, await engine.absorb_offset(middle))
    return WideInteger(outer[1] + high, outer[0] + low * 2**LIMB_BITS)


async def round_wide(
    engine: Engine[T], value: WideInteger[T], shifts: Sequence[int], is_normalized: bool = False
) -> tuple[T, T]:
    """Round a value that is 0 or positive to 53 bits, with ties to even.

    shifts are consecutive and below WIDE_SHIFT, and the rounding must drop one of these numbers of
    bits. The result is in units of 2**shifts[0], or if is_normalized, of the dropped bits. Also
    return the index into shifts.
    """
    largest, count = shifts[-1], len(shifts)
    factors = create_column([2 ** (largest - shift) for shift in shifts])
    # x / 2**n, rounded to even, is the sum of two floors at 2**(n + 1).
    offsets = np.repeat(create_column([2 ** (largest - 1), 3 * 2 ** (largest - 1) - 1]), count, 0)
    operands = engine.add_constant(value.low.reshape((1, -1)) * np.tile(factors, (2, 1)), offsets)

    async def compute_candidates() -> T:
        floors = await shift_right(engine, operands, largest + 1)
        highs = value.high.reshape((1, -1)) * (factors << WIDE_SHIFT - largest)
        candidates: T = highs + floors[:count] + floors[count:]
        return candidates if is_normalized else candidates * factors[::-1]

    async def find_shift() -> T:
        """Both candidates are equal within half a unit of a threshold, so an estimate suffices."""
        shift = shifts[0] - _GUARD_BITS
        estimate = await engine.estimate_shift(value.low, shift)
        estimate = estimate + value.high * 2 ** (WIDE_SHIFT - shift)
        thresholds = [2 ** (MANTISSA_BITS + _GUARD_BITS + index) for index in range(count - 1)]
        bit_count = MANTISSA_BITS + _GUARD_BITS + count - 1
        return await compare_thresholds(engine, estimate, thresholds, bit_count)

    async def mask_differences() -> tuple[T, T]:
        candidates = await compute_candidates()
        return candidates[0], await engine.mask(candidates[1:] - candidates[:-1])

    if count == 1:
        return (await compute_candidates())[0], value.high * 0
    (first, differences), bits = await engine.gather(mask_differences(), find_shift())
    return first + (await engine.select(bits, differences)).sum(0), bits.sum(0)


async def _split_word(engine: Engine[T], value: T) -> tuple[T, T]:
    """Return (high, low), where abs(low) <= 2**LIMB_BITS."""
    high = engine.add_constant(await engine.estimate_shift(value, LIMB_BITS), 1)
    return high, value - high * 2**LIMB_BITS
