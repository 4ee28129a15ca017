"""A silo's main process: its sessions with the two coordinators.

A silo keeps nothing that it cannot rebuild from its data, its identity and the servers' log. If
either coordinator's connection ends, it drops its attempts and reconnects to both.
"""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.silo_head import SiloDisk, SiloHeadStore
from duotrain.compatibility.positional_split import list_holdout_warnings
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.errors import DataError, HaltError, RangeError, StorageError, quote_claim
from duotrain.model_file import resolve_run_rules
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.wait_report import SiloStatus, publish_disk_fault, replace_unknown_names
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.nn.pytorch.inspection import serialize_cache
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules, refuse_attempt
from duotrain.protocol.failures import ProtocolViolation, describe_failure
from duotrain.protocol.plan_compression import PlanDeriver, PlanExpander
from duotrain.protocol.release_policy import check_gradient_sharing
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.prg import Seed
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.disk_space import retry_while_disk_is_full, retry_write_periodically
from duotrain.runtime.links import open_endpoint, refuse_message
from duotrain.runtime.mailbox import MAX_REMEMBERED_ATTEMPTS, Mailbox
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.ping_detector import PingDetector
from duotrain.runtime.run_end import wait_until_idle
from duotrain.silo.attempt import SiloAttempt, SiloContext
from duotrain.silo.dealing_timer import DealingTimer
from duotrain.silo.delivery_reader import RecordDeliveryReader
from duotrain.silo.election import create_finders
from duotrain.silo.executor.executor import open_silo_data
from duotrain.silo.executor.group import ExecutorGroup
from duotrain.silo.executor.messages import (
    DataUnavailable,
    Event,
    ExecutorSettings,
    OpenTables,
    RangeExceeded,
    SumReady,
    UploadSent,
)
from duotrain.silo.final_metrics import needs_final_metrics, store_final_metrics
from duotrain.silo.follower import SiloFollower
from duotrain.silo.range_checks import CheckOpener
from duotrain.silo.session_configs import check_session_configs, get_table_counts
from duotrain.silo.setup_version import (
    OtherSetupVersion,
    run_with_setup_version,
    select_previous_version,
)
from duotrain.silo.state_files.head_sync import sync_heads
from duotrain.silo.state_files.plan_writer import PlanWriter
from duotrain.silo.state_files.profile_log import ProfileLog
from duotrain.silo.state_files.table_digest import TableDigestFile, compute_table_digest
from duotrain.silo.streamed_attempt import StreamedAttempt
from duotrain.silo.sums.narrow_terms import NarrowTermCheck
from duotrain.silo.sums.released_sums import ReleasedSums
from duotrain.silo.sums.validation_sums import SUMMARY_KEY
from duotrain.system.concurrency import (
    Notifier,
    create_thread_pool,
    run_all,
    run_first,
    run_in_daemon_thread,
)
from duotrain.system.exit_status import is_transient_error
from duotrain.training.continued_runs.warm_start import check_output_directories
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.placement.topology import is_remote
from duotrain.training.silo_rows.silo_data import DataSummary
from duotrain.training.sum_encoding import choose_sum_bit_count


async def run_silo(
    options: NodeOptions,
    data_path: Path,
    validation_path: Path | None,
    replica_index: int,
    process_count: int | None,
    monitor: Monitor,
    setup_refusal: str | None = None,
) -> None:
    """With `setup_refusal`, the silo joins only a run that has begun."""
    names = [silo.name for silo in options.consortium.silos]
    settings = ExecutorSettings(
        options.job,
        options.consortium,
        str(options.identity.directory),
        str(options.state_directory),
        str(data_path),
        None if validation_path is None else str(validation_path),
        names.index(options.identity.name),
        consortium_path=None if options.consortium_path is None else str(options.consortium_path),
    )
    check_output_directories(options.job, [options.state_directory])
    open_disk = functools.partial(SiloDisk, is_locked=True)
    heads = SiloHeadStore(
        options.state_directory, get_job_hash(options.job), open_disk, options.consortium.run
    )
    with contextlib.closing(heads):
        async with open_endpoint(options, monitor) as endpoint:

            async def run_node(setup_version: int, is_fallback: bool) -> None:
                job = resolve_run_rules(options.job, setup_version)
                run_options = dataclasses.replace(options, job=job)
                run_settings = msgspec.structs.replace(
                    settings, job=job, module_cache=serialize_cache(job)
                )
                silo = Silo(run_options, run_settings, heads, endpoint, monitor, process_count)
                await silo.run(replica_index, is_fallback, setup_refusal)

            await run_with_setup_version(run_node)


