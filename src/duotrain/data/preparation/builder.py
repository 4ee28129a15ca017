"""Builds a table's cache files. Run as a module, it serves one BuildRequest from stdin."""

import os
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa

from duotrain.data.features import prepare_rows
from duotrain.data.preparation.build_request import BuildRequest
from duotrain.data.preparation.cache import RowFormat, Scan, replace_cache_file, write_scan
from duotrain.data.preparation.child_process import serve_request
from duotrain.data.preparation.scanner import TableScanner
from duotrain.data.readers.batch_pool import map_batches
from duotrain.data.readers.cells import CellBatch
from duotrain.data.readers.content_hash import ContentHasher
from duotrain.data.readers.forked_process import ProcessEndedError
from duotrain.data.readers.reader import TEXT_THREAD_COUNT, TableReader
from duotrain.data.sources.files import (
    create_change_error,
    get_file_signature,
    get_table_size,
    list_table_files,
)
from duotrain.data.statistics import Statistics
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.types import Floats, Words
from duotrain.system.resources import get_core_count, read_memory_limits

# A table with at most this many values is prepared from its scan, in the silo's own memory.
SMALL_TABLE_VALUE_COUNT = 2**18
# Transposing this many values at a time stays in the processor's cache.
_SLICE_VALUE_COUNT = 2**17
_FILE_BYTES_PER_PROCESS = 2**25
# A process and its batch take up to half of this.
_MEMORY_BYTES_PER_PROCESS = 2**27
# More are no faster, and would take a silo above 1 GB.
_MAX_PROCESS_COUNT = 8


def build_cache_file(request: BuildRequest, process_count: int = 1) -> None:
    """The file's bytes do not depend on `process_count`. One above 1 forks this process."""
    path = Path(request.data_path)
    with replace_cache_file(Path(request.cache_path)) as file:
        if request.statistics is None:
            write_scan(file, request.cache_key, _scan_file(request, path, process_count))
            if get_file_signature(path) != request.file_signature:
                raise create_change_error(path)
        else:
            mean, std = map(np.array, request.statistics)
            _write_records(file, request, path, Statistics(mean, std), process_count)


def choose_process_count(path: Path) -> int:
    counts = [_MAX_PROCESS_COUNT, get_core_count(), get_table_size(path) // _FILE_BYTES_PER_PROCESS]
    if limits := read_memory_limits():
        counts.append(limits.available_bytes // _MEMORY_BYTES_PER_PROCESS)
    return max(1, min(counts))


def _count_text_threads(process_count: int) -> int:
    return TEXT_THREAD_COUNT if process_count == 1 else 1


def _scan_file(request: BuildRequest, path: Path, process_count: int) -> Scan:
    job, signature = request.job, request.file_signature
    hasher = ContentHasher(column_count := len(job.data.column_names))
    scanner = TableScanner(job, path, request.samples_rows, _count_text_threads(process_count))
    kept: list[tuple[Floats, Words]] = []
    with closing(scanner.reader.read_cells(signature)) as cell_batches:
        batches = ((cells, scanner.get_hints()) for cells in cell_batches)
        for values, summary in map_batches(scanner.summarize_batch, batches, hasher, process_count):
            scanner.add_summary(summary)
            is_small = scanner.row_count * column_count <= SMALL_TABLE_VALUE_COUNT
            kept = [*kept, (values.copy(), summary.row_numbers)] if is_small else []
    part_paths = list_table_files(path)
    if len(part_paths) != len(signature):
        raise create_change_error(path)
    scan = scanner.create_scan(hasher.compute_digest(), part_paths)
    if not kept:
        return scan
    all_values, row_numbers = (np.hstack(arrays).tobytes() for arrays in zip(*kept, strict=True))
    return msgspec.structs.replace(scan, values=all_values, row_numbers=row_numbers)


def _write_records(
    file: BinaryIO, request: BuildRequest, path: Path, statistics: Statistics, process_count: int
) -> None:
    job, row_format = request.job, RowFormat(request.job, request.cache_key)
    hasher = ContentHasher(column_count := len(job.data.column_names))
    reader = TableReader(job, path, _count_text_threads(process_count))
    slice_size = _SLICE_VALUE_COUNT // column_count

    def iterate_batches() -> Iterator[tuple[CellBatch, int]]:
        first_index = 0
        for cells in cell_batches:
            yield cells, first_index
            first_index += len(cells.row_numbers)

    def write_batch(cells: CellBatch, values: Floats, first_index: int) -> None:
        batch, _ = reader.decode_cells(cells, values)
        for start in range(0, len(batch), slice_size):
            rows = prepare_rows(job, path, batch[start : start + slice_size], statistics)
            records = row_format.encode_records(rows, first_index + start)
            _write_at(file, records.data.cast("B"), row_format.get_offset(first_index + start))

    _write_at(file, memoryview(request.cache_key), 0)
    with closing(reader.read_cells()) as cell_batches:
        for _ in map_batches(write_batch, iterate_batches(), hasher, process_count):
            pass
    if hasher.compute_digest() != request.content_digest:
        raise create_change_error(path)


def _write_at(file: BinaryIO, content: memoryview, offset: int) -> None:
    while content:
        count = os.pwrite(file.fileno(), content, offset)
        content, offset = content[count:], offset + count


def _serve_build_request(request: BuildRequest) -> None:
    process_count = choose_process_count(Path(request.data_path))
    pa.set_cpu_count(process_count)
    try:
        build_cache_file(request, process_count)
    except ProcessEndedError:
        os._exit(1)  # `run_in_child` repeats the pass, so a traceback would report no failure.


if __name__ == "__main__":
    tune_allocator()
    serve_request(BuildRequest, _serve_build_request)
