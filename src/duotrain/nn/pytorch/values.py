"""The fixed values on which modules are checked, and the comparison of results."""

import numpy as np

from duotrain.data.rows import FEATURE_LIMIT
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats


def draw_probe_values(label: str, row_count: int, width: int) -> Floats:
    """Return fixed uniform values in [-1, 1). Stored fingerprints depend on them."""
    key = derive_key(0, "module fingerprint", label)
    values = draw_row_uniforms(key, np.arange(row_count * width), 1)
    return 2 * values.reshape(row_count, width) - 1


def draw_large_inputs(width: int) -> Floats:
    """Return rows whose bounds grow from 1 to `FEATURE_LIMIT`, with some nulls, which are 0."""
    bounds = np.geomspace(1, FEATURE_LIMIT, 19)[:, None]
    inputs = bounds * draw_probe_values("large inputs", len(bounds), width)
    inputs[1::2] *= draw_probe_values("nulls", len(bounds), width)[1::2] < 0
    return inputs


def add_weight_noise(weights: Floats, label: str = "noise", bound: float = 2.0**-6) -> Floats:
    """Perturb `weights`, because a branch whose last weights start at zero has no effect."""
    return weights + bound * draw_probe_values(label, 1, weights.size).ravel()


def are_values_close(actual: Floats, expected: Floats, tolerance: float) -> bool:
    """`tolerance` is relative to 1 plus the largest finite magnitude in `expected`."""
    scale = 1 + np.abs(expected[np.isfinite(expected)]).max(initial=0.0)
    return actual.shape == expected.shape and np.allclose(
        actual, expected, rtol=0, atol=tolerance * scale, equal_nan=True
    )
