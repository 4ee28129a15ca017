"""Which worker pair serves which rows, and which silo deals for which parameter task.

A route is one silo's connection to one worker pair. A large silo has several. Every party derives
the routes from the silos' table sizes. None of this affects the result.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Mapping, Sequence

ROUTE_ROW_COUNT = 256
MAX_ROUTE_COUNT = 16
CHUNK_ROW_COUNT = 144
"""Two chunks per route overlap the upload of one with the download of the other."""
CHUNK_WINDOW = 8
"""The number of a route's chunks that are in progress at a time, which bounds memory."""


def assign_routes(
    table_sizes: Sequence[int], batch_size: int, worker_count: int
) -> list[list[int]]:
    """Return each silo's routes as worker indexes. The heaviest route takes the lightest worker.

    The largest silo finishes last, so its sums go to worker 0, which should share its machine
    with the coordinator.
    """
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
    first_worker = routes[table_sizes.index(max(table_sizes))][0]
    swap = {first_worker: 0, 0: first_worker}
    return [[swap.get(index, index) for index in indexes] for indexes in routes]


def split_evenly(size: int, count: int) -> list[slice]:
    edges = [size * index // max(count, 1) for index in range(count + 1)]
    return [slice(*pair) for pair in itertools.pairwise(edges)]


def split_chunks(row_count: int, chunk_row_count: int = CHUNK_ROW_COUNT) -> list[slice]:
    return split_evenly(row_count, -(-row_count // chunk_row_count))


def choose_dealers(
    routes: Sequence[Sequence[int]], row_counts: Mapping[int, int], task_count: int
) -> list[tuple[int, int]]:
    """Return a (silo index, route index) per task: idle workers first, then idle uplinks.

    row_counts has the participants. Two update tasks on one worker would delay every row.
    """
    contributors = heapq.nsmallest(4 * task_count, row_counts, key=row_counts.__getitem__)
    candidates = [(silo, route) for silo in contributors for route in range(len(routes[silo]))]
    worker_loads: Counter[int] = Counter()
    silo_loads: Counter[int] = Counter()

    def get_cost(candidate: tuple[int, int]) -> tuple[int, float]:
        silo, route = candidate
        silo_load = silo_loads[silo] + row_counts[silo] / ROUTE_ROW_COUNT
        return worker_loads[routes[silo][route]], silo_load

    dealers = []
    for _ in range(task_count):
        silo, route = min(candidates, key=get_cost)
        worker_loads[routes[silo][route]] += 1
        silo_loads[silo] += 1
        dealers.append((silo, route))
    return dealers
