"""A table's distinct rows by class and weight.

For `mse`, target_mean separates the classes. A row's gradient grows with its distance from that
mean, so the distance is a factor of its weight.
"""

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import MAX_ROW_WEIGHT, Job, MseSpec
from duotrain.data.distinct_rows import DistinctRows
from duotrain.ring.types import Floats

CLASS_COUNT = 2
_ROW_WEIGHT_BIN_COUNT = MAX_ROW_WEIGHT.bit_length()
_TARGET_BIN_COUNT = 32
_MAX_TARGET = 2.0**20
"""In units of target_std. The first and the last target bin also have the rows beyond them."""
WEIGHT_BIN_COUNT = _ROW_WEIGHT_BIN_COUNT + _TARGET_BIN_COUNT - 1
"""The upper limit of each bin's weights is half that of the bin before it."""


def count_weight_bins(job: Job) -> int:
    """Return the number of leading bins that the job's rows can occupy."""
    count = _ROW_WEIGHT_BIN_COUNT if job.data.weight else 1
    return count + (_TARGET_BIN_COUNT - 1) * isinstance(job.model.loss, MseSpec)


def find_positive_rows(job: Job, labels: Floats) -> NDArray[np.bool_]:
    return labels > (job.model.loss.target_mean if isinstance(job.model.loss, MseSpec) else 0)


def count_class_rows(
    job: Job, hashes: NDArray[np.uint64], labels: Floats, weights: Floats | None
) -> list[DistinctRows]:
    """Return each class's rows in each bin, without those of at most `max_row_weight` / 512."""
    indexes = find_positive_rows(job, labels) * WEIGHT_BIN_COUNT
    if isinstance(loss := job.model.loss, MseSpec):
        distances = np.abs(labels - loss.target_mean) / loss.target_std
        indexes += _find_bins(distances, _MAX_TARGET, _TARGET_BIN_COUNT - 1)
    if weights is not None:
        bins = _find_bins(weights, job.data.max_row_weight, _ROW_WEIGHT_BIN_COUNT)
        is_counted = bins < _ROW_WEIGHT_BIN_COUNT
        indexes, hashes = (indexes + bins)[is_counted], hashes[is_counted]
    counts = np.bincount(indexes, minlength=CLASS_COUNT * WEIGHT_BIN_COUNT)
    return [
        DistinctRows.from_hashes(hashes[indexes == index]) if count else DistinctRows()
        for index, count in enumerate(counts)
    ]


def _find_bins(values: Floats, max_value: float, last_index: int) -> NDArray[np.intp]:
    """Bin i has the values above max_value / 2**(i + 1), up to twice that."""
    limits = max_value / 2.0 ** np.arange(last_index, 0, -1)
    return last_index - np.searchsorted(limits, values)
