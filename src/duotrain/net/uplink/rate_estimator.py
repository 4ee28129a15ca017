"""Estimates the rate of one direction of a link from its queueing delays. No I/O.

While the link's queue is not empty, bytes leave it at the link's rate. So each span with a queue
gives a sample. Bytes that met no queue count as a sample of twice the estimate. Jitter and stalls
only add delay, so they only lower a sample, and the estimate is a quantile by bytes. With a high
one, it falls only if nearly all data is delayed. journal/link-meter.md has the alternatives.
"""

import math
from collections import deque
from typing import NamedTuple

MIN_QUEUE_SECONDS = 0.004
"""A shorter delay is noise."""
MIN_SPAN_SECONDS = 0.02
"""Ordering gains too little in a shorter span, which therefore counts as having no queue."""
MAX_SPAN_SECONDS = 0.6
OVERLOAD_SECONDS = 0.015
"""If the queue has grown by this much in a span, TCP may still hold some of the span's bytes. The
span then lasts until the queue is empty. Otherwise it ends with its bytes, because other traffic
may keep the queue filled."""
MAX_GAP_SECONDS = 0.06
"""The queue may have emptied between two observations that were requested further apart."""
MIN_SAMPLE_COUNT = 3
WINDOW_SECONDS = 2.0
MIN_BYTES_PER_SECOND = 125_000.0
MAX_BYTES_PER_SECOND = 75e6
"""A faster link is not paced, and its estimate is infinite."""

PACING_GAIN = 1.1
"""Above 1, so that the link never idles and a higher rate shows."""
DRAIN_GAIN = 0.85
MAX_QUEUE_SECONDS = 0.022
DRAIN_OBSERVATION_COUNT = 2
"""DRAIN_GAIN applies after this many consecutive delays above MAX_QUEUE_SECONDS, until the queue is
empty."""


class Observation(NamedTuple):
    """A small frame waited for `queue_seconds`, behind `byte_count` bytes in total."""

    request_time: float
    queue_seconds: float
    byte_count: float
    has_losses: bool = False
    """Dropped bytes met no queue, so a sample that ends here may be too high."""


class _Sample(NamedTuple):
    bytes_per_second: float
    byte_count: float
    time: float


class RateEstimator:
    """`bytes_per_second` is the estimate, and starts as an assumption."""

    def __init__(self, bytes_per_second: float, quantile: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.has_queue = True
        """Whether the estimate is finite, or may be after a few more samples."""
        self.has_measurement = False
        """Whether any span has had a queue."""
        self._quantile = quantile
        self._samples: deque[_Sample] = deque()
        self._previous: Observation | None = None
        self._span_start: Observation | None = None
        self._is_overloaded = False
        self._long_delay_count = 0

    def get_pacing_rate(self, may_drain: bool = True) -> float:
        """Return the bytes per second to send."""
        is_draining = may_drain and self._is_draining()
        return self.bytes_per_second * (DRAIN_GAIN if is_draining else PACING_GAIN)

    def replace_estimate(self, bytes_per_second: float, now: float) -> None:
        """Discard all observations, because `bytes_per_second` was measured in another way."""
        self.bytes_per_second = rate = max(MIN_BYTES_PER_SECOND, bytes_per_second)
        self.has_queue = self.has_measurement = True
        self._samples = deque([_Sample(rate, rate * MAX_SPAN_SECONDS, now)])
        self._previous = self._span_start = None
        self._is_overloaded, self._long_delay_count = False, 0

    def add_observation(self, current: Observation) -> None:
        """Call in order of `request_time`."""
        limit_seconds = MIN_QUEUE_SECONDS if self._is_draining() else MAX_QUEUE_SECONDS
        is_long = current.queue_seconds > limit_seconds
        self._long_delay_count = is_long * (self._long_delay_count + 1)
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

    def _is_draining(self) -> bool:
        return self._long_delay_count >= DRAIN_OBSERVATION_COUNT

    def _end_span(self, end: Observation) -> None:
        start, self._span_start = self._span_start, None
        if start is not None:
            self._add_sample(start, end, _compute_duration(start, end) >= MIN_SPAN_SECONDS)
        self._is_overloaded = False

    def _add_sample(self, start: Observation, end: Observation, has_queue: bool) -> None:
        byte_count, samples = end.byte_count - start.byte_count, self._samples
        rate = byte_count / max(1e-3, _compute_duration(start, end))
        # Traffic below the estimate meets no queue on such a link either, so it shows nothing.
        if not byte_count or (not has_queue and rate <= self.bytes_per_second < math.inf):
            return
        if end.has_losses and rate > self.bytes_per_second:
            return
        self.has_measurement |= has_queue
        rate = rate if has_queue else 2 * self.bytes_per_second
        rate = rate if rate <= MAX_BYTES_PER_SECOND else math.inf
        samples.append(_Sample(rate, byte_count, end.request_time))
        expiry_time = end.request_time - WINDOW_SECONDS
        while len(samples) > MIN_SAMPLE_COUNT and samples[0].time < expiry_time:
            samples.popleft()
        if self.bytes_per_second == math.inf:
            # Without pacing, sparse traffic meets no queue on a slow link either.
            self.has_queue = self._compute_quantile(1 / 3) < math.inf
            finite_samples = deque(item for item in samples if item.bytes_per_second < math.inf)
            if self._compute_quantile(0.5) == math.inf or len(finite_samples) < MIN_SAMPLE_COUNT:
                return
            self._samples = finite_samples
        self.bytes_per_second = max(MIN_BYTES_PER_SECOND, self._compute_quantile(self._quantile))
        self.has_queue = self.bytes_per_second < math.inf

    def _compute_quantile(self, fraction: float) -> float:
        remaining_bytes = fraction * sum(sample.byte_count for sample in self._samples)
        for sample in sorted(self._samples):
            remaining_bytes -= sample.byte_count
            if remaining_bytes < 0:
                break
        return sample.bytes_per_second


def _compute_duration(start: Observation, end: Observation) -> float:
    """Return the seconds between the two frames' departures from the queue."""
    return end.request_time + end.queue_seconds - start.request_time - start.queue_seconds
