"""The distance between a validation's fixed-point logits and those of `predict`, after training."""

import tracemalloc
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from duotrain import api
from duotrain.config.job import LinearSpec
from duotrain.model_file import read_model
from duotrain.nn.float_model import iterate_layers
from duotrain.nn.losses import compute_losses, compute_scores
from duotrain.nn.metrics.sub_bins import refine_summary
from duotrain.nn.metrics.summary import compute_metrics, summarize_scores
from duotrain.training.model import SplitModel
from duotrain.training.released_scores import ReleasedScores
from duotrain.training.silo_rows import silo_profile
from duotrain.training.silo_rows.silo_data import SiloData
from support.cluster_harness import create_table, create_workspace, write_silos
from support.generators import run_generator
from support.ranking_oracle import check_ranking_bounds, compute_ranking_metrics
from support.scale_harness import list_layers

ROW_COUNT = 600
ADAM = {"steps": 200, "optimizer": {"type": "adam", "lr": 0.01}}
JOBS = {
    "sgd": {"training": {"steps": 200}},
    "private": {"model": {"silo": [], "server": list_layers(16, 1)}, "training": ADAM},
    "deep": {"model": {"silo": list_layers(16), "server": list_layers(8, 8, 1)}, "training": ADAM},
    "deep_private": {
        "model": {"silo": [], "server": list_layers(32, 32, 32, 32, 16, 1)},
        "training": ADAM,
    },
    "coarse": {"training": ADAM, "precision": {"weight_limit": 512}},
    "regression": {
        "model": {"silo": list_layers(512), "server": list_layers(32, 1), "loss": {"type": "mse"}},
        "training": {"steps": 60, "optimizer": {"type": "adam", "lr": 0.003}},
        "precision": {"weight_limit": 512},
    },
}


class TrainedRun:
    """A reference run that validates its training rows, and the scores of those rows."""

    def __init__(self, directory, job_name):
        table = create_table(ROW_COUNT)
        if job_name == "regression":
            table = table.drop_columns("is_fraud").append_column("is_fraud", table["f0"])
        workspace = create_workspace(directory, (ROW_COUNT,), JOBS[job_name], table)
        data_directory, run_directory = workspace.data_directory, workspace.run_directory
        write_silos(data_directory / "validation", table, (ROW_COUNT,))
        with mock.patch.object(silo_profile, "COPIED_SHARE", 2):
            result = api.train_reference(workspace.job_path, data_directory, run_directory)
        data_path, scores_path = data_directory / "bank-000.parquet", directory / "scores.parquet"
        api.predict_file(run_directory, data_path, scores_path)
        self.metrics, self.labels = result["validation"], table["is_fraud"].to_numpy()
        self.scores = pq.read_table(scores_path)["score"].to_numpy()
        self.model = read_model(run_directory / "model.safetensors")
        data = SiloData(self.model.job, data_path, None, directory / "cache", isolate=False)
        data.scan_files()
        data.open_tables(self.model.statistics)
        self.cache_directory = data.cache_directory
        self.chunk = data.read_chunk(np.arange(ROW_COUNT), 0)

    def score_rows(self):
        scores = ReleasedScores(SplitModel(self.model.job), self.model, self.cache_directory)
        scores.add_chunk(self.chunk)
        return scores


def compute_logits_and_error_bounds(model, rows):
    """Evaluate the model, and the recurrence of docs/metric-bounds.md for each row."""
    parts, embedded_width = [rows.numeric / 2**16], 0
    for index, (name, spec) in enumerate(sorted(model.job.data.categorical.items())):
        table = model.tensors.get(f"embeddings.{name}.weight", np.eye(spec.category_count))
        parts.append(table[rows.categories[:, index]])
        embedded_width += spec.embedding_dim or 0
    values, errors = np.hstack(parts), np.sqrt(embedded_width) * (2.0**-17 + 2.0**-21)
    weight_error, value_error = 2.0**-21, 2.0**-17
    for name, spec, width in iterate_layers(model.job):
        norms = np.hypot(np.linalg.norm(values, axis=1), 1)
        if name == "server.0":
            weight_error, value_error = model.job.get_weight_limit() / 2**21, norms / 2**13
            errors = errors + value_error * np.sqrt(width)
        if not isinstance(spec, LinearSpec):
            values = np.maximum(values, 0)
            continue
        weight = model.tensors[f"{name}.weight"]
        unit_errors = weight_error * np.sqrt(width + 1) * (norms + errors) + value_error
        errors = np.linalg.norm(weight, 2) * errors + np.sqrt(len(weight)) * unit_errors
        values = values @ weight.T + model.tensors[f"{name}.bias"]
    return values, errors


