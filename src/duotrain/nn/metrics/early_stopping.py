"""Early stopping as a pure function, so that every silo decides identically from the log."""

from collections.abc import Mapping

import numpy as np

from duotrain.config.job import Job
from duotrain.nn.metrics.metric_bounds import get_bounds
from duotrain.ring.types import Floats


def create_early_stopping_state() -> Floats:
    """Return [the best score's lower bound, the count of validations without an improvement]."""
    return np.array([-np.inf, 0.0])


def update_early_stopping(
    job: Job, state: Floats, metrics: Mapping[str, float]
) -> tuple[Floats, bool]:
    """Return the state after one validation, and whether training stops.

    A validation that does not define the metric, for lack of rows or of positive rows, is no
    evidence that training has converged, so it leaves the state unchanged. So does one whose
    bounds allow both an improvement and none.
    """
    spec = job.validation.early_stopping
    if spec is None or spec.metric not in metrics:
        return state, False
    lower, upper = get_bounds(metrics, spec.metric)
    if spec.metric == "loss":
        lower, upper = -upper, -lower
    best_score, stale_count = state.tolist()
    if lower > best_score + spec.min_delta:
        return np.array([lower, 0.0]), False
    if upper > best_score + spec.min_delta:
        return state, False
    return np.array([best_score, stale_count + 1]), stale_count + 1 >= spec.patience
