"""An executor's part of one attempt. This file and term_sharing.py hold all that a silo uploads.

Every seed derives from one root that is drawn for this attempt and lives only in this object.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import numpy as np

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.data.statistics import clear_columns
from duotrain.errors import RangeError
from duotrain.mpc.dealer import DealerEngine
from duotrain.mpc.engine import Owner
from duotrain.mpc.plain import run_immediately
from duotrain.net.connection import TASK_CAPACITY_BYTES, Connection
from duotrain.protocol.data_messages import Material, TaskId, TaskSeed
from duotrain.protocol.priorities import Stage, get_upload_priority
from duotrain.protocol.sharing import (
    draw_weight_mask,
    draw_weight_mask_difference,
    get_computing_servers,
)
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.executor.messages import (
    Event,
    ExecutorMemory,
    ExecutorSettings,
    KeysReady,
    Prepare,
    RangeExceeded,
    SumReady,
    UploadSent,
)
from duotrain.system.concurrency import run_all, run_window
from duotrain.training.dealer_ports import DealerParameterPort, DealerRowPort, create_row_masks
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.placement.topology import Pair, split_chunks
from duotrain.training.programs import (
    TaskContext,
    find_dealer_input,
    list_parameter_tasks,
    run_shard,
)
from duotrain.training.silo_rows.silo_data import SiloData

MATERIAL_MESSAGE_BYTES = 2**18
"""A task starts with its first message, so its rounds overlap with the upload of the others."""
MATERIAL_SLICE_WORD_COUNT = 2**12
"""A worker answers only complete messages, and an array for the sub-bins has up to 1 MB."""
RESULT_RATE_GAIN = 1.3
"""The rate of a route's results from both workers, relative to that of the silo's downlink.

