"""Moves cached shares between siblings when an attempt's weights give a shard another worker."""

from duotrain.protocol.data_messages import StoredShare
from duotrain.system.concurrency import run_all
from duotrain.training.programs import Input, get_cached_name
from duotrain.worker.state_cache import ShardValues
from duotrain.worker.task_plan import WorkerTaskPlan


class ShardMoves:
    """A share stays inside its server, so each server moves shards without the other."""

    def __init__(self, task_plan: WorkerTaskPlan, inputs: ShardValues) -> None:
        self._task_plan = task_plan
        self._inputs = inputs
        self._names: list[Input] = ["state"]
        if task_plan.attempt.step > (task_plan.attempt.kind == "step"):
            self._names += (
                ["gradient"] if task_plan.model.clipper is None else ["gradient", "clip_factor"]
            )
        if task_plan.attempt.is_step_cached and (cached_name := get_cached_name(task_plan.model)):
            self._names.append(cached_name)
        self._targets: dict[int, int] = {}
        self._incoming_count = 0
        cached_workers = list(task_plan.assignment.cached_owner_workers)
        is_moving = cached_workers not in ([], task_plan.owner_workers)
        for shard_index in range(len(task_plan.model.shards) if is_moving else 0):
            owner_index = task_plan.model.get_owner_index(shard_index)
            source, target = cached_workers[owner_index], task_plan.owner_workers[owner_index]
            if source == task_plan.worker_index != target:
                self._targets[shard_index] = target
            self._incoming_count += source != task_plan.worker_index == target

    async def run(self) -> None:
        if self._targets or self._incoming_count:
            await run_all([self._receive_shares(), *map(self._send_shard, self._targets)])

    async def _send_shard(self, shard_index: int) -> None:
        link = self._task_plan.links.siblings[self._targets[shard_index]]
        for name in self._names:
            share = await self._inputs.get(name, shard_index)
            link.send(StoredShare(self._task_plan.attempt.id, name, shard_index), share)
            if name != "clip_factor":
                self._inputs.discard(name, shard_index)

    async def _receive_shares(self) -> None:
        for _ in range(self._incoming_count * len(self._names)):
            message, share = await self._task_plan.mailbox.get("moved share")
            self._inputs.put(message.name, message.shard_index, share)
