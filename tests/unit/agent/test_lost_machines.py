"""Runs whose party has lost one machine, or whose bank has left."""

import asyncio

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment
from duotrain.agent.executor import Executor
from duotrain.agent.run_files import (
    Launch,
    NodeCommand,
    NodeFailures,
    RunnerResult,
    get_run_files,
    write_json_file,
)
from duotrain.agent.runs import RunIndex
from duotrain.agent.statements import Amendment, Approval, Assignment, Layout, Outcome, Submission
from duotrain.coordinator.standby.terms import TERM_FILE_NAME, StoredTerm
from duotrain.storage.state_file import StateFile
from support.agent_harness import ALPHA, BETA, GAMMA
from support.agent_statements import (
    PARTIES,
    approve_runs,
    publish_approvals,
    publish_statement,
    submit_run,
)
from support.cluster_harness import write_job


def assign_run(files, store, run_id, revision=0, layout=None):
    fields = {"revision": revision, "slot": 0, "sequence": revision + 1, "layout": layout}
    publish_statement(files, store, Assignment(party="north", run_id=run_id, **fields))


def start_run(files, store, layout=None):
    run_id = submit_run(files, store, dataset="january")
    publish_approvals(files, store, run_id, run_id)
    assign_run(files, store, run_id, layout=layout)
    return run_id


def start_fetch(files, store):
    run_id = start_run(files, store)
    for name in PARTIES:
        outcome = Outcome(party=name, run_id=run_id, revision=0, state="finished")
        publish_statement(files, store, outcome)
    fetch_id = publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id))
    publish_approvals(files, store, run_id, fetch_id)
    assign_run(files, store, run_id, revision=1)
    return run_id


def reconcile_machine(files, store, run_id, name, state=None, refusal="", **options):
    """Run one pass of a machine's agent, whose runner has ended in `state`. Return the run."""
    run_files = get_run_files(files.directory, run_id)
    run_files.path.mkdir(parents=True, exist_ok=True)
    run_files.result_path.unlink(missing_ok=True)
    if state:
        revision = store.index.find_run(run_id).revision
        reason = f"error at {options}" * (state == "failed")
        write_json_file(run_files.result_path, RunnerResult(revision, state, 10, reason))
    approver = Approver(settings := files.load_settings(name, **options), store)
    approver._assessments[run_id] = Assessment(refusal), 0.0
    executor = Executor(settings, store, approver)
    executor._start_runner = lambda *_: None
    executor.reconcile_runners()
    return store.index.find_run(run_id)


@pytest.mark.parametrize("replica_indexes", [(0, 1), (1, 0)])
def test_failure_of_replica_zero_leaves_the_run_to_the_other_replica(files, store, replica_indexes):
    run_id = start_run(files, store)
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    for index, expected_state in zip(replica_indexes, ["training", "failed"], strict=True):
        run = reconcile_machine(files, store, run_id, ALPHA, "failed", replica=index)
        assert (run.state, "the silo failed" in run.reason) == (expected_state, True)
        statement_count = len(store.log.keys)
        reconcile_machine(files, store, run_id, ALPHA, "failed", replica=index)
        assert len(store.log.keys) == statement_count


def test_replica_that_its_policy_stops_is_no_spare(files, store):
    run_id = start_run(files, store)
    reconcile_machine(files, store, run_id, ALPHA, refusal="no dataset", replica=1)
    assert reconcile_machine(files, store, run_id, ALPHA, "failed").state == "failed"


def test_refusal_of_replica_zero_fails_the_run_despite_a_spare(files, store):
    run_id = start_run(files, store)
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    assert reconcile_machine(files, store, run_id, ALPHA, refusal="no consent").state == "failed"


def test_returning_replica_synchronizes_before_it_fails_the_run(files, store):
    run_id = start_run(files, store)
    store.synchronized_servers.clear()
    assert reconcile_machine(files, store, run_id, ALPHA, "failed").state == "training"
    store.synchronized_servers.add("south")
    assert reconcile_machine(files, store, run_id, ALPHA, "failed").state == "failed"


@pytest.mark.parametrize("names", [("coordinator", "standby"), ("worker-1", "worker-0")])
def test_server_fails_with_the_last_node_of_a_kind(files, store, names):
    has_standby = "standby" in names
    files.write_consortium([ALPHA, BETA], has_standby, worker_count=2 - has_standby)
    run_id = start_run(files, store, Layout(2 - has_standby, (has_standby, False)))
    for name, expected_state in zip(names, ["training", "failed"], strict=True):
        run = reconcile_machine(files, store, run_id, "north", "failed", node_names=[name])
        assert run.state == expected_state
    assert ("coordinator" if has_standby else "worker-0") in run.reason