@pytest.mark.parametrize("job_name", JOBS)
def test_validation_logits_are_within_the_bound_from_the_weight_norms(tmp_path, job_name):
    run = TrainedRun(tmp_path, job_name)
    scores = run.score_rows()
    rounded = scores.compute_fixed_point_logits(run.chunk)
    losses = compute_losses(run.model.job.model.loss, rounded, run.chunk.rows.labels)
    assert run.metrics["loss"] == pytest.approx(losses.mean(), rel=1e-5)
    logits, error_bounds = compute_logits_and_error_bounds(run.model, run.chunk.rows)
    errors = np.abs(logits - rounded)[:, 0]
    assert (errors <= error_bounds).all()
    assert run_generator(scores.compute_metrics())["max_logit_error"] == pytest.approx(errors.max())


@pytest.mark.parametrize("job_name", ["sgd", "private", "deep", "deep_private", "coarse"])
def test_bounds_enclose_the_metrics_of_predict(tmp_path, job_name):
    run = TrainedRun(tmp_path, job_name)
    check_ranking_bounds(run.metrics, run.scores[:, None], run.labels)
    own = run_generator(run.score_rows().compute_metrics())
    expected = compute_ranking_metrics(run.scores[:, None], run.labels)
    assert {name: own[name] for name in expected} == pytest.approx(expected, rel=1e-12)
    assert own["outside_margin_count"] == 0


def test_final_loss_equals_that_of_predict_at_the_largest_weight_limit(tmp_path):
    run = TrainedRun(tmp_path, "regression")
    own, expected = (
        run_generator(run.score_rows().compute_metrics()),
        np.mean((run.scores - run.labels) ** 2),
    )
    assert own["loss"] == pytest.approx(expected, rel=1e-9)
    assert abs(np.sqrt(run.metrics["loss"]) - np.sqrt(expected)) <= own["max_logit_error"]


def test_rows_that_rounding_moves_beyond_the_margin_are_counted(tmp_path):
    """A large input without a weight coarsens the row's other inputs, but not its margin."""
    run = TrainedRun(tmp_path, "private")
    run.model.tensors["server.0.weight"][:, 0] = 0
    run.chunk.rows.numeric[:20, 0] = 4000 * 2**16
    assert 10 < run_generator(run.score_rows().compute_metrics())["outside_margin_count"] <= 20


def test_memory_of_a_validation_does_not_grow_with_its_rows(tmp_path):
    """1 GB leaves about 2 bytes for each of a bank's 214 million rows."""
    run = TrainedRun(tmp_path, "sgd")
    scores = run.score_rows()
    tracemalloc.start()
    try:
        for _ in range(100):
            scores.add_chunk(run.chunk)
        assert tracemalloc.get_traced_memory()[0] < 2 * 100 * ROW_COUNT
    finally:
        tracemalloc.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the margin ignores a row's norm")
def test_bounds_enclose_the_metrics_of_rows_with_a_huge_input(tmp_path):
    run = TrainedRun(tmp_path, "private")
    run.model.tensors["server.0.weight"][:, 0] = 0
    run.chunk.rows.numeric[:, 0] = 4000 * 2**16
    job, labels, key_arrays = run.model.job, run.chunk.rows.labels, []
    rounded = run.score_rows().compute_fixed_point_logits(run.chunk)
    summary = summarize_scores(job, rounded, labels, key_arrays)
    metrics = compute_metrics(job, refine_summary(job, summary, key_arrays))
    logits, _ = compute_logits_and_error_bounds(run.model, run.chunk.rows)
    check_ranking_bounds(metrics, compute_scores(job.model.loss, logits), run.labels)


def test_models_with_equal_validation_logits_can_rank_ordinary_rows_in_opposite_orders(tmp_path):
    """So only bounds of 0 and 1 follow from these rows and logits, although no input is huge."""
    run = TrainedRun(tmp_path, "private")
    tensors, rows, labels = run.model.tensors, run.chunk.rows, np.arange(ROW_COUNT) % 2
    rows.numeric[:] = 8 * 2**16 * labels[:, None]
    rows.numeric[:, 0] = np.arange(ROW_COUNT) * 2**16 // ROW_COUNT
    validation_logits, roc_aucs = [], []
    for sign in 1, -1:
        for tensor in tensors.values():
            tensor[:] = 0
        tensors["server.0.weight"][0, 0] = 1
        tensors["server.0.weight"][1:, 1:] = 0.49 * 2**-15  # The servers round these to 0.
        tensors["server.2.weight"][0] = [2**-5] + [8 * sign] * 15
        validation_logits.append(run.score_rows().compute_fixed_point_logits(run.chunk))
        logits, _ = compute_logits_and_error_bounds(run.model, rows)
        roc_aucs.append(compute_ranking_metrics(logits, labels)["roc_auc"])
    assert np.array_equal(*validation_logits)
    assert roc_aucs == [1, 0]
