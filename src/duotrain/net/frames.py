"""The frame format, without I/O.

A frame is a 10-byte little-endian prefix, a header and a payload:

    version: u8 | kind: u8 | header_bytes: u32 | payload_bytes: u32

The header of a MESSAGE is a MessagePack-encoded struct, and that of a REFUSAL is UTF-8 text.
The payload of a MESSAGE is an array of int64 words.

A message can also be split, so that other frames overtake it. BULK_START has its header and
announces `payload_bytes` without carrying them, and each FRAGMENT carries the next part.
BULK_CANCEL discards the incomplete message. At most one message is incomplete at a time.
"""

import struct
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import Any, NamedTuple

import msgspec
import numpy as np

from duotrain.net.errors import NetworkError, ProtocolError
from duotrain.ring.types import WORD_BYTES, Words

PROTOCOL_VERSION = 10
MAX_HEADER_BYTES = 64 * 2**20
MAX_PAYLOAD_BYTES = 2**30
MAX_REASON_LENGTH = 1000
PREFIX = struct.Struct("<BBII")
_TLS_RECORD_BYTES = 16384


class FrameKind(IntEnum):
    """The second byte of the prefix."""

    MESSAGE = 1
    HEARTBEAT = 2
    REFUSAL = 3
    BULK_START = 4
    FRAGMENT = 5
    BULK_CANCEL = 6


class Frame(NamedTuple):
    """A complete frame. The receiver owns `header` and `payload`."""

    kind: int
    header: bytearray
    payload: Words


HEARTBEAT_FRAME = PREFIX.pack(PROTOCOL_VERSION, FrameKind.HEARTBEAT, 0, 0)
BULK_CANCEL_FRAME = PREFIX.pack(PROTOCOL_VERSION, FrameKind.BULK_CANCEL, 0, 0)
_KINDS = frozenset(FrameKind)
MESSAGE_KIND = FrameKind.MESSAGE.value  # A plain int compares faster than an enum member.
_NO_WORDS = np.empty(0, np.int64)
_PAYLOAD_KINDS = frozenset({FrameKind.MESSAGE, FrameKind.BULK_START, FrameKind.FRAGMENT})


def encode_message(message: msgspec.Struct, arrays: Sequence[Words]) -> list[bytes | memoryview]:
    """Return a MESSAGE frame as non-empty parts. Large contiguous arrays are not copied."""
    header, views, payload_bytes = encode_content(message, arrays)
    head = encode_head(MESSAGE_KIND, header, payload_bytes)
    if len(head) + payload_bytes <= _TLS_RECORD_BYTES:
        return [b"".join([head, *views])]
    return [head, *views]


def encode_content(
    message: msgspec.Struct, arrays: Sequence[Words]
) -> tuple[bytes, list[memoryview], int]:
    """Return a header, a payload's non-empty parts and their length, or raise NetworkError."""
    header = msgspec.msgpack.encode(message)
    views = [_view_bytes(array) for array in arrays if array.size]
    payload_bytes = sum(map(len, views))
    if len(header) > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise NetworkError(
            f"cannot send {type(message).__name__}: {_describe_excess(len(header))}; "
            "reduce batch_size or the model's size, or add workers"
        )
    return header, views, payload_bytes


def encode_head(kind: int, header: bytes, payload_bytes: int) -> bytes:
    """Return a frame's prefix and header."""
    return PREFIX.pack(PROTOCOL_VERSION, kind, len(header), payload_bytes) + header


def encode_refusal(reason: str) -> bytes:
    """Return a REFUSAL frame."""
    return encode_head(FrameKind.REFUSAL, reason[:MAX_REASON_LENGTH].encode(errors="replace"), 0)


def decode_message(decoder: msgspec.msgpack.Decoder[Any], header: bytearray) -> Any:
    """Decode a MESSAGE header. The error of msgspec is dropped, because it may quote a value."""
    try:
        return decoder.decode(header)
    except (msgspec.MsgspecError, ValueError, RecursionError):
        raise _create_malformed_error("the header is not a valid message") from None


def decode_refusal(header: bytearray) -> str:
    """Decode a REFUSAL header into one line that is safe to print on a terminal."""
    text = header.decode(errors="replace")[:MAX_REASON_LENGTH]
    return "".join(character if character.isprintable() else " " for character in text)


