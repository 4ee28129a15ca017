"""Private jobs on real processes, whose silos upload seconds ahead."""

import signal

import pytest

from cluster_harness import create_workspace
from duotrain.monitoring.status_files import read_events

pytestmark = pytest.mark.cluster

ADAM = {"type": "adam", "lr": 0.01}
KILLED_PROCESSES = [("bank-002", 0), ("helper", 1), ("orchestrator", 0)]


def test_kills_discard_the_queued_material(tmp_path):
    training = {"steps": 10**6, "checkpoint_interval": 5, "optimizer": ADAM}
    workspace = create_workspace(tmp_path, job={"model": {"silo": []}, "training": training})
    with workspace.start_cluster(has_separate_hosts=True, worker_count=2) as cluster:
        for name, index in KILLED_PROCESSES:
            cluster.wait_until_step(cluster.get_status().committed_step + 10)
            cluster.signal_party(name, signal.SIGKILL, index)
        cluster.wait_until_step(cluster.get_status().committed_step + 10)
    events = read_events(workspace.run_directory / "bank-000")
    assert sum(item["event"] == "dropped_attempt" for item in events) > 3 * len(KILLED_PROCESSES)
    stop_step = len(workspace.read_log()) + 2
    result = workspace.run_cluster(stop_step=stop_step, worker_count=2)
    assert result["model_digest"] == workspace.compute_reference_digest(stop_step)
