"""When a heartbeat follows a burst."""

from types import SimpleNamespace

import pytest

from duotrain.net import tail_loss_probe
from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.net.tail_loss_probe import MAX_POLL_COUNT, TailLossProbe

BURST_BYTES = 100_000


def run_polls(monkeypatch, acknowledged_bytes, unsent_poll_count=0, waiting_poll_count=0):
    """Return the number of polls, and the writes."""
    timers, writes, poll_count = [], [], 0
    loop = SimpleNamespace(call_later=lambda _, callback: timers.append(callback))
    monkeypatch.setattr(tail_loss_probe, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    sender = SimpleNamespace(
        bytes_sent=BURST_BYTES,
        count_acknowledged_bytes=lambda: acknowledged_bytes,
        count_unsent_bytes=lambda: poll_count <= unsent_poll_count,
    )
    stream = SimpleNamespace(sender=sender, write=writes.extend)
    probe = TailLossProbe(stream, lambda: poll_count <= waiting_poll_count)
    probe.record_burst()
    probe.record_burst()
    while timers:
        poll_count += 1
        timers.pop()()
    return poll_count, writes


def test_acknowledged_burst_needs_no_heartbeat(monkeypatch):
    assert run_polls(monkeypatch, BURST_BYTES) == (1, [])


def test_one_heartbeat_follows_unacknowledged_bursts(monkeypatch):
    assert run_polls(monkeypatch, 0) == (1, [HEARTBEAT_FRAME])


@pytest.mark.parametrize("name", ["unsent_poll_count", "waiting_poll_count"])
def test_heartbeat_waits_one_poll_after_the_last_output(monkeypatch, name):
    assert run_polls(monkeypatch, 0, **{name: 3}) == (5, [HEARTBEAT_FRAME])


def test_blocked_output_ends_the_polls(monkeypatch):
    assert run_polls(monkeypatch, 0, unsent_poll_count=10**6)[0] == MAX_POLL_COUNT
