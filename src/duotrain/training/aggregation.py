"""The work on batch sums: range checks and the gradient norm.

A coordinator holds additive shares and the reference holds values. Both apply only linear
operations to them and leave the rest to `Aggregator.run_program`.
"""

from typing import Protocol

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.concurrency import run_all
from duotrain.errors import RangeError
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum


class Aggregator(Protocol):
    async def get_sum(self, name: Sum) -> Words:
        """Wait for a sum over the whole batch."""

    async def run_program(self, name: str, operands: Words) -> Words:
        """Run one of programs.py on slices of the columns, and join the results' columns."""

    async def open_verdict(self, bits: Words) -> Words:
        """Return which range checks failed: the only plaintext that a server computes."""

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        """Make value a payload of the attempt's record."""


async def check_ranges(aggregator: Aggregator, model: SplitModel, state: Words, kind: str) -> None:
    """Raise RangeError unless the weights and the batch's guard values are within their limits."""
    if not model.server.layout.size:
        return
    row_guards = model.get_row_guards(kind)
    weight_values = await aggregator.run_program("measure_weights", state[:1])
    server_sum = await aggregator.get_sum(Sum.SERVER)
    row_values = server_sum[None, len(server_sum) - len(row_guards) :]
    bits = await aggregator.run_program("compare_guards", np.hstack([weight_values, row_values]))
    verdict = await aggregator.open_verdict(bits[0])
    for guard, has_failed in zip(model.server.weight_guards + row_guards, verdict, strict=True):
        if has_failed:
            raise RangeError(guard.message)


async def compute_clip_factor(aggregator: Aggregator, model: SplitModel) -> Words:
    async def sum_squares(name: Sum, program_name: str, size: int) -> list[Words]:
        if not size:
            return []
        gradient = (await aggregator.get_sum(name))[None, :size]
        return [await aggregator.run_program(program_name, gradient)]

    server_terms, silo_terms = await run_all(
        [
            sum_squares(Sum.SERVER, "square_server_gradient", model.server.layout.size),
            sum_squares(Sum.SILO, "square_silo_gradient", model.silo.layout.size),
        ]
    )
    total = np.hstack(server_terms + silo_terms).sum(1, keepdims=True)
    return (await aggregator.run_program("compute_clip_factor", total)).ravel()
