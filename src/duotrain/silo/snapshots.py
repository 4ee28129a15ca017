"""Local copies of a silo's state, which shorten the replay after a restart.

A snapshot is a cache: without an intact one, the silo replays from the servers' checkpoint. It
holds no seed. Its successor record is always replayed, and that release brings the state seeds.
"""

import asyncio
import contextlib
import os
import random
import time
from pathlib import Path

import msgspec

from duotrain.atomic_file import sync_path
from duotrain.commit.files import add_checksum, read_checked_file, translate_os_errors
from duotrain.commit.record import Record, compute_record_hash
from duotrain.commit.silo_head import HEAD_FILE_NAME, SiloHead
from duotrain.concurrency import create_thread_pool
from duotrain.config.consortium import Consortium, is_loopback_host
from duotrain.errors import StorageError
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel, Sum

SLOT_FILE_NAMES = ("snapshot-0.v1", "snapshot-1.v1")
MIN_STATE_BYTES = 2**16
"""A smaller state replays quickly enough."""
MAX_STATE_BYTES_PER_SUM_BYTE = 8
"""Copying the state delays a step at every bank, so it must not cost much more than the step's
own sum. Only sparse tables exceed this. See journal/sparse-embeddings.md."""
MIN_INTERVAL_SECONDS = 1.0
MAX_INTERVAL_SECONDS = 30.0
DISK_BYTES_PER_SECOND = 16 * 2**20
"""The limit for all silos on one disk, which may also hold the step logs."""


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """The state after the step `record`: the setup record's sum, and a checkpoint's words."""

    record: Record
    setup_sum: bytes
    checkpoint: bytes
    setup_hash: bytes = b""
    """The hash of the first record of its chain. Earlier releases stored none."""


def get_snapshot_interval(state_bytes: int, consortium: Consortium) -> float:
    """Return seconds. If the orchestrator has a loopback address, all silos share its machine."""
    is_local = is_loopback_host(consortium.orchestrator.address.host)
    writer_count = len(consortium.silos) if is_local else 1
    return max(MIN_INTERVAL_SECONDS, writer_count * state_bytes / DISK_BYTES_PER_SECOND)


def get_snapshot_bytes(model: SplitModel) -> int:
    """Return the size of the silo's state, or 0 if a snapshot of it would delay the steps."""
    state_size = model.get_sum_sizes("checkpoint")[Sum.SILO]
    if model.has_sketches and state_size > MAX_STATE_BYTES_PER_SUM_BYTE * model.silo_sum_size:
        return 0
    return WORD_BYTES * state_size


class SnapshotStore:
    """Two files are overwritten in turn, so a torn write leaves the previous snapshot."""

    def __init__(self, state_directory: Path, state_bytes: int, consortium: Consortium) -> None:
        self._state_directory = state_directory
        self._paths = [state_directory / name for name in SLOT_FILE_NAMES]
        self._interval_seconds = get_snapshot_interval(state_bytes, consortium)
        self._is_enabled = (
            state_bytes >= MIN_STATE_BYTES and self._interval_seconds <= MAX_INTERVAL_SECONDS
        )
        self._due_time = 0.0
        self._slot_index = 0
        self._loaded_record: Record | None = None
        self._thread_pool = create_thread_pool(1, "snapshots")
        self._write: asyncio.Future[None] | None = None

    def load_snapshot(self, head: SiloHead | None, setup_hash: bytes) -> Snapshot | None:
        """Return the newest snapshot of head's run that precedes head, which the servers check.

        The others are removed. Without a head, or after a rewind, they may be of another chain.
        """
        snapshots = {}
        end_index = head.index if head and setup_hash else 0
        for slot_index, path in enumerate(self._paths):
            snapshot = _read_snapshot(path)
            if snapshot and snapshot.record.index < end_index and snapshot.setup_hash == setup_hash:
                snapshots[slot_index] = snapshot
            else:
                self._remove_file(path)
        if not snapshots:
            return None
        newest_index = max(snapshots, key=lambda index: snapshots[index].record.index)
        self._slot_index = 1 - newest_index
        self._loaded_record = snapshots[newest_index].record
        return snapshots[newest_index]

    def check_successor(self, record: Record) -> None:
        """If the loaded snapshot is of an abandoned fork, remove it and have the silo restart."""
        loaded = self._loaded_record
        if (
            loaded
            and record.index == loaded.index + 1
            and record.parent_hash != compute_record_hash(loaded)
        ):
            for path in self._paths:
                self._remove_file(path)
            raise StorageError(
                f"the snapshot of step {loaded.step} in {self._state_directory} is not of the "
                "servers' chain, and has been removed; start this silo again"
            ).mark_transient()

    def _remove_file(self, path: Path) -> None:
        if path.exists():
            with translate_os_errors(path):
                path.unlink()
                sync_path(self._state_directory)

    def is_due(self) -> bool:
        """A random first interval keeps silos from writing during the same step."""
        now = time.monotonic()
        self._due_time = self._due_time or now + random.random() * self._interval_seconds
        is_writing = self._write is not None and not self._write.done()
        return self._is_enabled and now >= self._due_time and not is_writing

    def start_write(self, snapshot: Snapshot) -> None:
        self._due_time = time.monotonic() + self._interval_seconds
        loop = asyncio.get_running_loop()
        self._write = loop.run_in_executor(self._thread_pool, self._write_snapshot, snapshot)

    def _write_snapshot(self, snapshot: Snapshot) -> None:
        """A snapshot is usable only with a newer head, so the head is made durable too."""
        with contextlib.suppress(OSError, MemoryError):
            content = msgspec.msgpack.encode(snapshot)
            sync_path(self._state_directory / HEAD_FILE_NAME)
            descriptor = os.open(self._paths[self._slot_index], os.O_WRONLY | os.O_CREAT, 0o600)
            with os.fdopen(descriptor, "wb") as file:
                file.write(add_checksum(content))
                file.flush()
                file.truncate()
                os.fdatasync(descriptor)
            sync_path(self._state_directory)
            self._slot_index = 1 - self._slot_index


def _read_snapshot(path: Path) -> Snapshot | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.msgpack.decode(read_checked_file(path), type=Snapshot)
    return None
