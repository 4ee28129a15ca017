"""The kernels of the lookup's gates and table sums equal NumPy, for every instruction set."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.ring import kernels

pytestmark = pytest.mark.usefixtures("instruction_set")

generators = st.integers(0, 2**32).map(np.random.default_rng)
WORDS = np.zeros((2, 2), np.int64)


def draw_planes(generator, *shape):
    return generator.integers(-(2**63), 2**63, shape)


def expand_planes(planes, count):
    """Return zeros and ones, with one element per index of the last axis."""
    bits = np.unpackbits(planes.view(np.uint8), axis=-1, bitorder="little")
    return bits[..., :count].astype(np.int64)


@given(generators, st.lists(st.integers(0, 3), min_size=1, max_size=3), st.integers(0, 140))
def test_gates_run_in_order(generator, operand_sizes, row_size):
    operands = [draw_planes(generator, size, row_size) for size in operand_sizes]
    constants = np.repeat([[0], [-1]], row_size, axis=1)
    rows = np.vstack([constants, *operands, np.zeros((5, row_size), np.int64)])
    first_result = len(rows) - 5
    gates = generator.integers(0, len(rows), (30, 4))
    gates[:, 0] = generator.integers(first_result, len(rows), 30)
    gates[:2] = [[len(rows) - 2, 0, 1, 1], [len(rows) - 1, 0, 0, 0]]  # These set the scratch rows.
    for target, addend, left, right in gates:
        rows[target] = rows[addend] ^ (rows[left] & rows[right])
    np.testing.assert_array_equal(
        kernels.run_gates(gates, 3, 2, tuple(operands)), rows[first_result:-2]
    )


@given(generators, st.integers(0, 7), st.integers(1, 3), st.integers(1, 11))
def test_permutation_moves_each_bit_by_its_index(generator, bit_count, width, plane_size):
    rows = draw_planes(generator, 2**bit_count, width, plane_size)
    planes, count = draw_planes(generator, bit_count, plane_size), 64 * plane_size
    indexes = 2 ** np.arange(bit_count) @ expand_planes(planes, count)
    sources = np.arange(len(rows))[:, None, None] ^ indexes
    expected = np.take_along_axis(expand_planes(rows, count), sources, axis=0)
    actual = kernels.permute_rows(rows, planes)
    np.testing.assert_array_equal(expand_planes(actual, count), expected)


@given(generators, st.integers(1, 200), st.integers(1, 4), st.integers(1, 1200))
def test_selected_rows_add_up(generator, row_count, column_count, count):
    planes = draw_planes(generator, row_count + 3, -(-count // 64))
    table = draw_planes(generator, column_count, row_count).T
    expected = table.T @ expand_planes(planes, count)[:row_count]
    np.testing.assert_array_equal(kernels.sum_selected_rows(planes, table, count), expected)


@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        (kernels.run_gates, ([[3, 0, 0, 0]], 1, 0, (WORDS,))),
        (kernels.run_gates, ([[4, 0, 0, 5]], 1, 0, (WORDS,))),
        (kernels.run_gates, ([[4, -1, 0, 0]], 1, 0, (WORDS,))),
        (kernels.run_gates, ([[4, 0, 0]], 1, 0, (WORDS,))),
        (kernels.run_gates, ([[6, 0, 0, 0]], 1, 0, (WORDS, WORDS[:, :1].copy()))),
        (kernels.run_gates, ([[4, 0, 0, 0]], 1, 0, (WORDS.T,))),
        (kernels.run_gates, ([[2, 0, 0, 0]], 1, 0, ())),
        (kernels.permute_rows, (WORDS, WORDS)),
        (kernels.permute_rows, (WORDS, WORDS[:1, :1])),
        (kernels.sum_selected_rows, (WORDS, WORDS, 64)),
        (kernels.sum_selected_rows, (WORDS, WORDS, 129)),
        (kernels.sum_selected_rows, (WORDS[:1], WORDS, 128)),
        (kernels.sum_selected_rows, (WORDS, np.zeros((2, 5), np.int64), 128)),
    ],
)
def test_operands_outside_the_arrays_are_refused(function, arguments):
    with pytest.raises(ValueError, match="must"):
        function(*arguments)
