"""The whole training step. The reference run and the cluster both execute these functions.

1. For each shard of the server parameters, a worker pair runs `run_shard` of programs.py. It
   applies the previous step's server gradient and publishes the masked weights.
2. For each chunk of rows, the silo runs `own_training_rows` and the workers run `train_rows`.
   The silo also runs `train_rows`, on the dealer engine. The two alternate: what the first yields
   is what the second receives, and what the second reveals is sent into the first.
3. The chunks' results add up, on shares, to the server sum and the silo sum. `check_ranges` of
   programs.py decides whether they may be committed.
4. Every silo applies the silo sum: `SiloState.apply_step`.

fused_step.py replaces item 2 with a cheaper equivalent for one shape of server layers, and
private_step.py with one that reveals nothing, for jobs without trained silo weights.
"""

from collections.abc import Sequence
from typing import Protocol

from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, backward_layers, forward_layers
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats, Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_rows.silo_data import Chunk


class RowPort(Protocol[T]):
    """The inputs and outputs of a row task, other than its owner's."""

    async def load_weights(self, row_index: int = 0) -> T:
        """Return the masked server weights, or for row_index 1 the folded weights."""

    def add_term(self, name: Sum, parts: Sequence[T]) -> None:
        """Add these rows' one term, in consecutive parts. The owner adds the offsets."""


def own_training_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, silo_sum: Words
) -> Owner:
    """The silo's plaintext side: its layers and the loss. It adds the rows' term to silo_sum."""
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
        cut_gradient = _compute_chunk_gradient(model, chunk, logits)
    model.silo.backward(weights, tape, cut_gradient, silo_sum)


def encode_loss_gradient(
    model: SplitModel, chunk: Chunk, step: int, outputs: Words, unit: Words
) -> tuple[Words, Words]:
    """Return the owner's second inputs. The labels go no further than this."""
    logits = model.server.decode_logits(outputs, unit)
    gradient = _compute_chunk_gradient(model, chunk, logits)
    dither = draw_dither(model, chunk, step, logits.shape[1])
    return model.server.encode_loss_gradient(gradient, unit, dither)


def _compute_chunk_gradient(model: SplitModel, chunk: Chunk, logits: Floats) -> Floats:
    rows = chunk.rows
    return compute_loss_gradient(model.job.model.loss, logits, rows.labels, rows.weights)


def draw_dither(model: SplitModel, chunk: Chunk, step: int, column_count: int) -> Floats:
    key = derive_key(model.job.seed, "dither", model.job.training.get_total_step(step))
    return draw_row_uniforms(key, chunk.indexes, column_count)


async def forward_rows(
    engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> Tape[T]:
    """Run the server layers on the owner's activations and reveal the logits to it."""
    shapes = (row_count, model.server.input_width), (row_count, 1)
    inputs, unit = await engine.receive_inputs(*shapes)
    tape = Tape(engine, await port.load_weights(), unit)
    await engine.reveal(await forward_layers(model.server.plan.layers, tape, inputs))
    return tape


async def train_rows(
    engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    """The side on shares."""
    tape = await forward_rows(engine, model, port, row_count)
    shapes = (row_count, model.server.plan.output_width), (1,)
    loss_gradient, gradient_norm = await engine.receive_inputs(*shapes)
    server = model.server
    cut_gradient = await backward_layers(server.plan.layers, tape, loss_gradient)
    if server.needs_cut_gradient:
        await engine.reveal(cut_gradient)
    if not server.layout.size:
        return
    port.add_term(Sum.SERVER, compute_weight_gradients(tape))
    norms = await engine.gather(server.measure_activations(tape), server.measure_gradients(tape))
    port.add_term(Sum.ROW_CHECKS, [*norms[0], gradient_norm, *norms[1]])


def compute_weight_gradients(tape: Tape[T]) -> list[T]:
    """Return the rows' term of Sum.SERVER in parts, after the backward pass."""
    parts = []
    for layer, inputs, output_gradient in tape.linear_operands:
        parts += layer.compute_gradients(tape, inputs, output_gradient)
    return parts
