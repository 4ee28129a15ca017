"""Under `defer`, a retry keeps the finished silos' terms, and silos unmask only final sums."""

import pytest

from simulation import deferral_schedules as schedules
from simulation.scenario import TOP_UP_FIELDS
from simulation.schedule import run_schedule
from simulation.scripted import start_run
from simulation.seams import EARLY_SUM_EVENT


@pytest.mark.parametrize(
    "fields",
    [
        {"model": "fused", "has_clipping": True, "optimizer": "adam"},
        {"model": "fused", "worker_count": 3, "has_small_limits": True, "has_several_hosts": True},
        {"model": "deep", "worker_count": 2, "has_collector_groups": True},
    ],
    ids=["clipping", "divided", "groups"],
)
def test_top_ups_give_the_reference_model(fields):
    schedules.top_up_after_pauses(**fields)


def test_random_schedules_with_top_ups_keep_the_promises():
    top_up_count = 0
    fault_names = ["pause_small_silo"] * 4 + ["interrupt_at_point"]
    for seed in range(2):
        outcome = run_schedule(seed, fault_names=fault_names, step_count=25, **TOP_UP_FIELDS)
        assert not outcome.violations, seed
        top_up_count += outcome.counters["top-up"]
    assert top_up_count


def test_silos_start_a_step_before_its_parent_commits():
    with start_run(straggler_policy="defer") as run:
        run.advance_by(10)
        assert run.world.counters[EARLY_SUM_EVENT] >= 10


def test_loss_of_a_bank_does_not_abort_an_attempt_with_a_final_plan():
    """The retry would have to wait for that bank."""
    with start_run(straggler_policy="defer") as run:
        run.advance_by(4)
        sum_count = run.world.counters[EARLY_SUM_EVENT]
        run.wait_until(lambda: run.world.counters[EARLY_SUM_EVENT] > sum_count)
        run.stop_node("bank-001.0")
        run.advance_by(3, timeout_seconds=2)
