"""A step's plans under `defer`, when both servers lose them."""

import msgspec
import numpy as np
import pytest

from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME
from duotrain.protocol.failures import PLAN_REFUSAL_REASON
from duotrain.silo.sums.unmasked_plan import UNMASKED_PLAN_FILE_NAME
from duotrain.storage.state_file import add_checksum
from duotrain.training.placement.plan_history import PLANS_FILE_NAME, PlanHistory
from simulation.deferral_schedules import wait_for_uncommitted_sum
from simulation.disk_image import DiskImage
from simulation.mutants import FORGET_UNMASKED_PLAN
from simulation.scenario import SERVER_NAMES
from simulation.scripted import ViolationError, start_run
from support.mutation import apply_edits


def lose_final_plan(has_bank_restarts, edit_disks=lambda run: None):
    """The checker refuses a second sum of the step."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        wait_for_uncommitted_sum(run)
        step = run.step
        for name in SERVER_NAMES:
            run.world.crash_node(run.nodes[name], is_power_loss=True)
            run.nodes[name].image.write_file(FINAL_PLAN_FILE_NAME, b"")
            run.cut_link(f"{name}/worker-0", "bank-000.0", is_reset=True)
        edit_disks(run)
        for node in run.world.silos if has_bank_restarts else ():
            run.restart_node(node.name)
        run.run_for(30)
        assert run.step == step
        run.world.network.blocked_until.clear()
        run.check_end()


def test_banks_keep_the_final_plan_that_both_servers_have_lost():
    lose_final_plan(has_bank_restarts=False)


def test_restarted_banks_keep_the_final_plan_that_both_servers_have_lost():
    lose_final_plan(has_bank_restarts=True)


def test_plan_that_only_the_helper_has_stored_does_not_follow_a_lost_final_plan(monkeypatch):
    """The helper had accepted it, but the orchestrator failed before its announcement."""
    admit_plan, layouts = PlanHistory.admit_plan, []

    def record_layout(history, layout, *arguments):
        layouts.append(layout)
        return admit_plan(history, layout, *arguments)

    def store_deferred_plan(run):
        counts = PlanHistory().choose_plan(layouts[0], run.step + 1, [], [0])
        assert not counts[0]
        content = add_checksum(msgspec.msgpack.encode([(run.step + 1, [], counts, b"")]))
        run.nodes["helper"].image.write_file(PLANS_FILE_NAME, content)

    monkeypatch.setattr(PlanHistory, "admit_plan", record_layout)
    lose_final_plan(has_bank_restarts=True, edit_disks=store_deferred_plan)


@pytest.mark.parametrize("name", SERVER_NAMES)
@pytest.mark.parametrize("setup_hash", [None, bytes(32)], ids=["0.3.0", "other-hash"])
def test_final_plan_of_another_run_does_not_block_the_open_step(monkeypatch, name, setup_hash):
    """The job allows that plan, but the banks have unmasked the sum of another one."""
    admit_plan, layouts = PlanHistory.admit_plan, []

    def record_layout(history, layout, *arguments):
        layouts.append(layout)
        return admit_plan(history, layout, *arguments)

    def store_foreign_plan(run):
        counts = PlanHistory().choose_plan(layouts[0], run.step + 1, [], [0])
        assert not counts[0]
        words = np.array([run.step + 1, *[0] * len(counts), *counts], "<i8")
        content = add_checksum(words.tobytes(), setup_hash)
        run.nodes[name].image.write_file(FINAL_PLAN_FILE_NAME, content)

    monkeypatch.setattr(PlanHistory, "admit_plan", record_layout)
    lose_final_plan(has_bank_restarts=False, edit_disks=store_foreign_plan)


@pytest.mark.parametrize("name", SERVER_NAMES)
def test_server_that_has_lost_only_its_chain_keeps_the_last_copy_of_the_final_plan(name):
    edits = apply_edits([FORGET_UNMASKED_PLAN])
    with edits, start_run(straggler_policy="defer", step_count=60) as run:
        wait_for_uncommitted_sum(run)
        step = run.step
        for server_name in SERVER_NAMES:
            run.world.crash_node(node := run.nodes[server_name], is_power_loss=True)
            content = node.image.read_file(FINAL_PLAN_FILE_NAME)
            if server_name == name:
                node.image = DiskImage()
            node.image.write_file(FINAL_PLAN_FILE_NAME, content if server_name == name else b"")
            run.cut_link(f"{server_name}/worker-0", "bank-000.0", is_reset=True)
        run.run_for(30)
        assert run.step == step
        run.world.network.blocked_until.clear()
        run.check_end()


def test_restarted_banks_keep_a_deferred_final_plan_after_the_late_bank_returns():
    with start_run(straggler_policy="defer", step_count=60) as run:
        run.advance_by(2)
        run.stop_node("bank-000.0")
        wait_for_uncommitted_sum(run)
        for node in [run.nodes[name] for name in SERVER_NAMES] + run.world.silos[1:]:
            run.world.crash_node(node, is_power_loss=True)
        for name in SERVER_NAMES:
            run.nodes[name].image.write_file(FINAL_PLAN_FILE_NAME, b"")
        run.restart_node("bank-000.0")
        run.check_end()


def test_step_gets_no_third_deferred_plan_after_every_copy_is_lost():
    """Restored files are valid, and have no plan of the open step."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        run.advance_by(2)
        run.stop_node("bank-000.0")
        run.advance_by(4)
        nodes = [run.nodes[name] for name in SERVER_NAMES] + run.world.silos[1:]
        for node in nodes:
            run.world.crash_node(node, is_power_loss=True)
            node.image.write_file(PLANS_FILE_NAME, add_checksum(msgspec.msgpack.encode([])))
            for file_name in FINAL_PLAN_FILE_NAME, UNMASKED_PLAN_FILE_NAME:
                node.image.write_file(file_name, b"")
        run.run_for(30)
        assert PLAN_REFUSAL_REASON in run.list_aborts()[-1]
        assert run.get_awaited_names() == ["bank-000"]


def test_consortium_resumes_without_a_deferred_bank_on_its_stored_plan():
    with start_run(straggler_policy="defer", step_count=60) as run:
        run.advance_by(2)
        run.stop_node("bank-000.0")
        run.advance_by(4)
        for node in [run.nodes[name] for name in SERVER_NAMES] + run.world.silos[1:]:
            run.world.crash_node(node, is_power_loss=True)
        run.advance_by(4, timeout_seconds=30)


def test_step_without_a_deferred_plan_writes_no_plan_at_a_bank():
    with start_run(straggler_policy="defer", step_count=8) as run:
        run.check_end()
        assert not any(node.image.read_file(UNMASKED_PLAN_FILE_NAME) for node in run.world.silos)


def test_the_schedule_gives_a_second_sum_without_the_banks_check():
    with apply_edits([FORGET_UNMASKED_PLAN]), pytest.raises(ViolationError, match="two different"):
        test_banks_keep_the_final_plan_that_both_servers_have_lost()
