"""What survives an election that one of the two coordinators has missed."""

import pytest
from msgspec.structs import replace

from duotrain.coordinator.standby.failover import VOTE_DETAIL
from simulation.deferral_schedules import hold_commits
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.seams import EARLY_SUM_EVENT
from simulation.standby_runs import start_run
from simulation.test_stale_coordinators import lose_coordinator_and_restart_banks
from simulation.test_standbys import STANDBY_NAMES, begin_training


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_returning_coordinators_keep_the_final_plan_of_the_first_step_after_a_takeover(fault):
    """The elected coordinators restart before its commit, so the chains do not rank the two."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        begin_training(run)
        resume_worker = run.lose_node("helper/worker-0", "pause")
        run.expect_stall(0.5)
        end_faults = [run.lose_node(name, fault) for name in SERVER_NAMES]
        run.wait_until(lambda: set(STANDBY_NAMES) <= set(run.get_active_names()))
        sum_count, step = run.world.counters[EARLY_SUM_EVENT], run.step
        resume_worker()
        with hold_commits():
            run.wait_until(lambda: run.world.counters[EARLY_SUM_EVENT] > sum_count)
        assert run.step == step
        heal_links = run.cut_links(STANDBY_NAMES, [node.name for node in run.world.silos])
        for name in STANDBY_NAMES:
            run.restart_node(name)
        for name, end_fault in zip(SERVER_NAMES, end_faults, strict=True):
            run.cut_link(f"{name}/worker-0", "bank-000.0", is_reset=True)
            end_fault()
        run.run_for(2)
        heal_links()
        run.run_for(12)
        run.world.network.blocked_until.clear()
        run.check_models()


def restore_banks_after_election(run, server_names):
    """The standbys miss an election and 5 steps, and then meet only banks with older disks.

    Return the functions that restart the elected coordinators.
    """
    begin_training(run)
    standby_names = [f"{name}.1" for name in server_names]
    images = {node.name: node.get_image() for node in run.world.silos}
    run.advance_by(1)
    heal_links = run.cut_links(standby_names, [x for x in run.nodes if x not in standby_names])
    run.advance_by(5)
    end_faults = [run.lose_node(name) for name in server_names]
    for name, image in images.items():
        run.replace_disk(name, image)
    heal_links()
    return end_faults


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[:1], SERVER_NAMES[1:]], ids=str)
def test_restored_banks_wait_for_the_coordinators_that_have_the_confirmed_steps(names):
    with start_run(step_count=20) as run:
        end_faults = restore_banks_after_election(run, names)
        run.expect_stall(10)
        assert not set(STANDBY_NAMES) & set(run.get_active_names())
        for end_fault in end_faults:
            end_fault()
        run.check_models()


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
def test_restored_banks_ignore_the_record_count_of_a_replaced_coordinator(names):
    """One coordinator of each server misses an election and 5 steps. No server loses a disk.

    The paused one is also isolated, because the votes in its sockets would end its term.
    """
    paused_name, other_name = names
    elected_names = f"{paused_name}.1", other_name
    with start_run(step_count=20) as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        images = {node.name: node.get_image() for node in run.world.silos}
        run.advance_by(1)
        resume_coordinator = run.lose_node(paused_name, "pause")
        heal_replica_link = run.cut_links([paused_name], elected_names[:1])
        client_names = [name for name in run.nodes if name not in (paused_name, elected_names[0])]
        heal_client_links = run.cut_links([paused_name], client_names)
        heal_standby_links = run.lose_node(f"{other_name}.1", "isolation")
        run.advance_by(5)
        end_faults = [run.lose_node(name) for name in elected_names]
        for name, image in images.items():
            run.replace_disk(name, image)
        heal_standby_links()
        heal_client_links()
        run.run_for(3)
        resume_coordinator()
        run.expect_stall(10)
        for end_fault in heal_replica_link, *end_faults:
            end_fault()
        run.check_models()


@pytest.mark.parametrize("name", SERVER_NAMES)
def test_restored_banks_compare_the_only_standby_with_the_sole_coordinator(name):
    with start_run(step_count=20, standby_names=(name,)) as run:
        (end_fault,) = restore_banks_after_election(run, [name])
        run.expect_stall(10)
        end_fault()
        run.check_models()


@pytest.mark.parametrize("name", SERVER_NAMES)
@pytest.mark.parametrize("point", ["send ChainCommit", "send ChainAcknowledgement"])
def test_restarted_banks_elect_a_current_standby(name, point):
    """After its ChainAcknowledgement, the helper has one record more than orchestrator.1."""
    with start_run() as run:
        begin_training(run)
        points = []
        run.world.on_point = lambda process, point_name: points.append(point_name)
        run.wait_until(lambda: point in points)
        run.lose_node(name)
        restart_banks = [run.lose_node(node.name, "kill") for node in run.world.silos]
        run.run_for(0.5)
        for restart_bank in restart_banks:
            restart_bank()
        run.advance_by(3)


@pytest.mark.parametrize("names", [SERVER_NAMES, SERVER_NAMES[::-1]], ids=str)
def test_restarted_banks_vote_if_the_other_server_continues_without_its_standby(names):
    """Only that server's own consortium file has lost the standby."""
    sole_name, lost_name = names
    with start_run() as run:
        begin_training(run)
        world, consortium = run.world, run.world.consortium
        run.lose_node(f"{sole_name}.1")
        server = replace(getattr(consortium, sole_name), standby=None)
        world.consortium = replace(consortium, **{sole_name: server})
        run.restart_node(sole_name)
        run.advance_by(3)
        world.consortium = consortium
        lose_coordinator_and_restart_banks(run, lost_name)
        run.advance_by(3)


