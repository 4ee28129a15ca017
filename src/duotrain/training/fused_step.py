"""The two sides of a chunk of rows for the layers of nn/server/fused_layers.py. See step.py."""

import numpy as np

from duotrain.errors import RangeError
from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape
from duotrain.nn.server.fused_layers import FusedLayers
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.step import RowPort, encode_loss_gradient


def own_fused_rows(
    model: SplitModel, weights: Words, chunk: Chunk, step: int, silo_sum: Words
) -> Owner:
    activations, tape = model.silo.forward(weights, chunk.rows, chunk.indexes, step)
    inputs, unit = model.server.encode_activations(activations)
    revealed = yield inputs, unit
    input_gradients, bias_gradient = revealed[:, :-1], revealed[:, -1:]
    outputs = np.einsum("ij,ij->i", inputs, input_gradients)[:, None] + unit * bias_gradient
    loss_gradient, gradient_norm = encode_loss_gradient(model, chunk, step, outputs, unit)
    yield loss_gradient, gradient_norm
    cut_gradient = model.server.decode_cut_gradient(input_gradients, unit, loss_gradient)
    try:
        model.silo.backward(weights, tape, cut_gradient, silo_sum)
    except RangeError:
        # This error precedes the servers' range checks, and u wraps for weights beyond the limit.
        model.server.check_input_gradients(input_gradients)
        raise


async def train_fused_rows(
    fused: FusedLayers, engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    shapes = (row_count, model.server.input_width), (row_count, 1)
    inputs, unit = await engine.receive_inputs(*shapes)
    tape = Tape(engine, await port.load_weights(), unit)
    signs = await fused.compute_signs(tape, inputs)
    await fused.reveal_input_gradients(tape, await port.load_weights(1), signs)
    loss_gradient, gradient_norm = await engine.receive_masked_inputs((row_count, 1), (1,))
    port.add_term(Sum.ROW_CHECKS, [gradient_norm])
    selected = engine.multiply(loss_gradient, signs)
    port.add_term(Sum.SERVER, await fused.sum_terms(tape, inputs, selected, loss_gradient))
