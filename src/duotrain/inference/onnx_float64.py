"""Makes a float64 graph load in ONNX Runtime 1.20, whichever version checks the export."""

import copy
from collections.abc import Iterator

import onnx
from onnx import TensorProto, helper

from duotrain.inference.onnx_activations import add_activation
from duotrain.inference.onnx_builder import GraphBuilder
from duotrain.inference.onnx_recurrent import add_recurrent_operator
from duotrain.inference.onnx_spatial import add_spatial_operator
from duotrain.inference.onnx_translations import correct_translations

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


def iterate_graphs(graph: onnx.GraphProto) -> Iterator[onnx.GraphProto]:
    """Yield the subgraphs of `If` and `Loop` nodes, innermost first, and then `graph`."""
    for node in graph.node:
        for attribute in node.attribute:
            if attribute.HasField("g"):
                yield from iterate_graphs(attribute.g)
    yield graph


def rewrite_float64_nodes(builder: GraphBuilder, trace: onnx.ModelProto) -> list[str]:
    """Return the operators that compute in float32 afterwards. `builder` must be empty."""
    float64_names = _find_value_names(trace, TensorProto.DOUBLE)
    float32_names = _find_value_names(trace, TensorProto.FLOAT)
    for graph in iterate_graphs(trace.graph):
        correct_translations(graph, float64_names)
    float32_names -= float64_names
    _prevent_fusions(trace.graph, float64_names)
    float32_operators = set()
    for graph in iterate_graphs(trace.graph):
        start = len(builder.nodes)
        for node in map(copy.deepcopy, graph.node):
            is_float64 = not float64_names.isdisjoint(node.input)
            if is_float64 and (outputs := _add_replacement(builder, node)):
                for values, name in zip(outputs, node.output, strict=False):
                    builder.add_node("Identity", values, output=name)
            elif is_float64 and node.op_type in _FLOAT32_OPERATORS:
                _add_float32_node(builder, node, float64_names)
                float32_operators.add(node.op_type)
            else:
                builder.nodes.append(node)
                if node.input and float32_names.intersection(node.output):
                    float32_operators.add(node.op_type)
        del graph.node[:]
        graph.node.extend(builder.nodes[start:])
    trace.graph.initializer.extend(builder.initializers)
    return sorted(float32_operators)


def _add_replacement(builder: GraphBuilder, node: onnx.NodeProto) -> list[str] | None:
    """Return the outputs of equivalent float64 nodes, or None if the operator has no rewrite."""
    output = add_activation(builder, node) or add_spatial_operator(builder, node)
    return [output] if output else add_recurrent_operator(builder, node)


def _add_float32_node(builder: GraphBuilder, node: onnx.NodeProto, float64_names: set[str]) -> None:
    """Add `node` between casts, so that the rest of the module stays float64."""
    for index, name in enumerate(node.input):
        if name in float64_names:
            node.input[index] = builder.add_node("Cast", name, to=TensorProto.FLOAT)
    builder.nodes.append(node)
    for index, name in enumerate(node.output):
        if name in float64_names:
            node.output[index] = f"{name}/float32"
            builder.add_node("Cast", node.output[index], output=name, to=TensorProto.DOUBLE)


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


def _find_value_names(trace: onnx.ModelProto, element_type: int) -> set[str]:
    names: set[str] = set()
    for graph in iterate_graphs(onnx.shape_inference.infer_shapes(trace).graph):
        values = *graph.input, *graph.value_info, *graph.output
        types = {value.name: value.type.tensor_type.elem_type for value in values}
        types |= {tensor.name: tensor.data_type for tensor in graph.initializer}
        names.update(name for name, each in types.items() if each == element_type)
    return names
