"""A run that has ended keeps its state, and `runs` shows only the model that it released."""

import asyncio
import contextlib
import json

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from duotrain import api
from duotrain.agent import submitter
from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment
from duotrain.agent.control import DecisionRequest
from duotrain.agent.run_files import RunnerResult, get_run_files, write_json_file
from duotrain.agent.run_list import RUN_LIST_FILE_NAME, RunList
from duotrain.agent.runs import RunIndex, get_slot_holders
from duotrain.agent.service import Agent
from duotrain.agent.statements import (
    Amendment,
    Approval,
    Assignment,
    Cancellation,
    NodeReport,
    Outcome,
    Rejection,
    Submission,
)
from duotrain.cli.submissions import print_runs
from duotrain.errors import ConfigError, DuotrainError
from duotrain.silo.state_files.release_store import ReleaseStore
from support.agent_harness import ALPHA, BETA
from support.agent_statements import PARTIES, publish_approvals, publish_statement, submit_run

RUN_ID, FETCH_ID = "a" * 40, "b" * 40
SUBMISSION = Submission(party=ALPHA, orchestrator="north", helper="south", silos=(ALPHA, BETA))
OUTCOMES = [
    Outcome(party=name, run_id=RUN_ID, revision=revision, state=state)
    for name in PARTIES
    for revision in (0, 1)
    for state in ("finished", "failed")
]
REPORTS = [
    NodeReport(party=name, run_id=RUN_ID, revision=revision, node=node, state=state)
    for name, node in (("north", "coordinator"), (BETA, "replica-1"))
    for revision in (0, 1)
    for state in ("running", "failed")
]
STOPS = [
    Cancellation(party=BETA, run_id=RUN_ID),
    Rejection(party="south", run_id=RUN_ID, proposal_id=RUN_ID, reason="late"),
    Rejection(party=ALPHA, run_id=RUN_ID, proposal_id=FETCH_ID, reason="no fetch"),
]
FETCH = [
    Amendment(party=ALPHA, run_id=RUN_ID),
    *(Approval(party=name, run_id=RUN_ID, proposal_id=FETCH_ID) for name in PARTIES),
    *(
        Approval(party=name, run_id=RUN_ID, proposal_id=FETCH_ID, departed_silos=(BETA,))
        for name in ("north", "south", ALPHA)
    ),
]
APPROVALS = [Approval(party=name, run_id=RUN_ID, proposal_id=RUN_ID) for name in PARTIES]
END = [each for each in OUTCOMES if (each.revision, each.state) == (0, "finished")]


@settings(max_examples=300)
@given(st.permutations([*APPROVALS, *FETCH, *OUTCOMES, *REPORTS, *STOPS]))
@example([*APPROVALS, *END, *FETCH, *OUTCOMES[::-1], *STOPS])
@example([*APPROVALS, STOPS[0], *END, STOPS[1]])
def test_final_state_never_changes_in_any_order_of_arrival(statements):
    index, final_state = RunIndex(ALPHA), None
    index.add_statement(RUN_ID, SUBMISSION)
    for number, each in enumerate(statements):
        index.add_statement(FETCH_ID if isinstance(each, Amendment) else f"{number:040}", each)
        run = index.find_run(RUN_ID)
        assert final_state in (None, run.state)
        if run.state in ("finished", "cancelled", "rejected"):
            final_state = run.state
    assert ("after its end" if final_state == "finished" else "been released") in run.reason


def start_run(files, store, **fields):
    run_id = submit_run(files, store, **fields)
    publish_approvals(files, store, run_id, run_id)
    assignment = Assignment(party="north", run_id=run_id, revision=0, slot=0, sequence=1)
    publish_statement(files, store, assignment)
    return run_id


def publish_outcomes(files, store, run_id, names, state="finished", step=20, revision=0):
    for name in names:
        outcome = Outcome(party=name, run_id=run_id, revision=revision, state=state, step=step)
        publish_statement(files, store, outcome)


def amend_run(files, store, run_id, **changes):
    key = publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id, **changes))
    publish_approvals(files, store, run_id, key)
    revision = store.index.find_run(run_id).revision
    assignment = Assignment(party="north", run_id=run_id, revision=revision, slot=0, sequence=2)
    publish_statement(files, store, assignment)
    return key