@pytest.mark.parametrize("name", SERVER_NAMES)
def test_bank_leaves_a_coordinator_that_returns_as_the_standby_of_a_repeated_term(name):
    """The last bank dials by its role from before the power loss, which no later role outranks."""
    with start_run(standby_names=(name,)) as run:
        begin_training(run)
        run.lose_node(name)
        run.advance_by(3)
        run.lose_node(f"{name}.1")
        run.forget_confirmations()
        for node_name in name, f"{name}.1", "bank-000.0", "bank-001.0":
            run.replace_disk(node_name, DiskImage())
        run.restart_node(SERVER_NAMES[1 - SERVER_NAMES.index(name)])
        run.advance_by(3, timeout_seconds=30)


def test_restarted_banks_elect_the_standby_of_an_orchestrator_that_is_lost_in_a_commit():
    with start_run() as run:
        begin_training(run)
        points = []
        run.world.on_point = lambda process, point_name: points.append(point_name)
        run.wait_until(lambda: "send ChainAcknowledgement" in points)
        run.lose_node("orchestrator")
        restart_banks = [run.lose_node(node.name, "kill") for node in run.world.silos]
        run.run_for(0.5)
        for restart_bank in restart_banks:
            restart_bank()
        assert run.run_for(20, lambda step=run.step: run.step > step + 2)


def restore_helper_after_takeover(run, name, should_restart_banks=True):
    """The orchestrator's coordinator `name` is lost after the helper has confirmed a record, and
    the helper is restored before the other copies it. Return the function that restarts `name`."""
    helper_names, other_name = ("helper", "helper.1"), get_other_orchestrator(name)
    begin_training(run)
    if name != "orchestrator":
        end_fault = run.lose_node("orchestrator")
        run.advance_by(2)
        end_fault()
        run.wait_for_standbys("orchestrator")
    images = {helper_name: run.nodes[helper_name].get_image() for helper_name in helper_names}
    run.advance_by(2)
    points = []
    run.world.on_point = lambda process, point_name: points.append(point_name)
    run.wait_until(lambda: "send ChainAcknowledgement" in points)
    assert run.count_records(other_name) + 1 == run.count_records("helper")
    run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
    end_fault = run.lose_node(name)
    heal_links = run.cut_links([other_name], helper_names)
    silos = run.world.silos if should_restart_banks else []
    restart_banks = [run.lose_node(node.name, "kill") for node in silos]
    run.run_for(0.5)
    for restart_bank in restart_banks:
        restart_bank()
    run.run_for(3)
    assert other_name in run.get_active_names()
    for helper_name, image in images.items():
        run.replace_disk(helper_name, image)
    heal_links()
    return end_fault


def get_other_orchestrator(name):
    return "orchestrator.1" if name == "orchestrator" else "orchestrator"


