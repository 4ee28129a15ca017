"""The double arithmetic on engines has the bits of NumPy and of exact_math.py."""

import numpy as np
import pytest

from duotrain import exact_math
from duotrain.mpc import floats
from duotrain.mpc.float_functions import (
    MAX_MAGNITUDE,
    compute_log1p,
    compute_negative_exp,
    limit_magnitude,
)
from duotrain.mpc.float_series import add_one, evaluate_polynomial
from duotrain.mpc.floats import SharedFloat, encode_floats
from duotrain.mpc.plain import run_immediately
from duotrain.ring import silo_kernels
from float_harness import CheckingEngine, decode_float, draw_floats, draw_mantissas

COUNT = 30_000


@pytest.fixture
def generator():
    return np.random.default_rng(0)


def assert_result(function, *operands, expected):
    result = decode_float(run_immediately(function(CheckingEngine(), *operands)))
    np.testing.assert_array_equal(result, expected)


def draw_signed_floats(generator, min_exponent, max_exponent):
    values, (mantissas, exponents) = draw_floats(generator, COUNT, min_exponent, max_exponent)
    signs = generator.choice([-1, 1], COUNT)
    return values * signs, SharedFloat(mantissas * signs, exponents)


def list_neighbors(values):
    return (values.view(np.int64)[:, None] + np.arange(-8, 9)).view(np.float64).ravel()


def test_conversion(generator):
    words = (draw_mantissas(generator, COUNT) - 1 << 9) + generator.choice(
        [0, 255, 256, 257], COUNT
    )
    words = np.r_[words >> generator.integers(0, 63, COUNT), words, 2**62 - 1]
    words = np.r_[words, -words]
    assert_result(floats.convert_integer, words, expected=words.astype(np.float64))


@pytest.mark.parametrize("exponent_count", [1, 3, 70, 1000])
def test_sum(generator, exponent_count):
    left, right = (draw_signed_floats(generator, -exponent_count, 0) for _ in range(2))
    assert_result(floats.add_floats, left[1], right[1], expected=left[0] + right[0])


def test_product(generator):
    left, right = (draw_floats(generator, COUNT, -100, 100) for _ in range(2))
    assert_result(floats.multiply_floats, left[1], right[1], expected=left[0] * right[0])


def test_quotient_and_inverse(generator):
    values, shared = draw_floats(generator, COUNT, -100, 100)
    divisor = SharedFloat(draw_mantissas(generator, COUNT), generator.integers(-99, 99, COUNT))
    assert_result(floats.divide_floats, shared, divisor, expected=values / decode_float(divisor))
    assert_result(floats.invert_float, divisor, expected=1 / decode_float(divisor))


def test_quotient_of_an_integer_next_to_a_tie(generator):
    divisors = np.arange(1, floats.MAX_DIVISOR + 1)
    quotients = generator.integers(2**52, 2**53, len(divisors))
    numerators = []
    for divisor, quotient in zip(divisors.tolist(), quotients.tolist(), strict=True):
        shift = ((2 * quotient + 1) * divisor).bit_length() - 53
        if divisor % 2:  # The product of a tie and the divisor is then 1 from a double.
            tie = (2 * quotient >> shift << shift) + pow(divisor, -1, 2**shift)
            numerators.append(float(tie * divisor - 1))
        else:
            numerators.append(float((2 * quotient + 1) * divisor))
    values = np.array(numerators)
    operands = SharedFloat(*encode_floats(values)), floats.encode_divisors(divisors)
    assert_result(floats.divide_by_integer, *operands, expected=values / divisors)


def test_floor(generator):
    values, shared = draw_signed_floats(generator, -80, 80)
    result = run_immediately(floats.floor_float(CheckingEngine(), shared))
    expected = np.where(shared.exponent < 0, np.floor(values), shared.mantissa)
    np.testing.assert_array_equal(result, expected)


def test_sum_with_one(generator):
    values, shared = draw_floats(generator, COUNT, -70, 0)
    assert_result(add_one, shared, expected=1 + values)


@pytest.mark.parametrize("first_power", range(13))
def test_each_partial_result_of_the_series(generator, first_power):
    """An error at a high power would hardly ever show in the result of the whole series."""
    values = generator.uniform(-0.3466, 0.3466, 4000)
    values = np.r_[values, draw_signed_floats(generator, -70, -2)[0][:4000]]
    coefficients = exact_math.EXP_SERIES[first_power:]
    expected = silo_kernels.evaluate_polynomial(coefficients, values)
    shared = SharedFloat(*encode_floats(values))
    assert_result(evaluate_polynomial, coefficients, shared, 0.3466, expected=expected)


def test_exponential(generator):
    boundaries = list_neighbors(np.arange(1, 254) * (np.log(2) / 2))
    values = np.r_[generator.uniform(0, MAX_MAGNITUDE, COUNT), boundaries, MAX_MAGNITUDE]
    shared = SharedFloat(*encode_floats(values))
    assert_result(compute_negative_exp, shared, expected=exact_math.exp(-values))
    values, shared = draw_floats(generator, COUNT, -70, 6)
    assert_result(compute_negative_exp, shared, expected=exact_math.exp(-values))


def test_limit(generator):
    values, shared = draw_floats(generator, COUNT, -10, 12)
    assert_result(limit_magnitude, shared, expected=np.minimum(values, MAX_MAGNITUDE))


def test_logarithm(generator):
    async def compute(engine, value):
        return await compute_log1p(engine, value, await add_one(engine, value))

    boundaries = list_neighbors(np.array([np.sqrt(2) - 1]))
    values = np.r_[
        generator.random(COUNT), draw_floats(generator, COUNT, -128, 0)[0], boundaries, 1
    ]
    assert_result(compute, SharedFloat(*encode_floats(values)), expected=exact_math.log1p(values))
