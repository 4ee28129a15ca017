"""A silo's test of a connection to a server process, well before the heartbeat timeout.

A heartbeat does not count as an answer, because it also arrives when only one direction works.
"""

import asyncio
from typing import Any

from duotrain.net.connection import Connection, MessageHandler
from duotrain.protocol.messages import Ping, Pong
from duotrain.ring.types import Words

PING_AFTER_SECONDS = 0.5
STALL_AFTER_SECONDS = 0.5


class ConnectionProbe:
    """Passes each of the connection's messages to handler, except Pong."""

    def __init__(self, connection: Connection, handler: MessageHandler) -> None:
        self.connection = connection
        self._handler = handler
        self._get_time = asyncio.get_running_loop().time
        self._message_time = self._get_time()
        self._ping_time: float | None = None
        connection.set_handler(self._handle_message)

    def poll_stall(self) -> bool:
        """Ping an idle connection. Return whether no message has followed an earlier Ping."""
        now = self._get_time()
        if self._ping_time is None and now - self._message_time >= PING_AFTER_SECONDS:
            self._ping_time = now
            self.connection.send(Ping())
        return self._ping_time is not None and now - self._ping_time >= STALL_AFTER_SECONDS

    def _handle_message(self, message: Any, payload: Words) -> None:
        self._message_time, self._ping_time = self._get_time(), None
        if type(message) is not Pong:
            self._handler(message, payload)
