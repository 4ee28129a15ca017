"""A run's nodes get the consents, model and layout that were approved."""

import os
import tomllib

import pytest
from msgspec.structs import replace

from duotrain import api
from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment, AssessmentRequest, assess_job
from duotrain.agent.executor import Executor
from duotrain.agent.launch_plan import (
    ChangedModelError,
    create_launch,
    write_run_consortium,
    write_run_inputs,
)
from duotrain.agent.local import create_local_agents
from duotrain.agent.run_files import acquire_lock, get_run_files, write_json_file
from duotrain.agent.slots import get_layout
from duotrain.agent.statements import Assignment, Layout, Outcome
from duotrain.config.consortium import load_consortium
from duotrain.errors import ConfigError
from duotrain.launcher.run_directory import RunDirectory
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA, GAMMA
from support.agent_statements import PARTIES, publish_approvals, publish_statement, submit_run
from support.cluster_harness import create_table, write_job, write_silos

CONSENT = "--allow-gradient-sharing"


def approve_run(files, store, slot=0, names=PARTIES, consents=(), **fields):
    run_id = submit_run(files, store, dataset="january", **fields)
    publish_approvals(files, store, run_id, run_id, names, consents=consents, slot_count=4)
    assignment = Assignment(party="north", run_id=run_id, revision=0, slot=slot, sequence=slot + 1)
    publish_statement(files, store, assignment)
    get_run_files(files.directory, run_id).path.mkdir(parents=True)
    return store.index.find_run(run_id)


def plan_launch(settings, run, job_run=None):
    consortium = write_run_consortium(settings, run, job_run or run, 0)
    return create_launch(settings, run, job_run or run, 0, consortium)


def create_executor(files, store, assessment):
    settings, started_ids = files.load_settings(ALPHA), []
    approver = Approver(settings, store)
    approver._assessments = {run.id: (assessment, 0.0) for run in store.index.list_runs()}
    executor = Executor(settings, store, approver)
    executor._start_runner = lambda run, *_: started_ids.append(run.id)
    return executor, started_ids


@pytest.mark.parametrize("is_approved", [False, True])
@pytest.mark.parametrize("is_in_policy", [False, True])
def test_silo_gets_a_consent_that_is_both_signed_and_current(
    files, store, is_approved, is_in_policy
):
    run = approve_run(files, store, consents=(CONSENT,) * is_approved)
    files.write_policy(ALPHA, allow_gradient_sharing=is_in_policy)
    (node,) = plan_launch(files.load_settings(ALPHA), run).nodes
    assert (CONSENT in node.arguments) == (is_approved and is_in_policy)


def test_run_without_a_departed_bank_still_gets_new_certificates(files, store):
    files.write_consortium([ALPHA, BETA, GAMMA])
    run = approve_run(files, store, names=(*PARTIES, GAMMA))
    run_files = get_run_files(files.directory, run.id)
    launch = plan_launch(files.load_settings(ALPHA), run)
    write_json_file(run_files.launch_path, launch)
    rotate_certificate(files.get_identity_directory(BETA))
    files.write_consortium([ALPHA, BETA])
    create_executor(files, store, Assessment())[0]._check_runner(run, launch, 0)
    certificates = {
        each.name: each.certificates for each in load_consortium(run_files.consortium_path).silos
    }
    assert list(certificates) == [ALPHA, BETA, GAMMA]
    assert certificates[BETA] == files.load_settings(ALPHA).certificates[BETA]


def test_run_keeps_its_layout_until_an_amendment(files, store):
    run = approve_run(files, store)
    plan_launch(north := files.load_settings("north"), run)
    write_run_inputs(north, run, "", Assessment())
    files.write_consortium([ALPHA, BETA], has_standby=True)
    for expected_names in ["coordinator", "worker-0"], ["coordinator", "standby", "worker-0"]:
        launch = plan_launch(files.load_settings("north"), run)
        assert [node.name for node in launch.nodes] == expected_names
        run.revision += 1


def test_machine_without_the_runs_file_uses_the_assigned_layout(files, store):
    run = approve_run(files, store)
    run.assignment = replace(run.assignment, layout=Layout(1, (True, False)))
    with pytest.raises(ConfigError, match="install the orchestrator's file"):
        plan_launch(files.load_settings(ALPHA), run)
    files.write_consortium([ALPHA, BETA], has_standby=True)
    for layout in Layout(1, (True, False)), Layout(1, (False, False)):
        run.assignment = replace(run.assignment, layout=layout)
        assert get_layout(write_run_consortium(files.load_settings(ALPHA), run, run, 0)) == layout


def test_run_resumes_after_one_of_its_banks_has_left_the_file(files, store):
    files.write_consortium([ALPHA, BETA, GAMMA])
    run = approve_run(files, store, names=(*PARTIES, GAMMA))
    plan_launch(alpha := files.load_settings(ALPHA), run)
    write_run_inputs(alpha, run, "", Assessment())
    files.write_consortium([ALPHA, BETA])
    executor, started_ids = create_executor(files, store, Assessment())
    executor.reconcile_runners()
    assert started_ids == [run.id]


