"""Local copies of a silo's state, which shorten the replay after a restart.

A snapshot is a cache: without an intact one, the silo replays from the servers' checkpoint. It
holds no seed. Its successor record is always replayed, and that release brings the state seeds.

A snapshot has one slice of the sparse tables, and the elements that the steps since the previous
snapshot changed. So with several slices, the state is a sequence of linked snapshots.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from duotrain.commit.record import Record, compute_record_hash
from duotrain.commit.silo_head import HEAD_FILE_NAME, SiloHead
from duotrain.config.consortium import Consortium, is_loopback_host
from duotrain.errors import DiskFullError, StorageError
from duotrain.ring.types import WORD_BYTES, Floats, Words
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import create_thread_pool
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState
from duotrain.training.sparse_tables import TableUpdate
from duotrain.training.table_slices import TableSlices

SLOT_FILE_NAME = "snapshot-{}.v1"
MIN_STATE_BYTES = 2**16
"""A smaller state replays quickly enough."""
MIN_INTERVAL_SECONDS = 1.0
MAX_INTERVAL_SECONDS = 30.0
MAX_SLICED_INTERVAL_SECONDS = 4.0
"""The changed elements are written at the steps' rate, which suits few silos on one disk."""
MAX_PENDING_BYTES = 2**28
"""The changed elements that wait for a snapshot. Above it, the next one starts a new sequence."""
DISK_BYTES_PER_SECOND = 16 * 2**20
"""The limit for all silos on one disk, which may also hold the step logs."""

Result = TypeVar("Result")


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """The state after the step `record`: the setup record's sum, and a checkpoint's words."""

    record: Record
    setup_sum: bytes
    checkpoint: memoryview
    setup_hash: bytes = b""
    """The hash of the first record of its chain. Earlier releases stored none."""
    slice_index: int = 0
    previous_hash: bytes = b""
    """The hash of the previous snapshot's record, or of the setup record. Empty without a link."""
    changes: Sequence[memoryview] = ()
    """The `TableUpdate` of each step after that record."""


def get_snapshot_interval(state_bytes: int, consortium: Consortium) -> float:
    """Return seconds. If the orchestrator has a loopback address, all silos share its machine."""
    is_local = is_loopback_host(consortium.orchestrator.address.host)
    writer_count = len(consortium.silos) if is_local else 1
    return max(MIN_INTERVAL_SECONDS, writer_count * state_bytes / DISK_BYTES_PER_SECOND)


