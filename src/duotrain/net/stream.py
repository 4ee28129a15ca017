"""A byte stream over a non-blocking socket and a TLS session."""

import asyncio
import contextlib
import socket
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, Protocol

from duotrain.net.bulk_queue import BulkQueue
from duotrain.net.errors import ConnectionClosed, PeerRefused, ProtocolError
from duotrain.net.frames import BULK_CANCEL_FRAME
from duotrain.net.sockets import describe_os_error, read_send_state, set_unsent_limit
from duotrain.net.tls import CHUNK_BYTES, RECORD_OVERHEAD_BYTES, TlsContext, TlsSession

MAX_QUEUED_BYTES = 2**30
# Bulk data enters the kernel only while its unsent bytes take less than this at TCP's current rate.
# That is the longest delay that it adds to an ordinary message (journal/send-priorities.md).
UNSENT_SECONDS = 0.004
MIN_UNSENT_BYTES = 32 * 1024
MAX_UNSENT_BYTES = 2 * 2**20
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

    Bulk messages wait unencrypted, because TLS records cannot be reordered. They are written in
    fragments while there is no backlog and the kernel has few unsent bytes.

    A closed stream lingers: it flushes both queues, sends FIN and discards input until the peer's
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
        self._bulk_queue = BulkQueue()
        self._unsent_limit = 0
        self._is_writable = True
        self._is_awaiting_writability = False
        self._handshake_ended = asyncio.Event()
        self._queue_shrunk = asyncio.Event()
        self._released = asyncio.Event()
        self.resume_reading()
        if not context.is_server:
            self._advance_handshake()

    @property
    def queued_bytes(self) -> int:
        """The bytes of the backlog and the bulk queue."""
        return self.backlog_bytes + self._bulk_queue.byte_count

    async def wait_established(self) -> None:
        """Wait for the TLS handshake. Raise ConnectionClosed if it fails."""
        await self._handshake_ended.wait()
        if self.error is not None:
            raise self.error

    async def wait_flushed(self, max_queued_bytes: int) -> None:
        """Wait until all but `max_queued_bytes` are in the kernel or have been discarded."""
        while self.queued_bytes > max_queued_bytes:
            self._queue_shrunk.clear()
            await self._queue_shrunk.wait()

    async def wait_released(self) -> None:
        """Wait until the socket is closed."""
        await self._released.wait()

    def write(self, parts: Iterable[bytes | memoryview]) -> None:
        """Encrypt and send `parts` in chunks. Do nothing on a closed stream.

        The write that reaches MAX_BYTES_PER_KEY is delivered, and closes the stream.
        """
        if self._admit_write():
            self._encrypt_parts(parts)
            self._finish_write()

    def write_bulk(self, message: Any, header: bytes, views: list[memoryview]) -> None:
        """Queue an encoded `message` behind all other output. Do nothing on a closed stream."""
        if self._admit_write():
            self._bulk_queue.append(message, header, views)
            self._flush_queues()

    def discard_bulk(self, is_obsolete: Callable[[Any], bool]) -> None:
        """Remove the bulk messages that `is_obsolete` selects, even one that is partly sent."""
        if self._bulk_queue.byte_count:
            if self._bulk_queue.discard(is_obsolete):
                self._encrypt_parts([BULK_CANCEL_FRAME])
            self._flush_queues()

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
        if isinstance(error, PeerRefused):
            self._bulk_queue.clear()
        self._finish_write()
        self._consumer.handle_close(error)

    def abort(self, cause: str) -> None:
        """Close the socket now and discard the backlog."""
        if not self.is_released:
            self.pause_reading()
            self._stop_writing()
            self._update_writer()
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
        self._finish_write()
        if self.is_established:
            self._handshake_ended.set()
        return self.is_established

    def _admit_write(self) -> bool:
        if self.error is None and self.queued_bytes > MAX_QUEUED_BYTES:
            self.abort(f"it left more than {MAX_QUEUED_BYTES} bytes unread")
        return self.error is None and self._is_writable

    def _encrypt_parts(self, parts: Iterable[bytes | memoryview]) -> None:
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

    def _flush_queues(self) -> None:
        self._flush_backlog()
        if self._bulk_queue.byte_count and not self._backlog:
            self._send_fragments()
        self._finish_write()

    def _send_fragments(self) -> None:
        """Fill the kernel's unsent queue up to its limit."""
        limit, unsent_bytes = self._measure_unsent_queue()
        free_bytes = limit - unsent_bytes
        while free_bytes >= limit // 4 and self._bulk_queue.byte_count and not self._backlog:
            parts = self._bulk_queue.pop_frames(min(free_bytes, CHUNK_BYTES) // 8 * 8)
            free_bytes -= sum(map(len, parts))
            self._encrypt_parts(parts)

    def _measure_unsent_queue(self) -> tuple[int, int]:
        """Return the limit for the kernel's unsent bytes, and their number."""
        bytes_per_second, unsent_bytes = read_send_state(self._socket)
        limit = int(bytes_per_second * UNSENT_SECONDS) if bytes_per_second else MAX_UNSENT_BYTES
        return min(max(limit, MIN_UNSENT_BYTES), MAX_UNSENT_BYTES), unsent_bytes

    def _finish_write(self) -> None:
        """Update everything that depends on the queues: the writer, the waiters and the FIN."""
        if self.error is None and self.bytes_sent + self.backlog_bytes >= MAX_BYTES_PER_KEY:
            reason = f"the TLS key for {self.peer_label} has reached its usage limit"
            self.close(ConnectionClosed(reason))
        if self._bulk_queue.byte_count and not self._backlog:
            self._set_unsent_limit(self._measure_unsent_queue()[0])
        self._update_writer()
        if self.error is not None and not self.queued_bytes:
            self._send_fin()

    def _update_writer(self) -> None:
        has_output = self.queued_bytes > 0
        if has_output and not self._is_awaiting_writability:
            self._loop.add_writer(self._socket.fileno(), self._flush_queues)
        elif self._is_awaiting_writability and not has_output:
            self._loop.remove_writer(self._socket.fileno())
        if self._is_awaiting_writability:
            self._queue_shrunk.set()
        self._is_awaiting_writability = has_output

    def _set_unsent_limit(self, byte_count: int) -> None:
        self._unsent_limit = byte_count
        set_unsent_limit(self._socket, byte_count)

    def _send_output(self) -> None:
        output = self.session.take_output()
        if self._backlog:
            # The event loop cannot flush while the caller encrypts a long message or computes.
            self._flush_backlog()
        if not self._backlog:
            output = self._send_bytes(output)
        if output and self._is_writable:
            self._backlog.append(memoryview(bytes(output)))
            self.backlog_bytes += len(output)

    def _send_bytes(self, ciphertext: memoryview) -> memoryview:
        """Return the part of `ciphertext` that the kernel did not take."""
        if self._unsent_limit:
            # The limit only sets the time of a wake-up. It must not reject encrypted bytes.
            self._set_unsent_limit(0)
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

    def _stop_writing(self) -> None:
        self._is_writable = False
        self._backlog.clear()
        self.backlog_bytes = 0
        self._bulk_queue.clear()

    def _send_fin(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
