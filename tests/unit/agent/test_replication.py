"""Statements reach an agent with an empty disk, whoever has left and however many there are."""

import asyncio
import contextlib

import pytest

from duotrain.agent import channel, replication
from duotrain.agent import store as store_module
from duotrain.agent.statements import (
    ENDORSEMENT_PURPOSE,
    Approval,
    Cancellation,
    InvalidStatementError,
    Outcome,
    sign_statement,
)
from duotrain.agent.store import StatementStore
from duotrain.agent.submitter import create_submission
from duotrain.net.errors import ProxyRefused
from support.agent_channels import connect_channels
from support.agent_harness import ALPHA, BETA, GAMMA, SERVERS
from support.agent_statements import PARTIES, publish_approvals, publish_statement


def create_store(files, name):
    (directory := files.directory / f"store-{name}").mkdir(exist_ok=True)
    return StatementStore(directory, name)


def copy_statements(files, source, target, name):
    batch = list(map(source.log.read_statement, source.log.keys))
    target.add_replicated_statements(files.load_settings(name), batch)


@pytest.fixture
def server_stores(files):
    """Both servers' stores after GAMMA has left. It finished one run and cancelled another."""
    files.write_consortium([ALPHA, BETA, GAMMA])
    north, south = stores = [create_store(files, name) for name in SERVERS]
    finished_id, cancelled_id = (
        publish_statement(files, north, create_submission(files.load_settings(name)))
        for name in (GAMMA, ALPHA)
    )
    publish_approvals(files, north, finished_id, finished_id, (*PARTIES, GAMMA))
    for name in SERVERS:
        outcome = Outcome(party=name, run_id=finished_id, revision=0, state="finished")
        publish_statement(files, north, outcome)
    publish_statement(files, north, Cancellation(party=GAMMA, run_id=cancelled_id))
    copy_statements(files, north, south, "south")
    files.write_consortium([ALPHA, BETA])
    for name, store in zip(SERVERS, stores, strict=True):
        store.renew_signatures(files.load_settings(name))
    return stores


def test_departed_banks_statements_reach_an_empty_disk(files, server_stores):
    store = create_store(files, BETA)
    copy_statements(files, server_stores[0], store, BETA)
    assert [run.state for run in store.index.list_runs()] == ["cancelled"]
    copy_statements(files, server_stores[1], store, BETA)
    for each in store, create_store(files, BETA):
        assert [run.state for run in each.index.list_runs()] == ["cancelled", "finished"]


@pytest.mark.parametrize(("state", "is_stored"), [("failed", True), ("finished", False)])
def test_one_endorsement_suffices_for_a_departed_banks_failure(files, store, state, is_stored):
    outcome = Outcome(party=GAMMA, run_id="a" * 40, revision=0, state=state)
    signed = sign_statement(files.load_settings("north").credential, outcome, ENDORSEMENT_PURPOSE)
    store.add_replicated_statements(files.load_settings(ALPHA), [signed])
    assert bool(store.log.keys) == is_stored


def test_servers_cannot_endorse_a_members_statement(files, store):
    ids = {"run_id": "a" * 40, "proposal_id": "a" * 40}
    batch = [
        sign_statement(files.load_settings(name).credential, each, ENDORSEMENT_PURPOSE)
        for each in (Approval(party=BETA, **ids), Cancellation(party=BETA, run_id="a" * 40))
        for name in SERVERS
    ]
    store.add_replicated_statements(files.load_settings(ALPHA), batch)
    assert not store.log.keys


def test_party_cannot_exceed_its_bytes(files, store, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_BYTES_PER_PARTY", 25_000)
    beta = files.load_settings(BETA)
    submissions = [create_submission(beta, job="#" * 10_000) for _ in range(3)]
    batch = [sign_statement(beta.credential, each) for each in submissions]
    store.add_replicated_statements(files.load_settings(ALPHA), batch)
    assert len(store.log.keys) == 2
    with pytest.raises(InvalidStatementError, match="25,000 bytes"):
        store.add_statements([(batch[2], submissions[2])])


def test_recovering_server_does_not_count_old_submissions(files, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_PROPOSALS_PER_HOUR", 2)
    alpha, store = files.load_settings(ALPHA), create_store(files, "north")
    batch = [sign_statement(alpha.credential, create_submission(alpha, time=1)) for _ in range(3)]
    store.add_replicated_statements(files.load_settings("north"), batch, ALPHA)
    submission = create_submission(alpha)
    store.add_statements([(sign_statement(alpha.credential, submission), submission)], ALPHA)
    assert len(store.log.keys) == 4


@contextlib.asynccontextmanager
async def open_channel_pair(files):
    channels = await connect_channels(files.load_settings(ALPHA), files.load_settings("north"))
    with contextlib.closing(channels[0]), contextlib.closing(channels[1]):
        yield channels


def test_inventory_is_not_limited_by_one_line(files, store, monkeypatch):
    monkeypatch.setattr(channel, "MAX_LINE_BYTES", 2**19)
    store.log.keys[:] = [number.to_bytes(16) for number in range(2**16)]
    store.log._spans = dict.fromkeys(store.log.keys)
    replicator = replication.Replicator(files.load_settings(ALPHA), store, lambda: None)

    async def exchange_inventory():
        async with open_channel_pair(files) as (sender, receiver), asyncio.TaskGroup() as tasks:
            tasks.create_task(replicator._send_inventory(sender))
            return await replicator._receive_inventory(receiver, await receiver.receive_message())

    assert asyncio.run(exchange_inventory()) == set(store.log.keys)


def test_slow_message_does_not_time_out_while_it_progresses(files):
    async def receive_slow_message():
        loop, reader, now = asyncio.get_running_loop(), asyncio.StreamReader(), 0.0
        loop.time = lambda: now
        async with open_channel_pair(files) as (receiver, _):
            receiver._socket.receive_chunk = lambda: reader.read(1)
            task = asyncio.create_task(receiver.receive_message())
            for byte in b'{"type":"SubmitReply"}\n':
                for _ in range(5):
                    await asyncio.sleep(0)
                now += channel.TIMEOUT_SECONDS / 3
                reader.feed_data(bytes([byte]))
            return await task

    assert asyncio.run(receive_slow_message()) == channel.SubmitReply()


def test_refused_proxy_login_is_retried_after_a_long_delay(files, store, monkeypatch):
    delays = []

    async def open_channel(*_):
        if delays:
            raise InterruptedError
        raise ProxyRefused("407")

    async def record_delay(seconds):
        delays.append(seconds)

    monkeypatch.setattr(replication, "open_channel", open_channel)
    monkeypatch.setattr(asyncio, "sleep", record_delay)
    replicator = replication.Replicator(files.load_settings(ALPHA), store, lambda: None)
    with pytest.raises(InterruptedError):
        asyncio.run(replicator._follow_server("north"))
    assert sum(delays) >= 5
