"""The orchestrator's view of the links among the servers' processes.

A link is faulty while either end reports it as closed or silent. It is down once it is closed, or
has been silent for its timeout. journal/membership.md has the measurements behind the constants.
"""

import itertools
import math
import statistics
from collections.abc import Collection, Sequence
from typing import Protocol

from duotrain.net.liveness import SERVER_PING_LIMITS
from duotrain.protocol.messages import LinkReport
from duotrain.protocol.nodes import COORDINATORS, Link, NodeId

RECOVERY_BUDGET_SECONDS = 0.9
RETRY_STEP_COUNT = 2.5
"""A timeout and the retry share the budget. Short steps leave a loaded machine more of it."""
TIMEOUT_STEP_COUNT = 1.5
"""A job with long steps also blocks its workers' event loops for longer."""
MAX_TIMEOUT_DOUBLING_COUNT = 4
SILENCE_MARGIN = 1.5
SILENCE_DECAY_PER_STEP = 0.99


class StepClock(Protocol):
    clock_seconds: float
    """A time that omits the orchestrator's own pauses."""
    step_seconds: float


class LinkFaults:
    """Until the session's first commit, commit_times limit the clock's initial step time."""

    def __init__(self, clock: StepClock, commit_times: Sequence[float] = ()) -> None:
        gaps = [end - start for start, end in itertools.pairwise(commit_times)]
        self._max_step_seconds = max(0.0, statistics.median_high(gaps or [math.inf]))
        self.closed_links: set[Link] = set()
        self._clock = clock
        self._silence_start_times: dict[Link, float] = {}
        self._peak_silence_seconds: dict[NodeId, float] = {}
        self._timeout_count = 0

    def record_report(self, report: LinkReport) -> None:
        """Replace the node's previous report. That of a disconnected worker no longer applies."""
        node, now = report.node, self._clock.clock_seconds
        observers = {node, *(report.closed if node in COORDINATORS else ())}
        self.closed_links = {link for link in self.closed_links if link[0] not in observers}
        self.closed_links.update((node, other) for other in report.closed)
        for link, start_time in list(self._silence_start_times.items()):
            if link[0] == node and link[1] not in (*report.silent, *report.closed):
                self._record_silence(link[1], now - start_time)
            if link[0] in observers and (link[0] != node or link[1] not in report.silent):
                del self._silence_start_times[link]
        for other in report.silent:
            start_time = now - SERVER_PING_LIMITS.timeout_seconds
            self._silence_start_times.setdefault((node, other), start_time)

    def record_timeout(self) -> None:
        """Double every timeout until the next commit, so work that blocks any worker completes."""
        self._timeout_count = min(self._timeout_count + 1, MAX_TIMEOUT_DOUBLING_COUNT)

    def record_commit(self) -> None:
        self._timeout_count, self._max_step_seconds = 0, math.inf
        for node in self._peak_silence_seconds:
            self._peak_silence_seconds[node] *= SILENCE_DECAY_PER_STEP

    def list_faulty_links(self, nodes: Collection[NodeId]) -> list[Link]:
        """Return those between two of nodes. The coordinators' links come first."""
        links = *self.closed_links, *self._silence_start_times
        return sorted(link for link in links if link[0] in nodes and link[1] in nodes)

    def is_down(self, link: Link) -> bool:
        if link in self.closed_links:
            return True
        seconds = self._clock.clock_seconds - self._silence_start_times[link]
        return seconds >= self._get_timeout(link[1])

    def _record_silence(self, node: NodeId, seconds: float) -> None:
        """A retry gains little over an answer that is this quick, so the timeout must exceed it."""
        if seconds < 2 * self._get_timeout(node):
            peak_seconds = self._peak_silence_seconds.get(node, 0.0)
            self._peak_silence_seconds[node] = max(peak_seconds, seconds)

    def _get_timeout(self, node: NodeId) -> float:
        step_seconds = min(self._clock.step_seconds, self._max_step_seconds)
        seconds = max(
            RECOVERY_BUDGET_SECONDS - RETRY_STEP_COUNT * step_seconds,
            TIMEOUT_STEP_COUNT * step_seconds,
        )
        peak_seconds = self._peak_silence_seconds.get(node, 0.0)
        return max(seconds * 2.0**self._timeout_count, SILENCE_MARGIN * peak_seconds)