@pytest.mark.parametrize(
    ("party_name", "first_options", "second_options"),
    [
        ("north", {"node_names": ["coordinator"]}, {"node_names": ["standby"]}),
        (ALPHA, {"replica": 0}, {"replica": 1}),
        (ALPHA, {"replica": 1}, {"replica": 0}),
    ],
)
def test_node_that_restarts_on_a_new_disk_is_a_spare_until_its_next_failure(
    files, store, party_name, first_options, second_options
):
    files.write_consortium([ALPHA, BETA], has_standby=True)
    run_id = start_run(files, store, Layout(1, (True, False)))
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    assert reconcile_machine(files, store, run_id, party_name, "failed", **first_options).reason
    assert not reconcile_machine(files, store, run_id, party_name, **first_options).reason
    for options, expected_state in (second_options, "training"), (first_options, "failed"):
        run = reconcile_machine(files, store, run_id, party_name, "failed", **options)
        assert run.state == expected_state


def test_node_with_a_stored_failure_stays_failed_when_its_runner_restarts(files, store):
    files.write_consortium([ALPHA, BETA], has_standby=True)
    run_id = start_run(files, store, Layout(1, (True, False)))
    (run_files := get_run_files(files.directory, run_id)).path.mkdir(parents=True)
    write_json_file(run_files.failures_path, NodeFailures(0, {"coordinator": "error"}))
    statement_count = len(store.log.keys)
    for _ in range(3):
        assert "error" in reconcile_machine(files, store, run_id, "north").reason
    assert len(store.log.keys) == statement_count + 1


@pytest.mark.parametrize(
    ("was_elected", "launch_time", "expected_state"),
    [(True, 0.0, "failed"), (False, 0.0, "training"), (True, 2.0**40, "training")],
)
def test_elected_coordinator_has_no_spare(files, store, was_elected, launch_time, expected_state):
    """A term file from before the launch may be a backup's."""
    files.write_consortium([ALPHA, BETA], has_standby=True)
    run_id = start_run(files, store, Layout(1, (True, False)))
    directory = (run_files := get_run_files(files.directory, run_id)).path / "standby"
    term = msgspec.msgpack.encode(StoredTerm(2, was_elected=was_elected))
    StateFile(directory / TERM_FILE_NAME, tuple[bytes, bytes]).replace_value((b"key", term))
    nodes = (NodeCommand("standby", str(directory), ()),)
    write_json_file(run_files.launch_path, Launch(0, 0, None, nodes, time=launch_time))
    run = reconcile_machine(files, store, run_id, "north", "failed", node_names=["standby"])
    assert run.state == expected_state


def test_halt_is_named_while_the_standby_is_down(files, store):
    files.write_consortium([ALPHA, BETA], has_standby=True)
    run_id = start_run(files, store, Layout(1, (True, False)))
    reconcile_machine(files, store, run_id, "north", "failed", node_names=["coordinator"])
    run = reconcile_machine(files, store, run_id, ALPHA, "failed")
    assert (run.state, "coordinator" in run.reason) == ("failed", True)


@pytest.mark.parametrize("first_state", ["finished", "failed"])
@pytest.mark.parametrize("second_state", ["finished", "failed"])
def test_fetch_waits_for_every_replica(files, store, first_state, second_state):
    run_id = start_fetch(files, store)
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    for name in BETA, "north", "south":
        reconcile_machine(files, store, run_id, name, "finished")
    assert reconcile_machine(files, store, run_id, ALPHA, first_state).is_fetching
    reconcile_machine(files, store, run_id, ALPHA, second_state, replica=1)
    run = reconcile_machine(files, store, run_id, ALPHA, first_state)
    assert (run.state, run.is_fetching) == ("finished", False)


@pytest.mark.parametrize("state", ["finished", "failed"])
@pytest.mark.parametrize("replica_indexes", [(0, 1), (1,)])
def test_fetch_waits_for_replica_zero_if_it_is_connected(files, store, replica_indexes, state):
    run_id = start_fetch(files, store)
    for index in replica_indexes * 2:
        reconcile_machine(files, store, run_id, ALPHA, replica=index)
    reconcile_machine(files, store, run_id, ALPHA, "finished", replica=1)
    for name in BETA, "north", "south":
        run = reconcile_machine(files, store, run_id, name, "finished")
    assert run.is_fetching == (0 in replica_indexes)
    assert not reconcile_machine(files, store, run_id, ALPHA, state).is_fetching


