"""The store operations with which a standby copies its own server's chain, outside any session,
and the repair of a chain, which a session runs too.

As in a synchronization, the payloads are stored first and the records in one transaction, so the
standby's state directory is always a complete one.
"""

from collections.abc import Awaitable, Callable
from contextlib import closing
from functools import partial
from typing import Any, Protocol

from duotrain.commit.chain import Entry, get_head_hash
from duotrain.commit.errors import InvalidChainError, SessionError
from duotrain.commit.persistence.spool import RecordSpool, decode_entries
from duotrain.commit.persistence.store import READ_BATCH_ENTRY_COUNT, Store
from duotrain.ring.types import Words

Submit = Callable[[Callable[[], Any]], Awaitable[Any]]
FetchEntries = Callable[[int], Awaitable[list[Entry]]]


class Mirror(Protocol):
    """What a ledger needs from its server's standby."""

    standby_free_bytes: float
    """The free disk space that a connected standby has last reported, and otherwise infinity."""

    def send_payload(self, payload: Words, is_abandoned: Callable[[], bool]) -> None:
        """Start the copy of a payload that a record may name later."""

    async def replicate_entry(self, entry: Entry | None) -> None:
        """Return once `entry`, which both servers hold, would survive a takeover."""

    async def flush_state(self) -> None:
        """Give a connected standby a bounded time to learn of the run's end."""

    async def probe_standby(self) -> None:
        """Return once the standby shows that it still follows. Otherwise raise SessionError."""

    async def check_active_role(self, surplus_record_count: int) -> None:
        """Return once no takeover can have replaced this coordinator, or raise SessionError.

        surplus_record_count is the number of its confirmed records that the other server lacks.
        """

    async def fetch_entries(self, start_index: int) -> list[Entry]:
        """Return a batch of a connected standby's intact entries, or []."""

    async def fetch_payload(self, digest: bytes) -> Words | None:
        """Return a connected standby's intact copy, or None."""


async def repair_chain(store: Store, submit: Submit, fetch_entries: FetchEntries) -> int | None:
    """Rewrite the database from its intact records and fetched ones. A fetch returns at least one.

    The hash of the head, which is in memory, authenticates every record before it. If the records
    do not lead to it, change nothing and return the index at which that shows.
    """
    with closing(store.create_spool(None)) as spool:
        while (index := spool.next_index) < store.confirmed_count:
            entries = await submit(partial(store.read_or_restore_entries, index))
            entries = entries or (await fetch_entries(index))[: store.confirmed_count - index]
            try:
                await submit(partial(spool.append_entries, entries))
            except InvalidChainError:
                return index
        if get_head_hash(spool.head) != get_head_hash(store.get_head()):
            return index - 1
        await submit(partial(store.replace_chain, spool))
    return None


class ChainReader:
    """What the other coordinator can read. submit_payload runs a function on a payload thread."""

    def __init__(self, store: Store, submit: Submit, submit_payload: Submit) -> None:
        self._store = store
        self._submit = submit
        self._submit_payload = submit_payload
        self._is_pinning = False

    def get_setup_hash(self) -> bytes:
        """Return the first record's hash, or nothing if the chain is empty or awaits a repair."""
        setup = self._store.retained.find_entry(0)
        return b"" if setup is None else setup.record_hash

    async def has_prefix(self, record_count: int, head_hash: bytes) -> bool:
        """Return False if the chain is shorter, or if an intact record contradicts head_hash."""
        if record_count >= self._store.confirmed_count:
            return head_hash == get_head_hash(self._store.get_head())
        entries = await self.read_intact_entries(record_count)
        return not entries or entries[0].header.parent_hash == head_hash

    def read_intact_entries(self, start_index: int) -> Awaitable[list[Entry]]:
        return self._submit(partial(self._store.read_or_restore_entries, start_index))

    def pin_payloads(self) -> Awaitable[tuple[int, Entry | None]]:
        """Return the prune index and the head, whose payloads stay until `unpin_payloads`."""
        store, self._is_pinning = self._store, True

        def pin_retained() -> tuple[int, Entry | None]:
            if self._is_pinning:
                store.payloads.pinned_digests = store.retained.get_digests()
            return store.prune_index, store.get_head()

        return self._submit(pin_retained)

    def unpin_payloads(self) -> None:
        self._is_pinning, self._store.payloads.pinned_digests = False, frozenset()

    def get_newest_entry(self, confirmable: Entry | None) -> Entry | None:
        """Return `confirmable` while it is the pending entry, and else the head."""
        is_pending = confirmable is not None and confirmable == self._store.get_pending()
        return confirmable if is_pending else self._store.get_head()

    async def read_entries(self, start_index: int, last: Entry) -> list[Entry]:
        """Return a batch that ends by `last`, or [] until a repair supplies it."""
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

    def __init__(self, store: Store, submit: Submit, submit_payload: Submit) -> None:
        self._store = store
        self._submit = submit
        self._submit_payload = submit_payload
        self._spool: RecordSpool | None = None
        self._has_stored = False

    async def begin_copy(self, fetch_entries: FetchEntries) -> None:
        """Repair any damage. The first `add_batch` with a prune_index lists the lost payloads."""
        store = self._store
        await self._submit(store.begin_synchronization)
        if store.damage is None:
            return
        if (index := await repair_chain(store, self._submit, fetch_entries)) is not None:
            raise SessionError(f"The other coordinator has another record at index {index}.")

    def check_next_entries(self) -> Awaitable[bool]:
        """After a SessionError, the next `begin_copy` repairs the store."""
        return self._submit(self._store.check_next_entries)

    def add_batch(self, encoded: bytes, prune_index: int | None) -> Awaitable[list[bytes]]:
        """Add records. With the prune_index of the last batch, return the payloads to request."""
        return self._submit(partial(self._add_batch, encoded, prune_index))

    def import_payload(self, digest: bytes, payload: Words) -> Awaitable[None]:
        return self._submit_payload(partial(self._store.payloads.import_payload, digest, payload))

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
        retained = store.add_spool(spool, prune_index)
        digests = retained.get_digests()
        if self._has_stored:
            digests -= store.retained.get_digests()
        if missing_digests := store.find_missing_digests(sorted(digests)):
            store.begin_synchronization()  # No record references them yet.
            if not self._has_stored:
                store.remove_other_payloads(digests)
        return missing_digests

    def _store_batches(self, prune_index: int) -> None:
        store, spool = self._store, self._get_spool()
        store.write_entries(spool, True, prune_index)
        if spool.entry_count and spool.head is not None:
            store.payloads.mark_appended(spool.head.header.payload_digests.values())
        spool.close()
        self._spool, self._has_stored = None, True
        store.finish_synchronization()
