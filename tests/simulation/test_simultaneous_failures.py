"""Banks that fail together use one of a step's deferred plans, however late each is noticed."""

import asyncio

import pytest

from duotrain.system.concurrency import run_first
from duotrain.training.schedule import ChainHead
from simulation.pauses import NAMES, Pause, World


@pytest.mark.parametrize("interval_seconds", [0.003, 0.3])
def test_banks_that_crash_together_are_deferred_together(interval_seconds):
    world = World("defer", 0.3, 0.02, 1000, [Pause(name, 0, 1000) for name in NAMES[3:]])
    policy, plans = world.policy, []

    async def retry_after_each_disconnection():
        for links in world._links[3:]:
            policy.remove_link(links.pop())
            plans.append(policy.find_plan("step", ChainHead()))
            await asyncio.sleep(interval_seconds)
        await asyncio.sleep(0.03)
        plans.append(policy.find_plan("step", ChainHead()))
        await asyncio.sleep(0.1)
        plans.append(policy.find_plan("step", ChainHead()))

    with asyncio.Runner(loop_factory=lambda: world.loop) as runner:
        runner.run(run_first(retry_after_each_disconnection(), policy.run()))
    assert plans[-1] is not None
    assert {tuple(plan.row_counts[3:]) for plan in plans if plan} == {(0, 0, 0)}
