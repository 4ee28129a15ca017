"""The orchestrator's choice of who serves an attempt, and when to retry without a late silo."""

import asyncio
import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any, NamedTuple, cast

from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.load_balancer import SiloBalancer
from duotrain.coordinator.planning.collector_policy import CollectorPolicy
from duotrain.coordinator.planning.link_faults import StepClock
from duotrain.coordinator.planning.progress_watchdog import MIN_ATTEMPT_TIMEOUT_SECONDS
from duotrain.coordinator.planning.replica_failures import TOLERATED_FAILURE_COUNT, ReplicaFailures
from duotrain.coordinator.silos.failure_detector import (
    HEARTBEAT_TIMEOUT_SECONDS,
    TICK_SECONDS,
    LatenessDetector,
)
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol import messages
from duotrain.protocol.attempts import admit_attempt
from duotrain.protocol.streaming import MAX_OPEN_ATTEMPT_COUNT
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.schedule import ChainHead, Kind

# Times within an attempt, as multiples of the median step time.
EARLY_PROBE_STEPS = 0.75
OVERDUE_STEPS = 1.25
STREAMED_OVERDUE_STEPS = 3.0  # A retry would discard the workers' buffer.
PROBE_INTERVAL_STEPS = 0.25

MAX_EARLY_PROBE_LINK_COUNT = 64
"""Early probes cost two messages per link in nearly every step, to find a pause sooner."""

TAIL_FRACTION = 1 / 8
"""With more links, a step's last participants are probed once they are at most this fraction."""
TAIL_OVERDUE_STEPS = 2.5
"""Only then are all of many links probed, which costs about a third of a step."""

MAX_FIRST_PROBE_SECONDS = MIN_ATTEMPT_TIMEOUT_SECONDS / 3
"""Only a Pong tells the ProgressWatchdog that a silo computes."""

MIN_PROBE_INTERVAL_SECONDS = 0.03
MAX_PROBE_INTERVAL_SECONDS = 0.5
MAX_PROBED_LINKS_PER_SECOND = 500
"""If many silos share a host, more Pings would take the processor time that ends their step."""
MIN_REPORTED_SECONDS = 0.5
MIN_LATE_SECONDS_AFTER_REFUSAL = 3.0
"""For a silo that becomes late after the step's first refusal. Among many silos one is nearly
always paused, so each retry would get another refusal."""

MIN_VALIDATION_TIMEOUT_SECONDS = 0.25
MAX_VALIDATION_TIMEOUT_SECONDS = 2.0
VALIDATION_TIMEOUT_FRACTION = 0.25

SLOWNESS_WINDOW_STEPS = 5
MIN_SLOWNESS = 2.0
MAX_TIMED_ATTEMPT_COUNT = 8
MAX_UNANSWERED_PROPOSAL_COUNT = 8


class Plan(NamedTuple):
    """A row count for every silo, and the connection of each participant."""

    row_counts: list[int]
    links: list[SiloLink]


def _get_replica_key(link: SiloLink) -> tuple[int, int]:
    return link.silo_index, link.hello.replica_index


