"""A slow silo's task overtakes the waiting tasks of the other silos."""

import asyncio

import msgspec
import pytest

from duotrain.protocol.data_messages import TaskId
from duotrain.protocol.messages import Attempt
from duotrain.worker.task_turns import TaskTurns

ATTEMPT = Attempt(bytes(16), "step", 1, 1, [], [0, 1], [8, 8], [], [])


@pytest.mark.parametrize(
    ("slow_silos", "last_task", "is_overtaking"),
    [
        ([1], TaskId(1, 0, 0), True),
        ([1], TaskId(0, None, 0), True),
        ([1], TaskId(0, 0, 9), False),
        ([], TaskId(1, 0, 0), False),
    ],
)
def test_order_of_ready_tasks(slow_silos, last_task, is_overtaking):
    tasks, finished_tasks = [*(TaskId(0, 0, index) for index in range(3)), last_task], []

    async def run_tasks():
        turns = TaskTurns(msgspec.structs.replace(ATTEMPT, slow_silos=slow_silos), [0, 1])

        async def run_task(task):
            await turns.wait_for_turn(task)
            finished_tasks.append(task)

        await asyncio.gather(*map(run_task, tasks))

    asyncio.run(run_tasks())
    assert finished_tasks == ([last_task, *tasks[:-1]] if is_overtaking else tasks)
