"""The detectors on scripted byte counts, as TCP reports them on a link that drops packets."""

import math

import pytest

from duotrain.net.uplink.overload_detector import (
    POLL_SECONDS,
    DownloadOverloadDetector,
    SendProgress,
    UploadOverloadDetector,
)
from duotrain.net.uplink.rate_estimator import Observation, RateEstimator

RATE = 1.2e6
INTERVAL_BYTES = int(RATE * POLL_SECONDS)
BURST_BYTES = 1_000_000
TIMEOUT_SECONDS = 0.12


class ScriptedSocket:
    def __init__(self, peer_role):
        self.written_bytes, self.unsent_bytes, self.acknowledged_bytes = BURST_BYTES, 0, 0
        self.output = SendProgress(
            peer_role,
            lambda: self.written_bytes,
            lambda: self.unsent_bytes,
            lambda: self.acknowledged_bytes,
        )


class ScriptedUplink:
    """Each server's connection starts with an unacknowledged burst."""

    def __init__(self, estimate=math.inf):
        self.sockets = [ScriptedSocket("orchestrator"), ScriptedSocket("helper")]
        self.detector = UploadOverloadDetector()
        self.now, self._total_bytes, self._estimate = 0.0, 0, estimate

    def run_polls(self, byte_counts):
        """Each count is acknowledged on the fuller connection. Return the reported rates."""
        rates, outputs = [], [item.output for item in self.sockets]
        for byte_count in byte_counts:
            self.now += POLL_SECONDS
            sock = max(self.sockets, key=lambda item: item.written_bytes - item.acknowledged_bytes)
            sock.acknowledged_bytes = min(sock.written_bytes, sock.acknowledged_bytes + byte_count)
            for output in outputs:
                self._total_bytes += output.poll_socket(self.now, self.now - TIMEOUT_SECONDS)
            arguments = self.now, outputs, self._total_bytes, self._estimate
            if (rate := self.detector.measure_rate(*arguments)) is not None:
                rates.append(rate)
                self._estimate = rate
        return rates


@pytest.mark.parametrize(
    "byte_counts", [[INTERVAL_BYTES] * 8, [0, 2 * INTERVAL_BYTES] * 6], ids=["steady", "in pairs"]
)
def test_acknowledged_bytes_give_the_rate_of_an_overloaded_uplink(byte_counts):
    assert ScriptedUplink().run_polls(byte_counts) == [pytest.approx(RATE)]


def test_outage_barely_lowers_the_rate():
    rates = ScriptedUplink().run_polls([0] * 40 + [INTERVAL_BYTES] * 10)
    assert 0.79 * RATE < rates[0] < rates[-1] < RATE


@pytest.mark.parametrize("byte_counts", [[INTERVAL_BYTES] * 24, [0] * 4], ids=["sent", "stuck"])
def test_overload_ends_when_its_backlog_leaves_the_link_idle(byte_counts):
    uplink = ScriptedUplink()
    uplink.run_polls([INTERVAL_BYTES] * 8)
    assert uplink.detector.is_overloaded
    uplink.run_polls(byte_counts)
    assert not uplink.detector.is_overloaded


def test_stall_is_no_overload():
    assert not ScriptedUplink().run_polls([0] * 6 + [BURST_BYTES] * 6)


def test_one_slow_server_is_no_overload():
    uplink = ScriptedUplink()
    uplink.sockets[0].acknowledged_bytes = BURST_BYTES
    assert not uplink.run_polls([INTERVAL_BYTES] * 12)


def test_small_congestion_window_is_no_overload():
    uplink = ScriptedUplink()
    for _ in range(20):
        for sock in uplink.sockets:
            sock.unsent_bytes = BURST_BYTES - sock.acknowledged_bytes - INTERVAL_BYTES
        assert not uplink.run_polls([INTERVAL_BYTES])


@pytest.mark.parametrize(
    ("delays", "estimate", "is_overloaded"),
    [([0.04], math.inf, True), ([0.04], 2 * RATE, False), ([0.04, 0.04, 0.001], math.inf, False)],
)
def test_downlink_is_overloaded_only_if_every_round_is_delayed(delays, estimate, is_overloaded):
    detector, rates = DownloadOverloadDetector(), []
    for index, delay_seconds in enumerate(delays * 12):
        detector.record_delay(now := index * POLL_SECONDS, delay_seconds)
        rates.append(detector.measure_rate(now, False, index * INTERVAL_BYTES, estimate))
    assert any(rates) == is_overloaded
    assert all(rate == pytest.approx(RATE) for rate in rates if rate)


def test_overdue_replies_need_a_measured_delay():
    detector = DownloadOverloadDetector()
    for index in range(20):
        assert not detector.measure_rate(index * POLL_SECONDS, True, index * INTERVAL_BYTES, 1e9)
    detector.record_delay(now := 20 * POLL_SECONDS, 0.5)
    assert detector.measure_rate(now, False, 20 * INTERVAL_BYTES, 1e9) == pytest.approx(RATE)


def test_backlog_is_an_overload_also_at_the_right_estimate():
    uplink = ScriptedUplink(RATE)
    assert not uplink.run_polls([INTERVAL_BYTES] * 10)
    assert uplink.detector.is_overloaded


@pytest.mark.parametrize(("has_losses", "may_rise"), [(False, True), (True, False)])
def test_dropped_bytes_do_not_raise_the_estimate(has_losses, may_rise):
    estimator = RateEstimator(RATE, 0.8)
    for index in range(5):
        estimator.add_observation(Observation(0.02 * index, 0.0, 120_000 * index, has_losses))
    assert (estimator.bytes_per_second > RATE) == may_rise
