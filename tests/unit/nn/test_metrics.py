"""Metrics against scikit-learn, the additivity of summaries, and early stopping."""

import json

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.special import expit, softmax
from sklearn import metrics as sklearn_metrics

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.nn.metrics.early_stopping import create_early_stopping_state, update_early_stopping
from duotrain.nn.metrics.summary import (
    compute_metrics,
    get_curve,
    get_summary_size,
    summarize_scores,
)


def create_job(loss="bce", output_width=1, validation=""):
    return parse_job(f"""
        data = {{ label = "y", numeric = ["x"] }}
        model.server = [{{ type = "linear", out_features = {output_width} }}]
        model.loss.type = "{loss}"
        training = {{ batch_size = 8, steps = 100 }}
        [validation]
        {validation}
    """)


def draw_binary_rows(row_count, positive_rate, scale=1.0, offset=0.0):
    generator = np.random.default_rng(1)
    labels = (generator.random(row_count) < positive_rate).astype(np.float64)
    return (generator.normal(size=row_count) + 3 * labels)[:, None] * scale + offset, labels


@pytest.mark.parametrize(
    ("positive_rate", "scale", "offset"), [(0.002, 2, -9), (0.3, 0.5, 0), (0.02, 60, -100)]
)
def test_binary_metrics_are_close_to_scikit_learn(positive_rate, scale, offset):
    job = create_job(validation="false_positive_rate = 0.005")
    logits, labels = draw_binary_rows(100_000, positive_rate, scale, offset)
    metrics = compute_metrics(job, summarize_scores(job, logits, labels))
    false_positive_rates, recalls, _ = sklearn_metrics.roc_curve(labels, logits)
    expected_precision = sklearn_metrics.average_precision_score(labels, logits)
    expected_loss = np.logaddexp(0, (1 - 2 * labels) * logits[:, 0]).mean()
    assert (metrics["row_count"], metrics["positive_count"]) == (100_000, labels.sum())
    assert metrics["loss"] == pytest.approx(expected_loss, rel=1e-12)
    assert metrics["average_precision"] == pytest.approx(expected_precision, abs=2e-3)
    assert metrics["roc_auc"] == pytest.approx(
        sklearn_metrics.auc(false_positive_rates, recalls), abs=1e-4
    )
    assert metrics["recall"] == pytest.approx(recalls[false_positive_rates <= 0.005][-1], abs=6e-3)


def test_tied_logits_give_scikit_learns_values():
    job = create_job()
    logits, labels = draw_binary_rows(2000, 0.1)
    logits = logits.round()
    metrics = compute_metrics(job, summarize_scores(job, logits, labels))
    expected = sklearn_metrics.average_precision_score(labels, expit(logits))
    assert metrics["average_precision"] == pytest.approx(expected)
    assert metrics["roc_auc"] == pytest.approx(sklearn_metrics.roc_auc_score(labels, logits))


@pytest.mark.parametrize("class_count", [3, 20, 128])
def test_multiclass_metrics_are_close_to_scikit_learn(class_count):
    job = create_job("cross_entropy", class_count)
    generator = np.random.default_rng(2)
    labels = generator.integers(class_count, size=5000)
    one_hot = np.eye(class_count)[labels]
    logits = generator.normal(size=one_hot.shape) + 2 * one_hot
    summary = summarize_scores(job, logits, labels.astype(np.float64))
    metrics, probabilities = compute_metrics(job, summary), softmax(logits, axis=1)
    assert len(summary) == get_summary_size(job)
    assert metrics["accuracy"] == (logits.argmax(axis=1) == labels).mean()
    assert metrics["loss"] == pytest.approx(sklearn_metrics.log_loss(labels, probabilities))
    expected = sklearn_metrics.average_precision_score(one_hot, probabilities)
    assert metrics["average_precision"] == pytest.approx(expected, abs=1e-3)
    expected = sklearn_metrics.roc_auc_score(one_hot, probabilities)
    assert metrics["roc_auc"] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("setup_version", [2, 3])
@pytest.mark.parametrize("class_count", [129, 4096])
def test_no_ranking_metric_is_reported_from_coarse_bins(class_count, setup_version):
    job = create_job("cross_entropy", class_count).replace_rules(RunRules(setup_version))
    logits = np.random.default_rng(2).normal(size=(50, class_count))
    summary = summarize_scores(job, logits, logits.argmax(axis=1).astype(np.float64))
    assert len(summary) == get_summary_size(job)
    assert compute_metrics(job, summary).keys() == {"row_count", "loss", "accuracy"}
    assert get_curve(job, summary) == {"recall": [], "precision": []}


