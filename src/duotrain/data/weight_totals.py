"""The totals of `data.weight` over training rows. See journal/gelu-and-row-weights.md.

They are integer sums of one term per row, so they do not depend on how the table is cut.
"""

from typing import NamedTuple

import numpy as np

from duotrain.config.job import MAX_ROW_WEIGHT, Job
from duotrain.errors import ConfigError
from duotrain.ring.types import Floats

FRACTION_BITS = 14  # A term is at most 2**22, which suffices for 2**40 rows.


class WeightTotals(NamedTuple):
    """`weight_sum` is in units of `get_min_weight` / 2**FRACTION_BITS.

    `significant_count` counts the rows with at least that weight. In the totals of all banks,
    `weight_sum` is capped at the minimum that `check_mean` accepts.
    """

    row_count: int = 0
    significant_count: int = 0
    weight_sum: int = 0

    def add_weights(self, job: Job, weights: Floats) -> "WeightTotals":
        ratios = weights / get_min_weight(job)
        return WeightTotals(
            self.row_count + len(weights),
            self.significant_count + int(np.count_nonzero(ratios >= 1)),
            self.weight_sum + int(np.ceil(np.ldexp(ratios, FRACTION_BITS)).astype(np.int64).sum()),
        )

    def check_mean(self, job: Job) -> None:
        """Raise ConfigError if rounding would be a large part of the gradients."""
        if self.weight_sum >= self.row_count << FRACTION_BITS:
            return
        minimum = get_min_weight(job)
        mean = minimum * self.weight_sum / (self.row_count << FRACTION_BITS)
        cause = "is 0 in every bank's training rows; give some rows a positive weight"
        if mean:
            cause = (
                f"has a mean of at most {mean:.3g} over all banks' training rows, and the "
                f"resolution of the gradients needs {minimum:g} (data.max_weight / "
                f"{MAX_ROW_WEIGHT}); lower data.max_weight, or multiply every bank's weights by "
                "one factor and cap the largest"
            )
        raise ConfigError(
            f"data.weight: column {job.data.weight!r} {cause}, then start a new run with empty "
            "state directories"
        )

    def count_significant_rows(self, drawn_row_count: int) -> int:
        """Return the expected number of distinct significant rows in the first batches."""
        distinct_count = min(drawn_row_count, self.row_count)
        return distinct_count * self.significant_count // max(1, self.row_count)


def get_min_weight(job: Job) -> float:
    """Return the weight that costs a gradient as many bits as the resolution checks allow."""
    return job.data.max_row_weight / MAX_ROW_WEIGHT
