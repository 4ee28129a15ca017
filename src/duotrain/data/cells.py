"""Converts Arrow columns of any storage type to numbers and to category indexes."""

from collections.abc import Sequence
from dataclasses import dataclass
from difflib import get_close_matches
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from duotrain.data.categories import NULL_TEXTS, CategoryEncoder
from duotrain.data.features import ColumnLocation
from duotrain.errors import DataError
from duotrain.ring.types import Floats, Words

_NUMBER_PATTERN = r"^[+-]?(inf|infinity|nan|([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?)$"
_NUMBER_BY_WORD = {
    **dict.fromkeys(NULL_TEXTS, "nan"),
    **dict.fromkeys(("true", "yes"), "1"),
    **dict.fromkeys(("false", "no"), "0"),
}


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class CellBatch:
    """Consecutive rows of a file as it stores them, with one Arrow column per requested name."""

    columns: Sequence[pa.ChunkedArray | pa.Array]
    row_numbers: Words
    decimal_mark: str = "."


def find_columns(path: Path, header: Sequence[str], names: Sequence[str]) -> list[int]:
    """Return the index in `header` of each name. Spaces around a name do not count."""
    indexes_by_name: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        indexes_by_name.setdefault(name.strip(), []).append(index)
    for name in names:
        match_count = len(indexes_by_name.get(name.strip(), ()))
        if match_count > 1:
            raise DataError(
                f"{path}: the header has column {name!r} {match_count} times; keep only one"
            )
        if match_count == 0:
            undeclared = {each.lower(): each for each in indexes_by_name if each not in names}
            similar = get_close_matches(name.lower(), undeclared, n=1)
            hint = f" (it has {undeclared[similar[0]]!r})" if similar else ""
            raise DataError(
                f"{path}: the header has no column {name!r}{hint}; "
                "add or rename the column, or correct the job's [data] table"
            )
    return [indexes_by_name[name.strip()][0] for name in names]


def decode_numbers(column: pa.ChunkedArray, decimal_mark: str, location: ColumnLocation) -> Floats:
    """Return the column as float64 with NaN for null."""
    column = _simplify_type(column, location)
    if pa.types.is_temporal(column.type):
        raise location.create_error(0, f"the type {column.type} is not numeric; store a number")
    if pa.types.is_string(column.type):
        column = _parse_numbers(column, decimal_mark, location)
    numbers: Floats = pc.cast(column, pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return numbers


def decode_categories(
    column: pa.ChunkedArray, encoder: CategoryEncoder, location: ColumnLocation
) -> Words:
    column = _simplify_type(column, location)
    if pa.types.is_temporal(column.type):
        column = column.cast(pa.string())
    distinct_cells = pc.unique(column)
    cells = distinct_cells.to_pylist()
    positions: Words = pc.index_in(column, value_set=distinct_cells).to_numpy(zero_copy_only=False)
    for position, cell in enumerate(cells):
        if (listed_value := encoder.find_misspelled_value(cell)) is not None:
            raise location.create_error(
                int(np.argmax(positions == position)),
                f"{cell!a} is not a listed value, but resembles {listed_value!a}; "
                "spell it as listed, or list it too",
            )
    return np.array(encoder.encode_cells(cells), dtype=np.int64)[positions]


def _simplify_type(column: pa.ChunkedArray, location: ColumnLocation) -> pa.ChunkedArray:
    """Return the column as integers, float64, booleans, times or strings."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_floating(column.type):
        return column.cast(pa.float64())
    if any(
        is_type(column.type)
        for is_type in (pa.types.is_integer, pa.types.is_boolean, pa.types.is_temporal)
    ):
        return column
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
    cells: pa.ChunkedArray, decimal_mark: str, location: ColumnLocation
) -> pa.ChunkedArray:
    texts = cells
    if decimal_mark == ",":
        # A point is then a thousands separator or a mistake. Either way it must not parse.
        texts = pc.replace_substring(pc.replace_substring(texts, ".", "?"), ",", ".")
    try:
        return texts.cast(pa.float64())
    except pa.ArrowInvalid:
        texts = pc.ascii_lower(pc.utf8_trim_whitespace(texts))
    word_indexes = pc.index_in(texts, value_set=pa.array(_NUMBER_BY_WORD))
    texts = pc.coalesce(pa.array(_NUMBER_BY_WORD.values()).take(word_indexes), texts)
    is_number = pc.match_substring_regex(texts, _NUMBER_PATTERN).fill_null(True)
    location.refuse_cells(
        ~is_number.to_numpy(zero_copy_only=False),
        lambda index: (
            f"{cells[index].as_py()[:40]!r} is not a number; write it like -1234{decimal_mark}5, "
            "without units or thousands separators"
        ),
    )
    return texts.cast(pa.float64())
