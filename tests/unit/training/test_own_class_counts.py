"""In a stored run without class counts, each bank compares its own share of the minimum."""

import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.batching.batches import BatchStream
from duotrain.training.class_minimums import compare_own_counts
from duotrain.training.release_bound import count_job_minimum
from unit.training.test_release_bound import create_job, summarize_counts, summarize_rows

STORED_RULES = RunRules.from_setup_version(6)


def compare_banks(job, row_counts, positive_counts):
    """Return the factor that every bank accepts."""
    job = job.replace_rules(STORED_RULES)
    stream = BatchStream(job, row_counts)
    return min(
        compare_own_counts(job, summarize_counts(job, count), stream, index).factor
        for index, count in enumerate(positive_counts)
    )


def test_no_accepted_split_leaves_a_bank_fewer_rows_than_the_minimum():
    job, generator, factors = create_job(), np.random.default_rng(0), set()
    for _ in range(60):
        row_counts = generator.integers(10_000, 100_000, generator.integers(2, 6))
        rates = generator.uniform(0.002, 0.03) * generator.uniform(0.5, 1, len(row_counts))
        counts = generator.binomial(row_counts, rates)
        factors.add(factor := compare_banks(job, row_counts, counts))
        assert factor * count_job_minimum(job, row_counts.sum()) <= counts.sum() - counts.max()
    assert factors >= {0, 1, 2, 4}


@pytest.mark.parametrize("row_counts", [[100_000], [50_000] * 2, [80_000, 10_000, 10_000, 0]])
def test_banks_with_equal_rates_need_only_the_minimum(row_counts):
    counts = 250 * np.array(row_counts) // (sum(row_counts[1:]) or row_counts[0])
    assert compare_banks(create_job(), row_counts, counts) == 1
    counts[0] -= 1
    assert compare_banks(create_job(), row_counts, counts) == 0


def test_heavy_row_makes_its_banks_other_rows_count_less():
    job = create_job(data={"weight": "w"}).replace_rules(STORED_RULES)
    labels, stream = np.repeat([1, 0], [500, 30_000]), BatchStream(job, [50_000] * 2)
    for weight, expected_factor in (1.0, 2), (16.0, 0):
        summary = summarize_rows(job, labels, np.append(weight, np.ones(len(labels) - 1)))
        assert compare_own_counts(job, summary, stream, 0) == (expected_factor, False)


def test_new_run_uses_only_the_setups_comparison():
    job = create_job()
    assert compare_own_counts(job, summarize_counts(job, 0), BatchStream(job, [100]), 0) is None
