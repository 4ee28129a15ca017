"""A session between the two coordinators, which lasts as long as one connection.

It starts by making the two chains equal, and then runs this server's side of the attempts.
"""

import asyncio
import functools
from typing import Any, cast

from duotrain.commit.errors import LostDataError
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import get_setup_version
from duotrain.commit.replication.messages import LEDGER_MESSAGE_TYPES, ChainCommit, LedgerMessage
from duotrain.commit.replication.session import Session
from duotrain.compatibility.rewound_releases import check_rewound_releases
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.copy_router import CopyRouter
from duotrain.coordinator.disk_faults import DiskFaultReporter
from duotrain.coordinator.helper import Helper
from duotrain.coordinator.node import CoordinatorNode
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.coordinator.silo_admission import SiloAdmission
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.errors import (
    HaltError,
    quote_claim,
)
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.wait_report import (
    publish_disk_fault,
    replace_unknown_names,
)
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.release_policy import RunTerms, describe_minimums_refusal, requires_consent
from duotrain.ring.types import Words
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.state_owner import store_synchronized_rewind_count
from duotrain.system.backlog import CountedQueue
from duotrain.system.concurrency import run_first, run_in_daemon_thread
from duotrain.training.continued_runs.continuation import create_seal
from duotrain.training.model import SplitModel


def limit_reported_step(monitor: Monitor, ledger: Ledger) -> None:
    """The monitor starts from the last status file, which may have outlived its records."""
    stored_step = 0 if ledger.head is None else ledger.head.step
    if monitor.committed_step > stored_step:
        monitor.record_commit(stored_step)


