"""Exact ranking metrics of any number of rows in fixed memory, by an external merge sort.

A *run* is a matrix with one row per distinct score, from the highest down. Its first column has the
bits of the negated score, and its second the count of positive rows above that of negative rows.
"""

import math
from collections.abc import Generator, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from duotrain.nn.metrics.histograms import sum_in_order
from duotrain.nn.metrics.metric_bounds import RANKING_METRIC_NAMES
from duotrain.nn.metrics.summary import average_classes
from duotrain.ring.types import Floats, Words
from duotrain.storage.word_spool import WordSpool

BUFFER_SCORE_COUNT = 2**19
"""The scores of all classes that are sorted at a time, and about those of one merge step."""
MIN_READ_COUNT = 64  # Per run. It raises the memory only beyond 2**31 scores.
_COUNT_BITS = 32  # A summary has at most 2**31 rows.


class ExactRanking:
    """Accumulates each class's scores. Beyond a buffer, each takes 16 bytes in `directory`."""

    def __init__(self, class_count: int, false_positive_rate: float, directory: Path) -> None:
        shape = class_count, max(1, BUFFER_SCORE_COUNT // max(1, class_count))
        self._scores, self._is_positive = np.empty(shape), np.empty(shape, np.bool_)
        self._false_positive_rate = false_positive_rate
        self._spool = WordSpool(directory)
        self._run_offsets = [0]  # Each flush appends one run per class.
        self._row_count = self._buffered_count = 0
        self._positive_counts = np.zeros(class_count, np.int64)

    def add_rows(self, scores: Floats, is_positive: NDArray[np.bool_]) -> None:
        """Both arguments are [n, class_count]."""
        self._row_count += len(scores)
        self._positive_counts += is_positive.sum(axis=0)
        while count := min(len(scores), self._scores.shape[1] - self._buffered_count):
            span = slice(self._buffered_count, self._buffered_count + count)
            self._scores[:, span] = scores[:count].T
            self._is_positive[:, span] = is_positive[:count].T
            scores, is_positive = scores[count:], is_positive[count:]
            self._buffered_count += count
            if self._buffered_count == self._scores.shape[1]:
                self._write_runs()

    def compute_metrics(self) -> Generator[None, None, dict[str, float]]:
        """Return the means over the classes with positive and negative rows.

        This yields after each merge step, so that a node can serve its links.
        """
        self._write_runs()
        class_values = []
        for class_index, positive_count in enumerate(self._positive_counts.tolist()):
            if 0 < positive_count < self._row_count:
                class_values.append((yield from self._rank_class(class_index, positive_count)))
        return average_classes(RANKING_METRIC_NAMES, class_values)

    def _write_runs(self) -> None:
        count, self._buffered_count = self._buffered_count, 0
        for scores, is_positive in zip(self._scores, self._is_positive, strict=True):
            counts = np.where(is_positive[:count], 1 << _COUNT_BITS, 1)
            self._spool.append_words(_create_run(-scores[:count], counts))
            self._run_offsets.append(self._spool.word_count)

    def _rank_class(
        self, class_index: int, positive_count: int
    ) -> Generator[None, None, list[float]]:
        """Return the values of `RankingCurve.compute_metrics`, from sums over the merge steps."""
        negative_count = self._row_count - positive_count
        precision_sums, doubled_area, found_count, previous_total = [], 0, 0, 0
        for counts in self._merge_runs(class_index):
            totals = previous_total + counts.cumsum()
            previous_total = totals[-1]
            positives, negatives = np.divmod(counts, 1 << _COUNT_BITS)
            true_positives, false_positives = np.divmod(totals, 1 << _COUNT_BITS)
            precisions = true_positives / (true_positives + false_positives)
            precision_sums.append(sum_in_order(positives * precisions))
            doubled_area += int(negatives @ (2 * true_positives - positives))
            is_allowed = false_positives / negative_count <= self._false_positive_rate
            found_count = int(true_positives[is_allowed].max(initial=found_count))
            yield
        numerators = math.fsum(precision_sums), doubled_area / (2 * negative_count), found_count
        return [numerator / positive_count for numerator in numerators]

    def _merge_runs(self, class_index: int) -> Iterator[Words]:
        """Yield the counts of each distinct score, from the highest down."""
        offsets = self._run_offsets
        indexes = range(class_index, len(offsets) - 1, len(self._scores))
        read_count = max(MIN_READ_COUNT, BUFFER_SCORE_COUNT // (2 * len(indexes)))
        readers = [_RunReader(self._spool, offsets[i], offsets[i + 1], read_count) for i in indexes]
        while readers := [reader for reader in readers if reader.fill_buffer()]:
            # No run has an unread key up to this limit.
            limit = min(reader.get_keys()[-1] for reader in readers)
            rows = np.concatenate([reader.take_rows(limit) for reader in readers])
            yield _create_run(rows[:, 0].view(np.float64), rows[:, 1])[:, 1]


class _RunReader:
    """Buffers read_count to 2 * read_count rows of the run at the words from start up to stop."""

    def __init__(self, spool: WordSpool, start: int, stop: int, read_count: int) -> None:
        self._spool, self._start, self._stop, self._read_count = spool, start, stop, read_count
        self._rows: Words = np.empty((0, 2), np.int64)

    def fill_buffer(self) -> bool:
        """Return whether the run has rows left."""
        if len(self._rows) < self._read_count and self._start < self._stop:
            span = slice(self._start, min(self._stop, self._start + 2 * self._read_count))
            self._rows = np.concatenate([self._rows, self._spool.read_span(span).reshape(-1, 2)])
            self._start = span.stop
        return len(self._rows) > 0

    def get_keys(self) -> Floats:
        return self._rows[:, 0].view(np.float64)

    def take_rows(self, max_key: float) -> Words:
        count = self.get_keys().searchsorted(max_key, "right")
        taken, self._rows = self._rows[:count], self._rows[count:]
        return taken


def _create_run(keys: Floats, counts: Words) -> Words:
    """Sort by key, and add the counts of equal keys."""
    distinct_keys, indexes = np.unique(keys, return_inverse=True)
    sums = np.zeros(len(distinct_keys), np.int64)
    np.add.at(sums, indexes, counts)
    return np.column_stack([distinct_keys.view(np.int64), sums])
