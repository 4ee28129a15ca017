"""The output side of a TLS stream: encryption, the backlog and the socket's writes."""

import socket
import threading
from collections import deque
from collections.abc import Callable

import numpy as np

from duotrain.net.errors import ProtocolError
from duotrain.net.frames import Part
from duotrain.net.retransmission import enable_reset_on_close, is_retransmission_delayed
from duotrain.net.send_thread import SendThread
from duotrain.net.sockets import count_unacknowledged_bytes, count_unsent_bytes
from duotrain.net.tls import CHUNK_BYTES, TlsSession

MIN_DEFERRED_BYTES = 2**24
"""Encrypting a longer array at once would keep the event loop from answering other peers."""
MAX_CHUNKS_PER_FLUSH = 16


def _is_deferrable(part: Part) -> bool:
    return isinstance(part, np.ndarray) and part.nbytes > MIN_DEFERRED_BYTES and part.data.readonly


class TlsSender:
    """Writes go to the kernel at once, and what it rejects waits in a backlog.

    A large read-only array, and all that follows it, is encrypted only as the kernel takes it.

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
        self._plaintext: deque[memoryview] = deque()  # Follows `_backlog`, and counts as backlog.
        self._is_writable = True

    def write(self, parts: list[Part]) -> None:
        """Encrypt and send `parts`, which are whole frames."""
        with self._lock:
            offset = stop = 0
            try:
                if self._plaintext or any(map(_is_deferrable, parts)):
                    self._defer_parts(parts)
                    self._update_wakeup()
                    return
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
                self._flush_plaintext()
            except ProtocolError:
                self.fail_stream()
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

    def count_unsent_bytes(self) -> int:
        """Return the bytes that are written but have not left the host."""
        with self._lock:
            return self.backlog_bytes + count_unsent_bytes(self._socket) if self._is_writable else 0

    def prepare_reset_if_delayed(self) -> bool:
        """If TCP's backoff delays the output, make closing send a reset, and return True."""
        with self._lock:
            if is_delayed := self._is_writable and is_retransmission_delayed(self._socket):
                enable_reset_on_close(self._socket)
            return is_delayed

    def release(self) -> None:
        """Discard the backlog. Afterwards no thread uses the socket or the session."""
        with self._lock:
            self._stop_writing()
            self._update_wakeup()
            del self._session

    def _update_wakeup(self) -> None:
        has_output = bool(self._backlog or self._plaintext)
        if has_output and not self.has_queued_output:
            self._send_thread.add_writer(self._socket.fileno(), self.flush)
        elif self.has_queued_output and not has_output:
            self._send_thread.remove_writer(self._socket.fileno())
        self.has_queued_output = has_output

    def _defer_parts(self, parts: list[Part]) -> None:
        for part in parts if self._is_writable else ():
            view = part.data if isinstance(part, np.ndarray) else memoryview(part)
            content = view.cast("B") if _is_deferrable(part) else memoryview(view.tobytes())
            if content:
                self._plaintext.append(content)
                self.backlog_bytes += len(content)

    def _flush_plaintext(self) -> None:
        for _ in range(MAX_CHUNKS_PER_FLUSH):
            if self._backlog or not self._plaintext:
                return
            content = self._plaintext.popleft()
            byte_count = self._session.encrypt([content], 0)
            if byte_count < len(content):
                self._plaintext.appendleft(content[byte_count:])
            self.backlog_bytes -= byte_count
            self._send_output()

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
        self._plaintext.clear()
        self.backlog_bytes = 0
