"""The clip factor equals PyTorch's over the whole range, for any division into slices."""

import numpy as np
import pytest
import torch

from duotrain.mpc.plain import run_immediately
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.nn.optimizers.gradient import get_clip_factor_bits
from support.optimizer_harness import (
    GRADIENT_BITS,
    GRADIENT_UNIT,
    CheckedEngine,
    TorchTwin,
    create_job,
    create_server_optimizer,
    draw_extreme_sums,
    update_state,
)


def sum_squares(clipper, sums, fraction_bits):
    summary = run_immediately(clipper.sum_squares(CheckedEngine(), sums, fraction_bits))
    np.testing.assert_array_equal(clipper.sum_plain_squares(sums, fraction_bits), summary)
    return summary


def compute_factor(clipper, total):
    return run_immediately(clipper.compute_factor(CheckedEngine(), total))


def check_factor(factor, mean_gradient, max_norm):
    parameter = torch.nn.Parameter(torch.zeros(len(mean_gradient), dtype=torch.float64))
    parameter.grad = torch.tensor(mean_gradient)
    norm = float(torch.nn.utils.clip_grad_norm_([parameter], max_norm))
    expected = min(1, max_norm / (norm + 1e-6))
    one = 2 ** get_clip_factor_bits(max_norm)
    assert factor[0] <= one
    assert abs(factor[0] / one - expected) <= 1e-3 * expected + 1 / one
    if norm + 1e-6 < 0.999 * max_norm:
        assert factor[0] == one


@pytest.mark.parametrize("max_norm", [1e-4, 1.0, 3.7, 1e4])
@pytest.mark.parametrize(("batch_size", "silo_bits"), [(4096, 36), (1, 0), (65536, 48)])
@pytest.mark.parametrize("parameter_count", [200, 2**24])
def test_factor_equals_pytorch(max_norm, batch_size, silo_bits, parameter_count):
    job = create_job('type = "sgd"', f"max_grad_norm = {max_norm}", batch_size=batch_size)
    clipper, generator = GradientClipper(job, parameter_count), np.random.default_rng(0)
    norms = [0, *max_norm * np.geomspace(1e-3, 1e16, 30), *max_norm * np.linspace(0.99, 1.01, 5)]
    for norm in norms:
        direction = generator.standard_cauchy((2, 100))
        scales = batch_size * 2.0 ** np.array([[silo_bits], [silo_bits + 4]])
        sums = direction * norm / np.linalg.norm(direction) * scales
        sums = np.clip(sums, -(2.0**61), 2.0**61).astype(np.int64)
        total = sum(sum_squares(clipper, sums[part], silo_bits + 4 * part) for part in (0, 1))
        check_factor(compute_factor(clipper, total), (sums / scales).ravel(), max_norm)


@pytest.mark.parametrize("max_norm", [1e-4, 1.0, 1e4])
@pytest.mark.parametrize("word", [2**61, -(2**61), 0x1555555555555555, 2**58 + 2**37 + 2**16])
def test_equal_extreme_elements_do_not_overflow(max_norm, word):
    count = 2**19 - 1
    clipper = GradientClipper(create_job('type = "sgd"', f"max_grad_norm = {max_norm}"), count)
    for fraction_bits in [0, *range(30, 52), 61]:
        total = sum_squares(clipper, np.array([word]), fraction_bits) * count
        norm = np.array([abs(word) * count**0.5 / 2**fraction_bits / 4096])
        check_factor(compute_factor(clipper, total), norm, max_norm)


def test_summary_does_not_depend_on_the_slices():
    clipper = GradientClipper(create_job('type = "sgd"', "max_grad_norm = 1"), 1000)
    sums = np.random.default_rng(0).integers(-(2**61), 2**61, 1000) >> np.arange(1000) % 61
    parts = [sum_squares(clipper, part, 36) for part in np.split(sums, [1, 65, 700])]
    np.testing.assert_array_equal(sum(parts), sum_squares(clipper, sums, 36))


@pytest.mark.parametrize("max_norm", [1e-2, 1.0, 1e4])
@pytest.mark.parametrize(
    "options", ['type = "sgd", lr = 1e-4, momentum = 0.9, weight_decay = 0.01', 'type = "adamw"']
)
def test_clipped_updates_follow_pytorch(options, max_norm):
    job = create_job(options, f"max_grad_norm = {max_norm}")
    generator, optimizer = np.random.default_rng(0), create_server_optimizer(job)
    sums = draw_extreme_sums(generator, 100) >> generator.integers(0, 16, (100, 1))
    sums[50, 1:], sums[50, 0] = 0, 2**60  # One element makes the whole norm.
    clipper, weights = GradientClipper(job, sums.shape[1]), np.zeros(sums.shape[1])
    state, twin = optimizer.create_state(weights), TorchTwin(job, weights)
    for step, row in enumerate(sums, 1):
        factor = compute_factor(clipper, sum_squares(clipper, row, GRADIENT_BITS))
        state = run_immediately(update_state(optimizer, CheckedEngine(), state, row, step, factor))
        gradient = row * GRADIENT_UNIT
        twin.apply_step(gradient * min(1, max_norm / (np.linalg.norm(gradient) + 1e-6)))
    error = np.linalg.norm(optimizer.decode_weights(state) - twin.weights)
    assert error <= 1e-3 * np.linalg.norm(twin.weights)