class SnapshotStore:
    """The files are overwritten in turn. There is one more than the tables have slices, so a torn
    write leaves the previous sequence."""

    def __init__(self, state_directory: Path, model: SplitModel, consortium: Consortium) -> None:
        self._state_directory = state_directory
        element_count = model.checkpoint_slices.element_count
        self._slices = TableSlices.divide(element_count, model.checkpoint_row_count)
        slot_indexes = range(self._slices.slice_count + 1)
        self._files = [
            StateFile(state_directory / SLOT_FILE_NAME.format(index), Snapshot)
            for index in slot_indexes
        ]
        state_bytes = WORD_BYTES * model.count_checkpoint_words(self._slices)
        self._interval_seconds = get_snapshot_interval(state_bytes, consortium)
        is_sliced = self._slices.slice_count > 1
        max_seconds = MAX_SLICED_INTERVAL_SECONDS if is_sliced else MAX_INTERVAL_SECONDS
        self._is_enabled = state_bytes >= MIN_STATE_BYTES and self._interval_seconds <= max_seconds
        max_update_size = model.silo.gradient_size - model.silo.dense_size
        self._change_shape = 1 + model.sparse_optimizer.slot_count, max_update_size
        self._due_time = 0.0
        self._slot_index = self._slice_index = 0
        self._loaded_record: Record | None = None
        self._previous_record: Record | None = None
        self._updates: list[TableUpdate] = []
        self._thread_pool = create_thread_pool(1, "snapshots")
        self._write: asyncio.Future[None] | None = None

    def restore_state(
        self, state: SiloState, head: SiloHead | None, setup_hash: bytes
    ) -> Snapshot | None:
        """Advance the initial state to the newest usable snapshot, and return that.

        A usable one is of head's run and precedes head, which the servers check. The others are
        removed. Without a head, or after a rewind, they may be of another chain.
        """
        headers = {}
        end_index = head.index if head and setup_hash else 0
        for slot_index, file in enumerate(self._files):
            snapshot = file.read_cached_value() if end_index else None
            if snapshot and snapshot.record.index < end_index and snapshot.setup_hash == setup_hash:
                headers[slot_index] = _remove_words(snapshot)
            else:
                file.remove_file()
        newest = None
        for slot_index in _select_sequence(headers, self._slices.slice_count):
            file = self._files[slot_index]
            if (newest := file.read_cached_value()) is None:
                reason = f"{file.path} has changed; start this silo again"
                raise StorageError(reason).mark_transient()
            state.load_checkpoint(
                np.frombuffer(newest.checkpoint, np.int64),
                newest.record.step,
                self._slices.get_span(newest.slice_index),
                list(map(self._decode_change, newest.changes)),
            )
            self._slot_index = (slot_index + 1) % len(self._files)
            self._slice_index = (newest.slice_index + 1) % self._slices.slice_count
            self._loaded_record = self._previous_record = newest.record
        return newest

    def check_successor(self, record: Record) -> None:
        """If the loaded snapshot is of an abandoned fork, remove it and have the silo restart."""
        loaded = self._loaded_record
        if (
            loaded
            and record.index == loaded.index + 1
            and record.parent_hash != compute_record_hash(loaded)
        ):
            for file in self._files:
                file.remove_file()
            raise StorageError(
                f"the snapshot of step {loaded.step} in {self._state_directory} is not of the "
                "servers' chain, and has been removed; start this silo again"
            ).mark_transient()

    def write_or_free_space(self, write_files: Callable[[], Result]) -> Result:
        """If the disk is full, remove the snapshots of sliced tables before the caller retries."""
        try:
            return write_files()
        except DiskFullError:
            for file in self._files if self._slices.slice_count > 1 else ():
                file.remove_file()
            raise

    def is_due(self) -> bool:
        """A random first interval keeps silos from writing during the same step."""
        now = time.monotonic()
        self._due_time = self._due_time or now + random.random() * self._interval_seconds
        is_writing = self._write is not None and not self._write.done()
        return self._is_enabled and now >= self._due_time and not is_writing

    def add_update(self, update: TableUpdate) -> None:
        """Call after each applied step."""
        if self._is_enabled and self._slices.slice_count > 1:
            change_bytes = WORD_BYTES * self._change_shape[0] * self._change_shape[1]
            if len(self._updates) * change_bytes >= MAX_PENDING_BYTES:
                self._updates.clear()
            self._updates.append(update)

    def save_if_due(
        self, state: SiloState, record: Record, setup_sum: bytes, setup_hash: bytes
    ) -> None:
        """state must be that after the step `record`. No snapshot may link to its own record."""
        if not self.is_due() or record == self._previous_record:
            return
        state.check_step(record.step)
        previous, previous_hash, updates = self._previous_record, b"", []
        if len(self._updates) == record.step - (previous.step if previous else 0):
            previous_hash = compute_record_hash(previous) if previous else setup_hash
            updates = self._updates
        words = state.create_checkpoint(self._slices.get_span(self._slice_index))
        link = setup_hash, self._slice_index, previous_hash
        self.start_write(Snapshot(record, setup_sum, words.data, *link), updates)
        self._previous_record, self._updates = record, []
        self._slice_index = (self._slice_index + 1) % self._slices.slice_count

    def start_write(self, snapshot: Snapshot, updates: Sequence[TableUpdate]) -> None:
        self._due_time = time.monotonic() + self._interval_seconds
        self._write = asyncio.get_running_loop().run_in_executor(
            self._thread_pool, self._write_snapshot, snapshot, updates
        )

    def _write_snapshot(self, snapshot: Snapshot, updates: Sequence[TableUpdate]) -> None:
        """A snapshot is usable only with a newer head, so the head is made durable too."""
        with contextlib.suppress(OSError, StorageError, MemoryError):
            changes = list(map(self._encode_change, updates))
            snapshot = msgspec.structs.replace(snapshot, changes=changes)
            sync_path(self._state_directory / HEAD_FILE_NAME)
            self._files[self._slot_index].overwrite_value(snapshot)
            self._slot_index = (self._slot_index + 1) % len(self._files)

    def _encode_change(self, update: TableUpdate) -> memoryview:
        """The size is fixed, so that the duration of a write does not show the category count."""
        words = np.full(self._change_shape, -1, np.int64)
        words[0, : update.indexes.size] = update.indexes
        words[1:, : update.indexes.size] = update.state.view(np.int64)
        return words.data

    def _decode_change(self, change: memoryview) -> tuple[Words, Floats]:
        words = np.frombuffer(change, np.int64).reshape(self._change_shape)
        words = words[:, : np.count_nonzero(words[0] >= 0)].copy()
        return words[0], words[1:].view(np.float64)


def _select_sequence(headers: Mapping[int, Snapshot], slice_count: int) -> list[int]:
    """Return the slots of the newest linked sequence that has every slice or follows the setup."""
    slot_indexes = {compute_record_hash(item.record): index for index, item in headers.items()}
    for newest_index in sorted(headers, key=lambda index: -headers[index].record.index):
        sequence, slice_indexes = [], set()
        slot_index: int | None = newest_index
        while slot_index is not None:
            header = headers[slot_index]
            sequence.append(slot_index)
            slice_indexes.add(header.slice_index)
            if len(slice_indexes) == slice_count or header.previous_hash == header.setup_hash:
                return sequence[::-1]
            slot_index = slot_indexes.get(header.previous_hash)
    return []


def _remove_words(snapshot: Snapshot) -> Snapshot:
    return msgspec.structs.replace(snapshot, checkpoint=memoryview(b""), changes=())
