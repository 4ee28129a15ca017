"""The thread that keeps an endpoint's output moving while a computation blocks the event loop."""

import asyncio
import contextlib
import select
import threading
import time
from collections.abc import Callable

from duotrain.net import liveness
from duotrain.net.errors import ProtocolError

# An idle event loop serves a writable socket within this time, without contention for the GIL.
_LOOP_PRECEDENCE_SECONDS = 0.001


class SendThread:
    """Flushes writable sockets that have queued output, and calls `on_interval` periodically."""

    def __init__(self, on_interval: Callable[[], None]) -> None:
        self.longest_starvation_seconds = 0.0
        """The longest time for which a computation of the event loop has held the GIL."""
        self._on_interval = on_interval
        self._poller = select.epoll()
        self._flush_callbacks: dict[int, Callable[[], None]] = {}
        self._loop_cpu_seconds = 0.0
        self._is_started = False
        self._is_stopped = False

    def start(self) -> None:
        """Run until `stop`, or until the running event loop is closed. Later calls do nothing."""
        if not self._is_started:
            loop = asyncio.get_running_loop()
            arguments = loop, time.pthread_getcpuclockid(threading.get_ident())
            threading.Thread(target=self._run, args=arguments, name="send", daemon=True).start()
            self._is_started = True

    def stop(self) -> None:
        """Let the thread end at its next wake-up."""
        self._is_stopped = True

    def add_writer(self, descriptor: int, flush: Callable[[], None]) -> None:
        """Call `flush` whenever `descriptor` stays writable. Any thread may call this."""
        self._flush_callbacks[descriptor] = flush
        self._poller.register(descriptor, select.EPOLLOUT)

    def remove_writer(self, descriptor: int) -> None:
        """Undo `add_writer`. A call of its `flush` may still follow."""
        self._poller.unregister(descriptor)
        del self._flush_callbacks[descriptor]

    def _record_starvation(self, delay_seconds: float, cpu_clock_id: int) -> None:
        """A stopped process is late too, but its event loop computes for at most one interval."""
        previous_seconds = self._loop_cpu_seconds
        with contextlib.suppress(OSError):  # The event loop's thread has ended.
            self._loop_cpu_seconds = time.clock_gettime(cpu_clock_id)
        is_busy = self._loop_cpu_seconds - previous_seconds > 1.5 * liveness.BUSY_CHECK_SECONDS
        if is_busy and delay_seconds > liveness.TOLERATED_PAUSE_SECONDS:
            self.longest_starvation_seconds = max(self.longest_starvation_seconds, delay_seconds)

    def _run(self, loop: asyncio.AbstractEventLoop, cpu_clock_id: int) -> None:
        self._record_starvation(0.0, cpu_clock_id)
        deadline = time.monotonic() + liveness.BUSY_CHECK_SECONDS
        while not self._is_stopped and not loop.is_closed():
            # The loop's thread closes a stream whose TLS session or allocation has failed.
            with contextlib.suppress(ProtocolError, MemoryError):
                if (now := time.monotonic()) >= deadline:
                    self._record_starvation(
                        now - deadline + liveness.BUSY_CHECK_SECONDS, cpu_clock_id
                    )
                    deadline = now + liveness.BUSY_CHECK_SECONDS
                    self._on_interval()
                elif self._poller.poll(deadline - now, 1):
                    time.sleep(_LOOP_PRECEDENCE_SECONDS)
                    for descriptor, _ in self._poller.poll(0):
                        if flush := self._flush_callbacks.get(descriptor):
                            flush()
