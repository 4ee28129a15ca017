"""A step's final plan under `defer`, when both servers lose it."""

import pytest

from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME
from simulation.deferral_schedules import wait_for_uncommitted_sum
from simulation.mutants import FORGET_UNMASKED_PLAN
from simulation.scenario import SERVER_NAMES
from simulation.scripted import ViolationError, start_run
from support.mutation import apply_edits


def lose_final_plan(has_bank_restarts):
    """The checker refuses a second sum of the step."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        wait_for_uncommitted_sum(run)
        step = run.step
        for name in SERVER_NAMES:
            run.world.crash_node(run.nodes[name], is_power_loss=True)
            run.nodes[name].image.write_file(FINAL_PLAN_FILE_NAME, b"")
            run.cut_link(f"{name}/worker-0", "bank-000.0", is_reset=True)
        for node in run.world.silos if has_bank_restarts else ():
            run.restart_node(node.name)
        run.run_for(30)
        assert run.step == step
        run.world.network.blocked_until.clear()
        run.check_end()


def test_banks_keep_the_final_plan_that_both_servers_have_lost():
    lose_final_plan(has_bank_restarts=False)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a bank keeps it only in memory")
def test_restarted_banks_keep_the_final_plan_that_both_servers_have_lost():
    lose_final_plan(has_bank_restarts=True)


def test_the_schedule_gives_a_second_sum_without_the_banks_check():
    with apply_edits([FORGET_UNMASKED_PLAN]), pytest.raises(ViolationError, match="two different"):
        test_banks_keep_the_final_plan_that_both_servers_have_lost()
