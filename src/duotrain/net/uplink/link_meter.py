"""Measures the queues of a silo's link in both directions, end to end, while it carries data.

A round sends a timestamp request to both servers at once, on connections that carry little else.
The smaller of the two delays is that of the queue that all of the silo's connections share. The
kernel stamps each arrival, so a busy event loop adds nothing. Clocks need not agree, because only
the excess over a connection's recent minimum counts.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from duotrain.net.uplink.access_link import AccessLink, LinkRates
from duotrain.net.uplink.rate_estimator import MIN_QUEUE_SECONDS, Observation, RateEstimator

MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.008, 0.02
INTERVAL_BYTES = 2**18
"""The link's capacity between two rounds. The coordinators answer the rounds of every silo."""
START_BYTES = 2**16
"""The traffic after which rounds start, so that a silo with little data sends few."""
MAX_PENDING_ROUND_COUNT = 256
MINIMUM_WINDOW_SECONDS = 2.0
"""A queue that lasts twice as long is other traffic's, and counts as part of the path."""
SAMPLING_SECONDS, SUSPENSION_SECONDS = 0.4, 2.0
"""On a link without a queue, rounds run for the first time and then stop for the second."""
MAX_IDLE_SECONDS = 0.08
"""Rounds continue this long after the last data, to show when the queues are empty."""
MIN_BUSY_BYTES = 2**12

INITIAL_BYTES_PER_SECOND = 6.25e6
"""Low, because an estimate doubles within a round trip, but takes seconds to fall."""
UPLOAD_QUANTILE = 0.8
DOWNLOAD_QUANTILE = 0.5
"""The download's estimate is at least the upload's, so only its upward errors matter."""


class _Round(NamedTuple):
    time: float
    sent_bytes: float
    queue_delays: list[tuple[float, float]]


class PathMeter:
    """One connection's part in the rounds. `get_byte_count` returns its traffic so far."""

    def __init__(
        self,
        peer_role: str,
        send_request: Callable[[], None],
        get_byte_count: Callable[[], int],
        count_unsent_bytes: Callable[[], int],
    ) -> None:
        self.peer_role = peer_role
        self.send_request = send_request
        self.get_byte_count = get_byte_count
        self.count_unsent_bytes = count_unsent_bytes
        self.pending_rounds: deque[_Round] = deque()
        self.round_trip_seconds = 0.0
        self._window_index = 0
        self._minima = self._previous_minima = (math.inf, math.inf)

    def subtract_minima(self, delays: tuple[float, float]) -> tuple[float, float]:
        """Return the queueing delays, up and down. `delays` include the clocks' difference."""
        if (index := int(time.monotonic() / MINIMUM_WINDOW_SECONDS)) != self._window_index:
            is_adjacent = index == self._window_index + 1
            self._previous_minima = self._minima if is_adjacent else delays
            self._window_index, self._minima = index, delays
        self._minima = min(self._minima[0], delays[0]), min(self._minima[1], delays[1])
        upload, download = map(min, self._minima, self._previous_minima)
        self.round_trip_seconds = max(0.0, upload + download)
        return delays[0] - upload, delays[1] - download


