"""A node's durable memory that its run has ended, so that a restart does not wait forever."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from pathlib import Path

from duotrain.errors import DiskFullError, StorageError
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.messages import RunEnded
from duotrain.runtime.disk_space import retry_while_disk_is_full
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import run_in_daemon_thread

RUN_END_FILE_NAME = "finished.v1"
POLL_SECONDS = 0.1


class RunEndFile:
    """The file only shortens waits. A corrupt, missing or unwritable one means no known end.

    An event loop assigns `run_end` and then writes it in a thread.
    """

    def __init__(self, state_directory: Path, job_hash: bytes) -> None:
        self.run_end: RunEnded | None = None
        self._file = _get_file(state_directory)
        self._job_hash = job_hash
        if (content := self._file.read_cached_value()) and content[0] == job_hash:
            self.run_end = content[1]
        self._written_end = self.run_end
        self._write_lock = threading.Lock()

    @property
    def path(self) -> Path:
        return self._file.path

    @property
    def has_changes(self) -> bool:
        return self.run_end != self._written_end or self._write_lock.locked()

    def store(self, run_end: RunEnded | None) -> None:
        """After a full disk, `has_changes` remains true."""
        self.run_end = run_end
        with contextlib.suppress(DiskFullError):
            self.write_changes()

    def remove(self) -> None:
        self.store(None)

    def write_changes(self) -> None:
        """Raise only DiskFullError, after which the call can be repeated."""
        with self._write_lock:
            if (run_end := self.run_end) == self._written_end:
                return
            try:
                if run_end is None:
                    self._file.remove_file()
                else:
                    self._file.overwrite_value((self._job_hash, run_end))
            except StorageError as error:
                if isinstance(error, DiskFullError):
                    raise
            self._written_end = run_end

    async def write_in_thread(self) -> None:
        """After a full disk, `has_changes` remains true."""
        if self.has_changes:
            with contextlib.suppress(DiskFullError):
                await run_in_daemon_thread(self.write_changes)

    async def wait_until_written(self, monitor: Monitor) -> None:
        """Call before the node exits. Without the file, a restart would wait for exited nodes."""
        if self.has_changes:
            await retry_while_disk_is_full(monitor, self.write_changes, run_in_daemon_thread)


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
