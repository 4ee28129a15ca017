"""The orchestrator's choice of the workers that attempts use.

Nodes only report which of their links are closed or silent. The members must have no link among
them that is down, so each such link costs one of its ends. A lost worker is the case in which the
other end is its coordinator. An attempt carries the choice as its worker_weights, which every party
checks. journal/membership.md has the alternatives and the measurements.
"""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence, Set
from dataclasses import dataclass

import msgspec

from duotrain.config.consortium import Consortium
from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.planning.link_faults import LinkFaults, StepClock
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.nodes import COORDINATORS, Link, NodeId, get_node_name, list_workers
from duotrain.training.placement.topology import MAX_WORKER_WEIGHT, is_balanced

TICK_SECONDS = 0.025
RETURN_GRACE_SECONDS = 0.5
"""Once a pair of workers is available after a time without one, the others get this long."""
NEW_RUN_GRACE_SECONDS = 15.0
"""The same before the setup, when the operators are still starting their processes."""
CHANGE_GRACE_SECONDS = 0.1
"""After a worker's removal, the silos' reports of that loss are still arriving."""
PROBE_INTERVAL_SECONDS = 0.25
OVERDUE_STEP_COUNT = 1.5
LOGGED_COMMIT_COUNT = 16
"""After a takeover, no worker's first step is slow, so these commits give the step time."""

MIN_JOIN_DELAY_SECONDS = 1.0
JOIN_DELAY_GROWTH = 3
MAX_JOIN_DELAY_SECONDS = 60.0
"""Also the time as a member after which a worker's removals are forgotten."""

MIN_SILO_LINK_TIMEOUT_SECONDS = 4.0
SILO_LINK_TIMEOUT_STEP_COUNT = 6
"""Longer than a stalled replica needs to become late, so a replica or `defer` takes over first."""


@dataclass
class _WorkerHistory:
    removal_count: int = 0
    join_time: float = 0.0
    fault_time: float = 0.0

    def get_join_delay(self) -> float:
        factor = float(JOIN_DELAY_GROWTH) ** min(max(0, self.removal_count - 1), 8)
        return min(MAX_JOIN_DELAY_SECONDS, MIN_JOIN_DELAY_SECONDS * factor)


def choose_workers(
    workers: Sequence[NodeId], faulty_links: Collection[Link], members: Collection[NodeId]
) -> set[NodeId]:
    """Return a pair without a faulty link and each member that adds none, or else no worker.

    Removing the worker with the most faulty links first can leave no pair although one exists. Of
    a link's two ends, the one that reports it is the more likely to be working.
    """
    end_counts = Counter(itertools.chain(*faulty_links))
    report_counts = Counter(other for _, other in faulty_links)
    edges = set(map(frozenset, faulty_links))

    def can_add(worker: NodeId, others: Iterable[NodeId]) -> bool:
        return not any(frozenset((worker, other)) in edges for other in (*COORDINATORS, *others))

    ranked = sorted(workers, key=lambda w: (w not in members, end_counts[w], report_counts[w]))
    sides = ([w for w in ranked if w.server_index == j and can_add(w, ())] for j in range(2))
    pairs = (pair for pair in itertools.product(*sides) if can_add(pair[0], pair[1:]))
    chosen = set(next(pairs, ()))
    for worker in ranked if chosen else ():
        if worker in members and can_add(worker, chosen):
            chosen.add(worker)
    return chosen


