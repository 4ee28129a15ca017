"""The two cache files of a table: its scan, and its prepared rows.

Both can be rebuilt from the data file, so anything stale, incomplete or damaged counts as absent.
"""

import fcntl
import hashlib
import mmap
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.typing import NDArray

from duotrain.config.job import Job
from duotrain.data.input_summary import InputSummary
from duotrain.data.preparation.record_mapping import RecordMapping, create_record_mapping
from duotrain.data.profiling.profile import HoldoutProfile, SuspectCells, TableProfile
from duotrain.data.rows import Rows
from duotrain.data.sources.files import is_in_s3_copy
from duotrain.errors import StorageError
from duotrain.ring.silo_kernels import compute_checksums, read_records
from duotrain.ring.types import Words
from duotrain.storage.atomic_file import open_replacement
from duotrain.storage.file_locks import translate_lock_errors
from duotrain.system.exit_status import is_transient_error
from duotrain.system.internal_errors import describe_resource_error

# Part of every cache key. Increase it when a file's layout or the meaning of a cell changes.
_FORMAT_VERSION = 9
_KEY_BYTES = 32
_NAME_LENGTH = 16
_SOURCE_SUFFIX = "source"
_SET_FIELD_NAMES = "populated_columns", "column_forms"


class Scan(msgspec.Struct, frozen=True):
    """What one pass over a data file found. Arrays are stored as their bytes.

    A small table also keeps its ValueBatch, so that preparing it needs no second pass.
    `row_sample` is empty unless the request asked for it.
    """

    row_count: int
    content_digest: bytes
    moments: bytes
    profile: TableProfile
    suspects: SuspectCells
    row_sample: bytes
    values: bytes | None = None
    row_numbers: bytes | None = None
    inputs: InputSummary = InputSummary()
    holdout_bitmap: memoryview = memoryview(b"")
    holdout_profile: HoldoutProfile | None = None


def compute_cache_key(*inputs: object) -> bytes:
    content = msgspec.msgpack.encode((_FORMAT_VERSION, inputs), order="sorted")
    return hashlib.sha256(content).digest()


def get_cache_path(path: Path, cache_directory: Path, suffix: str) -> Path:
    """Return a name that is the same in every format version, so that no stale copy remains."""
    content = msgspec.msgpack.encode((1, (os.fsencode(path.resolve()),)))
    return cache_directory / f"{hashlib.sha256(content).hexdigest()[:_NAME_LENGTH]}.{suffix}"


def read_scan(path: Path, key: bytes) -> Scan | None:
    """Map the file, so that only a process that uses `holdout_bitmap` has a copy of it."""
    content = memoryview(_map_file(path) or b"")
    checksum, payload = content[:_KEY_BYTES], content[_KEY_BYTES:]
    if checksum != _compute_scan_checksum(key, payload):
        return None
    return msgspec.msgpack.decode(payload, type=Scan)


def write_scan(file: BinaryIO, key: bytes, scan: Scan) -> None:
    # A set's order differs between processes.
    sets = {name: sorted(getattr(scan.inputs, name)) for name in _SET_FIELD_NAMES}
    payload = msgspec.msgpack.encode(replace(scan, inputs=replace(scan.inputs, **sets)))
    file.writelines([_compute_scan_checksum(key, payload), payload])


def _compute_scan_checksum(key: bytes, payload: bytes | memoryview) -> bytes:
    return blake3(payload, key=key).digest()


def get_record_width(job: Job) -> int:
    """Return the number of int32 in a record of `RowFormat`."""
    return len(job.data.input_names) + 2 * bool(job.data.weight) + 3


