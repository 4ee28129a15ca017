"""Finds rows that a table has twice because two exports were mixed, from a sample by hash.

journal/repeated-rows-and-codes.md has the thresholds' error rates.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from duotrain.data.features import ValueBatch
from duotrain.data.profiling.profile import RepeatedPart, RepeatedRange
from duotrain.data.profiling.row_samples import hash_rows
from duotrain.data.sources.copies import MIN_COPIED_ROW_COUNT
from duotrain.ring.types import Words

_MAX_SAMPLE_SIZE = 2**18
# A row with more copies is a frequent combination of values, and no evidence.
_MAX_COPY_COUNT = 64
_MAX_RANGE_COPY_COUNT = 3
_MIN_RANGE_ROW_COUNT = 10
_MIN_PART_SHARE = 0.02
COPIED_SHARE = 0.9
"""A part or a validation file is a copy if this share of it repeats other rows beyond chance."""
_MIN_COPIED_RANGE_SHARE = 0.25
_FALSE_WARNING_PROBABILITY = 1e-6
# Few tables have chance repeats between parts and none inside a part, so less evidence suffices.
_FALSE_WARNING_PROBABILITY_OF_UNIQUE_PARTS = 1e-2
_SAMPLE_TYPE = np.dtype([("priority", "u8"), ("hash", "u8"), ("row", "i8"), ("part", "i8")])


def sample_rows(
    batch: ValueBatch, priority_limit: int, key_hashes: NDArray[np.uint64] | None = None
) -> NDArray[np.void]:
    """Rows with different `key_hashes`, those of `data.split_key`, are no repetition."""
    # A sum over the columns costs a fifth of their hash, which only sampled rows need.
    sums = batch.values.view(np.uint64).sum(axis=0)
    priorities = hash_rows(np.stack([sums, sums]).view(np.float64))
    indexes = np.flatnonzero(priorities <= priority_limit)
    sample = np.empty(len(indexes), _SAMPLE_TYPE)
    sample["priority"], sample["part"] = priorities[indexes], batch.part_index
    sample["hash"] = hash_rows(batch.values.take(indexes, axis=1))
    if key_hashes is not None:
        sample["hash"] ^= key_hashes[indexes]
    sample["row"] = batch.row_numbers[indexes]
    return sample


def is_copied_range(repetition: RepeatedRange, row_count: int) -> bool:
    """Return whether a large range directly follows its original, as an export appended twice.

    Standing orders repeat too, but with other rows in between.
    """
    return repetition.last_row - repetition.first_row + 1 >= max(
        MIN_COPIED_ROW_COUNT,
        _MIN_COPIED_RANGE_SHARE * row_count,
        COPIED_SHARE * repetition.distance,
    )


class RepeatedRowFinder:
    """The sample is in row order. It has all or none of the copies of a row, up to a limit."""

    def __init__(self) -> None:
        self._chunks = [np.empty(0, _SAMPLE_TYPE)]
        self._sample_size = 0
        self.priority_limit = 2**64 - 1

    def add_sample(self, sample: NDArray[np.void]) -> None:
        """Add the next batch's `sample_rows`, with this or an earlier `priority_limit`."""
        chunk = sample[sample["priority"] <= self.priority_limit]
        self._chunks.append(chunk)
        self._sample_size += len(chunk)
        if self._sample_size > 2 * _MAX_SAMPLE_SIZE:
            self._shrink_sample()

    def find_repetition(self, part_names: Sequence[str]) -> RepeatedPart | RepeatedRange | None:
        sample = np.concatenate(self._chunks)
        order, starts, copy_counts = _group_equal_hashes(sample["hash"])
        is_rare = (copy_counts > 1) & (copy_counts <= _MAX_COPY_COUNT)
        if not is_rare.any():
            return None
        parts = sample["part"][order]
        part = _find_repeated_part(parts, starts[is_rare], copy_counts[is_rare], part_names)
        if part and part.share >= COPIED_SHARE:
            return part
        starts = starts[is_rare & (copy_counts <= _MAX_RANGE_COPY_COUNT)]
        rows = _find_repeated_range(sample["row"], order[starts], order[starts + 1])
        return rows if rows and is_copied_range(rows, int(sample["row"][-1])) else part or rows

    def _shrink_sample(self) -> None:
        sample = np.concatenate(self._chunks)
        order, starts, copy_counts = _group_equal_hashes(sample["hash"])
        is_kept = np.empty(len(sample), np.bool_)
        is_kept[order] = np.arange(len(sample)) - starts.repeat(copy_counts) <= _MAX_COPY_COUNT
        while np.count_nonzero(is_kept) > _MAX_SAMPLE_SIZE:
            self.priority_limit //= 2
            is_kept &= sample["priority"] <= self.priority_limit
        self._chunks = [sample[is_kept]]
        self._sample_size = len(self._chunks[0])


