"""Virtual batches: which rows each step trains on.

Stream indexes number the silos' training rows in order of silo name. Only a silo can map them to
its file's rows, with its `Holdout`. The stream is one keyed permutation of these indexes per epoch,
and step t takes positions [(t-1)*B, t*B) of it. That is the "wait" schedule. It depends on the seed
and the total training row count, never on the cut.

Each silo's rows in that schedule form its own queue: by step, then by index. A plan only says how
many rows each silo takes from its queue, so deferral can neither lose nor repeat a row.
"""

from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from duotrain.compatibility.positional_holdout import PositionalHoldout
from duotrain.compatibility.positional_split import Segment
from duotrain.config.job import Job
from duotrain.errors import ConfigError
from duotrain.ring.keyed import derive_key, permute_indexes
from duotrain.ring.types import Words

_MAX_EXTENSION_STEP_COUNT = 16


class BatchStream:
    """Steps start at 1. Silo i has the stream indexes `offsets[i]` up to `offsets[i + 1]`.

    Before setup version 6, `row_counts` includes the held-out rows, which `segments` determines.
    """

    def __init__(
        self, job: Job, row_counts: Sequence[int] | Words, segments: Sequence[Segment] = ()
    ) -> None:
        self.job = job
        self.row_counts = np.array(row_counts, dtype=np.int64)
        self.offsets = np.concatenate(([0], np.cumsum(self.row_counts)))
        self.row_count = int(self.offsets[-1])
        if self.row_count == 0 and not job.training.is_evaluation:
            raise ConfigError(
                "data.validation_fraction holds out every row of every silo; lower it, or set "
                "data.split_key to a column with more distinct values"
            )
        self._positional_holdout = PositionalHoldout(job, self.row_count, segments)
        self.training_row_count = self.row_count - self._positional_holdout.held_out_count
        can_defer = job.training.straggler_policy == "defer"
        self._get_wait_batch = lru_cache(64 if can_defer else 8)(self._compute_wait_batch)
        # A streamed step is released long after its announcement, and both need its counts.
        self._get_boundaries = lru_cache(512)(lambda step: self._get_wait_batch(step)[1])
        self._totals = _RunningTotals(self, 4 * job.training.max_deferred_steps + 8)

    def get_wait_counts(self, step: int) -> Words:
        """Return each silo's row count at `step` under the "wait" policy."""
        boundaries = self._get_boundaries(step)
        return boundaries[1:] - boundaries[:-1]

    def sum_wait_counts(self, first_step: int, last_step: int) -> Words:
        """Return each silo's total over these steps, inclusive."""
        totals: Words = self._totals.sum_steps(first_step, last_step)[0]
        return totals

    def sum_half_counts(self, first_step: int, last_step: int) -> Words:
        """Return each silo's total of `wait_counts // 2` over these steps, inclusive."""
        totals: Words = self._totals.sum_steps(first_step, last_step)[1]
        return totals

    def prepare_totals(self, first_step: int, step: int, last_step: int) -> None:
        """Do a bounded part of the work that sums within these steps need, outward from `step`."""
        self._totals.extend_range(first_step - 1, step, last_step)

    def get_rows(self, step: int, silo_index: int, debt: int, count: int) -> Words:
        """Return the stream indexes of the silo's next `count` rows.

        Before `step` the silo is `debt` rows behind the "wait" schedule, or ahead if negative.
        """
        if count == 0:
            return np.empty(0, dtype=np.int64)
        source_step, start = self._find_queue_position(step, silo_index, -int(debt))
        parts = []
        while count > 0:
            rows, boundaries = self._get_wait_batch(source_step)
            part = rows[boundaries[silo_index] : boundaries[silo_index + 1]][start : start + count]
            parts.append(part)
            count -= len(part)
            source_step, start = source_step + 1, 0
        return np.concatenate(parts)

    def get_batch(self, step: int, debts: Words, counts: Words) -> Words:
        """Return every silo's rows, in silo order. Under "wait" that is ascending order."""
        if not np.any(debts) and np.array_equal(counts, self.get_wait_counts(step)):
            return self._get_wait_batch(step)[0].copy()
        return np.concatenate(
            [
                self.get_rows(step, int(index), int(debts[index]), int(counts[index]))
                for index in np.flatnonzero(counts)
            ]
        )

    def get_stream_rows(self, step: int) -> Words:
        """Return the "wait" batch in the order of the stream."""
        batch_size, step = self.job.training.batch_size, self.job.training.get_total_step(step)
        position, end = (step - 1) * batch_size, step * batch_size
        parts = []
        while position < end:
            epoch, start = divmod(position, self.training_row_count)
            stop = min(self.training_row_count, start + end - position)
            key = derive_key(self.job.seed, "epoch", epoch)
            parts.append(permute_indexes(key, np.arange(start, stop), self.training_row_count))
            position += stop - start
        return self._positional_holdout.find_training_rows(np.concatenate(parts))

    def list_skipped_rows(self, silo_index: int) -> Words:
        """Return the local indexes that the silo holds out in a run before setup version 6."""
        start, stop = self.offsets[silo_index : silo_index + 2].tolist()
        rows: Words = self._positional_holdout.list_held_out_rows(start, stop) - start
        return rows

    def _compute_wait_batch(self, step: int) -> tuple[Words, Words]:
        """Return the sorted batch, and where each silo's rows begin in it."""
        if step < 1:
            raise ValueError(f"step is {step}, but steps start at 1")
        rows = np.sort(self.get_stream_rows(int(step)))
        return rows, np.searchsorted(rows, self.offsets)

    def _find_queue_position(self, step: int, silo_index: int, distance: int) -> tuple[int, int]:
        """Return the (step, index) that is `distance` rows after the silo's first row of `step`."""
        if distance == 0:
            return step, 0

        def count_rows_before(other_step: int) -> int:
            if other_step >= step:
                return int(self.sum_wait_counts(step, other_step - 1)[silo_index])
            return -int(self.sum_wait_counts(other_step, step - 1)[silo_index])

        first, last = step, step + 1
        while count_rows_before(first) > distance:
            if first == 1:
                raise ValueError(f"silo {silo_index} cannot owe {-distance} rows at step {step}")
            first, last = max(1, 2 * first - step - 1), first
        while count_rows_before(last) <= distance:
            first, last = last, 2 * last - step
        found = first + bisect_left(range(first + 1, last), distance + 1, key=count_rows_before)
        return found, distance - count_rows_before(found)


