"""Checks decoded values and turns them into fixed-point features. Only errors need PyArrow."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import MAX_ROW_WEIGHT, CrossEntropySpec, Job, MseSpec
from duotrain.data.rows import FEATURE_FRACTION_BITS, FEATURE_LIMIT, Rows
from duotrain.data.statistics import RAW_VALUE_LIMIT, Statistics
from duotrain.errors import DataError
from duotrain.ring import exact_math
from duotrain.ring.types import Floats, Words

# A smaller weight could underflow in a float64 product, which the loss on shares would not repeat.
_MIN_POSITIVE_ROW_WEIGHT = 2.0**-100


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class ValueBatch:
    """Consecutive rows of a file, before standardization.

    `values` is [column, row] in the order of `data.column_names`: numbers after log1p with NaN
    for null, then category indexes, any row weights, and labels. `row_numbers` locates each row in
    the file.
    """

    values: Floats
    row_numbers: Words
    part_index: int = 0
    raw_columns: Sequence[Any] = ()
    """The Arrow columns of `read_values`' raw_names. A slice omits them."""

    def __len__(self) -> int:
        return len(self.row_numbers)

    def __getitem__(self, rows: slice) -> "ValueBatch":
        return ValueBatch(self.values[:, rows], self.row_numbers[rows], self.part_index)


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class ColumnLocation:
    """Where the cells of one column of a batch are, for error messages."""

    path: Path
    name: str
    row_numbers: Words

    def create_error(self, index: int, message: str) -> DataError:
        row = f"row {self.row_numbers[index]}"
        if self.path.is_dir():
            from duotrain.data.sources.part_rows import describe_part_row

            row += f" ({describe_part_row(self.path, int(self.row_numbers[index]))})"
        return DataError(f"{self.path}: {row}, column {self.name!r}: {message}")

    def refuse_cells(self, is_invalid: NDArray[np.bool_], describe: Callable[[int], str]) -> None:
        """Raise a DataError with the description of the first invalid cell, if there is one."""
        if is_invalid.any():
            index = int(is_invalid.argmax())
            raise self.create_error(index, describe(index))


def transform_numbers(job: Job, values: Floats, location: ColumnLocation, output: Floats) -> None:
    """Apply log1p if the job asks for it, and give null and zero one bit pattern each."""
    needs_log1p = location.name in job.data.log1p
    np.add(values, 0.0, out=output)
    # Both comparisons fail if the column has a null.
    if not needs_log1p and output.min() >= -RAW_VALUE_LIMIT and output.max() <= RAW_VALUE_LIMIT:
        return
    magnitudes = np.abs(values)
    location.refuse_cells(
        np.isinf(values) if needs_log1p else magnitudes > RAW_VALUE_LIMIT,
        lambda index: (
            f"{values[index]:g} is not finite; correct it or leave the cell empty"
            if np.isinf(values[index])
            else f"{values[index]:g} is above the limit of {RAW_VALUE_LIMIT:g} in magnitude; "
            "correct it or add the column to data.log1p"
        ),
    )
    if needs_log1p:
        np.add(np.copysign(exact_math.log1p(magnitudes), values), 0.0, out=output)
    output[np.isnan(output)] = np.nan


def check_labels(job: Job, labels: Floats, location: ColumnLocation) -> None:
    if isinstance(loss := job.model.loss, MseSpec):
        limit = FEATURE_LIMIT * loss.target_std
        is_valid = np.abs(labels - loss.target_mean) <= limit
        expected = (
            f"a number within {limit:g} of {loss.target_mean:g} (for other labels, set "
            "model.loss.target_mean and target_std to their mean and standard deviation)"
        )
    elif isinstance(job.model.loss, CrossEntropySpec):
        class_count = job.get_output_width()
        is_valid = (labels >= 0) & (labels < class_count) & (labels == np.floor(labels))
        expected = f"a class index from 0 to {class_count - 1}"
    else:
        is_valid = (labels == 0) | (labels == 1)
        expected = "0, 1, true or false"
    location.refuse_cells(
        ~is_valid,
        lambda index: (
            f"the label is {'missing' if np.isnan(labels[index]) else labels[index]}, "
            f"but model.loss needs {expected}; correct it or remove the row"
        ),
    )


def transform_row_weights(job: Job, weights: Floats, location: ColumnLocation) -> Floats:
    """Check the range of each weight, and round the negligible ones to 0."""
    location.refuse_cells(
        ~(weights >= 0),
        lambda index: (
            f"the row weight is {'missing' if np.isnan(weights[index]) else weights[index]}; "
            "give every row a weight of at least 0"
        ),
    )
    location.refuse_cells(
        weights > job.data.max_row_weight,
        lambda index: (
            f"the row weight {weights[index]} exceeds data.max_weight, which is "
            f"{job.data.max_row_weight:g}; raise that in every party's job file, up to "
            f"{MAX_ROW_WEIGHT}, or divide every bank's weights by one factor"
        ),
    )
    return np.where(weights < _MIN_POSITIVE_ROW_WEIGHT, 0.0, weights)


def prepare_rows(job: Job, path: Path, batch: ValueBatch, statistics: Statistics) -> Rows:
    """Standardize and round each value by itself, so that the result is the same in any silo."""
    numeric_count, input_count = len(job.data.numeric), len(job.data.input_names)
    features = batch.values[:numeric_count] - statistics.mean[:, None]
    features /= statistics.std[:, None]
    features[np.isnan(features)] = 0.0
    if features.size and max(features.max(), -features.min()) > FEATURE_LIMIT:
        column, index = np.argwhere(np.abs(features) > FEATURE_LIMIT)[0]
        name = job.data.numeric[column]
        remedy = "" if name in job.data.log1p else " or add the column to data.log1p"
        raise ColumnLocation(path, name, batch.row_numbers).create_error(
            index,
            f"the prepared value {features[column, index]:g} is above the limit of "
            f"{FEATURE_LIMIT} in magnitude; correct it{remedy}",
        )
    features *= 2**FEATURE_FRACTION_BITS
    features += 0.5
    np.floor(features, out=features)
    return Rows(
        numeric=features.T.astype(np.int64, order="C"),
        categories=batch.values[numeric_count:input_count].T.astype(np.int64, order="C"),
        labels=batch.values[-1].copy(),
        weights=batch.values[input_count].copy() if job.data.weight else None,
    )
