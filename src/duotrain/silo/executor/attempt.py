"""An executor's part of one attempt. This file and silo/attempt.py hold all that a silo uploads.

Every seed derives from one root that is drawn for this attempt and lives only in this object.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import numpy as np

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.concurrency import run_all, run_window
from duotrain.mpc.dealer import DealerEngine
from duotrain.mpc.engine import Owner
from duotrain.mpc.lazy_array import LazyArray, evaluate_part
from duotrain.mpc.plain import run_immediately
from duotrain.mpc.tensors import DealerMasked, Secret, Shared
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.messages import TaskId
from duotrain.protocol.sharing import draw_mask_sum
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.executor.messages import (
    Event,
    ExecutorMemory,
    ExecutorSettings,
    Prepare,
    SumReady,
)
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import list_parameter_tasks, run_parameter_program
from duotrain.training.silo_data import SiloData
from duotrain.training.topology import CHUNK_WINDOW, split_chunks

MATERIAL_MESSAGE_BYTES = 2**19
"""A task starts with its first message, so its rounds overlap with the upload of the others."""


class ExecutorContext(NamedTuple):
    settings: ExecutorSettings
    executor_index: int
    model: SplitModel
    memory: ExecutorMemory
    data: SiloData
    fingerprints: FingerprintLog
    get_connections: Callable[[int], Awaitable[list[Connection]]]
    send_event: Callable[[Event], None]


class ExecutorAttempt:
    def __init__(self, context: ExecutorContext, command: Prepare) -> None:
        self.id = command.attempt_id
        self.mailbox = Mailbox()
        self._context = context
        self._command = command
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._root_seed = context.fingerprints.generate_seed().derive(self.id)
        self._has_started = asyncio.Event()
        self._weight_seeds: list[Seed] = []
        sizes = context.model.get_sum_sizes(command.kind) if command.row_indexes else {}
        self._terms = {
            name: context.memory.get_term(context.executor_index, name, sizes.get(name, 0))
            for name in Sum
        }
        self._row_indexes = {
            route: np.frombuffer(indexes, np.int64)
            for route, indexes in command.row_indexes.items()
        }
        chunk_count = sum(len(split_chunks(len(rows))) for rows in self._row_indexes.values())
        self._missing_chunk_counts = dict.fromkeys(Sum, chunk_count)

    def start(self, weight_seeds: Sequence[bytes]) -> None:
        self._weight_seeds = [Seed(key) for key in weight_seeds]
        for term in self._terms.values():
            term.fill(0)
        self._has_started.set()

    async def run(self) -> None:
        job, size = self._context.model.job, self._context.model.row_weight_count
        weight_mask = LazyArray((size,), lambda: draw_mask_sum(job, self._weight_seeds, size))
        await run_all(
            [self._run_route(route, DealerMasked(weight_mask)) for route in self._row_indexes]
            + [self._deal_parameter_task(*item) for item in self._command.parameter_routes.items()]
        )

    async def _deal_parameter_task(self, task_index: int, route_index: int) -> None:
        model, kind, step = self._context.model, self._command.kind, self._command.step
        definition = list_parameter_tasks(model, kind)[task_index]
        operands: Secret = Shared(LazyArray.from_zeros(definition.shape))

        def run_program(dealer: DealerEngine) -> None:
            name = definition.program_name
            run_immediately(run_parameter_program(dealer, model, kind, step, name, operands))

        task = TaskId(self._context.settings.silo_index, None, task_index)
        self._open_task(task, await self._context.get_connections(route_index), run_program)

    async def _run_route(self, route_index: int, weights: Secret) -> None:
        context, command, model = self._context, self._command, self._context.model
        row_indexes = self._row_indexes[route_index]
        spans = split_chunks(len(row_indexes))
        connections = await context.get_connections(route_index) if model.has_server_layers else []

        async def run_chunk(index: int) -> None:
            chunk = context.data.read_chunk(
                row_indexes[spans[index]], context.settings.global_offset
            )
            owner = get_row_pass(model, command.kind).own_rows(
                model, context.memory.weights, chunk, command.step, self._add_silo_term
            )
            if model.has_server_layers:
                task = TaskId(context.settings.silo_index, route_index, index)
                await self._run_row_task(task, connections, weights, len(chunk.indexes), owner)
            else:
                await self._has_started.wait()
                await asyncio.sleep(0)  # Heartbeats continue during a long pass.
                next(owner, None)
                self._count_chunk(Sum.SERVER)
            self._count_chunk(Sum.SILO)

        await run_window(run_chunk, len(spans), CHUNK_WINDOW)

    async def _run_row_task(
        self,
        task: TaskId,
        connections: list[Connection],
        weights: Secret,
        row_count: int,
        owner: Owner,
    ) -> None:
        model, kind = self._context.model, self._command.kind
        row_pass = get_row_pass(model, kind)
        parts: list[Secret] = []

        def run_program(dealer: DealerEngine) -> None:
            parts.extend(run_immediately(row_pass.run_rows(dealer, model, weights, row_count)))

        dealer = self._open_task(task, connections, run_program, model.get_ring(kind))
        primary = connections[0 if dealer is None else task.primary_index]
        await self._has_started.wait()
        inputs = next(owner)
        for phase in range(1, row_pass.input_count + 1):
            material = inputs if dealer is None else dealer.take_input_material(inputs)
            primary.send(messages.Material(self.id, task, phase), *material)
            await asyncio.sleep(0)  # The other chunks' uploads come before the work below.
            if phase == row_pass.input_count:
                self._add_offsets(parts)
            revealed: Words = np.empty(0, np.int64)
            if phase <= row_pass.reveal_count:
                decode_output = np.asarray if dealer is None else dealer.take_output_decoder()
                revealed = decode_output(await self.mailbox.get(task)).reshape(row_count, -1)
            with contextlib.suppress(StopIteration):
                inputs = owner.send(revealed)

    def _open_task(
        self,
        task: TaskId,
        connections: list[Connection],
        run_program: Callable[[DealerEngine], None],
        ring: Ring = FULL_RING,
    ) -> DealerEngine | None:
        """Send each server its seed, and the primary the input-independent material."""
        if self._is_plaintext:
            connections[0].send(messages.TaskSeed(self.id, task, b""))
            return None
        route_label = "parameters" if task.route_index is None else task.route_index
        seeds = [self._root_seed.derive(route_label, task.index, index) for index in range(2)]
        dealer = DealerEngine([Stream(seed) for seed in seeds], task.primary_index, ring)
        run_program(dealer)
        first_group, *groups = _group_material(dealer.take_independent_material())
        for index, (seed, connection) in enumerate(zip(seeds, connections, strict=True)):
            material = first_group if index == task.primary_index else []
            connection.send(messages.TaskSeed(self.id, task, seed.key), *material)
        for group in groups:
            connections[task.primary_index].send(messages.Material(self.id, task, 0), *group)
        return dealer

    def _add_offsets(self, parts: list[Secret]) -> None:
        """The offsets of all chunks are dealt as one term, not once per chunk."""
        start = 0
        for part in parts:
            stop = start + part.shape[0]
            self._terms[Sum.SERVER][start:stop] += evaluate_part(part.to_shared().part)
            start = stop
        self._count_chunk(Sum.SERVER)

    def _add_silo_term(self, term: Words) -> None:
        self._terms[Sum.SILO] += term

    def _count_chunk(self, name: Sum) -> None:
        self._missing_chunk_counts[name] -= 1
        if not self._missing_chunk_counts[name]:
            self._context.send_event(SumReady(self.id, name))


def _group_material(arrays: list[Words]) -> list[list[Words]]:
    """Return at least one group. Each ends once it has MATERIAL_MESSAGE_BYTES."""
    groups: list[list[Words]] = [[]]
    group_bytes = 0
    for array in arrays:
        if group_bytes >= MATERIAL_MESSAGE_BYTES:
            groups.append([])
            group_bytes = 0
        groups[-1].append(array)
        group_bytes += array.nbytes
    return groups
