"""Measures the queues of a silo's link in both directions, end to end, while it carries data.

A round sends a timestamp request to both servers at once, on connections that carry little else.
The smaller of the two delays is that of the queue that all of the silo's connections share. The
kernel stamps each arrival, so a busy event loop adds nothing. Clocks need not agree, because only
the excess over a connection's recent minimum counts. If the link's rate falls steeply, the rounds
are lost too, and `overload_detector.py` supplies the rates.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from duotrain.net.uplink.access_link import AccessLink, LinkRates
from duotrain.net.uplink.overload_detector import (
    MAX_DOWNLOAD_RATIO,
    MIN_PROGRESS_BYTES,
    OVERDUE_SECONDS,
    POLL_SECONDS,
    DownloadOverloadDetector,
    SendProgress,
    UploadOverloadDetector,
)
from duotrain.net.uplink.rate_estimator import MIN_QUEUE_SECONDS, Observation, RateEstimator

MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.008, 0.02
INTERVAL_BYTES = 2**18
"""The link's capacity between two rounds. The coordinators answer the rounds of every silo."""
START_BYTES = 2**16
"""The traffic after which rounds start, so that a silo with little data sends few."""
MAX_PENDING_ROUND_COUNT = 256
MINIMUM_WINDOW_SECONDS = 2.0
"""A queue that lasts twice as long is other traffic's, and counts as part of the path."""
MAX_MINIMUM_AGE_WINDOWS = 5
"""The clocks may have drifted since an older minimum."""
SAMPLING_SECONDS, SUSPENSION_SECONDS = 0.4, 2.0
"""On a link without a queue, rounds run for the first time and then stop for the second."""
STEADY_SECONDS, STEADY_SUSPENSION_SECONDS = 2.0, 7.0
"""With `has_streams`, rounds also stop for the second time once the rates have been steady for the
first. They are a quarter of a small silo's packets (journal/many-slow-banks.md)."""
MAX_STEADY_RATIO = 1.2
MAX_UNMEASURED_BURST_SECONDS = 0.4
"""Only rounds drain the queue that a longer upload builds, so it ends their suspension."""
MAX_IDLE_SECONDS = 0.08
"""Rounds continue this long after the last data, to show when the queues are empty."""
MIN_BUSY_BYTES = 2**12
MIN_POLLED_READ_BYTES = 2**10

INITIAL_BYTES_PER_SECOND = 6.25e6
"""Low, because an estimate doubles within a round trip, but takes seconds to fall."""
UPLOAD_QUANTILE = 0.8
DOWNLOAD_QUANTILE = 0.5
"""The download's estimate has a lower bound, so only its upward errors matter."""
MAX_RECOVERY_RATIO = 6
"""A downlink has recovered from an overload once its estimate is this many times that rate."""


class _Round(NamedTuple):
    time: float
    sent_bytes: float | None
    """None if the round serves only the `DownloadOverloadDetector`."""
    queue_delays: list[tuple[float, float]]


class PathMeter:
    """One connection's part in the rounds. `get_byte_count` returns its traffic so far."""

    def __init__(
        self,
        send_request: Callable[[], None],
        get_byte_count: Callable[[], int],
        output: SendProgress,
    ) -> None:
        self.send_request = send_request
        self.get_byte_count = get_byte_count
        self.output = output
        self.pending_rounds: deque[_Round] = deque()
        self.round_trip_seconds = 0.0
        self._window_index = 0
        self._minima = self._previous_minima = (math.inf, math.inf)

    def is_silent(self, overdue_time: float) -> bool:
        """Return whether a request from before `overdue_time` has no reply."""
        return bool(self.pending_rounds) and self.pending_rounds[0].time < overdue_time

    def subtract_minima(self, delays: tuple[float, float], may_rise: bool) -> tuple[float, float]:
        """Return the queueing delays, up and down. `delays` include the clocks' difference."""
        index = int(time.monotonic() / MINIMUM_WINDOW_SECONDS)
        if may_rise and index != self._window_index:
            is_recent = index - self._window_index <= MAX_MINIMUM_AGE_WINDOWS
            self._previous_minima = self._minima if is_recent else delays
            self._minima = delays
        self._window_index = index
        self._minima = min(self._minima[0], delays[0]), min(self._minima[1], delays[1])
        upload, download = map(min, self._minima, self._previous_minima)
        self.round_trip_seconds = max(0.0, upload + download)
        return delays[0] - upload, delays[1] - download


