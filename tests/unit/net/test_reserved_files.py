"""Clients cannot take the descriptors that a server needs for its own files."""

import asyncio
import os
import resource
import socket

from duotrain.net.listener import Listener


def test_client_is_dropped_close_to_the_limit_on_open_files(monkeypatch):
    async def connect_client(free_count):
        """Return whether the listener served the client."""
        outcome = asyncio.get_running_loop().create_future()

        async def serve_client(sock, peer_host):
            sock.close()
            outcome.set_result(True)

        with socket.create_server(("127.0.0.1", 0)) as sock:
            sock.setblocking(False)
            listener = Listener(sock, serve_client, lambda problem: outcome.set_result(False))
            with socket.create_connection(sock.getsockname()):
                os.close(lowest_descriptor := os.dup(sock.fileno()))
                limits = (lowest_descriptor + free_count,) * 2
                monkeypatch.setattr(resource, "getrlimit", lambda kind: limits)
                is_served = await outcome
            listener.close()
        return is_served

    assert asyncio.run(connect_client(free_count=4096))
    assert not asyncio.run(connect_client(free_count=4))
