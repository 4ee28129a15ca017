"""A table's column of existing scores, which no digest of a run covers, as a cache file.

The file holds one float64 per row, with NaN for null, and then a keyed checksum of them.
Run as a module, this serves one _ColumnRequest from stdin.
"""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.config.job import DataSpec, Job, LinearSpec, ModelSpec, TrainingSpec
from duotrain.data.preparation.cache import (
    compute_cache_key,
    get_cache_path,
    lock_cache_file,
    replace_cache_file,
)
from duotrain.data.preparation.child_process import run_in_child, serve_request
from duotrain.data.preparation.s3_copies import check_copy
from duotrain.data.sources.files import TableSignature
from duotrain.errors import StorageError
from duotrain.ring.types import Floats

_CHECKSUM_BYTES = 32


class ScoreColumn(NamedTuple):
    """`values` maps the cache file, so it outlasts any change to that file or the data file."""

    values: Floats
    digest: bytes


class _ColumnRequest(msgspec.Struct, frozen=True):
    job: Job
    data_path: str
    file_signature: TableSignature
    cache_path: str
    cache_key: bytes


def load_score_column(
    job: Job,
    column_name: str,
    path: Path,
    signature: TableSignature,
    cache_directory: Path,
    isolate: bool,
) -> ScoreColumn:
    """Raise DataError unless the files have `signature` and a column of numbers with that name."""
    column_job = Job(
        data=DataSpec(job.data.label, (column_name,)),
        model=ModelSpec(server=(LinearSpec(1),), loss=job.model.loss),
        training=TrainingSpec(batch_size=1, steps=1),
    )
    cache_path = get_cache_path(path, cache_directory, "scores")
    key = compute_cache_key(signature, column_name, job.data.label)
    request = _ColumnRequest(column_job, str(path), signature, str(cache_path), key)
    with lock_cache_file(cache_path):
        if column := _map_column(cache_path, key):
            return column
        if isolate:
            run_in_child(__name__, request, str(path))
        else:
            _write_column(request)
        if column := _map_column(cache_path, key):
            return column
    raise StorageError(f"{cache_path}: the file is damaged right after writing; check the disk")


def _map_column(cache_path: Path, key: bytes) -> ScoreColumn | None:
    with suppress(OSError, ValueError):
        content = np.memmap(cache_path, np.uint8, mode="r")
        values, checksum = content[:-_CHECKSUM_BYTES], content[-_CHECKSUM_BYTES:]
        digest = blake3(values.data).digest()
        if checksum.tobytes() == blake3(digest, key=key).digest():
            return ScoreColumn(np.frombuffer(values.data, np.float64), digest)
    return None


def _write_column(request: _ColumnRequest) -> None:
    from duotrain.data.readers.reader import TEXT_THREAD_COUNT, TableReader

    check_copy(Path(request.data_path))
    reader, hasher = TableReader(request.job, Path(request.data_path), TEXT_THREAD_COUNT), blake3()
    with replace_cache_file(Path(request.cache_path)) as file:
        for cells in reader.read_cells(request.file_signature):
            values = np.zeros((len(request.job.data.column_names), len(cells.row_numbers)))
            reader.decode_cells(cells, values)
            hasher.update(content := values[0].tobytes())
            file.write(content)
        file.write(blake3(hasher.digest(), key=request.cache_key).digest())


if __name__ == "__main__":
    serve_request(_ColumnRequest, _write_column)
