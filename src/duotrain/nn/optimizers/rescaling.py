"""Converts optimizer slots between two jobs' units, on any engine (journal/continued-runs.md).

A positive `shift` means that the new unit is 2**shift times the earlier one. Otherwise the earlier
job may have allowed larger gradients, so values are clamped to the new job's bounds. A new run
is refused if that can change them by more than GRADIENT_BOUND_TOLERANCE.
"""

from collections.abc import Sequence
from typing import NamedTuple

from duotrain.mpc.engine import VIEW_SHIFT, Engine, Rounding, T

_MAX_PASS_BITS = 16  # Per pass over the squares, so that `low` stays below 2**48.

MIN_NARROWING_SHIFT = 14
"""From this shift, dropping wide Adam's lowest digit adds under 6 narrow units to the root."""
_HIGH_OFFSET = 2**62 - 2**55  # It centers a word of up to 2**63 / MARGIN for a truncation.

_NARROW_TERMS: list[dict[int, int]] = [{0: 1}, {3: 1, 4: 2**VIEW_SHIFT}, {2: 1}]
_WIDE_TERMS: list[dict[int, int]] = [{0: 1}, {2: 1}, {1: 1}, {}, {}]


class SlotConversion(NamedTuple):
    """changes_format is whether only one of the two jobs has the wide arithmetic."""

    shift: int
    changes_format: bool = False


def list_slot_terms(slot_count: int, changes_format: bool) -> list[dict[int, int]]:
    """For each of a rule's slots, map the indexes of the earlier job's slots to their multipliers.

    Adam's two formats differ in their slot count. This map is linear modulo 2**64, so a silo can
    apply it to sealed slots, and each server to its masks.
    """
    for terms in _NARROW_TERMS, _WIDE_TERMS:
        if changes_format and slot_count == len(terms):
            return terms
    return [{index: 1} for index in range(slot_count)]


async def rescale_value(
    engine: Engine[T], value: T, shift: int, bound: float, rounds_down: bool = False
) -> T:
    """Return value / 2**shift. `bound` is in the new unit."""
    if shift > 0 and rounds_down:
        return (await engine.truncate_each(value, [Rounding(shift, 0)]))[0]
    if shift > 0:
        return await engine.truncate(value, shift)
    result: T = await clamp_magnitude(engine, value, int(bound) >> -shift) * 2**-shift
    return result


async def rescale_squares(
    engine: Engine[T], high: T, low: T, shift: int, high_bound: int
) -> list[T]:
    """Rescale the words of `FixedSquares`. Rounding up keeps the velocity's ratio bounded."""
    for done_bits in range(0, max(1, 2 * abs(shift)), _MAX_PASS_BITS):
        bits = min(_MAX_PASS_BITS, 2 * abs(shift) - done_bits)
        if shift > 0:
            quotient = await engine.truncate(high, bits)
            remainder = (high - quotient * 2**bits) * 2 ** (VIEW_SHIFT - bits)
            high, low = (
                quotient,
                engine.add_constant(await engine.truncate(low, bits) + remainder, 1),
            )
        else:
            carry = await engine.truncate(low, VIEW_SHIFT)
            high = await clamp_magnitude(engine, high + carry, (high_bound >> bits) + 1)
            high, low = high * 2**bits, (low - carry * 2**VIEW_SHIFT) * 2**bits
    return [high, low]


async def convert_wide_squares(
    engine: Engine[T], high: T, low: T, shift: int, high_bound: int
) -> list[T]:
    """Like `rescale_squares` for the slots of _NARROW_TERMS, and shift >= MIN_NARROWING_SHIFT."""
    low = engine.add_constant(low, 1)  # The dropped digit is at most that, so this rounds up.
    shift -= VIEW_SHIFT // 2
    if shift > 0:
        high = engine.add_constant(high, -_HIGH_OFFSET)
        high, low = await rescale_squares(engine, high, low, 1, high_bound)
        high, shift = engine.add_constant(high, _HIGH_OFFSET >> 2), shift - 1
    return await rescale_squares(engine, high, low, shift, high_bound)


async def rescale_digits(engine: Engine[T], digits: Sequence[T], shift: int) -> list[T]:
    """Rescale and round up the squares of `WideAdam`, which must fit its digits in the new unit."""
    words = await _propagate_carries(engine, digits)
    for done_bits in range(0, 2 * abs(shift), _MAX_PASS_BITS):
        bits = min(_MAX_PASS_BITS, 2 * abs(shift) - done_bits)
        if shift > 0:
            quotients = await engine.gather(*(engine.truncate(word, bits) for word in words))
            for index in range(len(words) - 1):
                remainder = words[index + 1] - quotients[index + 1] * 2**bits
                words[index] = quotients[index] + remainder * 2 ** (VIEW_SHIFT - bits)
            words[0], words[-1] = engine.add_constant(words[0], 1), quotients[-1]
        else:
            words = [word * 2**bits for word in words]
        words = await _propagate_carries(engine, words)
    return words


async def _propagate_carries(engine: Engine[T], digits: Sequence[T]) -> list[T]:
    """Return the same number, with every digit but the last at most 2**(VIEW_SHIFT - 1)."""
    words = list(digits)
    for index in range(len(words) - 1):
        carry = await engine.truncate(words[index], VIEW_SHIFT)
        words[index] = words[index] - carry * 2**VIEW_SHIFT
        words[index + 1] = words[index + 1] + carry
    return words


async def rescale_and_clamp(engine: Engine[T], value: T, shift: int, bound: float) -> T:
    """Like `rescale_value`, where a coarser unit does not imply a larger bound."""
    value = await rescale_value(engine, value, shift, bound)
    return await clamp_magnitude(engine, value, int(bound)) if shift > 0 else value


async def clamp_magnitude(engine: Engine[T], value: T, limit: int) -> T:
    """Return the nearest value in [-limit, limit], for abs(value) and limit below 2**62."""
    excesses = engine.add_constant(engine.concatenate([value, -value]), -limit)
    excesses = await engine.mask(excesses)
    excesses = await engine.select(await engine.is_positive(excesses, 63), excesses)
    clamped: T = value - excesses[: value.shape[0]] + excesses[value.shape[0] :]
    return clamped
