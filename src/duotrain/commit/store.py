"""A server's durable chain and payloads, mirrored in memory.

Methods that touch the disk block, and must run one at a time in the order of their calls. Each
updates memory only after its write succeeds, so a failed or abandoned call leaves a consistent
store. Other threads may read the confirmed entries at any time, because those never change.
"""

import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress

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
from duotrain.commit.payload_store import PayloadStore, RecoveryCallback
from duotrain.commit.pins import Pin, decode_pins, encode_pins, find_open_pins, merge_pins
from duotrain.commit.record import SERVER_NAMES, decode_record, find_release_seed
from duotrain.errors import StorageError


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
            self._pins = decode_pins(disk.database.read_pins())
            self.payloads = PayloadStore(disk.payloads, on_recovery)
            self._cleanup = cleanup.pop_all()
        self._rewind_hash: bytes | None = None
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
        if find_release_seed(self._storage_key, header, self._server_index) is None:
            raise StorageError(
                f"The {SERVER_NAMES[self._server_index]}'s storage key does not match record "
                f"{header.index} of the chain for {self._disk.state_directory}; use the identity "
                "that started this run, or empty state directories for a new run."
            )

    def get_pins(self) -> list[Pin]:
        """Return the pins of the steps after the head."""
        return self._find_open_pins(self._pins)

    def pin_plan(self, step: int, row_counts: tuple[int, ...], revision: int) -> None:
        """Durably add a pin, unless `step` has committed or has a pin of at least `revision`."""
        pin = Pin(step, row_counts, revision, self._rewind_hash)
        self._write_pins(merge_pins(self.get_pins(), self._find_open_pins([pin])))

    def import_pins(self, peer_pins: Sequence[Pin], rewind_hash: bytes | None) -> None:
        """Durably merge the peer's pins. With `rewind_hash`, drop those from before that rewind."""
        sides = [
            [pin for pin in pins if rewind_hash in (None, pin.rewind_hash)]
            for pins in (self.get_pins(), self._find_open_pins(peer_pins))
        ]
        self._write_pins(merge_pins(sides[self._server_index], sides[1 - self._server_index]))

    def append_record(self, encoded: bytes, is_confirmed: bool) -> None:
        """Durably append one record whose payloads are staged."""
        entry = create_entry(encoded, time.time())
        if self.get_pending() is not None:
            raise SessionError("A record was proposed before the previous one was confirmed.")
        if not self.payloads.are_intact(entry.header.payload_digests.values()):
            raise SessionError(f"A payload of record {entry.header.index} is not staged.")
        self.write_entries([entry], is_confirmed, self.prune_index)
        self.payloads.mark_appended(entry.header.payload_digests.values())

    def write_entries(self, entries: Sequence[Entry], is_confirmed: bool, prune_index: int) -> None:
        """Atomically replace what follows the confirmed head with `entries`."""
        check_links(self.get_head(), entries)
        if entries:
            self.check_ownership(entries[-1])
        prune_index = max(prune_index, self.prune_index)
        with self.payloads.free_space_if_full():
            self._disk.database.write_records(
                self.confirmed_count, entries, is_confirmed, prune_index
            )
        self.entries[self.confirmed_count :] = entries
        if is_confirmed:
            self._confirm_entries()
        self.prune_index = prune_index
        self._update_retention()

    def confirm_pending(self) -> None:
        """Note that the helper holds the pending record. A full disk cannot undo that."""
        entry = self.entries[-1]._replace(committed_at=time.time())
        with suppress(DiskFullError), self.payloads.free_space_if_full():
            self._disk.database.mark_confirmed(entry.header.index, entry.committed_at)
        self.entries[-1] = entry
        self._confirm_entries()
        self._update_retention()

    def prune_payloads(self, checkpoint_index: int) -> None:
        if checkpoint_index > self.prune_index:
            with self.payloads.free_space_if_full():
                self._disk.database.write_prune_index(checkpoint_index)
            self.prune_index = checkpoint_index
            self._update_retention()
            self.payloads.remove_unreferenced_payloads()

    def begin_synchronization(self) -> bytes | None:
        """Suspend the removal of payloads, and return the approved rewind hash, if any."""
        self._is_synchronized = False
        self._update_retention()
        self._rewind_hash = self._disk.read_rewind_hash()
        return self._rewind_hash

    def finish_synchronization(self) -> None:
        """Note that the peer holds every record of this store."""
        if self.get_pending() is not None:
            self.confirm_pending()
        self._is_synchronized = True
        self._update_retention()
        self.payloads.remove_unreferenced_payloads()

    def close(self) -> None:
        with self._cleanup, suppress(StorageError):
            self.payloads.discard_staged_payloads()
            self._update_retention()
            self.payloads.remove_unreferenced_payloads()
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

    def _find_open_pins(self, pins: Sequence[Pin]) -> list[Pin]:
        head = self.get_head()
        return find_open_pins(pins, 0 if head is None else head.header.step, self._find_plan)

    def _find_plan(self, step: int) -> tuple[int, ...]:
        """Return the row counts of a recently committed step."""
        entries = (self.entries[index] for index in reversed(range(self.confirmed_count)))
        entry = next(e for e in entries if e.header.kind == "step" and e.header.step == step)
        return decode_record(entry.encoded).row_counts

    def _write_pins(self, pins: list[Pin]) -> None:
        if pins != self._pins:
            with self.payloads.free_space_if_full():
                self._disk.database.write_pins(encode_pins(pins))
            self._pins = pins

    def _update_retention(self) -> None:
        if not self._is_synchronized:
            self.payloads.set_retained_digests(None)
            return
        retained = find_retained_payloads(self._retained_entries, self.prune_index)
        entries_by_index = {entry.header.index: entry for entry, _ in retained}
        self._retained_entries = list(reversed(entries_by_index.values()))
        referenced_digests = set(find_retained_digests(self._retained_entries, self.prune_index))
        if (pending := self.get_pending()) is not None:
            referenced_digests.update(pending.header.payload_digests.values())
        self.payloads.set_retained_digests(referenced_digests)
