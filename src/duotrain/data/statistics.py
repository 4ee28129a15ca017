"""Consortium-wide means and standard deviations from exact integer sums.

Floating-point sums depend on their order, and so on how a table is cut into silos. Here each value
is truncated to a multiple of 2**-72, and everything after that is exact until the last division.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from duotrain.config.job import Job
from duotrain.data.cell_forms import ColumnForm
from duotrain.data.input_summary import get_null_values
from duotrain.data.rows import Rows
from duotrain.errors import HaltError
from duotrain.ring.types import Floats, Words

# Largest magnitude of a value in a data file; below 2**72.
RAW_VALUE_LIMIT = 1e20
# The `std` of a column without any value in training. Its weights are untrained, and dividing by
# this rounds every later value to the feature 0, like null. Infinity has no JSON form.
ALL_NULL_STD = 1e300

# The dot product of two vectors of _BLOCK_SIZE limbs stays below 2**53, so float64 is exact.
_LIMB_BITS = 18
_BLOCK_SIZE = 2**13
_FRACTION_LIMB_COUNT = 4
_FRACTION_BITS = _LIMB_BITS * _FRACTION_LIMB_COUNT

# A sum is sent as 32-bit digits in 64-bit words, so that adding the silos' words never wraps.
# The digits of the count, the sum and the sum of squares suffice for 2**40 rows.
DIGIT_BITS = 32
DIGIT_COUNTS = (2, 6, 11)


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class Statistics:
    """`mean` and `std` have one entry per column of `data.numeric`, after log1p."""

    mean: Floats
    std: Floats
    untrained_columns: tuple[str, ...] | None = None
    """The categorical and unstandardized columns without a training value. None if unknown."""
    row_fingerprint: int | None = None
    """Of the inputs in all training files, in order. None if unknown."""
    earlier_fingerprints: tuple[int, ...] = ()
    """The fingerprints of each earlier run of a warm start, and this run's unordered one."""
    column_forms: tuple[ColumnForm, ...] = ()
    """The sorted forms of the hashed columns' cells, in this run and in the earlier ones."""
    key_format_hash: int = 0
    """Of each bank's name and date format for `data.split_key`. 0 if none has one, or unknown."""
    activated_columns: tuple[str, ...] = ()
    """The columns that a warm start treats as untrained until step 1. No model file has them."""

    def list_fingerprints(self) -> tuple[int, ...]:
        own = () if self.row_fingerprint is None else (self.row_fingerprint,)
        return tuple(dict.fromkeys(self.earlier_fingerprints + own))


def mark_untrained_columns(job: Job, statistics: Statistics, names: tuple[str, ...]) -> Statistics:
    """Return statistics with `untrained_columns`, of which the numeric ones get ALL_NULL_STD."""
    std = statistics.std
    if not job.data.standardize:
        std = np.array([ALL_NULL_STD if name in names else 1.0 for name in job.data.numeric])
    return replace(statistics, std=std, untrained_columns=names)


def get_step_statistics(job: Job, statistics: Statistics, step: int) -> Statistics:
    """Return the statistics of the model after `step`, given those of its run."""
    if step or not statistics.activated_columns:
        return statistics
    names = {*(statistics.untrained_columns or ()), *statistics.activated_columns}
    ordered_names = tuple(name for name in get_null_values(job) if name in names)
    return mark_untrained_columns(job, statistics, ordered_names)


def clear_columns(job: Job, names: tuple[str, ...], rows: Rows) -> None:
    """Give every cell of these columns the value that `untrained_columns` would give it."""
    if names:
        rows.numeric[:, [name in names for name in job.data.numeric]] = 0
        _clear_categories(job, names, rows)


def clear_untrained_categories(job: Job, statistics: Statistics, rows: Rows) -> None:
    """Give every cell of a categorical column in `untrained_columns` the index of null."""
    if statistics.untrained_columns:
        _clear_categories(job, statistics.untrained_columns, rows)


def _clear_categories(job: Job, names: tuple[str, ...], rows: Rows) -> None:
    null_values = get_null_values(job)
    for index, name in enumerate(sorted(job.data.categorical)):
        if name in names:
            rows.categories[:, index] = null_values[name]


