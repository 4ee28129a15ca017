"""The events that a server saw before and after each rewind approval, ordered without clocks."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from duotrain.atomic_file import open_replacement
from duotrain.commit.files import add_checksum, read_checked_file, translate_os_errors
from duotrain.commit.messages import MAX_REFUSED_HASH_COUNT, ApprovalContext
from duotrain.commit.record import HASH_SIZE_BYTES

HISTORY_FILE_NAME = "rewind-history.v1"
MAX_APPROVAL_COUNT = 256


class RewindEvents(msgspec.Struct, frozen=True, array_like=True):
    """The content of the history file.

    Attributes:
        context: What `duotrain rewind` copies into this server's next approval.
        first_records: By approval ID, the index and hash of the first record committed after it.
    """

    context: ApprovalContext = ApprovalContext()
    first_records: dict[bytes, tuple[int, bytes]] = {}


def read_rewind_events(state_directory: Path) -> RewindEvents:
    """A missing or corrupt file has no events."""
    path = state_directory / HISTORY_FILE_NAME
    with translate_os_errors(path), suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.msgpack.decode(read_checked_file(path), type=RewindEvents)
    return RewindEvents()


class RewindHistory:
    """Its methods run on the store's thread. Other threads may read `events` at any time."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / HISTORY_FILE_NAME
        self.events = self._stored_events = read_rewind_events(state_directory)
        self._approval_ids: list[bytes] = []

    def add_refused_hashes(self, record_hashes: Iterable[bytes]) -> None:
        """Remember silo heads that the chain lacks, so that the next approval covers them."""
        context = self.events.context
        valid_hashes = (item for item in record_hashes if len(item) == HASH_SIZE_BYTES)
        hashes = tuple(dict.fromkeys([*context.refused_hashes, *valid_hashes]))
        context = replace(context, refused_hashes=hashes[-MAX_REFUSED_HASH_COUNT:])
        self._write_events(replace(self.events, context=context))

    def set_approvals(self, approval_ids: Iterable[bytes], own_rank: float) -> None:
        """Remember the approvals that precede the next commit. An empty ID means no approval."""
        self._approval_ids = list(filter(None, approval_ids))
        context = self.events.context
        context = replace(context, previous_rank=max(context.previous_rank, own_rank))
        self._write_events(replace(self.events, context=context))

    def add_commit(self, index: int, record_hash: bytes) -> None:
        records = self.events.first_records
        new_records = {
            key: (index, record_hash) for key in self._approval_ids if key not in records
        }
        if new_records:
            records = dict([*records.items(), *new_records.items()][-MAX_APPROVAL_COUNT:])
        self._write_events(replace(self.events, first_records=records))

    def _write_events(self, events: RewindEvents) -> None:
        """A write error must not fail a commit or replace a halt, so the next call retries."""
        self.events = events
        if events != self._stored_events:
            with suppress(OSError):
                with open_replacement(self._path) as file:
                    file.write(add_checksum(msgspec.msgpack.encode(events)))
                self._stored_events = events
