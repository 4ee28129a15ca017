"""Streams the declared columns of a CSV file as spreadsheets and databases write it."""

import csv
import io
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from duotrain.config.job import CategoricalSpec
from duotrain.data.features import ColumnLocation
from duotrain.data.readers.cells import (
    NUMBER_WITH_MARK,
    CellBatch,
    find_columns,
    fold_name,
    match_name,
)
from duotrain.data.readers.csv_quotes import (
    check_listed_null_texts,
    check_quoting,
    find_rows_with_literal_quotes,
)
from duotrain.data.readers.csv_rows import (
    Header,
    RowParser,
    iterate_exact_rows,
    iterate_line_blocks,
    iterate_rows,
    may_contain,
    open_text,
    restore_line_feeds,
)
from duotrain.data.sources.files import TableSignature
from duotrain.errors import DataError
from duotrain.ring.types import Words

_DELIMITERS = ",;\t|"
_MAX_HEADER_ROW = 20
_SAMPLE_CHARACTERS = 2**20

_SPACES = r"[\t-\r\x1c-\x1f\x85\pZ]*"
_POSSIBLE_THOUSANDS = r"[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}"
_POSSIBLE_PADDED_THOUSANDS = r"[+-]?(?:[1-9]|[0-9]{2,3})[.,][0-9]{3}"
# Arrow keeps the quotes that follow a space, and those of the formula ="007" that exports write
# so that a spreadsheet keeps leading zeros.
_QUOTED_CELL = r'^(?:\s+|\s*=)"((?:[^"]|"")*)"\s*$'


def read_csv_cells(
    path: Path,
    names: Sequence[str],
    categorical_names: Collection[str],
    batch_row_count: int,
    signature: TableSignature | None = None,
    *,
    keeps_null_rows: bool,
    is_strict: bool = True,
    extra_names: Sequence[str] = (),
    unread_number_names: Sequence[str] = (),
    verbatim_names: Collection[str] = (),
    quote_aware_columns: Mapping[str, CategoricalSpec] | None = None,
) -> Iterator[CellBatch]:
    """Yield the rows below the header. Row numbers are those a spreadsheet shows.

    The columns are those of `find_columns`.
    Blank lines are skipped, and so are rows of empty cells unless `keeps_null_rows` is set.
    In `quote_aware_columns`, it matters whether a cell was quoted, which Arrow does not report.
    The columns `verbatim_names` keep the quotes that Arrow keeps.
    The columns `unread_number_names` are optional, and can only resolve an ambiguous decimal mark.
    Without `is_strict`, `012,345` shows a decimal comma, as in a run before setup version 7.
    """
    with open_text(path, signature) as file:
        sample = file.read(_SAMPLE_CHARACTERS)
    header = replace(_find_header(path, sample, [*names, *extra_names]), file_signature=signature)
    all_indexes = find_columns(path, header.names, names, extra_names)
    indexes = list(dict.fromkeys(all_indexes))
    if sum(1 for _ in islice(io.StringIO(sample), header.line_count + 1)) <= header.line_count:
        return
    number_names = {
        index: name
        for index, name in zip(indexes, names, strict=False)
        if name not in categorical_names
    }
    fallback_names = {
        index: name
        for name in unread_number_names
        for index in match_name(header.names, name)
        if index not in indexes[: len(names)]
    }
    decimal_mark = _find_decimal_mark(path, header, number_names, is_strict, fallback_names)
    specs = {indexes[names.index(name)]: spec for name, spec in (quote_aware_columns or {}).items()}
    for column_index, spec in specs.items():
        check_listed_null_texts(
            path, header, column_index, {str(each) for each in spec.values or ()}
        )
    quote_aware_indexes = {*specs, *indexes[len(names) :]}
    verbatim_indexes = {indexes[names.index(name)] for name in verbatim_names}
    find_literal_rows = cache(partial(find_rows_with_literal_quotes, path, header))

    def unquote_column(cells: pa.ChunkedArray, index: int, row_numbers: Words) -> pa.ChunkedArray:
        unquoted = cells if index in verbatim_indexes else _remove_quotes(cells)
        if index not in quote_aware_indexes or unquoted is cells:
            return unquoted
        literal_rows = find_literal_rows(index, index not in specs)
        return pc.if_else(np.isin(row_numbers, literal_rows), cells, unquoted)

    # Arrow returns the same nulls for a blank line as for a row of empty cells.
    rows = enumerate(iterate_rows(path, header), header.row_number + 1)
    exact_rows = iterate_exact_rows(path, header)
    parser = RowParser(path, header, number_names, keeps_null_rows)
    for parsed in parser.read_tables(batch_row_count):
        table, row_numbers, marked_indexes = parsed
        is_skipped = _find_empty_rows(table)
        if keeps_null_rows:
            for index in np.flatnonzero(is_skipped):
                # With one column, a blank line is how a null is written.
                is_skipped[index] = len(header.names) > 1 and next(
                    lines == ["\n"] for number, lines in rows if number == row_numbers[index]
                )
        table = restore_line_feeds(table.select(indexes), parsed, exact_rows)
        if is_skipped.any():
            table, row_numbers = table.filter(~is_skipped), row_numbers[~is_skipped]
        column_by_index = {
            index: unquote_column(cells, index, row_numbers) if index in marked_indexes else cells
            for index, cells in zip(indexes, table.columns, strict=True)
        }
        columns = [column_by_index[index] for index in all_indexes]
        yield CellBatch(columns, row_numbers, decimal_mark, 0, header.names, all_indexes)
    check_quoting(path, header, indexes, number_names)


