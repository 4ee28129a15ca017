"""Validation metrics, computed from a summary that adds exactly over any cut of the rows.

A summary is a few multi-word sums, followed by one logit histogram per ranked class. The servers
add the silos' summaries on shares, and every silo derives identical metrics from the total. If
the job hides its logits, the silos get a *reduced* summary instead; see reduced_summary.py.
Otherwise they get a *refined* one, which ends with each class's numerators; see sub_bins.py.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from itertools import zip_longest

import numpy as np

from duotrain.config.job import CrossEntropySpec, Job, MseSpec
from duotrain.nn.losses import compute_class_log_odds, compute_losses, standardize_targets
from duotrain.nn.metrics.histograms import (
    RankingCurve,
    build_ranking_curve,
    count_logits,
    encode_keys,
    get_histogram_size,
)
from duotrain.nn.metrics.metric_bounds import BOUND_NAMES, RANKING_METRIC_NAMES, compute_bounds
from duotrain.ring.types import Floats, Words

# Each sum has 7 limbs of 30 bits: terms from 2**-60 to 2**150, over at most 2**31 rows.
LIMB_BITS = 30
LIMB_COUNT = 7
_SUM_FRACTION_BITS = 60
# Bins are 2**-7 wide near logit 0. Coarser ones miss the stated tolerance, so the class limit keeps
# a summary within 2**21 words. Setup versions 1 and 2 divided a budget of bits among the classes.
_MAX_RESOLUTION_BITS = 9
_MAX_RANKED_CLASS_COUNT = 128
_RESOLUTION_BITS_BUDGET = 12
_MAX_REFINED_CLASS_COUNT = 8  # Bounds one task's material, and a silo's keys per row.
_CURVE_POINT_COUNT = 200
COARSE_HISTOGRAM_SIZE = get_histogram_size(3)
"""A reduced summary's bins are 0.5 wide up to a logit of 4, and 1 up to 12."""
NUMERATOR_COUNT = 3
RATIO_BITS = 30


def get_limb_layout(job: Job) -> tuple[int, int, int]:
    """Return the number of sums at the start of a summary, their limb count and a limb's bits."""
    return len(get_sum_names(job)), LIMB_COUNT, LIMB_BITS


def get_summary_size(job: Job) -> int:
    """Return the number of words in a summary."""
    histogram_size = get_histogram_size(_get_resolution_bits(job))
    return get_sums_size(job) + count_histograms(job) * histogram_size


def get_sums_size(job: Job) -> int:
    """Return the number of words before a summary's histograms."""
    return len(get_sum_names(job)) * LIMB_COUNT


def get_reduced_size(job: Job) -> int:
    """A reduced summary has the sums, a coarse histogram and the ranking metrics' numerators."""
    ranking_size = COARSE_HISTOGRAM_SIZE + len(_get_ranking_names(job))
    return get_sums_size(job) + ranking_size * _has_ranking_metrics(job)


def count_refined_classes(job: Job) -> int:
    """Return the number of histograms that a party with logits divides into sub-bins.

    Sub-bins need the summary before its commit, and under `defer` no silo may unmask such a sum.
    """
    if not job.get_rules().has_sub_bins or job.training.straggler_policy == "defer":
        return 0
    count = count_histograms(job)
    return count if count <= _MAX_REFINED_CLASS_COUNT else 0


def summarize_labels(job: Job, labels: Floats) -> Words:
    """Return a summary's sums, with zeros for those that depend on the logits."""
    terms = _compute_label_terms(job, labels)
    return np.concatenate([_sum_limbs(terms.get(name, labels[:0])) for name in get_sum_names(job)])


def summarize_scores(
    job: Job,
    logits: Floats,
    labels: Floats,
    key_arrays: list[Words] | None = None,
    row_weights: Floats | None = None,
) -> Words:
    """Return the summary of the rows with these [n, k] `logits` and [n] `labels`.

    If the job has sub-bins, append the rows' [n, k] keys to `key_arrays`. `row_weights` multiply
    only the losses.
    """
    loss = job.model.loss
    terms = _compute_label_terms(job, labels) | {"loss": compute_losses(loss, logits, labels)}
    if row_weights is not None:
        terms["loss"] *= row_weights
    if isinstance(loss, MseSpec):
        terms["absolute_error"] = np.abs(logits[:, 0] - terms["label"])
    elif isinstance(loss, CrossEntropySpec):
        terms["correct"] = (logits.argmax(axis=1) == labels).astype(np.float64)
    ranked_columns = list_ranked_columns(job, logits, labels)
    if key_arrays is not None and count_refined_classes(job):
        key_arrays.append(np.column_stack([encode_keys(*column) for column in ranked_columns]))
    resolution_bits = _get_resolution_bits(job)
    return np.concatenate(
        [_sum_limbs(terms[name]) for name in get_sum_names(job)]
        + [count_logits(*column, resolution_bits) for column in ranked_columns]
    )


