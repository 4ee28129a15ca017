"""Follows a burst toward a slow link with heartbeats, so that TCP notices a lost last segment.

A link's queue drops the end of a burst. Without a later segment to acknowledge, TCP repeats it only
after two round trips, and a step waits for that. See journal/tail-losses.md.
"""

import asyncio
import math

from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.net.stream import TlsStream

PROBE_DELAYS_SECONDS = 0.012, 0.03
"""Each delay follows the previous probe, which the same full queue may drop."""
ENABLED_SECONDS = 2.0


class TailProbe:
    def __init__(self, stream: TlsStream) -> None:
        self._stream = stream
        self._loop = asyncio.get_running_loop()
        self._expiry_time = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def enable_probes(self) -> None:
        """Call on each sign of a slow link. The effect lasts for ENABLED_SECONDS."""
        self._expiry_time = self._loop.time() + ENABLED_SECONDS

    def record_write(self) -> None:
        if self._loop.time() < self._expiry_time:
            self._schedule_probe(0)

    def _schedule_probe(self, probe_index: int, min_seconds: float = 0.0) -> None:
        if self._timer is not None:
            self._timer.cancel()
        delay_seconds = max(min_seconds, PROBE_DELAYS_SECONDS[probe_index])
        self._timer = self._loop.call_later(delay_seconds, self._send_probe, probe_index)

    def _send_probe(self, probe_index: int) -> None:
        self._timer, sender = None, self._stream.sender
        if self._stream.error is not None:
            return
        if unsent_bytes := sender.count_unsent_bytes():  # A probe would join the last segment.
            if self._loop.time() < self._expiry_time:
                self._schedule_probe(0, unsent_bytes / (self._stream.max_rate or math.inf))
        elif sender.count_acknowledged_bytes() < sender.bytes_sent:
            self._stream.write([HEARTBEAT_FRAME])
            if probe_index + 1 < len(PROBE_DELAYS_SECONDS):
                self._schedule_probe(probe_index + 1)
