"""Divides an attempt's rows and contributions among a server's workers."""

from collections import defaultdict
from typing import NamedTuple

from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.protocol import messages
from duotrain.protocol.sharing import list_contributions
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import ROW_KINDS
from duotrain.training.run_layout import RunLayout
from duotrain.training.topology import split_evenly


class AssignedWork(NamedTuple):
    """The indexes of the workers that have rows, and of those that report each partial sum."""

    row_workers: list[int]
    summing_workers: dict[Sum, set[int]]


def assign_work(
    model: SplitModel, layout: RunLayout, attempt: messages.Attempt, workers: WorkerPool
) -> AssignedWork:
    """Send each worker its assignment."""
    sum_sizes = model.get_sum_sizes(attempt.kind)
    summing_workers: dict[Sum, set[int]] = {name: set() for name in Sum}
    routes_by_worker = defaultdict(list)
    contributors: dict[int, dict[Sum, list[int]]] = defaultdict(lambda: defaultdict(list))
    for silo_index in attempt.participants:
        routes = layout.routes[silo_index]
        for name in list_contributions(model.job, attempt, silo_index, sum_sizes):
            contributors[routes[0]][name].append(silo_index)
            summing_workers[name].add(routes[0])
        if attempt.kind in ROW_KINDS and model.has_server_layers:
            spans = split_evenly(attempt.row_counts[silo_index], len(routes))
            for route_index, span in enumerate(spans):
                if span.stop > span.start:
                    route = silo_index, route_index, span.stop - span.start
                    routes_by_worker[routes[route_index]].append(route)
    if Sum.SERVER in sum_sizes:
        summing_workers[Sum.SERVER].update(routes_by_worker)
    for index, link in enumerate(workers.links):
        work = routes_by_worker.get(index, []), dict(contributors[index])
        link.send(messages.Assignment(attempt.id, attempt.kind, attempt.step, *work))
    return AssignedWork(list(routes_by_worker), summing_workers)
