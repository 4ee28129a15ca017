"""Streams a Parquet or CSV file as checked values. Silos import this only in a child process."""

import math
from collections.abc import Collection, Generator, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

from duotrain.compatibility.categories import LegacyDecoder, LegacyEncoder
from duotrain.config.job import Job
from duotrain.data.cell_forms import ColumnForm, find_conflicts
from duotrain.data.features import (
    ColumnLocation,
    ValueBatch,
    check_labels,
    transform_numbers,
    transform_row_weights,
)
from duotrain.data.profiling.profiler import CategoryCounter
from duotrain.data.readers.category_cells import CategoryDecoder
from duotrain.data.readers.cells import CellBatch, decode_numbers, fold_name
from duotrain.data.readers.csv_reader import read_csv_cells
from duotrain.data.readers.date_formats import read_date_formats
from duotrain.data.readers.ordered_map import open_generator_pool
from duotrain.data.readers.parquet_reader import read_parquet_cells
from duotrain.data.readers.split_hashes import Hashes, check_key_dates, hash_keys
from duotrain.data.sources.files import (
    SUPPORTED_FORMS,
    TableSignature,
    create_read_error,
    is_csv_file,
    is_parquet_table,
)
from duotrain.errors import DataError
from duotrain.ring.types import Floats

_BATCH_VALUE_COUNT = 2**20
_MAX_BATCH_ROW_COUNT = 2**16
TEXT_THREAD_COUNT = 4


def read_values(
    job: Job,
    path: Path,
    *,
    has_labels: bool = True,
    raw_names: Sequence[str] = (),
    column_forms: Collection[ColumnForm] = (),
) -> Iterator[ValueBatch]:
    """Yield non-empty batches of checked values. `TableReader` describes the options."""
    reader = TableReader(
        job,
        path,
        TEXT_THREAD_COUNT,
        has_labels=has_labels,
        raw_names=raw_names,
        column_forms=column_forms,
    )
    for cells in reader.read_cells():
        values = np.zeros((len(job.data.column_names), len(cells.row_numbers)))
        yield reader.decode_cells(cells, values)[0]


class TableReader:
    """Reads batches in order. Decoding one depends on no other, so any process can do it.

    Without `has_labels`, labels and weights are not read. The columns `raw_names` are also returned
    as the file stores them. `thread_count` threads decode the columns of a CSV file. A cell that
    conflicts with `column_forms`, those of a model's training, is refused.
    """

    def __init__(
        self,
        job: Job,
        path: Path,
        thread_count: int,
        *,
        has_labels: bool = True,
        reads_split_key: bool = False,
        raw_names: Sequence[str] = (),
        column_forms: Collection[ColumnForm] = (),
    ) -> None:
        self._job, self._path, self._has_labels = job, path, has_labels
        self._names = names = job.data.column_names if has_labels else job.data.input_names
        self._date_formats = read_date_formats(job, path)
        self._decoders = _create_category_decoders(
            job, self._date_formats, has_labels, column_forms
        )
        key = job.data.split_key if reads_split_key else None
        self._key_name = _match_name(key, names) if key else None
        self._raw_names = [_match_name(name, names) for name in raw_names]
        key_names = [self._key_name] if self._key_name else []
        self._read_names = tuple(dict.fromkeys([*names, *key_names, *self._raw_names]))
        self._is_text = is_csv_file(path)
        # Parsing text releases the GIL for long enough to gain from threads. Converting binary
        # columns does not: see journal/data-loading.md.
        has_threads = self._is_text and thread_count > 1
        self._pool = ThreadPoolExecutor(thread_count) if has_threads else None

    def read_cells(
        self, signature: TableSignature | None = None
    ) -> Generator[CellBatch, None, None]:
        """Yield non-empty batches. With a `signature`, each file that is opened must match it."""
        batches = _read_cells(self._job, self._path, self._read_names, signature, self._has_labels)
        is_first = True
        for cells in _prefetch_cells(batches):
            if len(cells.row_numbers):
                yield replace(cells, is_first=is_first)
                is_first = False
        if is_first:
            raise DataError(
                f"{self._path}: the file has no rows; add at least one row or remove the file"
            )

    def decode_cells(
        self,
        cells: CellBatch,
        values: Floats,
        counters: Mapping[str, CategoryCounter] | None = None,
    ) -> tuple[ValueBatch, dict[str, Floats]]:
        """Fill `values`. Return their batch, and the columns of `data.log1p` before log1p."""
        job, raw_numbers = self._job, {}

        def decode_column(index: int) -> None:
            name, column, mark = self._names[index], cells.columns[index], cells.decimal_mark
            location = ColumnLocation(self._path, name, cells.row_numbers)
            if decoder := self._decoders.get(name):
                counter = counters[name] if counters else None
                values[index] = decoder.decode_column(column, location, mark, counter)
            elif name == job.data.label:
                values[index] = decode_numbers(column, mark, location, is_label=True) + 0.0
                check_labels(job, values[index], location)
            elif name == job.data.weight:
                weights = decode_numbers(column, mark, location)
                values[index] = transform_row_weights(job, weights, location)
            else:
                numbers = decode_numbers(column, mark, location)
                transform_numbers(job, numbers, location, values[index])
                if name in job.data.log1p:
                    raw_numbers[name] = numbers

        raw_columns = [self._get_raw_column(cells, name) for name in self._raw_names]
        map_columns = self._pool.map if self._pool else map
        list(map_columns(decode_column, range(len(self._names))))
        return ValueBatch(values, cells.row_numbers, cells.part_index, raw_columns), raw_numbers

    def hash_split_keys(self, cells: CellBatch) -> Hashes | None:
        """Return None unless the job has `data.split_key` and `reads_split_key` is set."""
        if (name := self._key_name) is None:
            return None
        column, date_format = (
            cells.columns[self._read_names.index(name)],
            self._date_formats.get(name),
        )
        location = ColumnLocation(self._path, name, cells.row_numbers)
        if cells.is_first and not date_format:
            check_key_dates(column, location)
        return hash_keys(column, location, cells.decimal_mark, date_format)

    def _get_raw_column(self, cells: CellBatch, name: str) -> pa.ChunkedArray:
        column = cells.columns[self._read_names.index(name)]
        try:
            return column.cast(pa.string()) if self._is_text else column
        except pa.ArrowInvalid:
            raise DataError(
                f"{self._path}: column {name!r} is not UTF-8; save it as UTF-8"
            ) from None


