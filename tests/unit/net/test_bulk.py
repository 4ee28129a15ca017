"""Bulk messages on real connections: order, overtaking, holding, cancellation and backpressure."""

import asyncio
import math
import time

import numpy as np
import pytest

from duotrain.net import frames, stream
from duotrain.net.errors import ConnectionClosed, PeerRefused
from duotrain.net.frames import FrameKind, encode_head
from duotrain.net.sockets import get_arrival_time
from duotrain.net.uplink.access_link import LinkRates, get_link_memory_bytes
from duotrain.net.uplink.link_scheduler import MAX_LEAD_SECONDS, STREAM_RATE_GAIN
from unit.net.harness import Hello, Tensor, run_on_network, wait_until

BYTES_PER_SECOND = 4e6
WORDS = np.arange(2**16)


async def create_paced_pair(network):
    client, server = await network.create_pair()
    network.endpoints["bank"].link.limit_upload_rate(BYTES_PER_SECOND)
    return client, server


def record_messages(*connections):
    received = []
    for connection in connections:
        connection.set_handler(lambda message, _: received.append(message.index))
    return received


@run_on_network
async def test_bulk_message_is_written_at_once_on_a_link_without_a_limit(network):
    client, server = await network.create_pair()
    network.endpoints["bank"].link.set_measured_rates(LinkRates())
    client.send_bulk(Tensor(1), WORDS, priority=9)
    client.send(Hello(2))
    assert [(await server.receive())[0].index for _ in range(2)] == [1, 2]


@run_on_network
async def test_share_of_a_burst_is_paced_by_the_kernel_until_the_next_bulk_message(network):
    client, server = await network.create_pair()
    link = network.endpoints["bank"].link
    link.set_measured_rates(LinkRates(BYTES_PER_SECOND), BYTES_PER_SECOND)
    start_time = time.monotonic()
    client.send_bulk(Tensor(1), WORDS, priority=1, link_share=0.5)
    rate = STREAM_RATE_GAIN * BYTES_PER_SECOND
    assert client.stream.max_rate == pytest.approx(rate / 2, abs=1)
    assert client.bytes_sent > WORDS.nbytes
    assert link.get_free_time() >= start_time + WORDS.nbytes / rate
    assert np.array_equal((await server.receive())[1], WORDS)
    await wait_until(lambda: not client.stream.sender.count_unsent_bytes())
    client.send_bulk(Tensor(2), WORDS, priority=2)
    assert client.stream.max_rate is None


@pytest.mark.parametrize("reason", ["upload limit", "earlier message", "long message", "no rate"])
@run_on_network
async def test_share_of_a_burst_is_not_paced_by_the_kernel(network, reason):
    client, _ = await network.create_pair()
    link = network.endpoints["bank"].link
    rate = math.inf if reason == "no rate" else BYTES_PER_SECOND
    link.set_measured_rates(LinkRates(rate), BYTES_PER_SECOND)
    if reason == "upload limit":
        link.limit_upload_rate(BYTES_PER_SECOND)
    if reason == "earlier message":
        client.send_bulk(Tensor(0), np.tile(WORDS, 40), priority=0)
    words = np.tile(WORDS, 40) if reason == "long message" else WORDS
    client.send_bulk(Tensor(1), words, priority=1, link_share=0.5)
    assert client.stream.max_rate is None


@run_on_network
async def test_ordinary_message_and_lower_priority_overtake_a_partly_sent_message(network):
    client, server = await create_paced_pair(network)
    client.send_bulk(Tensor(1), np.tile(WORDS, 40), priority=2)
    assert 0 < client.queued_bytes < 40 * WORDS.nbytes
    client.send(Hello(2))
    client.send_bulk(Tensor(3), -WORDS, priority=1)
    assert (await server.receive())[0] == Hello(2)
    assert np.array_equal((await server.receive())[1], -WORDS)
    client.close()
    assert np.array_equal((await server.receive())[1], np.tile(WORDS, 40))


@run_on_network
async def test_endpoints_that_share_a_link_keep_one_order_and_one_rate(network):
    address, memory, pairs = await network.listen(), bytearray(get_link_memory_bytes(2)), []
    for process_index in range(2):
        pairs.append(await network.connect(address))
        network.endpoints["bank"].link.limit_upload_rate(BYTES_PER_SECOND)
        network.endpoints["bank"].link.attach_memory(memory, process_index)
    received, start_time = record_messages(*(server for _, server in pairs)), time.monotonic()
    pairs[0][0].send_bulk(Tensor(0), WORDS, priority=2)
    pairs[1][0].send_bulk(Tensor(1), WORDS, WORDS, priority=1)
    await wait_until(lambda: len(received) == 2)
    assert received == [1, 0]
    expected_seconds = 3 * WORDS.nbytes / BYTES_PER_SECOND
    assert time.monotonic() - start_time > expected_seconds - 5 * MAX_LEAD_SECONDS


