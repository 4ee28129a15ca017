"""Parameter tasks: the relay of their row weights, and the balance of their material."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from duotrain.coordinator.task_dispatch import TaskDispatcher

from duotrain.protocol import messages
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel
from duotrain.training.programs import find_tasks
from duotrain.training.topology import assign_routes, choose_dealers
from duotrain.worker.attempt import WorkerAttempt, WorkerContext
from scale_harness import create_model, list_layers

ATTEMPT = messages.Attempt(bytes(32), "step", 1, 1, [b""], [0], [4], [], [])
SEED = bytes(32)


@pytest.mark.parametrize("groups", [[[0, 1, 2]], [[2], [0], [1]], [[1], [2, 0]]])
def test_relayed_parts_join_to_the_row_weights(groups):
    model = SplitModel(create_model(512, list_layers(128, 1)).job, worker_count=3)
    ring, tasks = model.get_ring("step"), find_tasks(model, "step", "update")
    assert len(tasks) == 3
    expected = np.random.default_rng(0).integers(0, 2**ring.bit_count, model.row_weight_count)
    rows, sent_indexes = expected.reshape(2, -1), []

    async def relay_weights():
        coordinator_mailbox, worker_mailbox = Mailbox(), Mailbox()

        def send_to_worker(message, *parts):
            sent_indexes.append(message.task_indexes)
            worker_mailbox.put("weights", (message, np.concatenate(parts)))

        workers = SimpleNamespace(links=[SimpleNamespace(send=send_to_worker)])
        dispatcher = TaskDispatcher(model, [[0]], ATTEMPT, workers, coordinator_mailbox)
        relay = asyncio.create_task(dispatcher.relay_weights([0], SEED))
        for group in groups:
            for index in group:
                part = ring.pack(rows.take(tasks[index].result_columns, 1))
                header = messages.Weights(ATTEMPT.id, [index], SEED)
                coordinator_mailbox.put("weights", (header, part))
            await asyncio.sleep(0)
        await relay
        assignment = messages.Assignment(ATTEMPT.id, "step", 1, [], {})
        worker = WorkerAttempt(WorkerContext(model, 0, None, None), assignment, worker_mailbox)
        return await worker._receive_weights(ring)

    actual = asyncio.run(relay_weights()).public & (2**ring.bit_count - 1)
    np.testing.assert_array_equal(actual, expected)
    assert sent_indexes == groups


def test_each_server_gets_half_of_the_update_material():
    routes = assign_routes([1000] * 14, 4096, 8)
    dealers = choose_dealers(routes, {index: 400 - index for index in range(14)}, 6)
    tasks = [messages.TaskId(silo, None, index) for index, (silo, _) in enumerate(dealers)]
    assert sorted(task.primary_index for task in tasks) == [0, 0, 0, 1, 1, 1]
