"""The helper's side of a session: it accepts proposals and runs them when told to begin."""

import asyncio
import dataclasses
import secrets
from typing import Any

import msgspec

from duotrain.commit.errors import SessionError
from duotrain.concurrency import discard_futures, run_first
from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.record_stream import SiloLink
from duotrain.monitoring.wait_report import WaitForwarder
from duotrain.protocol import messages
from duotrain.protocol.messages import NONCE_BYTES
from duotrain.runtime.links import SILENCE_TICK_SECONDS, ExclusiveLink


@dataclasses.dataclass
class Proposal:
    attempt: messages.Attempt
    head_hash: asyncio.Future[bytes]
    task: asyncio.Task[None] = dataclasses.field(init=False)


class Helper:
    """The helper never abandons an attempt itself: the orchestrator may have committed it."""

    def __init__(
        self, context: ServerContext, inbox: asyncio.Queue[Any], peer_link: ExclusiveLink
    ) -> None:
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
                    proposal = Proposal(attempt, asyncio.get_running_loop().create_future())
                    proposal.task = asyncio.create_task(self._run_proposal(proposal))
                    proposal.task.add_done_callback(self._check_task)
                    self._proposals[attempt.id] = proposal
                case messages.Waiting(names):
                    self._awaited_by_orchestrator = names
                case messages.Begin(attempt_id, head_hash):
                    self._proposals[attempt_id[:NONCE_BYTES]].head_hash.set_result(head_hash)
                case messages.Close(attempt_id) if attempt_id[:NONCE_BYTES] in self._proposals:
                    self._proposals.pop(attempt_id[:NONCE_BYTES]).task.cancel()

    def _check_task(self, task: asyncio.Task[None]) -> None:
        if self._error.done():
            discard_futures([task])
        elif not task.cancelled() and (error := task.exception()):
            self._error.set_exception(error)

    async def _run_proposal(self, proposal: Proposal) -> None:
        context, attempt = self._context, proposal.attempt
        await context.changes.wait_until(
            lambda: not self._get_missing_names() and self._is_allowed(attempt)
        )
        nonce = secrets.token_bytes(NONCE_BYTES)
        execution = CoordinatorAttempt(
            context, msgspec.structs.replace(attempt, id=attempt.id + nonce)
        )
        try:
            context.peer.send(messages.Accept(attempt.id, nonce))
            if await proposal.head_hash != context.ledger.head_hash:
                raise SessionError("The orchestrator began an attempt on another head record.")
            await execution.commit_record(await execution.compute_record())
        finally:
            execution.close()
        self._proposals.pop(attempt.id, None)

    def _is_allowed(self, attempt: messages.Attempt) -> bool:
        """The helper withholds its share of a model that the job does not release at this step."""
        training = self._context.model.job.training
        return (
            attempt.kind != "export"
            or attempt.step % (training.export_interval or 1) == 0
            or attempt.step == training.steps
            or self._has_stopped_early
        )
