"""The Python API refuses invalid arguments, can be interrupted and protects a run's outputs."""

import asyncio
import dataclasses
import shutil
import signal
import subprocess
import sys

import pyarrow.compute
import pytest

from duotrain import api
from duotrain.errors import ConfigError, DuotrainError
from support.cluster_harness import create_table, create_workspace, run_cli, wait_until, write_silos

ROW_COUNTS = (90, 10)
pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def workspace(tmp_path_factory):
    workspace = create_workspace(tmp_path_factory.mktemp("api"), ROW_COUNTS)
    workspace.run_cluster()
    return workspace


def fail_on_status(status):
    pytest.fail("the nodes were started")


@pytest.mark.parametrize(
    "arguments",
    [
        {"replica_count": None},
        {"replica_count": 0},
        {"replica_count": 9},
        {"worker_count": -1},
        {"worker_count": 0},
    ],
)
def test_invalid_arguments_are_refused(workspace, tmp_path, arguments):
    inputs = workspace.job_path, workspace.data_directory
    with pytest.raises(ConfigError, match=next(iter(arguments))):
        api.train_local(*inputs, tmp_path, on_status=fail_on_status, **arguments)


@pytest.mark.parametrize("value", [2.5, "2", float("nan"), float("inf")])
def test_counts_that_are_not_integers_are_refused(workspace, tmp_path, value):
    inputs = workspace.job_path, workspace.data_directory
    for name, call_api in [
        ("silo_count", lambda: api.generate_data(tmp_path, value, 100)),
        ("row_count", lambda: api.generate_data(tmp_path, 1, value)),
        ("steps", lambda: api.train_reference(*inputs, tmp_path, steps=value)),
        ("steps", lambda: list(api.iterate_batches(*inputs, steps=value))),
        ("steps", lambda: api.train_local(*inputs, tmp_path, steps=value)),
        ("worker_count", lambda: api.train_local(*inputs, tmp_path, worker_count=value)),
        ("replica_count", lambda: api.train_local(*inputs, tmp_path, replica_count=value)),
    ]:
        with pytest.raises(ConfigError, match=f"{name} is .*; give an integer"):
            call_api()


def test_integral_floats_equal_integers(tmp_path):
    results = []
    for number_type in int, float:
        directory, count = tmp_path / number_type.__name__, number_type(2)
        api.generate_data(directory, count, number_type(1000), profile="demo")
        inputs = directory / "job.toml", directory / "data"
        counts = {"steps": count, "worker_count": count, "replica_count": number_type(1)}
        digest = api.train_local(*inputs, directory / "run", **counts)["model_digest"]
        batches = [
            batch.tolist()
            for log_directory in (None, directory / "run/helper")
            for batch in api.iterate_batches(*inputs, steps=count, replay_directory=log_directory)
        ]
        results.append((inputs[0].read_text(), digest, batches))
    assert results[0] == results[1]


def test_negative_steps_are_refused_in_a_replay(workspace, tmp_path):
    inputs = workspace.job_path, workspace.data_directory
    arguments = {"steps": -1, "replay_directory": workspace.run_directory / "helper"}
    with pytest.raises(ConfigError, match="steps is -1"):
        api.train_reference(*inputs, tmp_path, **arguments)
    with pytest.raises(ConfigError, match="steps is -1"):
        list(api.iterate_batches(*inputs, **arguments))


@pytest.mark.parametrize("train", [api.train_local, api.train_reference])
def test_a_file_is_refused_as_output_directory(workspace, train):
    with pytest.raises(DuotrainError, match="File exists"):
        train(workspace.job_path, workspace.data_directory, workspace.job_path)


