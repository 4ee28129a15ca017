"""The update of the silo weights in float64, with the same bits on every platform."""

from collections.abc import Sequence

import numpy as np

from duotrain.config.job import Job
from duotrain.nn.optimizers.gradient import get_clip_factor_bits
from duotrain.nn.optimizers.rule import SparseUpdateRule, UpdateRule
from duotrain.nn.silo_limits import SAFE_WEIGHT_MAGNITUDE, WEIGHT_FRACTION_BITS
from duotrain.ring.silo_kernels import update_weights
from duotrain.ring.types import Floats, Words

NO_NORMALIZATION = 0.0, 0.0, 0.0
FLUSH_INTERVAL = 64
FLUSH_THRESHOLD = 1e-100
"""A dead unit's state would decay to subnormal numbers, which are slow on some processors."""


class SiloOptimizer:
    """The state's rows are the weights, then `velocity`, `squares` and `divisor` if needed.

    As in PyTorch, a parameter in `unused_indexes` keeps its state in a step without a gradient.
    """

    def __init__(
        self,
        job: Job,
        gradient_fraction_bits: int,
        is_sparse: bool = False,
        unused_indexes: Sequence[slice] = (),
    ) -> None:
        self._unused_indexes = unused_indexes if job.get_rules().skips_unused_parameters else ()
        self._rule = rule = (SparseUpdateRule if is_sparse else UpdateRule)(job.training)
        self._gradient_unit = 2.0**-gradient_fraction_bits / job.training.batch_size
        self._factor_bits = get_clip_factor_bits(job.training.max_grad_norm or 1)
        self.slot_count = 3 if rule.is_adaptive else 2 if rule.momentum else 1
        self.slot_count += rule.root_interval > 1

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
        next_state: Floats | None = None,
        weights: Words | None = None,
    ) -> bool:
        """Apply a 1-based step in place, or write its result to `next_state`.

        Returns True if `weights` now holds the result of `SiloModel.encode_weights`. That needs
        weights too small to fail its checks; after False, call it.
        """
        rule, unit, step = self._rule, self._gradient_unit, self._rule.get_total_step(step)
        if clip_factor is not None:
            unit *= int(clip_factor[0]) / 2**self._factor_bits
        square_decay, normalization = rule.square_momentum, NO_NORMALIZATION
        if rule.root_interval:
            root = rule.find_root(step)
            is_new = root.step == step - 1
            square_decay = float(root.square_decay) if is_new else 1.0
            normalization = rule.eps, 1 / root.square_count if is_new else 0.0, root.clip_value
        next_state = state if next_state is None else next_state
        kept_states = [
            (indexes, state[:, indexes].copy())
            for indexes in self._unused_indexes
            if not gradient_sum[indexes].any()
        ]
        largest_weight = update_weights(
            state,
            gradient_sum,
            (unit, rule.gradient_decay, rule.momentum, square_decay),
            rule.compute_rates(step),
            0.0 if step % FLUSH_INTERVAL else FLUSH_THRESHOLD,
            next_state,
            weights,
            2.0**WEIGHT_FRACTION_BITS,
            normalization,
        )
        for indexes, kept_state in kept_states:
            next_state[:, indexes] = kept_state
        return weights is not None and not kept_states and largest_weight <= SAFE_WEIGHT_MAGNITUDE
