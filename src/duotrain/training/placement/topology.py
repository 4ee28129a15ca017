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
COLLECTOR_LOAD_ROW_COUNT = 100
"""The cost of one silo's terms and sums, in rows."""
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
_LCG_MULTIPLIER = 6364136223846793005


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
    return consortium.single_host and has_many_workers and not has_many_silos(consortium)


def has_many_silos(consortium: Consortium) -> bool:
    return len(consortium.silos) > MAX_UNGROUPED_SILO_COUNT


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
        is_short = is_fused and is_balanced(consortium) and not has_many_silos(consortium)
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

    def assign_loads(
        self, loads: Sequence[float], partners: Sequence[list[_Partner]], fixed: Mapping[int, int]
    ) -> list[int]:
        """Return a worker index per load. fixed has those of some loads. The largest go first."""
        indexes = [0] * len(loads)
        for i in sorted(range(len(loads)), key=lambda i: (i not in fixed, -loads[i])):
            indexes[i] = fixed[i] if i in fixed else self._choose_worker(loads[i], partners[i])
            self._totals[indexes[i]] += loads[i]
            for partner in partners[i]:
                self.path_loads[partner, self._machines[indexes[i]]] += loads[i]
        return indexes

    def _choose_worker(self, load: float, partners: Sequence[_Partner]) -> int:
        """Return the index of the worker that would finish load first."""
        times = {i: (total + load) / self._weights[i] for i, total in self._totals.items()}
        for partner, index in itertools.product(partners, times):
            path_load = self.path_loads[partner, self._machines[index]]
            times[index] += PATH_LOAD_FACTOR * path_load / MAX_WORKER_WEIGHT
        return min(times, key=times.__getitem__)


def assign_pairs(
    loads: Sequence[float],
    weights: Sequence[Sequence[int]],
    machines: Sequence[Sequence[int]] = (),
    silo_indexes: Sequence[int] = (),
    fixed: Sequence[Mapping[int, int]] = ({}, {}),
) -> list[Pair]:
    """Return a pair per load. fixed has, for each server, the worker indexes of some loads.

    A path between two machines can be slower than their links, as with one tunnel per peer. So with
    machines, loads also avoid the paths that carry other loads (journal/fixed-chain.md).
    """
    first, second = map(_WorkerLoads, weights, machines or [(), ()])
    second.path_loads[("orchestrator", 0), 0] = COORDINATOR_LOAD_FRACTION * sum(loads)
    partners: list[list[_Partner]] = [[] for _ in loads]
    for items, silo_index in zip(partners, silo_indexes if machines else (), strict=False):
        items.append(("silo", silo_index))
    first_indexes = first.assign_loads(loads, partners, fixed[0])
    for items, index in zip(partners, first_indexes if machines else (), strict=False):
        items.append(("orchestrator", machines[0][index]))
    return list(zip(first_indexes, second.assign_loads(loads, partners, fixed[1]), strict=True))


def choose_collector(ordinal: int, weights: Sequence[int], shift: int) -> int:
    """Return the worker for the first route of the silo with this ordinal by size.

    Each silo has a fixed sequence of candidates, and a worker accepts a share of them in proportion
    to its weight. So a change of one weight moves few silos to connections whose TCP windows are
    still small. The first candidates take turns, and each round starts shift workers later.
    """
    round_index, state = ordinal // len(weights), ordinal
    level, index = round_index % MAX_WORKER_WEIGHT, (ordinal + shift * round_index) % len(weights)
    while level * max(weights) >= weights[index] * MAX_WORKER_WEIGHT:
        state = (state * _LCG_MULTIPLIER + 2 * shift + 1) % 2**64
        level, index = divmod((state >> 32) % (MAX_WORKER_WEIGHT * len(weights)), len(weights))
    return index


class Topology:
    """The pair of workers for each route, for each owner of shards and parts, and for each silo.

    A silo sends each part of its terms to a collector, and gets that part of the sum from it. The
    collector is the part's owner, or with collects_on_routes the pair of the silo's first route.
    weights and machines are empty, or have a list for each server.
    """

    def __init__(
        self,
        table_sizes: Sequence[int],
        batch_size: int,
        worker_count: int,
        owner_count: int,
        weights: Sequence[Sequence[int]] = (),
        machines: Sequence[Sequence[int]] = (),
        collects_on_routes: bool = False,
    ) -> None:
        weights = weights or [[1] * worker_count] * 2
        self.collects_on_routes = collects_on_routes
        silo_indexes, loads = map(list, zip(*list_routes(table_sizes, batch_size), strict=True))
        fixed: list[dict[int, int]] = [{}, {}]
        if self.collects_on_routes:
            positions = [i for i, s in enumerate(silo_indexes) if not i or silo_indexes[i - 1] != s]
            positions.sort(key=loads.__getitem__, reverse=True)
            for ordinal, position in enumerate(positions):
                loads[position] += COLLECTOR_LOAD_ROW_COUNT
                fixed[0][position] = choose_collector(ordinal, weights[0], shift=0)
                # With several machines, the pairs spread over all paths between them.
                fixed[1][position] = choose_collector(ordinal, weights[1], shift=bool(machines))
        self.routes: list[list[Pair]] = [[] for _ in table_sizes]
        route_pairs = assign_pairs(loads, weights, machines, silo_indexes, fixed)
        for silo_index, pair in zip(silo_indexes, route_pairs, strict=True):
            self.routes[silo_index].append(pair)
        self.owners = assign_pairs([1.0] * owner_count, weights, machines)

    def get_collectors(self, silo_index: int, has_owner_collectors: bool = False) -> list[Pair]:
        """Return the silo's collector of each owner's parts."""
        if self.collects_on_routes and not has_owner_collectors:
            return self.routes[silo_index][:1] * len(self.owners)
        return self.owners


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
