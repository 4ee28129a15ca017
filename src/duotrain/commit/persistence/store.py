"""A server's durable chain and payloads. Only records with a retained payload stay in memory.

Methods that touch the disk block, and must run one at a time in the order of their calls. Each
updates memory only after its write succeeds, so a failed or abandoned call leaves a consistent
store. Other threads may read the confirmed entries at any time, because those never change.

A corrupt database sets `damage` and ends the session. The next synchronization repairs it.
"""

import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from itertools import chain

import msgspec

from duotrain.commit.chain import Entry, StoredChain, check_link, create_entry, get_head_hash
from duotrain.commit.errors import InvalidChainError, SessionError
from duotrain.commit.persistence.database_errors import is_failed_fsync, is_transient_fsync_failure
from duotrain.commit.persistence.disk import ServerDisk
from duotrain.commit.persistence.payload_store import PayloadStore, RecoveryCallback
from duotrain.commit.persistence.retention import RetainedEntries
from duotrain.commit.persistence.spool import RecordSpool
from duotrain.commit.record import check_storage_key, decode_record, has_valid_tag, is_forged_record
from duotrain.errors import DiskFullError, StorageError

READ_BATCH_ENTRY_COUNT = 256


class Store:
    """Owns `disk`, which it unlocks on `close` or when it refuses the directory."""

    retained: RetainedEntries
    _pending: Entry | None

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
        self.damage: str | None = None
        self.needs_full_check = False
        self.peer_confirmed_count = 0
        with ExitStack() as cleanup:
            cleanup.callback(disk.unlock)
            stored_chain = self._load_chain()
            cleanup.callback(disk.database.close)
            if stored_chain.entries:
                self.check_ownership(stored_chain.entries[-1])
            self._set_chain(stored_chain)
            self.payloads = PayloadStore(disk.payloads, on_recovery)
            stop_index, fingerprint = disk.database.read_durable_files()
            old_digests = self.retained.get_validation_digests(stop_index)
            self.payloads.load_durable_files(old_digests, fingerprint)
            self._cleanup = cleanup.pop_all()
        self._next_check_index = 0
        # Until the chains are equal, an unreferenced file may belong to a record of the peer.
        self._is_synchronized = self._has_synchronized = False

    @property
    def confirmed_count(self) -> int:
        return self.retained.record_count

    @property
    def prune_index(self) -> int:
        return self.retained.prune_index

    def get_head(self) -> Entry | None:
        """Return the newest confirmed entry."""
        return self.retained.head

    def get_pending(self) -> Entry | None:
        """Return the entry that the orchestrator has decided, and the helper may not hold yet."""
        return self._pending

    def get_entry(self, index: int) -> Entry:
        """Return a confirmed entry. One without a retained payload is read from the database."""
        if not 0 <= index < self.confirmed_count:
            raise IndexError(f"index {index} is not below confirmed_count {self.confirmed_count}")
        if entry := self.retained.find_entry(index):
            return entry
        if entries := self.read_entries(index, 1):
            return entries[0]
        raise self._create_damage_error()

    def read_entries(self, start_index: int, count: int = READ_BATCH_ENTRY_COUNT) -> list[Entry]:
        """Return up to `count` confirmed entries. They end before one that has no intact copy."""
        stop_index = min(start_index + count, self.confirmed_count)
        if not 0 <= start_index < stop_index:
            return []
        entries = self._disk.database.read_entries(start_index, stop_index)
        if (next_index := start_index + len(entries)) < stop_index:
            self.damage = f"record {next_index} is missing or corrupt"
            if entry := self.retained.find_entry(next_index):
                entries.append(entry)
        return entries

    def read_or_restore_entries(self, start_index: int) -> list[Entry]:
        """Like `read_entries`, but restore a corrupt record at `start_index` from its parity."""
        if (entries := self.read_entries(start_index)) or self.damage is None:
            return entries
        return list(filter(None, [self._disk.database.restore_entry(start_index)]))

    def iterate_intact_entries(self, start_index: int) -> Iterator[Entry]:
        """Yield the confirmed entries from `start_index` to the first that cannot be restored."""
        while entries := self.read_or_restore_entries(start_index):
            yield from entries
            start_index += len(entries)

    def check_next_entries(self) -> bool:
        """Verify the next batch of records and validation payloads. Return True after the last."""
        entries = self.read_entries(self._next_check_index)
        if self.damage is not None:
            raise self._create_damage_error()
        # The whole batch is read first, so that one synchronization copies every corrupt payload.
        indexes = [
            header.index
            for header in (entry.header for entry in entries if entry.header.kind == "validation")
            if self.payloads.read_payload(header.payload_digests["released"]) is None
        ]
        if indexes:
            raise SessionError(f"The released payload of record {indexes[0]} must be copied.")
        self._next_check_index += len(entries)
        if self._next_check_index >= self.confirmed_count:
            self._next_check_index = 0
        return self._next_check_index == 0

    def _check_all_entries(self) -> None:
        """Read every record and validation payload, so that the synchronization repairs them."""
        index = 0
        while self.damage is None and (entries := self.read_entries(index)):
            index += len(entries)
        for entry in self.retained.validations.values():
            self.payloads.read_payload(entry.header.payload_digests["released"])

    def find_missing_digests(self, digests: Iterable[bytes]) -> list[bytes]:
        """Return the `digests` to copy. The background check reads old validations' files."""
        old_digests = self.retained.get_validation_digests(self.prune_index)
        digests = list(digests)
        durable_digests = self.payloads.sync_stored_payloads(old_digests.intersection(digests))
        return self.payloads.find_missing_digests(d for d in digests if d not in durable_digests)

    def create_spool(self, parent: Entry | None) -> RecordSpool:
        return RecordSpool(self._disk.state_directory, parent)

    def replace_chain(self, confirmed_entries: Iterable[Entry]) -> None:
        """Repair `damage` by writing all the confirmed entries to a new database."""
        entries = chain(confirmed_entries, filter(None, [self._pending]))
        with self._translate_write_errors():
            self._set_chain(
                self._disk.database.replace_chain(entries, self.confirmed_count, self.prune_index)
            )
        self._on_recovery("repair_chain", str(self.damage))
        self.damage = None

    def check_ownership(self, entry: Entry) -> None:
        """Raise StorageError unless this job and this server's storage key produced `entry`."""
        header = entry.header
        if header.job_hash != self._job_hash:
            raise StorageError(
                f"The chain for {self._disk.state_directory} belongs to job "
                f"{header.job_hash.hex()[:16]}, not {self._job_hash.hex()[:16]}; "
                "use the original job file or an empty state directory."
            )
        check_storage_key(self._storage_key, header, self._server_index, self._disk.state_directory)

    def is_forged(self, encoded: bytes) -> bool:
        """Return whether the peer's record lacks the tag that this server would have given it."""
        try:
            return is_forged_record(self._storage_key, decode_record(encoded), self._server_index)
        except (ValueError, msgspec.DecodeError):
            return True

    def has_own_tag(self, entry: Entry) -> bool:
        """Return whether a tag shows that this server built the record."""
        with suppress(ValueError, msgspec.DecodeError):
            record = decode_record(entry.encoded)
            return has_valid_tag(self._storage_key, record, self._server_index)
        return False

    def append_record(self, encoded: bytes, is_confirmed: bool) -> None:
        """Durably append one record whose payloads are staged.

        SQLite can recover a transaction whose fsync failed, so only a second one confirms it.
        """
        entry = create_entry(encoded, time.time())
        if self.get_pending() is not None:
            raise SessionError("A record was proposed before the previous one was confirmed.")
        # Listing the directory is too slow for frequent records. A step rewrites the server state.
        if entry.header.kind not in ("step", "validation") and self._forget_removed_payloads():
            raise SessionError("A retained payload was removed and must be copied.")
        if not self.payloads.are_intact(entry.header.payload_digests.values()):
            raise SessionError(f"A payload of record {entry.header.index} is not staged.")
        check_link(self.get_head(), entry)
        self._write_entries([entry], self.retained.add_entries([entry], self.prune_index), False)
        self.payloads.mark_appended(entry.header.payload_digests.values())
        if is_confirmed:
            self.confirm_pending(True)

    def add_spool(self, spool: RecordSpool, prune_index: int) -> RetainedEntries:
        """Return the snapshot after `spool`, whose parent is the head, without storing it."""
        prune_index = max(prune_index, self.prune_index)
        return self.retained.add_entries(spool.iterate_retainable(prune_index), prune_index)

    def write_entries(self, spool: RecordSpool, is_confirmed: bool, prune_index: int) -> None:
        """Atomically replace what follows the confirmed head with the entries of `spool`."""
        if spool.parent_hash != get_head_hash(self.get_head()):
            raise InvalidChainError("the copied records do not follow the confirmed head")
        self._write_entries(spool, self.add_spool(spool, prune_index), is_confirmed)

    def _write_entries(
        self, entries: Iterable[Entry], retained: RetainedEntries, is_confirmed: bool
    ) -> None:
        if retained.head is not None:
            self.check_ownership(retained.head)
        with self._translate_write_errors():
            self._disk.database.write_records(
                self.confirmed_count,
                entries,
                is_confirmed,
                retained.prune_index,
                retained if is_confirmed else None,
            )
        if is_confirmed:
            self.retained = retained
        self._pending = None if is_confirmed else retained.head
        self._update_retention()

    def confirm_pending(self, is_first: bool = False) -> None:
        """Note that both servers hold the pending record, if any.

        A full disk fails only the first server's confirmation, which is what commits the record.
        """
        if self._pending is None:
            return
        entry = self._pending._replace(committed_at=time.time())
        with nullcontext() if is_first else suppress(DiskFullError), self._translate_write_errors():
            self._disk.database.mark_confirmed(entry.header.index, entry.committed_at)
        self.retained = self.retained.add_entries([entry], self.prune_index)
        self._pending = None
        self._update_retention()

    def prune_payloads(self, checkpoint_index: int) -> None:
        if checkpoint_index > self.prune_index:
            old_digests = self.retained.get_validation_digests(checkpoint_index)
            fingerprint = self.payloads.compute_file_fingerprint(old_digests)
            with self._translate_write_errors():
                self._disk.database.write_prune_index(checkpoint_index, fingerprint)
            self.retained = self.retained.add_entries([], checkpoint_index)
            self._update_retention()
            self.payloads.remove_unreferenced_payloads()

    def begin_synchronization(self) -> None:
        """Suspend the removal of payloads."""
        self._is_synchronized = False
        self._update_retention()
        if not self._disk.database.is_open:  # A full disk has interrupted `replace_chain`.
            with self._translate_write_errors():
                self._disk.database.load_chain()
        self._forget_removed_payloads()
        if self.needs_full_check:
            self._check_all_entries()
            self.needs_full_check = False

    def remove_other_payloads(self, digests: frozenset[bytes]) -> None:
        """Keep only this chain's payloads and `digests`, which must be all that the peer retains.

        The files of an interrupted copy could otherwise keep the disk too full for any later one.
        """
        pending_digests = self._pending.header.payload_digests.values() if self._pending else ()
        self.payloads.set_retained_digests(
            self.retained.get_recent_digests().union(pending_digests, digests),
            self.retained.stable_digests,
        )
        try:
            self.payloads.remove_unreferenced_payloads()
        finally:
            self._update_retention()

    def finish_synchronization(self) -> None:
        """Note that the peer holds every record of this store."""
        self.confirm_pending()
        self._is_synchronized = self._has_synchronized = True
        self._update_retention()
        self.payloads.remove_unreferenced_payloads()

    def close(self) -> None:
        # After one synchronization, an unreferenced file is pruned, uncommitted or the peer's copy.
        self._is_synchronized = self._has_synchronized
        self._update_retention()
        with self._cleanup, suppress(StorageError):
            self.payloads.discard_staged_payloads()
            self.payloads.remove_unreferenced_payloads()
            self._disk.payloads.remove_spares()

    def _load_chain(self) -> StoredChain:
        try:
            return self._disk.database.load_chain()
        except InvalidChainError as error:
            if self._disk.database.rewrite_intact_chain():
                self._on_recovery("repair_chain", str(error))
                return self._disk.database.load_chain()
            # The peer may have the corrupt records without having the newer ones.
            with suppress(InvalidChainError):
                chain_end = self._disk.database.load_chain(is_damaged=True)
                self.damage = str(error)
                return chain_end
            self._disk.quarantine_chain()
            self._on_recovery("set_aside_chain", str(error))
            return self._disk.database.load_chain()

    def _set_chain(self, stored_chain: StoredChain) -> None:
        entries, confirmed_count, prune_index = stored_chain
        self._pending = next((e for e in entries if e.header.index >= confirmed_count), None)
        confirmed_entries = (entry for entry in entries if entry is not self._pending)
        self.retained = RetainedEntries().add_entries(confirmed_entries, prune_index)

    def _forget_removed_payloads(self) -> bool:
        return self.payloads.forget_removed_payloads(self.retained.get_digests())

    def _create_damage_error(self) -> SessionError:
        return SessionError(f"The chain must be repaired from the other server: {self.damage}.")

    @contextmanager
    def _translate_write_errors(self) -> Iterator[None]:
        try:
            with self.payloads.free_space_if_full():
                yield
        except InvalidChainError as error:
            self.damage = str(error)
            raise self._create_damage_error() from error
        except DiskFullError as error:
            if is_failed_fsync(error):  # The kernel may have dropped pages of earlier writes.
                self.damage = "an fsync of the database failed"
            raise
        except StorageError as error:
            if self.damage is not None or not is_transient_fsync_failure(error):
                raise
            self.damage = "an fsync of the database failed"
            raise self._create_damage_error() from error

    def _update_retention(self) -> None:
        pending_digests = self._pending.header.payload_digests.values() if self._pending else ()
        digests = self.retained.get_recent_digests().union(pending_digests)
        self.payloads.set_retained_digests(
            digests if self._is_synchronized else None, self.retained.stable_digests
        )
