"""A silo pairs each release with the sum of the same attempt, from the workers or the log."""

import asyncio
from itertools import permutations
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from duotrain.config.job import Job
from duotrain.errors import HaltError
from duotrain.protocol import messages
from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.delivery_reader import SUM_TIMEOUT_SECONDS, RecordDeliveryReader
from duotrain.silo.sums.released_sums import MAX_SUM_COUNT, ReleasedSums
from duotrain.system.concurrency import Notifier
from duotrain.training.model import SplitModel
from simulation.runtime import SimulatedLoop
from support.cluster_harness import DIVIDED_LAYERS, SMALL_JOB
from support.node_harness import RecordingConnection

JOB = SMALL_JOB | {
    "model": SMALL_JOB["model"] | DIVIDED_LAYERS,
    "training": SMALL_JOB["training"] | {"max_grad_norm": 1.0},
}
MODEL = SplitModel(msgspec.convert(JOB, Job), worker_count=2)
PARTS = MODEL.list_released_parts("step")
PAYLOAD = np.arange(PARTS[-1].span.stop)
COMMITTED_ID, ABORTED_ID = b"c" * 16, b"a" * 16
RECORD = SimpleNamespace(index=5, kind="step", step=5, attempt=COMMITTED_ID)
RELEASE = messages.RecordDelivery(RECORD, bytes(32), has_payload=False)


def send_parts(sums, attempt_id, indexes, payload=PAYLOAD):
    for index in indexes:
        message = ReleasedPart(attempt_id, RECORD.step, index)
        sums.handle_message(PARTS[index].primary_index, message, payload[PARTS[index].span])


def read_delivery(send_sums, releases=(RELEASE, RELEASE)):
    """Return the payload, each server's number of requests, and the seconds that it took."""

    async def run_reader():
        changes, inbox = Notifier(), Mailbox()
        sums, servers = ReleasedSums(MODEL, changes, ()), [RecordingConnection() for _ in range(2)]
        for index, half in enumerate(np.array_split(PAYLOAD, 2)):
            inbox.put(index, (releases[index], half if releases[index].has_payload else half[:0]))
            inbox.put(("half", index), half)
        send_sums(sums)
        _, payload = await RecordDeliveryReader(inbox, servers, sums, changes).read_delivery(4)
        requests = [[message for message, _ in server.sent] for server in servers]
        assert all(sent in ([], [messages.PayloadRequest(RECORD.index)]) for sent in requests)
        np.testing.assert_array_equal(payload, PAYLOAD)
        return list(map(len, requests)), round(asyncio.get_running_loop().time(), 1)

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        return runner.run(run_reader())


def test_complete_sum_needs_no_request():
    def send_sums(sums):
        send_parts(sums, COMMITTED_ID, [2, 0, 1])
        send_parts(sums, ABORTED_ID, [0, 1, 2], -PAYLOAD)

    assert len(PARTS) == 3
    assert read_delivery(send_sums) == ([0, 0], 0)


def test_late_part_is_awaited():
    def send_sums(sums):
        send_parts(sums, COMMITTED_ID, [0, 2])
        asyncio.get_running_loop().call_later(0.5, send_parts, sums, COMMITTED_ID, [1])

    assert read_delivery(send_sums) == ([0, 0], 0.5)


@pytest.mark.parametrize(
    ("term_step", "expected"), [(RECORD.step, ([0, 0], 0.5)), (RECORD.step + 1, ([1, 1], 0))]
)
def test_sum_is_awaited_after_a_change_of_members_only_if_the_own_term_is_newer(
    term_step, expected
):
    def send_sums(sums):
        send_parts(sums, COMMITTED_ID, [0, 2])
        sums.abandon_sums()
        sums.add_own_term(ABORTED_ID, term_step, [])
        asyncio.get_running_loop().call_later(0.5, send_parts, sums, COMMITTED_ID, [1])

    assert read_delivery(send_sums) == expected


@pytest.mark.parametrize("indexes", [[], [0, 1], [1, 2]])
def test_parts_of_an_aborted_attempt_never_complete_a_sum(indexes):
    def send_sums(sums):
        send_parts(sums, COMMITTED_ID, indexes)
        send_parts(sums, ABORTED_ID, [0, 1, 2], -PAYLOAD)

    assert read_delivery(send_sums) == ([1, 1], SUM_TIMEOUT_SECONDS)


