"""`data.bins`: a piecewise-linear encoding of each numeric feature. See journal/bins.md.

Equal bins cover [-BIN_LIMIT, BIN_LIMIT]. A bin's input is -0.5 below the bin and 0.5 above it, and
linear within it.
"""

import functools

import numpy as np

from duotrain.data.rows import FEATURE_FRACTION_BITS
from duotrain.ring.types import Words

BIN_LIMIT = 3
MAX_BIN_INPUT = 2 ** (FEATURE_FRACTION_BITS - 1)


@functools.cache
def get_bin_centers(column_count: int, bin_count: int) -> Words:
    """Return the center of each column's bins, in bin widths with FEATURE_FRACTION_BITS."""
    return np.tile(np.arange(1 - bin_count, bin_count, 2) * MAX_BIN_INPUT, column_count)


def append_bins(features: Words, bin_count: int) -> Words:
    """Return each row's features, followed by `bin_count` inputs for each feature in turn."""
    if not bin_count:
        return features
    positions = (features * bin_count + BIN_LIMIT) // (2 * BIN_LIMIT)
    inputs = np.repeat(positions, bin_count, axis=1)
    inputs -= get_bin_centers(features.shape[1], bin_count)
    inputs.clip(-MAX_BIN_INPUT, MAX_BIN_INPUT, out=inputs)
    return np.concatenate([features, inputs], axis=1)
