"""Makes TCP notice the loss of a burst's last segments within one round trip.

Without a later segment, the peer acknowledges nothing, and TCP waits for two round trips or its
retransmission timeout. So a heartbeat follows each burst, once the queue that it filled has space.
"""

import asyncio
from collections.abc import Callable

from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.net.stream import TlsStream

MIN_BURST_BYTES = 2**14
POLL_SECONDS = 0.015
MAX_POLL_COUNT = 20
"""Output that waits longer has its next burst or the regular heartbeats behind it."""


class TailLossProbe:
    """`count_waiting_bytes` returns the bulk data that the scheduler is about to write."""

    def __init__(self, stream: TlsStream, count_waiting_bytes: Callable[[], int]) -> None:
        self._stream = stream
        self._count_waiting_bytes = count_waiting_bytes
        self._remaining_poll_count = 0
        self._had_output = False

    def record_burst(self) -> None:
        """Call after queueing or releasing at least MIN_BURST_BYTES."""
        if not self._remaining_poll_count:
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._poll_output)
        self._remaining_poll_count, self._had_output = MAX_POLL_COUNT, False

    def _poll_output(self) -> None:
        sender = self._stream.sender
        has_output = bool(self._count_waiting_bytes() or sender.count_unsent_bytes())
        self._remaining_poll_count -= 1
        if (has_output or self._had_output) and self._remaining_poll_count:
            self._had_output = has_output
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._poll_output)
            return
        self._remaining_poll_count = 0
        if sender.bytes_sent - sender.count_acknowledged_bytes() >= MIN_BURST_BYTES:
            self._stream.write([HEARTBEAT_FRAME])
