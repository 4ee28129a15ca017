"""Records that are being copied, which may be far more than memory should hold."""

import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from duotrain.commit.chain import (
    Entry,
    check_links,
    create_entry,
    find_retained_payloads,
    get_head_hash,
)
from duotrain.commit.pending_writes import record_progress
from duotrain.ring.types import Words
from duotrain.storage.state_directory import translate_os_errors

MAX_MEMORY_BYTES = 1 << 20
Row = tuple[bytes, float]
"""An encoded record and its committed_at."""
_batch_decoder = msgspec.msgpack.Decoder(list[Row])


def encode_entries(entries: Iterable[Entry]) -> bytes:
    return msgspec.msgpack.encode([(entry.encoded, entry.committed_at) for entry in entries])


def decode_rows(content: bytes) -> list[Row]:
    return _batch_decoder.decode(content)


def decode_entries(content: bytes) -> list[Entry]:
    return [create_entry(*row) for row in decode_rows(content)]


def pad_to_words(content: bytes) -> Words:
    return np.frombuffer(content + bytes(-len(content) % 8), dtype=np.int64)


class _Batch(NamedTuple):
    """`retainable` has the entries that may retain a payload although they precede a checkpoint."""

    span: slice
    last_index: int
    retainable: list[Entry]


class RecordSpool:
    """The entries that follow `parent`. Past MAX_MEMORY_BYTES, an anonymous file holds them."""

    def __init__(self, directory: Path, parent: Entry | None) -> None:
        self.head = parent
        self.parent_hash = get_head_hash(parent)
        self.first_hash: bytes | None = None
        self.entry_count = 0
        self._directory = directory
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES, dir=str(directory))  # noqa: SIM115
        self._batches: list[_Batch] = []

    @property
    def next_index(self) -> int:
        return 0 if self.head is None else self.head.header.index + 1

    def append_entries(self, entries: Sequence[Entry]) -> None:
        """Add at least one entry. Raise InvalidChainError unless they continue `head`."""
        check_links(self.head, entries)
        offset = self._batches[-1].span.stop if self._batches else 0
        with translate_os_errors(self._directory):
            self._file.seek(offset)
            self._file.write(encode_entries(entries))
            self._file.flush()
            span = slice(offset, self._file.tell())
        retained = find_retained_payloads(entries, entries[-1].header.index)
        retainable = {entry.header.index: entry for entry, _ in retained}
        self._batches.append(_Batch(span, entries[-1].header.index, [*retainable.values()][::-1]))
        self.head = entries[-1]
        self.first_hash = self.first_hash or entries[0].record_hash
        self.entry_count += len(entries)

    def append_rows(self, rows: Iterable[Row]) -> None:
        self.append_entries([create_entry(*row) for row in rows])

    def __iter__(self) -> Iterator[Entry]:
        for batch in self._batches:
            yield from self._read_batch(batch)

    def iterate_retainable(self, prune_index: int) -> Iterator[Entry]:
        """Yield the head and each entry with a retained payload, without reading older batches."""
        for batch in self._batches:
            is_pruned = batch.last_index < prune_index
            yield from batch.retainable if is_pruned else self._read_batch(batch)

    def _read_batch(self, batch: _Batch) -> list[Entry]:
        with translate_os_errors(self._directory):
            self._file.seek(batch.span.start)
            content = self._file.read(batch.span.stop - batch.span.start)
        record_progress()
        return decode_entries(content)

    def close(self) -> None:
        with suppress(OSError):  # After a failed write, closing tries to write the buffer again.
            self._file.close()
