"""The whole training step. The reference run and the cluster both execute these functions.

1. Each server's coordinator runs `run_step` on its shares. It first applies the previous step's
   server gradient, which overlaps with that step's commit.
2. For each chunk of rows, the silo runs `own_training_rows` and the workers run `train_rows`.
   The silo also runs `train_rows`, on the dealer engine. The two alternate: what the first yields
   is what the second receives, and what the second reveals is sent into the first.
3. The chunks' results add up, on shares, to the server sum and the silo sum, which `run_step`
   checks and stores.
4. After the commit, every silo applies the silo sum: `SiloState.apply_step`.

fused_step.py replaces item 2 with a cheaper equivalent for one shape of server layers.
"""

from collections.abc import Callable

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.concurrency import run_all
from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, backward_layers, forward_layers
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Words
from duotrain.training.aggregation import (
    Aggregator,
    check_ranges,
    compute_clip_factor,
    measure_weights,
    update_server_state,
)
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_data import Chunk


async def run_step(aggregator: Aggregator, model: SplitModel) -> None:
    """Store the server state, the server gradient and the silo sum, or raise RangeError."""
    state = await update_server_state(aggregator, model)
    sums: list[tuple[PayloadName, Sum, int]] = [
        ("gradient", Sum.SERVER, model.server.layout.size),
        ("released", Sum.SILO, model.silo.layout.size),
    ]

    async def check_state() -> None:
        await check_ranges(aggregator, model, await measure_weights(aggregator, state), "step")

    async def store_with_clip_factor() -> None:
        factor = await compute_clip_factor(aggregator, model, state)
        await run_all(
            [
                aggregator.store(
                    payload, np.append((await aggregator.get_sum(name))[:size], factor)
                )
                for payload, name, size in sums
            ]
        )

    if model.clipper is None:
        sum_stores = [aggregator.store_sum(*item) for item in sums]
    else:
        sum_stores = [store_with_clip_factor()]
    await run_all([check_state(), aggregator.store("state", state), *sum_stores])


def own_training_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, add_sum: Callable[[Words], None]
) -> Owner:
    """The silo's plaintext side: its layers and the loss."""
    server = model.server
    activations, tape = model.silo.forward(weights, chunk.rows, chunk.indexes, step)
    if model.has_server_layers:
        inputs, unit = server.encode_activations(activations)
        outputs = yield inputs, unit
        revealed = yield encode_loss_gradient(model, chunk, step, outputs, unit)
        if not server.needs_cut_gradient:
            return
        cut_gradient = server.decode_cut_gradient(revealed, unit)
    else:
        logits = decode_fixed(activations, ACTIVATION_FRACTION_BITS)
        cut_gradient = compute_loss_gradient(model.job.model.loss, logits, chunk.rows.labels)
    add_sum(model.silo.backward(weights, tape, cut_gradient))


def encode_loss_gradient(
    model: SplitModel, chunk: Chunk, step: int, outputs: Words, unit: Words
) -> tuple[Words, Words]:
    """Return the owner's second inputs. The labels go no further than this."""
    logits = model.server.decode_logits(outputs, unit)
    gradient = compute_loss_gradient(model.job.model.loss, logits, chunk.rows.labels)
    key = derive_key(model.job.seed, "dither", step)
    dither = draw_row_uniforms(key, chunk.indexes, logits.shape[1])
    return model.server.encode_loss_gradient(gradient, unit, dither)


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
    guards = await engine.gather(server.measure_activations(tape), server.measure_gradients(tape))
    return [*parts, *guards[0], gradient_norm, *guards[1]]
