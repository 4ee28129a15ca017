"""A silo pairs each release with the half of the sum that belongs to the same attempt."""

import asyncio
import contextlib
from unittest import mock

import numpy as np
import pytest

from duotrain.concurrency import run_first
from duotrain.coordinator.record_stream import ReleaseSource, SiloLink
from duotrain.errors import HaltError
from duotrain.protocol import messages
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.process import _receive_release
from ledger_pair import STORAGE_KEYS, run_with_pair
from node_harness import RecordingConnection, wait_until

ABORTED_ID = b"a" * 16
ABORTED_HALF = np.full(4, -1)


@contextlib.asynccontextmanager
async def start_feed(pair):
    """Yield the orchestrator's link to a silo that has applied the setup record."""
    link = SiloLink(RecordingConnection(), 0, ReleaseSource(pair.ledgers[0], STORAGE_KEYS[0], 0))
    link.applied, link.is_subscribed = messages.Applied(0, 0, False), True
    feed = asyncio.create_task(link.feed_records(messages.Subscribe(link.applied, 0)))
    await asyncio.sleep(0)
    yield link
    feed.cancel()


def create_attempt(attempt_id):
    return messages.Attempt(attempt_id, "step", 1, 1, [b""], [0], [4], [], [])


async def receive_release(items):
    inbox = Mailbox()
    for item in items:
        inbox.put(0, item)
    return await _receive_release(inbox, 0)


@pytest.mark.parametrize("early_send", ["none", "succeeds", "raises", "of an aborted attempt"])
@run_with_pair
async def test_silo_gets_the_committed_half_exactly_once(pair, early_send):
    record = await pair.stage_record("step")
    payload = await pair.ledgers[0].read_payload(record, "released")
    async with start_feed(pair) as link:
        if early_send == "succeeds":
            link.send_early(create_attempt(record.attempt), payload)
        elif early_send == "raises":
            link.connection.send_error = MemoryError()
            with pytest.raises(MemoryError):
                link.send_early(create_attempt(record.attempt), payload)
        elif early_send == "of an aborted attempt":
            link.send_early(create_attempt(ABORTED_ID), np.tile(ABORTED_HALF, 2))
        sent = link.connection.sent
        assert len(sent) == (early_send in ("succeeds", "of an aborted attempt"))
        await pair.commit_record(record)
        link.wake()
        await wait_until(lambda: sent and isinstance(sent[-1][0], messages.Release))
    release, half = await receive_release(sent)
    assert (release.record, half.tolist()) == (record, payload[:4].tolist())
    assert [message for message, _ in sent].count(messages.ReleasedHalf(record.attempt)) == 1


@pytest.mark.parametrize("half_sources", [[], ["aborted"], ["committed", "aborted"]])
@run_with_pair
async def test_silo_halts_unless_the_last_half_has_the_released_attempt_id(pair, half_sources):
    (record,) = await pair.commit_kinds("step")
    release, half = await ReleaseSource(pair.ledgers[0], STORAGE_KEYS[0], 0).read_release(1)
    halves = {
        "committed": (messages.ReleasedHalf(record.attempt), half),
        "aborted": (messages.ReleasedHalf(ABORTED_ID), ABORTED_HALF),
    }
    with pytest.raises(HaltError, match="released record 1 without its payload"):
        await receive_release([*map(halves.get, half_sources), (release, None)])


@pytest.mark.parametrize(("applied_index", "expected_sizes"), [(0, [4, 4, 0]), (1, [0, 4, 0])])
@run_with_pair
async def test_only_a_silo_that_skips_steps_gets_a_checkpoints_payload(
    pair, applied_index, expected_sizes
):
    await pair.commit_kinds("step", "checkpoint", "step", "checkpoint")
    link = SiloLink(RecordingConnection(), 0, ReleaseSource(pair.ledgers[0], STORAGE_KEYS[0], 0))
    subscription = messages.Subscribe(messages.Applied(applied_index, 0, False), 2)
    feed = asyncio.create_task(link.feed_records(subscription))
    await wait_until(lambda: len(link.connection.sent) == 6)
    feed.cancel()
    assert [len(half) for _, half in link.connection.sent[::2]] == expected_sizes


@run_with_pair
async def test_silos_at_the_same_record_share_one_read(pair):
    await pair.commit_kinds("step")
    await pair.restart()
    ledger = mock.Mock(wraps=pair.ledgers[0])
    source = ReleaseSource(ledger, STORAGE_KEYS[0], 0)
    await asyncio.gather(*(source.read_release(1) for _ in range(14)))
    assert ledger.read_payload.call_count == 1


@run_with_pair
async def test_newest_release_does_not_wait_for_a_replay(pair):
    await pair.commit_kinds("step", "step")

    async def read_payload(record, name):
        if record.index == 1:
            await asyncio.Event().wait()
        return await pair.ledgers[0].read_payload(record, name)

    ledger = mock.Mock(wraps=pair.ledgers[0], read_payload=read_payload)
    source = ReleaseSource(ledger, STORAGE_KEYS[0], 0)
    release = await run_first(source.read_release(1), source.read_release(2))
    assert release.message.record.index == 2
