"""Writes a silo's deferred plans in a thread, and detects a write that is blocked."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor

MIN_WRITE_TIMEOUT_SECONDS = 2.0
MAX_WRITE_TIMEOUT_SECONDS = 10.0
"""Less than the orchestrator's timeout for an attempt without progress, which names no silo."""
WRITE_DURATION_MARGIN = 2.0
TIMEOUT_DECAY_PER_WRITE = 0.95


class PlanWriter:
    """The timeout follows the durations of recent writes, so a slow disk is not blocked."""

    def __init__(self, write_file: Callable[[], None], pool: Executor) -> None:
        self._write_file = write_file
        self._pool = pool
        self._submission_times: dict[asyncio.Future[None], float] = {}
        self._timeout_seconds = MIN_WRITE_TIMEOUT_SECONDS

    async def write_plans(self) -> None:
        """The write stays pending after a cancellation, also if it is only queued in `pool`."""
        loop = asyncio.get_running_loop()
        write = loop.run_in_executor(self._pool, self._write_file)
        self._submission_times[write] = loop.time()
        write.add_done_callback(self._record_completion)
        await asyncio.shield(write)

    def is_blocked(self) -> bool:
        """Return whether the oldest pending write has exceeded the timeout."""
        now = asyncio.get_running_loop().time()
        return now - min(self._submission_times.values(), default=now) > self._timeout_seconds

    def _record_completion(self, write: asyncio.Future[None]) -> None:
        seconds = write.get_loop().time() - self._submission_times.pop(write)
        self._timeout_seconds = max(
            MIN_WRITE_TIMEOUT_SECONDS,
            min(MAX_WRITE_TIMEOUT_SECONDS, WRITE_DURATION_MARGIN * seconds),
            TIMEOUT_DECAY_PER_WRITE * self._timeout_seconds,
        )
        if not write.cancelled():
            write.exception()  # A closed attempt does not retrieve it, and asyncio would log that.
