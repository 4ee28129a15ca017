"""Parses the rows of a CSV file with Arrow, and refuses the quoting that makes rows vanish."""

import csv
import io
import re
import sys
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from itertools import islice, tee
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from duotrain.data.features import ColumnLocation
from duotrain.data.readers.cells import is_number_text
from duotrain.data.readers.ordered_map import map_in_threads
from duotrain.data.sources.file_opening import open_data_file
from duotrain.data.sources.files import CODEC_BY_SUFFIX, TableSignature
from duotrain.errors import DataError
from duotrain.ring.types import Words

_BLOCK_BYTES = 2**21
ENCLOSED_ROWS_MESSAGE = (
    "the cell's opening quote encloses lines that look like rows; if the quote is part of the "
    'value, quote the cell and double it ("""), else save as Parquet'
)
_BACKSLASH_MESSAGE = (
    'the row escapes a quote with a backslash (\\"), but CSV doubles it (""); in Spark, write with '
    """option("escape", '"'), or save as Parquet"""
)
_CELL_COUNT_ERROR = re.compile(r"Row #([0-9]+): Expected [0-9]+ columns, got ([0-9]+)")


@dataclass(frozen=True, slots=True)
class Header:
    delimiter: str
    names: list[str]
    row_number: int
    line_count: int
    file_signature: TableSignature | None = None


class ParsedRows(NamedTuple):
    """Only a column in `marked_indexes` can have a quote or a line ending in a cell."""

    table: pa.Table
    row_numbers: Words
    marked_indexes: set[int]


class _Block(NamedTuple):
    rows: pa.RecordBatch
    marked_indexes: set[int]


def open_text(path: Path, signature: TableSignature | None) -> io.TextIOWrapper:
    return io.TextIOWrapper(_open_bytes(path, signature), encoding="utf-8-sig", errors="replace")


def _open_bytes(path: Path, signature: TableSignature | None) -> pa.NativeFile:
    source = open_data_file(path, signature)
    return pa.input_stream(source, compression=CODEC_BY_SUFFIX.get(path.suffix.lower()))


def may_contain(column: pa.ChunkedArray, characters: bytes) -> bool:
    """Search a binary column's buffers, which is much faster than matching each cell."""
    contents = (bytes(chunk.buffers()[2] or b"") for chunk in column.chunks)
    return any(character in content for content in contents for character in characters)


def _mark_columns(rows: pa.RecordBatch) -> _Block:
    columns = (pa.chunked_array([column]) for column in rows.columns)
    return _Block(rows, {i for i, column in enumerate(columns) if may_contain(column, b'"\r\n')})


def iterate_line_blocks(path: Path, header: Header) -> Iterator[bytes]:
    """Yield the file's content in blocks of whole lines."""
    rest = b""
    with _open_bytes(path, header.file_signature) as file:
        while block := file.read(_BLOCK_BYTES):
            if end := max(block.rfind(b"\n"), block.rfind(b"\r")) + 1:
                yield rest + memoryview(block)[:end]
                rest = b""
            rest += block[end:]
    yield rest


def iterate_rows(path: Path, header: Header) -> Iterator[list[str]]:
    """Yield the lines of each row below the header, which Arrow does not expose."""
    csv.field_size_limit(max(csv.field_size_limit(), 2 * _BLOCK_BYTES))
    with open_text(path, header.file_signature) as file:
        parsed_lines, lines = tee(islice(file, header.line_count, None))
        reader, line_count = csv.reader(parsed_lines, delimiter=header.delimiter), 0
        for _ in reader:
            yield list(islice(lines, reader.line_num - line_count))
            line_count = reader.line_num


def iterate_exact_rows(path: Path, header: Header) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's number and cells, with one character per byte and unchanged line endings."""
    csv.field_size_limit(max(csv.field_size_limit(), 2 * _BLOCK_BYTES))
    with io.TextIOWrapper(_open_bytes(path, header.file_signature), "latin-1", newline="") as file:
        rows = csv.reader(islice(file, header.line_count, None), delimiter=header.delimiter)
        yield from enumerate(rows, header.row_number + 1)


def restore_line_feeds(
    table: pa.Table, rows: ParsedRows, exact_rows: Iterator[tuple[int, list[str]]]
) -> pa.Table:
    """Take the cells with a CR from `exact_rows`. `table` has some columns of `rows`.

    Arrow drops the LF of a CRLF that spans two of its blocks, even inside quotes.
    """
    columns = {
        name: table[name].to_pylist()
        for name in table.column_names
        if int(name) in rows.marked_indexes and may_contain(table[name], b"\r")
    }
    for index, row_number in enumerate(rows.row_numbers.tolist() if columns else ()):
        if names := [name for name, cells in columns.items() if b"\r" in (cells[index] or b"")]:
            row = next(row for number, row in exact_rows if number == row_number)
            for name in names:
                columns[name][index] = row[int(name)].encode("latin-1")
    for name, cells in columns.items():
        table = table.set_column(table.column_names.index(name), name, pa.array(cells, pa.binary()))
    return table


