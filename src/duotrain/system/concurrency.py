"""Structured concurrency that raises the first error itself, not an exception group."""

import asyncio
import concurrent.futures
import contextlib
import sys
import threading
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from duotrain.errors import DuotrainError
from duotrain.system.internal_errors import log_internal_error

Result = TypeVar("Result")


async def run_all(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Return every result in order. An error or a cancellation cancels the others."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*futures)
    finally:
        discard_futures(futures)


async def run_first(*awaitables: Awaitable[Any]) -> Any:
    """Return the first result or raise the first error, and cancel the others."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        return next(future for future in futures if future.done()).result()
    finally:
        discard_futures(futures)


async def run_window(run_index: Callable[[int], Awaitable[None]], count: int, size: int) -> None:
    """Start run_index(0) to run_index(count - 1) in order, at most size of them at a time."""
    indexes = iter(range(count))

    async def run_slot() -> None:
        for index in indexes:
            await run_index(index)

    await (run_slot() if count == 1 else run_all(run_slot() for _ in range(min(count, size))))


async def run_in_daemon_thread(function: Callable[[], Result]) -> Result:
    """Like asyncio.to_thread, but the process can exit while function still runs."""
    future: concurrent.futures.Future[Result] = concurrent.futures.Future()

    def run_function() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)


def create_thread_pool(thread_count: int, name: str) -> concurrent.futures.ThreadPoolExecutor:
    """Return a pool whose threads already run, for work that a node submits during training.

    Thread.start never returns if the new thread lacks the memory to report that it has started.
    """
    pool = concurrent.futures.ThreadPoolExecutor(thread_count, name)
    _start_threads(pool, thread_count)
    return pool


def _start_threads(pool: concurrent.futures.ThreadPoolExecutor, thread_count: int) -> None:
    """A pool starts another thread only while all of its threads are busy."""
    are_submitted = threading.Event()
    try:
        for _ in range(thread_count):
            pool.submit(are_submitted.wait)
    finally:
        are_submitted.set()


def discard_futures(futures: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `futures`, and log each unexpected error other than the one that is being raised.

    Use this instead of `cancel`, which also suppresses asyncio's report of a finished task's error.
    """
    for future in futures:
        if future.cancel():  # A task whose child has just failed still ends with that error.
            future.add_done_callback(_log_unexpected_error)
        else:
            _log_unexpected_error(future)


def _log_unexpected_error(future: asyncio.Future[Any]) -> None:
    if not future.cancelled():
        error = future.exception()
        if error is not sys.exception() and not isinstance(error, DuotrainError):
            log_internal_error(error)


class Notifier:
    """Wakes the coroutines that wait for a condition on some changing state."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait_for_change(self) -> None:
        await self._event.wait()

    async def wait_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            await self._event.wait()

    async def wait_with_timeout(self, condition: Callable[[], object], seconds: float) -> bool:
        """Return whether condition holds, once it does or after that many seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self.wait_until(condition)
        return bool(condition())
