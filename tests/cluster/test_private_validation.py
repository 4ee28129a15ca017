"""A job that hides its logits validates on shares, with the results of earlier releases."""

import json

import pytest

from cluster_harness import create_workspace, run_cli
from duotrain.commit.history import read_history
from duotrain.commit.payload_files import read_payload_file
from scale_harness import list_layers

pytestmark = pytest.mark.cluster

ROW_COUNTS = (2500, 600, 3)
"""The first silo's validation has several chunks."""
MODELS = {
    "average_precision": {"loss": {"type": "bce", "pos_weight": 5}},
    "recall": {"server": list_layers(6, 5, 1)},
    "loss": {"server": list_layers(1), "loss": {"type": "mse"}},
}
"""The model of each job, by the metric of its early stopping."""

# Commit 2039148, whose silos compute the metrics from their logits, gave these after step 12.
DIGESTS = {
    "average_precision": "a89cdf0ad845e6ef239250df7e56c9ed479a620db9d8570fd25577cf1ade74a3",
    "recall": "db7154cf6322449d33b686d3b1cd1f4d7d9d8e5d207e9e12f444e292949ca523",
    "loss": "fce54c298035f7aebb6980c067ddb991112759b984b2faa88072d85fddad77c1",
}
METRIC_VALUES = {
    "average_precision": [776, 1.076862216, 174, 0.535541052, 0.821805667, 0.091954023],
    "recall": [776, 0.536025086, 174, 0.414069770, 0.680824455, 0.051724138],
    "loss": [776, 0.440375192, 0.528594474, -1.531631839],
}


@pytest.mark.parametrize(
    ("metric", "mode", "options"),
    [
        ("average_precision", "secure", {}),
        ("average_precision", "plaintext", {"worker_count": 2}),
        ("recall", "secure", {"worker_count": 3, "has_separate_hosts": True}),
        ("loss", "secure", {"worker_count": 2}),
    ],
)
def test_validation_on_shares_keeps_the_metrics_and_the_model(tmp_path, metric, mode, options):
    job = {
        "mode": mode,
        "data": {"validation_fraction": 0.25},
        "model": {"silo": [], **MODELS[metric]},
        "training": {"steps": 60},
        "validation": {
            "interval": 4,
            "early_stopping": {"metric": metric, "patience": 2, "min_delta": 0.03},
        },
    }
    workspace = create_workspace(tmp_path, ROW_COUNTS, job)
    result, reference = workspace.run_cluster(**options), workspace.run_reference(replay=True)
    assert {key: result[key] for key in reference} == reference
    assert (result["steps"], result["model_digest"]) == (12, DIGESTS[metric])
    assert [*result["validation"].values()] == pytest.approx(METRIC_VALUES[metric], abs=1e-6)

    helper_directory = workspace.run_directory / "helper"
    released_sizes = [
        len(read_payload_file(helper_directory, record.payload_digests["released"]))
        for record, *_ in read_history(helper_directory).entries
        if record.kind == "validation"
    ]
    assert released_sizes == [5 * 7 if metric == "loss" else 2 * 7 + 256 + 3] * 3
    own_metrics = [
        json.loads(path.read_text().splitlines()[-1])["own"]
        for path in workspace.run_directory.glob("bank-*/validation.jsonl")
    ]
    assert {name for metrics in own_metrics for name in metrics} == {"row_count"}
    assert sum(metrics.get("row_count", 0) for metrics in own_metrics) == 776
    report_path = tmp_path / "report.html"
    run_cli("report", workspace.run_directory / "bank-000", "--output", report_path)
    assert "Whole consortium" in report_path.read_text()
    assert "Rows of bank-000" not in report_path.read_text()
