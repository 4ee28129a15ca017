"""A coordinator's interface to the chain.

    ledger = Ledger(state_directory, job_hash, storage_key, server_index)
    # For each connection to the other server, before any of its messages is handled:
    session = ledger.open_session(connection.send)
    # Pass each LedgerMessage to session.handle_message, and call session.close() on disconnection.
    await ledger.synchronize()
    ledger.check_run_table()
    # For each attempt, on both servers:
    digests = {"state": await ledger.stage(state), "released": await ledger.stage(released)}
    record = ledger.create_record("step", attempt, digests, seed_hashes, row_counts)
    await ledger.commit(await ledger.add_tags(record))

After it cancels an attempt, the orchestrator calls `synchronize` again before it reads `head`:
if `commit` had been called, that completes the commit on both servers. The helper's head can
therefore advance without its own `commit`, so start every attempt from `head`.

On SessionError or DiskFullError, close the connection and reconnect. Other errors are final.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import SupportsInt

import msgspec
import numpy as np

from duotrain.commit.chain import Entry, find_retained_payloads, get_head_hash
from duotrain.commit.errors import PrunedPayloadError, SessionError
from duotrain.commit.pending_writes import PendingWrites
from duotrain.commit.persistence.disk import ServerDisk
from duotrain.commit.persistence.payload_store import RecoveryCallback
from duotrain.commit.persistence.store import Store
from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    PayloadName,
    Record,
    RecordKind,
    RosterEntry,
    compute_record_hash,
    compute_record_tag,
    decode_record,
    encode_record,
    hash_encoded_record,
)
from duotrain.commit.replication.commit_io import Proposal
from duotrain.commit.replication.copier import ChainReader, ChainWriter, Mirror
from duotrain.commit.replication.messages import ChainTag
from duotrain.commit.replication.session import SendFunction, Session
from duotrain.commit.replication.synchronization import PAYLOAD_WINDOW_COUNT
from duotrain.commit.silo_head import SiloHead
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.config.run_table import DEFAULT_RUN_TABLE, RunId, RunTable
from duotrain.errors import DiskFullError, HaltError, StorageError
from duotrain.ring.types import Words
from duotrain.system.concurrency import create_thread_pool

PAYLOAD_THREAD_COUNT = 3
"""One per payload of a step."""


@contextmanager
def _translate_disk_full_error() -> Iterator[None]:
    """The session's owner waits for disk space. A reader learns only that the session has ended."""
    try:
        yield
    except DiskFullError as error:
        raise SessionError(str(error)) from error


