"""Moves work away from a server's slow machines, and dealing away from slow silos.

journal/placement.md has the measurements behind the constants.
"""

import statistics
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from duotrain.net.uplink.access_link import BYTES_PER_MBIT
from duotrain.training.placement.topology import MAX_WORKER_WEIGHT, choose_dealers

SMOOTHING = 0.3
TOLERANCE_SECONDS = 0.003
"""A machine loses work while its round trips exceed the fastest machine's by more than this."""
WEIGHT_STEP = 0.2
MAX_DECREASE_STEPS = 2
HYSTERESIS = 0.75

LATENESS_SMOOTHING = 0.2
MIN_LATENESS = 0.15
"""A silo that finishes this fraction of a step after the early silos counts as having more rows."""
MAX_EARLY_COUNT = 3
"""The early silos are the first quarter, but at most this many, because most links may be slow."""
MAX_IDLE_LATENESS = 0.08

ROW_COST_BYTES = 5392
"""The upload for one row of the benchmark job, which is the unit of a task's cost."""
FAST_LINK_MBIT = 1000
"""The rate of a link without a known limit."""
SLOW_LINK_MBIT = 200
RATE_REPORT_COUNT = 12
"""A silo's rate is the lowest of this many reports, because a task at a slow silo costs a step."""
UNMEASURED_STEP_COUNT = 3
"""Until this many steps have committed, a silo without a report may still have a slow link."""


class WorkerBalancer:
    """Sets the weights of one server's workers so that its machines' round trips become equal.

    A round trip to the other server includes the queues of the machine's link and of the worker's
    event loop, so it grows with load whichever of the two is scarce.
    """

    def __init__(self, hosts: Sequence[str]) -> None:
        self.absent_indexes: set[int] = set()
        """The workers from which no sample is expected."""
        self._hosts = hosts
        self._samples: defaultdict[str, list[float]] = defaultdict(list)
        self._round_trips: dict[str, float] = {}
        self._levels = dict.fromkeys(hosts, float(MAX_WORKER_WEIGHT))
        self._weights = dict.fromkeys(hosts, MAX_WORKER_WEIGHT)
        self._queued_weights: deque[dict[str, int]] = deque()

    def get_weights(self) -> list[int]:
        return [self._weights[host] for host in self._hosts]

    def add_sample(self, worker_index: int, round_trip_seconds: float) -> None:
        self._samples[self._hosts[worker_index]].append(round_trip_seconds)

    def update_weights(self, queued_count: int = 0) -> None:
        """Call once per step. Nothing changes until every live machine has a new sample.

        The samples show a change only after queued_count attempts. Until then, a weight stays
        between half of the sampled one and one more than it.
        """
        self._queued_weights.append(dict(self._weights))
        while len(self._queued_weights) > queued_count + 1:
            self._queued_weights.popleft()
        hosts = {host for i, host in enumerate(self._hosts) if i not in self.absent_indexes}
        if not hosts or not hosts <= self._samples.keys():
            return
        for host, samples in self._samples.items():
            mean = statistics.fmean(samples)
            previous = self._round_trips.get(host, mean)
            self._round_trips[host] = previous + SMOOTHING * (mean - previous)
        self._samples.clear()
        self._round_trips = {host: self._round_trips[host] for host in sorted(hosts)}
        fastest_seconds = min(self._round_trips.values())
        for host, seconds in self._round_trips.items():
            step_count = max(
                -MAX_DECREASE_STEPS, 1 - (seconds - fastest_seconds) / TOLERANCE_SECONDS
            )
            self._levels[host] = max(0.0, self._levels[host] + WEIGHT_STEP * step_count)
        # Only ratios matter, so the highest level is always the maximum.
        shift = max(0.0, MAX_WORKER_WEIGHT - max(map(self._levels.__getitem__, hosts)))
        for host, level in self._levels.items():
            level += shift
            if queued_count:
                sampled_weight = self._queued_weights[0][host]
                level = min(max(level, sampled_weight // 2), sampled_weight + 1)
            self._levels[host] = level = min(float(MAX_WORKER_WEIGHT), level)
            if abs(level - self._weights[host]) >= HYSTERESIS:
                self._weights[host] = round(level)


class SiloBalancer:
    """Knows how late each silo finishes, and the rate of its uplink."""

    def __init__(self, batch_size: int) -> None:
        self._term_mbit = 0.0
        self._unmeasured_step_count = 0
        self._batch_size = batch_size
        self._lateness: dict[int, float] = {}
        self._rate_reports: dict[int, deque[int]] = {}

    def configure_links(self, term_bytes: int, is_remote: bool) -> None:
        """A silo reports Done when it has queued its last term_bytes."""
        self._term_mbit = term_bytes / BYTES_PER_MBIT
        self._unmeasured_step_count = is_remote * UNMEASURED_STEP_COUNT

    def record_rate(self, silo_index: int, upload_mbit: int) -> None:
        """upload_mbit is that of a Done."""
        if upload_mbit or silo_index in self._rate_reports:
            reports = self._rate_reports.setdefault(silo_index, deque(maxlen=RATE_REPORT_COUNT))
            reports.append(min(upload_mbit or FAST_LINK_MBIT, FAST_LINK_MBIT))

    def get_rate_deficit(self, silo_index: int) -> int:
        """Return the Mbit/s by which the silo's uplink is below SLOW_LINK_MBIT, or 0."""
        return max(0, SLOW_LINK_MBIT - self._get_rate(silo_index))

    def is_limited_by_link(self, silo_index: int) -> bool:
        """If a server's link is full, every silo measures a low rate, but few finish late."""
        is_late = self._lateness.get(silo_index, 0.0) >= MAX_IDLE_LATENESS
        return is_late and self.get_rate_deficit(silo_index) > 0

    def record_step(self, done_times: Mapping[int, float], step_seconds: float) -> None:
        """done_times maps each participant to the time of its Done."""
        self._unmeasured_step_count = max(0, self._unmeasured_step_count - 1)
        end_times = {i: t + self._term_mbit / self._get_rate(i) for i, t in done_times.items()}
        early_time = sorted(end_times.values() or [0.0])[min(len(end_times) // 4, MAX_EARLY_COUNT)]
        for silo_index, end_time in end_times.items():
            lateness = min(1.0, (end_time - early_time) / max(step_seconds, 1e-3))
            previous = self._lateness.get(silo_index, 0.0)
            self._lateness[silo_index] = previous + LATENESS_SMOOTHING * (lateness - previous)

    def choose_dealers(
        self, row_counts: Mapping[int, int], term_bytes: float, task_costs: Sequence[float]
    ) -> list[int]:
        """Each participant uploads term_bytes besides its rows. task_costs are in rows."""
        loads = {
            index: count
            + term_bytes / ROW_COST_BYTES
            + self._batch_size * max(0.0, self._lateness.get(index, 0.0) - MIN_LATENESS)
            for index, count in row_counts.items()
        }
        unit_times = {index: 1 / self._get_rate(index) for index in loads}
        if self._unmeasured_step_count:  # Small banks tend to have the slow links.
            mean_count = statistics.fmean(row_counts.values())
            for index in loads.keys() - self._rate_reports.keys():
                unit_times[index] *= max(1.0, mean_count / max(1, row_counts[index])) ** 2
        return choose_dealers(loads, task_costs, unit_times)

    def _get_rate(self, silo_index: int) -> int:
        reports = self._rate_reports.get(silo_index)
        return min(reports) if reports else FAST_LINK_MBIT
