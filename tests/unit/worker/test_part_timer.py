"""When the last of 8 parts of 125 kB leaves for a silo with a link of 50 Mbit/s."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from duotrain.net.uplink.access_link import LinkRates
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.worker.links import SumRoute, WorkerLinks
from duotrain.worker.part_timer import DOWNLOAD_GAIN, MAX_DELAY_SECONDS
from simulation.runtime import SimulatedLoop

FAST, SLOW = range(2)
OFFSET_BYTES, SLOW_RATE = 875_000, 6.25e6
SPACING_SECONDS = OFFSET_BYTES / SLOW_RATE / DOWNLOAD_GAIN


def measure_delays(terms, download_rate=SLOW_RATE):
    """terms has each term's silo and its seconds after the previous one."""

    async def send_part():
        links, loop, times = WorkerLinks(0, 1), asyncio.get_running_loop(), {}
        links.open_sum(b"", SumRoute({FAST, SLOW}))
        links.part_timer.set_rates(SLOW, LinkRates(SLOW_RATE, download_rate))
        for index in FAST, SLOW:
            connection = mock.Mock(queued_bytes=0)
            connection.send_bulk = lambda *_, i=index, **__: times.setdefault(i, loop.time())
            links.add_silo(connection, index)
        for silo_index, seconds in terms:
            await asyncio.sleep(seconds)
            links.part_timer.record_term(silo_index, 7, OFFSET_BYTES)
        start_time = loop.time()
        links.send_to_silos(ReleasedPart(b"", 1, 7), np.zeros(1, np.int64))
        await asyncio.sleep(60)
        return [times[index] - start_time for index in (FAST, SLOW)]

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(send_part())


@pytest.mark.parametrize(
    ("terms", "expected_seconds"),
    [
        ([(FAST, 0), (SLOW, 0.2)], 0),
        ([(SLOW, 0), (FAST, 0.2)], SPACING_SECONDS),
        ([(FAST, 0), (SLOW, 0.03)], SPACING_SECONDS - 0.03),
    ],
    ids=["slow-last", "fast-last", "fast-last-in-part-0"],
)
def test_part_waits_only_for_parts_that_were_complete_late(terms, expected_seconds):
    assert measure_delays(terms) == pytest.approx([0, expected_seconds], abs=1e-3)


def test_no_rate_keeps_a_part_for_long():
    assert measure_delays([(FAST, 0)], 1) == pytest.approx([0, MAX_DELAY_SECONDS], abs=1e-3)
