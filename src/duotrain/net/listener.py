"""Accepts TCP connections and runs one task for each."""

import asyncio
import errno
import resource
import socket
from collections.abc import Callable, Coroutine
from typing import Any

from duotrain.config.consortium import Address
from duotrain.net.sockets import describe_os_error

_ACCEPT_RETRY_SECONDS = 0.1
RESERVED_FILE_COUNT = 16
"""Clients never get these descriptors, so the process can still open its own files."""


def is_reserved_descriptor(sock: socket.socket) -> bool:
    """A new descriptor is the lowest free one, so all below that of `sock` are in use."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return limit != resource.RLIM_INFINITY and sock.fileno() >= limit - RESERVED_FILE_COUNT


class Listener:
    """Calls `start_connection(sock, peer_host)` for each client and runs the returned coroutine."""

    def __init__(
        self,
        sock: socket.socket,
        start_connection: Callable[[socket.socket, str], Coroutine[Any, Any, None]],
        on_problem: Callable[[str], None],
    ) -> None:
        self.address = Address(*sock.getsockname()[:2])
        self._socket = sock
        self._start_connection = start_connection
        self._on_problem = on_problem
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False
        self._resume_accepting()

    def close(self) -> None:
        """Release the port and cancel the unfinished tasks, which closes their connections."""
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
            for task in self._tasks:
                task.cancel()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._accept_clients)

    def _accept_client(self) -> tuple[socket.socket, Any]:
        sock, peer_address = self._socket.accept()
        if is_reserved_descriptor(sock):
            sock.close()
            raise OSError(errno.EMFILE, "")
        return sock, peer_address

    def _accept_clients(self) -> None:
        while True:
            try:
                sock, peer_address = self._accept_client()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting)
                self._on_problem(
                    f"cannot accept a connection on {self.address}: {describe_os_error(error)}; "
                    "check the limit on open files (ulimit -n)"
                )
                return
            task = self._loop.create_task(self._start_connection(sock, peer_address[0]))
            self._tasks.add(task)
            task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        """Report an error now. By default, asyncio does so only when it collects the task."""
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            context = {"message": "A connection's task failed", "exception": error}
            self._loop.call_exception_handler(context)
