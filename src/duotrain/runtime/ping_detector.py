"""Finds an unresponsive peer on one connection, well before the heartbeat timeout.

A heartbeat does not count as an answer. It also arrives when only one direction works, and while
the peer's event loop is blocked. net/liveness.py has the limits.
"""

import asyncio
from typing import Any

from duotrain.net.connection import Connection, MessageHandler
from duotrain.net.liveness import PingLimits
from duotrain.protocol.messages import Ping, Pong
from duotrain.ring.types import Words


class PingDetector:
    """Any input other than a heartbeat is an answer, so a connection in use carries no Ping."""

    def __init__(self, connection: Connection, limits: PingLimits) -> None:
        self.connection = connection
        self.progress_report_count = 0
        """The number of Pongs in which the peer has reported progress."""
        self._limits = limits
        self._get_time = asyncio.get_running_loop().time
        self._start_time = self._poll_time = self._get_time()
        self._pinged_input_time: float | None = None
        self._unanswered_seconds = 0.0

    @property
    def unanswered_seconds(self) -> float:
        """The age of the unanswered Ping at the latest `poll_peer`, or 0 if there is none."""
        is_unanswered = self._pinged_input_time == self.connection.input_time
        return self._unanswered_seconds if is_unanswered else 0.0

    @property
    def is_unresponsive(self) -> bool:
        return self.unanswered_seconds >= self._limits.timeout_seconds

    def poll_peer(self) -> bool:
        """Ping an idle connection, and return `is_unresponsive`."""
        now, input_time = self._get_time(), self.connection.input_time
        if self._pinged_input_time == input_time:
            self._unanswered_seconds += min(now - self._poll_time, self._limits.max_poll_seconds)
        elif now - max(input_time, self._start_time) >= self._limits.idle_seconds:
            self._pinged_input_time, self._unanswered_seconds = input_time, 0.0
            self.connection.send(Ping())
        self._poll_time = now
        return self.is_unresponsive

    def set_handler(self, handler: MessageHandler) -> None:
        """Pass each of the connection's messages to `handler`, except Pong."""

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is not Pong:
                handler(message, payload)
            elif message.progress_count:
                self.progress_report_count += 1

        self.connection.set_handler(handle_message)
