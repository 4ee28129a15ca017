"""Resolves the ties of a summary's bins with a second sum, whose size does not depend on the rows.

Each silo derives the same *sub-bins* from the summed histograms, and counts its rows in them. The
servers reduce the summed counts on shares, so the silos get only each ranking metric's numerator.
Unlike a sort, this gives the dealer no mask of a single row.
"""

from collections.abc import Iterable

import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.engine import Engine, T
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.metrics.histograms import POSITION_BITS
from duotrain.nn.metrics.reduced_summary import compute_numerators
from duotrain.nn.metrics.summary import count_refined_classes, get_histograms
from duotrain.ring.types import Words

_MAX_SUB_BIN_COUNT = 2**14
_MAX_TOTAL_SUB_BIN_COUNT = 2**16  # Leaves each of the refined classes a sub-bin per bin.
_BLOCK_ROW_COUNT = 2**14


def get_sub_bin_sum_size(job: Job) -> int:
    return 2 * _get_sub_bin_count(job) * count_refined_classes(job)


def count_sub_bins(job: Job, summary: Words, key_arrays: Iterable[Words]) -> Words:
    """Return one histogram per class. summary must include the rows of key_arrays."""
    rate, histograms = job.validation.false_positive_rate, get_histograms(job, summary)
    sub_bin_count = _get_sub_bin_count(job)
    divisors = np.array([_divide_bins(histogram, sub_bin_count, rate) for histogram in histograms])
    class_count, bin_count = divisors.shape
    classes, offset_bits = np.arange(class_count), POSITION_BITS - (bin_count - 1).bit_length()
    starts = divisors.cumsum(axis=1) - divisors + 2 * sub_bin_count * classes[:, None]
    counts = np.zeros(get_sub_bin_sum_size(job), np.int64)
    for key_array in key_arrays:
        rows = key_array.reshape(-1, class_count)
        for start in range(0, len(rows), _BLOCK_ROW_COUNT):
            keys = rows[start : start + _BLOCK_ROW_COUNT]
            bins, offsets = keys >> offset_bits & bin_count - 1, keys & 2**offset_bits - 1
            indexes = starts[classes, bins] + (offsets * divisors[classes, bins] >> offset_bits)
            np.add.at(counts, (indexes + (keys >> POSITION_BITS) * sub_bin_count).ravel(), 1)
    return counts


async def reduce_sub_bins(engine: Engine[T], job: Job, counts: T) -> T:
    """Return each class's numerators, from a sum of the results of `count_sub_bins`."""
    class_count = count_refined_classes(job)
    histograms = counts.reshape((class_count, -1))
    branches = (compute_numerators(engine, job, histograms[i]) for i in range(class_count))
    return await engine.absorb_offset(engine.concatenate(await engine.gather(*branches)))


def refine_summary(job: Job, summary: Words, key_arrays: Iterable[Words]) -> Words:
    """Append the numerators in plaintext, if the job has sub-bins. key_arrays has all rows."""
    if not count_refined_classes(job):
        return summary
    counts = count_sub_bins(job, summary, key_arrays)
    return np.append(summary, run_immediately(reduce_sub_bins(PlainEngine(), job, counts)))


def _get_sub_bin_count(job: Job) -> int:
    """Return the number of sub-bins of each class."""
    class_bits = (count_refined_classes(job) - 1).bit_length()
    return min(_MAX_SUB_BIN_COUNT, _MAX_TOTAL_SUB_BIN_COUNT >> class_bits)


def _divide_bins(histogram: Words, sub_bin_count: int, false_positive_rate: float) -> Words:
    """Return each bin's number of sub-bins, which add up to at most sub_bin_count.

    Every operation is IEEE-exact, and none raises an exception for the words of a false sum.
    """
    negatives, positives = histogram.reshape(2, -1)[:, ::-1].clip(0, 2**31).astype(np.float64)
    row_counts, false_positives = negatives + positives, np.cumsum(negatives)
    negative_count = max(1.0, false_positives[-1])
    divisors: Words = (row_counts > 0).astype(np.int64)
    divisors[0] = 1  # A false sum may omit a row, whose index must still be below sub_bin_count.
    # Recall depends only on the first bin that exceeds false_positive_rate.
    index = np.argmax(false_positives / negative_count > false_positive_rate)
    if positives[index] and negatives[index]:
        divisors[index] += (sub_bin_count - divisors.sum()) // 4
    # A tied pair moves average precision by up to 1 / rank and ROC AUC by 0.5 / negative_count,
    # both over the positive count. Square roots minimize the sum of errors / divisors.
    last_ranks = np.cumsum(row_counts)
    ranks = np.sqrt((last_ranks - row_counts + 1) * last_ranks).clip(1)
    errors = positives * ((row_counts - 1).clip(0) / ranks + negatives * 0.5 / negative_count)
    weights = np.ceil(np.sqrt(errors) * 2**16).astype(np.int64)
    divisors += weights * (sub_bin_count - divisors.sum()) // max(1, weights.sum())
    return divisors[::-1]
