import asyncio
import io
import socket
import struct
import weakref

import msgspec
import numpy as np
import pytest

from duotrain.net import connection as connection_module
from duotrain.net import frames, stream
from duotrain.net.connection import Connection
from duotrain.net.errors import ConnectionClosed, NetworkError, PeerRefused
from duotrain.net.frames import PREFIX, PROTOCOL_VERSION, FrameKind
from unit.net.harness import Hello, Tensor, run_on_network, wait_until

MEBIBYTE_WORDS = 2**17


def draw_words(count, seed=0):
    return np.random.default_rng(seed).integers(-(2**63), 2**63, count)


@run_on_network
async def test_both_sides_know_the_peer(network):
    client, server = await network.create_pair()
    assert (client.peer_name, client.peer_role, client.hello) == ("orchestrator",) * 2 + (None,)
    assert (server.peer_name, server.peer_role, server.hello) == ("bank", "silo", Hello(7))


@run_on_network
async def test_payloads_arrive_in_order_across_record_and_chunk_boundaries(network):
    client, server = await network.create_pair()
    counts = [0, 1, *range(2040, 2050), 16383, 16384, 32767, 32768, 32769, 3_000_001, 0, 5]
    for sender, receiver in ((client, server), (server, client)):
        for index, count in enumerate(counts):
            array = draw_words(count, index)
            sender.send(Tensor(index), array)
            array.fill(0)
        for index, count in enumerate(counts):
            message, payload = await receiver.receive()
            assert message == Tensor(index)
            assert payload.dtype == np.int64
            assert payload.flags.writeable
            assert payload.flags.aligned
            assert np.array_equal(payload, draw_words(count, index))
        assert sender.bytes_sent >= receiver.bytes_received > 8 * sum(counts)


@run_on_network
async def test_frames_survive_any_division_into_parts_and_records(network):
    client, server = await network.create_pair()
    generator, counts = np.random.default_rng(3), [0, 1, 3, 2048, 0, 5, 70_000, 2] * 4
    arrays = [draw_words(count, index) for index, count in enumerate(counts)]
    messages = [frames.encode_message(Tensor(i), [array])[0] for i, array in enumerate(arrays)]
    source = io.BytesIO(frames.HEARTBEAT_FRAME.join(map(b"".join, messages)))
    sizes = [0, 1, 1, 2, 3, 7, 9, 10, 11, 30, 16383, 16384, 16385, 40_000]
    while source.tell() < source.getbuffer().nbytes:
        part_sizes = generator.choice(sizes, generator.integers(1, 4))
        client.stream.write([source.read(n if source.tell() > 150 else 1) for n in part_sizes])
        await asyncio.sleep(0)
    for index, array in enumerate(arrays):
        message, payload = await server.receive()
        assert message == Tensor(index)
        assert np.array_equal(payload, array)


@run_on_network
async def test_arrays_of_any_layout_are_concatenated_in_c_order(network):
    client, server = await network.create_pair()
    matrix = draw_words(300 * 200).reshape(300, 200)
    arrays = [matrix.T, matrix[:0], matrix[::2, 3], np.broadcast_to(matrix[0], (2, 200))]
    arrays += [np.array(5), *matrix.reshape(-1, 1)[:16_000], matrix]
    client.send(Tensor(note=b"x" * 100_000), *arrays)
    message, payload = await server.receive()
    assert message.note == b"x" * 100_000
    assert np.array_equal(payload, np.concatenate([array.ravel() for array in arrays]))


@run_on_network
async def test_send_reaches_the_kernel_before_the_event_loop_runs(network):
    client, server = await network.create_pair()
    client.send(Tensor(), draw_words(100))
    assert client.stream.sender.backlog_bytes == 0
    assert client.stream.sender.bytes_sent > server.bytes_received + 800


@run_on_network
async def test_invalid_payloads_raise_at_the_sender_and_keep_the_connection(network):
    client, server = await network.create_pair()
    with pytest.raises(TypeError, match="int64"):
        client.send(Tensor(), np.zeros(4))
    with pytest.raises(NetworkError, match=f"limit of {3 * 2**30} bytes"):
        client.send(Tensor(), *[np.zeros(MEBIBYTE_WORDS, np.int64)] * 3073)
    client.send(Tensor(1))
    assert (await server.receive())[0] == Tensor(1)


