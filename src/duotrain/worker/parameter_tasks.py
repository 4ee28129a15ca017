"""A worker's tasks on its shards and on the batch's sums, in one attempt."""

import contextlib
from typing import Any

import numpy as np

from duotrain.mpc.engine import Shape
from duotrain.mpc.tensors import Masked, Shared
from duotrain.protocol import data_messages
from duotrain.protocol.sharing import draw_weight_mask
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING
from duotrain.training.model import Sum
from duotrain.training.programs import (
    Input,
    Intermediate,
    Output,
    TaskContext,
    list_parameter_tasks,
    run_shard,
)
from duotrain.worker.state_cache import ShardValues
from duotrain.worker.sums import Sums
from duotrain.worker.task_engine import TaskLink, create_engine
from duotrain.worker.task_plan import WorkerTaskPlan, get_share
from duotrain.worker.task_window import TaskWindow


class ParameterTaskRunner:
    """Runs one task, and is its `ParameterPort`.

    With a shard window, a shard's task holds a slot of windows[0] until it waits for the gradient,
    which needs the weights of all shards, and afterwards a slot of windows[1].
    """

    def __init__(
        self,
        task_plan: WorkerTaskPlan,
        sums: Sums,
        inputs: ShardValues,
        results: ShardValues,
        task_index: int,
        windows: tuple[TaskWindow, TaskWindow],
    ) -> None:
        self.round_count = 0
        self._task_plan = task_plan
        self._sums = sums
        self._inputs = inputs
        self._results = results
        self._task_index = task_index
        self._task = list_parameter_tasks(task_plan.model, task_plan.attempt.kind)[task_index]
        self._is_windowed = task_plan.model.has_shard_window and self._task.program is run_shard
        self._windows = windows
        self._slot = contextlib.AsyncExitStack()
        self._link: TaskLink
        self._released_shares: dict[int, Words] = {}

    async def run(self) -> None:
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        task_id = data_messages.TaskId(attempt.dealers[self._task_index], None, self._task_index)
        pair = task_plan.topology.owners[self._task.owner_index]
        engine, self._link = await create_engine(task_plan, task_id, pair, FULL_RING)
        context = TaskContext(
            task_plan.model,
            attempt.kind,
            attempt.step,
            self._task.part_index,
            attempt.is_step_cached,
            attempt.slot_conversion,
        )
        async with self._slot:
            if self._is_windowed:
                await self._inputs.get("state", self._task.part_index)
                await self._take_slot(self._windows[0])
                if task_plan.server_index == task_id.primary_index and not task_plan.is_plaintext:
                    self._link.send_to_owner(np.empty(0, np.int64))
            await self._task.program(context, engine, self)
        self.round_count += engine.round_count
        for part_index, share in self._released_shares.items():
            part = task_plan.model.list_released_parts(attempt.kind)[part_index]
            await self._sums.release_part(part, share)

    async def load(self, name: Input, shape: Shape) -> Any:
        share = await self._inputs.get(name, self._task.part_index)
        if self._task_plan.attempt.kind == "step" and name != "clip_factor":
            self._inputs.discard(name, self._task.part_index)  # A retry reloads it from the log.
        if name == "masked_weights" and not self._task_plan.is_plaintext:
            public, mask = share.reshape(2, *shape)
            return Masked(public, mask, self._task_plan.server_index)
        return self._wrap(share.reshape(shape))

    async def get_sum(self, name: Sum, size: int) -> Any:
        part_index = self._task.part_index if name in (Sum.SERVER, Sum.SILO) else 0
        await self._slot.aclose()
        total = await self._sums.get_total(name, part_index)
        if self._is_windowed:
            await self._take_slot(self._windows[1])
        return self._wrap(total)

    def add_term(self, name: Sum, term: Any, indexes: Words | None = None) -> None:
        self._sums.add_term(name, [get_share(term)], indexes)

    def store(self, name: Output, value: Any) -> None:
        task_plan, share, part_index = self._task_plan, get_share(value), self._task.part_index
        if name == "moments" or name == "numerators":
            self._released_shares[0 if name == "moments" else -1] = share
            return
        if name == "clip_factor" and task_plan.model.releases_clip_factor:
            self._released_shares[-1] = share
        if name == "state" or name == "clip_factor":
            self._results.put(name, part_index, share)
        if name == "clip_factor":
            owners = set(task_plan.owner_workers[: len(task_plan.model.shards)])
            task_plan.links.send_to_siblings(
                owners, data_messages.ClipFactor(task_plan.attempt.id), share
            )
        header = data_messages.ResultShare(task_plan.attempt.id, name, part_index)
        task_plan.links.coordinator.send(header, share)

    def cache(self, name: Intermediate, value: Any) -> None:
        is_masked = isinstance(value, Masked)
        words = np.concatenate([value.public, value.part]) if is_masked else get_share(value)
        self._results.put(name, self._task.part_index, words)

    async def publish_weights(self, row_index: int, weights: Any) -> Any:
        """The shard's task goes on to multiply row 0, so it opens all bits of that row."""
        task_plan, shard_index = self._task_plan, self._task.part_index
        row_ring, seed = (
            task_plan.model.get_ring(task_plan.attempt.kind),
            Seed(task_plan.assignment.weight_seed),
        )
        mask = draw_weight_mask(
            task_plan.model, [seed], row_index, task_plan.model.shards[shard_index]
        )
        public, ring = mask + get_share(weights), row_ring if row_index else FULL_RING
        if not task_plan.is_plaintext:
            self.round_count += 1
            self._link.send_to_peer(ring.pack(public))
            public += ring.unpack(await self._link.receive_from_peer(), public.shape)
        header = data_messages.Weights(task_plan.attempt.id, row_index, shard_index)
        packed = row_ring.pack(public)
        task_plan.links.send_to_siblings(task_plan.row_workers, header, packed)
        if task_plan.routes:
            task_plan.mailbox.put(("weights", row_index), (shard_index, packed))
        return weights if task_plan.is_plaintext else Masked(public, mask, task_plan.server_index)

    async def _take_slot(self, window: TaskWindow) -> None:
        ordinal = self._task.part_index // self._task_plan.model.owner_count
        await self._slot.enter_async_context(window.hold_slot(ordinal))

    def _wrap(self, share: Words) -> Any:
        return share if self._task_plan.is_plaintext else Shared(share)
