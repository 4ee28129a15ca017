"""A coordinator's part of one attempt, from the assignment of work to the staged record.

Both coordinators run this on their own shares. It is the `Aggregator` of training/step.py.
"""

import asyncio
import time
from typing import NamedTuple

import numpy as np

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import PayloadName, Record, derive_mask_seed
from duotrain.concurrency import Notifier, discard_futures, run_all
from duotrain.mpc.tensors import Masked
from duotrain.net.connection import Connection
from duotrain.nodes import messages
from duotrain.nodes.assignment import assign_work
from duotrain.nodes.mailbox import Mailboxes
from duotrain.nodes.messages import OpeningName
from duotrain.nodes.monitor import Monitor
from duotrain.nodes.sharing import derive_payload_seed, derive_weight_seed, get_computing_servers
from duotrain.nodes.silo_registry import SiloRegistry
from duotrain.nodes.worker_pool import WorkerPool
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import COORDINATOR_PASSES
from duotrain.training.programs import join_outputs, list_parameter_tasks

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
    executions: dict[bytes, "Execution"]
    """The open attempts by ID."""


class Execution:
    """Starts at once. Until its parent commits, no silo sends rows, so only the update runs."""

    def __init__(self, context: ServerContext, attempt: messages.Attempt) -> None:
        layout = context.silos.layout
        self.attempt = attempt
        self.next_debts = attempt.debts
        if attempt.kind == "step":
            self.next_debts = layout.get_next_debts(attempt.step, attempt.debts, attempt.row_counts)
        self._mask_seed = derive_mask_seed(context.storage_key, attempt.id)
        context.fingerprints.append_seed(self._mask_seed)
        self._context = context
        self._mailbox = context.mailboxes.open(attempt.id)
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._digests: dict[PayloadName, bytes] = {}
        self._seed_hash = self._mask_seed.get_fingerprint()
        self._seed_hashes = [self._seed_hash] * 2
        self._start_time = 0.0
        self._end_times: dict[str, float] = {}
        self._masked_payloads: dict[PayloadName, asyncio.Future[Words]] = {
            name: asyncio.get_running_loop().create_future()
            for name in PAYLOAD_NAMES.get(attempt.kind, ("released",))
        }
        self._parent = context.executions.get(attempt.parent_attempt)
        self._state_seed: Seed
        self._sums: dict[Sum, asyncio.Task[Words]] = {}
        context.executions[attempt.id] = self
        if context.server_index in get_computing_servers(context.model.job):
            self._work = assign_work(context.model, layout, attempt, context.workers)
            self._sums = {name: asyncio.create_task(self._collect_sum(name)) for name in Sum}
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
        discard_futures([self._task, *self._sums.values()])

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
            self.next_debts,
            context.silos.get_roster() if attempt.kind == "setup" else (),
        )

    async def commit_record(self, record: Record) -> None:
        """Return once both servers hold the record. Only then do the silos get its seeds."""
        await self._context.ledger.commit(record)
        for link in self._context.silos.iterate_links():
            link.wake()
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
                head and head.attempt == self.attempt.parent_attempt
            )
            if record is None or not has_parent:
                await asyncio.Event().wait()  # The parent was aborted, so this attempt will be.
                return None
            root_seed = derive_mask_seed(context.storage_key, record.attempt)
            if payload_name in record.payload_digests:
                public = await context.ledger.read_payload(record, payload_name)
        self._state_seed = derive_payload_seed(root_seed, "state")
        if public is None:
            return None
        mask = Stream(derive_payload_seed(root_seed, payload_name)).draw_words(public.shape)
        return Masked(public, mask, context.server_index).get_share()

    async def start_rows(self, weights: Words) -> None:
        """Open the weights under a mask that the silos know, and send them to the workers."""
        if not self._work.row_workers:
            return
        seed = derive_weight_seed(self._state_seed, self.attempt.id)
        ring = self._context.model.get_ring(self.attempt.kind)
        masked = weights + Stream(seed).draw_words(weights.shape)
        public = ring.pack(await self._open("weights", masked, ring))
        for index in self._work.row_workers:
            self._context.workers.links[index].send(
                messages.Weights(self.attempt.id, seed.key), public
            )
        self._mark_time("weights")

    async def get_sum(self, name: Sum) -> Words:
        return await asyncio.shield(self._sums[name])

    async def run_program(self, name: str, operands: Words) -> Words:
        attempt, context, tasks = self.attempt, self._context, {}
        for index, task in enumerate(list_parameter_tasks(context.model, attempt.kind)):
            if task.program_name == name:
                silo_index, route_index = attempt.dealers[index]
                message = messages.TaskInput(attempt.id, messages.TaskId(silo_index, None, index))
                worker = context.workers.links[context.silos.layout.routes[silo_index][route_index]]
                worker.send(message, operands.take(task.columns, 1))
                tasks[index] = task
        outputs = [await self._mailbox.get(("task", index)) for index in tasks]
        self._mark_time(name)
        return join_outputs(list(tasks.values()), outputs, operands.shape[1])

    async def open_verdict(self, bits: Words) -> Words:
        return await self._open("verdict", bits.copy())

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        """Mask this server's share with its storage mask, and add the other server's."""
        masked = Stream(derive_payload_seed(self._mask_seed, payload_name)).draw_words(value.size)
        masked += value.reshape(-1)
        if self._is_plaintext:
            self._send_opening(payload_name, masked)
            await self._receive_opening(payload_name)
        await self._stage(payload_name, await self._open(payload_name, masked))

    def _mark_time(self, phase: str) -> None:
        self._end_times[phase] = time.monotonic()

    async def _collect_sum(self, name: Sum) -> Words:
        model, kind = self._context.model, self.attempt.kind
        total = np.zeros(model.get_sum_sizes(kind).get(name, 0), np.int64)
        missing_workers = self._work.summing_workers[name]
        while missing_workers:
            worker_index, partial_sum = await self._mailbox.get(name)
            missing_workers.remove(worker_index)
            total += model.get_ring(kind, name).unpack(partial_sum, total.shape)
        self._mark_time(f"{name.name.lower()}_sum")
        return total

    async def _open(self, name: OpeningName, words: Words, ring: Ring = FULL_RING) -> Words:
        if not self._is_plaintext:
            self._send_opening(name, ring.pack(words))
            words += ring.unpack(await self._receive_opening(name), words.shape)
        return words

    async def _store_copies(self) -> None:
        """In plaintext mode, the helper stores the payloads that the orchestrator computed."""

        async def store_copy(name: PayloadName) -> None:
            self._send_opening(name)
            await self._stage(name, await self._receive_opening(name))

        await run_all(map(store_copy, self._masked_payloads))

    def _send_opening(self, name: OpeningName, *words: Words) -> None:
        self._context.peer.send(messages.Opening(self.attempt.id, name, self._seed_hash), *words)

    async def _receive_opening(self, name: OpeningName) -> Words:
        opening: tuple[bytes, Words] = await self._mailbox.get(("opening", name))
        self._seed_hashes[1 - self._context.server_index] = opening[0]
        return opening[1]

    async def _stage(self, name: PayloadName, payload: Words) -> None:
        staging = self._context.ledger.stage(payload)
        self._masked_payloads[name].set_result(payload)
        if name == "released":
            for link in self._context.silos.iterate_links():
                link.send_early(self.attempt, payload)
        self._digests[name] = await staging
        self._mark_time(f"store_{name}")
