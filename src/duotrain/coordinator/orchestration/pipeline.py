"""The orchestrator's open attempts, from the first until they are dropped together.

Up to three attempts are open: one commits, the next runs on its results, and the silos send
material ahead for the third. An attempt is dropped whenever its parent is. A checkpoint changes no
state, so its successor runs beside it and only commits after it. For a streamed job,
stream_planner.py opens further attempts.
"""

import asyncio
from typing import NamedTuple, cast

import msgspec

from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.orchestration.open_attempt import OpenAttempt
from duotrain.coordinator.orchestration.proposals import ProposalBuilder
from duotrain.coordinator.orchestration.record_schedule import RecordSchedule
from duotrain.coordinator.planning.membership import Membership
from duotrain.coordinator.planning.planner import Plan, StragglerPolicy
from duotrain.coordinator.planning.stream_planner import StreamPlanner
from duotrain.coordinator.planning.top_up import TopUpBase
from duotrain.coordinator.silos.broadcast_queue import BroadcastQueue
from duotrain.coordinator.silos.failure_detector import TICK_SECONDS
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.coordinator.step_timing import StepTimingLog
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.ring.prg import SEED_BYTES
from duotrain.system.concurrency import discard_futures
from duotrain.training.programs import UPDATE_KINDS
from duotrain.training.schedule import ChainHead, Kind

PIPELINE_DEPTH = 3
"""Open attempts. There is one less if plans can change, because each pause discards them."""
PAUSE_WINDOW_STEPS = 8
"""If this many steps had two top-ups, a successor opens only once its parent's plan is final.
Another top-up is likely, and would discard every silo's material for the successor."""


class Planners(NamedTuple):
    """The objects that the pipelines of one session share."""

    schedule: RecordSchedule
    proposals: ProposalBuilder
    stragglers: StragglerPolicy
    membership: Membership
    stream: StreamPlanner | None
    timing: StepTimingLog
    broadcasts: BroadcastQueue


