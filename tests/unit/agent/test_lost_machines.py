"""Runs whose bank has lost one machine, or has left."""

import asyncio

import pytest

from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment
from duotrain.agent.executor import Executor
from duotrain.agent.run_files import RunnerResult, get_run_files, write_json_file
from duotrain.agent.statements import Amendment, Assignment, Outcome
from support.agent_harness import ALPHA, BETA, GAMMA
from support.agent_statements import PARTIES, publish_approvals, publish_statement, submit_run
from support.cluster_harness import write_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no agent knows of the other replica")
def test_failure_of_replica_zero_leaves_the_run_to_the_other_replica(files, store):
    """A healthy replica 1 publishes no statement, so this is all that the agents see of it."""
    run_id = submit_run(files, store)
    publish_approvals(files, store, run_id, run_id)
    assignment = Assignment(party="north", run_id=run_id, revision=0, slot=0, sequence=1)
    publish_statement(files, store, assignment)
    (result_path := get_run_files(files.directory, run_id).result_path).parent.mkdir(parents=True)
    write_json_file(result_path, RunnerResult(0, "failed", 10, "the table is missing"))
    settings = files.load_settings(ALPHA, replica=0)
    executor = Executor(settings, store, Approver(settings, store))
    executor._report_result(store.index.find_run(run_id))
    assert store.index.find_run(run_id).state == "training"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every party of the run must approve")
def test_remaining_parties_amend_a_run_after_a_bank_has_left(files, store):
    files.write_consortium([ALPHA, BETA, GAMMA])
    run_id = submit_run(files, store)
    publish_approvals(files, store, run_id, run_id, (*PARTIES, GAMMA))
    files.write_consortium([ALPHA, BETA])
    amendment = Amendment(party=ALPHA, run_id=run_id, release_step=10)
    publish_approvals(files, store, run_id, publish_statement(files, store, amendment))
    assert store.index.find_run(run_id).table.release_step == 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bank has one outcome per revision")
def test_fetch_starts_replica_one_after_replica_zero_has_reported(files, store):
    run_id = submit_run(files, store, dataset="january")
    publish_approvals(files, store, run_id, run_id)
    fetch_id = publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id))
    publish_approvals(files, store, run_id, fetch_id)
    assignment = Assignment(party="north", run_id=run_id, revision=1, slot=0, sequence=1)
    publish_statement(files, store, assignment)
    for name, revision in ("north", 0), ("south", 0), (ALPHA, 1):
        outcome = Outcome(party=name, run_id=run_id, revision=revision, state="finished")
        publish_statement(files, store, outcome)
    settings, started_ids = files.load_settings(ALPHA, replica=1), []
    approver = Approver(settings, store)
    approver._assessments[run_id] = Assessment(), 0.0
    executor = Executor(settings, store, approver)
    executor._start_runner = lambda run, *_: started_ids.append(run.id)
    executor.reconcile_runners()
    assert started_ids == [run_id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the assessment ignores the release")
def test_fetch_of_a_released_model_ignores_the_later_minimums(files, store):
    """Release 0.3.0 trained this job without consent."""
    optimizer = {"type": "adam", "weight_decay": 1e-5}
    training = {"steps": 1000, "batch_size": 100, "optimizer": optimizer}
    write_job(path := files.directory / "job.toml", {"model": {"silo": []}, "training": training})
    files.write_policy(ALPHA, allow_gradient_sharing=False)
    run_id = submit_run(files, store, dataset="january", job=path.read_text())
    publish_approvals(files, store, run_id, run_id)
    for name in "north", "south":
        outcome = Outcome(party=name, run_id=run_id, revision=0, state="finished")
        publish_statement(files, store, outcome)
    fetch_id = publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id))
    publish_approvals(files, store, run_id, fetch_id)
    assignment = Assignment(party="north", run_id=run_id, revision=1, slot=0, sequence=1)
    publish_statement(files, store, assignment)
    approver, started_ids = Approver(settings := files.load_settings(ALPHA), store), []
    asyncio.run(approver._assess_run(store.index.find_run(run_id)))
    executor = Executor(settings, store, approver)
    executor._start_runner = lambda run, *_: started_ids.append(run.id)
    executor.reconcile_runners()
    assert started_ids == [run_id], executor.notes
