"""Ascending row indexes as a bitmap, for sets that are too large for 8 bytes per row."""

from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from duotrain.ring.types import Words

_BLOCK_BYTES = 512


class RowSet(msgspec.Struct, frozen=True, dict=True):
    """Has the row `offset + i` if bit i of the little-endian `bitmap` is set.

    `len` and slices act as on the array of those rows. A row's rank is its index in that array.
    """

    bitmap: bytes
    offset: int = 0

    def __len__(self) -> int:
        return int(self._block_ranks[-1])

    def __getitem__(self, ranks: slice) -> Words:
        start, stop, _ = ranks.indices(len(self))
        blocks = self._find_blocks(start, stop)
        first_rank = self._block_ranks[blocks.start]
        return self._list_block_rows(blocks)[start - first_rank : stop - first_rank]

    def select_ranks(self, ranks: slice) -> "RowSet":
        """Return `self[ranks]` as a RowSet. The span must have at least one rank."""
        first, last = (
            int(self[rank : rank + 1][0]) - self.offset for rank in (ranks.start, ranks.stop - 1)
        )
        bitmap = self._get_bytes()[first // 8 : last // 8 + 1].copy()
        bitmap[0] &= 0xFF << first % 8 & 0xFF
        bitmap[-1] &= 0xFF >> 7 - last % 8
        return RowSet(bitmap.tobytes(), self.offset + first // 8 * 8)

    def list_rows_between(self, start: int, stop: int) -> Words:
        """Return the rows with start <= index < stop."""
        first, last = (max(0, row - self.offset) // (8 * _BLOCK_BYTES) for row in (start, stop))
        rows = self._list_block_rows(slice(first, last + 1))
        return rows[slice(*rows.searchsorted([start, stop]))]

    @cached_property
    def _block_ranks(self) -> Words:
        """The number of rows before each block, and then that of all rows."""
        counts, size = np.bitwise_count(self._get_bytes()), len(self.bitmap)
        full_size = size - size % _BLOCK_BYTES
        sums = counts[:full_size].reshape(-1, _BLOCK_BYTES).sum(axis=1, dtype=np.int64)
        return np.cumsum(np.concatenate([[0], sums, [counts[full_size:].sum(dtype=np.int64)]]))

    def _get_bytes(self) -> NDArray[np.uint8]:
        return np.frombuffer(self.bitmap, np.uint8)

    def _find_blocks(self, start_rank: int, stop_rank: int) -> slice:
        first = int(self._block_ranks.searchsorted(start_rank, "right")) - 1
        return slice(first, int(self._block_ranks.searchsorted(stop_rank, "left")))

    def _list_block_rows(self, blocks: slice) -> Words:
        """Unpack only the nonzero bytes, so that the memory follows the result."""
        start = blocks.start * _BLOCK_BYTES
        bitmap = self._get_bytes()[start : blocks.stop * _BLOCK_BYTES]
        byte_indexes = np.flatnonzero(bitmap)
        bits = np.flatnonzero(np.unpackbits(bitmap[byte_indexes], bitorder="little"))
        rows: Words = (byte_indexes[bits >> 3] + start) * 8 + (bits & 7) + self.offset
        return rows


def create_row_set(bitmap: bytes, rows: Words, row_range: range) -> RowSet:
    """Return the union of `bitmap`, `rows` and `row_range`. All rows are below row_range.stop."""
    start, stop = row_range.start, row_range.stop
    union = np.zeros(max(len(bitmap), stop // 8 + 1), np.uint8)
    union[start // 8 : stop // 8 + 1] = 0xFF
    union[start // 8] &= 0xFF << start % 8 & 0xFF
    union[stop // 8] &= 0xFF >> 8 - stop % 8
    union[: len(bitmap)] |= np.frombuffer(bitmap, np.uint8)
    np.bitwise_or.at(union, rows >> 3, (1 << (rows & 7)).astype(np.uint8))
    return RowSet(union.tobytes())
