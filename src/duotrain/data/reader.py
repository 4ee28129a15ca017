"""Streams a Parquet or CSV file as checked values. Silos import this only in a child process."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from duotrain.compatibility.categories import LegacyDecoder, LegacyEncoder
from duotrain.config.job import Job
from duotrain.data.category_cells import CategoryDecoder
from duotrain.data.cell_forms import ColumnForm, find_conflicts
from duotrain.data.cells import CellBatch, decode_numbers, fold_name
from duotrain.data.csv_reader import read_csv_cells
from duotrain.data.date_formats import read_date_formats
from duotrain.data.features import (
    ColumnLocation,
    ValueBatch,
    check_labels,
    transform_numbers,
    transform_row_weights,
)
from duotrain.data.files import (
    SUPPORTED_FORMS,
    TableSignature,
    create_read_error,
    is_csv_file,
    is_parquet_table,
)
from duotrain.data.holdout_selector import HoldoutSelector
from duotrain.data.parquet_reader import read_parquet_cells
from duotrain.data.profiler import TableProfiler
from duotrain.data.split_hashes import Hashes, check_key_dates, hash_keys
from duotrain.errors import DataError
from duotrain.ring.types import Floats

_BATCH_VALUE_COUNT = 2**21
_MAX_BATCH_ROW_COUNT = 2**16
_TEXT_THREAD_COUNT = 4


def read_values(
    job: Job,
    path: Path,
    *,
    has_labels: bool = True,
    profiler: TableProfiler | None = None,
    selector: HoldoutSelector | None = None,
    signature: TableSignature | None = None,
    raw_names: Sequence[str] = (),
    column_forms: Collection[ColumnForm] = (),
) -> Iterator[ValueBatch]:
    """Yield non-empty batches of checked values. Without `has_labels`, labels and weights are 0.

    With a `signature`, each file that is opened must match it. A `selector` receives every row.
    The columns `raw_names` are also returned as the file stores them. A cell that conflicts with
    `column_forms`, those of a model's training, is refused.
    """
    names = job.data.column_names if has_labels else job.data.input_names
    decoders = _create_category_decoders(job, path, profiler, has_labels, column_forms)
    key_name = _match_name(job.data.split_key, names) if selector and job.data.split_key else None
    key_date_format = read_date_formats(job, path).get(key_name) if key_name else None
    raw_names = [_match_name(name, names) for name in raw_names]
    read_names = tuple(dict.fromkeys([*names, *([key_name] if key_name else []), *raw_names]))
    raw_numbers: dict[str, Floats] = {}

    def hash_key_column(cells: CellBatch, name: str) -> Hashes:
        column = cells.columns[read_names.index(name)]
        location = ColumnLocation(path, name, cells.row_numbers)
        if not row_count and not key_date_format:
            check_key_dates(column, location)
        return hash_keys(column, location, cells.decimal_mark, key_date_format)

    def decode_column(cells: CellBatch, batch: ValueBatch, index: int) -> None:
        name, column = names[index], cells.columns[index]
        location = ColumnLocation(path, name, cells.row_numbers)
        if name in decoders:
            batch.values[index] = decoders[name].decode_column(column, location, cells.decimal_mark)
        elif name == job.data.label:
            labels = decode_numbers(column, cells.decimal_mark, location, is_label=True)
            batch.values[index] = labels + 0.0
            check_labels(job, batch.values[index], location)
        elif name == job.data.weight:
            weights = decode_numbers(column, cells.decimal_mark, location)
            batch.values[index] = transform_row_weights(job, weights, location)
        else:
            numbers = decode_numbers(column, cells.decimal_mark, location)
            batch.values[index] = transform_numbers(job, numbers, location)
            if name in job.data.log1p:
                raw_numbers[name] = numbers

    def get_raw_column(cells: CellBatch, name: str) -> pa.ChunkedArray:
        column = cells.columns[read_names.index(name)]
        try:
            return column.cast(pa.string()) if is_text else column
        except pa.ArrowInvalid:
            raise DataError(f"{path}: column {name!r} is not UTF-8; save it as UTF-8") from None

    # Parsing text releases the GIL for long enough to gain from threads. Converting binary
    # columns does not: see journal/data-loading.md.
    is_text = is_csv_file(path)
    row_count = 0
    with ThreadPoolExecutor(_TEXT_THREAD_COUNT) as pool:
        for cells in _prefetch_cells(
            _read_cells(job, path, read_names, signature, has_labels), pool
        ):
            if len(cells.row_numbers):
                values = np.zeros((len(job.data.column_names), len(cells.row_numbers)))
                raw_columns = [get_raw_column(cells, name) for name in raw_names]
                batch = ValueBatch(values, cells.row_numbers, cells.part_index, raw_columns)
                decode, indexes = partial(decode_column, cells, batch), range(len(names))
                list(pool.map(decode, indexes) if is_text else map(decode, indexes))
                if selector is not None:
                    inputs = dict(zip(job.data.input_names, values, strict=False)) | raw_numbers
                    key_hashes = hash_key_column(cells, key_name) if key_name else None
                    selector.add_rows(inputs, key_hashes)
                row_count += len(batch)
                yield batch
    if row_count == 0:
        raise DataError(f"{path}: the file has no rows; add at least one row or remove the file")


def _match_name(key: str, names: Sequence[str]) -> str:
    """Return `key`, spelled like the declared column that it denotes, if there is one."""
    if key in names:
        return key
    return next((name for name in names if fold_name(name) == fold_name(key)), key)


def _create_category_decoders(
    job: Job,
    path: Path,
    profiler: TableProfiler | None,
    is_training: bool,
    column_forms: Collection[ColumnForm],
) -> Mapping[str, CategoryDecoder | LegacyDecoder]:
    rules, specs = job.get_rules(), job.data.categorical.items()
    counters = {} if profiler is None else profiler.category_counters
    date_formats = read_date_formats(job, path)
    if not rules.folds_categories:
        return {
            name: LegacyDecoder(LegacyEncoder(spec, rules), counters.get(name), is_training)
            for name, spec in specs
        }
    return {
        name: CategoryDecoder(
            spec,
            date_formats.get(name),
            counters.get(name),
            is_training,
            find_conflicts(column_forms, name),
        )
        for name, spec in specs
    }


def _prefetch_cells(batches: Iterator[CellBatch], pool: ThreadPoolExecutor) -> Iterator[CellBatch]:
    """Read the next batch while the caller works on this one."""
    next_cells = pool.submit(next, batches, None)
    while (cells := next_cells.result()) is not None:
        next_cells = pool.submit(next, batches, None)
        yield cells


def _read_cells(
    job: Job, path: Path, names: tuple[str, ...], signature: TableSignature | None, has_labels: bool
) -> Iterator[CellBatch]:
    batch_row_count = min(_BATCH_VALUE_COUNT // len(names), _MAX_BATCH_ROW_COUNT)
    try:
        if is_parquet_table(path):
            extension_names = set(names if job.category_version > 2 else ())
            yield from read_parquet_cells(
                path,
                names,
                batch_row_count,
                signature,
                extension_names,
                numeric_names=job.data.numeric,
                fills_nulls=job.setup_version > 2,
                reads_intervals=job.get_rules().folds_categories,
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
                quote_aware_columns=job.data.categorical if job.category_version > 2 else None,
            )
        else:
            raise DataError(f"{path}: unknown file type; save the table as {SUPPORTED_FORMS}")
    except (OSError, UnicodeError, pa.ArrowException) as error:
        raise create_read_error(path, error) from error
