"""Finds the replicas that answer every Ping but fail one attempt after another."""

import dataclasses
from collections.abc import Callable, Collection, Iterable

from duotrain.coordinator.silos.record_stream import SiloLink

TOLERATED_FAILURE_COUNT = 2
MIN_BACKOFF_SECONDS = 2.0
MAX_BACKOFF_DOUBLING_COUNT = 5
OUTAGE_DETECTION_SECONDS = 1.0
"""The most by which a silo's report of a lost worker precedes that of the worker's server."""


@dataclasses.dataclass
class _Failures:
    first_time: float
    last_time: float = 0.0
    count: int = 0


class ReplicaFailures:
    """Counts the aborts that each replica has caused since it last served a committed record."""

    def __init__(self, get_time: Callable[[], float], is_server_down: Callable[[], object]) -> None:
        self._get_time = get_time
        self._is_server_down = is_server_down
        self._failures: dict[SiloLink, _Failures] = {}

    def record_failure(self, link: SiloLink) -> None:
        """A silo also reports the loss of a worker, which is not its own failure."""
        if not self._is_server_down():
            failures = self._failures.setdefault(link, _Failures(self._get_time()))
            failures.last_time = self._get_time()
            failures.count += 1

    def discard_recent_failures(self) -> None:
        """Call while a server process is down, because a silo may have detected that first."""
        start_time = self._get_time() - OUTAGE_DETECTION_SECONDS
        self.remove_links(
            [link for link, failures in self._failures.items() if failures.last_time >= start_time]
        )

    def remove_links(self, links: Iterable[SiloLink]) -> None:
        for link in links:
            self._failures.pop(link, None)

    def get_excess_count(self, link: SiloLink) -> int:
        failures = self._failures.get(link)
        return 0 if failures is None else max(0, failures.count - TOLERATED_FAILURE_COUNT)

    def is_in_backoff(self, link: SiloLink) -> bool:
        """Only another attempt shows whether a deferred silo has recovered."""
        if not (excess_count := self.get_excess_count(link)):
            return False
        seconds = MIN_BACKOFF_SECONDS * 2.0 ** min(excess_count - 1, MAX_BACKOFF_DOUBLING_COUNT)
        return self._get_time() < self._failures[link].last_time + seconds

    def get_failing_seconds(self, links: Collection[SiloLink]) -> dict[str, float]:
        """Return the time since the first failure, by the name of each failing one of links."""
        return {
            link.name: self._get_time() - failures.first_time
            for link, failures in self._failures.items()
            if self.get_excess_count(link) and link in links
        }
