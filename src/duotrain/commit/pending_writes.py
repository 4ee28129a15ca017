"""Measures how long a ledger's threads have been blocked, as they are by a stuck fsync."""

import asyncio
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import TypeVar

Result = TypeVar("Result")

PART_BYTES = 2**24
"""A longer payload is hashed, read and written in parts, each of which counts as progress."""

_thread_state = threading.local()


def record_progress() -> None:
    """Restart the timer of the calling thread's PendingWrites, if it has one."""
    if (writes := getattr(_thread_state, "writes", None)) is not None:
        writes.progress_time = time.monotonic()


def iterate_byte_spans(byte_count: int) -> Iterator[slice]:
    """Yield at least one span. Each later one counts as progress."""
    yield slice(0, PART_BYTES)
    for start in range(PART_BYTES, byte_count, PART_BYTES):
        record_progress()
        yield slice(start, start + PART_BYTES)


class PendingWrites:
    def __init__(self) -> None:
        self._start_times: list[float] = []
        self.progress_time = -math.inf

    def get_oldest_seconds(self) -> float:
        """Return for how long the oldest running call has seen no progress, or 0."""
        now = time.monotonic()
        return now - max(min(self._start_times.copy(), default=now), min(now, self.progress_time))

    def submit(self, executor: Executor, function: Callable[[], Result]) -> asyncio.Future[Result]:
        """Run function in executor. A running call counts even if its future is cancelled."""

        def call_function() -> Result:
            _thread_state.writes = self
            self._start_times.append(start_time := time.monotonic())
            try:
                return function()
            finally:
                self._start_times.remove(start_time)

        return asyncio.get_running_loop().run_in_executor(executor, call_function)
