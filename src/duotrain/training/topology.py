"""Which workers serve which rows and shards, and which silo deals for which parameter task.

A route is a share of one silo's rows, which one worker of each server serves. A large silo has
several. Every party derives all of this from the silos' table sizes and the attempt's worker
weights. None of it affects the result.
"""

import itertools
from collections.abc import Mapping, Sequence

from duotrain.config.consortium import Consortium
from duotrain.config.job import Job
from duotrain.nn.module_fingerprint import list_factories

ROUTE_ROW_COUNT = 256
MAX_ROUTE_COUNT = 16
MAX_UNGROUPED_SILO_COUNT = 32
MAX_WORKER_WEIGHT = 4
CHUNK_ROW_COUNT = 144
"""Two chunks per route overlap the upload of one with the download of the other."""
LOCAL_CHUNK_ROW_COUNT = 3 * ROUTE_ROW_COUNT // 2
"""Without a link to keep busy, one chunk per route saves a task's fixed cost."""
CHUNK_WINDOW = 8
"""The number of a route's chunks that are in progress at a time, which bounds memory."""


Pair = tuple[int, int]
"""A worker index at the orchestrator, and one at the helper."""


def allows_worker_weights(silo_count: int, worker_count: int) -> bool:
    """Return whether an attempt may have worker weights. All parties get the same result."""
    return worker_count > 1 and silo_count <= MAX_UNGROUPED_SILO_COUNT


def is_balanced(consortium: Consortium) -> bool:
    """Return whether this node opens the links with which any two workers may form a pair.

    Otherwise a worker's only peer has the same index. Each node's file may have other addresses,
    so no node may expect the same result from another.
    """
    host_counts = [len({worker.host for worker in server.workers}) for server in consortium.servers]
    worker_count = len(consortium.helper.workers)
    return max(host_counts) > 1 and allows_worker_weights(len(consortium.silos), worker_count)


def is_remote(consortium: Consortium) -> bool:
    """Return whether the two servers' workers are on different hosts, so that rounds take time."""
    first, second = ({worker.host for worker in server.workers} for server in consortium.servers)
    return first != second


def list_chunk_row_counts(job: Job) -> list[int]:
    """A `torch` layer rounds its gradient once per chunk, so its job allows only one size."""
    return [CHUNK_ROW_COUNT] if list_factories(job) else [CHUNK_ROW_COUNT, LOCAL_CHUNK_ROW_COUNT]


def choose_chunk_row_count(job: Job, consortium: Consortium) -> int:
    return CHUNK_ROW_COUNT if is_remote(consortium) else max(list_chunk_row_counts(job))


def assign_routes(
    table_sizes: Sequence[int], batch_size: int, worker_count: int, weights: Sequence[int] = ()
) -> list[list[int]]:
    """Return each silo's routes as one server's worker indexes. Weights change no count."""
    total_size = sum(table_sizes)
    loads, silo_indexes = [], []
    for silo_index, size in enumerate(table_sizes):
        row_count = batch_size * size / total_size
        count = min(MAX_ROUTE_COUNT, max(1, round(row_count / ROUTE_ROW_COUNT)))
        # A task costs as much as some dozens of rows, and a tiny silo is absent from most steps.
        loads += [row_count / count + 32 * min(1, row_count)] * count
        silo_indexes += [silo_index] * count
    routes: list[list[int]] = [[] for _ in table_sizes]
    workers = assign_loads(loads, weights or [1] * worker_count)
    for silo_index, worker_index in zip(silo_indexes, workers, strict=True):
        routes[silo_index].append(worker_index)
    return routes


def assign_loads(loads: Sequence[float], weights: Sequence[int]) -> list[int]:
    """Return a worker index per load. The largest load goes where it would finish first."""
    totals = {index: 0.0 for index, weight in enumerate(weights) if weight}
    workers = [0] * len(loads)
    for position in sorted(range(len(loads)), key=loads.__getitem__, reverse=True):
        load = loads[position]
        _, workers[position] = min(((total + load) / weights[i], i) for i, total in totals.items())
        totals[workers[position]] += load
    return workers


class Topology:
    """The pair of workers for each route, for each owner of shards and parts, and for each silo.

    A silo sends each part of its terms to a collector, and gets that part of the sum from it. With
    few silos, the collector is the part's owner. With many, and workers that own nothing, the
    workers form groups of owner_count, and each group collects for some of the silos. weights is
    empty, or has a list for each server.
    """

    def __init__(
        self,
        table_sizes: Sequence[int],
        batch_size: int,
        worker_count: int,
        owner_count: int,
        weights: Sequence[Sequence[int]] = (),
    ) -> None:
        weights = weights or [[1] * worker_count] * 2
        routes = [assign_routes(table_sizes, batch_size, worker_count, item) for item in weights]
        self.routes = [list(zip(*item, strict=True)) for item in zip(*routes, strict=True)]
        first, second = (assign_loads([1.0] * owner_count, item) for item in weights)
        self.owners: list[Pair] = list(zip(first, second, strict=True))
        self.groups = [self.owners]
        """For each group, the collector of each owner's parts."""
        if len(table_sizes) > MAX_UNGROUPED_SILO_COUNT:
            for start in range(owner_count, worker_count - owner_count + 1, owner_count):
                self.groups.append([(index, index) for index in range(start, start + owner_count)])
        self.group_indexes = [
            pairs[0][0] // owner_count % len(self.groups) for pairs in self.routes
        ]

    def get_collectors(self, silo_index: int) -> list[Pair]:
        return self.groups[self.group_indexes[silo_index]]


def split_evenly(size: int, count: int) -> list[slice]:
    edges = [size * index // max(count, 1) for index in range(count + 1)]
    return [slice(*pair) for pair in itertools.pairwise(edges)]


def split_chunks(row_count: int, chunk_row_count: int = CHUNK_ROW_COUNT) -> list[slice]:
    return split_evenly(row_count, -(-row_count // chunk_row_count))


def choose_dealers(
    loads: Mapping[int, float], task_costs: Sequence[float], unit_times: Mapping[int, float]
) -> list[int]:
    """Return a silo index per task. The costliest goes to the participant that finishes it first.

    unit_times has each participant's time for one unit of load, in any one scale.
    """
    totals, dealers = dict(loads), [0] * len(task_costs)
    for task_index in sorted(range(len(task_costs)), key=task_costs.__getitem__, reverse=True):
        cost = task_costs[task_index]
        times = (((total + cost) * unit_times[index], index) for index, total in totals.items())
        _, dealers[task_index] = min(times)
        totals[dealers[task_index]] += cost
    return dealers
