"""Measures the queues of a node's link in both directions, end to end, while it carries data.

A round sends a timestamp request to two parties at once, on connections that carry little else.
The smaller of their delays is that of the queue that all of the node's connections share. The
kernel stamps each arrival, so a busy event loop adds nothing. Clocks need not agree, because only
the excess over a connection's recent minimum counts.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from duotrain.net.access_link import AccessLink, LinkRates
from duotrain.net.rate_estimator import MIN_QUEUE_SECONDS, Observation, RateEstimator

ROUND_INTERVAL_SECONDS = 0.008
START_BYTES = 2**16
"""The traffic after which rounds start, so that a node with little data sends few."""
MIN_INTERVAL_BYTES = 2**12
MAX_IDLE_ROUND_COUNT = 3
MAX_PENDING_ROUND_COUNT = 256
MINIMUM_WINDOW_SECONDS = 2.0
"""A queue that lasts twice as long is other traffic's, and counts as part of the path."""
SAMPLING_SECONDS, SUSPENSION_SECONDS = 0.4, 2.0
"""On a link without a queue, rounds run for the first time and then stop for the second."""

INITIAL_BYTES_PER_SECOND = 12.5e6
"""A silo starts at this rate, because its first burst could block a slow link for seconds."""
PACING_GAIN = 1.1
"""Above 1, so that the link never idles and a higher rate shows."""
DRAIN_GAIN = 0.85
MAX_QUEUE_SECONDS = 0.02
"""Above this delay, DRAIN_GAIN applies until the queue is empty."""


class _Reply(NamedTuple):
    """Each delay includes the difference of the two clocks until `PathMeter` subtracts it."""

    upload_seconds: float
    download_seconds: float
    time: float
    received_bytes: float


class _Round(NamedTuple):
    time: float
    sent_bytes: float
    replies: list[_Reply]


class PathMeter:
    """One connection's part in the rounds. `get_byte_count` returns its traffic so far."""

    def __init__(
        self, peer_role: str, send_request: Callable[[], None], get_byte_count: Callable[[], int]
    ) -> None:
        self.peer_role = peer_role
        self.send_request = send_request
        self.get_byte_count = get_byte_count
        self.pending_rounds: deque[_Round] = deque()
        self.round_trip_seconds = 0.0
        self._window_index = 0
        self._minima = self._previous_minima = (math.inf, math.inf)

    def subtract_minima(self, reply: _Reply) -> _Reply:
        """Return `reply` with queueing delays."""
        if (index := int(reply.time / MINIMUM_WINDOW_SECONDS)) != self._window_index:
            is_adjacent = index == self._window_index + 1
            self._previous_minima = self._minima if is_adjacent else reply[:2]
            self._window_index, self._minima = index, reply[:2]
        self._minima = min(self._minima[0], reply[0]), min(self._minima[1], reply[1])
        upload, download = map(min, self._minima, self._previous_minima)
        self.round_trip_seconds = max(0.0, upload + download)
        return _Reply(reply[0] - upload, reply[1] - download, *reply[2:])


