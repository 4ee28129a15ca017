"""Sends a node's bulk messages in order of priority, at the rate of its link.

They wait here and not in the link's queue, where nothing could overtake them and a burst would be
dropped. They wait unencrypted, because TLS records cannot be reordered. While the link has no known
limit, each message is written at once. journal/link-scheduler.md has the measurements.
"""

import math
import threading
import time
from collections.abc import Callable
from typing import Any

from duotrain.net import frames
from duotrain.net.uplink.access_link import AccessLink
from duotrain.net.uplink.bulk_queue import BulkChannel, BulkQueue
from duotrain.ring.types import WORD_BYTES

MIN_LEAD_SECONDS, MAX_LEAD_SECONDS = 0.009, 0.014
"""The data that is written but has not left the link stays between these durations."""
MIN_FRAGMENT_BYTES = 2**12
TURN_POLL_SECONDS = 0.002
STREAM_RATE_GAIN = 1.1
MAX_STREAM_SECONDS = 0.4
"""The most data that the kernel paces, without this process and its timers."""


class LinkScheduler:
    """A thread writes what has to wait, because the event loop may compute for a long time."""

    def __init__(self, link: AccessLink) -> None:
        self._link = link
        self._queue = BulkQueue()
        self._condition = threading.Condition()
        self._has_thread = False
        self._is_waiting_for_time = False
        self._is_stopped = False

    @property
    def has_upload_limit(self) -> bool:
        return self._link.has_upload_limit

    def admit_write(self, channel: BulkChannel, priority: int, byte_count: int) -> bool:
        """Return whether the caller may write a message itself, and if so count its bytes."""
        is_paced = self._is_waiting_for_time or self._link.get_pacing_rate() < math.inf
        if is_paced or priority >= channel.priority_limit:
            return False
        self._link.count_sent_bytes(byte_count)
        return True

    def admit_stream(self, priority: int, byte_count: int) -> float | None:
        """Reserve the link for a message that the caller has the kernel pace, and return the rate.

        Return None if the message must be queued: nothing can overtake it in the kernel, and TCP
        may catch up beyond an operator's limit.
        """
        link, now = self._link, time.monotonic()
        rate = STREAM_RATE_GAIN * link.rates.upload
        if link.has_upload_limit or math.inf in (rate, link.get_pacing_rate()):
            return None
        with self._condition:
            first = self._queue.find_first()
            seconds = max(0.0, link.get_free_time() - now) + byte_count / rate
            if seconds > MAX_STREAM_SECONDS or (first is not None and first.priority <= priority):
                return None
            link.reserve_time(now, byte_count / rate)
            link.count_sent_bytes(byte_count)
        return rate

    def add_message(
        self, channel: BulkChannel, message: Any, content: frames.Content, priority: int
    ) -> None:
        """Queue `message`, of which `content` is the encoding."""
        with self._condition:
            self._queue.add_message(channel, message, content, priority, time.monotonic())
            self._resume_writing()

    def set_priority_limit(self, channel: BulkChannel, limit: float) -> None:
        """See `BulkQueue.set_priority_limit`."""
        with self._condition:
            self._queue.set_priority_limit(channel, limit)
            self._resume_writing()

    def discard_messages(self, channel: BulkChannel, is_obsolete: Callable[[Any], bool]) -> None:
        """See `BulkQueue.discard_messages`."""
        if channel.byte_count:
            with self._condition:
                self._queue.discard_messages(channel, is_obsolete)

    def flush_channel(self, channel: BulkChannel) -> None:
        """Write the messages of a connection that is about to close, without pacing."""
        with self._condition:
            self._queue.flush_channel(channel)

    def stop_thread(self) -> None:
        """Call after every channel has been flushed or emptied."""
        with self._condition:
            self._is_stopped = True
            self._condition.notify()

    def _resume_writing(self) -> None:
        was_waiting = self._is_waiting_for_time
        if self._write_due_fragments() is None:
            return
        if not self._has_thread:
            threading.Thread(target=self._run, name="pacing", daemon=True).start()
            self._has_thread = True
        elif not was_waiting:
            self._condition.notify()

    def _run(self) -> None:
        with self._condition:
            while not self._is_stopped:
                self._condition.wait(self._write_due_fragments())

    def _write_due_fragments(self) -> float | None:
        """Return the seconds until the next call, or None if no message waits for its time."""
        link = self._link
        while (entry := self._queue.find_first()) is not None:
            self._is_waiting_for_time = True
            now, rate = time.monotonic(), link.get_pacing_rate()
            max_bytes = frames.MAX_PAYLOAD_BYTES
            if rate < math.inf:
                has_turn = link.request_turn(now, entry.priority, entry.queue_time)
                lead_seconds = max(0.0, link.get_free_time() - now)
                if lead_seconds > MIN_LEAD_SECONDS:
                    return min(
                        lead_seconds - MIN_LEAD_SECONDS, max(MAX_LEAD_SECONDS, lead_seconds / 2)
                    )
                if not has_turn:
                    return TURN_POLL_SECONDS
                word_count = int(rate * (MAX_LEAD_SECONDS - lead_seconds)) // WORD_BYTES
                max_bytes = max(MIN_FRAGMENT_BYTES, word_count * WORD_BYTES)
            try:
                byte_count = self._queue.write_fragment(entry, max_bytes)
            except MemoryError:  # A part of the payload is lost. The other channels are intact.
                entry.channel.fail_stream()
                self._queue.discard_messages(entry.channel, lambda _: True)
                continue
            link.reserve_time(now, byte_count / rate)
            link.count_sent_bytes(byte_count)
        link.cancel_request()
        self._is_waiting_for_time = False
        return None
