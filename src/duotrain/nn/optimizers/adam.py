"""Adam in fixed point.

The product of the velocity and rate / (sqrt(squares) + epsilon) is bounded although each factor
spans a wide range, so neither needs to be normalized. See journal/adam-on-shares.md.
"""

import math
from fractions import Fraction

import numpy as np

from duotrain.config.job import MAX_STEP_COUNT
from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.gradient import (
    GradientPlan,
    Residual,
    RuleUpdate,
    create_budget_error,
    get_bit_count,
)
from duotrain.nn.optimizers.inverse_root import (
    evaluate_inverse_root,
    fit_coefficients,
    list_exponents,
)
from duotrain.nn.optimizers.rescaling import rescale_and_clamp, rescale_value
from duotrain.nn.optimizers.rule import UpdateRule, sum_powers
from duotrain.nn.optimizers.squares import (
    DECAY_BITS,
    MARGIN,
    FixedSquares,
    compute_decay_rate,
    is_accurate_decay,
)
from duotrain.nn.optimizers.velocity import FixedVelocity

DAMPING_BITS = 14

COARSE_SHIFT = 15
COARSE_BITS = 13
"""Where the velocity keeps COARSE_BITS without its COARSE_SHIFT low bits, the product takes that
coarse copy. This leaves the inverse root enough bits also at the largest gradients."""

MIN_FACTOR = 2**20  # The rounding of the inverse root's table adds an error of about 2**9.
MIN_EPS_FACTOR = 2**14  # Where eps dominates, the table is nearly constant and has less error.

_SAMPLED_STEPS = [2**exponent for exponent in range(MAX_STEP_COUNT.bit_length())]


