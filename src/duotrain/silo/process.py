"""A silo's main process: its start, its sequence of sessions with the coordinators, and its end.

A silo keeps nothing that it cannot rebuild from its data, its identity and the servers' log. If
either coordinator's connection ends, it drops its attempts and reconnects to both.
"""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from duotrain.commit.silo_head import SiloDisk, SiloHeadStore
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.errors import DataError, HaltError
from duotrain.model_file import resolve_run_rules
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.wait_report import SiloStatus
from duotrain.net.endpoint import Endpoint
from duotrain.nn.pytorch.inspection import serialize_cache
from duotrain.protocol import messages
from duotrain.protocol.release_policy import find_minimums_refusal
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.disk_space import retry_write_periodically
from duotrain.runtime.links import open_endpoint
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import wait_until_idle
from duotrain.silo.computation import SiloComputation
from duotrain.silo.election import create_finders
from duotrain.silo.executor.executor import open_silo_data
from duotrain.silo.executor.messages import (
    ExecutorSettings,
)
from duotrain.silo.exit_gate import ExitGate
from duotrain.silo.final_metrics import store_final_metrics
from duotrain.silo.follower import SiloFollower
from duotrain.silo.inputs import SiloInputs, scan_inputs
from duotrain.silo.node import SiloNode
from duotrain.silo.range_checks import CheckOpener
from duotrain.silo.session import SiloSession
from duotrain.silo.setup_version import (
    VersionChange,
    run_with_setup_version,
    select_previous_version,
)
from duotrain.silo.state_files.head_sync import sync_heads
from duotrain.silo.state_files.plan_writer import FileWriter, PlanWriter
from duotrain.system.concurrency import (
    Notifier,
    create_thread_pool,
    run_first,
    run_to_completion,
)
from duotrain.system.exit_status import is_transient_error
from duotrain.training.continued_runs.warm_start import check_output_directories
from duotrain.training.placement.plan_history import PlanHistory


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
    arguments = options.state_directory, get_job_hash(options.job), open_disk
    heads = await run_to_completion(lambda: SiloHeadStore(*arguments, options.consortium.run))
    try:
        async with open_endpoint(options, monitor) as endpoint:

            async def run_node(setup_version: int, is_fallback: bool) -> VersionChange | None:
                job = resolve_run_rules(options.job, setup_version)
                run_options = dataclasses.replace(options, job=job)
                run_settings = msgspec.structs.replace(
                    settings, job=job, module_cache=serialize_cache(job)
                )
                silo = Silo(run_options, run_settings, heads, endpoint, monitor, process_count)
                return await silo.run(replica_index, is_fallback, setup_refusal)

            await run_with_setup_version(run_node)
    finally:
        await run_to_completion(heads.close)


