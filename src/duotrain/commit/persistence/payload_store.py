"""A server's payloads: which are stored, which are known to be intact, and which are in memory.

Any thread may call the methods, which block on the disk. Operations on different digests run
concurrently.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import reduce
from operator import xor
from typing import NamedTuple

from duotrain.commit.errors import SessionError
from duotrain.commit.pending_writes import record_progress
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.commit.record import compute_payload_digest
from duotrain.errors import DiskFullError
from duotrain.ring.types import Words

# A staged payload that no record names is removed after this many newer records or such payloads.
# Both leave room for the record that is committing, three steps after it and the records between.
MAX_STAGED_AGE_RECORD_COUNT = 8
MAX_STAGED_PAYLOAD_COUNT = 20
CACHED_PAYLOAD_COUNT = 6
"""The payloads of the newest records stay in memory, unless they exceed the next limit."""
MAX_CACHED_PAYLOAD_BYTES = 2**23
SYNC_THREAD_COUNT = 16
"""The number of concurrent fsyncs for the files that a process finds at its start, or copies."""

# Receives the name of a recovery action and a description for the log.
RecoveryCallback = Callable[[str, str], None]


class _StagedPayload(NamedTuple):
    digest: bytes
    payload: Words
    appended_record_count: int
    is_abandoned: Callable[[], bool]


def _call_for_digests(function: Callable[[bytes], None], digests: list[bytes]) -> None:
    with ThreadPoolExecutor(SYNC_THREAD_COUNT, "payload-sync") as pool:
        for _ in (pool.map if len(digests) >= SYNC_THREAD_COUNT else map)(function, digests):
            record_progress()


class PayloadStore:
    def __init__(self, files: PayloadFiles, on_recovery: RecoveryCallback) -> None:
        self._files = files
        self._on_recovery = on_recovery
        self._stored_digests = files.load_digests()
        # The stored payloads that this process has verified and knows to be durable.
        self._intact_digests: set[bytes] = set()
        self._unsynced_digests = set(self._stored_digests)
        # The `read_file_id` of each file at the time of its fsync, by this or an earlier process.
        self._durable_file_ids: dict[bytes, int] = {}
        self._staged: deque[_StagedPayload] = deque(maxlen=MAX_STAGED_PAYLOAD_COUNT)
        self._cached: deque[_StagedPayload] = deque(maxlen=CACHED_PAYLOAD_COUNT)
        self._appended_record_count = 0
        self._retained_digests: frozenset[bytes] | None = None
        self._stable_digests: frozenset[bytes] = frozenset()
        # Includes every stored digest outside `_stable_digests`, so that a removal examines few.
        self._candidate_digests = set(self._stored_digests)
        # Retained as well, for a copy that a standby has not completed.
        self.pinned_digests: frozenset[bytes] = frozenset()
        # Guards the queues, the retention and `_locked_digests`. It is never held during I/O.
        self._condition = threading.Condition()
        self._locked_digests: set[bytes] = set()

    def stage_payload(
        self, payload: Words, is_abandoned: Callable[[], bool] = lambda: False
    ) -> bytes:
        """Durably store a payload that a record may name later, and return its digest.

        Once is_abandoned() is true, no record will name the payload, and a later call removes it.
        """
        digest = compute_payload_digest(payload)
        with self._condition:
            items = (item for item in self._staged if not item.is_abandoned())
            self._staged = deque(items, MAX_STAGED_PAYLOAD_COUNT)
            self._staged.append(
                _StagedPayload(digest, payload, self._appended_record_count, is_abandoned)
            )
        self.remove_unreferenced_payloads()  # The write can recycle a removed file.
        self._write_payload(digest, payload)
        return digest

    def import_payload(self, digest: bytes, payload: Words) -> None:
        """Verify and durably store a payload that the peer sent."""
        if compute_payload_digest(payload) != digest:
            raise SessionError(f"The peer's copy of payload {digest.hex()} has the wrong digest.")
        self._write_payload(digest, payload)

    def import_payloads(self, payloads: Mapping[bytes, Words]) -> None:
        """Like `import_payload` for each digest, with concurrent fsyncs if there are many."""
        _call_for_digests(lambda digest: self.import_payload(digest, payloads[digest]), [*payloads])

    def get_cached_payload(self, digest: bytes) -> Words | None:
        with self._condition:
            items = [*self._cached, *self._staged]
        return next((item.payload for item in items if item.digest == digest), None)

    def read_payload(self, digest: bytes) -> Words | None:
        """Return the file's verified payload, or None if it is missing or corrupt."""
        with self._lock_digest(digest):
            return self._read_file(digest)

    def find_missing_digests(self, digests: Iterable[bytes]) -> list[bytes]:
        """Return the `digests` that no intact, durable file holds."""
        missing_digests = []
        for digest in digests:
            with self._lock_digest(digest):
                if digest in self._intact_digests:
                    continue
                if self._read_file(digest) is None:
                    missing_digests.append(digest)
                else:
                    self._sync_file(digest)
                    self._files.sync_directory()
                    self._intact_digests.add(digest)
        return missing_digests

    def sync_stored_payloads(self, digests: Iterable[bytes]) -> set[bytes]:
        """Return the `digests` that name a durable file, which no read has found corrupt."""

        def sync_file(digest: bytes) -> None:
            with self._lock_digest(digest):
                if digest in self._stored_digests:
                    self._sync_file(digest)

        stored_digests = self._stored_digests.intersection(digests)
        if unsynced_digests := sorted(stored_digests & self._unsynced_digests):
            _call_for_digests(sync_file, unsynced_digests)
            self._files.sync_directory()
            self._unsynced_digests.difference_update(unsynced_digests)
        return stored_digests & self._stored_digests

    def compute_file_fingerprint(self, digests: set[bytes]) -> int:
        """Return the XOR of the IDs that the files of `digests` had when they were fsynced."""
        return reduce(xor, (self._durable_file_ids.get(digest, 0) for digest in digests), 0)

    def load_durable_files(self, digests: set[bytes], fingerprint: int) -> None:
        """Exempt the files from fsync if they still have an earlier process's `fingerprint`."""
        file_ids = {d: self._files.read_file_id(d) for d in digests & self._stored_digests}
        if reduce(xor, file_ids.values(), 0) == fingerprint:
            self._durable_file_ids.update(file_ids)
            self._unsynced_digests.difference_update(file_ids)

    def forget_removed_payloads(self, digests: Iterable[bytes]) -> bool:
        """Return whether the file of any of the stored `digests` was removed by another process."""
        has_removed = False
        for digest in self._stored_digests.intersection(digests) - self._files.list_digests():
            has_removed |= self.read_payload(digest) is None
        return has_removed

    def are_intact(self, digests: Iterable[bytes]) -> bool:
        return self._intact_digests.issuperset(digests)

    def set_retained_digests(
        self, digests: frozenset[bytes] | None, stable_digests: frozenset[bytes] = frozenset()
    ) -> None:
        """Allow the removal of the other payloads that are not staged. None retains all.

        `stable_digests` are retained too, and cost no time while they are the same object.
        """
        with self._condition:
            if stable_digests is not self._stable_digests:
                self._candidate_digests = self._stored_digests.copy() - stable_digests
            self._retained_digests, self._stable_digests = digests, stable_digests

    def mark_appended(self, digests: Iterable[bytes]) -> None:
        """Note that a new record names `digests`, which `set_retained_digests` has retained."""
        with self._condition:
            for digest in digests:
                staged_digests = [item.digest for item in self._staged]
                if digest in staged_digests:
                    index = staged_digests.index(digest)
                    if self._staged[index].payload.nbytes <= MAX_CACHED_PAYLOAD_BYTES:
                        self._cached.append(self._staged[index])
                    del self._staged[index]
            self._appended_record_count += 1
            oldest_count = self._appended_record_count - MAX_STAGED_AGE_RECORD_COUNT
            while self._staged and self._staged[0].appended_record_count <= oldest_count:
                self._staged.popleft()

    def discard_staged_payloads(self) -> None:
        with self._condition:
            self._staged.clear()

    def remove_unreferenced_payloads(self) -> None:
        with self._condition:
            self._candidate_digests &= self._stored_digests
            digests = self._candidate_digests.difference(self._retained_digests or ())
        for digest in sorted(digests):
            if self._is_removable(digest):  # Locking a staged digest would wait for its write.
                with self._lock_digest(digest):
                    if digest in self._stored_digests and self._is_removable(digest):
                        self._intact_digests.discard(digest)
                        self._durable_file_ids.pop(digest, None)
                        self._files.remove_payload(digest)
                        self._stored_digests.discard(digest)

    @contextmanager
    def free_space_if_full(self) -> Iterator[None]:
        try:
            yield
        except DiskFullError:
            self._files.remove_spares()
            raise

    def _is_removable(self, digest: bytes) -> bool:
        with self._condition:
            if self._retained_digests is None or digest in self._retained_digests:
                return False
            is_staged = any(item.digest == digest for item in self._staged)
            is_held = digest in self.pinned_digests or digest in self._stable_digests
            return not (is_staged or is_held)

    def _sync_file(self, digest: bytes) -> None:
        file_id = self._files.read_file_id(digest)
        self._files.sync_payload(digest)
        self._durable_file_ids[digest] = file_id

    def _read_file(self, digest: bytes) -> Words | None:
        payload = self._files.read_payload(digest)
        if payload is not None and compute_payload_digest(payload) == digest:
            payload.flags.writeable = False  # A connection then sends it without blocking.
            return payload
        self._intact_digests.discard(digest)
        self._stored_digests.discard(digest)
        self._durable_file_ids.pop(digest, None)
        if payload is not None:
            self._files.quarantine_payload(digest)
            self._on_recovery("set_aside_payload", f"payload {digest.hex()} is corrupt")
        return None

    def _write_payload(self, digest: bytes, payload: Words) -> None:
        with self._lock_digest(digest):
            if digest not in self._intact_digests:
                with self.free_space_if_full():
                    self._files.write_payload(digest, payload)
                self._durable_file_ids[digest] = self._files.read_file_id(digest)
                with self._condition:
                    self._stored_digests.add(digest)
                    self._candidate_digests.add(digest)
                self._intact_digests.add(digest)

    @contextmanager
    def _lock_digest(self, digest: bytes) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for(lambda: digest not in self._locked_digests)
            self._locked_digests.add(digest)
        try:
            yield
        finally:
            with self._condition:
                self._locked_digests.remove(digest)
                self._condition.notify_all()