class FixedAdam:
    """The slots are the velocity, and the squares after their decay."""

    slot_count = 3
    min_rate_bits = 49
    """Below min_rate_bits, the rounding of the inverse root's table would exceed MARGIN."""

    def __init__(self, rule: UpdateRule, gradient: GradientPlan) -> None:
        self._rule, self._gradient_bound = rule, gradient.bound
        min_shift = DAMPING_BITS + get_bit_count(1 / (1 - rule.momentum))
        self._squares = FixedSquares(rule, gradient.bound, min_shift)
        self._shift, self._decay = self._squares.shift, Fraction(rule.square_momentum)
        self._velocity = FixedVelocity(rule.momentum, self._shift, gradient.bound)
        self.resolution = math.ldexp(gradient.unit, self._shift)
        """The unit to which a mean gradient is rounded. A smaller eps is raised to it."""
        self._epsilon_scale = max(1 / self.resolution, 1 / rule.eps)

        gain = bound_bias_gain(rule)
        velocity_ratio = bound_velocity_ratio(
            rule.momentum,
            2.0**-self._shift,
            1 - math.ceil(compute_decay_rate(self._decay)) / 2**DECAY_BITS,
        )
        ratio_bound = gain * velocity_ratio
        rounding_bound = (1 + ratio_bound / 2) / (rule.eps * self._epsilon_scale)
        self.change_bound = MARGIN * rule.spec.lr * (ratio_bound + rounding_bound)
        self._fine_root_bits = COARSE_SHIFT + COARSE_BITS + get_bit_count(gain)
        self._is_coarse = list_exponents(2) >= 2 * self._fine_root_bits

    def has_accurate_rates(self, fraction_bits: int) -> bool:
        """Return whether the coefficients meet the error bound, given the residual's scale."""
        rule = self._rule
        if not is_accurate_decay(self._decay):
            return False
        # The factor is smallest at the largest fine or coarse velocity, or for a large eps.
        rate = math.ldexp(rule.spec.lr, fraction_bits)
        least_gain = min(compute_bias_gain(rule, step) for step in _SAMPLED_STEPS)
        fine_factor = math.ldexp(rate * least_gain, -self._fine_root_bits)
        steady_rate = rate * (1 - rule.momentum)
        coarse_factor = math.ldexp(steady_rate / self._gradient_bound, COARSE_SHIFT + self._shift)
        eps_factor = steady_rate / (rule.eps * self._epsilon_scale)
        return min(fine_factor, coarse_factor) >= MIN_FACTOR and eps_factor >= MIN_EPS_FACTOR

    async def rescale_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        """The results keep `change_bound` valid. A finer unit would magnify rounding errors."""
        if shift < 0:
            raise ValueError(f"shift is {shift}, but Adam's state cannot get a finer unit")
        velocity = slots[0]
        squares = await self._squares.rescale_words(engine, slots[1], slots[2], shift)
        return [await rescale_value(engine, velocity, shift, self._velocity.bound), *squares]

    async def convert_wide_slots(self, engine: Engine[T], slots: T, shift: int) -> list[T]:
        """Like `rescale_slots` for wide Adam's slots, as `list_slot_terms` combines them."""
        velocity = await rescale_and_clamp(engine, slots[0], shift, self._velocity.bound)
        return [
            velocity,
            *await self._squares.convert_wide_words(engine, slots[1], slots[2], shift),
        ]

    async def start_update(
        self, engine: Engine[T], slots: T, gradient: T, step: int, residual: Residual[T]
    ) -> RuleUpdate[T]:
        gradient = await engine.absorb_offset(gradient)  # Once, for both branches.

        async def update_squares() -> tuple[list[T], T, list[T]]:
            squares = await self._squares.add_gradient(engine, [slots[1], slots[2]], gradient)
            return squares, *await self._squares.decompose_views(engine, squares)

        (velocity, coarse_difference), (squares, views, parities) = await engine.gather(
            self._update_velocity(engine, slots[0], gradient, step), update_squares()
        )
        factor, is_coarse = await self._compute_factor(engine, views, step, residual.fraction_bits)
        operand = velocity + await engine.select(is_coarse, coarse_difference)
        change = await engine.multiply_signed(operand, factor)
        updated, carry = await residual.subtract(engine, change)

        async def compute_slots() -> list[T]:
            decayed = await self._squares.apply_decay(engine, squares, parities, self._decay, step)
            return [velocity, *decayed]

        return RuleUpdate(updated, carry, compute_slots)

    async def _update_velocity(
        self, engine: Engine[T], velocity: T, gradient: T, step: int
    ) -> tuple[T, T]:
        """Return the new velocity, and its coarse copy minus it, masked."""
        excess = self._velocity.compute_excess(engine, velocity, gradient, step)
        velocity = velocity + await engine.truncate(excess, self._shift, has_slack=True)
        coarse = await engine.truncate(velocity, COARSE_SHIFT, has_slack=True)
        return velocity, await engine.mask(coarse - velocity)

    async def _compute_factor(
        self, engine: Engine[T], views: T, step: int, fraction_bits: int
    ) -> tuple[T, T]:
        """Return rate / (sqrt(squares) + epsilon), and whether it is for the coarse velocity."""
        rates = self._rule.compute_rates(step)
        numerators = np.ldexp(rates.velocity_rate, fraction_bits + COARSE_SHIFT * self._is_coarse)
        table = fit_coefficients(list_exponents(2), numerators, rates.epsilon * self._epsilon_scale)
        return await evaluate_inverse_root(engine, views, table, self._is_coarse, is_signed=True)


def bound_velocity_ratio(momentum: float, momentum_error: float, square_momentum: float) -> float:
    """Bound velocity / sqrt(squares) by Cauchy-Schwarz, for the rounded decay rates."""
    if momentum == 0:
        return 1.0
    momentum += momentum_error
    if momentum * momentum >= square_momentum:
        raise create_budget_error(
            "one update has no bound unless betas[1] clearly exceeds the square of betas[0]; "
            "raise betas[1] or lower betas[0]"
        )
    return 1 / math.sqrt(1 - momentum * momentum / square_momentum)


def compute_bias_gain(rule: UpdateRule, step: int) -> float:
    """Return velocity_rate divided by the step's learning rate."""
    return math.sqrt(sum_powers(rule.square_momentum, step)) / sum_powers(rule.momentum, step)


def bound_bias_gain(rule: UpdateRule) -> float:
    """Bound velocity_rate / lr over all steps, by the steps from each power of two to the next."""
    return max(
        math.sqrt(sum_powers(rule.square_momentum, 2 * step - 1)) / sum_powers(rule.momentum, step)
        for step in _SAMPLED_STEPS
    )
