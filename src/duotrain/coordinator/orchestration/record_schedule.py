"""Decides the kind of each next record, and the step at which the session ends the run."""

import functools

from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.planning.party_waits import PartyWaits
from duotrain.coordinator.release_gate import ReleaseGate
from duotrain.errors import ConfigError
from duotrain.protocol import messages
from duotrain.protocol.release_policy import requires_consent
from duotrain.runtime.options import NodeOptions
from duotrain.training.bank_metrics import check_evaluation_rows
from duotrain.training.schedule import ChainHead, Kind, get_next_kind, get_stop_step


class RecordSchedule:
    def __init__(self, context: ServerContext, options: NodeOptions) -> None:
        self.stop_step = get_stop_step(options.job, options.stop_step)
        self.gate = ReleaseGate(context)
        self.waits = PartyWaits(context)
        self._context = context
        self._options = options
        self._job = options.job
        self._skips_to_export = False

    def check_position(self, position: ChainHead) -> None:
        if position.step > self.stop_step:
            raise ConfigError(
                f"--steps is {self.stop_step}, but the run has committed {position.step} steps; "
                "give at least that many, or start a new run"
            )

    async def wait_for_silos(self, position: ChainHead) -> None:
        """Call once, before the session's first attempt."""
        await self._wait_for_hellos(position)
        await self.waits.wait_for_subscriptions(position.step >= self.stop_step)
        self.gate.check_stop_step(self.stop_step)

    def has_hellos(self, position: ChainHead) -> bool:
        """Return whether every silo that the record after position requires has connected."""
        kind = get_next_kind(self._job, position, self.stop_step, True)
        self.gate.require_deferred_silos(position, kind)
        return bool(self.waits.absent_names) or not self._context.silos.get_unseen_names()

    async def _wait_for_hellos(self, position: ChainHead) -> None:
        await self._context.changes.wait_until(lambda: self.has_hellos(position))

    def skip_to_export(self, detail: str) -> None:
        self._skips_to_export = True
        reason = f"the model of step {self.stop_step} is released {detail}"
        self._context.monitor.record_event("warning", reason=reason)

    async def omit_absent_silos(self) -> None:
        """Return once silos count as absent. Only the export may commit without their heads.

        A repeated export needs no --steps, because a silo that has the model may have exited.
        """
        options, export = self._options, self._context.ledger.get_latest("export")
        is_exported = export is not None and export.step == self.stop_step
        is_repeated = is_exported and self.gate.get_head().kind == "validation"
        stop_step = self.stop_step if is_repeated else options.stop_step
        self.waits.absent_names = names = await self.gate.wait_for_absent_names(
            stop_step, options.absence_timeout_seconds
        )
        is_private = not requires_consent(self._context.model)
        condition = ", unless it needs every bank's consent" if is_private else ""
        self.skip_to_export(
            f"without {', '.join(names)}, and without a new validation{condition}; only the banks "
            "that are present have confirmed that the servers hold every committed step"
        )

    async def choose_next_kind(self, position: ChainHead) -> Kind | None:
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

            get_names = functools.partial(self.waits.get_names_behind, position.record_index)
            await self.waits.wait_for_reports(list_decisions, get_names)
            if any(list_decisions()):
                self.stop_step = position.step
        return self.get_next_kind(position)

    def get_next_kind(self, position: ChainHead) -> Kind | None:
        if self._skips_to_export:
            return None if position.kind == "export" else "export"
        has_validation_rows = any(self._context.silos.validation_counts)
        check_evaluation_rows(self._job, has_validation_rows)
        kind = get_next_kind(self._job, position, self.stop_step, has_validation_rows)
        is_last_validation = kind == "validation" and position.step >= self.stop_step
        if is_last_validation and self.gate.refuses_validation(position.step):
            self.skip_to_export("without validation metrics, because a bank refuses further rows")
            return self.get_next_kind(position)
        return kind

    def create_run_end(self) -> messages.RunEnded:
        context = self._context
        is_final = self.stop_step == self._job.training.steps or any(
            link.applied.has_stopped for link in context.silos.iterate_links()
        )
        # The helper stores a final end, so only an early release can reopen after a clearing.
        has_failure = not is_final and context.range_checks.file.failure is not None
        may_validate = self.waits.absent_names or (
            has_failure and any(context.silos.validation_counts)
        )
        may_reopen = bool(may_validate) and self.gate.get_head().is_unvalidated_export
        return messages.RunEnded(
            context.ledger.head_hash, self.stop_step, is_final and not may_reopen, may_reopen
        )
