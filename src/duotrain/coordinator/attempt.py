"""A coordinator's part of one attempt, from the assignment of work to the staged record.

Both coordinators run this on their own shares. It is the `Aggregator` of training/step.py.
"""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import PayloadName, Record, derive_mask_seed, derive_release_seed
from duotrain.concurrency import Notifier, discard_futures, run_all
from duotrain.coordinator.assignment import assign_work
from duotrain.coordinator.silo_registry import SiloRegistry
from duotrain.coordinator.task_dispatch import TaskDispatcher
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.status_files import State
from duotrain.mpc.tensors import Masked
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.messages import OpeningName
from duotrain.protocol.sharing import (
    derive_payload_seed,
    derive_weight_seed,
    get_computing_servers,
    get_half,
)
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailboxes
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import COORDINATOR_PASSES

EARLY_BURST_BYTES = 2**19
PAYLOAD_NAMES: dict[str, tuple[PayloadName, ...]] = {
    "setup": ("released", "state"),
    "step": ("released", "state", "gradient"),
}


class ServerContext(NamedTuple):
    """What the attempts of one session between the coordinators share."""

    model: SplitModel
    server_index: int
    storage_key: bytes
    ledger: Ledger
    peer: Connection
    workers: WorkerPool
    silos: SiloRegistry
    mailboxes: Mailboxes
    changes: Notifier
    fingerprints: FingerprintLog
    monitor: Monitor
    executions: dict[bytes, "CoordinatorAttempt"]
    """The open attempts by ID."""

    def report_state(
        self,
        state: State,
        waiting_for: Sequence[str] = (),
        waited_seconds: Mapping[str, float] | None = None,
    ) -> None:
        """A session's tasks outlive it by some event loop iterations, and must not report then."""
        if not self.peer.is_closed:
            self.monitor.set_state(state, waiting_for, "", waited_seconds)


