"""The helper's side of a session: it checks proposals and runs them when told to begin."""

import asyncio
import copy
import dataclasses
import secrets
from typing import Any

from duotrain.commit.errors import SessionError
from duotrain.commit.replication.messages import ChainCommit
from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.release_gate import ReleaseGate
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.monitoring.wait_report import WaitForwarder
from duotrain.net.liveness import SERVER_POLL_SECONDS
from duotrain.protocol import messages
from duotrain.protocol.attempts import (
    admit_attempt,
    approve_attempt,
    check_succession,
    get_chain_head,
    refuse_attempt,
)
from duotrain.protocol.failures import ProtocolViolation, create_plan_refusal
from duotrain.protocol.messages import NONCE_BYTES
from duotrain.protocol.release_policy import allows_release, list_next_kinds
from duotrain.protocol.streaming import MAX_OPEN_ATTEMPT_COUNT
from duotrain.ring.prg import Seed
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import discard_futures, run_first
from duotrain.training.placement.plan_history import PlanHistory, SiloReport, create_silo_report
from duotrain.training.placement.topology import MAX_WORKER_WEIGHT
from duotrain.training.programs import UPDATE_KINDS
from duotrain.training.schedule import ChainHead

MAX_OPEN_PROPOSAL_COUNT = 8
APPROVAL_GRACE_SECONDS = 1.0
"""The silos' report of early stopping may arrive after the proposal that follows from it."""


@dataclasses.dataclass
class Proposal:
    attempt: messages.Attempt
    is_plan_final: bool
    parent: ChainHead
    begin: asyncio.Future[messages.Begin]
    execution: CoordinatorAttempt | None = None
    begin_time: float | None = None
    task: asyncio.Task[None] = dataclasses.field(init=False)


