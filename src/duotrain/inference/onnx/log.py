"""Repeats `exact_math.log1p` in an ONNX graph, operation by operation, so with the same bits."""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np
from onnx import TensorProto

from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.ring.exact_math import ATANH_SERIES, LN2_PARTS, SQRT_HALF

_MAX_EXPONENT = 1023


def add_signed_log1p(builder: GraphBuilder, values: str, needs_log1p: Sequence[bool]) -> str:
    """Replace each column x of `values` for which `needs_log1p` with sign(x) * log1p(abs(x))."""
    add_node, add_constant = builder.add_node, builder.add_constant
    columns = add_node("Gather", values, add_constant(np.flatnonzero(needs_log1p)), axis=1)
    magnitudes = add_node("Abs", columns)
    is_finite = add_node("Less", magnitudes, add_constant(math.inf))
    results = _add_log1p(builder, add_node("Where", is_finite, magnitudes, add_constant(0.0)))
    results = add_node("Mul", add_node("Sign", columns), results)
    values = add_node("Concat", values, add_node("Where", is_finite, results, columns), axis=1)
    width = len(needs_log1p)
    indexes = np.where(needs_log1p, width + np.cumsum(needs_log1p) - 1, np.arange(width))
    return add_node("Gather", values, add_constant(indexes), axis=1)


def _add_log1p(builder: GraphBuilder, values: str) -> str:
    """`values` must be finite and not negative."""
    add, subtract, multiply, divide = (
        partial(builder.add_node, operator) for operator in ("Add", "Sub", "Mul", "Div")
    )
    one = builder.add_constant(1.0)
    total = add(one, values)
    mantissa, power = _add_decomposition(builder, total)
    offset = subtract(mantissa, one)
    ratio = divide(offset, add(builder.add_constant(2.0), offset))
    square = multiply(ratio, ratio)
    tail = multiply(square, builder.add_constant(ATANH_SERIES[-1]))
    for coefficient in ATANH_SERIES[-2::-1]:
        tail = multiply(square, add(tail, builder.add_constant(coefficient)))
    high, low = (multiply(power, builder.add_constant(part)) for part in LN2_PARTS)
    logarithm = add(high, add(subtract(offset, multiply(ratio, subtract(offset, tail))), low))
    return add(logarithm, divide(subtract(values, subtract(total, one)), total))


def _add_decomposition(builder: GraphBuilder, values: str) -> tuple[str, str]:
    """Return m in [SQRT_HALF, 2 * SQRT_HALF) and p with m * 2**p == `values`, which are >= 1.

    The runtime's inexact `Log` only estimates p, to within the 1 that an exact comparison adds.
    """
    add_node, add_constant = builder.add_node, builder.add_constant
    power = add_node("Floor", add_node("Div", add_node("Log", values), add_constant(math.log(2))))
    power = add_node("Min", power, add_constant(float(_MAX_EXPONENT)))
    scales = add_constant(np.ldexp(1.0, np.arange(_MAX_EXPONENT + 1)))
    scale = add_node("Gather", scales, add_node("Cast", power, to=TensorProto.INT64))
    mantissa = add_node("Div", values, scale)
    is_in_range = add_node("Less", mantissa, add_constant(2 * SQRT_HALF))
    return (
        add_node("Where", is_in_range, mantissa, add_node("Mul", mantissa, add_constant(0.5))),
        add_node("Where", is_in_range, power, add_node("Add", power, add_constant(1.0))),
    )
