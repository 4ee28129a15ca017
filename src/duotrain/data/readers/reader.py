"""Streams a Parquet or CSV file as checked values. Silos import this only in a child process."""

import logging
import math
from collections.abc import Collection, Generator, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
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
from duotrain.data.profiling.notation_census import SAMPLE_SIZE, NotationCensus
from duotrain.data.profiling.profiler import CategoryCounter
from duotrain.data.readers.category_cells import CategoryDecoder, decode_key_texts
from duotrain.data.readers.cells import CellBatch, decode_numbers, fold_name, match_name
from duotrain.data.readers.csv_reader import read_csv_cells
from duotrain.data.readers.date_formats import DateFormat, get_options_path, read_date_formats
from duotrain.data.readers.ordered_map import open_generator_pool
from duotrain.data.readers.parquet_reader import read_parquet_cells
from duotrain.data.readers.split_hashes import Hashes, hash_keys
from duotrain.data.sources.copies import check_copied_parts
from duotrain.data.sources.files import (
    SUPPORTED_FORMS,
    TableSignature,
    create_change_error,
    create_read_error,
    get_file_signature,
    is_csv_file,
    is_parquet_table,
    list_table_files,
)
from duotrain.data.sources.manifests import check_manifests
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
    """Yield non-empty batches of one version of the table. `TableReader` describes the options."""
    signature = get_file_signature(path)
    check_copied_parts(path, parts := list_table_files(path))
    check_manifests(path, parts)
    reader = TableReader(
        job,
        path,
        TEXT_THREAD_COUNT,
        has_labels=has_labels,
        raw_names=raw_names,
        column_forms=column_forms,
    )
    for cells in reader.read_cells(signature):
        values = np.zeros((len(job.data.column_names), len(cells.row_numbers)))
        yield reader.decode_cells(cells, values)[0]
    if get_file_signature(path) != signature:  # A file can be rewritten while it is open.
        raise create_change_error(path)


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
        self._rules = job.get_rules()
        self._date_formats = read_date_formats(job, path, has_labels)
        self._decoders = _create_category_decoders(job, has_labels, column_forms)
        key_names = [job.data.split_key] if reads_split_key and job.data.split_key else []
        if not self._rules.reads_cells_strictly:
            key_names = [_match_name(name, names) for name in key_names]
        self._key_index = len(names) if key_names else None
        self._read_names = (*names, *key_names, *raw_names)
        self._raw_indexes = range(len(names) + len(key_names), len(self._read_names))
        self._is_text = is_csv_file(path)
        if not self._rules.reads_cells_strictly:
            self._report_ignored_formats()
        # Parsing text releases the GIL for long enough to gain from threads. Converting binary
        # columns does not: see journal/data-loading.md.
        has_threads = self._is_text and thread_count > 1
        self._pool = ThreadPoolExecutor(thread_count) if has_threads else None

    def read_cells(
        self, signature: TableSignature | None = None
    ) -> Generator[CellBatch, None, None]:
        """Yield non-empty batches. With a `signature`, each file that is opened must match it."""
        batches = _read_cells(self._job, self._path, self._read_names, signature, self._has_labels)
        header: Sequence[str] = ()
        for cells in _prefetch_cells(batches):
            if not len(cells.row_numbers):
                continue
            if cells.header != header:
                header, date_formats = cells.header, self._resolve_date_formats(cells)
                self._check_key_column(cells)
            yield replace(cells, header=(), date_formats=date_formats)
        if not header:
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
            with self._locate_column(cells, index) as location:
                if decoder := self._decoders.get(name):
                    options = counters[name] if counters else None, cells.date_formats.get(index)
                    values[index] = decoder.decode_column(column, location, mark, *options)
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

        raw_columns = [self._get_raw_column(cells, index) for index in self._raw_indexes]
        map_columns = self._pool.map if self._pool else map
        list(map_columns(decode_column, range(len(self._names))))
        return ValueBatch(values, cells.row_numbers, cells.part_index, raw_columns), raw_numbers

    def hash_split_keys(self, cells: CellBatch, census: NotationCensus) -> Hashes | None:
        """Return None unless the job has `data.split_key` and `reads_split_key` is set."""
        if (index := self._key_index) is None:
            return None
        column, mark = cells.columns[index], cells.decimal_mark
        # A warm start keeps its model's keys, because any correction changes the held-out rows.
        options = cells.date_formats.get(index), self._rules.reads_cells_strictly
        with self._locate_column(cells, index) as location:
            hashes = hash_keys(column, location, mark, *options)
            if self._rules.checks_tables_strictly:
                # A fixed stride would see only a few values of a periodic column.
                rows = np.sort(np.random.default_rng(0).permutation(len(column))[:SAMPLE_SIZE])
                location = replace(location, row_numbers=cells.row_numbers[rows])
                sample = decode_key_texts(column.take(rows), location, mark, *options)
                if self._rules.reads_cells_strictly:
                    census.add_cells(*sample, location)
                elif not pa.types.is_temporal(column.type):
                    census.add_inherited_keys(sample[0])
        return hashes

    @contextmanager
    def _locate_column(self, cells: CellBatch, index: int) -> Iterator[ColumnLocation]:
        location = ColumnLocation(self._path, self._read_names[index], cells.row_numbers)
        try:
            yield location
        except (pa.ArrowInvalid, pa.ArrowCapacityError, pa.ArrowNotImplementedError) as error:
            cause = " ".join(str(error).split())[:200]
            raise location.create_error(
                0, f"cannot convert the cells ({cause}); store one number or short text per cell"
            ) from None

    def _report_ignored_formats(self) -> None:
        for name in sorted(self._date_formats.keys() - set(self._read_names)):
            for index in match_name(self._names, name):
                logging.getLogger(__name__).warning(
                    "warning: %s: date_formats.%s is ignored, because a model from before 0.4.0 "
                    "applies only date_formats.%s; rename the key only if its training had that",
                    *(get_options_path(self._path), name, self._names[index]),
                )

    def _resolve_date_formats(self, cells: CellBatch) -> dict[int, DateFormat]:
        """Match each format's name to the file's header, like any other name of a column."""
        if not self._rules.reads_cells_strictly:
            formats = enumerate(map(self._date_formats.get, self._read_names))
            return {index: date_format for index, date_format in formats if date_format}
        job_names = [*self._job.data.column_names, self._job.data.split_key or ""]
        path, format_by_header_index = get_options_path(self._path), dict[int, DateFormat]()
        for name, date_format in self._date_formats.items():
            if not (indexes := match_name(cells.header, name)) and not match_name(job_names, name):
                raise DataError(
                    f"{path}: date_formats.{name} names no column of {self._path.name}; "
                    "correct the name, or remove the line"
                )
            for index in indexes:
                if format_by_header_index.setdefault(index, date_format) != date_format:
                    raise DataError(
                        f"{path}: column {cells.header[index]!r} has two date formats; keep one"
                    )
        formats = enumerate(map(format_by_header_index.get, cells.header_indexes))
        return {index: date_format for index, date_format in formats if date_format}

    def _check_key_column(self, cells: CellBatch) -> None:
        if self._key_index is None or not self._rules.checks_tables_strictly:
            return
        name = self._read_names[cells.header_indexes.index(cells.header_indexes[self._key_index])]
        for role, role_name in ("label", self._job.data.label), ("weight", self._job.data.weight):
            if name == role_name:
                raise DataError(
                    f"{self._path}: data.split_key names the {role} {name!r}, so the public "
                    "held-out count could show how many rows a class has; name an identifier"
                )

    def _get_raw_column(self, cells: CellBatch, index: int) -> pa.ChunkedArray:
        column = cells.columns[index]
        try:
            return column.cast(pa.string()) if self._is_text else column
        except pa.ArrowInvalid:
            raise DataError(
                f"{self._path}: column {self._read_names[index]!r} is not UTF-8; save it as UTF-8"
            ) from None


