import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_array_equal
from scipy import stats

from duotrain.ring.keyed import derive_key, draw_row_uniforms, hash_words, permute_indexes

pytestmark = pytest.mark.usefixtures("instruction_set")

KEYS = st.integers(0, 2**64 - 1)
SIGNIFICANCE = 1e-4


def compute_splitmix(state: int, step_count: int) -> int:
    value = (state + step_count * 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def compute_hash(key: int, value: int) -> int:
    return compute_splitmix(compute_splitmix(compute_splitmix(key, 1), value + 1) ^ key, 0)


@given(KEYS, st.lists(st.integers(-(2**63), 2**63 - 1), max_size=20))
def test_hashes_and_uniforms_equal_their_definitions(key, values):
    words = np.array(values, dtype=np.int64)
    hashes = [compute_hash(key, value) for value in values]
    assert hash_words(key, words).view(np.uint64).tolist() == hashes
    assert draw_row_uniforms(key, words, 11).tolist() == [
        [(compute_splitmix(state, column + 1) >> 11) / 2**53 for column in range(11)]
        for state in hashes
    ]


def test_uniforms_are_uniform_and_uncorrelated():
    uniforms = draw_row_uniforms(1, np.arange(4096), 16)
    assert stats.kstest(uniforms.ravel(), "uniform").pvalue > SIGNIFICANCE
    next_key_uniforms = draw_row_uniforms(2, np.arange(4096), 16)
    for neighbors in (np.roll(uniforms, 1, 0), np.roll(uniforms, 1, 1), next_key_uniforms):
        assert stats.pearsonr(uniforms.ravel(), neighbors.ravel()).pvalue > SIGNIFICANCE


@pytest.mark.parametrize("size", [1, 2, 3, 63, 64, 65, 1000, 4096, 70_001])
def test_permutation_is_a_stateless_bijection(size):
    positions = np.arange(size)
    images = permute_indexes(size, positions, size)
    assert_array_equal(np.sort(images), positions)
    assert_array_equal(permute_indexes(size, positions[::3], size), images[::3])


def test_small_permutations_are_equally_likely():
    permutations = [permute_indexes(key, np.arange(4), 4) for key in range(4800)]
    _, counts = np.unique(permutations, axis=0, return_counts=True)
    assert len(counts) == 24
    assert stats.chisquare(counts).pvalue > SIGNIFICANCE


@pytest.mark.parametrize("size", [60_000_000, 2**63 - 1])
def test_consecutive_positions_spread_uniformly(size):
    fractions = permute_indexes(7, np.arange(20_000), size) / size
    assert stats.kstest(fractions, "uniform").pvalue > SIGNIFICANCE
    assert stats.pearsonr(fractions[1:], fractions[:-1]).pvalue > SIGNIFICANCE


@pytest.mark.parametrize("position", [-1, 10])
def test_positions_out_of_range_are_refused(position):
    with pytest.raises(ValueError, match=r"range\(10\)"):
        permute_indexes(1, np.array([0, position]), 10)


def test_row_order_is_stable_across_versions():
    """A change in these values changes the digest of every trained model."""
    key = derive_key(7, "epoch", 0)
    assert key == 9148244607992829430
    assert permute_indexes(key, np.arange(4), 60_000_000).tolist() == [
        341036,
        8578235,
        24201571,
        35809333,
    ]
