"""The servers keep the best validation's weights on shares, through restarts and empty disks."""

import json
import shutil

import pytest

from duotrain import api
from support.cluster_harness import DIVIDED_LAYERS, create_workspace
from support.continuation_harness import create_best_job
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

WINDOWED_LAYERS = {
    "silo": [{"type": "linear", "out_features": 700}],
    "server": [{"type": "linear", "out_features": 256}, {"type": "linear", "out_features": 1}],
}


@pytest.mark.parametrize(
    ("layers", "lr", "worker_count"),
    [({"silo": []}, 0.05, 1), (DIVIDED_LAYERS, 0.02, 2)],
    ids=["private", "divided"],
)
def test_released_model_is_that_of_the_best_validation(tmp_path, layers, lr, worker_count):
    workspace = create_workspace(tmp_path, (400, 150), job=create_best_job({"model": layers}, lr))
    with start_run(workspace, worker_count=worker_count) as run:
        run.advance_to(26)
        with run.take_offline("orchestrator", "helper", "bank-000"):
            shutil.rmtree(run.get_state_directory("bank-000"))
        result = run.finish_and_verify()
    lines = (workspace.run_directory / "bank-000/validation.jsonl").read_text().splitlines()
    best = min(map(json.loads, lines), key=lambda entry: entry["consortium"]["loss"])
    assert result["best_step"] == best["step"] < 24
    assert result["validation"] == best["consortium"]
    assert not (workspace.run_directory / "continuation.safetensors").exists()


def test_release_at_a_pause_does_not_change_the_final_model(tmp_path):
    workspace = create_workspace(tmp_path, (400, 150), job=create_best_job({"model": {"silo": []}}))
    assert workspace.run_cluster(stop_step=2)["best_step"] == 2
    assert (workspace.run_directory / "continuation.safetensors").exists()
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
    assert not (workspace.run_directory / "continuation.safetensors").exists()
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert {item.state for item in api.verify_distributed(*paths)} == {"passed"}


def test_windowed_shards_get_the_dealers_input_and_are_exported_in_parts(tmp_path):
    job = {
        "data": {"validation_fraction": 0.3},
        "model": WINDOWED_LAYERS,
        "training": {"steps": 3, "optimizer": {"type": "sgd", "lr": 0.001, "momentum": 0.9}},
        "validation": {"interval": 1, "release_best": "loss"},
    }
    workspace = create_workspace(tmp_path, (400, 150), job=job)
    result = workspace.run_cluster(worker_count=1)
    assert result["model_digest"] == workspace.compute_reference_digest()
