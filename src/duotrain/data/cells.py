"""Converts Arrow columns of any storage type to numbers and to category indexes."""

import re
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from difflib import get_close_matches
from pathlib import Path
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from duotrain.config.category_text import SHORTEST_COMMA_NUMBER_TEXT, normalize_cell
from duotrain.data.categories import DIGIT_BY_BOOLEAN_WORD, NULL_TEXTS, CategoryEncoder
from duotrain.data.category_forms import find_suspect_forms
from duotrain.data.features import ColumnLocation
from duotrain.data.profiler import CategoryCounter
from duotrain.errors import DataError
from duotrain.ring.types import Floats, Words

NUMBER_WITH_MARK = r"[+-]?[0-9]*[.,][0-9]+(?:[eE][+-]?[0-9]+)?"
_NUMBER_PATTERN = r"^[+-]?(inf|infinity|nan|([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?)$"
_NUMBER_BY_WORD = dict.fromkeys(NULL_TEXTS, "nan") | DIGIT_BY_BOOLEAN_WORD
_EXPONENT_BY_TIME_UNIT = {"s": 0, "ms": -3, "us": -6, "ns": -9}


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class CellBatch:
    """Consecutive rows of a file as it stores them, with one Arrow column per requested name.

    `decimal_mark` is None if no numeric cell of a CSV file shows it.
    """

    columns: Sequence[pa.ChunkedArray | pa.Array]
    row_numbers: Words
    decimal_mark: str | None = "."
    part_index: int = 0


def fold_name(name: str) -> str:
    return unicodedata.normalize("NFC", name.strip()).casefold()


def find_columns(path: Path, header: Sequence[str], names: Sequence[str]) -> list[int]:
    """Return the index in `header` of each name. Letter case counts only to tell columns apart."""
    declared = {name.strip() for name in names}
    exact_indexes: dict[str, list[int]] = {}
    undeclared_indexes: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        if name.strip() in declared:
            exact_indexes.setdefault(name.strip(), []).append(index)
        else:
            undeclared_indexes.setdefault(fold_name(name), []).append(index)
    indexes = []
    for name in names:
        matches = exact_indexes.get(name.strip()) or undeclared_indexes.pop(fold_name(name), [])
        if len(matches) > 1:
            raise DataError(
                f"{path}: the header has column {name!r} {len(matches)} times; keep only one"
            )
        if not matches:
            unused = undeclared_indexes.keys() - map(fold_name, names)
            similar = get_close_matches(fold_name(name), unused, n=1)
            hint = f" (it has {header[undeclared_indexes[similar[0]][0]]!r})" if similar else ""
            raise DataError(
                f"{path}: the header has no column {name!r}{hint}; "
                "add or rename the column, or correct the job's [data] table"
            )
        indexes.append(matches[0])
    return indexes


def is_number_text(text: str) -> bool:
    """Return whether a numeric column accepts `text` with one of the decimal marks."""
    text = text.strip().lower().replace(",", ".")
    return text in _NUMBER_BY_WORD or re.match(_NUMBER_PATTERN, text) is not None


