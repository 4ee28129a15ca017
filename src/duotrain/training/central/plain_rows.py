"""Both sides of a chunk of rows in central training."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.silo_rows.silo_data import Chunk

CHUNK_ROW_COUNT = 256


class RowInputs(NamedTuple):
    """What all chunks of one pass have in common."""

    kind: str
    step: int
    silo_weights: Words
    server_weights: Sequence[Words]


class PlainRowPort(NamedTuple):
    """The `RowPort` of one chunk."""

    weights: Sequence[Words]
    sums: Mapping[Sum, Words]

    async def load_weights(self, row_index: int = 0) -> Words:
        return self.weights[row_index] if self.weights else np.empty(0, np.int64)

    def add_term(self, name: Sum, parts: Sequence[Words]) -> None:
        remainder = self.sums[name]
        for part in parts:
            remainder[: len(part)] += part
            remainder = remainder[len(part) :]


def create_central_model(job: Job) -> SplitModel:
    return SplitModel(job, worker_count=0, prefers_fusing=False)


def add_chunk_terms(
    model: SplitModel, inputs: RowInputs, chunk: Chunk, sums: Mapping[Sum, Words]
) -> list[Words]:
    """Add the chunk's term to each of SILO_TERM_SUMS in sums, or raise RangeError.

    Return the key arrays of `get_row_pass`.
    """
    key_arrays: list[Words] = []
    row_pass = get_row_pass(model, inputs.kind, key_arrays)
    owner = row_pass.own_rows(model, inputs.silo_weights, chunk, inputs.step, sums[Sum.SILO])
    if model.has_server_layers:
        port = PlainRowPort(inputs.server_weights, sums)
        run_immediately(row_pass.run_rows(PlainEngine(owner), model, port, len(chunk.indexes)))
    next(owner, None)  # Runs what the owner does after its last input.
    return key_arrays
