"""Rewrites the activation functions that ONNX Runtime 1.20 has no float64 kernel for."""

import copy
import math
from collections.abc import Callable
from fractions import Fraction

import numpy as np
import onnx
from numpy.polynomial import Chebyshev, Polynomial

from duotrain.inference.onnx_builder import GraphBuilder

_ERF_INPUT_LIMIT = 6.0  # Above it, erf rounds to 1.
_ERF_DEGREE = 20
# ONNX's defaults are these values rounded to float32.
_SELU_ALPHA, _SELU_SCALE = 1.6732632423543772, 1.0507009873554805


def expand_activations(
    builder: GraphBuilder, graph: onnx.GraphProto, float64_names: set[str]
) -> None:
    """Replace those nodes in place if an input is in `float64_names`. `builder` must be empty."""
    for node in graph.node:
        if float64_names.intersection(node.input) and (outputs := _add_activation(builder, node)):
            builder.add_node("Identity", outputs, output=node.output[0])
        else:
            builder.nodes.append(copy.deepcopy(node))
    del graph.node[:]
    graph.node.extend(builder.nodes)
    graph.initializer.extend(builder.initializers)


def _add_activation(builder: GraphBuilder, node: onnx.NodeProto) -> str | None:
    """Return None for any other operator."""
    add, x = _create_node_adder(builder), node.input[0]
    match node.op_type:
        case "Cos" | "Tan":
            sine_of_half = add("Sin", add("Mul", x, 0.5))  # x + pi / 2 would round a large x.
            cosine = add("Sub", 1.0, add("Mul", add("Mul", sine_of_half, sine_of_half), 2.0))
            return add("Div", add("Sin", x), cosine) if node.op_type == "Tan" else cosine
        case "Erf":
            return _add_erf(builder, x)
        case "Gelu":
            if any(attribute.s == b"tanh" for attribute in node.attribute):
                cubic = add("Add", x, add("Mul", add("Pow", x, 3.0), 0.044715))
                gate = add("Tanh", add("Mul", cubic, math.sqrt(2 / math.pi)))
            else:
                gate = _add_erf(builder, add("Mul", x, math.sqrt(0.5)))
            return add("Mul", add("Mul", x, 0.5), add("Add", gate, 1.0))
        case "LeakyRelu" | "PRelu":
            slope = node.input[1] if node.op_type == "PRelu" else _get_number(node, "alpha", 0.01)
            return add("Add", add("Relu", x), add("Mul", add("Min", x, 0.0), slope))
        case "Elu" | "Selu":
            is_selu = node.op_type == "Selu"
            alpha = _get_number(node, "alpha", _SELU_ALPHA if is_selu else 1.0)
            negative_part = add("Mul", add("Sub", add("Exp", add("Min", x, 0.0)), 1.0), alpha)
            scale = _get_number(node, "gamma", _SELU_SCALE if is_selu else 1.0)
            return add("Mul", add("Add", add("Relu", x), negative_part), scale)
        case "Softplus" | "Mish":
            logarithm = add("Log", add("Add", add("Exp", add("Neg", add("Abs", x))), 1.0))
            softplus = add("Add", add("Relu", x), logarithm)
            return add("Mul", x, add("Tanh", softplus)) if node.op_type == "Mish" else softplus
        case "HardSigmoid" | "HardSwish":
            is_swish = node.op_type == "HardSwish"
            scaled = add("Mul", x, _get_number(node, "alpha", 1 / 6 if is_swish else 0.2))
            gate = add("Clip", add("Add", scaled, _get_number(node, "beta", 0.5)), 0.0, 1.0)
            return add("Mul", x, gate) if is_swish else gate
    return None


def _add_erf(builder: GraphBuilder, x: str) -> str:
    """erfc(a) * exp(a * a) is smooth in t = (a - 3) / (a + 3), so a polynomial in t fits it."""

    def compute_scaled_erfc(t: float) -> float:
        magnitude = 3 * (1 + t) / (1 - t)
        return math.erfc(magnitude) * math.exp(magnitude * magnitude)

    domain = [-1, (_ERF_INPUT_LIMIT - 3) / (_ERF_INPUT_LIMIT + 3)]
    fit = Chebyshev.interpolate(np.vectorize(compute_scaled_erfc), _ERF_DEGREE, domain)
    *coefficients, leading_coefficient = map(float, fit.convert(kind=Polynomial).coef)
    add = _create_node_adder(builder)
    magnitude = add("Min", add("Abs", x), _ERF_INPUT_LIMIT)
    t = add("Div", add("Sub", magnitude, 3.0), add("Add", magnitude, 3.0))
    value: str | float = leading_coefficient
    for coefficient in reversed(coefficients):
        value = add("Add", add("Mul", t, value), coefficient)
    erfc = add("Div", value, add("Exp", add("Mul", magnitude, magnitude)))
    return add("Mul", add("Sign", x), add("Sub", 1.0, erfc))


def _create_node_adder(builder: GraphBuilder) -> Callable[..., str]:
    """Return `builder.add_node` for inputs that are names or float64 constants."""

    def add_node(operator: str, *inputs: str | float) -> str:
        names = (each if isinstance(each, str) else builder.add_constant(each) for each in inputs)
        return builder.add_node(operator, *names)

    return add_node


def _get_number(node: onnx.NodeProto, name: str, default: float) -> float:
    """An attribute is float32, so this restores a simple fraction, such as 0.01 or 1 / 6."""
    value = next((attribute.f for attribute in node.attribute if attribute.name == name), None)
    if value is None:
        return default
    simplest = float(Fraction(value).limit_denominator(1000))
    return simplest if np.float32(simplest) == np.float32(value) else float(value)
