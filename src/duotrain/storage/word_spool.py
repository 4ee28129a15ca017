"""An append-only sequence of words, for values per row that may exceed the memory."""

import logging
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from duotrain.errors import DiskFullError, StorageError
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.word_file import WordFile

BLOCK_WORD_COUNT = 2**19
MIN_FREE_BYTES = 2**28
"""The disk space that a spool leaves to files that have no fallback in memory."""


class WordSpool:
    """Moves each complete block of its words to a `WordFile` in `directory`.

    While that fails or would leave less than MIN_FREE_BYTES, the words stay in memory. Only one
    thread may use it at a time.
    """

    def __init__(self, directory: Path, row_width: int = 1) -> None:
        self.word_count = 0
        self._directory, self._row_width = directory, row_width
        self._file: WordFile | None = None
        self._pending = bytearray()
        self._has_warned = False

    def __iter__(self) -> Iterator[Words]:
        """Yield all words as consecutive matrices with `row_width` columns."""
        size = max(1, BLOCK_WORD_COUNT // self._row_width) * self._row_width
        for start in range(0, self.word_count, size):
            yield self.read_span(slice(start, start + size)).reshape(-1, self._row_width)

    def append_words(self, words: Words) -> None:
        block_count = self.word_count // BLOCK_WORD_COUNT
        self._pending += words.tobytes()
        self.word_count += words.size
        if self.word_count // BLOCK_WORD_COUNT == block_count:
            return
        try:
            self._write_blocks()
        except StorageError as error:
            if not self._has_warned:
                self._has_warned = True
                logging.getLogger(__name__).warning("validation scores stay in memory: %s", error)

    def read_span(self, span: slice) -> Words:
        stored_count = self._file.word_count if self._file else 0
        start, stop = (WORD_BYTES * max(0, each - stored_count) for each in (span.start, span.stop))
        pending = np.frombuffer(self._pending[start:stop], np.int64)
        if self._file is None or span.start >= stored_count:
            return pending
        stored = self._file.read_span(slice(span.start, min(span.stop, stored_count)))
        return np.concatenate([stored, pending])

    def _write_blocks(self) -> None:
        self._file, size = self._file or WordFile(self._directory), WORD_BYTES * BLOCK_WORD_COUNT
        while len(self._pending) >= size:
            with translate_os_errors(self._directory):
                usage = shutil.disk_usage(self._directory)
            if usage.total and usage.free - size < MIN_FREE_BYTES:  # FUSE may report no size.
                raise DiskFullError(f"the disk of {self._directory} is nearly full")
            self._file.append_words(np.frombuffer(self._pending[:size], np.int64))
            del self._pending[:size]
