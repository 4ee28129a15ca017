"""Makes the two servers' chains equal. Both run the same procedure, without I/O of its own.

The agreed chain is the longer confirmed chain, of which the shorter must be a prefix, followed by a
pending record that extends it, preferably the orchestrator's. Each server fetches what it lacks,
stores the payloads first, and then writes all the records in one transaction. An interruption
therefore leaves the old chain with all its payloads. A server that found its database corrupt first
rewrites it, from its own intact records and the peer's copies of the others. A server accepts only
a chain whose last record has its own tag, so the peer cannot make it confirm what it never built.

A server votes only after its synchronization, so each confirmed record has two complete chains.
"""

from collections.abc import Awaitable, Callable
from contextlib import closing
from itertools import islice
from typing import TypeVar

import msgspec

from duotrain.commit.chain import Entry, create_entry, find_retained_digests, get_head_hash
from duotrain.commit.errors import (
    InvalidChainError,
    SessionError,
    create_invalid_chain_error,
    create_lost_payload_error,
    create_lost_record_error,
)
from duotrain.commit.persistence.spool import (
    RecordSpool,
    Row,
    decode_rows,
    encode_entries,
    pad_to_words,
)
from duotrain.commit.persistence.store import Store
from duotrain.commit.replication.commit_io import CommitIO, Delivery
from duotrain.commit.replication.copier import Mirror, repair_chain
from duotrain.commit.replication.messages import (
    ChainPayload,
    ChainPayloadRequest,
    ChainRecords,
    ChainRecordsRequest,
    ChainSummary,
    ChainSynchronized,
)
from duotrain.errors import HaltError
from duotrain.ring.types import Words

RECORD_BATCH_SIZE_BYTES = 1 << 20
PAYLOAD_WINDOW_COUNT = 16
"""The most payloads that are requested and not yet received, and that are stored at once."""

Message = TypeVar("Message")


async def create_summary(io: CommitIO, store: Store, peer: ChainSummary | None) -> ChainSummary:
    """Begin a synchronization, after every store call of earlier sessions has finished."""
    await io.call_store(store.begin_synchronization)
    pending = store.get_pending()
    if pending is not None:
        digests = pending.header.payload_digests.values()
        if await io.call_store(store.find_missing_digests, digests):
            pending = None
    return ChainSummary(
        confirmed_count=store.confirmed_count,
        head_hash=get_head_hash(store.get_head()),
        pending_record=None if pending is None else pending.encoded,
        pending_committed_at=0.0 if pending is None else pending.committed_at,
        prune_index=store.prune_index,
        refuses_pending=bool(peer and peer.pending_record and store.is_forged(peer.pending_record)),
    )


