"""One silo connection at a coordinator, and the stream of committed records that it gets."""

import asyncio
import contextlib
import functools
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from duotrain.commit.errors import PrunedPayloadError
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import Record, compute_payload_digest, find_release_seed
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import EXPORT_PART_WORD_COUNT, get_half
from duotrain.ring.types import Words
from duotrain.runtime.memory import MAX_CACHED_BYTES, MAX_CACHED_PAYLOAD_COUNT
from duotrain.system.concurrency import run_first
from duotrain.training.continued_runs.sealed_state import NO_SEAL, Seal

WINDOW_RECORD_COUNT = 8
"""The most records in flight to one silo, so a stalled silo holds a bounded amount of memory."""
MAX_LIVE_LAG_COUNT = 4
"""A silo that is at most this many records behind still holds the sums that the workers sent."""
_EMPTY_DIGEST = compute_payload_digest(np.empty(0, np.int64))


class RecordDeliverySource:
    """Reads confirmed records for the silos, once for all that are at the same record."""

    def __init__(
        self,
        ledger: Ledger,
        storage_key: bytes,
        server_index: int,
        workers_send_sums: bool,
        metrics: MetricsStore,
        seal: Seal = NO_SEAL,
    ) -> None:
        """seal is that of the run's exports, without an attempt ID."""
        self._seal = seal
        self.ledger = ledger
        self.metrics = metrics
        self.workers_send_sums = workers_send_sums
        self._storage_key = storage_key
        self._server_index = server_index
        self._payloads: dict[int, Words] = {}
        self._export_index = -1
        # One lock per index, so that a replay never delays the newest record.
        self._read_locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        self.get_release = functools.lru_cache(2 * WINDOW_RECORD_COUNT)(self._create_delivery)

    async def read_half(self, record: Record, part_index: int = 0) -> Words:
        if record.payload_digests["released"] == _EMPTY_DIGEST:
            return np.empty(0, np.int64)  # A silo that has paused may need it after its pruning.
        if record.index not in self._payloads:
            async with self._read_locks.setdefault(record.index, asyncio.Lock()):
                if record.index not in self._payloads:
                    self._cache_payload(record, await self.ledger.read_payload(record, "released"))
        part = self._payloads[record.index]
        if record.kind == "export":
            part = part[part_index * EXPORT_PART_WORD_COUNT :][:EXPORT_PART_WORD_COUNT]
        return part[get_half(len(part), self._server_index)]

    def _cache_payload(self, record: Record, payload: Words) -> None:
        """The new payload and the newest export, which is read in parts, stay at any size."""
        if record.kind == "export":
            self._export_index = max(self._export_index, record.index)
        self._payloads[record.index] = payload
        for index in [*self._payloads][:-1]:
            sizes = [item.nbytes for i, item in self._payloads.items() if i != self._export_index]
            is_full = sum(sizes) > MAX_CACHED_BYTES or len(sizes) > MAX_CACHED_PAYLOAD_COUNT
            if is_full and index != self._export_index:
                del self._payloads[index]

    def _create_delivery(self, index: int) -> messages.RecordDelivery:
        record = self.ledger.get_record(index)
        seed = find_release_seed(self._storage_key, record, self._server_index)
        if seed is None:
            raise ProtocolViolation(f"record {index} does not name this server's release seed")
        fingerprint = b""
        if record.kind == "export":
            seal = msgspec.structs.replace(self._seal, attempt_id=record.attempt)
            fingerprint = seal.derive_seed(self._storage_key).get_fingerprint()
        return messages.RecordDelivery(
            record, seed.key, has_payload=False, seal_fingerprint=fingerprint
        )


