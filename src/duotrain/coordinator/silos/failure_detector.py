"""The orchestrator's failure detector, which tells a late silo replica from a busy one.

A probe of a replica lasts from a Ping until a Pong that says all of its processes are ready, at a
time when it has applied the newest records. A replica is late while its probe is older than its
timeout. A silo that computes, or that waits for a slow server, still answers and is never late.
Nor is one that answers but lacks its connections to the workers, while a server process is down
and until it can have reconnected. A replica whose connection to another server process is stalled
has a longer timeout, which is the heartbeat timeout if a server process was down during the stall.
Once another replica of its silo shows that it could serve, that timeout is short.
At a session's start, a silo without any ready replica gets START_TIMEOUT_SECONDS.
journal/slow-banks.md compares this with a deadline on the step.
"""

import asyncio
import dataclasses
import math
import statistics
from collections import deque
from collections.abc import Callable, Iterable

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.net import liveness
from duotrain.protocol import messages

TICK_SECONDS = 0.01
MAX_TICK_SECONDS = 0.05
"""The most that one tick adds to the clock, so the orchestrator's own pause makes no silo late."""

INITIAL_STEP_SECONDS = 2.0
STEP_WINDOW = 15
MIN_TIMEOUT_SECONDS = 0.08
TIMEOUT_STEP_FRACTION = 0.6
MIN_TAIL_TIMEOUT_SECONDS, TAIL_TIMEOUT_STEP_FRACTION = 0.05, 0.1
"""For a step's last participants. The others have finished, and an error costs only a top-up."""
LATENCY_MARGIN = 1.5
LATENCY_DECAY_PER_STEP = 0.99
STALL_TIMEOUT_STEP_COUNT = 3
"""On a slow uplink, a silo's Ping queues behind the uploads of several steps."""
SPARE_STALL_TIMEOUT_SECONDS = 0.4
"""Replaces the stall timeout once another replica has answered during the stall."""
STALL_HISTORY_SECONDS = 10.0
"""A replica that has stalled within this time may share the slow uplink, and does not count."""
MAX_LAG_RECORD_COUNT = 1
SERVER_RETURN_GRACE_SECONDS = 1.2
"""Covers a reconnection, also if TCP has to repeat a part of its handshake."""
MIN_ISOLATION_SECONDS = 0.4
START_TIMEOUT_SECONDS = 15.0
"""Silos that start together need different times for their caches, child processes and replays."""
HEARTBEAT_TIMEOUT_SECONDS = liveness.TIMEOUT_TICKS * liveness.TICK_SECONDS


@dataclasses.dataclass
class _Probe:
    start_time: float
    min_timeout_seconds: float = 0.0
    is_tail: bool = False
    is_joining: bool = False
    has_ping_in_flight: bool = False
    is_stalled: bool = False
    has_overlapped_outage: bool = False


