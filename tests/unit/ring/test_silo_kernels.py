"""The kernels of a silo's plaintext work equal their NumPy definitions on every instruction set."""

import itertools
import math
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.errors import RangeError
from duotrain.ring import silo_kernels
from duotrain.ring.fixed import encode_fixed

pytestmark = pytest.mark.usefixtures("instruction_set")

generators = st.integers(0, 2**32).map(np.random.default_rng)
shapes = st.tuples(st.integers(0, 5), st.integers(0, 150))
shifts = st.integers(1, 63)
coefficients = st.just(0.0) | st.floats(1e-6, 1)


def draw_words(generator, shape):
    """Return words of every magnitude, including 0 and -1."""
    return generator.integers(-(2**63), 2**63, shape) >> generator.integers(64, size=shape)


def round_words(words, shift):
    return (words + 2 ** (shift - 1)) >> shift


def assert_same_bits(actual, expected):
    np.testing.assert_array_equal(actual.view(np.int64), expected.view(np.int64), strict=True)


@given(generators, shapes, shifts, shifts, st.booleans(), st.booleans())
def test_finish_linear(generator, shape, bias_shift, shift, has_bias, has_relu):
    products, bias = draw_words(generator, shape), draw_words(generator, shape[1])
    sums = products + (bias << bias_shift) * has_bias
    is_positive = silo_kernels.finish_linear(
        products, bias if has_bias else None, bias_shift, shift, has_relu
    )
    assert_same_bits(products, round_words(np.maximum(sums, 0) if has_relu else sums, shift))
    np.testing.assert_array_equal(is_positive, sums > 0 if has_relu else None)


@given(generators, shapes)
def test_zero_inactive(generator, shape):
    values, is_active = draw_words(generator, shape), generator.random(shape) < 0.5
    expected = values * is_active
    silo_kernels.zero_inactive(values, is_active)
    assert_same_bits(values, expected)


@given(generators, shapes, shifts)
def test_scale_rows(generator, shape, shift):
    values, factors = draw_words(generator, shape), draw_words(generator, (shape[0], 1))
    expected = round_words(values * factors, shift)
    assert_same_bits(silo_kernels.scale_rows(values, factors, shift), expected)


@given(generators, shapes, st.sampled_from([1, -1, 2]))
def test_decode_rows(generator, shape, column_step):
    values = draw_words(generator, shape)[:, 1:][:, ::column_step]
    first, second = generator.normal(size=(2, shape[0], 1))
    assert_same_bits(silo_kernels.decode_rows(values, first, second), values * first * second)


@given(generators, st.integers(0, 40), st.integers(0, 63))
def test_encoding_is_exact_on_both_sides_of_the_vector_limit(generator, count, shift):
    values = (draw_words(generator, count) >> shift) / 2
    expected = [math.floor(Fraction(value) + Fraction(1, 2)) for value in values]
    assert encode_fixed(values, 0).tolist() == expected


@pytest.mark.parametrize("value", [np.nan, np.inf, -(2.0**64)])
def test_encoding_refuses_an_unrepresentable_value_at_any_index(value):
    for index in range(19):
        with pytest.raises(RangeError):
            encode_fixed(np.where(np.arange(19) == index, value, 1.0), 0)


def compute_next_state(state, sums, rule, rates, flush_threshold):
    unit, decay, momentum, square_momentum = rule
    velocity_rate, gradient_rate, weight_rate, epsilon = rates
    state, gradient = state.copy(), sums.astype(np.float64) * unit
    if decay:
        gradient += state[0] * decay
    velocity = gradient
    if len(state) > 1:
        velocity = state[1] = state[1] * momentum + gradient
    change = velocity * velocity_rate
    if gradient_rate:
        change += gradient * gradient_rate
    if len(state) > 2:
        state[2] = state[2] * square_momentum + gradient * gradient
        change /= np.sqrt(state[2]) + epsilon
    state[0] = state[0] * (1 - weight_rate) - change
    state[np.abs(state) < flush_threshold] = 0
    return state


@given(
    generator=generators,
    shape=st.tuples(st.integers(1, 3), st.integers(0, 70)),
    rule=st.tuples(st.floats(2**-70, 2**-62), coefficients, coefficients, coefficients),
    rates=st.tuples(coefficients, coefficients, coefficients, st.floats(1e-12, 1)),
    flush_threshold=st.sampled_from([0.0, 0.1]),
    sum_type=st.sampled_from([np.int64, np.float64]),
    is_in_place=st.booleans(),
)
def test_update_weights(generator, shape, rule, rates, flush_threshold, sum_type, is_in_place):
    state = generator.normal(size=shape) * generator.integers(2, size=shape)
    state[2:] = np.square(state[2:])
    sums, original = draw_words(generator, shape[1]).astype(sum_type), state.copy()
    expected = compute_next_state(state, sums, rule, rates, flush_threshold)
    next_state, weights = state if is_in_place else np.empty(shape), np.empty(shape[1], np.int64)
    largest = silo_kernels.update_weights(
        state, sums, rule, rates, flush_threshold, next_state, weights, 2.0**8
    )
    assert_same_bits(next_state, expected)
    assert_same_bits(state, expected if is_in_place else original)
    assert largest == np.abs(expected[0]).max(initial=0) * 2**8
    if largest < 2**51:
        assert_same_bits(weights, encode_fixed(expected[0], 8))