class Pipeline:
    """Only a top-up's base and the steps of the last two top-ups pass to the next pipeline."""

    def __init__(
        self,
        context: ServerContext,
        planners: Planners,
        base: TopUpBase | None = None,
        top_up_steps: tuple[int, ...] = (),
    ) -> None:
        self.attempts: list[OpenAttempt] = []
        """The running attempt, then its successors."""
        self._context = context
        self._planners = planners
        self._base = base  # Between a late attempt and the plan of its retry.
        self._top_up_steps = top_up_steps
        self._cache_id = b""
        self._is_cache_lost = False
        self._newest_step_id: bytes | None = None

    def open_attempt(self, kind: Kind, position: ChainHead) -> None:
        self.attempts.append(attempt := OpenAttempt(kind, position))
        attempt.opening = asyncio.create_task(self._announce(attempt))

    async def _announce(self, attempt: OpenAttempt) -> CoordinatorAttempt:
        planners = self._planners
        context, kind, position = self._context, attempt.kind, attempt.position

        def find_plan() -> Plan | None:
            is_allowed = context.range_checks.file.allows_opening(kind)
            if self._is_cache_lost and attempt is self.attempts[0]:  # The log is current.
                self._cache_id, self._is_cache_lost = b"", False
            if is_allowed and planners.membership.can_plan and not self._is_cache_lost:
                attempt.plan = planners.stragglers.find_plan(kind, position)
            return attempt.plan

        while (plan := find_plan()) is None:
            if planners.stragglers.is_confirming:
                await asyncio.sleep(TICK_SECONDS)
            else:
                await context.changes.wait_for_change()
        base, self._base = self._base, None
        kept_silos = base.choose_kept_silos(context.silos.layout, plan) if base else []
        attempt.base = base = base if kept_silos else None
        if base:
            self._top_up_steps = (*self._top_up_steps[-1:], position.step + 1)
        kept_indexes = set(kept_silos)
        links = [link for link in plan.links if link.silo_index not in kept_indexes]
        attempt.unfinished_links = set(links)
        cache_id = self._cache_id if kind in UPDATE_KINDS else b""
        is_step_cached = kind in UPDATE_KINDS and self._cache_id == self._newest_step_id
        proposal = planners.proposals.create_proposal(attempt, kept_silos, cache_id, is_step_cached)
        if planners.schedule.gate.has_every_consent(kind, proposal.step):
            proposal = msgspec.structs.replace(proposal, has_every_consent=True)
        step_key = context.silos.layout, proposal.step, proposal.debts
        is_final = context.final_plan.find_counts(*step_key) == proposal.row_counts
        planners.stragglers.record_proposal(proposal)
        context.peer.send(messages.Propose(proposal, is_final))
        acceptance = await attempt.acceptance
        if proposal.has_direct_reveals and (size := len(acceptance.reveal_seed)) != SEED_BYTES:
            raise ProtocolViolation(f"the helper's reveal_seed has {size} bytes, not {SEED_BYTES}")
        await context.final_plan.store_deferred_plan(planners.stragglers.plans, proposal)
        accepted = context.silos.rules.bind_proposal(proposal, acceptance.nonce)
        announcement = messages.Announce(accepted, acceptance.nonce, acceptance.approval)
        attempt.execution = CoordinatorAttempt(context, accepted)
        attempt.execution.start(acceptance.reveal_seed)
        if kind in UPDATE_KINDS:
            self._cache_id = accepted.id
        if kind == "step":
            self._newest_step_id = accepted.id
        for link in context.silos.iterate_links():
            link.connection.on_transfer = planners.timing.meter.count_silo
        links.sort(key=lambda link: link.silo_index not in accepted.dealers)  # Rows await them.
        planners.broadcasts.send_message(links, announcement)
        if planners.stream is not None:
            planners.stream.record_announcement(accepted, context.silos.layout.table_sizes)
        self.open_successor()
        return attempt.execution

    def _has_capacity(self) -> bool:
        if self._planners.stream is not None:
            return self._planners.stream.has_capacity()
        depth = PIPELINE_DEPTH if self._context.model.has_final_plans else PIPELINE_DEPTH - 1
        first = self.attempts[0]
        ages = (first.position.step - step for step in self._top_up_steps)
        if sum(age < PAUSE_WINDOW_STEPS for age in ages) == 2 and not first.is_plan_final:
            depth = 1
        return sum(attempt.kind != "checkpoint" for attempt in self.attempts) < depth

    def open_successor(self) -> None:
        """Keep the pipeline full."""
        execution = self.attempts[-1].execution if self.attempts else None
        if execution is None or not self._has_capacity():
            return
        head = execution.next_head
        may_open = head.kind in ("step", "checkpoint") and self._planners.schedule.has_hellos(head)
        if may_open and (next_kind := self._planners.schedule.get_next_kind(head)):
            self.open_attempt(next_kind, head)

    def get_running_seconds(self) -> float:
        """Return the time since the running attempt's Begin, or 0 if none has begun."""
        begin_time = self.attempts[0].begin_time if self.attempts else None
        return 0.0 if begin_time is None else asyncio.get_running_loop().time() - begin_time

    def retain_attempt(self, attempt: OpenAttempt, execution: CoordinatorAttempt) -> None:
        """Offer a late attempt as the base of a top-up, if its terms are valid."""
        stragglers = self._planners.stragglers
        has_valid_terms = len(attempt.state_digests) == 1 and not attempt.failure.done()
        is_base = attempt.kind == "step" and stragglers.allows_top_ups and not attempt.base
        if is_base and has_valid_terms and (plan := stragglers.find_plan("step", attempt.position)):
            finished_links = set(cast("Plan", attempt.plan).links) - attempt.unfinished_links
            seconds = attempt.last_done_time - cast("float", attempt.begin_time)
            base = TopUpBase(execution.attempt, finished_links, seconds)
            base = base.restrict_links(self._context.silos.layout, plan)
            if base.finished_links:
                self._base, attempt.retained_links = base, base.finished_links
                self._context.workers.retain_attempt(execution.attempt.id)

    def drop_attempts(self) -> "Pipeline":
        """Return the next pipeline, which loads the workers' state from the log."""
        if self._planners.stream is not None:
            self._planners.stream.record_abort()
        for attempt in reversed(self.attempts):  # Each would start when its parent closes.
            discard_futures([attempt.opening])
            self._context.peer.send(
                messages.Close(attempt.proposal_id, bool(attempt.retained_links))
            )
            if attempt.execution is not None and attempt.plan is not None:
                attempt.execution.close()
                self._close_at_silos(attempt, attempt.plan.links, attempt.execution.attempt.id)
        self.attempts.clear()
        return Pipeline(self._context, self._planners, self._base, self._top_up_steps)

    def _close_at_silos(
        self, attempt: OpenAttempt, links: list[SiloLink], attempt_id: bytes
    ) -> None:
        broadcasts, retained = self._planners.broadcasts, attempt.retained_links
        broadcasts.send_message((x for x in links if x not in retained), messages.Close(attempt_id))
        broadcasts.postpone_close(
            filter(retained.__contains__, links), messages.Close(attempt_id, True)
        )

    def find_attempts(self, attempt_id: bytes) -> list[OpenAttempt]:
        """ALL_ATTEMPTS is a prefix of every ID."""
        prefix = attempt_id[: messages.NONCE_BYTES]
        return [attempt for attempt in self.attempts if attempt.proposal_id.startswith(prefix)]

    def handle_failure(self, failure: messages.Failure, link: SiloLink | None = None) -> None:
        for attempt in self.find_attempts(failure.attempt_id):
            attempt.fail(failure, link)
        if self._base and self._base.awaits_upload(failure.attempt_id, link):
            self._base = None
        for attempt in self.attempts:
            if attempt.base and attempt.base.awaits_upload(failure.attempt_id, link):
                attempt.fail(failure, link)

    def handle_worker_loss(self, reason: str) -> None:
        self._is_cache_lost, self._base = True, None
        self.handle_failure(messages.Failure(messages.ALL_ATTEMPTS, reason))

    def handle_done(self, link: SiloLink, message: messages.Done) -> None:
        for attempt in self.find_attempts(message.attempt_id):
            attempt.unfinished_links.discard(link)
            attempt.last_done_time = asyncio.get_running_loop().time()
            attempt.state_digests.add(message.state_digest)
            if self._planners.stream is not None:
                self._planners.stream.record_done(link.silo_index, message.attempt_id)
            if not attempt.unfinished_links:
                attempt.all_finished.set()

    def handle_disconnection(self, link: SiloLink) -> None:
        for attempt in self.attempts:
            if attempt.plan and link in attempt.plan.links and not attempt.is_plan_final:
                attempt.fail(
                    messages.Failure(messages.ALL_ATTEMPTS, f"{link.name} is disconnected")
                )
