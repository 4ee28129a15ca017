"""A silo's memory of the newest committed record, which exposes servers that lost it."""

import os
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from duotrain.commit.record import HASH_SIZE_BYTES, Record, compute_record_hash
from duotrain.config.run_table import DEFAULT_RUN_TABLE, RunId, RunTable
from duotrain.errors import DiskFullError, HaltError, StorageError
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_directory import DirectoryLock, translate_os_errors

HEAD_FILE_NAME = "head.v1"
# Each slot has its own file system block, so a torn write damages only one.
SLOT_SIZE_BYTES = 4096


class SiloHead(msgspec.Struct, frozen=True):
    """What a silo tells both servers when it connects.

    Attributes:
        rewind_count: That of the `[run]` table under which the silo accepted the record.
    """

    index: int
    step: int
    record_hash: bytes
    rewind_count: int = 0


class HeadSlot(msgspec.Struct, frozen=True, array_like=True):
    """One of the head file's two slots. The valid one with the higher `write_count` is current."""

    write_count: int
    slot_index: int
    job_hash: bytes
    head: SiloHead
    setup_hash: bytes = b""
    written_at: float = 0.0
    """The Unix time at which the silo accepted the record, or 0 if unknown."""
    run_id: str | None = None


def encode_slot(slot: HeadSlot) -> bytes:
    content = msgspec.msgpack.encode(slot)
    return blake3(content).digest() + bytes([len(content)]) + content


def find_current_slot(file_content: bytes) -> HeadSlot | None:
    slots = []
    for start in (0, SLOT_SIZE_BYTES):
        checksum = file_content[start : start + HASH_SIZE_BYTES]
        rest = file_content[start + HASH_SIZE_BYTES : start + SLOT_SIZE_BYTES]
        if rest and blake3(content := rest[1 : 1 + rest[0]]).digest() == checksum:
            slots.append(msgspec.msgpack.decode(content, type=HeadSlot))
    return max(slots, key=lambda slot: slot.write_count, default=None)


def read_current_slot(state_directory: Path) -> HeadSlot | None:
    """Read a silo's head without its lock."""
    path = state_directory / HEAD_FILE_NAME
    with translate_os_errors(path):
        return find_current_slot(path.read_bytes()) if path.is_file() else None


class SiloDisk:
    """A silo's state directory, locked until `close` unless `is_locked` by the caller.

    The simulation substitutes this class.
    """

    def __init__(self, state_directory: Path, is_locked: bool = False) -> None:
        self._state_directory = state_directory
        self._path = state_directory / HEAD_FILE_NAME
        with ExitStack() as cleanup, translate_os_errors(self._path):
            if not is_locked:
                cleanup.callback(DirectoryLock(state_directory).release)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            cleanup.callback(os.close, self._descriptor)
            os.fsync(self._descriptor)
            sync_path(state_directory)
            self._cleanup = cleanup.pop_all()

    def read_slots(self) -> bytes:
        with translate_os_errors(self._path):
            return os.pread(self._descriptor, 2 * SLOT_SIZE_BYTES, 0)

    def write_slot(self, slot_index: int, content: bytes) -> None:
        with translate_os_errors(self._path):
            os.pwrite(self._descriptor, content, slot_index * SLOT_SIZE_BYTES)

    def sync_slots(self) -> None:
        with translate_os_errors(self._path):
            os.fsync(self._descriptor)

    def close(self) -> None:
        self._cleanup.close()


