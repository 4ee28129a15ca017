"""The orchestrator's side of a session: it opens, retries and commits one attempt after another.

Up to three attempts are open: one commits, the next runs on its results, and the silos send
material ahead for the third. An attempt is dropped whenever its parent is. A checkpoint changes no
state, so its successor runs beside it and only commits after it. For a streamed job,
stream_planner.py opens further attempts.
"""

import asyncio
import functools
import math
import secrets
from typing import Any, cast

from duotrain.commit.errors import SessionError
from duotrain.commit.record import Record
from duotrain.coordinator.attempt import CoordinatorAttempt, ServerContext
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.planning.membership import Membership
from duotrain.coordinator.planning.party_waits import PartyWaits
from duotrain.coordinator.planning.planner import Plan, StragglerPolicy
from duotrain.coordinator.planning.progress_watchdog import ProgressWatchdog
from duotrain.coordinator.planning.retry_policy import RetryPolicy
from duotrain.coordinator.planning.stream_planner import StreamPlanner
from duotrain.coordinator.planning.top_up import TopUpBase
from duotrain.coordinator.release_gate import ReleaseGate
from duotrain.coordinator.silos.failure_detector import TICK_SECONDS
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.coordinator.step_timing import StepTimingLog
from duotrain.errors import ConfigError, DuotrainError, RangeError
from duotrain.monitoring.wait_report import WaitFilter, WaitForwarder
from duotrain.protocol import messages
from duotrain.protocol.attempts import admit_attempt, allows_narrow_sum, may_shorten_chunks
from duotrain.protocol.failures import SUM_OVERFLOW, ProtocolViolation, RunHalted, quote_failure
from duotrain.protocol.top_ups import allows_top_ups
from duotrain.ring.types import WORD_BYTES
from duotrain.runtime.links import ExclusiveLink, refuse_message
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import discard_futures, run_all, run_first
from duotrain.training.bank_metrics import check_evaluation_rows
from duotrain.training.continued_runs.sealed_state import get_attempt_origin
from duotrain.training.placement.plan_history import PLAN_REFUSAL
from duotrain.training.placement.topology import (
    MAX_WORKER_WEIGHT,
    choose_chunk_row_count,
    is_remote,
    list_worker_machines,
)
from duotrain.training.programs import UPDATE_KINDS, list_parameter_tasks
from duotrain.training.schedule import ChainHead, Kind, get_next_kind, get_stop_step
from duotrain.training.step_cost import count_term_bytes
from duotrain.training.sum_encoding import choose_sum_bit_count

PIPELINE_DEPTH = 3
"""Open attempts. There is one less if plans can change, because each pause discards them."""
PAUSE_WINDOW_STEPS = 4
"""For this many steps after a top-up, a successor opens only once its parent's plan is final.
Another top-up is likely, and would discard every silo's material for the successor."""
STATUS_INTERVAL_SECONDS = 0.1
MAX_STATUS_MESSAGES_PER_SECOND = 2000


class AttemptFailedError(DuotrainError):
    """The attempt was dropped before its commit. A retry is a new attempt."""