class FrameDecoder:
    """An incremental decoder that has each part of a frame written into its final buffer.

    Write into the start of `buffer`, which is never empty, then call `advance`. Sizes are checked
    before any allocation. The decoder must be discarded after a ProtocolError.
    """

    def __init__(self) -> None:
        self._prefix = memoryview(bytearray(PREFIX.size))
        self._is_reading_prefix = True
        self._frame: Frame | None = None
        self._next_buffers: list[memoryview] = []
        self._bulk_frame: Frame | None = None
        self._bulk_offset = 0
        self.buffer = self._prefix

    @property
    def is_between_frames(self) -> bool:
        """Whether the next byte starts a frame."""
        return self.buffer is self._prefix

    def decode_block(self, block: memoryview) -> Iterator[Frame]:
        """Yield the frames that `block` ends, and copy the start of an incomplete one.

        This is quicker than `advance` for a message whose prefix and header are in `block`.
        """
        offset, size = 0, len(block)
        while offset < size:
            if self.buffer is self._prefix and (start := offset + PREFIX.size) <= size:
                version, kind, header_bytes, payload_bytes = PREFIX.unpack_from(block, offset)
                middle = start + header_bytes
                end, word_count = middle + payload_bytes, payload_bytes // WORD_BYTES
                is_message = version == PROTOCOL_VERSION and kind == MESSAGE_KIND
                is_valid = payload_bytes <= MAX_PAYLOAD_BYTES and not payload_bytes % WORD_BYTES
                if is_message and is_valid and middle <= size:
                    payload = np.empty(word_count, np.int64) if word_count else _NO_WORDS
                    frame = Frame(kind, bytearray(block[start:middle]), payload)
                    offset = min(end, size)
                    if word_count:
                        target = payload.data.cast("B")
                        target[: offset - middle] = block[middle:offset]
                    if end > size:
                        self._frame, self._is_reading_prefix = frame, False
                        self.buffer = target[offset - middle :]
                        return
                    yield frame
                    continue
            byte_count = min(len(self.buffer), size - offset)
            self.buffer[:byte_count] = block[offset : offset + byte_count]
            offset += byte_count
            if (last_frame := self.advance(byte_count)) is not None:
                yield last_frame

    def advance(self, byte_count: int) -> Frame | None:
        """Account for `byte_count` bytes written into `buffer`. Return a frame that they end.

        A split message is returned as one MESSAGE frame, after its last fragment.
        """
        if byte_count < len(self.buffer):
            self.buffer = self.buffer[byte_count:]
            return None
        if self._is_reading_prefix:
            self._frame = self._start_frame()
        self._is_reading_prefix = not self._next_buffers
        if self._next_buffers:
            self.buffer = self._next_buffers.pop()
            return None
        frame, self._frame, self.buffer = self._frame, None, self._prefix
        return frame

    def _start_frame(self) -> Frame | None:
        """Queue the buffers for the frame of the prefix. Return the frame that they complete."""
        version, kind, header_bytes, payload_bytes = PREFIX.unpack(self._prefix)
        if version != PROTOCOL_VERSION:
            raise ProtocolError(
                f"the protocol versions differ ({PROTOCOL_VERSION} and {version}); "
                "install the same duotrain release on both sides"
            )
        if kind not in _KINDS:
            raise _create_malformed_error("unknown frame kind")
        if header_bytes > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise ProtocolError(f"oversized frame: {_describe_excess(header_bytes)}")
        if payload_bytes % WORD_BYTES or (payload_bytes and kind not in _PAYLOAD_KINDS):
            raise _create_malformed_error("invalid payload length")
        if kind >= FrameKind.BULK_START:
            return self._start_bulk_frame(kind, header_bytes, payload_bytes)
        header = bytearray(header_bytes)
        payload = np.empty(payload_bytes // WORD_BYTES, np.int64)
        if payload_bytes:
            self._next_buffers.append(payload.data.cast("B"))
        if header_bytes:
            self._next_buffers.append(memoryview(header))
        return Frame(kind, header, payload)

    def _start_bulk_frame(self, kind: int, header_bytes: int, payload_bytes: int) -> Frame | None:
        frame, start = self._bulk_frame, self._bulk_offset
        if kind == FrameKind.BULK_START and frame is None and header_bytes and payload_bytes:
            payload = np.empty(payload_bytes // WORD_BYTES, np.int64)
            self._bulk_frame = Frame(FrameKind.MESSAGE, bytearray(header_bytes), payload)
            self._bulk_offset = 0
            self._next_buffers.append(memoryview(self._bulk_frame.header))
            return None
        if kind == FrameKind.BULK_START or frame is None or header_bytes:
            raise _create_malformed_error("unexpected part of a split message")
        if kind == FrameKind.BULK_CANCEL:
            self._bulk_frame = None
            return None
        self._bulk_offset = end = start + payload_bytes
        if not start < end <= frame.payload.nbytes:
            raise _create_malformed_error("invalid fragment length")
        self._next_buffers.append(frame.payload.data.cast("B")[start:end])
        if end < frame.payload.nbytes:
            return None
        self._bulk_frame = None
        return frame


def _view_bytes(array: Words) -> memoryview:
    if array.dtype != np.int64:
        raise TypeError(f"a payload array must have dtype int64, not {array.dtype}")
    return array.ravel().data.cast("B")


def _describe_excess(header_bytes: int) -> str:
    if header_bytes > MAX_HEADER_BYTES:
        return f"the header exceeds the limit of {MAX_HEADER_BYTES} bytes"
    return f"the payload exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"


def _create_malformed_error(problem: str) -> ProtocolError:
    return ProtocolError(
        f"malformed frame: {problem}; check that both sides run the same duotrain release"
    )
