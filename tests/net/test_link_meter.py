"""The meter in a closed loop with a modelled link, on a virtual clock."""

import heapq
import itertools
import math
import statistics
from random import Random
from types import SimpleNamespace

import pytest

from duotrain.net import link_meter
from duotrain.net.access_link import AccessLink
from duotrain.net.link_meter import LinkMeter, PathMeter
from duotrain.net.link_scheduler import MIN_LEAD_SECONDS

TICK_SECONDS = 0.001
FRAGMENT_BYTES = 2**15
SLOW_RATE, FAST_RATE = 12.5e6, 1.25e9


class ModelledLink:
    """A node sends and receives 1.2 MB at a time, through one FIFO queue per direction."""

    def __init__(self, monkeypatch, bytes_per_second, trip_seconds=0.01):
        self.now, self.bytes_per_second = 1000.0, bytes_per_second
        self.link, self.queue_samples, self.request_count = AccessLink(), [], 0
        self.get_extra_delay = lambda peer_index: 0.0
        self._trip_seconds, self._free_times = trip_seconds, [0.0, 0.0]
        self._events, self._numbers, self._unsent_bytes = [], itertools.count(), 0
        monkeypatch.setattr(link_meter, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(link_meter, "asyncio", SimpleNamespace(get_running_loop=lambda: self))
        self._meter = LinkMeter(self.link, is_silo=True)
        for peer_index, role in enumerate(["orchestrator", "helper"]):
            self._add_path(peer_index, role)

    def call_later(self, seconds, callback, *arguments):
        event = [self.now + seconds, next(self._numbers), lambda: callback(*arguments)]
        heapq.heappush(self._events, event)
        return SimpleNamespace(cancel=lambda: event.__setitem__(2, lambda: None))

    def run_steps(self, seconds, step_seconds=0.25):
        """Return the estimates at the end, and keep the uplink's delays of this call."""
        self.queue_samples.clear()
        for tick in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            while self._events and self._events[0][0] <= self.now:
                heapq.heappop(self._events)[2]()
            if self._unsent_bytes <= 0 and not tick % round(step_seconds / TICK_SECONDS):
                self._unsent_bytes = 1_200_000
                self._meter.prepare_upload(self._unsent_bytes)
            self._send_fragments()
        return self.link.rates

    def _send_fragments(self):
        link = self.link
        while self._unsent_bytes > 0 and link.get_free_time() < self.now + MIN_LEAD_SECONDS:
            self._unsent_bytes -= FRAGMENT_BYTES
            link.reserve_time(self.now, FRAGMENT_BYTES / link.get_pacing_rate())
            link.count_sent_bytes(FRAGMENT_BYTES)
            self.queue_samples.append(self._enter_queue(0, FRAGMENT_BYTES))
            seconds = self._enter_queue(1, FRAGMENT_BYTES) + self._trip_seconds
            self.call_later(seconds, self._meter.count_download, FRAGMENT_BYTES)

    def _enter_queue(self, direction, byte_count):
        start_time = max(self.now, self._free_times[direction])
        self._free_times[direction] = start_time + byte_count / self.bytes_per_second
        return self._free_times[direction] - self.now

    def _add_path(self, peer_index, role):
        clock_offset, last_arrival_time = 777.0 * peer_index - 300, 0.0

        def send_request():
            nonlocal last_arrival_time
            self.request_count += 1
            seconds = (
                self._enter_queue(0, 0) + self._trip_seconds + self.get_extra_delay(peer_index)
            )
            last_arrival_time = max(last_arrival_time + 1e-6, self.now + seconds)
            self.call_later(last_arrival_time - self.now, send_reply)

        def send_reply():
            times = [self.now + clock_offset] * 2
            seconds = self._enter_queue(1, 1) + self._trip_seconds
            self.call_later(seconds, lambda: self._meter.handle_reply(path, *times, self.now))

        path = PathMeter(role, send_request, lambda: 0)
        self._meter.add_path(path)


@pytest.mark.parametrize("trip_seconds", [0.001, 0.01, 0.04, 0.1])
@pytest.mark.parametrize("rate", [6e6, SLOW_RATE, 25e6])
def test_estimates_approach_the_rate_of_a_slow_link(monkeypatch, rate, trip_seconds):
    model = ModelledLink(monkeypatch, rate, trip_seconds)
    rates = model.run_steps(4)
    assert rates.upload == pytest.approx(rate, rel=0.1)
    if 1_200_000 / rate > 2 * trip_seconds:  # A shorter download ends before enough replies.
        assert rates.download == pytest.approx(rate, rel=0.25)


@pytest.mark.parametrize("trip_seconds", [0.01, 0.04])
def test_endless_upload_fills_the_link_with_a_short_queue(monkeypatch, trip_seconds):
    model = ModelledLink(monkeypatch, SLOW_RATE, trip_seconds)
    model.run_steps(2)
    model.run_steps(20, TICK_SECONDS)
    assert len(model.queue_samples) * FRAGMENT_BYTES > 0.93 * 20 * SLOW_RATE
    assert max(model.queue_samples) < 0.045


def test_estimate_follows_a_rate_that_falls_and_rises(monkeypatch):
    model = ModelledLink(monkeypatch, FAST_RATE)
    for rate in FAST_RATE, SLOW_RATE, 6e6, 30e6, FAST_RATE:
        model.bytes_per_second = rate
        expected = math.inf if rate == FAST_RATE else rate
        assert model.run_steps(5).upload == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("cause", ["none", "one slow peer", "stalls"])
def test_fast_link_is_not_paced_and_seldom_measured(monkeypatch, cause):
    model, random = ModelledLink(monkeypatch, FAST_RATE), Random(0)
    model.get_extra_delay = {
        "none": lambda _: 0.0,
        "one slow peer": lambda index: index * random.uniform(0, 0.1),
        "stalls": lambda _: max(0.0, 0.06 - model.now % 0.47),
    }[cause]
    model.run_steps(3)
    for _ in range(80):
        model.run_steps(0.25)
        assert model.link.get_pacing_rate() == math.inf
    assert model.request_count < 23 * 40


def test_standing_queue_of_other_traffic_does_not_starve_the_node(monkeypatch):
    model = ModelledLink(monkeypatch, SLOW_RATE)
    model.run_steps(3)
    model.get_extra_delay = lambda _: 0.03 + 0.02 * (model.now % 1.7)
    rates = []
    for _ in range(80):
        model.run_steps(0.25)
        rates.append(model.link.get_pacing_rate())
    assert min(rates) > 0.4 * SLOW_RATE
    assert statistics.median(rates) > 0.8 * SLOW_RATE
