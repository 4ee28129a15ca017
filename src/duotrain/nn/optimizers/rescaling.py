"""Converts optimizer slots between two jobs' units, on any engine (journal/continued-runs.md).

A positive `shift` means that the new unit is 2**shift times the earlier one. Otherwise the earlier
job may have allowed larger gradients, so values are clamped to the new job's bounds. A new run
is refused if that can change them by more than GRADIENT_BOUND_TOLERANCE.
"""

from duotrain.mpc.engine import VIEW_SHIFT, Engine, Rounding, T

_MAX_PASS_BITS = 16  # Per pass over the squares, so that `low` stays below 2**48.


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


async def clamp_magnitude(engine: Engine[T], value: T, limit: int) -> T:
    """Return the nearest value in [-limit, limit], for abs(value) and limit below 2**62."""
    excesses = engine.add_constant(engine.concatenate([value, -value]), -limit)
    excesses = await engine.mask(excesses)
    excesses = await engine.select(await engine.is_positive(excesses, 63), excesses)
    clamped: T = value - excesses[: value.shape[0]] + excesses[value.shape[0] :]
    return clamped
