"""A silo's test of its connections to the servers, on a simulated clock."""

import asyncio

import pytest

from duotrain.protocol import messages
from duotrain.silo.connection_probe import PING_AFTER_SECONDS, STALL_AFTER_SECONDS, ConnectionProbe
from node_harness import RecordingConnection
from simulation.runtime import SimulatedLoop

MARGIN_SECONDS = 0.01


@pytest.mark.parametrize("answer", [messages.Pong(), messages.Close(b"")])
def test_connection_is_stalled_from_an_unanswered_ping_until_any_message(answer):
    connection, handled = RecordingConnection(), []

    async def run_probe():
        probe = ConnectionProbe(connection, lambda message, payload: handled.append(message))

        async def check_after(seconds):
            await asyncio.sleep(seconds)
            return probe.poll_stall(), len(connection.sent)

        assert await check_after(PING_AFTER_SECONDS - MARGIN_SECONDS) == (False, 0)
        assert await check_after(60) == (False, 1)  # An idle connection is not stalled.
        assert await check_after(STALL_AFTER_SECONDS - MARGIN_SECONDS) == (False, 1)
        connection.bytes_received += 1  # A heartbeat.
        assert await check_after(2 * MARGIN_SECONDS) == (True, 1)
        connection.handler(answer, None)
        assert await check_after(0) == (False, 1)

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(run_probe())
    assert [message for message, _ in connection.sent] == [messages.Ping()]
    assert handled == ([] if answer == messages.Pong() else [answer])
