"""Read-only access to a server's confirmed records, also while the server runs."""

from pathlib import Path
from typing import NamedTuple

from duotrain.commit.database import read_chain
from duotrain.commit.errors import InvalidChainError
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
    try:
        chain = read_chain(state_directory)
    except InvalidChainError as error:
        raise StorageError(
            f"The chain in {state_directory} is invalid: {error}; "
            "restart the server to copy it from the other server."
        ) from error
    entries = [
        HistoryEntry(decode_record(entry.encoded), entry.record_hash, entry.committed_at)
        for entry in chain.entries[: chain.confirmed_count]
    ]
    return History(entries[0].record.roster if entries else (), entries)