class LinkMeter:
    """Sets the rates of `link` in process 0. The other processes only count their bytes."""

    def __init__(self, link: AccessLink) -> None:
        self.has_streams = False
        """Whether most data is on two connections, where TCP itself follows a change of rate."""
        self._link = link
        self._paths: dict[PathMeter, None] = {}
        self._targets: list[PathMeter] = []
        self._selection_time = -math.inf
        self._upload = RateEstimator(INITIAL_BYTES_PER_SECOND, UPLOAD_QUANTILE)
        self._download = RateEstimator(0.0, DOWNLOAD_QUANTILE)
        self._overloaded_download_rate = math.inf
        self._steady_rates, self._steady_time = LinkRates(), math.inf
        self._burst_time, self._resume_time = math.inf, -math.inf
        self._publish_rates()
        self._timer: asyncio.TimerHandle | None = None
        self._unmeasured_bytes = 0
        self._sent_bytes = self._total_bytes = self._round_time = self._busy_time = 0.0
        self._completed_round_time = -math.inf
        self._sampled_seconds = 0.0
        self._upload_detector = UploadOverloadDetector()
        self._download_detector = DownloadOverloadDetector()
        self._is_poll_scheduled = self._has_losses = False
        self._polled_byte_counts = 0.0, 0.0
        self._upload_time = self._overload_time = -math.inf

    def add_path(self, path: PathMeter) -> None:
        """Offer a connection to a server for the rounds."""
        self._paths[path] = None

    def remove_path(self, path: PathMeter) -> None:
        """Undo `add_path`."""
        del self._paths[path]
        path.pending_rounds.clear()
        if path in self._targets:
            self._selection_time = -math.inf

    def prepare_upload(self, byte_count: int) -> None:
        """Call before queueing a bulk message. A round then marks the start of its span."""
        self._schedule_poll()
        if self._link.process_index:
            return
        now = self._busy_time = self._upload_time = time.monotonic()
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
        if byte_count >= MIN_POLLED_READ_BYTES:
            self._schedule_poll()

    def handle_reply(
        self, path: PathMeter, peer_arrival_time: float, peer_send_time: float, arrival_time: float
    ) -> None:
        """Account for the answer to the oldest request on `path`, if there is one."""
        if not path.pending_rounds:
            return
        item = path.pending_rounds.popleft()
        if item.time < self._overload_time:
            return
        delays = peer_arrival_time - item.time, arrival_time - peer_send_time
        # After an overload, every request of a window may have waited for a retransmission.
        may_rise = item.time - self._overload_time > 2 * MINIMUM_WINDOW_SECONDS
        item.queue_delays.append(path.subtract_minima(delays, may_rise))
        if len(item.queue_delays) == 2 and item.time > self._completed_round_time:
            self._completed_round_time = item.time
            self._link.round_trip_seconds = path.round_trip_seconds
            self._complete_round(item)

    def _schedule_poll(self) -> None:
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._poll_paths)

    def _poll_paths(self) -> None:
        now, link, self._is_poll_scheduled = time.monotonic(), self._link, False
        overdue_time = now - link.round_trip_seconds - OVERDUE_SECONDS
        outputs = [path.output for path in self._paths]
        link.count_acknowledged_bytes(sum(item.poll_socket(now, overdue_time) for item in outputs))
        self._has_losses = any(item.overdue_bytes >= MIN_PROGRESS_BYTES for item in outputs)
        previous, counts = self._polled_byte_counts, link.get_byte_counts()
        self._polled_byte_counts = counts
        if not link.process_index:
            self._detect_long_burst(now)
            self._detect_upload_overload(now, outputs)
            self._detect_download_overload(now, overdue_time, counts[1] - previous[1])
        byte_count = sum(counts) - sum(previous) + sum(item.backlog_bytes for item in outputs)
        is_busy = byte_count >= MIN_PROGRESS_BYTES or now < link.get_free_time() + POLL_SECONDS
        if is_busy or self._download_detector.has_backlog:
            self._schedule_poll()

    def _detect_long_burst(self, now: float) -> None:
        is_sending = now < self._link.get_free_time()
        self._burst_time = min(self._burst_time, now) if is_sending else math.inf
        if now - self._burst_time > MAX_UNMEASURED_BURST_SECONDS:
            self._steady_time = now
            if self._timer is None and now < self._resume_time:
                self._resume_time, self._busy_time = -math.inf, now
                self._run_round()

    def _detect_upload_overload(self, now: float, outputs: list[SendProgress]) -> None:
        detector, estimate = self._upload_detector, self._upload.bytes_per_second
        was_overloaded = detector.is_overloaded
        rate = detector.measure_rate(now, outputs, self._link.get_acknowledged_bytes(), estimate)
        if rate is not None:
            if not was_overloaded:  # A link usually falls in both directions.
                self._download.replace_estimate(min(rate, self._download.bytes_per_second), now)
            self._replace_upload_estimate(rate, now)
        if detector.is_overloaded:  # The backlog fills the link.
            self._overload_time = now
            self._link.pause_uploads(now + 2 * POLL_SECONDS)
        elif was_overloaded and self._timer is None:
            self._run_round()

    def _detect_download_overload(self, now: float, overdue_time: float, byte_count: float) -> None:
        """`byte_count` is what was received since the previous poll."""
        detector, download = self._download_detector, self._download
        if self._upload_detector.is_overloaded:  # That delays the requests.
            detector.record_delay(now, 0.0)
            return
        has_overdue_replies = sum(path.is_silent(overdue_time) for path in self._targets) == 2
        has_overdue_replies &= not self._has_losses  # The requests may be lost.
        total_bytes = self._link.get_byte_counts()[1]
        rate = detector.measure_rate(
            now, has_overdue_replies, total_bytes, download.bytes_per_second
        )
        if rate is not None:
            download.replace_estimate(rate, now)
            self._overloaded_download_rate, self._resume_time = rate, -math.inf
            # If the uplink fell too, the next burst would enter the kernel and lose its order.
            if rate < MAX_DOWNLOAD_RATIO * self._upload.bytes_per_second:
                self._replace_upload_estimate(rate, now)
            self._publish_rates()
        is_suspect = detector.has_backlog or now - self._upload_time > POLL_SECONDS
        if is_suspect and byte_count >= MIN_PROGRESS_BYTES and self._timer is None:
            self._send_requests(now, None)

    def _replace_upload_estimate(self, rate: float, now: float) -> None:
        self._upload.replace_estimate(rate, now)
        self._overload_time, self._resume_time = now, -math.inf
        self._publish_rates()

    def _has_idled_since_round(self, now: float) -> bool:
        busy_time = max(self._link.get_free_time(), self._round_time + MIN_QUEUE_SECONDS)
        return busy_time < now and self._link.get_byte_counts()[0] == self._sent_bytes

    def _count_transmitted_bytes(self) -> float:
        """A request overtakes what TCP holds, as in slow start, which would show a faster link."""
        sent_bytes = self._link.get_byte_counts()[0]
        if sent_bytes > self._sent_bytes:
            sent_bytes -= sum(path.output.count_unsent_bytes() for path in self._paths)
        return max(sent_bytes, self._sent_bytes)

    def _send_requests(self, now: float, sent_bytes: float | None) -> None:
        if now - self._selection_time > MINIMUM_WINDOW_SECONDS:
            self._select_targets(now)
        item = _Round(now, sent_bytes, [])
        for path in self._targets:
            if len(path.pending_rounds) < MAX_PENDING_ROUND_COUNT:
                path.pending_rounds.append(item)
                path.send_request()

    def _run_round(self) -> None:
        now, self._timer = time.monotonic(), None
        if self._upload_detector.is_overloaded:
            return
        self._sent_bytes, self._round_time = self._count_transmitted_bytes(), now
        self._send_requests(now, self._sent_bytes)
        total_bytes = sum(self._link.get_byte_counts())
        if total_bytes >= self._total_bytes + MIN_BUSY_BYTES:
            self._busy_time = now
        self._total_bytes = total_bytes
        seconds = INTERVAL_BYTES / self._upload.bytes_per_second
        seconds = min(max(seconds, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS)
        self._sampled_seconds += seconds
        if self._sampled_seconds >= SAMPLING_SECONDS:
            self._sampled_seconds = 0.0
            if not self._upload.has_queue and self._overloaded_download_rate == math.inf:
                self._resume_time = now + SUSPENSION_SECONDS
            elif self.has_streams and now - self._steady_time >= STEADY_SECONDS:
                self._resume_time = self._steady_time = now + STEADY_SUSPENSION_SECONDS
        busy_time = max(self._busy_time, self._overload_time + 2 * POLL_SECONDS)
        if self._resume_time <= now < busy_time + MAX_IDLE_SECONDS:
            self._timer = asyncio.get_running_loop().call_later(seconds, self._run_round)

    def _select_targets(self, now: float) -> None:
        """For each role, choose the connection with the least traffic among those that answer."""

        def rank_path(path: PathMeter) -> tuple[bool, float]:
            is_silent = path.is_silent(now - MINIMUM_WINDOW_SECONDS / 2)
            return is_silent, path.get_byte_count() / (1 + 3 * (path in self._targets))

        paths = sorted(self._paths, key=rank_path, reverse=True)
        self._targets = list({path.output.peer_role: path for path in paths}.values())
        self._selection_time = now

    def _complete_round(self, item: _Round) -> None:
        upload_seconds, download_seconds = map(min, *item.queue_delays)
        self._download_detector.record_delay(time.monotonic(), download_seconds)
        if item.sent_bytes is None:
            return
        observation = Observation(item.time, upload_seconds, item.sent_bytes, self._has_losses)
        self._upload.add_observation(observation)
        entry_time = time.monotonic() - download_seconds
        received_bytes = self._link.get_byte_counts()[1]
        self._download.add_observation(Observation(entry_time, download_seconds, received_bytes))
        self._publish_rates()

    def _publish_rates(self) -> None:
        """An access link is seldom slower down than up, and a downlink's samples are noisier.

        So the upload's estimate bounds the download's, unless an overload has shown far less.
        """
        upload, download = self._upload, self._download
        upload_rate = upload.bytes_per_second if upload.has_measurement else math.inf
        if download.bytes_per_second > MAX_RECOVERY_RATIO * self._overloaded_download_rate:
            self._overloaded_download_rate = math.inf
        is_asymmetric = (
            self._overloaded_download_rate < MAX_DOWNLOAD_RATIO * upload.bytes_per_second
        )
        min_rate = self._overloaded_download_rate if is_asymmetric else upload.bytes_per_second
        download.bytes_per_second = max(download.bytes_per_second, min_rate)
        rates = LinkRates(upload_rate, download.bytes_per_second)
        now, pairs = time.monotonic(), zip(rates, self._steady_rates, strict=True)
        if not all(max(pair) < MAX_STEADY_RATIO * min(pair) for pair in pairs):
            self._steady_rates, self._steady_time = rates, now
        may_drain = now >= self._resume_time  # Only a later round would end the draining.
        self._link.set_measured_rates(rates, upload.get_pacing_rate(may_drain))
