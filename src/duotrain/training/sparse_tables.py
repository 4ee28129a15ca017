"""The embedding tables with `sparse = true`. A step reads and writes only the rows of its batch."""

import contextlib
import functools
import time
from typing import NamedTuple

import numpy as np

from duotrain.nn.silo_limits import WEIGHT_FRACTION_BITS, check_weights
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.kernels import get_row_maxima
from duotrain.ring.keyed import hash_words
from duotrain.ring.lazy_words import iterate_spans
from duotrain.ring.types import Floats, Words
from duotrain.training.model import SplitModel
from duotrain.training.time_padding import pad_duration

MAX_STALE_UPDATE_COUNT = 64
"""After a longer replay, `write_weights` encodes all rows instead of listing the changed ones."""
CALIBRATION_COUNT = 3
PROBE_ELEMENT_COUNT, PROBE_REPEAT_COUNT = 2048, 3


class SparseGradient(NamedTuple):
    """The gradient of a batch's rows and of dummy rows. indexes are elements of all tables."""

    indexes: Words
    values: Words
    is_present: Words


class TableUpdate(NamedTuple):
    """The state of some elements after a step, and the tables' checksum then."""

    indexes: Words
    state: Floats
    checksum: int


class _Durations(NamedTuple):
    """Processor seconds for a batch of distinct categories."""

    decoding_seconds: float
    update_seconds: float
    probe_seconds: float
    """Those of `_measure_probe` at the same processor speed."""


