"""Serves the connections of a listening socket, none of which outlives its server."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from typing import NoReturn

from duotrain.net.listener import Listener


async def serve_tcp_clients(
    sock: socket.socket,
    serve_client: Callable[[socket.socket, str], Awaitable[None]],
    on_problem: Callable[[str], None],
) -> NoReturn:
    """Call `serve_client(sock, peer_host)` for each client, and raise its first exception.

    Clients never get the reserved file descriptors. A cancellation cancels every call.
    """
    errors = asyncio.Queue[Exception]()

    async def start_connection(client_socket: socket.socket, peer_host: str) -> None:
        try:
            await serve_client(client_socket, peer_host)
        except Exception as error:
            errors.put_nowait(error)

    sock.setblocking(False)
    with contextlib.closing(Listener(sock, start_connection, on_problem)):
        raise await errors.get()


async def serve_connections(
    sock: socket.socket,
    serve_client: Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]],
) -> NoReturn:
    """A cancellation closes every connection, also one that is accepted after it.

    Its client then reconnects at once, instead of waiting for an answer until its timeout.
    """
    clients = asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]]()
    writers, is_serving = set[asyncio.StreamWriter](), True

    def accept_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if is_serving:
            writers.add(writer)
            clients.put_nowait((reader, writer))
        else:
            writer.close()

    async def serve_and_close(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await serve_client(reader, writer)
        writers.remove(writer)
        writer.close()

    try:
        server = await asyncio.start_server(accept_client, sock=sock)
        with contextlib.closing(server):
            async with asyncio.TaskGroup() as tasks:
                while True:
                    tasks.create_task(serve_and_close(*await clients.get()))
    finally:
        is_serving = False
        for writer in writers:
            writer.close()
