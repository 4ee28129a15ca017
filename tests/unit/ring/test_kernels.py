"""Each elementwise kernel equals its definition in NumPy or Python integers."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays
from numpy.testing import assert_array_equal

from duotrain.ring import kernels

pytestmark = pytest.mark.usefixtures("instruction_set")

MATRICES = arrays(np.int64, array_shapes(min_dims=2, max_dims=2, min_side=0, max_side=40))
EXTREME_ROWS = np.array([[-(2**63)] * 5, [2**63 - 1] * 5, [0] * 5, [2**62 - 1, 0, 0, 0, 0]])


@given(MATRICES, st.integers(1, 63))
@example(EXTREME_ROWS, 63)
def test_round_shift(words, shift):
    for view in (words, words.T):
        assert_array_equal(kernels.round_shift(view, shift), (view + 2 ** (shift - 1)) >> shift)


@pytest.mark.parametrize("count", [0, 1, 63, 64, 65, 255, 256, 511, 512, 513, 40_000])
def test_bit_planes(count):
    words = np.random.default_rng(count).integers(-(2**63), 2**63, count)
    bits = (words >> np.arange(64)[:, None]) & 1
    padded_bits = np.pad(bits, [(0, 0), (0, -count % 64)])
    expected = np.packbits(padded_bits, axis=1, bitorder="little").view(np.int64)
    for bit_count in (0, 1, 37, 64):
        assert_array_equal(kernels.to_bit_planes(words, bit_count), expected[:bit_count])
    assert_array_equal([kernels.from_bit_plane(plane, count) for plane in expected], bits)


@given(MATRICES)
@example(EXTREME_ROWS)
def test_row_maxima(words):
    expected = [min(max(map(abs, row), default=0), 2**63 - 1) for row in words.tolist()]
    assert kernels.get_row_maxima(words).tolist() == expected


@given(MATRICES)
@example(EXTREME_ROWS)
@example(np.array([[3 * 2**59, 4 * 2**59], [2**63 - 1, 2**63 - 1], [2**61, 1]]))
def test_row_norms(words):
    for shift in range(64):
        squares = [sum(value**2 for value in row) for row in (words >> shift).tolist()]
        expected = [min(math.isqrt(square - 1) + 1, 2**62) if square else 0 for square in squares]
        assert kernels.get_row_norms(words >> shift).tolist() == expected


@given(st.integers(0, 50), st.integers(0, 2**32))
def test_select_share(row_count, seed):
    generator = np.random.default_rng(seed)
    opened = generator.integers(-1, 2, (row_count, 3))
    bit, public, mask, product = generator.integers(-(2**63), 2**63, (4, row_count, 3))
    expected = bit * public - np.where(opened != 0, mask - product, product)
    assert_array_equal(kernels.select_share(opened, bit, public, mask, product), expected)


def test_invalid_arguments_are_refused_without_leaking_references():
    words = np.arange(3)
    reference_count = sys.getrefcount(words)
    for function, arguments, message in [
        (kernels.round_shift, (0,), "shift must be in 1..63"),
        (kernels.round_shift, (64,), "shift must be in 1..63"),
        (kernels.to_bit_planes, (65,), "bit_count must be in 0..64"),
        (kernels.from_bit_plane, (193,), "count must be in 0..192"),
        (kernels.get_row_norms, (), "a must have 2 dimensions"),
        (kernels.select_share, (np.arange(4),) * 4, "size of public"),
    ]:
        with pytest.raises(ValueError, match=message):
            function(words, *arguments)
    assert sys.getrefcount(words) == reference_count


@pytest.mark.parametrize(
    ("name", "expected"), [("portable", "portable\n"), ("mmx", "DUOTRAIN_KERNELS=mmx is not")]
)
def test_environment_selects_the_instruction_set(name, expected):
    program = "from duotrain.ring import kernels; print(kernels.get_instruction_set())"
    process = subprocess.run(
        [sys.executable, "-c", program],
        env=os.environ | {"DUOTRAIN_KERNELS": name},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert expected in process.stdout
