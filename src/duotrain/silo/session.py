"""One pair of connections from a silo to the two coordinators.

A session sends the hello, subscribes to the log, applies its records and handles the
orchestrator's commands. It ends, and drops its attempts, when either connection does.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from duotrain.errors import DiskFullError, HaltError, quote_claim
from duotrain.monitoring.wait_report import publish_disk_fault, replace_unknown_names
from duotrain.net.connection import Connection
from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.plan_compression import PlanDeriver, PlanExpander
from duotrain.protocol.release_policy import RunTerms
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.disk_space import retry_while_disk_is_full
from duotrain.runtime.links import refuse_message
from duotrain.runtime.mailbox import Mailbox
from duotrain.runtime.ping_detector import PingDetector
from duotrain.silo.attempt import SiloContext
from duotrain.silo.computation import SiloComputation
from duotrain.silo.delivery_reader import RecordDeliveryReader
from duotrain.silo.inputs import SiloInputs
from duotrain.silo.node import SiloNode
from duotrain.silo.open_attempts import OpenAttempts
from duotrain.silo.session_configs import get_table_counts
from duotrain.silo.setup_version import (
    VersionChange,
)
from duotrain.system.concurrency import (
    run_first,
)


class SiloSession:
    def __init__(self, node: SiloNode, inputs: SiloInputs, computation: SiloComputation) -> None:
        self.connections: list[Connection] = []
        self._node = node
        self._inputs = inputs
        self._computation = computation
        self._inbox = Mailbox()
        self._helper_detector: PingDetector
        self._attempts: OpenAttempts | None = None  # Until both SessionConfigs are accepted.

    async def run(self, finders: Sequence[CoordinatorFinder], hello: messages.SiloHello) -> None:
        self._node.status.begin_session()
        servers = [self._serve_server(index, finders[index], hello) for index in range(2)]
        try:
            await run_first(*servers, self._follow_log())
        finally:
            while self.connections:
                self.connections.pop().close()
            self._node.checks.discard_shares()
            self._computation.end_attempts()

    def broadcast(self, message: messages.BaseMessage) -> None:
        for connection in self.connections:
            connection.send(message)

    async def _serve_server(
        self, index: int, finder: CoordinatorFinder, hello: messages.SiloHello
    ) -> None:
        node, inbox = self._node, self._inbox

        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, messages.SessionConfig | messages.RecordDelivery):
                inbox.put(index, (message, payload))
            elif isinstance(message, messages.ReleasedHalf):
                inbox.put(("half", index), payload)
            elif isinstance(message, messages.CheckShare):
                node.checks.add_share(index, message, payload)
            elif isinstance(message, messages.FailedCheck):
                node.checks.record_confirmation(index)
                node.exit_gate.handle_confirmation()
            else:
                self._handle_message(connection, message)

        connection = await finder.connect_active(hello)
        self.connections.insert(index, connection)
        node.exit_gate.has_reached_server = True
        node.changes.notify()
        if hello.failed_check != node.checks.file.failure:
            return  # This server missed the broadcast, and the next hello has the failure.
        node.status.record_names(node.options.consortium.servers[index].name, [])
        if connection.peer_role == "helper":
            self._helper_detector = PingDetector(connection, SILO_PING_LIMITS)
            self._helper_detector.set_handler(handle_message)
        else:
            connection.set_handler(handle_message)
        await connection.wait_closed()

    async def _follow_log(self) -> None:
        follower = self._node.follower
        configs = [(await self._inbox.get(index))[0] for index in range(2)]
        if not all(isinstance(config, messages.SessionConfig) for config in configs):
            raise ProtocolViolation("a server sent a record before its SessionConfig")
        table_counts = [get_table_counts(config) for config in configs]
        if follower.heads.head is None and table_counts[0] != table_counts[1]:
            # Each server has seen another replica of some silo. One of them will end the session.
            reason = "the servers' table_sizes differ; give all replicas of a silo the same data"
            self._node.monitor.record_event("refusal", reason=reason)
            await asyncio.Event().wait()
        self._attempts = attempts = self._computation.begin_attempts(configs, self.connections[0])
        context = attempts.context
        deriver = PlanDeriver(context.layout)
        for connection in self.connections:
            connection.expand_message = PlanExpander(deriver).expand_message
        subscription = follower.create_subscription(configs)
        tag = self._compute_warm_start_tag(*context.silo_keys)
        self.broadcast(msgspec.structs.replace(subscription, warm_start_tag=tag))
        self._node.status.record_subscription()
        await self._apply_records(attempts)

    async def _apply_records(self, attempts: OpenAttempts) -> None:
        node, follower, context = self._node, self._node.follower, attempts.context

        async def retry_write(write_files: Callable[[], Any]) -> Any:
            write = functools.partial(follower.write_or_free_space, write_files)
            return await retry_while_disk_is_full(node.monitor, write, node.files.run_write)

        reader = RecordDeliveryReader(self._inbox, self.connections, context.sums, node.changes)
        while True:
            masked: Words | LazyWords | None
            releases, masked = await reader.read_delivery(follower.get_complete_index())
            if (record := releases[0].record).kind == "export" and masked is not None:
                size, directory = follower.outputs.get_export_size(), node.options.state_directory
                masked = await reader.read_export(record, masked, size, directory, retry_write)
            digest_file, version = self._inputs.digest_file, node.options.job.setup_version
            if record.kind != "step" and not digest_file.is_stored(version):  # For `check`.
                await node.files.run_write(functools.partial(digest_file.store_digest, version))
            # Only an export and the start of a rewind need disk space. Both are idempotent.
            if follower.needs_rewind:
                await retry_write(follower.begin_rewind)
            if record.kind in ("validation", "export"):  # No attempt runs ahead of these.
                await retry_write(functools.partial(follower.apply_release, releases, masked))
            else:
                await node.files.wait_until_idle()
                follower.apply_release(releases, masked)
            with contextlib.suppress(DiskFullError):
                await node.write_changes()
            self.broadcast(follower.get_report())
            context.sums.discard_sums(record.step)
            if head := follower.heads.head:  # Unlike a replayed record, it never goes back.
                node.monitor.record_commit(head.step)
                node.monitor.record_head(head.index)
            attempts.close_applied(record)
            node.changes.notify()
            if record.kind == "setup":
                self._check_setup(context)

    def _check_setup(self, context: SiloContext) -> None:
        """Once one bank has refused the setup's results, no attempt reaches the others."""
        options, follower = self._node.options, self._node.follower
        run, head = options.consortium.run, follower.heads.head
        has_model = follower.replay.export_index or follower.releases.release
        has_steps = follower.replay.checkpoint_index or (head and head.step)
        if not (options.allows_gradient_sharing or has_model or has_steps or run.release_step == 0):
            terms = RunTerms(options.job, run, context.layout.stream.training_row_count)
            with self._node.exit_below_minimums():
                follower.check_minimums(terms, options.identity.name)

    def _compute_warm_start_tag(self, first_key: Seed, second_key: Seed) -> bytes:
        if self._node.options.job.model.warm_start is None:
            return b""
        digest = self._node.follower.state.warm_start_digest
        return first_key.derive("warm start", second_key.key, digest).get_fingerprint()

    def _handle_message(self, connection: Connection, message: Any) -> None:
        node, attempts = self._node, self._attempts
        match message:
            case messages.Announce() if attempts and connection.peer_role == "orchestrator":
                attempts.open_attempt(message)
            case messages.Close(attempt_id, is_retained) if connection.peer_role == "orchestrator":
                if attempts:
                    attempts.handle_close(attempt_id, is_retained)
            case messages.Ping() if attempts and connection.peer_role == "orchestrator":
                attempts.context.executors.ping_executors(
                    functools.partial(self._send_pong, attempts.context, connection)
                )
            case messages.Members(weights) if attempts and connection.peer_role == "orchestrator":
                self._follow_members(attempts.context, weights)
            case messages.Waiting(names, cause):
                names = replace_unknown_names(names, connection, node.options.consortium)
                node.status.record_names(connection.peer_name, names, cause)
            case messages.UnclearedCheck(index, failed_attempt):
                reason = f"{connection.peer_name} says that this bank has not cleared a range check"
                node.checks.report_failure(messages.FailedCheck(index, reason, failed_attempt))
            case messages.DiskFault():
                publish_disk_fault(node.monitor, connection.peer_name, message)
            case messages.SetupVersion(setup_version) if self._computation.context is None:
                node.exit_gate.request_exit(VersionChange(setup_version))
            case messages.Finish(None) if connection.peer_role == "orchestrator":
                head = node.follower.heads.head
                if head is None or head.record_hash != node.follower.outputs.export_hash:
                    node.exit_gate.request_exit(
                        ProtocolViolation("a server ended the run without a model")
                    )
                    return
                self._inputs.digest_file.store_digest()
                node.exit_gate.finish_sender = connection
                node.changes.notify()
            case messages.Finish(str(reason)):
                node.exit_gate.request_exit(HaltError(quote_claim(connection.peer_name, reason)))
            case _:
                refuse_message(connection, message)

    def _send_pong(
        self, context: SiloContext, orchestrator: Connection, executor_pongs: list[messages.Pong]
    ) -> None:
        has_tables = self._inputs.has_open_tables
        is_ready = has_tables and all(pong.is_ready for pong in executor_pongs)
        is_ready &= not (context.plan_writer.is_blocked() or self._node.files.is_blocked())
        is_stalled = bool(self._node.congestion.poll_peers([self._helper_detector]))
        progress_count = sum(pong.progress_count for pong in executor_pongs)
        closed = sorted({node for pong in executor_pongs for node in pong.closed})
        silent = sorted({node for pong in executor_pongs for node in pong.silent})
        pong = messages.Pong(is_ready, has_tables, is_stalled, progress_count, closed, silent)
        orchestrator.send(pong)

    def _follow_members(self, context: SiloContext, weights: list[list[int]]) -> None:
        """Only the collectors send the sums, which a replica without rows needs too."""
        if not context.rules.is_valid_weight_table(weights):
            raise ProtocolViolation("the orchestrator's worker weights are not valid")
        topology = self._node.model.get_topology(context.layout.table_sizes, weights)
        for pair in self._node.model.list_possible_collectors(topology, context.silo_index):
            context.executors.first.add_workers(pair)
        context.sums.abandon_sums()
