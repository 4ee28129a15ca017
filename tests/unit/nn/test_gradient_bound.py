"""The gradient tolerance of docs/numerics.md holds for trained and for constructed weights."""

import contextlib

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from duotrain.config.job import MseSpec
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.errors import RangeError
from duotrain.nn.server.server_model import ServerModel
from duotrain.ring.fixed import encode_fixed
from duotrain.training.central.plain_rows import create_central_model
from support.gradient_bound import measure_gradient_errors
from support.scale_harness import create_job, list_layers
from support.tolerance_harness import compute_torch_gradients, draw_accepted_model, draw_batch
from support.torch_oracle import TorchModel

ADAM = {"type": "adam"}
JOBS_PER_SEED = 10


def draw_rows(job, generator, row_count):
    """The features have heavy tails, and the label is a noisy function of two of them."""
    features = generator.standard_t(5, size=(row_count, len(job.data.numeric)))
    labels = features[:, 0] + np.abs(features[:, -1]) / 2 + generator.normal(0, 0.05, row_count)
    if not isinstance(job.model.loss, MseSpec):
        labels = (labels > 3).astype(np.float64)
    numeric = encode_fixed(features, FEATURE_FRACTION_BITS)
    weights = generator.uniform(0, 3, row_count) if job.data.weight else None
    return Rows(numeric, np.empty((row_count, 0), np.int64), labels, weights)


def train_weights(job, generator, step_count=500):
    """Adam at a high rate reaches large weights in few steps."""
    torch_model = TorchModel(job)
    optimizer = torch.optim.Adam(torch_model.parameters(), 0.02)
    for _ in range(step_count):
        compute_torch_gradients(torch_model, draw_rows(job, generator, 256))
        optimizer.step()
    return torch_model.get_tensors()


def scale_initial_weights(job, generator):
    tensors = TorchModel(job).get_tensors()
    return {name: tensor * generator.choice([0.1, 1, 4, 12]) for name, tensor in tensors.items()}


def measure_random_batch(model, tensors, generator):
    rows = draw_rows(model.job, generator, 2 * model.job.training.batch_size + 8)
    return measure_gradient_errors(model, tensors, rows)


def measure_random_job(create_weights, generator):
    """Draw again if a range check refuses the weights or a row."""
    while True:
        model = draw_accepted_model(generator)
        tensors, server = create_weights(model.job, generator), model.server
        if not server.find_warm_start_refusal(server.layout.from_tensors(tensors)):
            with contextlib.suppress(RangeError):
                return measure_random_batch(model, tensors, generator)


@pytest.mark.parametrize(
    ("widths", "options"),
    [
        ((128, 1), {}),
        ((1,), {"has_silo_layers": False}),
        ((), {"cut_width": 1}),
        ((32, 1), {"silo_suffix": [{"type": "relu"}, *list_layers(16)], "batch_size": 32}),
        ((32, 1), {"optimizer": ADAM, "loss": {"type": "bce", "pos_weight": 1000}}),
        ((32, 1), {"precision": {"gradient_scale": 256}}),
        ((32, 16, 1), {"has_silo_layers": False, "loss": {"type": "focal"}}),
        ((32, 16, 1), {"loss": {"type": "mse"}, "precision": {"weight_limit": 512}}),
        ((32, 16, 16, 3), {"optimizer": ADAM, "batch_size": 16384}),
    ],
)
def test_gradient_of_a_trained_model_is_within_tolerance(widths, options):
    job = create_job(**{"cut_width": 32, "layers": list_layers(*widths)} | options)
    generator = np.random.default_rng(0)
    model, tensors = create_central_model(job), train_weights(job, generator)
    for _ in range(3):
        errors, bounds, _ = measure_random_batch(model, tensors, generator).T
        assert (errors <= bounds).all()


@pytest.mark.parametrize("bin_count", [1, 48])
@pytest.mark.parametrize("has_silo_layers", [False, True])
def test_gradient_with_bins_is_within_tolerance(bin_count, has_silo_layers):
    job = create_job(8, list_layers(32, 16, 1), has_silo_layers=has_silo_layers, batch_size=256)
    job = replace(job, data=replace(job.data, bins=bin_count))
    generator = np.random.default_rng(0)
    model, tensors = create_central_model(job), train_weights(job, generator, 100)
    errors, bounds, _ = measure_random_batch(model, tensors, generator).T
    assert 0 < (errors / bounds).max() <= 1


@pytest.mark.parametrize("max_weight", [3, 16, 256])
@pytest.mark.parametrize("has_silo_layers", [False, True])
def test_gradient_with_row_weights_is_within_tolerance(max_weight, has_silo_layers):
    job = create_job(32, list_layers(32, 1), has_silo_layers=has_silo_layers, batch_size=4096)
    job = replace(job, data=replace(job.data, weight="w", max_weight=max_weight))
    generator = np.random.default_rng(0)
    model, tensors = create_central_model(job), train_weights(job, generator, 100)
    errors, bounds, _ = measure_random_batch(model, tensors, generator).T
    assert 0 < (errors / bounds).max() <= 1


@pytest.mark.parametrize("seed", range(5))
def test_gradient_with_scaled_weights_is_within_tolerance_on_random_jobs(seed):
    generator = np.random.default_rng(seed)
    for _ in range(JOBS_PER_SEED):
        errors, bounds, _ = measure_random_job(scale_initial_weights, generator).T
        assert (errors <= bounds).all()


def measure_separating_model(server_weight):
    """The weights separate the labels of `draw_batch` at a feature value of 2."""
    job, tensors = create_job(1, list_layers(1, 1), batch_size=4096), {}
    for name, weight, bias in (
        ("silo.0", 1.1, -2.2),
        ("server.0", server_weight, 1.0),
        ("server.2", server_weight, -server_weight),
    ):
        tensors |= {f"{name}.weight": np.full((1, 1), weight), f"{name}.bias": np.full(1, bias)}
    rows = draw_batch(TorchModel(job, tensors), np.random.default_rng(0))
    return measure_gradient_errors(create_central_model(job), tensors, rows)


@pytest.mark.parametrize("server_weight", [1.1, 6.1, 11.3])
def test_gradient_with_large_weights_is_within_tolerance(server_weight):
    errors, bounds, _ = measure_separating_model(server_weight).T
    assert 0.01 < (errors / bounds).max() <= 1


def test_loss_gradient_without_dither_exceeds_the_tolerance(monkeypatch):
    round_gradient = ServerModel.round_loss_gradient

    def round_down(server, gradient, unit, dither):
        return round_gradient(server, gradient, unit, np.zeros_like(dither))

    monkeypatch.setattr(ServerModel, "round_loss_gradient", round_down)
    errors, bounds, _ = measure_separating_model(1.1).T
    assert (errors > bounds).any()
