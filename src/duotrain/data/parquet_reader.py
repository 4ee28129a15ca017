"""Streams the declared columns of a Parquet file."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from duotrain.data.cells import CellBatch, find_columns

# Without a buffer size, Arrow reads each column of a whole row group at once.
_COLUMN_BUFFER_BYTES = 2**16


def read_parquet_cells(
    path: Path, names: Sequence[str], batch_row_count: int
) -> Iterator[CellBatch]:
    """Yield batches whose row numbers start at 1."""
    with pq.ParquetFile(
        path, buffer_size=_COLUMN_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
    ) as file:
        header = file.schema_arrow.names
        stored_names = [header[index] for index in find_columns(path, header, names)]
        next_number = 1
        for batch in file.iter_batches(batch_row_count, columns=stored_names, use_threads=False):
            row_numbers = np.arange(next_number, next_number + len(batch), dtype=np.int64)
            yield CellBatch([batch.column(name) for name in stored_names], row_numbers)
            next_number += len(batch)
