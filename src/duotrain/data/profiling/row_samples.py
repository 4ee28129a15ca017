"""Samples a table's rows by hash, so that two samples show which rows the tables share."""

import numpy as np
from numpy.typing import NDArray

from duotrain.ring.types import Floats

SAMPLE_SIZE = 2**16
# `estimate_repeated_share` tells only counts of one, two and more apart.
_MAX_COPY_COUNT = 3
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MIN_EXCESS_SHARE = 0.02
_MIN_REPEATED_COUNT = 5
_STANDARD_ERROR_COUNT = 4
# A small table can lack pairs of equal rows although its columns have few values.
_PAIR_COUNT_MARGIN = 2


def hash_rows(columns: Floats) -> NDArray[np.uint64]:
    hashes = np.ones(columns.shape[1], np.uint64)
    for column in columns.view(np.uint64):
        hashes += column
        hashes ^= hashes >> 32  # A whole number differs only in its high bits.
        hashes *= _MULTIPLIER
    return hashes


class RowSampler:
    """`hashes` holds the SAMPLE_SIZE smallest row hashes in ascending order."""

    def __init__(self) -> None:
        self.hashes: NDArray[np.uint64] = np.zeros(0, np.uint64)

    def add_hashes(self, hashes: NDArray[np.uint64]) -> None:
        """Add a result of `hash_rows`."""
        hashes = np.append(self.hashes, np.sort(hashes[hashes <= _get_limit(self.hashes)]))
        hashes.sort(kind="stable")  # This merges the two ascending runs.
        is_kept = np.ones(len(hashes), np.bool_)
        is_kept[_MAX_COPY_COUNT:] = hashes[_MAX_COPY_COUNT:] != hashes[:-_MAX_COPY_COUNT]
        self.hashes = hashes[is_kept][:SAMPLE_SIZE]


def estimate_repeated_share(training_sample: bytes, validation_sample: bytes) -> float:
    """Return the share of the distinct validation rows that are training rows too.

    Return 0 if chance explains it. By the Good-Turing estimate, the odds that a new row equals a
    unique training row, against equalling none, are twice the duplicated over the unique rows.
    """
    training, validation = (
        np.frombuffer(x, np.uint64) for x in (training_sample, validation_sample)
    )
    candidates = np.unique(validation[validation <= _get_limit(training)])
    hashes, counts = np.unique(training, return_counts=True)
    matches = counts[np.isin(hashes, candidates, assume_unique=True)]
    repeated_count = np.count_nonzero(matches == 1)
    if repeated_count < _MIN_REPEATED_COUNT:
        return 0.0
    trial_count = repeated_count + len(candidates) - len(matches)
    has_duplicates = counts.max() > 1 or np.any(validation[1:] == validation[:-1])
    pair_count = np.count_nonzero(counts == 2) + has_duplicates * _PAIR_COUNT_MARGIN
    rare_row_count = np.count_nonzero(counts == 1) + 2 * pair_count
    chance = 2 * pair_count / rare_row_count
    variance = chance * (1 - chance) * (1 / trial_count + 2 / rare_row_count)
    limit = chance + _MIN_EXCESS_SHARE + _STANDARD_ERROR_COUNT * np.sqrt(variance)
    return len(matches) / len(candidates) if repeated_count > limit * trial_count else 0.0


def _get_limit(hashes: NDArray[np.uint64]) -> int:
    """Return the hash up to which the sample is complete."""
    return int(hashes[-1]) if len(hashes) == SAMPLE_SIZE else 2**64 - 1
