"""Writes `predict`'s output as CSV or Parquet."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from duotrain.data.files import PARQUET_SUFFIXES
from duotrain.errors import ConfigError, DataError
from duotrain.output_file import open_output

# A spreadsheet evaluates such a cell even if it is quoted. A sign before only the characters of
# numbers, phone numbers and Base64 cannot call a function.
_FORMULA_PATTERN = r"^(\s*[=@]|\s*[+-][\w +/=.,-]*[^\w +/=.,-])"


def write_tables(path: Path, tables: Iterable[pa.Table]) -> int:
    """Replace `path` with all rows, in the first table's types, and return their count."""
    is_parquet = path.suffix.lower() in PARQUET_SUFFIXES
    if not is_parquet and path.suffix.lower() != ".csv":
        raise ConfigError(f"cannot write scores to {path}; end its name in .csv or .parquet")
    create_writer = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    row_count = 0
    with open_output(path) as file, contextlib.ExitStack() as stack:
        for table in tables:
            try:
                if not row_count:
                    schema = pa.schema([_get_output_field(field) for field in table.schema])
                    writer = stack.enter_context(create_writer(file, schema))
                converted = table.cast(schema)
                writer.write_table(converted if is_parquet else _escape_formulas(converted))
            except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
                remedy = "give it one type in all part files" if is_parquet else "write .parquet"
                raise DataError(
                    f"cannot write an ID column to {path} ({error}); {remedy}"
                ) from error
            row_count += len(table)
    return row_count


def _get_output_field(field: pa.Field) -> pa.Field:
    if pa.types.is_string_view(field.type):
        return field.with_type(pa.string())
    return field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field


def _escape_formulas(table: pa.Table) -> pa.Table:
    """Put an apostrophe before each text that a spreadsheet would run."""
    text_types = pa.string(), pa.large_string(), pa.binary(), pa.large_binary()
    columns = [
        pc.replace_substring_regex(column, _FORMULA_PATTERN, r"'\1")
        if column.type in text_types
        else column
        for column in table.columns
    ]
    return pa.table(columns, schema=table.schema)
