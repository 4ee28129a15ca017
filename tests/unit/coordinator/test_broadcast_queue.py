"""A message to many silos leaves over several event loop iterations, in order."""

import asyncio
import functools
from unittest import mock

import pytest

from duotrain.coordinator.silos.broadcast_queue import MESSAGES_PER_ITERATION, BroadcastQueue
from duotrain.protocol.messages import Announce, Close

LINK_COUNT = 2 * MESSAGES_PER_ITERATION + 1


def run_in_loop(test):
    return functools.wraps(test)(lambda: asyncio.run(test()))


def create_links(sent):
    def create_link(index):
        def send_message(message):
            sent.append((message.attempt_id if isinstance(message, Close) else "announce", index))

        return mock.Mock(connection=mock.Mock(send=send_message))

    return [create_link(index) for index in range(LINK_COUNT)]


@run_in_loop
async def test_later_message_waits_for_the_earlier_one():
    queue, sent = BroadcastQueue(), []
    links = create_links(sent)
    queue.send_message(links, Close(b"first"))
    queue.send_message(links[-1:], Close(b"second"))
    for batch_count in 1, 2:
        assert len(sent) == batch_count * MESSAGES_PER_ITERATION
        await asyncio.sleep(0)
    assert sent == [*((b"first", i) for i in range(LINK_COUNT)), (b"second", LINK_COUNT - 1)]
    queue.send_message(links[:1], Close(b"third"))
    assert sent[-1] == (b"third", 0)


@run_in_loop
async def test_postponed_close_precedes_only_the_announcement_to_its_own_silo():
    queue, sent = BroadcastQueue(), []
    links = create_links(sent)
    queue.postpone_close(links[:2], Close(b"base", True))
    queue.send_message(links[2:3], Close(b"base"))
    for _ in range(2):
        queue.send_message(links[1:3], Announce(mock.Mock(), b"", b""))
    announcements = [("announce", 1), ("announce", 2)]
    assert sent == [(b"base", 2), (b"base", 1), *announcements, (b"base", 0), *announcements]


@run_in_loop
async def test_failed_send_does_not_block_the_queue():
    def raise_memory_error(message):
        raise MemoryError

    queue, sent = BroadcastQueue(), []
    links = create_links(sent)[:3]
    links[1].connection.send = raise_memory_error
    with pytest.raises(MemoryError):
        queue.send_message(links, Close(b"id"))
    await asyncio.sleep(0)
    assert sent == [(b"id", 0), (b"id", 2)]
