"""Early stopping as a pure function, so that every silo decides identically from the log."""

from collections.abc import Mapping

import numpy as np

from duotrain.config.job import Job
from duotrain.nn.metrics.metric_bounds import get_bounds
from duotrain.ring.types import Floats

_UNDECIDED_WEIGHT = 0.5
"""See journal/bugs/constant-metric-never-stopped.md for the results of other values."""


def create_early_stopping_state() -> Floats:
    """Return [the best score, the count of validations without an improvement]."""
    return np.array([-np.inf, 0.0])


def update_early_stopping(
    job: Job, state: Floats, metrics: Mapping[str, float]
) -> tuple[Floats, bool]:
    """Return the state after one validation, and whether training stops.

    A validation that does not define the metric, for lack of rows or of positive rows, is no
    evidence that training has converged, so it leaves the state unchanged. One that misses an
    improvement by less than the distance between its bounds counts as _UNDECIDED_WEIGHT.
    """
    spec = job.validation.early_stopping
    if spec is None or spec.metric not in metrics:
        return state, False
    lower, upper = get_bounds(metrics, spec.metric)
    score = -metrics["loss"] if spec.metric == "loss" else metrics[spec.metric]
    max_score, undecided_weight = score + (upper - lower), _UNDECIDED_WEIGHT
    if spec.metric != "loss" and job.get_rules().stops_by_lower_bounds:
        score, max_score, undecided_weight = lower, upper, 0.0
    best_score, stale_count = state.tolist()
    if score > best_score + spec.min_delta:
        return np.array([score, 0.0]), False
    stale_count += undecided_weight if max_score > best_score + spec.min_delta else 1
    return np.array([best_score, stale_count]), stale_count >= spec.patience
