"""The bulk messages of all of a process's connections, which it cuts into frames. No I/O."""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from duotrain.net import frames
from duotrain.net.frames import FrameKind

FrameWriter: TypeAlias = Callable[[list[frames.Part]], None]


class BulkChannel:
    """One connection's part of the queue. `byte_count` is 0 only if no message of it waits.

    `fail_stream` ends the connection's output. Any thread may call either function.
    """

    def __init__(
        self, write_frames: FrameWriter, fail_stream: Callable[[], None] = lambda: None
    ) -> None:
        self.write_frames = write_frames
        self.fail_stream = fail_stream
        self.byte_count = 0
        self.priority_limit = math.inf
        self.entries: dict[int, BulkEntry] = {}
        self.held_entries: list[BulkEntry] = []
        self.started_entries: list[BulkEntry] = []
        """The messages that are partly sent. Only the last one can be continued."""

    def count_held_bytes(self) -> int:
        """Return the part of `byte_count` that waits for a higher `priority_limit`."""
        return sum(len(entry.header) + entry.payload_bytes for entry in self.held_entries)


@dataclass(slots=True, order=True)
class BulkEntry:
    """A message. The first three fields order it."""

    priority: int
    queue_time: float
    number: int
    channel: BulkChannel = field(compare=False)
    message: Any = field(compare=False)
    """None once it is completely sent or discarded."""
    header: bytes = field(compare=False)
    views: deque[memoryview] = field(compare=False)
    payload_bytes: int = field(compare=False)
    """The total length of `views`, which hold the payload that is not yet in a frame."""


class BulkQueue:
    """References the payloads. The lowest priority goes first, and equal ones keep their order."""

    def __init__(self) -> None:
        self._heap: list[BulkEntry] = []
        self._numbers = itertools.count()

    def add_message(
        self,
        channel: BulkChannel,
        message: Any,
        content: frames.Content,
        priority: int,
        now: float,
    ) -> None:
        """Queue `message`, of which `content` is the encoding."""
        header, views, payload_bytes = content
        number = next(self._numbers)
        channel.entries[number] = entry = BulkEntry(
            priority, now, number, channel, message, header, deque(views), payload_bytes
        )
        channel.byte_count += len(header) + payload_bytes
        self._admit_entry(entry)

    def set_priority_limit(self, channel: BulkChannel, limit: float) -> None:
        """Hold the channel's later messages from priority `limit` on, and release those below."""
        channel.priority_limit = limit
        entries, channel.held_entries = channel.held_entries, []
        for entry in entries:
            self._admit_entry(entry)

    def find_first(self) -> BulkEntry | None:
        """Return the first message that is not held."""
        while self._heap and self._heap[0].message is None:
            heapq.heappop(self._heap)
        return self._heap[0] if self._heap else None

    def write_fragment(self, entry: BulkEntry, max_payload_bytes: int) -> int:
        """Write the next frames for the first message of a channel, and return their payload size.

        If the peer accepts no further incomplete message, this continues the newest one instead.
        """
        channel, started = entry.channel, entry.channel.started_entries
        if entry in started or len(started) == frames.MAX_INCOMPLETE_COUNT:
            entry = started[-1]
        fragment_bytes = min(entry.payload_bytes, max_payload_bytes)
        is_last = fragment_bytes == entry.payload_bytes
        head = frames.encode_head(FrameKind.FRAGMENT, b"", fragment_bytes)
        if entry not in started:
            started.append(entry)
            kind, tail = (FrameKind.MESSAGE, b"") if is_last else (FrameKind.BULK_START, head)
            head = frames.encode_head(kind, entry.header, entry.payload_bytes) + tail
        parts = [head, *_pop_views(entry.views, fragment_bytes)]
        channel.write_frames(parts)
        entry.payload_bytes -= fragment_bytes
        channel.byte_count -= fragment_bytes
        if is_last:
            started.pop()
            self._remove_entry(entry)
        return fragment_bytes

    def flush_channel(self, channel: BulkChannel) -> None:
        """Write all messages of `channel`, also the held ones."""
        for entry in sorted(channel.entries.values()):
            while entry.message is not None:
                self.write_fragment(entry, frames.MAX_PAYLOAD_BYTES)

    def discard_messages(self, channel: BulkChannel, is_obsolete: Callable[[Any], bool]) -> None:
        """Remove the messages that `is_obsolete` selects, even those that are partly sent."""
        for entry in list(channel.entries.values()):
            if is_obsolete(entry.message):
                self._remove_entry(entry)
        channel.held_entries = [item for item in channel.held_entries if item.message is not None]

    def _admit_entry(self, entry: BulkEntry) -> None:
        if entry.priority < entry.channel.priority_limit:
            heapq.heappush(self._heap, entry)
        else:
            entry.channel.held_entries.append(entry)

    def _remove_entry(self, entry: BulkEntry) -> None:
        channel, started = entry.channel, entry.channel.started_entries
        del channel.entries[entry.number]
        channel.byte_count -= len(entry.header) + entry.payload_bytes
        entry.message = None
        entry.views.clear()
        while started and started[-1].message is None:
            started.pop()
            channel.write_frames([frames.BULK_CANCEL_FRAME])


def _pop_views(views: deque[memoryview], byte_count: int) -> list[frames.Part]:
    parts: list[frames.Part] = []
    while byte_count:
        view = views.popleft()
        if len(view) > byte_count:
            views.appendleft(view[byte_count:])
            view = view[:byte_count]
        parts.append(view)
        byte_count -= len(view)
    return parts
