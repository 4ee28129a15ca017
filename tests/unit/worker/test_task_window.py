"""The window bounds a worker's running tasks, and two peers' windows cannot block each other."""

import asyncio
import random

import pytest

from duotrain.worker.task_window import SHARD_WINDOW_SIZE, TaskWindow

TASK_COUNT = 12


@pytest.mark.parametrize("seed", range(20))
def test_twin_tasks_finish_within_the_window_in_any_order_of_arrival(seed):
    generator, running_counts, peak_counts = random.Random(seed), [0, 0], [0, 0]

    async def yield_randomly():
        for _ in range(generator.randrange(30)):
            await asyncio.sleep(0)

    async def run_task(server_index, window, ordinal, barrier):
        await yield_randomly()
        async with window.hold_slot(ordinal):
            running_counts[server_index] += 1
            peak_counts[server_index] = max(peak_counts[server_index], running_counts[server_index])
            await barrier.wait()
            await yield_randomly()
            running_counts[server_index] -= 1

    async def run_peers():
        barriers = [asyncio.Barrier(2) for _ in range(TASK_COUNT)]
        tasks = [
            run_task(server_index, window, ordinal, barrier)
            for server_index, window in enumerate([TaskWindow(), TaskWindow()])
            for ordinal, barrier in enumerate(barriers)
        ]
        await asyncio.wait_for(asyncio.gather(*tasks), 30)

    asyncio.run(run_peers())
    assert peak_counts == [SHARD_WINDOW_SIZE] * 2
