"""The native copies of rectangles equal NumPy's indexing."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from duotrain.ring.kernels import put_rectangles, take_rectangles

pytestmark = pytest.mark.usefixtures("instruction_set")


@given(
    sizes=st.lists(
        st.tuples(st.integers(0, 20), st.integers(1, 20), st.integers(0, 9)), max_size=3
    ),
    leading_shape=st.sampled_from([(), (0,), (1,), (3,)]),
)
def test_copies_equal_numpy(sizes, leading_shape):
    rectangles, indexes, size = np.empty((0, 4), np.int64), [], 0
    for row_count, column_count, margin in sizes:
        start, stride = size + margin, column_count + margin
        rectangles = np.vstack([rectangles, (start, row_count, column_count, stride)])
        indexes += [start + stride * i + j for i, j in np.ndindex(row_count, column_count)]
        size += max(row_count, 1) * stride
    flat = np.random.default_rng(1).integers(-(2**63), 2**63, (*leading_shape, size))
    assert_array_equal(take_rectangles(flat, rectangles), flat[..., indexes], strict=True)

    actual, expected = np.zeros_like(flat), np.zeros_like(flat)
    expected[..., indexes] = flat[..., indexes]
    put_rectangles(actual, rectangles, flat[..., indexes])
    assert_array_equal(actual, expected)


@pytest.mark.parametrize(
    "rectangle",
    [
        (-1, 1, 1, 1),
        (13, 1, 1, 1),
        (1, 3, 4, 4),
        (0, 1, 13, 13),
        (0, 2, 4, 3),
        (8, 2, 1, -4),
        (0, -1, 1, 1),
        (0, 2**62, 4, 4),
        (0, 1, 1),
    ],
)
def test_rectangle_outside_the_vector_is_refused(rectangle):
    flat, rectangles = np.zeros(12, np.int64), np.array([rectangle])
    with pytest.raises(ValueError, match="must be in"):
        take_rectangles(flat, rectangles)
    with pytest.raises(ValueError, match="must be in"):
        put_rectangles(flat, rectangles, flat.copy())


def test_put_refuses_a_wrong_size_and_a_target_that_it_would_copy():
    flat, rectangles = np.zeros(12, np.int64), np.array([(0, 2, 2, 3)])
    with pytest.raises(ValueError, match="joined must have 4 elements, got 1"):
        put_rectangles(flat, rectangles, np.ones(1, np.int64))
    with pytest.raises(TypeError, match="writable C-contiguous"):
        put_rectangles(flat[::2], rectangles, np.ones(4, np.int64))
