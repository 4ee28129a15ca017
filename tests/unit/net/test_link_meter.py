"""The meter in a closed loop with a modelled link, on a virtual clock."""

import heapq
import itertools
import math
import statistics
from collections import deque
from random import Random
from types import SimpleNamespace

import pytest

from duotrain.net.uplink import link_meter
from duotrain.net.uplink.access_link import AccessLink
from duotrain.net.uplink.link_meter import STEADY_SUSPENSION_SECONDS, LinkMeter, PathMeter
from duotrain.net.uplink.link_scheduler import (
    MAX_LEAD_SECONDS,
    MIN_FRAGMENT_BYTES,
    MIN_LEAD_SECONDS,
)
from duotrain.net.uplink.overload_detector import SendProgress

TICK_SECONDS = 0.001
START_TIME = 1000.0
RESULT_PACKET_COUNT, PACKET_BYTES = 12, 60_000
SLOW_RATE, FAST_RATE = 6.25e6, 125e6


class Stalls:
    """A resource that is unavailable for `share` of the time, in spans of random length."""

    def __init__(self, share, mean_seconds, seed):
        self._share, self._mean_seconds, self._random = share, mean_seconds, Random(seed)
        self._spans = [(0.0, START_TIME)]

    def skip_stall(self, now):
        while self._share and self._spans[-1][1] <= now:
            start_time = self._spans[-1][1] + self._draw_seconds() * (1 / self._share - 1)
            self._spans.append((start_time, start_time + self._draw_seconds()))
        return next(max(now, end) for start, end in reversed(self._spans) if start <= now)

    def _draw_seconds(self):
        return self._random.expovariate(1 / self._mean_seconds)


