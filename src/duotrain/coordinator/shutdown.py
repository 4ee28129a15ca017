"""A coordinator's part in ending a run, once every silo has the export of the stop step.

The orchestrator stores the end and tells the helper, and each coordinator tells its workers. They
store it and acknowledge. A server process that has not acknowledged, or a spare replica, is awaited
for rejoin_timeout_seconds, because it may have exited or be gone for good. Any other wait ends
after linger_seconds without progress, because the awaited node has probably exited. The other
server counts as progress while it copies the chain.

A release without a bank omits the validation. Only the orchestrator stores that end, so it alone
decides after a restart: the run continues if every party connects, and otherwise stays ended.
"""

import asyncio
import math
from collections.abc import Iterable
from typing import Any

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import is_in_roster
from duotrain.compatibility.omitted_validation import upgrade_run_end
from duotrain.config.job_file import get_job_hash
from duotrain.coordinator.pending_nodes import NodeKey, PendingNodes
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import POLL_SECONDS, RunEndFile, wait_until_idle
from duotrain.system.concurrency import Notifier, run_first
from duotrain.training.schedule import get_stop_step

MIN_REPORTED_SECONDS = 0.5
TAKEOVER_TIMEOUT_SECONDS = 5.0
"""How long the silos stay after the end, in case the helper's standby needs their votes."""


