"""Follows docs/agents.md for three months, in which the banks, a key and a disk change."""

import contextlib
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pytest

from duotrain import api
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model
from duotrain.net.identities.identity import rotate_certificate
from support.agent_harness import ALPHA, BETA, GAMMA, SERVERS, create_agent_consortium
from support.cluster_harness import create_table, wait_until, write_job, write_silos

pytestmark = pytest.mark.cluster


class ExpectedRun(NamedTuple):
    """`digest` and `validation` are those of the central reference."""

    banks: list[str]
    state: str
    digest: str | None = None
    validation: dict | None = None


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


@contextlib.contextmanager
def record_listed_runs(agents):
    """Yield a set that gets each (party, run ID, state, digest) that `runs` shows meanwhile."""
    observations, is_stopped = set(), threading.Event()

    def poll_parties():
        while not is_stopped.wait(0.1):
            for name in *SERVERS, ALPHA, BETA, GAMMA:
                with contextlib.suppress(ConfigError):  # The agent has no directory.
                    for run in api.list_runs(agents.get_state_directory(name)):
                        observations.add((name, run.id, run.state, run.model_digest))

    with ThreadPoolExecutor(1) as thread:
        future = thread.submit(poll_parties)
        try:
            yield observations
        finally:
            is_stopped.set()
        future.result()


def check_listed_runs(agents, expected_runs):
    """Wait until every running agent lists exactly its runs, and compare each with its files."""
    for name in agents.processes:
        own_runs = {
            run_id: expected
            for run_id, expected in expected_runs.items()
            if name in (*SERVERS, *expected.banks)
        }
        for run_id, expected in own_runs.items():
            run = agents.wait_for_run(name, run_id, expected.state)
            assert run.model_digest == (None if name in SERVERS else expected.digest)
            if run.model_digest:
                assert run.validation == (expected.validation or {})
                model = read_model(Path(run.state_dir, MODEL_FILE_NAME))
                assert compute_model_digest(model.tensors) == run.model_digest
        assert {run.id for run in api.list_runs(agents.get_state_directory(name))} == set(own_runs)


def train_reference(agents, month, job, output_name):
    (directory := agents.directory / f"pooled-{output_name}").mkdir()
    for name in agents.banks:
        shutil.copy(agents.directory / month / f"{name}.parquet", directory)
    write_job(path := agents.directory / "central.toml", job)
    result = api.train_reference(path, directory, agents.directory / output_name)
    return ExpectedRun(agents.banks, "finished", result["model_digest"], result.get("validation"))


def verify_run(agents, expected_runs, run_id):
    identity = agents.get_identity_directory(ALPHA)
    verification_id = api.submit_verification(
        run_id, identity, consortium_path=agents.consortium_path
    )
    expected_runs[verification_id] = expected_runs[run_id]
    check_listed_runs(agents, expected_runs)


def continue_model(agents, expected_runs, run_id, month_number):
    """Evaluate the run's model on the month's rows, and continue it there. Return that run."""
    month, digest = f"month-{month_number}", expected_runs[run_id].digest
    model, directory = {"model": {"warm_start": digest}}, f"model-{month_number - 1}"
    job = {"data": {"validation_fraction": 1}, "training": {"steps": 0}}
    (run_id,) = agents.submit_job(job | model, month)
    for name in agents.banks:  # Each evaluation after the first waits for the operator.
        api.approve_runs(run_id, agents.get_state_directory(name))
    job["model"] = {"warm_start": f"{directory}/{MODEL_FILE_NAME}"}
    expected_runs[run_id] = train_reference(agents, month, job, f"evaluation-{month_number}")
    assert expected_runs[run_id].digest == digest
    assert expected_runs[run_id].validation
    check_listed_runs(agents, expected_runs)

    job = {"seed": month_number, "training": {"step_offset": 4 * (month_number - 1), "steps": 4}}
    (run_id,) = agents.submit_job(job | model, month)
    job["model"] = {"warm_start": f"{directory}/continuation.safetensors"}
    expected_runs[run_id] = train_reference(agents, month, job, f"model-{month_number}")
    check_listed_runs(agents, expected_runs)
    return run_id


@pytest.mark.timeout(900)
def test_three_months(tmp_path):
    expected_runs = {}
    with create_agent_consortium(tmp_path) as agents, record_listed_runs(agents) as observations:
        write_month(agents, "month-1", 1)
        agents.start_agents()
        (first_id,) = agents.submit_job(job := {"training": {"steps": 4}}, "month-1")
        expected_runs[first_id] = train_reference(agents, "month-1", job, "model-1")
        check_listed_runs(agents, expected_runs)

        state_directory = agents.wait_for_run(ALPHA, first_id, "finished").state_dir
        shutil.copy(Path(state_directory, "continuation.safetensors"), tmp_path / "first.bin")
        write_month(agents, "month-2", 2, models=["first.bin"])
        reload_agents(agents, lambda: agents.write_consortium([ALPHA, BETA, GAMMA]))
        agents.start_agents()
        verify_run(agents, expected_runs, first_id)
        second_id = continue_model(agents, expected_runs, first_id, 2)
        verify_run(agents, expected_runs, second_id)

        agents.stop_agent(BETA)
        write_month(agents, "month-3", 3, max_concurrent_runs=1, max_steps=4)
        rotate_certificate(agents.get_identity_directory(GAMMA))
        reload_agents(agents, lambda: agents.write_consortium([ALPHA, GAMMA]))
        (rejected_id,) = agents.submit_job({"training": {"steps": 5}}, "month-3")
        expected_runs[rejected_id] = ExpectedRun(agents.banks, "rejected")
        third_id = continue_model(agents, expected_runs, second_id, 3)
        agents.stop_agent("south")
        agents.replace_disk("south")
        agents.start_agents()
        check_listed_runs(agents, expected_runs)
        verify_run(agents, expected_runs, third_id)

        reload_agents(agents, lambda: write_month(agents, "month-4", 4))
        continue_model(agents, expected_runs, third_id, 4)

    for name, run_id, state, digest in observations:
        expected = expected_runs[run_id]
        assert name in (*SERVERS, *expected.banks)
        assert state in ("pending", "queued", "training", expected.state)
        has_model = state == "finished" and name not in SERVERS
        assert digest == (expected.digest if has_model else None), (name, run_id, state)
    assert {name for name, *_ in observations} == {*SERVERS, ALPHA, BETA, GAMMA}
