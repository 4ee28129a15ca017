"""Serves the connections of a listening socket, none of which outlives its server."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from typing import Any, NoReturn


async def serve_connections(
    sock: socket.socket,
    serve_client: Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]],
    **server_options: Any,
) -> NoReturn:
    """A cancellation closes every connection, also one whose TLS handshake ends after it.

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
        server = await asyncio.start_server(accept_client, sock=sock, **server_options)
        with contextlib.closing(server):
            async with asyncio.TaskGroup() as tasks:
                while True:
                    tasks.create_task(serve_and_close(*await clients.get()))
    finally:
        is_serving = False
        for writer in writers:
            writer.close()
