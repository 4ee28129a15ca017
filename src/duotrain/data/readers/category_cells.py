"""Converts an Arrow column of any storage type to category indexes."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from decimal import Decimal
from itertools import starmap

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from duotrain.config.category_folding import fold_text
from duotrain.config.category_values import CategoryError
from duotrain.config.job import CategoricalSpec
from duotrain.data.categories import CategoryEncoder
from duotrain.data.cell_forms import (
    AMOUNT_TEXT,
    CellForm,
    RefusedForm,
    classify_cell,
    describe_conflict,
)
from duotrain.data.features import ColumnLocation
from duotrain.data.profiling.profiler import CategoryCounter
from duotrain.data.readers.category_forms import find_rounded_cells
from duotrain.data.readers.cells import simplify_type
from duotrain.data.readers.date_formats import DateFormat
from duotrain.errors import DataError
from duotrain.ring.types import Words

_EXPONENT_BY_TIME_UNIT = {"s": 0, "ms": -3, "us": -6, "ns": -9}
_ROUNDED_PROBLEM = "is a rounded number; export the column from its source as text or integers"
_KEY_ENCODER = CategoryEncoder(CategoricalSpec(buckets=2))


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class DistinctCells:
    """Row i of a column holds `cells[positions[i]]`. `cells` are in order of first appearance."""

    cells: pa.Array
    positions: Words
    stored_type: pa.DataType


def find_distinct_cells(column: pa.ChunkedArray, location: ColumnLocation) -> DistinctCells:
    stored_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    column = simplify_type(column, location)
    cells = pc.unique(column)
    positions = pc.index_in(column, value_set=cells).to_numpy(zero_copy_only=False)
    return DistinctCells(cells, positions, stored_type)


def convert_cells(distinct: DistinctCells) -> list[object]:
    """Return Python values whose text does not depend on the unit or width of the stored type."""
    cells, stored_type = distinct.cells, distinct.stored_type
    if pa.types.is_duration(stored_type) or pa.types.is_time(stored_type):
        exponent = _EXPONENT_BY_TIME_UNIT[stored_type.unit]
        counts = cells.view(f"int{stored_type.bit_width}").to_pylist()
        return [None if count is None else Decimal(f"{count}e{exponent}") for count in counts]
    if pa.types.is_timestamp(stored_type):
        # Removing the zone leaves the time in UTC.
        cells = cells.cast(pa.timestamp(stored_type.unit))
    if pa.types.is_temporal(stored_type):
        cells = cells.cast(pa.string())
    if pa.types.is_floating(stored_type):
        # CSV writers give the shortest text, also for a whole number with more exact digits.
        numbers = cells.to_numpy(zero_copy_only=False).astype(f"float{stored_type.bit_width}")
        return [
            None if np.isnan(number) else np.format_float_positional(number, trim="-")
            for number in numbers
        ]
    return list(cells.to_pylist())


def decode_key_texts(
    column: pa.ChunkedArray,
    location: ColumnLocation,
    decimal_mark: str | None,
    date_format: DateFormat | None = None,
    is_strict: bool = True,
) -> tuple[list[str], Words]:
    """Return the canonical texts of the distinct cells, and each row's index into them.

    A cell that a categorical column would refuse as ambiguous is its folded text. With `is_strict`,
    one that lacks `date_format` is refused.
    """
    distinct = find_distinct_cells(column, location)
    if rounded_positions := find_rounded_cells(distinct.cells, distinct.stored_type, is_strict):
        raise _create_cell_error(distinct, rounded_positions[0], location, _ROUNDED_PROBLEM)

    def normalize_key(position: int, text: str) -> str:
        if date_format and not pa.types.is_temporal(distinct.stored_type):
            try:
                text = date_format.convert_date(text)
            except CategoryError as error:
                if is_strict:
                    raise _create_cell_error(distinct, position, location, str(error)) from None
                return fold_text(text)
        try:
            return _KEY_ENCODER.normalize_text(text, decimal_mark == ",")
        except CategoryError:
            return fold_text(text)

    return list(starmap(normalize_key, enumerate(_convert_to_texts(distinct)))), distinct.positions


class CategoryDecoder:
    """Decodes one column of one file. What it finds in a batch goes to that batch's `counter`."""

    def __init__(
        self, spec: CategoricalSpec, conflicts: Mapping[RefusedForm, CellForm], is_strict: bool
    ) -> None:
        """`conflicts` is a result of `find_conflicts`."""
        self._conflicts, self._is_strict = conflicts, is_strict
        self._spec, self._encoder = spec, CategoryEncoder(spec)

    def decode_column(
        self,
        column: pa.ChunkedArray,
        location: ColumnLocation,
        decimal_mark: str | None,
        counter: CategoryCounter | None,
        date_format: DateFormat | None,
    ) -> Words:
        distinct = find_distinct_cells(column, location)
        stored_type = distinct.stored_type
        rounded_positions = find_rounded_cells(distinct.cells, stored_type, self._is_strict)
        self._check_declared_type(distinct, rounded_positions, location)
        encode_text = self._select_encoding(stored_type, decimal_mark == ",", date_format)
        raw_texts = _convert_to_texts(distinct)
        texts, indexes = raw_texts.copy(), np.empty(len(raw_texts), np.int64)
        for position, text in enumerate(raw_texts):
            try:
                indexes[position], texts[position] = encode_text(text)
            except CategoryError as error:
                raise _create_cell_error(distinct, position, location, str(error)) from None

        def classify_cells() -> Iterator[CellForm | None]:
            is_duration = pa.types.is_duration(stored_type) or pa.types.is_time(stored_type)
            for text, canonical_text in zip(raw_texts, texts, strict=True):
                yield classify_cell(text, canonical_text, bool(date_format), is_duration)

        if self._conflicts:
            for position, form in enumerate(classify_cells()):
                trained_form = self._conflicts.get(form) if form else None
                if form == "other" and AMOUNT_TEXT.fullmatch(texts[position]):
                    trained_form = self._conflicts.get("amount", trained_form)
                if trained_form:
                    message = describe_conflict(trained_form)
                    raise _create_cell_error(distinct, position, location, message)
        if counter is not None:
            if self._spec.buckets and not self._spec.type:
                counter.spellings.add_cells(raw_texts, texts, distinct.positions, location)
                if self._is_strict:
                    counter.census.add_cells(texts, distinct.positions, location)
                # Any other stored type has one text per value.
                is_text = pa.types.is_string(distinct.cells.type)
                if self._is_strict and is_text and not pa.types.is_decimal(stored_type):
                    counter.code_sample.add_cells(raw_texts, texts, distinct.positions)
            counter.add_cells(texts.__getitem__, indexes, distinct.positions)
            for form in filter(None, classify_cells()):
                counter.cell_forms.add(form)
                if form == "other":  # No further cell changes the setup's result.
                    break
            if rounded_positions and self._spec.buckets:  # A listed column counts unlisted cells.
                is_rounded = np.isin(distinct.positions, rounded_positions)
                counter.form_counts["rounded"] += int(is_rounded.sum())
        return indexes[distinct.positions]

    def _select_encoding(
        self, stored_type: pa.DataType, has_decimal_commas: bool, date_format: DateFormat | None
    ) -> Callable[[str], tuple[int, str]]:
        encoder = self._encoder
        if date_format and not pa.types.is_temporal(stored_type):
            return lambda text: encoder.encode_text(date_format.convert_date(text))
        if pa.types.is_integer(stored_type):
            return encoder.encode_integer
        return lambda text: encoder.encode_text(text, has_decimal_commas)

    def _check_declared_type(
        self, distinct: DistinctCells, rounded_positions: list[int], location: ColumnLocation
    ) -> None:
        stored_type = distinct.stored_type
        if self._spec.type == "integer" and rounded_positions:
            raise _create_cell_error(distinct, rounded_positions[0], location, _ROUNDED_PROBLEM)
        has_one_text = pa.types.is_integer(stored_type) or (
            pa.types.is_string(distinct.cells.type) and not getattr(stored_type, "scale", 0)
        )
        if self._spec.type == "text" and not has_one_text:
            is_null = distinct.cells.is_null(nan_is_null=True).to_numpy(zero_copy_only=False)
            if not is_null.all():
                message = f'is a {stored_type}, but the job has type = "text"; export it as text'
                raise _create_cell_error(distinct, int(is_null.argmin()), location, message)


def _convert_to_texts(distinct: DistinctCells) -> list[str]:
    texts = ["" if cell is None else str(cell) for cell in convert_cells(distinct)]
    if pa.types.is_date(distinct.stored_type) or pa.types.is_timestamp(distinct.stored_type):
        # DuckDB stores the date "infinity" as the largest integer.
        integer_type = f"int{distinct.stored_type.bit_width}"
        counts = distinct.cells.view(integer_type).fill_null(0).to_numpy()
        for position in np.flatnonzero(np.abs(counts) == np.iinfo(integer_type).max):
            texts[position] = "inf" if counts[position] > 0 else "-inf"
    return texts


def _create_cell_error(
    distinct: DistinctCells, position: int, location: ColumnLocation, message: str
) -> DataError:
    text = _convert_to_texts(distinct)[position]
    index = int(np.argmax(distinct.positions == position))
    return location.create_error(index, f"{text[:40]!a} {message}")