class SiloLink:
    """One replica of a silo."""

    def __init__(
        self, connection: Connection, silo_index: int, source: RecordDeliverySource
    ) -> None:
        self.connection = connection
        self.silo_index = silo_index
        self.hello: messages.SiloHello = connection.hello
        self.session_config_time: float | None = None
        self.has_evicted_link = False
        self.is_subscribed = False
        self.applied = messages.Applied(-1, 0, False)
        self._source = source
        self._next_index = 0
        self._unacknowledged_count = 0
        self.replay_start_index = 0
        self._first_live_index = 0
        self._requests: asyncio.Queue[tuple[int, int]] = asyncio.Queue(1)
        self._wakeup = asyncio.Event()

    @property
    def name(self) -> str:
        return self.connection.peer_name

    def get_required_index(self) -> int:
        """Return the oldest record whose payload the replica may still need."""
        return max(self.applied.index + 1, self.replay_start_index)

    def wake(self) -> None:
        self._wakeup.set()

    def record_applied(self, applied: messages.Applied) -> None:
        self.applied = applied
        self._unacknowledged_count -= 1
        if self._next_index < self._source.ledger.record_count:
            self.wake()

    def request_half(self, index: int, part_index: int = 0) -> None:
        """A silo asks for one payload at a time, of a record that it has been sent."""
        if self._requests.full() or not 0 <= index < self._source.ledger.record_count:
            self.connection.refuse(f"the request for the payload of record {index} is not valid")
        else:
            self._requests.put_nowait((index, part_index))

    async def feed_records(self, subscription: messages.Subscribe) -> None:
        """Send the confirmed records in order, until the silo must subscribe again."""
        self._first_live_index = self._source.ledger.record_count
        with contextlib.suppress(PrunedPayloadError):
            await run_first(self._send_records(subscription), self._answer_requests())

    async def _answer_requests(self) -> None:
        while True:
            await self._send_half(*await self._requests.get())

    async def _send_half(self, index: int, part_index: int) -> None:
        """`half` is a view of the whole payload, so it must not live until the next request."""
        half = await self._source.read_half(self._source.get_release(index).record, part_index)
        self.connection.send(messages.ReleasedHalf(), half)

    async def _send_records(self, subscription: messages.Subscribe) -> None:
        self._next_index = start_index = subscription.applied.index + 1
        for index in self._list_missing_indexes(subscription):
            await self._send_record(index)
        is_skipping = start_index < subscription.checkpoint_index
        self._next_index = max(start_index, subscription.checkpoint_index)
        while True:
            is_loaded = is_skipping and self._next_index < self._first_live_index
            await self._send_record(self._next_index, is_loaded)
            self._next_index += 1

    def _list_missing_indexes(self, subscription: messages.Subscribe) -> list[int]:
        """Return what the silo needs before its consecutive records. Both servers agree on it."""
        validations = self._source.ledger.list_validation_attempts()
        logged_index = validations.get(subscription.validation_attempt, 0)
        if sum(i <= logged_index for i in validations.values()) > subscription.validation_count:
            logged_index = 0  # The silo has lost an earlier one.
        indexes = {index for index in validations.values() if index > logged_index}
        if export_index := subscription.export_index:  # Its result has its parent's metrics.
            indexes |= {export_index} | {export_index - 1}.intersection(validations.values())
        if subscription.applied.index < 0:
            indexes.add(0)
        end_index = max(subscription.applied.index + 1, subscription.checkpoint_index)
        return sorted(index for index in indexes if index < end_index)

    async def _send_record(self, index: int, is_loaded: bool = False) -> None:
        """A silo that skips steps loads each checkpoint of the replay. Otherwise it verifies one
        without the payload, or requests that."""
        source, ledger = self._source, self._source.ledger
        while index >= ledger.record_count or self._unacknowledged_count >= WINDOW_RECORD_COUNT:
            self._wakeup.clear()
            await self._wakeup.wait()
        release = source.get_release(index)
        if release.record.kind == "validation":
            ciphertext = await source.metrics.read_metrics(index, self.silo_index)
            release = msgspec.structs.replace(release, encrypted_metrics=ciphertext)
        is_live = index >= max(self._first_live_index, ledger.record_count - MAX_LIVE_LAG_COUNT)
        has_sum = release.record.kind == "step" and is_live and source.workers_send_sums
        if has_sum or (release.record.kind == "checkpoint" and not is_loaded):
            self.connection.send(release)
        else:
            half = await source.read_half(release.record)
            self.connection.send(msgspec.structs.replace(release, has_payload=True), half)
        self._unacknowledged_count += 1
