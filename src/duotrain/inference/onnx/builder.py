"""Collects the inputs, nodes and constants of an ONNX graph."""

from functools import reduce
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

from duotrain.model_file import Model

STANDARD_DOMAIN, ML_DOMAIN, RUNTIME_DOMAIN = "", "ai.onnx.ml", "com.microsoft"


class GraphBuilder:
    """Every method returns the name of the value that it adds."""

    def __init__(self, model: Model, prefix: str = "") -> None:
        """`prefix` starts every generated name, so that a subgraph's names are unique."""
        self.model, self.prefix = model, prefix
        self.inputs: list[onnx.ValueInfoProto] = []
        self.nodes: list[onnx.NodeProto] = []
        self.initializers: list[TensorProto] = []

    def add_input(self, name: str, element_type: int, width: int) -> str:
        self.inputs.append(helper.make_tensor_value_info(name, element_type, ["rows", width]))
        return name

    def add_constant(self, values: ArrayLike, name: str | None = None) -> str:
        name = name or f"{self.prefix}constant_{len(self.initializers)}"
        self.initializers.append(numpy_helper.from_array(np.asarray(values), name))
        return name

    def add_parameter(self, name: str) -> str:
        return self.add_constant(self.model.tensors[name], name)

    def add_node(
        self, operator: str, *inputs: str, output: str | None = None, **attributes: Any
    ) -> str:
        output = output or f"{self.prefix}{operator}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [output], **attributes))
        return output

    def add_normalization(self, inputs: str, axes: ArrayLike, eps: float) -> str:
        """LayerNormalization is not used: its `stash_type` and `epsilon` are at most float32."""
        add_node, axes = self.add_node, self.add_constant(axes)
        centered = add_node("Sub", inputs, add_node("ReduceMean", inputs, axes))
        variance = add_node("ReduceMean", add_node("Mul", centered, centered), axes)
        std = add_node("Sqrt", add_node("Add", variance, self.add_constant(eps)))
        return add_node("Div", centered, std)

    def add_any(self, *flags: str) -> str:
        """Return the elementwise disjunction of `flags`."""
        return reduce(lambda left, right: self.add_node("Or", left, right), flags)
