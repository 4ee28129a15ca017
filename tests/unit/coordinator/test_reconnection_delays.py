"""The waits between a node's restart and its use, on a simulated clock."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest

from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.coordinator.silos.silo_registry import MAX_FEED_DELAY_SECONDS, SiloRegistry
from duotrain.coordinator.silos.standby_delay import MAX_DELAY_SECONDS
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import NetworkError, PeerRefused
from duotrain.net.liveness import REPLACEMENT_TIMEOUT_SECONDS, SERVER_POLL_SECONDS
from duotrain.protocol import data_messages, messages
from duotrain.runtime.links import ExclusiveLink
from duotrain.system.concurrency import Notifier, run_all, run_first
from simulation.runtime import SimulatedLoop
from support.node_harness import RecordingConnection, create_options

RECORD_COUNT = 41


def run_simulated(coroutine):
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(coroutine)


@pytest.mark.parametrize(
    ("name", "silo_count", "error", "expected_seconds"),
    [
        ("orchestrator", 1000, NetworkError("unreachable"), 0.05),
        ("bank", 14, NetworkError("unreachable"), 0.05),
        ("bank", 1000, NetworkError("unreachable"), 0.25),
        ("bank", 14, PeerRefused("refused"), 0.25),
    ],
)
def test_backoff_is_long_only_for_many_silos_or_a_refusal(
    tmp_path, name, silo_count, error, expected_seconds
):
    options, times = create_options(tmp_path, name), []
    consortium = mock.Mock(wraps=options.consortium, silos=[None] * silo_count)
    consortium.helper, consortium.servers = options.consortium.helper, options.consortium.servers

    async def open_connection(*arguments, **keywords):
        times.append(asyncio.get_running_loop().time())
        if len(times) < 30:
            raise error
        return mock.Mock()

    endpoint = Endpoint(options.identity, consortium, bytes(32), data_messages.Message, print)
    endpoint._open_connection = open_connection
    run_simulated(endpoint.connect(options.consortium.helper.address, "helper", messages.Ping()))
    for start, end in itertools.pairwise(times[10:]):
        assert expected_seconds / 2 <= end - start <= expected_seconds


@pytest.mark.parametrize(
    ("tick_count", "has_new_bytes", "expected_seconds"),
    [(0, False, REPLACEMENT_TIMEOUT_SECONDS), (8, False, 0.4), (20, False, 0), (20, True, 1)],
)
def test_earlier_silence_counts_toward_the_replacement_of_a_connection(
    tick_count, has_new_bytes, expected_seconds
):
    async def replace_connection():
        link, old_connection = ExclusiveLink("worker 0"), RecordingConnection()
        await link.claim(old_connection)
        for _ in range(tick_count):
            link.check_silence()
            await asyncio.sleep(SERVER_POLL_SECONDS)
        start_time = asyncio.get_running_loop().time()
        if has_new_bytes:
            old_connection.input_time = start_time
        assert await link.claim(RecordingConnection())
        assert old_connection.is_closed
        return asyncio.get_running_loop().time() - start_time

    assert run_simulated(replace_connection()) == pytest.approx(expected_seconds, abs=0.03)


def create_replica(replica_index, lag=0):
    hello = messages.SiloHello(replica_index, 100, 0, b"", None, b"", RECORD_COUNT - 1 - lag)
    connection = RecordingConnection("bank", hello)
    connection.receive = asyncio.Event().wait  # It never subscribes.
    return connection


def test_subscription_pings_the_same_replicas_earlier_connection():
    links = [SiloLink(create_replica(index), 0, None) for index in (0, 1, 0)]
    for link in links:
        link.is_subscribed = True
    context = SimpleNamespace(silos=SimpleNamespace(links=[links]), ledger=None, model=mock.Mock())
    policy = StragglerPolicy(context, lambda: False)
    policy.handle_message(links[2], messages.Subscribe(links[2].applied, 0))
    assert [len(link.connection.sent) for link in links] == [1, 0, 0]


def measure_session_config_times(options, arrivals, on_second_1=lambda ledger, connections: None):
    """arrivals holds a (time, replica index, lag in records) for each connection of one silo."""

    async def connect_replicas():
        loop, ledger = asyncio.get_running_loop(), mock.Mock(record_count=0)
        ledger.check_silo_head, ledger.get_latest = mock.AsyncMock(), lambda kind: None
        ledger.is_other_run.return_value = False
        ledger.list_checkpoints.return_value = []
        registry = SiloRegistry(
            options, RecordDeliverySource(ledger, b"", 0, True, mock.Mock()), mock.Mock()
        )
        ledger.record_count, times = RECORD_COUNT, {}
        connections = [create_replica(*arrival[1:]) for arrival in arrivals]

        async def connect_replica(index):
            connections[index].send = lambda config: times.update({index: loop.time()})
            await asyncio.sleep(arrivals[index][0])
            await registry.serve_silo(connections[index])

        loop.call_at(1, on_second_1, ledger, connections)
        await run_first(run_all(map(connect_replica, range(len(arrivals)))), asyncio.sleep(10))
        return [times[index] for index in range(len(arrivals))]

    return pytest.approx(run_simulated(connect_replicas()), abs=0.03)


@pytest.mark.parametrize(
    ("arrivals", "expected_times"),
    [
        pytest.param([(0, 1, 9), (0, 0, 9)], [MAX_DELAY_SECONDS, 0], id="lowest index first"),
        pytest.param([(0, 0, 9), (0, 1, 5)], [MAX_DELAY_SECONDS, 0], id="shortest replay first"),
        pytest.param([(0, 1, 9), (0.1, 0, 5)], [0, MAX_DELAY_SECONDS], id="earlier arrival first"),
        pytest.param([(0, 0, 40), (0.1, 1, 5)], [0, 0.1], id="much shorter replay"),
        pytest.param([(0, 0, 0), (0, 1, 1)], [0, 0], id="no replay"),
        pytest.param([(0, 0, 0), (5, 1, 9)], [0, 5], id="old, possibly half-open replica"),
        pytest.param([(0, 0, 9), (0.1, 0, 9)], [0, 0.1], id="restarted replica"),
    ],
)
def test_orchestrator_lets_one_replica_replay_first(tmp_path, arrivals, expected_times):
    options = create_options(tmp_path, "orchestrator")
    assert measure_session_config_times(options, arrivals) == expected_times


@pytest.mark.parametrize(
    "end_delay",
    [
        lambda ledger, connections: setattr(ledger, "record_count", RECORD_COUNT + 1),
        lambda ledger, connections: connections[0].close(),
    ],
    ids=["commit", "disconnection"],
)
def test_standby_gets_its_session_config_at_a_commit_or_the_first_replicas_loss(
    tmp_path, end_delay
):
    options = create_options(tmp_path, "orchestrator")
    assert measure_session_config_times(options, [(0, 0, 9), (0, 1, 9)], end_delay) == [0, 1]


def test_helper_delays_no_replica(tmp_path):
    options = create_options(tmp_path, "helper")
    assert measure_session_config_times(options, [(0, 0, 9), (0, 1, 9)]) == [0, 0]


@pytest.mark.parametrize("opening_time", [0.05, 5])
def test_replay_starts_once_an_attempt_opens_or_after_a_timeout(tmp_path, opening_time):
    async def measure_feed_time():
        loop, ledger = asyncio.get_running_loop(), mock.Mock(record_count=0)
        ledger.check_silo_head, ledger.get_latest = mock.AsyncMock(), lambda kind: None
        ledger.is_other_run.return_value = False
        ledger.list_checkpoints.return_value = []
        options, source = (
            create_options(tmp_path, "helper"),
            RecordDeliverySource(ledger, b"", 1, True, mock.Mock()),
        )
        registry, connection = SiloRegistry(options, source, Notifier()), create_replica(0)
        subscription = messages.Subscribe(messages.Applied(-1, 0, False), 0)
        connection.receive = mock.AsyncMock(return_value=(subscription, None))
        loop.call_at(opening_time, registry.allow_feeds)
        with mock.patch.object(SiloLink, "feed_records", mock.AsyncMock()):
            await registry.serve_silo(connection)
        return loop.time()

    expected_time = min(opening_time, MAX_FEED_DELAY_SECONDS)
    assert run_simulated(measure_feed_time()) == pytest.approx(expected_time, abs=0.01)
