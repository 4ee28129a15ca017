"""Sends the orchestrator's Announce and Close messages, a few per event loop iteration.

Sending to 1,000 silos takes 0.1 to 0.4 s, which must not delay the parent's commit.
"""

import asyncio
from collections import deque
from collections.abc import Iterable

from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol.messages import Announce, Close

MESSAGES_PER_ITERATION = 8


class BroadcastQueue:
    """Messages leave in order, so a retry cannot commit before its predecessor's have left."""

    def __init__(self) -> None:
        self._items: deque[tuple[SiloLink, Announce | Close]] = deque()
        self._postponed: list[tuple[SiloLink, Close]] = []

    def postpone_close(self, links: Iterable[SiloLink], close: Close) -> None:
        """Send close with the next Announce: before it to its silos, and after it to the others.

        A top-up's few silos then need not wait for the Close of each kept silo.
        """
        self._postponed += ((link, close) for link in links)

    def send_message(self, links: Iterable[SiloLink], message: Announce | Close) -> None:
        is_scheduled = bool(self._items)
        recipients, postponed = dict.fromkeys(links), []
        if isinstance(message, Announce):
            postponed, self._postponed = self._postponed, []
        self._items.extend(item for item in postponed if item[0] in recipients)
        self._items.extend((link, message) for link in recipients)
        self._items.extend(item for item in postponed if item[0] not in recipients)
        if not is_scheduled:
            self._send_batch()

    def _send_batch(self) -> None:
        try:
            for _ in range(min(MESSAGES_PER_ITERATION, len(self._items))):
                link, message = self._items.popleft()
                link.connection.send(message)
        finally:
            if self._items:
                asyncio.get_running_loop().call_soon(self._send_batch)
