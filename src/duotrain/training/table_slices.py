"""Slices of the sparse tables, so that no checkpoint or snapshot grows with them.

Each checkpoint has the state outside the tables and one slice, in rotation. A step updates each
element independently of the others. So a replay that loads every slice once, and applies all steps
from the first of those checkpoints on, has the exact state. See journal/table-slices.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

MIN_SLICE_WORD_COUNT = 2**20
SUM_WORDS_PER_SLICE_WORD = 2
"""A higher value shrinks the checkpoints, but a server must keep the sums of a longer rotation."""


class TableSlices(NamedTuple):
    """Spans of equal size over the tables' elements. The last may overlap others."""

    element_count: int
    slice_count: int

    @classmethod
    def divide(cls, element_count: int, row_count: int, sum_word_count: int = 0) -> "TableSlices":
        """An element has row_count words. The steps between two slices sum sum_word_count words."""
        word_count = max(MIN_SLICE_WORD_COUNT, sum_word_count // SUM_WORDS_PER_SLICE_WORD)
        return cls(element_count, max(1, -(-element_count // (word_count // row_count))))

    @property
    def size(self) -> int:
        return -(-self.element_count // self.slice_count)

    def get_span(self, ordinal: int) -> slice:
        start = min(ordinal % self.slice_count * self.size, self.element_count - self.size)
        return slice(start, start + self.size)


class Rotation:
    """The newest record index of each slice, among the checkpoints that have been added."""

    def __init__(self, slices: TableSlices, checkpoint_interval: int) -> None:
        self._slice_count, self._interval = slices.slice_count, checkpoint_interval
        self._record_indexes: dict[int, int] = {}

    def add_checkpoints(self, checkpoints: Iterable[tuple[int, int]]) -> None:
        """Each is a record index and a step, in chain order. A release may have omitted some."""
        for record_index, step in checkpoints:
            self._record_indexes[step // self._interval % self._slice_count] = record_index

    def get_start_index(self) -> int:
        """Return the newest checkpoint from which a replay loads every slice, or 0."""
        is_complete = len(self._record_indexes) == self._slice_count
        return min(self._record_indexes.values()) if is_complete else 0
