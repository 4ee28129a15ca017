"""Every accepted job meets the tolerance per update of docs/numerics.md, against PyTorch."""

import math

import numpy as np
import pytest

from duotrain.config.job import MseSpec, SgdSpec
from duotrain.config.run_rules import RunRules
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.optimizers.server import Precision, ServerOptimizer
from duotrain.ring.prg import Stream
from duotrain.training.central.plain_rows import create_central_model
from support.mpc_harness import ExtremeStream, run_on_shares
from support.optimizer_harness import CheckedEngine, TorchTwin, draw_extreme_sums, update_state
from support.scale_harness import HEADROOM_OPTIONS, SGD, create_job, create_model, list_layers
from support.tolerance_harness import (
    assert_gradient_within_tolerance,
    compute_fixed_gradients,
    compute_rms,
    compute_torch_gradients,
    draw_accepted_model,
    draw_batch,
    group_by_layer,
)
from support.torch_oracle import TorchModel

ADAM = {"type": "adam"}
JOBS_PER_SEED = 10


def get_documented_resolution(job):
    """Return the largest d that docs/optimizers.md allows."""
    spec, batch_size = job.training.optimizer, job.training.batch_size
    resolution = 2**-12 / max(batch_size, 256)
    if not isinstance(spec, SgdSpec):
        resolution = min(resolution, spec.eps * (8 if batch_size <= 256 else 2))
    elif spec.momentum or isinstance(job.model.loss, MseSpec):
        resolution = 2**-10 / max(batch_size, 32)
    return resolution


def compute_error_bound(model, twin, largest_gradient, step):
    spec, resolution = model.job.training.optimizer, model.server.optimizer.fixed_rule.resolution
    assert resolution <= get_documented_resolution(model.job)
    if model.job.training.max_grad_norm:
        resolution += 2**-33
    if isinstance(spec, SgdSpec):
        return spec.lr * (1e-5 * largest_gradient + 2 * resolution) / (1 - spec.momentum)
    beta1, beta2 = spec.betas
    divisor = np.sqrt(twin.get_state("exp_avg_sq") / (1 - beta2**step)) + spec.eps
    ratio = np.abs(twin.get_state("exp_avg")) / (1 - beta1**step) / divisor
    floor_error = 1 + math.sqrt(1 + 4096 * (1 - beta2))
    return spec.lr * (1e-3 * (ratio + 0.25) + 2 * resolution * (1 + floor_error * ratio) / divisor)


def assert_updates_within_tolerance(model, generator):
    """Compare each step's change from the same weights and gradient history."""
    training, server = model.job.training, model.server
    optimizer, unit = server.optimizer, 2.0**-server.plan.gradient_fraction_bits
    unit /= training.batch_size
    sum_bound, clip_factor = server.plan.gradient_bound, None
    if training.max_grad_norm:
        sum_bound = min(sum_bound, training.max_grad_norm / unit)
        clip_factor = np.array([2**model.clipper.factor_bits])
    gradient_sums = draw_extreme_sums(generator, training.steps, sum_bound)
    weights = np.resize([0, 0.125, -1, 2**-10, 8], gradient_sums.shape[1])
    state, twin, largest_gradient = (
        optimizer.create_state(weights),
        TorchTwin(model.job, weights),
        0,
    )
    for step, sums in enumerate(gradient_sums, 1):
        state[:2], twin.weights[:] = optimizer.create_state(weights)[:2], weights
        state = run_immediately(
            update_state(optimizer, CheckedEngine(), state, sums, step, clip_factor)
        )
        twin.apply_step(sums * unit)
        decay = training.optimizer.weight_decay * np.abs(weights)
        largest_gradient = np.maximum(largest_gradient, np.abs(sums * unit) + decay)
        bound = compute_error_bound(model, twin, largest_gradient, step)
        actual = optimizer.decode_weights(state)
        assert np.abs(actual).max() <= optimizer.weight_bound
        errors = np.abs(actual - twin.weights) - np.spacing(np.abs(weights))
        assert (errors / bound).max() <= 1, (step, training, model.job.precision)


