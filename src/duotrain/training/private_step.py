"""The two sides of a chunk of rows if the loss runs on shares. See step.py.

The owner sends all its inputs at once and receives no word.
"""

from duotrain.mpc.engine import Engine, Owner, T
from duotrain.nn.layers import Tape, forward_layers
from duotrain.nn.shared_loss import SharedLoss
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel
from duotrain.training.silo_data import Chunk
from duotrain.training.step import RowPort, backward_rows, draw_dither


def own_private_rows(
    loss: SharedLoss, model: SplitModel, weights: Words, chunk: Chunk, step: int, silo_sum: Words
) -> Owner:
    activations, _ = model.silo.forward(weights, chunk.rows, chunk.indexes, step)
    inputs, unit = model.server.encode_activations(activations)
    dither = draw_dither(model, chunk, step)
    yield (
        inputs,
        unit,
        *loss.encode_inputs(chunk.rows.labels, unit[:, 0], dither[:, 0], chunk.rows.weights),
    )


async def train_private_rows(
    loss: SharedLoss, engine: Engine[T], model: SplitModel, port: RowPort[T], row_count: int
) -> None:
    inputs, unit, *loss_inputs = await engine.receive_inputs(
        (row_count, model.server.input_width), (row_count, 1), *loss.list_input_shapes(row_count)
    )
    tape = Tape(engine, await port.load_weights(), unit)
    outputs = await forward_layers(model.server.plan.layers, tape, inputs)
    gradient = await loss.compute_gradient(engine, outputs[:, 0], loss_inputs)
    # This message has no words. It advances the owner's chunk window, which bounds worker memory.
    await engine.reveal(outputs[:, :0])
    check_terms = await loss.measure_gradient(engine, gradient)
    await backward_rows(model, port, tape, gradient.reshape((-1, 1)), check_terms)
