"""Streams the declared columns of a Parquet file, or of a directory of part files."""

from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from duotrain.data.features import ColumnLocation
from duotrain.data.readers.cells import CellBatch, find_columns, fold_name
from duotrain.data.readers.extension_types import (
    decode_extension,
    decode_intervals,
    find_encoded_durations,
    find_intervals,
)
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
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def read_parquet_cells(
    path: Path,
    names: Sequence[str],
    batch_row_count: int,
    signature: TableSignature | None,
    extension_names: Collection[str],
    *,
    numeric_names: Collection[str],
    fills_nulls: bool,
    reads_intervals: bool,
) -> Iterator[CellBatch]:
    """Yield batches whose row numbers start at 1 and continue from one part file to the next.

    In the columns `extension_names`, an extension type gives its values and not its storage.
    With `fills_nulls`, a directory `name=value` supplies the nulls of the stored column `name`.
    With `reads_intervals`, the intervals of Spark and DuckDB are durations and not their storage.
    """
    check_ancestors(path)
    next_number = 1
    part_paths = list_table_files(path)
    if signature is not None and len(signature) != len(part_paths):
        raise create_change_error(path)
    for part_index, part_path in enumerate(part_paths):
        partition = _parse_partition(part_path.relative_to(path))
        try:
            with open_data_file(part_path, signature, part_index) as source:
                for columns in _read_columns(
                    part_path,
                    source,
                    partition,
                    names,
                    extension_names,
                    batch_row_count,
                    numeric_names,
                    fills_nulls,
                    reads_intervals,
                ):
                    row_count = len(columns[0])
                    row_numbers = np.arange(next_number, next_number + row_count)
                    yield CellBatch(columns, row_numbers, part_index=part_index)
                    next_number += row_count
        except (OSError, pa.ArrowException) as error:
            raise create_read_error(part_path, error) from error


def _parse_partition(relative_path: Path) -> dict[str, pa.Scalar]:
    """Return the columns that Hive and Spark store only in directory names, as `name=value`."""
    pairs = (name.split("=", 1) for name in relative_path.parent.parts if "=" in name)
    return {
        unquote(name): pa.scalar(None if value == _NULL_PARTITION else unquote(value), pa.string())
        for name, value in pairs
    }


def _read_columns(
    path: Path,
    source: pa.NativeFile,
    partition: dict[str, pa.Scalar],
    names: Sequence[str],
    extension_names: Collection[str],
    batch_row_count: int,
    numeric_names: Collection[str],
    fills_nulls: bool,
    reads_intervals: bool,
) -> Iterator[list[pa.Array]]:
    with pq.ParquetFile(
        source,
        buffer_size=_COLUMN_BUFFER_BYTES,
        pre_buffer=False,
        page_checksum_verification=True,
        # In nanoseconds, Spark's timestamps overflow after the year 2262.
        coerce_int96_timestamp_unit="us",
    ) as file:
        check_single_file(path, source, file.metadata)
        header = file.schema_arrow.names
        constants = {name: value for name, value in partition.items() if name not in header}
        header += constants
        found_names = [header[index] for index in find_columns(path, header, names)]
        stored_names = [name for name in found_names if name not in constants]
        fields = {field.name: field for field in file.schema_arrow}
        decoded_names = {found_names[names.index(name)] for name in extension_names}
        duration_types = find_encoded_durations(file.metadata)
        interval_names = find_intervals(file.metadata) if reads_intervals else set()
        found_numeric_names = {found_names[names.index(name)] for name in numeric_names}
        directory_values = {fold_name(name): value for name, value in partition.items()}
        fill_values = {
            name: directory_values[fold_name(name)]
            for name in stored_names
            if fills_nulls and fold_name(name) in directory_values and has_null_cell(file, name)
        }

        def get_column(batch: pa.RecordBatch, name: str) -> pa.Array:
            if name in constants:
                return pa.repeat(constants[name], len(batch))
            column = batch.column(name)
            if name in decoded_names:
                is_category = name not in found_numeric_names
                if is_category and name in duration_types and pa.types.is_int64(column.type):
                    column = column.cast(duration_types[name])
                location = ColumnLocation(path, name, np.array([1]))
                if is_category and name in interval_names:
                    column = decode_intervals(column, location)
                column = decode_extension(
                    column, fields[name], location, name in found_numeric_names
                )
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
