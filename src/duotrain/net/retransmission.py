"""Finds a connection that TCP's backoff keeps idle after a partition has ended.

Linux 6.15 limits the retransmission timeout, as net/sockets.py requests. Older kernels double it.
"""

import contextlib
import socket
import struct
import sys

from duotrain.net.sockets import MAX_RETRANSMISSION_MILLISECONDS

# tcpi_retransmits, tcpi_rto in microseconds and tcpi_last_data_sent in milliseconds (linux/tcp.h).
_TCP_INFO = struct.Struct("=2xB5xI32xI")


def is_retransmission_delayed(sock: socket.socket) -> bool:
    """Return whether TCP repeats a lost segment only after MAX_RETRANSMISSION_MILLISECONDS."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError, struct.error):
            content = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            timeout_count, timeout_microseconds, idle_milliseconds = _TCP_INFO.unpack(content)
            remaining_milliseconds: float = timeout_microseconds / 1000 - idle_milliseconds
            return bool(timeout_count) and remaining_milliseconds > MAX_RETRANSMISSION_MILLISECONDS
    return False


def enable_reset_on_close(sock: socket.socket) -> None:
    """A FIN would wait behind the lost segment, and leave the peer's connection half open."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
