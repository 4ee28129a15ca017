"""A silo's part of one attempt: it selects rows, directs its executors and shares their sums."""

from typing import NamedTuple

import numpy as np
from blake3 import blake3

from duotrain.commit.fingerprints import FingerprintLog
from duotrain.concurrency import Notifier
from duotrain.errors import HaltError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import (
    AttemptRules,
    admit_attempt,
    check_succession,
    get_chain_head,
    refuse_attempt,
)
from duotrain.protocol.release_policy import check_rows_after_release
from duotrain.protocol.sharing import TermSharing, derive_weight_seed, list_contributions
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.runtime.options import NodeOptions
from duotrain.silo.executor.group import ExecutorGroup
from duotrain.silo.executor.messages import Prepare, Start
from duotrain.silo.follower import SiloFollower
from duotrain.training.model import SplitModel, Sum
from duotrain.training.plan_history import PLAN_REFUSAL, PlanHistory
from duotrain.training.run_layout import RunLayout
from duotrain.training.silo_data import SiloData
from duotrain.training.topology import split_evenly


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
    fingerprints: FingerprintLog
    changes: Notifier
    options: NodeOptions
    plans: PlanHistory


class SiloAttempt:
    def __init__(self, context: SiloContext, attempt: messages.Attempt) -> None:
        self.attempt = attempt
        self.executor_events = Mailbox()
        self.has_started = False
        self._context = context
        self._sum_sizes = context.model.get_sum_sizes(attempt.kind)
        self._row_executors: list[int] = []

    async def run(self, orchestrator: Connection) -> None:
        context, attempt = self._context, self.attempt
        indexes = self._select_rows()
        if not admit_attempt(context.plans, context.layout, attempt, context.follower.record):
            orchestrator.send(messages.Failure(attempt.id, PLAN_REFUSAL))
            return
        self._prepare_executors(indexes)
        connections = await context.executors.first.get_connections(0)
        seed = context.fingerprints.generate_seed().derive(attempt.id)
        job, silo_index = context.model.job, context.silo_index
        sharings = {}
        for name in list_contributions(job, attempt, silo_index, self._sum_sizes):
            header = messages.Contribution(attempt.id, silo_index, name, 0, b"")
            sharings[name] = TermSharing(job, header, seed.derive(name), connections)
            sharings[name].send_seeds()
        start_index = attempt.index - len(attempt.parent_attempts)
        await context.changes.wait_until(lambda: context.follower.index >= start_index)
        self._check_parent()
        if self._row_executors:
            self._check_release()
            context.executors.memory.weights[:] = context.follower.state.encode_weights()
            seeds = [derive_weight_seed(key, attempt.id).key for key in context.silo_keys]
            context.executors.broadcast(Start(attempt.id, seeds))
        self.has_started = True
        context.changes.notify()
        for name in Sum:
            for _ in self._row_executors:
                await self.executor_events.get(name)
            if name in sharings:
                ring = context.model.get_ring(attempt.kind, name)
                sharings[name].send_words(self._get_term(name), ring)
            if name is Sum.SERVER:
                state_digest = self._compute_state_digest()  # While the servers backpropagate.
        orchestrator.send(messages.Done(attempt.id, state_digest))

    def _select_rows(self) -> Words:
        """Return local row indexes, after checking the orchestrator's plan against the job."""
        context, attempt = self._context, self.attempt
        layout, silo_index = context.layout, context.silo_index
        if silo_index not in attempt.participants:
            refuse_attempt(attempt, "this silo is not among its participants")
        context.rules.check_plan(attempt, attempt.row_counts)  # Only the helper knows all counts.
        if attempt.kind == "setup" and (refusal := context.follower.state.split.refusal):
            raise HaltError(refusal)
        if attempt.kind == "step":
            debt, count = attempt.debts[silo_index] if attempt.debts else 0, attempt.row_counts
            indexes = layout.stream.get_rows(attempt.step, silo_index, debt, count[silo_index])
            return indexes - int(layout.stream.offsets[silo_index])
        if attempt.kind == "validation":
            indexes = context.data.get_validation_indexes(layout.stream, silo_index)
            if attempt.row_counts[silo_index] != len(indexes):
                refuse_attempt(attempt, f"this silo has {len(indexes)} validation rows")
            return indexes
        return np.empty(0, np.int64)

    def _prepare_executors(self, indexes: Words) -> None:
        attempt, executors = self.attempt, self._context.executors
        commands = [
            Prepare(attempt.id, attempt.kind, attempt.step, {}, {}) for _ in executors.executors
        ]
        for route, span in enumerate(split_evenly(len(indexes), executors.route_count)):
            if span.stop > span.start:
                commands[route % executors.count].row_indexes[route] = indexes[span].tobytes()
        for task_index, (silo_index, route) in enumerate(attempt.dealers):
            if silo_index == self._context.silo_index:
                commands[route % executors.count].parameter_routes[task_index] = route
        self._row_executors = [
            index for index, command in enumerate(commands) if command.row_indexes
        ]
        for index, (executor, command) in enumerate(
            zip(executors.executors, commands, strict=True)
        ):
            if index == 0 or command.row_indexes or command.parameter_routes:
                executor.send_command(command)

    def _check_parent(self) -> None:
        """The newest applied record is the attempt's parent, or the step before that checkpoint."""
        attempt, head = self.attempt, get_chain_head(self._context.follower.record)
        if len(attempt.parent_attempts) == 2 and head.attempt_ids[0] in attempt.parent_attempts:
            head = head._replace(
                record_index=attempt.index - 1, attempt_ids=attempt.parent_attempts
            )
        check_succession(attempt, head)

    def _check_release(self) -> None:
        """This silo sends no rows after early stopping, nor after a release without its consent."""
        follower, options = self._context.follower, self._context.options
        if follower.state.has_stopped:
            refuse_attempt(self.attempt, "early stopping has ended the run")
        if not options.allows_gradient_sharing:
            check_rows_after_release(follower.released_step, [options.identity.name])

    def _get_term(self, name: Sum) -> Words:
        context, kind = self._context, self.attempt.kind
        if kind == "setup":
            state = context.follower.state
            term = context.moments if name is Sum.SILO else state.create_server_state().ravel()
            return term[: self._sum_sizes[name]]  # A warm start sums no moments.
        if kind == "checkpoint":
            return context.follower.state.create_checkpoint()
        memory, size = context.executors.memory, self._sum_sizes[name]
        total, *others = (memory.get_term(index, name, size) for index in self._row_executors)
        for term in others:
            total += term
        if kind == "validation" and name is Sum.SILO:
            context.follower.own_summary = self.attempt.id, total.copy()
        return total

    def _compute_state_digest(self) -> bytes:
        """Equal at all silos that hold the same weights. The key needs both servers' keys."""
        follower = self._context.follower
        if not self._row_executors:
            return b""
        first_key, second_key = self._context.silo_keys
        key = first_key.derive("state digest", second_key.key, self.attempt.id).key
        digest = blake3(follower.state.warm_start_digest, key=key)
        return digest.update(self._context.executors.memory.weights.view(np.uint8).data).digest()
