"""Coordinators that lack confirmed records, or have another run's, replace and judge nothing.

The checker fails at any replaced record, and at any exit that a test does not expect.
"""

import functools

import pytest

from duotrain.coordinator.standby.failover import STALE_DETAIL
from duotrain.coordinator.standby.replica_connector import DIVERGENCE_DETAIL
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.stored_chain import read_chain
from simulation.test_standbys import STANDBY_NAMES, begin_training, each_server


def list_other_names(run, names):
    return [name for name in run.nodes if name not in names]


def read_hashes(run, name):
    return read_chain(run.nodes[name].get_image(), is_durable=True).hashes


@functools.cache
def create_earlier_images():
    """Return each node's disk after 15 steps of another run with the same job and run ID."""
    with start_run(step_count=30) as run:
        run.world.random.seed("earlier run")
        begin_training(run)
        run.advance_by(12)
        return {name: node.get_image() for name, node in run.nodes.items()}


def replace_active_pair(run):
    """The active coordinators are cut off together. Return the function that ends that."""
    heal_links = run.cut_links(SERVER_NAMES, list_other_names(run, SERVER_NAMES))
    run.advance_by(5)
    return heal_links


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_banks_that_lost_their_disks_elect_no_replaced_pair(disk):
    with start_run(step_count=20) as run:
        begin_training(run)
        images = {node.name: node.get_image() for node in run.world.silos}
        heal_links = replace_active_pair(run)
        end_faults = [run.lose_node(name) for name in STANDBY_NAMES]
        for name, image in images.items():
            run.replace_disk(name, image if disk == "old" else DiskImage())
        heal_links()
        run.expect_stall(15)
        for end_fault in end_faults:
            end_fault()
        run.check_models()


def test_bank_that_reaches_only_the_replaced_pair_waits():
    with start_run(step_count=20) as run:
        begin_training(run)
        heal_links = replace_active_pair(run)
        side_names = [*SERVER_NAMES, "bank-002.0"]
        heal_links()
        heal_links = run.cut_links(side_names, list_other_names(run, side_names))
        run.expect_stall(15)
        heal_links()
        run.check_models()


def test_emptied_banks_begin_no_second_run_with_new_standbys():
    with start_run(step_count=20) as run:
        for name in STANDBY_NAMES:
            run.lose_node(name, "kill")
        run.advance_by(5)
        end_faults = [run.lose_node(name) for name in SERVER_NAMES]
        for name in *STANDBY_NAMES, *(node.name for node in run.world.silos):
            run.replace_disk(name, DiskImage())
        run.expect_stall(15)
        assert run.get_active_names() == []
        for end_fault in end_faults:
            end_fault()
        run.check_models()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_standbys_with_an_earlier_runs_longer_chain_exit_and_keep_it(is_restarted):
    images = {name: create_earlier_images()[name] for name in STANDBY_NAMES}
    with start_run(step_count=30) as run:
        run.observe_failover = lambda failover: None
        run.world.checker.ignored_nodes = [run.nodes[name] for name in STANDBY_NAMES]
        run.world.checker.observe_commit = lambda process, step: None
        for name in STANDBY_NAMES:
            run.lose_node(name, "kill")
        run.advance_by(3)
        errors = run.record_exits()
        for name in list_other_names(run, STANDBY_NAMES) if is_restarted else ():
            run.restart_node(name)
        for name, image in images.items():
            run.replace_disk(name, image)
        run.wait_until(lambda: len(errors) == 2)
        for name, image in images.items():
            assert DIVERGENCE_DETAIL in errors[name]
            assert read_hashes(run, name) == read_chain(image, is_durable=True).hashes
        run.check_models()


def test_emptied_elected_pair_advises_no_rewind_before_it_has_heard_the_standbys():
    with start_run(step_count=20) as run:
        begin_training(run)
        resume_worker = run.lose_node("helper/worker-0", "pause")
        run.expect_stall(0.5)
        end_faults = [run.lose_node(name, "kill") for name in STANDBY_NAMES]
        run.run_for(2)
        for name in SERVER_NAMES:
            run.replace_disk(name, DiskImage())
        resume_worker()
        run.expect_stall(10)
        assert STALE_DETAIL in [run.get_status(name).detail for name in SERVER_NAMES]
        for end_fault in end_faults:
            end_fault()
        run.check_models()


@pytest.mark.parametrize("late_name", STANDBY_NAMES)
def test_rewind_is_advised_once_all_four_coordinators_lack_the_records(late_name):
    with start_run() as run:
        begin_training(run)
        errors, end_fault = run.record_exits(), run.lose_node(late_name, "kill")
        run.advance_by(3)
        run.forget_confirmations()
        run.nodes[late_name].image = DiskImage()
        for name in sorted({*SERVER_NAMES, *STANDBY_NAMES} - {late_name}):
            run.replace_disk(name, DiskImage())
        run.expect_stall(10)
        assert not errors
        end_fault()
        run.wait_until(lambda: any("duotrain rewind" in error for error in errors.values()))


@pytest.mark.parametrize("name", [*SERVER_NAMES, *STANDBY_NAMES])
@pytest.mark.parametrize("direction", ["inbound", "outbound"])
def test_training_continues_without_a_coordinator_whose_links_work_one_way(name, direction):
    with start_run() as run:
        begin_training(run)
        for other_name in list_other_names(run, [name]):
            link = run.nodes[other_name], run.nodes[name]
            run.world.network.blocked_until[link if direction == "inbound" else link[::-1]] = 1e9
        assert run.measure_gap() < 3


@each_server
def test_early_release_is_served_without_votes(name):
    """One coordinator of each server starts again for a bank that has lost its disk."""
    with start_run(step_count=20, stop_step=6) as run:
        run.world._resume_run = lambda: None
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 30)
        run.replace_disk("bank-001.0", DiskImage())
        for server_name in SERVER_NAMES:
            run.restart_node(server_name if server_name == name else f"{server_name}.1")
        run.wait_until(lambda: run.nodes["bank-001.0"].has_finished, 30)
        assert run.nodes["bank-001.0"].image.read_file("model.safetensors")
