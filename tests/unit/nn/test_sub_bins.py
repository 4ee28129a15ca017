"""Ranking metrics from sub-bins: accuracy, additivity, shares and false sums."""

import numpy as np
import pytest
from sklearn import metrics as sklearn_metrics

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.losses import compute_class_log_odds
from duotrain.nn.metrics.sub_bins import (
    count_sub_bins,
    get_sub_bin_sum_size,
    reduce_sub_bins,
    refine_summary,
)
from duotrain.nn.metrics.summary import compute_metrics, get_curve, summarize_scores
from duotrain.ring.prg import Stream
from support.mpc_harness import ExtremeStream, run_on_shares
from support.ranking_oracle import check_ranking_bounds, check_ranking_tolerance


def create_job(class_count=1):
    return parse_job(f"""
        data = {{ label = "y", numeric = ["x"] }}
        model.server = [{{ type = "linear", out_features = {class_count} }}]
        model.loss.type = "{"bce" if class_count == 1 else "cross_entropy"}"
        training = {{ batch_size = 8, steps = 100 }}
    """)


def draw_binary_rows(seed, row_count, mean_risk, logit_deviation):
    generator = np.random.default_rng(seed)
    risks = generator.normal(mean_risk, 2, row_count)
    labels = (generator.logistic(size=row_count) < risks).astype(np.float64)
    return risks[:, None] * logit_deviation / 2, labels


def draw_class_rows(class_count, row_count, logit_deviation):
    generator = np.random.default_rng(class_count)
    labels = generator.integers(max(2, class_count), size=row_count)
    logits = generator.normal(size=(row_count, class_count))
    logits += 2 * (labels[:, None] == np.arange(class_count))
    return logits * logit_deviation, labels.astype(np.float64)


def compute_refined_summary(job, logits, labels):
    key_arrays = []
    return refine_summary(job, summarize_scores(job, logits, labels, key_arrays), key_arrays)


def check_rows(logits, labels, check_metrics=check_ranking_tolerance):
    job = create_job(logits.shape[1])
    metrics = compute_metrics(job, compute_refined_summary(job, logits, labels))
    scores = logits if logits.shape[1] == 1 else compute_class_log_odds(logits)
    check_metrics(metrics, scores, labels)


@pytest.mark.parametrize("logit_deviation", [2, 0.05])
def test_metrics_of_a_small_holdout_are_within_the_tolerance(logit_deviation):
    for seed in range(30):
        check_rows(*draw_binary_rows(seed, 8000, -5.5, logit_deviation))


@pytest.mark.parametrize(
    ("row_count", "mean_risk", "logit_deviation"),
    [(100, -2, 2), (200_000, -9, 2), (200_000, -5.5, 0.05), (200_000, -5.5, 0.002)],
)
def test_other_holdouts_are_within_the_tolerance(row_count, mean_risk, logit_deviation):
    for seed in range(3):
        check_rows(*draw_binary_rows(seed, row_count, mean_risk, logit_deviation))


@pytest.mark.parametrize("class_count", [2, 3, 5, 8])
def test_untrained_classifier_is_within_the_tolerance(class_count):
    check_rows(*draw_class_rows(class_count, 5000, 0.02))


def test_untrained_classifier_with_9_classes_is_within_the_bounds():
    check_rows(*draw_class_rows(9, 5000, 0.02), check_ranking_bounds)


def test_100_rows_with_nearly_equal_logits_are_within_the_bounds():
    for seed in range(30):
        check_rows(*draw_binary_rows(seed, 100, -2, 0.002), check_ranking_bounds)


def test_equal_logits_stay_tied():
    job, (logits, labels) = create_job(), draw_binary_rows(0, 8000, -3, 0.05)
    logits = logits.round(3)
    metrics = compute_metrics(job, compute_refined_summary(job, logits, labels))
    expected = sklearn_metrics.average_precision_score(labels, logits)
    assert metrics["average_precision"] == pytest.approx(expected, rel=0, abs=1e-9)
    assert metrics["roc_auc"] == pytest.approx(sklearn_metrics.roc_auc_score(labels, logits))


@pytest.mark.parametrize("class_count", [1, 3])
@pytest.mark.parametrize("label_factor", [0, 1])
def test_refined_summary_adds_only_three_words_per_class(class_count, label_factor):
    job, (logits, labels) = create_job(class_count), draw_class_rows(class_count, 500, 0.05)
    summary = summarize_scores(job, logits, labels * label_factor)
    refined = compute_refined_summary(job, logits, labels * label_factor)
    assert np.array_equal(refined[: -3 * class_count], summary)
    assert get_curve(job, refined) == get_curve(job, summary)
    assert list(compute_metrics(job, refined)) == list(compute_metrics(job, summary))


@pytest.mark.parametrize("setup_version", [1, 2, 3])
def test_earlier_setup_version_has_no_sub_bins(setup_version):
    job, rows = create_job().replace_rules(RunRules(setup_version)), draw_class_rows(1, 500, 0.05)
    assert get_sub_bin_sum_size(job) == 0
    assert np.array_equal(compute_refined_summary(job, *rows), summarize_scores(job, *rows))


@pytest.mark.parametrize("class_count", [1, 8])
@pytest.mark.parametrize("logit_deviation", [0, 0.05, 300, 1e15])
def test_counts_add_exactly_over_a_cut(class_count, logit_deviation):
    job, key_arrays = create_job(class_count), []
    rows = draw_class_rows(class_count, 40_000, logit_deviation)
    summary = summarize_scores(job, *rows, key_arrays)
    terms = [count_sub_bins(job, summary, [keys]) for keys in np.split(key_arrays[0], [1, 1, 700])]
    assert np.array_equal(sum(terms), count_sub_bins(job, summary, key_arrays))
    assert sum(terms).reshape(class_count, -1).sum(axis=1).tolist() == [40_000] * class_count


@pytest.mark.parametrize("class_count", [1, 8])
@pytest.mark.parametrize(("low", "high"), [(0, 0), (1, 1), (-1, 3), (-(2**63), 2**63 - 1)])
def test_false_summary_raises_no_exception(class_count, low, high):
    """A deviating server could otherwise test whether a bank has a row in a given bin."""
    job, key_arrays = create_job(class_count), []
    size = len(summarize_scores(job, *draw_class_rows(class_count, 500, 1000), key_arrays))
    summary = np.random.default_rng(0).integers(low, high, size, endpoint=True)
    counts = count_sub_bins(job, summary, key_arrays)
    assert counts.reshape(class_count, -1).sum(axis=1).tolist() == [500] * class_count
    assert "row_count" in compute_metrics(job, np.append(summary, summary[: 3 * class_count]))


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("class_count", [1, 3])
def test_reduction_on_shares_equals_the_plain_one(class_count, stream_type):
    job, key_arrays = create_job(class_count), []
    summary = summarize_scores(job, *draw_class_rows(class_count, 5000, 0.05), key_arrays)
    counts = count_sub_bins(job, summary, key_arrays)

    async def reduce_counts(engine, counts):
        return await reduce_sub_bins(engine, job, counts)

    expected = run_immediately(reduce_counts(PlainEngine(), counts))
    assert np.array_equal(run_on_shares(reduce_counts, counts, stream_type=stream_type), expected)