class ModelledLink:
    """Each direction is one unbounded FIFO queue, so no pacing can be faster than none."""

    def __init__(self, monkeypatch, bytes_per_second, round_trip_seconds=0.02, is_paced=True):
        self.now, self.bytes_per_second = START_TIME, bytes_per_second
        self.download_factor, self.unsent_tcp_bytes, self.tcp_resume_time = 1, 0, 0.0
        self.link, self.queue_samples, self.request_count = AccessLink(), [], 0
        self.get_extra_delay = lambda peer_index: 0.0
        self._link_stalls = self._process_stalls = Stalls(0, 0, 0)
        self._round_trip_seconds, self._is_paced = round_trip_seconds, is_paced
        self._free_time = self._departure_time = self._downlink_free_time = 0.0
        self._events, self._numbers, self._unsent_bytes = [], itertools.count(), 0
        self._acknowledgements, self._acknowledged_bytes = deque(), 0
        monkeypatch.setattr(link_meter, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(link_meter, "asyncio", SimpleNamespace(get_running_loop=lambda: self))
        self._meter = LinkMeter(self.link)
        for peer_index, role in enumerate(["orchestrator", "helper"]):
            self._add_path(peer_index, role)

    def call_later(self, seconds, callback):
        event = [self.now + seconds, next(self._numbers), callback]
        heapq.heappush(self._events, event)
        return SimpleNamespace(cancel=lambda: event.__setitem__(2, lambda: None))

    def add_noise(self, stall_share, stall_seconds, jitter_seconds):
        random = Random(0)
        self._link_stalls = Stalls(stall_share, stall_seconds, 1)
        self._process_stalls = Stalls(stall_share / 2, stall_seconds, 2)
        self.get_extra_delay = lambda _: jitter_seconds * random.expovariate(1)

    def run_steps(self, step_count):
        """Return the seconds taken. A step sends chunks of rows, and after their results a term."""
        start_time = self.now
        for _ in range(step_count):
            for _ in range(8):
                self._queue_upload(100_000)
                self._run_until(self.now + 0.006)
            self._wait_for_result()
            self._queue_upload(1_200_000)
            self._wait_for_result()
        return self.now - start_time

    def run_endless_upload(self, seconds):
        """Return the bytes that have left the link."""
        self._queue_upload(2**40)
        self._run_until(self.now + seconds)
        return 2**40 - self._unsent_bytes - (self._free_time - self.now) * self.bytes_per_second

    def _queue_upload(self, byte_count):
        self._meter.prepare_upload(byte_count)
        self._unsent_bytes += byte_count
        self._send_fragments()

    def _wait_for_result(self):
        while self._unsent_bytes or self.unsent_tcp_bytes:
            self._run_until(self.now + TICK_SECONDS)
        self._run_until(self._departure_time + self._round_trip_seconds)
        send_time = self.now
        for _ in range(RESULT_PACKET_COUNT):
            seconds = self._enter_downlink(PACKET_BYTES) - self.now
            self.call_later(seconds, lambda: self._meter.count_download(PACKET_BYTES))
            send_time += self._is_paced * PACKET_BYTES / (1.25 * self.link.rates.download)
            self._run_until(send_time)
        self._run_until(self._downlink_free_time + 0.025)

    def _enter_downlink(self, byte_count):
        seconds = byte_count / (self.download_factor * self.bytes_per_second)
        self._downlink_free_time = max(self.now, self._downlink_free_time) + seconds
        return self._link_stalls.skip_stall(self._downlink_free_time)

    def _run_until(self, end_time):
        while self.now < end_time:
            self.now = self._process_stalls.skip_stall(self.now + TICK_SECONDS)
            while self._events and self._events[0][0] <= self.now:
                heapq.heappop(self._events)[2]()
            self._send_fragments()

    def _send_fragments(self):
        link, lead_seconds = self.link, max(0.0, self.link.get_free_time() - self.now)
        if self._unsent_bytes and lead_seconds <= MIN_LEAD_SECONDS:
            rate = link.get_pacing_rate() if self._is_paced else math.inf
            max_bytes = max(MIN_FRAGMENT_BYTES, rate * (MAX_LEAD_SECONDS - lead_seconds))
            byte_count = int(min(self._unsent_bytes, max_bytes))
            self._unsent_bytes -= byte_count
            link.reserve_time(self.now, byte_count / rate)
            link.count_sent_bytes(byte_count)
            self.unsent_tcp_bytes += byte_count
        if self.unsent_tcp_bytes and self.now >= self.tcp_resume_time:
            for offset in range(0, self.unsent_tcp_bytes, PACKET_BYTES):
                byte_count = min(PACKET_BYTES, self.unsent_tcp_bytes - offset)
                self._departure_time = self._enter_queue(byte_count)
                due_time = self._departure_time + self._round_trip_seconds
                self._acknowledgements.append((due_time, byte_count))
            self.queue_samples.append(self._free_time - self.now)
            self.unsent_tcp_bytes = 0

    def _count_acknowledged_bytes(self):
        while self._acknowledgements and self._acknowledgements[0][0] <= self.now:
            self._acknowledged_bytes += self._acknowledgements.popleft()[1]
        return self._acknowledged_bytes

    def _enter_queue(self, byte_count):
        self._free_time = max(self.now, self._free_time) + byte_count / self.bytes_per_second
        return self._link_stalls.skip_stall(self._free_time)

    def _add_path(self, peer_index, role):
        clock_offset, arrival_time = 777.0 * peer_index - 300, 0.0

        def send_request():
            nonlocal arrival_time
            self.request_count += 1
            trip_seconds = self._round_trip_seconds / 2
            seconds = trip_seconds + self.get_extra_delay(peer_index)
            arrival_time = max(arrival_time, self._enter_queue(0) + seconds)
            peer_times = [arrival_time + clock_offset] * 2
            due_time = arrival_time + trip_seconds
            self.call_later(due_time - self.now, lambda: queue_reply(peer_times, due_time))

        def queue_reply(peer_times, due_time):
            seconds = self._enter_downlink(0) - self.now
            times = *peer_times, due_time + seconds
            self.call_later(seconds, lambda: self._meter.handle_reply(path, *times))

        output = SendProgress(  # Each connection carries half of the bytes.
            role,
            lambda: self.link.get_byte_counts()[0] / 2,
            lambda: self.unsent_tcp_bytes / 2,
            lambda: self._count_acknowledged_bytes() / 2,
        )
        path = PathMeter(send_request, lambda: 0, output)
        self._meter.add_path(path)


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.02, 0.08, 0.2])
@pytest.mark.parametrize("rate", [2e6, SLOW_RATE, 25e6])
def test_estimate_approaches_the_rate_of_a_slow_link(monkeypatch, rate, round_trip_seconds):
    model = ModelledLink(monkeypatch, rate, round_trip_seconds)
    model.run_steps(8)
    assert model.link.rates.upload == pytest.approx(rate, rel=0.1)
    assert model.link.round_trip_seconds == pytest.approx(round_trip_seconds, abs=0.002)
    model.queue_samples.clear()
    model.run_steps(4)
    assert max(model.queue_samples) < 0.035 + 0.1 * round_trip_seconds


