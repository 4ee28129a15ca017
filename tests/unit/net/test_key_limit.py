"""Real nodes train on through the reconnections that the TLS key usage limit causes."""

import os

import pytest

from duotrain.errors import DuotrainError
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines
from support.cluster_harness import create_workspace
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster

STARTUP_CODE = "from duotrain.net import stream\nstream.MAX_BYTES_PER_KEY = 200_000\n"


def test_model_is_exact_although_connections_reach_the_limit(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STARTUP_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workspace = create_workspace(tmp_path / "run", job={"training": {"steps": 60}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    events = read_json_lines(workspace.run_directory / "orchestrator" / EVENTS_FILE)
    assert sum(event["event"] == "abort" for event in events) >= 3


@pytest.mark.parametrize("row_counts", [(8000,), (200,) * 8], ids=["silo", "worker"])
def test_validation_above_the_limit_ends_with_its_cause(tmp_path, monkeypatch, row_counts):
    (tmp_path / "sitecustomize.py").write_text(STARTUP_CODE.replace("200_000", "1_000_000"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    job = {
        "data": {"validation_fraction": 0.5},
        "model": {"server": list_layers(128, 1)},
        "training": {"steps": 1},
    }
    with pytest.raises(DuotrainError, match=r"4 attempts at step \d reached the limit"):
        create_workspace(tmp_path / "run", row_counts, job).run_cluster(worker_count=1)
