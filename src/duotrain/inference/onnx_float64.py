"""Makes a float64 graph load in ONNX Runtime 1.20, whichever version checks the export."""

import copy
from collections.abc import Iterator

import onnx
from onnx import TensorProto, helper

from duotrain.inference.onnx_activations import expand_activations
from duotrain.inference.onnx_builder import GraphBuilder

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


def rewrite_float64_nodes(builder: GraphBuilder, trace: onnx.ModelProto) -> None:
    """Raise ValueError if a node without a float64 kernel remains. `builder` must be empty."""
    float64_names = _find_float64_names(trace)
    _prevent_fusions(trace.graph, float64_names)
    expand_activations(builder, trace.graph, float64_names)
    for graph in iterate_graphs(trace.graph):
        for node in graph.node:
            if node.op_type in _FLOAT32_OPERATORS and float64_names.intersection(node.input):
                raise ValueError(f"ONNX Runtime 1.20 has no float64 kernel for {node.op_type}")


def _prevent_fusions(main_graph: onnx.GraphProto, float64_names: set[str]) -> None:
    """Pass each float64 value through a `Reshape` to its own shape, which copies nothing.

    The runtime's default optimizations fuse adjacent nodes into operators that older versions have
    only in float32, such as QuickGelu and FusedMatMul. They would remove an `Identity`.
    """
    for graph in iterate_graphs(main_graph):
        nodes = []
        for node in map(copy.deepcopy, graph.node):
            nodes.append(node)
            for index, name in enumerate(node.output):
                if name in float64_names and node.op_type != "Constant":
                    node.output[index] = values = f"{name}/values"
                    nodes.append(helper.make_node("Shape", [values], [f"{name}/shape"]))
                    nodes.append(helper.make_node("Reshape", [values, f"{name}/shape"], [name]))
        del graph.node[:]
        graph.node.extend(nodes)


def _find_float64_names(trace: onnx.ModelProto) -> set[str]:
    names: set[str] = set()
    for graph in iterate_graphs(onnx.shape_inference.infer_shapes(trace).graph):
        values = *graph.input, *graph.value_info, *graph.output
        types = {value.name: value.type.tensor_type.elem_type for value in values}
        types |= {tensor.name: tensor.data_type for tensor in graph.initializer}
        names.update(name for name, each in types.items() if each == TensorProto.DOUBLE)
    return names
