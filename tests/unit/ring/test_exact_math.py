import hashlib

import numpy as np
import pytest

from duotrain.ring import exact_math

UNIFORMS = np.random.default_rng(0).random(100_000)
MAGNITUDES = np.ldexp(1 + UNIFORMS, np.arange(len(UNIFORMS)) % 200 - 100)
ARGUMENTS = {
    "exp": 1400 * UNIFORMS - 700,
    "log": np.concatenate([MAGNITUDES, 1 + (UNIFORMS - 0.5) / 1000, [5e-324, 1.7e308]]),
    "log1p": np.concatenate([MAGNITUDES, -UNIFORMS]),
    "cos": 2000 * UNIFORMS - 1000,
}


@pytest.mark.parametrize("name", ARGUMENTS)
def test_relative_error_is_below_1e_15(name):
    expected = getattr(np, name)(ARGUMENTS[name])
    np.testing.assert_allclose(getattr(exact_math, name)(ARGUMENTS[name]), expected, rtol=1e-15)


@pytest.mark.filterwarnings("error")
def test_limits_equal_numpy():
    arguments = np.array([0.0, -1.0, -2000.0, np.inf, -np.inf, np.nan])
    for name in ("exp", "log", "log1p"):
        with np.errstate(all="ignore"):
            expected = getattr(np, name)(arguments)
        np.testing.assert_allclose(getattr(exact_math, name)(arguments), expected, rtol=1e-15)
    assert (exact_math.exp(0), exact_math.log(1), exact_math.cos(0)) == (1, 0, 1)
    assert exact_math.cos(np.pi) == -1


def test_results_have_the_same_bits_on_every_platform():
    results = [getattr(exact_math, name)(values) for name, values in ARGUMENTS.items()]
    assert hashlib.sha256(np.concatenate(results)).hexdigest()[:16] == "48e6614d37474590"
