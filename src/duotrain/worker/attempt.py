"""A worker's part of one attempt: its row tasks, its parameter tasks and its sums."""

from duotrain.system.concurrency import run_all
from duotrain.training.programs import list_parameter_tasks
from duotrain.worker.parameter_tasks import ParameterTaskRunner
from duotrain.worker.row_tasks import RowTasks
from duotrain.worker.shard_moves import ShardMoves
from duotrain.worker.state_cache import ShardValues
from duotrain.worker.sums import Sums
from duotrain.worker.task_plan import WorkerTaskPlan
from duotrain.worker.task_window import TaskWindow


class WorkerAttempt:
    """inputs holds the newest step's values. Only a step has results that differ from them."""

    def __init__(
        self, task_plan: WorkerTaskPlan, inputs: ShardValues, base: "WorkerAttempt | None" = None
    ) -> None:
        self.spec = task_plan.attempt
        self.inputs = inputs
        self.results = ShardValues() if task_plan.attempt.kind == "step" else inputs
        self.task_plan = task_plan
        self._sums: Sums = Sums(task_plan, self.results, base._sums if base else None)
        sums = self._sums
        self._rows = RowTasks(task_plan, sums)
        self._moves = ShardMoves(task_plan, inputs)
        windows = [(TaskWindow(), TaskWindow()) for _ in task_plan.owner_workers]
        self._parameter_tasks = [
            ParameterTaskRunner(
                task_plan, sums, inputs, self.results, index, windows[task.owner_index]
            )
            for index, task in enumerate(
                list_parameter_tasks(task_plan.model, task_plan.attempt.kind)
            )
            if task_plan.is_owner(task.owner_index)
        ]

    async def run(self) -> None:
        tasks = (task.run() for task in self._parameter_tasks)
        await run_all([*tasks, self._rows.run(), self._sums.run(), self._moves.run()])

    def get_round_counts(self) -> tuple[int, int]:
        """Return the rounds of a row task, and of the longest parameter task."""
        counts = (task.round_count for task in self._parameter_tasks)
        return self._rows.round_count, max(counts, default=0)
