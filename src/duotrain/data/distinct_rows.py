"""Counts distinct rows in bounded memory, from their smallest hashes."""

import msgspec
import numpy as np
from numpy.typing import NDArray

_SAMPLE_SIZE = 4096
_TOLERANCE = 1 + 4 / _SAMPLE_SIZE**0.5
"""Four standard errors, so that a table without duplicates gets its exact row count."""


class DistinctRows(msgspec.Struct, frozen=True):
    """The result of `add_rows` does not depend on the order or on the batches.

    Attributes:
        row_count: Includes the duplicates.
        sample: The _SAMPLE_SIZE smallest distinct hashes, as ascending uint64.
    """

    row_count: int = 0
    sample: bytes = b""

    @classmethod
    def from_hashes(cls, hashes: NDArray[np.uint64]) -> "DistinctRows":
        return cls(len(hashes), _select_sample(hashes))

    def add_rows(self, other: "DistinctRows") -> "DistinctRows":
        if not other.row_count:
            return self
        hashes = np.frombuffer(self.sample + other.sample, np.uint64)
        return DistinctRows(self.row_count + other.row_count, _select_sample(hashes))

    def estimate_count(self) -> int:
        """Return the distinct row count. It is exact below _SAMPLE_SIZE."""
        hashes = np.frombuffer(self.sample, np.uint64)
        if len(hashes) < _SAMPLE_SIZE:
            return len(hashes)
        estimate = (_SAMPLE_SIZE - 1) * 2**64 // int(hashes[-1])
        return self.row_count if estimate * _TOLERANCE >= self.row_count else estimate


def _select_sample(hashes: NDArray[np.uint64]) -> bytes:
    hashes = np.sort(hashes)
    is_first = np.ones(len(hashes), np.bool_)
    is_first[1:] = hashes[1:] != hashes[:-1]
    return hashes[is_first][:_SAMPLE_SIZE].tobytes()
