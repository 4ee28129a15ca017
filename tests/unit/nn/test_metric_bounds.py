"""The bounds of the ranking metrics against scikit-learn, and their effect on early stopping."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.inspection.formatting import format_metrics
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.losses import compute_scores
from duotrain.nn.metrics.early_stopping import create_early_stopping_state, update_early_stopping
from duotrain.nn.metrics.metric_bounds import BOUND_NAMES, compute_logit_margins, get_bounds
from duotrain.nn.metrics.reduced_summary import reduce_histogram
from duotrain.nn.metrics.sub_bins import refine_summary
from duotrain.nn.metrics.summary import compute_metrics, get_sums_size, summarize_scores
from duotrain.training.best_validation import Candidate
from support.ranking_oracle import check_ranking_bounds, compute_ranking_metrics

CENTERS = [0, 0.3, -4, 12, -28, 28, 36, 60, -508, -745, 1020, -1e9]
"""Bin and octave boundaries, and logits at which a float64 probability saturates."""


def create_job(class_count=1, false_positive_rate=0.01, weight_limit=16, stopping_metric="loss"):
    return parse_job(f"""
        data = {{ label = "y", numeric = ["x"] }}
        model.server = [{{ type = "linear", out_features = {class_count} }}]
        model.loss.type = "{"bce" if class_count == 1 else "cross_entropy"}"
        training = {{ batch_size = 8, steps = 100 }}
        precision.weight_limit = {weight_limit}
        [validation]
        false_positive_rate = {false_positive_rate}
        interval = 1
        early_stopping = {{ metric = "{stopping_metric}", patience = 2, min_delta = 0.01 }}
    """)


def compute_plain_metrics(job, logits, labels):
    key_arrays = []
    summary = summarize_scores(job, logits, labels, key_arrays)
    return compute_metrics(job, refine_summary(job, summary, key_arrays))


def compute_private_metrics(job, logits, labels):
    sums, histogram = np.split(summarize_scores(job, logits, labels), [get_sums_size(job)])
    reduced = run_immediately(reduce_histogram(PlainEngine(), job, histogram))
    return compute_metrics(job, np.concatenate([sums, reduced]))


def draw_rows(generator, class_count):
    """Return logits in a few clusters, often with ties, and labels that include every class."""
    label_count = max(2, class_count)
    row_count = label_count + generator.choice([0, 3, 30, 1000])
    labels = (generator.random(row_count) ** generator.choice([1, 8]) * label_count).astype(int)
    labels[:label_count] = np.arange(label_count)
    offsets = generator.normal(size=(row_count, class_count))
    offsets += generator.choice([-2, 0, 2]) * np.eye(label_count)[labels, -class_count:]
    offsets = offsets.round(generator.choice([0, 15]))
    centers = generator.choice(generator.choice(CENTERS, generator.integers(1, 4)), offsets.shape)
    return centers + offsets * generator.choice([0, 1e-6, 0.01, 0.2, 2, 300]), labels.astype(float)


@pytest.mark.parametrize("compute_bounded", [compute_plain_metrics, compute_private_metrics])
@pytest.mark.parametrize("weight_limit", [16, 512])
def test_bounds_enclose_the_metrics_of_all_logits_within_the_margin(compute_bounded, weight_limit):
    for seed in range(100):
        generator = np.random.default_rng([seed, weight_limit])
        rate = generator.choice([0.01, 0.25, 0.5])
        job, (logits, labels) = create_job(1, rate, weight_limit), draw_rows(generator, 1)
        metrics, margins = compute_bounded(job, logits, labels), compute_logit_margins(job, logits)
        signs = 2 * labels[:, None] - 1
        for factors in 0, signs, -signs, generator.uniform(-1, 1, logits.shape):
            scores = compute_scores(job.model.loss, logits + 0.999 * factors * margins)
            check_ranking_bounds(metrics, scores, labels, rate)


@pytest.mark.parametrize(("class_count", "seed_count"), [(2, 60), (3, 60), (9, 40), (128, 3)])
def test_bounds_enclose_the_mean_over_classes(class_count, seed_count):
    job = create_job(class_count)
    for seed in range(seed_count):
        logits, labels = draw_rows(np.random.default_rng([seed, class_count]), class_count)
        scores = compute_scores(job.model.loss, logits)
        check_ranking_bounds(compute_plain_metrics(job, logits, labels), scores, labels)


def test_bounds_enclose_every_order_and_tie_within_a_bin():
    job, labels = create_job(false_positive_rate=0.4), np.array([1.0, 0, 1, 1, 0, 0])
    metrics = compute_plain_metrics(job, np.array([[5.0, 4, 0, 0, 0, 0]]).T, labels)
    orders = [np.array([[5, 4, *ranks]]).T for ranks in itertools.product(range(4), repeat=4)]
    values = [compute_ranking_metrics(scores, labels, 0.4) for scores in orders]
    for name, max_slack in {"average_precision": 0.03, "roc_auc": 1e-12, "recall": 0}.items():
        lower, upper = get_bounds(metrics, name)
        assert -1e-12 <= min(value[name] for value in values) - lower <= max_slack
        assert -1e-12 <= upper - max(value[name] for value in values) <= max_slack


@pytest.mark.parametrize("compute_bounded", [compute_plain_metrics, compute_private_metrics])
def test_bounds_of_a_trained_model_are_narrow(compute_bounded):
    generator = np.random.default_rng(0)
    logits = generator.normal(-5.5, 2, (100_000, 1))
    labels = (generator.logistic(size=len(logits)) < logits[:, 0]).astype(float)
    metrics = compute_bounded(create_job(), logits, labels)
    for name, max_width in {"average_precision": 0.01, "roc_auc": 0.003, "recall": 0.01}.items():
        assert 0 < metrics[f"{name}_upper"] - metrics[f"{name}_lower"] < max_width


@pytest.mark.parametrize("compute_bounded", [compute_plain_metrics, compute_private_metrics])
def test_stored_run_has_the_same_values_without_bounds(compute_bounded):
    job, rows = create_job(), draw_rows(np.random.default_rng(0), 1)
    metrics = compute_bounded(job, *rows)
    expected = {name: value for name, value in metrics.items() if name not in BOUND_NAMES}
    assert compute_bounded(job.replace_rules(RunRules(setup_version=5)), *rows) == expected


@pytest.mark.parametrize(
    ("values", "radius", "expected_index"),
    [
        ([0.8, 0.8, 0.8], 0.001, 2),
        ([0.8, 0.8, 0.79, 0.78], 0.02, None),
        ([0.8, 0.7, 0.8, 0.7], 0.02, 3),
        ([0.8, 0.7, 0.9, 0.8, 0.8], 0.02, 4),
    ],
)
@pytest.mark.parametrize("rules", [RunRules(), RunRules(setup_version=6)])
def test_early_stopping_counts_fully_only_what_the_bounds_prove(
    values, radius, expected_index, rules
):
    job = create_job(stopping_metric="roc_auc").replace_rules(rules)
    state = create_early_stopping_state()
    for index, value in enumerate(values):
        bounds = {"roc_auc_lower": value - radius, "roc_auc_upper": value + radius}
        state, should_stop = update_early_stopping(job, state, {"roc_auc": value} | bounds)
        assert should_stop == (index == expected_index)


def test_printed_bounds_are_rounded_outward():
    metrics = {"row_count": 1200, "recall": 0.5, "recall_lower": 0.49999, "recall_upper": 0.50001}
    assert format_metrics(metrics) == "row_count 1,200, recall 0.5000 (0.4999 to 0.5001)"


@pytest.mark.parametrize(("setup_version", "expected_indexes"), [(7, [4]), (6, [])])
def test_constant_metric_with_wide_bounds_stops_the_run(setup_version, expected_indexes):
    """A stored run keeps its rule, so that its replay ends at the same step."""
    job = create_job(stopping_metric="roc_auc").replace_rules(RunRules(setup_version))
    state, stop_indexes = create_early_stopping_state(), []
    metrics = {"roc_auc": 0.8, "roc_auc_lower": 0.78, "roc_auc_upper": 0.82}
    for index in range(100):
        state, should_stop = update_early_stopping(job, state, metrics)
        stop_indexes += [index] * should_stop
    assert stop_indexes[:1] == expected_indexes


def test_release_best_selects_the_best_step_of_early_stopping():
    job, state = create_job(stopping_metric="roc_auc"), create_early_stopping_state()
    job = replace(job, validation=replace(job.validation, release_best="roc_auc"))
    first = {"roc_auc": 0.8, "roc_auc_lower": 0.7, "roc_auc_upper": 0.9}
    second = {"roc_auc": 0.79, "roc_auc_lower": 0.789, "roc_auc_upper": 0.791}
    state, _ = update_early_stopping(job, state, first)
    is_improvement = update_early_stopping(job, state, second)[0][0] > state[0]
    assert Candidate(1, first, np.zeros(0)).is_exceeded_by(job, second) == is_improvement
