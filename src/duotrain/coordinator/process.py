"""A server's coordinator process: its connections, and its sessions with the other server.

A session lasts as long as one connection between the coordinators. It starts by making the two
chains equal. When it ends, its attempts are dropped and the silos are disconnected, so that they
present their heads again. With a standby, failover.py runs a Coordinator while this node is active.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from typing import Any, cast

from duotrain.commit.errors import SessionError
from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.disk import ServerDisk
from duotrain.commit.record import get_setup_version, is_in_roster
from duotrain.commit.replication.messages import LEDGER_MESSAGE_TYPES, ChainCommit, LedgerMessage
from duotrain.commit.standby_marker import set_standby_marker
from duotrain.compatibility.rewound_releases import check_rewound_releases
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.copy_router import CopyRouter
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.helper import Helper
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.coordinator.range_checks import RangeChecks
from duotrain.coordinator.shutdown import Shutdown
from duotrain.coordinator.silos.record_stream import RecordDeliverySource
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.coordinator.standby.failover import Failover
from duotrain.coordinator.standby.log_follower import ObsoleteChainError
from duotrain.coordinator.standby.log_sender import RunOutcome
from duotrain.coordinator.standby.role_server import RoleServer, listen_as_coordinator
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.errors import (
    ConfigError,
    DataError,
    DiskFullError,
    HaltError,
    RangeError,
    quote_claim,
)
from duotrain.monitoring.monitor import CAUSE_SECONDS, Monitor
from duotrain.monitoring.wait_report import (
    RECONNECTION_GRACE_SECONDS,
    publish_disk_fault,
    replace_unknown_names,
)
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.liveness import SERVER_POLL_SECONDS
from duotrain.protocol import messages
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.release_policy import requires_consent
from duotrain.protocol.standby_messages import CoordinatorRole, RankedPeerHello, RoleHello
from duotrain.ring.types import Words
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.disk_space import retry_while_disk_is_full, wait_for_disk_space
from duotrain.runtime.links import ExclusiveLink, open_endpoint
from duotrain.runtime.mailbox import Mailboxes
from duotrain.runtime.module_record import check_module_record
from duotrain.runtime.options import NodeOptions
from duotrain.system.backlog import CountedQueue
from duotrain.system.concurrency import Notifier, run_first
from duotrain.training.continued_runs.continuation import create_seal
from duotrain.training.model import SplitModel
from duotrain.training.schedule import describe_last_model

PROGRESS_INTERVAL_SECONDS = 0.5
PEER_PROBE_SECONDS = 0.09
"""After this silence of the other coordinator, the workers check which workers are lost with it."""


async def run_coordinator(options: NodeOptions, server_index: int, monitor: Monitor) -> None:
    while True:
        try:
            return await _run_on_ledger(options, server_index, monitor)
        except ObsoleteChainError as error:
            disk = ServerDisk(options.state_directory, is_locked=True)
            await retry_while_disk_is_full(monitor, disk.quarantine_chain)
            monitor.record_event("recovery", action="set_aside_chain", detail=str(error))


async def _run_on_ledger(options: NodeOptions, server_index: int, monitor: Monitor) -> None:
    def record_recovery(action: str, detail: str) -> None:
        monitor.record_event("recovery", action=action, detail=detail)

    model, job_hash = options.create_model(), get_job_hash(options.job)
    state_directory, storage_key = options.state_directory, options.identity.storage_key
    open_disk, run = functools.partial(ServerDisk, is_locked=True), options.consortium.run
    ledger = await retry_while_disk_is_full(
        monitor,
        lambda: Ledger(
            state_directory, job_hash, storage_key, server_index, record_recovery, open_disk, run
        ),
    )
    with contextlib.closing(ledger):
        check_module_record(state_directory, options.job, ledger)
        _limit_reported_step(monitor, ledger)
        async with open_endpoint(options, monitor) as endpoint:
            final_plan = FinalPlanStore(
                state_directory, len(options.consortium.silos), ledger.writes
            )
            files = MetricsStore(state_directory), final_plan, SeedFingerprintLog(state_directory)
            finder = CoordinatorFinder(endpoint, options.consortium.helper)
            create_coordinator = functools.partial(
                Coordinator, options, model, server_index, ledger, endpoint, monitor, *files, finder
            )
            if options.consortium.servers[server_index].standby is None:
                set_standby_marker(state_directory, False)
                work = create_coordinator().run()
            else:
                work = Failover(
                    options, server_index, ledger, endpoint, monitor, *files[:2], create_coordinator
                ).run()
            # A standby watches the helper's roles too, which saves a handshake in a takeover.
            await run_first(work, *([] if server_index else finder.list_loops()))


def _limit_reported_step(monitor: Monitor, ledger: Ledger) -> None:
    """The monitor starts from the last status file, which may have outlived its records."""
    stored_step = 0 if ledger.head is None else ledger.head.step
    if monitor.committed_step > stored_step:
        monitor.record_commit(stored_step)


def _outranks_peer(connection: Connection, previous: Connection) -> bool:
    """Return whether connection is from the orchestrator that has replaced that of previous."""
    hello, previous_hello = connection.hello, previous.hello
    if isinstance(hello, RankedPeerHello) and isinstance(previous_hello, RankedPeerHello):
        role, previous_role = hello.role, previous_hello.role
        is_other_replica = role.replica_index != previous_role.replica_index
        return is_other_replica and role.get_rank() > previous_role.get_rank()
    return False


class Coordinator:
    def __init__(
        self,
        options: NodeOptions,
        model: SplitModel,
        server_index: int,
        ledger: Ledger,
        endpoint: Endpoint,
        monitor: Monitor,
        metrics: MetricsStore,
        final_plan: FinalPlanStore,
        fingerprints: SeedFingerprintLog,
        helper_finder: CoordinatorFinder,
        get_role: Callable[[], CoordinatorRole] = CoordinatorRole,
    ) -> None:
        self._options = options
        self._model = model
        self._server_index = server_index
        self._ledger = ledger
        self._endpoint = endpoint
        self._monitor = monitor
        self._server = options.consortium.servers[server_index]
        self._other_server = options.consortium.servers[1 - server_index]
        self._changes = Notifier()
        self._mailboxes = Mailboxes()
        self._fingerprints = fingerprints
        self._final_plan = final_plan
        self._metrics = metrics
        self._finder = helper_finder
        self._get_role = get_role
        self._peer = ExclusiveLink(self._other_server.name)
        self._range_checks = RangeChecks(
            self._peer, self._mailboxes, self._changes, monitor, ledger.get_run_id
        )
        hosts = [address.host for address in self._server.workers]
        self._workers = WorkerPool(
            self._server.name, len(hosts), self._mailboxes, self._changes, hosts, server_index
        )
        self._shutdown = Shutdown(
            options, server_index, ledger, self._peer, self._workers, self._changes, monitor
        )
        monitor.get_uncopied_record_count = ledger.get_uncopied_record_count
        self._silos: SiloRegistry | None = None
        self._copy_router: CopyRouter | None = None
        self._attempt_failures = AttemptFailures()
        self._full_disk_deadline = 0.0
        self._full_disk_head_hash: bytes | None = None
        self._silo_connections: set[Connection] = set()
        self._failure_reports: dict[tuple[str, bytes, bytes], Connection] = {}
        self._fatal_error: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        """Run as the sole coordinator of a server."""
        await listen_as_coordinator(self._options, self._endpoint, self.accept_connection)
        await self.serve_run()

    @property
    def is_disk_full(self) -> bool:
        """A full disk ends each session, so its report outlasts one, but not a commit."""
        return (
            self._full_disk_head_hash == self._ledger.head_hash
            and asyncio.get_running_loop().time() < self._full_disk_deadline
        )

    def get_outcome(self) -> RunOutcome:
        return RunOutcome(self._range_checks.file.find_own_failure(), self._shutdown.find_run_end())

    async def serve_run(self) -> None:
        """Return when the coordinator may exit."""
        loops = [self._run_sessions(), self._check_links(), self._report_progress()]
        try:
            await run_first(self._fatal_error, self._shutdown.run(), *loops)
        except RangeError as error:
            reason = str(error)
            if (head := self._ledger.head) is not None:
                reason += f"; {describe_last_model(head.step)}, for `local` or for both servers"
            reason += "; this run trains again only after `duotrain clear-failure` at every party"
            self._broadcast(messages.Finish(reason))
            raise RangeError(reason) from None
        except RunHalted as error:
            self._broadcast(messages.Finish(str(error)))
            raise
        except asyncio.CancelledError:
            if self._peer.connection is not None:
                self._peer.connection.close()
            raise

    async def _check_links(self) -> None:
        while True:
            await asyncio.sleep(SERVER_POLL_SECONDS)
            self._peer.check_silence()
            self._workers.check_links()
            if self._peer.unanswered_seconds >= PEER_PROBE_SECONDS:
                self._workers.broadcast(messages.ProbeLinks())

    async def _report_progress(self) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            self._report_step()
            self._report_disk_fault()
            self._workers.report_wait(list(self._monitor.get_status().waiting_since))

    def _report_step(self) -> None:
        if self._silos is not None and not self._shutdown.has_ended:
            self._workers.report_progress(self._monitor.committed_step, self._monitor.head_index)

    def _record_full_disk(self) -> None:
        self._full_disk_deadline = asyncio.get_running_loop().time() + CAUSE_SECONDS
        self._full_disk_head_hash = self._ledger.head_hash
        self._report_disk_fault()

    def _report_disk_fault(self) -> None:
        is_full = self.is_disk_full
        blocked_seconds = self._ledger.writes.get_oldest_seconds()
        if is_full or blocked_seconds >= self._monitor.get_overdue_threshold():
            fault = messages.DiskFault(is_full)
            publish_disk_fault(self._monitor, self._server.name, fault)
            self._peer.send(fault)
            self._workers.broadcast(fault)
            for connection in self._silo_connections:
                connection.send(fault)

    def _broadcast(self, message: messages.Finish) -> None:
        self._peer.send(message)
        if not self._shutdown.has_ended:  # A worker then discards the end of a rolled-back run.
            self._workers.report_progress(self._monitor.committed_step, self._monitor.head_index)
        self._workers.broadcast(message)
        for connection in self._silo_connections:
            if failure := self._range_checks.file.failure:  # The silo's report may be in flight.
                connection.send(failure)
            connection.send(message)

    async def accept_connection(self, connection: Connection) -> None:
        match connection.hello:
            case messages.SiloHello() if connection.peer_role == "silo":
                await self._serve_silo(connection)
            case messages.WorkerHello(index) if connection.peer_name == self._server.name:
                await self._workers.serve_worker(connection, index)
            case messages.PeerHello() if connection.peer_name == self._other_server.name:
                if (previous := self._peer.connection) and _outranks_peer(connection, previous):
                    previous.close()
                await self._peer.claim(connection)
                self._changes.notify()
            case messages.CopyHello() if connection.peer_name == self._other_server.name:
                if self._copy_router is not None:
                    await self._copy_router.serve_connection(connection)
                connection.close()
            case RoleHello():  # The client's consortium file still has a standby.
                await RoleServer(self._options.consortium).serve_client(connection)
            case _:
                connection.refuse(
                    f"wrong role: this is the coordinator of {self._server.name}; "
                    "check the identity and the addresses in the consortium file"
                )

    async def _serve_silo(self, connection: Connection) -> None:
        self._silo_connections.add(connection)
        self._shutdown.add_replica(connection)
        if connection.hello.failed_check:
            key = connection.peer_name, connection.hello.table_digest, connection.hello.setup_hash
            self._failure_reports[key] = connection
            if self._ledger.record_count or self._silos is not None:
                self._handle_failure_reports()
        try:
            await run_first(self._wait_for_session(connection), connection.wait_closed())
            if self._shutdown.has_model(connection):
                self._shutdown.finish_replica(connection)
            elif self._silos is not None and not connection.is_closed:
                await self._admit_silo(self._silos, connection)
        except SessionError:
            connection.close()
        except (HaltError, DataError, ConfigError) as error:
            if not self._fatal_error.done():
                self._fatal_error.set_exception(RunHalted(str(error)))
            await asyncio.shield(connection.wait_closed())  # Stay listed for the broadcast.
        finally:
            self._silo_connections.discard(connection)

    def _handle_failure_reports(self) -> None:
        """An empty chain must be synchronized first. A replica with other data is another run's."""
        setup = self._ledger.get_latest("setup") if self._failure_reports else None
        for (name, table_digest, setup_hash), connection in self._failure_reports.items():
            if self._ledger.is_other_run(setup_hash):
                continue
            if not setup or is_in_roster(setup, name, table_digest):
                self._range_checks.handle_result(connection, connection.hello.failed_check)
        self._failure_reports.clear()

    async def _admit_silo(self, silos: SiloRegistry, connection: Connection) -> None:
        if connection.hello.setup_version == self._options.job.setup_version:
            await silos.serve_silo(connection)
        else:
            if not self._ledger.record_count:  # Both servers may have lost an older version's run.
                await self._ledger.check_silo_head(connection.hello.head, connection.peer_name)
            connection.send(messages.SetupVersion(self._options.job.setup_version))
            await connection.wait_closed()

    def _load_setup_version(self) -> None:
        """Call after the synchronization, before which an empty chain need not be a new run."""
        ledger = self._ledger
        version = get_setup_version(ledger.get_record(0)) if ledger.record_count else SETUP_VERSION
        if version != self._options.job.setup_version:
            self._options = self._options.replace_setup_version(version)
            self._model = self._options.create_model()

    async def _wait_for_session(self, silo: Connection) -> None:
        """Meanwhile, tell the silo that this server waits for the other."""

        def can_answer() -> bool:
            return self._silos is not None or self._shutdown.has_model(silo)

        if not await self._changes.wait_with_timeout(can_answer, RECONNECTION_GRACE_SECONDS):
            silo.send(messages.Waiting([self._other_server.name]))
            await self._changes.wait_until(can_answer)
            silo.send(messages.Waiting([]))

    async def _run_sessions(self) -> None:
        while True:
            if not self._shutdown.has_ended:
                self._monitor.set_state("connecting", [self._other_server.name])
            connection = await self._get_peer_connection()
            try:
                await self._run_session(connection)
            except SessionError as error:
                self._monitor.record_event("abort", reason=str(error))
            except DiskFullError as error:
                self._record_full_disk()
                self._end_session(connection)
                await wait_for_disk_space(self._monitor, error)
            self._end_session(connection)

    def _end_session(self, connection: Connection) -> None:
        connection.close()
        self._workers.wait_cause = ""
        self._report_step()  # A worker would take a later report for a new commit.
        self._disconnect_silos()

    def _disconnect_silos(self) -> None:
        if self._silos is not None:
            self._silos = None
            for silo_connection in self._silo_connections:
                silo_connection.close()

    async def _get_peer_connection(self) -> Connection:
        if self._server_index == 0:
            has_standby = self._server.standby is not None
            hello = RankedPeerHello(self._get_role()) if has_standby else messages.PeerHello()
            self._peer.connection = await self._finder.connect_active(hello)
            # If it has closed already, its session ends at once and the next one reconnects.
            return self._peer.connection
        while self._peer.connection is None or self._peer.connection.is_closed:
            await self._changes.wait_for_change()
        return self._peer.connection

    async def _run_session(self, connection: Connection) -> None:
        self._shutdown.begin_session()
        self._report_disk_fault()
        if failure := self._range_checks.file.failure:
            connection.send(failure)
        self._copy_router = router = CopyRouter(connection)
        session = self._ledger.open_session(router.send)
        router.on_message = session.handle_message
        inbox = CountedQueue()
        halt: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, LEDGER_MESSAGE_TYPES):
                router.handle_message(connection, cast("LedgerMessage", message), payload)
                if isinstance(message, ChainCommit) and self._server_index:
                    inbox.put_nowait(message)  # The ledger does not know which attempts have begun.
            elif isinstance(message, messages.Waiting):
                names = replace_unknown_names(message.names, connection, self._options.consortium)
                inbox.put_nowait(messages.Waiting(names, message.cause))
            elif isinstance(message, messages.DiskFault):
                publish_disk_fault(self._monitor, connection.peer_name, message)
                self._workers.broadcast(messages.DiskFault(message.is_full, is_forwarded=True))
            elif isinstance(message, messages.Opening):
                self._mailboxes.put(message.attempt_id, ("opening", message.name), payload)
            elif isinstance(message, ReleasedPart):
                self._mailboxes.put(message.attempt_id, "released", (message, payload, True))
            elif isinstance(message, messages.FailedCheck):
                self._range_checks.record_failure(message, connection.peer_name)
            elif isinstance(message, messages.KnownReplicas) and not self._server_index:
                self._shutdown.expect_replicas(message.replicas)
            elif not isinstance(message, messages.Finish | messages.RunEnded) or (
                self._server_index and isinstance(message, messages.RunEnded)
            ):
                inbox.put_nowait(message)
            elif isinstance(message, messages.RunEnded) or message.reason is None:
                self._shutdown.handle_peer_message(message)
            elif not halt.done():
                halt.set_exception(RunHalted(quote_claim(connection.peer_name, message.reason)))

        self._peer.set_handler(connection, handle_message)
        try:
            work = self._run_attempts(connection, inbox, router)
            await run_first(halt, work, session.wait_for_failure(), connection.wait_closed())
        finally:
            session.close()

    async def _synchronize_chains(self, router: CopyRouter) -> None:
        peer, hello = self._other_server, messages.CopyHello()
        connect = functools.partial(self._endpoint.connect, self._finder.address, peer.name, hello)
        openings = [] if self._server_index else [router.open_connections(connect)]
        try:
            await run_first(self._ledger.synchronize(), *openings)
        finally:
            router.close_additional_connections()

    async def _run_attempts(
        self, connection: Connection, inbox: asyncio.Queue[Any], router: CopyRouter
    ) -> None:
        self._monitor.set_state("recovering", [self._other_server.name])
        await self._synchronize_chains(router)
        try:
            self._ledger.check_run_table()
            if not (requires_consent(self._model) or self._shutdown.has_ended):
                directory = self._options.state_directory
                check_rewound_releases(directory, self._ledger.run, self._ledger.head_hash)
        except HaltError as error:
            raise RunHalted(str(error)) from None
        self._handle_failure_reports()
        self._load_setup_version()
        self._shutdown.record_synchronization()
        _limit_reported_step(self._monitor, self._ledger)
        if (head := self._ledger.head) is not None:
            self._monitor.record_commit(head.step)
            self._monitor.record_head(head.index)
        storage_key = self._options.identity.storage_key
        has_silo_weights = self._model.trains_silo_weights
        seal = create_seal(self._model, b"", (), (x.name for x in self._options.consortium.silos))
        source = RecordDeliverySource(
            self._ledger, storage_key, self._server_index, has_silo_weights, self._metrics, seal
        )
        self._silos = silos = SiloRegistry(self._options, source, self._changes)
        self._shutdown.silos = silos
        silos.on_check_result = self._range_checks.handle_result
        if head and head.kind == "export":
            job = self._options.job  # Only the silos know whether early stopping ended the run.
            is_last = head.step in (job.training.steps, self._options.stop_step)
            if is_last or job.validation.early_stopping is not None:
                silos.allow_early_session_config()
        self._changes.notify()
        context = ServerContext(
            self._model,
            self._server_index,
            storage_key,
            self._ledger,
            connection,
            self._workers,
            self._silos,
            self._mailboxes,
            self._range_checks,
            self._changes,
            self._fingerprints,
            self._monitor,
            self._endpoint.other_table_names,
            self._final_plan,
        )
        if not self._shutdown.has_ended:
            has_ended = self._changes.wait_until(lambda: self._shutdown.has_ended)
            loops = silos.prune_checkpoints(), silos.raise_on_replaced_inputs()
            await run_first(self._run_role(context, inbox), *loops, has_ended)
        await self._shutdown.serve_session(silos)

    async def _run_role(self, context: ServerContext, inbox: asyncio.Queue[Any]) -> None:
        if self._server_index == 0:
            roles = self._get_role(), self._finder.get_role()
            self._workers.follows_takeover = any(role.is_taking_over for role in roles)
            orchestrator = Orchestrator(
                context, inbox, self._options, self._peer, self._attempt_failures
            )
            run_end = await orchestrator.run()
            await self._ledger.complete_chains()
            self._shutdown.record_end(run_end)
        else:
            helper = Helper(context, inbox, self._options, self._peer, self._attempt_failures)
            self._shutdown.record_end(await helper.run())
