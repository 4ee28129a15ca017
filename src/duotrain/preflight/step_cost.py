"""Counts the bytes, rounds and processor time of a step by running its programs on zeros.

The dry run uses the real dealer and the real secondary server, which needs no material. So the
figures follow the protocol without a second description of it.
"""

import contextlib
import time
from dataclasses import dataclass

import numpy as np

from duotrain.data.rows import Rows
from duotrain.mpc.dealer import DealerEngine
from duotrain.mpc.engine import Shape
from duotrain.mpc.lazy_array import LazyArray
from duotrain.mpc.plain import run_immediately
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import DealerMasked, Masked, Secret, Shared
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.training.dealer_ports import DealerParameterPort, DealerRowPort
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import (
    ParameterPort,
    ParameterTask,
    TaskContext,
    list_parameter_tasks,
)
from duotrain.training.shards import Shard
from duotrain.training.silo_data import Chunk
from duotrain.training.topology import CHUNK_ROW_COUNT

_REPEAT_COUNT = 3
_NAMES = {"run_shard": "update", "check_ranges": "compare_guards"}


@dataclass
class Cost:
    """The cost of parallel tasks. The `early_` fields are for material dealt a step ahead."""

    task_count: int = 0
    early_silo_seconds: float = 0.0
    early_upload_bytes: float = 0.0
    upload_bytes: float = 0.0
    download_bytes: float = 0.0
    peer_bytes: float = 0.0
    """Both directions between the servers together."""
    round_count: int = 0
    silo_seconds: float = 0.0
    server_seconds: float = 0.0


@dataclass(frozen=True)
class StepCost:
    """`chunk` is for `chunk_row_count` rows. `programs` has a step's parameter programs by name."""

    chunk_row_count: int
    chunk: Cost
    programs: dict[str, Cost]
    server_sum_bytes: int
    """One silo's term of the server sum."""
    silo_sum_bytes: int
    weight_bytes: int
    """The masked weights that each worker with rows receives."""


class _EchoLink:
    """A ServerLink whose peer returns each message. What it never returns is for the owner."""

    def __init__(self, cost: Cost) -> None:
        self._cost = cost
        self._last_words: Words = np.empty(0, np.int64)

    def send_to_peer(self, words: Words) -> None:
        self._last_words = words
        self._cost.peer_bytes += words.nbytes
        self._cost.download_bytes += words.nbytes

    async def receive_from_peer(self) -> Words:
        self._cost.peer_bytes += self._last_words.nbytes
        self._cost.download_bytes -= self._last_words.nbytes
        return self._last_words.flatten()

    def send_to_owner(self, words: Words) -> None:
        self._cost.download_bytes += words.nbytes

    async def receive_material(self, phase: int) -> Words:
        raise RuntimeError("the secondary server expands all its material from its seed")


def measure_step_cost(model: SplitModel) -> StepCost:
    """Return the cost in secure mode, with the times of the fastest of a few runs."""
    row_count = min(CHUNK_ROW_COUNT, model.job.training.batch_size)
    chunk_costs = [_measure_chunk(model, row_count) for _ in range(_REPEAT_COUNT)]
    program_costs: dict[str, Cost] = {}
    for task in list_parameter_tasks(model, "step"):
        _add_parameter_task(
            program_costs.setdefault(_NAMES.get(task.program.__name__, ""), Cost()), model, task
        )
    fastest = min(chunk_costs, key=lambda cost: cost.silo_seconds + cost.server_seconds)
    sizes, ring = model.get_sum_sizes("step"), model.get_ring("step")
    return StepCost(
        chunk_row_count=row_count,
        chunk=fastest,
        programs=program_costs,
        server_sum_bytes=WORD_BYTES * ring.count_packed_words((sizes.get(Sum.SERVER, 0),)),
        silo_sum_bytes=WORD_BYTES * sizes.get(Sum.SILO, 0),
        weight_bytes=WORD_BYTES
        * ring.count_packed_words((model.count_weight_rows("step") * model.server.layout.size,)),
    )


