"""Schedules that the election's rules do not handle. journal/election-rules.md has the reasons."""

import pytest

from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from simulation.disk_image import CORRUPT_CONTENT
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.test_elections import restore_helper_after_takeover, wait_for_vote_request
from simulation.test_stale_coordinators import create_earlier_images
from simulation.test_standbys import STANDBY_NAMES, begin_training


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no bank can catch up")
@pytest.mark.parametrize("lost_names", [STANDBY_NAMES, STANDBY_NAMES[:1]], ids="+".join)
def test_run_resumes_if_all_nodes_restart_without_one_coordinator_of_each_server(lost_names):
    with start_run() as run:
        begin_training(run)
        for name in run.nodes:
            run.lose_node(name)
        for name in [name for name in run.nodes if name not in lost_names]:
            run.restart_node(name)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have confirmed records")
def test_standby_takes_over_from_a_coordinator_that_crashes_after_its_vote_request():
    with start_run() as run:
        wait_for_vote_request(run)
        run.run_for(1.5 * run.world.network.latency_seconds)
        run.lose_node("helper")
        assert run.run_for(20, lambda step=run.step: run.step > step + 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no running node has the record")
def test_takeover_keeps_the_last_step_that_a_restored_helper_has_reported():
    with start_run(step_count=40) as run:
        end_fault = restore_helper_after_takeover(run, "orchestrator", should_restart_banks=False)
        run.run_for(1)
        end_fault()
        run.check_models()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a halted coordinator never follows")
def test_returning_coordinator_with_a_pending_record_exits_with_the_halted_winner():
    with start_run() as run:
        begin_training(run)
        errors, points = run.record_exits(), []
        run.world.on_point = lambda process, point_name: points.append(point_name)
        run.wait_until(lambda: "send ChainCommit" in points)
        run.cut_links(["orchestrator"], ["helper"])
        run.lose_node("orchestrator")
        run.lose_node("orchestrator.1", "kill")
        # A corrupt file counts as a failure.
        run.nodes["orchestrator.1"].image.write_file(FAILED_CHECK_FILE_NAME, CORRUPT_CONTENT)
        run.restart_node("orchestrator.1")
        if not run.run_for(20, lambda: "bank-000.0" in errors) or "orchestrator.1" in errors:
            pytest.fail("orchestrator.1 is not halted and running")
        run.restart_node("orchestrator")
        assert run.run_for(20, lambda: "orchestrator" in errors)