class Synchronization:
    """One synchronization, from the exchanged summaries to equal, confirmed chains."""

    def __init__(
        self,
        io: CommitIO,
        store: Store,
        receive_delivery: Callable[[], Awaitable[Delivery]],
        is_orchestrator: bool,
        mirror: Mirror | None = None,
    ) -> None:
        self._mirror = mirror
        self._is_orchestrator = is_orchestrator
        self._io = io
        self._store = store
        self._receive_delivery = receive_delivery
        self._peer_head_hash: bytes | None = None

    async def merge_chains(self, own: ChainSummary, peer: ChainSummary) -> None:
        io, store = self._io, self._store
        store.peer_confirmed_count = peer.confirmed_count
        if own.refuses_pending or peer.refuses_pending:
            own, peer = (msgspec.structs.replace(item, pending_record=None) for item in (own, peer))
        if own.pending_record and peer.pending_record and _is_conflicting(own, peer):
            if self._is_orchestrator:  # The helper never acknowledged its record.
                peer = msgspec.structs.replace(peer, pending_record=None)
            else:
                own = msgspec.structs.replace(own, pending_record=None)
        if store.damage is not None:
            await self._repair_chain()
        await self._check_prefix(own, peer)
        if self._mirror is not None:
            # With a replaced coordinator's records, a restored server would seem current to banks.
            await self._mirror.check_active_role(own.confirmed_count - peer.confirmed_count)
        with closing(store.create_spool(store.get_head())) as spool:
            await self._copy_chain(own, peer, spool)

        head_hash = get_head_hash(spool.head)
        io.send_message(ChainSynchronized(head_hash))
        while self._peer_head_hash is None:
            if await self._serve_peer() is not None:
                raise SessionError("The peer sent an unrequested message during synchronization.")
        if self._peer_head_hash != head_hash:
            raise SessionError("The peer synchronized to a different head record.")
        await self._replicate_chain()
        await io.call_store(store.finish_synchronization)

    async def _replicate_chain(self) -> None:
        """Call only when the peer holds the pending record too."""
        if self._mirror is not None:
            await self._mirror.replicate_entry(self._store.get_pending() or self._store.get_head())

    async def _repair_chain(self) -> None:
        async def fetch_entries(index: int) -> list[Entry]:
            return await self._fetch_standby_entries(index) or await self._fetch_entries(index)

        if (
            index := await repair_chain(self._store, self._io.call_store, fetch_entries)
        ) is not None:
            raise _create_fork_error(index)

    async def _fetch_standby_entries(self, start_index: int) -> list[Entry]:
        """Return the standby's copies of this coordinator's confirmed entries."""
        count = self._store.confirmed_count - start_index
        if self._mirror is None or count <= 0:
            return []
        return (await self._mirror.fetch_entries(start_index))[:count]

    async def _fetch_standby_payload(self, digest: bytes) -> Words | None:
        return None if self._mirror is None else await self._mirror.fetch_payload(digest)

    async def _check_prefix(self, own: ChainSummary, peer: ChainSummary) -> None:
        """On the server with the longer chain, halt if the peer confirmed a different record."""
        if 0 < peer.confirmed_count <= own.confirmed_count:
            entry = await self._io.call_store(self._store.get_entry, peer.confirmed_count - 1)
            if entry.record_hash != peer.head_hash:
                raise _create_fork_error(entry.header.index)

    async def _copy_chain(self, own: ChainSummary, peer: ChainSummary, spool: RecordSpool) -> None:
        io, store = self._io, self._store
        try:
            await self._fetch_chain(own, peer, spool)
        except InvalidChainError as error:
            raise create_invalid_chain_error(error) from error
        if spool.head is not None:
            store.check_ownership(spool.head)
            if store.is_forged(spool.head.encoded):
                raise SessionError(
                    f"The peer's record {spool.head.header.index} lacks this server's tag."
                )
        confirmed_count = max(own.confirmed_count, peer.confirmed_count)
        prune_index = max(own.prune_index, peer.prune_index)
        retained = await io.call_store(store.add_spool, spool, prune_index)
        entries_by_digest = find_retained_digests(retained.list_entries(), prune_index)
        if prune_index > own.prune_index:  # Pruning elsewhere would leave no complete replay.
            checkpoint = retained.find_entry(prune_index)
            if checkpoint is None or checkpoint.header.kind != "checkpoint":
                raise SessionError(f"The peer's prune_index {prune_index} is not a checkpoint.")
            # Only silos can verify a checkpoint, so a server keeps a complete replay of its own.
            own_digests = sorted(store.retained.get_digests() - retained.get_digests())
            if prune_index <= own.confirmed_count and not await io.call_store(
                store.find_missing_digests, own_digests
            ):
                prune_index = own.prune_index
        await self._fetch_payloads(entries_by_digest, confirmed_count)

        head_record = spool.head.encoded if spool.head else None
        if spool.next_index <= confirmed_count or spool.entry_count > 1:
            # Only a server that has lost records copies several. It serves no silo meanwhile.
            if self._mirror is not None and spool.entry_count == 1:
                await io.call_store(store.write_entries, spool, False, store.prune_index)
                await self._replicate_chain()
            await self._write_chain(spool, True, prune_index)
            await self._replicate_chain()
            return
        await io.call_store(store.prune_payloads, prune_index)
        if head_record != own.pending_record:  # As in `append_record`, it is confirmed separately.
            await self._write_chain(spool, False, prune_index)
        # The sender of a pending record may confirm it only after the peer has stored it.
        if head_record == peer.pending_record:
            await self._replicate_chain()
            await io.call_store(store.confirm_pending, True)

    async def _fetch_chain(self, own: ChainSummary, peer: ChainSummary, spool: RecordSpool) -> None:
        if spool.next_index < peer.confirmed_count:
            self._io.send_message(ChainRecordsRequest(spool.next_index))
        while spool.next_index < peer.confirmed_count:
            rows = await self._receive_rows(spool.next_index)
            if (next_index := spool.next_index + len(rows)) < peer.confirmed_count:
                self._io.send_message(ChainRecordsRequest(next_index))  # Read during the append.
            await self._io.call_store(spool.append_rows, rows)
        for summary in (own, peer):
            if summary.pending_record is not None:
                pending = create_entry(summary.pending_record, summary.pending_committed_at)
                if pending.header.index == spool.next_index:
                    await self._io.call_store(spool.append_entries, [pending])

    async def _fetch_entries(self, start_index: int) -> list[Entry]:
        self._io.send_message(ChainRecordsRequest(start_index))
        try:
            return [create_entry(*row) for row in await self._receive_rows(start_index)]
        except InvalidChainError as error:
            raise create_invalid_chain_error(error) from error

    async def _receive_rows(self, start_index: int) -> list[Row]:
        """Return the reply to a ChainRecordsRequest, which has at least one record."""
        message, payload = await self._receive_reply(ChainRecords)
        try:
            rows = decode_rows(payload.tobytes()[: message.size_bytes])
        except msgspec.DecodeError as error:
            raise create_invalid_chain_error(error) from error
        if not rows:
            await self._io.probe_peer()
            raise create_lost_record_error(start_index)
        return rows

    async def _fetch_payloads(
        self, entries_by_digest: dict[bytes, Entry], confirmed_count: int
    ) -> None:
        io, store = self._io, self._store
        missing_digests = await io.call_store(store.find_missing_digests, entries_by_digest)
        # A checkpoint is the largest payload. Requested last, it would leave connections idle.
        missing_digests.sort(key=lambda item: entries_by_digest[item].header.kind != "checkpoint")
        unrequested_digests = iter(missing_digests)
        requested_digests: set[bytes] = set()
        validation_payloads: dict[bytes, Words] = {}
        for _ in missing_digests:
            free_count = PAYLOAD_WINDOW_COUNT - len(requested_digests)
            for digest in islice(unrequested_digests, free_count):
                requested_digests.add(digest)
                io.send_message(ChainPayloadRequest(digest))
            # Replies may arrive in any order, because they may use several connections.
            message, payload = await self._receive_reply(ChainPayload)
            if message.digest not in requested_digests:
                raise SessionError(f"The peer sent the unrequested payload {message.digest.hex()}.")
            requested_digests.remove(message.digest)
            index = entries_by_digest[message.digest].header.index
            if not message.is_available and index >= confirmed_count:
                # The orchestrator now knows of the damage, and will not offer the record again.
                raise SessionError(f"A payload of unconfirmed record {index} is corrupt.")
            copy = (
                payload
                if message.is_available
                else await self._fetch_standby_payload(message.digest)
            )
            if copy is None:
                await io.probe_peer()
                raise create_lost_payload_error(message.digest, index)
            if entries_by_digest[message.digest].header.kind != "validation":
                await io.call_store(store.payloads.import_payload, message.digest, copy)
                continue
            validation_payloads[message.digest] = copy  # A long run has thousands, all small.
            if len(validation_payloads) == PAYLOAD_WINDOW_COUNT:
                await io.call_store(store.payloads.import_payloads, validation_payloads)
                validation_payloads = {}
        if validation_payloads:
            await io.call_store(store.payloads.import_payloads, validation_payloads)
        if missing_digests:
            io.report_recovery("copy_payloads", f"copied {len(missing_digests)} payloads")

    async def _write_chain(self, spool: RecordSpool, is_confirmed: bool, prune_index: int) -> None:
        io, store = self._io, self._store
        pending = store.get_pending()
        if spool.entry_count or pending is not None or prune_index > store.prune_index:
            await io.call_store(store.write_entries, spool, is_confirmed, prune_index)
        if pending is not None and pending.record_hash != spool.first_hash:
            io.report_recovery(
                "discard_pending", f"discarded unconfirmed record {pending.header.index}"
            )
        if spool.entry_count:
            io.report_recovery("copy_records", f"copied {spool.entry_count} records")

    async def _receive_reply(self, expected_type: type[Message]) -> tuple[Message, Words]:
        while (delivery := await self._serve_peer()) is None:
            pass
        return delivery.unpack_as(expected_type)

    async def _serve_peer(self) -> Delivery | None:
        """Handle the next message of the peer's own procedure, or return any other message."""
        delivery = await self._receive_delivery()
        match delivery.message:
            case ChainRecordsRequest(start_index):
                batch = await self._io.call_store(self._read_batch, start_index)
                encoded = encode_entries(batch or await self._fetch_standby_entries(start_index))
                self._io.send_message(ChainRecords(len(encoded)), pad_to_words(encoded))
            case ChainPayloadRequest(digest):
                payload = await self._io.call_store(self._store.payloads.read_payload, digest)
                if payload is None:
                    payload = await self._fetch_standby_payload(digest)
                arrays = () if payload is None else (payload,)
                self._io.send_message(ChainPayload(digest, payload is not None), *arrays)
            case ChainSynchronized(head_hash):
                self._peer_head_hash = head_hash
            case _:
                return delivery
        return None

    def _read_batch(self, start_index: int) -> list[Entry]:
        """Return up to RECORD_BATCH_SIZE_BYTES of intact entries."""
        batch, size_bytes = [], 0
        for entry in self._store.iterate_intact_entries(start_index):
            batch.append(entry)
            size_bytes += len(entry.encoded)
            if size_bytes >= RECORD_BATCH_SIZE_BYTES:
                break
        return batch


def _is_conflicting(own: ChainSummary, peer: ChainSummary) -> bool:
    return own.confirmed_count == peer.confirmed_count and own.pending_record != peer.pending_record


def _create_fork_error(index: int) -> HaltError:
    return HaltError(
        f"The two servers have different confirmed records at index {index}, so their state "
        "directories belong to different runs or to a fork; compare them with `duotrain audit` "
        "and restart one server with the right or an empty state directory."
    )