class LinkMeter:
    """Sets the rates of `link` in process 0, once it has sent bulk data. Others only count."""

    def __init__(self, link: AccessLink, is_silo: bool) -> None:
        self._link = link
        self._paths: dict[PathMeter, None] = {}
        self._targets: list[PathMeter] = []
        self._selection_time = -math.inf
        self._upload = RateEstimator(INITIAL_BYTES_PER_SECOND if is_silo else math.inf)
        self._download = RateEstimator()
        self._pacing_gain = PACING_GAIN
        self._publish_rates()
        self._is_enabled = False
        self._timer: asyncio.TimerHandle | None = None
        self._unmeasured_bytes = 0
        self._total_bytes = self._sent_bytes = self._round_time = 0.0
        self._idle_round_count = 0
        self._completed_round_time = self._resume_time = -math.inf
        self._sampled_seconds = 0.0

    def add_path(self, path: PathMeter) -> None:
        """Offer a connection to another party for the rounds."""
        self._paths[path] = None

    def remove_path(self, path: PathMeter) -> None:
        """Undo `add_path`."""
        del self._paths[path]
        if path in self._targets:
            self._selection_time = -math.inf

    def prepare_upload(self, byte_count: int) -> None:
        """Call before queueing a bulk message. A round then marks the start of its span."""
        self._is_enabled = not self._link.process_index
        if self._timer is not None and self._has_idled_since_round():
            self._timer.cancel()
            self._idle_round_count = 0
            self._run_round()
        self._start_rounds(byte_count)

    def count_download(self, byte_count: int) -> None:
        """Call after reading from a path's socket."""
        self._link.count_received_bytes(byte_count)
        self._start_rounds(byte_count)

    def handle_reply(
        self, path: PathMeter, peer_arrival_time: float, peer_send_time: float, arrival_time: float
    ) -> None:
        """Account for the answer to the oldest request on `path`, if there is one."""
        if not path.pending_rounds:
            return
        item = path.pending_rounds.popleft()
        delays = peer_arrival_time - item.time, arrival_time - peer_send_time
        reply = _Reply(*delays, time.monotonic(), self._link.get_byte_counts()[1])
        item.replies.append(path.subtract_minima(reply))
        if len(item.replies) == 2 and item.time > self._completed_round_time:
            self._completed_round_time = item.time
            self._link.round_trip_seconds = path.round_trip_seconds
            self._complete_round(item)

    def _has_idled_since_round(self) -> bool:
        busy_time = max(self._link.get_free_time(), self._round_time + MIN_QUEUE_SECONDS)
        return self._link.get_byte_counts()[0] == self._sent_bytes and busy_time < time.monotonic()

    def _start_rounds(self, byte_count: int) -> None:
        if self._timer is None and self._is_enabled:
            self._unmeasured_bytes += byte_count
            if self._unmeasured_bytes >= START_BYTES and time.monotonic() >= self._resume_time:
                self._unmeasured_bytes = self._idle_round_count = 0
                self._run_round()

    def _run_round(self) -> None:
        now, self._timer = time.monotonic(), None
        if now - self._selection_time > MINIMUM_WINDOW_SECONDS:
            self._select_targets(now)
        sent_bytes, received_bytes = self._link.get_byte_counts()
        item = _Round(now, sent_bytes, [])
        for path in self._targets:
            if len(path.pending_rounds) < MAX_PENDING_ROUND_COUNT:
                path.pending_rounds.append(item)
                path.send_request()
        is_idle = sent_bytes + received_bytes - self._total_bytes < MIN_INTERVAL_BYTES
        self._total_bytes = sent_bytes + received_bytes
        self._sent_bytes, self._round_time = sent_bytes, now
        self._idle_round_count = is_idle * (self._idle_round_count + 1)
        self._sampled_seconds += ROUND_INTERVAL_SECONDS
        if self._sampled_seconds >= SAMPLING_SECONDS:
            self._sampled_seconds = 0.0
            if not (self._upload.has_queue or self._download.has_queue):
                self._resume_time = now + SUSPENSION_SECONDS
        if self._idle_round_count < MAX_IDLE_ROUND_COUNT and now >= self._resume_time:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(ROUND_INTERVAL_SECONDS, self._run_round)

    def _select_targets(self, now: float) -> None:
        """For each role, choose the connection with the least traffic among those that answer."""

        def rank_path(path: PathMeter) -> tuple[bool, float]:
            rounds = path.pending_rounds
            is_silent = bool(rounds) and now - rounds[0].time > MINIMUM_WINDOW_SECONDS / 2
            return is_silent, path.get_byte_count() / (1 + 3 * (path in self._targets))

        paths = sorted(self._paths, key=rank_path, reverse=True)
        self._targets = list({path.peer_role: path for path in paths}.values())
        self._selection_time = now

    def _complete_round(self, item: _Round) -> None:
        seconds = min(reply.upload_seconds for reply in item.replies)
        self._upload.add_observation(
            Observation(item.time, item.time + seconds, seconds, item.sent_bytes)
        )
        if not MIN_QUEUE_SECONDS < seconds < MAX_QUEUE_SECONDS:
            self._pacing_gain = PACING_GAIN if seconds < MAX_QUEUE_SECONDS else DRAIN_GAIN
        seconds, last = min(reply.download_seconds for reply in item.replies), item.replies[-1]
        self._download.add_observation(
            Observation(item.time, last.time, seconds, last.received_bytes)
        )
        self._publish_rates()

    def _publish_rates(self) -> None:
        estimate = self._upload.bytes_per_second
        upload_rate = estimate if self._upload.has_measurement else math.inf
        rates = LinkRates(upload_rate, self._download.bytes_per_second)
        self._link.set_measured_rates(rates, self._pacing_gain * estimate)
