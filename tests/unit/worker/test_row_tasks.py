"""A worker joins the shards' masked weights, in any order of arrival."""

import asyncio

import numpy as np
import pytest

from duotrain.mpc.tensors import Doubled, Masked
from duotrain.protocol.data_messages import Assignment
from duotrain.protocol.messages import Attempt
from duotrain.protocol.sharing import draw_weight_mask
from duotrain.ring.prg import Seed
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel
from duotrain.worker.row_tasks import RowTasks
from duotrain.worker.task_plan import WorkerContext, WorkerTaskPlan
from support.scale_harness import create_job, list_layers

ATTEMPT = Attempt(bytes(32), "step", 1, 1, [b""], [0], [4], [], [])
SEED = Seed(bytes(32))


@pytest.mark.parametrize("row_index", [0, 1])
@pytest.mark.parametrize("groups", [[[0, 1, 2]], [[2], [0], [1]], [[1], [2, 0]]])
def test_shards_join_to_the_row_weights(groups, row_index):
    model = SplitModel(create_job(512, list_layers(128, 1)), worker_count=3)
    ring = model.get_ring("step")
    assert len(model.shards) == 3
    expected = np.random.default_rng(0).integers(0, 2**ring.bit_count, model.server.layout.size)

    async def load_weights():
        mailbox, assignment = Mailbox(), Assignment(ATTEMPT, [100], SEED.key, bytes(32))
        tasks = RowTasks(
            WorkerTaskPlan(WorkerContext(model, 0, 0, None), assignment, mailbox), None
        )
        run = asyncio.create_task(tasks.run())
        weights = asyncio.create_task(tasks.load_weights(row_index))
        for group in groups:
            assert not weights.done()
            for index in group:
                packed = ring.pack(model.shards[index].take(expected))
                mailbox.put(("weights", row_index), (index, packed))
            for _ in range(5):
                await asyncio.sleep(0)
        run.cancel()
        return weights.result()

    weights = asyncio.run(load_weights())
    mask = np.empty_like(expected)
    for shard in model.shards:
        shard.put(mask, draw_weight_mask(model, [SEED], row_index, shard))
    assert isinstance(weights, Doubled if row_index else Masked)
    if row_index:
        public = weights.part + 2 * mask
    else:
        public = weights.public
        np.testing.assert_array_equal(weights.part, mask)
    np.testing.assert_array_equal(public & (2**ring.bit_count - 1), expected)
