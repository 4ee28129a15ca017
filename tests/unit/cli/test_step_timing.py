"""Each line of timing.jsonl holds the bytes and phases of its own step."""

import json
import sys

from support.cluster_harness import create_workspace

# The timing of a worker's tasks decides which messages share a batch, and so a header.
UNBATCHED_NODE = (
    "import os, runpy; os.environ.setdefault('OPENBLAS_NUM_THREADS', '1'); "
    "from duotrain.worker import peer_outbox; peer_outbox.MAX_BATCH_TASKS = 1; "
    "runpy.run_module('duotrain', run_name='__main__')"
)


def test_equal_steps_have_equal_bytes_and_positive_phases(invoke, tmp_path):
    """With one silo, every step after the first sends the same payloads."""
    job = {"training": {"steps": 12, "checkpoint_interval": 12}}
    workspace = create_workspace(tmp_path, job=job)
    for path in sorted((tmp_path / "data").iterdir())[1:]:
        path.unlink()
    workspace.run_cluster(worker_count=2, command_prefix=[sys.executable, "-c", UNBATCHED_NODE])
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
        assert entry["bytes_by_link"] == expected
        seconds = entry["seconds_by_phase"]
        assert 0 < seconds["server_sum"] < seconds["store_gradient"] < seconds["commit"]
    output = invoke("status", "--timing", "--run-dir", "run").stdout
    assert "inside_orchestrator" in output
    assert max(map(len, output.splitlines())) <= 100
