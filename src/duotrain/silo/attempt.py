"""A silo's part of one attempt: it selects rows, directs its executors and shares their sums."""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from functools import cached_property
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.data.preparation.row_set import RowSet
from duotrain.errors import HaltError
from duotrain.net.connection import Connection
from duotrain.net.uplink.access_link import BYTES_PER_MBIT
from duotrain.nn.metrics.sub_bins import count_sub_bins, refine_summary
from duotrain.nn.metrics.summary import compute_metrics
from duotrain.protocol import messages
from duotrain.protocol.attempts import (
    AttemptRules,
    admit_attempt,
    check_succession,
    get_chain_head,
    refuse_attempt,
)
from duotrain.protocol.failures import create_plan_refusal
from duotrain.protocol.release_policy import (
    RunTerms,
    check_logits,
    check_lost_release,
    check_minimums,
    check_release_step,
    check_rows_after_release,
    check_setup_minimums,
    check_untrained_validation,
    is_release,
    refuse_second_release,
    repeats_release,
)
from duotrain.protocol.sharing import derive_weight_seed, list_contributors
from duotrain.protocol.top_ups import must_store_plan
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.runtime.options import NodeOptions
from duotrain.silo.dealing_timer import DealingTimer
from duotrain.silo.executor.group import ExecutorGroup
from duotrain.silo.executor.messages import Prepare, Start, TaskInput
from duotrain.silo.follower import SiloFollower
from duotrain.silo.metrics_encryption import encrypt_metrics
from duotrain.silo.state_files.plan_writer import FileWriter, PlanWriter
from duotrain.silo.sums.released_sums import ReleasedSums
from duotrain.silo.sums.sum_window import SumWindow
from duotrain.silo.sums.term_sharing import TermSharing
from duotrain.silo.sums.unmasked_plan import UnmaskedPlan
from duotrain.silo.sums.validation_sums import receive_summary
from duotrain.storage.word_spool import WordSpool
from duotrain.system.concurrency import Notifier
from duotrain.training.continued_runs.sealed_state import get_attempt_origin
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.placement.plan_history import PlanHistory
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.placement.topology import Topology, split_evenly
from duotrain.training.programs import (
    DealerInput,
    compute_silo_squares,
    find_dealer_input,
    list_parameter_tasks,
)
from duotrain.training.row_memory import plan_chunks
from duotrain.training.silo_rows.silo_data import SiloData

MAX_BLOCKING_WORD_COUNT = 2**21
"""A checkpoint or an export with more words is sent over many iterations of the event loop."""


class SiloContext(NamedTuple):
    silo_index: int
    model: SplitModel
    layout: RunLayout
    rules: AttemptRules
    silo_keys: list[Seed]
    data: SiloData
    moments: Words
    follower: SiloFollower
    executors: ExecutorGroup
    fingerprints: SeedFingerprintLog
    changes: Notifier
    options: NodeOptions
    plans: PlanHistory
    unmasked_plan: UnmaskedPlan
    sums: ReleasedSums
    plan_writer: PlanWriter
    files: FileWriter
    metrics_pool: Executor  # Runs no disk I/O, so a blocked fsync cannot delay a validation.
    broadcast: Callable[[messages.BaseMessage], None]
    dealing_timer: DealingTimer | None


