"""Each line of timing.jsonl holds the bytes and phases of its own step."""

import json

import pytest

from cluster_harness import create_workspace
from duotrain import api


def test_equal_steps_have_equal_bytes_and_positive_phases(invoke, tmp_path):
    """With one silo, every step after the first sends the same payloads."""
    job = {"training": {"steps": 12, "checkpoint_interval": 12}}
    create_workspace(tmp_path, job=job)
    for path in sorted((tmp_path / "data").iterdir())[1:]:
        path.unlink()
    api.train_local(tmp_path / "job.toml", tmp_path / "data", tmp_path / "run", worker_count=2)
    lines = (tmp_path / "run/orchestrator/timing.jsonl").read_text().splitlines()
    entries = list(map(json.loads, lines))
    assert [entry["step"] for entry in entries] == list(range(1, 13))
    expected = entries[1]["bytes_by_link"]
    assert expected.keys() == {
        "silos_to_orchestrator",
        "orchestrator_to_silos",
        "between_servers",
        "inside_orchestrator",
    }
    for entry in entries[1:]:
        # The number of headers between the servers depends on which rounds share a message.
        peer_bytes = pytest.approx(expected["between_servers"], rel=0.15)
        assert entry["bytes_by_link"] == expected | {"between_servers": peer_bytes}
        seconds = entry["seconds_by_phase"]
        assert 0 < seconds["server_sum"] < seconds["store_gradient"] < seconds["commit"]
    output = invoke("status", "--timing", "--run-dir", "run").stdout
    assert "inside_orchestrator" in output
    assert max(map(len, output.splitlines())) <= 100