def _match_name(key: str, names: Sequence[str]) -> str:
    """Before setup version 7, a declared column took precedence over one with the exact name."""
    if key in names:
        return key
    return next((name for name in names if fold_name(name) == fold_name(key)), key)


def _create_category_decoders(
    job: Job, is_training: bool, column_forms: Collection[ColumnForm]
) -> Mapping[str, CategoryDecoder | LegacyDecoder]:
    rules, specs = job.get_rules(), job.data.categorical.items()
    if not rules.folds_categories:
        return {
            name: LegacyDecoder(LegacyEncoder(spec, rules), is_training) for name, spec in specs
        }
    is_strict = rules.reads_cells_strictly
    return {
        name: CategoryDecoder(spec, find_conflicts(column_forms, name, is_strict), is_strict)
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
    job: Job,
    path: Path,
    read_names: tuple[str, ...],
    signature: TableSignature | None,
    has_labels: bool,
) -> Iterator[CellBatch]:
    """`read_names` starts with the declared names, and the others may denote the same columns."""
    # BLAKE3 is fastest on lengths that are powers of two.
    batch_row_count = min(
        2 ** round(math.log2(_BATCH_VALUE_COUNT / len(set(read_names)))), _MAX_BATCH_ROW_COUNT
    )
    rules, names = job.get_rules(), job.data.column_names if has_labels else job.data.input_names
    number_names = set(names).difference(job.data.categorical)
    try:
        if is_parquet_table(path):
            yield from read_parquet_cells(
                path,
                names,
                batch_row_count,
                signature,
                extra_names=read_names[len(names) :],
                has_exact_extras=not has_labels,
                number_names=number_names if rules.reads_cells_strictly else job.data.numeric,
                rules=rules,
            )
        elif is_csv_file(path):
            yield from read_csv_cells(
                path,
                names,
                job.data.categorical,
                batch_row_count,
                signature,
                keeps_null_rows=not has_labels,  # A row of nulls is a valid row to score.
                is_strict=rules.reads_cells_strictly,
                extra_names=read_names[len(names) :],
                unread_number_names=job.data.column_names[len(names) :],
                verbatim_names=job.data.categorical if rules.hashes_stored_notation else (),
                quote_aware_columns=job.data.categorical if rules.normalizes_cell_forms else None,
            )
        else:
            raise DataError(f"{path}: unknown file type; save the table as {SUPPORTED_FORMS}")
    except (OSError, UnicodeError, pa.ArrowException) as error:
        raise create_read_error(path, error) from error
