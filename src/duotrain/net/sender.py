"""The output side of a TLS stream: encryption, the backlog and the socket's writes."""

import socket
import threading
from collections import deque
from collections.abc import Callable

from duotrain.net.frames import Part
from duotrain.net.send_thread import SendThread
from duotrain.net.sockets import count_unacknowledged_bytes
from duotrain.net.tls import CHUNK_BYTES, TlsSession


class TlsSender:
    """Writes go to the kernel at once, and what it rejects waits in a backlog.

    Every public method is thread-safe. `on_error` is called, in any thread, if a write fails.
    """

    def __init__(
        self,
        sock: socket.socket,
        session: TlsSession,
        send_thread: SendThread,
        on_error: Callable[[], object],
    ) -> None:
        self.bytes_sent = 0
        self.backlog_bytes = 0
        self.has_queued_output = False
        self._socket = sock
        self._session = session
        self._lock = threading.RLock()
        self._send_thread = send_thread
        self._on_error = on_error
        self._backlog: deque[memoryview] = deque()
        self._is_writable = True

    def write(self, parts: list[Part]) -> None:
        """Encrypt and send `parts`, which are whole frames."""
        with self._lock:
            offset = stop = 0
            try:
                while offset == stop and self._is_writable:
                    offset, stop = self._session.encrypt(parts, offset), offset + CHUNK_BYTES
                    self._send_output()
            except MemoryError:  # The peer would read later frames as the rest of this one.
                self.fail_stream()
                raise
            if self._backlog or self.has_queued_output:
                self._update_wakeup()

    def send_session_output(self) -> None:
        """Send the handshake messages or the alert that the TLS session has produced."""
        with self._lock:
            self._send_output()
            self._update_wakeup()

    def flush(self) -> None:
        """Send as much of the backlog as the kernel takes."""
        with self._lock:
            try:
                self._flush_backlog()
            except MemoryError:
                self.fail_stream()
                raise
            self._update_wakeup()

    def fail_stream(self) -> None:
        """Discard the backlog and all later writes, and call `on_error`."""
        with self._lock:
            self._stop_writing()
            self._on_error()

    def count_acknowledged_bytes(self) -> int:
        """Return the part of `bytes_sent` that has arrived, or 0 once writing has stopped."""
        with self._lock:
            if not self._is_writable:
                return 0
            return self.bytes_sent - count_unacknowledged_bytes(self._socket)

    def release(self) -> None:
        """Discard the backlog. Afterwards no thread uses the socket or the session."""
        with self._lock:
            self._stop_writing()
            self._update_wakeup()
            del self._session

    def _update_wakeup(self) -> None:
        has_output = bool(self._backlog)
        if has_output and not self.has_queued_output:
            self._send_thread.add_writer(self._socket.fileno(), self.flush)
        elif self.has_queued_output and not has_output:
            self._send_thread.remove_writer(self._socket.fileno())
        self.has_queued_output = has_output

    def _send_output(self) -> None:
        output = self._session.take_output()
        if self._backlog:
            # No other thread can flush while the caller encrypts a long message.
            self._flush_backlog()
        if not self._backlog:
            output = output[self._send_bytes(output) :]
        if output and self._is_writable:
            self._backlog.append(memoryview(bytes(output)))
            self.backlog_bytes += len(output)

    def _send_bytes(self, ciphertext: memoryview) -> int:
        """Return the number of bytes that the kernel took."""
        try:
            byte_count = self._socket.send(ciphertext)
        except BlockingIOError:
            return 0
        except OSError:
            self.fail_stream()
            return 0
        self.bytes_sent += byte_count
        return byte_count

    def _flush_backlog(self) -> None:
        while self._backlog and (byte_count := self._send_bytes(self._backlog[0])):
            self.backlog_bytes -= byte_count
            if byte_count < len(self._backlog[0]):
                self._backlog[0] = self._backlog[0][byte_count:]
                return
            self._backlog.popleft()

    def _stop_writing(self) -> None:
        self._is_writable = False
        self._backlog.clear()
        self.backlog_bytes = 0
