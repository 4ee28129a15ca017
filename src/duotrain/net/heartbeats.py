"""Detects half-open connections, partitions and hung peers with one timer for all connections."""

import asyncio
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

from duotrain.net import liveness
from duotrain.net.frames import HEARTBEAT_FRAME
from duotrain.net.send_thread import SendThread
from duotrain.net.stream import TlsStream

_DEFAULT_SWITCH_SECONDS = sys.getswitchinterval()


@dataclass(slots=True)
class _Activity:
    """A stream's byte counters at the previous tick."""

    bytes_sent: int = 0
    bytes_received: int = 0
    silent_ticks: int = 0
    idle_ticks: int = 0
    extra_timeout_ticks: int = 0
    on_overdue: Callable[[], None] | None = None


class HeartbeatMonitor:
    """Sends heartbeats on idle streams and aborts silent ones.

    Silence is counted in ticks, not seconds, so a pause of this process counts as one tick. Any
    received byte ends it, so a long frame on a slow link does not time out.

    While a computation blocks the event loop, `send_thread` sends the heartbeats.
    """

    def __init__(self) -> None:
        self.streams: dict[TlsStream, _Activity] = {}
        self.send_thread = SendThread(self._cover_missed_ticks)
        self.on_infinite_loop: Callable[[], None] | None = None
        """Called in `send_thread` once a computation has exceeded MAX_BUSY_SECONDS."""
        self._timer: asyncio.TimerHandle | None = None
        self._tick_count = 0
        self._covered_tick_count = 0
        self._busy_seconds = 0.0
        self._busy_limit_seconds = liveness.MIN_BUSY_SECONDS
        self._cpu_seconds = 0.0

    def add_stream(self, stream: TlsStream) -> None:
        """Monitor `stream` until its socket is closed."""
        self.streams[stream] = _Activity()
        self._schedule_tick()
        self.send_thread.start()

    def set_overdue_handler(self, stream: TlsStream, handler: Callable[[], None]) -> None:
        """Call `handler` each time that `is_overdue` becomes true."""
        if stream in self.streams:
            self.streams[stream].on_overdue = handler

    def extend_timeout(self, stream: TlsStream, starvation_seconds: int) -> None:
        """The peer has held its GIL for that long, and will again when the attempt is retried."""
        if stream in self.streams:
            seconds = min(2 * starvation_seconds, liveness.MAX_BUSY_SECONDS)
            self.streams[stream].extra_timeout_ticks = round(seconds / liveness.TICK_SECONDS)

    def is_overdue(self, stream: TlsStream) -> bool:
        """Return whether `stream` is open, but its peer has missed a heartbeat."""
        return stream.error is None and self.streams[stream].silent_ticks >= liveness.OVERDUE_TICKS

    def check_streams(self) -> None:
        """Run one tick."""
        self._tick_count += 1
        for stream, activity in list(self.streams.items()):
            _check_stream(stream, activity)
            if stream.is_released:
                del self.streams[stream]
            elif activity.silent_ticks == liveness.OVERDUE_TICKS and activity.on_overdue:
                activity.on_overdue()

    def _schedule_tick(self) -> None:
        if self._timer is None and self.streams:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(liveness.TICK_SECONDS, self._run_tick)

    def _run_tick(self) -> None:
        self._timer = None
        try:
            self.check_streams()
        finally:
            self._schedule_tick()

    def _cover_missed_ticks(self) -> None:
        """Runs in `send_thread`, every BUSY_CHECK_SECONDS."""
        tick_count = self._tick_count - self._covered_tick_count
        self._covered_tick_count += tick_count
        missed_count = round(liveness.BUSY_CHECK_SECONDS / liveness.TICK_SECONDS) - tick_count
        is_blocked = tick_count == 0 and bool(self.streams)
        previous_seconds = self._cpu_seconds
        self._cpu_seconds = time.process_time() - time.thread_time()
        cpu_fraction = (self._cpu_seconds - previous_seconds) / liveness.BUSY_CHECK_SECONDS
        is_busy = not is_blocked or cpu_fraction >= liveness.MIN_BUSY_CPU_FRACTION
        if not is_blocked:  # A computation that has ended recurs when its attempt is retried.
            self._busy_limit_seconds = max(self._busy_limit_seconds, 2 * self._busy_seconds)
        self._busy_seconds = is_blocked * (
            self._busy_seconds + is_busy * liveness.BUSY_CHECK_SECONDS
        )
        if self._busy_seconds > liveness.MAX_BUSY_SECONDS:
            if self.on_infinite_loop:
                self.on_infinite_loop()
        # An idle loop can miss one tick, because each timer starts when the previous one has run.
        elif missed_count > 1 and is_busy and self._busy_seconds <= self._busy_limit_seconds:
            self._send_missed_heartbeats(missed_count)

    def _send_missed_heartbeats(self, missed_count: int) -> None:
        # Each heartbeat acquires the GIL three times, and Python code holds it for 5 ms by default.
        sys.setswitchinterval(1e-5)
        try:
            for stream, activity in self.streams.copy().items():
                if _count_idle_ticks(stream, activity, missed_count):
                    stream.write_from_thread([HEARTBEAT_FRAME])
        finally:
            sys.setswitchinterval(_DEFAULT_SWITCH_SECONDS)


def _check_stream(stream: TlsStream, activity: _Activity) -> None:
    if stream.error is not None:  # A lingering stream only sends.
        is_alive = stream.sender.bytes_sent != activity.bytes_sent
    else:  # A stream with paused reading cannot observe its peer.
        is_alive = stream.bytes_received != activity.bytes_received or not stream.is_reading
    activity.bytes_received = stream.bytes_received
    activity.silent_ticks = 0 if is_alive else activity.silent_ticks + 1
    timeout_ticks = liveness.TIMEOUT_TICKS + activity.extra_timeout_ticks
    if activity.silent_ticks >= timeout_ticks:
        stream.abort(f"it sent nothing for {timeout_ticks * liveness.TICK_SECONDS:g} s")
    elif _count_idle_ticks(stream, activity, 1):
        stream.write([HEARTBEAT_FRAME])


def _count_idle_ticks(stream: TlsStream, activity: _Activity, tick_count: int) -> bool:
    """Account for `tick_count` ticks, and return whether a heartbeat is due."""
    sender = stream.sender
    if sender.bytes_sent != activity.bytes_sent:
        activity.bytes_sent, activity.idle_ticks = sender.bytes_sent, 0
    activity.idle_ticks += tick_count
    is_due = activity.idle_ticks >= liveness.HEARTBEAT_TICKS
    return is_due and stream.is_established and not sender.backlog_bytes
