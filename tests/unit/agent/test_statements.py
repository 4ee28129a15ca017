"""Statements, the state that they give, policies and sweeps, without processes."""

import asyncio
import itertools
import random
import socket
import sys
import tomllib

import msgspec
import numpy as np
import pytest

from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment, AssessmentRequest, assess_job
from duotrain.agent.executor import Executor
from duotrain.agent.policy import Dataset, Policy, load_policy
from duotrain.agent.replication import Replicator
from duotrain.agent.run_files import RunnerResult, write_json_file
from duotrain.agent.runs import RunIndex, get_slot_holders, plan_assignments
from duotrain.agent.statements import (
    Amendment,
    Approval,
    Assignment,
    Cancellation,
    InvalidStatementError,
    Outcome,
    Rejection,
    Rewind,
    sign_statement,
    verify_statement,
)
from duotrain.agent.store import MAX_PROPOSALS_PER_HOUR, StatementStore
from duotrain.agent.submitter import create_submission, create_submissions
from duotrain.agent.sweep import expand_sweep, parse_set_options
from duotrain.agent.tls_socket import open_tls_socket
from duotrain.config.consortium import Address
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA, GAMMA
from support.cluster_harness import TIMEOUT_SECONDS, write_job

PARTIES = "north", "south", ALPHA, BETA
RUN_ID, OTHER_ID = "a" * 40, "b" * 40


def create_approvals(names=PARTIES, run_id=RUN_ID, proposal_id=None):
    fields = {"run_id": run_id, "proposal_id": proposal_id or run_id, "slot_count": 2}
    return [Approval(party=name, **fields) for name in names]


def create_assignment(party="north", run_id=RUN_ID, slot=0, sequence=1):
    return Assignment(party=party, run_id=run_id, revision=0, slot=slot, sequence=sequence)


def create_outcomes(*names, state="finished"):
    return [Outcome(party=name, run_id=RUN_ID, revision=0, state=state) for name in names]


def create_index(files, statements, **fields):
    index, submission = RunIndex(ALPHA), create_submission(files.load_settings(ALPHA), **fields)
    items = [(RUN_ID, submission), (OTHER_ID, submission)]
    items += [(f"{number:040}", each) for number, each in enumerate(statements)]
    random.Random(len(items)).shuffle(items)
    for item in items:
        index.add_statement(*item)
        index.list_runs()
    return index


STARTED = [*create_approvals(), create_assignment()]


@pytest.mark.parametrize(
    ("statements", "expected_state"),
    [
        ([*create_approvals([*PARTIES[:3], GAMMA]), create_assignment()], "pending"),
        ([*create_approvals(proposal_id=OTHER_ID), create_assignment()], "pending"),
        ([*create_approvals(), create_assignment("south")], "queued"),
        ([*create_approvals(), create_assignment(slot=2)], "queued"),
        ([*STARTED, *create_outcomes("north", ALPHA)], "training"),
        ([*STARTED, Cancellation(party=GAMMA, run_id=RUN_ID)], "training"),
        ([*STARTED, Cancellation(party=BETA, run_id=RUN_ID)], "cancelled"),
        (
            [*STARTED, Rejection(party=BETA, run_id=RUN_ID, proposal_id=RUN_ID, reason="")],
            "rejected",
        ),
        ([*STARTED, *create_outcomes(BETA, state="failed")], "failed"),
        ([*STARTED, *create_outcomes(ALPHA, BETA), create_assignment(sequence=9)], "finished"),
        ([*STARTED, *create_outcomes("north", "south")], "finished"),
    ],
)
def test_state_follows_from_the_parties_statements(files, statements, expected_state):
    assert create_index(files, statements).find_run(RUN_ID).state == expected_state


def test_servers_cannot_finish_a_verification(files):
    statements = [*STARTED, *create_outcomes("north", "south", ALPHA)]
    index = create_index(files, statements, verified_run_id=OTHER_ID)
    assert index.find_run(RUN_ID).state == "training"


