"""The standby's side of the copy from its server's active coordinator."""

import asyncio
from collections.abc import Callable

from duotrain.commit.ledger import Ledger
from duotrain.commit.replication.copier import ChainWriter
from duotrain.commit.replication.messages import ChainPayloadRequest
from duotrain.commit.replication.synchronization import PAYLOAD_WINDOW_COUNT
from duotrain.config.job_file import get_job_hash
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME, FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.standby.replica_link import ReplicaLink, create_unexpected_message_error
from duotrain.errors import DiskFullError, DuotrainError
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol import standby_messages as standby
from duotrain.protocol.messages import FinalPlan, RunEnded
from duotrain.runtime.failed_checks import FailedCheckFile
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.system.concurrency import discard_futures, run_all
from duotrain.training.schedule import get_stop_step


class ObsoleteChainError(DuotrainError):
    """The standby must set its chain aside and copy the active coordinator's, as after a rewind."""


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
    ) -> None:
        self._is_orchestrator = server_index == 0
        self._ledger = ledger
        self._metrics = metrics
        self._final_plan = final_plan
        self._monitor = monitor
        self._failed_checks = FailedCheckFile(options.state_directory, monitor, ledger.get_run_id)
        end_key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        self._end_file = RunEndFile(options.state_directory, end_key)
        run_end, stop_step = self._end_file.run_end, get_stop_step(options.job, options.stop_step)
        is_valid = run_end is not None and (run_end.is_final or run_end.step == stop_step)
        self._run_end = run_end if is_valid else None
        if run_end is not None and self.has_ended:  # No further batch may report the step.
            monitor.record_commit(run_end.step)

    @property
    def has_ended(self) -> bool:
        return self._run_end is not None and self._run_end.record_hash == self._ledger.head_hash

    @property
    def has_final_record(self) -> bool:
        return self.has_ended and self._run_end is not None and self._run_end.is_final

    async def follow_log(self, link: ReplicaLink, on_admission: Callable[[], None]) -> None:
        """Run until cancelled."""
        writer = self._ledger.create_writer()
        if (position := await writer.begin_copy()) is None:
            raise ObsoleteChainError("the standby's chain is damaged or incomplete")
        link.connection.send(standby.FollowRequest(*position))
        stagings: list[asyncio.Future[bytes]] = []
        try:
            while True:
                message, payload = await link.inbox.get()
                match message:
                    case standby.StagedPayload():
                        stagings.append(self._ledger.stage(payload))
                    case standby.MetricsFile(index):
                        self._metrics.store_file(index, payload.tobytes())
                    case FinalPlan():
                        if not await self._final_plan.store_plan(message):
                            raise DiskFullError(
                                f"The disk has no space for {FINAL_PLAN_FILE_NAME}."
                            )
                        link.connection.send(standby.PlanStored())
                    case standby.RecordBatch(size_bytes):
                        await run_all(stagings)
                        stagings.clear()
                        encoded = payload.tobytes()[:size_bytes]
                        is_stored = await self._store_batch(link, writer, message, encoded)
                        link.connection.send(standby.BatchResult(is_stored))
                    case standby.StandbyAdmitted():
                        on_admission()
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
        if batch.failed_check is not None:
            self._failed_checks.record_failure(*batch.failed_check)
        self._store_run_end(batch.run_end)
        return True

    def _store_run_end(self, run_end: RunEnded | None) -> None:
        """As at the active coordinator, the helper stores only a final end."""
        self._run_end = run_end or self._run_end
        if run_end is not None and (run_end.is_final or self._is_orchestrator):
            self._end_file.store(run_end)


async def _fetch_payloads(link: ReplicaLink, writer: ChainWriter, digests: list[bytes]) -> bool:
    """Store those that the active coordinator still has, and return whether it had all."""
    is_complete = True
    for offset in range(0, len(digests), PAYLOAD_WINDOW_COUNT):
        window = digests[offset : offset + PAYLOAD_WINDOW_COUNT]
        for digest in window:
            link.connection.send(ChainPayloadRequest(digest))
        for digest in window:
            reply, payload = await link.payload_messages.get()
            is_complete &= reply.is_available
            if reply.is_available:
                await writer.import_payload(digest, payload)
    return is_complete
