"""Streams the declared columns of a Parquet file, or of a directory of part files."""

from collections.abc import Collection, Iterator, Sequence
from functools import cache, partial
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from duotrain.config.run_rules import RunRules
from duotrain.data.readers.cells import CellBatch, find_columns, fold_name
from duotrain.data.readers.extension_types import StoredTypes
from duotrain.data.readers.parquet_checks import (
    check_single_file,
    has_null_cell,
    merge_partition_value,
)
from duotrain.data.sources.file_opening import open_data_file
from duotrain.data.sources.files import (
    TableSignature,
    create_change_error,
    create_read_error,
    list_table_files,
)
from duotrain.data.sources.table_logs import check_ancestors
from duotrain.errors import DataError

# Without a buffer size, Arrow reads each column of a whole row group at once.
_COLUMN_BUFFER_BYTES = 2**16
_NULL_PARTITION, _FLINK_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__"


def read_parquet_cells(
    path: Path,
    names: Sequence[str],
    batch_row_count: int,
    signature: TableSignature | None,
    *,
    extra_names: Sequence[str],
    has_exact_extras: bool,
    number_names: Collection[str],
    rules: RunRules,
) -> Iterator[CellBatch]:
    """Yield batches whose row numbers start at 1 and continue from one part file to the next.

    The columns are those of `find_columns`. With `has_exact_extras`, the INT96 timestamps of
    `extra_names` keep their nanoseconds under any `rules`. `StoredTypes` describes `number_names`.
    """
    check_ancestors(path)
    next_number = 1
    part_paths = list_table_files(path)
    if signature is not None and len(signature) != len(part_paths):
        raise create_change_error(path)
    has_nanoseconds = cache(partial(_has_nanoseconds, part_paths, signature, batch_row_count))
    for part_index, part_path in enumerate(part_paths):
        partition = _parse_partition(part_path.relative_to(path), rules)
        try:
            with (
                open_data_file(part_path, signature, part_index) as source,
                _open_parquet_file(source, "ns" if rules.hashes_stored_notation else "us") as file,
            ):
                check_single_file(part_path, source, file.metadata)
                header = file.schema_arrow.names
                header += [name for name in partition if name not in header]
                indexes = find_columns(part_path, header, names, extra_names)
                found_names = [header[index] for index in indexes]
                found_numbers = {found_names[names.index(name)] for name in number_names}
                stored_types = StoredTypes(part_path, file, found_numbers, rules)
                int96_names = _list_int96_names(file)
                exact_times = {
                    index: _RowBuffer(_iterate_times(source, name, batch_row_count, "ns"))
                    for index, name in enumerate(found_names)
                    if name in int96_names
                    if rules.reads_cells_strictly or (has_exact_extras and index >= len(names))
                    if has_nanoseconds(name)
                }
                for columns in _read_columns(
                    part_path, file, partition, found_names, batch_row_count, stored_types, rules
                ):
                    row_count = len(columns[0])
                    for index, times in exact_times.items():
                        columns[index] = times.read_rows(row_count)
                    row_numbers = np.arange(next_number, next_number + row_count)
                    yield CellBatch(columns, row_numbers, ".", part_index, header, indexes)
                    next_number += row_count
        except (OSError, pa.ArrowException) as error:
            raise create_read_error(part_path, error) from error


class _RowBuffer:
    """Gives a separately read column the batch sizes of the other columns.

    Arrow ends a batch at each row group only if one of its columns is a dictionary.
    """

    def __init__(self, arrays: Iterator[pa.Array]) -> None:
        self._arrays, self._rows = arrays, pa.nulls(0)

    def read_rows(self, row_count: int) -> pa.Array:
        while len(self._rows) < row_count:
            array = next(self._arrays)  # Its type can have a time zone.
            self._rows = pa.concat_arrays([self._rows.cast(array.type), array])
        rows, self._rows = self._rows[:row_count], self._rows[row_count:]
        return rows


