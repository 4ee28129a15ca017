"""The validation pass: the forward half of a step, whose silo sum is a summary of the scores."""

from collections.abc import Callable

from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.metrics import summarize_scores
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.types import Words
from duotrain.training.aggregation import (
    Aggregator,
    check_ranges,
    measure_weights,
    update_server_state,
)
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_data import Chunk
from duotrain.training.step import forward_rows


def own_validation_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, add_sum: Callable[[Words], None]
) -> Owner:
    activations, _ = model.silo.forward(weights, chunk.rows, chunk.indexes, None)
    if model.has_server_layers:
        inputs, unit = model.server.encode_activations(activations)
        logits = model.server.decode_logits((yield inputs, unit), unit)
    else:
        logits = decode_fixed(activations, ACTIVATION_FRACTION_BITS)
    add_sum(summarize_scores(model.job, logits, chunk.rows.labels))


async def validate_rows(
    engine: Engine[T], model: SplitModel, weights: T, row_count: int
) -> list[T]:
    tape = await forward_rows(engine, model, weights, row_count)
    return await model.server.measure_activations(tape)


async def run_validation(aggregator: Aggregator, model: SplitModel) -> None:
    state = await update_server_state(aggregator, model)
    await check_ranges(aggregator, model, await measure_weights(aggregator, state), "validation")
    await aggregator.store("released", await aggregator.get_sum(Sum.SILO))