Unpaced, they overflow a slow link's queue, and a lost last segment costs a retransmission timeout.
"""


class ExecutorContext(NamedTuple):
    settings: ExecutorSettings
    executor_index: int
    model: SplitModel
    memory: ExecutorMemory
    data: SiloData
    fingerprints: SeedFingerprintLog
    get_connections: Callable[[Pair], Awaitable[list[Connection]]]
    send_event: Callable[[Event], None]


class ExecutorAttempt:
    def __init__(self, context: ExecutorContext, command: Prepare) -> None:
        self.id, self.step = command.attempt_id, command.step
        self.worker_weights = command.worker_weights
        self.mailbox = Mailbox()
        self.progress_count = 0
        """The computations that have begun. Their number depends only on the public plan."""
        self.connections: dict[Connection, None] = {}
        self._context = context
        self.is_streamed_step = context.model.is_streamed and command.kind == "step"
        self._command = command
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._root_seed = context.fingerprints.generate_seed().derive(self.id)
        self._has_started = asyncio.Event()
        self._dealing_lock = asyncio.Lock()
        self._iteration_lock = asyncio.Lock()
        model = context.model
        seeds = [Seed(command.weight_seeds[index]) for index in get_computing_servers(model.job)]
        self._draw_mask = functools.partial(draw_weight_mask, model, seeds)
        draw_difference = functools.partial(draw_weight_mask_difference, model, seeds)
        self._row_masks = create_row_masks(model, command.kind, self._draw_mask, draw_difference)
        sizes = context.model.get_sum_sizes(command.kind) if command.row_indexes else {}
        self._terms = {
            name: context.memory.get_term(context.executor_index, name, sizes.get(name, 0))
            for name in SILO_TERM_SUMS
        }
        self._row_indexes = {
            route: np.frombuffer(indexes, np.int64) if isinstance(indexes, bytes) else indexes
            for route, indexes in command.row_indexes.items()
        }
        self._chunks = {
            route: split_chunks(len(rows), command.chunk_plan.row_count)
            for route, rows in self._row_indexes.items()
        }
        chunk_count = sum(map(len, self._chunks.values()))
        self._missing_chunk_counts = dict.fromkeys(Sum, chunk_count)

    def start(self) -> None:
        for term in self._terms.values():
            term.fill(0)
        self._has_started.set()

    async def run(self) -> None:
        routes, tasks = self._row_indexes, self._command.task_pairs
        await run_all([*map(self._deal_parameter_task, tasks), *map(self._run_route, routes)])
        self._row_masks.clear()  # The next step draws its own before this one closes.
        if self._context.model.is_streamed:
            for connection in self.connections:  # The rest fills the link during the next dealing.
                await connection.wait_for_capacity(MATERIAL_MESSAGE_BYTES)
            self._context.send_event(UploadSent(self.id))

    async def _get_connections(self, pair: Pair) -> list[Connection]:
        connections = await self._context.get_connections(pair)
        self.connections.update(dict.fromkeys(connections))
        return connections

    async def _wait_for_own_iteration(self) -> None:
        """Call before each computation, so that Pings are answered between two of them.

        After a plain sleep(0), all tasks would resume in the same event loop iteration.
        """
        async with self._iteration_lock:
            await asyncio.sleep(0)
        self.progress_count += 1

    async def _deal_parameter_task(self, task_index: int) -> None:
        model, kind, step = self._context.model, self._command.kind, self._command.step
        definition = list_parameter_tasks(model, kind)[task_index]

        def run_program(dealer: DealerEngine) -> None:
            part_index, keys = definition.part_index, self._command.cached_weight_seeds
            context = TaskContext(
                model, kind, step, part_index, bool(keys), self._command.slot_conversion
            )
            draw_cached_mask = functools.partial(draw_weight_mask, model, list(map(Seed, keys)))
            port = DealerParameterPort(model, part_index, self._draw_mask, draw_cached_mask)
            run_immediately(definition.program(context, dealer, port))

        task = TaskId(self._context.settings.silo_index, None, task_index)
        connections = await self._get_connections(self._command.task_pairs[task_index])
        if model.has_shard_window and definition.program is run_shard and not self._is_plaintext:
            open_task = self._deal_on_request
        else:
            open_task = self._open_task
        dealer = await open_task(task, connections, run_program)
        if find_dealer_input(model, kind, step, definition):
            words = await self.mailbox.get(("input", task_index))
            self._send_inputs(task, connections, dealer, 1, [words])

    async def _deal_on_request(
        self,
        task: TaskId,
        connections: list[Connection],
        run_program: Callable[[DealerEngine], None],
    ) -> DealerEngine | None:
        """Send the seeds now, and the material once the task enters the primary's window."""
        seeds = self._derive_seeds(task)
        for seed, connection in zip(seeds, connections, strict=True):
            connection.send(TaskSeed(self.id, task, seed.key))
        await self.mailbox.get((task, task.primary_index))
        primary = connections[task.primary_index]
        async with self._dealing_lock:
            await primary.wait_for_capacity()
            dealer = self._run_dealer(task, seeds, run_program, FULL_RING)
            for group in _group_material(dealer.take_independent_material()):
                self._send_bulk(primary, Material(self.id, task, 0), group)
            await asyncio.sleep(0)  # Rows and Pings are served between two tasks.
        return dealer

    async def _run_route(self, route_index: int) -> None:
        context, command, model = self._context, self._command, self._context.model
        row_indexes = self._row_indexes[route_index]
        spans = self._chunks[route_index]
        connections = await self._get_connections(command.route_pairs[route_index])
        window_size = command.chunk_plan.window_size

        async def run_chunk(index: int) -> None:
            if self.is_streamed_step and index >= window_size:  # This bounds a worker's memory.
                task = TaskId(context.settings.silo_index, route_index, index - window_size)
                await self.mailbox.get((task, 0 if self._is_plaintext else task.primary_index))
            chunk = context.data.read_chunk(
                row_indexes[spans[index]], context.settings.global_offset
            )
            if command.step == 0:
                clear_columns(model.job, context.data.activated_columns, chunk.rows)
            key_arrays: list[Words] = []
            owner = get_row_pass(model, command.kind, key_arrays).own_rows(
                model, context.memory.weights, chunk, command.step, self._terms[Sum.SILO]
            )
            if model.has_server_layers:
                task = TaskId(context.settings.silo_index, route_index, index)
                await self._run_row_task(task, connections, len(chunk.indexes), owner)
            else:
                await self._has_started.wait()
                await self._wait_for_own_iteration()
                next(owner, None)
                self._count_chunk(Sum.SERVER)
            for keys in key_arrays:
                context.send_event(KeysReady(self.id, keys.tobytes()))
            self._count_chunk(Sum.SILO)

        async def run_checked_chunk(index: int) -> None:
            """Report at once, because a Close or another chunk's error discards the exception."""
            try:
                await run_chunk(index)
            except RangeError as error:
                context.send_event(RangeExceeded(self.id, str(error), self.is_streamed_step))
                raise

        await run_window(run_checked_chunk, len(spans), window_size)

    async def _run_row_task(
        self,
        task: TaskId,
        connections: list[Connection],
        row_count: int,
        owner: Owner,
    ) -> None:
        model, kind = self._context.model, self._command.kind
        row_pass = get_row_pass(model, kind)
        port = DealerRowPort(self._row_masks)

        def run_program(dealer: DealerEngine) -> None:
            run_immediately(row_pass.run_rows(dealer, model, port, row_count))

        dealer = await self._open_task(task, connections, run_program, model.get_ring(kind))
        primary = connections[0 if dealer is None else task.primary_index]
        await self._has_started.wait()
        await self._wait_for_own_iteration()
        await primary.wait_for_capacity(TASK_CAPACITY_BYTES)
        inputs = next(owner)
        for phase in range(1, row_pass.input_count + 1):
            self._send_inputs(task, connections, dealer, phase, inputs)
            await self._wait_for_own_iteration()  # The other chunks' uploads come first.
            if phase == row_pass.offset_input_count:
                port.add_offsets(self._terms)
                self._count_chunk(Sum.SERVER)
            revealed: Words = np.empty(0, np.int64)
            if phase <= row_pass.reveal_count and not self.is_streamed_step:
                revealed = (await self._receive_output(task, dealer)).reshape(row_count, -1)
                await self._wait_for_own_iteration()
            await primary.wait_for_capacity(TASK_CAPACITY_BYTES)
            with contextlib.suppress(StopIteration):
                inputs = owner.send(revealed)

    async def _receive_output(self, task: TaskId, dealer: DealerEngine | None) -> Words:
        if dealer is None:
            return np.asarray(await self.mailbox.get((task, 0)))
        senders = [task.primary_index, 1 - task.primary_index][: dealer.count_output_messages()]
        decode_output = dealer.take_output_decoder()
        return decode_output(*[await self.mailbox.get((task, index)) for index in senders])

    def _send_inputs(
        self,
        task: TaskId,
        connections: list[Connection],
        dealer: DealerEngine | None,
        phase: int,
        inputs: Sequence[Words],
    ) -> None:
        material = inputs if dealer is None else dealer.take_input_material(inputs)
        primary = connections[0 if dealer is None else task.primary_index]
        message = Material(self.id, task, phase)
        if dealer is not None and (count := dealer.broadcast_counts[phase]):
            connections[1 - task.primary_index].send_capped(message, *material[:count])
        if task.route_index is not None and phase == 1:
            self._send_bulk(primary, message, material, Stage.ROWS)
        else:  # These words end a task, so they overtake everything.
            primary.send_capped(message, *material)

    def _send_bulk(
        self,
        connection: Connection,
        message: Material | TaskSeed,
        arrays: Sequence[Words],
        stage: Stage = Stage.MATERIAL,
    ) -> None:
        priority = get_upload_priority(self._command.record_index, stage)
        connection.send_bulk(message, *arrays, priority=priority)

    async def _open_task(
        self,
        task: TaskId,
        connections: list[Connection],
        run_program: Callable[[DealerEngine], None],
        ring: Ring = FULL_RING,
    ) -> DealerEngine | None:
        """Send each server its seed, and the primary the input-independent material."""
        if self._is_plaintext:
            connections[0].send(TaskSeed(self.id, task, b"", self._get_result_rate(1)))
            return None
        await self._wait_for_own_iteration()
        primary = connections[task.primary_index]
        await primary.wait_for_capacity()
        seeds = self._derive_seeds(task)
        dealer = self._run_dealer(task, seeds, run_program, ring)
        groups = _group_material(dealer.take_independent_material())
        if self._command.kind == "validation" and task.route_index is None:
            groups = [part for group in groups for part in _slice_group(group)]
        first_group, *groups = groups
        result_rate = self._get_result_rate(len(connections))
        messages = [TaskSeed(self.id, task, seed.key, result_rate) for seed in seeds]
        connections[1 - task.primary_index].send(messages[1 - task.primary_index])
        self._send_bulk(primary, messages[task.primary_index], first_group)
        for group in groups:
            self._send_bulk(primary, Material(self.id, task, 0), group)
        return dealer

    def _get_result_rate(self, sender_count: int) -> int | None:
        rate = RESULT_RATE_GAIN * self._command.download_rate / sender_count
        return math.ceil(rate) if rate < math.inf else None

    def _run_dealer(
        self,
        task: TaskId,
        seeds: list[Seed],
        run_program: Callable[[DealerEngine], None],
        ring: Ring,
    ) -> DealerEngine:
        streams = [Stream(seed) for seed in seeds]
        bit_count = 0 if task.route_index is None else self._command.narrow_bit_count
        is_direct = task.route_index is not None and self._command.has_direct_reveals
        dealer = DealerEngine(streams, task.primary_index, ring, bit_count, is_direct)
        run_program(dealer)
        return dealer

    def _derive_seeds(self, task: TaskId) -> list[Seed]:
        route_label = "parameters" if task.route_index is None else task.route_index
        return [self._root_seed.derive(route_label, task.index, index) for index in range(2)]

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


def _slice_group(arrays: list[Words]) -> list[list[Words]]:
    """Return the same words as at least one group, each of up to MATERIAL_SLICE_WORD_COUNT."""
    size = MATERIAL_SLICE_WORD_COUNT
    if sum(array.size for array in arrays) <= size:
        return [arrays]
    words = np.concatenate(arrays, axis=None)
    return [[words[start : start + size]] for start in range(0, len(words), size)]