@pytest.mark.parametrize("approval_count", [3, 4])
def test_amendment_needs_every_approval(files, approval_count):
    amendment = Amendment(party=ALPHA, run_id=RUN_ID, release_step=5, rewind=Rewind("c" * 64, 1, 5))
    approvals = create_approvals(PARTIES[:approval_count], proposal_id="0" * 40)
    statements = [amendment, *approvals, *STARTED, *create_outcomes("south", state="failed")]
    run = create_index(files, statements).find_run(RUN_ID)
    amended = "queued", RunTable(RUN_ID, 1, "c" * 64, 5, 5)
    assert (run.state, run.table) == (
        amended if approval_count == 4 else ("failed", RunTable(RUN_ID))
    )


def test_slot_that_was_assigned_twice_has_one_holder(files):
    other = [*create_approvals(run_id=OTHER_ID), create_assignment(run_id=OTHER_ID, sequence=2)]
    runs = create_index(files, [*STARTED, *other]).list_runs()
    assert {slot: run.id for slot, run in get_slot_holders(runs).items()} == {0: RUN_ID}
    (assignment,) = plan_assignments(runs, "north", 2)
    assert (assignment.run_id, assignment.slot, assignment.sequence) == (OTHER_ID, 1, 3)


def test_invalid_statements_are_refused(files):
    alpha, beta = files.load_settings(ALPHA), files.load_settings(BETA)
    submission = create_submission(alpha, dataset="january")
    signed = sign_statement(alpha.credential, submission)
    assert verify_statement(signed, beta.certificates) == submission
    content = bytes(signed.statement)
    changed = msgspec.Raw(content.replace(b"january", b"march"))
    for statement, message in [
        (msgspec.structs.replace(signed, statement=changed), "no valid signature"),
        (sign_statement(beta.credential, submission), "no valid signature"),
        (sign_statement(alpha.credential, create_submission(alpha, dataset="../x")), "malformed"),
        (sign_statement(alpha.credential, create_submission(alpha, job="#" * 2**18)), "limit"),
        (sign_statement(alpha.credential, msgspec.Raw(content.replace(b",", b",\n"))), "line"),
    ]:
        with pytest.raises(InvalidStatementError, match=message):
            verify_statement(statement, beta.certificates)
    with pytest.raises(ConfigError, match="never a path"):
        create_submissions(alpha, "/srv/rows.parquet", [("", {})])


def test_rate_limit_refuses_a_whole_sweep_but_no_relayed_submission(files):
    alpha, store = files.load_settings(ALPHA), StatementStore(files.directory, "north")
    submissions = [create_submission(alpha) for _ in range(MAX_PROPOSALS_PER_HOUR + 1)]
    items = [(sign_statement(alpha.credential, each), each) for each in submissions]
    store.add_statements(items[2:], ALPHA)
    with pytest.raises(InvalidStatementError, match="per hour"):
        store.add_statements(items[:2], ALPHA)
    assert len(store.log.keys) == MAX_PROPOSALS_PER_HOUR - 1
    store.add_statements(items, "south")
    assert len(store.index.list_runs()) == len(items)


def test_audit_log_skips_damaged_lines_and_only_grows(files):
    alpha, path = files.load_settings(ALPHA), files.directory / "audit.jsonl"
    submissions = [create_submission(alpha, job=job) for job in ("first", "second", "third")]
    StatementStore(files.directory, ALPHA).publish_statements(alpha, submissions)
    path.write_bytes(damaged := path.read_bytes().replace(b"first", b"First")[:-30])
    store = StatementStore(files.directory, ALPHA)
    assert [store.read_job(run.id) for run in store.index.list_runs()] == ["second"]
    store.publish_statements(alpha, submissions)
    store = StatementStore(files.directory, ALPHA)
    assert [store.read_job(run.id) for run in store.index.list_runs()] == [
        "second",
        "first",
        "third",
    ]
    assert path.read_bytes().startswith(damaged)