@run_on_network
async def test_close_delivers_the_backlog_first(network):
    client, server = await network.create_pair()
    array = draw_words(48 * MEBIBYTE_WORDS)
    server.send(Tensor(9))
    client.send(Tensor(1), array)
    client.send(Tensor(2))
    assert client.stream.sender.backlog_bytes > 0
    client.close()
    client.send(Tensor(3))
    await server.wait_closed()
    assert np.array_equal((await server.receive())[1], array)
    assert (await server.receive())[0] == Tensor(2)
    for side in (client, server):
        with pytest.raises(ConnectionClosed):
            await side.receive()
    await client.stream.wait_released()
    assert not any(network.refusals.values())


@run_on_network
async def test_closed_connection_frees_its_tls_buffers_at_once(network):
    client, _ = await network.create_pair()
    session = weakref.ref(client.stream.session)
    client.close()
    await client.stream.wait_released()
    assert session() is None


@run_on_network
async def test_reset_is_noticed_after_the_messages_before_it(network):
    client, server = await network.create_pair()
    client.send(Tensor(1))
    client.stream._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.stream.abort("the test resets it")
    for _ in range(3):
        server.send(Tensor(), draw_words(MEBIBYTE_WORDS))
    await server.drain()
    await server.wait_closed()
    assert (await server.receive())[0] == Tensor(1)


@run_on_network
async def test_refusal_reason_reaches_the_peer_as_one_line(network):
    client, server = await network.create_pair()
    server.refuse("changed\ndata \x1b[2J")
    with pytest.raises(PeerRefused, match=r"refused by 'orchestrator' .*: changed data  \[2J$"):
        await client.receive()
    assert network.refusals["bank"] == [client.close_error.reason]


@run_on_network
async def test_cancelled_receive_loses_no_message(network):
    client, server = await network.create_pair()
    task = asyncio.create_task(server.receive())
    await asyncio.sleep(0)
    client.send(Tensor(1))
    task.cancel()
    assert (await server.receive())[0] == Tensor(1)


@run_on_network
async def test_handler_gets_queued_then_new_messages(network):
    client, server = await network.create_pair()
    client.send(Tensor(0))
    await wait_until(lambda: server.bytes_received == client.bytes_sent)
    indexes = []
    server.set_handler(lambda message, _: indexes.append(message.index))
    assert indexes == [0]
    for index in range(1, 100):
        client.send(Tensor(index))
    await wait_until(lambda: len(indexes) == 100)
    assert indexes == list(range(100))


@run_on_network
async def test_handler_error_closes_the_connection_and_is_raised(network):
    client, server = await network.create_pair()
    server.set_handler(lambda message, _: 1 / message.index)
    client.send(Tensor(0))
    with pytest.raises(ZeroDivisionError):
        await server.wait_closed()
    await client.wait_closed()


@run_on_network
async def test_deliver_message_sees_all_input(network, monkeypatch):
    messages = []
    deliver_message = Connection.deliver_message

    def record_message(connection, message, payload):
        messages.append(type(message).__name__)
        deliver_message(connection, message, payload)

    monkeypatch.setattr(Connection, "deliver_message", record_message)
    client, server = await network.create_pair()
    client.send(Tensor())
    await server.receive()
    assert messages == ["Greeting", "Greeting", "Hello", "Tensor"]


