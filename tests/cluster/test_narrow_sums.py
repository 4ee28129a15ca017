"""A gradient that exceeds 48 bits costs a retry, and changes no result."""

import pytest

from cluster_harness import create_workspace

pytestmark = pytest.mark.cluster


def test_overflow_is_logged_and_the_model_matches_the_reference(tmp_path):
    job = {
        "model": {"loss": {"type": "bce", "pos_weight": 500.0}},
        "precision": {"gradient_scale": 1},
        "training": {"steps": 6, "optimizer": {"type": "sgd", "lr": 1e-4}},
    }
    workspace = create_workspace(tmp_path, job=job)
    result = workspace.run_cluster(has_separate_hosts=True)
    assert result["model_digest"] == workspace.compute_reference_digest()
    events = (workspace.run_directory / "orchestrator" / "events.jsonl").read_text()
    assert "exceeds its share of the narrow sum" in events
