"""Faults while an emptied server trains and copies the old records in the background."""

import traceback

import pytest

from duotrain.commit.replication import backfill
from simulation.disk_image import DiskImage
from simulation.schedule import run_schedule
from simulation.scripted import start_run
from simulation.seams import SCALED_CONSTANTS
from simulation.stored_chain import read_chain

COORDINATORS = ["orchestrator", "helper"]
SCENARIO = {"checkpoint_interval": 4, "validation_interval": 3, "export_interval": 5}


def empty_node(run, name):
    run.stop_node(name)
    run.nodes[name].image = DiskImage()
    run.restart_node(name)


def count_uncopied_records(run, name):
    return len(read_chain(run.nodes[name].get_image(), is_durable=True).uncopied_indexes)


def is_complete(run, name):
    return run.world.checker.is_complete(run.nodes[name].get_image())


@pytest.fixture
def slow_down_backfill(monkeypatch):
    """Each batch then takes as long as several steps."""
    monkeypatch.setitem(SCALED_CONSTANTS, f"{backfill.__name__}.BATCH_INTERVAL_SECONDS", 2.0)


@pytest.mark.usefixtures("slow_down_backfill")
@pytest.mark.parametrize("name", COORDINATORS)
def test_training_and_status_during_the_copy(name):
    with start_run(**SCENARIO) as run:
        run.advance_by(14)
        empty_node(run, name)
        run.advance_by(6)
        assert run.get_status(name).uncopied_record_count > 0
        empty_node(run, "bank-000.0")  # It needs the old validations from both servers.
        run.advance_by(3, 60)
        run.wait_until(lambda: not run.get_status(name).uncopied_record_count)
        assert is_complete(run, name)


@pytest.mark.usefixtures("slow_down_backfill")
@pytest.mark.parametrize("name", COORDINATORS)
def test_no_coordinator_exits_before_the_copy_is_complete(name):
    with start_run(step_count=20, **SCENARIO) as run:
        run.advance_by(18)
        empty_node(run, name)
        run.wait_until(lambda: run.step == 20)
        assert count_uncopied_records(run, name) > 0
        run.wait_until(lambda: any(run.nodes[each].has_finished for each in COORDINATORS), 120)
        assert is_complete(run, name)
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 60)


@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("name", COORDINATORS)
def test_the_copy_survives_a_crash_in_each_kind_of_write(name, is_power_loss):
    points = [f"{moment} transaction" for moment in ("before", "during", "after")]
    points += ["before fsync payloads/", "after fsync payloads/"]
    with start_run(**SCENARIO) as run:
        node = run.nodes[name]

        def crash_in_backfill(process, point):
            if points and process.node is node and point.startswith(points[0]) and is_copying():
                del points[0]
                run.world.crash_node(node, is_power_loss)

        def is_copying():
            names = {frame.name for frame in traceback.extract_stack()}
            return names & {"write_backfill", "import_payload"} and count_uncopied_records(
                run, name
            )

        run.advance_by(22)
        empty_node(run, name)
        run.world.on_point = crash_in_backfill
        run.wait_until(lambda: not points, 60)
        run.wait_until(lambda: run.world.counters[f"finish_backfill on {name}"], 60)
        run.advance_by(2)
        assert is_complete(run, name)


def test_random_faults_on_a_chain_that_needs_a_backfill():
    fault_names = ["damage_server_disk"] * 4 + ["interrupt_at_point"] * 2
    fault_names += ["fill_disk", "corrupt_record", "corrupt_payload", "damage_silo_disk"]
    events = set()
    for seed in range(10):
        outcome = run_schedule(seed, fault_names=fault_names, step_count=20, checkpoint_interval=2)
        assert not outcome.violations, seed
        events.update(outcome.counters)
    assert any(event.startswith("begin_backfill") for event in events)


@pytest.mark.usefixtures("slow_down_backfill")
@pytest.mark.parametrize("faulty_name", COORDINATORS)
@pytest.mark.parametrize("name", COORDINATORS)
def test_faults_while_the_end_of_the_run_awaits_the_copy(name, faulty_name):
    with start_run(step_count=30, **SCENARIO) as run:
        node = run.nodes[faulty_name]
        run.advance_by(28)
        empty_node(run, name)
        run.wait_until(lambda: run.step == 30)
        node.full_until = run.world.scheduler.now + 3
        run.run_for(2.5)
        node.process.pause(8)
        run.run_for(8.5)
        assert count_uncopied_records(run, name) > 0
        run.world.crash_node(node, True)
        empty_node(run, "bank-000.0")
        run.wait_until(lambda: all(each.has_finished for each in run.nodes.values()), 300)
        assert is_complete(run, name)


@pytest.mark.usefixtures("slow_down_backfill")
@pytest.mark.parametrize("is_silo_emptied", [False, True])
@pytest.mark.parametrize("name", COORDINATORS)
def test_a_disk_fills_while_a_silo_awaits_the_copy(name, is_silo_emptied):
    with start_run(replica_counts=(2, 1, 1), **SCENARIO) as run:
        run.advance_by(2)
        run.stop_node("bank-000.1")
        run.advance_by(18)
        empty_node(run, name)
        run.advance_by(1)
        if is_silo_emptied:
            run.nodes["bank-000.1"].image = DiskImage()
        run.restart_node("bank-000.1")
        run.run_for(0.5)
        assert count_uncopied_records(run, name) > 4

        def fill_disk_before_transaction(process, point):
            if process.node.name == name and point.startswith("before transaction"):
                process.node.full_until = run.world.scheduler.now + 0.5
                run.world.on_point = lambda process, point: None

        run.world.on_point = fill_disk_before_transaction
        run.wait_until(lambda: run.world.counters[f"wait_for_disk_space on {name}"])
        run.advance_by(2, 60)
