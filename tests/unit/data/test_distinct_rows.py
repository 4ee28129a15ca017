import functools

import numpy as np
import pytest

from duotrain.compatibility.row_fingerprints import hash_each_row
from duotrain.data.distinct_rows import DistinctRows

COLUMN_FACTORIES = {
    "integers": lambda indexes: [indexes],
    "cents": lambda indexes: [indexes / 100],
    "float32": lambda indexes: [(indexes / 7).astype(np.float32), indexes * 0],
    "digits": lambda indexes: [indexes // 10**power % 10 for power in range(6)],
    "bits": lambda indexes: [indexes >> shift & 1 for shift in range(20)],
}


def create_hashes(name, indexes):
    return hash_each_row(np.array(COLUMN_FACTORIES[name](indexes), np.float64))


@pytest.mark.parametrize("name", COLUMN_FACTORIES)
@pytest.mark.parametrize("row_count", [0, 1, 4095, 4096, 20_000, 300_000])
def test_rows_without_duplicates_have_their_exact_count(name, row_count):
    hashes = create_hashes(name, np.arange(row_count))
    assert DistinctRows.from_hashes(hashes).estimate_count() == row_count


@pytest.mark.parametrize("name", COLUMN_FACTORIES)
@pytest.mark.parametrize("distinct_count", [1, 4095, 5000, 50_000])
def test_copies_of_one_row_or_of_all_rows_count_once(name, distinct_count):
    indexes = np.arange(200_000)
    for repeated in indexes % distinct_count, np.minimum(indexes, distinct_count - 1):
        count = DistinctRows.from_hashes(create_hashes(name, repeated)).estimate_count()
        assert count == pytest.approx(distinct_count, rel=0.0625 * (distinct_count >= 4096))


def test_result_does_not_depend_on_the_order_or_the_batches():
    generator = np.random.default_rng(0)
    hashes = create_hashes("integers", generator.integers(10_000, size=30_000))
    batches = np.split(generator.permutation(hashes), [0, 1, 3000, 3000, 20_000])
    rows = functools.reduce(DistinctRows.add_rows, map(DistinctRows.from_hashes, batches))
    assert rows == DistinctRows.from_hashes(hashes)
