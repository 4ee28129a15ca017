"""Reads the nodes of a trace, and adds the nodes that replace them."""

from collections.abc import Callable
from fractions import Fraction
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper

from duotrain.inference.onnx.builder import GraphBuilder


def create_node_adder(builder: GraphBuilder) -> Callable[..., str]:
    """Return `builder.add_node` for inputs that are names or constants."""

    def add_node(operator: str, *inputs: ArrayLike, **attributes: Any) -> str:
        names = (each if isinstance(each, str) else builder.add_constant(each) for each in inputs)
        output = builder.add_node(operator, *names, **attributes)
        # ONNX Runtime 1.20 gives fusions of unnamed nodes equal names, and then rejects the graph.
        builder.nodes[-1].name = output
        return output

    return add_node


def get_input(node: onnx.NodeProto, index: int) -> str:
    """Return "" for an omitted optional input."""
    return str(node.input[index]) if index < len(node.input) else ""


def get_attribute(node: onnx.NodeProto, name: str, default: Any = None) -> Any:
    values = (helper.get_attribute_value(each) for each in node.attribute if each.name == name)
    return next(values, default)


def get_number(node: onnx.NodeProto, name: str, default: float) -> float:
    """An attribute is float32, so this restores a fraction or decimal, such as 1 / 6 or 1e-5."""
    value = get_attribute(node, name)
    if value is None:
        return default
    simplest, rounded = float(Fraction(value).limit_denominator(1000)), np.float32(value)
    return simplest if np.float32(simplest) == rounded else float(str(rounded))
