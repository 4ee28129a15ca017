"""A temporary file of words, for values that are too many to keep in memory."""

import errno
import tempfile
import weakref
from pathlib import Path

import numpy as np

from duotrain.ring.types import WORD_BYTES, Words
from duotrain.storage.state_directory import translate_os_errors


class WordFile:
    """It has no name, so its space is freed with this object, or when the process ends."""

    def __init__(self, directory: Path) -> None:
        self.word_count = 0
        self._directory = directory
        with translate_os_errors(directory):
            self._file = tempfile.TemporaryFile(buffering=0, dir=directory)  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def append_words(self, words: Words) -> None:
        """After a DiskFullError, the call can be repeated."""
        content = words.view(np.uint8).data
        with translate_os_errors(self._directory):
            self._file.seek(WORD_BYTES * self.word_count)
            try:
                while content:
                    content = content[self._file.write(content) :]
            except OSError:
                self._file.truncate(WORD_BYTES * self.word_count)  # Frees the partial write.
                raise
        self.word_count += len(words)

    def read_span(self, span: slice) -> Words:
        """Return all words of `span`. On a disk error, `np.fromfile` would return fewer."""
        words = np.empty(span.stop - span.start, np.int64)
        content = words.view(np.uint8).data
        with translate_os_errors(self._directory):
            self._file.seek(WORD_BYTES * span.start)
            while content:
                if not (byte_count := self._file.readinto(content)):
                    raise OSError(errno.EIO, "a temporary file is truncated")
                content = content[byte_count:]
        return words