def _group_equal_hashes(hashes: Words) -> tuple[Words, Words, Words]:
    """Return the stable order of `hashes`, and the start in it and the size of each group."""
    order = np.argsort(hashes, kind="stable")
    return order, *_find_runs(hashes[order])


def _find_runs(values: Words) -> tuple[Words, Words]:
    """Return the start and the length of each run of equal values."""
    starts = np.flatnonzero(np.append(True, values[1:] != values[:-1]))
    return starts, np.diff(starts, append=len(values))


def _find_repeated_part(
    parts: Words, starts: Words, copy_counts: Words, part_names: Sequence[str]
) -> RepeatedPart | None:
    """Return the part that shares the most rows with others, if chance does not explain it.

    By chance, any two rows are equally likely to be equal, whether or not they share a part. Each
    group of equal rows gives one random pair, so that the pairs are independent.
    """
    generator, part_count = np.random.default_rng(0), len(part_names)
    first = generator.integers(copy_counts)
    second = (first + generator.integers(1, copy_counts)) % copy_counts
    pairs = parts[starts + np.array([first, second])]
    pairs = pairs[:, pairs[0] != pairs[1]]
    inner_count = len(starts) - pairs.shape[1]
    outer_counts = np.bincount(pairs.ravel(), minlength=part_count)
    sizes = np.bincount(parts, minlength=part_count)
    inner_trial_count = int(sizes @ (sizes - 1)) // 2

    spans_parts = parts[starts] != parts[starts + copy_counts - 1]
    boundaries = np.zeros(len(parts) + 1, np.int64)
    boundaries[starts[spans_parts]] += 1
    boundaries[(starts + copy_counts)[spans_parts]] -= 1
    shares = np.bincount(parts, boundaries.cumsum()[:-1], part_count) / np.maximum(sizes, 1)

    limit = (
        _FALSE_WARNING_PROBABILITY if inner_count else _FALSE_WARNING_PROBABILITY_OF_UNIQUE_PARTS
    )

    def is_significant(part: int) -> bool:
        outer_trial_count = sizes[part] * (len(parts) - sizes[part])
        chance = outer_trial_count / (outer_trial_count + inner_trial_count)
        return bound_binomial_tail(outer_counts[part], inner_count, chance) * part_count < limit

    suspects = list(filter(is_significant, np.flatnonzero(shares >= _MIN_PART_SHARE).tolist()))
    if not suspects:
        return None
    part = max(reversed(suspects), key=lambda index: shares[index])
    other_part = int(np.bincount(pairs[::-1][pairs == part]).argmax())
    names = part_names[part], part_names[other_part]
    return RepeatedPart(*names, float(shares[part]), int(sizes[part]))


def bound_binomial_tail(success_count: int, failure_count: int, chance: float) -> float:
    """Return Chernoff's bound on the probability of at least `success_count` successes."""
    share = success_count / max(1, success_count + failure_count)
    if share <= chance:
        return 1.0
    exponent = success_count * math.log(chance / share)
    if failure_count:
        exponent += failure_count * math.log((1 - chance) / (1 - share))
    return math.exp(exponent)


def _find_repeated_range(rows: Words, originals: Words, copies: Words) -> RepeatedRange | None:
    """Return the longest run of sampled rows that all have the same distance to their originals."""
    distances = np.zeros_like(rows)
    distances[copies] = rows[copies] - rows[originals]
    starts, lengths = _find_runs(distances)
    lengths[distances[starts] == 0] = 0
    start, length = starts[lengths.argmax()], lengths.max()
    if length < _MIN_RANGE_ROW_COUNT:
        return None
    return RepeatedRange(int(rows[start]), int(rows[start + length - 1]), int(distances[start]))
