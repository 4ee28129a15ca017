"""TCP's backoff must not prolong a partition that is shorter than the heartbeat timeout."""

import asyncio
import ctypes
import socket
import struct
import time
from pathlib import Path

import numpy as np
import pytest

from duotrain.net import sockets
from unit.net.harness import Tensor, run_on_network, wait_until

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_INSTRUCTION = struct.pack("HBBI", 0x06, 0, 0, 0)  # Classic BPF: accept 0 bytes.
PARTITION_SECONDS = 4.0


def drop_packets(sock):
    instructions = ctypes.create_string_buffer(DROP_INSTRUCTION)
    program = struct.pack("HP", 1, ctypes.addressof(instructions))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def is_delivered_after_partition(monkeypatch, timeout_seconds):
    """The receiving socket drops every packet for PARTITION_SECONDS."""
    monkeypatch.setattr(sockets, "is_loopback_host", lambda host: False)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sender:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        sockets.configure_socket(sender, "127.0.0.1")
        sender.setblocking(True)
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            drop_packets(receiver)
            sender.send(b"x")
            time.sleep(PARTITION_SECONDS)
            receiver.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
            receiver.settimeout(timeout_seconds)
            try:
                return receiver.recv(1) == b"x"
            except TimeoutError:
                return False


@pytest.mark.skipif(
    not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="needs Linux 6.15"
)
def test_segment_is_retransmitted_soon_after_a_partition(monkeypatch):
    assert is_delivered_after_partition(monkeypatch, 2)


async def partition_pair(network, sender_index):
    """Return both sides of a connection after one has sent a message into a partition.

    On loopback, the retransmission timeout has no limit, as on a kernel before 6.15. The partition
    ends after the fourth timeout, when the next retransmission is over 3 s away.
    """
    pair = await network.create_pair()
    sender = pair[sender_index]
    await wait_until(lambda: all(side.bytes_acknowledged == side.bytes_sent for side in pair))
    [listener] = network.endpoints["orchestrator"]._listeners
    blocked_sockets = [listener._socket, *(side.stream._socket for side in pair)]
    for sock in blocked_sockets:
        drop_packets(sock)
    sender.send(Tensor(1))
    sock = sender.stream._socket
    await wait_until(lambda: sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] >= 4)
    for sock in blocked_sockets:
        sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    return pair


@pytest.mark.parametrize("sender_index", [0, 1], ids=["client", "listener"])
@run_on_network
async def test_connection_is_reset_soon_after_a_partition_on_an_older_kernel(network, sender_index):
    pair = await partition_pair(network, sender_index)
    async with asyncio.timeout(2):
        for side in pair:
            await side.wait_closed()
    assert any("TCP's backoff" in side.close_error.reason for side in pair)


@run_on_network
async def test_probe_keeps_a_connection_whose_peer_does_not_read(network):
    """A full receive window also doubles TCP's timeout, but no segment is lost."""
    address = await network.listen()
    client, server = await network.connect(address)
    client.stream.pause_reading()
    server.send(Tensor(1), np.zeros(2**23, np.int64))
    sock = server.stream._socket
    await wait_until(lambda: sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 5)[4] >= 3)
    await network.endpoints["bank"].probe(address, "orchestrator")
    client.stream.resume_reading()
    assert (await client.receive())[0] == Tensor(1)