def decode_numbers(
    column: pa.ChunkedArray,
    decimal_mark: str | None,
    location: ColumnLocation,
    *,
    is_label: bool = False,
) -> Floats:
    """Return the column as float64 with NaN for null."""
    column = _simplify_type(column, location)
    if pa.types.is_temporal(column.type):
        raise location.create_error(0, f"the type {column.type} is not numeric; store a number")
    if pa.types.is_string(column.type):
        column = _parse_numbers(column, decimal_mark or ".", location, is_label)
    numbers: Floats = pc.cast(column, pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return numbers


def decode_categories(
    column: pa.ChunkedArray,
    encoder: CategoryEncoder,
    location: ColumnLocation,
    decimal_mark: str | None = ".",
    counter: CategoryCounter | None = None,
) -> Words:
    stored_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    column = _simplify_type(column, location)
    distinct_cells = pc.unique(column)
    if encoder.uses_canonical_text:
        cells = _convert_cells(distinct_cells, stored_type, encoder.category_version)
    elif pa.types.is_temporal(stored_type):
        cells = distinct_cells.cast(pa.string()).to_pylist()
    else:
        cells = distinct_cells.to_pylist()
    positions: Words = pc.index_in(column, value_set=distinct_cells).to_numpy(zero_copy_only=False)
    # A listed column refuses a comma for a point below, as a misspelled value.
    if decimal_mark is None and (encoder.category_version < 3 or encoder.has_listed_values):
        decimal_mark = "."
    if decimal_mark != "." and encoder.uses_canonical_text:
        _replace_decimal_commas(cells, positions, encoder, location, decimal_mark)
    for position, cell in enumerate(cells if encoder.has_listed_values else ()):
        if (listed_value := encoder.find_misspelled_value(cell)) is not None:
            raise location.create_error(
                int(np.argmax(positions == position)),
                f"{cell!a} is not a listed value, but resembles {listed_value!a}; "
                "spell it as listed, or list it too",
            )
    indexes = np.array(encoder.encode_cells(cells), dtype=np.int64)
    if counter is not None:
        counter.add_cells(cells, indexes, positions)
        for form, found_positions in find_suspect_forms(distinct_cells, stored_type):
            if found_positions and not encoder.has_listed_values:  # Those count unlisted cells.
                counter.form_counts[form] += int(np.isin(positions, found_positions).sum())
    return indexes[positions]


def _replace_decimal_commas(
    cells: list[object],
    positions: Words,
    encoder: CategoryEncoder,
    location: ColumnLocation,
    decimal_mark: str | None,
) -> None:
    """Give the numbers among the distinct `cells` a decimal point, in place."""
    for position, cell in enumerate(cells):
        text = cell.strip() if isinstance(cell, str) and "," in cell else ""
        if text and encoder.category_version > 2:
            text = normalize_cell(text)
        if not text or not re.fullmatch(NUMBER_WITH_MARK, text) or encoder.is_listed(text):
            continue
        if not (decimal_mark or SHORTEST_COMMA_NUMBER_TEXT.fullmatch(text)):
            raise location.create_error(
                int(np.argmax(positions == position)),
                f"{text!r} may be text or a number with a decimal comma, and no numeric column "
                "shows which; write one numeric cell with the file's decimal mark, like 1,0 "
                "or 1.0, or save the file as Parquet",
            )
        cells[position] = text.replace(",", ".")


def _convert_cells(
    cells: pa.Array, stored_type: pa.DataType, category_version: int
) -> list[object]:
    """Return Python values whose text does not depend on the unit or width of `stored_type`."""
    if pa.types.is_duration(stored_type):
        exponent = _EXPONENT_BY_TIME_UNIT[stored_type.unit]
        counts = cells.cast(pa.int64()).to_pylist()
        return [None if count is None else Decimal(f"{count}e{exponent}") for count in counts]
    if pa.types.is_timestamp(stored_type):
        # Removing the zone leaves the time in UTC.
        cells = cells.cast(pa.timestamp(stored_type.unit))
    if pa.types.is_temporal(stored_type):
        cells = cells.cast(pa.string())
    if pa.types.is_floating(stored_type) and category_version > 2:
        # CSV writers give the shortest text, also for a whole number with more exact digits.
        numbers = cells.to_numpy(zero_copy_only=False).astype(f"float{stored_type.bit_width}")
        return [
            None if np.isnan(number) else np.format_float_positional(number, trim="-")
            for number in numbers
        ]
    if pa.types.is_floating(stored_type) and stored_type.bit_width < 64:
        # The shortest text in the stored width is "0.1", where float64 gives 0.10000000149.
        narrow_type = np.dtype(f"float{stored_type.bit_width}").type
        return [
            cell if cell is None or cell.is_integer() else float(str(narrow_type(cell)))
            for cell in cells.to_pylist()
        ]
    return list(cells.to_pylist())


def _simplify_type(column: pa.ChunkedArray, location: ColumnLocation) -> pa.ChunkedArray:
    """Return the column as integers, float64, booleans, times or strings."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if isinstance(column.type, pa.UuidType):
        cells = column.cast(column.type.storage_type).to_pylist()
        return pa.array([cell and str(UUID(bytes=cell)) for cell in cells], pa.string())
    if isinstance(column.type, pa.BaseExtensionType):
        column = column.cast(column.type.storage_type)
    if pa.types.is_floating(column.type):
        return column.cast(pa.float64())
    if any(
        is_type(column.type)
        for is_type in (pa.types.is_integer, pa.types.is_boolean, pa.types.is_temporal)
    ):
        return column
    if column.type in (pa.string(), pa.large_string(), pa.string_view()):
        # Parquet readers do not validate UTF-8, and only a cast from binary does.
        column = column.cast(pa.binary())
    # Decimals also go through text: Arrow's direct cast to float64 is not correctly rounded.
    try:
        return column.cast(pa.string())
    except pa.ArrowNotImplementedError:
        raise location.create_error(
            0, f"the type {column.type} is not supported; store one number or text per cell"
        ) from None
    except pa.ArrowInvalid:
        is_invalid = [
            cell is not None and cell.decode(errors="ignore").encode() != cell
            for cell in column.to_pylist()
        ]
        raise location.create_error(
            is_invalid.index(True), "the text is not UTF-8; save the file as UTF-8"
        ) from None


def _parse_numbers(
    cells: pa.ChunkedArray, decimal_mark: str, location: ColumnLocation, is_label: bool
) -> pa.ChunkedArray:
    texts = cells
    if decimal_mark == ",":
        # A point is then a thousands separator or a mistake. Either way it must not parse.
        texts = pc.replace_substring(pc.replace_substring(texts, ".", "?"), ",", ".")
    try:
        return texts.cast(pa.float64())
    except pa.ArrowInvalid:
        texts = pc.ascii_lower(pc.utf8_trim_whitespace(texts))
    texts = pc.replace_substring(texts, "\N{MINUS SIGN}", "-")
    word_indexes = pc.index_in(texts, value_set=pa.array(_NUMBER_BY_WORD))
    texts = pc.coalesce(pa.array(_NUMBER_BY_WORD.values()).take(word_indexes), texts)
    is_number = pc.match_substring_regex(texts, _NUMBER_PATTERN).fill_null(True)
    location.refuse_cells(
        ~is_number.to_numpy(zero_copy_only=False),
        lambda index: _describe_non_number(cells[index].as_py(), decimal_mark, is_label),
    )
    return texts.cast(pa.float64())


def _describe_non_number(text: str, decimal_mark: str, is_label: bool) -> str:
    # A spreadsheet writes the result of a failed formula like #DIV/0!.
    if any(map(str.isdigit, text)) and not text.startswith("#"):
        remedy = f"write it like -1234{decimal_mark}5, without units or thousands separators"
    elif is_label:
        remedy = "write a label as a number such as 1/0, or as true/false, t/f, yes/no or Y/N"
    else:
        remedy = "leave the cell of a missing value empty, or declare a text column as categorical"
    return f"{text[:40]!r} is not a number; {remedy}"
