import math
from fractions import Fraction

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.data.statistics import (
    ALL_NULL_STD,
    RAW_VALUE_LIMIT,
    ColumnMoments,
    compute_statistics,
    encode_moments,
    get_moment_count,
)
from support.data_fixtures import create_job

JOB = create_job()
CELLS = st.floats(-RAW_VALUE_LIMIT, RAW_VALUE_LIMIT) | st.floats(-9, 9) | st.just(math.nan)


def compute_mean_and_std(*parts):
    total = np.zeros(get_moment_count(JOB), np.int64)
    for part in parts:
        moments = ColumnMoments()
        moments.add_values(np.array(part, dtype=np.float64))
        total += encode_moments(len(part), [moments])
    statistics = compute_statistics(JOB, total)
    return statistics.mean[0], statistics.std[0]


@given(st.lists(st.lists(CELLS, max_size=20), min_size=1, max_size=5))
def test_statistics_equal_rational_arithmetic_for_any_cut(parts):
    cells = [cell for part in parts for cell in part]
    values = [Fraction(int(Fraction(x) * 2**72), 2**72) for x in cells if not math.isnan(x)] or [0]
    mean = sum(values) / len(values)
    variance = sum((value - mean) ** 2 for value in values) / len(values)
    is_all_null = all(map(math.isnan, cells))
    expected = (float(mean), ALL_NULL_STD if is_all_null else math.sqrt(variance) or 1.0)
    assert compute_mean_and_std(*parts) == compute_mean_and_std(cells) == expected


def test_sums_stay_exact_with_full_limbs_over_many_blocks():
    moments = ColumnMoments()
    moments.add_values(np.full(300_001, -(2.0**53 - 1) / 2**17))
    assert moments.square_total == 300_001 * ((2**53 - 1) << 55) ** 2


def test_a_large_offset_does_not_cancel_the_variance():
    assert compute_mean_and_std([1e15 - 1] * 500, [1e15 + 1] * 500) == (1e15, 1.0)


def test_without_standardization_only_the_row_count_is_summed():
    job = create_job(data={"standardize": False})
    statistics = compute_statistics(job, encode_moments(5, []))
    assert (get_moment_count(job), statistics.mean[0], statistics.std[0]) == (1, 0, 1)
