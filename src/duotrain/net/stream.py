"""A byte stream over a non-blocking socket and a TLS session."""

import asyncio
import contextlib
import socket
from collections import deque
from collections.abc import Iterable
from typing import Protocol

from duotrain.net.errors import ConnectionClosed, PeerRefused, ProtocolError
from duotrain.net.sockets import describe_os_error
from duotrain.net.tls import CHUNK_BYTES, RECORD_OVERHEAD_BYTES, TlsContext, TlsSession

MAX_BACKLOG_BYTES = 2**30
# RFC 8446, section 5.5, allows one AES-GCM key 2**24.5 full records, or 2**38.5 bytes. OpenSSL does
# not count them and the binding lacks SSL_key_update, so the stream ends and its client reconnects.
MAX_BYTES_PER_KEY = 2**38
# Reads of one socket before other callbacks get a turn.
_MAX_READS_PER_CALLBACK = 16


class StreamConsumer(Protocol):
    """The layer above a stream."""

    def consume_input(self, session: TlsSession) -> None:
        """Decrypt all input of `session`, or close the stream."""

    def handle_close(self, error: ConnectionClosed) -> None:
        """Learn that the stream has ended. It is called once."""


class TlsStream:
    """Owns a socket. Writes go to the kernel at once, and what it rejects waits in a backlog.

    A closed stream lingers: it flushes the backlog, sends FIN and discards input until the peer's
    FIN. Closing a socket with unread input would send RST and lose the last frames or TLS alert.
    """

    def __init__(
        self, sock: socket.socket, context: TlsContext, consumer: StreamConsumer, peer_label: str
    ) -> None:
        self.peer_label = peer_label
        self.session = TlsSession(context)
        self.bytes_sent = 0
        self.bytes_received = 0
        self.backlog_bytes = 0
        self.is_established = False
        self.is_reading = False
        self.is_released = False
        self.error: ConnectionClosed | None = None
        self._socket = sock
        self._consumer = consumer
        self._input_buffer = context.input_buffer
        self._loop = asyncio.get_running_loop()
        self._backlog: deque[memoryview] = deque()
        self._is_writable = True
        self._handshake_ended = asyncio.Event()
        self._backlog_flushed = asyncio.Event()
        self._released = asyncio.Event()
        self.resume_reading()
        if not context.is_server:
            self._advance_handshake()

    async def wait_established(self) -> None:
        """Wait for the TLS handshake. Raise ConnectionClosed if it fails."""
        await self._handshake_ended.wait()
        if self.error is not None:
            raise self.error

    async def wait_flushed(self) -> None:
        """Wait until the backlog is in the kernel or has been discarded."""
        while self._backlog:
            self._backlog_flushed.clear()
            await self._backlog_flushed.wait()

    async def wait_released(self) -> None:
        """Wait until the socket is closed."""
        await self._released.wait()

    def write(self, parts: Iterable[bytes | memoryview]) -> None:
        """Encrypt and send `parts` in chunks. Do nothing on a closed stream.

        The write that reaches MAX_BYTES_PER_KEY is delivered, and closes the stream.
        """
        if self.error is not None or not self._is_writable:
            return
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            self.abort(f"it left more than {MAX_BACKLOG_BYTES} bytes unread")
            return
        pending_bytes = 0
        for part in parts:
            for offset in range(0, len(part), CHUNK_BYTES):
                chunk = part[offset : offset + CHUNK_BYTES]
                self.session.encrypt(chunk)
                pending_bytes += len(chunk) + RECORD_OVERHEAD_BYTES
                if pending_bytes >= CHUNK_BYTES // 2:
                    self._send_output()
                    pending_bytes = 0
        if pending_bytes:
            self._send_output()
        if self.bytes_sent + self.backlog_bytes >= MAX_BYTES_PER_KEY:
            reason = f"the TLS key for {self.peer_label} has reached its usage limit"
            self.close(ConnectionClosed(reason))

    def pause_reading(self) -> None:
        """Leave input in the kernel, so that TCP flow control stops the peer."""
        if self.is_reading:
            self.is_reading = False
            self._loop.remove_reader(self._socket.fileno())

    def resume_reading(self) -> None:
        """Undo `pause_reading`."""
        if not self.is_reading and not self.is_released:
            self.is_reading = True
            self._loop.add_reader(self._socket.fileno(), self._read_socket)

    def close(self, error: ConnectionClosed) -> None:
        """End the stream with `error` and start to linger. Later calls do nothing."""
        if self.error is not None:
            return
        self.error = error
        self._handshake_ended.set()
        self.resume_reading()
        if not self._backlog:
            self._send_fin()
        self._consumer.handle_close(error)

    def abort(self, cause: str) -> None:
        """Close the socket now and discard the backlog."""
        if not self.is_released:
            self.pause_reading()
            self._stop_writing()
            self.is_released = True
            self._socket.close()
            # The cycle collector does not see the size of OpenSSL's buffers, and would keep them.
            del self.session
            self._released.set()
            self.close(ConnectionClosed(f"lost the connection with {self.peer_label}: {cause}"))

    def _read_socket(self) -> None:
        # Read until EAGAIN, because uvloop calls a reader only once after a socket error.
        for _ in range(_MAX_READS_PER_CALLBACK):
            if not self.is_reading:
                return
            try:
                byte_count = self._socket.recv_into(self._input_buffer)
            except BlockingIOError:
                return
            except OSError as error:
                self.abort(describe_os_error(error))
                return
            if byte_count == 0:
                self.abort("it closed the connection")
            elif self.error is None:
                self._process_input(byte_count)
        self._loop.call_soon(self._read_socket)

    def _process_input(self, byte_count: int) -> None:
        self.bytes_received += byte_count
        self.session.feed(byte_count)
        try:
            if self.is_established or self._advance_handshake():
                self._consumer.consume_input(self.session)
        except ProtocolError as error:
            self._send_output()
            self.close(PeerRefused(f"cannot communicate with {self.peer_label}: {error}"))

    def _advance_handshake(self) -> bool:
        self.is_established = self.session.advance_handshake()
        self._send_output()
        if self.is_established:
            self._handshake_ended.set()
        return self.is_established

    def _send_output(self) -> None:
        output = self.session.take_output()
        if self._backlog:
            # The event loop cannot flush while the caller encrypts a long message or computes.
            self._flush_backlog()
        if not self._backlog:
            output = self._send_bytes(output)
        if output and self._is_writable:
            if not self._backlog:
                self._loop.add_writer(self._socket.fileno(), self._flush_backlog)
            self._backlog.append(memoryview(bytes(output)))
            self.backlog_bytes += len(output)

    def _send_bytes(self, ciphertext: memoryview) -> memoryview:
        """Return the part of `ciphertext` that the kernel did not take."""
        try:
            byte_count = self._socket.send(ciphertext)
        except BlockingIOError:
            return ciphertext
        except OSError:
            # The reader reports the failure, after the frames that the peer sent before it.
            self._stop_writing()
            self._loop.call_soon(self._read_socket)
            return ciphertext
        self.bytes_sent += byte_count
        return ciphertext[byte_count:]

    def _flush_backlog(self) -> None:
        while self._backlog:
            remainder = self._send_bytes(self._backlog[0])
            if not self._is_writable:
                return
            self.backlog_bytes -= len(self._backlog[0]) - len(remainder)
            if remainder:
                self._backlog[0] = remainder
                return
            self._backlog.popleft()
        self._loop.remove_writer(self._socket.fileno())
        self._backlog_flushed.set()
        if self.error is not None:
            self._send_fin()

    def _stop_writing(self) -> None:
        self._is_writable = False
        if self._backlog:
            self._loop.remove_writer(self._socket.fileno())
            self._backlog.clear()
            self.backlog_bytes = 0
            self._backlog_flushed.set()

    def _send_fin(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
