"""Validates the small silos' files and fills their caches, as `duotrain check` would.

Such a silo then needs no child process, whose start would cost more than the scan itself.
Run as a module, this serves one _ScanRequest from stdin.
"""

import contextlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from duotrain.config.job import Job
from duotrain.data.preparation.child_process import run_in_child, serve_request
from duotrain.data.sources.copies import TableContent, check_distinct_tables
from duotrain.data.sources.files import get_table_size
from duotrain.errors import StorageError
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


class _ScanRequest(msgspec.Struct, frozen=True):
    job: Job
    silos: list[SiloPaths]


def scan_small_files(job: Job, silos: Sequence[SiloPaths], is_stopped: Callable[[], bool]) -> None:
    """Raise the first silo's DataError, if any. Once is_stopped, start no further scan."""
    has_children = min(get_core_count(), len(silos) / SILOS_PER_CHILD) > 2
    group_size = SILOS_PER_CHILD if has_children else 1

    def scan_group(start_index: int) -> list[TableContent]:
        request = _ScanRequest(job, list(silos[start_index : start_index + group_size]))
        if is_stopped():
            return []
        if not has_children:
            return _scan_silos(request)
        reply = run_in_child(__name__, request, str(Path(request.silos[0].data_path).parent))
        return msgspec.json.decode(reply, type=list[TableContent])

    with ThreadPoolExecutor(get_core_count() if has_children else THREAD_COUNT) as executor:
        groups = executor.map(scan_group, range(0, len(silos), group_size))
        check_distinct_tables(table for group in groups for table in group)


def _scan_silos(request: _ScanRequest) -> list[TableContent]:
    contents = []
    for silo in request.silos:
        validation_path = None if silo.validation_path is None else Path(silo.validation_path)
        paths = Path(silo.data_path), validation_path
        if all(path is None or get_table_size(path) <= MAX_SMALL_FILE_BYTES for path in paths):
            create_directory(Path(silo.state_directory), PRIVATE_DIRECTORY_MODE)
            cache_directory = Path(silo.state_directory, CACHE_DIRECTORY_NAME)
            # The silo itself reports and retries a failure of its disk.
            with contextlib.suppress(StorageError):
                data = SiloData(request.job, *paths, cache_directory, isolate=False)
                data.scan_files()
                contents += data.contents
                data.read_incumbent_scores(Path(silo.state_directory).name)
    return contents


if __name__ == "__main__":
    serve_request(_ScanRequest, lambda request: msgspec.json.encode(_scan_silos(request)).decode())