@pytest.mark.parametrize(
    ("noise", "min_share"),
    [((0, 0, 0.004), 0.98), ((0.3, 0.02, 0.003), 0.95), ((0.7, 0.03, 0.006), 0.85)],
)
@pytest.mark.parametrize(("rate", "round_trip_seconds"), [(SLOW_RATE, 0.08), (FAST_RATE, 0.02)])
def test_jitter_and_stalls_do_not_slow_the_pacing(
    monkeypatch, rate, round_trip_seconds, noise, min_share
):
    durations = []
    for is_paced in False, True:
        model = ModelledLink(monkeypatch, rate, round_trip_seconds, is_paced)
        model.add_noise(*noise)
        durations.append(model.run_steps(40))
    assert durations[0] / durations[1] > min_share


@pytest.mark.parametrize("round_trip_seconds", [0.02, 0.08])
def test_endless_upload_fills_the_link_with_a_short_queue(monkeypatch, round_trip_seconds):
    model = ModelledLink(monkeypatch, 2 * SLOW_RATE, round_trip_seconds)
    model.run_steps(4)
    model.queue_samples.clear()
    assert model.run_endless_upload(20) > 0.95 * 20 * 2 * SLOW_RATE
    assert max(model.queue_samples) < 0.045


def test_bytes_that_tcp_holds_do_not_raise_the_estimate(monkeypatch):
    model = ModelledLink(monkeypatch, SLOW_RATE)
    model.tcp_resume_time = math.inf
    model.run_endless_upload(0.3)
    assert model.unsent_tcp_bytes > 1_000_000
    assert model.link.get_pacing_rate() < 1.2 * SLOW_RATE


@pytest.mark.parametrize("noise", [(0, 0, 0), (0.3, 0.02, 0.003)])
@pytest.mark.parametrize(("factor", "max_error"), [(1, 1.3), (4, 2), (10, math.inf)])
def test_download_estimate_is_not_far_below_the_downlink(monkeypatch, factor, max_error, noise):
    model = ModelledLink(monkeypatch, 2.5e6, 0.04)
    model.download_factor = factor
    model.add_noise(*noise)
    model.run_steps(8)
    ratios = []
    for _ in range(20):
        model.run_steps(1)
        ratios.append(model.link.rates.download / (factor * model.bytes_per_second))
    assert 0.8 < statistics.median(ratios) <= max_error, ratios


@pytest.mark.parametrize("upload_rate", [SLOW_RATE, FAST_RATE])
def test_downlink_that_is_slower_than_the_uplink_is_detected(monkeypatch, upload_rate):
    model, download_rate = ModelledLink(monkeypatch, upload_rate), 1.25e6
    model.download_factor = download_rate / upload_rate
    model.run_steps(20)
    assert model.link.rates.download < 2 * download_rate


def test_upload_is_paced_one_step_after_a_fast_link_falls_to_10_mbit(monkeypatch):
    """The model has no TCP, so it shows the queue, but not the losses or a disconnection."""
    model = ModelledLink(monkeypatch, FAST_RATE)
    model.run_steps(20)
    model.bytes_per_second = 1.25e6
    model.run_steps(1)
    model.queue_samples.clear()
    model.run_steps(1)
    assert max(model.queue_samples) < 0.1


@pytest.mark.parametrize("upload_rate", [SLOW_RATE, FAST_RATE])
def test_slow_downlink_limits_no_upload_and_no_later_download(monkeypatch, upload_rate):
    model = ModelledLink(monkeypatch, upload_rate)
    model.download_factor = 1.25e6 / upload_rate
    model.run_steps(20)
    assert model.link.get_pacing_rate() > 0.8 * upload_rate
    model.download_factor = 1
    model.run_steps(30)
    assert model.link.rates.download > 0.8 * upload_rate


