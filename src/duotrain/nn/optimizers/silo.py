"""The update of the silo weights in float64, with the same bits on every platform."""

import numpy as np

from duotrain.config.job import Job
from duotrain.nn.optimizers.gradient import get_clip_factor_bits
from duotrain.nn.optimizers.rule import StepRates, UpdateRule
from duotrain.ring.types import Floats, Words

BLOCK_SIZE = 65_536
"""Bounds the scratch memory. Smaller blocks are slower."""

FLUSH_INTERVAL = 64
FLUSH_THRESHOLD = 1e-100
"""A dead unit's state would decay to subnormal numbers, which are slow on some processors."""


class SiloOptimizer:
    """The state's rows are the weights, then `velocity` and `squares` if the rule has them."""

    def __init__(self, job: Job, gradient_fraction_bits: int) -> None:
        self._rule = rule = UpdateRule(job.training)
        self._gradient_unit = 2.0**-gradient_fraction_bits / job.training.batch_size
        self._factor_bits = get_clip_factor_bits(job.training.max_grad_norm or 1)
        self.slot_count = 3 if rule.is_adaptive else 2 if rule.momentum else 1

    def create_state(self, weights: Floats) -> Floats:
        state = np.zeros((self.slot_count, weights.size))
        state[0] = weights
        return state

    def update(
        self,
        state: Floats,
        gradient_sum: Words | Floats,
        step: int,
        clip_factor: Words | None = None,
    ) -> None:
        """Apply a 1-based step in place."""
        rates, unit = self._rule.compute_rates(step), self._gradient_unit
        if clip_factor is not None:
            unit *= int(clip_factor[0]) / 2**self._factor_bits
        scratch = np.empty((2, min(BLOCK_SIZE, gradient_sum.size)))
        for start in range(0, gradient_sum.size, BLOCK_SIZE):
            block = state[:, start : start + BLOCK_SIZE]
            gradient, term = scratch[:, : block.shape[1]]
            gradient[:] = gradient_sum[start : start + BLOCK_SIZE]
            gradient *= unit
            self._update_block(block, gradient, term, rates)
            if step % FLUSH_INTERVAL == 0:
                block[np.abs(block) < FLUSH_THRESHOLD] = 0

    def _update_block(
        self, block: Floats, gradient: Floats, term: Floats, rates: StepRates
    ) -> None:
        rule, weights, velocity = self._rule, block[0], gradient
        if rule.gradient_decay:
            gradient += np.multiply(weights, rule.gradient_decay, out=term)
        if self.slot_count > 1:
            velocity = block[1]
            velocity *= rule.momentum
            velocity += gradient
        change = np.multiply(velocity, rates.velocity_rate, out=term)
        if rates.gradient_rate:
            change += gradient * rates.gradient_rate
        if rule.is_adaptive:
            squares = block[2]
            squares *= rule.square_momentum
            squares += np.square(gradient, out=gradient)
            divisor = np.sqrt(squares, out=gradient)
            divisor += rates.epsilon
            change /= divisor
        if rates.weight_rate:
            weights *= 1 - rates.weight_rate
        weights -= change
