"""Agents as processes: sweeps, approvals, faults and the second month."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from duotrain import api
from duotrain.agent.settings import Member
from duotrain.agent.statements import Approval, Assignment, sign_statement
from duotrain.agent.store import StatementStore
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import rotate_certificate
from duotrain.storage.state_directory import LOCK_FILE_NAME
from support.agent_harness import ALPHA, BETA, ENDLESS_JOB, GAMMA, SERVERS, create_agent_consortium
from support.cluster_harness import create_table, run_cli, wait_until, write_job, write_silos
from support.evidence_harness import audit_through_files

pytestmark = pytest.mark.cluster

PRIVATE_JOB = {"model": {"silo": []}, "data": {"validation_fraction": 0.2}}


@pytest.fixture
def agents(tmp_path):
    with create_agent_consortium(tmp_path) as consortium:
        yield consortium


def read_audit_log(agents, machine, run_id):
    lines = (agents.get_state_directory(machine) / "audit.jsonl").read_text().splitlines()
    statements = (json.loads(line)["statement"] for line in lines)
    return [each for each in statements if each.get("run_id") == run_id]


def start_with_standby_machine(agents):
    agents.write_consortium([ALPHA, BETA], has_standby=True)
    agents.start_agent("north", "--node", "coordinator")
    agents.start_agent("north.second", "--node", "standby", "--node", "worker-0")
    agents.start_agents()


def test_sweep_trains_concurrently_and_is_verified(agents, tmp_path):
    agents.write_policy("south", max_concurrent_runs=2)
    start_with_standby_machine(agents)
    (refused_id,) = agents.submit_job(dataset="february")
    write_job(tmp_path / "job.toml", {"data": {"validation_fraction": 0.2}})
    identity = "--identity", agents.get_identity_directory(ALPHA)
    options = "--dataset", "january", "--set", "training.optimizer.lr=0.01,0.03,0.1"
    run_ids = run_cli("submit", "job.toml", *identity, *options, cwd=tmp_path).stdout.split()
    runs = [agents.wait_for_run(BETA, run_id, "finished") for run_id in run_ids]
    for run in runs:
        job_path = agents.get_run_files(BETA, run.id).job_path
        assert run.model_digest == agents.compute_reference_digest(job_path)
    assert len({run.model_digest for run in runs}) == 3
    statements = [each for run_id in run_ids for each in read_audit_log(agents, BETA, run_id)]
    assert {each["slot"] for each in statements if each["type"] == "assignment"} <= {0, 1}
    assert len(list(agents.get_state_directory(BETA).glob("cache/*/training/*.scan"))) == 1
    assert "'february' is unknown" in agents.wait_for_run("south", refused_id, "rejected").reason

    verification_id = run_cli("submit", "--verify", run_ids[0], *identity, cwd=tmp_path).stdout
    agents.wait_for_run(BETA, verification_id.strip(), "finished")
    result = json.loads(Path(runs[0].state_dir, "verification", "verification.json").read_text())
    assert result["result"]["state"] == "passed"
    directories = {
        name: [
            path.parent
            for path in agents.get_run_files(name, run_ids[0]).path.glob(f"*/{LOCK_FILE_NAME}")
        ]
        for name in (*SERVERS, ALPHA, BETA)
    }
    options = "--model", Path(runs[0].state_dir, "model.safetensors")
    assert audit_through_files(directories, agents.consortium_path, *options)["is_verified"]

    lines = run_cli("runs", "--state-dir", agents.get_state_directory(BETA), "--json").stdout
    assert [json.loads(line)["id"] for line in lines.splitlines()][1:4] == run_ids
    run_cli("report", agents.get_state_directory(BETA), cwd=tmp_path)
    page = (tmp_path / "report.html").read_text()
    assert all(f"{run.validation['loss']:.4f}" in page for run in runs)
    for process in agents.processes.values():
        assert psutil.Process(process.pid).memory_info().rss < 100e6


def test_lying_orchestrator_starts_nothing_and_amendments_need_everyone(agents):
    agents.write_policy(BETA, approval="manual")
    agents.start_agents()
    (run_id,) = agents.submit_job()
    agents.wait_for_run("north", run_id, "pending", lambda run: run.waiting_for == [BETA])
    agents.stop_agent("north")
    north = Member(agents.get_identity_directory("north"), agents.consortium_path)
    forged = Approval(party=BETA, run_id=run_id, proposal_id=run_id, slot_count=4)
    assignment = Assignment(party="north", run_id=run_id, revision=0, slot=0, sequence=1)
    store = StatementStore(agents.get_state_directory("north"), "north")
    store.add_statements([(sign_statement(north.credential, s), s) for s in (forged, assignment)])
    store.log.close()
    agents.start_agent("north")
    for name in "south", ALPHA, BETA:
        wait_until(
            lambda name=name: any("slot" in each for each in read_audit_log(agents, name, run_id)),
            "assignment",
        )
        assert agents.wait_for_run(name, run_id, "pending").waiting_for == [BETA]

    agents.amend_run(run_id, release_step=5)
    assert not any(agents.get_run_files(n, run_id).path.exists() for n in ("south", ALPHA, BETA))
    for name in "south", ALPHA, BETA:  # Otherwise a party could start with the earlier table.
        agents.wait_for_run(name, run_id, "pending", lambda run: not run.amendments)
    assert run_cli("approve", run_id[:8], "--state-dir", agents.get_state_directory(BETA)).stdout
    job_path = agents.directory / "job.toml"
    run = agents.wait_for_run(ALPHA, run_id, "finished")
    assert run.model_digest == agents.compute_reference_digest(job_path, steps=5)
    with pytest.raises(ConfigError, match="cannot be cancelled"):
        api.cancel_runs(run_id, agents.get_state_directory(ALPHA))
    agents.amend_run(run_id, release_step=20)
    run = agents.wait_for_run(ALPHA, run_id, "finished", lambda run: run.committed_step == 20)
    assert run.model_digest == agents.compute_reference_digest(job_path)


def test_run_outlives_its_agents_and_another_runs_failure(agents):
    start_with_standby_machine(agents)
    (run_id,) = agents.submit_job(ENDLESS_JOB)

    def wait_for_progress():
        step = agents.wait_for_run(ALPHA, run_id, "training").committed_step
        agents.wait_for_run(ALPHA, run_id, "training", lambda run: run.committed_step > step + 20)

    wait_for_progress()
    processes_path = agents.get_run_files("south", run_id).path / "processes.json"
    process_ids = processes_path.read_text()
    for machine in list(agents.processes):
        agents.stop_agent(machine)
    wait_for_progress()
    agents.write_policy(BETA, max_memory_gb=0.001)
    start_with_standby_machine(agents)
    (failing_id,) = agents.submit_job()
    assert "raise max_memory_gb" in agents.wait_for_run(BETA, failing_id, "failed").reason
    assert "at this bank" in agents.wait_for_run(ALPHA, failing_id, "failed").reason
    wait_for_progress()
    assert processes_path.read_text() == process_ids

    assert agents.stop_agent("south", signal.SIGTERM) == 0
    assert not agents.get_run_files("south", run_id).has_runner()
    agents.replace_disk("south")
    agents.start_agent("south")
    wait_for_progress()
    agents.stop_agent("north", signal.SIGTERM)  # The standby takes over.
    wait_for_progress()
    api.cancel_runs(run_id, agents.get_state_directory(BETA), "wrong labels")
    assert "wrong labels" in agents.wait_for_run("north.second", run_id, "cancelled").reason
    for name in agents.processes:
        files = agents.get_run_files(name, run_id)
        wait_until(lambda files=files: not files.has_runner(), "end of the runner")


def test_restored_agents_remember_private_seeds_and_train_nothing_twice(agents, tmp_path):
    agents.start_agents()
    (refused_id,) = agents.submit_job(dataset="february")
    agents.wait_for_run(BETA, refused_id, "rejected")
    for name in "north", BETA:
        (tmp_path / "backup" / name).mkdir(parents=True)
        shutil.copy(agents.get_state_directory(name) / "audit.jsonl", tmp_path / "backup" / name)
    (trial_id,) = agents.submit_job(PRIVATE_JOB, trial=True)
    for name in agents.processes:
        agents.wait_for_run(name, trial_id, "finished")
    trial = agents.wait_for_run(BETA, trial_id, "finished")
    assert (trial.model_digest, trial.committed_step) == (None, 20)
    assert not list(agents.directory.glob("state/**/*.safetensors"))
    write_job(tmp_path / "job.toml", PRIVATE_JOB)
    agents.compute_reference_digest(tmp_path / "job.toml")
    expected = json.loads((tmp_path / "reference" / "result.json").read_text())
    assert trial.validation == expected["validation"]

    (repeated_id,) = agents.submit_job(PRIVATE_JOB)
    for name in "north", ALPHA, BETA:
        agents.stop_agent(name)
        agents.replace_disk(name, None if name == ALPHA else tmp_path / "backup" / name)
    agents.processes["south"].send_signal(signal.SIGSTOP)
    agents.start_agents()
    agents.wait_for_run(BETA, refused_id, "rejected")
    agents.processes["south"].send_signal(signal.SIGCONT)
    for name in ALPHA, BETA:
        agents.wait_for_run(name, repeated_id, "pending", lambda run: trial_id in run.reason)
    for name in "north", ALPHA, BETA:
        agents.wait_for_run(name, trial_id, "finished")
        assert not (agents.get_state_directory(name) / "runs").exists()
    api.reject_runs(repeated_id, agents.get_state_directory(ALPHA), "same seed")
    assert "same seed" in agents.wait_for_run("north", repeated_id, "rejected").reason


def test_amendments_rewind_a_run_and_fetch_a_lost_model(agents):
    agents.start_agents()
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    agents.wait_for_run(ALPHA, run_id, "training", lambda run: run.committed_step > 10)
    for name in SERVERS:
        agents.stop_agent(name, signal.SIGTERM)
        agents.replace_disk(name)
    agents.start_agents()
    rewind_options = f"--to {'0' * 64} --count 1"
    agents.wait_for_run("north", run_id, "failed", lambda run: rewind_options in run.reason)
    agents.wait_for_run("south", run_id, "failed")
    with pytest.raises(ConfigError, match="a rewind needs its record hash and its count"):
        agents.amend_run(run_id, lost_release_step=0)
    agents.amend_run(run_id, rewind_hash="0" * 64, rewind_count=1, release_step=5)
    expected_digest = agents.compute_reference_digest(agents.directory / "job.toml", steps=5)
    for name in agents.processes:
        directory = agents.get_state_directory(name)
        wait_until(lambda path=directory: not api.list_runs(path)[0].amendments, "amendment")
        agents.wait_for_run(name, run_id, "finished")
    assert agents.wait_for_run(BETA, run_id, "finished").model_digest == expected_digest

    agents.stop_agent(BETA)
    agents.replace_disk(BETA)
    agents.start_agents()
    agents.wait_for_run(BETA, run_id, "finished", lambda run: "lacks the result" in run.reason)
    agents.amend_run(run_id)
    agents.wait_for_run(BETA, run_id, "finished", lambda run: run.model_digest == expected_digest)


def test_second_month(agents, tmp_path):
    """Follows "The next month" in docs/agents.md, without a restart of any agent."""
    agents.start_agents()
    (first_id,) = agents.submit_job()
    first = agents.wait_for_run(ALPHA, first_id, "finished")
    for name in SERVERS:
        agents.wait_for_run(name, first_id, "finished")
    agents.stop_agent(BETA, signal.SIGTERM)
    write_silos(tmp_path / "all", create_table(600, seed=2), (250, 50, 300))
    api.export_model(first.state_dir, tmp_path / "january.safetensors")
    agents.write_policy(GAMMA, "february", models=["january.safetensors"])
    agents.write_policy(ALPHA, "february")
    rotate_certificate(agents.get_identity_directory(ALPHA))
    agents.write_consortium([ALPHA, GAMMA])
    for name in *SERVERS, ALPHA:
        log_path = tmp_path / f"{name}.log"
        wait_until(lambda path=log_path: "reloaded" in path.read_text(), "reload")
    agents.start_agent(GAMMA)
    (second_id,) = agents.submit_job({"model": {"warm_start": first.model_digest}}, "february")
    write_job(tmp_path / "central.toml", {"model": {"warm_start": "january.safetensors"}})
    expected_digest = agents.compute_reference_digest(tmp_path / "central.toml")
    for name in ALPHA, GAMMA:
        assert agents.wait_for_run(name, second_id, "finished").model_digest == expected_digest
    assert [run.id for run in api.list_runs(agents.get_state_directory(GAMMA))] == [second_id]


def test_policy_selects_among_continuation_files_of_one_digest(agents, tmp_path):
    agents.start_agents()
    training = {"steps": 4, "optimizer": {"type": "adam", "lr": 0.01}}
    run_ids = sorted(agents.submit_job({"training": training})[0] for _ in range(2))
    (digest,) = {
        agents.wait_for_run(name, run_id, "finished").model_digest
        for name in (ALPHA, BETA)
        for run_id in run_ids
    }
    shutil.rmtree(agents.get_run_files(BETA, run_ids[0]).path)
    job = {"model": {"warm_start": digest}, "training": training | {"step_offset": 4, "steps": 3}}
    (run_id,) = agents.submit_job(job)
    assert "the same file" in agents.wait_for_run(BETA, run_id, "failed").reason
    path = agents.get_run_files(ALPHA, run_ids[0]).path / "silo" / "continuation.safetensors"
    agents.write_policy(BETA, models=[str(path)])
    wait_until(lambda: "reloaded" in (tmp_path / f"{BETA}.log").read_text(), "reload")
    agents.amend_run(run_id)
    directory = agents.get_state_directory(BETA)
    wait_until(lambda: api.list_runs(directory)[-1].state != "failed", "reopened run")
    write_job(tmp_path / "central.toml", {"training": training | {"steps": 7}})
    expected_digest = agents.compute_reference_digest(tmp_path / "central.toml")
    assert agents.wait_for_run(BETA, run_id, "finished").model_digest == expected_digest


def test_silo_starts_without_its_agent_after_the_cache_is_deleted(agents):
    agents.start_agents()
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    agents.wait_for_step(BETA, run_id, 1)
    agents.stop_agent(BETA, signal.SIGTERM)
    files = agents.get_run_files(BETA, run_id)
    options = ["--job", files.job_path, "--consortium", files.consortium_path]
    options += ["--identity", agents.get_identity_directory(BETA), "--allow-gradient-sharing"]
    options += ["--data", agents.directory / "all" / f"{BETA}.parquet"]
    options += ["--state-dir", files.path / "silo"]
    shutil.rmtree(cache_directory := agents.get_state_directory(BETA) / "cache")
    assert run_cli("check", "--offline", *options).returncode == 0
    shutil.rmtree(cache_directory)
    step = agents.wait_for_run(ALPHA, run_id, "training").committed_step
    with subprocess.Popen([sys.executable, "-m", "duotrain", "silo", *options]) as process:
        try:
            agents.wait_for_step(ALPHA, run_id, step + 20)
        finally:
            process.terminate()


def test_continued_run_and_evaluations_without_gradient_sharing(agents, tmp_path):
    agents.start_agents()
    (first_id,) = agents.submit_job({"training": {"steps": 4}})
    model = {"warm_start": agents.wait_for_run(ALPHA, first_id, "finished").model_digest}
    (second_id,) = agents.submit_job({"model": model, "training": {"step_offset": 4, "steps": 3}})
    write_job(tmp_path / "central.toml", {"training": {"steps": 7}})
    digest = agents.wait_for_run(ALPHA, second_id, "finished").model_digest
    assert digest == agents.compute_reference_digest(tmp_path / "central.toml")
    write_silos(tmp_path / "all", create_table(600, seed=2), (250, 50, 300))
    for name in ALPHA, BETA:
        agents.wait_for_run(name, second_id, "finished")
        agents.stop_agent(name, signal.SIGTERM)
        consents = {"allow_gradient_sharing": False, "allow_intermediate_validation": True}
        agents.write_policy(name, "february", **consents)
        agents.start_agent(name)
    changes = {"data": {"validation_fraction": 1}, "training": {"steps": 0}}
    (third_id,) = agents.submit_job(changes | {"model": {"warm_start": digest}}, "february")
    assert agents.wait_for_run(ALPHA, third_id, "finished").model_digest == digest
    changes = {"seed": 99, "data": {"validation_fraction": 0.9}, "training": {"steps": 0}}
    (fourth_id,) = agents.submit_job(changes | {"model": {"warm_start": digest}}, "february")

    def needs_operator():
        runs = api.list_runs(agents.get_state_directory(BETA))
        return any(x.id == fourth_id and f"evaluation {third_id}" in x.reason for x in runs)

    wait_until(needs_operator, "reason of the second evaluation")
