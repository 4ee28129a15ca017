"""Elementary functions whose results have the same bits on every platform.

Each math library rounds exp, log and cos differently. These versions use only operations that
IEEE 754 defines exactly, one NumPy call each or in a kernel that is compiled without contraction.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from duotrain.ring.silo_kernels import evaluate_polynomial

_Floats = NDArray[np.float64]

# Each constant is split into parts of at most 30 bits and a remainder, so that the product of a
# part and an integer below 2**23 is exact.
LN2_PARTS = (0.6931471796706319, 8.893134238886677e-10)
_HALF_PI_PARTS = (1.570796325802803, 9.920935791635221e-10, 5.170182981794105e-19)
SQRT_HALF = math.sqrt(0.5)

# Taylor coefficients. A quotient of Python integers is correctly rounded.
EXP_SERIES = np.array([1 / math.factorial(n) for n in range(14)])
ATANH_SERIES = np.array([2 / (2 * n + 3) for n in range(10)])
_COS_SERIES = np.array([(-1) ** n / math.factorial(2 * n) for n in range(10)])
_SIN_SERIES = np.array([(-1) ** n / math.factorial(2 * n + 1) for n in range(10)])

# A weighted least-squares fit of the upper tail of the standard normal distribution at a >= 0:
# exp(-a**2 / 2) times this polynomial in NORMAL_TAIL_SCALE / (NORMAL_TAIL_SCALE + a).
NORMAL_TAIL_SCALE = 4.0
NORMAL_TAIL_SERIES = np.array([
    -5.125504273525668e-05, 0.10063362769077724, 0.0929095571627248, 0.12287634642578837,
    0.003727663938649024, 0.1845308729418007, -0.03959142936544014, -0.044941459869771,
    0.22346839778748429, -0.21552251722476878, 0.0843455636240722, -0.012385368069790756,
])  # fmt: skip


def exp(x: ArrayLike) -> _Floats:
    """Return e**x. It is 0 below -745.2 and infinite above 709.8."""
    values = np.minimum(np.maximum(np.asarray(x, dtype=np.float64), -750.0), 710.0)
    exponent, remainder = _reduce_argument(values, LN2_PARTS)
    with np.errstate(over="ignore", under="ignore", invalid="ignore"):
        series = evaluate_polynomial(EXP_SERIES, remainder)
        return np.asarray(np.ldexp(series, exponent.astype(np.int32)))


def log(x: ArrayLike) -> _Floats:
    """Return the natural logarithm: -inf at 0 and NaN below 0."""
    values = np.asarray(x, dtype=np.float64)
    with np.errstate(all="ignore"):
        mantissa, exponent = np.frexp(values)
        is_small = mantissa < SQRT_HALF
        offset = np.where(is_small, mantissa + mantissa, mantissa) - 1.0
        power = (exponent - is_small).astype(np.float64)
        # log(1 + offset) = 2 atanh(ratio), and 2 ratio = offset - ratio * offset.
        ratio = offset / (2.0 + offset)
        square = ratio * ratio
        tail = square * evaluate_polynomial(ATANH_SERIES, square)
        result = power * LN2_PARTS[0] + (offset - ratio * (offset - tail) + power * LN2_PARTS[1])
    limits = np.where(values == 0, -np.inf, np.where(values > 0, np.inf, np.nan))
    return np.where((values > 0) & (values < np.inf), result, limits)


def log1p(x: ArrayLike) -> _Floats:
    """Return log(1 + x), accurate also where 1 + x rounds to 1."""
    values = np.asarray(x, dtype=np.float64)
    total = 1.0 + values
    with np.errstate(all="ignore"):
        rounding_correction = (values - (total - 1.0)) / total
    return np.asarray(
        log(total) + np.where(np.isfinite(rounding_correction), rounding_correction, 0.0)
    )


def cos(x: ArrayLike) -> _Floats:
    """Return the cosine, for |x| up to 2**23."""
    quadrant, remainder = _reduce_argument(np.asarray(x, dtype=np.float64), _HALF_PI_PARTS)
    square = remainder * remainder
    cosine = evaluate_polynomial(_COS_SERIES, square)
    sine = remainder * evaluate_polynomial(_SIN_SERIES, square)
    magnitude = np.where(quadrant % 2 == 0, cosine, sine)
    return np.where((quadrant + 1) % 4 < 2, magnitude, -magnitude)


def compute_normal_distribution(
    x: _Floats, compute_exp: Callable[[_Floats], _Floats] = exp
) -> tuple[_Floats, _Floats]:
    """Return the standard normal CDF, within 2e-12, and the density.

    `compute_exp=np.exp` is faster, and gives bits that depend on the platform.
    """
    gaussian = compute_exp(-0.5 * x * x)
    ratio = NORMAL_TAIL_SCALE / (NORMAL_TAIL_SCALE + np.abs(x))
    tail = gaussian * evaluate_polynomial(NORMAL_TAIL_SERIES, ratio)
    return 0.5 + np.copysign(0.5 - tail, x), gaussian * (1 / math.sqrt(math.tau))


def _reduce_argument(values: _Floats, period_parts: Sequence[float]) -> tuple[_Floats, _Floats]:
    """Return the nearest integer multiple of the period, and what remains of `values`."""
    multiple = np.rint(values / (period_parts[0] + period_parts[1]))
    for part in period_parts:
        values = values - multiple * part
    return multiple, values
