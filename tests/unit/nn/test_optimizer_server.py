"""The fixed-point optimizers meet the bounds of docs/optimizers.md and never overflow."""

import math

import numpy as np
import pytest
from hypothesis import given, reject
from hypothesis import strategies as st

from duotrain.errors import ConfigError
from duotrain.mpc.engine import MANTISSA_BITS
from duotrain.mpc.plain import run_immediately
from duotrain.nn.optimizers import inverse_root
from duotrain.nn.optimizers.adopt import FixedAdopt
from duotrain.nn.optimizers.server import Precision, ServerOptimizer
from duotrain.nn.optimizers.silo import SiloOptimizer
from support.optimizer_harness import (
    GRADIENT_UNIT,
    SUM_BOUND,
    WEIGHT_BITS,
    WEIGHT_LIMIT,
    CheckedEngine,
    TorchTwin,
    create_job,
    create_server_optimizer,
    draw_extreme_sums,
    draw_typical_sums,
    update_state,
)

COSINE = 'schedule = { type = "cosine", warmup_steps = 100 }'


def iterate_changes(optimizer, twin, gradient_sums):
    """Yield each step's change and PyTorch's, from the same weights and gradient history.

    The rounded copy, from which weight decay is computed, is reset before each step.
    """
    limit = WEIGHT_LIMIT * 2**WEIGHT_BITS
    rounded = np.resize([0, 3000, -limit, 1, limit, -77, 50_000], gradient_sums.shape[1])
    state = optimizer.create_state(np.zeros(len(rounded)))
    for step, sums in enumerate(gradient_sums, 1):
        state[0], twin.weights[:] = rounded, rounded / 2**WEIGHT_BITS
        before = optimizer.decode_weights(state)
        state = run_immediately(update_state(optimizer, CheckedEngine(), state, sums, step))
        twin.apply_step(sums * GRADIENT_UNIT)
        after = optimizer.decode_weights(state)
        assert np.abs(after).max() <= optimizer.weight_bound
        assert np.abs(after * 2**WEIGHT_BITS - state[0]).max() <= 0.5
        yield after - before, twin.weights - rounded / 2**WEIGHT_BITS


@pytest.mark.parametrize(
    "options",
    [
        "lr = 0.05",
        "lr = 0.05, momentum = 0.9",
        "lr = 0.05, momentum = 0.9, nesterov = true, weight_decay = 1e-4",
        "lr = 1e-4, momentum = 0.3, weight_decay = 1",
        "lr = 10, momentum = 0.99, nesterov = true",
    ],
)
@pytest.mark.parametrize("sum_bound", [SUM_BOUND, 2**61])
def test_sgd_step_is_within_its_bound(options, sum_bound):
    job = create_job(f'type = "sgd", {options}', COSINE, steps=600)
    spec, sums = job.training.optimizer, draw_extreme_sums(np.random.default_rng(0), 600, sum_bound)
    twin, optimizer = (
        TorchTwin(job, np.zeros(sums.shape[1])),
        create_server_optimizer(job, sum_bound),
    )
    largest_change = np.maximum.accumulate(np.abs(sums)) * GRADIENT_UNIT
    largest_change = (largest_change + spec.weight_decay * WEIGHT_LIMIT) / (1 - spec.momentum)
    rounding_error = 2 * optimizer.fixed_rule.resolution / (1 - spec.momentum)
    for index, (actual, expected) in enumerate(iterate_changes(optimizer, twin, sums)):
        bound = spec.lr * (1e-5 * largest_change[index] + rounding_error)
        assert np.all(np.abs(actual - expected) <= bound), f"step {index + 1}"