def describe_quoting_error(text: str, message: str) -> str:
    """Return `message`, unless the escapes in the malformed `text` are the likelier cause."""
    return _BACKSLASH_MESSAGE if '\\"' in text else message


def is_prose(cell: str, index: int, delimiter: str) -> bool:
    """Return whether a space follows each delimiter in the quoted `cell`, unlike in a row.

    After a delimiter and a space, the cell's own quote would not have opened a quoted cell.
    """
    return index > 0 and 0 < cell.count(delimiter) == cell.count(f"{delimiter} ")


@dataclass(frozen=True)
class _DecodingErrorFilter:
    """A `sys.unraisablehook`. Arrow prints a traceback for an invalid row that is not UTF-8."""

    previous_hook: Callable[[Any], object]

    def __call__(self, arguments: Any) -> None:
        is_in_handler = "_handle_invalid_row" in str(arguments.object)
        if not (is_in_handler and arguments.exc_type is UnicodeDecodeError):
            self.previous_hook(arguments)


class RowParser:
    """Parses every cell as bytes, so that Arrow infers no type and keeps leading zeros."""

    def __init__(
        self,
        path: Path,
        header: Header,
        number_indexes: Collection[int],
        keeps_null_rows: bool = False,
    ) -> None:
        """With `keeps_null_rows`, a row of too few or too many empty cells is an error too."""
        self._keeps_null_rows = keeps_null_rows
        self._path = path
        self._header = header
        self._number_indexes = number_indexes
        self._skipped_numbers: list[int] = []
        self._error: DataError | None = None
        self._names = [str(index) for index in range(len(header.names))]
        self._convert_options = arrow_csv.ConvertOptions(
            column_types=dict.fromkeys(self._names, pa.binary()),
            null_values=[""],
            strings_can_be_null=True,
        )

    def read_tables(self, batch_row_count: int) -> Iterator[ParsedRows]:
        """Column names are indexes in the header."""
        next_number = self._header.row_number + 1
        for blocks in self._group_blocks(batch_row_count):
            table = pa.Table.from_batches([block.rows for block in blocks])
            skipped = np.array(self._skipped_numbers[:], dtype=np.int64)
            numbers = np.arange(next_number, next_number + len(table) + len(skipped))
            numbers = numbers[~np.isin(numbers, skipped)][: len(table)]
            next_number = int(numbers[-1]) + 1
            del self._skipped_numbers[: np.count_nonzero(skipped < next_number)]
            marked_indexes = {index for block in blocks for index in block.marked_indexes}
            self._check_multiline_cells(rows := ParsedRows(table, numbers, marked_indexes))
            yield rows

    def _group_blocks(self, batch_row_count: int) -> Iterator[list[_Block]]:
        blocks: list[_Block] = []
        row_count = 0
        for block in self._parse_blocks():
            blocks.append(block)
            row_count += len(block.rows)
            if row_count >= batch_row_count or (row_count and len(blocks) >= 32):
                yield blocks
                blocks, row_count = [], 0
        if row_count:
            yield blocks

    def _parse_blocks(self) -> Iterator[_Block]:
        """Parse blocks of lines concurrently, until one is not a sequence of valid rows.

        The sequential parser then repeats the earlier rows, so that it alone reports errors.
        """
        parsed_count = 0
        for block in map_in_threads(self._parse_lines, self._split_lines()):
            if block is None:
                break
            parsed_count += len(block.rows)
            yield block
        else:
            return
        for rows in self._parse_sequentially():
            if len(rows) > parsed_count:
                yield _mark_columns(rows.slice(parsed_count))
            parsed_count = max(0, parsed_count - len(rows))

    def _split_lines(self) -> Iterator[tuple[bytes, int] | None]:
        """Yield texts of whole lines and a blank one, each with the number of lines to skip.

        A later text starts with a line feed, because Arrow would remove a byte order mark.
        """
        rest, skipped_count = b"", self._header.line_count
        with _open_bytes(self._path, self._header.file_signature) as file:
            while block := file.read(_BLOCK_BYTES):
                if not (end := block.rfind(b"\n") + 1):
                    yield None
                    return
                yield b"".join([rest, memoryview(block)[:end], b"\n"]), skipped_count
                rest, skipped_count = b"\n" + block[end:], 1
        if rest != b"\n":
            yield rest + b"\n\n", skipped_count

    def _parse_lines(self, lines: tuple[bytes, int] | None) -> _Block | None:
        """Return None if a row is invalid, or if the blank line at the end is inside quotes."""
        if lines is None:
            return None
        text, skipped_count = lines
        options = self._create_options(len(text) + 1, skipped_count, None)
        try:
            blocks = arrow_csv.read_csv(pa.BufferReader(text), *options).to_batches()
        except pa.ArrowInvalid:
            return None
        if len(blocks) != 1:
            return None
        if b'"' not in text:
            return _Block(blocks[0][:-1], set())
        is_closed = not any(column[-1].is_valid for column in blocks[0].columns)
        return _mark_columns(blocks[0][:-1]) if is_closed else None

    def _create_options(
        self,
        block_bytes: int,
        skipped_count: int,
        handle_invalid_row: Callable[[arrow_csv.InvalidRow], str] | None,
    ) -> tuple[arrow_csv.ReadOptions, arrow_csv.ParseOptions, arrow_csv.ConvertOptions]:
        read_options = arrow_csv.ReadOptions(
            # Arrow reports the number of an invalid row only without threads.
            use_threads=False,
            block_size=block_bytes,
            skip_rows=skipped_count,
            column_names=self._names,
        )
        parse_options = arrow_csv.ParseOptions(
            delimiter=self._header.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=handle_invalid_row,
        )
        return read_options, parse_options, self._convert_options

    def _parse_sequentially(self) -> Iterator[pa.RecordBatch]:
        options = self._create_options(
            _BLOCK_BYTES, self._header.line_count, self._handle_invalid_row
        )
        if not isinstance(sys.unraisablehook, _DecodingErrorFilter):
            sys.unraisablehook = _DecodingErrorFilter(sys.unraisablehook)
        try:
            source = _open_bytes(self._path, self._header.file_signature)
            with arrow_csv.open_csv(source, *options) as reader:
                yield from reader
        except pa.ArrowInvalid as error:
            cause = str(error).splitlines()[0][:120]
            if self._error is None and (match := _CELL_COUNT_ERROR.search(cause)):
                counts = len(self._names), int(match[2])
                self._handle_invalid_row(arrow_csv.InvalidRow(*counts, int(match[1]), cause))
            cause = "a row is longer than 2 MiB" if "straddl" in cause else cause
            raise self._error or DataError(
                f"{self._path}: invalid CSV ({cause}); "
                "close every quote, keep each row below 2 MiB and save the file as UTF-8"
            ) from None

    def _handle_invalid_row(self, row: arrow_csv.InvalidRow) -> str:
        row_number = row.number - self._header.line_count + self._header.row_number
        is_kept = self._keeps_null_rows and self._header.delimiter in row.text
        if not (is_kept or row.text.replace(self._header.delimiter, "").strip().strip("\x1a")):
            self._skipped_numbers.append(row_number)
            return "skip"
        name = self._header.names[min(row.actual_columns, row.expected_columns - 1)]
        message = (
            f"the row has {row.actual_columns} cells and the header has {row.expected_columns}; "
            "complete or remove the row, close every quote, and quote cells that contain "
            f"{self._header.delimiter!r}, with no space before the quote"
        )
        self._error = ColumnLocation(self._path, name, np.array([row_number])).create_error(
            0,
            describe_quoting_error(row.text, message),
        )
        return "error"

    def _check_multiline_cells(self, parsed: ParsedRows) -> None:
        """Two unescaped quotes in one column make one valid cell of all the rows between them."""
        table, row_numbers, marked_indexes = parsed
        for index in sorted(marked_indexes):
            if not may_contain(column := table.column(index), b"\r\n"):
                continue
            is_multiline = pc.match_substring_regex(column, "[\r\n]").fill_null(False)
            rows = np.flatnonzero(is_multiline.to_numpy())
            for row, cell in zip(rows.tolist(), column.take(rows).to_pylist(), strict=True):
                if self._is_run_of_rows(text := cell.decode(errors="replace"), index):
                    location = ColumnLocation(self._path, self._header.names[index], row_numbers)
                    message = describe_quoting_error(text, ENCLOSED_ROWS_MESSAGE)
                    raise location.create_error(row, message)

    def _is_run_of_rows(self, cell: str, index: int) -> bool:
        """Return whether the lines of a cell in column `index` complete its row and the next."""
        if is_prose(cell, index, self._header.delimiter):
            return False
        lines = re.split("[\r\n]+", cell)
        # A quote that is never closed also encloses the file's final line ending.
        if index and len(lines) > 2 and not lines[-1]:
            lines.pop()
        first, last = (lines[end].split(self._header.delimiter) for end in (0, -1))
        if len(first) != len(self._header.names) - index or len(last) != index + 1:
            return False
        cells = last[:-1] + first
        return all(is_number_text(cells[each].strip(' "')) for each in self._number_indexes)
