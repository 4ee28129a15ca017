"""The native matrix product equals NumPy's for every shape, layout and operand magnitude."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from duotrain.ring.kernels import matmul
from duotrain.ring.types import Words

pytestmark = pytest.mark.usefixtures("instruction_set")

LAYOUTS = {
    "contiguous": lambda words: words,
    "transposed": np.asfortranarray,
    "sliced": lambda words: np.pad(words, 3, constant_values=-1)[3:-3, 3:-3],
    "strided": lambda words: words.repeat(2, axis=0).repeat(3, axis=1)[::2, ::3],
    "reversed": lambda words: words[::-1, ::-1],
    "broadcast": lambda words: np.broadcast_to(words[:1], words.shape),
}


def draw_matrix(seed: int, row_count: int, column_count: int, bits: int = 63) -> Words:
    return np.random.default_rng(seed).integers(-(2**bits), 2**bits, (row_count, column_count))


@given(
    shape=st.tuples(*[st.integers(0, 70)] * 3),
    bits=st.tuples(*[st.integers(0, 63)] * 2),
    layouts=st.tuples(*[st.sampled_from(list(LAYOUTS))] * 2),
    seed=st.integers(0, 2**32),
)
def test_product_equals_numpy(shape, bits, layouts, seed):
    a = LAYOUTS[layouts[0]](draw_matrix(seed, *shape[:2], bits[0]))
    b = LAYOUTS[layouts[1]](draw_matrix(seed + 1, *shape[1:], bits[1]))
    assert_array_equal(matmul(a, b), a @ b, strict=True)


@given(
    shape=st.tuples(*[st.integers(0, 70)] * 3),
    bit_count=st.sampled_from([1, 43, 47, 48, 52, 53]) | st.integers(1, 64),
    layouts=st.tuples(*[st.sampled_from(list(LAYOUTS))] * 2),
    seed=st.integers(0, 2**32),
)
def test_narrow_product_has_the_low_bits_of_the_full_one(shape, bit_count, layouts, seed):
    a = LAYOUTS[layouts[0]](draw_matrix(seed, *shape[:2]))
    b = LAYOUTS[layouts[1]](draw_matrix(seed + 1, *shape[1:]))
    assert not ((matmul(a, b, bit_count) - a @ b) << (64 - bit_count)).any()


@pytest.mark.parametrize("bit_count", [47, 52])
def test_narrow_product_of_extreme_limbs(bit_count):
    words = np.array([2**63 - 1, -(2**63), 2**62 + 2**46 + 2**15, 2**62 + 2**31 - 1, 2**62 - 2**31])
    a = np.repeat(np.resize(words, (15, 1)), 259, axis=1)
    assert not ((matmul(a, a.T, bit_count) - a @ a.T) << (64 - bit_count)).any()


@given(
    shape=st.tuples(st.integers(1, 40), st.integers(1, 300), st.integers(1, 40)),
    bit_count=st.sampled_from([37, 43, 45, 46]) | st.integers(1, 64),
    layouts=st.tuples(*[st.sampled_from(list(LAYOUTS))] * 2),
    seed=st.integers(0, 2**32),
)
def test_narrow_product_of_a_small_left_operand(shape, bit_count, layouts, seed):
    a = LAYOUTS[layouts[0]](draw_matrix(seed, *shape[:2], 16))
    b = LAYOUTS[layouts[1]](draw_matrix(seed + 1, *shape[1:]))
    assert not ((matmul(a, b, bit_count) - a @ b) << (64 - bit_count)).any()


@pytest.mark.parametrize("bit_count", [45, 46])
@pytest.mark.parametrize("a_value", [-(2**17), -(2**16) - 1, -(2**16), 2**16 - 1, 2**16, 2**17 - 1])
def test_narrow_product_at_the_limits_of_a_small_left_operand(a_value, bit_count):
    words = 2**62 + np.array([-(2**28) - 1, -(2**28), 2**28 - 1, 2**28, 2**44 - 1, 2**45 - 1])
    a, b = np.full((9, 259), a_value), np.tile(np.resize(words, 13), (259, 1))
    assert not ((matmul(a, b, bit_count) - a @ b) << (64 - bit_count)).any()


@pytest.mark.parametrize("bits", [20, 63])
def test_every_layout_at_the_algorithm_boundaries(bits):
    for row_count, depth, column_count in itertools.product([0, 1, 2, 3, 4, 5, 8, 41], repeat=3):
        left = draw_matrix(1, row_count, depth, bits)
        right = draw_matrix(2, depth, column_count, bits)
        operands = [[apply(words) for apply in LAYOUTS.values()] for words in (left, right)]
        for a, b in itertools.product(*operands):
            assert np.array_equal(matmul(a, b), a @ b), (a.shape, a.strides, b.shape, b.strides)


@pytest.mark.parametrize("bits", [20, 22, 63])
@pytest.mark.parametrize("layout", ["contiguous", "transposed"])
def test_product_spanning_several_cache_blocks(bits, layout):
    a = LAYOUTS[layout](draw_matrix(1, 19, 531, bits))
    b = LAYOUTS[layout](draw_matrix(2, 531, 277, bits))
    assert_array_equal(matmul(a, b), a @ b)


@given(
    shape=st.tuples(st.integers(24, 100), st.integers(50, 200), st.integers(24, 100)),
    bits=st.tuples(*[st.sampled_from([22, 23, 24, 31, 63]) | st.integers(0, 63)] * 2),
    bit_count=st.sampled_from([24, 40, 43, 64]) | st.integers(1, 64),
    layouts=st.tuples(*[st.sampled_from(list(LAYOUTS))] * 2),
)
def test_product_of_shapes_that_fill_amx_tiles(shape, bits, bit_count, layouts):
    a = LAYOUTS[layouts[0]](draw_matrix(1, *shape[:2], bits[0]))
    b = LAYOUTS[layouts[1]](draw_matrix(2, *shape[1:], bits[1]))
    assert not ((matmul(a, b, bit_count) - a @ b) << (64 - bit_count)).any()


@pytest.mark.parametrize("bits", [20, 63])
@pytest.mark.parametrize("layout", ["contiguous", "transposed"])
def test_product_spanning_several_amx_blocks(bits, layout):
    a = LAYOUTS[layout](draw_matrix(1, 61, 567, bits))
    b = LAYOUTS[layout](draw_matrix(2, 567, 541, bits))
    assert_array_equal(matmul(a, b), a @ b)


@pytest.mark.parametrize("limb_count", range(1, 9))
def test_product_at_the_limits_of_signed_8_bit_limbs(limb_count):
    unit = 256**limb_count // 255
    values = [-128 * unit - 1, -128 * unit, 127 * unit, 127 * unit + 1]
    for value in np.array([value % 2**64 for value in values], np.uint64).view(np.int64):
        a = np.full((32, 512), value)
        assert_array_equal(matmul(a, a.T), a @ a.T)
        a[:-1] = 1
        assert_array_equal(matmul(a, a.T), a @ a.T)


@pytest.mark.parametrize("depth", [3, 64, 256, 257])
def test_sums_at_the_float64_limit_are_exact(depth):
    for total_bits, a_bits in itertools.product(range(40, 56), [0, 20, 40]):
        a_limit, b_limit = 2**a_bits, 2 ** (total_bits - a_bits)
        for a_value, b_value in itertools.product([-a_limit, a_limit - 1], [-b_limit, b_limit - 1]):
            a, b = np.full((8, depth), a_value), np.full((depth, 8), b_value)
            assert np.array_equal(matmul(a, b), a @ b), (a_value, b_value)


@pytest.mark.parametrize("outlier", [2**52 + 1, -(2**63), 2**63 - 1])
def test_one_large_element_disables_the_float64_kernel(outlier):
    for operand_index, element_index in itertools.product([0, 1], [0, 200, -1]):
        a, b = operands = draw_matrix(1, 21, 21, 4), draw_matrix(2, 21, 21, 4)
        operands[operand_index].flat[element_index] = outlier
        assert_array_equal(matmul(a, b), a @ b)


@pytest.mark.parametrize("bits", [20, 63])
def test_concurrent_products_share_no_state(bits):
    matrices = [draw_matrix(seed, 64, 64, bits) for seed in range(32)]
    with ThreadPoolExecutor(4) as executor:
        for matrix, square in zip(matrices, executor.map(matmul, matrices, matrices), strict=True):
            assert_array_equal(square, matrix @ matrix)


def test_invalid_operands_are_refused():
    a = draw_matrix(1, 2, 3)
    with pytest.raises(ValueError, match="a has 3 columns but b has 2 rows"):
        matmul(a, a)
    with pytest.raises(ValueError, match="b must have 2 dimensions"):
        matmul(a, a[0])
    with pytest.raises(TypeError, match="float64"):
        matmul(a, a.T / 2)