class StragglerPolicy:
    def __init__(
        self,
        context: ServerContext,
        is_server_down: Callable[[], object],
        is_streamed: bool = False,
        top_up_directory: Path | None = None,
    ) -> None:
        """If the job allows top-ups, the deferred plans are stored in top_up_directory."""
        self.allows_top_ups = top_up_directory is not None
        self._is_streamed = is_streamed
        self.collectors = CollectorPolicy()
        self.silo_loads = SiloBalancer(context.model.job.training.batch_size)
        self._context = context
        self._silos = context.silos
        self._queued_count = MAX_OPEN_ATTEMPT_COUNT * is_streamed
        self._overdue_steps = STREAMED_OVERDUE_STEPS if is_streamed else OVERDUE_STEPS
        self._detector = LatenessDetector(context.ledger, is_server_down, self._queued_count)
        self.failures = ReplicaFailures(lambda: self._detector.clock_seconds, is_server_down)
        self._late_seconds: dict[str, float] = {}
        self._running_links: list[SiloLink] = []
        self.plans = PlanHistory(top_up_directory, get_setup_hash=self._get_setup_hash)
        self._proposals: deque[messages.Attempt] = deque(maxlen=MAX_UNANSWERED_PROPOSAL_COUNT)
        self._has_lost_silo = False
        self._confirmation_seconds = -math.inf
        self.is_confirming = False
        """Whether the last `find_plan` awaited an answer or a timeout, which notifies nobody."""
        self._last_done_time = math.inf
        self._retried_index = -1
        self._refused_index: int | None = None
        self._refusal_seconds = 0.0
        self._retry_counts: Counter[str] = Counter()  # By silo, for that parent index only.
        self._late_abort_counts: Counter[tuple[int, int]] = Counter()
        """Since each replica last served a step. One on a slow link also reconnects meanwhile."""
        self._done_times: dict[bytes, dict[SiloLink, float]] = {}
        self._done_ratios: defaultdict[SiloLink, deque[float]] = defaultdict(
            lambda: deque([0.0] * SLOWNESS_WINDOW_STEPS, maxlen=SLOWNESS_WINDOW_STEPS)
        )

    @property
    def awaited_seconds(self) -> dict[str, float]:
        """The late or failing silos that block training, and for how long they have done so."""
        return self._late_seconds | self.failures.get_failing_seconds(self._running_links)

    @property
    def clock(self) -> StepClock:
        return self._detector

    def probe_every_replica(self) -> None:
        links = self._silos.iterate_links()
        self._detector.probe_links(link for link in links if link.is_subscribed)

    def get_step_seconds(self) -> float:
        return self._detector.step_seconds

    def get_late_names(self) -> list[str]:
        return list(self._late_seconds)

    def has_unready_link(self, plan: Plan) -> bool:
        detector = self._detector
        return any(detector.is_late(link) or detector.is_starting(link) for link in plan.links)

    async def run(self) -> None:
        await self._detector.run(self.failures.discard_recent_failures)

    def record_step(
        self,
        attempt_id: bytes,
        seconds: float,
        sum_age_seconds: float = math.inf,
        open_seconds: float = 0.0,
    ) -> None:
        """A step that runs ahead of its parent's commit starts when the parent's silos are done and
        their sum is complete, because a Done can overtake the silo's term.

        sum_age_seconds is the time since this step's sum was complete. A streamed step starts at
        its announcement, open_seconds ago.
        """
        self._detector.record_step(seconds)
        self.collectors.record_step()
        done_times = self._done_times.pop(attempt_id, {})
        self.silo_loads.record_step({link.silo_index: t for link, t in done_times.items()}, seconds)
        now = asyncio.get_running_loop().time()
        start_time = now - seconds
        if self._is_streamed:
            start_time = now - open_seconds
        elif self._context.model.has_final_plans:
            start_time = min(start_time, self._last_done_time)
        last_done_time = max(done_times.values(), default=math.inf)
        self._last_done_time = max(last_done_time, now - sum_age_seconds)
        median_seconds = statistics.median_low(done_times.values() or [0.0]) - start_time
        for link, done_time in done_times.items():
            self._late_abort_counts.pop(_get_replica_key(link), None)
            replicas = self._silos.links[link.silo_index]
            # A replaced replica still serves the open attempts, which must not reinstate it.
            if median_seconds > 0 and len(replicas) > 1 and link is self._choose_replica(replicas):
                self._done_ratios[link].append((done_time - start_time) / median_seconds)

    def record_proposal(self, proposal: messages.Attempt) -> None:
        self._proposals.append(proposal)

    def admit_accepted_plan(self, proposal_id: bytes) -> bool:
        """Count the plan as the helper does, also if its attempt has been dropped meanwhile.

        Return False if its attempt must not run. The open attempt's proposal is always the newest.
        """
        layout, head = self._silos.layout, self._context.ledger.head
        proposals = (proposal for proposal in self._proposals if proposal.id == proposal_id)
        return any(admit_attempt(self.plans, layout, proposal, head) for proposal in proposals)

    def record_refusal(self, position: ChainHead) -> None:
        """The helper or a silo knows of plans for the next step that this server does not."""
        if self._refused_index != position.record_index:
            self._refused_index = position.record_index
            self._refusal_seconds = self._detector.clock_seconds

    def handle_message(self, link: SiloLink, message: Any) -> None:
        if isinstance(message, messages.Done):
            self.silo_loads.record_rate(link.silo_index, message.upload_mbit)
            if message.has_small_window:
                self.collectors.record_small_window(link.silo_index)
            done_times = self._done_times.setdefault(message.attempt_id, {})
            done_times[link] = asyncio.get_running_loop().time()
            if len(self._done_times) > MAX_TIMED_ATTEMPT_COUNT + self._queued_count:
                del self._done_times[next(iter(self._done_times))]
        elif isinstance(message, messages.Applied):
            self._detector.record_applied(message.index)
        elif isinstance(message, messages.Subscribe):
            self._detector.record_applied(link.applied.index)
            self._detector.add_link(link)
            # If the replica has restarted, a Ping makes its half-open connection fail at once.
            self._detector.probe_links(
                other
                for other in self._silos.links[link.silo_index]
                if other is not link
                and other.is_subscribed
                and other.hello.replica_index == link.hello.replica_index
            )
        elif isinstance(message, messages.Pong):
            self._handle_pong(link, message)

    def _handle_pong(self, link: SiloLink, pong: messages.Pong) -> None:
        """A bank that is late whenever it serves is slow, so further deferrals gain nothing."""
        was_joining = self._detector.is_joining(link)
        if not (seconds := self._detector.handle_pong(link, pong)):
            return
        self._context.monitor.record_event(
            "caught_up",
            party=link.name,
            replica=link.hello.replica_index,
            seconds=round(seconds, 3),
        )
        if (
            self._late_abort_counts[_get_replica_key(link)] > TOLERATED_FAILURE_COUNT
            and not was_joining
            and seconds < HEARTBEAT_TIMEOUT_SECONDS
            and link is self._choose_replica(self._silos.links[link.silo_index])
        ):
            self._detector.record_latency(link, seconds)

    def remove_link(self, link: SiloLink) -> None:
        self._has_lost_silo |= link.is_subscribed and not self._detector.is_late(link)
        self._detector.remove_link(link)
        self._done_ratios.pop(link, None)
        self.failures.remove_links([link])

    def find_plan(self, kind: Kind, position: ChainHead) -> Plan | None:
        """Return the plan to propose, or None while a silo that it needs has no connection."""
        plan = self._choose_plan(kind, position)
        is_step = plan is not None and kind == "step"
        self.is_confirming = is_step and not self._confirm_participants(position, cast(Plan, plan))
        return None if self.is_confirming else plan

    def _confirm_participants(self, position: ChainHead, plan: Plan) -> bool:
        """Return whether a deferred plan's silos have answered since the last disconnection.

        A step has few deferred plans, and the connections of one failure close at different times.
        """
        layout, detector = self._silos.layout, self._detector
        if layout.job.training.straggler_policy != "defer" or (
            plan.row_counts == layout.get_base_counts(position.step + 1, position.debts)
        ):
            return True
        if self._has_lost_silo:
            self._has_lost_silo, self._confirmation_seconds = False, detector.clock_seconds
            detector.probe_links(plan.links)
        return not any(detector.is_pending(link, self._confirmation_seconds) for link in plan.links)

    def _choose_plan(self, kind: Kind, position: ChainHead) -> Plan | None:
        row_counts, links = self._choose_links(kind, position)
        connected = [link for link in links.values() if link is not None]
        return Plan(row_counts, connected) if len(connected) == len(links) else None

    def get_absent_names(self, kind: Kind, position: ChainHead) -> list[str]:
        _, links = self._choose_links(kind, position)
        return [self._silos.names[index] for index, link in links.items() if link is None]

    async def wait_for_retry_reason(
        self, kind: Kind, position: ChainHead, plan: Plan, unfinished_links: Collection[SiloLink]
    ) -> str:
        """Watch an attempt from its start. Return the reason for a retry, once one would help.

        A participant that has reported Done is watched too: its last upload, or the material that
        one of its child processes deals, may not have left its process. Each retry of a record for
        the same silo doubles the time before the next, so work that blocks every replica completes.
        """
        detector, step_seconds = self._detector, self._detector.step_seconds
        start_clock = detector.clock_seconds
        if self._retried_index != position.record_index:
            self._retried_index, self._retry_counts = position.record_index, Counter()
        self._running_links = plan.links
        next_probe_seconds = self._get_first_probe_seconds(plan)
        max_tail_count, next_tail_seconds = self._get_max_tail_count(kind, plan), 0.0
        try:
            while True:
                elapsed_seconds = detector.clock_seconds - start_clock
                is_tail = 0 < len(unfinished_links) <= max_tail_count
                is_tail &= elapsed_seconds < TAIL_OVERDUE_STEPS * step_seconds
                if is_tail and elapsed_seconds >= next_tail_seconds:
                    detector.probe_links(unfinished_links, is_tail=True)
                    next_tail_seconds = elapsed_seconds + MIN_PROBE_INTERVAL_SECONDS
                if not is_tail and elapsed_seconds >= next_probe_seconds:
                    self._probe_replicas(kind, plan)
                    interval = PROBE_INTERVAL_STEPS * max(step_seconds, elapsed_seconds / 2)
                    interval = max(MIN_PROBE_INTERVAL_SECONDS, interval)
                    next_probe_seconds = elapsed_seconds + max(
                        min(MAX_PROBE_INTERVAL_SECONDS, interval),
                        len(plan.links) / MAX_PROBED_LINKS_PER_SECOND,
                    )
                is_overdue = elapsed_seconds >= self._overdue_steps * step_seconds
                candidates = plan.links if is_overdue and not is_tail else unfinished_links
                late_links = [link for link in candidates if detector.is_late(link)]
                self._report_links(late_links, elapsed_seconds)
                late_names = sorted(link.name for link in late_links)
                retry_count = max((self._retry_counts[name] for name in late_names), default=0)
                may_retry = elapsed_seconds >= (2**retry_count - 1) * step_seconds
                if is_tail:  # One top-up then covers every pause of the step.
                    may_retry &= len(late_links) == len(unfinished_links)
                may_retry = may_retry and bool(late_links) and self._has_remedy(kind, position)
                if may_retry and (is_tail or self._confirm_lateness(kind, position, late_links)):
                    self._retry_counts.update(late_names)
                    self._late_abort_counts.update(map(_get_replica_key, late_links))
                    if not is_tail:  # One cause often stops further replicas.
                        self._probe_replicas(kind, plan)
                    return f"late: {', '.join(late_names)}"
                await asyncio.sleep(max(TICK_SECONDS, step_seconds / 50))
        finally:
            self._late_seconds = {}

    def _confirm_lateness(self, kind: Kind, position: ChainHead, links: list[SiloLink]) -> bool:
        """A deferral needs an answer to a later Ping, which an isolated orchestrator lacks.

        A step's tail omits this, because it would add a round trip to nearly every top-up.
        """
        can_defer = kind == "step" and self._silos.layout.job.training.straggler_policy == "defer"
        if not can_defer or any(map(self._detector.has_later_answer, links)):
            return True
        retry = cast("Plan", self._choose_plan(kind, position))
        self._detector.probe_links(retry.links[:MAX_EARLY_PROBE_LINK_COUNT])
        return False

    def _get_max_tail_count(self, kind: Kind, plan: Plan) -> int:
        has_many_links = len(plan.links) > MAX_EARLY_PROBE_LINK_COUNT
        if kind != "step" or not self.allows_top_ups or not has_many_links:
            return 0
        return min(MAX_EARLY_PROBE_LINK_COUNT, int(TAIL_FRACTION * len(plan.links)))

    def _get_first_probe_seconds(self, plan: Plan) -> float:
        """A Ping also reveals a half-open connection, so an early one has an absolute limit."""
        step_seconds = self._detector.step_seconds
        link_count = sum(len(self._silos.links[link.silo_index]) for link in plan.links)
        can_defer = self._silos.layout.job.training.straggler_policy == "defer"
        can_retry = can_defer or link_count > len(plan.links)
        if can_retry and link_count <= MAX_EARLY_PROBE_LINK_COUNT:
            return min(EARLY_PROBE_STEPS * step_seconds, MAX_PROBE_INTERVAL_SECONDS)
        has_many_links = len(plan.links) > MAX_EARLY_PROBE_LINK_COUNT
        may_wait = has_many_links and (self.allows_top_ups or not can_retry)
        step_count = TAIL_OVERDUE_STEPS if may_wait else OVERDUE_STEPS
        return min(step_count * step_seconds, MAX_FIRST_PROBE_SECONDS)

    def _probe_replicas(self, kind: Kind, plan: Plan) -> None:
        """Standby replicas are probed too, so that a retry does not go to another paused one."""
        replicas = (link for active in plan.links for link in self._silos.links[active.silo_index])
        self._detector.probe_links(
            (link for link in replicas if link.is_subscribed),
            self._get_validation_timeout(plan) if kind == "validation" else 0.0,
        )

    def _get_validation_timeout(self, plan: Plan) -> float:
        """A long pass saturates a silo's cores and uplink, and its retry discards all its work."""
        batch_count = sum(plan.row_counts) / self._silos.layout.job.training.batch_size
        seconds = self._detector.step_seconds * max(1, VALIDATION_TIMEOUT_FRACTION * batch_count)
        return min(MAX_VALIDATION_TIMEOUT_SECONDS, max(MIN_VALIDATION_TIMEOUT_SECONDS, seconds))

    def _report_links(self, late_links: list[SiloLink], elapsed_seconds: float) -> None:
        detector = self._detector
        self._late_seconds = {
            link.name: min(seconds, elapsed_seconds)
            for link in late_links
            if (seconds := detector.get_probe_seconds(link)) >= MIN_REPORTED_SECONDS
            or detector.is_joining(link)
        }

    def _has_remedy(self, kind: Kind, position: ChainHead) -> bool:
        """Return whether a retry would need no late replica, and none that is about to be late.

        One partition stalls several replicas, and one retry then leaves out all of them.
        """
        retry, detector = self._choose_plan(kind, position), self._detector
        return retry is not None and not any(
            detector.is_late(link) or detector.is_stalled(link) or detector.is_starting(link)
            for link in retry.links
        )

    def _choose_links(
        self, kind: Kind, position: ChainHead
    ) -> tuple[list[int], dict[int, SiloLink | None]]:
        silos = self._silos
        best_links = [self._choose_replica(links) for links in silos.links]
        detector, min_seconds = self._detector, 0.0
        if kind == "step" and position.record_index == self._refused_index:
            elapsed_seconds = detector.clock_seconds - self._refusal_seconds
            min_seconds = min(elapsed_seconds, MIN_LATE_SECONDS_AFTER_REFUSAL)
        late_silos = {
            index
            for index, link in enumerate(best_links)
            if link is None
            or (detector.is_late(link) and detector.get_probe_seconds(link) >= min_seconds)
            or self.failures.is_in_backoff(link)
        }
        if kind == "step":
            row_counts = self._plan_step(position, late_silos)
        elif kind == "validation":
            row_counts = silos.validation_counts
        elif kind == "setup":
            row_counts = silos.layout.table_sizes
        else:
            row_counts = []
        participants = [index for index, count in enumerate(row_counts) if count]
        if kind in ("checkpoint", "export"):  # One silo shares its state, or deals for the update.
            sizes = silos.layout.table_sizes
            if kind == "export" and self._is_streamed:
                # A small silo's steps may never fill its uplink, so a slow one can be unknown.
                sizes = [-size for size in sizes]
            ranks = (
                (not best_links[i], i in late_silos, self.silo_loads.get_rate_deficit(i), size, i)
                for i, size in enumerate(sizes)
            )
            participants = [min(ranks)[-1]]
        return row_counts, {index: best_links[index] for index in participants}

    def _get_setup_hash(self) -> bytes:
        return self._context.ledger.get_record_hash(0)

    def _plan_step(self, position: ChainHead, late_silos: set[int]) -> list[int]:
        """The helper may have named the final plan, so the privacy bounds apply to it too."""
        key = self._silos.layout, position.step + 1, position.debts
        final_counts = self._context.final_plan.find_counts(*key)
        if final_counts is not None and self.plans.is_admissible(*key, final_counts):
            return final_counts
        return self.plans.choose_plan(*key, late_silos)

    def _choose_replica(self, links: list[SiloLink]) -> SiloLink | None:
        """Among equal replicas, prefer the lowest replica index and then the newest connection."""
        subscribed = [link for link in reversed(links) if link.is_subscribed]
        if len(subscribed) == 1:
            return subscribed[0]
        return min(subscribed, key=self._rank_replica, default=None)

    def _rank_replica(self, link: SiloLink) -> tuple[bool, bool, int, int, float, int]:
        """slowness is the replica's time to Done over the median participant's, in each of the
        last steps that it served. A change of replica between steps needs no abort.

        Without server layers, two steps share a round trip, so a slow link delays every second one.
        """
        ratios = self._done_ratios[link]
        slowness = (
            min(ratios) if self._context.model.has_server_layers else statistics.median(ratios)
        )
        return (
            self._detector.is_late(link),
            self._detector.is_behind(link),
            self.failures.get_excess_count(link),
            max(0, self._late_abort_counts[_get_replica_key(link)] - TOLERATED_FAILURE_COUNT),
            slowness if slowness >= MIN_SLOWNESS else 0.0,
            link.hello.replica_index,
        )
