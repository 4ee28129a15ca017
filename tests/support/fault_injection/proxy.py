"""A loopback TCP proxy that partitions, corrupts, resets and half-closes links."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Any

from duotrain.config.consortium import Address
from duotrain.launcher.ports import LOOPBACK_HOST


@dataclass(eq=False)
class _Link:
    target: Address
    writers_by_party: list[tuple[str, asyncio.StreamWriter]]
    is_half_open: bool = False


class Proxy:
    """Runs in its own thread. A blocked direction delays bytes, as TCP does in a partition."""

    def __init__(self) -> None:
        self._blocked_directions: set[tuple[str, str, Address | None]] = set()
        self._corrupted_directions: set[tuple[str, str]] = set()
        self._links: set[_Link] = set()
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def close(self) -> None:
        async def stop_tasks() -> None:
            for server in self._servers:
                server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        self._run(stop_tasks())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def add_route(self, client_name: str, server_name: str, target: Address) -> Address:
        """Return the address at which the party `client_name` reaches `target`."""
        serve = functools.partial(self._serve_client, client_name, server_name, target)
        self._servers.append(self._run(asyncio.start_server(serve, LOOPBACK_HOST, 0)))
        return Address(*self._servers[-1].sockets[0].getsockname())

    def block_direction(
        self, sender_name: str, receiver_name: str, target: Address | None = None
    ) -> None:
        """With a target, only the connections to that server process are blocked."""
        self._blocked_directions.add((sender_name, receiver_name, target))

    def corrupt_next_segment(self, sender_name: str, receiver_name: str) -> None:
        self._corrupted_directions.add((sender_name, receiver_name))

    def heal_partitions(self) -> None:
        self._blocked_directions.clear()

    def reset_links(self, name: str, peer_name: str, is_half_open: bool = False) -> None:
        """Close the connections between two parties. If is_half_open, peer_name is not told."""

        async def abort_transports() -> None:
            for link in list(self._links):
                if {party for party, _ in link.writers_by_party} == {name, peer_name}:
                    link.is_half_open |= is_half_open
                    dict(link.writers_by_party)[name].transport.abort()

        self._run(abort_transports())

    def _run(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _serve_client(self, client_name, server_name, target, reader, writer) -> None:
        link = _Link(target, [(client_name, writer)])
        try:
            with contextlib.suppress(OSError, asyncio.CancelledError):
                server_reader, server_writer = await asyncio.open_connection(*target)
                link.writers_by_party.append((server_name, server_writer))
                self._links.add(link)
                await asyncio.gather(
                    self._forward_bytes(link, (client_name, server_name), reader, server_writer),
                    self._forward_bytes(link, (server_name, client_name), server_reader, writer),
                )
        finally:
            self._links.discard(link)
            for _, open_writer in link.writers_by_party:
                open_writer.close()

    async def _forward_bytes(self, link, direction, reader, writer) -> None:
        while True:
            content = b""
            with contextlib.suppress(OSError):
                content = await reader.read(1 << 16)
            while self._blocked_directions & {(*direction, None), (*direction, link.target)}:
                await asyncio.sleep(0.01)
            if not content:
                break
            if direction in self._corrupted_directions:
                self._corrupted_directions.remove(direction)
                content = content[:-1] + bytes([content[-1] ^ 1])
            if not link.is_half_open and not writer.is_closing():
                writer.write(content)
        if not link.is_half_open:
            writer.close()
