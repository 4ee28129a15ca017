"""A worker reports the mean of its round trips once per attempt."""

import asyncio

import pytest

from duotrain.protocol.messages import Echo
from duotrain.worker.links import WorkerLinks
from duotrain.worker.round_trips import RoundTripMeter
from support.node_harness import RecordingConnection


def test_each_report_covers_the_new_samples_without_pauses():
    async def run_steps():
        links = WorkerLinks(0, 1)
        links.coordinator.connection = connection = RecordingConnection()
        meter = RoundTripMeter(links)
        meter._get_time = lambda: 0.0
        for round_trips in [0.02, 0.04], [], [0.01, 5.0]:
            for seconds in round_trips:
                meter.handle_echo(None, Echo(-seconds, is_reply=True))
            meter.report_mean()
        return [report.seconds for report, _ in connection.sent]

    assert asyncio.run(run_steps()) == pytest.approx([0.03, 0.01])
