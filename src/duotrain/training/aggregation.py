"""The work on parameters and batch sums: the update, range checks and the gradient norm.

A coordinator holds additive shares and the reference holds values. Both apply only linear
operations to them and leave the rest to `Aggregator.run_program`.
"""

from collections.abc import Awaitable, Callable
from typing import Protocol

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.concurrency import run_all
from duotrain.errors import RangeError
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum


class Aggregator(Protocol):
    async def load(self, payload_name: PayloadName) -> Words | None:
        """Return a payload of the newest step or setup record, if that record has it."""

    async def run_update(
        self, state: Words, load_gradient: Callable[[], Awaitable[Words]]
    ) -> Words:
        """Run the program "update" and return the new state. Any row tasks get the new weights.

        The operands are the rows of state, then those of the gradient, which is stored much later.
        """

    async def get_sum(self, name: Sum) -> Words:
        """Wait for a sum over the whole batch."""

    async def run_program(self, name: str, operands: Words) -> Words:
        """Run one of programs.py as tasks on parts of the columns; see `join_outputs`."""

    async def open_verdict(self, bits: Words) -> Words:
        """Return which range checks failed: the only plaintext that a server computes."""

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        """Make value a payload of the attempt's record."""

    async def store_sum(self, payload_name: PayloadName, name: Sum, size: int) -> None:
        """Store the first size words of a sum, without waiting for all of them at once."""


async def update_server_state(aggregator: Aggregator, model: SplitModel) -> Words:
    """Return the state after the newest step, and let the row tasks start.

    A step's record holds the state before the step and its gradient, so the commit never waits
    for the optimizer.
    """
    slot_count, size = model.server_state_shape

    async def load_gradient() -> Words:
        """Return a row for the gradient, and one that repeats any clip factor."""
        rows = np.zeros((1 + (model.clipper is not None), size), np.int64)
        if (gradient := await aggregator.load("gradient")) is not None:
            rows[0], rows[1:] = gradient[:size], gradient[size:, None]
        return rows

    state = await aggregator.load("state")
    if state is None:  # The server layers have no parameters.
        state = np.empty(0, np.int64)
    return await aggregator.run_update(state.reshape(slot_count, size), load_gradient)


async def measure_weights(aggregator: Aggregator, state: Words) -> Words:
    """Return the values of the weight guards, as one row."""
    return await aggregator.run_program("measure_weights", state[:1]) if state.size else state[:1]


async def check_ranges(
    aggregator: Aggregator, model: SplitModel, weight_values: Words, kind: str
) -> None:
    """Raise RangeError unless the weights' and the batch's guard values are within their limits."""
    if not model.server.layout.size:
        return
    server_sum = (await aggregator.get_sum(Sum.SERVER))[None]
    gradient_size = server_sum.size - len(model.get_row_guards(kind))
    values = [weight_values, server_sum[:, gradient_size:]]
    if model.get_sum_guards(kind):
        terms = await aggregator.run_program("measure_gradient_sum", server_sum[:, :gradient_size])
        values.append(terms.sum(1, keepdims=True))
    bits = await aggregator.run_program("compare_guards", np.hstack(values))
    verdict = await aggregator.open_verdict(bits[0])
    for guard, has_failed in zip(model.get_guards(kind), verdict, strict=True):
        if has_failed:
            raise RangeError(guard.message)


async def compute_clip_factor(aggregator: Aggregator, model: SplitModel, state: Words) -> Words:
    async def sum_squares(name: Sum, program_name: str, size: int) -> list[Words]:
        if not size:
            return []
        gradient = (await aggregator.get_sum(name))[None, :size]
        if name is Sum.SERVER and model.fused is not None:
            gradient = await aggregator.run_program(
                "expand_gradient", np.vstack([state[0], gradient])
            )
        return [await aggregator.run_program(program_name, gradient)]

    server_terms, silo_terms = await run_all(
        [
            sum_squares(Sum.SERVER, "square_server_gradient", model.server.layout.size),
            sum_squares(Sum.SILO, "square_silo_gradient", model.silo.layout.size),
        ]
    )
    total = np.hstack(server_terms + silo_terms).sum(1, keepdims=True)
    return (await aggregator.run_program("compute_clip_factor", total)).ravel()
