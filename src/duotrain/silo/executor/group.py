"""All executors of one silo replica."""

import math
import os
from collections.abc import Callable

import msgspec

from duotrain.monitoring.monitor import Monitor
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.messages import Pong
from duotrain.ring.memory_file import create_memory_file
from duotrain.runtime.memory import estimate_silo_row_bytes, limit_process_count
from duotrain.silo.executor.executor import Executor, SumHandler
from duotrain.silo.executor.messages import (
    Command,
    Event,
    ExecutorMemory,
    ExecutorSettings,
    get_memory_bytes,
)
from duotrain.silo.executor.process import ExecutorProcess
from duotrain.system.concurrency import run_all
from duotrain.system.resources import get_core_count
from duotrain.training.model import SplitModel
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.placement.topology import is_balanced

PRODUCTS_PER_EXECUTOR = 2**24
"""Multiplications in a silo's forward pass of one step that justify another process."""


class ExecutorGroup:
    """Route r belongs to executor r modulo the executor count. By default, the workload decides."""

    def __init__(
        self,
        settings: ExecutorSettings,
        model: SplitModel,
        layout: RunLayout,
        process_count: int | None,
        endpoint: Endpoint,
        monitor: Monitor,
        send_event: Callable[[Event], None],
        handle_sum: SumHandler,
    ) -> None:
        topology = model.get_topology(layout.table_sizes)
        worker_indexes = [pair[0] for pair in topology.routes[settings.silo_index]]
        # With weights, any worker may get any work.
        any_indexes = list(range(model.worker_count)) * is_balanced(settings.consortium)
        offset = int(layout.table_offsets[settings.silo_index])
        self.route_count = len(worker_indexes)
        self.link = endpoint.link
        share = layout.table_sizes[settings.silo_index] / sum(layout.table_sizes)
        row_products = model.silo.dense_size + model.server.layout.size
        row_count = share * model.job.training.batch_size
        product_count = row_count * row_products
        useful_count = min(math.ceil(product_count / PRODUCTS_PER_EXECUTOR), get_core_count())
        count = min(self.route_count, process_count or useful_count)
        row_bytes = estimate_silo_row_bytes(model, layout.table_sizes, settings.silo_index)
        self.count = limit_process_count(model, count, bool(process_count), row_bytes)
        descriptor = create_memory_file("duotrain-executors")
        os.ftruncate(descriptor, get_memory_bytes(model, self.count))
        self.memory = ExecutorMemory(model, self.count, descriptor)

        collectors = [
            pair[0] for pair in model.list_possible_collectors(topology, settings.silo_index)
        ]

        def get_settings(executor_index: int) -> ExecutorSettings:
            own_workers = any_indexes or worker_indexes[executor_index :: self.count]
            return msgspec.structs.replace(
                settings,
                global_offset=offset,
                worker_indexes=own_workers + collectors * (not executor_index),
            )

        def publish_process_ids() -> None:
            monitor.set_process_ids(
                executor.process_id for executor in children if executor.process_id
            )

        self.first = Executor(
            get_settings(0), 0, model, self.memory, endpoint, send_event, handle_sum
        )
        self._on_pong: Callable[[list[Pong]], None] | None = None
        self._children = children = [
            ExecutorProcess(
                get_settings(i),
                (i, self.count, descriptor),
                send_event,
                publish_process_ids,
                self._collect_pongs,
                lambda: endpoint.certificates.consortium,
            )
            for i in range(1, self.count)
        ]
        self.executors: list[Executor | ExecutorProcess] = [self.first, *children]

    async def run(self) -> None:
        await run_all(executor.run() for executor in self.executors)

    def broadcast(self, command: Command) -> None:
        for executor in reversed(self.executors):
            executor.send_command(command)

    def ping_executors(self, on_pong: Callable[[list[Pong]], None]) -> None:
        """Once every running child has answered, call on_pong with the answer of each executor."""
        self._on_pong = on_pong
        for child in self._children:
            child.send_ping()
        self._collect_pongs()

    def _collect_pongs(self) -> None:
        if self._on_pong and not any(child.has_ping_in_flight for child in self._children):
            on_pong, self._on_pong = self._on_pong, None
            on_pong([self.first.probe_connections(), *(child.pong for child in self._children)])
