"""An invertible sketch of the gradient rows of one embedding table.

Sketches add up modulo 2**64, so the silo sum carries them like any gradient. A row of the batch
draws two secret uniform words (a, b), and adds (a, b, a * index, b * index, gradient) to one cell
of each of HASH_COUNT subtables. The sums of a and b over a category's rows are uniform whatever
their number, so the sketch hides how often a category occurs. See journal/sparse-embeddings.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import MAX_SPARSE_PARAMETER_COUNT
from duotrain.config.sketch_size import (
    FACTOR_COUNT,
    FAILURE_BITS,
    HASH_COUNT,
    HEADER_WORD_COUNT,
    count_sketch_words,
    count_subtable_cells,
)
from duotrain.errors import RangeError
from duotrain.ring.keyed import derive_key, hash_words
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words

_INDEX_MASK = MAX_SPARSE_PARAMETER_COUNT - 1
_NEWTON_STEP_COUNT = 4  # An odd word is its own inverse in 3 bits, and each step doubles that.


class SparseRows(NamedTuple):
    """Distinct row indexes in ascending order, and the gradient of each row."""

    indexes: Words
    gradients: Words


class Sketch:
    """Stateless: the words are an argument. The hash functions change with each step."""

    def __init__(self, name: str, shape: tuple[int, int], capacity: int, job_seed: int) -> None:
        """shape is that of the table, and capacity the most distinct indexes in a batch."""
        self._name, self._job_seed = name, job_seed
        self._capacity = capacity
        self._row_count, width = shape
        self._subtable_size = count_subtable_cells(capacity)
        self._cell_size = HEADER_WORD_COUNT + width
        self.size = count_sketch_words(capacity, width)

    def add_rows(self, words: Words, step: int, indexes: Words, gradients: Words) -> None:
        """Add one gradient row per index to the contiguous `words`. Indexes may repeat."""
        factors = Stream(Seed.generate()).draw_words((len(indexes), FACTOR_COUNT))
        entries = np.hstack([factors, factors * indexes[:, None], gradients])
        self._add_entries(words, self._find_cells(self._derive_keys(step), indexes), entries)

    def add_distinct_rows(self, words: Words, step: int) -> None:
        """Add as many random indexes as a batch can have, which take the longest to decode."""
        indexes = np.random.default_rng(step).choice(self._row_count, self._capacity, replace=False)
        shape = self._capacity, self._cell_size - HEADER_WORD_COUNT
        self.add_rows(words, step, indexes, np.ones(shape, np.int64))

    def decode_rows(self, words: Words, step: int) -> SparseRows:
        """Return the sums by index, or raise RangeError.

        Only the headers decide the outcome. Otherwise a server could add a gradient to the cells
        of a category, and learn from the outcome whether that category occurs.
        """
        words, keys = words.copy(), self._derive_keys(step)
        cells = words.reshape(-1, self._cell_size)
        index_arrays, entry_arrays = [words[:0]], [cells[:0]]
        candidates, decoded_count = np.arange(len(cells)), 0
        while decoded_count <= len(cells):  # In an intact sketch, each index empties a cell.
            positions, indexes = _find_pure_cells(cells[candidates, :HEADER_WORD_COUNT])
            indexes, first_positions = np.unique(indexes, return_index=True)
            if not indexes.size:
                break
            entries = cells[candidates[positions[first_positions]]]
            cell_indexes = self._find_cells(keys, indexes)
            self._add_entries(words, cell_indexes, -entries)
            candidates = np.flatnonzero(np.bincount(cell_indexes.ravel()))
            index_arrays.append(indexes)
            entry_arrays.append(entries)
            decoded_count += len(indexes)
        indexes, positions = np.unique(np.concatenate(index_arrays), return_index=True)
        is_valid = len(indexes) == decoded_count and indexes.max(initial=0) < self._row_count
        if not is_valid or cells[:, :HEADER_WORD_COUNT].any():
            raise RangeError(
                f"the summed gradient of {self._name} does not decode, which by chance happens in "
                f"under one of 2**{FAILURE_BITS} steps; have the servers checked, and change seed"
            )
        return SparseRows(indexes, np.concatenate(entry_arrays)[positions, HEADER_WORD_COUNT:])

    def _derive_keys(self, step: int) -> list[int]:
        return [
            derive_key(self._job_seed, "sketch", self._name, step, i) for i in range(HASH_COUNT)
        ]

    def _find_cells(self, keys: list[int], indexes: Words) -> Words:
        """Return the cell of each index in each subtable, with shape [HASH_COUNT, len(indexes)]."""
        indexes = np.ascontiguousarray(indexes)
        hashes = np.array([hash_words(key, indexes) for key in keys])
        offsets = self._subtable_size * np.arange(HASH_COUNT)[:, None]
        cell_indexes: Words = hashes % self._subtable_size + offsets
        return cell_indexes

    def _add_entries(self, words: Words, cell_indexes: Words, entries: Words) -> None:
        for starts in cell_indexes * self._cell_size:  # Flat indexes select the fast path of `at`.
            flat_indexes = starts[:, None] + np.arange(self._cell_size)
            np.add.at(words, flat_indexes.ravel(), entries.ravel())


def _find_pure_cells(headers: Words) -> tuple[NDArray[np.intp], Words]:
    """Return the positions of the headers (a, b, a * index, b * index), and their indexes."""
    (positions,) = np.nonzero(headers[:, 0] | headers[:, 1])
    a, b, a_product, b_product = np.ascontiguousarray(headers[positions].T).view(np.uint64)
    lowest_bits = (a | b) & -(a | b)
    uses_a = (a & lowest_bits) != 0
    odd_factors = np.where(uses_a, a, b) // lowest_bits
    inverses = odd_factors
    for _ in range(_NEWTON_STEP_COUNT):
        inverses = inverses * (2 - odd_factors * inverses)
    indexes = np.where(uses_a, a_product, b_product) // lowest_bits * inverses & _INDEX_MASK
    is_pure = (a * indexes == a_product) & (b * indexes == b_product)
    return positions[is_pure], indexes[is_pure].view(np.int64)
