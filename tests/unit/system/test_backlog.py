"""The limit on the messages that a process has received and not yet used."""

import asyncio
import contextlib
import gc
from unittest import mock

import numpy as np
import pytest

from duotrain.commit.replication.messages import ChainPayloadRequest
from duotrain.commit.replication.session import Session
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.data_messages import MaskedShare
from duotrain.runtime.mailbox import Mailbox, Mailboxes
from duotrain.system import backlog
from duotrain.system.resources import MemoryLimits

PAYLOAD = np.zeros(2**14, np.int64)
CAPACITY = 10
"""The number of messages with PAYLOAD that fit."""


@pytest.fixture(autouse=True)
def lower_limit(monkeypatch):
    gc.collect()
    limit = backlog.Backlog._process_bytes[0] + (CAPACITY + 0.5) * PAYLOAD.nbytes
    monkeypatch.setattr(backlog, "read_backlog_limit", lambda: limit)


def count_accepted_messages(mailboxes, attempt_id):
    """Send messages that no task will use, until the connection is refused."""

    def handle_message(message, payload):
        mailboxes.put(message.attempt_id, message.part_index, payload)

    connection = mock.Mock()
    for index in range(3 * CAPACITY):
        Connection._call_handler(
            connection, handle_message, MaskedShare(attempt_id, index), PAYLOAD
        )
        if connection.refuse.called:
            return index
    return None


def test_all_attempts_share_the_limit_until_they_close():
    mailboxes = Mailboxes()
    assert count_accepted_messages(mailboxes, b"first") == CAPACITY
    assert count_accepted_messages(mailboxes, b"second") == 0
    mailboxes.open(b"first").cycle = mailboxes.open(b"first")
    mailboxes.close(b"first")
    assert count_accepted_messages(mailboxes, b"second") == CAPACITY


def test_messages_of_a_closed_attempt_are_not_kept():
    mailboxes = Mailboxes()
    mailboxes.close(b"closed")
    assert count_accepted_messages(mailboxes, b"closed") is None


def test_used_messages_do_not_count():
    async def use_messages():
        queues = Mailbox()
        for _ in range(3):
            for index in range(CAPACITY):
                queues.put(None, (index, PAYLOAD))
            assert len([await queues.get(None), *await queues.get_all(None)]) == CAPACITY

    asyncio.run(use_messages())


def test_control_messages_count_with_their_size():
    inbox, message = backlog.CountedQueue(), messages.Close(bytes(CAPACITY * PAYLOAD.nbytes))
    inbox.put_nowait(message)
    assert asyncio.run(inbox.get()) is message
    inbox.put_nowait(message)
    with pytest.raises(backlog.BacklogFullError, match="half of its memory"):
        inbox.put_nowait(message)


def test_messages_of_the_commit_protocol_count():
    async def send_requests():
        session = Session(mock.Mock(), mock.Mock(), mock.AsyncMock(), False, mock.Mock())
        for _ in range(CAPACITY + 1):
            session.handle_message(ChainPayloadRequest(b""), PAYLOAD)

    with pytest.raises(backlog.BacklogFullError):
        asyncio.run(send_requests())


MEMORY_BYTES = 2**33


def fill_machine(monkeypatch, message_bytes, process_indexes, used_bytes=0):
    """Offer one message per index, and return each process's bytes on a simulated machine."""
    processes = [
        type("ProcessBacklog", (backlog.Backlog,), {"_process_bytes": [0], "_unchecked_bytes": 0})()
        for _ in range(max(process_indexes) + 1)
    ]

    def list_byte_counts():
        return [process._process_bytes[0] for process in processes]

    def read_memory_limits():
        return MemoryLimits(MEMORY_BYTES, MEMORY_BYTES - used_bytes - sum(list_byte_counts()))

    monkeypatch.setattr(backlog, "read_memory_limits", read_memory_limits)
    monkeypatch.setattr(backlog, "read_backlog_limit", lambda: MEMORY_BYTES // 2)
    monkeypatch.setattr(backlog, "gc", mock.Mock())
    for index in process_indexes:
        with contextlib.suppress(backlog.BacklogFullError):
            processes[index].add_item(np.broadcast_to(np.uint8(0), message_bytes))
    return list_byte_counts()


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("message_bytes", [2**20, 2**24, 2**28])
def test_unused_messages_of_three_processes_fit_in_their_machines_memory(
    monkeypatch, message_bytes, is_concurrent
):
    indexes = [0, 1, 2] * (MEMORY_BYTES // message_bytes)
    indexes = indexes if is_concurrent else sorted(indexes)
    assert sum(fill_machine(monkeypatch, message_bytes, indexes)) <= MEMORY_BYTES


@pytest.mark.parametrize(("available_bytes", "message_count"), [(2**32, 3000), (2**28, 100)])
def test_messages_are_accepted_on_a_busy_machine(monkeypatch, available_bytes, message_count):
    counts = fill_machine(monkeypatch, 2**20, [0] * message_count, MEMORY_BYTES - available_bytes)
    assert counts == [message_count * (2**20 + backlog.ITEM_BYTES)]
