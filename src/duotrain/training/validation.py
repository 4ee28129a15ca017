"""The validation pass: the forward half of a step, whose silo sum is a summary of the scores."""

from collections.abc import Callable

from duotrain.concurrency import run_all
from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.metrics import summarize_scores
from duotrain.nn.server_model import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.types import Words
from duotrain.training.aggregation import Aggregator, check_ranges
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_data import Chunk
from duotrain.training.step import finish_step, forward_rows, own_training_rows, train_rows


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


async def finish_validation(aggregator: Aggregator, model: SplitModel, state: Words) -> None:
    async def release_summary() -> None:
        await aggregator.store("released", await aggregator.get_sum(Sum.SILO))

    await run_all([check_ranges(aggregator, model, state, "validation"), release_summary()])


# The three functions of each kind of attempt that has rows.
OWNERS = {"step": own_training_rows, "validation": own_validation_rows}
ROW_PROGRAMS = {"step": train_rows, "validation": validate_rows}
FINISHERS = {"step": finish_step, "validation": finish_validation}


def get_exchange_counts(model: SplitModel, kind: str) -> tuple[int, int]:
    """Return how often a row program receives the owner's inputs, and how often it reveals."""
    return (2, 1 + model.server.needs_cut_gradient) if kind == "step" else (1, 1)
