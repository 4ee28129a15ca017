"""Schedules that the election's rules do not handle. journal/election-rules.md has the reasons."""

import pytest

from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.scripted import ViolationError
from simulation.standby_runs import start_run
from simulation.test_stale_coordinators import create_earlier_images, replace_active_pair
from simulation.test_standbys import STANDBY_NAMES, begin_training


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="it equals an ordinary restart")
def test_emptied_banks_and_server_wait_for_the_other_servers_elected_coordinator():
    with start_run() as run:
        run.observe_failover = lambda failover: None  # Only a replaced record is a violation.
        begin_training(run)
        heal_links = replace_active_pair(run)
        run.lose_node("helper.1")
        for name in "orchestrator.1", *(node.name for node in run.world.silos):
            run.replace_disk(name, DiskImage())
        heal_links()
        run.run_for(20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no bank can catch up")
def test_run_resumes_if_all_nodes_restart_without_one_coordinator_of_each_server():
    with start_run() as run:
        begin_training(run)
        for name in run.nodes:
            run.lose_node(name)
        for name in [name for name in run.nodes if name not in STANDBY_NAMES]:
            run.restart_node(name)
        assert run.run_for(20, lambda step=run.step: run.step > step + 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the replica link is watched")
def test_standby_takes_over_if_the_other_server_cannot_reach_the_active_coordinator():
    with start_run() as run:
        begin_training(run)
        run.cut_links(SERVER_NAMES[:1], SERVER_NAMES[1:])
        assert run.run_for(20, lambda step=run.step: run.step > step + 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a loss at both servers")
def test_earlier_runs_replica_with_the_same_run_id_does_not_halt_the_run():
    image = create_earlier_images()["bank-000.0"]
    with start_run(step_count=30, standby_names=(), replica_counts=(2, 1, 1)) as run:
        run.advance_by(3)
        run.world.checker.observe_commit = lambda process, step: None
        errors = run.record_exits()
        run.replace_disk("bank-000.1", image)
        run.run_for(1)
        assert not errors.keys() & SERVER_NAMES
