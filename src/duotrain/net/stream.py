"""A byte stream over a non-blocking socket and a TLS session."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import Protocol

from duotrain.net.errors import ConnectionClosed, PeerRefused, ProtocolError
from duotrain.net.frames import Part
from duotrain.net.send_thread import SendThread
from duotrain.net.sender import TlsSender
from duotrain.net.sockets import (
    describe_os_error,
    enable_arrival_times,
    read_with_timestamp,
    restart_bbr,
    set_max_pacing_rate,
)
from duotrain.net.tls import TlsContext, TlsSession
from duotrain.net.window_monitor import WindowMonitor

MAX_QUEUED_BYTES = 2**30
# RFC 8446, section 5.5, allows one AES-GCM key 2**24.5 full records, or 2**38.5 bytes. OpenSSL does
# not count them and the binding lacks SSL_key_update, so the stream ends and its client reconnects.
MAX_BYTES_PER_KEY = 2**38
# Reads of one socket before other callbacks get a turn.
_MAX_READS_PER_CALLBACK = 16
MIN_RESTART_INTERVAL_SECONDS = 0.2


class StreamConsumer(Protocol):
    """The layer above a stream."""

    def consume_input(self, session: TlsSession) -> None:
        """Decrypt all input of `session`, or close the stream."""

    def flush_output(self) -> None:
        """Write any messages that are waiting, because the stream is about to end in order."""

    def handle_close(self, error: ConnectionClosed) -> None:
        """Learn that the stream has ended. It is called once."""


class TlsStream:
    """Owns a socket, and connects it and its `sender` to the event loop.

    A closed stream lingers: it flushes its queues, sends FIN and discards input until the peer's
    FIN. Closing a socket with unread input would send RST and lose the last frames or TLS alert.
    """

    def __init__(
        self,
        sock: socket.socket,
        context: TlsContext,
        send_thread: SendThread,
        consumer: StreamConsumer,
        peer_label: str,
        tls_name: str | None,
    ) -> None:
        self.peer_label = peer_label
        self.session = TlsSession(context, tls_name)
        # The reader reports a failed write, after the frames that the peer sent before it.
        self.sender = TlsSender(
            sock, self.session, send_thread, lambda: self._call_in_loop(self._read_socket)
        )
        self.max_queued_bytes = MAX_QUEUED_BYTES
        self.bytes_received = 0
        self.is_established = False
        self.is_reading = False
        self.is_released = False
        self.error: ConnectionClosed | None = None
        self.timestamp = b""
        """The kernel's timestamp of the latest input, after `measure_input`."""
        self._count_input: Callable[[int], None] | None = None
        self.max_rate: int | None = None
        self.window_monitor = WindowMonitor(sock)
        self._restart_time = 0.0
        self._socket = sock
        self._consumer = consumer
        self._input_buffer = context.input_buffer
        self._loop = asyncio.get_running_loop()
        self._is_writer_registered = self._has_scheduled_read = False
        self._handshake_ended = asyncio.Event()
        self._queue_shrunk = asyncio.Event()
        self._released = asyncio.Event()
        self.resume_reading()
        if not context.is_server:
            self._advance_handshake()

    async def wait_established(self) -> None:
        """Wait for the TLS handshake. Raise ConnectionClosed if it fails."""
        await self._handshake_ended.wait()
        if self.error is not None:
            raise self.error

    async def wait_flushed(self, max_queued_bytes: int) -> None:
        """Wait until all but `max_queued_bytes` are in the kernel or have been discarded."""
        while self.sender.backlog_bytes > max_queued_bytes:
            self._queue_shrunk.clear()
            await self._queue_shrunk.wait()

    async def wait_released(self) -> None:
        """Wait until the socket is closed."""
        await self._released.wait()

    def write(self, parts: list[Part]) -> None:
        """Encrypt and send `parts` in chunks. Do nothing on a closed stream.

        The write that reaches MAX_BYTES_PER_KEY is delivered, and closes the stream.
        """
        if self.admit_write():
            self.sender.write(parts)
            self._finish_write()

    def write_from_thread(self, parts: list[Part]) -> None:
        """Send `parts`. Unlike all other methods, this one may run outside the event loop."""
        if self.error is None:
            # The loop's thread closes a stream whose TLS session has failed.
            with contextlib.suppress(ProtocolError):
                self.sender.write(parts)
            if self.sender.has_queued_output or self.sender.bytes_sent >= MAX_BYTES_PER_KEY:
                self._call_in_loop(self._finish_write)

    def admit_write(self, waiting_bytes: int = 0) -> bool:
        """Return whether the stream is open. Abort it above `max_queued_bytes` of output."""
        if self.sender.backlog_bytes + waiting_bytes > self.max_queued_bytes and not self.error:
            self.abort(f"it left more than {self.max_queued_bytes} bytes unread")
        return self.error is None

    def measure_input(self, count_input: Callable[[int], None]) -> None:
        """Call `count_input` with the size of each read, and keep `timestamp` current."""
        self._count_input = count_input
        enable_arrival_times(self._socket)

    def limit_rate(self, bytes_per_second: int | None) -> None:
        """Pace all output that has not left yet. None removes the limit."""
        if bytes_per_second and self._loop.time() >= self._restart_time:
            self._restart_time = self._loop.time() + MIN_RESTART_INTERVAL_SECONDS
            if not self.sender.count_unsent_bytes():  # Otherwise, the path may be slower.
                restart_bbr(self._socket)
        if bytes_per_second != self.max_rate:
            self.max_rate = bytes_per_second
            set_max_pacing_rate(self._socket, bytes_per_second)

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
        if not self.is_released and not isinstance(error, PeerRefused):
            self._consumer.flush_output()
        self.error = error
        self._handshake_ended.set()
        self.resume_reading()
        self._finish_write()
        self._consumer.handle_close(error)

    def abort(self, cause: str) -> None:
        """Close the socket now and discard the queued output."""
        if not self.is_released:
            self.pause_reading()
            self.sender.release()
            if self._is_writer_registered:
                self._is_writer_registered = False
                self._loop.remove_writer(self._socket.fileno())
            self._queue_shrunk.set()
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
                if self._count_input is None:
                    byte_count = self._socket.recv_into(self._input_buffer)
                else:
                    byte_count, self.timestamp = read_with_timestamp(
                        self._socket, self._input_buffer
                    )
                    self._count_input(byte_count)
            except BlockingIOError:
                return
            except OSError as error:
                self.abort(describe_os_error(error))
                return
            if byte_count == 0:
                self.abort("it closed the connection")
            elif self.error is None:
                self._process_input(byte_count)
        if not self._has_scheduled_read:  # Otherwise, each loop iteration would add a further one.
            self._has_scheduled_read = True
            self._loop.call_soon(self._continue_reading)

    def _continue_reading(self) -> None:
        self._has_scheduled_read = False
        self._read_socket()

    def _process_input(self, byte_count: int) -> None:
        self.bytes_received += byte_count
        try:
            self.session.feed(byte_count)
            if self.is_established or self._advance_handshake():
                self._consumer.consume_input(self.session)
        except ProtocolError as error:
            self.sender.send_session_output()
            self.close(PeerRefused(f"cannot communicate with {self.peer_label}: {error}"))
        except MemoryError:  # Some input is lost, so the next byte's position in its frame is too.
            self.abort("this process ran out of memory")
            raise

    def _advance_handshake(self) -> bool:
        self.is_established = self.session.advance_handshake()
        self.sender.send_session_output()
        self._finish_write()
        if self.is_established:
            self._handshake_ended.set()
        return self.is_established

    def _flush_queues(self) -> None:
        self.sender.flush()
        self._finish_write()

    def _finish_write(self) -> None:
        """Update everything that depends on the queues: the writer, the waiters and the FIN."""
        sender = self.sender
        if sender.bytes_sent + sender.backlog_bytes >= MAX_BYTES_PER_KEY:
            reason = f"the TLS key for {self.peer_label} has reached its usage limit"
            self.close(ConnectionClosed(reason))
        has_output = sender.has_queued_output
        self._queue_shrunk.set()
        if self._is_writer_registered and not has_output:
            self._loop.remove_writer(self._socket.fileno())
        elif has_output and not self._is_writer_registered:
            self._loop.add_writer(self._socket.fileno(), self._flush_queues)
        self._is_writer_registered = has_output
        if self.error is not None and not has_output:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_WR)

    def _call_in_loop(self, callback: Callable[[], None]) -> None:
        with contextlib.suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(callback)