class ColumnMoments:
    """The count, sum and sum of squares of one column's non-null values, as exact integers."""

    def __init__(self, count: int = 0, total: int = 0, square_total: int = 0) -> None:
        self.count, self.total, self.square_total = count, total, square_total

    def compute_mean_and_std(self) -> tuple[float, float]:
        """Return the mean and the population standard deviation. `count` must be positive."""
        denominator = self.count << _FRACTION_BITS
        variance = (self.count * self.square_total - self.total**2) / denominator**2
        return self.total / denominator, math.sqrt(variance)

    def add_moments(self, other: "ColumnMoments") -> None:
        self.count += other.count
        self.total += other.total
        self.square_total += other.square_total

    def add_values(self, values: Floats) -> None:
        """Add `values`, in which NaN is null."""
        is_null = np.isnan(values)
        if is_null.any():
            values = values[~is_null]
        self.count += len(values)
        limbs = _split_into_limbs(values)
        for index, (shift, limb) in enumerate(limbs):
            self.total += int(limb.sum()) << shift
            for other_index, (other_shift, other_limb) in enumerate(limbs[: index + 1]):
                product = sum(map(int, np.vecdot(limb, other_limb))) << (shift + other_shift)
                self.square_total += product if other_index == index else 2 * product


def _split_into_limbs(values: Floats) -> list[tuple[int, Floats]]:
    """Return (shift, limb) pairs, where the sum of limb << shift is trunc(values * 2**72).

    Each limb is padded with zeros to rows of at most _BLOCK_SIZE. Only the limbs that these
    values reach are computed: three or four for typical float32 data.
    """
    if len(values) == 0:
        return []
    top_exponent = math.frexp(max(values.max(), -values.min()))[1]
    top_limb = (top_exponent - 1) // _LIMB_BITS + _FRACTION_LIMB_COUNT
    if top_limb < 0:
        return []
    block_size = min(_BLOCK_SIZE, len(values))
    remainder = np.zeros((-(-len(values) // block_size), block_size))
    scale = math.ldexp(1.0, _FRACTION_BITS - top_limb * _LIMB_BITS)
    np.multiply(values, scale, out=remainder.reshape(-1)[: len(values)])
    limbs = []
    for limb_index in range(top_limb, -1, -1):
        limb = np.trunc(remainder)
        limbs.append((limb_index * _LIMB_BITS, limb))
        if np.array_equal(limb, remainder):
            break
        remainder -= limb
        remainder *= 2**_LIMB_BITS
    return limbs


def get_moment_count(job: Job) -> int:
    """Return the number of words in a table's moments. Word 0 is the row count."""
    return 1 + job.data.standardize * len(job.data.numeric) * sum(DIGIT_COUNTS)


def get_released_moment_count(job: Job) -> int:
    """A warm start keeps its file's statistics, so it sums only word 0, the public row count."""
    return get_moment_count(job) if job.model.warm_start is None else 1


def encode_moments(row_count: int, columns: Sequence[ColumnMoments]) -> Words:
    """Return words that can be added across tables. Each top digit holds the sign."""
    words = [row_count]
    for column in columns:
        sums = (column.count, column.total, column.square_total)
        for value, digit_count in zip(sums, DIGIT_COUNTS, strict=True):
            for _ in range(digit_count - 1):
                value, digit = divmod(value, 2**DIGIT_BITS)
                words.append(digit)
            words.append(value)
    return np.array(words, dtype=np.int64)


def decode_moments(moments: Words) -> list[ColumnMoments]:
    """Return the columns of `encode_moments`, or of a sum or difference of its results."""
    columns = []
    for words in moments[1:].reshape(-1, sum(DIGIT_COUNTS)).tolist():
        digits = iter(words)
        sums = (
            sum(next(digits) << (position * DIGIT_BITS) for position in range(digit_count))
            for digit_count in DIGIT_COUNTS
        )
        columns.append(ColumnMoments(*sums))
    return columns


def compute_statistics(job: Job, summed_moments: Words) -> Statistics:
    """Return the mean and the population standard deviation of the non-null values.

    A constant column gets a standard deviation of 1, and an all-null column 0 and ALL_NULL_STD.
    When `data.standardize` is false, every column gets 0 and 1.
    """
    mean, std = np.zeros(len(job.data.numeric)), np.ones(len(job.data.numeric))
    for index, column in enumerate(decode_moments(summed_moments)):
        if column.count * column.square_total < column.total**2:
            raise HaltError(
                "the setup record's sums give a negative variance, so a party sent a wrong share; "
                "have the servers' operators explain it, and start a new run"
            )
        if column.count > 0:
            mean[index], column_std = column.compute_mean_and_std()
            std[index] = column_std or 1.0
        else:
            std[index] = ALL_NULL_STD
    return Statistics(mean, std)
