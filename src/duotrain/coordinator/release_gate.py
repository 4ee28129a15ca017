"""Applies protocol/release_policy.py to one coordinator's chain and silos, for one session.

The gate stores nothing. It decides from the `[run]` table, the chain and the silos' hellos, before
an attempt is accepted. A committed export is delivered without conditions.
"""

import asyncio
import bisect
import functools

from duotrain.commit.record import EMPTY_CHAIN_HASH, compute_record_hash
from duotrain.coordinator.attempt import ServerContext
from duotrain.errors import ConfigError
from duotrain.protocol.attempts import get_chain_head
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.messages import ModelExport, SiloHello
from duotrain.protocol.release_policy import (
    Ancestors,
    RunTerms,
    check_job_minimums,
    check_logits,
    check_lost_release,
    check_minimums,
    check_release_step,
    check_rows_after_release,
    check_step_after_validation,
    compute_inputs_hash,
    is_release,
    is_release_step,
    may_have_lost_release,
    omits_validation,
    refuse_second_release,
    repeats_release,
    requires_consent,
    sends_logits,
)
from duotrain.runtime.run_end import wait_until_idle
from duotrain.training.passes import ROW_KINDS
from duotrain.training.release_bound import describe_shortfall
from duotrain.training.schedule import ChainHead, Kind, get_next_kind


