"""Makes a float64 graph load in ONNX Runtime 1.20, whichever version checks the export."""

import copy
from collections.abc import Iterator

import onnx
from onnx import TensorProto, helper

from duotrain.inference.onnx.activations import add_activation
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.recurrent import add_recurrent_operator
from duotrain.inference.onnx.spatial import add_spatial_operator

# The operators of opset 20 that ONNX Runtime 1.20 runs in float32 but not in float64.
_FLOAT32_OPERATORS = frozenset(
    """
    Acos Acosh Asin Asinh Atan Atanh AveragePool Celu Col2Im Conv ConvTranspose Cos Cosh Det Elu Erf
    Gelu GlobalAveragePool GlobalLpPool GlobalMaxPool GroupNormalization GRU HardSigmoid HardSwish
    Hardmax InstanceNormalization LeakyRelu LpPool LRN LSTM MaxRoiPool MaxUnpool Mean
    MeanVarianceNormalization Mish NonZero OneHot PRelu Resize RNN Selu Sinh Softplus Softsign Tan
    ThresholdedRelu
    """.split()  # noqa: SIM905
)
_NARROW_TYPES = TensorProto.FLOAT, TensorProto.FLOAT16, TensorProto.BFLOAT16


def iterate_graphs(graph: onnx.GraphProto) -> Iterator[onnx.GraphProto]:
    """Yield the subgraphs of `If` and `Loop` nodes, innermost first, and then `graph`."""
    for node in graph.node:
        for attribute in node.attribute:
            if attribute.HasField("g"):
                yield from iterate_graphs(attribute.g)
    yield graph


def has_narrowing_node(model: onnx.ModelProto) -> bool:
    """Whether a node rounds float64 values to float32 or float16."""
    float64_names = _find_value_names(model, TensorProto.DOUBLE)
    narrow_names = _find_value_names(model, *_NARROW_TYPES)
    return any(
        float64_names.intersection(node.input[:1]) and narrow_names.intersection(node.output)
        for graph in iterate_graphs(model.graph)
        for node in graph.node
    )


def rewrite_float64_nodes(builder: GraphBuilder, model: onnx.ModelProto) -> None:
    """Raise ValueError for an operator without a float64 equivalent. `builder` must be empty."""
    float64_names = _find_value_names(model, TensorProto.DOUBLE)
    _prevent_fusions(model.graph, float64_names)
    for graph in iterate_graphs(model.graph):
        start = len(builder.nodes)
        for node in map(copy.deepcopy, graph.node):
            is_float64 = not float64_names.isdisjoint(node.input)
            if is_float64 and (outputs := _add_replacement(builder, node)):
                for values, name in zip(outputs, node.output, strict=False):
                    builder.add_node("Identity", values, output=name)
            elif is_float64 and node.op_type in _FLOAT32_OPERATORS:
                raise ValueError(f"ONNX Runtime 1.20 has {node.op_type} only in float32")
            else:
                builder.nodes.append(node)
        del graph.node[:]
        graph.node.extend(builder.nodes[start:])
    model.graph.initializer.extend(builder.initializers)


def _add_replacement(builder: GraphBuilder, node: onnx.NodeProto) -> list[str] | None:
    """Return the outputs of equivalent float64 nodes, or None if the operator has no rewrite."""
    output = add_activation(builder, node) or add_spatial_operator(builder, node)
    return [output] if output else add_recurrent_operator(builder, node)


def _prevent_fusions(main_graph: onnx.GraphProto, float64_names: set[str]) -> None:
    """Pass each float64 value through a `Reshape` to its own shape, which copies nothing.

    The runtime's default optimizations fuse adjacent nodes into operators that older versions have
    only in float32, such as QuickGelu and FusedMatMul. They would remove an `Identity`.
    The names of the new values are added to `float64_names`.
    """
    for graph in iterate_graphs(main_graph):
        nodes = []
        for node in map(copy.deepcopy, graph.node):
            nodes.append(node)
            for index, name in enumerate(node.output):
                if name in float64_names and node.op_type != "Constant":
                    node.output[index] = values = f"{name}/values"
                    float64_names.add(values)
                    nodes.append(helper.make_node("Shape", [values], [f"{name}/shape"]))
                    nodes.append(helper.make_node("Reshape", [values, f"{name}/shape"], [name]))
        del graph.node[:]
        graph.node.extend(nodes)


def _find_value_names(model: onnx.ModelProto, *element_types: int) -> set[str]:
    names: set[str] = set()
    for graph in iterate_graphs(onnx.shape_inference.infer_shapes(model).graph):
        values = *graph.input, *graph.value_info, *graph.output
        types = {value.name: value.type.tensor_type.elem_type for value in values}
        types |= {tensor.name: tensor.data_type for tensor in graph.initializer}
        names.update(name for name, each in types.items() if each in element_types)
    return names
