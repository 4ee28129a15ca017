"""numerator / (sqrt(x) + epsilon) for a secret x of any magnitude, without a truncation.

Within one power of two, x = 2**exponent * t with 1 <= t < 2, and the function is close to a
quadratic in 1 / sqrt(t). It is exactly linear where epsilon is negligible. The exponent selects the
three coefficients, and the mantissa selects the two Chebyshev polynomials that they multiply.
All tables come from IEEE-exact operations, one NumPy call each.
"""

import math

import numpy as np
from numpy.typing import NDArray

from duotrain.mpc.engine import MANTISSA_BITS, VIEW_SHIFT, Engine, MantissaTable, T
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.types import Floats, Words

RESULT_BITS = 22
"""A result of at least 2**RESULT_BITS is within RELATIVE_ERROR."""

RELATIVE_ERROR = 6e-4

_LINEAR_BITS = 10
_QUADRATIC_BITS = 7
_CENTER, _RADIUS = (1 + math.sqrt(0.5)) / 2, (1 - math.sqrt(0.5)) / 2
_NODE = math.sqrt(0.75)


def _compute_argument(mantissa: Floats) -> Floats:
    """Return 1 / sqrt(t), mapped to [-1, 1]."""
    root: Floats = np.sqrt(1 + mantissa / 2**MANTISSA_BITS)
    return (1 / root - _CENTER) / _RADIUS


def _create_mantissa_tables() -> list[MantissaTable]:
    """Return a bipartite table: the value by the top 7 bits, and a correction by the other 4.

    The correction's slope depends on the top 3 bits only.
    """
    argument = _compute_argument(16 * np.arange(128.0) + 8)
    linear = encode_fixed(argument, _LINEAR_BITS)
    quadratic = encode_fixed(2 * argument * argument - 1, _QUADRATIC_BITS)
    centers, offsets = 256 * np.arange(8.0)[:, None] + 128, np.arange(16.0) - 7.5
    correction = _compute_argument(centers + offsets) - _compute_argument(centers)
    return [
        MantissaTable((4, 5, 6, 7, 8, 9, 10), np.stack([linear, quadratic], axis=1)),
        MantissaTable(
            (0, 1, 2, 3, 8, 9, 10), encode_fixed(correction.reshape(-1, 1), _LINEAR_BITS)
        ),
    ]


_MANTISSA_TABLES = _create_mantissa_tables()


def list_exponents(view_count: int) -> Words:
    return np.arange(VIEW_SHIFT * (view_count + 1))


def fit_coefficients(exponents: Words, numerator: float | Floats, epsilon: float) -> Words:
    """Return a row of coefficients for each exponent. numerator may vary by exponent."""
    roots = np.sqrt(np.ldexp(1.0, exponents))
    low, middle, high = (
        numerator / (roots / (_CENTER + _RADIUS * node) + epsilon) for node in (-_NODE, 0, _NODE)
    )
    quadratic = (low + high - 2 * middle) / 3
    columns = [
        encode_fixed(middle + quadratic, 0),
        encode_fixed((high - low) / (2 * _NODE), -_LINEAR_BITS),
        encode_fixed(quadratic, -_QUADRATIC_BITS),
    ]
    return np.stack(columns, axis=1)


async def evaluate_inverse_root(
    engine: Engine[T],
    views: T,
    table: Words,
    flags: NDArray[np.bool_] | bool = False,
    is_signed: bool = False,
) -> tuple[T, T]:
    """Return the function's value, and the exponent's flag. See `Engine.look_up`."""
    table = np.column_stack([table, np.broadcast_to(flags, len(table))])
    return await engine.look_up(views, table, _MANTISSA_TABLES, is_signed)