def _parse_sample(sample: str, delimiter: str) -> Iterator[tuple[list[str], int]]:
    """Yield each row with the number of lines up to its end, as far as the sample parses."""
    reader = csv.reader(io.StringIO(sample), delimiter=delimiter, skipinitialspace=True)
    try:
        for row in reader:
            yield row, reader.line_num
    except csv.Error:
        return


def _find_header(path: Path, sample: str, names: Sequence[str]) -> Header:
    """Return the first row and delimiter that give the most declared names."""
    # In UTF-16, a NUL byte precedes or follows the first line ending.
    if "\0" in sample[: len(sample.partition("\n")[0]) + 2]:
        raise DataError(f"{path}: row 1 is not UTF-8 text; save the file as CSV in UTF-8")
    if len(sample) == _SAMPLE_CHARACTERS and "\n" not in sample:
        raise DataError(
            f"{path}: row 1 is longer than {_SAMPLE_CHARACTERS:,} characters; "
            "export fewer columns, with one line per row"
        )
    candidates = [
        Header(delimiter, row, row_number, line_count)
        for delimiter in _DELIMITERS
        for row_number, (row, line_count) in enumerate(
            islice(_parse_sample(sample, delimiter), _MAX_HEADER_ROW), start=1
        )
    ]
    declared = set(map(fold_name, names))

    def count_matches(header: Header) -> int:
        return len(declared.intersection(map(fold_name, header.names)))

    # With another delimiter, the row "\tname" is one cell, which also matches.
    candidates.sort(key=lambda header: len(header.names) == 1 and "\t" in header.names[0])
    header = max(candidates, key=count_matches, default=Header(",", [], 1, 1))
    missing = declared.difference(map(fold_name, header.names))
    if "\ufffd" in "".join(header.names) and not "".join(missing).isascii():
        raise DataError(
            f"{path}: the header in row {header.row_number} is not UTF-8 text; "
            "save the file as CSV in UTF-8"
        )
    if missing == declared:
        raise DataError(
            f"{path}: the file has no header row: its first {_MAX_HEADER_ROW} rows have no column "
            f"{names[0]!r} and no other declared name; put the names from the job's [data] table "
            "in row 1, separated by commas"
        )
    return header


def _find_decimal_mark(
    path: Path,
    header: Header,
    number_names: dict[int, str],
    is_strict: bool,
    fallback_names: dict[int, str],
) -> str | None:
    """Return the mark of the first number whose mark cannot be a thousands separator."""
    # Between commas, only a quoted number can have a decimal comma.
    is_comma_separated = header.delimiter == ","
    has_quotes = cache(lambda: any(b'"' in block for block in iterate_line_blocks(path, header)))
    ambiguous_pattern = _POSSIBLE_PADDED_THOUSANDS if is_strict else _POSSIBLE_THOUSANDS
    ambiguity = None
    for table, row_numbers, _ in RowParser(path, header, number_names).read_tables(1):
        marks = []
        for index, name in number_names.items():
            if not may_contain(table.column(index), b".,"):
                continue
            cells = _remove_quotes(table.column(index))
            is_ambiguous = _match_cells(cells, ambiguous_pattern)
            is_decisive = _match_cells(cells, NUMBER_WITH_MARK) & ~is_ambiguous
            if is_decisive.any():
                first = int(is_decisive.argmax())
                marks.append((first, "," if b"," in cells[first].as_py() else "."))
            elif ambiguity is None and is_ambiguous.any():
                first = int(is_ambiguous.argmax())
                text = cells[first].as_py().decode().strip()
                ambiguity = ColumnLocation(path, name, row_numbers).create_error(
                    first,
                    f"{text[-4]!r} in {text!r} may be a decimal mark or a thousands separator; "
                    "save the file with commas between cells, decimal points and no thousands "
                    "separators",
                )
        if marks:
            return min(marks)[1]
        if is_comma_separated and not has_quotes():
            break
    if ambiguity is not None and fallback_names and (not is_comma_separated or has_quotes()):
        with suppress(DataError):
            if mark := _find_decimal_mark(path, header, fallback_names, is_strict, {}):
                return mark
    # Locales that separate thousands with points do not separate cells with commas.
    if ambiguity is not None and not is_comma_separated:
        raise ambiguity
    return "." if is_comma_separated else None


def _match_cells(cells: pa.ChunkedArray, pattern: str) -> np.typing.NDArray[np.bool_]:
    """Match with the spaces and the minus sign that `decode_numbers` accepts."""
    texts = pc.replace_substring(pc.cast(cells, pa.string(), safe=False), "\N{MINUS SIGN}", "-")
    return np.asarray(
        pc.match_substring_regex(texts, f"^{_SPACES}{pattern}{_SPACES}$").fill_null(False)
    )


def _remove_quotes(cells: pa.ChunkedArray) -> pa.ChunkedArray:
    if not may_contain(cells, b'"'):
        return cells
    contents = pc.replace_substring(
        pc.replace_substring_regex(cells, _QUOTED_CELL, r"\1"), '""', '"'
    )
    return pc.if_else(pc.match_substring_regex(cells, _QUOTED_CELL), contents, cells)


def _find_empty_rows(table: pa.Table) -> np.typing.NDArray[np.bool_]:
    is_empty = np.ones(len(table), dtype=np.bool_)
    for column in table.columns:
        trimmed = pc.ascii_trim_whitespace(pc.cast(column, pa.string(), safe=False))
        is_empty &= pc.binary_length(trimmed).fill_null(0).to_numpy() == 0
        if not is_empty.any():
            break
    return is_empty
