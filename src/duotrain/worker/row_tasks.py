"""The server layers on the chunks of a worker's routes, in one attempt."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from duotrain.mpc.tensors import Doubled, Masked
from duotrain.protocol.data_messages import TaskId
from duotrain.protocol.sharing import draw_weight_mask
from duotrain.ring.prg import Seed
from duotrain.system.concurrency import run_all, run_window
from duotrain.training.model import Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.placement.topology import CHUNK_WINDOW
from duotrain.worker.sums import Sums
from duotrain.worker.task_engine import create_engine
from duotrain.worker.task_plan import WorkerTaskPlan, get_share


class SiloRowPort(NamedTuple):
    """The `RowPort` of one silo's tasks."""

    load_weights: Callable[..., Awaitable[Any]]
    sums: Sums
    silo_index: int

    def add_term(self, name: Sum, parts: Sequence[Any]) -> None:
        self.sums.add_row_term(self.silo_index, name, map(get_share, parts))


class RowTasks:
    def __init__(self, task_plan: WorkerTaskPlan, sums: Sums) -> None:
        self.round_count = 0
        self._task_plan = task_plan
        self._sums = sums
        self._ring = task_plan.model.get_ring(task_plan.attempt.kind)
        row_count = (
            task_plan.model.count_weight_rows(task_plan.attempt.kind) if task_plan.routes else 0
        )
        self._weights = [asyncio.get_running_loop().create_future() for _ in range(row_count)]

    async def run(self) -> None:
        routes = [self._run_route(*route) for route in self._task_plan.routes]
        await run_all([*map(self._receive_weights, range(len(self._weights))), *routes])
        self._weights.clear()

    async def load_weights(self, row_index: int = 0) -> Any:
        future = self._weights[row_index]  # A cancelled task must not cancel it for the others.
        return future.result() if future.done() else await asyncio.shield(future)

    async def _receive_weights(self, row_index: int) -> None:
        task_plan, shards = self._task_plan, dict(enumerate(self._task_plan.model.shards))
        arrivals = []
        if task_plan.model.has_shard_window:  # A large mask is not drawn steps ahead of its use.
            arrivals = await task_plan.mailbox.get_all(("weights", row_index))
        mask = draw_weight_mask(
            task_plan.model, [Seed(task_plan.assignment.weight_seed)], row_index
        )
        fused = None if task_plan.is_plaintext else task_plan.model.fused
        # The folded weights' only use needs public - 2 * mask, which takes half the memory.
        is_doubled = row_index > 0 and fused is not None and fused.fits_doubled_u
        words = np.multiply(mask, -2, out=mask) if is_doubled else np.empty_like(mask)
        while shards:
            arrivals = arrivals or await task_plan.mailbox.get_all(("weights", row_index))
            while arrivals:
                shard_index, packed = arrivals.pop()
                shard = shards.pop(shard_index)
                if is_doubled:
                    shard.put(words, self._ring.unpack_sum(packed, shard.take(words)))
                else:
                    shard.put(words, self._ring.unpack(packed, (shard.size,)))
        weights: Any = Doubled(words) if is_doubled else Masked(words, mask, task_plan.server_index)
        self._weights[row_index].set_result(
            weights.get_share() if task_plan.is_plaintext else weights
        )

    async def _run_route(self, silo_index: int, route_index: int, row_count: int) -> None:
        task_plan, chunks = self._task_plan, self._task_plan.split_route(silo_index, row_count)
        program = get_row_pass(task_plan.model, task_plan.attempt.kind).run_rows
        port: Any = SiloRowPort(self.load_weights, self._sums, silo_index)

        async def run_chunk(index: int) -> None:
            task, pair = (
                TaskId(silo_index, route_index, index),
                task_plan.topology.routes[silo_index][route_index],
            )
            engine, link = await create_engine(task_plan, task, pair, self._ring)
            await self.load_weights()  # All tasks would otherwise resume and send at once.
            await link.wait_for_capacity()
            await program(engine, task_plan.model, port, chunks[index].stop - chunks[index].start)
            self.round_count = engine.round_count

        await run_window(run_chunk, len(chunks), CHUNK_WINDOW)
