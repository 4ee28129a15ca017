"""Copies the records that an emptied server skipped, while both servers commit new ones.

It copies the newest batch first, so a stored record's parent_hash authenticates each batch. The
payloads are fsynced first, and one transaction then stores the records and shrinks
`Store.uncopied_indexes`. After any interruption, the next session continues from there.
"""

import asyncio
from collections.abc import Callable
from typing import NoReturn, TypeVar

import msgspec

from duotrain.commit.errors import (
    InvalidChainError,
    create_invalid_chain_error,
    create_lost_payload_error,
    create_lost_record_error,
)
from duotrain.commit.persistence.spool import decode_entries, encode_entries, pad_to_words
from duotrain.commit.persistence.store import Store
from duotrain.commit.replication.commit_io import CommitIO, Delivery
from duotrain.commit.replication.excerpt import check_backfill
from duotrain.commit.replication.messages import (
    BackfillPayload,
    BackfillPayloadRequest,
    BackfillRecords,
    BackfillRecordsRequest,
)
from duotrain.ring.types import Words

BATCH_RECORD_COUNT = 512
"""A commit waits for at most one batch in each of its store calls."""
BATCH_INTERVAL_SECONDS = 0.005
MAX_REQUEST_COUNT = 4
"""The most unanswered requests. Their replies share a connection with the commits."""

Reply = TypeVar("Reply", BackfillRecords, BackfillPayload)


class Backfill:
    """Both sides of the copy in one session. `on_progress` is called after each stored batch."""

    def __init__(self, io: CommitIO, store: Store, on_progress: Callable[[], None]) -> None:
        self._io = io
        self._store = store
        self._on_progress = on_progress
        self._requests: asyncio.Queue[Delivery] = asyncio.Queue(MAX_REQUEST_COUNT)
        self._replies: asyncio.Queue[Delivery] = asyncio.Queue(MAX_REQUEST_COUNT)
        self._copy_lock = asyncio.Lock()

    def accept_delivery(self, delivery: Delivery) -> bool:
        """Queue a BackfillMessage. Return False if the peer has exceeded MAX_REQUEST_COUNT."""
        is_reply = isinstance(delivery.message, BackfillRecords | BackfillPayload)
        queue = self._replies if is_reply else self._requests
        if queue.full():
            return False
        queue.put_nowait(delivery)
        return True

    async def serve_requests(self) -> NoReturn:
        io, store = self._io, self._store
        while True:
            match (await self._requests.get()).message:
                case BackfillRecordsRequest(stop_index):
                    encoded = await io.call_store(self._encode_batch, _get_batch(stop_index))
                    io.send_message(BackfillRecords(len(encoded)), pad_to_words(encoded))
                case BackfillPayloadRequest(digest):
                    payload = await io.call_store(store.payloads.read_payload, digest)
                    arrays = () if payload is None else (payload,)
                    io.send_message(BackfillPayload(payload is not None), *arrays)

    async def copy_records(self) -> None:
        """Return once this server has every record."""
        async with self._copy_lock:
            record_count = len(self._store.uncopied_indexes)
            while indexes := self._store.uncopied_indexes:
                await self._copy_batch(_get_batch(indexes.stop))
                self._on_progress()
                if self._store.uncopied_indexes:
                    await asyncio.sleep(BATCH_INTERVAL_SECONDS)
            if record_count:
                self._io.report_recovery("finish_backfill", f"copied {record_count} old records")

    async def _copy_batch(self, batch: range) -> None:
        await self._copy_payloads(batch)
        self._io.send_message(BackfillRecordsRequest(batch.stop))
        reply, words = await self._receive_reply(BackfillRecords)
        await self._io.call_store(self._store_batch, batch, words.tobytes()[: reply.size_bytes])

    async def _copy_payloads(self, batch: range) -> None:
        io, store = self._io, self._store
        validations = store.retained.validations
        indexes = {
            validations[index].header.payload_digests["released"]: index
            for index in batch
            if index in validations
        }
        digests = await io.call_store(store.payloads.find_missing_digests, indexes)
        for offset in range(0, len(digests), MAX_REQUEST_COUNT):
            window = digests[offset : offset + MAX_REQUEST_COUNT]
            for digest in window:
                io.send_message(BackfillPayloadRequest(digest))
            for digest in window:
                reply, payload = await self._receive_reply(BackfillPayload)
                if not reply.is_available:
                    raise create_lost_payload_error(digest, indexes[digest])
                await io.call_store(store.payloads.import_payload, digest, payload)

    async def _receive_reply(self, expected_type: type[Reply]) -> tuple[Reply, Words]:
        return (await self._replies.get()).unpack_as(expected_type)

    def _encode_batch(self, batch: range) -> bytes:
        """Return the records of `batch` before the first one that has no intact copy."""
        entries = self._store.iterate_intact_entries(batch.start)
        return encode_entries(entry for _, entry in zip(batch, entries, strict=False))

    def _store_batch(self, batch: range, encoded: bytes) -> None:
        if not self._store.uncopied_indexes:  # A repair has copied the whole chain meanwhile.
            return
        try:
            entries = decode_entries(encoded)[: len(batch)]
            if len(entries) < len(batch):
                raise create_lost_record_error(batch[len(entries)])
            check_backfill(self._store, entries)
        except (InvalidChainError, msgspec.DecodeError) as error:
            raise create_invalid_chain_error(error) from error
        self._store.write_backfill(entries)


def _get_batch(stop_index: int) -> range:
    """Return the indexes of the batch that ends before `stop_index`. No batch has the setup."""
    return range(max(1, (stop_index - 1) // BATCH_RECORD_COUNT * BATCH_RECORD_COUNT), stop_index)
