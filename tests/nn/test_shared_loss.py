"""The loss gradient on shares has the integers of the float64 loss, also at rounding boundaries."""

import math

import numpy as np
import pytest

from duotrain.config.job import MseSpec
from duotrain.config.job_file import parse_job
from duotrain.mpc.plain import run_immediately
from duotrain.nn.losses import compute_loss_gradient
from duotrain.ring.prg import Stream
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from float_harness import CheckingEngine
from mpc_harness import ExtremeStream, Traffic, run_on_shares

LOSSES = [
    'type = "bce"',
    'type = "bce", pos_weight = 9999.3',
    'type = "focal"',
    'type = "focal", alpha = 0, gamma = 0',
    'type = "focal", alpha = 0.9, gamma = 7.3',
    'type = "mse", target_mean = 0.1, target_std = 3',
]


def create_model(loss_text, widths=(16,), has_row_weights=False):
    weight_keys = ', weight = "w", max_weight = 1' * has_row_weights
    layers = "".join(f'{{type="linear", out_features={n}}}, {{type="relu"}}, ' for n in widths)
    job = parse_job(f"""
        data = {{ label = "y", numeric = ["a", "b"]{weight_keys} }}
        training = {{ batch_size = 64, steps = 1, optimizer = {{ type = "adam" }} }}
        [model]
        server = [{layers}{{type="linear", out_features=1}}]
        loss = {{ {loss_text} }}
    """)
    return SplitModel(job)


def draw_rows(model, count):
    """Return outputs, inputs and expected integers. The dither puts each row at a boundary."""
    generator, server, spec = np.random.default_rng(0), model.server, model.job.model.loss
    unit = (server.plan.input_norm ** generator.random(count)).astype(np.int64)
    labels = generator.integers(0, 2, count).astype(np.float64)
    if isinstance(spec, MseSpec):
        labels *= generator.normal(size=count)
    extremes = generator.choice([-1, 1], count) * 2 ** generator.uniform(-50, 14, count)
    logits = np.where(generator.random(count) < 0.5, extremes, generator.normal(0, 5, count))
    outputs = np.ldexp(logits * unit, server.plan.output_bits).clip(-(2**61.9), 2**61.9)
    outputs = outputs.astype(np.int64) | generator.integers(0, 2, count)
    logits = server.decode_logits(outputs, unit)
    row_weights = None
    if model.job.data.weight:
        row_weights = generator.choice([0, 2.0**-99, 1, 1], count) * generator.uniform(
            0.5, 1, count
        )
    gradient = compute_loss_gradient(spec, logits[:, None], labels, row_weights)[:, 0]
    scaled = np.ldexp(gradient, server.plan.loss_gradient_bits) / unit
    steps = generator.integers(-4, 5, count) * np.maximum(np.spacing(np.abs(scaled)) / 4, 2**-53)
    min_dither = np.arange(count) >= 400  # A dither of 0 takes the owner a bisection.
    dither = np.rint((-scaled % 1 + steps) * 2**53).clip(min_dither, 2**53 - 1) / 2**53
    expected = server.round_loss_gradient(gradient, unit, dither)
    return outputs, model.shared_loss.encode_inputs(labels, unit, dither, row_weights), expected


def assert_equal_or_excessive(result, expected):
    is_excessive = np.abs(expected) >= 2**52
    np.testing.assert_array_equal(result[~is_excessive], expected[~is_excessive])
    assert np.all(np.abs(result[is_excessive]) >= 2**52)


@pytest.mark.parametrize("widths", [(), (16,), (16, 8)], ids=str)
@pytest.mark.parametrize("loss_text", [*LOSSES, 'type = "mse"'])
@pytest.mark.parametrize("has_row_weights", [False, True])
def test_integers_equal_those_of_float64(loss_text, widths, has_row_weights):
    model = create_model(loss_text, widths, has_row_weights)
    outputs, inputs, expected = draw_rows(model, 8000)
    result = run_immediately(model.shared_loss.compute_gradient(CheckingEngine(), outputs, inputs))
    assert_equal_or_excessive(result, expected)


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("loss_text", LOSSES[1:3] + LOSSES[-1:])
@pytest.mark.parametrize("has_row_weights", [False, True])
def test_integers_on_shares_and_material_per_row(loss_text, stream_type, has_row_weights):
    model = create_model(loss_text, has_row_weights=has_row_weights)
    row_count, traffic = 256, Traffic()
    loss, (outputs, inputs, expected) = model.shared_loss, draw_rows(model, row_count)

    async def run_program(engine, outputs):
        shared_inputs = await engine.receive_inputs(*loss.list_input_shapes(row_count))
        gradient = await loss.compute_gradient(engine, outputs, shared_inputs)
        await engine.reveal(gradient[:0])
        return gradient

    owner = (values for values in [inputs])
    options = {"owner": owner, "stream_type": stream_type, "traffic": traffic}
    assert_equal_or_excessive(run_on_shares(run_program, outputs, **options), expected)
    dealt_bytes = traffic.dealt_words * WORD_BYTES / row_count
    assert loss.get_material_bytes() == pytest.approx(dealt_bytes, rel=0.1)


def test_row_limit_and_sum_of_magnitudes():
    model = create_model(LOSSES[0])
    limit = math.floor(model.server.plan.row_gradient_limit)
    gradient = np.array([0, 5, -7, limit, -limit, limit + 1, -limit - 1, 2**53, -(2**53)])

    async def run_program(engine, gradient):
        return engine.concatenate(await model.shared_loss.measure_gradient(engine, gradient))

    assert run_on_shares(run_program, gradient).tolist() == [4, np.abs(gradient).sum()]