@pytest.mark.parametrize("seed", range(10))
def test_each_layers_gradient_is_within_tolerance_on_random_jobs(seed):
    generator = np.random.default_rng(seed)
    for _ in range(JOBS_PER_SEED):
        assert_gradient_within_tolerance(draw_accepted_model(generator), generator)


@pytest.mark.parametrize("seed", range(10))
def test_each_update_is_within_tolerance_on_random_jobs(seed):
    generator = np.random.default_rng(seed)
    for _ in range(JOBS_PER_SEED):
        assert_updates_within_tolerance(draw_accepted_model(generator), generator)


@pytest.mark.parametrize(
    ("pos_weight", "options"),
    [
        (5000, {"batch_size": 32, "optimizer": SGD | {"lr": 1e-4, "momentum": 0.99}}),
        (5000, {"batch_size": 32, "optimizer": SGD | {"lr": 1e-4, "weight_decay": 1e-4}}),
        (10, {"batch_size": 256, "optimizer": ADAM}),
        (1000, {"batch_size": 8, "optimizer": ADAM}),
        (1, {"optimizer": ADAM | {"eps": 1e-12}}),
        (10, {"optimizer": ADAM | {"eps": 1e-12}}),
        (1000, {"batch_size": 32, "optimizer": ADAM | {"eps": 1e-12}}),
        (1, {"optimizer": ADAM | {"eps": 1}, "max_grad_norm": 1e-4}),
        (1, {"optimizer": ADAM | {"betas": [0.1, 0.02]}, "max_grad_norm": 1}),
        (1, {"optimizer": ADAM | {"betas": [0, 0.99999]}, "max_grad_norm": 1}),
        (1, {"optimizer": {"type": "sgd", "lr": 10}, "max_grad_norm": 1e-4}),
        (1, {"optimizer": SGD | {"nesterov": True}, "max_grad_norm": 1e-3}),
    ],
)
@pytest.mark.parametrize("widths", [(1,), (128, 64, 1)])
def test_job_that_needs_more_bits_is_accepted_and_within_tolerance(widths, pos_weight, options):
    loss = {"type": "bce", "pos_weight": pos_weight}
    model = create_model(16, list_layers(*widths), loss=loss, steps=100, **options)
    assert model.server.resolution_refusal is None
    assert_updates_within_tolerance(model, np.random.default_rng(0))


@pytest.mark.parametrize("max_grad_norm", [None, 1])
@pytest.mark.parametrize("optimizer", [SGD, ADAM])
@pytest.mark.parametrize("weight", [1 / 625, 1e-6])
@pytest.mark.parametrize("widths", [(2,), (32, 2), (32, 16, 2)])
def test_update_with_small_class_weights_is_within_tolerance(
    widths, weight, optimizer, max_grad_norm
):
    options = {"loss": {"pos_weight": weight}, "optimizer": optimizer, "steps": 100}
    model = create_model(16, list_layers(*widths), max_grad_norm=max_grad_norm, **options)
    assert model.server.resolution_refusal is None
    assert_updates_within_tolerance(model, np.random.default_rng(0))


@pytest.mark.parametrize("optimizer", [SGD, ADAM])
@pytest.mark.parametrize("widths", [(1,), (128, 1), (128, 64, 1), (128, 64, 32, 3)])
def test_ordinary_jobs_are_accepted(optimizer, widths):
    for batch_size in (16, 256, 4096, 65536):
        for pos_weight in (1, 10, 100, 1000, 5000):
            options = {"loss": {"type": "bce", "pos_weight": pos_weight}, "optimizer": optimizer}
            model = create_model(64, list_layers(*widths), batch_size=batch_size, **options)
            assert model.server.resolution_refusal is None, (batch_size, pos_weight)


def test_large_gradient_scale_is_within_tolerance():
    job = create_job(8, list_layers(32, 1), precision={"gradient_scale": 256})
    assert_gradient_within_tolerance(create_central_model(job), np.random.default_rng(0))


