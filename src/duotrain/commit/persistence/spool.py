"""Records that are being copied, which may be far more than memory should hold."""

import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from duotrain.commit.chain import Entry, check_links, create_entry
from duotrain.commit.pending_writes import record_progress
from duotrain.ring.types import Words
from duotrain.storage.state_directory import translate_os_errors

MAX_MEMORY_BYTES = 1 << 20
_batch_decoder = msgspec.msgpack.Decoder(list[tuple[bytes, float]])


def encode_entries(entries: Iterable[Entry]) -> bytes:
    return msgspec.msgpack.encode([(entry.encoded, entry.committed_at) for entry in entries])


def decode_entries(content: bytes) -> list[Entry]:
    return [create_entry(*row) for row in _batch_decoder.decode(content)]


def pad_to_words(content: bytes) -> Words:
    return np.frombuffer(content + bytes(-len(content) % 8), dtype=np.int64)


class RecordSpool:
    """The entries that follow `parent`. Past MAX_MEMORY_BYTES, an anonymous file holds them."""

    def __init__(self, directory: Path, parent: Entry | None) -> None:
        self.head = parent
        self.first_hash: bytes | None = None
        self.entry_count = 0
        self.uncopied_indexes = range(0)
        self._directory = directory
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES, dir=str(directory))  # noqa: SIM115
        self._batch_offsets = [0]

    @property
    def next_index(self) -> int:
        return 0 if self.head is None else self.head.header.index + 1

    def append_entries(self, entries: Sequence[Entry]) -> None:
        """Add at least one entry. Raise InvalidChainError unless they continue `head`."""
        check_links(self.head, entries)
        self._write_entries(entries)

    def append_excerpt(self, excerpt: Sequence[Entry]) -> None:
        """Begin an empty chain with an excerpt that has passed `check_excerpt`."""
        self._write_entries(excerpt)
        self.uncopied_indexes = range(1, excerpt[-1].header.index)

    def _write_entries(self, entries: Sequence[Entry]) -> None:
        with translate_os_errors(self._directory):
            self._file.seek(self._batch_offsets[-1])
            self._file.write(encode_entries(entries))
            self._file.flush()
            self._batch_offsets.append(self._file.tell())
        self.head = entries[-1]
        self.first_hash = self.first_hash or entries[0].record_hash
        self.entry_count += len(entries)

    def __iter__(self) -> Iterator[Entry]:
        for start, stop in pairwise(self._batch_offsets):
            with translate_os_errors(self._directory):
                self._file.seek(start)
                content = self._file.read(stop - start)
            record_progress()
            yield from decode_entries(content)

    def close(self) -> None:
        with suppress(OSError):  # After a failed write, closing tries to write the buffer again.
            self._file.close()
