"""The frame format, without I/O.

A frame is a 10-byte little-endian prefix, a header and a payload:

    version: u8 | kind: u8 | header_bytes: u32 | payload_bytes: u32

The header of a MESSAGE is a MessagePack-encoded struct, and that of a REFUSAL is UTF-8 text.
The payload of a MESSAGE is an array of int64 words.

A message can also be split, so that other frames overtake it. BULK_START has its header and
announces `payload_bytes` without carrying them, and each FRAGMENT carries the next part.
BULK_CANCEL discards the message. A split message may interrupt another, and FRAGMENT and
BULK_CANCEL refer to the newest incomplete one.

A TIME_REQUEST is empty. The header of its TIME_REPLY has two i64: the nanoseconds of the replying
side's monotonic clock at the request's arrival, and at the reply.
"""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, TypeAlias

import msgspec
import numpy as np

from duotrain.net.errors import NetworkError, ProtocolError
from duotrain.ring.types import WORD_BYTES, Words

PROTOCOL_VERSION = 14
MAX_HEADER_BYTES = 64 * 2**20
MAX_PAYLOAD_BYTES = 3 * 2**30
"""Servers copy a checkpoint in one message, and it includes the sparse embedding tables."""
MAX_REASON_LENGTH = 1000
MAX_INCOMPLETE_COUNT = 4
PREFIX = struct.Struct("<BBII")
_TIMES = struct.Struct("<qq")

Part: TypeAlias = bytes | bytearray | memoryview | Words
"""Some consecutive bytes of a frame, in C-contiguous memory."""
Frame: TypeAlias = tuple[int, bytearray, Words]
"""A frame's kind, header and payload, which the receiver owns."""
Content: TypeAlias = tuple[bytes, list[memoryview], int]
"""A message's header, its payload's non-empty parts, and their length."""


class FrameKind(IntEnum):
    """The second byte of the prefix."""

    MESSAGE = 1
    HEARTBEAT = 2
    REFUSAL = 3
    BULK_START = 4
    FRAGMENT = 5
    BULK_CANCEL = 6
    TIME_REQUEST = 7
    TIME_REPLY = 8


HEARTBEAT_FRAME = PREFIX.pack(PROTOCOL_VERSION, FrameKind.HEARTBEAT, 0, 0)
BULK_CANCEL_FRAME = PREFIX.pack(PROTOCOL_VERSION, FrameKind.BULK_CANCEL, 0, 0)
TIME_REQUEST_FRAME = PREFIX.pack(PROTOCOL_VERSION, FrameKind.TIME_REQUEST, 0, 0)
_KINDS = frozenset(FrameKind)
MESSAGE_KIND = FrameKind.MESSAGE.value  # A plain int compares faster than an enum member.
_WORD_TYPE = np.dtype(np.int64)
_NO_WORDS = np.empty(0, _WORD_TYPE)
_SPLIT_KINDS = frozenset({FrameKind.BULK_START, FrameKind.FRAGMENT, FrameKind.BULK_CANCEL})
_PAYLOAD_KINDS = frozenset({FrameKind.MESSAGE, FrameKind.BULK_START, FrameKind.FRAGMENT})


def encode_message(message: msgspec.Struct, arrays: Sequence[Words]) -> tuple[list[Part], int]:
    """Return a MESSAGE frame and the bytes after its prefix. Contiguous arrays are not copied."""
    header, payload_bytes = _encode_header(message, arrays)
    head = encode_head(MESSAGE_KIND, header, payload_bytes)
    return [head, *map(np.ascontiguousarray, arrays)], len(header) + payload_bytes


def encode_content(message: msgspec.Struct, arrays: Sequence[Words]) -> Content:
    """Return a message in the form that can be split."""
    header, payload_bytes = _encode_header(message, arrays)
    return header, [array.ravel().data.cast("B") for array in arrays if array.size], payload_bytes


def encode_head(kind: int, header: bytes, payload_bytes: int) -> bytes:
    """Return a frame's prefix and header."""
    return PREFIX.pack(PROTOCOL_VERSION, kind, len(header), payload_bytes) + header


def encode_refusal(reason: str) -> bytes:
    """Return a REFUSAL frame."""
    return encode_head(FrameKind.REFUSAL, reason[:MAX_REASON_LENGTH].encode(errors="replace"), 0)


