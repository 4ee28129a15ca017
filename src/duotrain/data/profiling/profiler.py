"""Accumulates a file's profile during its scan. Only the process that reads files imports this."""

from collections import Counter
from collections.abc import Callable, Mapping

import numpy as np

from duotrain.config.job import CategoricalSpec, Job, MseSpec
from duotrain.data.cell_forms import CellForm, ColumnForm
from duotrain.data.profiling.code_sample import CodeSample
from duotrain.data.profiling.extreme_values import NO_TAIL_LIMITS, ExtremeValueFinder, TailLimits
from duotrain.data.profiling.merged_codes import CodeSpellings
from duotrain.data.profiling.notation_census import NotationCensus
from duotrain.data.profiling.profile import (
    CategoryProfile,
    RepeatedPart,
    RepeatedRange,
    SuspectCells,
    SuspectForm,
    TableProfile,
    summarize_moments,
)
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
        self.cell_forms: set[CellForm] = set()
        self.spellings = CodeSpellings()
        self.code_sample = CodeSample()
        self.census = NotationCensus()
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

    def add_counter(self, later: "CategoryCounter") -> None:
        """Add the counter of the next batch."""
        self.spellings.add_spellings(later.spellings)
        self.code_sample.add_sample(later.code_sample)
        self.census.add_census(later.census)
        self.form_counts.update(later.form_counts)
        if "other" not in self.cell_forms:
            self.cell_forms |= later.cell_forms
        self._null_count += later._null_count
        self._null_index_count += later._null_index_count
        self._counts.update(later._counts)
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


class TableProfiler:
    """In a batch's profiler, the reader fills `category_counters`, and `add_column` the rest.

    `tail_limits` is from the table's profiler, which adds up those of the batches.
    """

    def __init__(self, job: Job, tail_limits: Mapping[str, TailLimits] | None = None) -> None:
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
        self._extreme_finders = {
            name: ExtremeValueFinder(tail_limits[name] if tail_limits else NO_TAIL_LIMITS)
            for name in self.moments
        }

    def get_tail_limits(self) -> dict[str, TailLimits]:
        return {name: finder.get_limits() for name, finder in self._extreme_finders.items()}

    def add_profiler(self, later: "TableProfiler") -> None:
        """Add the profiler of the next batch."""
        self.row_count += later.row_count
        self._label_counts += later._label_counts
        for name, moments in self.moments.items():
            moments.add_moments(later.moments[name])
            self._extreme_finders[name].add_finder(later._extreme_finders[name])
        for name, counter in self.category_counters.items():
            counter.add_counter(later.category_counters[name])

    def add_column(self, name: str, values: Floats) -> None:
        """Add one column of a ValueBatch."""
        if name in self.moments:
            self.moments[name].add_values(values)
            self._extreme_finders[name].add_values(values)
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

    def get_column_forms(self) -> frozenset[ColumnForm]:
        counters = self.category_counters.items()
        return frozenset((name, form) for name, counter in counters for form in counter.cell_forms)

    def find_suspect_cells(
        self, holdout_entry: str | None, repetition: RepeatedPart | RepeatedRange | None
    ) -> SuspectCells:
        counters = self.category_counters.items()
        form_counts = {name: dict(counter.form_counts) for name, counter in counters}
        extremes_by_name = {
            name: extremes
            for name, finder in self._extreme_finders.items()
            if (extremes := finder.find_extremes(self.moments[name]))
        }
        flags = {name: counter.spellings.list_flags() for name, counter in counters}
        return SuspectCells(form_counts, extremes_by_name, holdout_entry, repetition, flags)
