"""`clear-failure` with standbys and spare replicas, in a job whose first step always fails."""

import json

import pyarrow.parquet
import pytest

from support.cluster_harness import create_table
from support.deployment_harness import BANKS, SERVERS, create_deployment

pytestmark = pytest.mark.cluster

UNCLEARED_TEXT = "has not cleared a range check"


@pytest.fixture
def deployment(tmp_path):
    job = {"data": {"standardize": False}}
    with create_deployment(tmp_path, job, has_standbys=True) as deployment:
        for seed, path in enumerate(BANKS.values()):
            table = create_table(100, seed)
            table = table.drop_columns("f0").append_column("f0", [1000 * table["f0"].to_numpy()])
            pyarrow.parquet.write_table(table, tmp_path / path)
        yield deployment


def read_reasons(deployment, *names):
    """Return the reasons of the nodes' `failed_check` events."""
    paths = [deployment.directory / "state" / name / "events.jsonl" for name in names]
    events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return [event["reason"] for event in events if event["event"] == "failed_check"]


def run_until_halt(deployment, *names):
    deployment.start_nodes(*names)
    deployment.wait_for_exit("south", expected_status=2)
    deployment.wait_for_exit(*BANKS, expected_status=2)
    deployment.stop_nodes()


def clear_failures(deployment, *names):
    deployment.run_command("clear-failure " + " ".join(f"state/{name}" for name in names))


def test_standby_that_missed_a_failure_and_its_clearing_requires_the_banks_clearing(deployment):
    """The banks' directories are like those of replicas that missed the failure. The helper
    forgets its clearing, as a deviating one would."""
    workers = [f"{name}-worker-0" for name in SERVERS]
    run_until_halt(deployment, *SERVERS, *workers, *BANKS)
    clear_failures(deployment, *SERVERS)
    deployment.run_shell("rm state/south/cleared-check.* state/*/failed-check.v1")
    deployment.start_nodes(*SERVERS, "north-standby", "south-standby", *workers)
    deployment.wait_for_status("north-standby", lambda status: status.state == "standby")
    deployment.stop_nodes("north")
    deployment.run_shell("rm -r state/north")
    deployment.start_nodes("north", *BANKS)
    deployment.wait_for_exit(*BANKS, expected_status=2)
    assert any(UNCLEARED_TEXT in reason for reason in read_reasons(deployment, *BANKS))

    # The replicas that got the failure from a coordinator can clear it for their banks.
    deployment.stop_nodes()
    clear_failures(deployment, *SERVERS, "north-standby", "south-standby", *BANKS)
    deployment.run_shell("rm state/*/events.jsonl")
    run_until_halt(deployment)
    reasons = read_reasons(deployment, *BANKS)
    assert reasons
    assert not any(UNCLEARED_TEXT in reason for reason in reasons)
