"""Lower and upper bounds of the ranking metrics, from the worst and the best order of the rows.

A histogram does not give the order within a bin, and fixed-point rounding can move a row across a
bin's boundary. So the bounds allow any order and any ties among *unordered* bins: those within a
margin of each other, and those whose float64 probabilities are too close to 0 or 1 to differ.
"""

import math
from collections.abc import Mapping
from typing import Generic, NamedTuple

import numpy as np

from duotrain.config.job import Job, LinearSpec, get_output_width
from duotrain.mpc.engine import Engine, T
from duotrain.mpc.plain import PlainEngine
from duotrain.nn.metrics.histograms import POSITION_BITS, encode_keys, sum_in_order
from duotrain.ring.types import Floats, Words

RANKING_METRIC_NAMES = ("average_precision", "roc_auc", "recall")

_MAX_WEIGHT_LIMIT_PER_BIN = 32  # A larger limit rounds the server weights more coarsely.
_MAX_INPUT_NORM_PER_BIN = 2  # The servers round a row relative to its norm.
_SATURATION_LOGITS = np.array([28.0, -508.0])


class RankLimits(NamedTuple, Generic[T]):
    """What holds for the positive rows of each bin, from the highest logit down.

    Between min_false_positives and max_false_positives negative rows have at least their score.
    dividends / divisors has three rows: the least precision at the bin's first positive row, the
    least at its last, and the greatest at any. The least precision is concave in the row's rank,
    so the mean of the first two is a lower bound of its mean over the bin.
    """

    min_false_positives: T
    max_false_positives: T
    dividends: T
    divisors: T


def get_bound_names(metric_name: str) -> tuple[str, str]:
    return f"{metric_name}_lower", f"{metric_name}_upper"


BOUND_NAMES = tuple(bound for name in RANKING_METRIC_NAMES for bound in get_bound_names(name))


def get_bounds(metrics: Mapping[str, float], metric_name: str) -> tuple[float, float]:
    """Return a metric's bounds. Both are its value if `metrics` has none."""
    lower, upper = (metrics.get(key, metrics[metric_name]) for key in get_bound_names(metric_name))
    return lower, upper


def compute_logit_margins(job: Job, logits: Floats) -> Floats:
    """Return how far each logit may move within the bounds: at most half of the margin's bins."""
    margins: Floats = _count_margin_bins(job) * np.maximum(1, np.abs(logits) / 16) / 256
    return margins


def compute_rank_limits(engine: Engine[T], job: Job, totals: T) -> RankLimits[T]:
    """totals has the cumulative counts of the negative and of the positive rows."""
    starts, stops = _find_unordered_bins(job, totals.shape[1])
    totals = engine.concatenate([totals[:, :1] * 0, totals], 1)
    least, greatest, positives = totals[0][starts], totals[0][stops], totals[1]
    first_ranks = engine.add_constant(positives[:-1], 1)
    dividends = engine.concatenate([first_ranks, positives[1:], positives[stops]])
    divisors = dividends + engine.concatenate([greatest, greatest, least])
    return RankLimits(least, greatest, dividends.reshape((3, -1)), divisors.reshape((3, -1)))


def compute_bounds(job: Job, histogram: Words) -> list[float]:
    """Return the values of BOUND_NAMES, for a histogram with positive and negative rows.

    reduced_summary.py computes their numerators on shares.
    """
    counts = histogram.reshape(2, -1)[:, ::-1]
    totals = counts.cumsum(axis=1)
    limits = compute_rank_limits(PlainEngine(), job, totals)
    negative_count, positive_count = totals[:, -1].clip(1).tolist()
    first, last, greatest = limits.dividends / limits.divisors.clip(1)
    rates = np.array([limits.max_false_positives, limits.min_false_positives]) / negative_count
    is_found = rates <= job.validation.false_positive_rate
    factors = (first + last) / 2, greatest, *(1 - rates), *is_found
    return [sum_in_order(counts[1] * factor) / positive_count for factor in factors]


def _count_margin_bins(job: Job) -> int:
    """Each hidden server layer rounds its outputs; see journal/integer-loss.md.

    Without a silo matrix, `data.bins` enlarges the norm of the cut. See journal/bins.md.
    """
    hidden_count = sum(isinstance(spec, LinearSpec) for spec in job.model.server) - 1
    count = max(1, hidden_count, job.get_weight_limit() // _MAX_WEIGHT_LIMIT_PER_BIN)
    if get_output_width(job.model.silo, 0):
        return count
    added_norm = math.sqrt(len(job.data.numeric) * job.data.bin_count) / 2
    return max(count, math.ceil(added_norm / _MAX_INPUT_NORM_PER_BIN))


def _find_unordered_bins(job: Job, bin_count: int) -> tuple[Words, Words]:
    """Return the start and the stop of each bin's unordered bins, from the highest logit down."""
    positions = encode_keys(_SATURATION_LOGITS, np.zeros(2, np.int64))
    high_stop, low_start = bin_count - positions // (2**POSITION_BITS // bin_count)
    indexes, margin = np.arange(bin_count), _count_margin_bins(job)
    starts, stops = indexes - margin, indexes + margin + 1
    return (
        np.where(starts < high_stop, 0, np.minimum(starts, low_start - margin)),
        np.where(stops > low_start, bin_count, np.maximum(stops, high_stop + margin)),
    )
