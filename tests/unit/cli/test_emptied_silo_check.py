"""With an empty state directory, only a coordinator can tell `check` that the run has begun."""

import contextlib
import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from duotrain.agent.local import reserve_slot_addresses
from duotrain.config.consortium import load_consortium, write_consortium
from support.cluster_harness import create_workspace, wait_until
from unit.cli.test_regression_targets import write_data, write_job
from unit.cli.test_stored_state import get_check_failures, list_arguments


@pytest.mark.cluster
def test_refusal_of_a_new_run_says_how_to_rejoin_an_existing_one(invoke, tmp_path):
    def get_failures():
        options = "--consortium=run/consortium.toml", "--identity=run/identities/alpha"
        options += ("--allow-gradient-sharing",)  # The job is below a private model's minimums.
        return get_check_failures(invoke, *options, "--state-dir=empty", "--data=data/alpha.csv")

    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear", extra="precision.gradient_scale = 16")
    invoke("local", "job.toml", "--data-dir=data", "--run-dir=run", "--workers=1", "--steps=0")
    assert not get_failures()
    expected = "start the silo after a coordinator"
    for extra in "", "precision = { gradient_scale = 16, weight_limit = 1024 }":
        write_job(tmp_path, "linear", extra=extra)
        assert expected in get_failures()
    write_job(tmp_path, "linear")
    job_path, data_path = tmp_path / "job.toml", tmp_path / "data/alpha.csv"
    job_path.write_text(job_path.read_text().replace('"b"]', '"b"], categorical.c.values = [1, 2]'))
    data_path.write_text("a,b,y,c\n" + "1,2,0,true\n" * 200)
    assert expected in get_failures()
    data_path.write_text("a,b,y,c\n" + "text,2,0,1\n" * 200)  # No release accepts this.
    assert "not a number" in (failures := get_failures())
    assert expected not in failures


@pytest.fixture
def assign_ports():
    """Yield a function that gives a consortium file's servers ports which no other test uses."""

    def replace_addresses(path):
        consortium = load_consortium(path)
        orchestrator, helper = (
            replace(each, address=next(addresses), workers=(next(addresses),))
            for each in consortium.servers
        )
        write_consortium(path, replace(consortium, orchestrator=orchestrator, helper=helper))

    with reserve_slot_addresses(4) as reserved_addresses:
        addresses = iter(reserved_addresses)
        yield replace_addresses


@contextlib.contextmanager
def start_orchestrator(*arguments):
    command = [sys.executable, "-m", "duotrain", "orchestrator", *map(str, arguments)]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def list_failed_checks(invoke, *arguments):
    """Only the orchestrator's coordinator runs, so the other links fail."""
    results = map(json.loads, invoke("check", "--json", *arguments).stdout.splitlines())
    return {each["name"] for each in results if each["outcome"] == "failed"} - {"link"}


def wait_for_orchestrator(invoke, *arguments):
    def has_link():
        lines = invoke("check", "--json", *arguments).stdout.splitlines()
        return any("coordinator at" in json.loads(line)["message"] for line in lines)

    wait_until(has_link, "the orchestrator's listener")


@pytest.mark.cluster
def test_check_accepts_a_fetch_below_the_minimums_if_a_coordinator_has_the_run(
    invoke, tmp_path, assign_ports
):
    optimizer = {"type": "adam", "lr": 0.001, "weight_decay": 1e-5}
    training = {"steps": 1000, "batch_size": 100, "optimizer": optimizer}
    workspace = create_workspace(tmp_path, job={"model": {"silo": []}, "training": training})
    workspace.run_cluster(stop_step=2, worker_count=1)
    assign_ports(workspace.run_directory / "consortium.toml")
    *arguments, consent = list_arguments(workspace, "bank-000", "empty")
    for directory_name, expected_names in ("orchestrator", set()), ("new-run", {"sharing"}):
        with start_orchestrator(*list_arguments(workspace, "orchestrator", directory_name)):
            wait_for_orchestrator(invoke, *arguments, consent)
            assert list_failed_checks(invoke, *arguments) == expected_names
            assert list_failed_checks(invoke, *arguments, "--offline") == {"sharing"}


@pytest.mark.cluster
def test_check_accepts_the_targets_of_a_run_that_a_coordinator_has(invoke, tmp_path, assign_ports):
    """2c5c32f had no trial. The default `gradient_scale` skips it, and keeps the job hash."""
    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear", extra="precision.gradient_scale = 16")
    invoke("local", "job.toml", "--data-dir=data", "--run-dir=run", "--workers=1", "--steps=0")
    assign_ports(tmp_path / "run" / "consortium.toml")
    write_job(tmp_path, "linear")
    options = f"--job={tmp_path}/job.toml", f"--consortium={tmp_path}/run/consortium.toml"
    arguments = (*options, "--identity=run/identities/alpha", "--allow-gradient-sharing")
    arguments += "--state-dir=empty", "--data=data/alpha.csv"
    assert list_failed_checks(invoke, *arguments) == {"data"}
    identity = f"--identity={tmp_path}/run/identities/orchestrator"
    with start_orchestrator(*options, identity, f"--state-dir={tmp_path}/run/orchestrator"):
        wait_for_orchestrator(invoke, *arguments)
        assert list_failed_checks(invoke, *arguments) == set()