@pytest.mark.parametrize(("refusal", "conflict"), [("no consent", ""), ("", "same seed")])
def test_finished_bank_signs_no_further_outcome(files, store, refusal, conflict):
    run = approve_run(files, store)
    get_run_files(files.directory, run.id).job_path.touch()
    outcome = Outcome(party=ALPHA, run_id=run.id, revision=0, state="finished")
    publish_statement(files, store, outcome)
    statement_count = len(store.log.keys)
    executor, _ = create_executor(files, store, Assessment(refusal))
    executor._approver.find_disclosure_conflict = lambda _: conflict
    executor.reconcile_runners()
    assert executor.notes[run.id] == (refusal or conflict)
    assert len(store.log.keys) == statement_count


def test_lowered_concurrency_limit_holds_back_the_later_runs(files, store):
    runs = [approve_run(files, store, slot) for slot in range(3)]
    files.write_policy(ALPHA, max_concurrent_runs=2)
    executor, started_ids = create_executor(files, store, Assessment())
    executor.reconcile_runners()
    assert started_ids == [run.id for run in runs[:2]]
    assert "max_concurrent_runs = 2" in executor.notes[runs[2].id]


def test_verification_needs_no_job_file_or_cache_of_the_verified_run(files, store):
    run = approve_run(files, store)
    verification = approve_run(files, store, 1, verified_run_id=run.id)
    alpha, assessment = files.load_settings(ALPHA), Assessment(cache_name="rows")
    write_run_inputs(alpha, run, "", assessment)
    (files.directory / "cache" / "rows").rmdir()
    write_run_inputs(alpha, verification, "", assessment)
    assert (get_run_files(files.directory, run.id).path / "silo" / "cache").is_dir()
    (node,) = plan_launch(files.load_settings("south"), verification, run).nodes
    assert str(get_run_files(files.directory, verification.id).job_path) in node.arguments


def train_model(files, name, job):
    write_job(path := files.directory / f"{name}.toml", job)
    result = api.train_reference(path, files.directory / "all", files.directory / name)
    return result["model_digest"], files.directory / name / "model.safetensors"


def assess_warm_start(files, digest, model_paths):
    write_job(path := files.directory / "job.toml", {"model": {"warm_start": digest}})
    policy = replace(files.load_settings(ALPHA).policy, models=tuple(map(str, model_paths)))
    arguments = path.read_text(), "january", (ALPHA, BETA), True, False, policy
    return assess_job(AssessmentRequest(*arguments, str(files.directory)))


def test_model_that_is_replaced_after_the_assessment_is_not_used(files, store):
    digest, path = train_model(files, "named", {"seed": 1})
    assessment, run = assess_warm_start(files, digest, [path]), approve_run(files, store)
    train_model(files, "newer", {"seed": 2})[1].replace(path)
    with pytest.raises(ChangedModelError):
        write_run_inputs(files.load_settings(ALPHA), run, "", assessment)
    assert not (get_run_files(files.directory, run.id).path / digest).exists()
    assert "no run has the model" in assess_warm_start(files, digest, [path]).blocker


def test_warm_start_prefers_the_trained_file_to_an_evaluations_output(files):
    digest, path = train_model(files, "trained", {})
    write_silos(files.directory / "all", create_table(600, seed=2), (300, 200, 100))
    job = {"model": {"warm_start": str(path)}, "training": {"steps": 0}}
    _, output_path = train_model(files, "evaluated", job | {"data": {"validation_fraction": 1}})
    assert assess_warm_start(files, digest, [output_path, path]).warm_start.path == str(path)


def test_local_agents_use_a_new_data_directory_and_keep_other_keys(files, tmp_path):
    run = RunDirectory(tmp_path / "consortium")
    create_local_agents(run, tmp_path / "all", files.addresses)
    policy_path = run.path / "agents" / ALPHA / "policy.toml"
    policy_path.write_text("max_steps = 7\n" + policy_path.read_text())
    write_silos(tmp_path / "february", create_table(600, seed=2), (300, 200, 100))
    create_local_agents(run, tmp_path / "february", files.addresses)
    policy = tomllib.loads(policy_path.read_text())
    assert policy["datasets"]["local"]["data"] == str(tmp_path / "february" / f"{ALPHA}.parquet")
    assert policy["max_steps"] == 7


def test_local_agents_stop_the_runners_that_have_the_earlier_ports(files, tmp_path):
    run = RunDirectory(tmp_path / "consortium")
    live, ended = (get_run_files(run.path / "agents" / ALPHA, name) for name in ("live", "ended"))
    for each in live, ended:
        each.path.mkdir(parents=True)
        each.launch_path.touch()
    with os.fdopen(acquire_lock(live.lock_path)):
        create_local_agents(run, tmp_path / "all", files.addresses)
    assert (live.launch_path.exists(), ended.launch_path.exists()) == (False, True)


def test_banks_failure_does_not_hide_the_cause_of_a_halt(files, store, monkeypatch):
    run, north = approve_run(files, store), files.load_settings("north")
    run_files = get_run_files(files.directory, run.id)
    write_json_file(run_files.launch_path, launch := plan_launch(north, run))
    for name, reason in (ALPHA, "the silo failed"), ("south", "The servers lack record 29"):
        outcome = Outcome(party=name, run_id=run.id, revision=0, state="failed", reason=reason)
        publish_statement(files, store, outcome)
    run = store.index.find_run(run.id)
    assert "The servers lack" in run.reason
    for timeout_seconds, is_running in (3600, True), (-1, False):
        monkeypatch.setattr("duotrain.agent.executor.FAILURE_TIMEOUT_SECONDS", timeout_seconds)
        Executor(north, store, Approver(north, store))._check_runner(run, launch, 0)
        assert run_files.launch_path.exists() == is_running
