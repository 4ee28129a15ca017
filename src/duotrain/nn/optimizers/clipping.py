"""The global gradient norm and the clip factor, on any engine.

The squared norm needs more than one word. So each element is split into limbs, whose products
cannot overflow when summed over the whole model. The summary holds one sum per power of the
limbs' base.
"""

import functools
import itertools
import math

import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.dealt_tables import MAX_SHIFT
from duotrain.mpc.engine import VIEW_SHIFT, Engine, Rounding, T, round_to_nearest
from duotrain.nn.optimizers.gradient import (
    MAX_GRADIENT_SUM,
    get_bit_count,
    get_clip_factor_bits,
    shift_right,
)
from duotrain.nn.optimizers.inverse_root import (
    evaluate_inverse_root,
    fit_coefficients,
    list_exponents,
)
from duotrain.ring.silo_kernels import sum_limb_products
from duotrain.ring.types import Words

NORM_PRECISION_BITS = 12
NORM_EPSILON = 1e-6  # As in torch.nn.utils.clip_grad_norm_.
RATIO_BITS = 46  # They keep a small factor accurate until its final rounding.
VIEW_ERROR_BITS = 17  # A view omits the sums that add about 2**VIEW_ERROR_BITS or less.


class GradientClipper:
    """Computes the factor of torch.nn.utils.clip_grad_norm_ from sums over slices."""

    def __init__(self, job: Job, parameter_count: int) -> None:
        if job.training.max_grad_norm is None:
            raise ValueError("GradientClipper needs a job that sets max_grad_norm")
        self._max_norm = job.training.max_grad_norm
        self.factor_bits = get_clip_factor_bits(self._max_norm)
        self._batch_size = job.training.batch_size
        count_bits = parameter_count.bit_length()
        # Limbs are within 2**(limb_bits - 1). There are at most 6, so a sum of one power's products
        # over all parameters is within 1.5 * 2**61.
        self._limb_bits = min((61 - count_bits) // 2, 24)
        # Rounding to this many fraction bits changes the norm by under 2**-13 * max_grad_norm.
        norm_bits = get_bit_count(self._max_norm * self._batch_size) - 1
        self._fraction_bits = max(0, NORM_PRECISION_BITS + (count_bits + 1) // 2 - norm_bits)
        self.summary_size = 2 * self._count_limbs(0) - 1
        largest_power_bits = (self.summary_size - 1) * self._limb_bits
        self._view_count = 1 + -(-largest_power_bits // VIEW_SHIFT)

    def _count_limbs(self, gradient_fraction_bits: int) -> int:
        bit_count = MAX_GRADIENT_SUM.bit_length() - gradient_fraction_bits + self._fraction_bits
        return max(1, -(-bit_count // self._limb_bits))

    async def sum_squares(
        self, engine: Engine[T], gradient_slice: T, gradient_fraction_bits: int
    ) -> T:
        """Return this slice's term of the summary. Each element is rounded by itself."""
        if not 0 <= gradient_fraction_bits <= 61:
            raise ValueError(f"gradient_fraction_bits is {gradient_fraction_bits}, not 0 to 61")
        shift = gradient_fraction_bits - self._fraction_bits
        limb_count = self._count_limbs(gradient_fraction_bits)
        # prefixes[i] is the value without its i lowest limbs. It may wrap, but a limb cannot.
        # It is the rounded previous prefix, so the offsets of all those roundings add up.
        shifts = [shift + index * self._limb_bits for index in range(limb_count)]
        prefixes = [await shift_right(engine, gradient_slice, n) for n in shifts if n <= 0]
        if right_shifts := shifts[len(prefixes) :]:
            offsets = itertools.accumulate(2 ** (n - 1) for n in right_shifts)
            roundings = list(map(Rounding, right_shifts, offsets))
            prefixes += await engine.truncate_each(gradient_slice, roundings)
        limbs = [low - high * 2**self._limb_bits for low, high in itertools.pairwise(prefixes)]
        matrix = engine.concatenate([*limbs, prefixes[-1]]).reshape((limb_count, -1))
        matrix = await engine.mask(matrix)
        powers = np.add.outer(np.arange(limb_count), np.arange(limb_count)).ravel()
        selector = (np.arange(self.summary_size)[:, None] == powers).astype(np.int64)
        summary: T = (engine.matmul(matrix, matrix.T).reshape((1, -1)) * selector).sum(1)
        return summary

    def sum_plain_squares(self, gradient: Words, gradient_fraction_bits: int) -> Words:
        """Return what `sum_squares` does on the plain engine, in one pass over `gradient`."""
        shift = gradient_fraction_bits - self._fraction_bits
        limb_count = self._count_limbs(gradient_fraction_bits)
        sums = sum_limb_products(gradient, shift, self._limb_bits, limb_count)
        return np.append(sums, np.zeros(self.summary_size - len(sums), np.int64))

    async def compute_factor(self, engine: Engine[T], total: T) -> T:
        """Return min(1, max_grad_norm / (norm + NORM_EPSILON)) with `factor_bits` fraction bits."""
        one, *views = await engine.gather(
            engine.mask(engine.add_constant(total[:1] * 0, 1)),
            *(self._compute_view(engine, total, index) for index in range(self._view_count)),
        )
        operand = engine.concatenate(views).reshape((-1, 1))
        ratio, _ = await evaluate_inverse_root(engine, operand, self._table)
        shift, limit = RATIO_BITS - self.factor_bits, one * 2**RATIO_BITS
        # The negation rounds ties down.
        factor: T = -await engine.multiply_saturated(-ratio, shift, one, limit, 2**self.factor_bits)
        return factor

    async def _compute_view(self, engine: Engine[T], total: T, view_index: int) -> T:
        """Return a view of the squared norm, as `Engine.decompose` takes it."""
        shifts = [view_index * VIEW_SHIFT - i * self._limb_bits for i in range(self.summary_size)]
        terms = await engine.gather(
            *(
                _shift_sum(engine, total[index : index + 1], shift)
                for index, shift in enumerate(shifts)
                if shift < 61 - VIEW_ERROR_BITS
            )
        )
        view = engine.concatenate(terms).reshape((1, -1)).sum(1)
        return engine.add_constant(view, 2 ** (VIEW_ERROR_BITS + 1) if view_index else 1)

    @functools.cached_property
    def _table(self) -> Words:
        words_per_unit = math.ldexp(self._batch_size, self._fraction_bits)
        max_norm, epsilon = self._max_norm * words_per_unit, NORM_EPSILON * words_per_unit
        exponents = list_exponents(self._view_count)
        # Below the limit the ratio has no bound, so those exponents get the constant 1.
        may_clip = np.sqrt(np.ldexp(2.0, exponents)) + epsilon > max_norm
        numerators = np.where(may_clip, math.ldexp(max_norm, RATIO_BITS), 0.0)
        table = fit_coefficients(exponents, numerators, epsilon)
        table[~may_clip, 0] = 2**RATIO_BITS
        return table


async def _shift_sum(engine: Engine[T], value: T, shift: int) -> T:
    """Like `shift_right` for a single word, in two rounds or three."""
    if shift > MAX_SHIFT:
        return (await engine.truncate_each(value, [round_to_nearest(shift)]))[0]
    if shift > 0:
        return await engine.truncate_by_tables(value, shift)
    return await shift_right(engine, value, shift)
