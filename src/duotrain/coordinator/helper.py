"""The helper's side of a session: it checks proposals and runs them when told to begin."""

import asyncio
import dataclasses
import secrets
from pathlib import Path
from typing import Any

from duotrain.commit.errors import SessionError
from duotrain.concurrency import discard_futures, run_first
from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.record_stream import SiloLink
from duotrain.monitoring.wait_report import WaitForwarder
from duotrain.protocol import messages
from duotrain.protocol.attempts import (
    admit_attempt,
    approve_attempt,
    check_succession,
    get_chain_head,
    refuse_attempt,
)
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import NONCE_BYTES
from duotrain.runtime.links import SILENCE_TICK_SECONDS, ExclusiveLink
from duotrain.training.plan_history import PLAN_REFUSAL, PlanHistory
from duotrain.training.schedule import ChainHead, get_next_kind

MAX_OPEN_PROPOSAL_COUNT = 8


@dataclasses.dataclass
class Proposal:
    attempt: messages.Attempt
    parent: ChainHead
    head_hash: asyncio.Future[bytes]
    execution: CoordinatorAttempt | None = None
    task: asyncio.Task[None] = dataclasses.field(init=False)


class Helper:
    """The helper never abandons an attempt itself: the orchestrator may have committed it."""

    def __init__(
        self,
        context: ServerContext,
        inbox: asyncio.Queue[Any],
        peer_link: ExclusiveLink,
        state_directory: Path | None = None,
    ) -> None:
        self._plans = PlanHistory(state_directory)
        self._peer_link = peer_link
        self._context = context
        self._inbox = inbox
        self._proposals: dict[bytes, Proposal] = {}
        self._error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._has_stopped_early = False
        self._awaited_by_orchestrator: list[str] = []
        context.workers.on_failure = context.peer.send
        context.silos.on_message = self._handle_silo_message

    async def run(self) -> None:
        try:
            await run_first(self._error, self._follow_orchestrator(), self._report_status())
        finally:
            for proposal in self._proposals.values():
                proposal.task.cancel()

    def _handle_silo_message(self, link: SiloLink, message: Any) -> None:
        if link.applied.has_stopped:
            self._has_stopped_early = True
            self._context.changes.notify()

    def _get_missing_names(self) -> list[str]:
        return self._context.workers.get_missing_names() + self._context.silos.get_unseen_names()

    async def _report_status(self) -> None:
        """The orchestrator decides who is named. Only its own silence is reported from here."""
        context = self._context
        orchestrator_forwarder, silo_forwarder = WaitForwarder(), WaitForwarder()
        while True:
            missing_names = context.workers.get_down_names() + context.silos.get_unseen_names()
            orchestrator_forwarder.send_names(missing_names, [context.peer])
            silent_names = [context.peer.peer_name] if self._peer_link.is_silent else []
            if silent_names or silo_forwarder.sent_names:
                connections = [link.connection for link in context.silos.iterate_links()]
                silo_forwarder.send_names(silent_names, connections)
            if names := silent_names or self._awaited_by_orchestrator:
                context.report_state("waiting", names)
            else:
                context.report_state("recovering" if missing_names else "training")
            await asyncio.sleep(SILENCE_TICK_SECONDS)

    async def _follow_orchestrator(self) -> None:
        while True:
            match await self._inbox.get():
                case messages.Propose(attempt):
                    self._open_proposal(attempt)
                case messages.Waiting(names):
                    self._awaited_by_orchestrator = names
                case messages.Begin(attempt_id, head_hash):
                    self._begin_attempt(attempt_id, head_hash)
                case messages.Close(proposal_id):
                    self._close_proposals(proposal_id)
                case message:
                    raise ProtocolViolation(f"the helper expects no {type(message).__name__}")

    def _open_proposal(self, attempt: messages.Attempt) -> None:
        """The open proposals form one chain, so no record has two of them at a time."""
        if len(attempt.id) != NONCE_BYTES or attempt.id in self._proposals:
            refuse_attempt(attempt, "its nonce is not fresh")
        if len(self._proposals) >= MAX_OPEN_PROPOSAL_COUNT:
            refuse_attempt(attempt, f"{len(self._proposals)} other attempts are open")
        parent = self._find_parent(attempt)
        check_succession(attempt, parent)
        proposal = Proposal(attempt, parent, asyncio.get_running_loop().create_future())
        proposal.task = asyncio.create_task(self._run_proposal(proposal))
        proposal.task.add_done_callback(self._check_task)
        self._proposals[attempt.id] = proposal

    def _find_parent(self, attempt: messages.Attempt) -> ChainHead:
        for proposal in reversed(self._proposals.values()):
            if proposal.execution is None:
                refuse_attempt(attempt, "the attempt before it has not been accepted")
            return proposal.execution.next_head
        ledger = self._context.ledger
        head = get_chain_head(ledger.head)
        if head.kind == "checkpoint":  # The orchestrator may not know yet that it has committed.
            step_id = ledger.get_record(head.record_index - 1).attempt
            return head._replace(attempt_ids=[step_id, *head.attempt_ids])
        return head

    def _begin_attempt(self, attempt_id: bytes, head_hash: bytes) -> None:
        proposal = self._proposals.get(attempt_id[:NONCE_BYTES])
        execution = proposal and proposal.execution
        if not proposal or not execution or execution.attempt.id != attempt_id:
            raise ProtocolViolation("the orchestrator began an attempt that is not open")
        if proposal.head_hash.done() or proposal.attempt.index != self._context.ledger.record_count:
            refuse_attempt(proposal.attempt, "the orchestrator began it out of order")
        proposal.head_hash.set_result(head_hash)

    def _close_proposals(self, proposal_id: bytes) -> None:
        """Close the proposal, if it is open, and all that depend on it."""
        while proposal_id in self._proposals:
            self._proposals.popitem()[1].task.cancel()

    def _check_task(self, task: asyncio.Task[None]) -> None:
        if self._error.done():
            discard_futures([task])
        elif not task.cancelled() and (error := task.exception()):
            self._error.set_exception(error)

    async def _run_proposal(self, proposal: Proposal) -> None:
        context, attempt = self._context, proposal.attempt
        silos = context.silos
        await context.changes.wait_until(lambda: not self._get_missing_names())
        self._check_kind(attempt, proposal.parent)
        silos.rules.check_plan(attempt, silos.validation_counts)
        if not admit_attempt(self._plans, silos.layout, attempt, context.ledger.head):
            context.peer.send(messages.Failure(attempt.id, PLAN_REFUSAL))
            return
        await context.changes.wait_until(lambda: self._is_allowed(attempt))
        nonce = secrets.token_bytes(NONCE_BYTES)
        accepted = silos.rules.bind_proposal(attempt, nonce)
        proposal.execution = execution = CoordinatorAttempt(context, accepted)
        try:
            approval = approve_attempt(silos.silo_key, accepted.id)
            context.peer.send(messages.Accept(attempt.id, nonce, approval))
            if await proposal.head_hash != context.ledger.head_hash:
                raise SessionError("The orchestrator began an attempt on another head record.")
            await execution.commit_record(await execution.compute_record())
        finally:
            execution.close()
        self._proposals.pop(attempt.id, None)

    def _check_kind(self, attempt: messages.Attempt, parent: ChainHead) -> None:
        """The kind must be the next one of a run that continues, or of one that stops here."""
        job, has_validation_rows = (
            self._context.model.job,
            any(self._context.silos.validation_counts),
        )
        if attempt.kind not in (
            get_next_kind(job, parent, stop_step, has_validation_rows)
            for stop_step in (job.training.steps, parent.step)
        ):
            refuse_attempt(attempt, f"the job has no such record after a {parent.kind} record")

    def _is_allowed(self, attempt: messages.Attempt) -> bool:
        """The helper withholds its share of a model that the job does not release at this step."""
        training = self._context.model.job.training
        return (
            attempt.kind != "export"
            or attempt.step % (training.export_interval or 1) == 0
            or attempt.step == training.steps
            or self._has_stopped_early
        )
