"""A coordinator sends a silo each record, and only the payloads that the silo lacks."""

import asyncio
import contextlib
import weakref
from unittest import mock

import numpy as np
import pytest

from duotrain.coordinator.silos.record_stream import (
    MAX_LIVE_LAG_COUNT,
    RecordDeliverySource,
    SiloLink,
)
from duotrain.protocol import messages
from duotrain.system.concurrency import run_first
from support.ledger_pair import STORAGE_KEYS, run_with_pair
from support.node_harness import RecordingConnection, wait_until


def create_source(ledger, workers_send_sums=True):
    metrics = mock.Mock(read_metrics=mock.AsyncMock(return_value=b""))
    return RecordDeliverySource(ledger, STORAGE_KEYS[0], 0, workers_send_sums, metrics)


@contextlib.asynccontextmanager
async def start_feed(pair, applied_index=0, checkpoint_index=0, workers_send_sums=True):
    """Yield the orchestrator's link to a silo that has applied the record applied_index."""
    link = SiloLink(RecordingConnection(), 0, create_source(pair.ledgers[0], workers_send_sums))
    link.applied, link.is_subscribed = messages.Applied(applied_index, 0, False), True
    subscription = messages.Subscribe(link.applied, checkpoint_index)
    feed = asyncio.create_task(link.feed_records(subscription))
    await asyncio.sleep(0)
    yield link
    feed.cancel()


async def wait_for_payload_sizes(link, message_count):
    link.wake()
    await wait_until(lambda: len(link.connection.sent) >= message_count)
    return [len(payload) for _, payload in link.connection.sent]


@pytest.mark.parametrize("workers_send_sums", [False, True])
@run_with_pair
async def test_silo_gets_the_committed_half_exactly_once(pair, workers_send_sums):
    await pair.stage_record("step")  # An aborted attempt.
    record = await pair.stage_record("step")
    payload = await pair.ledgers[0].read_payload(record, "released")
    async with start_feed(pair, workers_send_sums=workers_send_sums) as link:
        sent = link.connection.sent
        assert sent == []
        await pair.commit_record(record)
        await wait_for_payload_sizes(link, 1)
        if workers_send_sums:
            link.request_half(record.index)
            await wait_for_payload_sizes(link, 2)
    assert (sent[0][0].record, sent[0][0].has_payload) == (record, not workers_send_sums)
    assert [word for _, half in sent for word in half] == payload[:4].tolist()


@run_with_pair
async def test_only_recent_steps_of_this_subscription_omit_their_payload(pair):
    await pair.commit_kinds("step")
    async with start_feed(pair) as link:
        await wait_for_payload_sizes(link, 1)
        await pair.commit_kinds("step", *["step"] * (MAX_LIVE_LAG_COUNT - 1), "validation")
        sizes = await wait_for_payload_sizes(link, MAX_LIVE_LAG_COUNT + 2)
    assert sizes == [4, 4, *[0] * (MAX_LIVE_LAG_COUNT - 1), 4]
    assert [release.has_payload for release, _ in link.connection.sent] == list(map(bool, sizes))


@pytest.mark.parametrize("indexes", [[-1], [2], [1, 1]], ids=["negative", "uncommitted", "second"])
@run_with_pair
async def test_invalid_payload_request_is_refused(pair, indexes):
    await pair.commit_kinds("step")
    await pair.stage_record("step")
    async with start_feed(pair, applied_index=1) as link:
        for index in indexes:
            assert not link.connection.is_closed
            link.request_half(index)
        assert link.connection.is_closed


@pytest.mark.parametrize(("applied_index", "expected_sizes"), [(0, [4, 4, 4]), (1, [0, 4, 0])])
@run_with_pair
async def test_only_a_silo_that_skips_steps_gets_a_checkpoints_payload(
    pair, applied_index, expected_sizes
):
    await pair.commit_kinds("step", "checkpoint", "step", "checkpoint")
    async with start_feed(pair, applied_index, checkpoint_index=2) as link:
        assert await wait_for_payload_sizes(link, 3) == expected_sizes
        await pair.commit_kinds("step", "checkpoint")  # No silo loads one after its replay.
        assert (await wait_for_payload_sizes(link, 5))[-1] == 0


@run_with_pair
async def test_silos_at_the_same_record_share_one_read(pair):
    (record,) = await pair.commit_kinds("step")
    await pair.restart()
    ledger = mock.Mock(wraps=pair.ledgers[0])
    source = create_source(ledger)
    await asyncio.gather(*(source.read_half(record) for _ in range(14)))
    assert ledger.read_payload.call_count == 1


@run_with_pair
async def test_newest_release_does_not_wait_for_a_replay(pair):
    records = await pair.commit_kinds("step", "step")

    async def read_payload(record, name):
        if record.index == 1:
            await asyncio.Event().wait()
        return await pair.ledgers[0].read_payload(record, name)

    ledger = mock.Mock(wraps=pair.ledgers[0], read_payload=read_payload)
    source = create_source(ledger)
    half = await run_first(*map(source.read_half, records))
    payload = await pair.ledgers[0].read_payload(records[1], "released")
    assert half.tolist() == payload[:4].tolist()


@run_with_pair
async def test_link_keeps_no_requested_payload_alive(pair):
    await pair.commit_kinds("step")
    references = []

    async def read_half(source, record, part_index):
        payload = np.zeros(8, np.int64)
        references.append(weakref.ref(payload))
        return payload[:4]

    with mock.patch.object(RecordDeliverySource, "read_half", read_half):
        async with start_feed(pair, applied_index=1) as link:
            link.request_half(1)
            assert await wait_for_payload_sizes(link, 1) == [4]
            link.connection.sent.clear()
            assert [reference() is None for reference in references] == [True]