class LatenessDetector:
    """queued_count is how many more records a silo may lag, because no step needs them."""

    def __init__(
        self, ledger: Ledger, is_server_down: Callable[[], object], queued_count: int = 0
    ) -> None:
        self._max_lag_count = MAX_LAG_RECORD_COUNT + queued_count
        self.clock_seconds = 0.0
        self.step_seconds = INITIAL_STEP_SECONDS
        """The median duration of the recent steps' successful attempts."""
        self._ledger = ledger
        self._is_server_down = is_server_down
        self._grace_end_seconds = -math.inf
        self._silence_clock = math.inf
        """The time of the first Ping after the newest Pong. A silo sends no Pong without a Ping."""
        self._step_durations: deque[float] = deque(maxlen=STEP_WINDOW)
        self._probes: dict[SiloLink, _Probe] = {}
        self._peak_latencies: dict[tuple[SiloLink, bool], float] = {}
        """By link and `is_tail`: answers are slower while all silos of a host compute or answer."""
        self._newest_applied_index, self._newest_applied_seconds = -1, 0.0
        self._stall_clocks: dict[SiloLink, float] = {}
        self._spare_clocks: dict[int, float] = {}
        """By silo index, the start of the newest probe that a replica without stalls has ended."""
        self._answered_clock = -math.inf
        """The start of the newest probe that has ended."""
        self._start_end_seconds = math.inf
        self._starting_links: set[SiloLink] = set()
        self._ready_silo_indexes: set[int] = set()

    async def run(self, on_outage: Callable[[], None]) -> None:
        """Advance the clock, and repeat the Ping of each probe whose answer was insufficient."""
        loop = asyncio.get_running_loop()
        while True:
            start_time = loop.time()
            await asyncio.sleep(TICK_SECONDS)
            self.clock_seconds += min(loop.time() - start_time, MAX_TICK_SECONDS)
            if self._is_server_down():
                self._grace_end_seconds = self.clock_seconds + SERVER_RETURN_GRACE_SECONDS
                self._extend_probes_if_isolated()
                on_outage()
            self.probe_links(list(self._probes))

    def _extend_probes_if_isolated(self) -> None:
        """If every silo is silent along with a server process, the orchestrator itself is cut off.

        Its connections then recover at different times, which must not defer the last banks.
        """
        silo_indexes = {link.silo_index for link in self._probes}
        is_silent = self.clock_seconds - self._silence_clock >= MIN_ISOLATION_SECONDS
        if is_silent and len(silo_indexes) > 1 and silo_indexes >= self._ready_silo_indexes:
            for probe in self._probes.values():
                probe.start_time = self.clock_seconds
                probe.min_timeout_seconds = max(
                    probe.min_timeout_seconds, SERVER_RETURN_GRACE_SECONDS
                )

    def record_step(self, seconds: float) -> None:
        self._step_durations.append(seconds)
        self.step_seconds = statistics.median_low(self._step_durations)
        for key in self._peak_latencies:
            self._peak_latencies[key] *= LATENCY_DECAY_PER_STEP

    def record_applied(self, index: int) -> None:
        """The first replica that applies a record shows that both servers have released it."""
        if self._newest_applied_index < index < self._ledger.record_count:
            self._newest_applied_index, self._newest_applied_seconds = index, self.clock_seconds
            self._starting_links.clear()

    def add_link(self, link: SiloLink) -> None:
        """A replica that joins a running session is late until its first probe ends."""
        if self._step_durations:
            self._probes[link] = _Probe(self.clock_seconds, is_joining=True)
            self.probe_links([link])

    def remove_link(self, link: SiloLink) -> None:
        self._probes.pop(link, None)
        self._stall_clocks.pop(link, None)
        for is_tail in False, True:
            self._peak_latencies.pop((link, is_tail), None)
        self._starting_links.discard(link)

    def probe_links(
        self,
        links: Iterable[SiloLink],
        min_timeout_seconds: float = 0.0,
        is_tail: bool = False,
    ) -> None:
        """Each link has at most one Ping in flight.

        min_timeout_seconds marks a time of unusual load, whose latencies do not adapt the timeout.
        is_tail marks a step's last participants, whose new probes have a shorter timeout.
        """
        for link in links:
            if (probe := self._probes.get(link)) is None:
                probe = _Probe(self.clock_seconds, min_timeout_seconds, is_tail)
                self._probes[link] = probe
            if not probe.has_ping_in_flight:
                probe.has_ping_in_flight = True
                self._silence_clock = min(self._silence_clock, self.clock_seconds)
                link.connection.send(messages.Ping())

    def record_latency(self, link: SiloLink, seconds: float, includes_tail: bool = True) -> None:
        """Raise the replica's timeout above seconds."""
        for key in (link, False), (link, includes_tail):
            self._peak_latencies[key] = max(self._peak_latencies.get(key, 0.0), seconds)

    def handle_pong(self, link: SiloLink, pong: messages.Pong) -> float | None:
        """Return how long the replica has been late, if this answer ends its lateness."""
        if (probe := self._probes.get(link)) is None:
            return None
        probe.has_ping_in_flight, self._silence_clock = False, math.inf
        self._starting_links.discard(link)
        if pong.is_ready and not self.is_behind(link):
            self._record_ready_silo(link.silo_index)
        elif self._may_be_starting(link, pong):
            self._starting_links.add(link)
        else:
            probe.is_stalled = False
            lacks_only_connections = pong.has_tables and not self.is_behind(link)
            if lacks_only_connections and self.clock_seconds < self._grace_end_seconds:
                probe.start_time, probe.is_joining = self.clock_seconds, False
            return None
        if pong.is_stalled:
            self._record_stall(link, probe)
            return None
        seconds, was_late = self.get_probe_seconds(link), self.is_late(link)
        # A retry gains nothing over an answer that is this quick, so the timeout must exceed it.
        is_quick = seconds < self._get_timeout(link) + 2 * self.step_seconds
        if is_quick and not (probe.is_joining or probe.is_stalled or probe.min_timeout_seconds):
            self.record_latency(link, seconds, probe.is_tail)
        stall_age_seconds = self.clock_seconds - self._stall_clocks.get(link, -math.inf)
        if stall_age_seconds > STALL_HISTORY_SECONDS and link not in self._starting_links:
            self._spare_clocks[link.silo_index] = probe.start_time
        self._answered_clock = max(self._answered_clock, probe.start_time)
        del self._probes[link]
        return seconds if was_late else None

    def _record_ready_silo(self, silo_index: int) -> None:
        if silo_index not in self._ready_silo_indexes:
            self._ready_silo_indexes.add(silo_index)
            self.probe_links(link for link in self._starting_links if link.silo_index == silo_index)

    def _may_be_starting(self, link: SiloLink, pong: messages.Pong) -> bool:
        """Return whether the answer of a replica that is not ready is sufficient."""
        if not self._ledger.record_count:  # The tables need the setup's statistics.
            return True
        end_seconds = min(self._start_end_seconds, self.clock_seconds + START_TIMEOUT_SECONDS)
        self._start_end_seconds = end_seconds
        return not (
            self.is_joining(link)
            or self.clock_seconds >= end_seconds
            or link.silo_index in self._ready_silo_indexes
            or (pong.has_tables and (pong.is_stalled or self._step_durations))
        )

    def _record_stall(self, link: SiloLink, probe: _Probe) -> None:
        """After a server's partition heals, TCP's backoff can prolong a stall by seconds."""
        probe.has_overlapped_outage |= self.clock_seconds < self._grace_end_seconds
        extra_seconds = max(0.0, HEARTBEAT_TIMEOUT_SECONDS - self._get_stall_timeout())
        has_expired = self.clock_seconds >= self._grace_end_seconds + extra_seconds
        if probe.has_overlapped_outage and not has_expired:
            probe.start_time, probe.is_joining = self.clock_seconds, False
        probe.is_stalled |= not self.is_late(link)
        if not probe.has_overlapped_outage:
            self._stall_clocks[link] = self.clock_seconds

    def _get_stall_timeout(self) -> float:
        return max(liveness.MIN_STALL_TIMEOUT_SECONDS, STALL_TIMEOUT_STEP_COUNT * self.step_seconds)

    def _get_timeout(self, link: SiloLink) -> float:
        probe = self._probes[link]
        step_fraction = TAIL_TIMEOUT_STEP_FRACTION if probe.is_tail else TIMEOUT_STEP_FRACTION
        has_spare = self._spare_clocks.get(link.silo_index, -math.inf) > probe.start_time
        stall_seconds = SPARE_STALL_TIMEOUT_SECONDS if has_spare else self._get_stall_timeout()
        return max(
            stall_seconds if probe.is_stalled else 0.0,
            MIN_TAIL_TIMEOUT_SECONDS if probe.is_tail else MIN_TIMEOUT_SECONDS,
            probe.min_timeout_seconds,
            step_fraction * self.step_seconds,
            LATENCY_MARGIN * self._peak_latencies.get((link, probe.is_tail), 0.0),
        )

    def get_probe_seconds(self, link: SiloLink) -> float:
        probe = self._probes.get(link)
        return 0.0 if probe is None else self.clock_seconds - probe.start_time

    def is_pending(self, link: SiloLink, clock_seconds: float) -> bool:
        """Return whether a probe that began by clock_seconds has neither ended nor timed out."""
        probe = self._probes.get(link)
        return probe is not None and probe.start_time <= clock_seconds and not self.is_late(link)

    def has_later_answer(self, link: SiloLink) -> bool:
        """Return whether another replica has ended a probe that began after that of `link`."""
        return self._answered_clock > self._probes[link].start_time

    def is_joining(self, link: SiloLink) -> bool:
        return link in self._probes and self._probes[link].is_joining

    def is_starting(self, link: SiloLink) -> bool:
        """Return whether the replica cannot serve yet, although it is not late."""
        return link in self._starting_links and self._ledger.record_count > 0

    def is_stalled(self, link: SiloLink) -> bool:
        return link in self._probes and self._probes[link].is_stalled

    def is_late(self, link: SiloLink) -> bool:
        return link in self._probes and (
            self.is_joining(link) or self.get_probe_seconds(link) >= self._get_timeout(link)
        )

    def is_behind(self, link: SiloLink) -> bool:
        """A participant that cannot apply a record blocks the next, so its lag never grows."""
        start_seconds = max(self._newest_applied_seconds, self._grace_end_seconds)
        is_overdue = self.clock_seconds - start_seconds >= self._get_stall_timeout()
        if is_overdue and link.applied.index < self._newest_applied_index:
            return True
        return self._ledger.record_count - 1 - link.applied.index > self._max_lag_count
