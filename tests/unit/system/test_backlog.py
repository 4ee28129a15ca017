"""The limit on the messages that a process has received and not yet used."""

import asyncio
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
from duotrain.system.backlog import read_backlog_limit
from duotrain.system.resources import read_memory_limits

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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="each process has its own limit")
def test_unused_messages_of_three_processes_fit_in_their_machines_memory():
    assert 3 * read_backlog_limit() <= read_memory_limits().total_bytes