class ReleaseGate:
    """Each coordinator has its own, so one that follows the protocol is enough."""

    def __init__(self, context: ServerContext) -> None:
        self._context = context
        export = context.ledger.get_latest("export")
        self._released_step = export.step if export else 0
        self._is_private = not requires_consent(context.model)
        self._has_earlier_export = functools.cache(self._search_export)

    def get_head(self) -> ChainHead:
        ledger = self._context.ledger
        head = get_chain_head(ledger.head)
        if head.kind == "export" and ledger.get_record(head.record_index - 1).kind != "validation":
            return head._replace(is_unvalidated_export=True)
        return head

    def require_deferred_silos(self, parent: ChainHead, kind: Kind | None) -> None:
        """Only a scheduled step, checkpoint or intermediate export may open without the hello of
        a deferred silo, which has its consent and its count of validation rows."""
        job, silos = self._context.model.job, self._context.silos
        if silos.roster.optional_indexes:
            kinds = {kind, get_next_kind(job, parent, job.training.steps, True)}
            is_interval_export = kinds == {"export"} and parent.step < job.training.steps
            is_scheduled = kinds <= {"step", "checkpoint"} or (
                is_interval_export and not self._is_private
            )
            has_lost_release = self._is_private and may_have_lost_release(self._context.ledger.run)
            if not is_scheduled or has_lost_release or self._list_rewound_releases():
                silos.roster.require_every_silo()

    def check_consent(self, kind: Kind, parent: ChainHead) -> None:
        """Raise RunHalted if the attempt needs a consent that some bank has not given."""
        if parent.kind == "export":
            self._released_step = parent.step
        job, step = self._context.model.job, parent.step + (kind == "step")
        if not self._is_private or 0 < step == self._released_step:
            return
        terms = self._get_terms()
        if kind in ROW_KINDS and self._released_step:
            names = self._list_refusing_names()
            check_rows_after_release(terms, self._released_step, self.get_head().step, names)
        if (kind, parent.kind) == ("step", "validation"):
            check_step_after_validation(terms, parent.step, self._list_refusing_names())
        self._check_rewound_releases(kind, step, parent.record_index)
        if kind in ROW_KINDS:
            check_logits(terms, self._context.model, kind, parent.step, self._list_refusing_names())
        if is_release(job, kind, step):
            self._check_new_model(step)
        elif kind == "setup":
            stop_step = terms.run.release_step or job.training.steps
            check_job_minimums(terms, stop_step, self._list_refusing_names())
        if may_have_lost_release(run := self._context.ledger.run):
            names, releases = self._list_refusing_names(), self._list_rewound_releases()
            is_presented = any(release.step == run.lost_release_step for release in releases)
            check_lost_release(job, run, kind, step, names, is_presented)

    def has_every_consent(self, kind: Kind, step: int) -> bool:
        """Return the value of that field of an attempt."""
        is_checked = self._is_private and is_release(self._context.model.job, kind, step)
        return is_checked and not self._list_refusing_names()

    def check_stop_step(self, stop_step: int) -> None:
        """Raise an error before the silos send any row toward an export that would be refused.

        A refused early end raises ConfigError, so one operator's --steps stops no other node.
        """
        if not self._is_private or not stop_step or self._released_step:
            return
        if any(stop_step != release.step for release in self._list_rewound_releases()):
            self._check_rewound_releases("export", stop_step, parent_index=None)
        check_job_minimums(self._get_terms(), stop_step, self._list_refusing_names())
        try:
            self._check_new_model(stop_step)
        except RunHalted as error:
            raise ConfigError(str(error)) from None

    def refuses_validation(self, step: int) -> bool:
        """Return whether some bank contributes no rows at step, because another model exists,
        or could follow the validation, or because that of a stored run would give out logits."""
        job, releases = self._context.model.job, self._list_rewound_releases()
        has_other_model = step > self._released_step or releases
        has_logits = self._is_private and sends_logits(self._context.model, "validation")
        needs_consent = has_logits or (self._released_step and has_other_model)
        may_differ = any(item.step == step and omits_validation(job, item) for item in releases)
        return bool((needs_consent or may_differ) and self._list_refusing_names())

    def list_required_names(self, step: int) -> list[str]:
        """Return the absent banks that an export at step waits for.

        A bank with another `[run]` table has not approved it. Unless the table states what a
        rewind has lost, any bank may have an early model that no present bank remembers.
        """
        context, names = self._context, self._context.silos.get_unseen_names()
        if 0 < step == self._released_step:
            return []
        is_early = self._is_private and 0 < step < context.model.job.training.steps
        run = context.ledger.run
        is_unstated = run.rewind_count and run.lost_release_step is None
        if is_early and is_unstated and not self._list_rewound_releases():
            return names
        return [name for name in names if name in context.other_table_names]

    def needs_every_consent(self, step: int) -> bool:
        """Return whether `check_consent` refuses an export at step while any bank is absent."""
        context, job = self._context, self._context.model.job
        if not self._is_private or 0 < step == self._released_step:
            return False
        releases = self._list_rewound_releases()
        return bool(
            describe_shortfall(job, step, context.silos.layout.stream.training_row_count)
            or not is_release_step(job, context.ledger.run, step, has_stopped=True)
            or context.ledger.run.lost_release_step not in (None, 0, step)
            or any(release.parent_hash != context.ledger.head_hash for release in releases)
        )

    def _check_new_model(self, step: int) -> None:
        holder_names = {
            name
            for name, hello in self._list_hellos()
            if hello.release and hello.release.step == step
        }
        names = [name for name in self._list_refusing_names() if name not in holder_names]
        self._check_minimums(step)
        job, run = self._context.model.job, self._context.ledger.run
        # Before run.release_step, the helper then waits for a bank's report of early stopping.
        check_release_step(job, run, step, names, has_stopped=True)

    def _check_minimums(self, step: int) -> None:
        row_count = self._context.silos.layout.stream.training_row_count
        check_minimums(self._context.model.job, step, row_count, self._list_refusing_names())

    def _get_terms(self) -> RunTerms:
        context = self._context
        row_count = context.silos.layout.stream.training_row_count
        return RunTerms(context.model.job, context.ledger.run, row_count)

    def _get_ancestors(self, release: ModelExport, parent_hash: bytes) -> Ancestors:
        ledger, job = self._context.ledger, self._context.model.job
        setup_attempt = ledger.get_record(0).attempt if ledger.record_count else b""
        step_record = ledger.get_latest("step")
        step_hash = compute_record_hash(step_record) if step_record else b""
        head, has_same_inputs = get_chain_head(ledger.head), False
        if setup_attempt != release.setup_attempt and ledger.run.lost_release_step != 0:
            roster = self._context.silos.roster.create_entries(release.setup_attempt)
            has_same_inputs = compute_inputs_hash(job, roster) == release.inputs_hash
        is_validated = (head.kind, head.step) == ("validation", release.step)
        return Ancestors(
            setup_attempt, head.step, step_hash, parent_hash, is_validated, has_same_inputs
        )

    def _check_rewound_releases(self, kind: Kind, step: int, parent_index: int | None) -> None:
        ledger, job = self._context.ledger, self._context.model.job
        for release in self._list_rewound_releases():
            names = self._list_refusing_names()
            is_head = parent_index == ledger.record_count - 1
            parent_hash = ledger.head_hash if is_head else EMPTY_CHAIN_HASH
            ancestors = self._get_ancestors(release, parent_hash)
            if names and not repeats_release(job, release, kind, step, ancestors):
                refuse_second_release(self._get_terms(), release, ancestors, names)

    def _list_rewound_releases(self) -> list[ModelExport]:
        """Return the releases of a private job that a silo presents and the chain lacks."""
        if not self._is_private:
            return []
        releases = dict.fromkeys(hello.release for _, hello in self._list_hellos())
        return [release for release in releases if release and not self._is_logged(release)]

    def _is_logged(self, release: ModelExport) -> bool:
        if release.index >= 0:
            return self._context.ledger.has_record(release.index, release.record_hash)
        if release.step < self._released_step:
            return self._has_earlier_export(release.step)
        return release.step == self._released_step

    def _search_export(self, step: int) -> bool:
        """Return whether the chain has an export of step."""
        ledger = self._context.ledger
        indexes = range(ledger.record_count)
        start, end = (
            bisect.bisect_left(indexes, value, key=lambda index: ledger.get_record(index).step)
            for value in (step, step + 1)
        )
        return any(ledger.get_record(index).kind == "export" for index in range(start, end))

    def _list_refusing_names(self) -> list[str]:
        """An absent bank has not consented. A deferred one contributes nothing to the attempt."""
        silos = self._context.silos
        known_indexes = silos.roster.optional_indexes.union(silos.roster.hellos)
        names = {name for index, name in enumerate(silos.names) if index not in known_indexes}
        names |= {name for name, hello in self._list_hellos() if not hello.allows_gradient_sharing}
        return sorted(names)

    def _list_hellos(self) -> list[tuple[str, SiloHello]]:
        silos = self._context.silos
        hellos = [(silos.names[index], hello) for index, hello in silos.roster.hellos.items()]
        return hellos + [(link.name, link.hello) for link in silos.iterate_links()]

    async def wait_for_absent_names(
        self, stop_step: int | None, timeout_seconds: float
    ) -> list[str]:
        """Return the silos that a release at stop_step should not wait for any longer.

        It never returns unless the session began at stop_step, so no step lacks a silo's head.
        """
        silos, head = self._context.silos, self.get_head()
        if head.kind is None or head.step != stop_step:
            await asyncio.Event().wait()
        seen_names: set[str] = set()

        def is_waiting_useful() -> bool:
            names = {link.name for link in silos.iterate_links()}
            has_arrival = not names <= seen_names
            seen_names.update(names)
            return has_arrival or len(names) in (0, len(silos.names))

        await wait_until_idle(is_waiting_useful, timeout_seconds)
        if names := self.list_required_names(head.step):
            reason = f"the release waits for {', '.join(names[:5])}"
            if set(names) <= self._context.other_table_names:
                reason += ", whose consortium file has another [run] table"
            else:
                reason = (
                    f"after a rewind, {reason}, which may have a model that the servers lost; if "
                    "no bank has one, repeat `duotrain rewind` with --lost-release 0"
                )
            self._context.monitor.record_event("warning", reason=reason)
            await wait_until_idle(
                lambda: is_waiting_useful() or self.list_required_names(head.step), timeout_seconds
            )
        return [name for name, links in zip(silos.names, silos.links, strict=True) if not links]
