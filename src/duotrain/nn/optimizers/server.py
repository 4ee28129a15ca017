"""The update of the server weights in fixed point, on any engine.

A master weight is two words: the rounded copy that products use, and a residual of at most half
its unit. So the residual's scale depends on the size of one step and not on the weight, and one
truncation moves its overflow to the rounded copy.
"""

import enum
import functools
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.adam import FixedAdam
from duotrain.nn.optimizers.adopt import FixedAdopt
from duotrain.nn.optimizers.gradient import (
    MAX_GRADIENT_SUM,
    TRUNCATION_BOUND,
    GradientPlan,
    Residual,
    RuleUpdate,
    create_budget_error,
    get_bit_count,
    get_excess_bits,
)
from duotrain.nn.optimizers.rescaling import MIN_NARROWING_SHIFT, SlotConversion
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.optimizers.sgd import FixedSgd, WideSgd
from duotrain.nn.optimizers.wide_adam import WideAdam
from duotrain.nn.resolution import get_max_resolution
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.types import Floats, Words

WEIGHT_ROW_COUNT = 2
"""The first rows of the state are the master weights."""
MIN_RESIDUAL_BITS = 8
GRADIENT_BOUND_TOLERANCE = 1e-3
"""The relative decrease of gradient_bound that a continued run accepts."""
MAX_EARLIER_EPS_RATIO = 2.0**-8
"""Wide Adam refines a state whose resolution is at most this times eps. MARGIN covers its error."""
RATE_BITS = 53
"""lr gets this many bits at the residual's scale if they fit. More would only cost comparisons."""


class Precision(enum.Enum):
    """The arithmetic of an update, in order of cost."""

    NARROW = enum.auto()
    LONG_RESIDUAL = enum.auto()  # SGD's residual takes every free bit, which refines the rate.
    WIDE = enum.auto()  # Also, products are computed in several words.


class StateScales(msgspec.Struct, frozen=True):
    """The meaning of a state's words. resolution and gradient_bound are mean gradients."""

    is_wide: bool
    weight_bits: int
    residual_bits: int
    resolution: float
    gradient_bound: float

    def get_shift_from(self, earlier: "StateScales") -> int | None:
        """Return the shift for `rescale_slots`, or None if the earlier slots are valid as they are.

        With equal batch sizes, the resolutions differ by a power of two.
        """
        shift = get_bit_count(self.resolution) - get_bit_count(earlier.resolution)
        # Another input width changes the last bits of a bound.
        is_equal = self.is_wide and math.isclose(self.gradient_bound, earlier.gradient_bound)
        is_covered = is_equal or self.gradient_bound >= earlier.gradient_bound
        return None if shift == 0 and is_covered and self.is_wide == earlier.is_wide else shift


def _get_max_gradient(job: Job, scales: StateScales) -> float:
    """Return a bound on the mean gradients that have entered the slots of `job`."""
    if (max_norm := job.training.max_grad_norm) is None:
        return scales.gradient_bound
    decay = UpdateRule(job.training).gradient_decay
    return min(scales.gradient_bound, max_norm + decay * job.get_weight_limit())


@dataclass(frozen=True)
class PartialUpdate(Generic[T]):
    """The rounded weights for the next forward pass, and a function that computes the state."""

    weights: T
    compute_state: Callable[[], Awaitable[T]]


