"""Heartbeats follow unacknowledged data, but only toward a link that is known to be slow."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from duotrain.net import tail_probe
from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.protocol.data_messages import ReleasedPart
from unit.net.harness import run_on_network


class ManualLoop:
    def __init__(self):
        self.now, self.timers = 0.0, []

    def time(self):
        return self.now

    def call_later(self, seconds, callback, *arguments):
        timer = SimpleNamespace(time=self.now + seconds, run=lambda: callback(*arguments))
        timer.cancel = lambda: self.timers.remove(timer)
        self.timers.append(timer)
        return timer

    def advance_time(self, seconds):
        end_time = self.now + seconds
        while self.timers and self.timers[0].time <= end_time:
            timer = self.timers.pop(0)
            self.now = timer.time
            timer.run()
        self.now = end_time


@pytest.fixture
def link(monkeypatch):
    """An enabled probe, whose stream has 100 unacknowledged bytes."""
    loop, stream = ManualLoop(), mock.Mock(error=None, max_rate=None)
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    stream.sender.bytes_sent = 100
    stream.sender.count_unsent_bytes.return_value = 0
    stream.sender.count_acknowledged_bytes.return_value = 0
    probe = tail_probe.TailProbe(stream)
    probe.enable_probes()
    return SimpleNamespace(loop=loop, stream=stream, probe=probe)


def test_two_probes_follow_the_last_write(link):
    for _ in range(5):
        link.probe.record_write()
        link.loop.advance_time(0.01)
    link.stream.write.assert_not_called()
    link.loop.advance_time(1)
    assert link.stream.write.call_args_list == [mock.call([HEARTBEAT_FRAME])] * 2


@pytest.mark.parametrize("reason", ["acknowledged", "closed", "expired"])
def test_no_probe_is_sent_without_need(link, reason):
    link.loop.advance_time(tail_probe.ENABLED_SECONDS * (reason == "expired"))
    link.probe.record_write()
    link.stream.sender.count_acknowledged_bytes.return_value = 100 * (reason == "acknowledged")
    link.stream.error = OSError() if reason == "closed" else None
    link.loop.advance_time(1)
    link.stream.write.assert_not_called()


@pytest.mark.parametrize(("blocked_seconds", "probe_count"), [(0.5, 2), (3, 0)])
def test_probes_wait_for_unsent_bytes_until_the_expiry(link, blocked_seconds, probe_count):
    link.stream.sender.count_unsent_bytes.return_value = 1
    link.probe.record_write()
    link.loop.advance_time(blocked_seconds)
    link.stream.write.assert_not_called()
    link.stream.sender.count_unsent_bytes.return_value = 0
    link.loop.advance_time(1)
    assert link.stream.write.call_count == probe_count


@pytest.mark.parametrize("limit", [None, "rate", "priority"])
@run_on_network
async def test_a_limit_from_the_peer_enables_probes(network, limit):
    _, connection = await network.create_pair()
    with (
        mock.patch.object(tail_probe, "ENABLED_SECONDS", 3600),
        mock.patch.object(tail_probe.TailProbe, "_schedule_probe") as schedule_probe,
    ):
        if limit == "rate":
            connection.limit_rate(4_000_000)
        elif limit == "priority":
            connection.set_priority_limit(5)
        schedule_probe.reset_mock()
        connection.send_bulk(ReleasedPart(bytes(16), 1, 0), np.zeros(1, np.int64), priority=0)
    assert schedule_probe.called == (limit is not None)
