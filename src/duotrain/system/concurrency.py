"""Structured concurrency that raises the first error itself, not an exception group.

`run_all` and `run_first` end only after their children. Once a task is cancelled, its descendants
in these two run nothing but their cleanup. `asyncio.wait` and `gather` lack one of these each.
"""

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


class _Scope(asyncio.Future[asyncio.Future[Any] | None]):
    """What the parent of `children` awaits. The result is the child that ended the scope early.

    Task.cancel calls `cancel` of the future that its task awaits, so one call reaches every
    descendant. Children are cancelled first, so their cleanup precedes the parent's.
    """

    def __init__(self, awaitables: Iterable[Awaitable[Any]], ends_at_result: bool) -> None:
        super().__init__()
        self.children = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
        self._ends_at_result = ends_at_result
        self._running_count = len(self.children)
        for child in self.children:
            child.add_done_callback(self._handle_child_end)
        if not self.children:
            self.set_result(None)

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self._cancel_children()
        return super().cancel(msg)

    async def join_children(self) -> Any:
        """Return the result of the child that ended the scope, or raise its error."""
        cancellation = None
        try:
            while not (self.done() and all(child.done() for child in self.children)):
                try:
                    await (asyncio.wait(self.children) if self.done() else self)
                except asyncio.CancelledError as error:
                    cancellation = error
            if cancellation is not None:
                raise cancellation
            return None if (child := self.result()) is None else child.result()
        finally:
            cancellation = None  # Its traceback refers to this frame.
            discard_futures(self.children)

    def _handle_child_end(self, child: asyncio.Future[Any]) -> None:
        self._running_count -= 1
        if self.done():
            return
        if self._ends_at_result:
            child = next(other for other in self.children if other.done())
        elif not child.cancelled() and child.exception() is None:
            if not self._running_count:
                self.set_result(None)
            return
        self._cancel_children()
        self.set_result(child)

    def _cancel_children(self) -> None:
        for child in self.children:
            if not child.done():
                child.cancel()


async def run_all(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Return every result in order. An error or a cancellation cancels the others."""
    scope = _Scope(awaitables, ends_at_result=False)
    await scope.join_children()
    return [child.result() for child in scope.children]


async def run_first(*awaitables: Awaitable[Any]) -> Any:
    """Return the first result or raise the first error, and cancel the others.

    If several end together, the earliest argument counts.
    """
    return await _Scope(awaitables, ends_at_result=True).join_children()


async def run_with_heartbeat(
    awaitable: Awaitable[Result], send_heartbeat: Callable[[], None], interval_seconds: float = 0.1
) -> Result:
    """Return the result of `awaitable`, and call `send_heartbeat` periodically until then."""

    async def send_heartbeats() -> None:
        while True:
            send_heartbeat()
            await asyncio.sleep(interval_seconds)

    result: Result = await run_first(awaitable, send_heartbeats())
    return result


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


async def run_to_completion(function: Callable[[], Result]) -> Result:
    """Like `run_in_daemon_thread`, but a cancellation takes effect once function has returned."""
    task = asyncio.create_task(run_in_daemon_thread(function))
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        await asyncio.wait([task])
        raise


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
    """Retrieving a task's CancelledError frees its traceback, whose frames hold large arrays."""
    with contextlib.suppress(asyncio.CancelledError):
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
