"""A worker's round trips to the other server, whose mean tells how slow its machine is."""

import asyncio
import itertools
import statistics
from collections.abc import Callable

from duotrain.net.connection import Connection
from duotrain.protocol.messages import Echo, RoundTrip
from duotrain.worker.links import WorkerLinks

PROBE_INTERVAL_SECONDS = 0.012
MAX_BACKLOG_SECONDS = 0.1
MAX_SAMPLE_COUNT = 1024
MAX_ROUND_TRIP_SECONDS = 1.0
"""A longer one shows a pause, which the failure detector handles."""


class RoundTripMeter:
    """Probes every peer in turn, so that the other server adds the same to each worker's mean."""

    def __init__(self, links: WorkerLinks) -> None:
        self._links = links
        self._get_time = asyncio.get_running_loop().time
        self._samples: list[float] = []
        self._has_work = asyncio.Event()

    async def run(self, is_busy: Callable[[], object]) -> None:
        due_time = self._get_time()
        for probe_index in itertools.count():
            if not is_busy() or len(self._samples) >= MAX_SAMPLE_COUNT:
                self._has_work.clear()
                await self._has_work.wait()
                due_time = self._get_time()
            peers = list(self._links.peers.values())
            # A probe counts from when it was due, or a stall of this process would go unseen.
            peers[probe_index % len(peers)].send(Echo(due_time))
            due_time = max(
                due_time + PROBE_INTERVAL_SECONDS, self._get_time() - MAX_BACKLOG_SECONDS
            )
            await asyncio.sleep(due_time - self._get_time())

    def handle_echo(self, connection: Connection, echo: Echo) -> None:
        if not echo.is_reply:
            connection.send(Echo(echo.send_time, is_reply=True))
        elif 0 <= (seconds := self._get_time() - echo.send_time) < MAX_ROUND_TRIP_SECONDS:
            self._samples.append(seconds)

    def report_mean(self) -> None:
        """Call when an attempt starts. The report covers the time since the previous one."""
        if self._samples:
            self._links.coordinator.send(RoundTrip(statistics.fmean(self._samples)))
            self._samples.clear()
        self._has_work.set()
