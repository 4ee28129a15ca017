"""Writes a silo's files in threads, so that it answers pings, and detects a blocked write."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any, TypeVar

from duotrain.system.concurrency import Notifier

MIN_WRITE_TIMEOUT_SECONDS = 2.0
MAX_WRITE_TIMEOUT_SECONDS = 10.0
"""Less than the orchestrator's timeout for an attempt without progress, which names no silo."""
WRITE_DURATION_MARGIN = 2.0
TIMEOUT_DECAY_PER_WRITE = 0.95

Result = TypeVar("Result")


class FileWriter:
    """The timeout follows the durations of recent writes, so a slow disk is not blocked."""

    def __init__(self, pool: Executor) -> None:
        self._pool = pool
        self._submission_times: dict[asyncio.Future[Any], float] = {}
        self._timeout_seconds = MIN_WRITE_TIMEOUT_SECONDS
        self._completions = Notifier()

    async def run_write(self, function: Callable[[], Result]) -> Result:
        """The write stays pending after a cancellation, also if it is only queued in `pool`."""
        loop = asyncio.get_running_loop()
        write = loop.run_in_executor(self._pool, function)
        self._submission_times[write] = loop.time()
        write.add_done_callback(self._record_completion)
        return await asyncio.shield(write)

    async def wait_until_idle(self) -> None:
        """Return, at once if possible, when the event loop may use what the writes change."""
        while self._submission_times:
            await self._completions.wait_for_change()

    def is_blocked(self) -> bool:
        """Return whether the oldest pending write has exceeded the timeout."""
        now = asyncio.get_running_loop().time()
        return now - min(self._submission_times.values(), default=now) > self._timeout_seconds

    def _record_completion(self, write: asyncio.Future[Any]) -> None:
        seconds = write.get_loop().time() - self._submission_times.pop(write)
        self._timeout_seconds = max(
            MIN_WRITE_TIMEOUT_SECONDS,
            min(MAX_WRITE_TIMEOUT_SECONDS, WRITE_DURATION_MARGIN * seconds),
            TIMEOUT_DECAY_PER_WRITE * self._timeout_seconds,
        )
        self._completions.notify()
        if not write.cancelled():
            write.exception()  # A closed attempt does not retrieve it, and asyncio would log that.


class PlanWriter(FileWriter):
    def __init__(self, write_file: Callable[[], None], pool: Executor) -> None:
        super().__init__(pool)
        self._write_file = write_file

    async def write_plans(self) -> None:
        await self.run_write(self._write_file)
