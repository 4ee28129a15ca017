"""Whether a silo reports a stall while its uplink is congested, on a simulated clock."""

import asyncio
import math

import pytest

from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.net.uplink.access_link import AccessLink, get_link_memory_bytes
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.ping_detector import PingDetector
from simulation.runtime import SimulatedLoop
from support.node_harness import RecordingConnection

POLL_SECONDS = 0.05


async def measure_stall_seconds(queued_bytes, progress_seconds):
    """Return since when each of a silo's two processes reports its link, which never answers.

    queued_bytes precede each Ping. Only the first link advances, for progress_seconds.
    """
    await asyncio.sleep(60)
    memory, processes = bytearray(get_link_memory_bytes(2)), []
    connections = RecordingConnection(), RecordingConnection()
    for index, connection in enumerate(connections):
        connection.bytes_sent, connection.bytes_acknowledged = queued_bytes, 0
        link = AccessLink()
        link.attach_memory(memory, index)
        processes.append((CongestionDetector(link), PingDetector(connection, SILO_PING_LIMITS)))
    stall_seconds = [math.inf] * 2
    for poll_index in range(200):
        seconds = poll_index * POLL_SECONDS
        connections[0].bytes_acknowledged += 1000 * (seconds < progress_seconds)
        for index, (congestion, detector) in enumerate(processes):
            is_stalled = congestion.poll_peers([detector])
            stall_seconds[index] = min(stall_seconds[index], seconds) if is_stalled else math.inf
        await asyncio.sleep(POLL_SECONDS)
    return stall_seconds


@pytest.mark.parametrize(
    ("queued_bytes", "progress_seconds", "expected_seconds"),
    [
        pytest.param(10**6, 0.1, 1, id="cut link"),
        pytest.param(1000, 2, 1, id="paused worker whose kernel acknowledges"),
        pytest.param(10**6, 2, 4, id="congested for 2 s"),
        pytest.param(10**6, math.inf, math.inf, id="slow uplink"),
    ],
)
def test_link_is_stalled_only_without_congestion(queued_bytes, progress_seconds, expected_seconds):
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        seconds = runner.run(measure_stall_seconds(queued_bytes, progress_seconds))
    assert seconds == pytest.approx([expected_seconds] * 2, abs=3 * POLL_SECONDS)
