"""Every replica of a bank has the bank's own validation metrics."""

import json
import shutil

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": 6},
    "validation": {"interval": 1},
}


def read_own_metrics(state_directory):
    lines = (state_directory / "validation.jsonl").read_bytes().splitlines()
    return [json.loads(line)["own"] for line in lines]


@pytest.mark.parametrize("mode", ["secure", "plaintext"])
def test_each_replica_has_the_banks_own_metrics(tmp_path, mode):
    """The standby joins after the validation of step 1, and before the others."""
    with start_run(create_workspace(tmp_path, (200,), JOB | {"mode": mode})) as run:
        run.advance_to(1)
        standby_name = run.start_copy("bank-000", replica=1)
        directories = [run.get_state_directory(name) for name in ("bank-000", standby_name)]
        run.wait_until((directories[1] / "validation.jsonl").exists, "first validation")
        run.finish_and_verify()
    first, second = map(read_own_metrics, directories)
    assert ["loss" in own for own in first] == [True] * 6
    assert second == first


@pytest.mark.parametrize("emptied_server_name", ["orchestrator", "helper"])
def test_emptied_silo_gets_its_own_metrics_from_one_server(tmp_path, emptied_server_name):
    workspace = create_workspace(tmp_path, (200, 100), JOB)
    workspace.run_cluster()
    directories = [workspace.run_directory / name for name in ("bank-000", "bank-001")]
    expected = list(map(read_own_metrics, directories))
    assert [[own["row_count"] > 0 for own in log] for log in expected] == [[True] * 6] * 2
    assert expected[0] != expected[1]
    for directory in *directories, workspace.run_directory / emptied_server_name:
        shutil.rmtree(directory)
    workspace.run_cluster()
    assert list(map(read_own_metrics, directories)) == expected
