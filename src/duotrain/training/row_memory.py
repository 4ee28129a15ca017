"""The memory of the rows that a worker has in progress, and its bound in a validation."""

from typing import NamedTuple

from duotrain.config.job import LinearSpec
from duotrain.nn.module_fingerprint import list_factories
from duotrain.nn.shared_metrics import WORDS_PER_ROW
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.topology import CHUNK_WINDOW

WORDS_PER_INPUT, WORDS_PER_UNIT = 2, 7
"""Fitted to a worker's memory in forward passes; see journal/bugs/validation-memory.md."""
VALIDATION_BYTES_PER_WORKER = 2**26
MIN_CHUNK_ROW_COUNT = 8


class ChunkPlan(NamedTuple):
    """The most rows of one row task, and the most tasks of one route that are in progress."""

    row_count: int
    window_size: int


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


def plan_chunks(model: SplitModel, kind: str, max_row_count: int, route_count: int) -> ChunkPlan:
    """Silos and workers derive the same plan. route_count is that of all silos together.

    A validation has about one batch in progress, or more if VALIDATION_BYTES_PER_WORKER allows.
    """
    if kind != "validation" or not model.has_server_layers:
        return ChunkPlan(max_row_count, CHUNK_WINDOW)
    budget_bytes = VALIDATION_BYTES_PER_WORKER * min(model.worker_count, route_count)
    total_row_count = max(model.job.training.batch_size, budget_bytes // estimate_row_bytes(model))
    route_row_count = max(MIN_CHUNK_ROW_COUNT, total_row_count // route_count)
    # A `torch` layer's float results may depend on the chunk size.
    row_count = max_row_count if list_factories(model.job) else min(max_row_count, route_row_count)
    return ChunkPlan(row_count, min(CHUNK_WINDOW, max(1, round(route_row_count / row_count))))
