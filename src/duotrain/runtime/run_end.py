"""A node's durable memory that its run has ended, so that a restart does not wait forever."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from duotrain.errors import StorageError
from duotrain.protocol.messages import RunEnded
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.state_file import StateFile

RUN_END_FILE_NAME = "finished.v1"
POLL_SECONDS = 0.1


class RunEndFile:
    """The file only shortens waits. A corrupt, missing or unwritable one means no known end."""

    def __init__(self, state_directory: Path, job_hash: bytes) -> None:
        self.run_end: RunEnded | None = None
        self._file = _get_file(state_directory)
        self._job_hash = job_hash
        if (content := self._file.read_cached_value()) and content[0] == job_hash:
            self.run_end = content[1]

    @property
    def path(self) -> Path:
        return self._file.path

    def store(self, run_end: RunEnded) -> None:
        if run_end != self.run_end:
            self.run_end = run_end
            with contextlib.suppress(StorageError):
                self._file.overwrite_value((self._job_hash, run_end))

    def remove(self) -> None:
        if self.run_end is not None:
            self.run_end = None
            with contextlib.suppress(StorageError):
                self._file.remove_file()


def has_ended_at(state_directory: Path, record_hash: bytes) -> bool:
    """Return whether the node has stored that no step can follow this record."""
    content = _get_file(state_directory).read_cached_value()
    return content is not None and content[1].is_final and content[1].record_hash == record_hash


def _get_file(state_directory: Path) -> StateFile[tuple[bytes, RunEnded]]:
    return StateFile(state_directory / RUN_END_FILE_NAME, tuple[bytes, RunEnded], PUBLIC_MODE)


async def wait_until_idle(is_active: Callable[[], object], timeout_seconds: float) -> None:
    """Return once is_active() has been false for timeout_seconds without interruption."""
    idle_seconds = 0.0
    while True:
        await asyncio.sleep(POLL_SECONDS)
        idle_seconds = 0.0 if is_active() else idle_seconds + POLL_SECONDS
        if idle_seconds > timeout_seconds:
            return
