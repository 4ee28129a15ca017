"""A worker's part of one attempt: row tasks, parameter tasks and partial sums."""

import asyncio
import math
from collections.abc import Coroutine
from typing import Any, NamedTuple

import numpy as np

from duotrain.concurrency import run_all, run_window
from duotrain.mpc.lazy_array import evaluate_part
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import Masked, Secret, Shared
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.messages import TaskId
from duotrain.protocol.sharing import get_half, read_share
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import (
    find_tasks,
    list_parameter_tasks,
    put_columns,
    run_parameter_program,
    split_update,
)
from duotrain.training.topology import CHUNK_WINDOW, split_chunks
from duotrain.worker.plaintext import PlaintextServerEngine


class WorkerContext(NamedTuple):
    model: SplitModel
    server_index: int
    twin: ExclusiveLink
    coordinator: ExclusiveLink


class TaskLink:
    """The `ServerLink` of one task."""

    def __init__(
        self, header: messages.TaskWords, mailbox: Mailbox, twin: ExclusiveLink, owner: Connection
    ) -> None:
        self._header = header
        self._mailbox = mailbox
        self._twin = twin
        self._owner = owner

    def send_to_peer(self, words: Words) -> None:
        self._twin.send(self._header, words)

    async def receive_from_peer(self) -> Words:
        words: Words = await self._mailbox.get((self._header.task, "twin"))
        return words

    def send_to_owner(self, words: Words) -> None:
        self._owner.send(self._header, words)

    async def receive_material(self, phase: int) -> Words:
        words: Words = await self._mailbox.get((self._header.task, phase))
        return words


