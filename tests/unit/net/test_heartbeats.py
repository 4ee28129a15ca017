"""Most tests run the ticks themselves, so that their results do not depend on the clock."""

import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from duotrain.errors import ConfigError
from duotrain.net import connection as connection_module
from duotrain.net import heartbeats, liveness
from duotrain.net.liveness import TIMEOUT_TICKS
from unit.net.harness import Tensor, run_on_network, wait_until

TICKS_PER_SECOND = round(1 / liveness.TICK_SECONDS)


@pytest.fixture(autouse=True)
def disable_timer(monkeypatch):
    monkeypatch.setattr(liveness, "TICK_SECONDS", 3600)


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
    network.endpoints["bank"].heartbeats.send_thread.stop()
    monkeypatch.setattr(liveness, "TICK_SECONDS", 0.01)
    monitor = heartbeats.HeartbeatMonitor()
    tick_times = []
    check_streams = monitor.check_streams
    monitor.check_streams = lambda: (tick_times.append(time.monotonic()), check_streams())
    monitor.add_stream(server.stream)
    time.sleep(3 * TIMEOUT_TICKS * liveness.TICK_SECONDS)
    await server.wait_closed()
    assert len(tick_times) == TIMEOUT_TICKS + 1


@run_on_network
async def test_thread_sends_heartbeats_while_the_event_loop_computes(network, monkeypatch):
    monkeypatch.setattr(liveness, "TICK_SECONDS", 0.02)
    monkeypatch.setattr(liveness, "BUSY_CHECK_SECONDS", 0.08)
    monkeypatch.setattr(liveness, "TIMEOUT_TICKS", 10**6)
    client, server = await network.create_pair()
    deadline = time.monotonic() + 20
    for _ in range(3):
        previous_bytes = client.bytes_sent
        while client.bytes_sent == previous_bytes:
            assert time.monotonic() < deadline
    client.send(Tensor(1))
    assert (await server.receive())[0] == Tensor(1)


async def list_heartbeat_times(
    network, monkeypatch, cpu_fraction, tick_seconds=None, on_infinite_loop=None
):
    """Each iteration is one second. The event loop runs only in the second `tick_seconds`."""
    client, _ = await network.create_pair()
    for endpoint in network.endpoints.values():
        endpoint.heartbeats.send_thread.stop()
    monkeypatch.setattr(liveness, "TICK_SECONDS", 1 / TICKS_PER_SECOND)
    heartbeat_times, monitor = [0], network.endpoints["bank"].heartbeats
    monitor.on_infinite_loop = on_infinite_loop
    for seconds in range(1, 700):
        clock = SimpleNamespace(process_time=(seconds * cpu_fraction).__float__, thread_time=float)
        monkeypatch.setattr(heartbeats, "time", clock)
        previous_bytes = client.bytes_sent
        monitor._tick_count += seconds == tick_seconds
        monitor._cover_missed_ticks()
        heartbeat_times += [seconds] * (client.bytes_sent > previous_bytes)
    return heartbeat_times


@pytest.mark.parametrize(
    ("cpu_fraction", "expected_seconds"), [(1, 60), (0.02, 60), (0.002, 0), (0, 0)]
)
@run_on_network
async def test_heartbeats_of_a_hung_process_and_of_an_infinite_loop_end(
    network, monkeypatch, cpu_fraction, expected_seconds
):
    heartbeat_times = await list_heartbeat_times(network, monkeypatch, cpu_fraction)
    assert heartbeat_times == list(range(0, expected_seconds + 1, 2))


@run_on_network
async def test_busy_loop_loses_its_connections_within_a_minute(network, monkeypatch):
    assert max(await list_heartbeat_times(network, monkeypatch, cpu_fraction=1)) <= 60


@run_on_network
async def test_retry_of_a_long_computation_keeps_its_connections(network, monkeypatch):
    """The event loop runs only in second 101, so the second computation gets 200 s."""
    heartbeat_times = await list_heartbeat_times(network, monkeypatch, 1, tick_seconds=101)
    assert heartbeat_times[:31] == list(range(0, 61, 2))
    assert heartbeat_times[31:] == list(range(103, 302, 2))


@pytest.mark.parametrize(("cpu_fraction", "expected_count"), [(1, 99), (0, 0)])
@run_on_network
async def test_only_a_computation_of_over_ten_minutes_is_an_infinite_loop(
    network, monkeypatch, cpu_fraction, expected_count
):
    """A process that waits for a disk may recover without a restart."""
    handler = mock.Mock()
    await list_heartbeat_times(network, monkeypatch, cpu_fraction, on_infinite_loop=handler)
    assert handler.call_count == expected_count


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("TIMEOUT_TICKS", 20),
        ("BUSY_CHECK_SECONDS", 2),
        ("MAX_BUSY_SECONDS", 5),
        ("REPLACEMENT_TIMEOUT_SECONDS", 0.2),
        ("REPLACEMENT_TIMEOUT_SECONDS", 6),
    ],
)
def test_inconsistent_limits_are_rejected(monkeypatch, name, value):
    monkeypatch.undo()
    liveness.check_limits()
    monkeypatch.setattr(liveness, name, value)
    with pytest.raises(ConfigError, match="inconsistent limits"):
        liveness.check_limits()


@run_on_network
async def test_only_input_other_than_a_heartbeat_updates_input_time(network):
    client, server = await network.create_pair()
    server.input_time, previous_bytes = 0, server.bytes_received
    await run_ticks(network, 2 * liveness.HEARTBEAT_TICKS, ["bank"], [(client, server)])
    assert server.bytes_received > previous_bytes
    assert server.input_time == 0
    client.send(Tensor())
    await server.receive()
    assert server.input_time > 0
