"""The active coordinator's side of the copy to its standby.

The standby first catches up while training continues. From its admission on, the ledger confirms a
record only once the standby holds it, so a takeover loses no record and can repeat no export.
The seeds of a final plan's sum wait for the standby too, so a takeover gives no bank a second sum.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import NamedTuple

from duotrain.commit.chain import Entry, get_head_hash
from duotrain.commit.errors import SessionError
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.payload_store import MAX_STAGED_PAYLOAD_COUNT
from duotrain.commit.persistence.spool import encode_entries, pad_to_words
from duotrain.commit.record import EMPTY_CHAIN_HASH
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.standby.replica_link import ReplicaLink
from duotrain.coordinator.standby.takeover_timer import RETRY_SECONDS
from duotrain.coordinator.standby.terms import TermMachine
from duotrain.protocol import standby_messages as standby
from duotrain.protocol.messages import FinalPlan
from duotrain.protocol.standby_messages import RunOutcome
from duotrain.ring.types import Words
from duotrain.system.concurrency import Notifier

MAX_ADMISSION_LAG_COUNT = 8
"""Commits wait for the copy of the last records before an admission."""
MAX_LAG_RATIO = 0.9
"""A round of the copy that leaves more of the previous lag is the last before the admission."""
MAX_QUEUED_BYTES = 2**26
"""Above this, no staged payload is sent. The standby fetches it once a record names it."""
FLUSH_TIMEOUT_SECONDS = 1.0


class _Snapshot(NamedTuple):
    prune_index: int
    entry: Entry | None
    outcome: RunOutcome

    def get_key(self) -> tuple[int, bytes, RunOutcome]:
        return self.prune_index, get_head_hash(self.entry), self.outcome


class LogSender:
    """The ledger's Mirror. The owner notifies `changes` after each change of `terms`."""

    def __init__(
        self,
        ledger: Ledger,
        metrics: MetricsStore,
        final_plan: FinalPlanStore,
        terms: TermMachine,
        changes: Notifier,
        get_outcome: Callable[[], RunOutcome],
    ) -> None:
        self._ledger = ledger
        self._reader = ledger.create_reader()
        self._metrics = metrics
        self._final_plan = final_plan
        self._terms = terms
        self._changes = changes
        self._get_outcome = get_outcome
        self._link: ReplicaLink | None = None
        self._confirmable: Entry | None = None
        self._stored: _Snapshot | None = None
        self._copied_plan: FinalPlan | None = None
        self._next_index, self._sent_hash = 0, EMPTY_CHAIN_HASH
        self._is_synchronous = False
        self.standby_free_bytes = math.inf
        self.is_blocked = False
        """The newest copy lacked a record or a payload."""
        self._repair_record_count: int | None = None
        self._payload_count = 0
        self._abandonment_checks: dict[int, Callable[[], bool]] = {}

    def send_payload(self, payload: Words, is_abandoned: Callable[[], bool]) -> None:
        if self._link is None or not self._is_synchronous:
            return
        if (connection := self._link.connection).queued_bytes <= MAX_QUEUED_BYTES:
            checks, number = self._abandonment_checks, self._payload_count
            abandoned_numbers = [index for index, check in checks.items() if check()]
            connection.send(standby.StagedPayload(number, abandoned_numbers), payload)
            checks.pop(number - MAX_STAGED_PAYLOAD_COUNT, None)
            checks[number], self._payload_count = is_abandoned, number + 1

    async def probe_standby(self) -> None:
        if not self._terms.admit_loss_report() or self._link is None:
            raise SessionError(
                "A record is missing or corrupt, and this server's other coordinator may have it."
            )
        await self._link.probe_replica()

    async def check_active_role(self, surplus_record_count: int) -> None:
        """After a pause, a replaced coordinator is linked until its timeout.

        One that only announces an end commits nothing, so the other server may copy one record.
        """
        terms = self._terms
        while not terms.is_alone:
            if terms.end_hash is not None and (terms.is_end_final or surplus_record_count <= 1):
                return
            if self._link is not None:
                with contextlib.suppress(SessionError):
                    await self._link.probe_replica()
                    return
            elif terms.end_hash is not None:
                raise SessionError("This server's other coordinator may have taken over.")
            await self._changes.wait_for_change()
        if not terms.admit_chain(self._ledger.record_count + max(0, -surplus_record_count)):
            raise SessionError(
                f"The banks' votes require {terms.term.required_record_count} records, and only "
                "this server's other coordinator may have the last."
            )

    async def fetch_entries(self, start_index: int) -> list[Entry]:
        return [] if self._link is None else await self._link.fetch_entries(start_index)

    async def fetch_payload(self, digest: bytes) -> Words | None:
        return None if self._link is None else await self._link.fetch_payload(digest)

    async def replicate_entry(self, entry: Entry | None) -> None:
        def is_replicated() -> bool:
            if self._is_independent():
                return True
            stored_hash = None if self._stored is None else get_head_hash(self._stored.entry)
            return get_head_hash(entry) in (stored_hash, self._terms.end_hash)

        self._confirmable = entry
        self._changes.notify()
        await self._changes.wait_until(is_replicated)

    def discard_confirmable_entry(self) -> None:
        """Call when this coordinator stops being active. A successor may replace that entry."""
        self._confirmable = None

    async def replicate_plan(self) -> None:
        self._changes.notify()
        await self._changes.wait_until(lambda: self._is_independent() or self._is_plan_copied())

    def _is_independent(self) -> bool:
        return self._terms.is_alone and not self._is_synchronous

    def _is_plan_copied(self) -> bool:
        return self._copied_plan == self._final_plan.stored_plan

    async def flush_state(self) -> None:
        self._changes.notify()
        await self._changes.wait_with_timeout(
            lambda: self._link is None or self.is_stored(), FLUSH_TIMEOUT_SECONDS
        )

    async def serve_standby(self, link: ReplicaLink, chain: standby.ChainPosition) -> None:
        """Run until cancelled. Raise SessionError if the admitted standby cannot be supplied."""
        self._link, self._stored, self._copied_plan = link, None, None
        self._next_index, self._sent_hash = chain.record_count, chain.head_hash
        try:
            await self._send_records(link)
        finally:
            self._link, self._is_synchronous, self.standby_free_bytes = None, False, math.inf
            self._abandonment_checks.clear()
            self._reader.unpin_payloads()
            self._changes.notify()

    async def _send_records(self, link: ReplicaLink) -> None:
        while not await self._catch_up(link):
            self._is_synchronous, self.is_blocked = False, True
            self._changes.notify()
            self._request_repair()
            await asyncio.sleep(RETRY_SECONDS)
        self._reader.unpin_payloads()
        await self._send_plan(link)
        self._terms.admit_standby()
        admission: standby.StandbyAdmitted | None = None

        def create_admission() -> standby.StandbyAdmitted:
            return standby.StandbyAdmitted(self._ledger.has_synchronized)

        def has_update() -> bool:
            return not (
                self._is_plan_copied() and self.is_stored() and admission == create_admission()
            )

        while True:
            if admission != create_admission():
                link.connection.send(admission := create_admission())
            await self._changes.wait_until(has_update)
            await self._send_plan(link)
            if not (self.is_stored() or await self._send_snapshot(link, self._create_snapshot())):
                raise SessionError("The standby needs a record or a payload that is unavailable.")

    async def _send_plan(self, link: ReplicaLink) -> None:
        if (plan := self._final_plan.stored_plan) is not None and not self._is_plan_copied():
            link.connection.send(plan)
            await link.receive_message(standby.PlanStored)
            self._copied_plan = plan
            self._changes.notify()

    async def _catch_up(self, link: ReplicaLink) -> bool:
        """The standby stores each round, so commits wait only for the records of the last one."""
        previous_lag = math.inf
        while True:
            snapshot = _Snapshot(*await self._reader.pin_payloads(), self._get_outcome())
            if not await self._send_snapshot(link, snapshot):
                return False
            self.is_blocked, lag = False, self._ledger.record_count - self._next_index
            if not MAX_ADMISSION_LAG_COUNT < lag < MAX_LAG_RATIO * previous_lag:
                self._is_synchronous = True
                if lag:  # A checkpoint among those records can still prune their payloads.
                    await self._reader.pin_payloads()
                return await self._send_snapshot(link, self._create_snapshot())
            previous_lag = lag

    def _request_repair(self) -> None:
        """The next session copies what is corrupt. One that has committed nothing may be at it."""
        ledger = self._ledger
        if self._repair_record_count != ledger.record_count:
            self._repair_record_count = ledger.record_count
            ledger.close_session()

    def _create_snapshot(self) -> _Snapshot:
        prune_index = self._ledger.prune_index
        entry = self._reader.get_newest_entry(self._confirmable)
        return _Snapshot(prune_index, entry, self._get_outcome())

    def is_stored(self) -> bool:
        stored = self._stored
        return stored is not None and stored.get_key() == self._create_snapshot().get_key()

    async def _send_snapshot(self, link: ReplicaLink, snapshot: _Snapshot) -> bool:
        """Return whether the standby has stored it, which needs every record and payload."""
        prune_index, last, outcome = snapshot
        stop_index = 0 if last is None else last.header.index + 1
        while True:
            entries: list[Entry] = []
            parent_hash = get_head_hash(last)
            if last is not None and self._next_index < stop_index:
                if not (entries := await self._reader.read_entries(self._next_index, last)):
                    return False
                parent_hash = entries[0].header.parent_hash
            if parent_hash != self._sent_hash:
                raise SessionError("The standby has records that are not in this chain.")
            for entry in entries:
                await self._send_metrics(link, entry)
                self._next_index, self._sent_hash = entry.header.index + 1, entry.record_hash
            encoded, is_last = encode_entries(entries), self._next_index == stop_index
            batch = standby.RecordBatch(len(encoded), is_last, prune_index, outcome)
            link.connection.send(batch, pad_to_words(encoded))
            result = await link.receive_message(standby.BatchResult)
            self.standby_free_bytes = result.free_bytes
            if result.is_stored:
                self._stored = snapshot
                self._changes.notify()
            if is_last:
                return result.is_stored

    async def _send_metrics(self, link: ReplicaLink, entry: Entry) -> None:
        index = entry.header.index
        if entry.header.kind == "validation" and (content := await self._metrics.read_file(index)):
            link.connection.send(standby.MetricsFile(index), pad_to_words(content))
