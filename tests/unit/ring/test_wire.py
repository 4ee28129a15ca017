"""Packing to a narrower ring, against a NumPy oracle."""

import numpy as np
import pytest

from duotrain.ring import kernels
from duotrain.ring.wire import Ring

pytestmark = pytest.mark.usefixtures("instruction_set")

BLOCK_SIZE, LANE_COUNT = 512, 8


def pack_with_numpy(words, bit_count):
    """Each lane of a block is a little-endian bit string of its 64 elements' low bits."""
    blocks, tail = np.split(words.ravel(), [words.size // BLOCK_SIZE * BLOCK_SIZE])
    lanes = blocks.reshape(-1, 64, LANE_COUNT).transpose(0, 2, 1)
    bits = (lanes[..., None] >> np.arange(bit_count) & 1).reshape(-1, LANE_COUNT, bit_count, 64)
    return np.append((bits << np.arange(64)).sum(3).transpose(0, 2, 1), tail)


def draw_words(seed, shape):
    generator = np.random.default_rng(seed)
    extremes = generator.choice([0, -1, -(2**63), 2**63 - 1], shape)
    words = generator.integers(-(2**63), 2**63, shape)
    return np.where(generator.random(shape) < 0.25, extremes, words)


@pytest.mark.parametrize("bit_count", range(1, 65))
def test_packing_equals_the_twin_and_keeps_the_low_bits(bit_count):
    ring = Ring(bit_count)
    for shape in [(0,), (1,), (511,), (512,), (513,), (3, 700)]:
        words = draw_words(bit_count, shape)
        packed = ring.pack(words).ravel()
        np.testing.assert_array_equal(packed, pack_with_numpy(words, bit_count))
        assert len(packed) == ring.count_packed_words(shape)
        assert not ((ring.unpack(packed, shape) ^ words) << (64 - bit_count)).any()


@pytest.mark.parametrize("bit_count", range(1, 64))
def test_exact_packing_depends_only_on_the_low_bits(bit_count):
    for shape in [(0,), (1,), (512,), (3, 700)]:
        words = draw_words(bit_count, shape)
        expected = pack_with_numpy(words & (2**bit_count - 1), bit_count)
        np.testing.assert_array_equal(Ring(bit_count).pack_exactly(words), expected)
        np.testing.assert_array_equal(words, draw_words(bit_count, shape))


@pytest.mark.parametrize("bit_count", range(1, 65))
def test_fused_subtraction_and_addition_equal_the_separate_steps(bit_count):
    ring = Ring(bit_count)
    for shape in [(0,), (1,), (512,), (3, 700)]:
        words, pad = draw_words(0, shape), draw_words(bit_count, shape[::-1]).T
        packed = ring.pack_difference(words, pad.copy())
        np.testing.assert_array_equal(packed, ring.pack(words - pad))
        expected = ring.unpack(packed, shape) + pad
        np.testing.assert_array_equal(ring.unpack_sum(packed.flatten(), pad), expected, strict=True)


def test_views_are_packed_in_row_major_order():
    words = draw_words(0, (70, 60))
    for view in words.T, words[::2], words[:, 1:], words[::-1]:
        np.testing.assert_array_equal(kernels.pack_low_bits(view, 43), pack_with_numpy(view, 43))


@pytest.mark.parametrize("bit_count", range(1, 65))
def test_sign_extension(bit_count):
    words, half = draw_words(bit_count, 50), 2 ** (bit_count - 1)
    expected = [(word + half) % (2 * half) - half for word in words.tolist()]
    assert Ring(bit_count).extend_sign(words).tolist() == expected


def test_invalid_arguments_are_refused():
    words = np.zeros(BLOCK_SIZE, np.int64)
    for bit_count in 0, 64:
        with pytest.raises(ValueError, match="bit_count"):
            kernels.pack_low_bits(words, bit_count)
        with pytest.raises(ValueError, match="bit_count"):
            kernels.unpack_low_bits(words, BLOCK_SIZE, bit_count)
    with pytest.raises(ValueError, match="size of subtrahend"):
        kernels.pack_low_bits(words, 43, words[1:])
    with pytest.raises(ValueError, match="size of addend"):
        kernels.unpack_low_bits(words[:344], BLOCK_SIZE, 43, words[1:])
    with pytest.raises(ValueError, match="must have 344 words, got 512"):
        kernels.unpack_low_bits(words, BLOCK_SIZE, 43)
