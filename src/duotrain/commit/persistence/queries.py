"""Verified reads and metadata of an open database. Corrupt content raises InvalidChainError."""

import sqlite3
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import msgspec

from duotrain.commit.chain import Entry, StoredChain, create_entry, iterate_linked_entries
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence.retention import RetainedEntries
from duotrain.storage.state_file import add_checksum, remove_checksum

RETAINED_INDEXES_NAME = "retained_indexes"
UNCOPIED_INDEXES_NAME = "uncopied_indexes"
DURABLE_FILES_NAME = "durable_files"
_MAX_INDEX = 2**62


class RetainedIndexes(NamedTuple):
    """The records before `prune_index` that may have a retained payload. It saves a full scan."""

    prune_index: int = 0
    validation_indexes: tuple[int, ...] = ()
    other_indexes: tuple[int, ...] = ()


class DurableFiles(NamedTuple):
    """The `PayloadStore.compute_file_fingerprint` of the validations before `stop_index`."""

    stop_index: int = 0
    fingerprint: int = 0


def select_metadata(connection: sqlite3.Connection, name: str) -> bytes:
    """Return the content, or nothing if it is missing or fails its checksum."""
    row = connection.execute("SELECT content FROM metadata WHERE name = ?", (name,)).fetchone()
    return bytes(remove_checksum(row[0])) if row and isinstance(row[0], bytes) else b""


def update_metadata(connection: sqlite3.Connection, name: str, content: bytes) -> None:
    row = name, add_checksum(content)
    connection.execute("INSERT OR REPLACE INTO metadata VALUES (?, ?)", row)


def select_uncopied_indexes(connection: sqlite3.Connection) -> range:
    """Return the old records that release 0.3.0 had yet to copy in the background."""
    has_table = connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'metadata'").fetchone()
    content = select_metadata(connection, UNCOPIED_INDEXES_NAME) if has_table else b""
    return range(*msgspec.msgpack.decode(content, type=tuple[int, int])) if content else range(0)


def select_unlinked_entries(
    connection: sqlite3.Connection, start_index: int, stop_index: int = _MAX_INDEX
) -> Iterator[Entry]:
    """Yield consecutive entries that match their own hashes, at most to the end of the table."""
    rows = connection.execute(
        "SELECT record_index, record, record_hash, committed_at FROM records "
        "WHERE record_index >= ? AND record_index < ? ORDER BY record_index",
        (start_index, stop_index),
    )
    for index, (stored_index, encoded, record_hash, committed_at) in enumerate(rows, start_index):
        entry = create_entry(encoded, committed_at)
        if (stored_index, entry.header.index, record_hash) != (index, index, entry.record_hash):
            raise InvalidChainError(f"record {index} is missing or does not match its hash")
        yield entry


def select_entry(connection: sqlite3.Connection, index: int) -> Entry:
    for entry in select_unlinked_entries(connection, index, index + 1):
        return entry
    raise InvalidChainError(f"record {index} is missing")


def select_entries(
    connection: sqlite3.Connection, start_index: int, stop_index: int = _MAX_INDEX
) -> Iterator[Entry]:
    """Yield consecutive entries, of which each after the first is linked to its predecessor."""
    entries, parent = select_unlinked_entries(connection, start_index, stop_index), None
    if start_index and (parent := next(entries, None)) is not None:
        yield parent
    yield from iterate_linked_entries(parent, entries)


def select_confirmed_count(connection: sqlite3.Connection) -> int:
    # A record is written only after its parent is confirmed, so only the last flag matters.
    query = "SELECT record_index, is_confirmed FROM records ORDER BY record_index DESC LIMIT 1"
    row = connection.execute(query).fetchone()
    if row is not None and not isinstance(row[0], int):
        raise InvalidChainError("the last record has no integer record_index")
    return 0 if row is None else int(row[0]) + bool(row[1])


