"""Real nodes train on through the reconnections that the TLS key usage limit causes."""

import os

import pytest

from cluster_harness import create_workspace
from duotrain.monitoring.status_files import EVENTS_FILE, read_json_lines

pytestmark = pytest.mark.cluster

STARTUP_CODE = "from duotrain.net import stream\nstream.MAX_BYTES_PER_KEY = 200_000\n"


def test_model_is_exact_although_connections_reach_the_limit(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STARTUP_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workspace = create_workspace(tmp_path / "run", job={"training": {"steps": 60}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    events = read_json_lines(workspace.run_directory / "orchestrator" / EVENTS_FILE)
    assert sum(event["event"] == "abort" for event in events) >= 3
