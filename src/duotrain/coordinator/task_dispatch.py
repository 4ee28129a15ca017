"""A coordinator's traffic with its workers for the parameter tasks of one attempt."""

from collections.abc import Sequence

from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.protocol import messages
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel
from duotrain.training.programs import find_tasks, join_outputs


class TaskDispatcher:
    """A task runs on the worker that serves its dealer's route."""

    def __init__(
        self,
        model: SplitModel,
        routes: Sequence[Sequence[int]],
        attempt: messages.Attempt,
        workers: WorkerPool,
        mailbox: Mailbox,
    ) -> None:
        self._model = model
        self._routes = routes
        self._attempt = attempt
        self._workers = workers
        self._mailbox = mailbox

    def send_operands(
        self, program_name: str, rows: Words, first_row: int = 0, weight_seed: bytes = b""
    ) -> None:
        """A task runs once it has all rows of its operands, which must be sent in order."""
        attempt = self._attempt
        for index, task in find_tasks(self._model, attempt.kind, program_name).items():
            silo_index, route_index = attempt.dealers[index]
            task_id = messages.TaskId(silo_index, None, index)
            header = messages.TaskInput(attempt.id, task_id, first_row, weight_seed)
            worker = self._workers.links[self._routes[silo_index][route_index]]
            worker.send(header, rows.take(task.columns, 1))

    async def collect_outputs(self, program_name: str, column_count: int) -> Words:
        tasks = find_tasks(self._model, self._attempt.kind, program_name)
        outputs = [await self._mailbox.get(("task", index)) for index in tasks]
        return join_outputs(list(tasks.values()), outputs, column_count)

    async def relay_weights(self, worker_indexes: Sequence[int], weight_seed: bytes) -> None:
        """Pass on each update task's part of the row weights, joined with any that are queued."""
        missing_count = len(find_tasks(self._model, self._attempt.kind, "update"))
        while missing_count:
            headers, parts = zip(*await self._mailbox.get_all("weights"), strict=True)
            task_indexes = [index for header in headers for index in header.task_indexes]
            message = messages.Weights(self._attempt.id, task_indexes, weight_seed)
            for index in worker_indexes:
                self._workers.links[index].send(message, *parts)
            missing_count -= len(task_indexes)
