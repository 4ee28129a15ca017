"""A healthy active coordinator leaves the run to a standby that reaches more parties."""

import pytest

from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.test_standbys import begin_training, each_server


def count_handovers(run):
    return sum("hand_over" in line for line in run.world.trace)


def expect_one_handover(run):
    run.run_for(0.5)
    run.advance_by(3, timeout_seconds=19.5)
    run.check_models()
    assert count_handovers(run) == 1


@pytest.mark.parametrize("standby_names", [SERVER_NAMES, *zip(SERVER_NAMES)], ids="+".join)
def test_standby_takes_over_if_the_other_server_cannot_reach_the_active_coordinator(standby_names):
    with start_run(step_count=15, standby_names=standby_names) as run:
        begin_training(run)
        run.cut_links(SERVER_NAMES[:1], SERVER_NAMES[1:])
        expect_one_handover(run)


@each_server
@pytest.mark.parametrize("bank_count", [1, 3])
def test_standby_takes_over_if_banks_cannot_reach_the_active_coordinator(name, bank_count):
    with start_run(step_count=15) as run:
        begin_training(run)
        run.cut_links([name], [node.name for node in run.world.silos[:bank_count]])
        expect_one_handover(run)


@each_server
def test_handover_after_a_restart_of_every_node_needs_no_votes(name):
    """No bank hears both of this server's coordinators, so none can vote."""
    with start_run(step_count=40) as run:
        begin_training(run)
        bank_names = [node.name for node in run.world.silos]
        for key in run.nodes:
            run.lose_node(key, "kill")
        for key in [key for key in run.nodes if key not in bank_names]:
            run.restart_node(key)
        run.run_for(2)
        (active_name,) = {name, f"{name}.1"}.intersection(run.get_active_names())
        run.cut_links([active_name], bank_names)
        for key in bank_names:
            run.restart_node(key)
        expect_one_handover(run)


def test_replica_1_hands_the_run_back_after_the_fault_moves():
    with start_run(step_count=40) as run:
        begin_training(run)
        for name in "helper", "helper.1":
            heal_links = run.cut_links([name], ["bank-001.0"])
            run.expect_stall(1)
            run.advance_by(3, timeout_seconds=19.5)
            heal_links()
        run.check_models()
        assert count_handovers(run) == 2


def test_coordinator_stays_active_if_its_standby_misses_another_bank():
    with start_run() as run:
        begin_training(run)
        run.cut_links(["helper"], ["bank-000.0"])
        run.cut_links(["helper.1"], ["bank-001.0"])
        run.expect_stall(15)
        assert not count_handovers(run)


@pytest.mark.parametrize("fault", ["power loss", "isolation"])
def test_coordinator_stays_active_if_neither_reaches_a_bank(fault):
    with start_run() as run:
        begin_training(run)
        run.lose_node("bank-001.0", fault)
        run.expect_stall(15)
        assert not count_handovers(run)


def test_coordinator_continues_after_a_handover_that_gets_no_votes():
    with start_run() as run:
        begin_training(run)
        end_faults = [run.lose_node(f"bank-00{index}.0", "kill") for index in (0, 1)]
        heal_links = run.cut_links(["helper"], ["bank-002.0"])
        run.wait_until(lambda: count_handovers(run), 15)
        run.run_for(4)
        for end_fault in heal_links, *end_faults:
            end_fault()
        run.advance_by(3)
