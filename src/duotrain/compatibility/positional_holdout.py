"""The held-out rows of a run before setup version 6, which every party derives from row counts."""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from duotrain.compatibility.positional_split import (
    Segment,
    count_held_out_rows,
    create_segments,
    iterate_held_out_rows,
)
from duotrain.config.job import Job
from duotrain.ring.keyed import derive_key, permute_indexes
from duotrain.ring.types import Words


class PositionalHoldout:
    """Empty from setup version 6. Without `segments`, the run has no warm start."""

    def __init__(self, job: Job, row_count: int, segments: Sequence[Segment]) -> None:
        self._fraction = 0.0 if job.get_rules().hashes_holdout else job.data.validation_fraction
        self._row_count, self._key = row_count, derive_key(job.seed, "validation")
        own_segments = create_segments(job, row_count)
        self._segments = list(segments) or own_segments
        self.held_out_count = count_held_out_rows(row_count, self._fraction)
        self._preceding_training_counts: Words | None = None
        """For each held-out row, the training rows before it. None if the split is this run's."""
        if self._fraction and self._segments != own_segments:
            rows = np.concatenate([np.empty(0, np.int64), *self._iterate_held_out_rows()])
            self._preceding_training_counts = np.sort(rows) - np.arange(len(rows))
            self.held_out_count = len(rows)

    def find_training_rows(self, ranks: Words) -> Words:
        """Return the global indexes of the training rows with these ranks."""
        if self.held_out_count == 0:
            return ranks
        if self._preceding_training_counts is not None:
            return ranks + np.searchsorted(self._preceding_training_counts, ranks, side="right")
        return permute_indexes(self._key, ranks + self.held_out_count, self._row_count)

    def list_held_out_rows(self, start: int, stop: int) -> Words:
        """Return the held-out global indexes from `start` up to `stop`, in ascending order."""
        if self.held_out_count == 0:
            return np.empty(0, np.int64)
        bits = np.unpackbits(self._bitmap[start // 8 : (stop + 7) // 8], bitorder="little")
        rows: Words = np.flatnonzero(bits[start % 8 :][: stop - start]) + start
        return rows

    @cached_property
    def _bitmap(self) -> NDArray[np.uint8]:
        """One bit per global index."""
        bitmap = np.zeros((self._row_count + 7) // 8, dtype=np.uint8)
        for rows in self._iterate_held_out_rows():
            # The rows are distinct, so adding bits sets them; NumPy's add.at is the fast one.
            np.add.at(bitmap, rows >> 3, (1 << (rows & 7)).astype(np.uint8))
        return bitmap

    def _iterate_held_out_rows(self) -> Iterator[Words]:
        return iterate_held_out_rows(self._segments, self._fraction)
