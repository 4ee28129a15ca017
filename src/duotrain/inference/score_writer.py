"""Writes `predict`'s output as CSV or Parquet."""

import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import IO

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from duotrain.data.readers.cells import format_uuids
from duotrain.data.sources.files import PARQUET_SUFFIXES
from duotrain.errors import ConfigError, DataError
from duotrain.storage.output_file import open_output

# A spreadsheet evaluates such a cell even if it is quoted. A sign before only the characters of
# numbers, phone numbers and Base64 cannot call a function.
_FORMULA_PATTERN = r"^(\s*[=@]|\s*[+-][\w +/=.,-]*[^\w +/=.,-])"
_BINARY_TYPE_TESTS = pa.types.is_binary, pa.types.is_large_binary, pa.types.is_fixed_size_binary

_WriteTable = Callable[[pa.Table], None]


def write_tables(path: Path, tables: Iterable[pa.Table], id_names: Collection[str]) -> int:
    """Replace `path` with all rows, and return their count. Part files' types may differ."""
    is_parquet = path.suffix.lower() in PARQUET_SUFFIXES
    if not is_parquet and path.suffix.lower() != ".csv":
        raise ConfigError(f"cannot write scores to {path}; end its name in .csv or .parquet")
    open_writer, row_count = _open_parquet if is_parquet else partial(_open_csv, id_names), 0
    with open_output(path) as file, contextlib.ExitStack() as stack:
        for table in tables:
            try:
                schema = pa.schema([_get_output_field(field) for field in table.schema])
                if not row_count:
                    write_table = stack.enter_context(open_writer(file, schema))
                write_table(table.cast(schema))
            except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
                remedy = "give it one type in all part files" if is_parquet else "write .parquet"
                raise DataError(
                    f"cannot write an ID column to {path} ({error}); {remedy}"
                ) from error
            row_count += len(table)
    return row_count


@contextlib.contextmanager
def _open_parquet(file: IO[bytes], schema: pa.Schema) -> Iterator[_WriteTable]:
    def write_table(table: pa.Table) -> None:
        for source, target in zip(table.schema.types, schema.types, strict=True):
            if not _is_exact_cast(source, target):
                raise pa.ArrowTypeError(f"it has the types {target} and {source}")
        writer.write_table(table.cast(schema))

    with pyarrow.parquet.ParquetWriter(file, schema) as writer:
        yield write_table


def _is_exact_cast(source: pa.DataType, target: pa.DataType) -> bool:
    """Arrow's other casts accept "007" as 7, and round a float64 to float32."""
    both_types = {source, target}
    return (
        source in (target, pa.null())
        or all(map(pa.types.is_integer, both_types))
        or both_types == {pa.string(), pa.large_string()}
    )


@contextlib.contextmanager
def _open_csv(
    id_names: Collection[str], file: IO[bytes], schema: pa.Schema
) -> Iterator[_WriteTable]:
    def write_table(table: pa.Table) -> None:
        columns = [
            _format_column(column) if name in id_names else column
            for name, column in zip(table.column_names, table.columns, strict=True)
        ]
        formatted = pa.table(columns, table.column_names)
        pyarrow.csv.write_csv(formatted, file, pyarrow.csv.WriteOptions(include_header=False))

    pyarrow.csv.write_csv(pa.table({name: pa.nulls(0) for name in schema.names}), file)
    yield write_table


def _get_output_field(field: pa.Field) -> pa.Field:
    return field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field


def _format_column(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Put an apostrophe before each formula, and write whole numbers without an exponent."""
    if pa.types.is_floating(column.type):  # pandas stores an integer column with nulls as floats.
        return _format_floats(column)
    if isinstance(column.type, pa.UuidType):
        return format_uuids(column)
    if isinstance(column.type, pa.BaseExtensionType):
        column = column.cast(column.type.storage_type)
    if pa.types.is_temporal(column.type):
        texts = column.cast(pa.string())
        if pc.any(pc.starts_with(texts, "<value out of range")).as_py():
            raise pa.ArrowInvalid("it has a time out of range")
    if any(has_type(column.type) for has_type in _BINARY_TYPE_TESTS):
        column = column.cast(pa.large_string())
    if column.type in (pa.string(), pa.large_string()):
        return pc.replace_substring_regex(column, _FORMULA_PATTERN, r"'\1")
    return column


def _format_floats(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Give each cell a notation that depends on no other cell. NaN is null."""
    numbers = column.cast(pa.float64())
    is_integer = pc.and_(pc.equal(pc.floor(numbers), numbers), pc.less(pc.abs(numbers), 2.0**63))
    integers = pc.if_else(is_integer, numbers, None).cast(pa.int64())
    if integers.null_count == column.null_count:
        return integers
    # A float32 has a shorter text than the equal float64.
    fractions = pc.if_else(pc.is_nan(numbers), None, column)
    if integers.null_count == len(column):
        return fractions
    return pc.coalesce(integers.cast(pa.string()), fractions.cast(pa.string()))
