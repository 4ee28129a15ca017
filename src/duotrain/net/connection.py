"""An ordered, authenticated channel for typed messages with int64 payloads."""

import asyncio
import copy
import math
import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import msgspec

from duotrain.config.consortium import Role
from duotrain.net import frames
from duotrain.net.errors import ConnectionClosed, PeerRefused, ProtocolError
from duotrain.net.send_thread import SendThread
from duotrain.net.sockets import get_arrival_time
from duotrain.net.stream import TlsStream
from duotrain.net.tail_probe import TailProbe
from duotrain.net.tls import TlsContext, TlsSession
from duotrain.net.uplink.bulk_queue import BulkChannel
from duotrain.net.uplink.link_meter import LinkMeter, PathMeter
from duotrain.net.uplink.link_scheduler import LinkScheduler
from duotrain.net.uplink.overload_detector import SendProgress
from duotrain.ring.types import Words
from duotrain.system.backlog import BacklogFullError

__all__ = ["Connection", "ConnectionClosed", "MessageHandler", "TransferHandler"]

MAX_QUEUE_BYTES = 64 * 2**20
MAX_QUEUE_LENGTH = 4096
SEND_CAPACITY_BYTES = 16 * 2**20
TASK_CAPACITY_BYTES = 128 * 2**20
"""For a running task's messages, which must not wait for the material of later tasks."""
CAPACITY_POLL_SECONDS = 0.003

MessageHandler: TypeAlias = Callable[[Any, Words], object]
MessageCodec: TypeAlias = Callable[[Any], Any]
TransferHandler: TypeAlias = Callable[[Any, int, bool], None]
"""Gets a message, the bytes of its header and payload, and whether it was received."""


