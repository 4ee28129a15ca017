"""The orchestrator's side of a session: it opens, retries and commits one attempt after another.

The `orchestration` package has its parts. Each failure replaces the `Pipeline` of open attempts.
"""

import asyncio
import math
from typing import Any, cast

from duotrain.commit.errors import SessionError
from duotrain.commit.record import Record
from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.orchestration.open_attempt import OpenAttempt
from duotrain.coordinator.orchestration.pipeline import Pipeline, Planners
from duotrain.coordinator.orchestration.proposals import ProposalBuilder
from duotrain.coordinator.orchestration.record_schedule import RecordSchedule
from duotrain.coordinator.orchestration.status_reporter import StatusReporter
from duotrain.coordinator.planning.membership import Membership
from duotrain.coordinator.planning.planner import Plan, StragglerPolicy
from duotrain.coordinator.planning.progress_watchdog import ProgressWatchdog
from duotrain.coordinator.planning.retry_policy import RetryPolicy
from duotrain.coordinator.planning.stream_planner import StreamPlanner
from duotrain.coordinator.silos.broadcast_queue import BroadcastQueue
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.coordinator.step_timing import StepTimingLog
from duotrain.errors import DuotrainError, RangeError
from duotrain.protocol import messages
from duotrain.protocol.failures import (
    ProtocolViolation,
    RunHalted,
    create_plan_refusal,
    quote_failure,
)
from duotrain.protocol.messages import ALL_ATTEMPTS, FailureKind
from duotrain.protocol.top_ups import allows_top_ups
from duotrain.ring.types import WORD_BYTES
from duotrain.runtime.links import ExclusiveLink, refuse_message
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import run_all, run_first
from duotrain.training.placement.topology import (
    is_remote,
)


class AttemptFailedError(DuotrainError):
    """The attempt was dropped before its commit. A retry is a new attempt."""

    def __init__(self, reason: str, kind: FailureKind = FailureKind.FAULT) -> None:
        super().__init__(reason)
        self.kind = kind