def select_prune_index(connection: sqlite3.Connection) -> int:
    match connection.execute("SELECT prune_index FROM retention").fetchall():
        case [(int(index),)] if (
            not index or select_entry(connection, index).header.kind == "checkpoint"
        ):
            return index
    raise InvalidChainError("prune_index is not the index of a checkpoint record")


def select_chain(connection: sqlite3.Connection) -> StoredChain:
    """Read and verify every record."""
    return _create_chain(connection, list(select_entries(connection, 0)))


def select_copied_chain(connection: sqlite3.Connection) -> StoredChain:
    """Read and verify every record outside `select_uncopied_indexes`."""
    if not (uncopied := select_uncopied_indexes(connection)):
        return select_chain(connection)
    entries = [*select_entries(connection, 0, uncopied.start)]
    entries += select_entries(connection, uncopied.stop)
    if not entries or entries[0].header.index:
        raise InvalidChainError("record 0 is missing")
    return _create_chain(connection, entries)


def select_retained_chain(connection: sqlite3.Connection, indexes: RetainedIndexes) -> StoredChain:
    """Read and verify the records in `indexes`, and those from its `prune_index` on."""
    old_indexes = sorted(indexes.validation_indexes + indexes.other_indexes)
    entries = [select_entry(connection, index) for index in old_indexes]
    return _create_chain(connection, [*entries, *select_entries(connection, indexes.prune_index)])


def select_chain_end(connection: sqlite3.Connection) -> StoredChain:
    """Read and verify only the confirmed head, whose hash authenticates a repair, and its child."""
    confirmed_count = select_confirmed_count(connection)
    entries = list(select_entries(connection, max(0, confirmed_count - 1)))
    match connection.execute("SELECT prune_index FROM retention").fetchall():
        case [(int(index),)] if entries and 0 <= index < confirmed_count:
            with suppress(InvalidChainError):  # A corrupt checkpoint is repaired like any record.
                if select_entry(connection, index).header.kind != "checkpoint":
                    index = 0
            return StoredChain(entries, confirmed_count, index)
    raise InvalidChainError("the confirmed head or prune_index is missing")


def select_retained_indexes(connection: sqlite3.Connection) -> RetainedIndexes:
    """Return the stored indexes, or those of an unpruned chain if there are none."""
    content = select_metadata(connection, RETAINED_INDEXES_NAME)
    return msgspec.msgpack.decode(content, type=RetainedIndexes) if content else RetainedIndexes()


def list_retained_indexes(retained: RetainedEntries) -> RetainedIndexes:
    return RetainedIndexes(
        retained.prune_index,
        tuple(index for index in retained.validations if index < retained.prune_index),
        tuple(index for index in retained.others if index < retained.prune_index),
    )


def advance_retained_indexes(
    connection: sqlite3.Connection, indexes: RetainedIndexes, prune_index: int
) -> RetainedIndexes:
    """Return the indexes for a later `prune_index`, by a scan of the records in between."""
    if prune_index < indexes.prune_index:
        raise InvalidChainError(f"prune_index {prune_index} precedes {indexes.prune_index}")
    old_entries = [select_entry(connection, index) for index in indexes.other_indexes]
    retained = RetainedEntries().add_entries(old_entries, prune_index)
    new_entries = select_entries(connection, indexes.prune_index, prune_index + 1)
    retained = retained.add_entries(new_entries, prune_index)
    if retained.record_count != prune_index + 1:
        raise InvalidChainError(f"record {retained.record_count} is missing")
    added = list_retained_indexes(retained)
    return added._replace(validation_indexes=indexes.validation_indexes + added.validation_indexes)


def _create_chain(connection: sqlite3.Connection, entries: list[Entry]) -> StoredChain:
    confirmed_count = select_confirmed_count(connection)
    record_count = entries[-1].header.index + 1 if entries else 0
    if record_count - confirmed_count not in (0, 1):
        raise InvalidChainError(f"record {record_count} is missing or has a wrong index")
    return StoredChain(entries, confirmed_count, select_prune_index(connection))
