"""Streams the declared columns of a CSV file as spreadsheets and databases write it."""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from duotrain.data.cells import CellBatch, find_columns
from duotrain.data.features import ColumnLocation
from duotrain.errors import DataError
from duotrain.ring.types import Words

_DELIMITERS = ",;\t|"
_MAX_HEADER_ROW = 20
_SAMPLE_CHARACTERS = 2**20
_SAMPLE_ROW_COUNT = 1000
_BLOCK_BYTES = 2**21

_NUMBER_WITH_MARK = re.compile(r"[+-]?[0-9]*([.,])[0-9]+(?:[eE][+-]?[0-9]+)?")
_POSSIBLE_THOUSANDS = re.compile(r"[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}")


@dataclass(frozen=True, slots=True)
class _Header:
    delimiter: str
    names: list[str]
    row_number: int
    line_count: int


def read_csv_cells(
    path: Path, names: Sequence[str], categorical_names: Iterable[str], batch_row_count: int
) -> Iterator[CellBatch]:
    """Yield the non-empty rows below the header. Row numbers are those a spreadsheet shows."""
    with path.open(encoding="utf-8-sig", errors="replace") as file:
        sample = file.read(_SAMPLE_CHARACTERS)
    header = _find_header(path, sample, names)
    indexes = find_columns(path, header.names, names)
    number_columns = dict(zip(names, indexes, strict=True))
    for name in categorical_names:
        del number_columns[name]
    decimal_mark = _find_decimal_mark(path, sample, header, number_columns)
    if sum(1 for _ in islice(io.StringIO(sample), header.line_count + 1)) <= header.line_count:
        return
    for table, row_numbers in _RowParser(path, header).read_tables(batch_row_count):
        is_empty = _find_empty_rows(table)
        table = table.select(indexes)
        if is_empty.any():
            table, row_numbers = table.filter(~is_empty), row_numbers[~is_empty]
        yield CellBatch(table.columns, row_numbers, decimal_mark)


def _parse_sample(sample: str, delimiter: str) -> Iterator[tuple[list[str], int]]:
    """Yield each row with the number of lines up to its end, as far as the sample parses."""
    reader = csv.reader(io.StringIO(sample), delimiter=delimiter, skipinitialspace=True)
    try:
        for row in reader:
            yield row, reader.line_num
    except csv.Error:
        return


def _find_header(path: Path, sample: str, names: Sequence[str]) -> _Header:
    """Return the first row and delimiter that give the most declared names."""
    # In UTF-16, a NUL byte precedes or follows the first line ending.
    if "\0" in sample[: len(sample.partition("\n")[0]) + 2]:
        raise DataError(f"{path}: row 1 is not UTF-8 text; save the file as CSV in UTF-8")
    candidates = [
        _Header(delimiter, row, row_number, line_count)
        for delimiter in _DELIMITERS
        for row_number, (row, line_count) in enumerate(
            islice(_parse_sample(sample, delimiter), _MAX_HEADER_ROW), start=1
        )
    ]
    if not candidates:
        raise DataError(f"{path}: the file has no header row; put the column names in row 1")
    declared = {name.strip().lower() for name in names}
    return max(
        candidates,
        key=lambda header: len(declared & {name.strip().lower() for name in header.names}),
    )


def _find_decimal_mark(path: Path, sample: str, header: _Header, columns: dict[str, int]) -> str:
    """Return the mark of the first number whose mark cannot be a thousands separator."""
    rows = islice(_parse_sample(sample, header.delimiter), header.row_number, None)
    ambiguity = None
    for row_number, (row, _) in enumerate(islice(rows, _SAMPLE_ROW_COUNT), header.row_number + 1):
        for name, index in columns.items():
            text = row[index].strip() if index < len(row) else ""
            if match := _NUMBER_WITH_MARK.fullmatch(text):
                if not _POSSIBLE_THOUSANDS.fullmatch(text):
                    return match[1]
                ambiguity = ambiguity or ColumnLocation(
                    path, name, np.array([row_number])
                ).create_error(
                    0,
                    f"{match[1]!r} in {text!r} may be a decimal mark or a thousands separator; "
                    "save the file with commas between cells and decimal points",
                )
    # Locales that separate cells with semicolons also separate thousands with points.
    if ambiguity is not None and header.delimiter == ";":
        raise ambiguity
    return "."


