"""The orchestrator's choice of who serves an attempt, and when to retry without a late silo."""

import asyncio
import collections
import statistics
from typing import Any, NamedTuple

from duotrain.data.deferral import plan_step
from duotrain.nodes import messages
from duotrain.nodes.execution import ServerContext
from duotrain.nodes.silo_feed import SiloLink
from duotrain.training.schedule import Kind, Position

INITIAL_DEADLINE_SECONDS = 2.0
MIN_DEADLINE_SECONDS = 0.15
DEADLINE_FACTOR = 2.5
POLL_SECONDS = 0.02


class Plan(NamedTuple):
    """A row count for every silo, and the connection of each participant."""

    row_counts: list[int]
    links: list[SiloLink]


class StragglerPolicy:
    def __init__(self, context: ServerContext) -> None:
        self._context = context
        self._step_seconds: collections.deque[float] = collections.deque(maxlen=15)

    def record_step_seconds(self, seconds: float) -> None:
        self._step_seconds.append(seconds)

    def handle_message(self, link: SiloLink, message: Any) -> None:
        """A silo is no longer late once it applies records again and has caught up."""
        if isinstance(message, messages.Applied):
            link.is_late = message.index < self._context.ledger.record_count - 2
        elif isinstance(message, messages.Subscribe):
            link.is_late = message.applied.index < self._context.ledger.record_count - 2

    def find_plan(self, kind: Kind, position: Position) -> Plan | None:
        """Return None while a silo that the attempt needs has no connection."""
        row_counts, links = self._choose_links(kind, position)
        connected = [link for link in links.values() if link is not None]
        return Plan(row_counts, connected) if len(connected) == len(links) else None

    def get_absent_names(self, kind: Kind, position: Position) -> list[str]:
        _, links = self._choose_links(kind, position)
        return [self._context.silos.names[index] for index, link in links.items() if link is None]

    async def wait_for_remedy(
        self, kind: Kind, position: Position, unfinished_links: set[SiloLink]
    ) -> str:
        """Return the reason for a retry, once the deadline has passed and a better plan exists."""
        await asyncio.sleep(self._get_deadline_seconds())
        while True:
            for link in unfinished_links:
                link.is_late = True
            plan = None if kind == "validation" else self.find_plan(kind, position)
            if plan is not None and not any(link.is_late for link in plan.links):
                return f"{', '.join(sorted(link.name for link in unfinished_links))} is late"
            await asyncio.sleep(POLL_SECONDS)

    def _get_deadline_seconds(self) -> float:
        if not self._step_seconds:
            return INITIAL_DEADLINE_SECONDS
        return max(MIN_DEADLINE_SECONDS, DEADLINE_FACTOR * statistics.median(self._step_seconds))

    def _choose_links(
        self, kind: Kind, position: Position
    ) -> tuple[list[int], dict[int, SiloLink | None]]:
        silos = self._context.silos
        best_links = [_choose_replica(links) for links in silos.links]
        late_silos = {i for i, link in enumerate(best_links) if link is None or link.is_late}
        if kind == "step":
            row_counts = self._plan_step(position, late_silos)
        elif kind == "validation":
            row_counts = silos.validation_counts
        elif kind == "setup":
            row_counts = silos.layout.table_sizes
        else:
            row_counts = []
        participants = [index for index, count in enumerate(row_counts) if count]
        if kind == "checkpoint":
            sizes = silos.layout.table_sizes
            participants = [
                min(range(len(sizes)), key=lambda i: (not best_links[i], i in late_silos, sizes[i]))
            ]
        return row_counts, {index: best_links[index] for index in participants}

    def _plan_step(self, position: Position, late_silos: set[int]) -> list[int]:
        layout, step = self._context.silos.layout, position.step + 1
        counts = layout.stream.get_wait_counts(step)
        if layout.job.training.straggler_policy == "defer":
            debts = layout.expand_debts(position.debts)
            for excluded_silos in (late_silos, set[int]()):
                if (planned := plan_step(layout.stream, step, debts, excluded_silos)) is not None:
                    counts = planned
                    break
        row_counts: list[int] = counts.tolist()
        return row_counts


def _choose_replica(links: list[SiloLink]) -> SiloLink | None:
    """Prefer a replica that is on time, then the lowest replica index, then the newest link."""
    subscribed = [link for link in reversed(links) if link.is_subscribed]
    return min(subscribed, key=lambda link: (link.is_late, link.hello.replica_index), default=None)