def list_ranked_columns(job: Job, logits: Floats, labels: Floats) -> list[tuple[Floats, Words]]:
    """Return the rows' log odds and binary labels, for each class with a histogram."""
    count = count_histograms(job)
    if not isinstance(job.model.loss, CrossEntropySpec):
        return [(logits[:, 0], (labels > 0).astype(np.int64))] * count
    log_odds = compute_class_log_odds(logits)
    return [(log_odds[:, index], (labels == index).astype(np.int64)) for index in range(count)]


def compute_metrics(job: Job, summary: Words) -> dict[str, float]:
    """Return the metrics of a summary, or of a sum of summaries.

    A metric that the rows do not define is absent, such as "roc_auc" without a positive row.
    With several classes, the ranking metrics are means over the one-against-rest problems.
    """
    sums = _decode_sums(job, summary)
    row_count = sums["row_count"]
    metrics: dict[str, float] = {"row_count": int(row_count)}
    if not row_count:
        return metrics
    metrics["loss"] = max(0.0, float(sums["loss"] / row_count))  # On shares, a term may be -2**-30.
    if isinstance(job.model.loss, MseSpec):
        standardized_error = float(sums["absolute_error"] / row_count)
        metrics["mean_absolute_error"] = standardized_error * job.model.loss.target_std
        if job.data.weight:  # r2 would compare a weighted sum with an unweighted one.
            return metrics
        label_variation = sums["squared_label"] - sums["label"] ** 2 / row_count
        # Each squared label was rounded to float64 and to the sums' resolution.
        if label_variation > sums["squared_label"] / 2**50 + row_count / 2**_SUM_FRACTION_BITS:
            metrics["r2"] = float(1 - sums["loss"] / label_variation)
        return metrics
    curves = _build_curves(job, summary)
    if isinstance(job.model.loss, CrossEntropySpec):
        metrics["accuracy"] = float(sums["correct"] / row_count)
    else:
        metrics["positive_count"] = int(curves[0].true_positives[-1:].sum())
    class_values = [
        _compute_ranking_metrics(job, curve, get_histograms(job, summary)[index], numerators)
        for index, (curve, numerators) in enumerate(
            zip_longest(curves, _get_numerators(job, summary))
        )
        if curve.has_both_classes
    ]
    return metrics | average_classes(_get_ranking_names(job), class_values)


def average_classes(
    names: Sequence[str], class_values: Sequence[Sequence[float]]
) -> dict[str, float]:
    """Return the mean of each named value over the classes, or nothing without a class."""
    columns = zip(names, zip(*class_values, strict=True), strict=False)
    return {name: math.fsum(values) / len(values) for name, values in columns}


def get_curve(job: Job, summary: Words) -> dict[str, list[float]]:
    """Return at most 200 points of the precision-recall curve, in order of increasing recall.

    With several classes, the curve pools all one-against-rest decisions. Both lists are empty
    without ranking metrics, in an evaluation, and unless there are positive and negative rows.
    """
    if _has_ranking_metrics(job) and not job.training.is_evaluation:
        curve = build_ranking_curve(get_histograms(job, summary).sum(axis=0))
        if curve.has_both_classes:
            levels = np.arange(1, _CURVE_POINT_COUNT + 1) / _CURVE_POINT_COUNT
            indexes = np.unique(np.searchsorted(curve.recall, levels))
            return {
                "recall": curve.recall[indexes].round(5).tolist(),
                "precision": curve.precision[indexes].round(5).tolist(),
            }
    return {"recall": [], "precision": []}


def get_sum_names(job: Job) -> tuple[str, ...]:
    if isinstance(job.model.loss, MseSpec):
        return ("row_count", "loss", "absolute_error", "label", "squared_label")
    if isinstance(job.model.loss, CrossEntropySpec):
        return ("row_count", "loss", "correct")
    return ("row_count", "loss")


def get_histograms(job: Job, summary: Words) -> Words:
    stop = len(summary) - _get_numerators(job, summary).size
    return summary[get_sums_size(job) : stop].reshape(count_histograms(job), -1)