class Orchestrator:
    def __init__(
        self,
        context: ServerContext,
        inbox: asyncio.Queue[Any],
        options: NodeOptions,
        peer_link: ExclusiveLink,
        failures: AttemptFailures | None = None,
    ) -> None:
        self._context = context
        self._inbox = inbox
        self._peer_link = peer_link
        self._failures = failures or AttemptFailures()
        self._schedule = RecordSchedule(context, options)
        model = context.model
        may_top_up = allows_top_ups(model, len(options.consortium.silos))
        self._stragglers = stragglers = StragglerPolicy(
            context,
            self._is_server_down,
            model.is_streamed,
            options.state_directory if may_top_up else None,
        )
        stragglers.silo_loads.configure_links(
            WORD_BYTES * model.silo_sum_size, is_remote(options.consortium)
        )
        self._membership = Membership(
            context, options.consortium, stragglers.clock, lambda: peer_link.is_silent
        )
        self._membership.on_loss = lambda reason: self._pipeline.handle_worker_loss(reason)
        self._stream = (
            StreamPlanner(model, stragglers.get_step_seconds) if model.is_streamed else None
        )
        self._proposals = ProposalBuilder(
            context,
            options,
            stragglers.silo_loads,
            stragglers.collectors,
            self._membership,
            self._stream,
        )
        self._timing = StepTimingLog(context.monitor, model.worker_count)
        planners = Planners(
            self._schedule,
            self._proposals,
            stragglers,
            self._membership,
            self._stream,
            self._timing,
            BroadcastQueue(),
        )
        self._pipeline = Pipeline(context, planners)
        self._status = StatusReporter(
            context, planners, lambda: self._pipeline, peer_link, self._failures
        )
        self._checkpoint_seconds = 0.0  # The next step has run for this long when it begins.
        self._watchdog = ProgressWatchdog(
            self._get_progress,
            lambda: self._pipeline.attempts[0].is_committing,
            lambda: self._pipeline.attempts[0].kind,
        )
        context.peer.on_transfer = self._timing.meter.count_peer
        context.workers.on_traffic = self._timing.add_report
        context.workers.on_failure = lambda failure: self._pipeline.handle_failure(failure)
        context.silos.on_message = self._handle_silo_message
        context.silos.on_disconnection = self._handle_disconnection

    async def run(self) -> messages.RunEnded:
        """Return once every silo has the export of the stop step."""
        self._context.workers.subscribe(lambda report: self._membership.handle_report(report, 0))
        try:
            await run_first(
                self._run_attempts(),
                self._follow_helper(),
                self._status.run(),
                self._stragglers.run(),
                self._membership.run(self._stragglers.probe_every_replica),
                self._abort_stalled_attempts(),
                self._omit_absent_silos(),
            )
        finally:
            self._context.workers.subscribe(lambda report: None)
            reason = f"the session with {self._context.peer.peer_name} ended"
            self._failures.last_reason = reason  # A silo that loses the helper may close first.
            if seconds := self._pipeline.get_running_seconds():
                self._failures.record_failure(reason, seconds)
            self._pipeline = self._pipeline.drop_attempts()
            self._timing.write_steps(max_pending_count=0)
        return self._schedule.create_run_end()

    async def _run_attempts(self) -> None:
        context, schedule, retries = self._context, self._schedule, RetryPolicy()
        position = schedule.gate.get_head()
        schedule.check_position(position)
        self._failures.set_parent_index(position.record_index)
        await schedule.wait_for_silos(position)
        while kind := await schedule.choose_next_kind(position):
            schedule.gate.check_consent(kind, position)
            if not self._pipeline.attempts:
                self._pipeline.open_attempt(kind, position)
            try:
                await self._run_attempt(self._pipeline.attempts[0])
                position = schedule.gate.get_head()
                retries.record_commit()
                self._failures.set_parent_index(position.record_index)
            except RangeError as error:
                if position.step < schedule.stop_step or kind == "export":
                    raise
                self._pipeline = self._pipeline.drop_attempts()
                schedule.skip_to_export(f"without validation metrics, because {error}")
            except AttemptFailedError as error:
                self._failures.record_failure(str(error), self._pipeline.get_running_seconds())
                context.monitor.record_event("abort", step=position.step + 1, reason=str(error))
                self._pipeline = self._pipeline.drop_attempts()
                await asyncio.sleep(retries.record_failure(error.kind, str(error)))
        await schedule.waits.wait_for_export(position.record_index)

    async def _omit_absent_silos(self) -> None:
        await self._schedule.omit_absent_silos()
        names = self._schedule.waits.absent_names
        for attempt in self._pipeline.attempts:
            if attempt.kind != "export" and not attempt.failure.done():
                attempt.failure.set_result(messages.Failure(ALL_ATTEMPTS, f"{names[0]} is absent"))
        self._context.silos.allow_early_session_config()
        self._context.changes.notify()
        await asyncio.Event().wait()

    def _is_server_down(self) -> bool:
        return self._membership.has_outage or self._peer_link.is_silent

    def _get_progress(self) -> object:
        """Return None while a known party is awaited, because a retry would not help."""
        if not self._pipeline.attempts or (attempt := self._pipeline.attempts[0]).plan is None:
            return None
        if self._is_server_down() or self._schedule.waits.missing_at_helper:
            return None
        if self._stragglers.has_unready_link(attempt.plan):
            return None
        meter = self._timing.meter
        own_count = meter.message_count
        if self._stream is not None:  # Later attempts advance although this one has stalled.
            own_count = meter.sum_bytes([attempt.execution.attempt.id] if attempt.execution else [])
        server_counts = own_count, self._context.workers.get_progress_count()
        return attempt, server_counts, sum(attempt.progress_counts.values())

    async def _abort_stalled_attempts(self) -> None:
        while True:
            seconds = await self._watchdog.wait_for_stall()
            if (attempt := self._pipeline.attempts[0]).is_committing:
                raise SessionError(f"A commit made no progress for {seconds:g} s.")
            attempt.fail(
                messages.Failure(ALL_ATTEMPTS, f"the attempt made no progress for {seconds:g} s")
            )

    async def _raise_failed_check(self, attempt: OpenAttempt) -> None:
        """Run until a failed range check forbids the attempt."""
        file = self._context.range_checks.file

        def is_forbidden() -> bool:
            if attempt.execution is None:
                return not file.allows_opening(attempt.kind)
            return not file.allows_commit(attempt.execution.attempt)

        await self._context.changes.wait_until(is_forbidden)
        raise RangeError(file.describe_failure())

    async def _run_attempt(self, attempt: OpenAttempt) -> None:
        outcome = await run_first(
            self._raise_failed_check(attempt), attempt.failure, self._compute_record(attempt)
        )
        self._status.undeferrable_names = []
        if isinstance(outcome, messages.Failure):
            if outcome.kind is FailureKind.PLAN_REFUSAL and attempt.kind == "step":
                self._status.undeferrable_names = self._list_deferred_names(attempt)
                self._stragglers.record_refusal(attempt.position)
            if attempt.failed_link is not None:
                self._stragglers.failures.record_failure(attempt.failed_link)
            raise AttemptFailedError(outcome.reason, outcome.kind)
        execution, record = outcome
        attempt.is_committing = True
        await execution.commit_record(record)
        self._stragglers.failures.remove_links(cast("Plan", attempt.plan).links)
        self._pipeline.attempts.remove(attempt)
        self._membership.record_commit()
        execution.close()
        queued_count = 0
        if self._stream is not None:
            self._stream.record_commit(record.attempt)
            queued_count = len(self._pipeline.attempts)
        self._timing.write_steps()
        self._context.workers.balancer.update_weights(queued_count)
        seconds = execution.end_times["commit"] - execution.parent_commit_time
        if record.kind == "step":
            end_times = execution.end_times
            sum_time = end_times.get("silo_sum", end_times.get("server_sum", -math.inf))
            self._stragglers.record_step(
                b"" if attempt.base else record.attempt,  # A top-up's times are not a step's.
                self._checkpoint_seconds + (attempt.base.seconds if attempt.base else seconds),
                end_times["commit"] - sum_time,
                end_times["commit"] - execution.opening_time,
            )
            self._watchdog.record_step()
            self._timing.add_step(
                record.attempt, record.step, execution.opening_time, execution.end_times
            )
        self._checkpoint_seconds = seconds if record.kind == "checkpoint" else 0.0

    def _list_deferred_names(self, attempt: OpenAttempt) -> list[str]:
        silos, position = self._context.silos, attempt.position
        base_counts = silos.layout.get_base_counts(position.step + 1, position.debts)
        counts = cast("Plan", attempt.plan).row_counts
        return [name for i, name in enumerate(silos.names) if base_counts[i] and not counts[i]]

    async def _compute_record(self, attempt: OpenAttempt) -> tuple[CoordinatorAttempt, Record]:
        context = self._context
        execution = await asyncio.shield(attempt.opening)  # Only `drop_attempts` may cancel it.
        attempt.begin_time = asyncio.get_running_loop().time()
        context.peer.send(
            messages.Begin(execution.attempt.id, context.ledger.head_hash, execution.seed_hash)
        )
        self._pipeline.open_successor()

        async def wait_for_silos() -> None:
            if attempt.unfinished_links:
                await attempt.all_finished.wait()
            if len(attempt.state_digests) > 1:
                raise RunHalted(
                    f"the silos' weights differ at step {attempt.position.step}; check that all "
                    "use the same duotrain release and warm-start file, then start a new run"
                )
            if attempt.kind == "step" and context.model.finalizes_plans:
                await self._finalize_plan(attempt, execution)

        async def compute_record() -> Record:
            seed_hash = attempt.acceptance.result().seed_hash
            results = await run_all([execution.compute_record(seed_hash), wait_for_silos()])
            return cast("Record", results[0])

        async def wait_for_retry_reason() -> str:
            reason = await self._stragglers.wait_for_retry_reason(
                attempt.kind, attempt.position, cast("Plan", attempt.plan), attempt.unfinished_links
            )
            attempt.is_late = True
            return reason

        outcome = await run_first(compute_record(), wait_for_retry_reason())
        if isinstance(outcome, str):
            self._pipeline.retain_attempt(attempt, execution)
            raise AttemptFailedError(outcome)
        return execution, outcome

    async def _finalize_plan(self, attempt: OpenAttempt, execution: CoordinatorAttempt) -> None:
        """Wait until no silo's pause can delay the commit."""
        await execution.has_results.wait()
        if not (attempt.is_late or attempt.failure.done()):  # Either cancels this task next.
            attempt.is_plan_final = True
            self._context.peer.send(messages.FinalizePlan(execution.attempt.id))
            write = execution.finalize_plan()
            self._pipeline.open_successor()
            await write

    def _handle_silo_failure(self, link: SiloLink, failure: messages.Failure) -> None:
        """A silo's own text is used only together with its name."""
        if failure.kind is FailureKind.PLAN_REFUSAL:
            self._pipeline.handle_failure(create_plan_refusal(failure.attempt_id))
        else:
            reason = f"{failure.reason} (replica {link.hello.replica_index} of {link.name})"
            self._pipeline.handle_failure(
                messages.Failure(failure.attempt_id, reason, failure.kind), link
            )

    def _adopt_final_plan(self, plan: messages.FinalPlan) -> None:
        """A silo's claim counts only for the open step, and only if this server knows no plan."""
        store, head = self._context.final_plan, self._schedule.gate.get_head()
        is_open_step = (plan.step, plan.debts) == (head.step + 1, list(head.debts))
        layout = self._context.silos.layout
        if is_open_step and store.find_counts(layout, plan.step, plan.debts) is None:
            store.plan = plan

    def _handle_disconnection(self, link: SiloLink) -> None:
        self._membership.remove_link(link)
        self._stragglers.remove_link(link)
        self._pipeline.handle_disconnection(link)

    def _handle_silo_message(self, link: SiloLink, message: Any) -> None:
        if isinstance(message, messages.Pong):
            plan = self._pipeline.attempts[0].plan if self._pipeline.attempts else None
            message = self._membership.filter_pong(link, message, bool(plan and link in plan.links))
        elif isinstance(message, messages.Subscribe):
            self._membership.add_link(link)
        self._stragglers.handle_message(link, message)
        if isinstance(message, messages.Pong) and self._pipeline.attempts:
            self._pipeline.attempts[0].progress_counts[link] = message.progress_count
        if isinstance(message, messages.Done):
            self._pipeline.handle_done(link, message)
        elif isinstance(message, messages.Failure):
            self._handle_silo_failure(link, message)
        elif isinstance(message, messages.FinalPlan):
            self._adopt_final_plan(message)
        elif not self._pipeline.attempts or self._pipeline.attempts[-1].plan is None:
            self._context.changes.notify()

    async def _follow_helper(self) -> None:
        while True:
            match message := await self._inbox.get():
                case messages.Accept(proposal_id):
                    is_admitted = self._stragglers.admit_accepted_plan(proposal_id)
                    for attempt in self._pipeline.find_attempts(proposal_id):
                        if attempt.acceptance.done():
                            raise ProtocolViolation("the helper accepted an attempt twice")
                        if is_admitted:
                            attempt.acceptance.set_result(message)
                        else:
                            attempt.fail(create_plan_refusal(proposal_id))
                case messages.WorkerWeights(weights):
                    if not self._context.silos.rules.are_valid_weights(weights):
                        raise ProtocolViolation("the helper's worker weights are not valid")
                    self._proposals.helper_weights = weights
                case messages.FinalPlan():
                    self._context.final_plan.plan = message
                case messages.LinkReport():
                    self._membership.handle_report(message, 1)
                case messages.Waiting():
                    self._schedule.waits.handle_helper_report(message, self._schedule.stop_step)
                case messages.Failure():
                    self._pipeline.handle_failure(
                        quote_failure(self._context.peer.peer_name, message)
                    )
                case _:
                    refuse_message(self._context.peer, message)
