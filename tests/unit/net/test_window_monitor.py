"""Which TCP states count as a window that packet loss has made too small."""

import math
import socket
import struct
from unittest import mock

import pytest

from duotrain.net.window_monitor import WindowMonitor

TERM_BYTES, LINK_RATE = 600_000, 50e6 / 8 / 2


def create_monitor(algorithm=b"cubic", window=30, threshold=27, retransmission_count=1):
    """The offsets are those of `struct tcp_info` in linux/tcp.h. The round trip takes 80 ms."""
    info = bytearray(152)
    fields = {16: 1448, 76: threshold, 80: window, 100: retransmission_count, 148: 80_000}
    for offset, value in fields.items():
        struct.pack_into("@I", info, offset, value)
    values = {socket.TCP_INFO: bytes(info), socket.TCP_CONGESTION: algorithm}
    return WindowMonitor(mock.Mock(getsockopt=lambda _, option, size: values[option][:size]))


@pytest.mark.parametrize(
    ("fields", "is_small"),
    [
        ({}, True),
        ({"algorithm": b"reno"}, True),
        ({"algorithm": b"bbr", "window": 4}, False),
        ({"retransmission_count": 0}, False),
        ({"window": 120, "threshold": 85}, False),
        ({"window": 10, "threshold": 120}, False),
    ],
)
def test_window_is_small_only_after_a_loss_that_shrank_it(fields, is_small):
    assert create_monitor(**fields).poll_window(TERM_BYTES, LINK_RATE) is is_small


def test_window_that_fills_a_slow_link_or_delays_little_is_not_small():
    assert not create_monitor().poll_window(TERM_BYTES, LINK_RATE / 5)
    assert not create_monitor().poll_window(TERM_BYTES // 20, math.inf)


def test_one_loss_is_reported_once():
    monitor = create_monitor()
    assert [monitor.poll_window(TERM_BYTES, LINK_RATE) for _ in range(2)] == [True, False]


def test_real_connection_has_no_small_window_before_or_after_its_close():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as sock:
            monitor = WindowMonitor(sock)
            assert not monitor.poll_window(TERM_BYTES, math.inf)
        assert not monitor.poll_window(TERM_BYTES, math.inf)