class SiloHeadStore:
    """Checks each record that a silo applies, and remembers the newest. Locks the directory.

    Every head survives a killed process. To keep fsync out of the training step, only heads of
    other kinds than "step" are certain to survive a power loss, after `write_changes`. A missing or
    corrupt file means no head, and on a full disk the head stays in memory until that call.
    """

    def __init__(
        self,
        state_directory: Path,
        job_hash: bytes,
        open_disk: Callable[[Path], SiloDisk] = SiloDisk,
        run: RunTable = DEFAULT_RUN_TABLE,
    ) -> None:
        self._run = run
        self._job_hash = job_hash
        self._disk = open_disk(state_directory)
        with ExitStack() as cleanup:
            cleanup.callback(self._disk.close)
            slot = find_current_slot(self._disk.read_slots())
            if slot is not None and slot.job_hash != job_hash:
                raise StorageError(
                    f"The state directory {state_directory} belongs to job "
                    f"{slot.job_hash.hex()[:16]}, not {job_hash.hex()[:16]}; "
                    "use the original job file or an empty state directory."
                )
            if slot is not None:
                subject = f"The state directory {state_directory}"
                run.check_stored_run(slot.run_id, slot.head.rewind_count, subject)
            cleanup.pop_all()
        self._head = None if slot is None else slot.head
        self.setup_hash = b"" if slot is None else slot.setup_hash
        """The hash of the first record of the head's chain, or empty if unknown."""
        self._write_count = 0 if slot is None else slot.write_count
        # Writes never go to the slot that holds the newest durable head.
        self._slot_index = 0 if slot is None else 1 - slot.slot_index
        self._previous: SiloHead | None = None
        # The step of the silo's weights. Validation and export records do not advance them.
        self._weight_step: int | None = None
        self.has_changes = False

    @property
    def head(self) -> SiloHead | None:
        """The value to pass to both servers' `Ledger.check_silo_head`."""
        return self._head

    @property
    def is_rewinding(self) -> bool:
        """Whether `head` precedes an approved rewind, so that the next record replaces it."""
        return self._head is not None and self._head.rewind_count < self._run.rewind_count

    def get_run_id(self) -> RunId:
        return self._run.get_run_id(self._job_hash, self.setup_hash)

    def resume_after(self, record: Record) -> None:
        """Expect the successor of the step `record`, whose state the silo has restored locally."""
        self._previous = SiloHead(record.index, record.step, compute_record_hash(record))
        self._weight_step = record.step

    def accept_record(self, record: Record) -> None:
        """Check and remember a record, before applying it, from a server that accepted `head`.

        A replay may restart at any record other than a step, and may skip to any such record.
        Raises HaltError if the record contradicts a known one, or skips or repeats a step.
        """
        record_hash, is_rewinding = compute_record_hash(record), self.is_rewinding
        current = SiloHead(record.index, record.step, record_hash, self._run.rewind_count)
        if record.job_hash != self._job_hash:
            raise HaltError(f"Record {record.index} belongs to another job; compare the job files.")
        if record.kind == "setup" and record.run_id != self._run.id:
            raise HaltError("The setup record has another run.id; compare the consortium files.")
        for known in (self._previous, None if is_rewinding else self._head):
            if known is not None:
                _check_against(known, record, current.record_hash)
        if record.kind == "step" and self._weight_step != record.step - 1:
            raise HaltError(
                f"The servers sent step {record.step} out of order; "
                "check their state directories with `duotrain audit`."
            )
        self._previous = current
        if record.kind == "setup":
            self.setup_hash = current.record_hash
        if record.kind in ("setup", "step", "checkpoint"):
            self._weight_step = record.step
        if is_rewinding or self._head is None or record.index > self._head.index:
            self._head = current
            self.has_changes |= is_rewinding or record.kind != "step"
            try:
                self._write_head(current)
            except DiskFullError:
                self.has_changes = True

    def write_changes(self) -> None:
        """Make `head` durable, unless only steps have been written since the last call."""
        if self.has_changes and self._head is not None:
            self._write_head(self._head)
            self._disk.sync_slots()
            self._slot_index, self.has_changes = 1 - self._slot_index, False

    def close(self) -> None:
        with suppress(StorageError):
            self.write_changes()
        with suppress(StorageError):
            self._disk.sync_slots()
        self._disk.close()

    def _write_head(self, head: SiloHead) -> None:
        self._write_count += 1
        slot = HeadSlot(
            self._write_count,
            self._slot_index,
            self._job_hash,
            head,
            self.setup_hash,
            time.time(),
            self._run.id,
        )
        self._disk.write_slot(self._slot_index, encode_slot(slot))


def _check_against(known: SiloHead, record: Record, record_hash: bytes) -> None:
    claimed_hashes = {record.index: record_hash, record.index - 1: record.parent_hash}
    if claimed_hashes.get(known.index, known.record_hash) != known.record_hash:
        raise HaltError(
            f"The servers' chain contradicts record {known.index} (step {known.step}), which this "
            "silo saw committed; check the state directories with `duotrain audit`."
        )