class RowFormat:
    """A prepared file is its key, then one record of int32 per row.

    A record holds the features, the category indexes, the two halves of any float64 row weight and
    of the label, and a checksum of these, the key and the row's index. Checking each row as it is
    read finds damage without reading gigabytes at start-up.
    """

    def __init__(self, job: Job, key: bytes) -> None:
        self._key = key
        self._numeric_count = len(job.data.numeric)
        self._width = get_record_width(job)
        self._has_weights = bool(job.data.weight)
        factors = np.frombuffer(hashlib.shake_128(key).digest(8 * self._width), dtype=np.int64)
        self._factors = factors | 1

    def encode_records(self, rows: Rows, first_index: int) -> NDArray[np.int32]:
        records = np.empty((len(rows), self._width), dtype=np.int32)
        records[:, : self._numeric_count] = rows.numeric
        records[:, self._numeric_count : -3 - 2 * self._has_weights] = rows.categories
        if rows.weights is not None:
            records[:, -5:-3] = rows.weights.view(np.int32).reshape(-1, 2)
        records[:, -3:-1] = rows.labels.view(np.int32).reshape(-1, 2)
        records[:, -1] = compute_checksums(records, self._factors, first_index)
        return records

    def read_rows(self, mapping: RecordMapping, indexes: Words) -> Rows | None:
        """Return the rows at `indexes`, or None if the record of any is damaged."""
        mapping.request_rows(indexes, is_urgent=True)
        columns = read_records(mapping.records, self._factors, indexes, self._numeric_count)
        if columns is None:
            return None
        if not self._has_weights:
            return Rows(*columns)
        numeric, integers, labels = columns
        weights = integers[:, -2:].astype(np.int32).ravel().view(np.float64)
        return Rows(numeric, integers[:, :-2].copy(), labels, weights)

    def map_records(self, path: Path, row_count: int) -> RecordMapping | None:
        """Return the file's records, or None unless it has this key and `row_count` records."""
        if (mapping := _map_file(path)) is None:
            return None
        if len(mapping) != self.get_offset(row_count) or mapping[:_KEY_BYTES] != self._key:
            return None
        return create_record_mapping(mapping, _KEY_BYTES, self._width)

    def get_offset(self, index: int) -> int:
        """Return the position in the file of the record with this index."""
        return _KEY_BYTES + 4 * self._width * index


def _map_file(path: Path) -> mmap.mmap | None:
    """Return None if the file must be rebuilt. A lack of memory or descriptors is no damage."""
    try:
        with path.open("rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except ValueError:  # The file is empty.
        return None
    except OSError as error:
        if not is_transient_error(error):
            return None
        raise StorageError(f"cannot map {path}: {describe_resource_error(error)}") from error


@contextmanager
def lock_cache_file(path: Path) -> Iterator[None]:
    """Let one process at a time build `path`. The others wait, and then find it built."""
    with report_write_errors(path):
        path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
        lock_file = path.with_name(f"{path.name}.lock").open("a")
    with lock_file:
        with translate_lock_errors(path.parent):
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


@contextmanager
def open_temporary_cache(parent: Path) -> Iterator[Path]:
    """Yield a new cache directory in `parent`, and remove those that killed processes have left."""
    for lock_path in parent.glob(".cache-*/.lock"):
        with suppress(OSError), lock_path.open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if any(path != lock_path for path in lock_path.parent.iterdir()):  # Or it is new.
                shutil.rmtree(lock_path.parent)
    with (
        tempfile.TemporaryDirectory(prefix=".cache-", dir=parent) as name,
        Path(name, ".lock").open("w") as lock_file,
    ):
        with suppress(OSError):  # Without locks, no other process can remove it either.
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield Path(name)


def record_s3_copy(path: Path, cache_directory: Path) -> None:
    """If the table `path` is in an S3 copy, store that path for `remove_other_tables`."""
    source_path = get_cache_path(path, cache_directory, _SOURCE_SUFFIX)
    if is_in_s3_copy(path) and not source_path.exists():
        with lock_cache_file(source_path), replace_cache_file(source_path) as file:
            file.write(os.fsencode(path.resolve()))


def remove_other_tables(path: Path) -> None:
    """Remove the cache files of other data paths than that of `path`, unless they are being built.

    A process that has mapped such a file keeps its content. The files of an S3 copy stay as long
    as the copy, which exists only while a run uses it.
    """
    kept_names = {path.name[:_NAME_LENGTH]}
    for source_path in path.parent.glob(f"*.{_SOURCE_SUFFIX}"):
        with suppress(OSError):
            if os.path.lexists(source_path.read_bytes()):
                kept_names.add(source_path.stem)
    for lock_path in path.parent.glob(f"{'?' * _NAME_LENGTH}.*.lock"):
        if lock_path.name[:_NAME_LENGTH] not in kept_names:
            with suppress(OSError), lock_path.open("a") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for stale_path in sorted(path.parent.glob(f"{lock_path.stem}*")):
                    stale_path.unlink()


@contextmanager
def replace_cache_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` once it is complete and durable.

    Each writer has its own temporary file, because the child process of a killed silo can
    briefly outlive its lock.
    """
    temporary_path = path.with_name(f"{path.name}.{os.getpid()}.tmp")
    with report_write_errors(path):
        for abandoned_path in path.parent.glob(f"{path.name}.*.tmp"):
            abandoned_path.unlink(missing_ok=True)
        path.unlink(missing_ok=True)
        with open_replacement(path, temporary_path) as file:
            yield file


@contextmanager
def report_write_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(
            f"{path}: cannot write the prepared data ({error.strerror}); "
            "free disk space or choose a writable directory"
        ) from error
