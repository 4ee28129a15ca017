"""Accumulates a file's profile during its scan. Only the process that reads files imports this."""

from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from duotrain.config.job import CategoricalSpec, Job, MseSpec
from duotrain.data.profile import (
    CategoryProfile,
    SuspectCells,
    SuspectForm,
    TableProfile,
    summarize_moments,
)
from duotrain.data.profile_warnings import MIN_COMPARED_COUNT, STD_RATIO_LIMIT
from duotrain.data.statistics import ColumnMoments
from duotrain.ring.types import Floats, Words

_FREQUENT_VALUE_COUNT = 5
_MAX_VALUE_LENGTH = 40
# Counting only each batch's most frequent cells bounds time and memory at any cardinality.
_CANDIDATE_COUNT = 64
_MAX_TRACKED_COUNT = 1024


class CategoryCounter:
    """Null and unlisted counts are exact. The counts of the frequent values are lower bounds."""

    def __init__(self, spec: CategoricalSpec) -> None:
        self.form_counts: Counter[SuspectForm] = Counter()
        self._is_listed = spec.values is not None
        self._null_index = spec.category_count - 1 if self._is_listed else 0
        self._null_count = self._null_index_count = 0
        self._counts: Counter[str] = Counter()

    def add_cells(self, get_text: Callable[[int], str], indexes: Words, positions: Words) -> None:
        """Count rows with the canonical text `get_text(position)` and `indexes[position]`."""
        counts = np.bincount(positions, minlength=len(indexes))
        for position in np.flatnonzero(indexes == self._null_index).tolist():
            self._null_index_count += int(counts[position])
            if not get_text(position):
                self._null_count += int(counts[position])
                counts[position] = 0
        candidates = np.argpartition(-counts, min(_CANDIDATE_COUNT, len(indexes)) - 1)
        for position in candidates[:_CANDIDATE_COUNT].tolist():
            if counts[position]:
                self._counts[get_text(position)] += int(counts[position])
        if len(self._counts) > 2 * _MAX_TRACKED_COUNT:
            self._counts = Counter(dict(self._counts.most_common(_MAX_TRACKED_COUNT)))

    def create_profile(self) -> CategoryProfile:
        ranking = sorted(self._counts.items(), key=lambda item: (-item[1], item[0]))
        frequent_values = [
            (text if len(text) <= _MAX_VALUE_LENGTH else f"{text[:_MAX_VALUE_LENGTH]}...", count)
            for text, count in ranking[:_FREQUENT_VALUE_COUNT]
        ]
        unlisted_count = self._null_index_count - self._null_count if self._is_listed else None
        return CategoryProfile(self._null_count, unlisted_count, frequent_values)


class _ExtremeCounter:
    """A column's smallest or largest value, for a `select` of np.fmin or np.fmax, and its count."""

    def __init__(self, select: np.ufunc) -> None:
        self._select = select
        self.value, self.count = np.nan, 0

    def add_values(self, values: Floats) -> None:
        value = float(self._select.reduce(values, initial=self.value))
        if value != self.value:
            self.value, self.count = value, 0
        self.count += int(np.count_nonzero(values == value))


def _may_dominate(moments: ColumnMoments, extremes: Sequence[_ExtremeCounter]) -> bool:
    """Return whether `extremes` can account for 90% of the variance. This test is cheap."""
    if not moments.count:
        return False
    mean, std = moments.compute_mean_and_std()
    rest_count = moments.count - sum(extreme.count for extreme in extremes)
    square_sum = sum(extreme.count * (extreme.value - mean) ** 2 for extreme in extremes)
    return square_sum >= 0.9 * rest_count * std**2


def _compute_std_ratio(moments: ColumnMoments, extremes: Sequence[_ExtremeCounter]) -> float:
    """Return the standard deviation over that without `extremes`, or 1 if that is 0 or unknown."""
    rest = ColumnMoments(moments.count, moments.total, moments.square_total)
    for extreme in extremes:
        (single := ColumnMoments()).add_values(np.array([extreme.value]))
        rest.count -= extreme.count
        rest.total -= extreme.count * single.total
        rest.square_total -= extreme.count * single.square_total
    if rest.count < MIN_COMPARED_COUNT or not (rest_std := rest.compute_mean_and_std()[1]):
        return 1.0
    return moments.compute_mean_and_std()[1] / rest_std


class TableProfiler:
    """The reader fills `category_counters`, and `add_column` everything else."""

    def __init__(self, job: Job) -> None:
        self.row_count = 0
        self.moments = {name: ColumnMoments() for name in job.data.numeric}
        self.category_counters = {
            name: CategoryCounter(spec) for name, spec in sorted(job.data.categorical.items())
        }
        self._label_name = job.data.label
        class_count = max(2, job.get_output_width())
        if isinstance(job.model.loss, MseSpec):
            self.moments[job.data.label], class_count = ColumnMoments(), 0
        self._label_counts = np.zeros(class_count, np.int64)
        self._extremes = {
            name: [_ExtremeCounter(np.fmax), _ExtremeCounter(np.fmin)] for name in self.moments
        }

    def add_column(self, name: str, values: Floats) -> None:
        """Add one column of a ValueBatch."""
        if name in self.moments:
            self.moments[name].add_values(values)
            for extreme in self._extremes[name]:
                extreme.add_values(values)
        if name == self._label_name:
            self.row_count += len(values)
            if class_count := len(self._label_counts):
                self._label_counts += np.bincount(values.astype(np.int64), minlength=class_count)

    def create_profile(self) -> TableProfile:
        return TableProfile(
            self.row_count,
            {name: summarize_moments(self.row_count, each) for name, each in self.moments.items()},
            {name: counter.create_profile() for name, counter in self.category_counters.items()},
            self._label_counts.tolist(),
        )

    def find_suspect_cells(self, holdout_entry: str | None) -> SuspectCells:
        counters = self.category_counters.items()
        suspects = SuspectCells(
            {name: dict(each.form_counts) for name, each in counters}, {}, holdout_entry
        )
        for name, both in self._extremes.items():
            if not _may_dominate(self.moments[name], both):
                continue
            for extremes in both[:1], both[1:], both:
                if (ratio := _compute_std_ratio(self.moments[name], extremes)) >= STD_RATIO_LIMIT:
                    suspects.extremes[name] = sum(extreme.count for extreme in extremes), ratio
                    break
        return suspects
