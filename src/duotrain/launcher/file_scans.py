"""Validates the small silos' files and fills their caches, as `duotrain check` would.

Such a silo then needs no child process, whose start would cost more than the scan itself. A large
table is left to its silo, unless it begins with the rows of another table and may be its copy.
Run as a module, this serves one _ScanRequest from stdin.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, compress
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.config.job import Job
from duotrain.data.preparation.child_process import run_in_child, serve_request
from duotrain.data.sources.copies import MIN_COPIED_ROW_COUNT, TableContent, check_distinct_tables
from duotrain.data.sources.files import get_table_size, list_table_files
from duotrain.errors import DataError, StorageError
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.system.resources import get_core_count
from duotrain.training.silo_rows.silo_data import SiloData

MAX_SMALL_FILE_BYTES = 2**21
THREAD_COUNT = 4
SILOS_PER_CHILD = 32
"""A scan mostly holds the GIL, and this many take about as long as a child process's start."""


class SiloPaths(msgspec.Struct, frozen=True):
    data_path: str
    validation_path: str | None
    state_directory: str

    def list_tables(self) -> list[Path]:
        return [Path(path) for path in (self.data_path, self.validation_path) if path is not None]

    def has_only_small_tables(self) -> bool:
        return all(get_table_size(path) <= MAX_SMALL_FILE_BYTES for path in self.list_tables())


class _ScanRequest(msgspec.Struct, frozen=True):
    job: Job
    silos: list[SiloPaths]
    hashes_first_rows: bool


class _SiloScan(msgspec.Struct, frozen=True):
    """`contents` is empty for a silo with a large table."""

    silo: SiloPaths
    contents: list[TableContent]
    first_row_digests: set[bytes]


def scan_small_files(job: Job, silos: Sequence[SiloPaths], is_stopped: Callable[[], bool]) -> None:
    """Raise the first silo's DataError, if any. Once is_stopped, start no further scan."""
    has_children = min(get_core_count(), len(silos) / SILOS_PER_CHILD) > 2
    group_size = SILOS_PER_CHILD if has_children else 1
    hashes_first_rows = job.get_rules().checks_tables_strictly and _may_have_large_copy(silos)

    def scan_group(start_index: int) -> list[_SiloScan]:
        group = list(silos[start_index : start_index + group_size])
        request = _ScanRequest(job, group, hashes_first_rows)
        if is_stopped():
            return []
        if not has_children:
            return _scan_silos(request)
        reply = run_in_child(__name__, request, str(Path(request.silos[0].data_path).parent))
        return msgspec.json.decode(reply, type=list[_SiloScan])

    def complete_scan(scan: _SiloScan) -> list[TableContent]:
        is_distinct = all(silo_counts[digest] == 1 for digest in scan.first_row_digests)
        if scan.contents or is_distinct or is_stopped():
            return scan.contents
        return _scan_silo(job, scan.silo, isolate=True)

    with ThreadPoolExecutor(get_core_count() if has_children else THREAD_COUNT) as executor:
        groups = executor.map(scan_group, range(0, len(silos), group_size))
        scans = [scan for group in groups for scan in group]
    silo_counts = Counter(digest for scan in scans for digest in scan.first_row_digests)
    check_distinct_tables(table for scan in scans for table in complete_scan(scan))


def _may_have_large_copy(silos: Sequence[SiloPaths]) -> bool:
    """Parquet footers give the row counts, so the usual run reads no row of a large table here."""
    is_large = [not silo.has_only_small_tables() for silo in silos]
    if not any(is_large):
        return False
    row_counts = [[_count_parquet_rows(path) for path in silo.list_tables()] for silo in silos]
    silo_counts = Counter(count for counts in row_counts for count in set(counts))
    large_counts = chain.from_iterable(compress(row_counts, is_large))
    return None in silo_counts or any(silo_counts[count] > 1 for count in large_counts)


def _count_parquet_rows(path: Path) -> int | None:
    """Return None for a CSV file, and for a table whose reader will report an error."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        return sum(pq.read_metadata(file).num_rows for file in list_table_files(path))
    except (OSError, pa.ArrowException):
        return None


def _scan_silos(request: _ScanRequest) -> list[_SiloScan]:
    job, scans = request.job, []
    for silo in request.silos:
        contents = _scan_silo(job, silo, isolate=False) if silo.has_only_small_tables() else []
        paths = silo.list_tables() if request.hashes_first_rows else []
        digests = {digest for path in paths if (digest := _hash_first_rows(job, path))}
        scans.append(_SiloScan(silo, contents, digests))
    return scans


def _scan_silo(job: Job, silo: SiloPaths, isolate: bool) -> list[TableContent]:
    validation_path = None if silo.validation_path is None else Path(silo.validation_path)
    create_directory(Path(silo.state_directory), PRIVATE_DIRECTORY_MODE)
    cache_directory = Path(silo.state_directory, CACHE_DIRECTORY_NAME)
    data = SiloData(job, Path(silo.data_path), validation_path, cache_directory, isolate)
    # The silo itself reports and retries a failure of its disk.
    with contextlib.suppress(StorageError):
        data.scan_files()
        data.read_incumbent_scores(Path(silo.state_directory).name)
    return data.contents


def _hash_first_rows(job: Job, path: Path) -> bytes | None:
    """Return None for a table that is too short to be a copy, or that its silo will refuse."""
    from duotrain.data.readers.reader import read_values

    rows = np.empty((0, len(job.data.column_names)))
    with contextlib.suppress(DataError):
        for batch in read_values(job, path):
            rows = np.concatenate([rows, batch.values.T[: MIN_COPIED_ROW_COUNT - len(rows)]])
            if len(rows) == MIN_COPIED_ROW_COUNT:
                return blake3(rows.tobytes()).digest()
    return None


if __name__ == "__main__":
    serve_request(_ScanRequest, lambda request: msgspec.json.encode(_scan_silos(request)).decode())
