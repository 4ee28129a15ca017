"""The memory of the rows that a worker has in progress, and the budget that bounds it."""

import math
import sys
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from duotrain.config.job import LinearSpec
from duotrain.nn.metrics.shared_metrics import WORDS_PER_ROW
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import CHUNK_ROW_COUNT, CHUNK_WINDOW, Topology

WORDS_PER_INPUT, WORDS_PER_UNIT = 2, 7
"""Fitted to a worker's memory in forward passes; see journal/bugs/validation-memory.md."""
MIN_BUDGET_BYTES, MAX_BUDGET_BYTES = 2**26, 2**30
"""journal/row-budget.md has the speed that a lower maximum costs."""
LOAD_IMBALANCE = 1.25
"""A worker's budget for a step allows this multiple of an equal share of the batch."""
MIN_CHUNK_ROW_COUNT = 8
SLOW_CHUNK_ROW_COUNT = 48
"""On a slow link, even a route of few rows gains if its uploads overlap its downloads."""


class ChunkPlan(NamedTuple):
    """The most rows of one row task, and the most tasks of one route that are in progress."""

    row_count: int
    window_size: int

    def shorten_chunks(self) -> "ChunkPlan":
        """Return the plan of a silo with a slow link, which has no more rows in progress."""
        row_count = min(self.row_count, SLOW_CHUNK_ROW_COUNT)
        window_size = self.row_count * self.window_size // row_count
        return ChunkPlan(row_count, min(window_size, CHUNK_WINDOW))


def estimate_row_bytes(model: SplitModel, kind: str = "validation") -> int:
    """Return a worker's memory for the material and tensors of one row."""
    layers = model.job.model.server
    unit_count = sum(layer.out_features for layer in layers if isinstance(layer, LinearSpec))
    words_per_unit = WORDS_PER_UNIT if model.job.mode == "secure" else 1
    if kind == "step" and model.fused is None:
        words_per_unit *= 2  # For the backward pass.
    input_words = WORDS_PER_INPUT * model.silo.output_width * model.has_server_layers
    metric_words = WORDS_PER_ROW * (kind == "validation" and model.hides_logits)
    row_bytes = WORD_BYTES * (input_words + words_per_unit * unit_count + metric_words)
    return row_bytes + model.get_loss_material_bytes() * (kind == "step")


def get_row_budget(model: SplitModel, kind: str) -> int:
    """Return how many rows of one attempt a worker may have in progress."""
    row_bytes = max(1, estimate_row_bytes(model, kind))
    row_count = model.job.training.batch_size / model.worker_count
    if kind == "step":
        row_count *= LOAD_IMBALANCE
    return int(min(max(row_count * row_bytes, MIN_BUDGET_BYTES), MAX_BUDGET_BYTES) // row_bytes)


def get_min_route_row_count(model: SplitModel) -> int:
    """Return the rows that every route may have in progress, even if they exceed the budget.

    A `torch` layer's float results may depend on the chunk size, so its chunks never shrink.
    """
    return CHUNK_ROW_COUNT if list_factories(model.job) else MIN_CHUNK_ROW_COUNT


def plan_chunks(
    model: SplitModel, kind: str, max_row_count: int, topology: Topology, row_counts: Sequence[int]
) -> ChunkPlan:
    """Return the largest plan within every worker's budget. Silos and workers get the same one.

    row_counts holds each silo's rows in the attempt. Each route has its own window, because in a
    window that routes share, a paused silo would block the others.
    """
    route_limit, row_budget = max_row_count * CHUNK_WINDOW, get_row_budget(model, kind)
    if model.has_server_layers and sum(row_counts) > row_budget:
        for route_sizes in _list_route_sizes(topology, row_counts):
            route_limit = min(route_limit, _divide_budget(row_budget, route_sizes))
    route_limit = max(route_limit, get_min_route_row_count(model))
    if list_factories(model.job):
        return ChunkPlan(max_row_count, route_limit // max_row_count)
    window_size = math.ceil(route_limit / max_row_count)
    return ChunkPlan(route_limit // window_size, window_size)


def _list_route_sizes(topology: Topology, row_counts: Sequence[int]) -> list[list[int]]:
    """Return the row counts of the routes of each worker of either server."""
    sizes = defaultdict(list)
    for pairs, row_count in zip(topology.routes, row_counts, strict=True):
        for pair in pairs:
            for worker in enumerate(pair):
                sizes[worker].append(math.ceil(row_count / len(pairs)))
    return list(sizes.values())


def _divide_budget(row_budget: int, route_sizes: Sequence[int]) -> int:
    """Return the largest limit per route that fits. A small route leaves its rest to the others."""
    for index, size in enumerate(sorted(route_sizes)):
        if size > (equal_share := row_budget // (len(route_sizes) - index)):
            return equal_share
        row_budget -= size
    return sys.maxsize
