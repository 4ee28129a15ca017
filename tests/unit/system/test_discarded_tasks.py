"""An aborted attempt's arrays are freed at once, although a reference cycle holds its tasks."""

import asyncio
import weakref

import numpy as np

from duotrain.system.concurrency import discard_futures, run_all


def test_discarded_task_keeps_no_local_variable_alive():
    references = []

    async def collect_payload():
        payload = np.empty(1000)
        references.append(weakref.ref(payload))
        await asyncio.Event().wait()

    async def discard_task():
        task = asyncio.create_task(run_all([collect_payload(), collect_payload()]))
        while len(references) < 2:
            await asyncio.sleep(0)
        discard_futures([task])
        await asyncio.wait([task])
        await asyncio.sleep(0)
        assert task.cancelled()
        assert [reference() is None for reference in references] == [True, True]

    asyncio.run(discard_task())
