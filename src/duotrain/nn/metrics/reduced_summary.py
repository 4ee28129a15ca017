"""The ranking metrics of a summed histogram, for any engine. See `get_reduced_size`.

The histogram lists nearly every positive row's logit, so with the released model it shows whether a
given row is among the validation rows. The silos get only coarse bins, and the numerators of the
three metrics and of their bounds.
"""

import math
from fractions import Fraction

import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.engine import MANTISSA_BITS, Engine, MantissaTable, T
from duotrain.nn.metrics.metric_bounds import compute_rank_limits
from duotrain.nn.metrics.summary import COARSE_HISTOGRAM_SIZE, RATIO_BITS
from duotrain.ring.fixed import encode_fixed

_RECIPROCAL_BITS = 42
_INDEX_BITS, _TABLE_BITS = 7, 10
_MAX_ROW_COUNT = 2**31 - 1
_MAX_ESTIMATE_ERROR = 3  # In units of 2**-RATIO_BITS.


async def reduce_histogram(
    engine: Engine[T], job: Job, histogram: T, has_curve: bool = True, is_shown: T | None = None
) -> T:
    """Return the coarse histogram and the numerators.

    All rows are in bin 0 without has_curve, or if the dealer's input is_shown is 0.
    """
    coarse = histogram.reshape((COARSE_HISTOGRAM_SIZE, -1)).sum(1)
    first_bin = np.eye(1, COARSE_HISTOGRAM_SIZE // 2, dtype=np.int64)
    merged = (coarse.reshape((2, -1)).sum(1).reshape((2, 1)) * first_bin).reshape((-1,))
    if not has_curve:
        coarse = merged
    elif is_shown is not None:
        change = engine.multiply(is_shown, await engine.mask(coarse - merged))
        coarse = merged + await engine.absorb_offset(change)
    branches = [compute_numerators(engine, job, histogram)]
    if job.get_rules().has_metric_bounds:
        branches.append(_compute_bound_numerators(engine, job, histogram))
    return engine.concatenate([coarse, *await engine.gather(*branches)])


async def compute_numerators(engine: Engine[T], job: Job, histogram: T) -> T:
    """Return those of average precision, ROC AUC and recall, for fewer than 2**31 rows."""
    counts, totals = _accumulate_counts(engine, histogram)
    factors = await engine.gather(
        _divide_counts(engine, totals[1], totals.sum(0)),
        _is_within_rate(engine, job, totals[0], totals[0, -1:]),
    )
    factors.insert(1, totals[1] * 2 - counts[1])
    numerators: T = (await _sum_products(engine, factors, counts))[[0, 1, 2], [1, 0, 1]]
    return numerators


async def _compute_bound_numerators(engine: Engine[T], job: Job, histogram: T) -> T:
    """Return those of `compute_bounds`. Each ratio is rounded away from the metric."""
    counts, totals = _accumulate_counts(engine, histogram)
    least, greatest, dividends, divisors = compute_rank_limits(engine, job, totals)
    negative_count = totals[0, -1:]
    first, last, complement, *is_found = await engine.gather(
        _divide_counts(engine, dividends[0], divisors[0]),
        _divide_counts(engine, dividends[1], divisors[1]),
        _divide_counts(engine, least, divisors[2]),
        _is_within_rate(engine, job, greatest, negative_count),
        _is_within_rate(engine, job, least, negative_count),
    )
    factors = [first + last, engine.add_constant(-complement, 2**RATIO_BITS)]
    factors += [negative_count - greatest, negative_count - least, *is_found]
    numerators: T = (await _sum_products(engine, factors, counts[1:]))[:, 0]
    return numerators


def _accumulate_counts(engine: Engine[T], histogram: T) -> tuple[T, T]:
    """Return each label's counts from the highest logit down, and their cumulative sums."""
    counts = totals = histogram.reshape((2, -1))[:, ::-1]
    for bit_index in range(counts.shape[1].bit_length() - 1):
        width = 2**bit_index
        totals = engine.concatenate([totals[:, :width], totals[:, width:] + totals[:, :-width]], 1)
    return counts, totals


async def _is_within_rate(engine: Engine[T], job: Job, false_positives: T, negative_count: T) -> T:
    # A float64 quotient is at most `rate` if the exact one is below `limit`. No ratio of two row
    # counts lies between `limit` and `nearest`.
    rate = job.validation.false_positive_rate
    limit = Fraction(rate) + Fraction(math.ulp(rate)) / 2
    nearest = limit.limit_denominator(_MAX_ROW_COUNT)
    slack = negative_count * nearest.numerator - false_positives * nearest.denominator
    return await engine.is_positive(engine.add_constant(slack, int(nearest < limit)), 62)


async def _sum_products(engine: Engine[T], factors: list[T], counts: T) -> T:
    """Return the inner product of each factor with each row of counts."""
    masked, counts = await engine.gather(
        engine.mask(engine.concatenate(factors)), engine.mask(counts * 1)
    )
    return engine.matmul(masked.reshape((len(factors), -1)), counts.T)


async def _divide_counts(engine: Engine[T], dividends: T, divisors: T) -> T:
    """Return floor(2**RATIO_BITS * dividends / divisors), where a divisor is not 0."""
    estimates = await _estimate_ratios(engine, dividends, divisors)
    estimates, divisors = await engine.gather(engine.mask(estimates), engine.mask(divisors))
    remainders = dividends * 2**RATIO_BITS - engine.multiply(estimates, divisors)
    corrections = np.arange(1 - _MAX_ESTIMATE_ERROR, _MAX_ESTIMATE_ERROR + 1)[:, None]
    slack = engine.add_constant(await engine.absorb_offset(remainders) - divisors * corrections, 1)
    fitting_counts = (await engine.is_positive(slack, 35)).sum(0)
    return engine.add_constant(estimates + fitting_counts, -_MAX_ESTIMATE_ERROR)


async def _estimate_ratios(engine: Engine[T], dividends: T, divisors: T) -> T:
    """Return ratios of at most 1 with RATIO_BITS: a table, then two Goldschmidt iterations."""
    midpoints = 1 + (np.arange(2**_INDEX_BITS)[:, None] + 0.5) / 2**_INDEX_BITS
    bit_indexes = tuple(range(MANTISSA_BITS - _INDEX_BITS, MANTISSA_BITS))
    mantissa_table = MantissaTable(bit_indexes, encode_fixed(1 / midpoints, _TABLE_BITS))
    exponent_table = np.zeros((64, 3), np.int64)
    shifts = np.arange(_RECIPROCAL_BITS - _TABLE_BITS + 1)
    exponent_table[MANTISSA_BITS + shifts, 1] = 1 << shifts[::-1]
    views = engine.add_constant(divisors * 2**MANTISSA_BITS, 1).reshape((1, -1))
    (reciprocals, _), operands = await engine.gather(
        engine.look_up(views, exponent_table, [mantissa_table]),
        engine.mask(engine.concatenate([dividends, -divisors]).reshape((2, -1))),
    )
    products = engine.multiply(await engine.mask(reciprocals), operands)
    # The rows are the ratio times 1 - error, and the error. Each iteration squares the error.
    rows = await engine.truncate(products, _RECIPROCAL_BITS - RATIO_BITS)
    rows = engine.add_constant(rows, np.array([[0], [2**RATIO_BITS]]))
    for kept_rows in slice(2), slice(1):
        rows = await engine.mask(rows)
        addends = rows * np.array([[2**RATIO_BITS], [0]])
        products = engine.multiply(rows[kept_rows], rows[1:]) + addends[kept_rows]
        rows = await engine.truncate(products, RATIO_BITS)
    ratios: T = rows[0]
    return ratios