class Helper:
    """The helper never abandons an attempt itself: the orchestrator may have committed it."""

    def __init__(
        self,
        context: ServerContext,
        inbox: asyncio.Queue[Any],
        options: NodeOptions,
        peer_link: ExclusiveLink,
        failures: AttemptFailures | None = None,
    ) -> None:
        self._options = options
        self._gate = ReleaseGate(context)
        self._approval_request = ""
        self._cause: messages.WaitCause = ""
        self._plans = PlanHistory(
            options.state_directory, get_setup_hash=lambda: context.ledger.get_record_hash(0)
        )
        self._resumed_step = context.ledger.head.step + 1 if context.ledger.head else None
        self._peer_link = peer_link
        self._context = context
        self._inbox = inbox
        self._proposals: dict[bytes, Proposal] = {}
        self._error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._has_stopped_early = False
        self._requested_weights = [MAX_WORKER_WEIGHT] * context.model.worker_count
        self._cache_id = b""
        self._newest_step_id: bytes | None = None
        self._awaited_by_orchestrator: list[str] = []
        self._failures = failures or AttemptFailures()
        context.workers.on_failure = context.peer.send
        context.workers.subscribe(context.peer.send)
        context.silos.on_message = self._handle_silo_message

    async def run(self) -> messages.RunEnded:
        """Return the end of the run that the orchestrator announces."""
        self._context.silos.allow_early_session_config()  # A release may need only some silos.
        try:
            work = self._error, self._follow_orchestrator(), self._report_status()
            run_end: messages.RunEnded = await run_first(*work)
            return run_end
        finally:
            if seconds := self._get_running_seconds():  # A crashed orchestrator cannot count this.
                self._failures.record_failure("the session ended", seconds)
            for proposal in reversed(self._proposals.values()):  # See `_close_proposals`.
                proposal.task.cancel()

    def _get_running_seconds(self) -> float:
        now = asyncio.get_running_loop().time()
        begin_times = (proposal.begin_time for proposal in self._proposals.values())
        return now - max((time for time in begin_times if time is not None), default=now)

    def _handle_silo_message(self, link: SiloLink, message: Any) -> None:
        if link.applied.has_stopped:
            self._has_stopped_early = True
            self._context.changes.notify()

    def _is_ready(self, attempt: messages.Attempt, parent: ChainHead) -> bool:
        """Only an export may commit before every required silo has presented its head."""
        silos = self._context.silos
        self._gate.require_deferred_silos(parent, attempt.kind)
        if not self._context.range_checks.file.allows_opening(attempt.kind):
            return False
        return not silos.get_unseen_names() or (
            attempt.kind == "export"
            and any(index in silos.roster.hellos for index in attempt.participants)
            and not self._gate.list_required_names(attempt.step)
            and not self._gate.needs_every_consent(attempt.step)
        )

    async def _report_status(self) -> None:
        """The orchestrator decides who is named. Only its own silence is reported from here."""
        context = self._context
        orchestrator_forwarder, silo_forwarder = WaitForwarder(), WaitForwarder()
        while True:
            missing_names = context.silos.get_unseen_names()
            own_names = [self._options.identity.name] if self._approval_request else []
            self._failures.set_parent_index(context.ledger.record_count - 1)
            is_failing = self._failures.is_repeating(self._get_running_seconds())
            orchestrator_forwarder.send_names(
                own_names + missing_names, [context.peer], "failures" if is_failing else ""
            )
            silent_names = [context.peer.peer_name] if self._peer_link.is_silent else []
            if silent_names or silo_forwarder.sent_names:
                connections = [link.connection for link in context.silos.iterate_links()]
                silo_forwarder.send_names(silent_names, connections)
            names = [name for name in self._awaited_by_orchestrator if name not in own_names]
            if silent_names:
                context.report_state("waiting", silent_names)
            elif self._approval_request:
                context.report_state("waiting", names, None, "approval", self._approval_request)
            elif names:
                context.report_state("waiting", names, cause=self._cause)
            else:
                context.report_state(
                    "recovering" if missing_names else "training", cause=self._cause
                )
            await asyncio.sleep(SERVER_POLL_SECONDS)

    async def _follow_orchestrator(self) -> messages.RunEnded:
        while True:
            match await self._inbox.get():
                case messages.Propose(attempt, is_plan_final):
                    self._open_proposal(attempt, is_plan_final)
                case messages.Waiting(names, cause):
                    self._awaited_by_orchestrator, self._cause = names, cause
                case messages.ProbeLinks() as probe:
                    self._context.workers.broadcast(probe)
                case messages.Begin() as begin:
                    self._begin_attempt(begin)
                case ChainCommit(attempt_id):
                    self._check_decision(attempt_id)
                case messages.FinalizePlan(attempt_id):
                    self._finalize_plan(attempt_id)
                case messages.Close(proposal_id, is_retained):
                    proposal = self._proposals.get(proposal_id)
                    if is_retained and proposal and proposal.execution:
                        self._context.workers.retain_attempt(proposal.execution.attempt.id)
                    self._close_proposals(proposal_id)
                case messages.RunEnded() as run_end:
                    self._check_run_end(run_end)
                    return run_end
                case message:
                    raise ProtocolViolation(f"the helper expects no {type(message).__name__}")

    def _check_run_end(self, run_end: messages.RunEnded) -> None:
        job, head = self._options.job, self._gate.get_head()
        may_be_final = head.step == job.training.steps or job.validation.early_stopping is not None
        expected = "export", run_end.step, run_end.record_hash
        is_head = (head.kind, head.step, self._context.ledger.head_hash) == expected
        if not is_head or (run_end.is_final and not may_be_final):
            raise ProtocolViolation("the orchestrator's end of the run does not match the chain")

    def _open_proposal(self, attempt: messages.Attempt, is_plan_final: bool) -> None:
        """The open proposals form one chain, so no record has two of them at a time."""
        if len(attempt.id) != NONCE_BYTES or attempt.id in self._proposals:
            refuse_attempt(attempt, "its nonce is not fresh")
        queued_count = MAX_OPEN_ATTEMPT_COUNT * self._context.model.is_streamed
        if len(self._proposals) >= MAX_OPEN_PROPOSAL_COUNT + queued_count:
            refuse_attempt(attempt, f"{len(self._proposals)} other attempts are open")
        parent = self._find_parent(attempt)
        check_succession(attempt, parent)
        self._check_cache_id(attempt)
        begin = asyncio.get_running_loop().create_future()
        proposal = Proposal(attempt, is_plan_final, parent, begin)
        proposal.task = asyncio.create_task(self._run_proposal(proposal))
        proposal.task.add_done_callback(self._check_task)
        self._proposals[attempt.id] = proposal

    def _find_parent(self, attempt: messages.Attempt) -> ChainHead:
        for proposal in reversed(self._proposals.values()):
            if proposal.execution is None:
                refuse_attempt(attempt, "the attempt before it has not been accepted")
            return proposal.execution.next_head
        ledger = self._context.ledger
        head = self._gate.get_head()
        if head.kind == "checkpoint":  # The orchestrator may not know yet that it has committed.
            step_id = ledger.get_record(head.record_index - 1).attempt
            return head._replace(attempt_ids=[step_id, *head.attempt_ids])
        return head

    def _check_cache_id(self, attempt: messages.Attempt) -> None:
        """The workers' newest results are valid, and the log if no open attempt supersedes it."""
        is_log_current = all(
            other.attempt.kind not in UPDATE_KINDS
            or other.attempt.index < self._context.ledger.record_count
            for other in self._proposals.values()
        )
        valid_ids = [self._cache_id] * bool(self._cache_id) + [b""] * is_log_current
        if attempt.cache_id not in (valid_ids if attempt.kind in UPDATE_KINDS else [b""]):
            refuse_attempt(attempt, "its cache_id does not name the newest server state")
        if attempt.is_step_cached and attempt.cache_id != self._newest_step_id:
            refuse_attempt(attempt, "it has is_step_cached, but its cache_id does not name a step")

    def _begin_attempt(self, begin: messages.Begin) -> None:
        attempt_id = begin.attempt_id
        proposal = self._proposals.get(attempt_id[:NONCE_BYTES])
        execution = proposal and proposal.execution
        if not proposal or not execution or execution.attempt.id != attempt_id:
            raise ProtocolViolation("the orchestrator began an attempt that is not open")
        if proposal.begin.done() or proposal.attempt.index != self._context.ledger.record_count:
            refuse_attempt(proposal.attempt, "the orchestrator began it out of order")
        proposal.begin_time = asyncio.get_running_loop().time()
        proposal.begin.set_result(begin)

    def _finalize_plan(self, attempt_id: bytes) -> None:
        """Only the step after the head has begun, so its plan replaces no other open step's."""
        proposal = self._proposals.get(attempt_id[:NONCE_BYTES])
        execution = proposal.execution if proposal and proposal.begin.done() else None
        if not execution or execution.attempt.id != attempt_id:
            raise ProtocolViolation("the orchestrator finalized an attempt that has not begun")
        if execution.attempt.kind != "step" or not self._context.model.finalizes_plans:
            refuse_attempt(execution.attempt, "its kind or the job has no plan to finalize")
        execution.finalize_plan().add_done_callback(self._check_task)

    async def _admit_plan(self, attempt: messages.Attempt, is_plan_final: bool) -> bool:
        """An orchestrator that has lost the step's final plan gets it before the refusal.

        A final plan has no alternative, so a connected silo that may have lost its plans does not
        block it.
        """
        context, layout = self._context, self._context.silos.layout
        if attempt.kind == "step":
            final_counts = context.final_plan.find_counts(layout, attempt.step, attempt.debts)
            if final_counts is not None and final_counts != attempt.row_counts:
                context.peer.send(messages.FinalPlan(attempt.step, attempt.debts, final_counts))
                return False
        step = attempt.step
        reports = self._list_plan_reports(step) if self._may_lack_plans(step) else None
        if reports and is_plan_final:
            reports = [report._replace(is_complete=True) for report in reports]
        # A proposal that closes during the write gets no Accept, so its plan must not count. Only
        # the last open proposal can be here: `_find_parent` refuses its successor.
        plans = copy.copy(self._plans)
        if not admit_attempt(plans, layout, attempt, context.ledger.head, reports):
            return False
        await context.final_plan.store_deferred_plan(plans, attempt)
        self._plans = plans
        return True

    def _check_decision(self, attempt_id: bytes) -> None:
        """The ledger would wait forever for the record of any other attempt."""
        begins = (proposal.begin for proposal in self._proposals.values())
        begun_ids = [
            begin.result().attempt_id for begin in begins if begin.done() and not begin.cancelled()
        ]
        if attempt_id not in (*begun_ids, *get_chain_head(self._context.ledger.head).attempt_ids):
            raise ProtocolViolation("the orchestrator committed an attempt that has not begun")

    def _close_proposals(self, proposal_id: bytes) -> None:
        """Close the proposal, if it is open, and all that depend on it.

        The last one closes first, because a worker starts a queued attempt when its parent closes.
        """
        while proposal_id in self._proposals:
            self._proposals.popitem()[1].task.cancel()
            self._cache_id = b""

    def _check_task(self, task: asyncio.Future[None]) -> None:
        if self._error.done():
            discard_futures([task])
        elif not task.cancelled() and (error := task.exception()):
            self._error.set_exception(error)

    async def _run_proposal(self, proposal: Proposal) -> None:
        context, attempt = self._context, proposal.attempt
        silos = context.silos
        await context.changes.wait_until(lambda: self._is_ready(attempt, proposal.parent))
        await self._check_kind(attempt, proposal.parent)
        silos.rules.check_plan(attempt, silos.validation_counts)
        if not await self._admit_plan(attempt, proposal.is_plan_final):
            context.peer.send(create_plan_refusal(attempt.id))
            return
        nonce = secrets.token_bytes(NONCE_BYTES)
        accepted = silos.rules.bind_proposal(attempt, nonce)
        proposal.execution = execution = CoordinatorAttempt(context, accepted)
        if attempt.kind in UPDATE_KINDS:
            self._cache_id = accepted.id
        if attempt.kind == "step":
            self._newest_step_id = accepted.id
        reveal_seed = b""
        if attempt.has_direct_reveals:
            reveal_seed = Seed(context.storage_key).derive("reveal pads", accepted.id).key
        execution.start(reveal_seed)
        try:
            approval = approve_attempt(silos.silo_key, accepted.id)
            context.peer.send(
                messages.Accept(attempt.id, nonce, approval, execution.seed_hash, reveal_seed)
            )
            begin = await proposal.begin
            if begin.head_hash != context.ledger.head_hash:
                raise SessionError("The orchestrator began an attempt on another head record.")
            record = await execution.compute_record(begin.seed_hash)
            await execution.commit_record(record)
        finally:
            execution.close()
        self._proposals.pop(attempt.id, None)
        self._request_weights()
        if attempt.kind == "export":
            context.changes.notify()

    def _may_lack_plans(self, step: int) -> bool:
        """After a rewind, the silos also have plans of a later step than the session's first."""
        reports = self._list_plan_reports(step) if self._context.ledger.run.rewind_count else []
        reported_steps = {entry.step for report in reports for entry in report.plans or ()}
        return step == self._resumed_step or step in reported_steps

    def _list_plan_reports(self, step: int) -> list[SiloReport]:
        """Only a session's first step can have an earlier sum: sums follow the parent's commit."""
        silos = self._context.silos
        hellos = [
            *silos.roster.hellos.items(),
            *((x.silo_index, x.hello) for x in silos.iterate_links()),
        ]
        return [
            create_silo_report(index, hello.deferred_plans, hello.served_steps, step)
            for index, hello in hellos
        ]

    def _request_weights(self) -> None:
        balancer = self._context.workers.balancer
        balancer.update_weights(len(self._proposals) * self._context.model.is_streamed)
        if (weights := balancer.get_weights()) != self._requested_weights:
            self._requested_weights = weights
            self._context.peer.send(messages.WorkerWeights(weights))

    async def _check_kind(self, attempt: messages.Attempt, parent: ChainHead) -> None:
        """The kind must be the next one of a run that continues, or of an approved release."""
        context = self._context
        if parent.kind == "export":
            await context.changes.wait_until(
                lambda: context.ledger.record_count > parent.record_index
            )
            parent = self._gate.get_head()
        self._gate.check_consent(attempt.kind, parent)
        if attempt.has_every_consent:  # A restarted bank's hello can reach the orchestrator first.
            await context.changes.wait_until(
                lambda: self._gate.has_every_consent(attempt.kind, attempt.step)
            )
        job, has_validation_rows = context.model.job, any(context.silos.validation_counts)
        if attempt.kind not in list_next_kinds(job, parent, has_validation_rows, may_release=True):
            refuse_attempt(attempt, f"the job has no such record after a {parent.kind} record")
        if attempt.kind not in list_next_kinds(job, parent, has_validation_rows, may_release=False):
            await self._wait_for_approval(parent.step)

    async def _wait_for_approval(self, step: int) -> None:
        """Without an approval this waits, because the operators restart at different times."""
        context = self._context

        def is_approved() -> bool:
            approved_step = self._options.stop_step
            return self._has_stopped_early or allows_release(context.model, step, approved_step)

        if not await context.changes.wait_with_timeout(is_approved, APPROVAL_GRACE_SECONDS):
            self._approval_request = (
                f"the orchestrator ends the run early, at step {step}; to approve the "
                f"release of that model, restart the helper with --steps {step}"
            )
            context.monitor.record_event("refusal", reason=self._approval_request)
            try:
                await context.changes.wait_until(is_approved)
            finally:
                self._approval_request = ""