def encode_time_reply(arrival_time: float, send_time: float) -> bytes:
    """Return a TIME_REPLY frame for two times in seconds."""
    header = _TIMES.pack(int(arrival_time * 1e9), int(send_time * 1e9))
    return encode_head(FrameKind.TIME_REPLY, header, 0)


def decode_time_reply(header: bytearray) -> tuple[float, float]:
    """Return the arguments of `encode_time_reply`."""
    if len(header) != _TIMES.size:
        raise _create_malformed_error("invalid length of a time reply")
    arrival_nanoseconds, send_nanoseconds = _TIMES.unpack(header)
    return arrival_nanoseconds / 1e9, send_nanoseconds / 1e9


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

    Fill `parts`, which have `byte_count` bytes in all, then call `advance`. Sizes are checked
    before any allocation. The decoder must be discarded after a ProtocolError.
    """

    def __init__(self) -> None:
        self._prefix = bytearray(PREFIX.size)
        self.parts: list[Part] = [self._prefix]
        self.byte_count = PREFIX.size
        self.is_reading_prefix = True
        self._frame: Frame | None = None
        self._incomplete_frames: list[tuple[Frame, int]] = []
        """Each split message, and the number of its payload bytes so far."""

    def advance(self) -> Frame | None:
        """Replace the filled `parts` with the next ones, and return a frame that they end.

        A split message is returned as one MESSAGE frame, after its last fragment.
        """
        if self.is_reading_prefix:
            self._frame, self.parts, self.byte_count = self._start_frame()
            if self.byte_count:
                self.is_reading_prefix = False
                return None
        frame, self._frame = self._frame, None
        self.parts, self.byte_count, self.is_reading_prefix = [self._prefix], PREFIX.size, True
        return frame

    def _start_frame(self) -> tuple[Frame | None, list[Part], int]:
        """Return the frame that the bytes after the prefix end, their buffers and their number."""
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
        if kind in _SPLIT_KINDS:
            return self._start_bulk_frame(kind, header_bytes, payload_bytes)
        header = bytearray(header_bytes)
        if not payload_bytes:
            return (kind, header, _NO_WORDS), [header], header_bytes
        payload = np.empty(payload_bytes // WORD_BYTES, _WORD_TYPE)
        return (kind, header, payload), [header, payload], header_bytes + payload_bytes

    def _start_bulk_frame(
        self, kind: int, header_bytes: int, payload_bytes: int
    ) -> tuple[Frame | None, list[Part], int]:
        incomplete = self._incomplete_frames
        may_start = header_bytes and payload_bytes and len(incomplete) < MAX_INCOMPLETE_COUNT
        if kind == FrameKind.BULK_START and may_start:
            header = bytearray(header_bytes)
            payload = np.empty(payload_bytes // WORD_BYTES, _WORD_TYPE)
            incomplete.append(((MESSAGE_KIND, header, payload), 0))
            return None, [header], header_bytes
        if kind == FrameKind.BULK_START or not incomplete or header_bytes:
            raise _create_malformed_error("unexpected part of a split message")
        frame, start = incomplete.pop()
        if kind == FrameKind.BULK_CANCEL:
            return None, [], 0
        end, content = start + payload_bytes, frame[2].data.cast("B")
        if not start < end <= len(content):
            raise _create_malformed_error("invalid fragment length")
        if end < len(content):
            incomplete.append((frame, end))
        return frame if end == len(content) else None, [content[start:end]], payload_bytes


def _encode_header(message: msgspec.Struct, arrays: Sequence[Words]) -> tuple[bytes, int]:
    """Also return the payload's bytes. Raise NetworkError above the limits of a frame."""
    header, payload_bytes = msgspec.msgpack.encode(message), 0
    for array in arrays:
        if array.dtype is not _WORD_TYPE and array.size and array.dtype != _WORD_TYPE:
            raise TypeError(f"a payload array must have dtype int64, not {array.dtype}")
        payload_bytes += array.nbytes
    if len(header) > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise NetworkError(
            f"cannot send {type(message).__name__}: {_describe_excess(len(header))}; "
            "reduce batch_size or the model's size, or add workers"
        )
    return header, payload_bytes


def _describe_excess(header_bytes: int) -> str:
    if header_bytes > MAX_HEADER_BYTES:
        return f"the header exceeds the limit of {MAX_HEADER_BYTES} bytes"
    return f"the payload exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"


def _create_malformed_error(problem: str) -> ProtocolError:
    return ProtocolError(
        f"malformed frame: {problem}; check that both sides run the same duotrain release"
    )
