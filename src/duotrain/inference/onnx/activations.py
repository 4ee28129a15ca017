"""Rewrites the activation functions that ONNX Runtime 1.20 has no accurate float64 kernel for."""

import math
from collections.abc import Iterable

import numpy as np
import onnx
from numpy.polynomial import Chebyshev, Polynomial

from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.nodes import create_node_adder, get_number

_ERF_INPUT_LIMIT = 6.0  # Above it, erf rounds to 1.
_ERF_DEGREE = 20
_ATAN_INPUT_LIMIT = 1e20  # Above it, atan rounds to pi / 2.
_ATAN_TERM_COUNT = 12
# ONNX's defaults are these values rounded to float32.
_SELU_ALPHA, _SELU_SCALE = 1.6732632423543772, 1.0507009873554805


def add_activation(builder: GraphBuilder, node: onnx.NodeProto) -> str | None:
    """Return None for any other operator."""
    add, x = create_node_adder(builder), node.input[0]
    match node.op_type:
        case "Cos" | "Tan":
            sine_of_half = add("Sin", add("Mul", x, 0.5))  # x + pi / 2 would round a large x.
            cosine = add("Sub", 1.0, add("Mul", add("Mul", sine_of_half, sine_of_half), 2.0))
            return add("Div", add("Sin", x), cosine) if node.op_type == "Tan" else cosine
        case "Atan":
            return _add_arctangent(builder, x)
        case "Asin" | "Acos":
            cosine = add("Sqrt", add("Mul", add("Sub", 1.0, x), add("Add", x, 1.0)))
            angle = _add_arctangent(builder, add("Div", x, cosine))
            return add("Sub", math.pi / 2, angle) if node.op_type == "Acos" else angle
        case "Softsign":
            return add("Div", x, add("Add", add("Abs", x), 1.0))
        case "Erf":
            return _add_erf(builder, x)
        case "Gelu":
            return add_gelu(builder, x, any(each.s == b"tanh" for each in node.attribute))
        case "LeakyRelu" | "PRelu":
            slope = node.input[1] if node.op_type == "PRelu" else get_number(node, "alpha", 0.01)
            return add("Add", add("Relu", x), add("Mul", add("Min", x, 0.0), slope))
        case "Celu" | "Elu" | "Selu":
            is_selu = node.op_type == "Selu"
            alpha = get_number(node, "alpha", _SELU_ALPHA if is_selu else 1.0)
            exponent = add("Min", add("Div", x, alpha) if node.op_type == "Celu" else x, 0.0)
            negative_part = add("Mul", add("Sub", add("Exp", exponent), 1.0), alpha)
            scale = get_number(node, "gamma", _SELU_SCALE if is_selu else 1.0)
            return add("Mul", add("Add", add("Relu", x), negative_part), scale)
        case "Sigmoid":  # The runtime's kernel rounds to 0 below -37.
            return add("Reciprocal", add("Add", add("Exp", add("Neg", x)), 1.0))
        case "Softplus" | "Mish":
            logarithm = _add_log1p(builder, add("Exp", add("Neg", add("Abs", x))))
            softplus = add("Add", add("Relu", x), logarithm)
            return add("Mul", x, add("Tanh", softplus)) if node.op_type == "Mish" else softplus
        case "Cosh" | "Sinh":
            cosh = add("Mul", add("Add", add("Exp", x), add("Exp", add("Neg", x))), 0.5)
            return add("Mul", add("Tanh", x), cosh) if node.op_type == "Sinh" else cosh
        case "Asinh":
            square = add("Mul", x, x)
            excess = add("Div", square, add("Add", add("Sqrt", add("Add", square, 1.0)), 1.0))
            return add(
                "Mul", add("Sign", x), _add_log1p(builder, add("Add", add("Abs", x), excess))
            )
        case "Acosh":
            root = add("Sqrt", add("Mul", add("Sub", x, 1.0), add("Add", x, 1.0)))
            return add("Log", add("Add", x, root))
        case "Atanh":
            return add("Mul", add("Log", add("Div", add("Add", x, 1.0), add("Sub", 1.0, x))), 0.5)
        case "HardSigmoid" | "HardSwish":
            is_swish = node.op_type == "HardSwish"
            scaled = add("Mul", x, get_number(node, "alpha", 1 / 6 if is_swish else 0.2))
            gate = add("Clip", add("Add", scaled, get_number(node, "beta", 0.5)), 0.0, 1.0)
            return add("Mul", x, gate) if is_swish else gate
    return None


def add_gelu(builder: GraphBuilder, x: str, uses_tanh: bool = False) -> str:
    """`uses_tanh` selects PyTorch's `approximate="tanh"`."""
    add = create_node_adder(builder)
    if uses_tanh:
        cubic = add("Add", x, add("Mul", add("Pow", x, 3.0), 0.044715))
        gate = add("Tanh", add("Mul", cubic, math.sqrt(2 / math.pi)))
    else:
        gate = _add_erf(builder, add("Mul", x, math.sqrt(0.5)))
    return add("Mul", add("Mul", x, 0.5), add("Add", gate, 1.0))


def _add_erf(builder: GraphBuilder, x: str) -> str:
    """erfc(a) * exp(a * a) is smooth in t = (a - 3) / (a + 3), so a polynomial in t fits it."""

    def compute_scaled_erfc(t: float) -> float:
        magnitude = 3 * (1 + t) / (1 - t)
        return math.erfc(magnitude) * math.exp(magnitude * magnitude)

    domain = [-1, (_ERF_INPUT_LIMIT - 3) / (_ERF_INPUT_LIMIT + 3)]
    fit = Chebyshev.interpolate(np.vectorize(compute_scaled_erfc), _ERF_DEGREE, domain)
    add = create_node_adder(builder)
    magnitude = add("Min", add("Abs", x), _ERF_INPUT_LIMIT)
    t = add("Div", add("Sub", magnitude, 3.0), add("Add", magnitude, 3.0))
    value = _add_polynomial(builder, t, fit.convert(kind=Polynomial).coef)
    erfc = add("Div", value, add("Exp", add("Mul", magnitude, magnitude)))
    return add("Mul", add("Sign", x), add("Sub", 1.0, erfc))


def _add_log1p(builder: GraphBuilder, x: str) -> str:
    """Correct the rounding error of 1 + x, so that a tiny `x` keeps its relative precision."""
    add = create_node_adder(builder)
    total = add("Add", x, 1.0)
    return add("Sub", add("Log", total), add("Div", add("Sub", add("Sub", total, 1.0), x), total))


def _add_arctangent(builder: GraphBuilder, x: str) -> str:
    """Halve the angle three times, so that its Taylor series converges quickly."""
    add = create_node_adder(builder)
    x = add("Clip", x, -_ATAN_INPUT_LIMIT, _ATAN_INPUT_LIMIT)
    for _ in range(3):
        x = add("Div", x, add("Add", add("Sqrt", add("Add", add("Mul", x, x), 1.0)), 1.0))
    coefficients = [8 * (-1) ** index / (2 * index + 1) for index in range(_ATAN_TERM_COUNT)]
    return add("Mul", x, _add_polynomial(builder, add("Mul", x, x), coefficients))


def _add_polynomial(builder: GraphBuilder, x: str, coefficients: Iterable[float]) -> str:
    """`coefficients` start with the constant term."""
    add = create_node_adder(builder)
    *lower_coefficients, value = map(builder.add_constant, coefficients)
    for coefficient in reversed(lower_coefficients):
        value = add("Add", add("Mul", x, value), coefficient)
    return value