def test_reference_runs_in_an_event_loop(workspace):
    async def verify_run():
        return api.verify_run(*dataclasses.astuple(workspace))

    assert asyncio.run(verify_run()).is_equal


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_stops_the_reference_and_removes_its_cache(tmp_path, signal_number):
    create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 10**7}})
    # A shell starts background jobs with SIGINT ignored, which Python would inherit.
    script = (
        "import signal; from duotrain.cli.main import main; "
        "signal.signal(signal.SIGINT, signal.default_int_handler); main()"
    )
    arguments = "reference", "job.toml", "--data-dir", "data", "--output-dir", "output"
    log_path = tmp_path / "log"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, "-c", script, *arguments], cwd=tmp_path, stderr=log
        )
    try:
        wait_until(lambda: "Reference" in log_path.read_text(), "progress line")
        process.send_signal(signal_number)
        assert process.wait(30) == 128 + signal_number
    finally:
        process.kill()
    assert list((tmp_path / "output").iterdir()) == []


def test_verify_compares_the_column_statistics(workspace, tmp_path):
    table = create_table(sum(ROW_COUNTS))
    table = table.set_column(1, "f0", pyarrow.compute.multiply(table["f0"], 4.0))
    write_silos(tmp_path, table, ROW_COUNTS)
    process = run_cli(
        "verify", *dataclasses.replace(workspace, data_directory=tmp_path).get_arguments()
    )
    assert process.returncode == 2
    assert "the statistics of f0 differ" in process.stderr


def test_verify_names_a_different_job_with_fewer_steps(workspace, tmp_path):
    job_path = create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 1}}).job_path
    with pytest.raises(ConfigError, match="belongs to a different job"):
        api.verify_run(job_path, workspace.data_directory, workspace.run_directory)


def test_remedy_of_verify_restores_a_lost_log(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    workspace.run_cluster()
    shutil.rmtree(workspace.run_directory / "orchestrator")
    with pytest.raises(DuotrainError, match="run `duotrain local` again"):
        api.verify_run(*dataclasses.astuple(workspace))
    workspace.run_cluster()
    assert api.verify_run(*dataclasses.astuple(workspace)).is_equal


@pytest.mark.parametrize("name", ["bank-001", "helper"])
def test_local_does_not_replace_a_lost_identity(workspace, tmp_path, name):
    run_directory = shutil.copytree(workspace.run_directory, tmp_path / "run")
    shutil.rmtree(identity_directory := run_directory / "identities" / name)
    with pytest.raises(ConfigError, match="has no identity"):
        api.train_local(workspace.job_path, workspace.data_directory, run_directory)
    assert not identity_directory.exists()


def test_release_without_a_bank_does_not_replace_its_identity(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    workspace.run_cluster(stop_step=3)
    shutil.rmtree(workspace.run_directory / "identities/bank-001")
    data_path = workspace.data_directory / "bank-001.parquet"
    moved_path = data_path.rename(tmp_path / data_path.name)
    workspace.run_cluster(stop_step=3)
    moved_path.rename(data_path)
    assert api.verify_run(*dataclasses.astuple(workspace)).is_equal


@pytest.mark.parametrize(
    "entry",
    [
        "model.safetensors",
        "consortium.toml",
        "state.lock",
        "bank-000/key.pem",
        "agents/orchestrator/a",
    ],
)
def test_local_refuses_another_programs_directory(workspace, tmp_path, entry):
    (tmp_path / entry).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / entry).write_text("content")
    paths = sorted(tmp_path.rglob("*"))
    inputs = workspace.job_path, workspace.data_directory
    with pytest.raises(ConfigError, match="--run-dir"):
        api.train_local(*inputs, tmp_path, on_status=fail_on_status)
    if "bank" not in entry:
        process = run_cli("local-agents", "--data-dir", inputs[1], "--run-dir", tmp_path)
        assert "is not the directory of a local run" in process.stderr
    assert sorted(tmp_path.rglob("*")) == paths


@pytest.mark.parametrize("subdirectory", ["", "bank-000"])
def test_no_command_replaces_the_model_of_a_run(workspace, subdirectory):
    directory = workspace.run_directory / subdirectory
    with pytest.raises(ConfigError, match="belongs to a run"):
        api.train_reference(workspace.job_path, workspace.data_directory, directory)
    with pytest.raises(ConfigError, match="belongs to a run"):
        api.export_model(workspace.run_directory / "bank-001", directory / "model.safetensors")