def test_statements_stay_verifiable_after_a_rotation(files):
    alpha, store = files.load_settings(ALPHA), StatementStore(files.directory, ALPHA)
    store.publish_statements(alpha, approvals := create_approvals([ALPHA]))
    rotate_certificate(files.get_identity_directory(ALPHA))
    files.write_consortium([ALPHA, BETA])
    store.renew_signatures(alpha := files.load_settings(ALPHA))
    old, new = map(store.log.read_statement, store.log.keys)
    assert verify_statement(old, {ALPHA: alpha.own_certificates}) == approvals[0]
    assert verify_statement(new, files.load_settings(BETA).certificates) == approvals[0]
    assert store.index.own_approvals == approvals


def test_automatic_approval_counts_private_runs_and_checks_the_parties(files):
    files.write_policy(ALPHA, max_private_runs=2)
    alpha, store = files.load_settings(ALPHA), StatementStore(files.directory, ALPHA)
    approver = Approver(alpha, store)

    def decide(seed, submitter=alpha, **fields):
        fields = {"dataset": "january"} | fields
        submission = msgspec.structs.replace(create_submission(submitter), **fields)
        store.publish_statements(submitter, [submission])
        run = store.index.list_runs()[-1]
        approver._assessments[run.id] = Assessment(private_seed=seed), 0.0
        return approver._decide_by_policy(run)

    store.synchronized_servers.add("north")
    assert "has not reached the agent of south" in decide(1)
    store.synchronized_servers.add("south")
    assert "omits the bank" in decide(1, silos=(ALPHA,))
    assert "not in the policy's submitters" in decide(1, files.load_settings(BETA))
    assert decide(1) == ""
    first_id = store.index.list_runs()[-1].id
    assert "repeats the seed" in decide(1)
    assert "has the dataset" in decide(2)
    assert decide(2, dataset="february") == ""
    assert "max_private_runs" in decide(3, dataset="march")
    assert decide(None) == ""
    assert [each.private_seed for each in store.index.own_approvals] == [1, 2, None]
    assert approver.find_disclosure_conflict(store.index.find_run(first_id)) == ""
    withheld = Approval(
        party=ALPHA, run_id=RUN_ID, proposal_id=RUN_ID, is_automatic=True, private_seed=1
    )
    store.publish_statements(alpha, [withheld])
    assert RUN_ID in approver.find_disclosure_conflict(store.index.find_run(first_id))


@pytest.mark.parametrize(
    ("node_names", "state", "is_published"),
    [
        (["standby"], "finished", True),
        (["standby", "worker-0"], "finished", True),
        (["worker-0"], "finished", False),
        (["standby"], "failed", False),
    ],
)
def test_standby_machine_reports_the_end_of_a_run(files, node_names, state, is_published):
    files.write_consortium([ALPHA, BETA], has_standby=True)
    north = files.load_settings("north", node_names=node_names)
    store = StatementStore(files.directory, "north")
    store.publish_statements(north, [create_submission(north)])
    (run,) = store.index.list_runs()
    executor = Executor(north, store, Approver(north, store))
    (result_path := executor._get_files(run.id).result_path).parent.mkdir(parents=True)
    write_json_file(result_path, RunnerResult(0, state))
    executor._report_result(run)
    assert ("north" in store.index.find_run(run.id).outcomes) == is_published


def test_reload_closes_a_connection_whose_handshake_is_open(files, monkeypatch):
    north, alpha = files.load_settings("north"), files.load_settings(ALPHA)
    replicator = Replicator(north, StatementStore(files.directory, "north"), lambda: None)

    async def connect_during_reload(listener):
        async def get_listener(_):
            return listener

        monkeypatch.setattr("duotrain.agent.replication.bind_socket", get_listener)
        address, task = listener.getsockname(), asyncio.create_task(replicator._accept_clients())
        reader, writer = await asyncio.open_connection(*address)
        # Connections are accepted in order, so this handshake shows that the first one was.
        context = alpha.pinned_certificates.client_context
        later_socket = await open_tls_socket(socket.create_connection(address), context)
        task.cancel()
        await asyncio.wait([task])
        assert await asyncio.wait_for(reader.read(), TIMEOUT_SECONDS) == b""
        writer.close()
        later_socket.close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(connect_during_reload(listener))