def test_sgd_weights_follow_pytorch_for_3000_steps():
    job = create_job('type = "sgd", lr = 0.05, momentum = 0.9, weight_decay = 1e-4', steps=3000)
    generator, optimizer = np.random.default_rng(0), create_server_optimizer(job)
    weights = generator.normal(size=64) / 10
    state, twin = optimizer.create_state(weights), TorchTwin(job, weights)
    np.testing.assert_allclose(optimizer.decode_weights(state), weights, rtol=0, atol=2**-50)
    for step, sums in enumerate(draw_typical_sums(generator, 3000, 64) // 10, 1):
        state = run_immediately(update_state(optimizer, CheckedEngine(), state, sums, step))
        twin.apply_step(sums * GRADIENT_UNIT)
    error = np.linalg.norm(optimizer.decode_weights(state) - twin.weights)
    assert error <= 1e-5 * np.linalg.norm(twin.weights - weights)


@pytest.mark.parametrize(
    ("options", "schedule", "step_count"),
    [
        ('type = "adam"', "", 30_000),
        ('type = "adam", lr = 0.01, weight_decay = 1e-3', COSINE, 600),
        ('type = "adamw", lr = 1e-5, betas = [0.9, 0.95], weight_decay = 0.1', COSINE, 600),
        ('type = "adam", betas = [0, 0]', "", 300),
        ('type = "adam", betas = [0.99, 0.9999], eps = 1e-3', "", 600),
        ('type = "adam", lr = 10, eps = 1e-12', "", 600),
        ('type = "adamw", betas = [0.5, 0.999], eps = 1', "", 300),
    ],
)
def test_adam_step_is_within_its_bound(options, schedule, step_count):
    job = create_job(options, schedule, steps=step_count)
    spec, sums = job.training.optimizer, draw_extreme_sums(np.random.default_rng(0), step_count)
    twin, optimizer = TorchTwin(job, np.zeros(sums.shape[1])), create_server_optimizer(job)
    (beta1, beta2), resolution = spec.betas, optimizer.fixed_rule.resolution
    floor_error = 1 + math.sqrt(1 + 4096 * (1 - beta2))
    for step, (actual, expected) in enumerate(iterate_changes(optimizer, twin, sums), 1):
        divisor = np.sqrt(twin.get_state("exp_avg_sq") / (1 - beta2**step)) + spec.eps
        ratio = np.abs(twin.get_state("exp_avg")) / (1 - beta1**step) / divisor
        bound = 1e-3 * (ratio + 0.25) + 2 * resolution * (1 + floor_error * ratio) / divisor
        assert np.all(np.abs(actual - expected) <= spec.lr * bound), f"step {step}"


@pytest.mark.parametrize(
    "options", ['type = "sgd", lr = 0.05, momentum = 0.9', 'type = "adam"', 'type = "adopt"']
)
def test_weights_of_a_dead_unit_stop_changing(options):
    optimizer = create_server_optimizer(create_job(options))
    state, sums = optimizer.create_state(np.zeros(2)), np.array([2**45, -(2**45)])
    for step in range(1, 400):
        previous = state
        state = run_immediately(
            update_state(optimizer, CheckedEngine(), state, sums * (step == 1), step)
        )
    np.testing.assert_array_equal(state[:2], previous[:2])


@pytest.mark.parametrize("exponent", [11, 12, 31, 32, 33, 52, 63])
def test_inverse_root_is_within_its_bound_for_every_mantissa(exponent):
    first = np.arange(2**MANTISSA_BITS, 2 ** (MANTISSA_BITS + 1), dtype=np.uint64)
    first <<= np.uint64(exponent - MANTISSA_BITS)
    values = np.concatenate([first, first + np.uint64(2 ** (exponent - MANTISSA_BITS) - 1)])
    views = np.stack([values, values >> np.uint64(32)]).view(np.int64)
    exponents, roots = inverse_root.list_exponents(2), np.sqrt(values)
    for epsilon in [0, *(roots[0] * np.geomspace(1e-3, 1e3, 25))]:
        numerator = 2**inverse_root.RESULT_BITS * (roots[-1] + epsilon)
        table = inverse_root.fit_coefficients(exponents, numerator, epsilon)
        actual, _ = run_immediately(
            inverse_root.evaluate_inverse_root(CheckedEngine(), views, table)
        )
        np.testing.assert_allclose(
            actual, numerator / (roots + epsilon), inverse_root.RELATIVE_ERROR
        )


optimizer_options = st.one_of(
    st.builds(
        'type = "sgd", momentum = {}, nesterov = {}'.format,
        st.sampled_from([0.01, 0.5, 0.9, 0.9999]),
        st.sampled_from(["true", "false"]),
    ),
    st.builds(
        'type = "{}", betas = [{}, {}], eps = {}'.format,
        st.sampled_from(["adam", "adamw", "adopt"]),
        st.sampled_from([0, 0.5, 0.9, 0.999]),
        st.sampled_from([0.3, 0.9, 0.999, 0.99999]),
        st.sampled_from([1e-12, 1e-8, 1]),
    ),
)


@given(
    optimizer_options,
    st.sampled_from([1e-7, 1e-3, 10]),
    st.sampled_from([0, 1e-4, 1]),
    st.sampled_from([1, 100, 65536]),
    st.integers(20, 50),
    st.sampled_from([4, 15, 20]),
)
def test_accepted_job_never_overflows(options, lr, decay, batch_size, gradient_bits, weight_bits):
    job = create_job(f"{options}, lr = {lr}, weight_decay = {decay}", batch_size=batch_size)
    weight_limit = 2.0 ** (20 - weight_bits)
    try:
        optimizer = ServerOptimizer(job, gradient_bits, weight_bits, weight_limit)
    except ConfigError:
        reject()
    sums = draw_extreme_sums(np.random.default_rng(0), 60, 2**61)
    weights = np.resize([weight_limit, -weight_limit, 0], sums.shape[1])
    silo, is_largest = SiloOptimizer(job, gradient_bits), np.abs(sums[0]) > 2**60
    state, float_state = optimizer.create_state(weights), silo.create_state(weights)
    for step, row in enumerate(sums, 1):
        state[:2], float_state[0] = optimizer.create_state(weights)[:2], weights
        state = run_immediately(update_state(optimizer, CheckedEngine(), state, row, step))
        silo.update(float_state, row, step)
        actual = optimizer.decode_weights(state)
        assert np.abs(actual).max() <= optimizer.weight_bound
        # A wrapped word would be wrong by a large part of the bound.
        error = np.abs(actual - float_state[0])[is_largest].max()
        assert error <= 0.01 * (optimizer.weight_bound - weight_limit)


@pytest.mark.parametrize(
    ("options", "gradient_bits", "message"),
    [
        ('type = "sgd", momentum = 0.99999', 40, "momentum of at most 0.9999"),
        ('type = "sgd", lr = 10, momentum = 0.9999', 10, "lower lr"),
        ('type = "adam", betas = [0.9, 0.8]', 40, r"raise betas\[1\]"),
        ('type = "adam", betas = [0.9999, 0.999999]', 40, "betas of at most"),
        ('type = "adam", lr = 1e-12', 40, "raise lr"),
        ('type = "adopt", eps = 1', 70, "lower eps"),
    ],
)
def test_job_beyond_the_bit_budget_is_refused(options, gradient_bits, message):
    with pytest.raises(ConfigError, match=message):
        ServerOptimizer(create_job(options), gradient_bits, WEIGHT_BITS, WEIGHT_LIMIT)


@pytest.mark.parametrize(
    ("options", "schedule", "step_count"),
    [
        ("lr = 1e-3", "", 3000),
        ("root_interval = 1, lr = 0.01, betas = [0.9, 0.999], weight_decay = 0.2", COSINE, 2000),
        ("root_interval = 16, lr = 1e-5, betas = [0.9, 0.95]", COSINE, 600),
        ("root_interval = 3, betas = [0, 0]", "", 300),
        ("betas = [0.99, 0.99999], eps = 1e-3", "", 600),
        ("lr = 10, eps = 1e-9", "", 600),
        ("betas = [0.5, 0.999], eps = 1", "", 300),
    ],
)
def test_adopt_step_is_within_its_bound(options, schedule, step_count):
    job = create_job(f'type = "adopt", {options}', schedule, steps=step_count)
    spec, sums = job.training.optimizer, draw_extreme_sums(np.random.default_rng(0), step_count)
    twin, optimizer = TorchTwin(job, np.zeros(sums.shape[1])), create_server_optimizer(job)
    (beta1, beta2), resolution = spec.betas, optimizer.fixed_rule.resolution
    floor_error, divisor, mean_error = 1 + math.sqrt(1 + 4096 * (1 - beta2)), np.inf, 0
    for step, (actual, expected) in enumerate(iterate_changes(optimizer, twin, sums), 1):
        ratio = np.minimum(np.abs(sums[step - 1]) * GRADIENT_UNIT / divisor, step**0.25)
        error = 3e-3 * ratio + 2 * resolution * (1 + floor_error * ratio) / divisor
        mean_error = beta1 * mean_error + (1 - beta1) * error
        assert np.all(np.abs(actual - expected) <= spec.lr * (mean_error + 1e-6)), f"step {step}"
        divisor = twin.get_state("divisor")


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize(
    ("options", "gradient_bits", "message"),
    [("", 25, 'use type = "adamw"'), (", betas = [0.9, 0.9]", 40, "betas nearer to the default")],
)
def test_coarse_adopt_is_refused_at_every_precision(options, gradient_bits, message, precision):
    job = create_job(f'type = "adopt"{options}')
    optimizer = ServerOptimizer(job, gradient_bits, WEIGHT_BITS, WEIGHT_LIMIT, precision=precision)
    assert isinstance(optimizer.fixed_rule, FixedAdopt)
    assert message in optimizer.refusal