class Silo:
    def __init__(
        self,
        options: NodeOptions,
        settings: ExecutorSettings,
        heads: SiloHeadStore,
        endpoint: Endpoint,
        monitor: Monitor,
        process_count: int | None,
    ) -> None:
        self._options = options
        self._settings = settings
        self._endpoint = endpoint
        self._monitor = monitor
        self._process_count = process_count
        self._model = options.create_model()
        check_gradient_sharing(
            self._model, options.allows_gradient_sharing, options.allows_intermediate_validation
        )
        self._data = open_silo_data(settings)
        self._follower = SiloFollower(self._model, heads, options)
        self._plans = PlanHistory(options.state_directory, is_durable=False)
        if options.job.training.straggler_policy == "defer":
            self._plans.create_file()
        self._sync_pool = create_thread_pool(1, "heads")
        self._plan_writer = PlanWriter(self._plans.write_file, self._sync_pool)
        self._metrics_pool = create_thread_pool(1, "metrics")
        self._changes = Notifier()
        self._attempts: dict[bytes, tuple[SiloAttempt, asyncio.Task[None]]] = {}
        self._term_check = NarrowTermCheck(self._model, self._monitor)
        narrow_bit_count = choose_sum_bit_count(self._model, "step", len(options.consortium.silos))
        self._sums = ReleasedSums(self._model, self._changes, self._attempts, narrow_bit_count)
        self._status = SiloStatus(monitor, [server.name for server in options.consortium.servers])
        self._context: SiloContext | None = None
        self._has_open_tables = False
        self._has_reached_server = False
        self._finish_sender: Connection | None = None
        self._announced_indexes: dict[bytes, int] = {}
        self._retained_id: bytes | None = None
        self._checks = CheckOpener(self._model, monitor, self._broadcast, heads.get_run_id)
        self._is_exiting = asyncio.Event()
        self._exit_error: Exception | None = None
        self._connections: list[Connection] = []
        self._helper_detector: PingDetector
        self._congestion = CongestionDetector(endpoint.link)
        self._result: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self, replica_index: int, is_fallback: bool, setup_refusal: str | None) -> None:
        self._monitor.set_state("preparing")
        self._follower.state.model_refusal = setup_refusal or self._follower.state.model_refusal
        summary = await run_in_daemon_thread(self._scan_files)
        self._summary = summary
        digests = summary.content_digest, self._follower.state.warm_start_digest
        table_digest = compute_table_digest(self._options.identity.storage_key, *digests)
        state_directory = self._options.state_directory
        self._profile_log = ProfileLog(self._options.job, state_directory, summary, table_digest)
        await self._profile_log.publish_profile()
        self._digest_file = TableDigestFile(state_directory, table_digest)
        is_finished = bool(self._follower.outputs.export_hash) and self._compare_stored_digest()

        finders = create_finders(self._options, self._endpoint, self._follower.heads, replica_index)

        async def run_sessions() -> None:
            follower = self._follower
            holds_out_rows = self._options.job.data.validation_fraction > 0
            while True:
                hello = messages.SiloHello(
                    replica_index,
                    summary.row_count,
                    summary.validation_row_count,
                    table_digest,
                    follower.heads.head,
                    follower.outputs.get_complete_export_hash(),
                    follower.index,
                    split_history=follower.state.earlier_history if holds_out_rows else None,
                    held_out_count=summary.held_out_count,
                    setup_version=self._options.job.setup_version,
                    allows_gradient_sharing=self._options.allows_gradient_sharing,
                    failed_check=self._checks.file.failure,
                    release=follower.releases.release,
                    validation_attempt=follower.validations.get_extent()[1],
                    deferred_plans=self._plans.get_report() if follower.heads.head else None,
                    setup_hash=follower.heads.setup_hash,
                    state_origin=follower.state.origin,
                )
                with self._delay_errors():
                    await self._run_session(finders, hello)

        def is_needed() -> bool:
            roles = [connection.peer_role for connection in self._connections]
            return "orchestrator" in roles or not self._follower.outputs.export_hash

        heads, directory = self._follower.heads, self._options.state_directory
        head_sync = sync_heads(heads, directory, self._changes, self._sync_pool)
        release_writes = retry_write_periodically(
            self._monitor, self._follower.releases.write_changes
        )
        loops = [run_sessions(), self._run_executors(), self._end_run(), head_sync, release_writes]
        if is_fallback and self._follower.heads.head is None:
            loops.append(self._limit_fallback(OtherSetupVersion(SETUP_VERSION)))
        elif setup_refusal and self._options.job.setup_version == SETUP_VERSION:
            loops.append(self._limit_fallback(HaltError(setup_refusal)))
        if is_finished:  # An earlier process stored the final model, for the same data.
            loops.append(wait_until_idle(is_needed, self._options.linger_seconds))
        if is_finished and (head := self._follower.heads.head):
            self._monitor.record_commit(head.step)
        role_loops = [loop for finder in finders for loop in finder.list_loops()]
        try:
            await run_first(self._result, self._limit_exit_delay(), *loops, *role_loops)
        finally:
            self._status.cancel_timer()

    async def _end_run(self) -> None:
        """Answer Finish after the final metrics, because `local` then stops every node."""
        while self._finish_sender is None:
            await self._changes.wait_for_change()
        if self._context and needs_final_metrics(self._context):
            await self._changes.wait_until(lambda: self._has_open_tables)
            await store_final_metrics(self._context, self._report_scoring_progress)
        self._finish_sender.send(messages.Finished())
        self._finish(None)
        await asyncio.Event().wait()

    def _report_scoring_progress(self) -> None:
        if self._finish_sender is not None:
            self._finish_sender.send(messages.Pong())

    def _scan_files(self) -> DataSummary:
        job = self._options.job
        try:
            return self._data.scan_files()
        except DataError as error:
            if is_transient_error(error):
                raise
            raise select_previous_version(job.setup_version, error) from None

    def _compare_stored_digest(self) -> bool:
        """No server may be left to tell a finished silo its run's version, so it tries each."""
        try:
            return self._digest_file.compare_digest()
        except DataError as error:
            raise select_previous_version(self._options.job.setup_version, error) from None

    async def _limit_fallback(self, new_run_error: HaltError) -> None:
        """Without a head, the run counts as new unless a server, which will tell, is reachable."""
        await asyncio.sleep(self._options.linger_seconds)
        if not self._has_reached_server:
            reason = (
                "only a run that an earlier release began accepts this data, and no server is "
                "reachable; to rejoin such a run, start this silo after a coordinator"
            )
            self._monitor.record_event("refusal", reason=reason)
            raise new_run_error
        await asyncio.Event().wait()

    async def _run_executors(self) -> None:
        async def open_tables(executors: ExecutorGroup) -> None:
            await self._changes.wait_until(lambda: self._follower.record)
            statistics, setup_sum = self._follower.state.statistics, self._follower.setup_sum
            warnings = list_holdout_warnings(
                self._follower.state.split, self._options.identity.name
            )
            await self._profile_log.publish_comparison(
                statistics, setup_sum, self._follower.heads.setup_hash, warnings
            )
            await run_in_daemon_thread(lambda: self._data.open_tables(statistics))
            mean, std = statistics.mean.tolist(), statistics.std.tolist()
            executors.broadcast(
                OpenTables(mean, std, self._data.file_digests, statistics.untrained_columns)
            )
            self._has_open_tables = True
            self._changes.notify()

        async def run_until_replaced(context: SiloContext) -> None:
            work = run_all([context.executors.run(), open_tables(context.executors)])
            await run_first(work, self._changes.wait_until(lambda: self._context is not context))

        while self._context is None:
            await self._changes.wait_for_change()
        with self._delay_errors():
            while True:
                await run_until_replaced(self._context)
        await asyncio.Event().wait()

    async def _run_session(
        self, finders: list[CoordinatorFinder], hello: messages.SiloHello
    ) -> None:
        servers, connections, inbox = self._options.consortium.servers, self._connections, Mailbox()

        async def serve_connection(index: int) -> None:
            def handle_message(message: Any, payload: Words) -> None:
                if isinstance(message, messages.SessionConfig | messages.RecordDelivery):
                    inbox.put(index, (message, payload))
                elif isinstance(message, messages.ReleasedHalf):
                    inbox.put(("half", index), payload)
                elif isinstance(message, messages.CheckShare):
                    self._checks.add_share(index, message, payload)
                elif isinstance(message, messages.FailedCheck):
                    self._checks.record_confirmation(index)
                    if self._is_exiting.is_set():
                        self._finish(self._exit_error)
                else:
                    self._handle_message(connection, message)

            server = servers[index]
            connection = await finders[index].connect_active(hello)
            connections.insert(index, connection)
            self._has_reached_server = True
            self._changes.notify()
            if hello.failed_check != self._checks.file.failure:
                return  # This server missed the broadcast, and the next hello has the failure.
            self._status.record_names(server.name, [])
            if connection.peer_role == "helper":
                self._helper_detector = PingDetector(connection, SILO_PING_LIMITS)
                self._helper_detector.set_handler(handle_message)
            else:
                connection.set_handler(handle_message)
            await connection.wait_closed()

        self._status.begin_session()
        try:
            await run_first(serve_connection(0), serve_connection(1), self._follow_log(inbox))
        finally:
            while connections:
                connections.pop().close()
            self._checks.discard_shares()
            self._retained_id = None
            for attempt_id in list(self._attempts):
                self._close_attempt(attempt_id)

    async def _follow_log(self, inbox: Mailbox) -> None:
        follower = self._follower
        configs = [(await inbox.get(index))[0] for index in range(2)]
        if not all(isinstance(config, messages.SessionConfig) for config in configs):
            raise ProtocolViolation("a server sent a record before its SessionConfig")
        table_counts = get_table_counts(configs[0])
        if follower.heads.head is None and table_counts != get_table_counts(configs[1]):
            # Each server has seen another replica of some silo. One of them will end the session.
            reason = "the servers' table_sizes differ; give all replicas of a silo the same data"
            self._monitor.record_event("refusal", reason=reason)
            await asyncio.Event().wait()
        pinned_layout = self._context.layout if self._context and follower.record else None
        check_session_configs(configs, self._settings, self._summary, pinned_layout)
        if self._context is None or get_table_counts(self._context.layout) != table_counts:
            self._context = self._create_context(*table_counts)
            self._changes.notify()
        self._context.silo_keys[:] = (Seed(config.silo_key) for config in configs)
        deriver = PlanDeriver(self._context.layout)
        for connection in self._connections:
            connection.expand_message = PlanExpander(deriver).expand_message
        subscription = follower.create_subscription(configs)
        tag = self._compute_warm_start_tag(*self._context.silo_keys)
        self._broadcast(msgspec.structs.replace(subscription, warm_start_tag=tag))
        self._status.record_subscription()

        async def retry_write(write_files: Callable[[], Any]) -> Any:
            write = functools.partial(follower.write_or_free_space, write_files)
            return await retry_while_disk_is_full(self._monitor, write)

        reader = RecordDeliveryReader(inbox, self._connections, self._sums, self._changes)
        while True:
            masked: Words | LazyWords | None
            releases, masked = await reader.read_delivery(follower.get_complete_index())
            if (record := releases[0].record).kind == "export" and masked is not None:
                size, directory = follower.outputs.get_export_size(), self._options.state_directory
                masked = await reader.read_export(record, masked, size, directory, retry_write)
            if releases[0].record.kind != "step":  # `check` compares it with the current inputs.
                self._digest_file.store_digest(self._options.job.setup_version)
            # Only an export and the start of a rewind need disk space. Both are idempotent.
            apply_release = functools.partial(follower.apply_release, releases, masked)
            await retry_write(apply_release)
            self._broadcast(follower.get_report())
            self._sums.discard_sums(releases[0].record.step)
            if head := follower.heads.head:  # Unlike a replayed record, it never goes back.
                self._monitor.record_commit(head.step)
                self._monitor.record_head(head.index)
            for attempt_id, (attempt, _) in list(self._attempts.items()):
                if attempt.attempt.index <= follower.index:
                    self._close_attempt(attempt_id, attempt_id == releases[0].record.attempt)
            self._changes.notify()

    def _compute_warm_start_tag(self, first_key: Seed, second_key: Seed) -> bytes:
        if self._options.job.model.warm_start is None:
            return b""
        digest = self._follower.state.warm_start_digest
        return first_key.derive("warm start", second_key.key, digest).get_fingerprint()

    def _create_context(self, table_sizes: list[int], held_out_counts: list[int]) -> SiloContext:
        options, silo_index = self._options, self._settings.silo_index
        names = [silo.name for silo in options.consortium.silos]
        layout = self._follower.state.create_layout(
            dict(zip(names, table_sizes, strict=True)),
            held_out_counts,
            len(options.consortium.helper.workers),
        )
        executors = ExecutorGroup(
            self._settings,
            self._model,
            layout,
            self._process_count,
            self._endpoint,
            self._monitor,
            self._handle_executor_event,
            self._handle_sum,
        )
        timer = DealingTimer(self._endpoint.link, WORD_BYTES * self._model.silo_sum_size)
        return SiloContext(
            silo_index,
            self._model,
            layout,
            AttemptRules(self._model, layout),
            [],
            self._data,
            self._follower.state.create_setup_term(options.identity.name, self._summary),
            self._follower,
            executors,
            SeedFingerprintLog(options.state_directory),
            self._changes,
            options,
            self._plans,
            self._sums,
            self._plan_writer,
            self._metrics_pool,
            self._broadcast,
            timer if is_remote(options.consortium) and not self._model.is_streamed else None,
            self._term_check,
        )

    def _broadcast(self, message: messages.BaseMessage) -> None:
        for connection in self._connections:
            connection.send(message)

    def _handle_message(self, connection: Connection, message: Any) -> None:
        match message:
            case messages.Announce(spec) if (
                self._context and connection.peer_role == "orchestrator"
            ):
                self._context.rules.check_announcement(message, self._context.silo_keys[1])
                if spec.id in self._announced_indexes:
                    refuse_attempt(spec, "it has been announced before")
                self._announced_indexes[spec.id] = spec.index
                if len(self._announced_indexes) > MAX_REMEMBERED_ATTEMPTS:
                    del self._announced_indexes[next(iter(self._announced_indexes))]
                earlier = [other for other, _ in self._attempts.values()]
                if any(other.attempt.index >= spec.index for other in earlier):
                    refuse_attempt(spec, "an attempt at that record or a later one is open")
                if not self._checks.file.allows_opening(spec.kind):
                    connection.send(messages.Failure(spec.id, "a range check has failed"))
                    return
                attempt_type = StreamedAttempt if self._model.is_streamed else SiloAttempt
                attempt = attempt_type(self._context, spec, earlier)
                task = asyncio.create_task(self._run_attempt(attempt, connection))
                self._attempts[spec.id] = attempt, task
            case messages.Close(attempt_id, is_retained) if connection.peer_role == "orchestrator":
                if attempt_id in self._attempts and not is_retained:
                    # An orchestrator that still awaits it retries.
                    reason = "a silo was told that the attempt is closed"
                    self._connections[0].send(messages.Failure(attempt_id, reason))
                self._close_attempt(attempt_id, is_retained=is_retained)
                if is_retained:
                    self._retained_id = attempt_id
            case messages.Ping() if self._context and connection.peer_role == "orchestrator":
                self._context.executors.ping_executors(
                    functools.partial(self._send_pong, connection)
                )
            case messages.Members(weights) if (
                self._context and connection.peer_role == "orchestrator"
            ):
                self._follow_members(self._context, weights)
            case messages.Waiting(names, cause):
                names = replace_unknown_names(names, connection, self._options.consortium)
                self._status.record_names(connection.peer_name, names, cause)
            case messages.DiskFault():
                publish_disk_fault(self._monitor, connection.peer_name, message)
            case messages.SetupVersion(setup_version) if self._context is None:
                self._finish(OtherSetupVersion(setup_version))
            case messages.Finish(None) if connection.peer_role == "orchestrator":
                head = self._follower.heads.head
                if head is None or head.record_hash != self._follower.outputs.export_hash:
                    self._finish(ProtocolViolation("a server ended the run without a model"))
                    return
                self._digest_file.store_digest()
                self._finish_sender = connection
                self._changes.notify()
            case messages.Finish(str(reason)):
                self._finish(HaltError(quote_claim(connection.peer_name, reason)))
            case _:
                refuse_message(connection, message)

    def _send_pong(self, orchestrator: Connection, executor_pongs: list[messages.Pong]) -> None:
        has_tables = self._has_open_tables
        is_ready = has_tables and all(pong.is_ready for pong in executor_pongs)
        is_ready &= not self._plan_writer.is_blocked()
        is_stalled = bool(self._congestion.poll_peers([self._helper_detector]))
        progress_count = sum(pong.progress_count for pong in executor_pongs)
        closed = sorted({node for pong in executor_pongs for node in pong.closed})
        silent = sorted({node for pong in executor_pongs for node in pong.silent})
        pong = messages.Pong(is_ready, has_tables, is_stalled, progress_count, closed, silent)
        orchestrator.send(pong)

    def _follow_members(self, context: SiloContext, weights: list[list[int]]) -> None:
        """Only the collectors send the sums, which a replica without rows needs too."""
        if not context.rules.is_valid_weight_table(weights):
            raise ProtocolViolation("the orchestrator's worker weights are not valid")
        topology = self._model.get_topology(context.layout.table_sizes, weights)
        for pair in topology.get_collectors(context.silo_index):
            context.executors.first.add_workers(pair)
        self._sums.abandon_sums()

    def _finish(self, error: Exception | None) -> None:
        """Exit, but not before both servers know of a failed check, or one could hide it."""
        self._exit_error = self._exit_error or error
        self._is_exiting.set()
        if self._result.done() or self._checks.has_unconfirmed_failure:
            return
        if self._exit_error is None:
            self._result.set_result(None)
        else:
            self._result.set_exception(self._exit_error)

    @contextlib.contextmanager
    def _delay_errors(self) -> Iterator[None]:
        """A server can cause an exception with an invalid message, so those wait too."""
        try:
            yield
        except Exception as error:
            if not self._checks.has_unconfirmed_failure:
                raise
            self._finish(error)

    async def _limit_exit_delay(self) -> None:
        await self._is_exiting.wait()
        await asyncio.sleep(self._options.linger_seconds)
        if self._exit_error is not None:
            raise self._exit_error

    async def _run_attempt(self, attempt: SiloAttempt, orchestrator: Connection) -> None:
        spec = attempt.attempt

        try:
            await self._changes.wait_until(lambda: self._has_open_tables or spec.kind == "setup")
            await attempt.run(orchestrator)
        except HaltError as error:
            self._finish(error)
        except RangeError as error:
            self._checks.report_failure(messages.FailedCheck(spec.index, str(error)))
        except Exception as error:
            if isinstance(error, StorageError) and not is_transient_error(error):
                self._finish(error)  # As a Failure, it would halt every node.
            else:
                orchestrator.send(describe_failure(spec.id, error))

    def _handle_sum(self, server_index: int, message: Any, payload: Words) -> None:
        if not (message.is_validation and self._model.refined_class_count):
            self._sums.handle_message(server_index, message, payload)
        elif entry := self._attempts.get(message.attempt_id):
            entry[0].executor_events.put(SUMMARY_KEY, (server_index, message, payload))

    def _handle_executor_event(self, event: Event) -> None:
        if isinstance(event, DataUnavailable):
            self._finish(DataError(event.reason).mark_transient(event.is_transient))
            return
        if isinstance(event, UploadSent) or (
            isinstance(event, RangeExceeded) and event.is_streamed_step
        ):
            if entry := self._attempts.get(event.attempt_id):
                entry[0].executor_events.put(type(event), event)
            return
        if isinstance(event, RangeExceeded):  # A worker can see this even if the attempt is closed.
            index = self._announced_indexes.get(event.attempt_id, 0)
            self._checks.report_failure(messages.FailedCheck(index, event.reason))
            return
        if isinstance(event, messages.Failure) and event.attempt_id == self._retained_id:
            self._connections[0].send(event)
        for attempt_id, (attempt, _) in self._attempts.items():
            if isinstance(event, SumReady):
                if event.attempt_id == attempt_id:
                    attempt.executor_events.put(event.name, event.keys)
            elif event.attempt_id in (attempt_id, b""):
                self._connections[0].send(messages.Failure(attempt_id, event.reason))

    def _close_attempt(
        self, attempt_id: bytes, is_committed: bool = False, is_retained: bool = False
    ) -> None:
        if attempt_id in self._attempts and self._context is not None:
            attempt, task = self._attempts.pop(attempt_id)
            task.cancel()
            attempt.close()
            if not is_committed:
                spec = attempt.attempt
                self._monitor.record_dropped_attempt(spec.id, spec.kind, spec.step)
            self._context.executors.broadcast(messages.Close(attempt_id, is_retained))
            self._changes.notify()
