"""Spreads the payloads that a server copies from its peer over several connections.

One connection carries only part of a link's rate (journal/recovery-time.md). The additional
connections carry nothing but payloads, which the ledger verifies by digest. They exist from the
first payload request until the end of the session's first synchronization.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any

from duotrain.commit.replication.messages import ChainPayload, ChainPayloadRequest, LedgerMessage
from duotrain.net.connection import Connection
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.system.concurrency import run_all

ADDITIONAL_CONNECTION_COUNT = 3
REQUESTS_PER_CONNECTION = 2
"""One payload is read while another is in transit, and a slow connection gets few requests."""


class CopyRouter:
    """Lies between a ledger session and its connections. A reply follows its request's route."""

    def __init__(self, main_connection: Connection) -> None:
        self.on_message: Callable[[LedgerMessage, Words], None]
        self._main_connection = main_connection
        self._request_counts = {main_connection: 0}  # Sent and not yet answered.
        self._unsent_requests: deque[ChainPayloadRequest] = deque()
        self._reply_connections: deque[Connection] = deque()  # The ledger answers in order.
        self._has_request = asyncio.Event()
        self._has_finished = False

    def send(self, message: LedgerMessage, *arrays: Words) -> None:
        if isinstance(message, ChainPayloadRequest):
            self._has_request.set()
            self._unsent_requests.append(message)
            self._send_requests()
        elif isinstance(message, ChainPayload):
            self._reply_connections.popleft().send(message, *arrays)
        else:
            self._main_connection.send(message, *arrays)

    def handle_message(
        self, connection: Connection, message: LedgerMessage, payload: Words
    ) -> None:
        if isinstance(message, ChainPayloadRequest):
            self._has_request.set()
            self._reply_connections.append(connection)
        elif isinstance(message, ChainPayload):
            self._request_counts[connection] -= 1
            self._send_requests()
        self.on_message(message, payload)

    async def open_connections(self, connect: Callable[[], Awaitable[Connection]]) -> None:
        """Run at the orchestrator until cancelled. The copy never waits for these connections."""

        async def open_connection() -> None:
            await self.serve_connection(await connect())

        # Both summaries precede the first request, so no later request can overtake them.
        await self._has_request.wait()
        await run_all(open_connection() for _ in range(ADDITIONAL_CONNECTION_COUNT))
        await asyncio.Event().wait()

    async def serve_connection(self, connection: Connection) -> None:
        """Use connection until it closes. If a request is lost with it, end the session."""

        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, ChainPayloadRequest | ChainPayload):
                self.handle_message(connection, message, payload)
            else:
                refuse_message(connection, message)

        if self._has_finished:
            connection.close()
            return
        self._request_counts[connection] = 0
        try:
            connection.set_handler(handle_message)
            self._send_requests()
            await connection.wait_closed()
        finally:
            connection.close()
            if self._request_counts.pop(connection):
                self._main_connection.close()

    def close_additional_connections(self) -> None:
        self._has_finished = True
        for connection in self._request_counts.keys() - {self._main_connection}:
            connection.close()

    def _send_requests(self) -> None:
        while self._unsent_requests:
            connection = min(self._request_counts, key=self._request_counts.__getitem__)
            if self._request_counts[connection] >= REQUESTS_PER_CONNECTION:
                return
            self._request_counts[connection] += 1
            connection.send(self._unsent_requests.popleft())
