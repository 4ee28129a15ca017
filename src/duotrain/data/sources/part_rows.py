"""Locates a row of a table in its Parquet part files, for error messages."""

from pathlib import Path

import pyarrow.parquet as pq

from duotrain.data.sources.files import list_table_files


def describe_part_row(directory: Path, row_number: int) -> str:
    """Return the part file of a row of `directory`, and the row's number in that file."""
    for part_path in list_table_files(directory):
        row_count = pq.read_metadata(part_path).num_rows
        if row_number <= row_count:
            break
        row_number -= row_count
    return f"row {row_number} of {part_path.relative_to(directory)}"
