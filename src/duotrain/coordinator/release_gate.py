"""Applies protocol/release_policy.py to one coordinator's chain and silos, for one session."""

import asyncio
import bisect
import functools
from collections.abc import Iterable

from duotrain.commit.record import EMPTY_CHAIN_HASH, Record, compute_record_hash
from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.finished_consents import FinishedConsents
from duotrain.protocol.attempts import get_chain_head
from duotrain.protocol.messages import ModelRelease, SiloHello
from duotrain.protocol.release_policy import (
    Ancestors,
    check_rows_after_release,
    check_step_after_validation,
    refuse_second_release,
    repeats_release,
    requires_consent,
)
from duotrain.runtime.run_end import wait_until_idle
from duotrain.training.passes import ROW_KINDS
from duotrain.training.schedule import ChainHead, Kind, get_next_kind


class ReleaseGate:
    """Each coordinator has its own, so one that follows the protocol is enough."""

    def __init__(self, context: ServerContext) -> None:
        self._context = context
        export = context.ledger.get_latest("export")
        self._released_step = export.step if export else 0
        self._has_every_consent = requires_consent(context.model)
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
        if silos.optional_indexes:
            kinds = {kind, get_next_kind(job, parent, job.training.steps, True)}
            is_interval_export = kinds == {"export"} and parent.step < job.training.steps
            is_scheduled = kinds <= {"step", "checkpoint"} or (
                is_interval_export and self._has_every_consent
            )
            if not is_scheduled or self._list_rewound_releases():
                silos.require_every_silo()

    def check_consent(self, kind: Kind, parent: ChainHead) -> None:
        """Raise RunHalted if the attempt could lead to a second model, against a bank's will."""
        if parent.kind == "export":
            self._released_step = parent.step
        if kind in ROW_KINDS and self.refuses_rows():
            names = self._list_refusing_names()
            check_rows_after_release(self._released_step, self.get_head().step, names)
        if (kind, parent.kind) == ("step", "validation") and not self._has_every_consent:
            check_step_after_validation(parent.step, self._list_refusing_names())
        self._check_rewound_releases(kind, parent.step + (kind == "step"), parent.record_index)

    def check_stop_step(self, stop_step: int) -> None:
        """Raise RunHalted before the silos send any row toward an export that would be refused."""
        if any(stop_step < release.step for release in self._list_rewound_releases()):
            self._check_rewound_releases("export", stop_step, parent_index=None)

    def refuses_rows(self) -> bool:
        """Return whether the chain has a release, after which some bank contributes no rows."""
        return bool(self._released_step and self._list_refusing_names())

    def needs_every_silo(self) -> bool:
        """Return whether even an export needs each bank's hello. A repeated export does not."""
        if releases := self._list_rewound_releases():
            return any(item.parent_hash != self._context.ledger.head_hash for item in releases)
        return self._may_have_rewound_release()

    def _may_have_rewound_release(self) -> bool:
        """After a rewind, any absent bank may have a model that no present bank remembers."""
        return not self._has_every_consent and self._context.ledger.run.rewind_count > 0

    async def check_delivery(
        self, silo_index: int, record: Record, timeout_seconds: float, consents: FinishedConsents
    ) -> None:
        """Raise RunHalted if a committed record would give this bank a second model.

        It may have committed while the bank, or its replica with the first model, was absent. A
        release that a step follows has had every bank's consent. The orchestrator waits
        timeout_seconds for the consent of absent banks, and the helper without a limit, unless
        every bank has already consented to this model. No bank can withdraw its consent to an
        export that this server has already sent to this bank.
        """
        if record.kind not in ("validation", "export") or self._has_every_consent:
            return
        context, silos, job = self._context, self._context.silos, self._context.model.job
        ledger, silo_name = context.ledger, silos.names[silo_index]
        if not record.step or record.step < self.get_head().step:
            return

        def list_absent_names() -> list[str]:
            if silos.rewound_releases.has_consent(ancestors.step_hash):
                return []
            names = (name for index, name in enumerate(silos.names) if index not in silos.hellos)
            if self.get_head().kind != "export":
                return list(names)
            return [name for name in names if not consents.has_consent(name, ledger.head_hash)]

        def is_decided() -> bool:
            return bool(self._list_refusing_names()) or not list_absent_names()

        ancestors = self._get_ancestors(record.parent_hash)
        if silos.rewound_releases.is_recipient(silo_name, ancestors.step_hash):
            return
        for release in self._find_rewound_releases([silo_index]):
            if compute_record_hash(record) == release.parent_hash:
                continue  # The rewound export had this validation.
            if repeats_release(job, release, record.kind, record.step, ancestors):
                continue
            if context.server_index:
                await context.changes.wait_until(is_decided)
            else:
                await context.changes.wait_with_timeout(is_decided, timeout_seconds)
            if names := self._list_refusing_names() + list_absent_names():
                refuse_second_release(job, release, None, names)
            recipient_names = [silo_name] if record.kind == "export" else []
            silos.rewound_releases.store_consent(ancestors.step_hash, recipient_names)

    def _get_ancestors(self, parent_hash: bytes) -> Ancestors:
        ledger = self._context.ledger
        setup_attempt = ledger.get_record(0).attempt if ledger.record_count else b""
        step_record = ledger.get_latest("step")
        step_hash = compute_record_hash(step_record) if step_record else b""
        return Ancestors(setup_attempt, get_chain_head(ledger.head).step, step_hash, parent_hash)

    def _check_rewound_releases(self, kind: Kind, step: int, parent_index: int | None) -> None:
        ledger, job = self._context.ledger, self._context.model.job
        for release in self._list_rewound_releases():
            names = self._list_refusing_names() + self._context.silos.get_unseen_names()
            is_head = parent_index == ledger.record_count - 1
            ancestors = self._get_ancestors(ledger.head_hash if is_head else EMPTY_CHAIN_HASH)
            if names and not repeats_release(job, release, kind, step, ancestors):
                refuse_second_release(job, release, ancestors, names)

    def _list_rewound_releases(self) -> list[ModelRelease]:
        """Return none if consent cannot matter."""
        if self._has_every_consent:
            return []
        return self._find_rewound_releases(range(len(self._context.silos.names)))

    def _find_rewound_releases(self, silo_indexes: Iterable[int]) -> list[ModelRelease]:
        """Return the releases that any replica of these banks has presented and the chain lacks."""
        ledger, silos = self._context.ledger, self._context.silos

        def is_logged(release: ModelRelease) -> bool:
            if release.index >= 0:
                return ledger.has_record(release.index, release.record_hash)
            if release.step < self._released_step:
                return self._has_earlier_export(release.step)
            return release.step == self._released_step

        releases: list[ModelRelease | None] = []
        for index in silo_indexes:
            releases += [link.hello.release for link in silos.links[index]]
            releases += silos.rewound_releases.get_releases(silos.names[index])
        return [item for item in dict.fromkeys(releases) if item and not is_logged(item)]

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
        names, hellos = self._context.silos.names, self._list_hellos()
        return sorted({names[i] for i, hello in hellos if not hello.allows_gradient_sharing})

    def _list_hellos(self) -> list[tuple[int, SiloHello]]:
        silos = self._context.silos
        replica_hellos = ((link.silo_index, link.hello) for link in silos.iterate_links())
        return [*silos.hellos.items(), *replica_hellos]

    async def wait_for_absent_names(
        self, stop_step: int | None, timeout_seconds: float
    ) -> list[str]:
        """Return the silos that a release at stop_step should not wait for any longer.

        It never returns unless the session began at stop_step, so no step lacks a silo's head.
        """
        silos, head = self._context.silos, self._context.ledger.head
        if head is None or head.step != stop_step:
            await asyncio.Event().wait()
        seen_names: set[str] = set()

        def is_waiting_useful() -> bool:
            names = {link.name for link in silos.iterate_links()}
            has_arrival = not names <= seen_names
            seen_names.update(names)
            return has_arrival or len(names) in (0, len(silos.names))

        def list_required_names() -> list[str]:
            """With a known rewound release, check_consent decides instead."""
            may_be_second = self._may_have_rewound_release() and self.get_head().kind != "export"
            is_unknown = may_be_second and not self._list_rewound_releases()
            return silos.get_unseen_names() if is_unknown else []

        await wait_until_idle(is_waiting_useful, timeout_seconds)
        if required_names := list_required_names():
            reason = (
                f"after a rewind, the release waits for {', '.join(required_names[:5])}, which may "
                "have a model that the servers lost"
            )
            self._context.monitor.record_event("warning", reason=reason)
            await wait_until_idle(
                lambda: is_waiting_useful() or bool(list_required_names()), timeout_seconds
            )
        return [name for name, links in zip(silos.names, silos.links, strict=True) if not links]
