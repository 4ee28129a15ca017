"""A coordinator's part of one attempt: it assigns the work, and stores the workers' results.

No tensor of a running step waits for a coordinator. Only after an abort or a restart does it send
the workers their state, from the log.
"""

import asyncio
import threading
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from duotrain.commit.errors import SessionError
from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.record import (
    PayloadName,
    Record,
    derive_mask_seed,
    derive_release_seed,
)
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.range_checks import PASSED_KEY, RangeChecks
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.status_files import State
from duotrain.monitoring.wait_report import DETAILS_BY_CAUSE
from duotrain.mpc.tensors import Masked
from duotrain.net.connection import Connection
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.protocol import data_messages, messages
from duotrain.protocol.data_messages import ShareName
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import derive_payload_seed, derive_weight_seed, get_computing_servers
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailboxes
from duotrain.system.concurrency import Notifier, discard_futures, run_all
from duotrain.training.continued_runs.continuation import create_seal
from duotrain.training.continued_runs.sealed_state import StateOrigin, seal_slots
from duotrain.training.model import SplitModel, Sum
from duotrain.training.placement.topology import Pair
from duotrain.training.programs import UPDATE_KINDS, Input, find_failed_check

OPENING_WORD_COUNT = 2**21
"""A longer payload is masked and exchanged in parts, so that no whole copy of it is made."""

