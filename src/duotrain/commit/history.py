"""Read-only access to a server's confirmed records, also while the server runs."""

import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from duotrain.commit.chain import Entry
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence import queries
from duotrain.commit.persistence.database import read_chain, read_database
from duotrain.commit.record import Record, RosterEntry, decode_record
from duotrain.errors import StorageError


class HistoryEntry(NamedTuple):
    """A confirmed record, its hash, and the Unix time in seconds of its commit."""

    record: Record
    record_hash: bytes
    committed_at: float


class History(NamedTuple):
    """The silos in name order (empty before the setup record), and the records in chain order."""

    roster: tuple[RosterEntry, ...]
    entries: list[HistoryEntry]

    def get_steps(self) -> list[HistoryEntry]:
        """Return the entries of kind "step". Element i is training step i + 1."""
        return [entry for entry in self.entries if entry.record.kind == "step"]


def read_history(state_directory: Path) -> History:
    """Return the verified records that this server knows both servers to hold."""
    with _explain_invalid_chain(state_directory):
        chain = read_chain(state_directory)
    return _create_history(chain.entries[: chain.confirmed_count])


def read_history_ends(state_directory: Path) -> History:
    """Return a history of only the first and the last confirmed record, in constant time."""

    def select_ends(connection: sqlite3.Connection) -> list[Entry]:
        count = queries.select_confirmed_count(connection)
        return [queries.select_entry(connection, i) for i in sorted({0, count - 1}) if count]

    with _explain_invalid_chain(state_directory):
        return _create_history(read_database(state_directory, select_ends) or [])


def read_commit_times(state_directory: Path, first_step: int) -> list[float]:
    """Return the Unix time of each confirmed step from `first_step` on, without keeping records."""

    def select_times(connection: sqlite3.Connection) -> list[float]:
        count = queries.select_confirmed_count(connection)
        # A step's record index is at least its step number.
        return [
            entry.committed_at
            for entry in queries.select_entries(connection, first_step, count)
            if entry.header.kind == "step" and entry.header.step >= first_step
        ]

    with _explain_invalid_chain(state_directory):
        return read_database(state_directory, select_times) or []


def _create_history(entries: list[Entry]) -> History:
    items = [HistoryEntry(decode_record(e.encoded), e.record_hash, e.committed_at) for e in entries]
    return History(items[0].record.roster if items else (), items)


@contextmanager
def _explain_invalid_chain(state_directory: Path) -> Iterator[None]:
    try:
        yield
    except InvalidChainError as error:
        raise StorageError(
            f"The chain in {state_directory} is invalid: {error}; "
            "run both servers until this one has copied the record from the other."
        ) from error
