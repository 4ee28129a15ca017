"""A coordinator's copies of the banks' own validation metrics, which only each bank can decrypt."""

import asyncio
import contextlib
import os
from pathlib import Path

from duotrain.protocol.messages import ENCRYPTED_METRICS_BYTES, Attempt, OwnMetrics
from duotrain.system.concurrency import create_thread_pool

METRICS_DIRECTORY_NAME = "encrypted-metrics"
_MAX_INDEX_DISTANCE = 8
"""A validation that precedes the newest by more records is closed, and accepts no metrics."""


class MetricsStore:
    """One file per record index, with one slot per silo.

    The silo authenticates its slot, and the serving replica and the other server have copies. So
    no write is fsynced, and an I/O error counts as a missing copy.
    """

    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / METRICS_DIRECTORY_NAME
        self._pool = create_thread_pool(1, "metrics")  # Each read follows all earlier writes.
        self._expected: dict[tuple[bytes, int], int] = {}

    def expect_metrics(self, attempt: Attempt) -> None:
        """Accept one message from each participant, and none for an attempt that this replaces."""
        self._expected = {
            key: index
            for key, index in self._expected.items()
            if 0 < attempt.index - index <= _MAX_INDEX_DISTANCE
        } | {(attempt.id, silo_index): attempt.index for silo_index in attempt.participants}

    def store_metrics(self, silo_index: int, message: OwnMetrics) -> None:
        if (index := self._expected.pop((message.attempt_id, silo_index), None)) is not None:
            loop = asyncio.get_running_loop()
            loop.run_in_executor(
                self._pool, self._write_slot, index, silo_index, message.ciphertext
            )

    async def read_metrics(self, index: int, silo_index: int) -> bytes:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._pool, self._read_slot, index, silo_index)

    async def read_file(self, index: int) -> bytes:
        """Return every silo's slot, for the standby."""
        return await asyncio.get_running_loop().run_in_executor(self._pool, self._read_file, index)

    def store_file(self, index: int, content: bytes) -> None:
        asyncio.get_running_loop().run_in_executor(self._pool, self._write_slot, index, 0, content)

    def _read_file(self, index: int) -> bytes:
        with contextlib.suppress(OSError):
            return (self._directory / str(index)).read_bytes()
        return b""

    def _write_slot(self, index: int, silo_index: int, ciphertext: bytes) -> None:
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            (path := self._directory / str(index)).touch()
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), ciphertext, silo_index * ENCRYPTED_METRICS_BYTES)

    def _read_slot(self, index: int, silo_index: int) -> bytes:
        offset = silo_index * ENCRYPTED_METRICS_BYTES
        with contextlib.suppress(OSError), (self._directory / str(index)).open("rb") as file:
            return os.pread(file.fileno(), ENCRYPTED_METRICS_BYTES, offset)
        return b""