def test_large_margins_keep_their_rank():
    job = create_job("cross_entropy", 2)
    margins, labels = draw_binary_rows(50_000, 0.2, 20, -100)
    logits = np.hstack([np.zeros_like(margins), margins])
    metrics = compute_metrics(job, summarize_scores(job, logits, labels))
    expected = sklearn_metrics.roc_auc_score(labels, margins)
    assert metrics["roc_auc"] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("offset", [0.0, -1e5])
def test_regression_metrics_equal_scikit_learn(offset):
    job = create_job("mse")
    labels, errors = np.random.default_rng(3).normal(size=(2, 1000))
    labels += offset
    outputs = labels + errors / 2
    summary = summarize_scores(job, outputs[:, None], labels)
    assert compute_metrics(job, summary) == pytest.approx(
        {
            "row_count": 1000,
            "loss": sklearn_metrics.mean_squared_error(labels, outputs),
            "mean_absolute_error": sklearn_metrics.mean_absolute_error(labels, outputs),
            "r2": sklearn_metrics.r2_score(labels, outputs),
        }
    )
    assert get_curve(job, summary) == {"recall": [], "precision": []}


@pytest.mark.parametrize(("loss", "width"), [("focal", 1), ("cross_entropy", 3), ("mse", 1)])
@settings(max_examples=15, deadline=None)
@given(cuts=st.lists(st.integers(0, 60), max_size=4), exponent=st.integers(-30, 46))
def test_summaries_add_exactly_over_any_cut(loss, width, cuts, exponent):
    job = create_job(loss, width)
    generator = np.random.default_rng(4)
    logits = generator.normal(size=(60, width)) * 2.0**exponent
    labels = generator.integers(2, size=60).astype(np.float64)
    parts = np.split(np.arange(60), sorted(cuts))
    total = sum(summarize_scores(job, logits[part], labels[part]) for part in parts)
    np.testing.assert_array_equal(total, summarize_scores(job, logits, labels))
    assert total.shape == (get_summary_size(job),)
    json.dumps(compute_metrics(job, total), allow_nan=False)


def test_undefined_metrics_are_absent():
    job, regression_job = create_job(), create_job("mse")
    logits, labels = draw_binary_rows(10, 0.0)
    summary = summarize_scores(job, logits, labels)
    assert set(compute_metrics(job, summary)) == {"row_count", "positive_count", "loss"}
    assert get_curve(job, summary) == {"recall": [], "precision": []}
    assert compute_metrics(job, summarize_scores(job, logits[:0], labels[:0])) == {"row_count": 0}
    summary = summarize_scores(regression_job, logits, labels + 0.1)
    assert "r2" not in compute_metrics(regression_job, summary)


def test_curve_is_short_and_integrates_to_the_average_precision():
    job = create_job()
    summary = summarize_scores(job, *draw_binary_rows(50_000, 0.1))
    curve = get_curve(job, summary)
    assert len(curve["recall"]) <= 200
    assert curve["recall"][-1] == 1
    area = np.diff(curve["recall"], prepend=0) @ curve["precision"]
    assert area == pytest.approx(compute_metrics(job, summary)["average_precision"], abs=0.01)


@pytest.mark.parametrize(
    ("metric", "values", "expected"),
    [
        ("loss", [1.0, 0.95, 0.8, 0.75, 0.9], [False, False, False, False, True]),
        ("roc_auc", [0.5, 0.7, 0.6, None, 0.75], [False, False, False, False, True]),
        ("recall", [0.0, 0.06, 0.12, 0.18, 0.24], [False] * 5),
    ],
)
def test_early_stopping_counts_validations_without_improvement(metric, values, expected):
    options = f'early_stopping = {{ metric = "{metric}", patience = 2, min_delta = 0.1 }}'
    job = create_job(validation=f"interval = 5\n{options}")
    state, decisions = create_early_stopping_state(), []
    for value in values:
        metrics = {} if value is None else {metric: value}
        state, should_stop = update_early_stopping(job, state, metrics)
        decisions.append(should_stop)
    assert decisions == expected
