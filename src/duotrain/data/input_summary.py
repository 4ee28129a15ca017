"""What a table adds to the setup sum besides its moments."""

import functools
import operator

import msgspec
import numpy as np
from numpy.typing import NDArray

from duotrain.compatibility.row_fingerprints import (
    count_fingerprints,
    hash_each_row,
    hash_inputs,
    join_row_hashes,
)
from duotrain.config.job import Job
from duotrain.data.cell_forms import ColumnForm
from duotrain.data.class_counts import (
    CLASS_COUNT,
    WEIGHT_BIN_COUNT,
    count_class_rows,
    find_positive_rows,
)
from duotrain.data.distinct_rows import DistinctRows
from duotrain.data.weight_totals import WeightTotals
from duotrain.ring.types import Floats


class InputSummary(msgspec.Struct, frozen=True):
    """A function of a table's input columns, labels and row weights.

    Attributes:
        populated_columns: Those in which some cell gives the model another input than null does.
        row_hash, unordered_hash: From `hash_inputs`, or 0 if the run has no row fingerprint.
        weight_totals: Of the rows that are not held out. All are 0 without `data.weight`.
        column_forms: The forms of the categorical columns' cells, which their indexes lack.
        class_rows: From `count_class_rows`, of the rows that are not held out.
        positive_validation_rows: Those that are held out, or in the validation file.
    """

    populated_columns: frozenset[str] = frozenset()
    row_hash: int = 0
    row_count: int = 0
    weight_totals: WeightTotals = WeightTotals()
    column_forms: frozenset[ColumnForm] = frozenset()
    class_rows: tuple[DistinctRows, ...] = (DistinctRows(),) * CLASS_COUNT * WEIGHT_BIN_COUNT
    positive_validation_rows: DistinctRows = DistinctRows()
    unordered_hash: int = 0

    def add_values(
        self, job: Job, values: Floats, is_held_out: NDArray[np.bool_] | None = None
    ) -> "InputSummary":
        """Return the summary after the rows of `values`, which is that of a ValueBatch."""
        columns = dict(zip(job.data.column_names, values, strict=True))
        populated_columns = self.populated_columns.union(
            name
            for name, null_value in get_null_values(job).items()
            if name not in self.populated_columns and (np.abs(columns[name] - null_value) > 0).any()
        )
        row_hash = unordered_hash = 0
        if count_fingerprints(job):
            inputs = [values[index] for index in list_fingerprint_columns(job)]
            row_hash, unordered_hash = hash_inputs(inputs)
        totals, labels, weights = self.weight_totals, columns[job.data.label], None
        is_held_out = np.zeros(len(labels), bool) if is_held_out is None else is_held_out
        if job.data.weight:
            weights = columns[job.data.weight][~is_held_out]
            totals = totals.add_weights(job, weights)
        hashes = hash_each_row([columns[name] for name in job.data.input_names])
        class_rows = count_class_rows(job, hashes[~is_held_out], labels[~is_held_out], weights)
        held_out = DistinctRows.from_hashes(hashes[is_held_out & find_positive_rows(job, labels)])
        return InputSummary(
            populated_columns,
            join_row_hashes(self.row_hash, self.row_count, row_hash),
            self.row_count + len(labels),
            totals,
            class_rows=tuple(map(DistinctRows.add_rows, self.class_rows, class_rows)),
            positive_validation_rows=self.positive_validation_rows.add_rows(held_out),
            unordered_hash=join_row_hashes(self.unordered_hash, 0, unordered_hash),
        )

    def add_validation_file(self, file: "InputSummary") -> "InputSummary":
        positive_bins = file.class_rows[WEIGHT_BIN_COUNT:]
        rows = functools.reduce(DistinctRows.add_rows, positive_bins, self.positive_validation_rows)
        return msgspec.structs.replace(self, positive_validation_rows=rows)

    def add_summary(self, later: "InputSummary") -> "InputSummary":
        """Return the summary after the rows of `later`."""
        return InputSummary(
            self.populated_columns | later.populated_columns,
            join_row_hashes(self.row_hash, self.row_count, later.row_hash),
            self.row_count + later.row_count,
            WeightTotals(*map(operator.add, self.weight_totals, later.weight_totals)),
            class_rows=tuple(map(DistinctRows.add_rows, self.class_rows, later.class_rows)),
            positive_validation_rows=self.positive_validation_rows.add_rows(
                later.positive_validation_rows
            ),
            unordered_hash=join_row_hashes(self.unordered_hash, 0, later.unordered_hash),
        )


def list_fingerprint_columns(job: Job) -> list[int]:
    """Omit listed columns, whose indexes change with an added value, unless no other exists."""
    names, specs = job.data.input_names, job.data.categorical
    indexes = list(range(len(names)))
    if not job.get_rules().hashes_holdout:
        return indexes
    listed_names = {name for name, spec in specs.items() if spec.values}
    return [index for index in indexes if names[index] not in listed_names] or indexes


def get_null_values(job: Job) -> dict[str, int]:
    """Map each input column without moments to the feature or category index of a null cell."""
    null_values = dict.fromkeys(() if job.data.standardize else job.data.numeric, 0)
    for name, spec in sorted(job.data.categorical.items()):
        null_values[name] = len(spec.values or ())
    return null_values
