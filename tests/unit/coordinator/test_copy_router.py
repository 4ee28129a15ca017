"""An empty server copies payloads over several connections, whose replies arrive in any order."""

import asyncio
import shutil
from collections import Counter, deque

import msgspec
import numpy as np
import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.history import read_history
from duotrain.commit.replication.messages import ChainPayload, ChainPayloadRequest
from duotrain.commit.replication.synchronization import PAYLOAD_WINDOW_COUNT
from duotrain.coordinator.copy_router import (
    ADDITIONAL_CONNECTION_COUNT,
    REQUESTS_PER_CONNECTION,
    CopyRouter,
)
from duotrain.system.concurrency import discard_futures
from support.ledger_pair import run_with_pair
from support.node_harness import TIMEOUT_SECONDS, RecordingConnection, wait_until

STEP_COUNT = 40
PAYLOAD_COUNT = STEP_COUNT + 2  # With the setup record's sum and the newest state.
CONNECTION_COUNT = 1 + ADDITIONAL_CONNECTION_COUNT
each_server = pytest.mark.parametrize("empty_index", [0, 1])


class Pipe(RecordingConnection):
    """One end of a connection. Payloads stay in `held` until `release_payloads`."""

    def __init__(self):
        super().__init__()
        self.peer, self.held, self.is_holding = None, deque(), True

    def send(self, message, *arrays):
        super().send(message, *arrays)
        if self.held or (self.is_holding and isinstance(message, ChainPayload)):
            self.held.append(self.sent[-1])
        else:
            self._transmit(*self.sent[-1])

    def release_payloads(self):
        self.is_holding = False
        while self.held:
            self._transmit(*self.held.popleft())

    def _transmit(self, message, payload):
        loop, peer = asyncio.get_running_loop(), self.peer
        loop.call_soon(lambda: peer.is_closed or peer.handler(message, payload))


class Copy:
    """A session between a complete server and one with an empty state directory."""

    def __init__(self, pair, empty_index):
        pair.close()
        shutil.rmtree(pair.directories[empty_index])
        pair.open()
        self.pipes, self._empty_index = [], empty_index
        main_pipes = self._create_pipes()
        self.routers = list(map(CopyRouter, main_pipes))
        for ledger, router, pipe in zip(pair.ledgers, self.routers, main_pipes, strict=True):
            router.on_message = ledger.open_session(router.send).handle_message
            pipe.set_handler(lambda *item, r=router, p=pipe: r.handle_message(p, *item))
        self.tasks = [asyncio.create_task(self.routers[0].open_connections(self._connect))]
        self.results = [asyncio.create_task(ledger.synchronize()) for ledger in pair.ledgers]

    @property
    def senders(self):
        return [pipes[1 - self._empty_index] for pipes in self.pipes]

    async def wait_for_full_windows(self):
        expected_counts = [REQUESTS_PER_CONNECTION] * CONNECTION_COUNT
        await wait_until(lambda: [len(pipe.held) for pipe in self.senders] == expected_counts)

    def _create_pipes(self):
        first, second = Pipe(), Pipe()
        first.peer, second.peer = second, first
        self.pipes.append((first, second))
        return first, second

    async def _connect(self):
        client, server = self._create_pipes()
        self.tasks.append(asyncio.create_task(self.routers[1].serve_connection(server)))
        await asyncio.sleep(0)
        return client


async def start_copy(pair, empty_index):
    await pair.commit_kinds(*["step"] * STEP_COUNT)
    copy = Copy(pair, empty_index)
    await copy.wait_for_full_windows()
    return copy


@each_server
@run_with_pair
async def test_server_votes_only_after_the_payloads_of_the_slowest_connection(pair, empty_index):
    copy, directory = await start_copy(pair, empty_index), pair.directories[empty_index]
    for pipe in copy.senders[1:]:
        pipe.release_payloads()
    expected_count = PAYLOAD_COUNT - REQUESTS_PER_CONNECTION
    await wait_until(lambda: len(list(directory.glob("payloads/*"))) == expected_count)
    assert [result.done() for result in copy.results] == [False, False]
    assert read_history(directory).entries == []

    copy.senders[0].release_payloads()
    await asyncio.wait_for(asyncio.gather(*copy.results), TIMEOUT_SECONDS)
    assert pair.ledgers[empty_index].head.step == STEP_COUNT
    assert audit_directories(pair.directories).findings == []
    sent_types = Counter(type(message) for pipe in copy.senders for message, _ in pipe.sent)
    assert sent_types[ChainPayload] == PAYLOAD_COUNT
    for index, router in enumerate(copy.routers):
        router.close_additional_connections()
        await asyncio.sleep(0.01)
        assert [pipes[index].is_closed for pipes in copy.pipes] == [False, True, True, True]


@each_server
@run_with_pair
async def test_loss_of_a_connection_with_a_request_ends_the_session(pair, empty_index):
    copy = await start_copy(pair, empty_index)
    copy.pipes[2][empty_index].close()
    await wait_until(lambda: copy.pipes[0][empty_index].is_closed)
    discard_futures(copy.results)
    await pair.connect()
    assert audit_directories(pair.directories).findings == []


@pytest.mark.parametrize(
    ("field", "expected_text"), [("digest", "unrequested payload"), ("words", "wrong digest")]
)
@run_with_pair
async def test_wrong_reply_ends_the_session(pair, field, expected_text):
    copy = await start_copy(pair, 1)
    message, payload = copy.senders[1].held[0]
    if field == "digest":
        copy.senders[1].held[0] = msgspec.structs.replace(message, digest=bytes(32)), payload
    else:
        copy.senders[1].held[0] = message, np.invert(payload)
    copy.senders[1].release_payloads()
    with pytest.raises(SessionError, match=expected_text):
        await copy.results[1]
    discard_futures(copy.results)
    assert pair.ledgers[1].record_count == 0


@run_with_pair
async def test_requests_stay_one_window_ahead_of_the_stored_payloads(pair):
    await pair.commit_kinds(*["step"] * STEP_COUNT)
    pair.close()
    shutil.rmtree(pair.directories[1])
    stored_counts = []

    def record_request(message):
        if isinstance(message, ChainPayloadRequest):
            stored_counts.append(len(list(pair.directories[1].glob("payloads/*"))))

    pair.should_drop = record_request
    await pair.restart()
    assert stored_counts == [max(0, i + 1 - PAYLOAD_WINDOW_COUNT) for i in range(PAYLOAD_COUNT)]


@run_with_pair
async def test_equal_chains_need_no_additional_connection(pair):
    router, connections = CopyRouter(RecordingConnection()), []
    opening = asyncio.create_task(router.open_connections(lambda: connections.append(None)))
    pair.should_drop = router.send
    await pair.connect()
    assert (connections, opening.done()) == ([], False)