@pytest.mark.parametrize(
    "layer",
    [
        {"type": "linear", "out_features": 16},
        {"type": "layer_norm"},
        {"type": "dropout", "p": 0.25},
        {"type": "torch", "factory": "torch.nn:Linear", "out_features": 16},
    ],
    ids=lambda layer: layer["type"],
)
def test_large_batch_keeps_row_gradients_below_the_resolution(layer):
    """Every row is legitimate and scores about 1e-4, as in a trained model."""
    job = create_job(16, list_layers(1), silo_suffix=[layer], batch_size=65536)
    torch_model = TorchModel(job)
    torch_model.server[0].bias.data.fill_(-9.5)
    rows = draw_batch(torch_model, np.random.default_rng(0))
    rows.labels[:] = 0
    actual = compute_fixed_gradients(create_central_model(job), torch_model.get_tensors(), rows)
    for name, expected in group_by_layer(compute_torch_gradients(torch_model, rows)).items():
        assert compute_rms(group_by_layer(actual)[name] - expected) < 0.02 * compute_rms(expected)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"precision": {"gradient_scale": 512}}, "set it to at most 256"),
        (
            {"optimizer": ADAM | {"eps": 1e-12, "betas": [0.999, 0.99999]}, "batch_size": 1},
            "set max_grad_norm, raise eps",
        ),
        ({"optimizer": ADAM | {"lr": 5e-8}}, "raise lr"),
        ({"optimizer": ADAM | {"betas": [0, 1e-9]}}, "betas nearer to the default"),
        ({"loss": {"pos_weight": 1e-7}}, "multiply all class weights"),
    ],
)
def test_only_a_new_run_is_refused_for_its_resolution(options, message):
    job = create_job(8, list_layers(8, 8, 2), **options)
    assert message in create_central_model(job).server.resolution_refusal
    assert create_central_model(job.replace_rules(RunRules(2))).server.resolution_refusal is None


@pytest.mark.parametrize(("optimizer", "pos_weight"), [(SGD, 1), (ADAM, 1), (ADAM, 1000)])
def test_benchmark_layers_keep_the_arithmetic_of_setup_version_2(optimizer, pos_weight):
    loss, results = {"type": "bce", "pos_weight": pos_weight}, []
    job = create_job(512, list_layers(128, 1), optimizer=optimizer, loss=loss)
    torch_model, sums = TorchModel(job), draw_extreme_sums(np.random.default_rng(0), 1)[0]
    rows = draw_batch(torch_model, np.random.default_rng(0))
    for model in map(create_central_model, (job, job.replace_rules(RunRules(2)))):
        state = model.server.optimizer.create_state(np.zeros(len(sums)))
        state = run_immediately(update_state(model.server.optimizer, PlainEngine(), state, sums, 1))
        results.append((state, compute_fixed_gradients(model, torch_model.get_tensors(), rows)))
    np.testing.assert_equal(*results)


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize(
    "options",
    [
        {"type": "sgd"},
        SGD | {"nesterov": True, "weight_decay": 1e-7},
        ADAM,
        ADAM | {"betas": [0, 0]},
    ],
)
def test_wide_update_on_shares_equals_plain(options, stream_type):
    job = create_job(1, list_layers(1), optimizer=options, steps=50)
    optimizer = ServerOptimizer(job, 30, 15, 32, precision=Precision.WIDE)
    gradient_sums = draw_extreme_sums(np.random.default_rng(0), 50, 2**61)
    state = optimizer.create_state(np.linspace(-1, 1, gradient_sums.shape[1]))
    for step, sums in enumerate(gradient_sums, 1):
        expected = run_immediately(update_state(optimizer, CheckedEngine(), state, sums, step))
        if step in (1, 2, 26, 50):
            sharing = {"seed": step, "primary_index": step % 2, "stream_type": stream_type}
            actual = run_on_shares(
                lambda *x, t=step: update_state(optimizer, *x, t), state, sums, **sharing
            )
            np.testing.assert_array_equal(actual, expected)
        state = expected


@pytest.mark.parametrize("has_silo_layers", [True, False])
@pytest.mark.parametrize("batch_size", [16385, 65536])
@pytest.mark.parametrize("options", [{}, HEADROOM_OPTIONS])
def test_rounded_fused_terms_are_within_tolerance(options, batch_size, has_silo_layers):
    options = options | {"has_silo_layers": has_silo_layers, "batch_size": batch_size}
    job = create_job(32, list_layers(32, 1), **options)
    model = create_central_model(job)
    assert model.fused.term_shift
    assert_gradient_within_tolerance(model, np.random.default_rng(0))
