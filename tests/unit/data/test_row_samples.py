"""Rows that two tables share are found, and rows that are equal by chance are not."""

import numpy as np
import pytest

from duotrain.data.profiling.row_samples import (
    SAMPLE_SIZE,
    RowSampler,
    estimate_repeated_share,
    hash_rows,
)


def sample_rows(columns, batch_count=1):
    sampler = RowSampler()
    for batch in np.array_split(columns.astype(np.float64), batch_count, axis=1):
        sampler.add_hashes(hash_rows(batch))
    return sampler.hashes.tobytes()


@pytest.mark.parametrize("share", [0, 0.1, 1])
def test_share_is_estimated_from_a_bounded_sample(share):
    columns = np.random.default_rng(0).integers(1000, size=(4, 520_000))
    training = sample_rows(columns[:, :500_000], 9)
    assert training == sample_rows(columns[:, 499_999::-1])
    assert len(training) == 8 * SAMPLE_SIZE
    validation = sample_rows(columns[:, 500_000 - int(20_000 * share) :][:, :20_000])
    assert estimate_repeated_share(training, validation) == pytest.approx(share, rel=0.2)


@pytest.mark.parametrize("value_count", [2, 5, 10, 30, 1000])
def test_independent_rows_with_few_values_are_not_reported(value_count):
    generator = np.random.default_rng(value_count)
    for _ in range(200):
        sizes = (10 ** generator.uniform(1, 4, 2)).astype(int)
        samples = (sample_rows(generator.zipf(1.5, (3, size)) % value_count) for size in sizes)
        assert estimate_repeated_share(*samples) == 0
