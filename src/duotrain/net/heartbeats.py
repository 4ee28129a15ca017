"""Detects half-open connections and partitions with one timer for all connections."""

import asyncio
from dataclasses import dataclass

from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.net.stream import TlsStream

# The connections that one partition cuts time out within a tick of one another. Each later timeout
# would abort another attempt.
TICK_SECONDS = 0.25
# An idle stream sends a heartbeat every 2 s and a silent one ends after 6 s, which allows
# a peer to pause for 3 s.
HEARTBEAT_TICKS = 8
TIMEOUT_TICKS = 24


@dataclass(slots=True)
class _Activity:
    """A stream's byte counters at the previous tick."""

    bytes_sent: int = 0
    bytes_received: int = 0
    silent_ticks: int = 0
    idle_ticks: int = 0


class HeartbeatMonitor:
    """Sends heartbeats on idle streams and aborts silent ones.

    Silence is counted in ticks, not seconds, so a pause of this process counts as one tick. Any
    received byte ends it, so a long frame on a slow link does not time out.
    """

    def __init__(self) -> None:
        self.streams: dict[TlsStream, _Activity] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_stream(self, stream: TlsStream) -> None:
        """Monitor `stream` until its socket is closed."""
        self.streams[stream] = _Activity()
        self._schedule_tick()

    def check_streams(self) -> None:
        """Run one tick."""
        for stream, activity in list(self.streams.items()):
            _check_stream(stream, activity)
            if stream.is_released:
                del self.streams[stream]

    def _schedule_tick(self) -> None:
        if self._timer is None and self.streams:
            self._timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._run_tick)

    def _run_tick(self) -> None:
        self._timer = None
        try:
            self.check_streams()
        finally:
            self._schedule_tick()


def _check_stream(stream: TlsStream, activity: _Activity) -> None:
    has_sent = stream.bytes_sent != activity.bytes_sent
    has_received = stream.bytes_received != activity.bytes_received
    activity.bytes_sent, activity.bytes_received = stream.bytes_sent, stream.bytes_received
    # A lingering stream only sends. A stream with paused reading cannot observe its peer.
    is_alive = has_sent if stream.error is not None else has_received or not stream.is_reading
    activity.silent_ticks = 0 if is_alive else activity.silent_ticks + 1
    activity.idle_ticks = 1 if has_sent else activity.idle_ticks + 1
    is_heartbeat_due = stream.is_established and activity.idle_ticks >= HEARTBEAT_TICKS
    if activity.silent_ticks >= TIMEOUT_TICKS:
        stream.abort(f"it sent nothing for {TIMEOUT_TICKS * TICK_SECONDS:g} s")
    elif is_heartbeat_due and not stream.backlog_bytes:
        stream.write([HEARTBEAT_FRAME])