class CoordinatorAttempt:
    """Starts at once. No silo sends rows until the previous step commits, but the update runs."""

    def __init__(self, context: ServerContext, attempt: messages.Attempt) -> None:
        layout = context.silos.layout
        self.attempt = attempt
        self.next_head = context.silos.rules.get_head_after(attempt)
        self._mask_seed = derive_mask_seed(context.storage_key, attempt.id)
        self._release_seed = derive_release_seed(context.storage_key, attempt.id)
        context.fingerprints.append_seed(self._release_seed)
        self._context = context
        self._mailbox = context.mailboxes.open(attempt.id)
        self._dispatcher = TaskDispatcher(
            context.model, layout.routes, attempt, context.workers, self._mailbox
        )
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._sum_sizes = context.model.get_sum_sizes(attempt.kind)
        self._digests: dict[PayloadName, bytes] = {}
        self._seed_hash = self._release_seed.get_fingerprint()
        self._seed_hashes = [self._seed_hash] * 2
        self._start_time = 0.0
        self._has_committed = asyncio.Event()
        self._early_sending: list[asyncio.Task[None]] = []
        self._end_times: dict[str, float] = {}
        self._masked_payloads: dict[PayloadName, asyncio.Future[Words]] = {
            name: asyncio.get_running_loop().create_future()
            for name in PAYLOAD_NAMES.get(attempt.kind, ("released",))
        }
        self._parent = context.executions.get(attempt.parent_attempts[0])
        self._halves: dict[tuple[Sum, int], asyncio.Task[Words]] = {}
        context.executions[attempt.id] = self
        context.silos.allow_feeds()
        if context.server_index in get_computing_servers(context.model.job):
            self._work = assign_work(context.model, layout, attempt, context.workers)
            for key in itertools.product(Sum, range(2)):
                self._halves[key] = asyncio.create_task(self._collect_half(*key))
            work = COORDINATOR_PASSES[attempt.kind](self, context.model)
        else:
            work = self._store_copies()
        self._task = asyncio.create_task(work)

    @property
    def seconds_by_phase(self) -> dict[str, float]:
        """When each phase ended, since the parent's commit. Phases overlap."""
        return {name: max(0, end - self._start_time) for name, end in self._end_times.items()}

    def close(self) -> None:
        self._parent = None
        self._context.executions.pop(self.attempt.id, None)
        self._context.mailboxes.close(self.attempt.id)
        self._context.workers.broadcast(messages.Close(self.attempt.id))
        discard_futures([self._task, *self._halves.values(), *self._early_sending])

    async def compute_record(self) -> Record:
        """Return the record, once its payloads are durable. Nothing is decided yet."""
        self._start_time = time.monotonic()
        attempt, context = self.attempt, self._context
        await self._task
        return context.ledger.create_record(
            attempt.kind,
            attempt.id,
            self._digests,
            self._seed_hashes,
            attempt.row_counts,
            self.next_head.debts,
            context.silos.get_roster() if attempt.kind == "setup" else (),
        )

    async def commit_record(self, record: Record) -> None:
        """Return once both servers hold the record. Only then do the silos get its seeds."""
        await self._context.ledger.commit(record)
        for link in self._context.silos.iterate_links():
            link.wake()
        self._has_committed.set()
        self._context.monitor.record_commit(record.step)
        self._mark_time("commit")

    async def load(self, payload_name: PayloadName) -> Words | None:
        """Return this server's share, from the parent attempt if that is still committing."""
        context, parent, public = self._context, self._parent, None
        if parent is not None and "state" in parent._masked_payloads:
            root_seed = parent._mask_seed
            if payload_name in parent._masked_payloads:
                public = await asyncio.shield(parent._masked_payloads[payload_name])
        else:
            head, record = context.ledger.head, context.ledger.get_latest("setup", "step")
            has_parent = parent is not None or (
                head and head.attempt in self.attempt.parent_attempts
            )
            if record is None or not has_parent:
                await asyncio.Event().wait()  # The parent was aborted, so this attempt will be.
                return None
            root_seed = derive_mask_seed(context.storage_key, record.attempt)
            if payload_name in record.payload_digests:
                public = await context.ledger.read_payload(record, payload_name)
        if public is None:
            return None
        mask = Stream(derive_payload_seed(root_seed, payload_name)).draw_words(public.shape)
        return Masked(public, mask, context.server_index).get_share()

    async def run_update(
        self, state: Words, load_gradient: Callable[[], Awaitable[Words]]
    ) -> Words:
        if not state.size:
            return state
        row_workers = self._work.row_workers
        silo_key = self._context.silos.silo_key
        seed = derive_weight_seed(silo_key, self.attempt.id).key if row_workers else b""
        self._dispatcher.send_operands("update", state, 0, seed)
        self._dispatcher.send_operands("update", await load_gradient(), len(state), seed)
        if self._parent is not None:  # Its commit is more urgent, and no row comes before it.
            await self._parent._has_committed.wait()
        if row_workers:
            await self._dispatcher.relay_weights(row_workers, seed)
            self._mark_time("weights")
        return await self._collect_outputs("update", state.shape[1])

    async def get_sum(self, name: Sum) -> Words:
        return np.concatenate([await asyncio.shield(self._halves[name, i]) for i in range(2)])

    async def run_program(self, name: str, operands: Words) -> Words:
        self._dispatcher.send_operands(name, operands)
        return await self._collect_outputs(name, operands.shape[1])

    async def open_verdict(self, bits: Words) -> Words:
        return await self._open("verdict", 0, bits.copy())

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        """Mask this server's share with its storage mask, and add the other server's."""
        masked = self._draw_storage_mask(payload_name, value.size)
        masked += value.reshape(-1)
        if self._is_plaintext:
            self._send_opening(payload_name, 0, masked)
            await self._receive_opening(payload_name, 0)
        await self._open(payload_name, 0, masked)
        self._send_early(payload_name, masked)
        await self._stage(payload_name, masked)

    async def store_sum(self, payload_name: PayloadName, name: Sum, size: int) -> None:
        if self._is_plaintext:
            await self.store(payload_name, (await self.get_sum(name))[:size])
            return
        masked = self._draw_storage_mask(payload_name, size)

        async def open_half(index: int) -> None:
            half = masked[get_half(self._sum_sizes.get(name, 0), index)]
            half += (await asyncio.shield(self._halves[name, index]))[: len(half)]
            await self._open(payload_name, index, half)
            if index == self._context.server_index:
                self._send_early(payload_name, masked)

        await run_all(map(open_half, range(2)))
        await self._stage(payload_name, masked)

    def _mark_time(self, phase: str) -> None:
        self._end_times[phase] = time.monotonic()

    async def _collect_outputs(self, program_name: str, column_count: int) -> Words:
        result = await self._dispatcher.collect_outputs(program_name, column_count)
        self._mark_time(program_name)
        return result

    def _draw_storage_mask(self, name: PayloadName, size: int) -> Words:
        root_seed = self._release_seed if name == "released" else self._mask_seed
        return Stream(derive_payload_seed(root_seed, name)).draw_words(size)

    async def _collect_half(self, name: Sum, index: int) -> Words:
        ring = self._context.model.get_ring(self.attempt.kind, name)
        span = get_half(self._sum_sizes.get(name, 0), index)
        total = np.zeros(span.stop - span.start, np.int64)
        missing_workers = set(self._work.summing_workers[name])
        while missing_workers:
            worker_index, partial_sum = await self._mailbox.get((name, index))
            missing_workers.remove(worker_index)
            total += ring.unpack(partial_sum, total.shape)
        self._mark_time(f"{name.name.lower()}_sum")
        return ring.extend_sign(total)  # Carries above the ring depend on the workers' subtotals.

    async def _open(self, name: OpeningName, part_index: int, words: Words) -> Words:
        """Add the other server's words in place."""
        if not self._is_plaintext:
            self._send_opening(name, part_index, words)
            words += await self._receive_opening(name, part_index)
        return words

    async def _store_copies(self) -> None:
        """In plaintext mode, the helper stores the payloads that the orchestrator computed."""

        async def store_copy(name: PayloadName) -> None:
            self._send_opening(name, 0)
            await self._stage(name, await self._receive_opening(name, 0))

        await run_all(map(store_copy, self._masked_payloads))

    def _send_opening(self, name: OpeningName, part_index: int, *words: Words) -> None:
        header = messages.Opening(self.attempt.id, name, part_index, self._seed_hash)
        self._context.peer.send(header, *words)

    async def _receive_opening(self, name: OpeningName, part_index: int) -> Words:
        opening: tuple[bytes, Words] = await self._mailbox.get(("opening", name, part_index))
        self._seed_hashes[1 - self._context.server_index] = opening[0]
        return opening[1]

    def _send_early(self, name: PayloadName, payload: Words) -> None:
        """Only this server's half of payload has to be open."""

        async def send_to_silos() -> None:
            sent_bytes = 0
            for link in list(self._context.silos.iterate_links()):
                link.send_early(self.attempt, payload)
                sent_bytes += payload.nbytes // 2
                if sent_bytes >= EARLY_BURST_BYTES:  # The commit's messages go in between.
                    sent_bytes = 0
                    await asyncio.sleep(0)

        if name == "released" and self.attempt.kind != "checkpoint":
            self._early_sending.append(asyncio.create_task(send_to_silos()))

    async def _stage(self, name: PayloadName, payload: Words) -> None:
        staging = self._context.ledger.stage(payload)
        self._masked_payloads[name].set_result(payload)
        self._digests[name] = await staging
        self._mark_time(f"store_{name}")
