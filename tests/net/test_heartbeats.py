"""Most tests run the ticks themselves, so that their results do not depend on the clock."""

import time

import numpy as np
import pytest

from duotrain.net import connection as connection_module
from duotrain.net import heartbeats
from duotrain.net.heartbeats import TIMEOUT_TICKS
from net.harness import Tensor, run_on_network, wait_until

TICKS_PER_SECOND = round(1 / heartbeats.TICK_SECONDS)


@pytest.fixture(autouse=True)
def disable_timer(monkeypatch):
    monkeypatch.setattr(heartbeats, "TICK_SECONDS", 3600)


async def run_ticks(network, count, names, links=()):
    """After each tick of `names`, wait for delivery on each (sender, receiver) of `links`."""
    for _ in range(count):
        for name in names:
            network.endpoints[name].heartbeats.check_streams()
        await wait_until(lambda: all(a.bytes_sent == b.bytes_received for a, b in links))


@run_on_network
async def test_idle_connection_stays_open(network):
    client, server = await network.create_pair()
    links = [(client, server), (server, client)]
    await run_ticks(network, 30 * TICKS_PER_SECOND, ["bank", "orchestrator"], links)
    client.send(Tensor(1))
    assert (await server.receive())[0] == Tensor(1)


@pytest.mark.parametrize("ticks_before_pause", range(1, 3 * TICKS_PER_SECOND + 1))
@run_on_network
async def test_peer_may_pause_for_three_seconds(network, ticks_before_pause):
    client, server = await network.create_pair()
    links = [(client, server), (server, client)]
    await run_ticks(network, ticks_before_pause, ["orchestrator", "bank"], links)
    await run_ticks(network, 3 * TICKS_PER_SECOND, ["orchestrator"], links)
    await run_ticks(network, 10 * TICKS_PER_SECOND, ["orchestrator", "bank"], links)
    assert not server.is_closed


@run_on_network
async def test_one_way_partition_closes_both_sides(network):
    client, server, proxy = await network.create_proxied_pair()
    proxy.upload_budget = 0
    await run_ticks(network, TIMEOUT_TICKS, ["bank", "orchestrator"], [(server, client)])
    assert not server.is_closed
    await run_ticks(network, 1, ["orchestrator"])
    assert "it sent nothing" in server.close_error.reason
    await client.wait_closed()
    assert not network.endpoints["orchestrator"].heartbeats.streams


@run_on_network
async def test_long_transfer_on_a_slow_link_does_not_time_out(network):
    client, server, proxy = await network.create_proxied_pair()
    proxy.upload_budget = 0
    client.send(Tensor(1), np.arange(10_000))
    for _ in range(3 * TIMEOUT_TICKS // TICKS_PER_SECOND):
        previous_bytes = server.bytes_received
        proxy.upload_budget = 1
        await wait_until(lambda previous=previous_bytes: server.bytes_received > previous)
        await run_ticks(network, TICKS_PER_SECOND, ["bank", "orchestrator"], [(server, client)])
    proxy.upload_budget = None
    assert np.array_equal((await server.receive())[1], np.arange(10_000))
    assert not client.is_closed


@run_on_network
async def test_paused_reading_is_not_silence(network, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_QUEUE_LENGTH", 2)
    client, server = await network.create_pair()
    client.send(Tensor())
    client.send(Tensor())
    await wait_until(lambda: not server.stream.is_reading)
    await run_ticks(network, 3 * TIMEOUT_TICKS, ["bank", "orchestrator"], [(server, client)])
    assert not client.is_closed
    assert not server.is_closed
    server.close()


@run_on_network
async def test_lingering_socket_is_released_without_the_peer(network):
    client, _, proxy = await network.create_proxied_pair()
    proxy.upload_budget = 0
    client.send(Tensor())
    client.close()
    await run_ticks(network, TIMEOUT_TICKS + 1, ["bank"])
    assert client.stream.is_released


@run_on_network
async def test_timer_counts_a_pause_of_this_process_as_one_tick(network, monkeypatch):
    _, server = await network.create_pair()
    monkeypatch.setattr(heartbeats, "TICK_SECONDS", 0.01)
    monitor = heartbeats.HeartbeatMonitor()
    tick_times = []
    check_streams = monitor.check_streams
    monitor.check_streams = lambda: (tick_times.append(time.monotonic()), check_streams())
    monitor.add_stream(server.stream)
    time.sleep(3 * TIMEOUT_TICKS * heartbeats.TICK_SECONDS)
    await server.wait_closed()
    assert len(tick_times) == TIMEOUT_TICKS + 1
