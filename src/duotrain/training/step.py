"""The whole training step. The reference run and the cluster both execute these functions.

1. For each chunk of rows, the silo runs `own_training_rows` and the servers run `train_rows`.
   The silo also runs `train_rows`, on the dealer engine. The two alternate: what the first yields
   is what the second receives, and what the second reveals is sent into the first.
2. The chunks' results add up, on shares, to the server sum and the silo sum.
3. Each server's coordinator runs `finish_step` on its shares of those sums.
4. After the commit, every silo applies the silo sum: `SiloState.apply_step`.
"""

from collections.abc import Callable

import numpy as np

from duotrain.concurrency import run_all
from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, backward_layers, forward_layers
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.server_model import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Words
from duotrain.training.aggregation import Aggregator, check_ranges, compute_clip_factor
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_data import Chunk


def own_training_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, add_sum: Callable[[Words], None]
) -> Owner:
    """The silo's plaintext side: its layers and the loss. Labels never leave this function."""
    job, server = model.job, model.server
    activations, tape = model.silo.forward(weights, chunk.rows, chunk.indexes, step)
    if model.has_server_layers:
        inputs, unit = server.encode_activations(activations)
        logits = server.decode_logits((yield inputs, unit), unit)
        loss_gradient = compute_loss_gradient(job.model.loss, logits, chunk.rows.labels)
        key = derive_key(job.seed, "dither", step)
        dither = draw_row_uniforms(key, chunk.indexes, logits.shape[1])
        revealed = yield server.encode_loss_gradient(loss_gradient, unit, dither)
        cut_gradient = server.decode_cut_gradient(revealed, unit)
    else:
        logits = decode_fixed(activations, ACTIVATION_FRACTION_BITS)
        cut_gradient = compute_loss_gradient(job.model.loss, logits, chunk.rows.labels)
    add_sum(model.silo.backward(weights, tape, cut_gradient))


async def forward_rows(engine: Engine[T], model: SplitModel, weights: T, row_count: int) -> Tape[T]:
    """Run the server layers on the owner's activations and reveal the logits to it."""
    shapes = (row_count, model.server.input_width), (row_count, 1)
    inputs, unit = await engine.receive_inputs(*shapes)
    tape = Tape(engine, weights, unit)
    await engine.reveal(await forward_layers(model.server.plan.layers, tape, inputs))
    return tape


async def train_rows(engine: Engine[T], model: SplitModel, weights: T, row_count: int) -> list[T]:
    """The side on shares. Returns the consecutive parts of these rows' term of the server sum."""
    server = model.server
    tape = await forward_rows(engine, model, weights, row_count)
    shapes = (row_count, server.plan.output_width), (1,)
    loss_gradient, gradient_norm = await engine.receive_inputs(*shapes)
    cut_gradient = await backward_layers(server.plan.layers, tape, loss_gradient)
    if server.needs_cut_gradient:
        await engine.reveal(cut_gradient)
    if not server.layout.size:
        return []
    parts = []
    for layer, inputs, output_gradient in tape.linear_operands:
        parts += layer.compute_gradients(tape, inputs, output_gradient)
    parts += await server.measure_activations(tape)
    return [*parts, gradient_norm, *await server.measure_gradients(tape)]


async def finish_step(aggregator: Aggregator, model: SplitModel, state: Words) -> None:
    """Store the next server state and the silo sum, or raise RangeError."""
    parameter_count = model.server.layout.size

    async def update_state(*factor_row: Words) -> None:
        gradient = (await aggregator.get_sum(Sum.SERVER))[:parameter_count]
        operands = np.vstack([state, gradient, *factor_row])
        await aggregator.store("state", await aggregator.run_program("update", operands))

    async def release_silo_sum(*factor: Words) -> None:
        silo_sum = await aggregator.get_sum(Sum.SILO)
        await aggregator.store("released", np.concatenate([silo_sum, *factor]))

    async def update_both() -> None:
        if model.clipper is None:
            await run_all([update_state(), release_silo_sum()])
        else:
            factor = await compute_clip_factor(aggregator, model)
            await run_all([update_state(factor.repeat(parameter_count)), release_silo_sum(factor)])

    await run_all([check_ranges(aggregator, model, state, "step"), update_both()])