class LinkMeter:
    """Sets the rates of `link` in process 0. The other processes only count their bytes."""

    def __init__(self, link: AccessLink) -> None:
        self._link = link
        self._paths: dict[PathMeter, None] = {}
        self._targets: list[PathMeter] = []
        self._selection_time = -math.inf
        self._upload = RateEstimator(INITIAL_BYTES_PER_SECOND, UPLOAD_QUANTILE)
        self._download = RateEstimator(0.0, DOWNLOAD_QUANTILE)
        self._publish_rates()
        self._timer: asyncio.TimerHandle | None = None
        self._unmeasured_bytes = 0
        self._sent_bytes = self._total_bytes = self._round_time = self._busy_time = 0.0
        self._completed_round_time = self._resume_time = -math.inf
        self._sampled_seconds = 0.0

    def add_path(self, path: PathMeter) -> None:
        """Offer a connection to a server for the rounds."""
        self._paths[path] = None

    def remove_path(self, path: PathMeter) -> None:
        """Undo `add_path`."""
        del self._paths[path]
        if path in self._targets:
            self._selection_time = -math.inf

    def prepare_upload(self, byte_count: int) -> None:
        """Call before queueing a bulk message. A round then marks the start of its span."""
        if self._link.process_index:
            return
        now = self._busy_time = time.monotonic()
        if self._timer is None:
            self._unmeasured_bytes += byte_count
            if self._unmeasured_bytes >= START_BYTES and now >= self._resume_time:
                self._unmeasured_bytes = 0
                self._run_round()
        elif self._has_idled_since_round(now):
            self._timer.cancel()
            self._run_round()

    def count_download(self, byte_count: int) -> None:
        """Call after reading from a path's socket."""
        self._link.count_received_bytes(byte_count)

    def handle_reply(
        self, path: PathMeter, peer_arrival_time: float, peer_send_time: float, arrival_time: float
    ) -> None:
        """Account for the answer to the oldest request on `path`, if there is one."""
        if not path.pending_rounds:
            return
        item = path.pending_rounds.popleft()
        delays = peer_arrival_time - item.time, arrival_time - peer_send_time
        item.queue_delays.append(path.subtract_minima(delays))
        if len(item.queue_delays) == 2 and item.time > self._completed_round_time:
            self._completed_round_time = item.time
            self._link.round_trip_seconds = path.round_trip_seconds
            self._complete_round(item)

    def _has_idled_since_round(self, now: float) -> bool:
        busy_time = max(self._link.get_free_time(), self._round_time + MIN_QUEUE_SECONDS)
        return busy_time < now and self._link.get_byte_counts()[0] == self._sent_bytes

    def _count_transmitted_bytes(self) -> float:
        """A request overtakes what TCP holds, as in slow start, which would show a faster link."""
        sent_bytes = self._link.get_byte_counts()[0]
        if sent_bytes > self._sent_bytes:
            sent_bytes -= sum(path.count_unsent_bytes() for path in self._paths)
        return max(sent_bytes, self._sent_bytes)

    def _run_round(self) -> None:
        now, self._timer = time.monotonic(), None
        if now - self._selection_time > MINIMUM_WINDOW_SECONDS:
            self._select_targets(now)
        item = _Round(now, self._count_transmitted_bytes(), [])
        for path in self._targets:
            if len(path.pending_rounds) < MAX_PENDING_ROUND_COUNT:
                path.pending_rounds.append(item)
                path.send_request()
        total_bytes = sum(self._link.get_byte_counts())
        if total_bytes >= self._total_bytes + MIN_BUSY_BYTES:
            self._busy_time = now
        self._total_bytes = total_bytes
        self._sent_bytes, self._round_time = item.sent_bytes, now
        seconds = INTERVAL_BYTES / self._upload.bytes_per_second
        seconds = min(max(seconds, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS)
        self._sampled_seconds += seconds
        if self._sampled_seconds >= SAMPLING_SECONDS:
            self._sampled_seconds = 0.0
            if not self._upload.has_queue:
                self._resume_time = now + SUSPENSION_SECONDS
        if self._resume_time <= now < self._busy_time + MAX_IDLE_SECONDS:
            self._timer = asyncio.get_running_loop().call_later(seconds, self._run_round)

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
        upload_seconds, download_seconds = map(min, *item.queue_delays)
        self._upload.add_observation(Observation(item.time, upload_seconds, item.sent_bytes))
        entry_time = time.monotonic() - download_seconds
        received_bytes = self._link.get_byte_counts()[1]
        self._download.add_observation(Observation(entry_time, download_seconds, received_bytes))
        self._publish_rates()

    def _publish_rates(self) -> None:
        """An access link is seldom slower down than up, and a downlink's samples are noisier."""
        upload, download = self._upload, self._download
        upload_rate = upload.bytes_per_second if upload.has_measurement else math.inf
        download.bytes_per_second = max(download.bytes_per_second, upload.bytes_per_second)
        rates = LinkRates(upload_rate, download.bytes_per_second)
        self._link.set_measured_rates(rates, upload.get_pacing_rate())