@pytest.mark.parametrize(("rate", "round_trip_seconds"), [(SLOW_RATE, 0.08), (FAST_RATE, 0.02)])
def test_long_stalls_do_not_count_as_a_fall(monkeypatch, rate, round_trip_seconds):
    model = ModelledLink(monkeypatch, rate, round_trip_seconds)
    model.run_steps(10)
    model.add_noise(0.1, 0.2, 0.002)
    for _ in range(60):
        model.run_steps(1)
        assert min(*model.link.rates, model.link.get_pacing_rate()) > 0.7 * min(rate, 60e6)


def test_new_messages_wait_until_the_backlog_of_a_fall_has_left(monkeypatch):
    model = ModelledLink(monkeypatch, FAST_RATE)
    model.run_steps(20)
    model.bytes_per_second = 1.25e6
    model._queue_upload(2_500_000)
    model._run_until(model.now + 0.5)
    assert model.link.rates.upload == pytest.approx(1.25e6, rel=0.1)
    model.queue_samples.clear()
    assert model.run_endless_upload(4) > 0.9 * 2.5 * 1.25e6
    assert max(model.queue_samples) < 0.2


def test_estimate_rises_again_after_a_fall_to_10_mbit(monkeypatch):
    model = ModelledLink(monkeypatch, FAST_RATE)
    for rate, step_count in (FAST_RATE, 20), (1.25e6, 3), (FAST_RATE, 40):
        model.bytes_per_second = rate
        model.run_steps(step_count)
    assert model.link.get_pacing_rate() == model.link.rates.download == math.inf


def test_steady_link_with_streams_is_seldom_measured(monkeypatch):
    request_counts, durations = [], []
    for has_streams in False, True:
        model = ModelledLink(monkeypatch, SLOW_RATE, 0.08)
        model._meter.has_streams = has_streams
        durations.append(model.run_steps(60))
        request_counts.append(model.request_count)
        assert model.link.rates.upload == pytest.approx(SLOW_RATE, rel=0.1)
    assert request_counts[1] < 0.5 * request_counts[0]
    assert durations[1] < 1.01 * durations[0]


def test_link_with_streams_still_follows_its_rate_and_drains_a_long_upload(monkeypatch):
    model = ModelledLink(monkeypatch, 2 * SLOW_RATE)
    model._meter.has_streams = True
    for rate in 2 * SLOW_RATE, SLOW_RATE, 4 * SLOW_RATE:
        model.bytes_per_second, end_time = rate, model.now + STEADY_SUSPENSION_SECONDS + 5
        while model.now < end_time:
            model.run_steps(1)
        assert model.link.rates.upload == pytest.approx(rate, rel=0.1)
    model.queue_samples.clear()
    model.run_endless_upload(20)
    assert max(model.queue_samples) < 0.07


def test_estimate_follows_a_rate_that_falls_and_rises(monkeypatch):
    model = ModelledLink(monkeypatch, FAST_RATE)
    for rate in FAST_RATE, 2 * SLOW_RATE, SLOW_RATE, 30e6, FAST_RATE:
        model.bytes_per_second, end_time = rate, model.now + 5
        while model.now < end_time:
            model.run_steps(1)
        expected = math.inf if rate == FAST_RATE else rate
        assert model.link.rates.upload == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("cause", ["none", "one slow peer", "stalls"])
def test_fast_link_is_not_paced_and_seldom_measured(monkeypatch, cause):
    model, random = ModelledLink(monkeypatch, FAST_RATE), Random(0)
    model.get_extra_delay = {
        "none": lambda _: 0.0,
        "one slow peer": lambda index: index * random.uniform(0, 0.1),
        "stalls": lambda _: max(0.0, 0.06 - model.now % 0.47),
    }[cause]
    model.run_steps(20)
    model.request_count, start_time = 0, model.now
    for _ in range(80):
        model.run_steps(1)
        assert model.link.get_pacing_rate() == math.inf
    assert model.request_count < 60 * (model.now - start_time)


def test_standing_queue_of_other_traffic_does_not_starve_the_silo(monkeypatch):
    model = ModelledLink(monkeypatch, SLOW_RATE)
    model.run_steps(8)
    model.get_extra_delay = lambda _: 0.03 + 0.02 * (model.now % 1.7)
    rates = []
    for _ in range(50):
        model.run_steps(1)
        rates.append(model.link.get_pacing_rate())
    assert min(rates) > 0.4 * SLOW_RATE
    assert statistics.median(rates) > 0.8 * SLOW_RATE