def _open_parquet_file(source: pa.NativeFile, int96_unit: str) -> pq.ParquetFile:
    return pq.ParquetFile(
        source,
        buffer_size=_COLUMN_BUFFER_BYTES,
        pre_buffer=False,
        page_checksum_verification=True,
        coerce_int96_timestamp_unit=int96_unit,
    )


def _iterate_times(
    source: pa.NativeFile, name: str, batch_row_count: int, unit: str
) -> Iterator[pa.Array]:
    batches = _open_parquet_file(source, unit).iter_batches(batch_row_count, columns=[name])
    return (batch.column(0) for batch in batches)


def _list_int96_names(file: pq.ParquetFile) -> set[str]:
    return {each.path for each in file.schema if each.physical_type == "INT96"}


def _has_nanoseconds(
    part_paths: Sequence[Path], signature: TableSignature | None, batch_row_count: int, name: str
) -> bool:
    """Return whether microseconds would lose digits of an INT96 column in any part.

    In nanoseconds, Spark's timestamps overflow after the year 2262.
    """
    has_overflow = has_nanoseconds = False
    for part_index, part_path in enumerate(part_paths):
        try:
            with open_data_file(part_path, signature, part_index) as source:
                if name not in _list_int96_names(_open_parquet_file(source, "us")):
                    continue
                pair = (
                    _iterate_times(source, name, batch_row_count, unit) for unit in ("ns", "us")
                )
                for arrays in zip(*pair, strict=True):
                    exact, coarse = (a.cast(pa.int64()).fill_null(0).to_numpy() for a in arrays)
                    is_valid = exact // 1000 == coarse
                    has_overflow |= not is_valid.all()
                    has_nanoseconds |= bool((exact[is_valid] % 1000).any())
        except (OSError, pa.ArrowException) as error:
            raise create_read_error(part_path, error) from error
    if has_overflow and has_nanoseconds:
        raise pa.ArrowInvalid(f"column {name!r} has nanoseconds and years beyond 1678 to 2262")
    return has_nanoseconds


def _parse_partition(relative_path: Path, rules: RunRules) -> dict[str, pa.Scalar]:
    """Return the columns that Hive and Spark store only in directory names, as `name=value`."""
    pairs = (name.split("=", 1) for name in relative_path.parent.parts if "=" in name)
    null_values = [_NULL_PARTITION, *[_FLINK_NULL_PARTITION] * rules.reads_cells_strictly]
    return {
        unquote(name): pa.scalar(None if value in null_values else unquote(value), pa.string())
        for name, value in pairs
    }


def _read_columns(
    path: Path,
    file: pq.ParquetFile,
    partition: dict[str, pa.Scalar],
    found_names: Sequence[str],
    batch_row_count: int,
    stored_types: StoredTypes,
    rules: RunRules,
) -> Iterator[list[pa.Array]]:
    header = set(file.schema_arrow.names)
    stored_names = [name for name in dict.fromkeys(found_names) if name in header]
    directory_values = {fold_name(name): value for name, value in partition.items()}
    fill_values = {
        name: directory_values[fold_name(name)]
        for name in stored_names
        if rules.fills_partition_nulls
        and fold_name(name) in directory_values
        and has_null_cell(file, name)
    }

    def get_column(batch: pa.RecordBatch, name: str) -> pa.Array:
        if name not in header:
            return pa.repeat(partition[name], len(batch))
        column = stored_types.convert_column(name, batch.column(name))
        if (value := fill_values.get(name)) is not None:
            return merge_partition_value(path, name, column, value)
        return column

    row_count = 0
    for batch in file.iter_batches(batch_row_count, columns=stored_names):
        row_count += len(batch)
        yield [get_column(batch, name) for name in found_names]
    # Some writers leave the file's count at 0, so a larger `row_count` is no damage.
    if row_count < file.metadata.num_rows:
        raise DataError(
            f"{path}: the file declares {file.metadata.num_rows:,} rows, but {row_count:,} "
            "could be read; it is damaged, so copy or export it again"
        )
