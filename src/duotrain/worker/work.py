"""What a worker derives from an assignment: its tasks, and who sends it which terms."""

import functools
from collections import Counter
from typing import Any, NamedTuple

from duotrain.mpc.lazy_array import evaluate_part
from duotrain.mpc.tensors import Secret
from duotrain.protocol.data_messages import Assignment
from duotrain.protocol.sharing import list_contributors
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel, Sum, SumPart
from duotrain.training.passes import ROW_KINDS
from duotrain.training.programs import list_parameter_tasks, list_task_sums
from duotrain.training.topology import Topology, split_chunks, split_evenly
from duotrain.worker.links import WorkerLinks
from duotrain.worker.peer_outbox import PeerOutbox


class WorkerContext(NamedTuple):
    model: SplitModel
    server_index: int
    worker_index: int
    links: WorkerLinks


class Work:
    """One worker's view of one attempt. routes holds (silo index, route index, row count)."""

    def __init__(self, context: WorkerContext, assignment: Assignment, mailbox: Mailbox) -> None:
        self.model, self.server_index, self.worker_index, self.links = context
        self.assignment = assignment
        self.attempt = attempt = assignment.attempt
        self.mailbox = mailbox
        self.is_plaintext = self.model.job.mode == "plaintext"
        self.topology = _create_topology(self.model, tuple(assignment.table_sizes))
        self.routes: list[tuple[int, int, int]] = []
        self.row_workers: set[int] = set()
        if attempt.kind in ROW_KINDS and self.model.has_server_layers:
            self._assign_rows()
        chunk_count = sum(len(split_chunks(row_count)) for *_, row_count in self.routes)
        self.term_counts = Counter({Sum.SERVER: chunk_count, Sum.ROW_CHECKS: chunk_count})
        """The number of terms that this worker's tasks add to each sum."""
        self._term_workers: dict[Sum, set[int]] = {name: set() for name in Sum}
        self._term_workers[Sum.SERVER] = self._term_workers[Sum.ROW_CHECKS] = self.row_workers
        for task in list_parameter_tasks(self.model, attempt.kind):
            for name in list_task_sums(self.model, attempt.kind, task):
                self._term_workers[name].add(task.worker_index)
                self.term_counts[name] += task.worker_index == self.worker_index
        self._first_collectors = {
            silo_index: self.topology.get_collector(silo_index, 0)
            for silo_index in attempt.participants
        }
        own_first = self.worker_index - self.worker_index % self.model.owner_count
        self.collected_silos = {
            index for index, first in self._first_collectors.items() if first == own_first
        }
        """The participants for which this worker is a collector."""

    @functools.cached_property
    def peer_outbox(self) -> PeerOutbox:
        return PeerOutbox(self.attempt.id, self.links.peer.send)

    def list_term_silos(self, part: SumPart) -> set[int]:
        """Return the silos whose terms of a part this worker collects."""
        if part.owner_index != self.worker_index % self.model.owner_count:
            return set()
        contributors = list_contributors(self.model.job, self.attempt, part.name)
        return self.collected_silos.intersection(contributors)

    def list_summing_workers(self, part: SumPart) -> set[int]:
        """Return the workers that have any term of a part."""
        contributors = list_contributors(self.model.job, self.attempt, part.name)
        firsts = set(map(self._first_collectors.__getitem__, contributors))
        return self._term_workers[part.name] | {first + part.owner_index for first in firsts}

    def _assign_rows(self) -> None:
        for silo_index in self.attempt.participants:
            workers, row_count = (
                self.topology.routes[silo_index],
                self.attempt.row_counts[silo_index],
            )
            spans = split_evenly(row_count, len(workers)) if workers[1:] else [slice(0, row_count)]
            for route_index, span in enumerate(spans):
                if span.stop > span.start:
                    self.row_workers.add(workers[route_index])
                    if workers[route_index] == self.worker_index:
                        self.routes.append((silo_index, route_index, span.stop - span.start))


def get_share(value: Any) -> Words:
    """Return this server's share of a tensor without an offset, or the tensor in plaintext mode."""
    share: Words = evaluate_part(value.to_shared().part) if isinstance(value, Secret) else value
    return share


@functools.lru_cache(maxsize=1)
def _create_topology(model: SplitModel, table_sizes: tuple[int, ...]) -> Topology:
    return model.create_topology(table_sizes)
