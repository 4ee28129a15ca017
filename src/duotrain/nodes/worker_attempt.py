"""A worker's part of one attempt: row tasks, parameter tasks and partial sums."""

import asyncio
from collections.abc import Coroutine
from typing import Any, NamedTuple

import numpy as np

from duotrain.concurrency import run_all, run_window
from duotrain.mpc.deferred import evaluate_part
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import Masked, Secret, Shared
from duotrain.net.connection import Connection
from duotrain.nodes import messages
from duotrain.nodes.failures import describe_failure
from duotrain.nodes.links import ExclusiveLink
from duotrain.nodes.mailbox import Mailbox
from duotrain.nodes.messages import TaskId
from duotrain.nodes.plaintext import PlaintextServerEngine
from duotrain.nodes.sharing import add_share
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import list_parameter_tasks, run_parameter_program
from duotrain.training.topology import CHUNK_WINDOW, split_chunks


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

    def start_parameter_task(self, task: TaskId, share: Words) -> None:
        self._start_task(self._run_parameter_task(task, share))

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
            parts = [self._add_contributions(name, total, set(contributors), ring)]
            await run_all(parts + ([self._run_routes(total, ring)] if has_routes else []))
            if total.size:
                message = messages.PartialSum(assignment.attempt_id, name)
                context.coordinator.send(message, ring.pack(total))

        await run_all(map(form_sum, Sum))

    async def _add_contributions(
        self, name: Sum, total: Words, missing_silos: set[int], ring: Ring
    ) -> None:
        while missing_silos:
            message, words = await self._mailbox.get(name)
            missing_silos.remove(message.silo_index)
            job, server_index = self._context.model.job, self._context.server_index
            add_share(job, total, server_index, message.seed, words, ring)

    async def _run_routes(self, total: Words, ring: Ring) -> None:
        model = self._context.model
        program = get_row_pass(model, self._assignment.kind).run_rows
        mask_seed, packed = await self._mailbox.get("weights")
        public = ring.unpack(packed, (model.row_weight_count,))
        mask = Stream(Seed(mask_seed)).draw_words(public.shape)
        masked = Masked(public, mask, self._context.server_index)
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

    async def _run_parameter_task(self, task: TaskId, share: Words) -> None:
        assignment, model = self._assignment, self._context.model
        kind, step = assignment.kind, assignment.step
        definition = list_parameter_tasks(model, kind)[task.index]
        share = share.reshape(definition.shape)
        operands: Any = share if self._is_plaintext else Shared(share)
        engine = await self._create_engine(task, FULL_RING)
        name = definition.program_name
        result = _get_share(await run_parameter_program(engine, model, kind, step, name, operands))
        self.round_counts[1] = max(self.round_counts[1], engine.round_count)
        output = messages.TaskOutput(assignment.attempt_id, task.index, len(result))
        self._context.coordinator.send(output, result)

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