def test_silo_that_gets_no_sums_requests_at_once_and_only_the_omitted_half():
    with_payload = msgspec.structs.replace(RELEASE, has_payload=True)
    assert read_delivery(lambda sums: None) == ([1, 1], 0)
    assert read_delivery(lambda sums: None, (with_payload, RELEASE)) == ([0, 1], 0)
    assert read_delivery(lambda sums: None, (with_payload, with_payload)) == ([0, 0], 0)


def test_different_records_halt_the_silo():
    other = SimpleNamespace(**vars(RECORD) | {"attempt": ABORTED_ID})
    with pytest.raises(HaltError, match="different records at index 5"):
        read_delivery(lambda sums: None, (RELEASE, msgspec.structs.replace(RELEASE, record=other)))


def test_sum_can_be_unmasked_only_with_every_part_and_both_seeds():
    sums = ReleasedSums(MODEL, Notifier(), ())
    send_parts(sums, COMMITTED_ID, [0])
    masked = sums.find_sum(COMMITTED_ID)
    for _ in range(2):
        sums.handle_message(0, ReleaseSeed(COMMITTED_ID, RECORD.step, bytes(32)), PAYLOAD[:0])
    assert masked.get_seeds() == []
    sums.handle_message(1, ReleaseSeed(COMMITTED_ID, RECORD.step, bytes(32)), PAYLOAD[:0])
    assert not masked.can_unmask(needs_clip_factor=False)
    send_parts(sums, COMMITTED_ID, [1])
    assert masked.can_unmask(needs_clip_factor=False)
    assert not masked.can_unmask()
    send_parts(sums, COMMITTED_ID, [2])
    assert masked.can_unmask()


def test_sum_of_an_open_attempt_is_never_evicted():
    sums = ReleasedSums(MODEL, Notifier(), {COMMITTED_ID})
    attempt_ids = [COMMITTED_ID, *(bytes([i]) for i in range(50))]
    for attempt_id in attempt_ids:
        send_parts(sums, attempt_id, [0])
    assert list(filter(sums.find_sum, attempt_ids)) == [COMMITTED_ID, *attempt_ids[-MAX_SUM_COUNT:]]


@pytest.mark.parametrize("delay_seconds", [0, 0.5])
def test_evicted_sum_is_requested_at_once(delay_seconds):
    """After a partition, one connection delivers the seeds of the steps that it has missed."""

    def send_seeds(sums):
        for index in range(MAX_SUM_COUNT):
            message = ReleaseSeed(bytes([index]), RECORD.step - 1, bytes(32))
            sums.handle_message(0, message, PAYLOAD[:0])

    def send_sums(sums):
        send_parts(sums, COMMITTED_ID, [0, 2])
        asyncio.get_running_loop().call_later(delay_seconds, send_seeds, sums)

    assert read_delivery(send_sums) == ([1, 1], delay_seconds)


@pytest.mark.parametrize("order", list(permutations(["own term", "other terms", "whole sum"])))
def test_last_silo_adds_its_own_term_exactly_once(order):
    """Only part 0 lacks the silo's term, and its addition wraps modulo 2**64."""
    sums, span = ReleasedSums(MODEL, Notifier(), ()), PARTS[0].span
    own_term = [np.full(part.size, -(2**63)) for part in PARTS[:2]]
    send_parts(sums, COMMITTED_ID, [1, 2])
    masked = sums.find_sum(COMMITTED_ID)
    sums.add_own_term(ABORTED_ID, RECORD.step, [np.ones_like(words) for words in own_term])
    for count, name in enumerate(order, 1):
        if name == "own term":
            sums.add_own_term(COMMITTED_ID, RECORD.step, own_term)
        elif name == "other terms":
            message = ReleasedPart(COMMITTED_ID, RECORD.step, 0, lacks_own_term=True)
            sums.handle_message(PARTS[0].primary_index, message, PAYLOAD[span] - own_term[0])
        else:
            send_parts(sums, COMMITTED_ID, [0])
        is_complete = count > 1 or name == "whole sum"
        assert list(masked.missing_parts) == ([] if is_complete else [0])
        if is_complete:
            np.testing.assert_array_equal(masked.words, PAYLOAD)


def test_sums_of_aborted_attempts_take_bounded_memory():
    sums, attempt_ids = ReleasedSums(MODEL, Notifier(), ()), [bytes([i]) for i in range(50)]
    for attempt_id in attempt_ids:
        send_parts(sums, attempt_id, [0])
    assert list(filter(sums.find_sum, attempt_ids)) == attempt_ids[-MAX_SUM_COUNT:]
    sums.discard_sums(RECORD.step)
    assert not any(map(sums.find_sum, attempt_ids))
