"""A coordinator keeps no payloads of aborted attempts, and bounds its queues by bytes."""

import asyncio
import contextlib
import weakref
from unittest import mock

import numpy as np
import pytest

from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.payload_files import PAYLOAD_DIRECTORY_NAME
from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.silos.record_stream import RecordDeliverySource
from duotrain.protocol.messages import Attempt
from duotrain.training.model import SplitModel
from support.scale_harness import create_job, list_layers

ATTEMPT = Attempt(bytes(40), "step", 1, 1, [b""], [0], [4], [], [])
ATTEMPT_COUNT = 12


def create_attempt(ledger):
    model = SplitModel(create_job(512, list_layers(512, 1)))
    context = mock.MagicMock(model=model, server_index=0, storage_key=bytes(32), ledger=ledger)
    context.silos.layout.table_sizes = [100]
    return CoordinatorAttempt(context, ATTEMPT), context


@pytest.mark.parametrize(("has_record", "expected_count"), [(False, 1), (True, ATTEMPT_COUNT)])
def test_closed_attempt_keeps_its_payloads_only_if_it_may_commit(
    tmp_path, has_record, expected_count
):
    async def close_attempts():
        references = []
        with contextlib.closing(Ledger(tmp_path, bytes(32), bytes(32), 0)) as ledger:
            ledger._store.payloads.set_retained_digests(frozenset())  # As after a synchronization.
            for index in range(ATTEMPT_COUNT):
                (attempt, _), payload = create_attempt(ledger), np.full(100, index, np.int64)
                references.append(weakref.ref(payload))
                attempt._task = asyncio.create_task(attempt._stage_payload("state", payload))
                ledger.add_tags = mock.AsyncMock()
                await (attempt.compute_record(bytes(32)) if has_record else attempt._task)
                attempt.close()
            return sum(reference() is not None for reference in references)

    # A thread of the ledger may still refer to the payload of its last call.
    assert expected_count <= asyncio.run(close_attempts()) <= expected_count + 4
    assert len(list((tmp_path / PAYLOAD_DIRECTORY_NAME).iterdir())) == expected_count


def test_stored_shares_wait_for_send_capacity():
    attempt, context = create_attempt(mock.Mock())
    attempt._read_share = mock.AsyncMock(
        return_value=np.zeros(context.model.server_state_shape, np.int64)
    )
    link, calls = context.workers.links[0], []
    link.send = lambda *arguments: calls.append("send")
    link.connection.wait_for_capacity = mock.AsyncMock(side_effect=lambda: calls.append("wait"))
    asyncio.run(attempt._send_stored_shares())
    assert calls == ["wait", "send"] * len(context.model.shards)


def test_cache_of_released_payloads_is_bounded_by_bytes():
    references = []

    async def read_payload(record, name):
        references.append(weakref.ref(payload := np.zeros(2**24, np.int64)))
        return payload

    async def read_halves():
        source = RecordDeliverySource(
            mock.Mock(read_payload=read_payload), b"", 0, True, mock.Mock()
        )
        for index in range(ATTEMPT_COUNT):
            record = mock.Mock(index=index, payload_digests={"released": b"digest"})
            await asyncio.gather(*(source.read_half(record) for _ in range(3)))
        return sum(reference() is not None for reference in references)

    assert asyncio.run(read_halves()) <= 2
    assert len(references) == ATTEMPT_COUNT