PHASE_NAMES: dict[ShareName, str] = {
    "state": "update",
    "gradient": "server_sum",
    "clip_factor": "compute_clip_factor",
    "export": "update",
    "check_result": "compare_guards",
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
    range_checks: RangeChecks
    changes: Notifier
    fingerprints: SeedFingerprintLog
    monitor: Monitor
    other_table_names: set[str]
    """The parties whose newest connection had another `[run]` table."""
    final_plan: FinalPlanStore

    def report_state(
        self,
        state: State,
        waiting_for: Sequence[str] = (),
        waited_seconds: Mapping[str, float] | None = None,
        cause: messages.WaitCause = "",
        detail: str = "",
    ) -> None:
        """A session ends some event loop iterations after its connection, and is silent then."""
        if not self.peer.is_closed:
            self.workers.wait_cause = cause
            detail = detail or DETAILS_BY_CAUSE[cause]
            self.monitor.set_state(state, waiting_for, detail, waited_seconds)


class CoordinatorAttempt:
    """Call `start`, then `compute_record` once the parent has committed, and finally `close`."""

    def __init__(self, context: ServerContext, attempt: messages.Attempt) -> None:
        self.attempt = attempt
        self.next_head = context.silos.rules.get_head_after(attempt)
        self._context = context
        self._release_seed = derive_release_seed(context.storage_key, attempt.id)
        self.seed_hash = self._release_seed.get_fingerprint()
        self._mailbox = context.mailboxes.open(attempt.id)
        self._is_plaintext = context.model.job.mode == "plaintext"
        self._is_computing = context.server_index in get_computing_servers(context.model.job)
        self._digests: dict[PayloadName, bytes] = {}
        self.has_results = asyncio.Event()
        """Set once the workers have finished a step, which then needs no particular silo."""
        self._missing_results = {"state", "gradient", "released"}
        self._has_record = False
        self._abandoned = threading.Event()
        self._has_committed_parent = asyncio.Event()
        self.opening_time = self.parent_commit_time = time.monotonic()
        self.end_times: dict[str, float] = {}
        """The monotonic time at which each phase that has any work ended. Phases overlap."""
        self._task: asyncio.Future[Any]
        self._background_tasks: list[asyncio.Task[None]] = []

    def start(self, reveal_seed: bytes) -> None:
        """Assign the work to the workers, and start to collect its results."""
        context, attempt, model = self._context, self.attempt, self._context.model
        context.fingerprints.append_seed(self._release_seed)
        context.silos.allow_feeds()
        if attempt.kind == "validation":
            context.silos.metrics.expect_metrics(attempt)
        parts: list[Callable[[], Awaitable[None]]] = []
        if self._is_computing:
            weight_seed = derive_weight_seed(context.silos.silo_key, attempt.id)
            seeds = weight_seed.key, self._release_seed.key
            table_sizes = context.silos.layout.table_sizes
            context.workers.send_assignment(
                data_messages.Assignment(
                    attempt, table_sizes, *seeds, model.job.setup_version, reveal_seed=reveal_seed
                ),
                self._get_owners(),
            )
            if attempt.kind in UPDATE_KINDS and model.shards and not attempt.cache_id:
                parts.append(self._send_stored_shares)
            if attempt.kind in ("step", "validation") and model.shards:
                parts.append(self._wait_for_checks)
                self._missing_results.add("check_result")
        if attempt.kind in ("setup", "step"):
            parts.append(partial(self._store_shares, "state", "state", model.server_state_shape[0]))
        if attempt.kind == "step":
            parts.append(partial(self._store_shares, "gradient", "gradient", 1))
            if model.finalizes_plans:
                parts.append(self._report_parent_commit)
        if attempt.kind == "export":
            parts.append(partial(self._store_shares, "released", "export", model.export_row_count))
        else:
            parts.append(self._store_sum)
        self._task = asyncio.create_task(run_all(part() for part in parts))

    def close(self) -> None:
        if "commit" not in self.end_times:
            attempt = self.attempt
            self._context.monitor.record_dropped_attempt(attempt.id, attempt.kind, attempt.step)
        self._context.mailboxes.close(self.attempt.id)
        self._context.workers.close_attempt(self.attempt.id)
        discard_futures([self._task, *self._background_tasks])
        if not self._has_record:  # Closing does not stop a commit.
            self._abandoned.set()

    async def compute_record(self, peer_seed_hash: bytes) -> Record:
        """Return the record, once both servers have its payloads. Nothing is decided yet."""
        self.parent_commit_time = time.monotonic()
        self._has_committed_parent.set()
        attempt, context = self.attempt, self._context
        self._notify_successors()  # The parent may have committed after its attempt was closed.
        await self._task
        seed_hashes = [peer_seed_hash]
        seed_hashes.insert(context.server_index, self.seed_hash)
        record = context.ledger.create_record(
            attempt.kind,
            attempt.id,
            self._digests,
            seed_hashes,
            attempt.row_counts,
            self.next_head.debts,
            context.silos.roster.create_entries(attempt.id) if attempt.kind == "setup" else (),
        )
        # With the helper's tag, the orchestrator can commit the record through a synchronization.
        if context.server_index and not context.range_checks.file.allows_commit(attempt):
            raise SessionError("An attempt completed after a failed range check.")
        record = await context.ledger.add_tags(record)
        self._has_record = True
        return record

    def finalize_plan(self) -> asyncio.Future[None]:
        """Allow the step no other plan. Once that is durable, the workers send their seed."""
        attempt, context = self.attempt, self._context
        plan = messages.FinalPlan(attempt.step, attempt.debts, attempt.row_counts)
        write = context.final_plan.store_plan(plan)

        async def notify_workers() -> None:
            await context.final_plan.replicate_plan()
            if await write:
                context.workers.broadcast(messages.FinalizePlan(attempt.id))

        self._background_tasks.append(task := asyncio.create_task(notify_workers()))
        return task

    async def commit_record(self, record: Record) -> None:
        """Return once both servers hold the record. Only then do the silos get it."""
        await self._context.ledger.commit(record)
        self._notify_successors()
        for link in self._context.silos.iterate_links():
            link.wake()
        self._context.monitor.record_commit(record.step)
        self._context.monitor.record_head(record.index)
        self._mark_time("commit")

    def _notify_successors(self) -> None:
        """Wake each `_report_parent_commit`."""
        if self._context.model.finalizes_plans:
            self._context.changes.notify()

    async def _report_parent_commit(self) -> None:
        """A step beside a checkpoint waits only for the step before that."""
        context, attempt = self._context, self.attempt
        parent_index = attempt.index - len(attempt.parent_attempts)
        await context.changes.wait_until(lambda: context.ledger.record_count > parent_index)
        context.workers.broadcast(data_messages.ParentCommitted(attempt.id))

    def _get_owners(self) -> list[Pair]:
        attempt, table_sizes = self.attempt, self._context.silos.layout.table_sizes
        placement = attempt.worker_weights, attempt.worker_machines
        return self._context.model.get_topology(table_sizes, *placement).owners

    async def _send_stored_shares(self) -> None:
        """Give each shard's owner its share of the newest step or setup record."""
        context, model = self._context, self._context.model
        record, size = context.ledger.get_latest("setup", "step"), model.server.layout.size
        if record is None:
            raise ValueError("an update needs the setup record")

        async def send_share(name: Input, shard_index: int, share: Words) -> None:
            header = data_messages.StoredShare(self.attempt.id, name, shard_index)
            owner = self._get_owners()[model.get_owner_index(shard_index)]
            link = context.workers.links[owner[context.server_index]]
            if link.connection is not None:
                await link.connection.wait_for_capacity()
            link.send(header, share)

        for name in ("state", "gradient") if record.kind == "step" else ("state",):
            share = await self._read_share(record, name)
            rows = share.reshape(-1, size) if name == "state" else share[:size]
            for index, shard in enumerate(model.shards):
                await send_share(name, index, shard.take(rows))
                if name == "gradient" and model.clipper is not None and index < model.owner_count:
                    await send_share("clip_factor", index, share[size:])

    async def _read_share(self, record: Record, name: PayloadName, offset: int = 0) -> Words:
        context = self._context
        public = (await context.ledger.read_payload(record, name))[offset:]
        derive_seed = derive_release_seed if name == "released" else derive_mask_seed
        seed = derive_payload_seed(derive_seed(context.storage_key, record.attempt), name)
        stream, share = Stream(seed, offset), np.empty_like(public)
        for part, output in zip(_split_payload(public), _split_payload(share), strict=True):
            output[:] = Masked(part, stream.draw_words(part.size), context.server_index).get_share()
        return share

    async def _wait_for_checks(self) -> None:
        """Return once the range checks have passed, and so never if one has failed."""
        context, attempt, has_passed = self._context, self.attempt, asyncio.Event()
        _, share = await self._mailbox.get("check_result")
        self._record_result("check_result")
        await self._wait_if_queued()
        if not self._is_plaintext:
            sending = context.range_checks.send_share(
                attempt, share, context.silos.links, has_passed
            )
            self._background_tasks.append(asyncio.create_task(sending))
            await self._mailbox.get(PASSED_KEY)
            has_passed.set()
        elif reason := find_failed_check(context.model, attempt.kind, share):
            failure = messages.FailedCheck(attempt.index, reason)
            context.range_checks.record_failure(failure, context.monitor.party_name)
            await asyncio.Event().wait()
        self._mark_time(PHASE_NAMES["check_result"])

    async def _store_shares(self, name: PayloadName, share_name: ShareName, row_count: int) -> None:
        """Mask this server's share with its storage mask, and add the other server's."""
        context, model = self._context, self._context.model
        has_factor = name == "gradient" and model.clipper is not None
        offset = model.get_sum_sizes("export").get(Sum.SILO, 0) if share_name == "export" else 0
        payload = np.empty(offset + row_count * model.server.layout.size + has_factor, np.int64)
        masked = payload[offset:]
        if offset:
            await self._join_parts(payload)
        if not self._is_computing:
            for part in _split_payload(masked):
                part[:] = await self._receive_opening(name, part.size)
            await self._stage_payload(name, payload)
            return
        await self._collect_shares(share_name, row_count, masked)
        if share_name == "export":
            await self._complete_export(masked.reshape(row_count, -1), offset)
        elif self.attempt.kind == "setup" and (origin := self.attempt.state_origin):
            self._unseal_state(masked.reshape(row_count, -1), origin)
        mask_seed = derive_mask_seed(context.storage_key, self.attempt.id)
        seed = derive_payload_seed(self._release_seed if name == "released" else mask_seed, name)
        stream = Stream(seed, offset)
        for part in _split_payload(masked):
            part += stream.draw_words(part.size)
            context.peer.send(messages.Opening(self.attempt.id, name), part)
            if self._is_plaintext:
                await context.peer.wait_for_capacity()
            else:
                part += await self._receive_opening(name, part.size)
        await self._stage_payload(name, payload)

    async def _complete_export(self, rows: Words, offset: int) -> None:
        """Seal this server's share of the optimizer's slots, and repeat any earlier weights."""
        context, weight_rows = self._context, rows[:WEIGHT_ROW_COUNT].reshape(-1)
        seal = create_seal(context.model, self.attempt.id, (), context.silos.names)
        seal_slots(rows[WEIGHT_ROW_COUNT:], seal.derive_seed(context.storage_key))
        if export := self._find_repeated_export():
            weight_rows[:] = (await self._read_share(export, "released", offset))[
                : weight_rows.size
            ]

    def _unseal_state(self, rows: Words, origin: StateOrigin) -> None:
        context, names = self._context, self._context.silos.names
        seed = origin.seal.find_unsealing_seed(context.storage_key, context.server_index, names)
        slots = rows[WEIGHT_ROW_COUNT : context.model.server.optimizer.slot_count]
        origin.unseal_slots(slots, [] if seed is None else [seed], names)
        if origin.seal.list_missing_names(names):
            reason = "the momentum starts at 0, because a bank of the earlier private run has left"
            context.monitor.record_event("warning", reason=reason)

    def _find_repeated_export(self) -> Record | None:
        """Return the committed export of the attempt's step, if the model `repeats_exports`.

        A further export repeats its weights. In a second computation, a server's errors could
        cancel the last update, and the two models would show that update to the banks.
        """
        export = self._context.ledger.get_latest("export")
        is_repeated = export is not None and export.step == self.attempt.step
        return export if is_repeated and self._context.model.repeats_exports else None

    async def _receive_opening(self, name: messages.OpeningName, size: int) -> Words:
        words: Words = await self._mailbox.get(("opening", name))
        if words.size != size:
            raise ProtocolViolation(f"the opening {name!r} has {words.size} words, not {size}")
        return words

    async def _collect_shares(self, name: ShareName, row_count: int, share: Words) -> None:
        """Fill share with the shards' results in parameter order, then any clip factor."""
        model, shards = self._context.model, dict(enumerate(self._context.model.shards))
        size = row_count * model.server.layout.size
        while shards:
            shard_index, words = await self._mailbox.get(name)
            rows = share[:size].reshape(row_count, -1)
            shards.pop(shard_index).put(rows, words.reshape(row_count, -1))
            self._mark_time(PHASE_NAMES[name])
        if share.size > size:
            _, share[size:] = await self._mailbox.get("clip_factor")
            self._mark_time(PHASE_NAMES["clip_factor"])

    async def _store_sum(self) -> None:
        parts = self._context.model.list_released_parts(self.attempt.kind)
        payload = np.empty(sum(part.size for part in parts), np.int64)
        await self._join_parts(payload)
        await self._wait_if_queued()
        await self._stage_payload("released", payload)

    async def _wait_if_queued(self) -> None:
        """In a streamed job, wait for the parent's commit.

        A failed range check forbids every retry, so it must not precede the commit of an earlier
        step. And the ledger keeps a staged payload for only a few records.
        """
        if self._context.model.is_streamed:
            await self._has_committed_parent.wait()

    async def _join_parts(self, payload: Words) -> None:
        """Join the masked parts, of which each server's workers finish some."""
        context = self._context
        parts = dict(enumerate(context.model.list_released_parts(self.attempt.kind)))
        sum_part_count = len(context.model.list_parts(self.attempt.kind, Sum.SILO))
        if self._is_computing and parts and parts[0].primary_index != context.server_index:
            await self._mailbox.get("seeds received")
        while parts:
            header, words, is_from_peer = await self._mailbox.get("released")
            part = parts.pop(header.part_index, None)
            sender_index = context.server_index ^ is_from_peer
            if part is None or (sender_index, words.size) != (part.primary_index, part.size):
                raise ProtocolViolation(
                    f"part {header.part_index} of a sum is repeated, has the wrong size or came "
                    "from the wrong server"
                )
            if part.primary_index == context.server_index:
                context.peer.send(header, words)
            payload[part.span] = words
            if payload.size > OPENING_WORD_COUNT:  # Queued parts must not delay Pings.
                await asyncio.sleep(0)
            if part.part_index < sum_part_count:  # The clip factor is a phase of its own.
                self._mark_time("silo_sum")

    def _record_result(self, name: str) -> None:
        self._missing_results.discard(name)
        if not self._missing_results:
            self.has_results.set()

    async def _stage_payload(self, name: PayloadName, payload: Words) -> None:
        self._record_result(name)
        self._digests[name] = await self._context.ledger.stage(payload, self._abandoned.is_set)
        if payload.size:
            self._mark_time(f"store_{name}")

    def _mark_time(self, phase: str) -> None:
        self.end_times[phase] = time.monotonic()


def _split_payload(payload: Words) -> list[Words]:
    """Return at least one view."""
    starts = range(0, max(1, payload.size), OPENING_WORD_COUNT)
    return [payload[start : start + OPENING_WORD_COUNT] for start in starts]