@pytest.mark.parametrize("name", ["orchestrator", "orchestrator.1"])
@pytest.mark.parametrize("is_link_delayed", [False, True])
def test_standby_that_lacks_a_record_waits_if_the_helper_is_restored_after_the_votes(
    name, is_link_delayed
):
    """The votes equal those for a standby that has missed an election and one confirmed step.

    With is_link_delayed, the returning coordinator first learns that it has lost the election.
    """
    with start_run(step_count=20) as run:
        end_fault = restore_helper_after_takeover(run, name)
        run.expect_stall(20)
        assert "may have newer records" in run.get_status(get_other_orchestrator(name)).detail
        heal_link = run.cut_links(["orchestrator"], ["orchestrator.1"] * is_link_delayed)
        end_fault()
        run.run_for(3 * is_link_delayed)
        heal_link()
        run.check_models()


def wait_for_vote_request(run):
    """The helper's two coordinators stay disconnected, and replica 0 asks first."""
    begin_training(run)
    run.cut_link("helper", "helper.1", is_reset=True)
    run.wait_until(lambda: run.get_asking_names() == {"helper"})


def test_run_resumes_after_a_split_vote_with_a_bank_down():
    with start_run(replica_counts=(1, 1, 2)) as run:
        begin_training(run)
        run.lose_node("bank-002.0")  # Its replica 1 trains, but has no vote.
        wait_for_vote_request(run)
        link = run.nodes["helper"], run.nodes["bank-001.0"]
        run.world.network.blocked_until[link] = run.world.scheduler.now + 0.4
        assert run.run_for(20, lambda step=run.step: run.step > step + 2)


def split_votes(run):
    """bank-000 votes for helper, and bank-001 for helper.1. Return the function that heals
    the link between bank-001 and helper."""
    begin_training(run)
    run.lose_node("bank-002.0")
    wait_for_vote_request(run)
    heal_links = run.cut_links(["helper"], ["bank-001.0"])
    run.run_for(0.5)
    assert run.get_asking_names() == {"helper", "helper.1"}
    return heal_links


def test_split_vote_elects_the_only_coordinator_that_both_voters_reach():
    with start_run(replica_counts=(1, 1, 2)) as run:
        split_votes(run)
        run.advance_by(3, timeout_seconds=30)
        assert "helper.1" in run.get_active_names()


def test_candidate_that_needs_the_absent_banks_vote_is_not_reported_as_stale():
    """An agent fails the run if its coordinator keeps STALE_DETAIL after the other's failure."""
    with start_run(replica_counts=(1, 1, 2)) as run:
        begin_training(run)
        restart_bank = run.lose_node("bank-002.0")
        wait_for_vote_request(run)
        run.cut_links(["helper"], ["bank-001.0"])
        run.run_for(0.4)
        run.lose_node("helper")
        run.expect_stall(20)
        assert run.get_status("helper.1").detail == VOTE_DETAIL
        restart_bank()
        run.advance_by(3, timeout_seconds=30)


def test_restarted_coordinators_resolve_a_split_vote():
    with start_run(replica_counts=(1, 1, 2)) as run:
        heal_links = split_votes(run)
        end_faults = [run.lose_node(name) for name in ("helper", "helper.1")]
        for end_fault in heal_links, *end_faults:
            end_fault()
        run.advance_by(3, timeout_seconds=30)


@pytest.mark.parametrize("is_helper_late", [False, True])
def test_restored_winner_keeps_the_pending_record_of_the_others_backup(is_helper_late):
    """The banks' votes are newer than all four backups, of which only one has the last record."""
    names = (*SERVER_NAMES, *STANDBY_NAMES)
    with start_run() as run:
        begin_training(run)
        errors, points = run.record_exits(), []
        run.world.on_point = lambda process, point_name: points.append(point_name)
        run.wait_until(lambda: "send ChainCommit" in points)
        images = {name: run.nodes[name].get_image() for name in names}
        record_count = run.count_records("orchestrator.1")
        assert run.count_records("helper") == record_count
        run.advance_by(2)
        run.lose_node("orchestrator")
        run.advance_by(2)
        run.observe_failover = lambda failover: None  # The restore loses records.
        heal_link = run.cut_links(["orchestrator"], ["orchestrator.1"])
        heal_helper = run.cut_links(names[::2], names[1::2] * is_helper_late)
        for name, image in images.items():
            run.replace_disk(name, image)
        run.run_for(8)
        heal_link()
        run.run_for(8 * is_helper_late)
        heal_helper()
        run.wait_until(lambda: any("duotrain rewind" in error for error in errors.values()))
        assert all(f"continue from step {record_count}," in error for error in errors.values())
