"""The helper and the silos limit a step's plans themselves, also after their restart."""

import os
import shutil

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME
from duotrain.protocol.failures import PLAN_REFUSAL_REASON
from duotrain.silo.sums.unmasked_plan import UNMASKED_PLAN_FILE_NAME
from duotrain.training.placement.plan_history import PLANS_FILE_NAME, PlanHistory
from duotrain.training.placement.run_layout import RunLayout
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run
from support.release_harness import back_up_servers, rewind_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (800, 600, 500, 300, 200)
JOB = {"training": {"batch_size": 256, "steps": 40, "straggler_policy": "defer"}}


@pytest.mark.parametrize("party_name", ["helper", "bank-002"])
def test_step_with_two_earlier_deferred_plans_waits_for_the_late_bank(tmp_path, party_name):
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        run.advance_to(0)
        layout = RunLayout(run.job, ROW_COUNTS)
        with run.take_offline("orchestrator", party_name):
            plans = PlanHistory(run.get_state_directory(party_name))
            for late_silos in ({0}, {0, 1}):
                assert plans.admit_plan(layout, 2, [], plans.choose_plan(layout, 2, [], late_silos))
            plans.store_entries()
        run.advance_to(0)
        with run.take_offline("bank-004"):
            run.control.set_step_limit(None)

            def list_refusals():
                aborts = run.read_events("orchestrator", "abort")
                return [abort for abort in aborts if abort["reason"] == PLAN_REFUSAL_REASON]

            run.wait_until(lambda: len(list_refusals()) >= 2, "refusals")
            assert run.get_reported_step() == 1
        run.finish_and_verify()
        assert run.read_chain().entries[2].record.debts == ()


def test_deferred_steps_do_not_wait_for_the_write_of_a_final_plan(tmp_path):
    """Opening a FIFO without a reader blocks. With two banks down, the steps need bank-000."""
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        run.advance_to(1)
        os.mkfifo(run.get_state_directory("bank-000") / UNMASKED_PLAN_FILE_NAME)
        run.stop_nodes("bank-003", "bank-004")
        run.advance_to(8)
        assert run.read_chain().entries[-1].record.row_counts[0]


def replace_plans(run, party_name, debts, late_silos):
    directory = run.get_state_directory(party_name)
    (directory / PLANS_FILE_NAME).unlink()
    layout, plans = RunLayout(run.job, ROW_COUNTS), PlanHistory(directory)
    counts = plans.choose_plan(layout, 3, debts, late_silos)
    assert plans.admit_plan(layout, 3, debts, counts)
    plans.store_entries()
    assert {index for index, count in enumerate(counts) if not count} == late_silos


def wait_for_decision_on_step_3(run):
    def is_decided():
        reasons = [abort["reason"] for abort in run.read_events("orchestrator", "abort")]
        return PLAN_REFUSAL_REASON in reasons or run.get_reported_step() > 2

    run.wait_until(is_decided, "a refusal or a commit")


@pytest.mark.parametrize("disk_state", ["empty", "corrupt", "old"])
def test_helper_with_a_lost_history_refuses_a_third_plan(tmp_path, disk_state):
    """No bank has both earlier plans, so only the helper can refuse the third."""
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        run.advance_to(0)
        directory = run.get_state_directory("helper")
        with run.take_offline("bank-004"):
            run.advance_to(2)
            debts = run.read_chain().entries[2].record.debts
            # A running bank would remember the final plan, which the substituted history lacks.
            with run.take_offline(*SERVER_NAMES, *run.silo_names[:4]):
                replace_plans(run, "bank-001", debts, {2, 4})
                replace_plans(run, "bank-002", debts, {1, 4})
                (directory / PLANS_FILE_NAME).unlink()
                for name in SERVER_NAMES:  # In the substituted history, no attempt has completed.
                    (run.get_state_directory(name) / FINAL_PLAN_FILE_NAME).unlink(missing_ok=True)
                for name in run.silo_names:
                    path = run.get_state_directory(name) / UNMASKED_PLAN_FILE_NAME
                    path.unlink(missing_ok=True)
                if disk_state == "empty":
                    shutil.rmtree(directory)
                elif disk_state == "corrupt":
                    (directory / PLANS_FILE_NAME).write_bytes(b"corrupt")
                run.control.set_step_limit(None)
            wait_for_decision_on_step_3(run)
            assert len(run.read_chain().get_steps()) == 2
            run.wait_until_awaited("bank-004")
            run.wait_until_awaited("bank-004", "helper")
        run.finish_and_verify()
        assert run.read_chain().get_steps()[2].record.row_counts[4]


def test_helper_refuses_a_third_plan_of_a_later_step_after_a_rewind(tmp_path):
    """Step 3 was open when both servers were restored to step 0."""
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        run.advance_to(0)
        with run.take_offline(*SERVER_NAMES):
            back_up_servers(run)
        run.advance_to(0)
        run.stop_nodes("bank-004")
        run.advance_to(2)
        run.stop_nodes(*run.nodes)
        debts = run.read_chain().entries[2].record.debts
        replace_plans(run, "bank-001", debts, {2, 4})
        replace_plans(run, "bank-002", debts, {1, 4})
        rewind_run(run)
        run.control.set_step_limit(0)
        run.start_nodes(*run.nodes)
        run.advance_to(0)
        with run.take_offline("bank-004"):
            run.control.set_step_limit(None)
            wait_for_decision_on_step_3(run)
            assert [entry.record.debts for entry in run.read_chain().get_steps()] == [(), debts]
        run.finish_and_verify(checks_history=False)
