"""A silo's executors, and the other resources that its attempts share across sessions."""

import asyncio
from collections.abc import Sequence
from typing import Any

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.errors import DataError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules
from duotrain.ring.prg import Seed
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.silo.attempt import SiloContext
from duotrain.silo.dealing_timer import DealingTimer
from duotrain.silo.executor.group import ExecutorGroup
from duotrain.silo.executor.messages import (
    DataUnavailable,
    Event,
    ExecutorSettings,
    RangeExceeded,
)
from duotrain.silo.inputs import SiloInputs
from duotrain.silo.node import SiloNode
from duotrain.silo.open_attempts import AnnouncedIndexes, OpenAttempts
from duotrain.silo.session_configs import check_session_configs, get_table_counts
from duotrain.silo.state_files.plan_writer import PlanWriter
from duotrain.silo.sums.released_sums import ReleasedSums
from duotrain.silo.sums.unmasked_plan import ChainId, UnmaskedPlan
from duotrain.system.concurrency import (
    create_thread_pool,
    run_all,
    run_first,
)
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.placement.topology import is_remote


class SiloComputation:
    """`context` lasts as long as the silos' row counts, which can change until the setup."""

    def __init__(
        self,
        node: SiloNode,
        inputs: SiloInputs,
        settings: ExecutorSettings,
        process_count: int | None,
        plans: PlanHistory,
        plan_writer: PlanWriter,
    ) -> None:
        self.context: SiloContext | None = None
        self._node = node
        self._inputs = inputs
        self._settings = settings
        self._process_count = process_count
        self._plans = plans
        self._plan_writer = plan_writer
        self._metrics_pool = create_thread_pool(1, "metrics")
        self._sums = ReleasedSums(node.model, node.changes, ())
        self.unmasked_plan = UnmaskedPlan(node.options.state_directory, plans, self._get_chain_id)
        self._announced = AnnouncedIndexes()
        self._attempts: OpenAttempts | None = None

    async def run_executors(self) -> None:
        node, changes = self._node, self._node.changes

        async def open_tables(executors: ExecutorGroup) -> None:
            await changes.wait_until(lambda: node.follower.record)
            await self._inputs.open_tables(node.follower, executors)
            changes.notify()

        async def run_until_replaced(context: SiloContext) -> None:
            work = run_all([context.executors.run(), open_tables(context.executors)])
            await run_first(work, changes.wait_until(lambda: self.context is not context))

        while self.context is None:
            await changes.wait_for_change()
        with node.exit_gate.delay_errors():
            while True:
                await run_until_replaced(self.context)
        await asyncio.Event().wait()

    def begin_attempts(
        self, configs: Sequence[messages.SessionConfig], orchestrator: Connection
    ) -> OpenAttempts:
        """Check and apply a session's configs. The result gets the executors' events."""
        table_counts = get_table_counts(configs[0])
        pinned_layout = self.context.layout if self.context and self._node.follower.record else None
        check_session_configs(configs, self._settings, self._inputs.summary, pinned_layout)
        if self.context is None or get_table_counts(self.context.layout) != table_counts:
            self.context = self._create_context(*table_counts)
            self._node.changes.notify()
        self.context.silo_keys[:] = (Seed(config.silo_key) for config in configs)
        self._attempts = OpenAttempts(
            self._node, self.context, self._inputs, self._announced, orchestrator
        )
        return self._attempts

    def end_attempts(self) -> None:
        if attempts := self._attempts:
            self._attempts = None
            attempts.close_all()

    def _get_chain_id(self) -> ChainId:
        return self._node.follower.heads.setup_hash, self._node.options.consortium.run.rewind_count

    def _create_context(self, table_sizes: list[int], held_out_counts: list[int]) -> SiloContext:
        node = self._node
        options, silo_index = node.options, self._settings.silo_index
        names = [silo.name for silo in options.consortium.silos]
        layout = node.follower.state.create_layout(
            dict(zip(names, table_sizes, strict=True)), held_out_counts
        )
        executors = ExecutorGroup(
            self._settings,
            node.model,
            layout,
            self._process_count,
            node.endpoint,
            node.monitor,
            self._handle_executor_event,
            self._handle_sum,
        )
        timer = DealingTimer(node.endpoint.link, WORD_BYTES * node.model.silo_sum_size)
        return SiloContext(
            silo_index,
            node.model,
            layout,
            AttemptRules(node.model, layout),
            [],
            self._inputs.data,
            node.follower.state.create_setup_term(options.identity.name, self._inputs.summary),
            node.follower,
            executors,
            SeedFingerprintLog(options.state_directory),
            node.changes,
            options,
            self._plans,
            self.unmasked_plan,
            self._sums,
            self._plan_writer,
            node.files,
            self._metrics_pool,
            node.broadcast,
            timer if is_remote(options.consortium) and not node.model.is_streamed else None,
        )

    def _handle_sum(self, server_index: int, message: Any, payload: Words) -> None:
        if not (message.is_validation and self._node.model.refined_class_count):
            self._sums.handle_message(server_index, message, payload)
            if (masked := self._sums.find_sum(message.attempt_id)) and masked.get_seeds():
                self.unmasked_plan.record_seeds(message.attempt_id)
        elif self._attempts:
            self._attempts.add_summary_part(server_index, message, payload)

    def _handle_executor_event(self, event: Event) -> None:
        if isinstance(event, DataUnavailable):
            error = DataError(event.reason).mark_transient(event.is_transient)
            self._node.exit_gate.request_exit(error)
        elif isinstance(event, RangeExceeded) and not event.is_streamed_step:
            # A worker can see this even if the attempt is closed.
            index = self._announced.get_index(event.attempt_id)
            self._node.checks.report_failure(
                messages.FailedCheck(index, event.reason, event.attempt_id)
            )
        elif self._attempts:
            self._attempts.handle_executor_event(event)
