"""Step functions and floors on any engine. A tensor's last axis has one element per row."""

import numpy as np
from numpy.typing import ArrayLike

from duotrain.mpc.engine import Engine, T


def stack_rows(engine: Engine[T], *values: T) -> T:
    return engine.concatenate([value.reshape((1, -1)) for value in values])


async def compare_thresholds(
    engine: Engine[T], value: T, thresholds: ArrayLike, bit_count: int
) -> T:
    """Return value >= threshold in one row per threshold, for differences below 2**bit_count."""
    column = np.asarray(thresholds, np.int64).reshape(-1, 1)
    rows = (await engine.absorb_offset(value)).reshape((1, -1)) * np.ones_like(column)
    return await engine.is_positive(engine.add_constant(rows, 1 - column), bit_count)


async def shift_right(engine: Engine[T], value: T, shift: int) -> T:
    """Return value >> shift, for abs(value) < 2**61.9."""
    return await engine.truncate(engine.add_constant(value, -(2 ** (shift - 1))), shift)
