"""A server's coordinator process: its connections, and its sessions with the other server.

When a session ends, its attempts are dropped and the silos are disconnected, so that they present
their heads again. With a standby, failover.py runs a Coordinator while this node is active.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable

from duotrain.commit.errors import SessionError
from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.persistence.disk import ServerDisk
from duotrain.commit.standby_marker import set_standby_marker
from duotrain.config.job_file import get_job_hash
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.disk_faults import DiskFaultReporter
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.node import CoordinatorNode
from duotrain.coordinator.range_checks import RangeChecks
from duotrain.coordinator.session import PeerSession, limit_reported_step
from duotrain.coordinator.shutdown import Shutdown
from duotrain.coordinator.silo_admission import SiloAdmission, get_halt_timeout
from duotrain.coordinator.standby.failover import Failover, ObsoleteChainError
from duotrain.coordinator.standby.role_server import RoleServer, listen_as_coordinator
from duotrain.coordinator.standby.terms import create_sole_role
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.errors import (
    DiskFullError,
    RangeError,
)
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.liveness import SERVER_POLL_SECONDS
from duotrain.protocol import messages
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.standby_messages import (
    CoordinatorRole,
    RankedPeerHello,
    RoleHello,
    RunOutcome,
)
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.disk_space import retry_while_disk_is_full, wait_for_disk_space
from duotrain.runtime.links import ExclusiveLink, open_endpoint
from duotrain.runtime.mailbox import Mailboxes
from duotrain.runtime.module_record import check_module_record
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.system.concurrency import Notifier, run_all, run_first, run_to_completion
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
            await retry_while_disk_is_full(monitor, disk.quarantine_chain, run_to_completion)
            monitor.record_event("recovery", action="set_aside_chain", detail=str(error))


async def _run_on_ledger(options: NodeOptions, server_index: int, monitor: Monitor) -> None:
    def record_recovery(action: str, detail: str) -> None:
        monitor.record_event("recovery", action=action, detail=detail)

    model, job_hash = options.create_model(), get_job_hash(options.job)
    state_directory, storage_key = options.state_directory, options.identity.storage_key
    open_disk, run = functools.partial(ServerDisk, is_locked=True), options.consortium.run
    arguments = (
        state_directory,
        job_hash,
        storage_key,
        server_index,
        record_recovery,
        open_disk,
        run,
    )
    open_ledger = functools.partial(Ledger, *arguments, loop=asyncio.get_running_loop())
    ledger = await retry_while_disk_is_full(monitor, open_ledger, run_to_completion)
    with contextlib.closing(ledger):
        check_module_record(state_directory, options.job, ledger)
        limit_reported_step(monitor, ledger)
        async with open_endpoint(options, monitor) as endpoint:
            endpoint.has_run_begun = lambda: ledger.record_count > 0
            final_plan = FinalPlanStore(state_directory, len(options.consortium.silos), ledger)
            files = MetricsStore(state_directory), final_plan, SeedFingerprintLog(state_directory)
            has_standby = options.consortium.servers[server_index].standby is not None
            finder = CoordinatorFinder(endpoint, options.consortium.helper, needs_roles=has_standby)
            create_coordinator = functools.partial(
                Coordinator, options, model, server_index, ledger, endpoint, monitor, *files, finder
            )
            if not has_standby:
                set_standby_marker(state_directory, False)
                work = create_coordinator().run()
            else:
                work = Failover(
                    options,
                    server_index,
                    ledger,
                    endpoint,
                    monitor,
                    *files[:2],
                    finder,
                    create_coordinator,
                ).run()
            # A standby watches the helper's roles too, which saves a handshake in a takeover.
            await run_first(work, *([] if server_index else finder.list_loops()))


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
        end_file: RunEndFile | None = None,
    ) -> None:
        servers = options.consortium.servers
        server, other_server = servers[server_index], servers[1 - server_index]
        changes, mailboxes, peer = Notifier(), Mailboxes(), ExclusiveLink(other_server.name)
        range_checks = RangeChecks(peer, mailboxes, changes, monitor, ledger, get_role)
        hosts = [address.host for address in server.workers]
        workers = WorkerPool(server.name, len(hosts), mailboxes, changes, hosts, server_index)
        self._node = CoordinatorNode(
            options,
            model,
            server_index,
            ledger,
            endpoint,
            monitor,
            metrics,
            final_plan,
            fingerprints,
            helper_finder,
            get_role,
            changes,
            mailboxes,
            peer,
            range_checks,
            workers,
            Shutdown(options, server_index, ledger, peer, workers, changes, monitor, end_file),
            AttemptFailures(),
        )
        monitor.get_uncopied_record_count = ledger.get_uncopied_record_count
        self._admission = SiloAdmission(self._node)
        self._disk_faults = DiskFaultReporter(self._node, self._admission.connections)
        self._session: PeerSession | None = None
        self._sole_roles = RoleServer(options.consortium)
        self._initial_record_count = ledger.record_count
        self._halt_message: messages.Finish | None = None

    async def run(self) -> None:
        """Run as the sole coordinator of a server."""
        await listen_as_coordinator(self._node.options, self._node.endpoint, self.accept_connection)
        await self.serve_run()

    @property
    def is_disk_full(self) -> bool:
        return self._disk_faults.is_disk_full

    @property
    def is_halted(self) -> bool:
        return self._halt_message is not None

    def get_outcome(self) -> RunOutcome:
        checks, run_end = self._node.range_checks.file, self._node.shutdown.find_run_end()
        return RunOutcome(checks.find_own_failure(), run_end, checks.find_own_clearing())

    def adopt_outcome(self, outcome: RunOutcome) -> None:
        self._node.range_checks.adopt_checks(outcome.failed_check, outcome.cleared_check)

    async def serve_run(self) -> None:
        """Return when the coordinator may exit."""
        node = self._node
        loops = [self._run_sessions(), self._check_links(), self._report_progress()]
        try:
            await run_first(self._admission.fatal_error, node.shutdown.run(), *loops)
        except RangeError as error:
            reason = str(error)
            if (head := node.ledger.head) is not None:
                reason += f"; {describe_last_model(head.step)}, for `local` or for both servers"
            reason += "; this run trains again only after `duotrain clear-failure` at every party"
            await self._announce_halt(messages.Finish(reason))
            raise RangeError(reason) from None
        except RunHalted as error:
            await self._announce_halt(messages.Finish(str(error)))
            raise
        except asyncio.CancelledError:
            if node.peer.connection is not None:
                node.peer.connection.close()
            raise

    async def _check_links(self) -> None:
        node = self._node
        while True:
            await asyncio.sleep(SERVER_POLL_SECONDS)
            node.peer.check_silence()
            node.workers.check_links()
            if node.peer.unanswered_seconds >= PEER_PROBE_SECONDS:
                node.workers.broadcast(messages.ProbeLinks())

    async def _report_progress(self) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            self._report_step()
            self._publish_sole_role()
            self._disk_faults.report_fault()
            self._node.workers.report_wait(list(self._node.monitor.get_status().waiting_since))

    def _publish_sole_role(self) -> None:
        """With a standby, failover.py serves the roles, and `_sole_roles` has no client."""
        ledger = self._node.ledger
        setup_hash = ledger.create_reader().get_setup_hash()
        role = create_sole_role(self._initial_record_count, ledger.record_count, setup_hash)
        self._sole_roles.set_role(role)

    def _report_step(self) -> None:
        node = self._node
        if self._admission.registry is not None and not node.shutdown.has_ended:
            node.workers.report_progress(node.monitor.committed_step, node.monitor.head_index)

    async def _announce_halt(self, message: messages.Finish) -> None:
        """Silos come first: once the other server exits, a silo closes this connection too.

        Only the orchestrator awaits late silos, because it repeats the helper's halt.
        """
        node, self._halt_message = self._node, message
        failure = node.range_checks.file.failure  # The silo's report may be in flight.
        self._admission.announce_halt([failure, message] if failure else [message])
        node.peer.send(message)
        # With it, a worker discards the end of a rolled-back run.
        progress = messages.Progress(node.monitor.committed_step, node.monitor.head_index)
        node.workers.announce_halt([message] if node.shutdown.has_ended else [progress, message])
        waits = [] if node.server_index else [self._admission.wait_for_late_silos()]
        waits.append(node.workers.wait_for_late_workers(get_halt_timeout(node.options)))
        with contextlib.suppress(asyncio.CancelledError):  # The halt remains the exit's cause.
            await run_all(waits)

    async def accept_connection(self, connection: Connection) -> None:
        node = self._node
        match connection.hello:
            case messages.SiloHello() if connection.peer_role == "silo":
                await self._admission.serve_silo(connection)
            case messages.WorkerHello(index) if connection.peer_name == node.server.name:
                await node.workers.serve_worker(connection, index)
            case messages.PeerHello() if connection.peer_name == node.other_server.name:
                if (previous := node.peer.connection) and _outranks_peer(connection, previous):
                    previous.close()
                await node.peer.claim(connection)
                if self._halt_message is not None:
                    connection.send(self._halt_message)
                node.changes.notify()
            case messages.CopyHello() if connection.peer_name == node.other_server.name:
                if self._session is not None:
                    await self._session.copy_router.serve_connection(connection)
                connection.close()
            case RoleHello():
                self._publish_sole_role()
                await self._sole_roles.serve_client(connection)
            case _:
                connection.refuse(
                    f"wrong role: this is the coordinator of {node.server.name}; "
                    "check the identity and the addresses in the consortium file"
                )

    async def _run_sessions(self) -> None:
        node = self._node
        while True:
            if not node.shutdown.has_ended:
                node.monitor.set_state("connecting", [node.other_server.name])
            connection = await self._get_peer_connection()
            self._session = PeerSession(node, self._admission, self._disk_faults, connection)
            try:
                await self._session.run()
            except SessionError as error:
                node.monitor.record_event("abort", reason=str(error))
            except DiskFullError as error:
                self._disk_faults.record_full_disk()
                self._end_session(connection)
                await wait_for_disk_space(node.monitor, error)
            self._end_session(connection)

    def _end_session(self, connection: Connection) -> None:
        connection.close()
        self._node.workers.wait_cause = ""
        self._report_step()  # A worker would take a later report for a new commit.
        self._admission.disconnect_silos()

    async def _get_peer_connection(self) -> Connection:
        node = self._node
        if node.server_index == 0:
            node.peer.connection = await self._connect_helper()
            # If it has closed already, its session ends at once and the next one reconnects.
            return node.peer.connection
        while node.peer.connection is None or node.peer.connection.is_closed:
            await node.changes.wait_for_change()
        return node.peer.connection

    async def _connect_helper(self) -> Connection:
        """A coordinator that accepts no client may have been replaced. It opens no session, in
        which the helper could confirm its pending record in place of its successor's."""
        node = self._node
        while True:
            if (role := node.get_role()).is_active:
                has_standby = node.server.standby is not None
                hello = RankedPeerHello(role) if has_standby else messages.PeerHello()
                connection = await node.finder.connect_active(hello)
                if node.get_role().is_active:
                    return connection
                connection.close()
            await asyncio.sleep(SERVER_POLL_SECONDS)
