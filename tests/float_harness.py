"""An engine that checks each operation's bounds, and doubles that are hard to round."""

import numpy as np

from duotrain.mpc.floats import SharedFloat, encode_floats
from duotrain.mpc.plain import PlainEngine


class CheckingEngine(PlainEngine):
    """Asserts the bounds that an engine on shares needs, and draws the error of each estimate."""

    def __init__(self) -> None:
        super().__init__()
        self._generator = np.random.default_rng(0)

    async def estimate_shift(self, value, shift):
        assert_below(value, 2**62)
        return (value >> shift) - self._generator.integers(0, 2, value.shape)

    async def is_positive(self, value, bit_count):
        assert_below(value, 2**bit_count)
        return await super().is_positive(value, bit_count)

    async def truncate(self, value, shift, has_slack=False):
        assert_below(value, 2**62 - 2**shift + 1)
        return await super().truncate(value, shift)

    async def truncate_each(self, value, roundings, parities=()):
        assert_below(value, 2**62)
        return await super().truncate_each(value, roundings)


def assert_below(value, bound):
    assert max(-int(value.min()), int(value.max())) < bound


def draw_mantissas(generator, count):
    """Return integers in [2**52, 2**53]. Many have few bits or long carries, which cause ties."""
    bits = generator.integers(0, 2**52, count)
    short = bits & -(1 << generator.integers(0, 53, count))
    sparse = (1 << generator.integers(0, 52, (2, count))).sum(0) * generator.integers(0, 2, count)
    choices = [bits, short, sparse, 2**52 - sparse]
    return 2**52 + np.choose(generator.integers(0, 4, count), choices)


def draw_floats(generator, count, min_exponent, max_exponent):
    """Return the values, a hundredth of them 0, and their `SharedFloat`."""
    mantissas = draw_mantissas(generator, count)
    exponents = generator.integers(min_exponent, max_exponent, count) - 52
    is_zero = generator.random(count) < 0.01
    zero_exponent = encode_floats(np.zeros(1))[1]
    shared = SharedFloat(mantissas * ~is_zero, np.where(is_zero, zero_exponent, exponents))
    return decode_float(shared), shared


def decode_float(value):
    magnitudes = np.abs(value.mantissa)
    is_normalized = (magnitudes >= 2**52) & (magnitudes <= 2**53)
    assert np.all(np.where(magnitudes, is_normalized, value.exponent < -2000))
    return np.ldexp(value.mantissa.astype(np.float64), value.exponent)
