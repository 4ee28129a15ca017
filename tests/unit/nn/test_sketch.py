"""Sketches add up to the exact rows, hide their counts, and fail rarely and never silently."""

import math
from unittest import mock

import numpy as np
import pytest

from duotrain.config.job import MAX_BATCH_SIZE, MAX_SPARSE_PARAMETER_COUNT
from duotrain.config.sketch_size import FAILURE_BITS, HASH_COUNT, count_subtable_cells
from duotrain.errors import RangeError
from duotrain.nn import sketch as sketch_module
from duotrain.nn.sketch import Sketch
from duotrain.ring.prg import Seed

ROW_COUNT, WIDTH, STEP = MAX_SPARSE_PARAMETER_COUNT, 3, 5


@pytest.fixture(autouse=True)
def fix_seeds(monkeypatch):
    generator = np.random.default_rng(0)
    monkeypatch.setattr(Seed, "generate", lambda: Seed(generator.bytes(32)))


def encode_rows(indexes, gradients, capacity, bank_count=3):
    sketch = Sketch("table", (ROW_COUNT, WIDTH), capacity, job_seed=1)
    terms = np.zeros((bank_count, sketch.size), np.int64)
    for bank, term in enumerate(terms):
        sketch.add_rows(term, STEP, indexes[bank::bank_count], gradients[bank::bank_count])
    return sketch, terms.sum(axis=0)


@pytest.mark.parametrize("capacity", [1, 64, 4096])
@pytest.mark.parametrize("distribution", ["uniform", "zipf", "powers of two", "last"])
def test_sum_of_sketches_decodes_to_the_exact_rows(capacity, distribution):
    generator = np.random.default_rng(capacity)
    indexes = {
        "uniform": generator.integers(ROW_COUNT, size=capacity),
        "zipf": generator.zipf(1.1, capacity) % ROW_COUNT,
        "powers of two": np.arange(capacity) * (ROW_COUNT // capacity),
        "last": np.full(capacity, ROW_COUNT - 1),
    }[distribution]
    gradients = generator.integers(-(2**48), 2**48, (capacity, WIDTH))
    gradients[indexes == indexes[0]] = 0  # SparseAdam also updates a row without a gradient.
    sketch, words = encode_rows(indexes, gradients, capacity)
    expected_indexes, positions = np.unique(indexes, return_inverse=True)
    expected = np.zeros((len(expected_indexes), WIDTH), np.int64)
    np.add.at(expected, positions, gradients)
    rows = sketch.decode_rows(words, STEP)
    np.testing.assert_array_equal(rows.indexes[rows.is_present], expected_indexes)
    np.testing.assert_array_equal(rows.gradients[rows.is_present], expected)
    assert not rows.gradients[~rows.is_present].any()


@pytest.mark.parametrize("row_factor", [1, 1.5, 1000])
@pytest.mark.parametrize("capacity", [1, 2, 7, 64, 1000, 2000, 4096])
def test_array_sizes_do_not_depend_on_the_number_of_indexes(capacity, row_factor):
    row_count, generator = int(capacity * row_factor), np.random.default_rng(capacity)
    sketch, shapes = Sketch("table", (row_count, WIDTH), capacity, job_seed=1), set()
    for step, count in enumerate([1, (capacity + 1) // 2, *[capacity] * 5]):
        words = np.zeros(sketch.size, np.int64)
        indexes = generator.choice(row_count, count, replace=False)
        sketch.add_rows(words, step, indexes, np.ones((count, WIDTH), np.int64))
        with mock.patch.object(sketch, "_add_entries", wraps=sketch._add_entries) as add_entries:
            rows = sketch.decode_rows(words, step)
        shapes.add(tuple(call.args[2].shape for call in add_entries.call_args_list))
        assert rows.indexes[rows.is_present].tolist() == sorted(indexes)
        assert (
            len(rows.indexes) == len(np.unique(rows.indexes[rows.indexes < row_count])) == capacity
        )
    assert len(shapes) == 1


@pytest.mark.parametrize("factors", [(0, 3 << 38), (5 << 38, 1 << 63), (1 << 60, -1)])
def test_one_factor_with_enough_bits_gives_the_index(factors):
    factors = np.array([factor % 2**64 for factor in factors], np.uint64).view(np.int64)
    header = np.append(factors, factors * (ROW_COUNT - 3))
    is_pure, indexes = sketch_module._find_pure_cells(header[None])
    assert indexes[is_pure].tolist() == [ROW_COUNT - 3]


@pytest.mark.parametrize("count", [1, 2, 256])
def test_header_bits_are_uniform_for_any_count(count):
    indexes, gradients, factors = np.full(count, 7), np.zeros((count, WIDTH), np.int64), []
    for _ in range(200):
        cells = encode_rows(indexes, gradients, 256, 1)[1].reshape(-1, 4 + WIDTH)
        factors.append(cells[cells.any(axis=1)][0, :2])
    frequencies = np.unpackbits(np.array(factors).view(np.uint8), axis=1).mean(axis=0)
    assert np.abs(frequencies - 0.5).max() < 0.16  # 4.5 standard deviations.


def test_only_altered_headers_and_overload_fail():
    indexes, gradients = np.arange(4000), np.ones((4000, WIDTH), np.int64)
    sketch, words = encode_rows(indexes[:64], gradients[:64], 64)
    cells = words.reshape(-1, 4 + WIDTH)
    for cell_index in np.argmax(cells.any(axis=1)), np.argmin(cells.any(axis=1)):
        for column in range(4 + WIDTH):
            altered = cells.copy()
            altered[cell_index, column] += 1
            if column >= 4:
                assert sketch.decode_rows(altered.ravel(), STEP).indexes.tolist() == [*range(64)]
                continue
            with pytest.raises(RangeError, match="table does not decode"):
                sketch.decode_rows(altered.ravel(), STEP)
    for invalid_words, step in (encode_rows(indexes, gradients, 64)[1], STEP), (words, STEP + 1):
        with pytest.raises(RangeError, match="table does not decode"):
            sketch.decode_rows(invalid_words, step)


def compute_failure_bits(index_count, cell_count):
    """Return -log2 of the union bound over all sets of indexes that have no cell of their own.

    j indexes leave no cell of a subtable with exactly one with probability
    j! [z**j] (e**z - z)**cell_count / cell_count**j, and any z > 0 bounds that coefficient.
    """
    sizes = np.arange(2, index_count + 1)
    log_factorials = np.append(0, np.cumsum(np.log(np.arange(1, index_count + 1))))
    low, high = np.full(len(sizes), 1e-6), np.full(len(sizes), 50.0)
    for _ in range(24):
        z = (low + high) / 2
        is_high = cell_count * z * np.expm1(z) / (np.exp(z) - z) > sizes
        low, high = np.where(is_high, low, z), np.where(is_high, z, high)
    logs = log_factorials[sizes] + cell_count * np.log(np.exp(z) - z)
    logs -= sizes * np.log(z * cell_count)
    logs[:2] = (-math.log(cell_count) * np.array([1, 2]))[: len(logs)]  # All in the same cell.
    log_counts = log_factorials[-1] - log_factorials[sizes] - log_factorials[index_count - sizes]
    return -np.logaddexp.reduce(log_counts + HASH_COUNT * logs) / math.log(2)


def test_failure_bound_holds_with_all_indexes_distinct():
    for capacity in np.unique(np.geomspace(2, MAX_BATCH_SIZE, 120).round().astype(int)).tolist():
        assert compute_failure_bits(capacity, count_subtable_cells(capacity)) > FAILURE_BITS
