"""A silo's table: scanned once, prepared once, then read at random from a mapped file.

Reading the data file needs PyArrow, which would double a small silo's memory. So by default a
child process does it. A program that loads many tables passes `isolate=False` to save the
start-up of one process per table.
"""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.config.run_rules import RunRules
from duotrain.data.features import ValueBatch, prepare_rows
from duotrain.data.input_summary import InputSummary
from duotrain.data.preparation.build_request import BuildRequest
from duotrain.data.preparation.cache import (
    RowFormat,
    Scan,
    compute_cache_key,
    get_cache_path,
    lock_cache_file,
    read_scan,
    record_s3_copy,
    remove_other_tables,
)
from duotrain.data.preparation.child_process import run_in_child
from duotrain.data.preparation.holdout import Holdout
from duotrain.data.preparation.record_mapping import RecordMapping
from duotrain.data.profiling.profile import HoldoutProfile, SuspectCells, TableProfile
from duotrain.data.readers.date_formats import read_date_formats
from duotrain.data.rows import Rows
from duotrain.data.sources.files import TableSignature, get_file_signature
from duotrain.data.statistics import Statistics, clear_untrained_categories
from duotrain.errors import DataError, StorageError
from duotrain.ring.types import Words


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class TableSummary:
    """`content_digest` covers the declared columns' values, whatever the file's format."""

    row_count: int
    content_digest: bytes
    moments: Words
    inputs: InputSummary
    profile: TableProfile
    suspects: SuspectCells
    row_sample: bytes
    holdout: Holdout
    holdout_profile: HoldoutProfile | None


class Table:
    """Prepared rows. `content_digest` equals the TableSummary's unless the file has changed."""

    def __init__(
        self, job: Job, path: Path, statistics: Statistics, cache_directory: Path, isolate: bool
    ) -> None:
        signature = get_file_signature(path)
        scan = _load_scan(job, path, signature, cache_directory, isolate)
        self.row_count = scan.row_count
        self.content_digest = scan.content_digest
        mean_and_std = (statistics.mean.tolist(), statistics.std.tolist())
        key = compute_cache_key(scan.content_digest, len(job.data.numeric), mean_and_std)
        self._format = RowFormat(job, key)
        self._job, self._statistics = job, statistics
        self._isolate = isolate
        self._cache_path = get_cache_path(path, cache_directory, "rows")
        self._request = BuildRequest(
            job, str(path), signature, str(self._cache_path), key, mean_and_std, scan.content_digest
        )
        remove_other_tables(self._cache_path)
        if scan.values is not None and scan.row_numbers is not None:
            values = np.frombuffer(scan.values, np.float64).reshape(-1, scan.row_count)
            batch = ValueBatch(values, np.frombuffer(scan.row_numbers, np.int64))
            rows = prepare_rows(job, path, batch, statistics)
            self._records = RecordMapping(self._format.encode_records(rows, 0))
        else:
            self._records = self._map_records(np.zeros(1, np.int64))

    @property
    def exceeds_memory(self) -> bool:
        return self._records.exceeds_memory

    def prefetch_rows(self, local_indexes: Words) -> None:
        """Read the rows into the page cache for a later `get_rows`. Any thread may call this."""
        self._records.request_rows(local_indexes, is_urgent=False)

    def get_rows(self, local_indexes: Words) -> Rows:
        """Return these rows. If the cache is damaged, this blocks until it is rebuilt."""
        indexes = np.asarray(local_indexes, dtype=np.int64)
        while (rows := self._format.read_rows(self._records, indexes)) is None:
            self._records = self._map_records(indexes)
        clear_untrained_categories(self._job, self._statistics, rows)
        return rows

    def _map_records(self, required_indexes: Words) -> RecordMapping:
        """Map the prepared file. Build it first unless the required rows in it are intact."""
        with lock_cache_file(self._cache_path):
            for needs_build in (False, True):
                if needs_build:
                    self._build_records()
                records = self._format.map_records(self._cache_path, self.row_count)
                if (
                    records is not None
                    and self._format.read_rows(records, required_indexes) is not None
                ):
                    return records
        raise _create_damage_error(self._cache_path)

    def _build_records(self) -> None:
        try:
            _run_builder(self._request, self._isolate)
        except DataError:
            # If the content changed and the signature did not, the cached scan is stale.
            for scan_path in self._cache_path.parent.glob(f"{self._cache_path.stem}*.scan"):
                with suppress(OSError):
                    scan_path.unlink()
            raise


def scan_table(
    job: Job, path: Path, cache_directory: Path, *, isolate: bool = True, samples_rows: bool = False
) -> TableSummary:
    """Check every declared cell of the file and summarize it. The result is cached."""
    scan = _load_scan(job, path, get_file_signature(path), cache_directory, isolate, samples_rows)
    moments = np.frombuffer(scan.moments, np.int64).copy()
    return TableSummary(
        scan.row_count,
        scan.content_digest,
        moments,
        scan.inputs,
        scan.profile,
        scan.suspects,
        scan.row_sample,
        Holdout(bytes(scan.holdout_bitmap)),
        scan.holdout_profile,
    )


def open_table(
    job: Job, path: Path, statistics: Statistics, cache_directory: Path, *, isolate: bool = True
) -> Table:
    """Standardize the file with `statistics`. The result is cached."""
    return Table(job, path, statistics, cache_directory, isolate)


def _load_scan(
    job: Job,
    path: Path,
    signature: TableSignature,
    cache_directory: Path,
    isolate: bool,
    samples_rows: bool = False,
) -> Scan:
    # A silo of an earlier release's run scans with two versions at each start, so both are kept.
    rules = job.setup_version, job.category_version, job.get_rules().get_reader_version()
    suffix = "scan" if job.get_rules() == RunRules() else "v{}-{}.scan".format(*rules)
    cache_path = get_cache_path(path, cache_directory, suffix)
    # MessagePack cannot encode a listed integer above 64 bits.
    date_formats = read_date_formats(job, path)
    columns = msgspec.json.encode(
        [job.data, date_formats, job.training.is_evaluation], order="sorted"
    )
    key = compute_cache_key(signature, columns, rules, job.model.loss, job.get_output_width())
    with lock_cache_file(cache_path):
        record_s3_copy(path, cache_directory)
        if (scan := read_scan(cache_path, key)) is None or (samples_rows and not scan.row_sample):
            request = BuildRequest(
                job, str(path), signature, str(cache_path), key, samples_rows=samples_rows
            )
            _run_builder(request, isolate)
            scan = read_scan(cache_path, key)
    if scan is None:
        raise _create_damage_error(cache_path)
    return scan


def _create_damage_error(cache_path: Path) -> StorageError:
    return StorageError(f"{cache_path}: the file is damaged right after writing; check the disk")


def _run_builder(request: BuildRequest, isolate: bool) -> None:
    if not isolate:
        from duotrain.data.preparation.builder import build_cache_file

        build_cache_file(request)
        return
    run_in_child("duotrain.data.preparation.builder", request, request.data_path)
