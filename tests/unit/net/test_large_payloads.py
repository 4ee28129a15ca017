"""A checkpoint of sparse tables is sent without blocking the event loop."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from duotrain.net import sender
from duotrain.net.errors import ConnectionClosed
from duotrain.net.stream import _MAX_READS_PER_CALLBACK
from duotrain.net.tls import CHUNK_BYTES
from unit.net.harness import Tensor, run_on_network


@run_on_network
async def test_large_read_only_payload_is_encrypted_later_and_keeps_its_order(network):
    client, server = await network.create_pair()
    payload, reused = np.arange(sender.MIN_DEFERRED_BYTES // 8 + 5), np.arange(70_000)
    payload.flags.writeable = False
    with client.stream.sender._lock:  # The send thread would begin the encryption.
        sent_bytes = client.stream.sender.bytes_sent
        client.send(Tensor(0), payload)
        assert client.stream.sender.bytes_sent - sent_bytes < CHUNK_BYTES
        assert client.queued_bytes > payload.nbytes
    client.send(Tensor(1), reused, reused[:0])
    reused.fill(0)
    client.send(Tensor(2), payload[1:], reused)
    client.close()
    expected = payload, np.arange(len(reused)), np.append(payload[1:], reused)
    for index, words in enumerate(expected):
        message, actual = await server.receive()
        assert message == Tensor(index)
        np.testing.assert_array_equal(actual, words)
    with pytest.raises(ConnectionClosed):
        await server.receive()
    assert client.queued_bytes == 0


@run_on_network
async def test_reads_per_loop_iteration_stay_bounded_while_input_keeps_arriving(network):
    client, server = await network.create_pair()
    stream, counts = server.stream, [0]

    def read_input(_):
        counts[-1] += 1
        return 1

    client.send(Tensor(0))  # The socket stays readable.
    endless_socket = SimpleNamespace(recv_into=read_input)
    with mock.patch.multiple(
        stream, _socket=endless_socket, _count_input=None, _process_input=lambda _: None
    ):
        while len(counts) < 20:
            await asyncio.sleep(0)
            counts += [0] * bool(counts[-1])
    assert max(counts) <= 2 * _MAX_READS_PER_CALLBACK