@run_on_network
async def test_held_message_waits_for_a_higher_limit_and_delays_no_other(network):
    client, server = await network.create_pair()
    network.endpoints["bank"].link.set_measured_rates(LinkRates())
    received = record_messages(server)
    client.set_priority_limit(2)
    for priority in 3, 2, 1:
        client.send_bulk(Tensor(priority), WORDS, priority=priority)
    for limit in 3, math.inf:
        client.send(Hello(0))
        client.set_priority_limit(limit)
    await wait_until(lambda: len(received) == 5)
    assert received == [1, 0, 2, 0, 3]


@run_on_network
async def test_held_message_takes_no_send_capacity(network):
    """A silo releases a held sum only after the worker's row tasks have answered."""
    client, _ = await network.create_pair()
    client.set_priority_limit(0)
    client.send_bulk(Tensor(), WORDS, priority=0)
    await client.wait_for_capacity(WORDS.nbytes // 2)
    assert client.queued_bytes > WORDS.nbytes


@run_on_network
async def test_partly_sent_message_can_be_discarded(network):
    client, server = await create_paced_pair(network)
    client.send_bulk(Tensor(0), np.tile(WORDS, 40), priority=0)
    client.send_bulk(Tensor(1), -WORDS, priority=0)
    drained = asyncio.create_task(client.drain())
    await asyncio.sleep(0.01)
    assert not drained.done()
    client.discard_bulk(lambda message: not message.index)
    await drained
    assert np.array_equal((await server.receive())[1], -WORDS)


@run_on_network
async def test_bulk_queue_past_the_limit_closes_the_connection(network):
    client, _ = await create_paced_pair(network)
    array = np.zeros(2**22, np.int64)
    client.send_bulk(Tensor(), array, priority=0)
    capacity = asyncio.create_task(client.wait_for_capacity(0))
    await asyncio.sleep(0)
    for _ in range(stream.MAX_QUEUED_BYTES // array.nbytes + 4):
        client.send_bulk(Tensor(), array, priority=0)
    await capacity
    assert client.queued_bytes == 0
    with pytest.raises(ConnectionClosed, match=f"more than {2**30} bytes unread"):
        await client.receive()


START = encode_head(FrameKind.BULK_START, b"x", 16)


@pytest.mark.parametrize(
    "frame",
    [
        encode_head(FrameKind.FRAGMENT, b"", 8),
        frames.BULK_CANCEL_FRAME,
        encode_head(FrameKind.BULK_START, b"x", 0),
        encode_head(FrameKind.BULK_START, b"", 8),
        START * (frames.MAX_INCOMPLETE_COUNT + 1),
        START + encode_head(FrameKind.FRAGMENT, b"", 0),
        START + encode_head(FrameKind.FRAGMENT, b"", 24),
        START + encode_head(FrameKind.FRAGMENT, b"x", 8),
    ],
)
@run_on_network
async def test_invalid_fragment_sequence_is_refused(network, frame):
    client, server = await network.create_pair()
    client.stream.write([frame])
    with pytest.raises(PeerRefused, match="malformed frame"):
        await server.receive()


@pytest.mark.parametrize("bytes_per_second", [2e8, math.inf])
@run_on_network
async def test_queued_output_flows_while_the_event_loop_is_blocked(network, bytes_per_second):
    client, server = await network.create_pair()
    network.endpoints["bank"].link.set_measured_rates(LinkRates(), bytes_per_second)
    client.send_bulk(Tensor(), np.arange(2**23), priority=0)
    assert client.queued_bytes > 0
    deadline = time.monotonic() + 20
    while client.queued_bytes:
        assert time.monotonic() < deadline
        server.stream._read_socket()  # Stands for the peer's own event loop.
        time.sleep(0.001)
    client.close()
    await client.stream.wait_released()
    assert np.array_equal((await server.receive())[1], np.arange(2**23))


@run_on_network
async def test_arrival_time_excludes_the_delay_of_the_event_loop(network):
    client, server = await network.create_pair()
    await asyncio.sleep(0.2)  # Linux enables timestamps in a deferred task.
    start_time = time.monotonic()
    client.send(Hello())
    time.sleep(0.3)
    read_time = time.monotonic()
    await server.receive()
    assert start_time - 0.01 < get_arrival_time(server.stream.timestamp) < read_time
