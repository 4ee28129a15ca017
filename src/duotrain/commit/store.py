"""A server's durable chain and payloads, mirrored in memory.

Methods that touch the disk block, and must run one at a time in the order of their calls. Each
updates memory only after its write succeeds, so a failed or abandoned call leaves a consistent
store. Other threads may read the confirmed entries at any time, because those never change.
"""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress

from duotrain.commit.chain import (
    Entry,
    StoredChain,
    check_links,
    create_entry,
    find_retained_digests,
    find_retained_payloads,
)
from duotrain.commit.disk import ServerDisk
from duotrain.commit.errors import DiskFullError, InvalidChainError, SessionError
from duotrain.commit.record import SERVER_NAMES, compute_payload_digest, compute_seed_hash
from duotrain.errors import StorageError
from duotrain.ring.types import Words

# The most recently staged payloads stay in memory and on disk even if no record names them.
STAGED_PAYLOAD_COUNT = 8

# Receives the name of a recovery action and a description for the log.
RecoveryCallback = Callable[[str, str], None]


class Store:
    """Owns `disk`, which it unlocks on `close` or when it refuses the directory."""

    def __init__(
        self,
        disk: ServerDisk,
        job_hash: bytes,
        storage_key: bytes,
        server_index: int,
        on_recovery: RecoveryCallback,
    ) -> None:
        self._disk = disk
        self._job_hash = job_hash
        self._storage_key = storage_key
        self._server_index = server_index
        self._on_recovery = on_recovery
        with ExitStack() as cleanup:
            cleanup.callback(disk.unlock)
            self.entries, self.confirmed_count, self.prune_index = self._load_chain()
            cleanup.callback(disk.database.close)
            if self.entries:
                self.check_ownership(self.entries[-1])
            self._stored_digests = disk.payloads.load_digests()
            self._cleanup = cleanup.pop_all()
        self.staged_payloads: dict[bytes, Words] = {}
        # The stored payloads that this process has verified and knows to be durable.
        self._intact_digests: set[bytes] = set()
        # A superset of the confirmed entries that have a retained payload.
        self._retained_entries = self.entries[: self.confirmed_count]
        # Until the chains are equal, an unreferenced file may belong to a record of the peer.
        self._is_synchronized = False

    def get_head(self) -> Entry | None:
        """Return the newest confirmed entry."""
        confirmed_count = self.confirmed_count
        return self.entries[confirmed_count - 1] if confirmed_count else None

    def get_pending(self) -> Entry | None:
        """Return the entry that the orchestrator wrote and the helper has not acknowledged."""
        return next(iter(self.entries[self.confirmed_count :]), None)

    def check_ownership(self, entry: Entry) -> None:
        """Raise StorageError unless this job and this server's storage key produced `entry`."""
        header = entry.header
        if header.job_hash != self._job_hash:
            raise StorageError(
                f"The chain for {self._disk.state_directory} belongs to job "
                f"{header.job_hash.hex()[:16]}, not {self._job_hash.hex()[:16]}; "
                "use the original job file or an empty state directory."
            )
        seed_hash = compute_seed_hash(self._storage_key, header.attempt)
        if header.seed_hashes[self._server_index] != seed_hash:
            raise StorageError(
                f"The {SERVER_NAMES[self._server_index]}'s storage key does not match record "
                f"{header.index} of the chain for {self._disk.state_directory}; use the identity "
                "that started this run, or empty state directories for a new run."
            )

    def stage_payload(self, payload: Words) -> bytes:
        """Durably store a payload that a record may name later, and return its digest."""
        digest = compute_payload_digest(payload)
        self.staged_payloads.pop(digest, None)
        self.staged_payloads[digest] = payload
        if len(self.staged_payloads) > STAGED_PAYLOAD_COUNT:
            del self.staged_payloads[next(iter(self.staged_payloads))]
        self._remove_unreferenced_payloads()
        self._write_payload(digest, payload)
        return digest

    def import_payload(self, digest: bytes, payload: Words) -> None:
        """Verify and durably store a payload that the peer sent."""
        if compute_payload_digest(payload) != digest:
            raise SessionError(f"The peer's copy of payload {digest.hex()} has the wrong digest.")
        self._write_payload(digest, payload)

    def read_payload(self, digest: bytes) -> Words | None:
        """Return the verified payload, or None if it is missing or corrupt."""
        payload = self._disk.payloads.read_payload(digest)
        if payload is not None and compute_payload_digest(payload) == digest:
            return payload
        self._intact_digests.discard(digest)
        self._stored_digests.discard(digest)
        if payload is not None:
            self._disk.payloads.quarantine_payload(digest)
            self._on_recovery("set_aside_payload", f"payload {digest.hex()} is corrupt")
        return None

    def find_missing_digests(self, digests: Iterable[bytes]) -> list[bytes]:
        """Return the `digests` that no intact, durable file holds."""
        missing_digests = []
        for digest in digests:
            if digest in self._intact_digests:
                continue
            if self.read_payload(digest) is None:
                missing_digests.append(digest)
            else:
                self._disk.payloads.sync_payload(digest)
                self._intact_digests.add(digest)
        return missing_digests

    def append_record(self, encoded: bytes, is_confirmed: bool) -> None:
        """Durably append one record whose payloads are staged."""
        entry = create_entry(encoded, time.time())
        if self.get_pending() is not None:
            raise SessionError("A record was proposed before the previous one was confirmed.")
        if not self._intact_digests.issuperset(entry.header.payload_digests.values()):
            raise SessionError(f"A payload of record {entry.header.index} is not staged.")
        self.write_entries([entry], is_confirmed, self.prune_index)

    def write_entries(self, entries: Sequence[Entry], is_confirmed: bool, prune_index: int) -> None:
        """Atomically replace what follows the confirmed head with `entries`."""
        check_links(self.get_head(), entries)
        if entries:
            self.check_ownership(entries[-1])
        prune_index = max(prune_index, self.prune_index)
        with self._free_space_if_full():
            self._disk.database.write_records(
                self.confirmed_count, entries, is_confirmed, prune_index
            )
        self.entries[self.confirmed_count :] = entries
        if is_confirmed:
            self._confirm_entries()
        self.prune_index = prune_index

    def confirm_pending(self) -> None:
        """Note that the helper holds the pending record. A full disk cannot undo that."""
        entry = self.entries[-1]._replace(committed_at=time.time())
        with suppress(DiskFullError), self._free_space_if_full():
            self._disk.database.mark_confirmed(entry.header.index, entry.committed_at)
        self.entries[-1] = entry
        self._confirm_entries()

    def prune_payloads(self, checkpoint_index: int) -> None:
        if checkpoint_index > self.prune_index:
            with self._free_space_if_full():
                self._disk.database.write_prune_index(checkpoint_index)
            self.prune_index = checkpoint_index
            self._remove_unreferenced_payloads()

    def begin_synchronization(self) -> bytes | None:
        """Suspend the removal of payloads, and return the approved rewind hash, if any."""
        self._is_synchronized = False
        return self._disk.read_rewind_hash()

    def finish_synchronization(self) -> None:
        """Note that the peer holds every record of this store."""
        if self.get_pending() is not None:
            self.confirm_pending()
        self._is_synchronized = True
        self._remove_unreferenced_payloads()

    def close(self) -> None:
        with self._cleanup, suppress(StorageError):
            self.staged_payloads.clear()
            self._remove_unreferenced_payloads()
            self._disk.payloads.remove_spares()

    def _load_chain(self) -> StoredChain:
        try:
            return self._disk.database.load_chain()
        except InvalidChainError as error:
            self._disk.quarantine_chain()
            self._on_recovery("set_aside_chain", str(error))
            return self._disk.database.load_chain()

    def _confirm_entries(self) -> None:
        self._retained_entries += self.entries[self.confirmed_count :]
        self.confirmed_count = len(self.entries)

    def _write_payload(self, digest: bytes, payload: Words) -> None:
        if digest not in self._intact_digests:
            with self._free_space_if_full():
                self._disk.payloads.write_payload(digest, payload)
            self._stored_digests.add(digest)
            self._intact_digests.add(digest)

    def _remove_unreferenced_payloads(self) -> None:
        if not self._is_synchronized:
            return
        retained = find_retained_payloads(self._retained_entries, self.prune_index)
        entries_by_index = {entry.header.index: entry for entry, _ in retained}
        self._retained_entries = list(reversed(entries_by_index.values()))
        referenced_digests = set(find_retained_digests(self._retained_entries, self.prune_index))
        referenced_digests.update(self.staged_payloads)
        if (pending := self.get_pending()) is not None:
            referenced_digests.update(pending.header.payload_digests.values())
        for digest in sorted(self._stored_digests - referenced_digests):
            self._intact_digests.discard(digest)
            self._disk.payloads.remove_payload(digest)
            self._stored_digests.discard(digest)

    @contextmanager
    def _free_space_if_full(self) -> Iterator[None]:
        try:
            yield
        except DiskFullError:
            self._disk.payloads.remove_spares()
            raise
