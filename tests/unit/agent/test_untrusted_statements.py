"""A party signs contradictory or misleading statements, or a server withholds some."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from duotrain.agent import store as store_module
from duotrain.agent.approver import Approver
from duotrain.agent.assessment import AssessmentRequest, assess_job, request_assessment
from duotrain.agent.policy import Policy
from duotrain.agent.run_list import RUN_LIST_FILE_NAME, RunList, describe_run, read_run_list
from duotrain.agent.statements import (
    Amendment,
    Approval,
    Assignment,
    Cancellation,
    Outcome,
    Rejection,
    sign_statement,
)
from duotrain.agent.submitter import create_submission
from duotrain.agent.sweep import expand_sweep
from duotrain.cli.submissions import print_runs
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA
from support.agent_statements import (
    PARTIES,
    approve_runs,
    publish_approvals,
    publish_statement,
    submit_private_run,
    submit_run,
)
from support.cluster_harness import write_job

WITHHELD_RUN_ID = "a" * 40


@pytest.mark.parametrize(
    ("finished_names", "expected_state"), [(PARTIES[:2], "finished"), ((), "failed")]
)
def test_no_party_can_revert_an_amendment_or_an_end(files, store, finished_names, expected_state):
    run_id = submit_run(files, store)
    publish_approvals(files, store, run_id, run_id)
    assignment = Assignment(party="north", run_id=run_id, revision=0, slot=0, sequence=1)
    publish_statement(files, store, assignment)
    amendment = Amendment(party=ALPHA, run_id=run_id, release_step=5)
    publish_approvals(files, store, run_id, key := publish_statement(files, store, amendment))
    for statement in (
        *(Outcome(party=n, run_id=run_id, revision=1, state="finished") for n in finished_names),
        Rejection(party="north", run_id=run_id, proposal_id=key, reason="withdrawn"),
    ):
        publish_statement(files, store, statement)
    run = store.index.find_run(run_id)
    assert (run.state, run.revision, run.table.release_step) == (expected_state, 1, 5)
    failure = Outcome(party="north", run_id=run_id, revision=1, state="failed")
    publish_statement(files, store, failure)
    assert store.index.find_run(run_id).state == expected_state


def test_retired_key_grants_nothing_but_its_private_runs_count(files, store):
    retired = files.load_settings(ALPHA)
    run_id = publish_statement(files, store, create_submission(files.load_settings(BETA)))
    rotate_certificate(files.get_identity_directory(ALPHA))
    files.write_consortium([ALPHA, BETA])
    approval = Approval(party=ALPHA, run_id=run_id, proposal_id=run_id, private_seed=1)
    statements = create_submission(retired), approval, Cancellation(party=ALPHA, run_id=run_id)
    batch = [sign_statement(retired.credential, each) for each in statements]
    for _ in range(2):
        store.add_replicated_statements(files.load_settings(ALPHA), batch)
    (run,) = store.index.list_runs()
    assert (run.state, run.proposal.approvals) == ("cancelled", {})
    assert store.index.own_approvals == [approval]
    assert len(store.log.keys) == 2


def test_party_past_its_limit_blocks_no_other_statement(files, store, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_STATEMENTS_PER_PARTY", 2)
    members = [files.load_settings(name) for name in (BETA, BETA, BETA, "north")]
    batch = [sign_statement(each.credential, create_submission(each)) for each in members]
    store.add_replicated_statements(files.load_settings(ALPHA), batch)
    assert [run.submission.party for run in store.index.list_runs()] == [BETA, BETA, "north"]


def test_operator_learns_of_a_repeated_seed_before_approving(files, store):
    files.write_policy(ALPHA, approval="manual")
    approver = Approver(files.load_settings(ALPHA, replica=1), store)
    run_ids = [submit_private_run(files, store, approver, seed=1) for _ in range(3)]
    with pytest.raises(ConfigError, match=r"repeats the seed.*approve the first one by itself"):
        approve_runs(approver, *run_ids)
    assert not store.index.own_approvals
    approve_runs(approver, run_ids[0])
    assert run_ids[0] in approver._decide_by_policy(store.index.find_run(run_ids[1]))
    approve_runs(approver, *run_ids)
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))


def test_operator_cannot_approve_before_the_agent_has_caught_up(files, store):
    approver = Approver(files.load_settings(ALPHA), store)
    store.synchronized_servers.remove("south")
    with pytest.raises(ConfigError, match="has not reached the agent of south"):
        approve_runs(approver, submit_private_run(files, store, approver, seed=1))


@pytest.mark.parametrize(
    ("is_automatic", "withheld_seed", "expected_text"),
    [(False, 1, "repeats the seed"), (True, 2, "max_private_runs")],
)
def test_withheld_approval_stops_a_private_run(
    files, store, is_automatic, withheld_seed, expected_text
):
    files.write_policy(ALPHA, max_private_runs=1)
    approver = Approver(files.load_settings(ALPHA), store)
    run_id = submit_private_run(files, store, approver, seed=1, dataset="january")
    if is_automatic:
        approver._decide_by_policy(store.index.find_run(run_id))
    else:
        approve_runs(approver, run_id)
    assert approver.find_disclosure_conflict(store.index.find_run(run_id)) == ""
    ids = {"run_id": WITHHELD_RUN_ID, "proposal_id": WITHHELD_RUN_ID}
    fields = {"is_automatic": is_automatic, "private_seed": withheld_seed, "dataset": "february"}
    withheld = Approval(party=ALPHA, **fields, **ids)
    publish_statement(files, store, withheld)
    assert expected_text in approver.find_disclosure_conflict(store.index.find_run(run_id))


def test_parameters_must_describe_the_job(tmp_path):
    write_job(path := tmp_path / "job.toml")
    sweep = {
        "training.optimizer": [{"type": "adam", "betas": (0.8, 0.9)}],
        "training.optimizer.lr": [0.01],
        "model.server[0].out_features": [2],
    }
    ((job, parameters),) = expand_sweep(path, sweep, is_trial=False)

    def find_refusal(parameters):
        arguments = job, "january", (ALPHA,), False, False, Policy(), str(tmp_path), parameters
        return assess_job(AssessmentRequest(*arguments)).refusal

    assert find_refusal(parameters) == ""
    for key, value in ("training.trial", "true"), ("training.steps", "5000"), ("seed.0.x", ""):
        assert key in find_refusal(parameters | {key: value})


@pytest.mark.parametrize(
    "job",
    [
        "a." * 15_000 + "a = 1",
        "[" + "a." * 10_000 + "a]\n" + "".join(f"k{index} = 1\n" for index in range(15_000)),
    ],
    ids=["memory", "time"],
)
def test_job_that_is_expensive_to_parse_is_refused(tmp_path, job):
    request = AssessmentRequest(job, "january", (ALPHA,), False, False, Policy(), str(tmp_path))
    assert "more than 16 parts" in asyncio.run(request_assessment(request)).refusal


def test_outcome_of_another_party_hides_no_local_cause(files, store, monkeypatch):
    run_id = submit_run(files, store)
    publish_approvals(files, store, run_id, run_id)
    publish_statement(files, store, Outcome(party=BETA, run_id=run_id, revision=0, state="failed"))
    info = describe_run(store.index.find_run(run_id), files.directory, "silo")
    (files.directory / RUN_LIST_FILE_NAME).write_bytes(msgspec.json.encode(RunList([], [info])))
    status = SimpleNamespace(state="failed", detail="The servers lack record 21", committed_step=21)
    monkeypatch.setattr("duotrain.agent.run_list.read_node_status", lambda _: status)
    assert read_run_list(files.directory).runs[0].reason == status.detail


def test_review_shows_no_comment_as_a_key(files, store, capsys):
    job = "[training]\r\n#\u2028trial = true\n#\x85steps = 5000\n"
    run_id = submit_run(files, store, job=job, parameters={"name": "a training.trial=true"})
    info = describe_run(store.index.find_run(run_id), files.directory, "silo")
    info.reason = "repeats the seed"
    (files.directory / RUN_LIST_FILE_NAME).write_bytes(msgspec.json.encode(RunList([], [info])))
    print_runs(state_directory=files.directory, shows_job=True)
    expected_lines = ["# repeats the seed", "[training]", "# trial = true", "# steps = 5000"]
    assert capsys.readouterr().out.splitlines() == [f"# Run {run_id}", *expected_lines]
    print_runs(state_directory=files.directory)
    assert "name='a" in capsys.readouterr().out
