"""Which workers serve which rows and shards, and which silo deals for which parameter task.

A route is a share of one silo's rows, which one worker of each server serves. A large silo has
several. Every party derives all of this from the silos' table sizes and the attempt's worker
weights. None of it affects the result.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from duotrain.config.consortium import Consortium
from duotrain.config.job import Job
from duotrain.nn.pytorch.module_fingerprint import list_factories

ROUTE_ROW_COUNT = 256
MAX_ROUTE_COUNT = 16
MAX_UNGROUPED_SILO_COUNT = 32
MAX_BALANCED_SILO_COUNT = 256
"""With worker weights, each of a silo's processes keeps a connection to every worker."""
MIN_LARGE_PART_WORKER_COUNT = 7
MAX_WORKER_WEIGHT = 4
CHUNK_ROW_COUNT = 144
"""Two chunks per route overlap the upload of one with the download of the other."""
FUSED_CHUNK_ROW_COUNT = 96
"""For fused layers, whose tasks have few rounds, on servers with several machines."""
LOCAL_CHUNK_ROW_COUNT = 3 * ROUTE_ROW_COUNT // 2
"""Without a link to keep busy, one chunk per route saves a task's fixed cost."""
CHUNK_WINDOW = 8
"""The number of a route's chunks that are in progress at a time, which bounds memory."""
PATH_LOAD_FACTOR = 0.5
"""The delay from a load on the same two machines, relative to that from one on the same worker."""
COORDINATOR_LOAD_FRACTION = 0.25
"""The bytes between the two coordinators, relative to those of all row tasks."""


Pair = tuple[int, int]
"""A worker index at the orchestrator, and one at the helper."""
_Partner = tuple[Literal["silo", "orchestrator"], int]
"""The other end of a path: a silo by its index, or one of the orchestrator's machines."""


def is_balanced(consortium: Consortium) -> bool:
    """Return whether the workers' weights follow their machines' speeds.

    Each node's file may have other addresses, so no node may expect the same result from another.
    """
    return _count_worker_hosts(consortium) > 1 and len(consortium.silos) <= MAX_BALANCED_SILO_COUNT


def is_remote(consortium: Consortium) -> bool:
    """Return whether the two servers' workers are on different hosts, so that rounds take time."""
    first, second = ({worker.host for worker in server.workers} for server in consortium.servers)
    return first != second


def prefers_direct_reveals(consortium: Consortium) -> bool:
    """With one machine per server, its link is the bottleneck (journal/fast-links.md)."""
    return is_remote(consortium) and _count_worker_hosts(consortium) == 1


def _count_worker_hosts(consortium: Consortium) -> int:
    return max(len({worker.host for worker in server.workers}) for server in consortium.servers)


def prefers_large_parts(consortium: Consortium) -> bool:
    """Return whether fewer messages save more time than more owners would.

    All workers exchange messages with each owner, and on one host those compete with the rows for
    the cores (journal/host-messages.md). With many silos, the sums need all workers.
    """
    has_many_workers = len(consortium.helper.workers) >= MIN_LARGE_PART_WORKER_COUNT
    has_few_silos = len(consortium.silos) <= MAX_UNGROUPED_SILO_COUNT
    return consortium.single_host and has_many_workers and has_few_silos


def list_worker_machines(consortium: Consortium) -> list[list[int]]:
    """Return each server's machine index per worker, or nothing. Machine 0 is the coordinator's."""
    if not is_balanced(consortium):
        return []
    machines = []
    for server in consortium.servers:
        hosts = list(dict.fromkeys(address.host for address in (server.address, *server.workers)))
        machines.append([hosts.index(worker.host) for worker in server.workers])
    return machines


def list_chunk_row_counts(job: Job) -> list[int]:
    """A `torch` layer rounds its gradient once per chunk, so its job allows only one size."""
    other_counts = [] if list_factories(job) else [FUSED_CHUNK_ROW_COUNT, LOCAL_CHUNK_ROW_COUNT]
    return [CHUNK_ROW_COUNT, *other_counts]


def choose_chunk_row_count(
    job: Job, consortium: Consortium, is_fused: bool = False, is_streamed: bool = False
) -> int:
    counts = list_chunk_row_counts(job)
    if is_remote(consortium) and not is_streamed:
        is_short = is_fused and is_balanced(consortium)
        is_short = is_short and len(consortium.silos) <= MAX_UNGROUPED_SILO_COUNT
        return min(counts) if is_short else CHUNK_ROW_COUNT
    return max(counts)


def list_routes(table_sizes: Sequence[int], batch_size: int) -> list[tuple[int, float]]:
    """Return each route's silo index and its load in rows."""
    total_size, routes = sum(table_sizes), []
    for silo_index, size in enumerate(table_sizes):
        row_count = batch_size * size / total_size
        count = min(MAX_ROUTE_COUNT, max(1, round(row_count / ROUTE_ROW_COUNT)))
        # A task costs as much as some dozens of rows, and a tiny silo is absent from most steps.
        routes += [(silo_index, row_count / count + 32 * min(1, row_count))] * count
    return routes


