"""Forked processes that end with their parent, and whose own end the parent always detects.

Each has its own connection. `ProcessPoolExecutor` shares one among its workers, and blocks forever
if a worker is killed in the middle of a result.
"""

import contextlib
import gc
import multiprocessing
import os
import queue
import threading
import traceback
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, TypeVar

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")


class ProcessEndedError(RuntimeError):
    """A forked process has ended before its answer."""


@contextlib.contextmanager
def translate_connection_errors() -> Iterator[None]:
    try:
        yield
    except (OSError, EOFError) as error:
        raise ProcessEndedError("a forked process has ended before its answer") from error


@contextlib.contextmanager
def fork_process(serve: Callable[[Connection], None]) -> Iterator[Connection]:
    """Yield a connection to a process that runs `serve` until the block ends."""
    context = multiprocessing.get_context("fork")
    connection, child_connection = context.Pipe()
    with connection:
        with child_connection:
            process = context.Process(target=_run_child, args=(serve, child_connection))
            gc.freeze()  # A finalizer of inherited garbage could wait for a thread of the parent.
            try:
                process.start()
            finally:
                gc.unfreeze()
        try:
            yield connection
        finally:
            process.kill()
            process.join()


@contextlib.contextmanager
def fork_workers(
    function: Callable[[_Argument], _Result], count: int
) -> Iterator[Callable[[_Argument], _Result]]:
    """Yield a thread-safe function that calls `function` in an idle one of `count` processes."""
    idle_connections: queue.SimpleQueue[Connection] = queue.SimpleQueue()

    def call_worker(argument: _Argument) -> _Result:
        connection = idle_connections.get()
        try:
            with translate_connection_errors():
                connection.send(argument)
                outcome: _Result | Exception = connection.recv()
        finally:
            idle_connections.put(connection)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    with contextlib.ExitStack() as stack:
        for _ in range(count):
            idle_connections.put(stack.enter_context(fork_process(partial(_serve_calls, function))))
        yield call_worker


def _serve_calls(function: Callable[[Any], Any], connection: Connection) -> None:
    while True:
        argument = connection.recv()
        try:
            outcome = function(argument)
        except Exception as error:
            error.add_note(traceback.format_exc())  # Pickling drops the traceback.
            outcome = error
        connection.send(outcome)


def _run_child(serve: Callable[[Connection], None], connection: Connection) -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    serve(connection)


def _exit_with_parent() -> None:
    """End this process once the parent has ended, even by SIGKILL."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