class SiloAttempt:
    """earlier holds the attempts that are open at this silo when this one is announced."""

    def __init__(
        self, context: SiloContext, attempt: messages.Attempt, earlier: Sequence["SiloAttempt"]
    ) -> None:
        self.attempt = attempt
        self.executor_events = Mailbox()
        self.has_started = self.has_sent_terms = False
        self._context = context
        self._earlier = [other for other in earlier if other.attempt.kind != "checkpoint"]
        self._sum_sizes = context.model.get_sum_sizes(attempt.kind)
        self._row_executors: list[int] = []
        self._busy_executor_count = 0
        self._input_tasks: dict[DealerInput, dict[int, int]] = {}  # Task to executor index.
        self._parent_index = attempt.index - len(attempt.parent_attempts)
        self._parent_step = attempt.step - (attempt.kind == "step")
        self._has_run_ahead = False
        self._window: SumWindow | None = None

    def add_keys(self, keys: bytes) -> None:
        self._keys.append_words(np.frombuffer(keys, np.int64))

    def close(self) -> None:
        self.has_started = self.has_sent_terms = True
        self._earlier = []
        vars(self).pop("_keys", None)  # This frees their file.
        if self._window is not None:
            self._window.release_all()

    async def run(self, orchestrator: Connection) -> None:
        context, attempt = self._context, self.attempt
        await self._wait_for_uplink()
        indexes = self._select_rows()
        if not self._admit_plan(orchestrator):
            orchestrator.send(create_plan_refusal(attempt.id))
            return
        if context.plans.needs_write(
            attempt.step, attempt.debts, attempt.row_counts
        ) and must_store_plan(context.model, context.layout, attempt, context.silo_index):
            await context.plan_writer.write_plans()
        if attempt.kind == "export":  # The dealt material alone completes some exports.
            await self._start_rows()
        topology = context.model.get_topology(
            context.layout.table_sizes, attempt.worker_weights, attempt.worker_machines
        )
        self._prepare_executors(indexes, topology)
        root_seed = context.fingerprints.generate_seed().derive(attempt.id)
        collectors = [
            await context.executors.first.get_connections(pair)
            for pair in topology.get_collectors(context.silo_index, attempt.has_owner_collectors)
        ]
        sharing = TermSharing(context.model, attempt, root_seed, collectors)
        sharing.send_seeds(context.executors.link.rates)
        await self._start_rows()
        if "dealer_bit" in self._input_tasks:  # No attempt runs ahead of a validation.
            bit = context.follower.state.get_dealer_bit(attempt.kind, attempt.step)
            self._send_task_input("dealer_bit", [int(bit)])
        self._open_window(sharing)
        timer = context.dealing_timer if attempt.kind == "step" else None
        if timer is not None:
            timer.record_start()
        self.has_started = True
        context.changes.notify()
        state_digest = b""
        for name in SILO_TERM_SUMS:
            for _ in self._row_executors if name is not Sum.ROW_CHECKS else ():
                await self.executor_events.get(name)
            contributors = list_contributors(context.model.job, attempt, name)
            if name in self._sum_sizes and context.silo_index in contributors:
                if self._is_large_state(name):
                    await self._stream_state(sharing, name)
                    continue
                term = self._get_term(name)
                if name is Sum.SILO and attempt.kind == "validation":
                    await self._store_own_metrics(term.copy())
                payloads = sharing.send_words(name, term)
                if name is Sum.SILO and attempt.kind == "step":
                    context.sums.add_own_term(attempt.id, attempt.step, payloads)
            if name is Sum.ROW_CHECKS:  # While the servers backpropagate.
                state_digest = self._compute_state_digest(context.executors.memory.weights)
        if Sum.SUB_BINS in self._sum_sizes:
            masked, seeds = await receive_summary(context.model, self.executor_events)
            summary = context.follower.unmasker.unmask_summary(attempt.id, masked, seeds)
            counts = await asyncio.get_running_loop().run_in_executor(
                context.metrics_pool, count_sub_bins, context.model.job, summary, self._keys
            )
            sharing.send_words(Sum.SUB_BINS, counts)
        if self._window is not None:
            self._window.start_releases()
        if timer is not None:
            timer.record_end()
        self.has_sent_terms = True
        context.changes.notify()
        if "silo_squares" in self._input_tasks:
            await self._send_silo_squares()
        if self._checks_sketches():
            context.follower.state.decode_sparse_values(await self._wait_for_sum(), attempt.step)
        await self._finish_upload(state_digest, [*itertools.chain(*collectors)])
        rate = context.executors.link.rates.upload / BYTES_PER_MBIT
        upload_mbit = math.ceil(rate) if rate < math.inf else 0
        has_small_window = False
        if byte_count := context.model.get_routed_bytes(attempt.kind):
            primaries = map(sharing.get_primary, context.model.list_parts("step", Sum.SILO))
            has_small_window = context.executors.first.poll_windows(primaries, byte_count)
        orchestrator.send(messages.Done(attempt.id, state_digest, upload_mbit, has_small_window))

    @cached_property
    def _keys(self) -> WordSpool:
        context = self._context
        return WordSpool(context.data.cache_directory, context.model.refined_class_count)

    def _is_large_state(self, name: Sum) -> bool:
        is_state = name is Sum.SILO and self.attempt.kind in ("checkpoint", "export")
        return is_state and self._sum_sizes[name] > MAX_BLOCKING_WORD_COUNT

    async def _stream_state(self, sharing: TermSharing, name: Sum) -> None:
        """Keep answering Pings, or the orchestrator would restart the upload at another silo.

        The state changes during the copy only if this attempt can no longer commit.
        """
        loop, pool = asyncio.get_running_loop(), self._context.metrics_pool
        await sharing.stream_words(name, await loop.run_in_executor(pool, self._get_term, name))

    def _checks_sketches(self) -> bool:
        """One participant decodes the sum before its Done, without which no step commits.

        They rotate, because the times of Done show the orchestrator which silos are slow.
        """
        context, attempt = self._context, self.attempt
        if not context.model.has_sketches or attempt.kind != "step":
            return False
        return attempt.participants[attempt.step % len(attempt.participants)] == context.silo_index

    async def _wait_for_uplink(self) -> None:
        """Material follows the parent's activations, so it uses the uplink while that is idle."""
        context, earlier = self._context, self._earlier
        await context.changes.wait_until(lambda: all(other.has_started for other in earlier))
        timer, is_dealer = context.dealing_timer, context.silo_index in self.attempt.dealers
        if timer and (seconds := timer.get_delay_seconds(is_dealer)) > 0:
            await context.changes.wait_with_timeout(
                lambda: all(other.has_sent_terms for other in earlier), seconds
            )

    def _open_window(self, sharing: TermSharing) -> None:
        context, attempt, link = self._context, self.attempt, self._context.executors.link
        if sharing.is_routed:  # The two collectors pace the sum.
            return
        parts = context.model.list_parts(attempt.kind, Sum.SILO)
        if attempt.kind == "step" and len(parts) > 1 and link.rates.download < math.inf:
            sizes, senders = map(sharing.count_bytes, parts), map(sharing.get_primary, parts)
            self._window = SumWindow(link, attempt.step, [*sizes], [*senders])
            context.sums.attach_window(attempt.id, attempt.step, self._window)

    async def _finish_upload(self, state_digest: bytes, collectors: Sequence[Connection]) -> None:
        """Return once Done may be sent."""
        await self._verify_weights(state_digest)

    async def _verify_weights(self, state_digest: bytes) -> None:
        """Wait for the parent's commit, and compare its weights with those that the rows used.

        No attempt commits without each participant's Done. The outcome depends on no secret: a
        silo halts before this if the masked sum that it ran ahead on differs from the record's.
        """
        follower = self._context.follower
        await self._context.changes.wait_until(lambda: follower.index >= self._parent_index)
        self._check_parent()
        if not self._has_run_ahead:
            return
        if self._compute_state_digest(None) != state_digest:
            raise RuntimeError(f"step {self.attempt.step} did not use the weights of its parent")

    async def _start_rows(self) -> None:
        """Wait for the parent's commit, or run one step ahead of it."""
        context, attempt, follower = self._context, self.attempt, self._context.follower
        start_index, parent_id = self._parent_index, attempt.parent_attempts[0]
        await context.changes.wait_until(
            lambda: follower.get_complete_index() >= start_index or self._can_run_ahead()
        )
        if follower.index >= start_index:
            self._check_parent()
        self._check_release()
        if not self._row_executors:
            return
        masked = context.sums.find_sum(parent_id) if follower.index < start_index else None
        if masked is None:
            follower.state.write_weights(context.executors.memory.weights)
        else:
            follower.prepare_step(parent_id, masked, context.executors.memory.weights)
            self._has_run_ahead = True
        context.executors.broadcast(Start(attempt.id))
        if attempt.kind == "step":
            context.sums.newest_step = attempt.step

    def _can_run_ahead(self) -> bool:
        """Any retry of the parent step gives the same weights, provided that its plan is final.

        Under `defer`, the servers' seeds show that it is.
        """
        context, attempt = self._context, self.attempt
        parent_id = attempt.parent_attempts[0]
        model = context.model
        if attempt.kind != "step" or not (model.has_final_plans or model.finalizes_plans):
            return False
        if not context.follower.can_prepare_step(self._parent_step):
            return False
        if not all(other.has_sent_terms for other in self._earlier):
            return False
        if not context.model.trains_silo_weights:
            return any((o.attempt.id, o.attempt.kind) == (parent_id, "step") for o in self._earlier)
        masked = context.sums.find_sum(parent_id)
        return masked is not None and masked.step == attempt.step - 1 and masked.can_unmask()

    async def _send_silo_squares(self) -> None:
        """Give the dealer of the clip factor its input."""
        silo_sum, context, step = await self._wait_for_sum(), self._context, self.attempt.step
        values = context.follower.state.decode_sparse_values(silo_sum, step)
        squares = compute_silo_squares(context.model, silo_sum, step, values)
        self._send_task_input("silo_squares", squares.tolist())

    async def _wait_for_sum(self) -> Words:
        """Return this step's silo sum, before its commit."""
        context, attempt_id = self._context, self.attempt.id
        while not (masked := context.sums.find_sum(attempt_id)) or not masked.can_unmask(False):
            await context.changes.wait_for_change()
        words = masked.words[: context.model.silo_sum_size]
        return context.follower.unmasker.unmask_payload(words, masked.get_seeds())

    def _send_task_input(self, name: DealerInput, words: list[int]) -> None:
        for task_index, executor_index in self._input_tasks[name].items():
            executor = self._context.executors.executors[executor_index]
            executor.send_command(TaskInput(self.attempt.id, task_index, words))

    def _select_rows(self) -> Words | RowSet:
        """Return local row indexes, after checking the orchestrator's plan against the job."""
        context, attempt = self._context, self.attempt
        layout, silo_index = context.layout, context.silo_index
        if silo_index not in attempt.participants or silo_index in attempt.kept_silos:
            refuse_attempt(attempt, "this silo is not among its participants")
        context.rules.check_plan(attempt, attempt.row_counts)  # Only the helper knows all counts.
        if attempt.kind == "setup" and (refusal := context.follower.state.model_refusal):
            raise HaltError(refusal)
        if attempt.state_origin != get_attempt_origin(context.follower.state.origin, attempt.step):
            refuse_attempt(attempt, "its state_origin is not that of this silo's warm-start file")
        if refusal := context.follower.state.module_refusal:
            raise HaltError(refusal)
        if attempt.kind == "step":
            debt, count = attempt.debts[silo_index] if attempt.debts else 0, attempt.row_counts
            indexes = layout.stream.get_rows(attempt.step, silo_index, debt, count[silo_index])
            context.data.prefetch_steps(layout.stream, silo_index, attempt.step, debt)
            ranks = indexes - int(layout.stream.offsets[silo_index])
            return context.data.holdout.find_training_rows(ranks)
        if attempt.kind == "validation":
            rows = context.data.get_validation_indexes(layout.stream, silo_index)
            if attempt.row_counts[silo_index] != len(rows):
                refuse_attempt(attempt, f"this silo has {len(rows)} validation rows")
            return rows
        return np.empty(0, np.int64)

    def _prepare_executors(self, indexes: Words | RowSet, topology: Topology) -> None:
        context, attempt, executors = self._context, self.attempt, self._context.executors
        seeds, cached_seeds = (
            [derive_weight_seed(key, attempt_id).key for key in context.silo_keys]
            for attempt_id in (attempt.id, attempt.cache_id)
        )
        chunk_plan = plan_chunks(
            context.model, attempt.kind, attempt.chunk_row_count, topology, attempt.row_counts
        )
        if context.silo_index in attempt.slow_silos:
            chunk_plan = chunk_plan.shorten_chunks()
        commands = [
            Prepare(
                attempt.id,
                attempt.kind,
                attempt.step,
                seeds,
                {},
                topology.routes[context.silo_index],
                {},
                attempt.has_narrow_upload * context.model.server.input_bit_count,
                cached_seeds if attempt.is_step_cached else [],
                attempt.index,
                chunk_plan,
                attempt.worker_weights,
                attempt.slot_conversion,
                executors.link.rates.download,
                attempt.reveals_directly(context.silo_index),
            )
            for _ in executors.executors
        ]
        for route, span in enumerate(split_evenly(len(indexes), executors.route_count)):
            if span.stop > span.start:
                commands[route % executors.count].row_indexes[route] = (
                    indexes.select_ranks(span)
                    if isinstance(indexes, RowSet)
                    else indexes[span].tobytes()
                )
        tasks = list_parameter_tasks(context.model, attempt.kind)
        own_tasks = [i for i, dealer in enumerate(attempt.dealers) if dealer == context.silo_index]
        for ordinal, task_index in enumerate(own_tasks):
            pair = topology.owners[tasks[task_index].owner_index]
            commands[ordinal % executors.count].task_pairs[task_index] = pair
            name = find_dealer_input(context.model, attempt.kind, attempt.step, tasks[task_index])
            if name is not None:
                self._input_tasks.setdefault(name, {})[task_index] = ordinal % executors.count
        self._row_executors = [
            index for index, command in enumerate(commands) if command.row_indexes
        ]
        for index, (executor, command) in enumerate(
            zip(executors.executors, commands, strict=True)
        ):
            if index == 0 or command.row_indexes or command.task_pairs:
                executor.send_command(command)
                self._busy_executor_count += 1

    def _check_parent(self) -> None:
        """The newest applied record is the attempt's parent, or the step before that checkpoint."""
        attempt, head = self.attempt, get_chain_head(self._context.follower.record)
        if len(attempt.parent_attempts) == 2 and head.attempt_ids[0] in attempt.parent_attempts:
            head = head._replace(
                record_index=attempt.index - 1, attempt_ids=attempt.parent_attempts
            )
        check_succession(attempt, head)
        self._context.follower.state.check_step(self._parent_step)

    def _check_release(self) -> None:
        """This silo sends no rows after early stopping, and without its consent contributes
        nothing to a second model, or to one that the minimums or the table forbid."""
        attempt, follower, options = self.attempt, self._context.follower, self._context.options
        if self._row_executors and follower.state.has_stopped:
            refuse_attempt(attempt, "early stopping has ended the run")
        job, release, names = options.job, follower.releases.release, [options.identity.name]
        is_model_release = is_release(job, attempt.kind, attempt.step)
        row_count = self._context.layout.stream.training_row_count
        run, state = options.consortium.run, follower.state
        terms, setup = RunTerms(job, run, row_count), (state.weight_totals, state.class_comparison)
        if options.allows_gradient_sharing:
            is_new_model = is_model_release and not (release and release.step == attempt.step)
            if is_new_model and self._context.model.is_private and not attempt.has_every_consent:
                check_setup_minimums(terms, attempt.step, *setup)  # For the banks that do not.
            return
        if self._row_executors:
            check_logits(terms, self._context.model, attempt.kind, follower.state.step, names)
            is_allowed = options.allows_intermediate_validation
            check_untrained_validation(job, attempt.kind, attempt.step, is_allowed)
        if release and release.record_hash == follower.replay.logged_export_hash:
            # Any later step of this chain had every bank's consent.
            if self._row_executors and attempt.step > release.step:
                check_rows_after_release(terms, release.step, follower.state.step, names)
            return
        if release:
            # The servers compare the inputs, because only they have every bank's table digest.
            has_same_inputs = run.lost_release_step == release.step
            ancestors = follower.get_ancestors()._replace(has_same_inputs=has_same_inputs)
            if not repeats_release(job, release, attempt.kind, attempt.step, ancestors):
                refuse_second_release(terms, release, ancestors, names)
        elif is_model_release:
            check_release_step(job, run, attempt.step, names, state.has_stopped)
        check_lost_release(job, run, attempt.kind, attempt.step, names)
        if is_model_release:
            check_minimums(job, attempt.step, row_count, names)
            check_setup_minimums(terms, attempt.step, *setup)
        else:
            follower.check_minimums(terms, options.identity.name)

    def _get_term(self, name: Sum) -> Words:
        context, kind = self._context, self.attempt.kind
        if kind == "setup":
            state = context.follower.state
            term = context.moments if name is Sum.SILO else state.create_server_state().ravel()
            return term[: self._sum_sizes[name]]  # A warm start sums no moments.
        if kind == "checkpoint":
            return context.follower.state.create_checkpoint(
                context.model.get_checkpoint_span(self.attempt.step)
            )
        if kind == "export":
            return context.follower.state.export_weights()
        memory, size = context.executors.memory, self._sum_sizes[name]
        total, *others = (memory.get_term(index, name, size) for index in self._row_executors)
        for term in others:
            total += term
        return total

    def _admit_plan(self, orchestrator: Connection) -> bool:
        """An orchestrator that has lost the step's final plan gets it before the refusal."""
        context, attempt = self._context, self.attempt
        if attempt.kind == "step" and context.model.finalizes_plans:
            if final_plan := context.unmasked_plan.find_conflict(attempt):
                orchestrator.send(final_plan)
                return False
            context.unmasked_plan.add_attempt(attempt)
        return admit_attempt(context.plans, context.layout, attempt, context.follower.record)

    async def _store_own_metrics(self, term: Words) -> None:
        context, job = self._context, self._context.model.job
        metrics: dict[str, float] = {"row_count": self.attempt.row_counts[context.silo_index]}
        if not context.model.hides_logits:  # Otherwise, term holds offsets instead of scores.
            summary = await asyncio.get_running_loop().run_in_executor(
                context.metrics_pool, refine_summary, job, term, self._keys
            )
            metrics = compute_metrics(job, summary)
        store_metrics = context.follower.validations.store_own_metrics
        await context.files.run_write(lambda: store_metrics(self.attempt.id, metrics))
        ciphertext = encrypt_metrics(context.options.identity.storage_key, self.attempt.id, metrics)
        context.broadcast(messages.OwnMetrics(self.attempt.id, ciphertext))

    def _compute_state_digest(self, written: Words | None) -> bytes:
        """Equal at all silos that hold the same weights. The key needs both servers' keys.

        written is the executors' copy of the weights, or None for the committed weights.
        """
        follower = self._context.follower
        if not self._row_executors:
            return b""
        first_key, second_key = self._context.silo_keys
        key = first_key.derive("state digest", second_key.key, self.attempt.id).key
        weights, table_checksum = follower.state.summarize_weights(written)
        digest = blake3(follower.state.warm_start_digest + table_checksum, key=key)
        return digest.update(weights.view(np.uint8).data).digest()