def _has_ranking_metrics(job: Job) -> bool:
    return 0 < count_histograms(job) <= _MAX_RANKED_CLASS_COUNT


def count_histograms(job: Job) -> int:
    count = 0 if isinstance(job.model.loss, MseSpec) else job.get_output_width()
    return (
        count if count <= _MAX_RANKED_CLASS_COUNT or not job.get_rules().has_fine_histograms else 0
    )


def _get_resolution_bits(job: Job) -> int:
    if job.get_rules().has_fine_histograms:
        return _MAX_RESOLUTION_BITS
    class_bits = (job.get_output_width() - 1).bit_length()
    return min(_MAX_RESOLUTION_BITS, _RESOLUTION_BITS_BUDGET - class_bits)


def _get_ranking_names(job: Job) -> tuple[str, ...]:
    return RANKING_METRIC_NAMES + BOUND_NAMES * job.get_rules().has_metric_bounds


def _get_numerators(job: Job, summary: Words) -> Words:
    """Return a row per class, or no rows. The log of an upgraded run has several forms."""
    summary_size = get_summary_size(job)
    if len(summary) == get_reduced_size(job) != summary_size:
        return summary[None, -len(_get_ranking_names(job)) :]
    class_count = count_refined_classes(job) if len(summary) > summary_size else 0
    return summary[len(summary) - NUMERATOR_COUNT * class_count :].reshape(-1, NUMERATOR_COUNT)


def _compute_ranking_metrics(
    job: Job, curve: RankingCurve, histogram: Words, numerators: Words | None
) -> list[float]:
    """Return one class's values of `_get_ranking_names`."""
    if numerators is None:
        values = curve.compute_metrics(job.validation.false_positive_rate)
    else:
        values = _divide_numerators(curve, numerators.tolist())
    if not job.get_rules().has_metric_bounds:
        return values
    values, bounds = values[:NUMERATOR_COUNT], values[NUMERATOR_COUNT:]
    bounds = bounds or compute_bounds(job, histogram)
    # A value and its bounds are rounded separately.
    bounds[::2] = map(min, bounds[::2], values)
    bounds[1::2] = map(max, bounds[1::2], values)
    return values + bounds


def _divide_numerators(curve: RankingCurve, numerators: list[int]) -> list[float]:
    """numerators has those of the three metrics, and optionally those of their bounds."""
    positive_count, negative_count = int(curve.true_positives[-1]), int(curve.false_positives[-1])
    units = [2**RATIO_BITS, 2 * negative_count, 1]
    units += [2 * 2**RATIO_BITS, 2**RATIO_BITS, negative_count, negative_count, 1, 1]
    return [value / (unit * positive_count) for value, unit in zip(numerators, units, strict=False)]


def _build_curves(job: Job, summary: Words) -> list[RankingCurve]:
    histograms = get_histograms(job, summary) if _has_ranking_metrics(job) else ()
    return [build_ranking_curve(histogram) for histogram in histograms]


def _compute_label_terms(job: Job, labels: Floats) -> dict[str, Floats]:
    terms: dict[str, Floats] = {"row_count": np.ones(len(labels))}
    if isinstance(job.model.loss, MseSpec):
        targets = standardize_targets(job.model.loss, labels)
        terms |= {"label": targets, "squared_label": np.square(targets)}
    return terms


def _sum_limbs(values: Floats) -> Words:
    sums: Words = split_limbs(values).sum(axis=1)
    return sums


def split_limbs(values: Floats) -> Words:
    """Return a column of signed limbs for each value. Every operation here is exact."""
    limbs = np.empty((LIMB_COUNT, len(values)), dtype=np.int64)
    remaining = np.trunc(values * 2.0**_SUM_FRACTION_BITS)
    for index in range(LIMB_COUNT):
        quotients = np.trunc(remaining * 2.0**-LIMB_BITS)
        limbs[index] = remaining - quotients * 2.0**LIMB_BITS
        remaining = quotients
    return limbs


def _decode_sums(job: Job, summary: Words) -> dict[str, Fraction]:
    sums = {}
    for sum_index, name in enumerate(get_sum_names(job)):
        limbs = summary[sum_index * LIMB_COUNT : (sum_index + 1) * LIMB_COUNT].tolist()
        total = sum(limb << (LIMB_BITS * index) for index, limb in enumerate(limbs))
        sums[name] = Fraction(total, 1 << _SUM_FRACTION_BITS)
    return sums