class Ledger:
    """One server's chain. Its readers see only confirmed records, which both servers hold.

    Create it on the running event loop, or pass `loop`. `on_recovery(action, detail)` is called on
    that loop for each repair, such as copied records or a corrupt file that was set aside.
    """

    def __init__(
        self,
        state_directory: Path,
        job_hash: bytes,
        storage_key: bytes,
        server_index: int,
        on_recovery: RecoveryCallback = lambda action, detail: None,
        open_disk: Callable[[Path], ServerDisk] = ServerDisk,
        run: RunTable = DEFAULT_RUN_TABLE,
        loop: asyncio.AbstractEventLoop | None = None,
    ) -> None:
        self.run = run
        self.mirror: Mirror | None = None
        """The standby of this server, if it has one."""
        self.has_synchronized = False
        """Some call of `synchronize` has returned."""
        self._description = f"The chain for {state_directory}"
        self._loop = loop or asyncio.get_running_loop()
        self._job_hash = job_hash
        self._storage_key = storage_key
        self._is_orchestrator = server_index == 0
        self._on_recovery = on_recovery
        self._store = Store(
            open_disk(state_directory), job_hash, storage_key, server_index, self._report_recovery
        )
        # One thread runs the store's methods in the order of their calls.
        self._executor = create_thread_pool(1, "ledger")
        self._payload_executor = create_thread_pool(PAYLOAD_THREAD_COUNT, "ledger-payload")
        self._import_executor: Executor | None = None
        """A standby stores a whole window of payloads at once, which hides a slow fsync."""
        self._session: Session | None = None
        self.writes = PendingWrites()
        try:
            self._check_stored_run()
        except StorageError:
            self.close()
            raise

    def close(self) -> None:
        """End the session, finish the write in progress and unlock the state directory."""
        self.close_session()
        for executor in filter(
            None, [self._executor, self._payload_executor, self._import_executor]
        ):
            executor.shutdown(cancel_futures=True)
        self._store.close()

    def close_session(self) -> None:
        if self._session is not None:
            self._session.close()

    def create_reader(self) -> ChainReader:
        pools = self._executor, self._payload_executor
        return ChainReader(self._store, *(partial(self.writes.submit, pool) for pool in pools))

    def create_writer(self) -> ChainWriter:
        """Use it only while no session is open."""
        if self._import_executor is None:
            self._import_executor = create_thread_pool(PAYLOAD_WINDOW_COUNT, "ledger-import")
        pools = self._executor, self._import_executor
        return ChainWriter(self._store, *(partial(self.writes.submit, pool) for pool in pools))

    def open_session(self, send: SendFunction) -> Session:
        """Start synchronizing over a new connection, and fence the previous session."""
        if self._session is not None:
            self._session.fail(SessionError("A newer connection replaced this session."))
        submit = partial(self.writes.submit, self._executor)
        self._session = Session(
            send, self._store, submit, self._is_orchestrator, self._on_recovery, self.mirror
        )
        return self._session

    def request_full_check(self) -> None:
        """Make the next synchronization verify and repair every record and validation payload."""
        self._store.needs_full_check = True

    async def synchronize(self) -> None:
        """Return once both servers hold the same chain with all its retained payloads.

        Later calls in a session send nothing unless a commit is unacknowledged.
        """
        await self._get_session().wait_until_synchronized(should_settle_commit=True)
        self.has_synchronized = True

    def stage(
        self, payload: Words, is_abandoned: Callable[[], bool] = lambda: False
    ) -> asyncio.Future[bytes]:
        """Start to store `payload` durably. The future's result is its digest.

        It is not copied, so it becomes read-only, and no other view may modify it. The payloads of
        the next three records may be staged before the current record has committed.
        """
        words = np.ascontiguousarray(payload, dtype=np.int64)
        words.flags.writeable = False
        stage_payload = partial(self._store.payloads.stage_payload, words.reshape(-1), is_abandoned)
        digest = self.writes.submit(self._payload_executor, stage_payload)
        if self.mirror is not None:
            self.mirror.send_payload(words, is_abandoned)
        return digest

    def create_record(
        self,
        kind: RecordKind,
        attempt: bytes,
        payload_digests: Mapping[PayloadName, bytes],
        seed_hashes: Sequence[bytes],
        row_counts: Iterable[SupportsInt] = (),
        debts: Iterable[SupportsInt] = (),
        roster: Iterable[RosterEntry] = (),
    ) -> Record:
        """Return the successor of `head`, or `head` if the helper already copied `attempt`."""
        head = self._store.get_head()
        if head is not None and head.header.attempt == attempt:
            return decode_record(head.encoded)
        debt_counts = tuple(map(int, debts))
        return Record(
            job_hash=self._job_hash,
            index=0 if head is None else head.header.index + 1,
            kind=kind,
            step=0 if head is None else head.header.step + (kind == "step"),
            attempt=attempt,
            parent_hash=get_head_hash(head),
            payload_digests=dict(payload_digests),
            seed_hashes=(seed_hashes[0], seed_hashes[1]),
            row_counts=tuple(map(int, row_counts)),
            debts=debt_counts if any(debt_counts) else (),
            roster=tuple(roster),
            setup_version=SETUP_VERSION if kind == "setup" else 0,
            rewind_count=self.run.rewind_count,
            run_id=self.run.id if kind == "setup" else None,
        )

    async def add_tags(self, record: Record) -> Record:
        """Return `record` with both servers' tags, once the peer has built its record too."""
        own_tag = compute_record_tag(self._storage_key, record)
        peer_tag = await self._get_session().exchange_tags(ChainTag(record.attempt, own_tag))
        tags = (own_tag, peer_tag) if self._is_orchestrator else (peer_tag, own_tag)
        return msgspec.structs.replace(record, tags=tags)

    async def commit(self, record: Record) -> None:
        """Return once both servers durably hold `record`, whose payloads must be staged.

        On the orchestrator, cancellation does not stop the commit.
        """
        session = self._get_session()
        session.check_open()
        encoded = encode_record(record)
        record_hash = hash_encoded_record(encoded)
        if record.index >= self.record_count:
            session.submit_event(Proposal(record.attempt, encoded, record_hash))
            await session.wait_until(lambda: record.index < self.record_count)
        if self.get_record_hash(record.index) != record_hash:
            raise SessionError(f"Another attempt committed record {record.index}.")

    @property
    def record_count(self) -> int:
        return self._store.confirmed_count

    @property
    def is_synchronizing(self) -> bool:
        """Whether the newest session has yet to make both chains complete."""
        return self._session is not None and not self._session.machine.is_synchronized

    def get_uncopied_record_count(self) -> int:
        """Return how many of the other server's confirmed records this one has yet to store."""
        return max(0, self._store.peer_confirmed_count - self.record_count)

    @property
    def head(self) -> Record | None:
        entry = self._store.get_head()
        return None if entry is None else decode_record(entry.encoded)

    @property
    def head_hash(self) -> bytes:
        """The hash of `head`, or EMPTY_CHAIN_HASH."""
        return get_head_hash(self._store.get_head())

    @property
    def prune_index(self) -> int:
        """The index of the newest checkpoint record that was passed to `prune`, or 0."""
        return self._store.prune_index

    def get_rewind_count(self) -> int:
        """Return that of the newest record, even if it is pending."""
        newest = self._store.get_pending() or self._store.get_head()
        return 0 if newest is None else decode_record(newest.encoded).rewind_count

    def get_run_id(self) -> RunId:
        setup = self.get_latest("setup")
        return self.run.get_run_id(self._job_hash, compute_record_hash(setup) if setup else b"")

    def is_other_run(self, setup_hash: bytes) -> bool:
        """Return whether a silo's chain, which began with `setup_hash`, is another run's."""
        if not setup_hash or self.has_record(0, setup_hash):
            return False
        return self.run.get_run_id(self._job_hash, setup_hash).differs_from(self.get_run_id())

    def get_record(self, index: int) -> Record:
        """Return a confirmed record. If it is corrupt, end the session to copy it."""
        return decode_record(self._get_entry(index).encoded)

    def get_record_hash(self, index: int) -> bytes:
        return self._get_entry(index).record_hash

    def has_pending_record(self) -> bool:
        return self._store.get_pending() is not None

    def has_record(self, index: int, record_hash: bytes) -> bool:
        return 0 <= index < self.record_count and self.get_record_hash(index) == record_hash

    def get_latest(self, *kinds: RecordKind) -> Record | None:
        """Return the newest record of any of `kinds`; ("setup", "step") has the newest state."""
        retained = self._store.retained
        candidates = reversed(retained.others.values()), reversed(retained.validations.values())
        matches = (next((e for e in each if e.header.kind in kinds), None) for each in candidates)
        entry = max(filter(None, matches), key=lambda match: match.header.index, default=None)
        return None if entry is None else decode_record(entry.encoded)

    def list_checkpoints(self) -> list[tuple[int, int]]:
        """Return the record index and the step of each retained checkpoint, in chain order."""
        headers = (entry.header for entry in self._store.retained.others.values())
        return [(header.index, header.step) for header in headers if header.kind == "checkpoint"]

    def list_commit_times(self, max_count: int) -> list[float]:
        """Return the orchestrator's wall-clock times of the newest records."""
        start_index = max(self.record_count - max_count, self.prune_index)
        return [self._get_entry(i).committed_at for i in range(start_index, self.record_count)]

    def list_validation_attempts(self) -> dict[bytes, int]:
        """Map the attempt ID of each validation record to its index, in chain order."""
        entries = self._store.retained.validations
        return {entry.header.attempt: index for index, entry in entries.items()}

    def get_replay_records(self, start_index: int) -> list[Record]:
        """Return the records from `start_index` on whose "released" payload is retained.

        Applied in order, they take a silo whose weights were current at `start_index` - 1 to the
        head: where pruned step records are missing, a checkpoint precedes the next step record.
        A silo that was interrupted in such a gap must resume at a checkpoint or at index 0.
        """
        return [
            decode_record(entry.encoded)
            for entry, name in reversed(self._list_retained_payloads())
            if name == "released" and entry.header.index >= start_index
        ]

    async def read_payload(self, record: Record, name: PayloadName) -> Words:
        """Return a payload as a read-only 1-D array. A recent one is returned without waiting.

        A missing or corrupt file ends the session, so that the next one copies it from the peer.
        """
        digest = record.payload_digests[name]
        payload = self._store.payloads.get_cached_payload(digest)
        if payload is None:
            read_file = partial(self._store.payloads.read_payload, digest)
            payload = await self.writes.submit(self._payload_executor, read_file)
        if payload is not None:
            payload.flags.writeable = False
            return payload
        if (self._get_entry(record.index), name) in self._list_retained_payloads():
            error = SessionError(f"The {name} payload of record {record.index} must be copied.")
            self._get_session().fail(error)
            raise error
        raise PrunedPayloadError(f"The {name} payload of record {record.index} has been pruned.")

    async def prune(self, checkpoint_index: int) -> None:
        """Remove the payloads that a checkpoint replaces, once a second silo has verified it."""
        if self._get_entry(checkpoint_index).header.kind != "checkpoint":
            raise ValueError(f"record {checkpoint_index} is not a checkpoint")
        await self.writes.submit(
            self._executor, partial(self._store.prune_payloads, checkpoint_index)
        )

    def check_run_table(self) -> None:
        """Call after a session's first synchronization, before any silo is served.

        Raises HaltError if the chain lacks the record that survived the approved rewind.
        """
        self._check_stored_run()
        rewind_hash, head = self.run.get_rewind_hash(), self.head
        if rewind_hash in (None, EMPTY_CHAIN_HASH):
            return
        if head is not None and head.rewind_count == self.run.rewind_count:
            return  # The session that built `head` has passed this check.
        if rewind_hash not in map(self.get_record_hash, reversed(range(self.record_count))):
            error = self._create_loss_error(f"{self.run.rewind_hash:.16}, the run.rewind_hash")
            raise HaltError(f"{error} For a new run, use `duotrain consortium --run-id` instead.")

    async def check_silo_head(
        self, head: SiloHead | None, silo_name: str = "a silo", rewind_options: str = ""
    ) -> None:
        """Raise HaltError if the silo has seen a record that is lost, and no rewind covers it.

        Call it before serving the silo. It waits only for the session's first synchronization
        and, on a contradiction, for one round trip to the peer. The error's `rewind` command ends
        with rewind_options.
        """
        session = self._get_session()
        with _translate_disk_full_error():
            await session.wait_until_synchronized(should_settle_commit=False)
        if head is None or self._is_consistent(head):
            return
        # The peer may have moved on with a second copy of this server, which is no data loss.
        with _translate_disk_full_error():
            await session.probe_peer()
        if not self._is_consistent(head):
            raise self._create_loss_error(
                f"{head.index} (step {head.step}), which {silo_name} saw committed", rewind_options
            )

    def _is_consistent(self, head: SiloHead) -> bool:
        if head.rewind_count < self.run.rewind_count:
            return True
        # The helper may release a record that is still pending on the orchestrator.
        pending = self._store.get_pending()
        if pending is not None and pending.record_hash == head.record_hash:
            return True
        return self.has_record(head.index, head.record_hash)

    def _create_loss_error(self, record_description: str, rewind_options: str = "") -> HaltError:
        """During a commit the servers' heads differ, so both name the session's initial head."""
        survivor, head = self._get_session().machine.initial_head, self.head
        step = survivor.header.step if survivor else 0
        position = f"step {step}"
        if head is not None and head.step > step:
            position = f"step {head.step} and accept any loss after {position}"
        return HaltError(
            f"The servers lack record {record_description}; restore a newer backup on either "
            f"server or, to continue from {position}, run "
            f"`duotrain rewind --to {get_head_hash(survivor).hex()} --count "
            f"{self.run.rewind_count + 1}{rewind_options}` on every copy of the consortium file, "
            "or once with the --run-dir of a local run."
        )

    def _check_stored_run(self) -> None:
        if newest := self._store.get_pending() or self._store.get_head():
            record = decode_record(newest.encoded)
            setup = self.get_latest("setup") or record
            # A damaged database lacks its setup record until the synchronization.
            run_id = setup.run_id if setup.kind == "setup" else self.run.id
            self.run.check_stored_run(run_id, record.rewind_count, self._description)

    def _list_retained_payloads(self) -> list[tuple[Entry, PayloadName]]:
        retained = self._store.retained
        return list(find_retained_payloads(retained.list_entries(), retained.prune_index))

    def _get_entry(self, index: int) -> Entry:
        try:
            return self._store.get_entry(index)
        except SessionError as error:
            self._get_session().fail(error)
            raise

    def _get_session(self) -> Session:
        if self._session is None:
            raise SessionError("The other server has not connected yet.")
        return self._session

    def _report_recovery(self, action: str, detail: str) -> None:
        self._loop.call_soon_threadsafe(self._on_recovery, action, detail)
