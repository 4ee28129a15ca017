"""Finds the few values, such as codes for "missing", that dominate a column's variance."""

import math

import numpy as np

from duotrain.data.profiling.profile import ExtremeValues
from duotrain.data.profiling.profile_warnings import MIN_COMPARED_COUNT, STD_RATIO_LIMIT
from duotrain.data.statistics import ColumnMoments
from duotrain.ring.types import Floats, Words

_MAX_CODE_COUNT = 16
_MIN_GAP_RATIO = 3
_MIN_COPY_COUNT = 5
_CERTAIN_CODE_STD_RATIO_LIMIT = 4

TailLimits = tuple[float, float]
"""The `limit` of a column's low and high tail."""
NO_TAIL_LIMITS = math.inf, math.inf


class _TailCounter:
    """The smallest distinct values of `sign` times a column, with their counts.

    No value above `limit` can be among them.
    """

    def __init__(self, sign: int, limit: float) -> None:
        self._sign, self.limit = sign, limit
        self._count_by_value: dict[float, int] = {}  # In ascending order.

    @property
    def values(self) -> Floats:
        return np.array(list(self._count_by_value), np.float64)

    @property
    def counts(self) -> Words:
        return np.array(list(self._count_by_value.values()), np.int64)

    def add_values(self, values: Floats) -> None:
        values = values[values <= self.limit if self._sign > 0 else values >= -self.limit]
        if len(values):
            values, counts = np.unique(self._sign * values, return_counts=True)
            kept = slice(_MAX_CODE_COUNT + 1)
            self._add_counts(dict(zip(values[kept].tolist(), counts[kept].tolist(), strict=True)))

    def add_counter(self, other: "_TailCounter") -> None:
        if other._count_by_value:
            self._add_counts(other._count_by_value)

    def _add_counts(self, added: dict[float, int]) -> None:
        counts = self._count_by_value
        values = sorted(counts.keys() | added.keys())[: _MAX_CODE_COUNT + 1]
        self._count_by_value = {each: counts.get(each, 0) + added.get(each, 0) for each in values}
        if len(values) > _MAX_CODE_COUNT:
            self.limit = values[-1]

    def count_code_indications(self, rest_ranges: Floats, std: float) -> Words:
        """Return 0 to 2 for the first i values, where row i of `rest_ranges` is without them.

        One indication is a gap of _MIN_GAP_RATIO ranges to the other values. The other is a gap of
        `std` after a value with _MIN_COPY_COUNT copies, which a skewed column allows too.
        """
        gaps = np.diff(self.values)[:, None]
        is_repeated = (self.counts[:-1, None] >= _MIN_COPY_COUNT) & (gaps >= std)
        counts = np.full(rest_ranges.shape, 2)
        counts[1:] = is_repeated.astype(int) + (gaps >= _MIN_GAP_RATIO * rest_ranges[1:])
        return counts

    def list_extremes(self, value_count: int) -> list[tuple[float, int]]:
        values, counts = self._sign * self.values[:value_count], self.counts[:value_count]
        return list(zip(values.tolist(), counts.tolist(), strict=True))


class ExtremeValueFinder:
    def __init__(self, limits: TailLimits) -> None:
        self._low, self._high = _TailCounter(1, limits[0]), _TailCounter(-1, limits[1])

    def get_limits(self) -> TailLimits:
        return self._low.limit, self._high.limit

    def add_finder(self, other: "ExtremeValueFinder") -> None:
        self._low.add_counter(other._low)
        self._high.add_counter(other._high)

    def add_values(self, values: Floats) -> None:
        self._low.add_values(values)
        self._high.add_values(values)

    def find_extremes(self, moments: ColumnMoments) -> ExtremeValues | None:
        """Return the fewest values that raise the standard deviation beyond their limit."""
        if moments.count < MIN_COMPARED_COUNT:
            return None
        distinct_count = len(np.union1d(self._low.values, -self._high.values))  # A lower bound.
        limits = self._find_ratio_limits(moments.compute_mean_and_std()[1])
        for low_count, high_count in sorted(limits, key=sum):
            extremes = self._low.list_extremes(low_count) + self._high.list_extremes(high_count)
            row_count = sum(count for _, count in extremes)
            is_majority = 2 * len(extremes) >= distinct_count and 2 * row_count > moments.count
            if is_majority and max(low_count, high_count) > 1:
                continue
            if (ratio := _compute_std_ratio(moments, extremes)) >= limits[low_count, high_count]:
                return ExtremeValues(len(extremes), row_count, ratio)
        return None

    def _find_ratio_limits(self, std: float) -> dict[tuple[int, int], int]:
        """The keys are how many of the smallest and of the largest values may be codes."""
        rest_ranges = -self._high.values - self._low.values[:, None]
        lows = self._low.count_code_indications(rest_ranges, std)
        highs = self._high.count_code_indications(rest_ranges.T, std).T
        is_candidate = rest_ranges > 0
        is_candidate[2:] &= lows[2:] > 0
        is_candidate[:, 2:] &= highs[:, 2:] > 0
        limits = np.where(lows + highs == 4, _CERTAIN_CODE_STD_RATIO_LIMIT, STD_RATIO_LIMIT)
        return {(low, high): limits[low, high] for low, high in np.argwhere(is_candidate).tolist()}


def _compute_std_ratio(moments: ColumnMoments, extremes: list[tuple[float, int]]) -> float:
    """Return the standard deviation over that without `extremes`, or 1 if small or unknown."""
    rest = ColumnMoments(moments.count, moments.total, moments.square_total)
    rest.count -= sum(count for _, count in extremes)
    mean, std = moments.compute_mean_and_std()
    square_sum = sum(count * (value - mean) ** 2 for value, count in extremes)
    if rest.count < MIN_COMPARED_COUNT or square_sum < 0.9 * rest.count * std**2:
        return 1.0
    for value, count in extremes:
        (single := ColumnMoments()).add_values(np.array([value]))
        rest.total -= count * single.total
        rest.square_total -= count * single.square_total
    return std / rest_std if (rest_std := rest.compute_mean_and_std()[1]) else 1.0
