"""Prepared rows: the model's input."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

FEATURE_FRACTION_BITS = 16
# Largest magnitude of a prepared feature. With 16 fraction bits it fits an int32.
FEATURE_LIMIT = 8192


@dataclass(frozen=True, slots=True, repr=False, eq=False)
class Rows:
    """`numeric` is [n, f] with FEATURE_FRACTION_BITS, in the order of `data.numeric`.

    `categories` is [n, c] category indexes, in the order of the sorted categorical names.
    `labels` is [n], and so is `weights`, which is None unless the job sets `data.weight`.
    """

    numeric: NDArray[np.int64]
    categories: NDArray[np.int64]
    labels: NDArray[np.float64]
    weights: NDArray[np.float64] | None = None

    def __len__(self) -> int:
        return len(self.labels)

    def __getitem__(self, selection: slice | NDArray[np.int64]) -> "Rows":
        weights = None if self.weights is None else self.weights[selection]
        return Rows(
            self.numeric[selection], self.categories[selection], self.labels[selection], weights
        )
