"""One silo connection at a coordinator, and the stream of committed records that it gets."""

import asyncio
from typing import NamedTuple
from weakref import WeakValueDictionary

from duotrain.commit.errors import PrunedPayloadError
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import find_release_seed
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import get_half
from duotrain.ring.types import Words

WINDOW_RECORD_COUNT = 8
"""The most records in flight to one silo, so a stalled silo holds a bounded amount of memory."""


class PreparedRelease(NamedTuple):
    message: messages.Release
    half: Words


class ReleaseSource:
    """Reads confirmed records for the silos, once for all that are at the same record."""

    def __init__(self, ledger: Ledger, storage_key: bytes, server_index: int) -> None:
        self.ledger = ledger
        self._storage_key = storage_key
        self._server_index = server_index
        self._cache: dict[int, PreparedRelease] = {}
        # One lock per index, so that a replay never delays the newest record.
        self._read_locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()

    def get_half(self, payload: Words) -> Words:
        return payload[get_half(len(payload), self._server_index)]

    async def read_release(self, index: int) -> PreparedRelease:
        if index not in self._cache:
            async with self._read_locks.setdefault(index, asyncio.Lock()):
                if index not in self._cache:
                    self._cache[index] = await self._prepare_release(index)
                if len(self._cache) > 2 * WINDOW_RECORD_COUNT:
                    del self._cache[next(iter(self._cache))]
        return self._cache[index]

    async def _prepare_release(self, index: int) -> PreparedRelease:
        record = self.ledger.get_record(index)
        seed = find_release_seed(self._storage_key, record, self._server_index)
        if seed is None:
            raise ProtocolViolation(f"record {index} does not name this server's release seed")
        half = self.get_half(await self.ledger.read_payload(record, "released"))
        return PreparedRelease(messages.Release(record, seed.key), half)


class SiloLink:
    """One replica of a silo."""

    def __init__(self, connection: Connection, silo_index: int, source: ReleaseSource) -> None:
        self.connection = connection
        self.silo_index = silo_index
        self.hello: messages.SiloHello = connection.hello
        self.welcome_time: float | None = None
        self.is_subscribed = False
        self.applied = messages.Applied(-1, 0, False)
        self._source = source
        self._next_index = 0
        self._unacknowledged_count = 0
        self._early_attempt_id = b""
        self._wakeup = asyncio.Event()

    @property
    def name(self) -> str:
        return self.connection.peer_name

    def wake(self) -> None:
        self._wakeup.set()

    def record_applied(self, applied: messages.Applied) -> None:
        self.applied = applied
        self._unacknowledged_count -= 1
        if self._next_index < self._source.ledger.record_count:
            self.wake()

    def send_early(self, attempt: messages.Attempt, payload: Words) -> None:
        """Send the masked sum while the servers commit it. It is useless without their seeds."""
        is_at_head = self._next_index == attempt.index and self.applied.index == attempt.index - 1
        if self.is_subscribed and is_at_head:
            self.connection.send(messages.ReleasedHalf(attempt.id), self._source.get_half(payload))
            self._early_attempt_id = attempt.id  # If the send raised, the feed sends the half.

    async def feed_records(self, subscription: messages.Subscribe) -> None:
        """Send the confirmed records in order, until the silo must subscribe again."""
        ledger, start_index = self._source.ledger, subscription.applied.index + 1
        try:
            self._next_index = start_index
            if start_index < subscription.checkpoint_index:
                for record in ledger.get_replay_records(start_index):
                    is_skipped = record.kind not in ("setup", "validation")
                    if record.index < subscription.checkpoint_index and not is_skipped:
                        await self._send_record(record.index)
                await self._send_record(subscription.checkpoint_index, is_skipping=True)
                self._next_index = subscription.checkpoint_index + 1
            while True:
                await self._send_record(self._next_index)
                self._next_index += 1
        except PrunedPayloadError:
            return

    async def _send_record(self, index: int, is_skipping: bool = False) -> None:
        """A silo needs a checkpoint's payload only if it skips the steps before it."""
        ledger = self._source.ledger
        while index >= ledger.record_count or self._unacknowledged_count >= WINDOW_RECORD_COUNT:
            self._wakeup.clear()
            await self._wakeup.wait()
        release = await self._source.read_release(index)
        attempt_id = release.message.record.attempt
        if release.message.record.kind == "checkpoint" and not is_skipping:
            self.connection.send(messages.ReleasedHalf(attempt_id))
        elif attempt_id != self._early_attempt_id:
            self.connection.send(messages.ReleasedHalf(attempt_id), release.half)
        self._early_attempt_id = b""
        self._unacknowledged_count += 1
        self.connection.send(release.message)