def write_model_result(files, run_id, step):
    (directory := get_run_files(files.directory, run_id).path / "silo").mkdir(
        parents=True, exist_ok=True
    )
    result = {"steps": step, "model_digest": f"digest of step {step}"}
    (directory / "result.json").write_text(json.dumps(result))
    (directory / "model.safetensors").touch()


def list_runs(files, store):
    Agent(files.load_settings(ALPHA), store)._write_run_list()
    return api.list_runs(files.directory)


def test_fetch_holds_a_slot_and_cannot_fail_the_run(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    write_model_result(files, run_id, 20)
    amend_run(files, store, run_id)
    publish_outcomes(files, store, run_id, [BETA], "failed", revision=1)
    assert get_slot_holders(store.index.list_runs())[0].id == run_id
    (info,) = list_runs(files, store)
    assert (info.state, info.model_digest) == ("finished", "digest of step 20")
    publish_outcomes(files, store, run_id, [ALPHA], revision=1)
    assert not get_slot_holders(store.index.list_runs())


def test_result_that_differs_from_the_release_file_is_not_shown(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    directory = get_run_files(files.directory, run_id).path / "silo"
    ReleaseStore(directory).write_trial_result(b"export", 20, {"loss": 0.25})
    assert list_runs(files, store)[0].validation == {"loss": 0.25}
    path = directory / "result.json"
    path.write_text(path.read_text().replace("0.25", "0.35"))
    (info,) = list_runs(files, store)
    assert (info.validation, "lacks the result" in info.reason) == ({}, True)


def test_earlier_export_is_not_shown_as_the_model(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, ["north", "south"])
    write_model_result(files, run_id, 10)
    (info,) = list_runs(files, store)
    assert (info.state, info.model_digest) == ("finished", None)
    assert "lacks the result" in info.reason


def test_result_without_its_model_file_is_not_shown(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    write_model_result(files, run_id, 20)
    (get_run_files(files.directory, run_id).path / "silo" / "model.safetensors").unlink()
    assert "lacks the result" in list_runs(files, store)[0].reason


def test_fetch_starts_the_silo_of_a_bank_that_has_a_result(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    write_model_result(files, run_id, 20)
    amend_run(files, store, run_id)
    agent, started_ids = Agent(files.load_settings(ALPHA), store), []
    agent._approver._assessments[run_id] = Assessment(), 0.0
    agent.executor._start_runner = lambda run, *_: started_ids.append(run.id)
    agent.executor.reconcile_runners()
    assert started_ids == [run_id]


def test_model_from_before_a_rewind_is_not_shown(files, store):
    run_id = start_run(files, store)
    write_model_result(files, run_id, 20)
    write_json_file(get_run_files(files.directory, run_id).revision_path, 0)
    amend_run(files, store, run_id, release_step=20)
    publish_outcomes(files, store, run_id, ["north", "south"], revision=1)
    assert list_runs(files, store)[0].model_digest is None


def test_verification_shows_the_model_that_it_verified(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    write_model_result(files, run_id, 20)
    verification_id = start_run(files, store, verified_run_id=run_id)
    publish_outcomes(files, store, verification_id, PARTIES, step=10)
    (run_files := get_run_files(files.directory, verification_id)).path.mkdir()
    result = RunnerResult(0, "finished", 10, "", {"model_digest": "digest of step 10"})
    write_json_file(run_files.result_path, result)
    digests = [info.model_digest for info in list_runs(files, store)]
    assert digests == ["digest of step 20", "digest of step 10"]


@pytest.mark.parametrize(
    ("finished_name", "expected_state"), [(ALPHA, "training"), (BETA, "cancelled")]
)
def test_only_its_own_release_prevents_a_banks_cancellation(
    files, store, finished_name, expected_state, monkeypatch
):
    async def confirm_statements(*_):
        return True

    monkeypatch.setattr("duotrain.agent.service.confirm_statements", confirm_statements)
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, [finished_name])
    agent = Agent(files.load_settings(ALPHA), store)
    with pytest.raises(ConfigError, match="released"):
        asyncio.run(agent._decide(DecisionRequest("cancel", [run_id])))
    assert store.index.find_run(run_id).state == expected_state


def test_cancellation_that_no_server_confirms_is_an_error(files, store, monkeypatch):
    async def open_channel(*_):
        raise submitter.NetworkError("unreachable")

    monkeypatch.setattr(submitter, "CONFIRMATION_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(submitter, "open_channel", open_channel)
    run_id, agent = start_run(files, store), Agent(files.load_settings(ALPHA), store)
    for _ in range(2):
        with pytest.raises(ConfigError, match="replica or standby on another machine"):
            asyncio.run(agent._decide(DecisionRequest("cancel", [run_id])))
        assert store.index.find_run(run_id).state == "cancelled"
    assert "may continue the run" in list_runs(files, store)[0].reason
    store.unconfirmed_run_ids.clear()
    assert "may continue the run" not in list_runs(files, store)[0].reason
    store.synchronized_servers.clear()  # As after a restart.
    assert "may continue the run" in list_runs(files, store)[0].reason


def test_bank_reports_a_model_that_it_got_before_the_cancellation(files, store):
    run_id = start_run(files, store)
    write_model_result(files, run_id, 20)
    publish_statement(files, store, Cancellation(party=BETA, run_id=run_id))
    Agent(files.load_settings(ALPHA), store).executor.reconcile_runners()
    run = store.index.find_run(run_id)
    assert run.state == "cancelled"
    assert f"{ALPHA} reports that step 20 had already been released" in run.reason


@pytest.mark.parametrize("job", ["", "training.export_interval = 10"])
def test_cancellation_reports_a_model_that_arrives_while_the_silo_stops(
    files, store, monkeypatch, job
):
    async def confirm_statements(*_):
        return True

    async def cancel_run():
        task = asyncio.create_task(agent._decide(DecisionRequest("cancel", [run_id])))
        await asyncio.sleep(0)
        write_model_result(files, run_id, 20)
        agent.executor.reconcile_runners()
        await task

    monkeypatch.setattr("duotrain.agent.service.confirm_statements", confirm_statements)
    run_id, agent = start_run(files, store, job=job), Agent(files.load_settings(ALPHA), store)
    agent.executor.running_ids.add(run_id)
    with contextlib.nullcontext() if job else pytest.raises(ConfigError, match="step 20 had"):
        asyncio.run(cancel_run())
    assert store.index.find_run(run_id).state == "cancelled"


def test_operator_ends_a_fetch_by_rejecting_it(files, store):
    run_id = start_run(files, store)
    publish_outcomes(files, store, run_id, PARTIES)
    fetch_id = amend_run(files, store, run_id)
    approver = Approver(files.load_settings(ALPHA), store)
    asyncio.run(approver.record_decision("reject", [fetch_id], ""))
    run = store.index.find_run(run_id)
    assert (run.state, run.needs_nodes) == ("finished", False)


@pytest.mark.parametrize("state", ["failed", "cancelled", "rejected"])
def test_waiting_for_a_failed_run_is_an_error(files, store, state):
    run_id = start_run(files, store)
    statements = {
        "failed": Outcome(party=BETA, run_id=run_id, revision=0, state="failed"),
        "cancelled": Cancellation(party=BETA, run_id=run_id),
        "rejected": Rejection(party=BETA, run_id=run_id, proposal_id=run_id, reason="no"),
    }
    publish_statement(files, store, statements[state])
    list_runs(files, store)
    with pytest.raises(DuotrainError, match=f"is {state}"):
        print_runs([run_id], state_directory=files.directory, waits=True)
    print_runs(state_directory=files.directory, waits=True)


def test_waiting_for_an_unknown_run_is_an_error(files, monkeypatch):
    monkeypatch.setattr("duotrain.agent.client.UNKNOWN_RUN_TIMEOUT_SECONDS", 0)
    write_json_file(files.directory / RUN_LIST_FILE_NAME, RunList([], []))
    with pytest.raises(DuotrainError, match="has not ended"):  # The agent is not running.
        api.wait_for_runs(RUN_ID, files.directory, timeout_seconds=0.3)
    monkeypatch.setattr("duotrain.agent.client.is_agent_running", lambda _: True)
    with pytest.raises(ConfigError, match="has no run"):
        api.wait_for_runs(RUN_ID, files.directory, timeout_seconds=60)
