"""Additive histograms of logits by label, and the ranking metrics that they determine.

Counts add exactly across silos, so a secure sum of histograms gives the consortium's metrics
without any row leaving its silo. Rows in one bin count as tied.
"""

from typing import NamedTuple

import numpy as np

from duotrain.ring.types import Floats, Words

# Bins are the leading bits of the float64 `abs(logit) + FIRST_OCTAVE_WIDTH`. Each octave is twice
# as wide as the previous one and has 2**resolution_bits bins. The last one ends at 1,020 and
# also receives every larger logit.
FIRST_OCTAVE_WIDTH = 4.0
OCTAVE_COUNT = 8
_MANTISSA_BITS = 52
POSITION_BITS = _MANTISSA_BITS + (2 * OCTAVE_COUNT - 1).bit_length()
_FIRST_BIT_PATTERN = int(np.array(FIRST_OCTAVE_WIDTH).view(np.int64))


class RankingCurve(NamedTuple):
    """Cumulative row counts at each occupied bin, from the highest logit down."""

    true_positives: Floats
    false_positives: Floats

    @property
    def has_both_classes(self) -> bool:
        """Whether the ranking metrics are defined."""
        if not self.true_positives.size:
            return False
        return bool(self.true_positives[-1] > 0 and self.false_positives[-1] > 0)

    @property
    def recall(self) -> Floats:
        """The true-positive rate at each threshold."""
        return self.true_positives / float(self.true_positives[-1])

    @property
    def precision(self) -> Floats:
        """The positive predictive value at each threshold."""
        return self.true_positives / (self.true_positives + self.false_positives)

    @property
    def false_positive_rate(self) -> Floats:
        """The fraction of negative rows at or above each threshold."""
        return self.false_positives / float(self.false_positives[-1])

    def compute_metrics(self, max_false_positive_rate: float) -> list[float]:
        """Return average precision, ROC AUC and recall."""
        recall = self.compute_recall(max_false_positive_rate)
        return [self.compute_average_precision(), self.compute_roc_auc(), recall]

    def compute_average_precision(self) -> float:
        """Return the mean precision over the positive rows, without interpolation."""
        return sum_in_order(np.diff(self.recall, prepend=0.0) * self.precision)

    def compute_roc_auc(self) -> float:
        """Return the area under the ROC curve by the trapezoidal rule."""
        recall = self.recall
        mean_recall = recall - np.diff(recall, prepend=0.0) / 2
        return sum_in_order(np.diff(self.false_positive_rate, prepend=0.0) * mean_recall)

    def compute_recall(self, max_false_positive_rate: float) -> float:
        """Return the highest recall of any threshold within `max_false_positive_rate`."""
        is_allowed = self.false_positive_rate <= max_false_positive_rate
        return float(self.recall[is_allowed].max(initial=0.0))


def get_histogram_size(resolution_bits: int) -> int:
    """Return the word count of one histogram: two labels, two signs and all octaves."""
    return 4 * (OCTAVE_COUNT << resolution_bits)


def encode_keys(logits: Floats, is_positive: Words) -> Words:
    """Return the label, above a position of POSITION_BITS whose leading bits are the bin."""
    middle = 2 ** (POSITION_BITS - 1)
    bit_patterns = (np.abs(logits) + FIRST_OCTAVE_WIDTH).view(np.int64) - _FIRST_BIT_PATTERN
    magnitudes = np.minimum(bit_patterns, middle - 1)
    positions = np.where(logits < 0, middle - 1 - magnitudes, middle + magnitudes)
    keys: Words = positions + (is_positive << POSITION_BITS)
    return keys


def count_logits(logits: Floats, is_positive: Words, resolution_bits: int) -> Words:
    """Return the histogram of the negative rows followed by that of the positive rows."""
    indexes = encode_keys(logits, is_positive) >> (_MANTISSA_BITS - resolution_bits)
    return np.bincount(indexes, minlength=get_histogram_size(resolution_bits))


def build_ranking_curve(histogram: Words) -> RankingCurve:
    """Accumulate a histogram from `count_logits`, or a sum of such histograms."""
    negatives, positives = histogram.reshape(2, -1)[:, ::-1]
    is_occupied = negatives + positives > 0
    return RankingCurve(
        true_positives=np.cumsum(positives[is_occupied]).astype(np.float64),
        false_positives=np.cumsum(negatives[is_occupied]).astype(np.float64),
    )


def sum_in_order(values: Floats) -> float:
    """Sum from left to right, so that early stopping decides identically on every platform."""
    return float(np.cumsum(values)[-1])
