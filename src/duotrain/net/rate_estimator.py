"""Estimates the rate of one direction of a link from its queueing delays. No I/O.

While the link's queue is not empty, bytes leave it at the link's rate. So each span with a queue
gives a sample. Bytes that met no queue count as a sample of twice the estimate, and the estimate is
the median by bytes. It therefore stays finite only if the link delays most of the data, and not
because of TCP's window, one slow peer or a stall. journal/link-scheduler.md has the alternatives.
"""

import math
from collections import deque
from typing import NamedTuple

MIN_QUEUE_SECONDS = 0.0025
"""A shorter delay is noise."""
MIN_SPAN_SECONDS = 0.02
"""Ordering gains too little in a shorter span, which therefore counts as having no queue."""
MAX_SPAN_SECONDS = 0.6
OVERLOAD_SECONDS = 0.015
"""If the queue has grown by this much in a span, TCP may still hold some of the span's bytes. The
span then lasts until the queue is empty. Otherwise it ends with its bytes, because other traffic
may keep the queue filled."""
MAX_GAP_SECONDS = 0.04
"""The queue may have emptied between two observations that were requested further apart."""
MIN_SAMPLE_COUNT = 3
WINDOW_SECONDS = 2.0
MIN_BYTES_PER_SECOND = 125_000.0
MAX_DOUBLED_BYTES_PER_SECOND = 75e6
"""A sample of twice the estimate is infinite above this."""


class Observation(NamedTuple):
    """A small frame left the queue at `departure_time`, behind `byte_count` bytes in total."""

    request_time: float
    departure_time: float
    queue_seconds: float
    byte_count: float


class _Sample(NamedTuple):
    bytes_per_second: float
    byte_count: float
    time: float


class RateEstimator:
    """`bytes_per_second` is the estimate, and starts as an assumption."""

    def __init__(self, bytes_per_second: float = math.inf) -> None:
        self.bytes_per_second = bytes_per_second
        self.has_queue = bytes_per_second < math.inf
        """Whether the estimate is finite, or may be after a few more samples."""
        self.has_measurement = False
        """Whether any span has had a queue."""
        self._samples: deque[_Sample] = deque()
        self._previous: Observation | None = None
        self._span_start: Observation | None = None
        self._is_overloaded = False

    def add_observation(self, current: Observation) -> None:
        """Call in order of `request_time`."""
        previous, self._previous = self._previous, current
        if previous is None:
            return
        if current.request_time - previous.request_time > MAX_GAP_SECONDS:
            self._end_span(previous)
        elif current.queue_seconds < MIN_QUEUE_SECONDS:
            self._end_span(previous)
            self._add_sample(previous, current, has_queue=False)
        elif current.byte_count > previous.byte_count or self._is_overloaded:
            self._span_start = start = self._span_start or previous
            self._is_overloaded |= current.queue_seconds - start.queue_seconds > OVERLOAD_SECONDS
            if current.request_time - start.request_time >= MAX_SPAN_SECONDS:
                self._end_span(current)
        else:
            self._end_span(previous)

    def _end_span(self, end: Observation) -> None:
        start, self._span_start = self._span_start, None
        if start is not None:
            has_queue = end.departure_time - start.departure_time >= MIN_SPAN_SECONDS
            self._add_sample(start, end, has_queue)
        self._is_overloaded = False

    def _add_sample(self, start: Observation, end: Observation, has_queue: bool) -> None:
        byte_count, samples = end.byte_count - start.byte_count, self._samples
        rate = byte_count / max(1e-3, end.departure_time - start.departure_time)
        # Traffic below the estimate meets no queue on such a link either, so it shows nothing.
        if not byte_count or (not has_queue and rate <= self.bytes_per_second < math.inf):
            return
        self.has_measurement |= has_queue
        if not has_queue:
            rate = 2 * self.bytes_per_second
            rate = rate if rate <= MAX_DOUBLED_BYTES_PER_SECOND else math.inf
        samples.append(_Sample(rate, byte_count, end.request_time))
        expiry_time = end.request_time - WINDOW_SECONDS
        while len(samples) > MIN_SAMPLE_COUNT and samples[0].time < expiry_time:
            samples.popleft()
        median = self._compute_median()
        self.has_queue = median < math.inf
        finite_count = sum(sample.bytes_per_second < math.inf for sample in samples)
        if finite_count >= MIN_SAMPLE_COUNT or self.bytes_per_second < math.inf:
            self.bytes_per_second = max(MIN_BYTES_PER_SECOND, median)

    def _compute_median(self) -> float:
        remaining_bytes = sum(sample.byte_count for sample in self._samples) / 2
        for sample in sorted(self._samples):
            remaining_bytes -= sample.byte_count
            if remaining_bytes < 0:
                break
        return sample.bytes_per_second