class PeerSession:
    def __init__(
        self,
        node: CoordinatorNode,
        admission: SiloAdmission,
        disk_faults: DiskFaultReporter,
        connection: Connection,
    ) -> None:
        self.copy_router = CopyRouter(connection)
        self._node = node
        self._admission = admission
        self._disk_faults = disk_faults
        self._connection = connection
        self._inbox = CountedQueue()
        self._halt: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        """Return or raise when the session has ended."""
        node = self._node
        connection, router = self._connection, self.copy_router
        node.shutdown.begin_session()
        self._disk_faults.report_fault()
        if failure := node.range_checks.file.failure:
            connection.send(failure)
        replication = node.ledger.open_session(router.send)
        router.on_message = replication.handle_message
        node.peer.set_handler(connection, self._handle_message)
        try:
            ends = replication.wait_for_failure(), connection.wait_closed()
            await run_first(self._halt, self._run_attempts(replication), *ends)
        except LostDataError as error:
            raise RunHalted(str(error)) from None
        finally:
            replication.close()

    def _handle_message(self, message: Any, payload: Words) -> None:
        node = self._node
        connection, inbox = self._connection, self._inbox
        if isinstance(message, LEDGER_MESSAGE_TYPES):
            self.copy_router.handle_message(connection, cast("LedgerMessage", message), payload)
            if isinstance(message, ChainCommit) and node.server_index:
                inbox.put_nowait(message)  # The ledger does not know which attempts have begun.
        elif isinstance(message, messages.Waiting):
            names = replace_unknown_names(message.names, connection, node.options.consortium)
            inbox.put_nowait(messages.Waiting(names, message.cause))
        elif isinstance(message, messages.DiskFault):
            publish_disk_fault(node.monitor, connection.peer_name, message)
            node.workers.broadcast(messages.DiskFault(message.is_full, is_forwarded=True))
        elif isinstance(message, messages.Opening):
            node.mailboxes.put(message.attempt_id, ("opening", message.name), payload)
        elif isinstance(message, ReleasedPart):
            node.mailboxes.put(message.attempt_id, "released", (message, payload, True))
        elif isinstance(message, messages.FailedCheck):
            node.range_checks.record_failure(message, connection.peer_name)
        elif isinstance(message, messages.KnownReplicas) and not node.server_index:
            node.shutdown.expect_replicas(message.replicas)
        elif not isinstance(message, messages.Finish | messages.RunEnded) or (
            node.server_index and isinstance(message, messages.RunEnded)
        ):
            inbox.put_nowait(message)
        elif isinstance(message, messages.RunEnded) or message.reason is None:
            node.shutdown.handle_peer_message(message)
        elif not self._halt.done():
            self._halt.set_exception(RunHalted(quote_claim(connection.peer_name, message.reason)))

    async def _synchronize_chains(self) -> None:
        node = self._node
        router, peer, hello = self.copy_router, node.other_server, messages.CopyHello()
        connect = functools.partial(node.endpoint.connect, node.finder.address, peer.name, hello)
        openings = [] if node.server_index else [router.open_connections(connect)]
        try:
            await run_first(node.ledger.synchronize(), *openings)
        finally:
            router.close_additional_connections()

    async def _run_attempts(self, replication: Session) -> None:
        node = self._node
        node.monitor.set_state("recovering", [node.other_server.name])
        await self._synchronize_chains()
        try:
            node.ledger.check_run_table()
        except HaltError as error:
            await replication.probe_peer()
            raise RunHalted(str(error)) from None
        if rewind_count := node.ledger.run.rewind_count:
            directory = node.monitor.state_directory
            await run_in_daemon_thread(
                lambda: store_synchronized_rewind_count(directory, rewind_count)
            )
        if node.options.job.training.straggler_policy == "defer":
            await node.final_plan.wait_for_writes()
            node.final_plan.load_plan()
        self._admission.handle_failure_reports()
        options, model = self._load_setup_version()
        node.shutdown.record_synchronization()
        limit_reported_step(node.monitor, node.ledger)
        if (head := node.ledger.head) is not None:
            node.monitor.record_commit(head.step)
            node.monitor.record_head(head.index)
        silos = self._open_registry(options, model)
        context = ServerContext(
            model,
            node.server_index,
            options.identity.storage_key,
            node.ledger,
            self._connection,
            node.workers,
            silos,
            node.mailboxes,
            node.range_checks,
            node.changes,
            node.fingerprints,
            node.monitor,
            node.endpoint.other_table_names,
            node.final_plan,
        )
        if not node.shutdown.has_ended:
            has_ended = node.changes.wait_until(lambda: node.shutdown.has_ended)
            loops = silos.pruner.run(), silos.raise_on_replaced_inputs()
            await run_first(self._run_role(context, options), *loops, has_ended)
        await node.shutdown.serve_session(silos)

    def _load_setup_version(self) -> tuple[NodeOptions, SplitModel]:
        """Call after the synchronization, before which an empty chain need not be a new run."""
        node = self._node
        ledger = node.ledger
        version = get_setup_version(ledger.get_record(0)) if ledger.record_count else SETUP_VERSION
        if version == node.options.job.setup_version:
            return node.options, node.model
        options = node.options.replace_setup_version(version)
        return options, options.create_model()

    def _halt_below_minimums(
        self, options: NodeOptions, silos: SiloRegistry, link: SiloLink
    ) -> None:
        """Do nothing after an export, or if a bank may only have omitted its option in mid-run.

        A replica that consents refuses only a release, for the banks that do not.
        """
        head, job, run = self._node.ledger.head, options.job, options.consortium.run
        step = min(options.stop_step or job.training.steps, job.training.steps)
        may_omit_option = not link.hello.allows_gradient_sharing and (
            options.stop_step is None or link.name in silos.consenting_names
        )
        if head and head.step and (head.kind == "export" or (may_omit_option and head.step < step)):
            return
        if not self._halt.done():
            terms = RunTerms(job, run, silos.layout.stream.training_row_count)
            self._halt.set_exception(RunHalted(describe_minimums_refusal(terms, step, link.name)))

    def _open_registry(self, options: NodeOptions, model: SplitModel) -> SiloRegistry:
        node = self._node
        storage_key = options.identity.storage_key
        has_silo_weights = model.trains_silo_weights
        seal = create_seal(model, b"", (), (x.name for x in options.consortium.silos))
        source = RecordDeliverySource(
            node.ledger, storage_key, node.server_index, has_silo_weights, node.metrics, seal
        )
        self._admission.registry = silos = SiloRegistry(options, source, node.changes)
        node.shutdown.silos = silos
        silos.on_check_result = node.range_checks.handle_result
        silos.on_minimums_refusal = functools.partial(self._halt_below_minimums, options, silos)
        if (head := node.ledger.head) and head.kind == "export":
            job = options.job  # Only the silos know whether early stopping ended the run.
            is_last = head.step in (job.training.steps, options.stop_step)
            if is_last or job.validation.early_stopping is not None:
                silos.allow_early_session_config()
        node.changes.notify()
        return silos

    async def _run_role(self, context: ServerContext, options: NodeOptions) -> None:
        node = self._node
        if not requires_consent(context.model):
            silos = context.silos
            await check_rewound_releases(options, node.ledger, silos, node.changes, node.monitor)
        if node.server_index == 0:
            roles = node.get_role(), node.finder.get_role()
            node.workers.follows_takeover = any(role.is_taking_over for role in roles)
            orchestrator = Orchestrator(
                context, self._inbox, options, node.peer, node.attempt_failures
            )
            run_end = await orchestrator.run()
            await node.shutdown.record_end(run_end)
        else:
            helper = Helper(context, self._inbox, options, node.peer, node.attempt_failures)
            await node.shutdown.record_end(await helper.run())