def _measure_chunk(model: SplitModel, row_count: int) -> Cost:
    cost, data = Cost(task_count=1), model.job.data
    rows = Rows(
        np.zeros((row_count, len(data.numeric)), np.int64),
        np.zeros((row_count, len(data.categorical)), np.int64),
        np.zeros(row_count),
    )
    silo_weights = model.silo.encode_weights(model.silo.create_initial_weights())
    zeros = np.zeros(model.server.layout.size, np.int64)
    row_pass, ring = get_row_pass(model, "step"), model.get_ring("step")
    owner = row_pass.own_rows(
        model, silo_weights, Chunk(rows, np.arange(row_count)), 1, np.zeros_like(silo_weights)
    )
    program = row_pass.run_rows
    start_time = time.thread_time()
    inputs = next(owner, ())
    if model.has_server_layers:
        dealer, server = _create_engines(cost, ring)
        mask: Secret = DealerMasked(LazyArray.from_words(zeros), lambda: zeros)
        dealer_start_time = time.thread_time()
        port = DealerRowPort([mask, mask])
        run_immediately(program(dealer, model, port, row_count))
        cost.early_upload_bytes = _count_bytes(dealer.take_independent_material())
        cost.early_silo_seconds = time.thread_time() - dealer_start_time
        widths = [model.server.plan.output_width, model.server.input_width]
        if model.fused is not None:
            widths = [model.server.input_width + 1, 0]
        for phase in range(row_pass.input_count):
            cost.upload_bytes += _count_bytes(dealer.take_input_material(inputs))
            if phase < row_pass.reveal_count:
                dealer.take_output_decoder()
            with contextlib.suppress(StopIteration):
                inputs = owner.send(np.zeros((row_count, widths[phase]), np.int64))
        port.add_offsets(
            {name: zeros[:size].copy() for name, size in model.get_sum_sizes("step").items()}
        )
        server_start_time = time.thread_time()
        run_immediately(
            program(server, model, DealerRowPort([Masked(zeros, zeros, 1)] * 2), row_count)
        )
        cost.server_seconds = time.thread_time() - server_start_time
        cost.round_count = server.round_count
    total_seconds = time.thread_time() - start_time
    cost.silo_seconds = total_seconds - cost.early_silo_seconds - cost.server_seconds
    return cost


class _ZeroPort:
    """A server's `ParameterPort` whose inputs are zeros."""

    async def load(self, name: str, shape: Shape) -> Secret:
        return Shared(np.zeros(shape, np.int64))

    async def get_sum(self, name: Sum, size: int) -> Secret:
        return Shared(np.zeros(size, np.int64))

    def add_term(self, name: Sum, term: Secret, indexes: Words | None = None) -> None:
        pass

    def store(self, name: str, value: Secret) -> None:
        pass

    async def publish_weights(self, row_index: int, weights: Secret) -> Secret:
        zeros = np.zeros(weights.shape, np.int64)
        return Masked(zeros, zeros, 1)


def _add_parameter_task(cost: Cost, model: SplitModel, task: ParameterTask) -> None:
    def time_program(engine: DealerEngine | ServerEngine, port: ParameterPort[Secret]) -> float:
        start_time = time.thread_time()
        run_immediately(task.program(TaskContext(model, "step", 2, task.part_index), engine, port))
        return time.thread_time() - start_time

    def draw_mask(row_index: int, shard: Shard | None) -> Words:
        return np.zeros(shard.size if shard else 0, np.int64)

    dealer, server = _create_engines(cost)
    cost.task_count += 1
    cost.early_silo_seconds += time_program(
        dealer, DealerParameterPort(model, task.part_index, draw_mask)
    )
    cost.early_upload_bytes += _count_bytes(dealer.take_independent_material())
    cost.server_seconds += time_program(server, _ZeroPort())
    cost.round_count = max(cost.round_count, server.round_count)


def _create_engines(cost: Cost, ring: Ring = FULL_RING) -> tuple[DealerEngine, ServerEngine]:
    seeds = [Seed.generate(), Seed.generate()]
    dealer = DealerEngine([Stream(seed) for seed in seeds], 0, ring)
    return dealer, ServerEngine(1, 0, Stream(seeds[1]), _EchoLink(cost), ring)


def _count_bytes(arrays: list[Words]) -> int:
    return sum(array.nbytes for array in arrays)
