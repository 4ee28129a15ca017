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


def wait_for_pending_record(run):
    """Return once the orchestrator has stored a record that the helper has yet to confirm."""
    points = []
    run.world.on_point = lambda process, point_name: points.append(point_name)
    run.wait_until(lambda: "send ChainCommit" in points)


def lose_coordinator_and_restart_banks(run, name):
    """No commit is under way, so its standby has every record that the other server has."""
    resume_worker = run.lose_node("helper/worker-0", "pause")
    run.expect_stall(0.5)
    run.lose_node(name)
    for node in run.world.silos:
        run.restart_node(node.name)
    resume_worker()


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


@pytest.mark.parametrize("names", [STANDBY_NAMES, STANDBY_NAMES[::-1]], ids=str)
@pytest.mark.parametrize(
    ("coordinator_disk", "bank_disk"),
    [("empty", "empty"), ("empty", "newest"), ("old", "newest"), ("newest", "empty")],
)
def test_emptied_banks_and_server_wait_for_the_other_servers_elected_coordinator(
    names, coordinator_disk, bank_disk
):
    """The newest backup is from the moment of the takeover. The linked pair also restarts."""
    restored_name, lost_name = names
    with start_run(step_count=20) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        images = {("empty", name): DiskImage() for name in run.nodes}
        for disk in "old", "newest":
            run.advance_by(3)
            images |= {(disk, name): node.get_image() for name, node in run.nodes.items()}
        heal_links = replace_active_pair(run)
        end_fault = run.lose_node(lost_name)
        run.replace_disk(restored_name, images[coordinator_disk, restored_name])
        for node in run.world.silos:
            run.replace_disk(node.name, images[bank_disk, node.name])
        heal_links()
        run.expect_stall(10)
        for name in restored_name, restored_name.removesuffix(".1"):
            run.restart_node(name)
        run.expect_stall(10)
        end_fault()
        run.check_models()


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
@pytest.mark.parametrize("restored_suffixes", [(".1",), ("", ".1"), ("",)], ids=str)
def test_banks_and_server_restored_to_the_moment_of_a_takeover_wait(names, restored_suffixes):
    """With only the suffix "", the restored server has no standby."""
    restored_name, replaced_name = names
    standby_names = SERVER_NAMES if ".1" in restored_suffixes else (replaced_name,)
    with start_run(step_count=20, standby_names=standby_names) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        restored_names = [restored_name + suffix for suffix in restored_suffixes]
        restored_names += [node.name for node in run.world.silos]
        images = {name: run.nodes[name].get_image() for name in restored_names}
        heal_links = run.cut_links(standby_names, list_other_names(run, standby_names))
        run.advance_by(5)
        end_fault = run.lose_node(f"{replaced_name}.1")
        for name, image in images.items():
            run.replace_disk(name, image)
        heal_links()
        run.expect_stall(20)
        end_fault()
        run.check_models()


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
@pytest.mark.parametrize("bank_disk", ["old", "newest"])
def test_pair_restored_to_one_backup_gets_no_replaced_coordinator_elected(names, bank_disk):
    """The restored coordinators have equal terms and chains, so their link shows no lost disk."""
    restored_name, replaced_name = names
    with start_run(step_count=25) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        restored_names = restored_name, f"{restored_name}.1", *(x.name for x in run.world.silos)
        images = {name: run.nodes[name].get_image() for name in restored_names}
        run.advance_by(5)
        if bank_disk == "newest":
            images |= {node.name: node.get_image() for node in run.world.silos}
        restart_replaced = run.lose_node(replaced_name)
        run.advance_by(5)
        restart_elected = run.lose_node(f"{replaced_name}.1")
        for name, image in images.items():
            run.replace_disk(name, image)
        restart_replaced()
        run.expect_stall(10)
        restart_elected()
        run.check_models()


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
def test_restarted_banks_rely_on_a_pair_that_has_committed_since_it_lost_a_disk(names):
    with start_run() as run:
        begin_training(run)
        run.replace_disk(f"{names[0]}.1", DiskImage())
        run.wait_for_standbys(f"{names[0]}.1")
        run.advance_by(3)
        lose_coordinator_and_restart_banks(run, names[1])
        run.advance_by(3)


