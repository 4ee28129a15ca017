"""The float64 optimizer and the schedules equal PyTorch's, and their bits are fixed."""

import hashlib

import numpy as np
import pytest

from duotrain.nn.optimizers.gradient import get_clip_factor_bits
from duotrain.nn.optimizers.schedule import compute_learning_rate
from duotrain.nn.optimizers.silo import SiloOptimizer
from support.optimizer_harness import (
    GRADIENT_BITS,
    GRADIENT_UNIT,
    TorchTwin,
    create_job,
    draw_typical_sums,
)

COSINE = 'schedule = { type = "cosine", warmup_steps = 10, end_factor = 0.1 }'


@pytest.mark.parametrize(
    "schedule",
    [
        'type = "constant"',
        "warmup_steps = 7",
        'type = "linear"',
        'type = "linear", warmup_steps = 1, end_factor = 0.5',
        'type = "cosine"',
        'type = "cosine", warmup_steps = 49, end_factor = 0.1',
    ],
)
def test_schedule_equals_pytorch(schedule):
    job = create_job('type = "sgd", lr = 0.3', f"schedule = {{ {schedule} }}", steps=50)
    twin = TorchTwin(job, np.zeros(1))
    for step in range(1, 51):
        rate = compute_learning_rate(job.training, step)
        assert rate == pytest.approx(twin.get_learning_rate(), rel=1e-12)
        assert 0 < rate <= 0.3
        twin.apply_step(np.zeros(1))


@pytest.mark.parametrize(
    "optimizer",
    [
        'type = "sgd", lr = 0.1',
        'type = "sgd", lr = 0.1, weight_decay = 0.01',
        'type = "sgd", lr = 0.1, momentum = 0.9',
        'type = "sgd", lr = 0.1, momentum = 0.99, nesterov = true, weight_decay = 0.01',
        'type = "adam"',
        'type = "adam", betas = [0, 0], eps = 1e-3, weight_decay = 0.01',
        'type = "adamw", lr = 0.01, betas = [0.8, 0.95], weight_decay = 0.1',
        'type = "adopt"',
        'type = "adopt", lr = 0.01, betas = [0.8, 0.95], weight_decay = 0.1, root_interval = 3',
        'type = "adopt", betas = [0, 0.5], eps = 1e-3, root_interval = 1',
    ],
)
@pytest.mark.parametrize(("step_count", "size"), [(300, 40), (3, 2**17 + 5)])
def test_updates_equal_pytorch(optimizer, step_count, size):
    job = create_job(optimizer, f"{COSINE}\nmax_grad_norm = 5", steps=300)
    generator, one = np.random.default_rng(0), 2 ** get_clip_factor_bits(5)
    silo = SiloOptimizer(job, GRADIENT_BITS)
    state = silo.create_state(generator.normal(size=size))
    twin = TorchTwin(job, state[0])
    for step, sums in enumerate(draw_typical_sums(generator, step_count, size), 1):
        factor = generator.integers(1, one, 1)
        silo.update(state, sums, step, factor)
        twin.apply_step(sums * GRADIENT_UNIT * factor / one)
    np.testing.assert_allclose(state[0], twin.weights, rtol=0, atol=1e-12)


def test_state_of_a_dead_unit_becomes_zero_and_never_subnormal():
    silo = SiloOptimizer(create_job('type = "adam", betas = [0.5, 0.6]'), GRADIENT_BITS)
    state = silo.create_state(np.ones(1))
    for step in range(1, 1200):
        silo.update(state, np.array([2**40 * (step == 1)]), step)
        assert np.all((state == 0) | (np.abs(state) >= np.finfo(float).tiny))
    assert not state[1:].any()


def test_bits_are_the_same_on_every_platform():
    silo = SiloOptimizer(create_job('type = "adamw"', COSINE, steps=100), GRADIENT_BITS)
    state = silo.create_state(np.arange(100) / 7)
    for step in range(1, 101):
        silo.update(state, (np.arange(100) * step * 2654435761 % 2**41) - 2**40, step)
    assert hashlib.sha256(state.tobytes()).hexdigest()[:16] == "d42779d3183141cb"
