"""Calls a function in a fresh child process, so that it cannot change the caller's state.

Importing PyTorch takes seconds, so a single-threaded fork server imports the function's module once
and forks for each call. Unlike that of `multiprocessing`, it never runs the caller's `__main__`,
and it is stopped when it is idle, which frees its memory.
"""

import contextlib
import gc
import importlib
import os
import pickle
import pkgutil
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from multiprocessing.connection import Connection, Pipe, wait
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from duotrain.errors import ConfigError
from duotrain.system.exit_status import is_crash_status, is_transient_error

IDLE_TIMEOUT_SECONDS = 20.0


class _Request(NamedTuple):
    function_name: str
    pickled_arguments: bytes
    search_path: list[str]
    environment: dict[str, str]
    working_directory: Path


class _ForkServer:
    """The caller's handle of the fork server. It serves one call at a time."""

    def __init__(self) -> None:
        self.reset_state()
        os.register_at_fork(after_in_child=self.reset_state)

    def reset_state(self) -> None:
        self._lock = threading.RLock()
        self._running: tuple[subprocess.Popen[bytes], Connection] | None = None
        self._idle_timer: threading.Timer | None = None

    def send_request(
        self, request: _Request, while_waiting: Callable[[], object]
    ) -> tuple[int, bytes]:
        """Return the child's exit status and its pickled result."""
        with self._lock:
            if self._idle_timer is not None:
                self._idle_timer.cancel()
            if self._running is not None and self._running[0].poll() is not None:
                self.stop_process()
            process, connection = self._running = self._running or _start_server()
            try:
                connection.send(request)
                while_waiting()
                response: tuple[int, bytes] = connection.recv()
            except (EOFError, ConnectionError):
                response = process.wait(), b""
            except BaseException:
                self.stop_process()
                raise
            self._idle_timer = threading.Timer(IDLE_TIMEOUT_SECONDS, self.stop_process)
            self._idle_timer.daemon = True
            self._idle_timer.start()
            return response

    def stop_process(self) -> None:
        with self._lock:
            if self._idle_timer is not None:
                self._idle_timer.cancel()
            if self._running is not None:
                (process, connection), self._running = self._running, None
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
                connection.close()


_fork_server = _ForkServer()
stop_fork_server = _fork_server.stop_process


def call_in_child(
    function_name: str, *arguments: object, while_waiting: Callable[[], object] = lambda: None
) -> Any:
    """Return the result of the function "module:name", or raise ConfigError.

    The child has the caller's current `sys.path`, environment and working directory. Its standard
    output and error are discarded.
    """
    request = _Request(
        function_name, pickle.dumps(arguments), list(sys.path), dict(os.environ), Path.cwd()
    )
    exit_status, content = _fork_server.send_request(request, while_waiting)
    if exit_status or not content:
        is_killed = exit_status < 0 and not is_crash_status(exit_status)
        raise _describe_failure(f"exited with status {exit_status}", is_killed)
    result = pickle.loads(content)
    if isinstance(result, ConfigError):
        raise result
    return result


def _describe_failure(cause: str, is_transient: bool) -> ConfigError:
    return ConfigError(
        f"the process that checks the job's PyTorch modules {cause}; "
        "check the free memory, and that the module's code runs in a plain Python program"
    ).mark_transient(is_transient)


def _start_server() -> tuple[subprocess.Popen[bytes], Connection]:
    connection, child_connection = Pipe()
    with child_connection:
        descriptor = child_connection.fileno()
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", __spec__.name, str(descriptor)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[descriptor],
            env=os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
            process_group=0,
        )
    return process, connection


def _serve_requests(connection: Connection) -> NoReturn:
    """Raise EOFError or ConnectionError when the caller has exited."""
    while True:
        request: _Request = connection.recv()
        sys.path[:] = request.search_path
        with contextlib.suppress(Exception):  # The child repeats the import, and reports its error.
            pkgutil.resolve_name(request.function_name)
        gc.freeze()  # Otherwise, the child's garbage collector would copy most pages.
        reader, writer = Pipe(duplex=False)
        with reader:
            with writer:
                if (process_id := os.fork()) == 0:
                    connection.close()
                    _run_child(request, writer)
            if connection in wait([connection, reader]):
                raise EOFError
            try:
                content = reader.recv_bytes()
            except (EOFError, OSError):
                content = b""
        connection.send((os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), content))


def _run_child(request: _Request, writer: Connection) -> NoReturn:
    try:
        gc.enable()
        os.environ.clear()
        os.environ.update(request.environment)
        importlib.invalidate_caches()
        try:
            os.chdir(request.working_directory)
            function = pkgutil.resolve_name(request.function_name)
            result = function(*pickle.loads(request.pickled_arguments))
        except ConfigError as error:  # Pickling drops its `__cause__`.
            result = error.mark_transient(is_transient_error(error))
        except Exception as error:
            result = _describe_failure(f"raised {error!r}", is_transient_error(error))
        writer.send_bytes(pickle.dumps(result))
        os._exit(0)
    finally:
        os._exit(1)


if __name__ == "__main__":
    gc.disable()  # Collections take a fifth of the time of PyTorch's import.
    try:
        _serve_requests(Connection(int(sys.argv[1])))
    except (EOFError, ConnectionError):
        os.killpg(os.getpid(), signal.SIGKILL)  # This process group includes a running child.