class _RunningTotals:
    """Prefix sums of the wait counts and of their halves, over a sliding range of steps."""

    def __init__(self, stream: BatchStream, capacity: int) -> None:
        self._stream = stream
        self._capacity = capacity
        self._zeros = np.zeros((2, len(stream.row_counts)), dtype=np.int64)
        self._totals = {0: self._zeros}
        self._first = self._last = 0

    def sum_steps(self, first_step: int, last_step: int) -> Words:
        if last_step < first_step:
            return self._zeros.copy()
        self._cover_steps(first_step - 1, last_step)
        return self._totals[last_step] - self._totals[first_step - 1]

    def extend_range(self, first: int, step: int, last: int) -> None:
        if not self._first <= step <= self._last:
            self._reset_range(step)
        self._cover_steps(
            max(first, self._first - _MAX_EXTENSION_STEP_COUNT),
            min(last, self._last + _MAX_EXTENSION_STEP_COUNT),
        )

    def _reset_range(self, step: int) -> None:
        self._totals, self._first, self._last = {step: self._zeros}, step, step

    def _cover_steps(self, first: int, last: int) -> None:
        if first > self._last + self._capacity // 2 or last < self._first - self._capacity // 2:
            self._reset_range(first)
        while self._last < last:
            self._last += 1
            self._totals[self._last] = self._totals[self._last - 1] + self._get_terms(self._last)
        while self._first > first:
            self._totals[self._first - 1] = self._totals[self._first] - self._get_terms(self._first)
            self._first -= 1
        while len(self._totals) > self._capacity and self._first < first:
            del self._totals[self._first]
            self._first += 1

    def _get_terms(self, step: int) -> Words:
        counts = self._stream.get_wait_counts(step)
        return np.array([counts, counts // 2])
