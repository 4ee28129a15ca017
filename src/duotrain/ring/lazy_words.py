"""Vectors that are read in parts, because a whole copy would dominate a process's memory."""

from collections.abc import Callable, Iterator

from duotrain.ring.types import Words

PART_WORD_COUNT = 2**17


class LazyWords:
    """A vector that supports only `len` and slices. read_span gets a span within its bounds."""

    def __init__(self, size: int, read_span: Callable[[slice], Words]) -> None:
        self._size = size
        self._read_span = read_span

    def __len__(self) -> int:
        return self._size

    def __getitem__(self, span: slice) -> Words:
        return self._read_span(slice(*span.indices(self._size)[:2]))


def slice_lazily(words: "Words | LazyWords", start: int) -> LazyWords:
    """Return words[start:] without reading it."""
    return LazyWords(len(words) - start, lambda span: words[start + span.start : start + span.stop])


def iterate_spans(row_count: int, row_size: int = 1) -> Iterator[slice]:
    """Divide rows into spans of at most PART_WORD_COUNT words, or of one row."""
    count = max(1, PART_WORD_COUNT // max(1, row_size))
    return (slice(start, min(start + count, row_count)) for start in range(0, row_count, count))


def iterate_parts(words: Words | LazyWords) -> Iterator[Words]:
    return (words[span] for span in iterate_spans(len(words)))
