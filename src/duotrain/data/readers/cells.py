"""Converts Arrow columns of any storage type to numbers, or to simpler types."""

import re
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from difflib import get_close_matches
from pathlib import Path
from uuid import UUID

import pyarrow as pa
import pyarrow.compute as pc

from duotrain.config.category_values import DIGIT_BY_BOOLEAN_WORD
from duotrain.data.features import ColumnLocation
from duotrain.data.readers.date_formats import DateFormat
from duotrain.errors import DataError
from duotrain.ring.types import Floats, Words

# How spreadsheets, databases, R and pandas write a missing number, in lower case.
NULL_TEXTS = frozenset({"", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "\\n"})
NUMBER_WITH_MARK = r"[+-]?[0-9]*[.,][0-9]+(?:[eE][+-]?[0-9]+)?"
_NUMBER_PATTERN = r"^[+-]?(inf|infinity|nan|([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?)$"
_NUMBER_BY_WORD = dict.fromkeys(NULL_TEXTS, "nan") | DIGIT_BY_BOOLEAN_WORD


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class CellBatch:
    """Consecutive rows of a file as it stores them, with one Arrow column per requested name.

    `decimal_mark` is None if no numeric cell of a CSV file shows it. `header` has the file's names,
    and `header_indexes` the index in it of each column. `TableReader` sets `date_formats`, by
    index in `columns`.
    """

    columns: Sequence[pa.ChunkedArray | pa.Array]
    row_numbers: Words
    decimal_mark: str | None = "."
    part_index: int = 0
    header: Sequence[str] = ()
    header_indexes: Sequence[int] = ()
    date_formats: Mapping[int, DateFormat] = field(default_factory=dict)


def fold_name(name: str) -> str:
    return unicodedata.normalize("NFC", name.strip()).casefold()


def find_columns(
    path: Path, header: Sequence[str], names: Sequence[str], extra_names: Sequence[str] = ()
) -> list[int]:
    """Return the index in `header` of each name. Letter case counts only to tell columns apart.

    Each of `names` gets its own column. Each of `extra_names`, which follow, can denote any.
    """
    declared = {name.strip() for name in names}
    exact_indexes: dict[str, list[int]] = {}
    undeclared_indexes: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        if name.strip() in declared:
            exact_indexes.setdefault(name.strip(), []).append(index)
        else:
            undeclared_indexes.setdefault(fold_name(name), []).append(index)
    all_matches = [
        exact_indexes.get(name.strip()) or undeclared_indexes.pop(fold_name(name), [])
        for name in names
    ]
    all_matches += [match_name(header, name) for name in extra_names]
    for name, matches in zip([*names, *extra_names], all_matches, strict=True):
        if len(matches) > 1:
            raise DataError(
                f"{path}: the header has column {name!r} {len(matches)} times; keep only one"
            )
        if not matches:
            unused = undeclared_indexes.keys() - map(fold_name, [*names, *extra_names])
            similar = get_close_matches(fold_name(name), unused, n=1)
            hint = f" (it has {header[undeclared_indexes[similar[0]][0]]!r})" if similar else ""
            raise DataError(
                f"{path}: the header has no column {name!r}{hint}; "
                "add or rename the column, or correct the job's [data] table"
            )
    return [matches[0] for matches in all_matches]


def match_name(header: Sequence[str], name: str) -> list[int]:
    """Return the indexes of the columns with exactly this name, or else in any letter case."""
    exact_indexes = [index for index, each in enumerate(header) if each.strip() == name.strip()]
    folded = fold_name(name)
    return exact_indexes or [
        index for index, each in enumerate(header) if fold_name(each) == folded
    ]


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
    if not pa.types.is_binary(column.type):  # Bytes that parse as a number need no UTF-8 check.
        column = simplify_type(column, location)
    if pa.types.is_temporal(column.type):
        raise location.create_error(0, f"the type {column.type} is not numeric; store a number")
    if column.type in (pa.string(), pa.binary()):
        column = _parse_numbers(column, decimal_mark or ".", location, is_label)
    numbers: Floats = pc.cast(column, pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return numbers


def simplify_type(column: pa.ChunkedArray, location: ColumnLocation) -> pa.ChunkedArray:
    """Return the column as integers, float64, booleans, times or strings."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if isinstance(column.type, pa.UuidType):
        return format_uuids(column)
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


def format_uuids(column: pa.ChunkedArray) -> pa.Array:
    cells = column.cast(column.type.storage_type).to_pylist()
    return pa.array([cell and str(UUID(bytes=cell)) for cell in cells], pa.string())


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
        texts = pc.ascii_lower(pc.utf8_trim_whitespace(simplify_type(texts, location)))
    texts = pc.replace_substring(texts, "\N{MINUS SIGN}", "-")
    word_indexes = pc.index_in(texts, value_set=pa.array(_NUMBER_BY_WORD))
    texts = pc.coalesce(pa.array(_NUMBER_BY_WORD.values()).take(word_indexes), texts)
    is_number = pc.match_substring_regex(texts, _NUMBER_PATTERN).fill_null(True)
    location.refuse_cells(
        ~is_number.to_numpy(zero_copy_only=False),
        lambda index: _describe_non_number(
            cells[index].cast(pa.string()).as_py(), decimal_mark, is_label
        ),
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
