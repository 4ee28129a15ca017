"""The queue's frames, through the decoder, for random sequences of operations."""

import math
from random import Random

import msgspec
import numpy as np
import pytest

from duotrain.net import frames
from duotrain.net.uplink.access_link import (
    MAX_WAITER_AGE_SECONDS,
    AccessLink,
    get_link_memory_bytes,
)
from duotrain.net.uplink.bulk_queue import BulkChannel, BulkQueue
from unit.net.frame_reader import iterate_frames
from unit.net.harness import Tensor


def create_channel(received):
    decoder = frames.FrameDecoder()

    def write_frames(parts):
        for _, header, payload in iterate_frames(b"".join(parts), decoder):
            received.append((msgspec.msgpack.decode(header, type=Tensor).index, payload))

    return BulkChannel(write_frames)


@pytest.mark.parametrize("seed", range(60))
def test_each_message_arrives_whole_and_overtakes_only_a_higher_priority(seed):
    random, queue, received = Random(seed), BulkQueue(), []
    channels, sent, discarded = [create_channel(received) for _ in range(2)], [], set()
    for index in range(80):
        channel, priority = random.choice(channels), random.randrange(6) - index * (seed % 2)
        arrays = [np.arange(random.choice([0, 1, 7, 40])) + index for _ in range(index % 3)]
        content = frames.encode_content(Tensor(index), arrays)
        queue.add_message(channel, Tensor(index), content, priority, 0.0)
        sent.append((channel, priority, np.concatenate([np.arange(0), *arrays])))
        if random.random() < 0.15:
            discarded.add(random.randint(index - 5, index))
            queue.discard_messages(channel, lambda message: message.index in discarded)
        if random.random() < 0.15:
            queue.set_priority_limit(channel, random.choice([priority, math.inf]))
        while random.random() < 0.7 and (entry := queue.find_first()):
            assert queue.write_fragment(entry, 64) <= 64
    for channel in channels:
        queue.flush_channel(channel)
        assert (channel.byte_count, channel.started_entries) == (0, [])
    assert queue.find_first() is None
    indexes = [index for index, _ in received]
    assert len({*indexes}) == len(indexes)
    assert set(range(80)) - {*indexes} <= discarded
    for position, (index, payload) in enumerate(received):
        channel, priority, words = sent[index]
        assert np.array_equal(payload, words)
        overtaken = [sent[other] for other in indexes[position:] if other < index]
        assert all(item[1] > priority for item in overtaken if item[0] is channel)


def test_paused_process_loses_its_turn():
    memory, links = bytearray(get_link_memory_bytes(2)), [AccessLink(), AccessLink()]
    for index, link in enumerate(links):
        link.attach_memory(memory, index)
    assert links[0].request_turn(100.0, 1, 99.0)
    assert not links[1].request_turn(100.0, 1, 99.5)
    assert links[1].request_turn(100.0, 0, 99.5)
    assert links[0].request_turn(100.0 + 2 * MAX_WAITER_AGE_SECONDS, 1, 99.0)