@each_server
def test_banks_that_never_reached_a_standby_elect_the_coordinator_that_has_trained_since(name):
    """The other server's pair has reported its record count only at the banks' restart."""
    with start_run(step_count=25) as run:
        begin_training(run)
        bank_names = [node.name for node in run.world.silos]
        run.cut_links([f"{name}.1"], bank_names)
        for bank_name in bank_names:
            run.restart_node(bank_name)
        run.advance_by(8)
        run.lose_node(f"{name}.1", "kill")
        run.advance_by(3)


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
@pytest.mark.parametrize("restarts_banks", [False, True])
def test_replaced_coordinator_copies_no_records_to_a_restored_pair_after_its_pause(
    names, restarts_banks
):
    """It is linked until its timeout. With its records, the pair would show no lost disk."""
    restored_name, replaced_name = names
    with start_run(step_count=25) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        bank_names = [node.name for node in run.world.silos]
        restored_names = restored_name, f"{restored_name}.1", *bank_names
        images = {name: run.nodes[name].get_image() for name in restored_names}
        run.advance_by(5)
        resume_worker = run.lose_node("helper/worker-0", "pause")
        run.expect_stall(0.5)  # A write during the pause would close the link at once.
        resume_replaced = run.lose_node(replaced_name, "pause")
        resume_worker()
        heal_replica_link = run.cut_links([replaced_name], [f"{replaced_name}.1"])
        heal_bank_links = run.cut_links([replaced_name], bank_names)
        run.advance_by(5)
        restart_elected = run.lose_node(f"{replaced_name}.1")
        for name, image in images.items():
            run.replace_disk(name, image)
        heal_bank_links()
        run.run_for(2)
        resume_replaced()
        run.expect_stall(5)
        for name in bank_names if restarts_banks else ():
            run.restart_node(name)
        run.expect_stall(10)
        heal_replica_link()
        restart_elected()
        run.check_models()


def test_replaced_orchestrator_commits_no_record_at_a_restored_helper_after_its_pause():
    """The chains are equal, and it is linked until its timeout."""
    with start_run(step_count=25) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        resume_worker = run.lose_node("helper/worker-0", "pause")
        run.expect_stall(0.5)
        restored_names = "helper", "helper.1", *(node.name for node in run.world.silos)
        images = {name: run.nodes[name].get_image() for name in restored_names}
        resume_replaced = run.lose_node("orchestrator", "pause")
        resume_worker()
        heal_replica_link = run.cut_links(["orchestrator"], ["orchestrator.1"])
        heal_client_links = run.cut_links(
            ["orchestrator"], list_other_names(run, ["orchestrator", "orchestrator.1"])
        )
        run.advance_by(5)
        restart_elected = run.lose_node("orchestrator.1", "kill")
        for name, image in images.items():
            run.replace_disk(name, image)
        heal_client_links()
        run.run_for(2)
        hashes = read_hashes(run, "helper")
        resume_replaced()
        run.expect_stall(10)
        assert read_hashes(run, "helper") == hashes
        heal_replica_link()
        restart_elected()
        run.check_models()


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
@pytest.mark.parametrize("suffix", ["", ".1"])
def test_run_resumes_without_one_coordinator_after_a_sequential_stop(names, suffix):
    """The coordinator that stops last has been elected, and has the longer chain. Its restart
    could be a restore, so the other server needs a second coordinator, with any disk."""
    first_name, lost_name = names[0] + suffix, names[1]
    with start_run() as run:
        begin_training(run)
        restart_nodes = {first_name: run.lose_node(first_name)}
        run.advance_by(5)
        restart_nodes |= {x: run.lose_node(x) for x in list_other_names(run, [first_name])}
        for name in list_other_names(run, [lost_name]):
            restart_nodes[name]()
        run.expect_stall(5)
        run.replace_disk(lost_name, DiskImage())
        run.advance_by(3)


@pytest.mark.parametrize("names", [SERVER_NAMES, STANDBY_NAMES, STANDBY_NAMES[:1]], ids="+".join)
def test_run_resumes_without_the_coordinators_that_were_lost_before_the_restart(names):
    """The banks have stored their votes."""
    with start_run() as run:
        begin_training(run)
        for name in names:
            run.lose_node(name)
        run.advance_by(3)
        for restart_node in [run.lose_node(name) for name in list_other_names(run, names)]:
            restart_node()
        run.advance_by(3)


@each_server
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_stored_votes_of_restored_banks_replace_no_record(name, disk):
    """They elect one restored coordinator again. The other server's has left their term."""
    with start_run(step_count=25) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        end_faults = [run.lose_node(standby_name) for standby_name in STANDBY_NAMES]
        run.advance_by(3)
        images = {node.name: node.get_image() for node in run.world.silos}
        images[name] = run.nodes[name].get_image() if disk == "old" else DiskImage()
        for end_fault in end_faults:
            end_fault()
        run.wait_for_standbys(*STANDBY_NAMES)
        wait_for_pending_record(run)
        heal_links = replace_active_pair(run)
        end_faults = [run.lose_node(standby_name) for standby_name in STANDBY_NAMES]
        trace_length = len(run.world.trace)
        for node_name, image in images.items():
            run.replace_disk(node_name, image)
        heal_links()
        run.expect_stall(10)
        assert f"begin_term on {name}:" in "".join(run.world.trace[trace_length:])
        for end_fault in end_faults:
            end_fault()
        run.check_models()


@pytest.mark.parametrize("name", STANDBY_NAMES)
@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaced_pair_confirms_no_pending_record_with_an_emptied_coordinator(name, is_restarted):
    """The replaced pair keeps its session, or the emptied one's replica needs a new one."""
    (other_name,) = set(STANDBY_NAMES) - {name}
    with start_run(step_count=20) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        wait_for_pending_record(run)
        heal_links = replace_active_pair(run)
        end_fault = run.lose_node(other_name)
        run.replace_disk(name, DiskImage())
        if is_restarted:
            run.restart_node(name.removesuffix(".1"))
        heal_links()
        run.expect_stall(10)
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
