"""A coordinator's part of one attempt, from the assignment of work to the staged record.

Both coordinators run this on their own shares. It is the `Aggregator` of training/step.py.
"""

import asyncio
import time
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import PayloadName, Record, derive_mask_seed
from duotrain.concurrency import Notifier, run_all
from duotrain.mpc.tensors import Masked
from duotrain.net.connection import Connection
from duotrain.nodes import messages
from duotrain.nodes.mailbox import Mailboxes
from duotrain.nodes.monitor import Monitor
from duotrain.nodes.sharing import derive_payload_seed, get_computing_servers, list_contributions
from duotrain.nodes.silo_registry import SiloRegistry
from duotrain.nodes.worker_pool import WorkerPool
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.programs import list_parameter_tasks
from duotrain.training.topology import split_evenly
from duotrain.training.validation import FINISHERS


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


class Execution:
    def __init__(self, context: ServerContext, attempt: messages.Attempt) -> None:
        layout = context.silos.layout
        self.attempt = attempt
        self.next_debts = attempt.debts
        if attempt.kind == "step":
            self.next_debts = layout.get_next_debts(attempt.step, attempt.debts, attempt.row_counts)
        self.mask_seed = derive_mask_seed(context.storage_key, attempt.id)
        context.fingerprints.append_seed(self.mask_seed)
        self.seconds_by_phase: dict[str, float] = {}
        self._context = context
        self._routes = layout.routes
        self._mailbox = context.mailboxes.open(attempt.id)
        self._is_computing = context.server_index in get_computing_servers(context.model.job)
        self._sum_sizes = context.model.get_sum_sizes(attempt.kind)
        self._sums: dict[Sum, asyncio.Future[Words]] = {}
        self._summing_workers: dict[Sum, set[int]] = {name: set() for name in Sum}
        self._row_workers: list[int] = []
        self._digests: dict[PayloadName, bytes] = {}
        self._seed_hashes = [self.mask_seed.get_fingerprint()] * 2
        self._start_time = 0.0
        if self._is_computing:
            self._assign_work()

    def close(self) -> None:
        self._context.mailboxes.close(self.attempt.id)
        self._context.workers.broadcast(messages.Close(self.attempt.id))
        for future in self._sums.values():
            future.cancel()

    def mark_time(self, phase: str) -> None:
        """Record when a phase ends, in seconds since the attempt began. Phases overlap."""
        self.seconds_by_phase[phase] = time.monotonic() - self._start_time

    async def compute_record(self) -> Record:
        """Return the record, once its payloads are durable. Nothing is decided yet."""
        self._start_time = time.monotonic()
        attempt, context = self.attempt, self._context
        if not self._is_computing:
            has_state = attempt.kind in ("setup", "step")
            names: list[PayloadName] = ["released", "state"] if has_state else ["released"]
            await run_all(map(self._store_copy, names))
        else:
            self._sums = {name: asyncio.create_task(self._collect_sum(name)) for name in Sum}
            await self._compute_payloads()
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
        self.mark_time("commit")

    async def get_sum(self, name: Sum) -> Words:
        return await asyncio.shield(self._sums[name])

    async def run_program(self, name: str, operands: Words) -> Words:
        attempt, indexes = self.attempt, []
        for index, task in enumerate(list_parameter_tasks(self._context.model, attempt.kind)):
            if task.program_name == name:
                silo_index, route_index = attempt.dealers[index]
                message = messages.TaskInput(attempt.id, messages.TaskId(silo_index, None, index))
                worker = self._context.workers.links[self._routes[silo_index][route_index]]
                worker.send(message, *operands[:, task.columns])
                indexes.append(index)
        outputs = [await self._mailbox.get(("task", index)) for index in indexes]
        self.mark_time(name)
        return np.hstack(outputs) if outputs else np.empty(0, np.int64)

    async def open_verdict(self, bits: Words) -> Words:
        return await self._open(None, bits.copy())

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        """Mask this server's share with its storage mask, and add the other server's."""
        masked = Stream(derive_payload_seed(self.mask_seed, payload_name)).draw_words(value.size)
        masked += value.reshape(-1)
        await self._stage(payload_name, await self._open(payload_name, masked))

    def _assign_work(self) -> None:
        attempt, model = self.attempt, self._context.model
        routes_by_worker = defaultdict(list)
        contributors: dict[int, dict[Sum, list[int]]] = defaultdict(lambda: defaultdict(list))
        for silo_index in attempt.participants:
            workers = self._routes[silo_index]
            for name in list_contributions(model.job, attempt, silo_index, self._sum_sizes):
                contributors[workers[0]][name].append(silo_index)
                self._summing_workers[name].add(workers[0])
            if attempt.kind in FINISHERS and model.has_server_layers:
                spans = split_evenly(attempt.row_counts[silo_index], len(workers))
                for route_index, span in enumerate(spans):
                    if span.stop > span.start:
                        route = silo_index, route_index, span.stop - span.start
                        routes_by_worker[workers[route_index]].append(route)
        self._row_workers = list(routes_by_worker)
        if Sum.SERVER in self._sum_sizes:
            self._summing_workers[Sum.SERVER].update(routes_by_worker)
        for index, link in enumerate(self._context.workers.links):
            work = routes_by_worker.get(index, []), dict(contributors[index])
            link.send(messages.Assignment(attempt.id, attempt.kind, attempt.step, *work))

    async def _compute_payloads(self) -> None:
        kind, model = self.attempt.kind, self._context.model
        if kind in FINISHERS:
            await FINISHERS[kind](self, model, await self._distribute_weights())
        elif kind == "export":
            state = (await self._read_state())[0].get_share()
            await self.store("released", model.server.get_exported_rows(state))
        else:
            if kind == "setup":
                await self.store("state", await self.get_sum(Sum.SERVER))
            await self.store("released", await self.get_sum(Sum.SILO))

    async def _read_state(self) -> tuple[Masked, Seed]:
        context = self._context
        record = context.ledger.get_latest("setup", "step")
        if record is None:
            raise RuntimeError(f"a {self.attempt.kind} attempt needs a committed server state")
        public = await context.ledger.read_payload(record, "state")
        public = public.reshape(context.model.server_state_shape)
        seed = derive_payload_seed(derive_mask_seed(context.storage_key, record.attempt), "state")
        return Masked(public, Stream(seed).draw_words(public.shape), context.server_index), seed

    async def _distribute_weights(self) -> Words:
        """Send the masked weights to the workers, and return this server's share of the state."""
        state, seed = await self._read_state()
        message = messages.Weights(self.attempt.id, seed.key)
        for index in self._row_workers:
            self._context.workers.links[index].send(message, state.public[0])
        return state.get_share()

    async def _collect_sum(self, name: Sum) -> Words:
        total = np.zeros(self._sum_sizes.get(name, 0), np.int64)
        missing_workers = self._summing_workers[name]
        while missing_workers:
            worker_index, partial_sum = await self._mailbox.get(name)
            missing_workers.remove(worker_index)
            total += partial_sum
        self.mark_time(f"{name.name.lower()}_sum")
        return total

    async def _open(self, name: PayloadName | None, words: Words) -> Words:
        context = self._context
        opening = messages.Opening(self.attempt.id, name, self.mask_seed.get_fingerprint())
        is_plaintext = context.model.job.mode == "plaintext"
        if name is not None or not is_plaintext:
            context.peer.send(opening, words)
            peer_words = await self._receive_opening(name)
            if not is_plaintext:
                words += peer_words
        return words

    async def _store_copy(self, name: PayloadName) -> None:
        """In plaintext mode, the helper stores the payload that the orchestrator computed."""
        opening = messages.Opening(self.attempt.id, name, self.mask_seed.get_fingerprint())
        self._context.peer.send(opening)
        await self._stage(name, await self._receive_opening(name))

    async def _receive_opening(self, name: PayloadName | None) -> Words:
        opening: tuple[bytes, Words] = await self._mailbox.get(("opening", name))
        seed_hash, words = opening
        self._seed_hashes[1 - self._context.server_index] = seed_hash
        return words

    async def _stage(self, name: PayloadName, payload: Words) -> None:
        staging = self._context.ledger.stage(payload)
        if name == "released":
            for link in self._context.silos.iterate_links():
                link.send_early(self.attempt, payload)
        self._digests[name] = await staging
        self.mark_time(f"store_{name}")
