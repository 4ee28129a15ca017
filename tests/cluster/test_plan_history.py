"""The helper and the silos limit a step's plans themselves, also after their restart."""

import pytest

from cluster_harness import create_workspace
from duotrain.training.plan_history import PLAN_REFUSAL, PlanHistory
from duotrain.training.run_layout import RunLayout
from fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (800, 600, 500, 300, 200)
JOB = {"training": {"batch_size": 256, "steps": 40, "straggler_policy": "defer"}}


@pytest.mark.parametrize("party_name", ["helper", "bank-002"])
def test_step_with_two_earlier_deferred_plans_waits_for_the_late_bank(tmp_path, party_name):
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        run.advance_to(0)
        layout = RunLayout(run.job, ROW_COUNTS, 1)
        with run.take_offline("orchestrator", party_name):
            plans = PlanHistory(run.get_state_directory(party_name))
            for late_silos in ({0}, {0, 1}):
                assert plans.admit_plan(layout, 2, [], plans.choose_plan(layout, 2, [], late_silos))
        run.advance_to(0)
        with run.take_offline("bank-004"):
            run.control.set_step_limit(None)

            def list_refusals():
                aborts = run.read_events("orchestrator", "abort")
                return [abort for abort in aborts if abort["reason"] == PLAN_REFUSAL]

            run.wait_until(lambda: len(list_refusals()) >= 2, "refusals")
            assert run.get_reported_step() == 1
        run.finish_and_verify()
        assert run.read_chain().entries[2].record.debts == ()
