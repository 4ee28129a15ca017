"""Follows docs/agents.md for three months, in which the banks, a key and a disk change."""

import shutil
from pathlib import Path

import pytest

from duotrain import api
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA, GAMMA, SERVERS, create_agent_consortium
from support.cluster_harness import create_table, wait_until, write_job, write_silos

pytestmark = pytest.mark.cluster


def write_month(agents, month, seed, **keys):
    """Give each bank a new table and a policy that lists every month so far."""
    write_silos(agents.directory / month, create_table(600, seed=seed), (250, 150, 200))
    months = [path.name for path in agents.directory.glob("month-*")]
    for name in ALPHA, BETA, GAMMA:
        datasets = {each: {"data": f"{each}/{name}.parquet"} for each in months}
        agents.write_policy(name, datasets=datasets, **keys)


def reload_agents(agents, change_files):
    """Wait until every running agent has loaded the files of `change_files`."""
    change_files()
    for name in agents.processes:
        path = agents.directory / f"{name}.log"
        count = path.read_text().count("reloaded")
        (agents.directory / f"{name}.toml").touch()
        wait_until(lambda p=path, n=count: p.read_text().count("reloaded") > n, "reload")


def wait_for_model(agents, run_id, banks):
    """Return the run's digest, once the servers and `banks` all show it as finished."""
    for name in SERVERS:
        assert agents.wait_for_run(name, run_id, "finished").model_digest is None
    (digest,) = {agents.wait_for_run(name, run_id, "finished").model_digest for name in banks}
    return digest


def verify_run(agents, run_id, banks):
    identity = agents.get_identity_directory(ALPHA)
    verification_id = api.submit_verification(
        run_id, identity, consortium_path=agents.consortium_path
    )
    return wait_for_model(agents, verification_id, banks)


def train_reference(agents, month, job, banks):
    (directory := agents.directory / f"pooled-{month}").mkdir()
    for name in banks:
        shutil.copy(agents.directory / month / f"{name}.parquet", directory)
    write_job(path := agents.directory / "central.toml", job)
    return api.train_reference(path, directory, agents.directory / f"model-{month}")["model_digest"]


def continue_model(agents, digest, months, step_offset):
    """Evaluate the model on the second of `months`, continue it there, and compare the result."""
    evaluation = {"data": {"validation_fraction": 1}, "training": {"steps": 0}}
    (run_id,) = agents.submit_job(evaluation | {"model": {"warm_start": digest}}, months[1])
    for name in agents.banks:  # Each evaluation after the first waits for the operator.
        api.approve_runs(run_id, agents.get_state_directory(name))
    assert wait_for_model(agents, run_id, agents.banks) == digest
    job = {"seed": step_offset, "training": {"step_offset": step_offset, "steps": 4}}
    (run_id,) = agents.submit_job(job | {"model": {"warm_start": digest}}, months[1])
    job["model"] = {"warm_start": f"model-{months[0]}/continuation.safetensors"}
    expected_digest = train_reference(agents, months[1], job, agents.banks)
    assert wait_for_model(agents, run_id, agents.banks) == expected_digest
    return run_id, expected_digest


@pytest.mark.timeout(900)
def test_three_months(tmp_path):
    with create_agent_consortium(tmp_path) as agents:
        write_month(agents, "month-1", 1)
        agents.start_agents()
        (first_id,) = agents.submit_job(job := {"training": {"steps": 4}}, "month-1")
        first_digest = train_reference(agents, "month-1", job, [ALPHA, BETA])
        assert wait_for_model(agents, first_id, [ALPHA, BETA]) == first_digest

        state_directory = agents.wait_for_run(ALPHA, first_id, "finished").state_dir
        shutil.copy(Path(state_directory, "continuation.safetensors"), tmp_path / "first.bin")
        write_month(agents, "month-2", 2, models=["first.bin"])
        reload_agents(agents, lambda: agents.write_consortium([ALPHA, BETA, GAMMA]))
        agents.start_agents()
        assert verify_run(agents, first_id, [ALPHA, BETA]) == first_digest
        second_id, second_digest = continue_model(agents, first_digest, ("month-1", "month-2"), 4)
        assert verify_run(agents, second_id, agents.banks) == second_digest

        agents.stop_agent(BETA)
        write_month(agents, "month-3", 3, max_concurrent_runs=1)
        rotate_certificate(agents.get_identity_directory(GAMMA))
        reload_agents(agents, lambda: agents.write_consortium([ALPHA, GAMMA]))
        third_id, third_digest = continue_model(agents, second_digest, ("month-2", "month-3"), 8)
        agents.stop_agent("south")
        agents.replace_disk("south")
        agents.start_agents()
        for run in api.list_runs(agents.get_state_directory("north")):
            agents.wait_for_run("south", run.id, "finished")
        assert verify_run(agents, third_id, agents.banks) == third_digest
        assert wait_for_model(agents, first_id, [ALPHA]) == first_digest
