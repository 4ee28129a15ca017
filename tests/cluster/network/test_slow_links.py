"""Runs in which banks limit their upload rate."""

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.runner import create_run

pytestmark = pytest.mark.cluster

JOB = {
    "data": {"categorical": {"merchant": {"buckets": 2**14, "embedding_dim": 4}}},
    "training": {"batch_size": 640, "steps": 8, "checkpoint_interval": 3},
}


def test_limited_banks_train_the_same_model(tmp_path):
    """The largest bank has two processes, which share its limit."""
    with create_run(create_workspace(tmp_path, [3000, 400, 100], JOB), worker_count=3) as run:
        run.nodes["bank-000"].flags |= {"max-upload-mbit": 800, "processes": 2}
        run.nodes["bank-002"].flags |= {"max-upload-mbit": 20}
        run.start_nodes(*run.nodes)
        run.finish_and_verify()