class _WorkerLoads:
    """The loads of one server's workers, and of the paths to their machines if those are known."""

    def __init__(self, weights: Sequence[int], machines: Sequence[int]) -> None:
        self.path_loads: dict[tuple[_Partner, int], float] = defaultdict(float)
        self._weights = weights
        self._machines = machines
        self._totals = {index: 0.0 for index, weight in enumerate(weights) if weight}

    def assign_load(self, load: float, partners: Sequence[_Partner]) -> int:
        """Add load to the worker that would finish it first, and return that worker's index."""
        times = {i: (total + load) / self._weights[i] for i, total in self._totals.items()}
        for partner, index in itertools.product(partners, times):
            path_load = self.path_loads[partner, self._machines[index]]
            times[index] += PATH_LOAD_FACTOR * path_load / MAX_WORKER_WEIGHT
        index = min(times, key=times.__getitem__)
        self._totals[index] += load
        for partner in partners:
            self.path_loads[partner, self._machines[index]] += load
        return index


def assign_pairs(
    loads: Sequence[float],
    weights: Sequence[Sequence[int]],
    machines: Sequence[Sequence[int]] = (),
    silo_indexes: Sequence[int] = (),
) -> list[Pair]:
    """Return a pair per load, and place the largest loads first.

    A path between two machines can be slower than their links, as with one tunnel per peer. So with
    machines, loads also avoid the paths that carry other loads (journal/fixed-chain.md).
    """
    first, second = map(_WorkerLoads, weights, machines or [(), ()])
    second.path_loads[("orchestrator", 0), 0] = COORDINATOR_LOAD_FRACTION * sum(loads)
    pairs = [(0, 0)] * len(loads)
    for position in sorted(range(len(loads)), key=loads.__getitem__, reverse=True):
        partners: list[_Partner] = []
        if machines and silo_indexes:
            partners.append(("silo", silo_indexes[position]))
        index = first.assign_load(loads[position], partners)
        if machines:
            partners.append(("orchestrator", machines[0][index]))
        pairs[position] = index, second.assign_load(loads[position], partners)
    return pairs


class Topology:
    """The pair of workers for each route, for each owner of shards and parts, and for each silo.

    A silo sends each part of its terms to a collector, and gets that part of the sum from it. With
    few silos, the collector is the part's owner. With many, and workers that own nothing, the
    workers form groups of owner_count, and each group collects for some of the silos. weights and
    machines are empty, or have a list for each server.
    """

    def __init__(
        self,
        table_sizes: Sequence[int],
        batch_size: int,
        worker_count: int,
        owner_count: int,
        weights: Sequence[Sequence[int]] = (),
        machines: Sequence[Sequence[int]] = (),
    ) -> None:
        weights = weights or [[1] * worker_count] * 2
        silo_indexes, loads = zip(*list_routes(table_sizes, batch_size), strict=True)
        self.routes: list[list[Pair]] = [[] for _ in table_sizes]
        route_pairs = assign_pairs(loads, weights, machines, silo_indexes)
        for silo_index, pair in zip(silo_indexes, route_pairs, strict=True):
            self.routes[silo_index].append(pair)
        self.owners = assign_pairs([1.0] * owner_count, weights, machines)
        self.groups = [self.owners]
        """For each group, the collector of each owner's parts."""
        if len(table_sizes) > MAX_UNGROUPED_SILO_COUNT:
            spare_workers = [
                [index for index, weight in enumerate(item) if weight and index not in owners]
                for item, owners in zip(weights, zip(*self.owners, strict=True), strict=True)
            ]
            pairs = list(zip(*spare_workers, strict=False))
            for start in range(0, len(pairs) - owner_count + 1, owner_count):
                self.groups.append(pairs[start : start + owner_count])
        groups = {pair[0]: index for index, group in enumerate(self.groups) for pair in group}
        self.group_indexes = [groups.get(pairs[0][0], 0) for pairs in self.routes]

    def get_collectors(self, silo_index: int) -> list[Pair]:
        return self.groups[self.group_indexes[silo_index]]


@dataclass(frozen=True, slots=True)
class EvenSpans:
    """`count` consecutive slices of range(size), computed on access: a validation has millions."""

    size: int
    count: int

    def __len__(self) -> int:
        return self.count

    def __getitem__(self, index: int) -> slice:
        index = range(self.count)[index]
        return slice(self.size * index // self.count, self.size * (index + 1) // self.count)

    def __iter__(self) -> Iterator[slice]:
        return map(self.__getitem__, range(self.count))


def split_evenly(size: int, count: int) -> list[slice]:
    return list(EvenSpans(size, count))


def split_chunks(row_count: int, chunk_row_count: int = CHUNK_ROW_COUNT) -> EvenSpans:
    return EvenSpans(row_count, -(-row_count // chunk_row_count))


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
