"""TCP's backoff must not prolong a partition that is shorter than the heartbeat timeout."""

import ctypes
import socket
import struct
import time
from pathlib import Path

import pytest

from duotrain.net import sockets

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_INSTRUCTION = struct.pack("HBBI", 0x06, 0, 0, 0)  # Classic BPF: accept 0 bytes.
PARTITION_SECONDS = 4.0


def is_delivered_after_partition(monkeypatch, timeout_seconds):
    """The receiving socket drops every packet for PARTITION_SECONDS."""
    monkeypatch.setattr(sockets, "is_loopback_host", lambda host: False)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sender:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        sockets.configure_socket(sender, "127.0.0.1")
        sender.setblocking(True)
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            instructions = ctypes.create_string_buffer(DROP_INSTRUCTION)
            program = struct.pack("HP", 1, ctypes.addressof(instructions))
            receiver.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="TCP doubles its timeout")
def test_segment_is_retransmitted_soon_after_a_partition_on_an_older_kernel(monkeypatch):
    monkeypatch.setattr(sockets, "_TCP_RTO_MAX_MS", 9999)  # The kernel refuses an unknown option.
    assert is_delivered_after_partition(monkeypatch, 2)