class Membership:
    """Only `_set_members` changes `members`, and each change increments `version`.

    on_loss gets a reason whenever the open attempts and the workers' cached state are lost.
    """

    def __init__(
        self,
        context: ServerContext,
        consortium: Consortium,
        clock: StepClock,
        is_helper_silent: Callable[[], bool],
    ) -> None:
        self._workers = list_workers(len(consortium.helper.workers))
        self.members = frozenset(self._workers)
        self.version = 0
        self.on_loss: Callable[[str], None] = lambda reason: None
        self._context = context
        self._consortium = consortium
        self._clock = clock
        self._is_helper_silent = is_helper_silent
        self._has_warm_workers = is_warm = context.workers.follows_takeover
        commit_times = context.ledger.list_commit_times(LOGGED_COMMIT_COUNT) if is_warm else ()
        self._faults = LinkFaults(clock, commit_times)
        self._unreported_coordinators = set(COORDINATORS)
        self._histories = {worker: _WorkerHistory() for worker in self._workers}
        self._silo_fault_times: dict[SiloLink, dict[NodeId, float]] = {}
        self._grace_end_time = math.inf
        self._commit_time = 0.0
        self._removal_time = -math.inf

    @property
    def can_plan(self) -> bool:
        """Whether the members have all their connections. A silent member may still answer."""
        closed_links = self._faults.closed_links.intersection(self._list_member_faults())
        return not (self._unreported_coordinators or closed_links)

    @property
    def has_outage(self) -> bool:
        """Whether a server's fault may explain a silo's lack of a connection."""
        is_changing = self._clock.clock_seconds < self._removal_time + CHANGE_GRACE_SECONDS
        return is_changing or bool(self._unreported_coordinators or self._list_member_faults())

    def get_down_names(self) -> list[str]:
        """Return the workers that their coordinators lack, if a member is among them."""
        links = self._faults.list_faulty_links({*COORDINATORS, *self._workers})
        nodes = [other for node, other in links if node in COORDINATORS]
        if self._is_helper_silent():
            nodes = [node for node in nodes if not node.server_index]
        return [] if self.members.isdisjoint(nodes) else self._get_names(nodes)

    def get_unlinked_names(self) -> list[str]:
        """Return the members that lack a connection to another member, at either end."""
        links = self._faults.closed_links.intersection(self._list_member_faults())
        return self._get_names(self.members.intersection(itertools.chain(*links)))

    def choose_weights(self, requested: Sequence[Sequence[int]] = ()) -> list[list[int]]:
        """Return each server's requested weights for its members, or equal ones if all are 0."""
        if not is_balanced(self._consortium):
            if len(self.members) == len(self._workers):
                return []
            requested = ()
        table = []
        for server_index in range(2):
            flags = [w in self.members for w in self._workers if w.server_index == server_index]
            own_weights = requested[server_index] if requested else []
            weights = [weight * flag for weight, flag in zip(own_weights, flags, strict=False)]
            table.append(weights if any(weights) else [MAX_WORKER_WEIGHT * flag for flag in flags])
        return table

    def handle_report(self, report: messages.LinkReport, server_index: int) -> None:
        """server_index is that of the sender, which speaks only for its own processes."""
        nodes = {report.node, *report.closed, *report.silent} - {COORDINATORS[server_index]}
        if report.node.server_index != server_index or not nodes.issubset(self._workers):
            raise ProtocolViolation("a server reported a link that is not one of its own")
        could_plan = self.can_plan
        self._unreported_coordinators.discard(report.node)
        self._faults.record_report(report)
        if could_plan and not self.can_plan:
            link = min(self._faults.closed_links.intersection(self._list_member_faults()))
            self.on_loss(self._describe_fault(link))
        self._remove_members()
        self._context.changes.notify()

    def filter_pong(self, link: SiloLink, pong: messages.Pong, is_serving: bool) -> messages.Pong:
        """Record the replica's faulty links. Return pong with only those to members applied."""
        now, start_times = self._clock.clock_seconds, self._silo_fault_times.pop(link, {})
        if nodes := set(self._workers).intersection((*pong.closed, *pong.silent)):
            self._silo_fault_times[link] = {node: start_times.get(node, now) for node in nodes}
            if is_serving and not pong.is_stalled:
                self._remove_unreachable_members(link)
        return msgspec.structs.replace(
            pong,
            is_ready=pong.is_ready and self.members.isdisjoint(pong.closed),
            is_stalled=pong.is_stalled or not self.members.isdisjoint(nodes),
        )

    def add_link(self, link: SiloLink) -> None:
        if self.version:
            link.connection.send(messages.Members(self.choose_weights()))

    def remove_link(self, link: SiloLink) -> None:
        self._silo_fault_times.pop(link, None)

    def record_commit(self) -> None:
        self._commit_time = self._clock.clock_seconds
        self._faults.record_commit()
        self._has_warm_workers = False

    async def run(self, probe_replicas: Callable[[], None]) -> None:
        """Apply the timeouts. Links are probed only while a commit is overdue or a worker joins."""
        probe_time, clock = 0.0, self._clock
        while len(self._workers) > 2:
            await asyncio.sleep(TICK_SECONDS)
            self._remove_members()
            is_joining = self._add_members()
            overdue_seconds = max(PROBE_INTERVAL_SECONDS, OVERDUE_STEP_COUNT * clock.step_seconds)
            is_overdue = clock.clock_seconds >= self._commit_time + overdue_seconds
            if (is_overdue or is_joining) and clock.clock_seconds >= probe_time:
                probe_time = clock.clock_seconds + PROBE_INTERVAL_SECONDS
                self._context.workers.broadcast(messages.ProbeLinks())
                self._context.peer.send(messages.ProbeLinks())
                if is_joining:
                    probe_replicas()
        await asyncio.Event().wait()

    def _list_member_faults(self) -> list[Link]:
        return self._faults.list_faulty_links({*COORDINATORS, *self.members})

    def _remove_members(self) -> None:
        """Every faulty link counts once one is down, so a machine's workers cost one abort."""
        now, members = self._clock.clock_seconds, set()
        down_links = [*filter(self._faults.is_down, self._list_member_faults())]
        has_reports = not (self._unreported_coordinators or self._is_helper_silent())
        if has_reports and not down_links:
            self._grace_end_time = min(self._grace_end_time, now)
            return
        if has_reports:
            faulty_links = self._faults.list_faulty_links({*COORDINATORS, *self._workers})
            members = choose_workers(self._workers, faulty_links, self.members)
        seconds = (
            RETURN_GRACE_SECONDS if self._context.ledger.record_count else NEW_RUN_GRACE_SECONDS
        )
        self._grace_end_time = min(self._grace_end_time, now + seconds) if members else math.inf
        if now >= self._grace_end_time or self._are_others_unreachable(members):
            if self._faults.closed_links.isdisjoint(down_links):
                self._faults.record_timeout()
            self._set_members(members, self._describe_fault(down_links[0]))

    def _are_others_unreachable(self, chosen: set[NodeId]) -> bool:
        """After a takeover, a worker that no chosen peer reaches is lost, and not reconnecting."""
        if not (self._has_warm_workers and chosen):
            return False
        faulty_links = set(self._list_member_faults())
        return all(
            (COORDINATORS[worker.server_index], worker) in self._faults.closed_links
            and (peer.server_index == worker.server_index or (peer, worker) in faulty_links)
            for worker, peer in itertools.product(self.members - chosen, chosen)
        )

    def _remove_unreachable_members(self, link: SiloLink) -> None:
        """The last remedy for a replica that reaches only some members, and blocks training."""
        step_seconds, start_times = self._clock.step_seconds, self._silo_fault_times[link]
        seconds = max(MIN_SILO_LINK_TIMEOUT_SECONDS, SILO_LINK_TIMEOUT_STEP_COUNT * step_seconds)
        if not (lost := self.members.intersection(start_times)) or self.has_outage:
            return
        start_time = max(self._commit_time, *map(start_times.__getitem__, lost))
        if self._clock.clock_seconds < start_time + seconds:
            return
        # An excluded worker may lack only its link to a lost member.
        unreachable = self._find_unreachable_workers(self.members).union(start_times)
        workers = [worker for worker in self._workers if worker not in unreachable]
        faulty_links = self._faults.list_faulty_links({*COORDINATORS, *workers})
        if members := choose_workers(workers, faulty_links, self.members):
            reason = f"{link.name} cannot reach {', '.join(self._get_names(lost))}"
            self._set_members(members, reason)

    def _find_unreachable_workers(self, members: Set[NodeId]) -> set[NodeId]:
        """Return the workers whose addition would stall a replica that reaches all members."""
        return set[NodeId]().union(*filter(members.isdisjoint, self._silo_fault_times.values()))

    def _add_members(self) -> bool:
        """Add each worker whose links have worked for its delay. Return whether any is waiting."""
        now, members, is_joining = self._clock.clock_seconds, set(self.members), False
        for worker in (worker for worker in self._workers if worker not in self.members):
            history = self._histories[worker]
            links = self._faults.list_faulty_links({*COORDINATORS, *members, worker})
            if self._is_helper_silent() or any(worker in link for link in links):
                history.fault_time = now
            elif (remaining_seconds := history.fault_time + history.get_join_delay() - now) > 0:
                is_joining |= remaining_seconds <= MIN_JOIN_DELAY_SECONDS
            elif worker in self._find_unreachable_workers(members):
                is_joining = True
            else:
                members.add(worker)
        if members != self.members:
            self._set_members(members)
        return is_joining

    def _set_members(self, members: Collection[NodeId], loss_reason: str = "") -> None:
        now, context = self._clock.clock_seconds, self._context
        for worker in self.members.symmetric_difference(members):
            history = self._histories[worker]
            if worker in members:
                history.join_time = now
            else:
                is_recent = now < history.join_time + MAX_JOIN_DELAY_SECONDS
                history.removal_count = history.removal_count * is_recent + 1
                history.fault_time = self._removal_time = now
        self.members, self.version = frozenset(members), self.version + 1
        excluded = self._get_names(set(self._workers) - self.members)
        context.monitor.record_event("membership", version=self.version, excluded=excluded)
        if loss_reason:
            self.on_loss(loss_reason)
        message = messages.Members(self.choose_weights())
        for link in context.silos.iterate_links():
            if link.is_subscribed:
                link.connection.send(message)
        context.changes.notify()

    def _describe_fault(self, link: Link) -> str:
        name, other_name = (get_node_name(self._consortium, node) for node in link)
        if link not in self._faults.closed_links:
            return f"{other_name} does not answer {name}"
        if link[0] in COORDINATORS:
            return f"{other_name} is disconnected"
        return f"{name} lost its connection to {other_name}"

    def _get_names(self, nodes: Iterable[NodeId]) -> list[str]:
        return [get_node_name(self._consortium, node) for node in sorted(nodes)]