def encode_by_update(values):
    state, weights = np.array([values]), np.empty(len(values), np.int64)
    sums, zeros = np.zeros_like(weights), (0.0,) * 4
    return weights, silo_kernels.update_weights(state, sums, zeros, zeros, 0, state, weights, 1)


def test_update_rounds_ties_up():
    ties = np.append(np.arange(-6, 6) + 0.5, [2**50 + 0.5, -(2**50) - 0.5])
    values = np.concatenate([ties, np.nextafter(ties, np.inf), np.nextafter(ties, -np.inf)])
    assert_same_bits(encode_by_update(values)[0], encode_fixed(values, 0))


@pytest.mark.parametrize("value", [np.nan, -np.nan, -np.inf])
def test_update_reports_a_weight_that_is_not_finite(value):
    for index in range(11):
        _, largest = encode_by_update(np.where(np.arange(11) == index, value, 1.0))
        np.testing.assert_equal(largest, abs(value))


@given(generators, st.integers(0, 700), st.integers(-80, 61), st.integers(1, 24), st.integers(1, 6))
def test_sum_limb_products(generator, count, shift, limb_bits, limb_count):
    values, prefixes = draw_words(generator, count), []
    for total_shift in range(shift, shift + limb_count * limb_bits, limb_bits):
        if total_shift <= 0:
            prefixes.append(values * (2**-total_shift if total_shift > -63 else 0))
        elif prefixes and total_shift > limb_bits:
            prefixes.append(round_words(prefixes[-1], limb_bits))
        else:
            prefixes.append(round_words(values, total_shift))
    limbs = [low - (high << limb_bits) for low, high in itertools.pairwise([*prefixes, 0])]
    expected = np.zeros(2 * limb_count - 1, np.int64)
    for low, high in itertools.product(range(limb_count), repeat=2):
        expected[low + high, None] += limbs[low] @ limbs[high]
    assert_same_bits(silo_kernels.sum_limb_products(values, shift, limb_bits, limb_count), expected)


@given(generators, st.integers(1, 15), st.sampled_from([(), (0,), (3, 5), (1100,)]))
def test_evaluate_polynomial(generator, coefficient_count, shape):
    series, x = generator.normal(size=coefficient_count), generator.normal(size=shape)
    expected = np.full(shape, series[-1])
    for coefficient in series[-2::-1]:
        expected = expected * x + coefficient
    assert_same_bits(silo_kernels.evaluate_polynomial(series, x), np.asarray(expected))


@given(generators, st.integers(1, 30), st.integers(0, 70), st.integers(0, 3))
def test_records_are_read_unless_damaged(generator, row_count, numeric_count, category_count):
    width = numeric_count + category_count + 3
    records = generator.integers(-(2**31), 2**31, (row_count, width), np.int32)
    factors = generator.integers(-(2**63), 2**63, width) | 1
    records[:, -1] = np.arange(row_count) + 1
    records[:, -1] = (records @ factors) >> 32
    checksums = silo_kernels.compute_checksums(records[1:], factors, 1)
    np.testing.assert_array_equal(checksums, records[1:, -1], strict=True)

    indexes = generator.integers(row_count, size=20)
    numeric, categories, labels = silo_kernels.read_records(
        records, factors, indexes, numeric_count
    )
    np.testing.assert_array_equal(numeric, records[indexes, :numeric_count])
    np.testing.assert_array_equal(categories, records[indexes, numeric_count:-3])
    assert labels.tobytes() == records[indexes, -3:-1].tobytes()
    records[generator.choice(indexes), generator.integers(width)] ^= 1 << generator.integers(31)
    assert silo_kernels.read_records(records, factors, indexes, numeric_count) is None


@pytest.mark.parametrize("index", [-1, 2])
def test_read_records_refuses_an_index_out_of_range(index):
    with pytest.raises(IndexError, match=rf"row index {index} is not in range\(2\)"):
        silo_kernels.read_records(np.zeros((2, 3), np.int32), [1, 1, 1], [0, index], 0)


@pytest.mark.parametrize(
    "output",
    [
        np.zeros(8, np.int64)[::2],
        np.zeros(4, np.int32),
        np.frombuffer(bytes(32), np.int64),
        [0] * 4,
    ],
)
def test_an_output_that_would_need_a_copy_is_refused(output):
    with pytest.raises(TypeError, match="writable C-contiguous array of int64"):
        silo_kernels.zero_inactive(output, np.ones(4, bool))


@pytest.mark.parametrize("name", ["gradient_sum", "next_state", "weights"])
def test_update_refuses_an_array_of_another_size(name):
    sums = np.zeros(4 + (name == "gradient_sum"), np.int64)
    next_state = np.zeros((2, 4 + (name == "next_state")))
    weights, zeros = np.zeros(4 + (name == "weights"), np.int64), (0.0,) * 4
    with pytest.raises(ValueError, match=f"{name} must have"):
        silo_kernels.update_weights(np.zeros((2, 4)), sums, zeros, zeros, 0, next_state, weights, 1)
