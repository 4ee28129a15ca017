"""A cluster's ranking metrics against scikit-learn on the scores of `predict`."""

import json

import numpy as np
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import RunRules
from duotrain.reference.fixed_point import run_reference
from support.cluster_harness import DIVIDED_LAYERS, create_table, create_workspace, run_cli
from support.ranking_oracle import (
    check_ranking_bounds,
    check_ranking_tolerance,
    compute_ranking_metrics,
)
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster

VALIDATION_SPANS = {"bank-000": slice(0, 5000), "bank-002": slice(5000, 8000)}
"""bank-001 has no validation rows."""
THREE_CLASSES = {"server": list_layers(4, 3), "loss": {"type": "cross_entropy"}}
STOPPING_JOB = {
    "data": {"validation_fraction": 0.3},
    "training": {"steps": 40, "optimizer": {"type": "sgd", "lr": 0.02}},
    "validation": {
        "interval": 1,
        "early_stopping": {"metric": "roc_auc", "patience": 2, "min_delta": 0.002},
    },
}


def train_one_step(directory, job, class_count=2, **options):
    """Return the workspace, the result, and the validation rows' scores and labels."""
    training = {"steps": 1, "batch_size": 600} | job.get("training", {})  # bank-000 has two routes.
    workspace = create_workspace(directory, job=job | {"training": training})
    table = create_table(8000, seed=1)
    labels = table["is_fraud"].to_numpy() + (class_count > 2) * (table["f1"].to_numpy() > 0)
    table = table.drop_columns("is_fraud").append_column("is_fraud", [labels])
    for name, span in VALIDATION_SPANS.items():
        path = workspace.data_directory / "validation" / f"{name}.parquet"
        path.parent.mkdir(exist_ok=True)
        pyarrow.parquet.write_table(table[span], path)
    result = workspace.run_cluster(**options)
    input_path, output_path = directory / "rows.parquet", directory / "scores.parquet"
    pyarrow.parquet.write_table(table, input_path)
    api.predict_file(workspace.run_directory / "model.safetensors", input_path, output_path)
    scores = np.column_stack(pyarrow.parquet.read_table(output_path).columns[1:])
    return workspace, result, scores, labels


def check_final_metrics(workspace, result, scores, labels):
    """The consortium's bounds enclose the metrics of `scores`, and each bank's own equal them."""
    assert result["validation"] == workspace.run_reference()["validation"]
    assert result["validation"] == api.get_status(workspace.run_directory).validation
    check_ranking_bounds(result["validation"], scores, labels)
    for name in "bank-000", "bank-001", "bank-002":
        entry = json.loads((workspace.run_directory / name / "validation.jsonl").read_text())
        assert entry["consortium"] == result["validation"]
        if span := VALIDATION_SPANS.get(name):
            assert entry["own"]["outside_margin_count"] == 0
            for metric, expected in compute_ranking_metrics(scores[span], labels[span]).items():
                values = [entry["own"][metric + suffix] for suffix in ("", "_lower", "_upper")]
                assert values == pytest.approx([expected] * 3, rel=0, abs=1e-12)


@pytest.mark.parametrize(
    ("job", "options"),
    [
        ({}, {}),
        (
            {"mode": "plaintext", "model": DIVIDED_LAYERS},
            {"worker_count": 2, "silo_process_count": 2},
        ),
        ({"model": {"silo": list_layers(1), "server": []}}, {}),
        (
            {"model": DIVIDED_LAYERS | THREE_CLASSES},
            {"class_count": 3, "worker_count": 3, "has_separate_hosts": True},
        ),
    ],
    ids=["secure", "plaintext", "no-server-layers", "three-classes"],
)
def test_nearly_untrained_model_is_within_the_tolerance(tmp_path, job, options):
    workspace, result, scores, labels = train_one_step(tmp_path, job, **options)
    check_ranking_tolerance(result["validation"], scores, labels)
    check_final_metrics(workspace, result, scores, labels)


@pytest.mark.parametrize(
    "job",
    [
        {"model": {"silo": [], "server": list_layers(8, 4, 1)}},
        {"training": {"straggler_policy": "defer"}},
    ],
    ids=["private", "defer"],
)
def test_metrics_of_a_job_without_sub_bins_are_within_the_bounds(tmp_path, job):
    check_final_metrics(*train_one_step(tmp_path, job))


@pytest.mark.parametrize(("widths", "cut_index"), [((4, 1), 3), ((1, 8, 8, 1), 1)])
def test_fixed_point_logits_keep_the_metrics_within_the_bounds(tmp_path, widths, cut_index):
    """Rows without an active unit have one logit. Others round to it, or the servers split it."""
    layers = list_layers(*widths)
    model = {"silo": layers[:cut_index], "server": layers[cut_index:]}
    job = {"model": model, "training": {"batch_size": 512}}
    check_final_metrics(*train_one_step(tmp_path, job))


@pytest.mark.parametrize(("feature_scale", "warning_count"), [(1, 0), (1500, 1)])
def test_local_run_prints_a_warning_if_the_bounds_may_not_hold(
    tmp_path, feature_scale, warning_count
):
    job = {"model": {"server": list_layers(1)}, "training": {"steps": 1}}
    workspace = create_workspace(tmp_path, job=job)
    table = create_table(4000, seed=1)
    for name in "f0", "f1", "f2":
        values = table[name].to_numpy() * feature_scale
        table = table.drop_columns(name).append_column(name, [values])
    path = workspace.data_directory / "validation" / "bank-001.parquet"
    path.parent.mkdir()
    pyarrow.parquet.write_table(table, path)
    process = run_cli("local", *workspace.get_arguments())
    assert process.returncode == 0, process.stderr
    assert process.stderr.count("warning: bank-001: fixed-point rounding") == warning_count


def test_early_stopping_equals_the_reference(tmp_path):
    stopping = {"metric": "roc_auc", "patience": 2, "min_delta": 0.2}
    job = STOPPING_JOB | {"validation": {"interval": 1, "early_stopping": stopping}}
    workspace = create_workspace(tmp_path, job=job)
    result, reference = workspace.run_cluster(worker_count=2), workspace.run_reference()
    assert {key: result[key] for key in reference} == reference
    assert result["steps"] == 3


def test_only_stored_runs_stop_on_a_difference_within_the_bounds(tmp_path):
    workspace = create_workspace(tmp_path, job=STOPPING_JOB)

    def train_centrally(rules):
        job = load_job(workspace.job_path).replace_rules(rules)
        return run_reference(job, workspace.data_directory, tmp_path / str(rules.setup_version))

    stored = train_centrally(RunRules(setup_version=3))
    # Commit 1c6404f gave these values. Its bins hid the improvement of the first steps.
    assert (stored["steps"], stored["validation"]["roc_auc"]) == (3, 0.6893314616599404)
    assert train_centrally(RunRules(setup_version=5))["steps"] == 12
    assert train_centrally(RunRules())["steps"] == 40
