"""Which parts of a sum a silo lets the workers send, and when."""

import asyncio

import pytest

from duotrain.net.uplink.access_link import AccessLink, LinkRates
from duotrain.silo.sums.sum_window import SumWindow
from support.node_harness import RecordingConnection, wait_until

PART_BYTES = [160_000] * 8


def create_window(bytes_per_second):
    """Return a window with two parts per worker, and a function that lists the held parts."""
    link, senders = AccessLink(), [RecordingConnection() for _ in range(4)] * 2
    link.set_measured_rates(LinkRates(download=bytes_per_second))
    link.round_trip_seconds = 0.02

    def list_held_parts():
        limits = [sender.sent[-1][0].part_index if sender.sent else None for sender in senders]
        return [index for index, limit in enumerate(limits) if limit is not None and index >= limit]

    return SumWindow(link, 1, PART_BYTES, senders), list_held_parts


def test_fast_link_holds_nothing():
    assert create_window(125e6)[1]() == []


def test_parts_are_released_as_earlier_ones_arrive():
    async def receive_sum():
        window, list_held_parts = create_window(6.25e6)
        assert list_held_parts() == [1, 2, 3, 4, 5, 6, 7]
        window.start_releases()
        await wait_until(lambda: list_held_parts() == [4, 5, 6, 7])
        await asyncio.sleep(0.1)
        assert list_held_parts() == [4, 5, 6, 7]
        for part_index, expected in (0, [5, 6, 7]), (2, [6, 7]), (1, [7]), (3, []):
            window.record_arrival(part_index)
            await wait_until(lambda expected=expected: list_held_parts() == expected)

    asyncio.run(receive_sum())


@pytest.mark.parametrize("has_arrived", [False, True])
def test_no_limit_outlasts_its_step(has_arrived):
    window, list_held_parts = create_window(12.5e6)
    for index in range(8) if has_arrived else ():
        window.record_arrival(index)
    if not has_arrived:
        window.release_all()
    assert list_held_parts() == []