class OpenAttempt:
    """An attempt from its planning to its end."""

    def __init__(self, kind: Kind, position: ChainHead) -> None:
        loop = asyncio.get_running_loop()
        self.kind = kind
        self.position = position
        self.proposal_id = secrets.token_bytes(messages.NONCE_BYTES)
        self.plan: Plan | None = None
        self.execution: CoordinatorAttempt | None = None
        self.opening: asyncio.Task[CoordinatorAttempt]
        self.acceptance: asyncio.Future[messages.Accept] = loop.create_future()
        self.failure: asyncio.Future[messages.Failure] = loop.create_future()
        self.unfinished_links: set[SiloLink] = set()
        self.all_finished = asyncio.Event()
        self.state_digests: set[bytes] = set()
        self.progress_counts: dict[SiloLink, int] = {}
        self.failed_link: SiloLink | None = None
        self.is_committing = self.is_plan_final = False
        self.retained_links: set[SiloLink] = set()
        self.base: TopUpBase | None = None
        self.last_done_time = 0.0
        self.begin_time: float | None = None

    def fail(self, failure: messages.Failure, link: SiloLink | None = None) -> None:
        """A silo's failure does not end a final attempt, whose retry would wait for that silo."""
        if self.plan is not None and not self.failure.done() and not (link and self.is_plan_final):
            self.failed_link = link
            self.failure.set_result(failure)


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
        self._job = options.job
        self._stop_step = get_stop_step(options.job, options.stop_step)
        self._options = options
        self._gate = ReleaseGate(context)
        self._skips_to_export = False
        is_streamed = context.model.is_streamed
        self._waits = PartyWaits(context)
        self._peer_link = peer_link
        may_top_up = allows_top_ups(context.model, len(options.consortium.silos))
        self._stragglers = StragglerPolicy(
            context,
            self._is_server_down,
            is_streamed,
            options.state_directory if may_top_up else None,
        )
        self._top_up_step = -math.inf
        self._base: TopUpBase | None = None  # Between a late attempt and the plan of its retry.
        self._membership = Membership(
            context, options.consortium, self._stragglers.clock, lambda: peer_link.is_silent
        )
        self._membership.on_loss = self._handle_worker_loss
        self._stragglers.silo_loads.configure_links(
            WORD_BYTES * self._context.model.silo_sum_size, is_remote(options.consortium)
        )
        self._stream: StreamPlanner | None = None
        if is_streamed:
            self._stream = StreamPlanner(context.model, self._stragglers.get_step_seconds)
        self._undeferrable_names: list[str] = []  # The late silos of a plan that was just refused.
        self._attempts: list[OpenAttempt] = []  # The running attempt, then its successors.
        self._checkpoint_seconds = 0.0  # The next step has run for this long when it begins.
        self._failures = failures or AttemptFailures()
        self._is_remote = is_remote(options.consortium)
        self._has_sum_overflow = False
        self._worker_machines = list_worker_machines(options.consortium)
        self._helper_weights = [MAX_WORKER_WEIGHT] * context.model.worker_count
        self._cache_id = b""
        self._is_cache_lost = False
        self._newest_step_id: bytes | None = None
        self._chunk_row_count = choose_chunk_row_count(
            options.job, options.consortium, context.model.fused is not None, is_streamed
        )
        self._timing = StepTimingLog(context.monitor, context.model.worker_count)
        self._watchdog = ProgressWatchdog(
            self._get_progress,
            lambda: self._attempts[0].is_committing,
            lambda: self._attempts[0].kind,
        )
        context.peer.on_transfer = self._timing.meter.count_peer
        context.workers.on_traffic = self._timing.add_report
        context.workers.on_failure = self._handle_failure
        context.silos.on_message = self._handle_silo_message
        context.silos.on_disconnection = self._handle_disconnection

    async def run(self) -> messages.RunEnded:
        """Return once every silo has the export of the stop step."""
        self._context.workers.subscribe(lambda report: self._membership.handle_report(report, 0))
        try:
            await run_first(
                self._run_attempts(),
                self._follow_helper(),
                self._report_status(),
                self._stragglers.run(),
                self._membership.run(self._stragglers.probe_every_replica),
                self._abort_stalled_attempts(),
                self._omit_absent_silos(),
            )
        finally:
            self._context.workers.subscribe(lambda report: None)
            reason = f"the session with {self._context.peer.peer_name} ended"
            self._failures.last_reason = reason  # A silo that loses the helper may close first.
            if seconds := self._get_running_seconds():
                self._failures.record_failure(reason, seconds)
            self._drop_attempts()
            self._timing.write_steps(max_pending_count=0)
        context = self._context
        is_final = self._stop_step == self._job.training.steps or any(
            link.applied.has_stopped for link in context.silos.iterate_links()
        )
        may_reopen = bool(self._waits.absent_names) and self._gate.get_head().is_unvalidated_export
        return messages.RunEnded(
            context.ledger.head_hash, self._stop_step, is_final and not may_reopen, may_reopen
        )

    async def _run_attempts(self) -> None:
        context, retries = self._context, RetryPolicy()
        position = self._gate.get_head()
        if position.step > self._stop_step:
            raise ConfigError(
                f"--steps is {self._stop_step}, but the run has committed {position.step} steps; "
                "give at least that many, or start a new run"
            )
        self._failures.set_parent_index(position.record_index)
        await self._wait_for_hellos(position)
        await self._waits.wait_for_subscriptions(position.step >= self._stop_step)
        self._gate.check_stop_step(self._stop_step)
        while kind := await self._choose_next_kind(position):
            self._gate.check_consent(kind, position)
            if not self._attempts:
                self._open_attempt(kind, position)
            try:
                await self._run_attempt(self._attempts[0])
                position = self._gate.get_head()
                retries.record_commit()
                self._failures.set_parent_index(position.record_index)
            except RangeError as error:
                if position.step < self._stop_step or kind == "export":
                    raise
                self._drop_attempts()
                self._skip_to_export(f"without validation metrics, because {error}")
            except AttemptFailedError as error:
                self._failures.record_failure(str(error), self._get_running_seconds())
                context.monitor.record_event("abort", step=position.step + 1, reason=str(error))
                self._drop_attempts()
                await asyncio.sleep(retries.record_failure(str(error)))
        await self._waits.wait_for_export(position.record_index)

    def _get_running_seconds(self) -> float:
        """Return the time since the running attempt's Begin, or 0 if none has begun."""
        begin_time = self._attempts[0].begin_time if self._attempts else None
        return 0.0 if begin_time is None else asyncio.get_running_loop().time() - begin_time

    def _has_hellos(self, position: ChainHead) -> bool:
        """Return whether every silo that the record after position requires has connected."""
        kind = get_next_kind(self._job, position, self._stop_step, True)
        self._gate.require_deferred_silos(position, kind)
        return bool(self._waits.absent_names) or not self._context.silos.get_unseen_names()

    async def _wait_for_hellos(self, position: ChainHead) -> None:
        await self._context.changes.wait_until(lambda: self._has_hellos(position))

    def _is_server_down(self) -> bool:
        return self._membership.has_outage or self._peer_link.is_silent

    def _get_progress(self) -> object:
        """Return None while a known party is awaited, because a retry would not help."""
        if not self._attempts or (attempt := self._attempts[0]).plan is None:
            return None
        if self._is_server_down() or self._waits.missing_at_helper:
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
            if (attempt := self._attempts[0]).is_committing:
                raise SessionError(f"A commit made no progress for {seconds:g} s.")
            attempt.fail(messages.Failure(b"", f"the attempt made no progress for {seconds:g} s"))

    def _skip_to_export(self, detail: str) -> None:
        self._skips_to_export = True
        reason = f"the model of step {self._stop_step} is released {detail}"
        self._context.monitor.record_event("warning", reason=reason)

    async def _omit_absent_silos(self) -> None:
        """Only the export, and no step, may commit without the absent silos' heads.

        A repeated export needs no --steps, because a silo that has the model may have exited.
        """
        options, export = self._options, self._context.ledger.get_latest("export")
        is_exported = export is not None and export.step == self._stop_step
        is_repeated = is_exported and self._gate.get_head().kind == "validation"
        stop_step = self._stop_step if is_repeated else options.stop_step
        self._waits.absent_names = names = await self._gate.wait_for_absent_names(
            stop_step, options.absence_timeout_seconds
        )
        self._skip_to_export(
            f"without {', '.join(names)}, and without a new validation; only the banks that "
            "are present have confirmed that the servers hold every committed step"
        )
        for attempt in self._attempts:
            if attempt.kind != "export" and not attempt.failure.done():
                attempt.failure.set_result(messages.Failure(b"", f"{names[0]} is absent"))
        self._context.silos.allow_early_session_config()
        self._context.changes.notify()
        await asyncio.Event().wait()

    async def _choose_next_kind(self, position: ChainHead) -> Kind | None:
        silos = self._context.silos
        await self._wait_for_hellos(position)
        if self._job.validation.early_stopping and position.kind in ("validation", "export"):
            # Only the silos see the metrics, so the decision is theirs.
            def list_decisions() -> list[bool]:
                reports = [link.applied for link in silos.iterate_links()]
                return [
                    report.has_stopped
                    for report in reports
                    if report.index == position.record_index
                ]

            get_names = functools.partial(self._waits.get_names_behind, position.record_index)
            await self._waits.wait_for_reports(list_decisions, get_names)
            if any(list_decisions()):
                self._stop_step = position.step
        return self._get_next_kind(position)

    def _get_next_kind(self, position: ChainHead) -> Kind | None:
        if self._skips_to_export:
            return None if position.kind == "export" else "export"
        has_validation_rows = any(self._context.silos.validation_counts)
        check_evaluation_rows(self._job, has_validation_rows)
        kind = get_next_kind(self._job, position, self._stop_step, has_validation_rows)
        is_last_validation = kind == "validation" and position.step >= self._stop_step
        if is_last_validation and self._gate.refuses_validation(position.step):
            self._skip_to_export("without validation metrics, because a bank refuses further rows")
            return self._get_next_kind(position)
        return kind

    def _open_attempt(self, kind: Kind, position: ChainHead) -> None:
        self._attempts.append(attempt := OpenAttempt(kind, position))
        attempt.opening = asyncio.create_task(self._announce(attempt))

    async def _announce(self, attempt: OpenAttempt) -> CoordinatorAttempt:
        context, kind, position = self._context, attempt.kind, attempt.position

        def find_plan() -> Plan | None:
            is_allowed = context.range_checks.file.allows_opening(kind)
            if self._is_cache_lost and attempt is self._attempts[0]:  # The log is current.
                self._cache_id, self._is_cache_lost = b"", False
            if is_allowed and self._membership.can_plan and not self._is_cache_lost:
                attempt.plan = self._stragglers.find_plan(kind, position)
            return attempt.plan

        while (plan := find_plan()) is None:
            if self._stragglers.is_confirming:
                await asyncio.sleep(TICK_SECONDS)
            else:
                await context.changes.wait_for_change()
        base, self._base = self._base, None
        kept_silos = base.choose_kept_silos(context.silos.layout, plan) if base else []
        attempt.base = base = base if kept_silos else None
        if base:
            self._top_up_step = position.step + 1
        kept_indexes = set(kept_silos)
        links = [link for link in plan.links if link.silo_index not in kept_indexes]
        attempt.unfinished_links = set(links)
        counts = plan.row_counts or [0] * len(context.silos.names)
        row_counts = {link.silo_index: counts[link.silo_index] for link in plan.links}
        silo_loads = self._stragglers.silo_loads
        slow_candidates = row_counts if may_shorten_chunks(context.model, kind) else {}
        requested_weights = context.workers.balancer.get_weights(), self._helper_weights
        proposal = messages.Attempt(
            attempt.proposal_id,
            kind,
            position.record_index + 1,
            position.step + (kind == "step"),
            list(position.attempt_ids),
            list(row_counts),
            plan.row_counts,
            list(position.debts),
            self._choose_dealers(kind, {x.silo_index: counts[x.silo_index] for x in links}),
            self._cache_id if kind in UPDATE_KINDS else b"",
            base.attempt.worker_weights
            if base
            else self._membership.choose_weights(requested_weights),
            self._worker_machines,
            kind in UPDATE_KINDS and self._cache_id == self._newest_step_id,
            chunk_row_count=self._chunk_row_count,
            slow_silos=[*filter(silo_loads.is_limited_by_link, slow_candidates)],
            has_narrow_upload=self._is_remote and context.model.may_narrow_upload(kind),
            state_origin=get_attempt_origin(
                plan.links[0].hello.state_origin, position.step + (kind == "step")
            ),
            sum_bit_count=self._choose_sum_bit_count(kind),
            base_id=base.attempt.id if base else b"",
            kept_silos=kept_silos,
        )
        context.peer.send(messages.Propose(proposal))
        acceptance = await attempt.acceptance
        admit_attempt(self._stragglers.plans, context.silos.layout, proposal, context.ledger.head)
        accepted = context.silos.rules.bind_proposal(proposal, acceptance.nonce)
        announcement = messages.Announce(accepted, acceptance.nonce, acceptance.approval)
        attempt.execution = CoordinatorAttempt(context, accepted)
        attempt.execution.start()
        if kind in UPDATE_KINDS:
            self._cache_id = accepted.id
        if kind == "step":
            self._newest_step_id = accepted.id
        for link in context.silos.iterate_links():
            link.connection.on_transfer = self._timing.meter.count_silo
        for link in links:
            link.connection.send(announcement)
        if self._stream is not None:
            self._stream.record_announcement(accepted, context.silos.layout.table_sizes)
        self._open_successor()
        return attempt.execution

    def _choose_sum_bit_count(self, kind: Kind) -> int:
        """On one host, packing would cost more than the bytes that it saves."""
        if not self._is_remote or self._has_sum_overflow:
            return 0
        model, silo_count = self._context.model, len(self._context.silos.names)
        is_allowed = allows_narrow_sum(self._context.ledger.get_latest("step"))
        return choose_sum_bit_count(model, kind, silo_count) if is_allowed else 0

    def _choose_dealers(self, kind: Kind, row_counts: dict[int, int]) -> list[int]:
        if self._stream is not None:
            return self._stream.choose_dealers(kind, row_counts)
        model, silo_loads = self._context.model, self._stragglers.silo_loads
        task_costs = [task.cost for task in list_parameter_tasks(model, kind)]
        return silo_loads.choose_dealers(row_counts, count_term_bytes(model, kind), task_costs)

    def _has_capacity(self) -> bool:
        if self._stream is not None:
            return self._stream.has_capacity()
        depth = PIPELINE_DEPTH if self._context.model.has_final_plans else PIPELINE_DEPTH - 1
        first = self._attempts[0]
        if first.position.step < self._top_up_step + PAUSE_WINDOW_STEPS and not first.is_plan_final:
            depth = 1
        return sum(attempt.kind != "checkpoint" for attempt in self._attempts) < depth

    def _open_successor(self) -> None:
        """Keep the pipeline full."""
        execution = self._attempts[-1].execution if self._attempts else None
        if execution is None or not self._has_capacity():
            return
        head = execution.next_head
        may_open = head.kind in ("step", "checkpoint") and self._has_hellos(head)
        if may_open and (next_kind := self._get_next_kind(head)):
            self._open_attempt(next_kind, head)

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
        self._undeferrable_names = []
        if isinstance(outcome, messages.Failure):
            if outcome.reason == PLAN_REFUSAL and attempt.kind == "step":
                self._undeferrable_names = self._list_deferred_names(attempt)
            if attempt.failed_link is not None:
                self._stragglers.failures.record_failure(attempt.failed_link)
            raise AttemptFailedError(outcome.reason)
        execution, record = outcome
        attempt.is_committing = True
        await execution.commit_record(record)
        self._stragglers.failures.remove_links(cast("Plan", attempt.plan).links)
        self._attempts.remove(attempt)
        self._membership.record_commit()
        execution.close()
        queued_count = 0
        if self._stream is not None:
            self._stream.record_commit(record.attempt)
            queued_count = len(self._attempts)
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
        execution = await attempt.opening
        attempt.begin_time = asyncio.get_running_loop().time()
        context.peer.send(
            messages.Begin(execution.attempt.id, context.ledger.head_hash, execution.seed_hash)
        )
        self._open_successor()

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

        remedy = self._stragglers.wait_for_retry_reason(
            attempt.kind, attempt.position, cast("Plan", attempt.plan), attempt.unfinished_links
        )
        outcome = await run_first(compute_record(), remedy)
        if isinstance(outcome, str):
            self._retain_attempt(attempt, execution)
            raise AttemptFailedError(outcome)
        return execution, outcome

    async def _finalize_plan(self, attempt: OpenAttempt, execution: CoordinatorAttempt) -> None:
        """Wait until no silo's pause can delay the commit."""
        await execution.has_results.wait()
        # The cancellation arrives some iterations after a failure or a drop.
        if attempt in self._attempts and not attempt.failure.done():
            attempt.is_plan_final = True
            self._context.peer.send(messages.FinalizePlan(execution.attempt.id))
            write = execution.finalize_plan()
            self._open_successor()
            await write

    def _retain_attempt(self, attempt: OpenAttempt, execution: CoordinatorAttempt) -> None:
        """Offer a late attempt as the base of a top-up, if its terms are valid."""
        has_valid_terms = len(attempt.state_digests) == 1 and not attempt.failure.done()
        is_base = attempt.kind == "step" and self._stragglers.allows_top_ups and not attempt.base
        if (
            is_base
            and has_valid_terms
            and (plan := self._stragglers.find_plan("step", attempt.position))
        ):
            finished_links = set(cast("Plan", attempt.plan).links) - attempt.unfinished_links
            seconds = attempt.last_done_time - cast("float", attempt.begin_time)
            base = TopUpBase(execution.attempt, finished_links, seconds)
            base = base.restrict_links(self._context.silos.layout, plan)
            if base.finished_links:
                self._base, attempt.retained_links = base, base.finished_links
                self._context.workers.retain_attempt(execution.attempt.id)

    def _drop_attempts(self) -> None:
        if self._stream is not None:
            self._stream.record_abort()
        for attempt in reversed(self._attempts):  # Each would start when its parent closes.
            discard_futures([attempt.opening])
            self._context.peer.send(
                messages.Close(attempt.proposal_id, bool(attempt.retained_links))
            )
            if attempt.execution is not None and attempt.plan is not None:
                attempt.execution.close()
                for link in attempt.plan.links:
                    is_retained = link in attempt.retained_links
                    link.connection.send(messages.Close(attempt.execution.attempt.id, is_retained))
        self._attempts.clear()
        self._cache_id = b""

    def _find_attempts(self, attempt_id: bytes) -> list[OpenAttempt]:
        """An empty ID matches every attempt."""
        prefix = attempt_id[: messages.NONCE_BYTES]
        return [attempt for attempt in self._attempts if attempt.proposal_id.startswith(prefix)]

    def _handle_failure(self, failure: messages.Failure, link: SiloLink | None = None) -> None:
        for attempt in self._find_attempts(failure.attempt_id):
            attempt.fail(failure, link)
        if self._base and self._base.awaits_upload(failure.attempt_id, link):
            self._base = None
        for attempt in self._attempts:
            if attempt.base and attempt.base.awaits_upload(failure.attempt_id, link):
                attempt.fail(failure, link)

    def _handle_sum_overflow(self, link: SiloLink, attempt_id: bytes) -> None:
        reason = f"{link.name} reports that {SUM_OVERFLOW}; the run continues with 64 bits"
        if not self._has_sum_overflow:
            self._context.monitor.record_event("warning", reason=reason)
        self._has_sum_overflow = True
        self._handle_failure(messages.Failure(attempt_id, reason))

    def _handle_worker_loss(self, reason: str) -> None:
        self._is_cache_lost, self._base = True, None
        self._handle_failure(messages.Failure(b"", reason))

    def _handle_disconnection(self, link: SiloLink) -> None:
        self._membership.remove_link(link)
        self._stragglers.remove_link(link)
        for attempt in self._attempts:
            if attempt.plan and link in attempt.plan.links and not attempt.is_plan_final:
                attempt.fail(messages.Failure(b"", f"{link.name} is disconnected"))

    def _handle_silo_message(self, link: SiloLink, message: Any) -> None:
        if isinstance(message, messages.Pong):
            plan = self._attempts[0].plan if self._attempts else None
            message = self._membership.filter_pong(link, message, bool(plan and link in plan.links))
        elif isinstance(message, messages.Subscribe):
            self._membership.add_link(link)
        self._stragglers.handle_message(link, message)
        if isinstance(message, messages.Pong) and self._attempts:
            self._attempts[0].progress_counts[link] = message.progress_count
        if isinstance(message, messages.Done):
            for attempt in self._find_attempts(message.attempt_id):
                attempt.unfinished_links.discard(link)
                attempt.last_done_time = asyncio.get_running_loop().time()
                attempt.state_digests.add(message.state_digest)
                if self._stream is not None:
                    self._stream.record_done(link.silo_index, message.attempt_id)
                if not attempt.unfinished_links:
                    attempt.all_finished.set()
        elif isinstance(message, messages.Failure) and message.reason == PLAN_REFUSAL:
            self._handle_failure(message)
        elif isinstance(message, messages.Failure) and message.reason == SUM_OVERFLOW:
            self._handle_sum_overflow(link, message.attempt_id)
        elif isinstance(message, messages.Failure):
            reason = f"{message.reason} (replica {link.hello.replica_index} of {link.name})"
            self._handle_failure(messages.Failure(message.attempt_id, reason), link)
        elif not self._attempts or self._attempts[-1].plan is None:
            self._context.changes.notify()

    async def _follow_helper(self) -> None:
        while True:
            match message := await self._inbox.get():
                case messages.Accept(proposal_id):
                    for attempt in self._find_attempts(proposal_id):
                        if attempt.acceptance.done():
                            raise ProtocolViolation("the helper accepted an attempt twice")
                        attempt.acceptance.set_result(message)
                case messages.WorkerWeights(weights):
                    if not self._context.silos.rules.are_valid_weights(weights):
                        raise ProtocolViolation("the helper's worker weights are not valid")
                    self._helper_weights = weights
                case messages.FinalPlan():
                    self._context.final_plan.plan = message
                case messages.LinkReport():
                    self._membership.handle_report(message, 1)
                case messages.Waiting():
                    self._waits.handle_helper_report(message, self._stop_step)
                case messages.Failure():
                    self._handle_failure(quote_failure(self._context.peer.peer_name, message))
                case _:
                    refuse_message(self._context.peer, message)

    def _get_awaited_names(self) -> list[str]:
        context = self._context
        unseen_names = context.silos.get_unseen_names() + self._waits.missing_at_helper
        if names := self._membership.get_unlinked_names() + unseen_names:
            return names
        if self._waits.get_overdue_names is not None:
            return self._waits.get_overdue_names()
        if self._attempts and (attempt := self._attempts[0]).plan is None:
            return self._stragglers.get_absent_names(attempt.kind, attempt.position)
        if self._failures.has_recovered(self._get_running_seconds()):
            return self._stragglers.get_late_names()
        return list(self._stragglers.awaited_seconds) or self._undeferrable_names

    def _get_wait_cause(self, names: list[str]) -> messages.WaitCause:
        if self._context.peer.peer_name in self._waits.missing_at_helper:
            return "approval"
        is_failing = self._failures.is_repeating(self._get_running_seconds())
        if is_failing or self._waits.helper_cause == "failures":
            return "failures"
        is_validating = self._attempts and self._attempts[0].kind == "validation"
        return "validation" if is_validating and not names else ""

    async def _report_status(self) -> None:
        """Name who is awaited, in the status of both coordinators and of every silo."""
        context = self._context
        wait_filter, forwarder = WaitFilter(), WaitForwarder()
        while True:
            down_names = self._membership.get_down_names()
            down_names += [context.peer.peer_name] * self._peer_link.is_silent
            state, names = wait_filter.choose_names(down_names, self._get_awaited_names())
            cause = self._get_wait_cause(names)
            reason = self._failures.last_reason or "the helper reports restarts of the orchestrator"
            detail = f"attempts keep failing: {reason}" * (cause == "failures")
            context.report_state(state, names, self._stragglers.awaited_seconds, cause, detail)
            if names or cause or forwarder.sent_names:
                connections = [link.connection for link in context.silos.iterate_links()]
                forwarder.send_names(names, [context.peer, *connections], cause)
            rate_limit_seconds = len(forwarder.sent_names) / MAX_STATUS_MESSAGES_PER_SECOND
            await asyncio.sleep(max(STATUS_INTERVAL_SECONDS, rate_limit_seconds))
