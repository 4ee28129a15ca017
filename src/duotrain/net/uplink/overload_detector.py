"""Measures the rate of a link that gets far more data than it carries. No I/O.

Such a link drops the timestamps too, so `RateEstimator` would need many seconds. The bytes that
still arrive show the rate at once. Each signal must come from both servers, or one slow peer would
look like a slow link. journal/link-fall.md has the measurements.
"""

import math
from collections import deque
from collections.abc import Callable, Collection

from duotrain.net.uplink.rate_estimator import MAX_BYTES_PER_SECOND

POLL_SECONDS = 0.05
MIN_PROGRESS_BYTES = 2**12
"""Control messages stay below this between two polls."""
UPLOAD_INTERVAL_COUNT, DOWNLOAD_INTERVAL_COUNT = 4, 6
"""The polls with progress before a rate counts. Frequent stalls look like a downlink's backlog."""
OVERDUE_SECONDS = 0.1
"""An acknowledgement or a reply is overdue this long after a round trip."""

MIN_BACKLOG_SECONDS = 0.15
"""Bytes that take less time are the lost end of a burst, and do not keep the link busy."""
MAX_IDLE_SECONDS = 0.17
"""A backlog without progress for this long awaits a retransmission timeout or a lost peer."""
MAX_UPLOAD_RATIO, MAX_DOWNLOAD_RATIO = 0.6, 1 / 3
"""A direction has fallen if it delivers less than this fraction of its estimate."""

MIN_DOWNLOAD_DELAY_SECONDS = 0.015
MAX_DELAY_AGE_SECONDS = 0.25


class SendProgress:
    """The state of one connection's output at the latest poll."""

    def __init__(
        self,
        peer_role: str,
        get_written_bytes: Callable[[], int],
        count_unsent_bytes: Callable[[], int],
        count_acknowledged_bytes: Callable[[], int],
    ) -> None:
        self.peer_role = peer_role
        self.count_unsent_bytes = count_unsent_bytes
        self.backlog_bytes = 0
        """Written and not acknowledged."""
        self.overdue_bytes = 0
        """The part of `backlog_bytes` that left the host too long ago. TCP's window adds none."""
        self._get_written_bytes = get_written_bytes
        self._count_acknowledged_bytes = count_acknowledged_bytes
        self._acknowledged_bytes = self._due_bytes = 0
        self._transmissions: deque[tuple[float, int]] = deque()

    def poll_socket(self, now: float, overdue_time: float) -> int:
        """Return the newly acknowledged bytes. Those sent before `overdue_time` are overdue."""
        written_bytes, previous_bytes = self._get_written_bytes(), self._acknowledged_bytes
        if written_bytes > previous_bytes:
            self._acknowledged_bytes = max(previous_bytes, self._count_acknowledged_bytes())
            self._transmissions.append((now, written_bytes - self.count_unsent_bytes()))
        while self._transmissions and self._transmissions[0][0] <= overdue_time:
            self._due_bytes = self._transmissions.popleft()[1]
        self.backlog_bytes = max(0, written_bytes - self._acknowledged_bytes)
        self.overdue_bytes = max(0, self._due_bytes - self._acknowledged_bytes)
        return self._acknowledged_bytes - previous_bytes


class _DeliveryMeter:
    """Averages the rate over consecutive polls with a backlog.

    A time without progress counts for at most one interval, because TCP reports the bytes behind a
    lost segment late. So a stall, an outage or a retransmission timeout barely lowers the result.
    """

    def __init__(self, min_interval_count: int) -> None:
        self.has_backlog = False
        self._min_interval_count = min_interval_count
        self.progress_time = self._poll_time = self._delivered_bytes = 0.0
        self._interval_count, self._byte_count, self._seconds, self._idle_seconds = 0, 0.0, 0.0, 0.0

    def measure_rate(self, now: float, delivered_bytes: float, has_backlog: bool) -> float | None:
        """Return the bytes per second, or None if this poll adds no evidence."""
        seconds, byte_count = now - self._poll_time, delivered_bytes - self._delivered_bytes
        had_backlog, self.has_backlog = self.has_backlog, has_backlog
        self._poll_time, self._delivered_bytes = now, delivered_bytes
        if not (had_backlog and has_backlog):
            self._interval_count, self._byte_count, self._seconds = 0, 0.0, 0.0
            self._idle_seconds = 0.0
        elif byte_count < MIN_PROGRESS_BYTES:
            self._idle_seconds = POLL_SECONDS
        elif seconds <= 2 * POLL_SECONDS:  # A later poll may follow a stall of this host.
            self.progress_time = now
            self._interval_count += 1
            self._byte_count += byte_count
            self._seconds += seconds + self._idle_seconds
            self._idle_seconds = 0.0
            if self._interval_count >= self._min_interval_count:
                return self._byte_count / self._seconds
        return None


class UploadOverloadDetector:
    """An overload starts with overdue bytes, and lasts while the backlog keeps the link busy."""

    def __init__(self) -> None:
        self._meter = _DeliveryMeter(UPLOAD_INTERVAL_COUNT)
        self.is_overloaded = self._has_fallen = False

    def measure_rate(
        self, now: float, outputs: Collection[SendProgress], total_bytes: float, estimate: float
    ) -> float | None:
        """Return the rate if it replaces `estimate`. `total_bytes` is all that was acknowledged."""
        if not self.is_overloaded:
            has_backlog = len({item.peer_role for item in outputs if item.overdue_bytes}) == 2
            byte_count = sum(item.overdue_bytes for item in outputs)
        else:
            byte_count = sum(item.backlog_bytes for item in outputs)
            has_backlog = byte_count > MIN_BACKLOG_SECONDS * estimate
            has_backlog &= now - self._meter.progress_time < MAX_IDLE_SECONDS
        rate = self._meter.measure_rate(now, total_bytes, has_backlog)
        self.is_overloaded &= has_backlog
        if rate is not None and not self.is_overloaded:
            self.is_overloaded = rate < min(MAX_BYTES_PER_SECOND, byte_count / MIN_BACKLOG_SECONDS)
            self._has_fallen = rate < MAX_UPLOAD_RATIO * estimate
        return rate if self.is_overloaded and self._has_fallen else None


class DownloadOverloadDetector:
    """The downlink has a backlog while every round's replies are delayed or overdue.

    Busy servers are overdue too, so only a reply's measured delay confirms the rate.
    """

    def __init__(self) -> None:
        self._meter = _DeliveryMeter(DOWNLOAD_INTERVAL_COUNT)
        self._delay_time = -math.inf

    @property
    def has_backlog(self) -> bool:
        return self._meter.has_backlog

    def record_delay(self, now: float, queue_seconds: float) -> None:
        """Call for each complete round, with the smaller of its replies' delays."""
        if queue_seconds >= MIN_DOWNLOAD_DELAY_SECONDS:
            self._delay_time = now
        else:
            self._delay_time, self._meter.has_backlog = -math.inf, False

    def measure_rate(
        self, now: float, has_overdue_replies: bool, total_bytes: float, estimate: float
    ) -> float | None:
        """Return the rate if it is far below `estimate`. `total_bytes` is all that was received."""
        has_delay = now - self._delay_time < MAX_DELAY_AGE_SECONDS
        rate = self._meter.measure_rate(now, total_bytes, has_delay or has_overdue_replies)
        max_rate = MAX_DOWNLOAD_RATIO * min(estimate, MAX_BYTES_PER_SECOND)
        return rate if has_delay and rate is not None and rate < max_rate else None