def test_servers_wait_for_a_replica_that_starts_after_its_banks_outcome(files, store):
    run_id = start_fetch(files, store)
    reconcile_machine(files, store, run_id, ALPHA, "finished")
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    reconcile_machine(files, store, run_id, ALPHA, "finished")
    assert "north" not in reconcile_machine(files, store, run_id, "north", "finished").outcomes
    reconcile_machine(files, store, run_id, ALPHA, "finished", replica=1)
    assert "north" in reconcile_machine(files, store, run_id, "north", "finished").outcomes


def test_servers_end_a_fetch_whose_replica_is_lost(files, store):
    run_id = start_fetch(files, store)
    reconcile_machine(files, store, run_id, ALPHA, replica=1)
    write_json_file(get_run_files(files.directory, run_id).launch_path, Launch(1, 0, None, ()))
    reconcile_machine(files, store, run_id, "north", "finished")
    assert not reconcile_machine(files, store, run_id, "south", "finished").is_fetching


def test_remaining_parties_amend_a_run_after_a_bank_has_left(files, store):
    files.write_consortium([ALPHA, BETA, GAMMA])
    run_id, gamma_settings = submit_run(files, store), files.load_settings(GAMMA)
    publish_approvals(files, store, run_id, run_id, (*PARTIES, GAMMA))
    files.write_consortium([ALPHA, BETA])
    amendment = Amendment(party=ALPHA, run_id=run_id, release_step=10)
    amendment_id = publish_statement(files, store, amendment)
    for name in PARTIES:
        assert store.index.find_run(run_id).table.release_step is None
        approver = Approver(files.load_settings(name), store)
        approver._assessments[run_id] = Assessment(), 0.0
        approve_runs(approver, amendment_id)
    run = store.index.find_run(run_id)
    assert run.table.release_step == 10
    assert "without this bank" in gamma_settings.describe_run_difference(run)


def test_party_that_approved_before_the_departure_can_approve_again(files, store):
    def approve_amendment(name):
        approver = Approver(files.load_settings(name), store)
        approver._assessments[run_id] = Assessment(), 0.0
        approve_runs(approver, amendment_id)
        return len(store.log.keys)

    files.write_consortium([ALPHA, BETA, GAMMA])
    run_id = submit_run(files, store)
    publish_approvals(files, store, run_id, run_id, (*PARTIES, GAMMA))
    amendment = Amendment(party=ALPHA, run_id=run_id, release_step=10)
    amendment_id = publish_statement(files, store, amendment)
    assert approve_amendment(BETA) == approve_amendment(BETA)
    files.write_consortium([ALPHA, BETA])
    for name in PARTIES:
        assert store.index.find_run(run_id).table.release_step is None
        assert approve_amendment(name) == approve_amendment(name)
    assert store.index.find_run(run_id).table.release_step == 10


@given(
    st.lists(
        st.tuples(
            st.sampled_from([*PARTIES, GAMMA]),
            st.sampled_from([(), (GAMMA,), (BETA, GAMMA), (*PARTIES, GAMMA)]),
        ),
        min_size=6,
        max_size=16,
    )
)
def test_bank_is_omitted_only_by_all_remaining_parties_and_for_good(declarations):
    run_id, amendment_id, silos = "a" * 40, "b" * 40, (ALPHA, BETA, GAMMA)
    index, departed_silos, is_approved = RunIndex(ALPHA), frozenset(), False
    submission = Submission(party=ALPHA, orchestrator="north", helper="south", silos=silos)
    index.add_statement(run_id, submission)
    index.add_statement(amendment_id, Amendment(party=ALPHA, run_id=run_id))
    for number, (name, names) in enumerate(declarations):
        for key in run_id, amendment_id:
            approval = Approval(party=name, run_id=run_id, proposal_id=key, departed_silos=names)
            index.add_statement(f"{key[0]}{number:039}", approval)
        run = index.find_run(run_id)
        (amendment,) = run.amendments
        assert not run.proposal.departed_silos
        assert amendment.departed_silos >= departed_silos
        assert amendment.is_approved >= is_approved
        departed_silos, is_approved = amendment.departed_silos, amendment.is_approved
        for silo in departed_silos:
            signers = {party for party, each in declarations[: number + 1] if silo in each}
            assert signers >= {"north", "south"}
            assert signers & set(silos)
            for other in set(silos) - signers:
                assert {"north", "south"} <= {
                    party for party, each in declarations if other in each
                }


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
