"""The two sides of a chunk of rows if the loss runs on shares. See step.py.

The owner yields once and receives no word. Nothing that it yields depends on a trained weight.
"""

import numpy as np

from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, backward_layers, forward_layers
from duotrain.nn.server.shared_loss import SharedLoss
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.step import RowPort, compute_weight_gradients, draw_dither


def own_private_rows(
    loss: SharedLoss, model: SplitModel, weights: Words, chunk: Chunk, step: int, silo_sum: Words
) -> Owner:
    activations, _ = model.silo.forward(weights, chunk.rows, chunk.indexes, step)
    inputs, unit = model.server.encode_activations(activations)
    constants = loss.encode_rows(chunk.rows, unit[:, 0], draw_dither(model, chunk, step, 2))
    yield inputs, unit, np.array([unit[:, 0], *constants])


async def train_private_rows(
    loss: SharedLoss, engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    """The range checks follow the gradient, because only the commit waits for them."""
    server, fused, wide = model.server, model.fused, engine.select_ring(64)
    shapes = (row_count, server.input_width), (row_count, 1)
    inputs, unit, constants = await engine.receive_inputs(
        *shapes, wide_shapes=[(1 + loss.constant_count, row_count)]
    )
    tape = Tape(engine, await port.load_weights(), unit)
    if fused is None:
        outputs = (await forward_layers(server.plan.layers, tape, inputs)).reshape((-1,))
        gradient, operand = await loss.compute_gradient(wide, outputs, constants[1:])
        await backward_layers(server.plan.layers, tape, gradient.reshape((-1, 1)))
        port.add_term(Sum.SERVER, compute_weight_gradients(tape))
    else:
        outputs, signs = await fused.compute_outputs(tape, inputs, constants[0])
        gradient, operand = await loss.compute_gradient(wide, outputs, constants[1:])
        row_indexes = np.broadcast_to(np.arange(row_count)[:, None], signs.shape)
        selected = await engine.select(signs, gradient[row_indexes])
        terms = await fused.sum_terms(tape, inputs, selected, gradient.reshape((-1, 1)))
        port.add_term(Sum.SERVER, terms)
    forward_terms, loss_terms, backward_terms = await engine.gather(
        server.measure_activations(tape),
        loss.measure_gradient(wide, gradient, operand),
        server.measure_gradients(tape),
    )
    port.add_term(Sum.ROW_CHECKS, [*forward_terms, loss_terms, *backward_terms])
    # This message has no words. It advances the owner's chunk window, which bounds worker memory.
    await engine.reveal(unit[:, :0])
