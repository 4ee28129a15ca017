"""An invertible sketch of the gradient rows of one embedding table.

Sketches add up modulo 2**64, so the silo sum carries them like any gradient. A row of the batch
draws two secret uniform words (a, b), and adds (a, b, a * index, b * index, gradient) to one cell
of each of HASH_COUNT subtables. The sums of a and b over a category's rows are uniform whatever
their number, so the sketch hides how often a category occurs. See journal/sparse-embeddings.md.

The servers see when a bank replies. So every array of a decoding has a size that depends only on
the capacity, and dummy rows replace the categories that a batch lacks.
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
_ROUND_COUNT = 7
"""Peeling a full sketch takes one round less, unless a round finds too few pure cells."""
_POSITION_BITS = 32


class SparseRows(NamedTuple):
    """Distinct rows: those of the batch in ascending order, then dummies with a gradient of 0."""

    indexes: Words
    gradients: Words
    is_present: NDArray[np.bool_]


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
        """Return the sums by index, in at least `capacity` rows, or raise RangeError.

        Only the headers decide the outcome. Otherwise a server could add a gradient to the cells
        of a category, and learn from the outcome whether that category occurs.
        """
        words, keys = words.copy(), self._derive_keys(step)
        cells = words.reshape(-1, self._cell_size)
        hashes = np.arange(len(cells))
        index_arrays: list[Words] = []
        entry_arrays, decoded_count = [], 0
        while decoded_count <= len(cells):  # In an intact sketch, each index empties a cell.
            hashes = hash_words(keys[0], hashes)
            indexes, entries = self._select_entries(cells, hashes)
            self._add_entries(words, self._find_cells(keys, indexes), -entries)
            index_arrays.append(indexes)
            entry_arrays.append(entries)
            decoded_count += (count := int(np.count_nonzero(indexes <= _INDEX_MASK)))
            if len(index_arrays) >= _ROUND_COUNT and not (count and _count_header_words(cells)):
                break
        indexes, positions = _sort_indexes(np.concatenate(index_arrays))
        is_present = (indexes < self._row_count) & _find_first_indexes(indexes)
        is_valid = np.count_nonzero(is_present) == decoded_count
        if not is_valid or _count_header_words(cells):
            raise RangeError(
                f"the summed gradient of {self._name} does not decode, which by chance happens in "
                f"under one of 2**{FAILURE_BITS} steps; have the servers checked, and change seed"
            )
        stride = max(1, self._row_count // self._capacity)
        dummy_indexes = np.arange(self._capacity) * stride + hashes[: self._capacity] % stride
        is_absent = indexes.take(indexes.searchsorted(dummy_indexes), mode="clip") != dummy_indexes
        selected = np.flatnonzero(np.append(is_present, is_absent))
        selected = selected[: max(self._capacity, decoded_count)]
        is_present = selected < len(indexes)
        entries = np.concatenate(entry_arrays)[positions.take(selected, mode="wrap")]
        gradients = entries[:, HEADER_WORD_COUNT:] * is_present[:, None]
        return SparseRows(np.append(indexes, dummy_indexes)[selected], gradients, is_present)

    def _select_entries(self, cells: Words, hashes: Words) -> tuple[Words, Words]:
        """Return one round's distinct indexes and their entries.

        Indexes above _INDEX_MASK with entries of 0 fill the round if too few cells are pure.
        """
        is_pure, indexes = _find_pure_cells(cells[:, :HEADER_WORD_COUNT])
        dummy_indexes = (hashes & _INDEX_MASK) + _INDEX_MASK + 1
        indexes, positions = _sort_indexes(dummy_indexes + (indexes - dummy_indexes) * is_pure)
        size = -(-self._capacity // (_ROUND_COUNT - 1))
        selected = np.flatnonzero(_find_first_indexes(indexes))[:size]
        positions = positions[selected]
        return indexes[selected], cells[positions] * is_pure[positions, None]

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


def _count_header_words(cells: Words) -> int:
    return int(np.count_nonzero(cells[:, :HEADER_WORD_COUNT] != 0))


def _sort_indexes(indexes: Words) -> tuple[Words, Words]:
    """Return the sorted indexes, and the original position of each."""
    keys = np.sort(indexes << _POSITION_BITS | np.arange(len(indexes)))
    return keys >> _POSITION_BITS, keys & 2**_POSITION_BITS - 1


def _find_first_indexes(sorted_indexes: Words) -> NDArray[np.bool_]:
    return np.append(True, sorted_indexes[1:] != sorted_indexes[:-1])


def _find_pure_cells(headers: Words) -> tuple[NDArray[np.bool_], Words]:
    """Return whether each header is (a, b, a * index, b * index), and that index."""
    a, b, a_product, b_product = np.ascontiguousarray(headers.T).view(np.uint64)
    factor_bits = a | b
    lowest_bits = factor_bits & -factor_bits
    shifts, uses_a = np.bitwise_count(lowest_bits - 1), (a & lowest_bits) != 0
    odd_factors = b + (a - b) * uses_a >> shifts
    inverses = odd_factors
    for _ in range(_NEWTON_STEP_COUNT):
        inverses = inverses * (2 - odd_factors * inverses)
    indexes = (b_product + (a_product - b_product) * uses_a >> shifts) * inverses & _INDEX_MASK
    is_pure = (a * indexes == a_product) & (b * indexes == b_product) & (factor_bits != 0)
    return is_pure, indexes.view(np.int64)