class Silo:
    """Creates the parts of the process and runs one session after another."""

    def __init__(
        self,
        options: NodeOptions,
        settings: ExecutorSettings,
        heads: SiloHeadStore,
        endpoint: Endpoint,
        monitor: Monitor,
        process_count: int | None,
    ) -> None:
        self._settings = settings
        self._process_count = process_count
        model = options.create_model()
        self._minimums_refusal = find_minimums_refusal(
            model, options.allows_gradient_sharing, options.allows_intermediate_validation
        )
        self._data = open_silo_data(settings)
        follower = SiloFollower(model, heads, options)
        self._plans = PlanHistory(options.state_directory, lambda: heads.setup_hash)
        self._sync_pool = create_thread_pool(1, "heads")
        self._file_pool = create_thread_pool(1, "files")
        checks = CheckOpener(model, monitor, self._broadcast, heads.get_run_id)
        self._node = SiloNode(
            options,
            model,
            endpoint,
            monitor,
            SiloStatus(monitor, [server.name for server in options.consortium.servers]),
            follower,
            checks,
            ExitGate(checks, monitor, options.linger_seconds),
            CongestionDetector(endpoint.link),
            Notifier(),
            self._broadcast,
            FileWriter(self._file_pool),
        )
        self._session: SiloSession | None = None

    async def run(
        self, replica_index: int, is_fallback: bool, setup_refusal: str | None
    ) -> VersionChange | None:
        node = self._node
        options, follower, exit_gate = node.options, node.follower, node.exit_gate
        heads = follower.heads
        node.monitor.set_state("preparing")
        if options.job.training.straggler_policy == "defer":
            await run_to_completion(self._plans.create_file)
        if heads.head is None:  # Only the servers know whether the run has begun.
            setup_refusal = setup_refusal or self._minimums_refusal
        follower.state.model_refusal = setup_refusal or follower.state.model_refusal
        try:
            inputs = await scan_inputs(options, self._data, follower.state.warm_start_digest)
            # No server may be left to tell a finished silo its run's version, so it tries each.
            is_finished = bool(follower.outputs.export_hash) and inputs.digest_file.compare_digest()
        except DataError as error:
            if is_transient_error(error):
                raise
            return select_previous_version(options.job.setup_version, error)
        plan_writer = PlanWriter(self._plans.write_file, self._sync_pool)
        computation = SiloComputation(
            node, inputs, self._settings, self._process_count, self._plans, plan_writer
        )
        finders = create_finders(options, node.endpoint, heads, replica_index)

        async def run_sessions() -> None:
            while True:
                await node.files.wait_until_idle()  # The last session may have left a write.
                hello = self._create_hello(replica_index, inputs)
                self._session = SiloSession(node, inputs, computation)
                with exit_gate.delay_errors():
                    await self._session.run(finders, hello)

        loops: list[Awaitable[VersionChange | None]] = [
            run_sessions(),
            computation.run_executors(),
            self._end_run(inputs, is_finished),
            sync_heads(heads, options.state_directory, node.changes, self._sync_pool),
            retry_write_periodically(node.monitor, node.write_changes),
        ]
        if node.model.finalizes_plans:  # A step waits for the deferred plans in `_sync_pool`.
            loops.append(computation.unmasked_plan.write_plans(create_thread_pool(1, "final-plan")))
        if is_fallback and heads.head is None:
            loops.append(exit_gate.limit_fallback(VersionChange(SETUP_VERSION)))
        elif setup_refusal and options.job.setup_version == SETUP_VERSION:
            loops.append(exit_gate.limit_fallback(HaltError(setup_refusal)))
        if is_finished and (head := heads.head):
            node.monitor.record_commit(head.step)
        role_loops = [loop for finder in finders for loop in finder.list_loops()]
        try:
            change: VersionChange | None = await run_first(
                exit_gate.result, exit_gate.limit_delay(), *loops, *role_loops
            )
            return change
        finally:
            node.status.cancel_timer()
            self._file_pool.shutdown()

    def _create_hello(self, replica_index: int, inputs: SiloInputs) -> messages.SiloHello:
        options, follower, summary = self._node.options, self._node.follower, inputs.summary
        holds_out_rows = options.job.data.validation_fraction > 0
        return messages.SiloHello(
            replica_index,
            summary.row_count,
            summary.validation_row_count,
            inputs.table_digest,
            follower.heads.head,
            follower.outputs.get_complete_export_hash(),
            follower.index,
            split_history=follower.state.earlier_history if holds_out_rows else None,
            # Only a new run needs it, and an earlier version accepts a key that counts a class.
            held_out_count=summary.held_out_count * (options.job.setup_version == SETUP_VERSION),
            setup_version=options.job.setup_version,
            allows_gradient_sharing=options.allows_gradient_sharing,
            failed_check=self._node.checks.file.failure,
            release=follower.releases.release,
            validation_attempt=follower.validations.get_extent()[1],
            deferred_plans=self._plans.get_report() if follower.heads.head else None,
            setup_hash=follower.heads.setup_hash,
            state_origin=follower.state.origin,
            cleared_check_index=self._node.checks.file.cleared_index,
            cleared_attempts=self._node.checks.file.list_cleared_attempts(),
            served_steps=self._plans.served_steps,
        )

    def _broadcast(self, message: messages.BaseMessage) -> None:
        if self._session:
            self._session.broadcast(message)

    def _is_needed(self) -> bool:
        connections = self._session.connections if self._session else []
        roles = [connection.peer_role for connection in connections]
        return "orchestrator" in roles or not self._node.follower.outputs.export_hash

    async def _end_run(self, inputs: SiloInputs, is_finished: bool) -> None:
        """The only successful exit. Finish is answered last, because the servers then exit.

        With is_finished, an earlier process stored the final model, so no Finish may come.
        """
        node, exit_gate = self._node, self._node.exit_gate
        ends = [node.changes.wait_until(lambda: exit_gate.finish_sender is not None)]
        if is_finished:
            ends.append(wait_until_idle(self._is_needed, node.options.linger_seconds))
        await run_first(*ends)
        await store_final_metrics(node, inputs, self._report_scoring_progress)
        if sender := exit_gate.finish_sender:
            sender.send(messages.Finished())
        exit_gate.request_exit(None)
        await asyncio.Event().wait()

    def _report_scoring_progress(self) -> None:
        if sender := self._node.exit_gate.finish_sender:
            sender.send(messages.Pong())