class ServerOptimizer:
    """The state's rows are the rounded copy, the residual, then the rule's own slots.

    No word can overflow while abs(gradient_sum) <= gradient_sum_bound, the weights before each
    update are within weight_limit, and the clip factor is `GradientClipper`'s for this gradient.
    SGD needs one truncation less if gradient_sum_bound leaves 1% of room below 2**61.
    """

    def __init__(
        self,
        job: Job,
        gradient_fraction_bits: int,
        weight_fraction_bits: int,
        weight_limit: float,
        gradient_sum_bound: float = MAX_GRADIENT_SUM,
        precision: Precision = Precision.NARROW,
    ) -> None:
        self._rule = rule = UpdateRule(job.training)
        self._weight_bits = weight_fraction_bits
        weight_unit = 2.0**-weight_fraction_bits
        self._gradient = GradientPlan(
            job,
            gradient_fraction_bits,
            gradient_sum_bound,
            rule.gradient_decay * weight_unit,
            weight_limit / weight_unit,
            precision is Precision.WIDE,
        )
        self.fixed_rule: FixedSgd | FixedAdam | WideSgd | WideAdam | FixedAdopt
        max_rate_bits = RATE_BITS
        if rule.root_interval:  # ADOPT has no wide form, so `refusal` holds at every precision.
            self.fixed_rule = FixedAdopt(rule, self._gradient)
            max_rate_bits = FixedAdopt.min_rate_bits
        elif precision is Precision.WIDE:
            self.fixed_rule = (WideAdam if rule.is_adaptive else WideSgd)(rule, self._gradient)
        else:
            self.fixed_rule = (FixedAdam if rule.is_adaptive else FixedSgd)(rule, self._gradient)
        self.slot_count = WEIGHT_ROW_COUNT + self.fixed_rule.slot_count

        # Rounding can at most double the decoupled decay's coefficient.
        decay_bound = 2 * rule.spec.lr * rule.decoupled_decay * weight_limit
        residual_bound = self.fixed_rule.change_bound + decay_bound + weight_unit
        self.weight_bound = weight_limit + residual_bound
        free_bits = -get_excess_bits(residual_bound / weight_unit + 1, TRUNCATION_BOUND)
        if free_bits < MIN_RESIDUAL_BITS:
            raise create_budget_error("lower lr, momentum or precision.gradient_scale")
        rate_bits = get_bit_count(rule.spec.lr / weight_unit) - 1
        self._residual_bits = min(free_bits, max_rate_bits - rate_bits)
        if precision is not Precision.NARROW and not rule.is_adaptive:
            self._residual_bits = free_bits
        if rate_bits + self._residual_bits < self.fixed_rule.min_rate_bits:
            raise create_budget_error(
                "raise lr or eps, or lower weight_decay, betas or precision.weight_limit"
            )
        self.scales = StateScales(
            isinstance(self.fixed_rule, WideAdam | WideSgd),
            weight_fraction_bits,
            self._residual_bits,
            self.fixed_rule.resolution,
            self._gradient.bound * self._gradient.unit,
        )
        self.refusal = self._find_refusal(get_max_resolution(job))
        """Why an update can miss the tolerance, with the settings to change."""

    def _find_refusal(self, max_resolution: float) -> str | None:
        rule, resolution = self._rule, self.fixed_rule.resolution
        if resolution > max_resolution:
            setting = "raise eps" if rule.is_adaptive else "lower momentum"
            if rule.root_interval:
                setting = 'use type = "adamw"'
            return (
                f"the server layers' optimizer would round gradients to {resolution:.2g}, and this "
                f"job needs {max_resolution:.2g}; set max_grad_norm, {setting}, raise batch_size "
                "or lower precision.gradient_scale"
            )
        fraction_bits = self._weight_bits + self._residual_bits
        has_fine_residual = math.ldexp(rule.spec.lr * max_resolution, fraction_bits) >= 1
        if has_fine_residual and self.fixed_rule.has_accurate_rates(fraction_bits):
            return None
        return "the server layers' optimizer would round its rates too coarsely; raise lr" + (
            ", lower weight_decay or use betas nearer to the default" if rule.is_adaptive else ""
        )

    def create_state(self, weights: Floats) -> Words:
        state = np.zeros((self.slot_count, weights.size), np.int64)
        state[0] = encode_fixed(weights, self._weight_bits)
        residual = weights - decode_fixed(state[0], self._weight_bits)
        state[1] = encode_fixed(residual, self._weight_bits + self._residual_bits)
        return state

    def find_rescaling_refusal(self, earlier_job: Job, earlier: StateScales) -> str | None:
        """Return why the state of `earlier_job` would not continue as in PyTorch."""
        scales, rule = self.scales, self.fixed_rule
        shift = scales.get_shift_from(earlier)
        max_gradient = _get_max_gradient(earlier_job, earlier)
        if self._gradient.is_clipped and scales.gradient_bound < max_gradient:
            return (
                "the optimizer state may hold larger gradients than this job's max_grad_norm and "
                "weight_decay allow"
            )
        if shift is None or not isinstance(rule, FixedAdam | WideAdam):
            return None
        has_wide_job = scales.is_wide or earlier.is_wide
        if has_wide_job and max_gradient > scales.gradient_bound * (1 + GRADIENT_BOUND_TOLERANCE):
            return "the optimizer state may hold larger gradients than this job's limits allow"
        if not scales.is_wide and shift < MIN_NARROWING_SHIFT * earlier.is_wide:
            return "the servers cannot convert Adam's state to this job's finer gradient scale"
        if shift < 0 and earlier.resolution > MAX_EARLIER_EPS_RATIO * self._rule.eps:
            return (
                f"the earlier job rounded Adam's state to {earlier.resolution:.2g}, which is too "
                f"coarse for eps = {self._rule.eps:g} in this job's wide arithmetic"
            )
        return None

    def count_missing_bits(self, earlier_job: Job, earlier: StateScales) -> int:
        """Return how often the gradient bound must double, so that no earlier slot is clamped."""
        decay = UpdateRule(earlier_job.training).gradient_decay  # A continued run may lower it.
        max_gradient = _get_max_gradient(earlier_job, earlier)
        ratio = (max_gradient - decay * earlier_job.get_weight_limit()) / self.scales.gradient_bound
        return max(0, get_bit_count(ratio / (1 + GRADIENT_BOUND_TOLERANCE)))

    async def rescale_state(
        self, engine: Engine[T], state: T, conversion: SlotConversion | None
    ) -> T:
        """Convert the rule's slots from another job's scales; see rescaling.py."""
        rule = self.fixed_rule
        if conversion is not None and rule.slot_count:
            arguments = engine, state[WEIGHT_ROW_COUNT:], conversion.shift
            if conversion.changes_format and isinstance(rule, FixedAdam | FixedSgd):
                slots = await rule.convert_wide_slots(*arguments)
            else:
                slots = await rule.rescale_slots(*arguments)
            state = engine.concatenate([state[0], state[1], *slots]).reshape(state.shape)
        result: T = await engine.absorb_offset(state)
        return result

    def decode_weights(self, state: Words) -> Floats:
        residual = decode_fixed(state[1], self._weight_bits + self._residual_bits)
        return decode_fixed(state[0], self._weight_bits) + residual

    async def start_update(
        self,
        engine: Engine[T],
        state: T,
        gradient_sum: T | Callable[[], Awaitable[T]],
        step: int,
        clip_factor: T | Callable[[], Awaitable[T]] | None = None,
    ) -> PartialUpdate[T]:
        """Run the rounds of a 1-based step that the weights need. Columns are independent.

        A function that loads an input is called after the rounds that do not need it.
        """
        step = self._rule.get_total_step(step)
        rates, weights = self._rule.compute_rates(step), state[0]
        start_rule: Callable[[Engine[T], T, T, int, Residual[T]], Awaitable[RuleUpdate[T]]]
        if isinstance(self.fixed_rule, FixedAdopt):
            prepared = await self.fixed_rule.prepare_slots(engine, state[2:], step)
            start_rule = functools.partial(self.fixed_rule.start_update, prepared)
        else:
            start_rule = self.fixed_rule.start_update
        if callable(gradient_sum):
            gradient_sum = await gradient_sum()
        gradient = await self._gradient.compute_gradient(engine, gradient_sum, weights, clip_factor)
        residual = state[1]
        if rates.weight_rate:
            residual = residual - weights * round(
                math.ldexp(rates.weight_rate, self._residual_bits)
            )
        previous = Residual(residual, self._weight_bits + self._residual_bits, self._residual_bits)
        update = await start_rule(engine, state[2:], gradient, step, previous)
        weights = await engine.absorb_offset(weights + update.carry)

        async def compute_state() -> T:
            slots = await update.load_slots()
            rows = [weights, update.residual - update.carry * 2**self._residual_bits, *slots]
            result: T = await engine.absorb_offset(engine.concatenate(rows).reshape(state.shape))
            return result

        return PartialUpdate(weights, compute_state)
