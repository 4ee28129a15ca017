"""A job that hides its logits validates on shares, with the results of earlier releases."""

import json

import pytest

from duotrain.commit.history import read_history
from duotrain.commit.persistence.payload_files import read_payload_file
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import RunRules
from duotrain.reference.fixed_point import run_reference
from support.cluster_harness import create_workspace, run_cli
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster

ROW_COUNTS = (2500, 600, 3)
"""The first silo's validation has several chunks."""
MODELS = {
    "weighted": {"loss": {"type": "bce", "pos_weight": 5}},
    "deep": {"server": list_layers(6, 5, 1)},
    "mse": {"server": list_layers(1), "loss": {"type": "mse"}},
}

# Commit 2039148, whose silos compute the metrics from their logits, gave these after step 12.
DIGESTS = {
    "weighted": "a89cdf0ad845e6ef239250df7e56c9ed479a620db9d8570fd25577cf1ade74a3",
    "deep": "db7154cf6322449d33b686d3b1cd1f4d7d9d8e5d207e9e12f444e292949ca523",
    "mse": "fce54c298035f7aebb6980c067ddb991112759b984b2faa88072d85fddad77c1",
}
METRIC_VALUES = {
    "weighted": [776, 1.076862216, 174, 0.535541052, 0.821805667, 0.091954023],
    "deep": [776, 0.536025086, 174, 0.414069770, 0.680824455, 0.051724138],
    "mse": [776, 0.440375192, 0.528594474, -1.531631839],
}


@pytest.mark.parametrize(
    ("job_name", "mode", "options"),
    [
        ("weighted", "secure", {}),
        ("weighted", "plaintext", {"worker_count": 2}),
        ("deep", "secure", {"worker_count": 3, "has_separate_hosts": True}),
        ("mse", "secure", {"worker_count": 2}),
    ],
)
def test_validation_on_shares_keeps_the_metrics_and_the_model(tmp_path, job_name, mode, options):
    job = {
        "mode": mode,
        "data": {"validation_fraction": 0.25},
        "model": {"silo": [], **MODELS[job_name]},
        "training": {"steps": 12},
    }
    workspace = create_workspace(tmp_path, ROW_COUNTS, job)
    result, reference = workspace.run_cluster(**options), workspace.run_reference(replay=True)
    assert {key: result[key] for key in reference} == reference
    stored_job = load_job(workspace.job_path).replace_rules(RunRules(5))  # That commit's holdout.
    stored = run_reference(stored_job, workspace.data_directory, tmp_path / "stored")
    assert stored["model_digest"] == DIGESTS[job_name]
    values = [*stored["validation"].values()][: len(METRIC_VALUES[job_name])]  # Bounds follow.
    assert values == pytest.approx(METRIC_VALUES[job_name], abs=1e-6)

    helper_directory = workspace.run_directory / "helper"
    released_sizes = [
        len(read_payload_file(helper_directory, record.payload_digests["released"]))
        for record, *_ in read_history(helper_directory).entries
        if record.kind == "validation"
    ]
    assert released_sizes == [5 * 7 if job_name == "mse" else 2 * 7 + 256 + 9]
    own_metrics = [
        json.loads(path.read_text().splitlines()[-1])["own"]
        for path in workspace.run_directory.glob("bank-*/validation.jsonl")
    ]
    loss_sum = sum(own["loss"] * own["row_count"] for own in own_metrics if own.get("row_count"))
    metrics = result["validation"]
    assert loss_sum / metrics["row_count"] == pytest.approx(metrics["loss"], rel=1e-4)
    assert sum(own.get("row_count", 0) for own in own_metrics) == metrics["row_count"]
    report_path = tmp_path / "report.html"
    run_cli("report", workspace.run_directory / "bank-000", "--output", report_path)
    assert "Whole consortium" in report_path.read_text()
    assert "Rows of bank-000" in report_path.read_text()
