"""What a worker derives from an assignment: its tasks, and who sends it which terms."""

from collections import Counter
from collections.abc import Container
from typing import Any, NamedTuple

from duotrain.mpc.lazy_array import evaluate_part
from duotrain.mpc.tensors import Secret
from duotrain.protocol.data_messages import Assignment
from duotrain.protocol.nodes import NodeId, has_weight
from duotrain.protocol.sharing import list_contributors
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel, Sum, SumPart
from duotrain.training.passes import ROW_KINDS
from duotrain.training.placement.topology import EvenSpans, Pair, split_chunks, split_evenly
from duotrain.training.programs import list_parameter_tasks, list_task_sums
from duotrain.training.row_memory import plan_chunks
from duotrain.worker.links import SumRoute, WorkerLinks
from duotrain.worker.peer_outbox import PeerOutbox
from duotrain.worker.task_turns import TaskTurns


class WorkerContext(NamedTuple):
    model: SplitModel
    server_index: int
    worker_index: int
    links: WorkerLinks


class WorkerTaskPlan:
    """One worker's view of one attempt. routes holds (silo index, route index, row count)."""

    def __init__(self, context: WorkerContext, assignment: Assignment, mailbox: Mailbox) -> None:
        self.model, self.server_index, self.worker_index, self.links = context
        self.assignment = assignment
        self.attempt = attempt = assignment.attempt
        self.mailbox = mailbox
        self.is_plaintext = self.model.job.mode == "plaintext"
        self.topology = self.model.get_topology(
            assignment.table_sizes, attempt.worker_weights, attempt.worker_machines
        )
        self._chunk_plan = plan_chunks(
            self.model, attempt.kind, attempt.chunk_row_count, self.topology, attempt.row_counts
        )
        self.owner_workers = [pair[self.server_index] for pair in self.topology.owners]
        self._outboxes: dict[int, PeerOutbox] = {}
        self.routes: list[tuple[int, int, int]] = []
        self.row_workers: set[int] = set()
        if attempt.kind in ROW_KINDS and self.model.has_server_layers:
            self._assign_rows()
        self.turns = TaskTurns(attempt, (route[0] for route in self.routes))
        chunk_count = sum(len(self.split_route(index, count)) for index, _, count in self.routes)
        row_sums = [Sum.SERVER, Sum.ROW_CHECKS]
        if attempt.kind == "validation" and self.model.hides_logits:
            row_sums.append(Sum.SILO)
        self.term_counts = Counter(dict.fromkeys(row_sums, chunk_count))
        """The number of terms that this worker's tasks add to each sum."""
        self._term_workers: dict[Sum, set[int]] = {name: set() for name in Sum}
        self._term_workers |= dict.fromkeys(row_sums, self.row_workers)
        for task in list_parameter_tasks(self.model, attempt.kind):
            for name in list_task_sums(self.model, attempt.kind, task):
                self._term_workers[name].add(self.owner_workers[task.owner_index])
                self.term_counts[name] += self.is_owner(task.owner_index)
        self.collected_owners = set(filter(self.is_owner, range(self.model.owner_count)))
        self.recipients: Container[int] = range(len(assignment.table_sizes))
        """The silos whose parts of collected_owners this worker collects, and sends them."""
        self._collectors: list[int] = []
        """Each silo's collector at this server, unless those are the owners."""
        if self.topology.collects_on_routes and not attempt.has_owner_collectors:
            self._collectors = [pairs[0][self.server_index] for pairs in self.topology.routes]
            self.recipients = {i for i, w in enumerate(self._collectors) if w == self.worker_index}
            if self.recipients:  # An owner without any still finishes its own parts.
                self.collected_owners = set(range(self.model.owner_count))
        participants = attempt.participants if self.collected_owners else ()
        self.collected_silos = {index for index in participants if index in self.recipients}

    def uses_worker(self, worker: NodeId) -> bool:
        """Return whether the worker may have tasks, or shards to send to its siblings."""
        is_sibling = worker.server_index == self.server_index
        has_shards = is_sibling and worker.index in self.assignment.cached_owner_workers
        return has_shards or has_weight(self.attempt.worker_weights, worker)

    def get_sum_route(self) -> SumRoute:
        part_count = len(self.model.list_parts("step", Sum.SILO))
        share, routed_bytes = None, self.model.get_routed_bytes(self.attempt.kind)
        if self._collectors:
            share = self.model.get_link_share(self.server_index)
        else:
            part_count = -(-part_count // self.model.owner_count)
        return SumRoute(self.recipients, part_count, share, self.collected_silos, routed_bytes)

    def split_route(self, silo_index: int, row_count: int) -> EvenSpans:
        plan = self._chunk_plan
        if silo_index in self.attempt.slow_silos:
            plan = plan.shorten_chunks()
        return split_chunks(row_count, plan.row_count)

    def is_owner(self, owner_index: int) -> bool:
        return self.owner_workers[owner_index] == self.worker_index

    def get_peer(self, pair: Pair) -> ExclusiveLink:
        return self.links.peers[pair[1 - self.server_index]]

    def get_outbox(self, pair: Pair) -> PeerOutbox:
        peer_index = pair[1 - self.server_index]
        if peer_index not in self._outboxes:
            self._outboxes[peer_index] = PeerOutbox(self.attempt.id, self.get_peer(pair).send)
        return self._outboxes[peer_index]

    def list_collectors(self) -> set[int]:
        """Return the workers that send a part to silos, unless only its owner does."""
        return set(self._collectors)

    def list_term_silos(self, part: SumPart) -> set[int]:
        """Return the silos whose terms of a part this worker collects."""
        if part.owner_index not in self.collected_owners:
            return set()
        contributors = list_contributors(self.model.job, self.attempt, part.name)
        return self.collected_silos.intersection(contributors)

    def list_summing_workers(self, part: SumPart) -> set[int]:
        """Return the workers that have any term of a part."""
        contributors = list_contributors(self.model.job, self.attempt, part.name)
        if self._collectors:
            return self._term_workers[part.name].union(self._collectors[i] for i in contributors)
        return self._term_workers[part.name] | {self.owner_workers[part.owner_index]}

    def _is_member(self, pair: Pair) -> bool:
        return pair[self.server_index] == self.worker_index

    def _assign_rows(self) -> None:
        kept_silos = set(self.attempt.kept_silos)
        for silo_index in self.attempt.participants:
            pairs, row_count = self.topology.routes[silo_index], self.attempt.row_counts[silo_index]
            spans = split_evenly(row_count, len(pairs)) if pairs[1:] else [slice(0, row_count)]
            for route_index, span in enumerate(spans):
                if span.stop > span.start:
                    self.row_workers.add(pairs[route_index][self.server_index])
                    if self._is_member(pairs[route_index]) and silo_index not in kept_silos:
                        self.routes.append((silo_index, route_index, span.stop - span.start))


def get_share(value: Any) -> Words:
    """Return this server's share of a tensor without an offset, or the tensor in plaintext mode."""
    share: Words = evaluate_part(value.to_shared().part) if isinstance(value, Secret) else value
    return share
