"""Jobs, gradient sequences and a PyTorch oracle for the optimizer tests."""

import numpy as np
import torch

from duotrain.config.job_file import parse_job
from duotrain.mpc.plain import PlainEngine
from duotrain.nn.optimizers.server import ServerOptimizer
from support.torch_oracle import _create_optimizer, _create_scheduler

BATCH_SIZE = 4096
GRADIENT_BITS = 40
WEIGHT_BITS = 15
WEIGHT_LIMIT = 32
SUM_BOUND = 0.98 * 2**61
GRADIENT_UNIT = 2.0**-GRADIENT_BITS / BATCH_SIZE


def create_job(optimizer, extra="", steps=1000, batch_size=BATCH_SIZE):
    """`optimizer` is the content of the inline table, and `extra` more lines of [training]."""
    return parse_job(
        'data = { label = "y", numeric = ["x"] }\n'
        'model.server = [{ type = "linear", out_features = 1 }]\n'
        f"[training]\nbatch_size = {batch_size}\nsteps = {steps}\n"
        f"optimizer = {{ {optimizer} }}\n{extra}"
    )


def create_server_optimizer(job, sum_bound=SUM_BOUND):
    return ServerOptimizer(job, GRADIENT_BITS, WEIGHT_BITS, WEIGHT_LIMIT, sum_bound)


class CheckedEngine(PlainEngine):
    """Fails on operands for which the engines on shares promise nothing."""

    async def truncate(self, value, shift, has_slack=False):
        limit = 2**62 - 2**shift
        assert -limit <= value.min() <= value.max() <= limit
        return await super().truncate(value, shift)

    async def truncate_each(self, value, roundings, parities=()):
        for (shift, offset), parity in zip(roundings, parities, strict=False):
            assert not ((((value + offset) >> shift) - parity) & 1).any()
        assert -(2**62) < value.min() <= value.max() < 2**62
        assert all(0 <= offset < 2**shift for shift, offset in roundings)
        return await super().truncate_each(value, roundings)

    async def truncate_twice(self, value, shift, base, factor, second_shift):
        first, second = await super().truncate_twice(value, shift, base, factor, second_shift)
        assert int(np.abs(base + first * factor).max()) + abs(factor) < 2**62
        return first, second

    async def multiply_saturated(self, value, shift, factor, limit, saturated):
        assert 0 <= limit.min() <= limit.max() < 2**62
        product = await self.truncate(value, shift) * factor.astype(float)
        assert np.all(np.abs(product)[np.abs(value) <= limit] < 2**61)
        return await super().multiply_saturated(value, shift, factor, limit, saturated)

    async def is_positive(self, value, bit_count):
        assert -(2**bit_count) < value.min() <= value.max() < 2**bit_count
        return await super().is_positive(value, bit_count)


class TorchTwin:
    """torch.optim and its schedulers in float64."""

    def __init__(self, job, weights):
        self._parameter = torch.nn.Parameter(torch.tensor(weights))
        self.weights = self._parameter.detach().numpy()
        self._optimizer = _create_optimizer(job.training.optimizer, [self._parameter])
        self._scheduler = _create_scheduler(job.training, self._optimizer)

    def get_learning_rate(self):
        return self._optimizer.param_groups[0]["lr"]

    def get_state(self, name):
        return self._optimizer.state[self._parameter][name].numpy()

    def apply_step(self, mean_gradient):
        self._parameter.grad = torch.tensor(mean_gradient)
        self._optimizer.step()
        self._scheduler.step()


def draw_typical_sums(generator, step_count, column_count):
    """Return gradient sums whose columns have magnitudes from 1e-7 to 1e-2, and a drift."""
    noise = generator.normal(size=(step_count, column_count)) + generator.normal(size=column_count)
    return (noise * np.geomspace(1e-7, 1e-2, column_count) / GRADIENT_UNIT).astype(np.int64)


def draw_extreme_sums(generator, step_count, sum_bound=SUM_BOUND):
    """Return gradient sums with every pattern at 16 magnitudes, from 1e-11 up to the bound."""
    steps = np.arange(step_count)[:, None]
    noise = generator.normal(size=(step_count, 16)) / 4
    patterns = [
        noise,
        np.ones_like(steps),
        -np.ones_like(steps),
        (-1.0) ** steps,
        np.where(steps // 200 % 2, 1, -1),
        steps == 0,
        steps == step_count // 2,
        noise * (steps < step_count // 10),
        noise * (generator.random(noise.shape) < 0.003),
        np.where(generator.random(noise.shape) < 0.002, 1, noise * 1e-5),
        # This growth gives Adam's largest update at the default betas.
        (0.9 / 0.999) ** (199 - steps % 200),
        np.zeros_like(steps),
    ]
    magnitudes = np.geomspace(1e-11 / GRADIENT_UNIT, sum_bound, 16)
    sums = np.hstack([pattern * magnitudes for pattern in patterns])
    return np.clip(sums, -sum_bound, sum_bound).astype(np.int64)


async def update_state(optimizer, engine, *arguments):
    """Return the server state after a whole step."""
    return await (await optimizer.start_update(engine, *arguments)).compute_state()