class WorkerAttempt:
    def __init__(
        self, context: WorkerContext, assignment: messages.Assignment, mailbox: Mailbox
    ) -> None:
        self.round_counts = [0, 0]
        self._context = context
        self._assignment = assignment
        self._mailbox = mailbox
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._tasks: list[asyncio.Task[None]] = []
        self._start_task(self._form_sums())

    def add_operands(self, message: messages.TaskInput, share: Words) -> None:
        self._mailbox.put((message.task, "operands"), share)
        if message.first_row == 0:
            self._start_task(self._run_parameter_task(message))

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        def report_failure(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()) is not None:
                self._context.coordinator.send(describe_failure(self._assignment.attempt_id, error))

        self._tasks.append(asyncio.create_task(coroutine))
        self._tasks[-1].add_done_callback(report_failure)

    async def _form_sums(self) -> None:
        """Report a sum only once it has every assigned term, so no batch is ever partial."""
        assignment, context = self._assignment, self._context
        sizes = context.model.get_sum_sizes(assignment.kind)

        async def form_sum(name: Sum) -> None:
            contributors = assignment.contributors.get(name, [])
            has_routes = name is Sum.SERVER and bool(assignment.routes)
            total = np.zeros(sizes.get(name, 0) if contributors or has_routes else 0, np.int64)
            ring = context.model.get_ring(assignment.kind, name)
            routes: asyncio.Future[Any] = asyncio.ensure_future(
                self._run_routes(total, ring) if has_routes else run_all([])
            )

            async def form_half(index: int) -> None:
                half, missing_silos = total[get_half(len(total), index)], set(contributors)
                while missing_silos:
                    message, payload = await self._mailbox.get((name, index))
                    missing_silos.remove(message.silo_index)
                    half += read_share(message, payload, half.shape, ring)
                await routes
                if total.size:
                    header = messages.PartialSum(assignment.attempt_id, name, index)
                    context.coordinator.send(header, ring.pack(half))

            await run_all([routes, form_half(0), form_half(1)])

        await run_all(map(form_sum, Sum))

    def _draw_weight_mask(self, seed: bytes) -> Words:
        model = self._context.model
        return (
            Stream(Seed(seed))
            .draw_words(model.row_weight_count)
            .reshape(-1, model.server.layout.size)
        )

    async def _receive_weights(self, ring: Ring) -> Masked:
        model = self._context.model
        public = mask = np.empty(0, np.int64)
        tasks = find_tasks(model, self._assignment.kind, "update")
        while tasks:
            message, packed = await self._mailbox.get("weights")
            if not mask.size:
                mask = self._draw_weight_mask(message.weight_seed)
                public = np.empty_like(mask)
            for index in message.task_indexes:
                columns = tasks.pop(index).result_columns
                shape = len(public), len(columns)
                part, packed = np.split(packed, [ring.count_packed_words(shape)])
                put_columns(public, columns, ring.unpack(part, shape))
        return Masked(public.reshape(-1), mask.reshape(-1), self._context.server_index)

    async def _run_routes(self, total: Words, ring: Ring) -> None:
        model = self._context.model
        program = get_row_pass(model, self._assignment.kind).run_rows
        masked = await self._receive_weights(ring)
        weights: Any = masked.get_share() if self._is_plaintext else masked

        async def run_route(silo_index: int, route_index: int, row_count: int) -> None:
            chunks = split_chunks(row_count)

            async def run_chunk(index: int) -> None:
                engine = await self._create_engine(TaskId(silo_index, route_index, index), ring)
                offset, rows = 0, chunks[index]
                for part in await program(engine, model, weights, rows.stop - rows.start):
                    share = _get_share(part)
                    total[offset : offset + len(share)] += share
                    offset += len(share)
                self.round_counts[0] = engine.round_count

            await run_window(run_chunk, len(chunks), CHUNK_WINDOW)

        await run_all(run_route(*route) for route in self._assignment.routes)

    async def _run_parameter_task(self, message: messages.TaskInput) -> None:
        assignment, model, task = self._assignment, self._context.model, message.task
        kind, step = assignment.kind, assignment.step
        definition = list_parameter_tasks(model, kind)[task.index]
        engine = await self._create_engine(task, FULL_RING)
        share = await self._mailbox.get((task, "operands"))
        while share.size < math.prod(definition.shape):
            share = np.concatenate([share, await self._mailbox.get((task, "operands"))])
        share = share.reshape(definition.shape)
        operands: Any = share if self._is_plaintext else Shared(share)
        name = definition.program_name
        result = _get_share(await run_parameter_program(engine, model, kind, step, name, operands))
        self.round_counts[1] = max(self.round_counts[1], engine.round_count)
        if name == "update":
            result, weights = split_update(model, result)
            if message.weight_seed:
                await self._open_weights(message, definition.result_columns, weights)
        output = messages.TaskOutput(assignment.attempt_id, task.index, len(result))
        self._context.coordinator.send(output, result)

    async def _open_weights(self, task: messages.TaskInput, columns: Words, share: Words) -> None:
        """Mask this task's row weights with a mask that the silos know, and publish the sum."""
        context = self._context
        ring = context.model.get_ring(self._assignment.kind)
        public = self._draw_weight_mask(task.weight_seed).take(columns, 1)
        public += share[:, : len(columns)]
        if not self._is_plaintext:
            context.twin.send(messages.TaskWords(task.attempt_id, task.task), ring.pack(public))
            public += ring.unpack(await self._mailbox.get((task.task, "twin")), public.shape)
        header = messages.Weights(task.attempt_id, [task.task.index], task.weight_seed)
        context.coordinator.send(header, ring.pack(public))

    async def _create_engine(self, task: TaskId, ring: Ring) -> Any:
        """Return a ServerEngine, or its stand-in in plaintext mode."""
        seed, owner = await self._mailbox.get((task, "seed"))
        header = messages.TaskWords(self._assignment.attempt_id, task)
        link = TaskLink(header, self._mailbox, self._context.twin, owner)
        if self._is_plaintext:
            return PlaintextServerEngine(link)
        return ServerEngine(
            self._context.server_index, task.primary_index, Stream(Seed(seed)), link, ring
        )


def _get_share(value: Any) -> Words:
    share: Words = evaluate_part(value.to_shared().part) if isinstance(value, Secret) else value
    return share