class Connection:
    """One TLS connection. An Endpoint creates it and sets `peer_name`, `peer_role` and `hello`.

    `hello` is the first message of the side that connected, and is None on that side.
    """

    peer_name: str
    peer_role: Role
    listener_nonce: int
    """The process_nonce of the listener's greeting. Only the side that connected has it."""
    has_run_begun: bool
    """Likewise from the listener's greeting."""

    def __init__(
        self,
        sock: socket.socket,
        context: TlsContext,
        send_thread: SendThread,
        scheduler: LinkScheduler,
        message_decoder: msgspec.msgpack.Decoder[Any],
        peer_label: str,
        on_refusal: Callable[[str], None],
        tls_name: str | None = None,
    ) -> None:
        self.hello: Any = None
        self.on_transfer: TransferHandler | None = None
        self.compress_message: MessageCodec | None = None
        self.expand_message: MessageCodec | None = None
        """Inverts the peer's `compress_message` for `send`. An exception is like a handler's."""
        self.message_decoder = message_decoder
        self.input_time = -math.inf
        """The event loop's time of the latest input other than a heartbeat."""
        self._get_time = asyncio.get_running_loop().time
        self._on_refusal = on_refusal
        self._frame_decoder = frames.FrameDecoder()
        self._input_offset = 0
        self._handler: MessageHandler | None = None
        self._handler_error: Exception | None = None
        self._queue: deque[tuple[Any, Words, int]] = deque()
        self._queue_bytes = 0
        self._header_bytes = 0
        self._queue_changed = asyncio.Event()
        self._closed = asyncio.Event()
        self._scheduler = scheduler
        self._channel = BulkChannel(
            lambda parts: self.stream.write_from_thread(parts),
            lambda: self.stream.sender.fail_stream(),
        )
        self._is_streaming = False
        self._meters: tuple[LinkMeter, PathMeter] | None = None
        self.stream = TlsStream(sock, context, send_thread, self, peer_label, tls_name)
        self._tail_probe = TailProbe(self.stream)

    @property
    def is_closed(self) -> bool:
        """Whether the connection has ended. `receive` may still return queued messages."""
        return self.stream.error is not None

    @property
    def close_error(self) -> ConnectionClosed | None:
        """Why the connection ended, or None. It is a PeerRefused if either side refused."""
        return self.stream.error

    @property
    def bytes_sent(self) -> int:
        """The TLS bytes given to the kernel or waiting in the backlog."""
        return self.stream.sender.bytes_sent + self.stream.sender.backlog_bytes

    @property
    def bytes_acknowledged(self) -> int:
        """The part of `bytes_sent` that the peer's TCP has acknowledged."""
        return self.stream.sender.count_acknowledged_bytes()

    @property
    def bytes_received(self) -> int:
        """The TLS bytes read from the kernel."""
        return self.stream.bytes_received

    @property
    def queued_bytes(self) -> int:
        """The bytes of ordinary and bulk messages that wait to enter the kernel."""
        return self.stream.sender.backlog_bytes + self._channel.byte_count

    def attach_meter(self, meter: LinkMeter | None) -> None:
        """Take part in measuring a silo's link. A server has no `meter`, and only replies."""
        if self.is_closed:
            return
        self.stream.measure_input(meter.count_download if meter else lambda _: None)
        if meter is not None:
            sender = self.stream.sender
            path = PathMeter(
                lambda: self.stream.write_from_thread([frames.TIME_REQUEST_FRAME]),
                lambda: self.bytes_sent + self.bytes_received,
                SendProgress(
                    self.peer_role,
                    lambda: self.bytes_sent,
                    sender.count_unsent_bytes,
                    sender.count_acknowledged_bytes,
                ),
            )
            self._meters = meter, path
            meter.add_path(path)

    def send(self, message: msgspec.Struct, *arrays: Words) -> None:
        """Send `message`, with the concatenation of `arrays` in C order as its payload.

        The caller may reuse the arrays, but must not modify a read-only one through another view.
        On a closed connection the message is dropped. One above the frame limits raises
        NetworkError.
        """
        self._write_message(message, arrays)

    def send_bulk(
        self, message: msgspec.Struct, *arrays: Words, priority: int, link_share: float = 0.0
    ) -> None:
        """Like `send`, but through the link's scheduler, where the lowest `priority` goes first.

        Any later `send` or lower priority may overtake `message`, even in mid-payload. The arrays
        are not copied, so the caller must not modify them afterwards.

        With a `link_share`, other connections send the rest of a burst at the same time. The kernel
        may then pace this one's part, which continues while the process is busy or stalled.
        """
        if self._is_streaming and not link_share and not self.stream.sender.count_unsent_bytes():
            self._is_streaming = False
            self.limit_rate(None)
        byte_count = sum(array.nbytes for array in arrays)
        if self._meters is not None:
            self._meters[0].has_streams |= link_share > 0
            self._meters[0].prepare_upload(byte_count)
        if link_share and (rate := self._scheduler.admit_stream(priority, byte_count)):
            self._is_streaming = True
            self.limit_rate(math.ceil(link_share * rate))
            self._write_message(message, arrays)
            return
        if self._scheduler.admit_write(self._channel, priority, byte_count):
            self._write_message(message, arrays)
            return
        content = frames.encode_content(message, arrays)
        if self.stream.admit_write(self._channel.byte_count):
            self._scheduler.add_message(self._channel, message, content, priority)
        if self.on_transfer is not None:
            self.on_transfer(message, len(content[0]) + byte_count, False)

    def send_capped(self, message: msgspec.Struct, *arrays: Words) -> None:
        """Like `send`, but within the operator's upload limit, ahead of all bulk messages.

        Under such a limit, a later `send` may overtake `message`.
        """
        if self._scheduler.has_upload_limit:
            self.send_bulk(message, *(array.copy() for array in arrays), priority=-1)
        else:
            self.send(message, *arrays)

    def set_priority_limit(self, limit: float) -> None:
        """Hold later bulk messages whose priority is `limit` or more, until the limit rises."""
        self._scheduler.set_priority_limit(self._channel, limit)
        self._tail_probe.enable_probes()
        self._tail_probe.record_write()

    def limit_rate(self, bytes_per_second: int | None) -> None:
        """Have the kernel pace all output that has not left yet. None removes the limit."""
        self.stream.limit_rate(bytes_per_second)
        if bytes_per_second is not None:
            self._tail_probe.enable_probes()

    def poll_window(self, byte_count: int, bytes_per_second: float) -> bool:
        """See `WindowMonitor.poll_window`."""
        return self.stream.window_monitor.poll_window(byte_count, bytes_per_second)

    def discard_bulk(self, is_obsolete: Callable[[Any], bool]) -> None:
        """Drop each bulk message that is not completely sent and that `is_obsolete` selects."""
        self._scheduler.discard_messages(self._channel, is_obsolete)

    async def wait_for_capacity(self, max_queued_bytes: int = SEND_CAPACITY_BYTES) -> None:
        """Wait until `queued_bytes` is at most `max_queued_bytes`, or the connection is lost.

        Held messages do not count, because the peer may release them only after the caller's.
        """
        while self.queued_bytes - self._channel.count_held_bytes() > max_queued_bytes:
            if self._channel.byte_count:
                await asyncio.sleep(CAPACITY_POLL_SECONDS)
            await self.stream.wait_flushed(max_queued_bytes)

    async def drain(self) -> None:
        """Wait until everything sent is in the kernel, or the connection is lost."""
        await self.wait_for_capacity(0)

    async def receive(self) -> tuple[Any, Words]:
        """Return the next message and its 1-D payload. Cancellation loses no message."""
        while not self._queue:
            if self.stream.error is not None:
                # A traceback on the stored error would keep the caller's arrays alive.
                raise self._handler_error or copy.copy(self.stream.error)
            self._queue_changed.clear()
            await self._queue_changed.wait()
        return self._pop_message()

    def set_handler(self, handler: MessageHandler | None) -> None:
        """Call `handler` for each queued and future message, in order. None restores `receive`.

        An exception from `handler` closes the connection, and `wait_closed` raises it.
        """
        self._handler = handler
        while self._queue and self._handler is not None:
            self._call_handler(self._handler, *self._pop_message())

    async def wait_closed(self) -> None:
        """Wait until either side ends the connection."""
        await self._closed.wait()
        if self._handler_error is not None:
            raise self._handler_error

    def close(self) -> None:
        """Stop receiving and discard queued messages. Messages already sent are still delivered."""
        self._close_locally(
            ConnectionClosed(f"closed the connection with {self.stream.peer_label}")
        )

    def refuse(self, reason: str) -> None:
        """Close the connection, and have the peer's ConnectionClosed carry `reason`."""
        self.stream.write([frames.encode_refusal(reason)])
        self._close_locally(PeerRefused(f"refused {self.stream.peer_label}: {reason}"))

    def deliver_message(self, message: Any, payload: Words) -> None:
        """Pass a decoded message to the handler or the queue.

        Every message that a process receives goes through this method, so a test that wraps it
        sees all input after TLS.
        """
        if self._handler is not None and not self._queue:
            self._call_handler(self._handler, message, payload)
            return
        byte_count = self._header_bytes + payload.nbytes
        self._queue.append((message, payload, byte_count))
        self._queue_bytes += byte_count
        self._queue_changed.set()
        if self._is_queue_full():
            self.stream.pause_reading()

    def consume_input(self, session: TlsSession) -> None:
        """Decrypt each frame straight into its buffers."""
        decoder, stream = self._frame_decoder, self.stream
        while stream.error is None:
            if not decoder.is_reading_prefix:  # A heartbeat has only a prefix.
                self.input_time = self._get_time()
            self._input_offset = session.decrypt_into(decoder.parts, self._input_offset)
            if self._input_offset < decoder.byte_count:
                return
            self._input_offset = 0
            try:
                if frame := decoder.advance():
                    self._handle_frame(*frame)
            except ProtocolError as error:
                self.refuse(str(error))

    def flush_output(self) -> None:
        """Write the bulk messages."""
        self._scheduler.flush_channel(self._channel)

    def handle_close(self, error: ConnectionClosed) -> None:
        """Wake all waiters, free a partial frame and report a refusal."""
        self._frame_decoder = frames.FrameDecoder()
        self._scheduler.discard_messages(self._channel, lambda _: True)
        if self._meters is not None:
            self._meters[0].remove_path(self._meters[1])
        self._queue_changed.set()
        self._closed.set()
        if isinstance(error, PeerRefused):
            self._on_refusal(error.reason)

    def _write_message(self, message: msgspec.Struct, arrays: Sequence[Words]) -> None:
        compressed = self.compress_message(message) if self.compress_message else message
        parts, byte_count = frames.encode_message(compressed, arrays)
        self.stream.write(parts)
        self._tail_probe.record_write()
        if self.on_transfer is not None:
            self.on_transfer(message, byte_count, False)

    def _handle_frame(self, kind: int, header: bytearray, payload: Words) -> None:
        if kind == frames.MESSAGE_KIND:
            self._header_bytes = len(header)
            message = frames.decode_message(self.message_decoder, header)
            if self.expand_message is not None:
                try:
                    message = self.expand_message(message)
                except Exception as error:
                    self._handler_error = error
                    self.close()
                    return
            if self.on_transfer is not None:
                self.on_transfer(message, len(header) + payload.nbytes, True)
            self.deliver_message(message, payload)
        elif kind == frames.FrameKind.TIME_REQUEST:
            arrival_time = get_arrival_time(self.stream.timestamp)
            self.stream.write([frames.encode_time_reply(arrival_time, time.monotonic())])
        elif kind == frames.FrameKind.TIME_REPLY and self._meters is not None:
            (meter, path), times = self._meters, frames.decode_time_reply(header)
            meter.handle_reply(path, *times, get_arrival_time(self.stream.timestamp))
        elif kind == frames.FrameKind.REFUSAL:
            reason = f"refused by {self.stream.peer_label}: {frames.decode_refusal(header)}"
            self.stream.close(PeerRefused(reason))

    def _call_handler(self, handler: MessageHandler, message: Any, payload: Words) -> None:
        try:
            handler(message, payload)
        except BacklogFullError as error:
            self.refuse(str(error))
        except Exception as error:
            self._handler_error = error
            self.close()

    def _pop_message(self) -> tuple[Any, Words]:
        message, payload, byte_count = self._queue.popleft()
        self._queue_bytes -= byte_count
        if not self.stream.is_reading and not self._is_queue_full():
            self.stream.resume_reading()
        return message, payload

    def _is_queue_full(self) -> bool:
        return self._queue_bytes >= MAX_QUEUE_BYTES or len(self._queue) >= MAX_QUEUE_LENGTH

    def _close_locally(self, error: ConnectionClosed) -> None:
        self._queue.clear()
        self._queue_bytes = 0
        self.stream.close(error)