def _match_name(key: str, names: Sequence[str]) -> str:
    """Return `key`, spelled like the declared column that it denotes, if there is one."""
    if key in names:
        return key
    return next((name for name in names if fold_name(name) == fold_name(key)), key)


def _create_category_decoders(
    job: Job,
    date_formats: Mapping[str, str],
    is_training: bool,
    column_forms: Collection[ColumnForm],
) -> Mapping[str, CategoryDecoder | LegacyDecoder]:
    rules, specs = job.get_rules(), job.data.categorical.items()
    if not rules.folds_categories:
        return {
            name: LegacyDecoder(LegacyEncoder(spec, rules), is_training) for name, spec in specs
        }
    return {
        name: CategoryDecoder(spec, date_formats.get(name), find_conflicts(column_forms, name))
        for name, spec in specs
    }


def _prefetch_cells(batches: Iterator[CellBatch]) -> Iterator[CellBatch]:
    """Read the next batch while the caller works on this one."""
    with open_generator_pool(1) as pool:
        next_cells = pool.submit(next, batches, None)
        while (cells := next_cells.result()) is not None:
            next_cells = pool.submit(next, batches, None)
            yield cells


def _read_cells(
    job: Job, path: Path, names: tuple[str, ...], signature: TableSignature | None, has_labels: bool
) -> Iterator[CellBatch]:
    # BLAKE3 is fastest on lengths that are powers of two.
    batch_row_count = min(
        2 ** round(math.log2(_BATCH_VALUE_COUNT / len(names))), _MAX_BATCH_ROW_COUNT
    )
    rules = job.get_rules()
    try:
        if is_parquet_table(path):
            extension_names = set(names if rules.normalizes_cell_forms else ())
            yield from read_parquet_cells(
                path,
                names,
                batch_row_count,
                signature,
                extension_names,
                numeric_names=job.data.numeric,
                fills_nulls=rules.fills_partition_nulls,
                reads_intervals=rules.folds_categories,
            )
        elif is_csv_file(path):
            target_names = [job.data.label, job.data.weight] if has_labels else []
            yield from read_csv_cells(
                path,
                names,
                set(names).difference(job.data.numeric, target_names),
                batch_row_count,
                signature,
                keeps_null_rows=not has_labels,  # A row of nulls is a valid row to score.
                quote_aware_columns=job.data.categorical if rules.normalizes_cell_forms else None,
            )
        else:
            raise DataError(f"{path}: unknown file type; save the table as {SUPPORTED_FORMS}")
    except (OSError, UnicodeError, pa.ArrowException) as error:
        raise create_read_error(path, error) from error
