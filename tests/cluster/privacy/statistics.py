"""Tests of the hypothesis that words are independent and uniform.

Each comparison uses an exact binomial tail or Hoeffding's bound at FALSE_ALARM_RATE. The suite
makes fewer than 10**11 comparisons, so it raises a false alarm with a probability below 10**-7.
"""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from scipy import signal, stats

from duotrain.ring.types import Words

FALSE_ALARM_RATE = 1e-18
SMALL_BIT_COUNTS = (0, 8, 16, 32, 48, 56)
MIN_CORRELATION_SIZE = 256
BIT_FEATURES: dict[str, Callable[[Words], Words]] = {
    "sign": lambda words: words > 0,
    "lowest bit": lambda words: words & 1,
}


def _is_too_frequent(counts, trial_counts, probability: float):
    return stats.binom.sf(np.subtract(counts, 1), trial_counts, probability) < FALSE_ALARM_RATE


def find_bias(arrays: Sequence[Words]) -> list[str]:
    """Test the bits and bytes of all words, and the count of small words in each array."""
    arrays = [array for array in arrays if array.size]
    if not arrays:
        return []
    words, sizes = np.concatenate(arrays), np.array([array.size for array in arrays])
    findings = []
    for index, column in enumerate(words.view(np.uint8).reshape(-1, 8).T):
        counts = np.bincount(column, minlength=256)
        one_counts = counts @ ((np.arange(256)[:, None] >> np.arange(8)) & 1)
        if _is_too_frequent(np.maximum(one_counts, words.size - one_counts), words.size, 0.5).any():
            findings.append(f"a bit of byte {index} is biased")
        if _is_too_frequent(counts.max(), words.size, 1 / 256):
            findings.append(f"a value of byte {index} is too frequent")
    for bit_count in SMALL_BIT_COUNTS:
        is_small = (words >> bit_count == 0) | (words >> bit_count == -1)
        counts = np.add.reduceat(is_small.astype(np.int64), sizes.cumsum() - sizes)
        counts, trial_counts = np.append(counts, counts.sum()), np.append(sizes, words.size)
        if _is_too_frequent(counts, trial_counts, 2.0 ** (bit_count - 63)).any():
            findings.append(f"too many words are within 2**{bit_count} of zero")
    return findings


def find_close_pairs(arrays: Sequence[Words]) -> list[str]:
    """Two values under one mask, added or subtracted, have nearly the same magnitude.

    In any order, a word is close to an earlier one with at most the probability below, so the
    binomial tail is an upper bound.
    """
    magnitudes = np.sort(np.abs(np.concatenate([np.empty(0, np.int64), *arrays])).view(np.uint64))
    gaps, findings = np.diff(magnitudes), []
    for bit_count in (0, 16, 24, 32, 40):
        probability = min(1.0, magnitudes.size * 2.0 ** (bit_count + 1 - 63))
        # One new word can create two small gaps.
        pair_count = np.count_nonzero(gaps < 2**bit_count)
        if _is_too_frequent(-(-pair_count // 2), magnitudes.size, probability):
            findings.append(f"{pair_count} pairs of words differ by less than 2**{bit_count}")
    return findings


def find_correlations(words: Words, tensors: Iterable[Words]) -> list[str]:
    """Correlate the signs and the lowest bits of `words` with each tensor's, at every offset."""
    findings = []
    tensors = [tensor.ravel() for tensor in tensors if tensor.size >= MIN_CORRELATION_SIZE]
    for name, get_bits in BIT_FEATURES.items():
        observed = 2.0 * get_bits(words) - 1
        for pattern in {get_bits(tensor).astype(np.uint8).tobytes() for tensor in tensors}:
            expected = np.frombuffer(pattern, np.uint8).astype(np.float64)
            expected -= expected.mean()
            limit = math.sqrt(2 * math.log(2 / FALSE_ALARM_RATE) * np.square(expected).sum())
            if limit and np.abs(signal.oaconvolve(observed, expected[::-1])).max() > limit:
                findings.append(f"the {name} correlates with a tensor of {expected.size} elements")
    return findings
