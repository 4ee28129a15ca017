"""Reserves loopback ports for nodes that have not started yet."""

import contextlib
import socket
from collections.abc import Iterator

from duotrain.config.consortium import Address

LOOPBACK_HOST = "127.0.0.1"


@contextlib.contextmanager
def reserve_addresses(count: int) -> Iterator[list[Address]]:
    """Yield `count` free loopback addresses.

    Linux lets a node listen on a port that another SO_REUSEADDR socket has bound without
    listening, and never assigns such a port to anyone else. So the ports stay reserved while a
    node restarts.
    """
    with contextlib.ExitStack() as sockets:
        yield [sockets.enter_context(reserve_port(0)) for _ in range(count)]


@contextlib.contextmanager
def reserve_port(port: int) -> Iterator[Address]:
    """Yield the loopback address of `port`, or of any free one for 0. Raise OSError if in use."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK_HOST, port))
        yield Address(*reservation.getsockname())
