"""Tells a silo that its upload for a validation advances, also in the middle of a message.

On a slow uplink, that upload takes minutes and the silo's Ping queues behind it. Without an answer,
the orchestrator would abort the attempt, and the retry would repeat the upload. A step gets no such
answers, so a bank whose link has degraded is still replaced or deferred.
"""

import asyncio
from collections.abc import Callable, Iterable

from duotrain.net.connection import Connection
from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.protocol.messages import Pong

POLL_SECONDS = SILO_PING_LIMITS.timeout_seconds
MIN_PROGRESS_BYTES = 1024
"""Per poll. Pings and heartbeats alone stay far below it."""


async def report_upload_progress(get_connections: Callable[[], Iterable[Connection]]) -> None:
    """Run until cancelled. get_connections returns those of the silos during a validation."""
    previous_counts: dict[Connection, int] = {}
    while True:
        byte_counts = {connection: connection.bytes_received for connection in get_connections()}
        for connection, byte_count in byte_counts.items():
            if byte_count - previous_counts.get(connection, byte_count) >= MIN_PROGRESS_BYTES:
                connection.send(Pong(progress_count=1))
        previous_counts = byte_counts
        await asyncio.sleep(POLL_SECONDS)