def _find_empty_rows(table: pa.Table) -> np.typing.NDArray[np.bool_]:
    is_empty = np.ones(len(table), dtype=np.bool_)
    for column in table.columns:
        trimmed = pc.ascii_trim_whitespace(pc.cast(column, pa.string(), safe=False))
        is_empty &= pc.binary_length(trimmed).fill_null(0).to_numpy() == 0
        if not is_empty.any():
            break
    return is_empty


class _RowParser:
    """Parses every cell as bytes, so that Arrow infers no type and keeps leading zeros."""

    def __init__(self, path: Path, header: _Header) -> None:
        self._path = path
        self._header = header
        self._skipped_numbers: list[int] = []
        self._error: DataError | None = None

    def read_tables(self, batch_row_count: int) -> Iterator[tuple[pa.Table, Words]]:
        next_number = self._header.row_number + 1
        table = None
        for table in self._read_blocks(batch_row_count):
            skipped = np.array(self._skipped_numbers[:], dtype=np.int64)
            numbers = np.arange(next_number, next_number + len(table) + len(skipped))
            numbers = numbers[~np.isin(numbers, skipped)][: len(table)]
            next_number = int(numbers[-1]) + 1
            del self._skipped_numbers[: np.count_nonzero(skipped < next_number)]
            yield table, numbers
        if table is not None:
            self._check_last_cell(table.columns[-1][-1].as_py() or b"", next_number - 1)

    def _read_blocks(self, batch_row_count: int) -> Iterator[pa.Table]:
        names = [str(index) for index in range(len(self._header.names))]
        read_options = arrow_csv.ReadOptions(
            # Arrow reports the number of an invalid row only without threads.
            use_threads=False,
            block_size=_BLOCK_BYTES,
            skip_rows=self._header.line_count,
            column_names=names,
        )
        parse_options = arrow_csv.ParseOptions(
            delimiter=self._header.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=self._handle_invalid_row,
        )
        convert_options = arrow_csv.ConvertOptions(
            column_types=dict.fromkeys(names, pa.binary()),
            null_values=[""],
            strings_can_be_null=True,
        )
        blocks: list[pa.RecordBatch] = []
        row_count = 0
        try:
            with arrow_csv.open_csv(
                self._path, read_options, parse_options, convert_options
            ) as reader:
                for block in reader:
                    blocks.append(block)
                    row_count += len(block)
                    if row_count >= batch_row_count or (row_count and len(blocks) >= 32):
                        yield pa.Table.from_batches(blocks)
                        blocks, row_count = [], 0
        except pa.ArrowInvalid as error:
            raise self._error or DataError(
                f"{self._path}: invalid CSV ({str(error).splitlines()[0][:120]}); "
                "close every quote, keep each row below 2 MiB and save the file as UTF-8"
            ) from None
        if row_count:
            yield pa.Table.from_batches(blocks)

    def _handle_invalid_row(self, row: arrow_csv.InvalidRow) -> str:
        row_number = row.number - self._header.line_count + self._header.row_number
        if not row.text.replace(self._header.delimiter, "").strip().strip("\x1a"):
            self._skipped_numbers.append(row_number)
            return "skip"
        name = self._header.names[min(row.actual_columns, row.expected_columns - 1)]
        self._error = ColumnLocation(self._path, name, np.array([row_number])).create_error(
            0,
            f"the row has {row.actual_columns} cells and the header has {row.expected_columns}; "
            f"complete or remove the row, and quote cells that contain {self._header.delimiter!r}",
        )
        return "error"

    def _check_last_cell(self, cell: bytes, row_number: int) -> None:
        """Arrow accepts a quote that is never closed, and reads all later rows into that cell."""
        if b"\n" not in cell and b"\r" not in cell:
            return
        with self._path.open("rb") as file:
            file.seek(max(0, self._path.stat().st_size - len(cell)))
            tail = file.read()
        if tail == cell or not tail.rstrip().endswith(b'"'):
            location = ColumnLocation(self._path, self._header.names[-1], np.array([row_number]))
            raise location.create_error(0, "the cell's opening quote is never closed; close it")
