"""ADOPT's divisor outlasts a restart that falls between two roots."""

import shutil

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

OPTIMIZER = {"type": "adopt", "lr": 0.01, "weight_decay": 0.1, "root_interval": 2}
JOB = {
    "data": {"validation_fraction": 0.1},
    "validation": {"interval": 7},
    "training": {
        "steps": 24,
        "optimizer": OPTIMIZER,
        "max_grad_norm": 0.1,
        "schedule": {"type": "cosine", "warmup_steps": 4},
        "checkpoint_interval": 17,
    },
}
STOP_STEP = 19


def test_restarted_servers_and_an_empty_silo_match_the_reference(tmp_path):
    with start_run(create_workspace(tmp_path, job=JOB), worker_count=2) as run:
        run.advance_to(STOP_STEP)
        with run.take_offline("orchestrator", "helper", "bank-000"):
            shutil.rmtree(run.get_state_directory("bank-000"))
        result = run.finish_and_verify()
    assert result["model_digest"] != run.workspace.compute_reference_digest(steps=STOP_STEP)
