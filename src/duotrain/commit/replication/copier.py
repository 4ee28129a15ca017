"""The store operations with which a standby copies its own server's chain, outside any session.

As in a synchronization, the payloads are stored first and the records in one transaction, so the
standby's state directory is always a complete one.
"""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, Protocol

from duotrain.commit.chain import Entry, get_head_hash
from duotrain.commit.errors import SessionError
from duotrain.commit.persistence.spool import RecordSpool, decode_entries
from duotrain.commit.persistence.store import READ_BATCH_ENTRY_COUNT, Store
from duotrain.ring.types import Words

Submit = Callable[[Callable[[], Any]], Awaitable[Any]]


class Mirror(Protocol):
    """What a ledger needs from its server's standby."""

    def send_payload(self, payload: Words) -> None:
        """Start the copy of a payload that a record may name later."""

    async def replicate_entry(self, entry: Entry | None) -> None:
        """Return once `entry`, which both servers hold, would survive a takeover."""

    async def flush_state(self) -> None:
        """Give a connected standby a bounded time to learn of the run's end."""


class ChainReader:
    """The active coordinator's side. submit_payload runs a function on a payload thread."""

    def __init__(self, store: Store, submit: Submit, submit_payload: Submit) -> None:
        self._store = store
        self._submit = submit
        self._submit_payload = submit_payload

    def get_newest_entry(self, confirmable: Entry | None) -> Entry | None:
        """Return `confirmable` while it is the pending entry, and else the head."""
        is_pending = confirmable is not None and confirmable == self._store.get_pending()
        return confirmable if is_pending else self._store.get_head()

    async def read_entries(self, start_index: int, last: Entry) -> list[Entry]:
        """Return a batch that ends by `last`, or [] until a repair or a backfill supplies it."""
        if start_index == last.header.index:
            return [last]
        count = min(last.header.index - start_index, READ_BATCH_ENTRY_COUNT)
        entries: list[Entry] = await self._submit(
            partial(self._store.read_entries, start_index, count)
        )
        return entries

    async def read_payload(self, digest: bytes) -> Words | None:
        payloads = self._store.payloads
        payload: Words | None = payloads.get_cached_payload(digest)
        if payload is None:
            payload = await self._submit_payload(partial(payloads.read_payload, digest))
        return payload


class ChainWriter:
    """The standby's side, for one connection. submit runs a function on the store's thread."""

    def __init__(self, store: Store, submit: Submit) -> None:
        self._store = store
        self._submit = submit
        self._spool: RecordSpool | None = None
        self._has_stored = False

    async def begin_copy(self) -> tuple[int, bytes] | None:
        """Return the record count and the head hash, or None if the chain has a gap."""
        store = self._store
        await self._submit(store.begin_synchronization)
        if store.damage is not None or store.uncopied_indexes:
            return None
        return store.confirmed_count, get_head_hash(store.get_head())

    def add_batch(self, encoded: bytes, prune_index: int | None) -> Awaitable[list[bytes]]:
        """Add records. With the prune_index of the last batch, return the payloads to request."""
        return self._submit(partial(self._add_batch, encoded, prune_index))

    def import_payload(self, digest: bytes, payload: Words) -> Awaitable[None]:
        return self._submit(partial(self._store.payloads.import_payload, digest, payload))

    def store_batches(self, prune_index: int) -> Awaitable[None]:
        """Confirm every added record, and discard a pending one from this node's active time."""
        return self._submit(partial(self._store_batches, prune_index))

    def _get_spool(self) -> RecordSpool:
        self._spool = self._spool or self._store.create_spool(self._store.get_head())
        return self._spool

    def _add_batch(self, encoded: bytes, prune_index: int | None) -> list[bytes]:
        store, spool = self._store, self._get_spool()
        if entries := decode_entries(encoded):
            store.check_ownership(entries[-1])
            if store.is_forged(entries[-1].encoded):
                raise SessionError(f"Record {entries[-1].header.index} lacks this server's tag.")
            spool.append_entries(entries)
        if prune_index is None:
            return []
        retained = store.retained.add_entries(spool, prune_index)
        digests = retained.get_digests()
        if self._has_stored:
            digests -= store.retained.get_digests()
        if missing_digests := store.find_missing_digests(sorted(digests)):
            store.begin_synchronization()  # No record references them yet.
        return missing_digests

    def _store_batches(self, prune_index: int) -> None:
        store, spool = self._store, self._get_spool()
        store.write_entries(spool, True, prune_index)
        if spool.entry_count and spool.head is not None:
            store.payloads.mark_appended(spool.head.header.payload_digests.values())
        spool.close()
        self._spool, self._has_stored = None, True
        store.finish_synchronization()
