"""A worker's part in the sums of one attempt: it adds up terms, and masks what the silos get."""

import asyncio
import functools
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from duotrain.protocol import data_messages
from duotrain.protocol.messages import FinalizePlan
from duotrain.protocol.sharing import derive_payload_seed, draw_term_pad
from duotrain.protocol.top_ups import allows_top_ups
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import check_payload_size
from duotrain.system.concurrency import run_all
from duotrain.training.model import SILO_TERM_SUMS, Sum, SumPart
from duotrain.worker.state_cache import ShardValues
from duotrain.worker.task_plan import WorkerTaskPlan
from duotrain.worker.term_archive import TermArchive

MAX_PARTS_PER_ITERATION = 64
"""A sum with more parts, such as a checkpoint of sparse tables, handles one per iteration."""


class Sums:
    """A part is finished only once it has every expected term, so no batch is ever partial."""

    def __init__(
        self, task_plan: WorkerTaskPlan, results: ShardValues, base: "Sums | None" = None
    ) -> None:
        """base is that of the attempt whose terms a top-up keeps."""
        self._task_plan = task_plan
        self._results = results
        self._sizes = task_plan.model.get_sum_sizes(task_plan.attempt.kind)
        self._has_sub_bins = Sum.SUB_BINS in self._sizes
        self._base = base
        self._term_counts = task_plan.term_counts + self._count_kept_terms()
        self._missing_counts = self._term_counts.copy()
        is_base = task_plan.attempt.kind == "step" and base is None
        is_base &= allows_top_ups(task_plan.model, len(task_plan.assignment.table_sizes))
        self._archive: TermArchive | None = TermArchive() if is_base else None
        archive = base._archive if base else self._archive
        self._get_pad = archive.get_pad if archive else draw_term_pad
        self._task_totals: dict[Sum, Words] = {}
        self._has_task_terms: dict[Sum, asyncio.Event] = defaultdict(asyncio.Event)
        self._seeds: dict[int, Seed] = {}
        self._has_seeds = asyncio.Event()
        self._may_finish = asyncio.Event()
        self._iteration_lock = asyncio.Lock()
        self._masks: dict[int, Words] = {}
        self._serves_last_silo = (
            task_plan.attempt.kind == "step"
            and task_plan.model.has_final_plans
            and not task_plan.is_plaintext
            and len(task_plan.attempt.participants) > 1
        )
        create_future = asyncio.get_running_loop().create_future
        self._totals: dict[tuple[Sum, int], asyncio.Future[Words]] = defaultdict(create_future)

    async def run(self) -> None:
        task_plan = self._task_plan
        if self._base is not None and self._base._archive is not None:
            kept_silos = set(task_plan.attempt.kept_silos)
            self._base._archive.subscribe(functools.partial(self._keep_term, kept_silos))
        parts = [
            part
            for name in self._sizes
            for part in task_plan.model.list_parts(task_plan.attempt.kind, name)
            if self._term_counts[name] or part.owner_index in task_plan.collected_owners
        ]
        await run_all([self._wait_for_parent(), self._receive_seeds(), *map(self._sum_part, parts)])

    async def _wait_for_parent(self) -> None:
        """Under `defer`, a step has a sum only after its parent's commit, as the helper assumes."""
        if self._task_plan.attempt.kind == "step" and self._task_plan.model.finalizes_plans:
            await self._task_plan.mailbox.get(data_messages.ParentCommitted)
        self._may_finish.set()

    def _count_kept_terms(self) -> Counter[Sum]:
        if self._base is None:
            return Counter()
        base_work, kept_silos = self._base._task_plan, set(self._task_plan.attempt.kept_silos)
        chunk_count = sum(
            len(base_work.split_route(silo_index, row_count))
            for silo_index, _, row_count in base_work.routes
            if silo_index in kept_silos
        )
        return Counter({Sum.SERVER: chunk_count, Sum.ROW_CHECKS: chunk_count})

    def _keep_term(self, kept_silos: set[int], key: Hashable, silo_index: int, value: Any) -> None:
        """key is the sum of a row task's term, or else the mailbox key of a silo's message."""
        if silo_index not in kept_silos:
            return
        if isinstance(key, Sum):
            self.add_term(key, [value])
        else:
            self._task_plan.mailbox.put(key, (silo_index, value))

    def add_row_term(self, silo_index: int, name: Sum, parts: Iterable[Words]) -> None:
        """Add the term of one chunk of a silo's rows."""
        if self._archive is not None:
            parts = [term := np.concatenate(list(parts))]
            self._archive.add_entry(name, silo_index, term)
        self.add_term(name, parts)

    def add_term(self, name: Sum, parts: Iterable[Words], indexes: Words | None = None) -> None:
        """Add one task's term. It has consecutive parts, or one part for the given indexes."""
        if name not in self._task_totals:
            self._task_totals[name] = np.zeros(self._sizes[name], np.int64)
        total, offset = self._task_totals[name], 0
        for part in parts:
            if indexes is None:
                total[offset : offset + len(part)] += part
                offset += len(part)
            else:
                np.add.at(total, indexes, part)
        self._missing_counts[name] -= 1
        if not self._missing_counts[name]:
            self._has_task_terms[name].set()

    async def get_total(self, name: Sum, part_index: int) -> Words:
        """Wait for this server's share of a part that this worker owns. Do not modify it."""
        return await self._totals[name, part_index]

    async def release_part(self, part: SumPart, share: Words) -> None:
        """Mask a part of the payload "released". The secondary's share is often ready early."""
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        masked = await self._get_mask(part)
        del self._masks[part.part_index]
        masked += share
        if task_plan.server_index != part.primary_index:
            peer = task_plan.get_peer(task_plan.topology.owners[part.owner_index])
            peer.send(data_messages.MaskedShare(attempt.id, part.part_index), masked)
            if not part.part_index:
                task_plan.links.coordinator.send(data_messages.SeedsReceived(attempt.id))
            return
        header = self._create_header(part, lacks_own_term=False)
        is_summary = self._has_sub_bins and part.span.start < self._sizes[Sum.SILO]
        if is_summary or (attempt.kind == "step" and Sum.SILO in self._sizes):
            task_plan.links.send_to_siblings(task_plan.list_collectors(), header, masked)
            task_plan.links.send_to_silos(header, masked)
        task_plan.links.coordinator.send(header, masked)

    def _create_header(self, part: SumPart, lacks_own_term: bool) -> data_messages.ReleasedPart:
        attempt = self._task_plan.attempt
        return data_messages.ReleasedPart(
            attempt.id, attempt.step, part.part_index, lacks_own_term, self._has_sub_bins
        )

    async def _get_mask(self, part: SumPart) -> Words:
        """Return this server's mask on a part. The primary adds the secondary's masked share."""
        task_plan = self._task_plan
        if part.part_index not in self._masks:
            seed = derive_payload_seed(Seed(task_plan.assignment.release_seed), "released")
            mask = Stream(seed, part.span.start).draw_words(part.size)
            if task_plan.server_index == part.primary_index and not task_plan.is_plaintext:
                share = await task_plan.mailbox.get(("masked share", part.part_index))
                mask += check_payload_size(share, part.size)
            self._masks[part.part_index] = mask
        return self._masks[part.part_index]

    async def _serve_last_collector(self, part: SumPart, total: Words) -> None:
        """Add all collectors' subtotals. The last one gets the masked sum of the others ahead."""
        task_plan, mailbox = self._task_plan, self._task_plan.mailbox
        workers = task_plan.list_summing_workers(part)
        await self._add_messages("partial sum", part, workers, total, remaining_count=1)
        if workers:
            masked = total + await self._get_mask(part)
            if task_plan.worker_index in workers:
                mailbox.put(("term", part.name, part.part_index), (None, masked))
            header = self._create_header(part, lacks_own_term=True)
            task_plan.links.send_to_siblings(workers, header, masked)
        await self._add_messages("partial sum", part, workers, total)
        await self._wait_for_own_iteration(part)
        await self._finish_part(part, total)

    async def _serve_last_silo(self, part: SumPart, silo_indexes: set[int]) -> None:
        """Send the owner this collector's subtotal. If one silo's term is the last of the whole
        part, that silo gets the masked sum of the others ahead.

        The silo could subtract its own term from the whole sum, so it learns nothing more.
        """
        task_plan, key = self._task_plan, (part.name, part.part_index)
        total, masked = np.zeros(part.size, np.int64), None
        while silo_indexes:
            for sender, words in await task_plan.mailbox.get_all(("term", *key)):
                if sender is None:
                    masked = check_payload_size(words, part.size)
                else:
                    self._add_message("term", part, silo_indexes, total, sender, words)
            if masked is not None and len(silo_indexes) == 1:
                header = self._create_header(part, lacks_own_term=True)
                task_plan.links.send_to_last_silo(min(silo_indexes), header, masked + total)
                masked = None
        if task_plan.is_owner(part.owner_index):
            task_plan.mailbox.put(("partial sum", *key), (task_plan.worker_index, total))
        else:
            self._send_subtotal(part, total)

    def _send_subtotal(self, part: SumPart, total: Words) -> None:
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        header = data_messages.PartialSum(attempt.id, part.name, part.part_index)
        packed = task_plan.model.get_ring(attempt.kind, part.name).pack(total)
        task_plan.links.siblings[task_plan.owner_workers[part.owner_index]].send(header, packed)

    async def _receive_seeds(self) -> None:
        """A silo sends its seed once it is connected, so it then gets all that is sent to it."""
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        while len(self._seeds) < len(task_plan.collected_silos):
            for silo_index, seed in await task_plan.mailbox.get_all("term seed"):
                if silo_index in self._seeds or silo_index not in task_plan.collected_silos:
                    raise ValueError(f"unexpected seed from silo {silo_index}")
                self._seeds[silo_index] = Seed(seed)
                if self._archive is not None:
                    self._archive.add_entry("term seed", silo_index, seed)
        self._has_seeds.set()
        is_first_collector = 0 in task_plan.collected_owners
        has_silo_gradient = attempt.kind == "step" and Sum.SILO in self._sizes
        is_sum_final = self._has_sub_bins or (has_silo_gradient and task_plan.model.has_final_plans)
        if is_first_collector and has_silo_gradient and task_plan.model.finalizes_plans:
            is_sum_final = await task_plan.mailbox.get(FinalizePlan)
        if is_first_collector and is_sum_final:
            seed = task_plan.assignment.release_seed
            message = data_messages.ReleaseSeed(attempt.id, attempt.step, seed, self._has_sub_bins)
            task_plan.links.send_to_silos(message)

    async def _sum_part(self, part: SumPart) -> None:
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        ring = task_plan.model.get_ring(attempt.kind, part.name)
        silo_indexes = task_plan.list_term_silos(part)
        is_owner, has_tasks = task_plan.is_owner(part.owner_index), self._term_counts[part.name]
        if not (is_owner or has_tasks or silo_indexes):
            return
        if not (is_owner or silo_indexes):  # No copy of the whole model is allocated steps ahead.
            await self._has_task_terms[part.name].wait()
        if part.name is Sum.SILO:
            await self._wait_for_own_iteration(part)
        total = np.zeros(part.size, np.int64)
        is_primary = task_plan.server_index == part.primary_index
        if is_primary and part.name is Sum.SILO and self._serves_last_silo:
            jobs = [self._serve_last_silo(part, silo_indexes)] if silo_indexes else []
            await run_all([*jobs, self._serve_last_collector(part, total)] if is_owner else jobs)
            return
        if is_primary:
            await self._add_messages("term", part, silo_indexes, total)
        elif silo_indexes:
            await self._has_seeds.wait()
            await self._wait_for_own_iteration(part)
            for silo_index in silo_indexes:
                total += self._get_pad(self._seeds[silo_index], part)
        if has_tasks:
            await self._has_task_terms[part.name].wait()
            total += task_plan.model.take_part(part, self._task_totals[part.name])
        if not is_owner:
            self._send_subtotal(part, total)
            return
        siblings = task_plan.list_summing_workers(part) - {task_plan.worker_index}
        await self._add_messages("partial sum", part, siblings, total)
        if part.name is Sum.SILO:
            await self._wait_for_own_iteration(part)
        if part.name in SILO_TERM_SUMS:
            await self._may_finish.wait()
        # Carries above the ring would depend on the workers' subtotals.
        await self._finish_part(part, ring.extend_sign(total))

    async def _wait_for_own_iteration(self, part: SumPart) -> None:
        task_plan = self._task_plan
        if (
            len(task_plan.model.list_parts(task_plan.attempt.kind, part.name))
            > MAX_PARTS_PER_ITERATION
        ):
            async with self._iteration_lock:  # Pings and steps are served between two parts.
                await asyncio.sleep(0)

    async def _add_messages(
        self, key: str, part: SumPart, senders: set[int], total: Words, remaining_count: int = 0
    ) -> None:
        """Remove each sender from senders, until at most remaining_count are left."""
        mailbox = self._task_plan.mailbox
        while len(senders) > remaining_count:
            for sender, words in await mailbox.get_all((key, part.name, part.part_index)):
                self._add_message(key, part, senders, total, sender, words)

    def _add_message(
        self, key: str, part: SumPart, senders: set[int], total: Words, sender: int, words: Words
    ) -> None:
        task_plan, kind = self._task_plan, self._task_plan.attempt.kind
        senders.remove(sender)
        if self._archive is not None and key == "term":
            self._archive.add_entry((key, part.name, part.part_index), sender, words)
        total += task_plan.model.get_ring(kind, part.name).unpack(words, total.shape)
        if key == "term" and part.name is Sum.SILO and kind == "step":
            offset_bytes = words.nbytes * part.span.start // part.size
            task_plan.links.part_timer.record_term(sender, part.part_index, offset_bytes)

    async def _finish_part(self, part: SumPart, total: Words) -> None:
        task_plan, attempt = self._task_plan, self._task_plan.attempt
        self._totals[part.name, part.part_index].set_result(total)
        if part.name is Sum.SERVER:
            if attempt.kind == "step":
                self._results.put("gradient", part.part_index, total)
                await asyncio.sleep(0)  # The next attempt's update goes first.
            name: data_messages.ShareName = "gradient" if attempt.kind == "step" else "state"
            header = data_messages.ResultShare(attempt.id, name, part.part_index)
            task_plan.links.coordinator.send(header, total)
        elif part.name is Sum.SILO and (
            part.part_index or attempt.kind not in ("setup", "validation")
        ):
            await self.release_part(part, total)  # Otherwise, a task releases it.
