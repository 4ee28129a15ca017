"""Faults while an emptied server copies the chain."""

import traceback

import pytest

from simulation.disk_image import DiskImage
from simulation.schedule import run_schedule
from simulation.scripted import start_run

COORDINATORS = ["orchestrator", "helper"]
SCENARIO = {"checkpoint_interval": 4, "validation_interval": 3, "export_interval": 5}


def empty_node(run, name):
    run.stop_node(name)
    run.nodes[name].image = DiskImage()
    run.restart_node(name)


def is_complete(run, name):
    return run.world.checker.is_complete(run.nodes[name].get_image())


@pytest.mark.parametrize("name", COORDINATORS)
def test_no_step_commits_before_the_copy_is_complete(name):
    with start_run(**SCENARIO) as run:
        run.advance_by(14)
        empty_node(run, name)
        run.wait_until(lambda: run.get_status(name).uncopied_record_count)
        run.advance_by(1)
        assert is_complete(run, name)
        (other_name,) = set(COORDINATORS) - {name}
        empty_node(run, other_name)
        empty_node(run, "bank-000.0")  # It needs the old validations from both servers.
        run.advance_by(3, 60)


@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("name", COORDINATORS)
def test_the_copy_survives_a_crash_in_each_kind_of_write(name, is_power_loss):
    points = ["before fsync payloads/", "after fsync payloads/"]
    points += ["before transaction", "during transaction"]
    with start_run(**SCENARIO) as run:
        node = run.nodes[name]

        def crash_in_copy(process, point):
            if points and process.node is node and point.startswith(points[0]) and is_copying():
                del points[0]
                run.world.crash_node(node, is_power_loss)

        def is_copying():
            names = {frame.name for frame in traceback.extract_stack()}
            return names & {"write_entries", "import_payload"}

        run.advance_by(22)
        empty_node(run, name)
        run.world.on_point = crash_in_copy
        run.wait_until(lambda: not points, 60)
        run.advance_by(2)
        assert is_complete(run, name)


def test_random_faults_on_a_pruned_chain():
    fault_names = ["damage_server_disk"] * 4 + ["interrupt_at_point"] * 2
    fault_names += ["fill_disk", "corrupt_record", "corrupt_payload", "damage_silo_disk"]
    events = set()
    for seed in range(10):
        outcome = run_schedule(seed, fault_names=fault_names, step_count=20, checkpoint_interval=2)
        assert not outcome.violations, seed
        events.update(outcome.counters)
    assert any(event.startswith("copy_records") for event in events)


@pytest.mark.parametrize("faulty_name", COORDINATORS)
@pytest.mark.parametrize("name", COORDINATORS)
def test_faults_during_a_copy_before_the_end_of_the_run(name, faulty_name):
    with start_run(step_count=30, **SCENARIO) as run:
        node = run.nodes[faulty_name]
        run.advance_by(28)
        empty_node(run, name)
        run.wait_until(lambda: run.get_status(name).uncopied_record_count)
        node.full_until = run.world.scheduler.now + 3
        node.process.pause(2)
        run.run_for(2.5)
        run.world.crash_node(node, True)
        empty_node(run, "bank-000.0")
        run.wait_until(lambda: all(each.has_finished for each in run.nodes.values()), 300)
        assert is_complete(run, name)


@pytest.mark.parametrize("name", COORDINATORS)
def test_coordinator_of_a_finished_run_outlasts_a_slow_copy(name):
    with start_run(step_count=20, **SCENARIO) as run:
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 60)
        (other_name,) = set(COORDINATORS) - {name}

        def pause_after_payload(process, point):
            if process.node.name == name and point.startswith("after fsync payloads/"):
                process.pause(2)

        run.world.on_point = pause_after_payload
        empty_node(run, name)
        run.restart_node(other_name)
        run.wait_until(lambda: all(run.nodes[each].has_finished for each in COORDINATORS), 300)
        assert is_complete(run, name)
