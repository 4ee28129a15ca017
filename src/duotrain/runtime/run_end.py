"""A node's durable memory that its run has ended, so that a restart does not wait forever."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from duotrain.protocol.messages import RunEnded
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.state_directory import add_checksum, read_checked_file

RUN_END_FILE_NAME = "finished.v1"
POLL_SECONDS = 0.1


class RunEndFile:
    """The file only shortens waits. A corrupt, missing or unwritable one means no known end."""

    def __init__(self, state_directory: Path, job_hash: bytes) -> None:
        self.run_end: RunEnded | None = None
        self._path = state_directory / RUN_END_FILE_NAME
        self._job_hash = job_hash
        if (content := _read_content(self._path)) and content[0] == job_hash:
            self.run_end = content[1]

    def store(self, run_end: RunEnded) -> None:
        if run_end != self.run_end:
            self.run_end = run_end
            with contextlib.suppress(OSError):
                encoded = msgspec.msgpack.encode((self._job_hash, run_end))
                self._path.write_bytes(add_checksum(encoded))
                sync_path(self._path)
                sync_path(self._path.parent)

    def remove(self) -> None:
        if self.run_end is not None:
            self.run_end = None
            with contextlib.suppress(OSError):
                self._path.unlink()
                sync_path(self._path.parent)


def has_ended_at(state_directory: Path, record_hash: bytes) -> bool:
    """Return whether the node has stored that no step can follow this record."""
    content = _read_content(state_directory / RUN_END_FILE_NAME)
    return content is not None and content[1].is_final and content[1].record_hash == record_hash


def _read_content(path: Path) -> tuple[bytes, RunEnded] | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.msgpack.decode(read_checked_file(path), type=tuple[bytes, RunEnded])
    return None


async def wait_until_idle(is_active: Callable[[], object], timeout_seconds: float) -> None:
    """Return once is_active() has been false for timeout_seconds without interruption."""
    idle_seconds = 0.0
    while True:
        await asyncio.sleep(POLL_SECONDS)
        idle_seconds = 0.0 if is_active() else idle_seconds + POLL_SECONDS
        if idle_seconds > timeout_seconds:
            return
