"""A table's row counts by class and row weight. For `mse`, target_mean separates the classes."""

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import MAX_ROW_WEIGHT, Job, MseSpec
from duotrain.ring.types import Floats

CLASS_COUNT = 2
WEIGHT_BIN_COUNT = MAX_ROW_WEIGHT.bit_length()
"""Bin i has the weights above `max_row_weight` / 2**(i + 1), up to twice that."""


def find_positive_rows(job: Job, labels: Floats) -> NDArray[np.bool_]:
    return labels > (job.model.loss.target_mean if isinstance(job.model.loss, MseSpec) else 0)


def count_class_rows(job: Job, labels: Floats, weights: Floats | None) -> tuple[int, ...]:
    """Return each class's count in each weight bin. A row below the last bin is not counted."""
    indexes = find_positive_rows(job, labels) * WEIGHT_BIN_COUNT
    if weights is not None:
        limits = job.data.max_row_weight / 2 ** np.arange(1, WEIGHT_BIN_COUNT + 1)
        bins = (weights[:, None] <= limits).sum(axis=1)
        indexes = (indexes + bins)[bins < WEIGHT_BIN_COUNT]
    return tuple(np.bincount(indexes, minlength=CLASS_COUNT * WEIGHT_BIN_COUNT).tolist())