MODEL_COLUMNS = "amount", "f0", "f1", "f2", "is_fraud"
MODEL_COLUMNS_ONLY = {"datasets": {"january": Dataset("x", columns=MODEL_COLUMNS)}}
TORCH_LAYER = {"type": "torch", "factory": "this:create", "out_features": 4}


@pytest.mark.parametrize(
    ("job", "policy_keys", "expected_text"),
    [
        ({}, {"allow_gradient_sharing": False}, "set allow_gradient_sharing = true"),
        ({"mode": "plaintext"}, {}, "set allow_plaintext = true"),
        ({}, {"datasets": {}}, "'january' is unknown"),
        ({}, {"max_steps": 19}, "max_steps is 19"),
        ({}, {"max_batch_size": 31}, "max_batch_size is 31"),
        ({}, {"datasets": {"january": Dataset("x", columns=("amount",))}}, "column 'f0'"),
        ({"data": {"split_key": "card"}}, MODEL_COLUMNS_ONLY, "column 'card'"),
        ({"validation": {"incumbent_score": "score"}}, MODEL_COLUMNS_ONLY, "column 'score'"),
        ({"model": {"warm_start": "../model.safetensors"}}, {}, "is a path"),
        ({"model": {"silo": [TORCH_LAYER]}}, {}, "imports this:create"),
        ({"training": {"steps": -1}}, {}, "training.steps"),
    ],
)
def test_policy_refuses_job(tmp_path, job, policy_keys, expected_text):
    write_job(path := tmp_path / "job.toml", job)
    keys = {"allow_gradient_sharing": True, "datasets": {"january": Dataset("x")}} | policy_keys
    arguments = path.read_text(), "january", (ALPHA,), True, False, Policy(**keys), str(tmp_path)
    assert expected_text in assess_job(AssessmentRequest(*arguments)).refusal
    assert "this" not in sys.modules


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [('approval = "automatic"', "submitters is empty"), ("submiters = []", "mean submitters")],
)
def test_invalid_policy_file_is_refused(tmp_path, text, expected_text):
    (path := tmp_path / "policy.toml").write_text(text)
    with pytest.raises(ConfigError, match=expected_text):
        load_policy(path)


def test_ports_of_two_slots_must_differ(files):
    files.addresses[4] = Address("127.0.0.1", 8400)
    files.write_consortium([ALPHA])
    with pytest.raises(ConfigError, match=r"run 2 would use 127\.0\.0\.1:8400"):
        files.load_settings("north")


def test_sweep_has_every_combination_and_a_seed_per_private_run(tmp_path):
    write_job(path := tmp_path / "job.toml", {"model": {"silo": []}})
    sweep = parse_set_options(["training.schedule.type=linear,cosine", "name='a,b'"])
    sweep["model.server[0].out_features"] = np.array([2, 3])
    jobs = [tomllib.loads(text) for text, _ in expand_sweep(path, sweep, is_trial=False)]
    assert [
        (
            job["training"]["schedule"]["type"],
            job["name"],
            job["model"]["server"][0]["out_features"],
        )
        for job in jobs
    ] == list(itertools.product(["linear", "cosine"], ["a,b"], [2, 3]))
    assert len({job["seed"] for job in jobs}) == 4
    write_job(path)
    assert {tomllib.loads(text)["seed"] for text, _ in expand_sweep(path, sweep, False)} == {7}
    for invalid_sweep, message in [
        ({"training.optimiser.lr": [1]}, "did you mean optimizer"),
        ({"model.server.9.bias": [True]}, "has no key"),
        ({"seed": range(65)}, "1 to 64"),
        ({"seed": 7}, "no list"),
    ]:
        with pytest.raises(ConfigError, match=message):
            expand_sweep(path, invalid_sweep, is_trial=False)
