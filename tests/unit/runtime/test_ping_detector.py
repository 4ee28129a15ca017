"""The detection of an unresponsive peer, on a simulated clock."""

import asyncio

import pytest

from duotrain.net.liveness import SERVER_PING_LIMITS, SERVER_POLL_SECONDS, SILO_PING_LIMITS
from duotrain.protocol import messages
from duotrain.runtime.ping_detector import PingDetector
from simulation.runtime import SimulatedLoop
from support.node_harness import RecordingConnection

MARGIN_SECONDS = 0.01
PING_AFTER_SECONDS, STALL_AFTER_SECONDS, _ = SILO_PING_LIMITS


@pytest.mark.parametrize("answer", [messages.Pong(), messages.Close(b"")])
def test_connection_is_stalled_from_an_unanswered_ping_until_any_message(answer):
    connection, handled = RecordingConnection(), []

    async def run_probe():
        detector = PingDetector(connection, SILO_PING_LIMITS)
        detector.set_handler(lambda message, payload: handled.append(message))

        async def check_after(seconds):
            await asyncio.sleep(seconds)
            return detector.poll_peer(), len(connection.sent)

        assert await check_after(PING_AFTER_SECONDS - MARGIN_SECONDS) == (False, 0)
        assert await check_after(60) == (False, 1)  # An idle connection is not stalled.
        assert await check_after(STALL_AFTER_SECONDS - MARGIN_SECONDS) == (False, 1)
        connection.bytes_received += 1  # A heartbeat.
        assert await check_after(2 * MARGIN_SECONDS) == (True, 1)
        connection.input_time = asyncio.get_running_loop().time()
        connection.handler(answer, None)
        assert await check_after(0) == (False, 1)

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(run_probe())
    assert [message for message, _ in connection.sent] == [messages.Ping()]
    assert handled == ([] if answer == messages.Pong() else [answer])


def test_pause_of_the_polling_process_counts_as_one_poll():
    async def poll_with_pauses():
        detector, results = PingDetector(RecordingConnection(), SERVER_PING_LIMITS), []
        for seconds in (60, 60, *[SERVER_POLL_SECONDS] * 3):
            await asyncio.sleep(seconds)
            results.append(detector.poll_peer())
        return results

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        assert runner.run(poll_with_pauses()) == [False] * 4 + [True]
