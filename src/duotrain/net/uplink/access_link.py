"""The state of a node's link to the other parties, which all processes of the node share.

Each value has one writer, so there is no lock that a paused or killed process could hold. Two
processes may take the same time slot, which adds one fragment to the link's queue.
"""

import math
from typing import NamedTuple

BYTES_PER_MBIT = 125_000
MAX_WAITER_AGE_SECONDS = 0.02
"""A process that has not polled for this long does not delay the others."""

_PACING_RATE, _HAS_UPLOAD_LIMIT, _HEADER_SIZE = range(3)
_SLOT_SIZE = 8
_FREE_TIME, _PRIORITY, _QUEUE_TIME, _POLL_TIME = range(4)
_SENT_BYTES, _RECEIVED_BYTES, _ACKNOWLEDGED_BYTES, _CONGESTION_TIME = range(4, _SLOT_SIZE)


class LinkRates(NamedTuple):
    """In bytes per second. Infinity means that the direction has no known limit."""

    upload: float = math.inf
    download: float = math.inf


def get_link_memory_bytes(process_count: int) -> int:
    """Return the size of the memory for `AccessLink.attach_memory`."""
    return 8 * (_HEADER_SIZE + process_count * _SLOT_SIZE)


class AccessLink:
    """Times are those of `time.monotonic`. Only process 0 has `rates` and `round_trip_seconds`."""

    def __init__(self) -> None:
        self.rates = LinkRates()
        self._max_upload_rate = self._pacing_rate = math.inf
        self.round_trip_seconds = 0.0
        self.attach_memory(bytearray(get_link_memory_bytes(1)), 0)

    def attach_memory(self, memory: bytearray | memoryview, process_index: int) -> None:
        """Share the link with the other processes that attach `memory`, which starts as zeros."""
        self.process_index = process_index
        values = memoryview(memory).cast("d")
        start = _HEADER_SIZE + process_index * _SLOT_SIZE
        self._values, self._slot = values, values[start : start + _SLOT_SIZE]
        self._columns = [values[_HEADER_SIZE + i :: _SLOT_SIZE] for i in range(_SLOT_SIZE)]
        if not process_index:
            values[_PACING_RATE] = self._pacing_rate
            values[_HAS_UPLOAD_LIMIT] = self._max_upload_rate < math.inf

    @property
    def has_upload_limit(self) -> bool:
        """Whether an operator has set an upper bound."""
        return bool(self._values[_HAS_UPLOAD_LIMIT])

    def limit_upload_rate(self, bytes_per_second: float) -> None:
        """Apply an operator's upper bound."""
        self._max_upload_rate = bytes_per_second
        self._values[_HAS_UPLOAD_LIMIT] = bytes_per_second < math.inf
        self.set_measured_rates(self.rates, self._pacing_rate)

    def set_measured_rates(self, rates: LinkRates, pacing_rate: float = math.inf) -> None:
        """Have every process send at `pacing_rate`, or at the operator's limit."""
        self.rates = LinkRates(min(rates.upload, self._max_upload_rate), rates.download)
        self._pacing_rate = min(pacing_rate, self._max_upload_rate)
        self._values[_PACING_RATE] = self._pacing_rate

    def get_pacing_rate(self) -> float:
        """Return the bytes per second at which all processes together send bulk data."""
        return self._values[_PACING_RATE]

    def get_free_time(self) -> float:
        """Return when the uplink will have sent all fragments so far."""
        return max(self._columns[_FREE_TIME])

    def reserve_time(self, now: float, seconds: float) -> None:
        """Account for a fragment that occupies the uplink for `seconds`."""
        self._slot[_FREE_TIME] = max(now, self.get_free_time()) + seconds

    def pause_uploads(self, end_time: float) -> None:
        """Have all processes hold their paced messages until about `end_time`."""
        self._slot[_FREE_TIME] = max(self._slot[_FREE_TIME], end_time)

    def request_turn(self, now: float, priority: int, queue_time: float) -> bool:
        """Publish this process's first message. Return whether no other process's precedes it."""
        slot, key = self._slot, (priority, queue_time)
        slot[_PRIORITY], slot[_QUEUE_TIME], slot[_POLL_TIME] = priority, queue_time, now
        waiters = zip(*self._columns[_PRIORITY : _POLL_TIME + 1], strict=True)
        return not any(
            item[:2] < key and now - item[2] < MAX_WAITER_AGE_SECONDS for item in waiters
        )

    def cancel_request(self) -> None:
        """Undo `request_turn`."""
        self._slot[_POLL_TIME] = -math.inf

    def record_congestion(self, now: float) -> None:
        """Tell the other processes that the uplink delays this one's messages."""
        self._slot[_CONGESTION_TIME] = now

    def get_congestion_time(self) -> float:
        """Return the latest time that any process has passed to `record_congestion`, or 0."""
        return max(self._columns[_CONGESTION_TIME])

    def count_sent_bytes(self, byte_count: int) -> None:
        """Count bulk data that has entered a socket."""
        self._slot[_SENT_BYTES] += byte_count

    def count_received_bytes(self, byte_count: int) -> None:
        """Count data that has left a socket."""
        self._slot[_RECEIVED_BYTES] += byte_count

    def count_acknowledged_bytes(self, byte_count: int) -> None:
        """Count sent data that the peer's TCP has acknowledged."""
        self._slot[_ACKNOWLEDGED_BYTES] += byte_count

    def get_acknowledged_bytes(self) -> float:
        """Return the total of `count_acknowledged_bytes` over all processes."""
        return sum(self._columns[_ACKNOWLEDGED_BYTES])

    def get_byte_counts(self) -> tuple[float, float]:
        """Return the bytes that all processes have sent and received."""
        return sum(self._columns[_SENT_BYTES]), sum(self._columns[_RECEIVED_BYTES])
