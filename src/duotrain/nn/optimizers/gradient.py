"""The fixed-point gradient that enters the update rule: clipped, with weight decay, and bounded."""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic

from duotrain.config.job import Job
from duotrain.errors import ConfigError
from duotrain.mpc.engine import Engine, T, round_to_nearest

MAX_VELOCITY_SHIFT = 40
GRADIENT_LIMIT = 2**61 - 2 ** (MAX_VELOCITY_SHIFT + 1)
MAX_GRADIENT_SUM = 2**61
MAX_CLIP_FACTOR_BITS = 26
CLIP_MARGIN = 1.01
"""A clipped element exceeds max_grad_norm by less than this factor, plus the factor's rounding."""

TRUNCATION_BOUND = 0.999 * 2**62
MAX_SHIFT = 52
"""`Engine.truncate` accepts TRUNCATION_BOUND for every shift up to this."""

CONSTANT_BITS = 30


@dataclass(frozen=True)
class Residual(Generic[T]):
    """The weights' low word. Its truncation by carry_shift is the carry to their rounded copy."""

    value: T
    fraction_bits: int
    carry_shift: int

    async def subtract(self, engine: Engine[T], change: T) -> tuple[T, T]:
        """Return value - change, and its carry."""
        updated = await engine.absorb_offset(self.value - change)  # Once, for both of its uses.
        (carry,) = await engine.truncate_each(updated, [round_to_nearest(self.carry_shift)])
        return updated, carry


@dataclass(frozen=True)
class RuleUpdate(Generic[T]):
    """The residual after a step, its carry, and the new slots or a function that computes them."""

    residual: T
    carry: T
    slots: list[T] | Callable[[], Awaitable[list[T]]]

    async def load_slots(self) -> list[T]:
        return await self.slots() if callable(self.slots) else self.slots


def get_bit_count(bound: float) -> int:
    """Return the least integer n with bound < 2**n, without the platform's `log2`."""
    return math.frexp(bound)[1]


def get_clip_factor_bits(max_norm: float) -> int:
    """Return the factor's fraction bits. They leave the gradient a resolution of about 2**-34."""
    return MAX_CLIP_FACTOR_BITS - max(0, get_bit_count(max_norm) - 1)


def get_excess_bits(bound: float, limit: float) -> int:
    """Return the least shift, which may be negative, with bound / 2**shift < limit."""
    return get_bit_count(bound / limit)


async def shift_right(engine: Engine[T], value: T, shift: int) -> T:
    """Divide by 2**shift and round. A negative shift multiplies, modulo 2**64."""
    if shift > 0:
        return await engine.truncate(value, shift)
    shifted: T = value * (2**-shift if shift > -63 else 0) if shift else value
    return shifted


async def multiply_constant(engine: Engine[T], value: T, constant: float) -> T:
    """Return value * constant within 1, for the constant rounded to CONSTANT_BITS leading bits.

    value and the result may both fill a word, so its two halves are multiplied separately.
    """
    shift = min(CONSTANT_BITS - get_bit_count(constant), CONSTANT_BITS + MAX_SHIFT)
    product: T
    if shift <= 0 or constant == round(constant):
        product = value * round(constant)
        return product
    multiplier, low_bits = round(math.ldexp(constant, shift)), min(shift, CONSTANT_BITS + 1)
    value = await engine.absorb_offset(await shift_right(engine, value, shift - low_bits))
    high = await engine.truncate(value, low_bits)
    low_product = await engine.truncate((value - high * 2**low_bits) * multiplier, low_bits)
    product = high * multiplier + low_product
    return product


def create_budget_error(cause: str) -> ConfigError:
    return ConfigError(
        f"the optimizer does not fit the 64-bit budget of the server layers: {cause}"
    )


@dataclass
class GradientScale:
    """A gradient's words are at most `bound` in magnitude, and each is worth `unit`."""

    unit: float
    bound: float


class GradientPlan(GradientScale):
    """`compute_gradient` returns words of at most `bound`, each worth `unit` of mean gradient.

    `bound` is at most GRADIENT_LIMIT. `weight_bound` is in units of the weights' rounded copy.
    Unless is_wide, the coefficient of weight decay is rounded to an integer.
    """

    def __init__(
        self,
        job: Job,
        fraction_bits: int,
        sum_bound: float,
        decay_per_weight_word: float,
        weight_bound: float,
        is_wide: bool = False,
    ) -> None:
        unit = 2.0**-fraction_bits / job.training.batch_size
        real_bound = sum_bound * unit
        max_norm = job.training.max_grad_norm
        self.is_clipped = max_norm is not None
        factor_bits = 0 if max_norm is None else get_clip_factor_bits(max_norm)
        if max_norm is not None:
            # The product with the factor is small whenever the gradient is large, so its scale
            # follows from max_norm.
            real_bound = CLIP_MARGIN * min(real_bound, max_norm + real_bound / 2**factor_bits)
        real_bound += decay_per_weight_word * weight_bound
        # Rounding the gradient and the decay coefficient adds less than the slack.
        slack = 2**factor_bits + weight_bound + is_wide * (GRADIENT_LIMIT >> (CONSTANT_BITS - 1))
        shift = get_excess_bits(real_bound / unit, GRADIENT_LIMIT - slack)
        self.unit = math.ldexp(unit, shift)
        self.bound = real_bound / self.unit + slack
        self._shift = shift + factor_bits
        decay = decay_per_weight_word / self.unit
        self._decay = decay if is_wide else round(decay)
        if self._shift > MAX_SHIFT:
            raise create_budget_error("lower weight_decay")

    async def compute_gradient(
        self,
        engine: Engine[T],
        gradient_sum: T,
        weights: T,
        clip_factor: T | Callable[[], Awaitable[T]] | None,
    ) -> T:
        if (clip_factor is not None) != self.is_clipped:
            raise ValueError("pass clip_factor exactly if the job sets max_grad_norm")
        gradient = await shift_right(engine, gradient_sum, self._shift)
        if clip_factor is not None:
            gradient = await engine.mask(gradient)
            factor = await clip_factor() if callable(clip_factor) else clip_factor
            product = engine.multiply(gradient, await engine.mask(factor))
            gradient = await engine.absorb_offset(product)
        if self._decay:
            gradient = gradient + await multiply_constant(engine, weights, self._decay)
        return gradient