class Shutdown:
    def __init__(
        self,
        options: NodeOptions,
        server_index: int,
        ledger: Ledger,
        peer: ExclusiveLink,
        workers: WorkerPool,
        changes: Notifier,
        monitor: Monitor,
        end_file: RunEndFile | None = None,
    ) -> None:
        """A coordinator with a standby passes the `end_file` that its roles share."""
        self._options = options
        self._is_orchestrator = server_index == 0
        self._ledger = ledger
        self._peer = peer
        self._workers = workers
        self._changes = changes
        self._monitor = monitor
        end_key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        self._file = end_file or RunEndFile(options.state_directory, end_key)
        upgrade_run_end(self._file, options, ledger, self._is_orchestrator)
        self._run_end = self._file.run_end
        stop_step = get_stop_step(options.job, options.stop_step)
        if self._run_end and not self._run_end.is_final and self._run_end.step != stop_step:
            self._file.remove()
            self._run_end = None
        head = ledger.head
        if self.has_ended or (head and (head.kind, head.step) == ("export", stop_step)):
            ledger.request_full_check()  # This process exits before the background check is done.
        self._suspended_end: messages.RunEnded | None = None
        if self._run_end and self._run_end.may_reopen:
            self._suspended_end, self._run_end = self._run_end, None
        self.silos: SiloRegistry | None = None
        """Those of the newest session."""
        self._initial_head_hash: bytes | None = None
        self._has_peer_message = False
        self._has_progressed = False
        self._may_need_votes = self._is_orchestrator and bool(options.consortium.helper.standby)
        self._pending = PendingNodes(options.state_directory)
        self._expired_names: set[str] = set()
        self._silo_names = {silo.name for silo in options.consortium.silos}
        self._seen_replicas: set[tuple[str, int]] = set()
        self._finished_replicas: set[tuple[str, int]] = set()

    @property
    def has_ended(self) -> bool:
        if self._run_end is None or self._run_end.record_hash != self._ledger.head_hash:
            return False
        head = self._ledger.head
        return head is not None and (head.kind, head.step) == ("export", self._run_end.step)

    def find_run_end(self) -> messages.RunEnded | None:
        return self._run_end if self.has_ended else None

    async def record_end(self, run_end: messages.RunEnded) -> None:
        """The end also applies if a lost session cancels the writes, which `run` then completes.

        No later session may follow, because the other server may have exited.
        """
        try:
            self._update_pending_nodes()
            await self._pending.store_changes_in_thread()
            self._assign_file_end(run_end)
            await self._file.write_in_thread()
        finally:
            if not self.has_ended:  # The helper's RunEnded may have arrived during the writes.
                self._assign_file_end(run_end)
                self._run_end = run_end
                self._changes.notify()

    def _assign_file_end(self, run_end: messages.RunEnded) -> None:
        """Only the orchestrator can tell from its arguments whether a stopped run resumes."""
        if run_end.is_final or self._is_orchestrator:
            self._file.run_end = run_end

    def begin_session(self) -> None:
        if not self._is_orchestrator:
            self._run_end, self._has_peer_message = self._file.run_end, False
            self._peer.send(
                messages.KnownReplicas(sorted(self._select_replicas(self._pending.keys)))
            )

    def record_synchronization(self) -> None:
        """Records that this process only loaded or copied do not count as committed by it."""
        self._initial_head_hash = self._initial_head_hash or self._ledger.head_hash

    def handle_peer_message(self, message: messages.RunEnded | messages.Finish) -> None:
        """The orchestrator expects RunEnded as an acknowledgement, and the helper Finish."""
        if isinstance(message, messages.RunEnded) and not self.has_ended:
            job = self._options.job
            is_last_step = message.step == job.training.steps or job.validation.early_stopping
            if not (message.is_final and is_last_step):  # The helper stores no other end.
                raise ProtocolViolation("the helper ended the run before the job's last step")
            self._run_end = self._file.run_end = message  # `_track_nodes` writes the file.
        if self._is_orchestrator or isinstance(message, messages.Finish):
            self._has_peer_message, self._may_need_votes = True, False
            self._changes.notify()

    def add_replica(self, connection: Connection) -> None:
        name, index = key = _get_replica_key(connection)
        self._seen_replicas.add(key)
        if index:  # Either may be the spare.
            self.expect_replicas([key, (name, 0)])

    def expect_replicas(self, keys: Iterable[NodeKey]) -> None:
        """Only the orchestrator awaits them. The helper keeps a copy until the run ends."""
        if not self.has_ended:
            self._pending.keys |= self._select_replicas(keys)

    def get_expected_replicas(self) -> set[NodeKey]:
        """Return each silo's replica 0, and the other replicas that have yet to learn the end."""
        return {(name, 0) for name in self._silo_names} | self._select_replicas(self._pending.keys)

    def _select_replicas(self, keys: Iterable[NodeKey]) -> set[NodeKey]:
        return {key for key in keys if key[0] in self._silo_names}

    def has_model(self, silo: Connection) -> bool:
        """Such a silo is told to finish without a session, since the helper may have exited."""
        hello: messages.SiloHello = silo.hello
        return (
            self._is_orchestrator
            and self.has_ended
            and not self._may_need_votes
            and hello.export_hash == self._ledger.head_hash
            and (setup := self._ledger.get_latest("setup")) is not None  # It may await a repair.
            and is_in_roster(setup, silo.peer_name, hello.table_digest)
        )

    def finish_replica(self, connection: Connection) -> None:
        """A replica that loses Finish with its connection gets it again when it reconnects."""

        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, messages.Finished):
                self._finished_replicas.add(_get_replica_key(connection))
                self._changes.notify()
            elif isinstance(message, messages.Pong):  # It is scoring its validation rows.
                self._record_progress(connection)

        connection.send(messages.Finish())
        connection.set_handler(handle_message)
        self._record_progress(connection)

    async def serve_session(self, silos: SiloRegistry) -> None:
        """Serve the log to each silo that connects, until the session ends."""

        def handle_message(link: SiloLink, message: Any) -> None:
            self._record_progress(link.connection)
            is_current = link.applied.index == self._ledger.record_count - 1
            if self._is_orchestrator and is_current and not self._may_need_votes:
                self.finish_replica(link.connection)

        if self._ledger.mirror is not None:  # A successor must not wait for silos that have exited.
            await self._ledger.mirror.flush_state()
        self._peer.send(self._run_end)
        silos.on_message = handle_message
        silos.allow_early_session_config()
        await self._changes.wait_until(lambda: not self._may_need_votes)
        for link in silos.iterate_links():
            handle_message(link, None)
        await asyncio.Event().wait()

    async def run(self) -> None:
        """Return when the coordinator may exit."""

        def is_complete() -> bool:
            self._workers.set_run_end(self.find_run_end())
            return self.has_ended and not self._get_awaited_names()

        has_ended = self._changes.wait_until(lambda: self.has_ended)
        await run_first(has_ended, self._track_nodes(), self._restore_suspended_end())
        if run_end := self.find_run_end():  # After a restart, no session may report the step.
            self._monitor.record_commit(run_end.step)
        if self._may_need_votes:
            await self._changes.wait_with_timeout(
                lambda: not self._may_need_votes, TAKEOVER_TIMEOUT_SECONDS
            )
            self._may_need_votes = False
            self._changes.notify()
        await run_first(
            self._track_nodes(self._options.rejoin_timeout_seconds),
            self._changes.wait_until(is_complete),
            wait_until_idle(self._is_active, self._options.linger_seconds),
            self._report_status(),
        )
        self._update_pending_nodes()
        await self._pending.store_changes_in_thread()
        if names := sorted(self._expired_names.intersection(self._get_awaited_names())):
            detail = f"no acknowledgement of the run's end from {', '.join(names)}"
            self._monitor.record_event("recovery", action="stop_waiting", detail=detail)
        if self._is_orchestrator:
            self._peer.send(messages.Finish())
        await self._file.wait_until_written(self._monitor)

    async def _restore_suspended_end(self) -> None:
        """Run until cancelled. The stored end applies again once some silo or worker has been
        missing for absence_timeout_seconds, and no further replica has connected.

        A pending record commits in the next session, so that end can no longer apply.
        """
        replica_count = 0

        def can_validate() -> bool:
            nonlocal replica_count
            previous_count, replica_count = replica_count, len(self._seen_replicas)
            has_silos = self.silos is not None and all(self.silos.links)
            has_every_party = has_silos and self._workers.has_pair
            has_arrival = replica_count > previous_count
            return has_every_party or has_arrival or self._ledger.has_pending_record()

        if self._suspended_end is not None:
            await wait_until_idle(can_validate, self._options.absence_timeout_seconds)
            self._run_end = self._run_end or self._suspended_end
            self._changes.notify()
        await asyncio.Event().wait()

    async def _track_nodes(self, timeout_seconds: float = math.inf) -> None:
        """Run until cancelled. After timeout_seconds, no node counts as pending."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        while True:
            if self._pending.keys and loop.time() >= deadline:
                self._expired_names.update(name for name, _ in self._pending.keys)
                self._pending.keys.clear()
                self._changes.notify()
            self._update_pending_nodes()
            await self._pending.store_changes_in_thread()
            await self._file.write_in_thread()
            await asyncio.sleep(POLL_SECONDS)

    def _update_pending_nodes(self) -> None:
        keys = {(self._workers.get_name(index), 0) for index in range(len(self._workers.links))}
        keys |= {(self._options.consortium.helper.name, 0)} if self._is_orchestrator else set()
        if self.has_ended:
            keys -= {(name, 0) for name in self._get_unacknowledged_names()}
            self._pending.keys -= keys | self._finished_replicas
            if not self._is_orchestrator:
                self._pending.keys -= self._select_replicas(self._pending.keys)
        elif self._has_committed():
            self._pending.keys |= keys

    def _has_committed(self) -> bool:
        return self._initial_head_hash not in (None, self._ledger.head_hash)

    def _get_unacknowledged_names(self) -> list[str]:
        names = self._workers.get_unfinished_names()
        if self._is_orchestrator and not self._has_peer_message:
            names.append(self._options.consortium.helper.name)
        return names

    def _record_progress(self, connection: Connection) -> None:
        """A finished replica that keeps being restarted does not prolong the wait for others."""
        if _get_replica_key(connection) not in self._finished_replicas:
            self._has_progressed = True

    def _is_active(self) -> bool:
        has_progressed, self._has_progressed = self._has_progressed, False
        if has_progressed or self._pending.keys or not self.has_ended:
            return True
        is_awaited = self._ledger.is_synchronizing or not (
            self._is_orchestrator or self._has_peer_message
        )
        return self._peer.is_connected and is_awaited

    def _get_awaited_names(self) -> list[str]:
        consortium, names = self._options.consortium, self._workers.get_unfinished_names()
        if not self._has_peer_message:
            names.append(consortium.servers[self._is_orchestrator].name)
        if self._is_orchestrator:
            finished_names = {name for name, _ in self._finished_replicas}
            known_replicas = self._seen_replicas | self._pending.keys
            finished_names -= {name for name, _ in known_replicas - self._finished_replicas}
            names += [silo.name for silo in consortium.silos if silo.name not in finished_names]
        return names

    async def _report_status(self) -> None:
        await asyncio.sleep(MIN_REPORTED_SECONDS)
        while True:
            if self.has_ended:
                self._monitor.set_state("finishing", self._get_awaited_names())
            await asyncio.sleep(POLL_SECONDS)


def _get_replica_key(connection: Connection) -> tuple[str, int]:
    return connection.peer_name, connection.hello.replica_index
