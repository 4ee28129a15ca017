"""Pairs the two coordinators' releases of each record, and finds the record's payload."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from duotrain.commit.record import Record
from duotrain.errors import HaltError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import EXPORT_PART_WORD_COUNT
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.sums.released_sums import ReleasedSums
from duotrain.storage.word_file import WordFile
from duotrain.system.concurrency import Notifier

SUM_TIMEOUT_SECONDS = 2.0
"""The workers sent a step's sum before its commit, so only a slow or lost link delays it."""
RetryWrite = Callable[[Callable[[], Any]], Awaitable[Any]]
"""Calls a function until the disk has space for it, and returns its result."""


class RecordDeliveryReader:
    """inbox holds each server's messages under its index, and its halves under ("half", index)."""

    def __init__(
        self, inbox: Mailbox, servers: Sequence[Connection], sums: ReleasedSums, changes: Notifier
    ) -> None:
        self._inbox = inbox
        self._servers = servers
        self._sums = sums
        self._changes = changes

    async def read_delivery(
        self, applied_index: int
    ) -> tuple[list[messages.RecordDelivery], Words | None]:
        """Return the masked payload too, except for a checkpoint that follows applied_index."""
        items = [await self._inbox.get(index) for index in range(2)]
        releases = [release for release, _ in items]
        if not all(isinstance(release, messages.RecordDelivery) for release in releases):
            raise ProtocolViolation("a server repeated its SessionConfig")
        record = releases[0].record
        if releases[1].record != record:
            raise HaltError(
                f"the servers released different records at index {record.index}; "
                "compare their state directories with `duotrain audit`"
            )
        if record.kind == "checkpoint" and record.index == applied_index + 1:
            return releases, None
        missing_indexes = [index for index in range(2) if not releases[index].has_payload]
        is_sum = missing_indexes and record.kind != "checkpoint"
        if is_sum and (payload := await self._wait_for_sum(record)) is not None:
            return releases, payload
        halves = [half for _, half in items]
        for index in missing_indexes:
            self._servers[index].send(messages.PayloadRequest(record.index))
        for index in missing_indexes:
            halves[index] = await self._inbox.get(("half", index))
        return releases, np.concatenate(halves)

    async def read_export(
        self, record: Record, part: Words, max_size: int, directory: Path, retry_write: RetryWrite
    ) -> Words | LazyWords:
        """Return the masked payload that starts with part. A long one is kept in directory."""
        if len(part) != EXPORT_PART_WORD_COUNT:
            return part
        file = await retry_write(functools.partial(WordFile, directory))
        for part_index in range(1, max_size // EXPORT_PART_WORD_COUNT + 2):
            await retry_write(functools.partial(file.append_words, part))
            if len(part) != EXPORT_PART_WORD_COUNT:
                return LazyWords(file.word_count, file.read_span)
            for server in self._servers:
                server.send(messages.PayloadRequest(record.index, part_index))
            part = np.concatenate([await self._inbox.get(("half", index)) for index in range(2)])
        raise ProtocolViolation(f"the released payload of record {record.index} is too long")

    async def _wait_for_sum(self, record: Record) -> Words | None:
        def find_payload() -> Words | None:
            item = self._sums.find_sum(record.attempt)
            return None if item is None or item.missing_parts else item.words

        def has_ended() -> bool:
            is_arriving = record.step - 1 <= self._sums.newest_step <= record.step + 1
            is_arriving &= record.step > self._sums.abandoned_step
            return find_payload() is not None or not is_arriving

        if not has_ended():
            await self._changes.wait_with_timeout(has_ended, SUM_TIMEOUT_SECONDS)
        return find_payload()
