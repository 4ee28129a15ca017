"""The validation pass: the forward half of a step, whose silo sum is a summary of the scores.

The rows' owner summarizes its logits, unless the job hides them. Then the servers do so on shares.
"""

import functools

from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, forward_layers
from duotrain.nn.metrics.shared_metrics import SharedMetrics
from duotrain.nn.metrics.summary import get_sums_size, summarize_labels, summarize_scores
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.step import RowPort, forward_rows


def own_validation_rows(
    key_arrays: list[Words] | None,
    model: SplitModel,
    weights: Words,
    chunk: Chunk,
    step: int,
    silo_sum: Words,
) -> Owner:
    activations, _ = model.silo.forward(weights, chunk.rows, chunk.indexes, None)
    if model.has_server_layers:
        inputs, unit = model.server.encode_activations(activations)
        logits = model.server.decode_logits((yield inputs, unit), unit)
    else:
        logits = decode_fixed(activations, ACTIVATION_FRACTION_BITS)
    silo_sum += summarize_scores(
        model.job, logits, chunk.rows.labels, key_arrays, chunk.rows.weights
    )


async def validate_rows(
    engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    tape = await forward_rows(engine, model, port, row_count)
    if parts := await model.server.measure_activations(tape):
        port.add_term(Sum.ROW_CHECKS, parts)


def own_private_validation_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, silo_sum: Words
) -> Owner:
    activations, _ = model.silo.forward(weights, chunk.rows, chunk.indexes, None)
    inputs, unit = model.server.encode_activations(activations)
    labels = chunk.rows.labels
    silo_sum[: get_sums_size(model.job)] += summarize_labels(model.job, labels)
    yield (
        inputs,
        unit,
        _get_shared_metrics(model).encode_rows(labels, unit[:, 0], chunk.rows.weights),
    )


async def validate_private_rows(
    engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    metrics = _get_shared_metrics(model)
    shapes = (
        (row_count, model.server.input_width),
        (row_count, 1),
        (metrics.constant_count, row_count),
    )
    inputs, unit, constants = await engine.receive_inputs(*shapes)
    tape = Tape(engine, await port.load_weights(), unit)
    outputs = await forward_layers(model.server.plan.layers, tape, inputs)
    summary, checks = await engine.gather(
        metrics.summarize_outputs(engine, outputs[:, 0], constants),
        model.server.measure_activations(tape),
    )
    port.add_term(Sum.SILO, summary)
    if checks:
        port.add_term(Sum.ROW_CHECKS, checks)
    # This message has no words. It advances the owner's chunk window, which bounds worker memory.
    await engine.reveal(outputs[:, :0])


@functools.lru_cache(maxsize=4)
def _get_shared_metrics(model: SplitModel) -> SharedMetrics:
    return SharedMetrics(model.job, model.server.plan.output_bits, model.server.plan.input_norm)
