"""The standby's side of the copy from its server's active coordinator."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from duotrain.commit.chain import Entry
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.payload_store import MAX_STAGED_PAYLOAD_COUNT
from duotrain.commit.replication.copier import ChainWriter
from duotrain.commit.replication.session import check_stored_records
from duotrain.commit.replication.synchronization import PAYLOAD_WINDOW_COUNT
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME, FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.standby.replica_link import ReplicaLink, create_unexpected_message_error
from duotrain.coordinator.standby.takeover_timer import RETRY_SECONDS
from duotrain.errors import DiskFullError
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol import standby_messages as standby
from duotrain.protocol.messages import FinalPlan
from duotrain.runtime.disk_space import read_free_bytes
from duotrain.runtime.failed_checks import FailedCheckFile
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.system.concurrency import discard_futures, run_all, run_first, run_window
from duotrain.training.schedule import get_stop_step


class LogFollower:
    """Lasts until this coordinator becomes active, which reads the files that it has written."""

    def __init__(
        self,
        options: NodeOptions,
        server_index: int,
        ledger: Ledger,
        metrics: MetricsStore,
        final_plan: FinalPlanStore,
        monitor: Monitor,
        end_file: RunEndFile,
    ) -> None:
        self._is_orchestrator = server_index == 0
        self._state_directory = options.state_directory
        self._ledger = ledger
        self._metrics = metrics
        self._final_plan = final_plan
        self._monitor = monitor
        self._failed_checks = FailedCheckFile(options.state_directory, monitor, ledger.get_run_id)
        self._end_file = end_file
        run_end, stop_step = end_file.run_end, get_stop_step(options.job, options.stop_step)
        is_valid = run_end is not None and (run_end.is_final or run_end.step == stop_step)
        self._run_end = run_end if is_valid else None
        if run_end is not None and self.has_ended:  # No further batch may report the step.
            monitor.record_commit(run_end.step)
        self._stop_step = stop_step
        if self.has_release:  # This process may exit before the background check is done.
            ledger.request_full_check()

    @property
    def has_ended(self) -> bool:
        return self._run_end is not None and self._run_end.record_hash == self._ledger.head_hash

    @property
    def has_final_record(self) -> bool:
        return self.has_ended and self._run_end is not None and self._run_end.is_final

    @property
    def has_release(self) -> bool:
        """Whether the newest record is the export with which this process would end the run."""
        head = self._ledger.head
        is_export = head is not None and (head.kind, head.step) == ("export", self._stop_step)
        return is_export or self.has_ended

    def get_outcome(self) -> standby.RunOutcome:
        run_end = self._run_end if self.has_ended else None
        checks = self._failed_checks
        return standby.RunOutcome(checks.find_own_failure(), run_end, checks.find_own_clearing())

    def adopt_outcome(self, outcome: standby.RunOutcome) -> None:
        """As at the active coordinator, the helper keeps only a final end in `end_file`."""
        self._failed_checks.adopt_checks(outcome.failed_check, outcome.cleared_check)
        if (run_end := outcome.run_end) and run_end.record_hash == self._ledger.head_hash:
            self._run_end = run_end
            if run_end.is_final or self._is_orchestrator:
                self._end_file.run_end = run_end

    async def store_plan(self, plan: FinalPlan) -> None:
        if not await self._final_plan.store_plan(plan):
            raise DiskFullError(f"The disk has no space for {FINAL_PLAN_FILE_NAME}.")

    async def adopt_plan(self, plan: FinalPlan | None) -> None:
        """Store the other coordinator's plan of the open step, unless this one has its own."""
        head, own_plan = self._ledger.head, self._final_plan.stored_plan
        is_open = plan is not None and head is not None and plan.step == head.step + 1
        if plan is not None and is_open and (own_plan is None or own_plan.step != plan.step):
            await self.store_plan(plan)

    async def follow_log(
        self, link: ReplicaLink, on_admission: Callable[[bool], Awaitable[None]]
    ) -> None:
        """Run until cancelled. Raise SessionError on damage, which the next call repairs."""
        writer = self._ledger.create_writer()
        await writer.begin_copy(partial(_fetch_entries, link))
        check = check_stored_records(writer.check_next_entries)
        await run_first(self._receive_log(link, writer, on_admission), check)

    async def _receive_log(
        self,
        link: ReplicaLink,
        writer: ChainWriter,
        on_admission: Callable[[bool], Awaitable[None]],
    ) -> None:
        abandoned_flags: dict[int, asyncio.Event] = {}
        stagings: list[asyncio.Future[bytes]] = []
        try:
            while True:
                message, payload = await link.inbox.get()
                match message:
                    case standby.StagedPayload(number, abandoned_numbers):
                        for index in abandoned_flags.keys() & abandoned_numbers:
                            abandoned_flags[index].set()
                        abandoned_flags.pop(number - MAX_STAGED_PAYLOAD_COUNT, None)
                        abandoned_flags[number] = flag = asyncio.Event()
                        stagings.append(self._ledger.stage(payload, flag.is_set))
                    case standby.MetricsFile(index):
                        self._metrics.store_file(index, payload.tobytes())
                    case FinalPlan():
                        await self.store_plan(message)
                        link.connection.send(standby.PlanStored())
                    case standby.RecordBatch(size_bytes):
                        await run_all(stagings)
                        stagings.clear()
                        encoded = payload.tobytes()[:size_bytes]
                        is_stored = await self._store_batch(link, writer, message, encoded)
                        free_bytes = read_free_bytes(self._state_directory)
                        link.connection.send(standby.BatchResult(is_stored, free_bytes))
                    case standby.StandbyAdmitted(is_synchronized):
                        await on_admission(is_synchronized)
                    case _:
                        raise create_unexpected_message_error(message)
        finally:
            discard_futures(stagings)

    async def _store_batch(
        self, link: ReplicaLink, writer: ChainWriter, batch: standby.RecordBatch, encoded: bytes
    ) -> bool:
        digests = await writer.add_batch(encoded, batch.prune_index if batch.is_last else None)
        if not (batch.is_last and await _fetch_payloads(link, writer, digests)):
            return False
        await writer.store_batches(batch.prune_index)
        if (head := self._ledger.head) is not None:
            self._monitor.record_commit(head.step)
            self._monitor.record_head(head.index)
        self.adopt_outcome(batch.outcome)
        await self._end_file.write_in_thread()
        return True


async def _fetch_entries(link: ReplicaLink, start_index: int) -> list[Entry]:
    """If the active coordinator lacks the record too, it copies it from the other server."""
    while not (entries := await link.fetch_entries(start_index)):
        await asyncio.sleep(RETRY_SECONDS)
    return entries


async def _fetch_payloads(link: ReplicaLink, writer: ChainWriter, digests: list[bytes]) -> bool:
    """Store those that the active coordinator still has, and return whether it had all."""
    is_complete = True

    async def fetch_payload(index: int) -> None:
        nonlocal is_complete
        if (payload := await link.fetch_payload(digests[index])) is None:
            is_complete = False
        else:
            await writer.import_payload(digests[index], payload)

    if digests:
        await run_window(fetch_payload, len(digests), PAYLOAD_WINDOW_COUNT)
    return is_complete
