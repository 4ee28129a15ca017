"""Which worker pair serves which rows, and which silo deals for which parameter task.

A route is one silo's connection to one worker pair. A large silo has several. Every party derives
the routes from the silos' table sizes. None of this affects the result.
"""

import heapq
import itertools
from collections.abc import Mapping, Sequence

ROUTE_ROW_COUNT = 256
MAX_ROUTE_COUNT = 16
MAX_UNGROUPED_SILO_COUNT = 32
CHUNK_ROW_COUNT = 144
"""Two chunks per route overlap the upload of one with the download of the other."""
CHUNK_WINDOW = 8
"""The number of a route's chunks that are in progress at a time, which bounds memory."""


def assign_routes(
    table_sizes: Sequence[int], batch_size: int, worker_count: int
) -> list[list[int]]:
    """Return each silo's routes as worker indexes. The heaviest route takes the lightest worker."""
    total_size = sum(table_sizes)
    weighted_routes = []
    for silo_index, size in enumerate(table_sizes):
        row_count = batch_size * size / total_size
        count = min(MAX_ROUTE_COUNT, max(1, round(row_count / ROUTE_ROW_COUNT)))
        # A task costs as much as some dozens of rows, and a tiny silo is absent from most steps.
        load = row_count / count + 32 * min(1, row_count)
        weighted_routes += [(-load, silo_index)] * count
    workers = [(0.0, index) for index in range(worker_count)]
    routes: list[list[int]] = [[] for _ in table_sizes]
    for negative_load, silo_index in sorted(weighted_routes):
        load, worker_index = workers[0]
        heapq.heapreplace(workers, (load - negative_load, worker_index))
        routes[silo_index].append(worker_index)
    return routes


class Topology:
    """The workers that each silo talks to.

    A silo sends each part of its terms to a collector, and gets that part of the sum from it. With
    few silos, the collector is the part's owner. With many, and workers that own nothing, the
    workers form groups of owner_count, and each group collects for some of the silos.
    """

    def __init__(
        self, table_sizes: Sequence[int], batch_size: int, worker_count: int, owner_count: int
    ) -> None:
        self.routes = assign_routes(table_sizes, batch_size, worker_count)
        self._owner_count = owner_count
        has_groups = len(table_sizes) > MAX_UNGROUPED_SILO_COUNT
        self._group_count = worker_count // owner_count if has_groups else 1

    def get_collector(self, silo_index: int, owner_index: int) -> int:
        group = self.routes[silo_index][0] // self._owner_count % self._group_count
        return group * self._owner_count + owner_index

    def list_collectors(self, owner_index: int) -> range:
        return range(owner_index, self._group_count * self._owner_count, self._owner_count)


def split_evenly(size: int, count: int) -> list[slice]:
    edges = [size * index // max(count, 1) for index in range(count + 1)]
    return [slice(*pair) for pair in itertools.pairwise(edges)]


def split_chunks(row_count: int, chunk_row_count: int = CHUNK_ROW_COUNT) -> list[slice]:
    return split_evenly(row_count, -(-row_count // chunk_row_count))


def choose_dealers(row_counts: Mapping[int, int], task_costs: Sequence[float]) -> list[int]:
    """Return a silo index per task. The costliest task goes to the participant with least work."""
    loads = [(float(count), silo_index) for silo_index, count in row_counts.items()]
    heapq.heapify(loads)
    dealers = [0] * len(task_costs)
    for task_index in sorted(range(len(task_costs)), key=task_costs.__getitem__, reverse=True):
        load, dealers[task_index] = loads[0]
        heapq.heapreplace(loads, (load + task_costs[task_index], dealers[task_index]))
    return dealers
