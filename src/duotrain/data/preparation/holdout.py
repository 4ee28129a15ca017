"""The rows of one table that `data.validation_fraction` holds out; `split_hashes` selects them."""

from collections.abc import Sequence

import numpy as np

from duotrain.ring.types import Words

_WORD_BITS = 64
_BLOCK_WORD_COUNT = 2**14


class Holdout:
    """Row i is held out if bit i of the little-endian `bitmap` is set. Missing bits are 0.

    A training row's rank is the number of training rows before it.
    """

    def __init__(self, bitmap: bytes = b"") -> None:
        self.bitmap = bitmap + bytes(-len(bitmap) % 8)
        self._words = np.frombuffer(self.bitmap, np.uint64)
        held_out_counts = np.bitwise_count(self._words)
        self.held_out_count = int(held_out_counts.sum(dtype=np.int64))
        self._first_ranks = np.zeros(len(self._words), np.int64)
        np.cumsum(_WORD_BITS - held_out_counts[:-1], dtype=np.int64, out=self._first_ranks[1:])

    def find_training_rows(self, ranks: Words) -> Words:
        """Return the indexes of the training rows with these ranks."""
        if not self.held_out_count or not len(ranks):
            return ranks
        word_indexes = np.searchsorted(self._first_ranks, ranks, side="right") - 1
        remainders = ranks - self._first_ranks[word_indexes]
        words, bit_indexes = ~self._words[word_indexes], np.zeros(len(ranks), np.uint8)
        for width in 32, 16, 8, 4, 2, 1:  # A binary search for the set bit with that remainder.
            counts = np.bitwise_count((words >> bit_indexes) & (2**width - 1))
            is_higher = remainders >= counts
            remainders -= counts * is_higher
            bit_indexes += np.uint8(width) * is_higher
        rows: Words = word_indexes * _WORD_BITS + bit_indexes
        return rows

    def list_held_out_rows(self) -> Words:
        """Unpack in blocks, because a byte per row would exceed the result many times."""
        rows, count = np.empty(self.held_out_count, np.int64), 0
        for start in range(0, len(self._words), _BLOCK_WORD_COUNT):
            words = self._words[start : start + _BLOCK_WORD_COUNT]
            bits = np.unpackbits(words.view(np.uint8), bitorder="little")
            indexes = np.flatnonzero(bits.view(np.bool_))
            rows[count : count + len(indexes)] = indexes + start * _WORD_BITS
            count += len(indexes)
        return rows


def concatenate_holdouts(holdouts: Sequence[Holdout], row_counts: Sequence[int]) -> Holdout:
    """Return the holdout of one table that has all the tables' rows."""
    is_held_out = np.zeros(sum(row_counts), np.bool_)
    for holdout, offset in zip(holdouts, np.cumsum([0, *row_counts[:-1]]), strict=True):
        is_held_out[holdout.list_held_out_rows() + offset] = True
    return Holdout(np.packbits(is_held_out, bitorder="little").tobytes())