class SparseTables:
    """`state` has the optimizer's rows for all tables, flattened in the order of the layout.

    The servers see when a silo replies, so dummy rows give every batch the same number of elements.
    The padding hides the remaining differences, such as those of cache misses.
    """

    def __init__(self, model: SplitModel, weights: Floats) -> None:
        self._model = model
        self.state = weights[None]
        if model.trains_silo_weights:
            self.state = model.sparse_optimizer.create_state(weights)
            self.state[1:] = 0  # Otherwise, a step's page faults would exceed its padding.
        self.checksum = self.written_checksum = self._hash_span(slice(None))
        """A sum of hashes of the weights, and that of the weights of the last `write_weights`."""
        self._target: Words | None = None
        self._stale_indexes: list[Words] = []  # Where `_target` differs from `state`.
        self._decoded: tuple[int, Words, SparseGradient] | None = None

    def load_span(self, span: slice, state: Floats) -> None:
        checksum = self.checksum - self._hash_span(span)
        self.state[:, span], self._target = state, None
        self.checksum = (checksum + self._hash_span(span)) % 2**64

    def load_elements(self, indexes: Words, state: Floats) -> None:
        """indexes must be distinct."""
        checksum = self.checksum - _sum_hashes(indexes, self.state[0, indexes])
        self.state[:, indexes], self._target = state, None
        self.checksum = (checksum + _sum_hashes(indexes, state[0])) % 2**64

    def _hash_span(self, span: slice) -> int:
        start, weights = span.start or 0, self.state[0, span]
        return (
            sum(
                _sum_hashes(np.arange(start + part.start, start + part.stop), weights[part])
                for part in iterate_spans(len(weights))
            )
            % 2**64
        )

    def decode_gradient(self, silo_sum: Words, step: int) -> SparseGradient:
        """Raise RangeError if a sketch does not decode. Repeating a call costs a comparison."""
        silo = self._model.silo
        if not self._model.has_sketches:
            return SparseGradient(silo_sum[:0], silo_sum[:0], silo_sum[:0])
        words = silo_sum[silo.dense_size : silo.term_size]
        if self._decoded and self._decoded[0] == step and np.array_equal(self._decoded[1], words):
            return self._decoded[2]
        with pad_duration(self._durations.decoding_seconds * self._measure_slowdown()):
            gradient = SparseGradient(*silo.decode_sparse_gradient(silo_sum, step))
        self._decoded = step, words.copy(), gradient
        return gradient

    def compute_update(self, silo_sum: Words, step: int, clip_factor: Words | None) -> TableUpdate:
        """No state changes."""
        gradient = self.decode_gradient(silo_sum, step)
        with self._pad_update():
            return self._update_rows(gradient, step, clip_factor)

    def _update_rows(
        self, gradient: SparseGradient, step: int, clip_factor: Words | None
    ) -> TableUpdate:
        indexes, values, is_present = gradient
        state, checksum = self.state.take(indexes, axis=1), self.checksum
        if indexes.size:
            checksum -= _sum_hashes(indexes, state[0])
            words = state.view(np.int64)
            previous_words = words.copy()
            self._model.sparse_optimizer.update(state, values, step, clip_factor)
            words ^= (words ^ previous_words) & (is_present - 1)  # Restores the dummy rows.
            checksum += _sum_hashes(indexes, state[0])
        return TableUpdate(indexes, state, checksum % 2**64)

    def apply_update(self, update: TableUpdate) -> None:
        if update.indexes.size:
            self.state[:, update.indexes], self.checksum = update.state, update.checksum
            self._mark_stale(update.indexes)

    def write_weights(self, weights: Words, update: TableUpdate | None = None) -> None:
        """Set the tables in the silo's encoded `weights`, with any update that is not applied.

        If `weights` is the array of the previous call, only the changed elements are written, so
        nothing else may write to its tables. Raise RangeError past the limit on a weight.
        """
        tables, masters = weights[self._model.silo.dense_size :], self.state[0]
        if weights is not self._target:
            for span in iterate_spans(len(masters)):
                tables[span] = _encode_weights(masters[span])
        else:
            for indexes in self._stale_indexes:
                tables[indexes] = _encode_weights(masters[indexes])
        self._target, self._stale_indexes, self.written_checksum = weights, [], self.checksum
        if update is not None and update.indexes.size:
            tables[update.indexes] = _encode_weights(update.state[0])
            self._stale_indexes, self.written_checksum = [update.indexes], update.checksum

    def _pad_update(self) -> contextlib.AbstractContextManager[None]:
        if not self._model.has_sketches:
            return contextlib.nullcontext()
        return pad_duration(self._durations.update_seconds * self._measure_slowdown())

    def _measure_slowdown(self) -> float:
        """A busy sibling thread or a lower clock rate increases the processor time of any work."""
        calibrated_seconds = self._durations.probe_seconds
        return max(1.0, self._measure_probe() / calibrated_seconds) if calibrated_seconds else 1.0

    def _measure_probe(self) -> float:
        """Time an update of constants. The minimum omits interrupts and a batch's cache effects."""
        optimizer, samples = self._model.sparse_optimizer, []
        values = np.ones(PROBE_ELEMENT_COUNT, np.int64)
        for _ in range(PROBE_REPEAT_COUNT):
            state, start_time = optimizer.create_state(np.ones(len(values))), time.thread_time()
            optimizer.update(state, values, 1, None)
            samples.append(time.thread_time() - start_time)
        return min(samples)

    @functools.cached_property
    def _durations(self) -> _Durations:
        silo, samples = self._model.silo, []
        for step in range(1, CALIBRATION_COUNT + 1):
            silo_sum, start_time = silo.create_fullest_sum(step), time.thread_time()
            gradient = SparseGradient(*silo.decode_sparse_gradient(silo_sum, step))
            decoded_time = time.thread_time()
            self._update_rows(gradient, step, None)
            seconds = decoded_time - start_time, time.thread_time() - decoded_time
            samples.append((*seconds, self._measure_probe()))
        return _Durations(*np.median(samples, axis=0))

    def _mark_stale(self, indexes: Words) -> None:
        if len(self._stale_indexes) >= MAX_STALE_UPDATE_COUNT:
            self._target, self._stale_indexes = None, []
        elif not any(indexes is other for other in self._stale_indexes):
            self._stale_indexes.append(indexes)


def _encode_weights(masters: Floats) -> Words:
    words = encode_fixed(masters, WEIGHT_FRACTION_BITS)
    check_weights("a sparse embedding", get_row_maxima(words[None, :])[:, None])
    return words


def _sum_hashes(indexes: Words, weights: Floats) -> int:
    """Detects faults, not forgeries. A silo's digest covers it under a key that no server has."""
    return int(hash_words(1, hash_words(0, indexes) + weights.view(np.int64)).sum())