@run_on_network
async def test_full_queue_stops_reading_until_receive_is_called(network, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_QUEUE_BYTES", 2 * 2**20)
    client, server = await network.create_pair()
    for index in range(80):
        client.send(Tensor(index), np.full(MEBIBYTE_WORDS, index))
    drain = asyncio.create_task(client.drain())
    await wait_until(lambda: not server.stream.is_reading)
    await asyncio.sleep(0.05)
    assert server.bytes_received < 3 * 2**20
    assert not drain.done()
    for index in range(80):
        assert ((await server.receive())[1] == index).all()
    await drain


@run_on_network
async def test_backlog_past_the_limit_closes_the_connection(network, monkeypatch):
    monkeypatch.setattr(stream, "MAX_QUEUED_BYTES", 2**20)
    client, _ = await network.create_pair()
    for _ in range(100):
        client.send(Tensor(), np.zeros(MEBIBYTE_WORDS, np.int64))
    assert "unread" in client.close_error.reason
    assert client.stream.sender.backlog_bytes == 0
    await client.drain()


@run_on_network
async def test_endpoint_raises_the_backlog_limit_of_its_connections(network):
    address = await network.listen()
    endpoint = network.create_endpoint("bank")
    endpoint.extra_queued_bytes = 5
    client = await endpoint.connect(address, "orchestrator", Hello(7))
    assert client.stream.admit_write(stream.MAX_QUEUED_BYTES + 5)
    assert not client.stream.admit_write(stream.MAX_QUEUED_BYTES + 6)


@pytest.mark.parametrize("is_listener_sending", [False, True])
@run_on_network
async def test_connection_closes_at_the_key_usage_limit(network, monkeypatch, is_listener_sending):
    assert stream.MAX_BYTES_PER_KEY + frames.MAX_PAYLOAD_BYTES < 2**24.5 * 2**14
    monkeypatch.setattr(stream, "MAX_BYTES_PER_KEY", 20 * 2**20)
    client, server = await network.create_pair()
    sender, receiver = (server, client) if is_listener_sending else (client, server)
    for index in range(25):
        sender.send(Tensor(index), draw_words(MEBIBYTE_WORDS, index))
    assert "usage limit" in sender.close_error.reason
    assert sender.bytes_sent < 21 * 2**20
    for index in range(20):
        message, payload = await receiver.receive()
        assert message == Tensor(index)
        assert np.array_equal(payload, draw_words(MEBIBYTE_WORDS, index))
    with pytest.raises(ConnectionClosed):
        await receiver.receive()
    assert not any(network.refusals.values())


def create_message_frame(header):
    return PREFIX.pack(PROTOCOL_VERSION, FrameKind.MESSAGE, len(header), 0) + header


@pytest.mark.parametrize(
    ("frame", "expected"),
    [
        (PREFIX.pack(1, FrameKind.MESSAGE, 0, 0), f"versions differ ({PROTOCOL_VERSION} and 1)"),
        (PREFIX.pack(PROTOCOL_VERSION, 99, 0, 0), "malformed frame: unknown frame kind"),
        (
            PREFIX.pack(PROTOCOL_VERSION, FrameKind.MESSAGE, 0, 7),
            "malformed frame: invalid payload length",
        ),
        (
            PREFIX.pack(PROTOCOL_VERSION, FrameKind.MESSAGE, 0, 3 * 2**30 + 8),
            "oversized frame: the payload",
        ),
        (PREFIX.pack(PROTOCOL_VERSION, FrameKind.MESSAGE, 2**31, 0), "oversized frame: the header"),
        (create_message_frame(msgspec.msgpack.encode({"type": "SECRET"})), "not a valid message"),
        (create_message_frame(b"\xc1SECRET"), "not a valid message"),
    ],
)
@run_on_network
async def test_invalid_frame_is_refused_and_the_listener_survives(network, frame, expected):
    address = await network.listen()
    client, server = await network.connect(address)
    client.stream.write([frame, frames.HEARTBEAT_FRAME * 1000])
    for side, name in ((client, "bank"), (server, "orchestrator")):
        with pytest.raises(PeerRefused) as error:
            await side.receive()
        assert expected in error.value.reason
        assert "SECRET" not in error.value.reason
        assert network.refusals[name] == [error.value.reason]
    await network.connect(address)


@run_on_network
async def test_modified_ciphertext_closes_the_connection(network):
    client, server, proxy = await network.create_proxied_pair()
    proxy.corrupts_upload = True
    client.send(Tensor(1))
    with pytest.raises(PeerRefused, match="TLS failed"):
        await server.receive()
    await client.wait_closed()
