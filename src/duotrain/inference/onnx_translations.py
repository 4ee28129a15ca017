"""Corrects the nodes with which PyTorch's exporter loses the precision of float64."""

import math

import numpy as np
import onnx
from onnx import numpy_helper

from duotrain.inference.onnx_nodes import get_input

# Maps an operator and the producer of its first input to the exported and the exact second input.
_EXACT_CONSTANTS: dict[tuple[str, str], dict[float, float]] = {
    ("Div", "Log"): {float(np.float32(math.log(base))): math.log(base) for base in (2, 10)},
    # The exporter adds `eps` to the order `p` of a distance.
    ("Pow", "ReduceSum"): {float(np.reciprocal(np.float32(p + 1e-6))): 1 / p for p in (1, 2, 3)},
}


def correct_translations(graph: onnx.GraphProto, float64_names: set[str]) -> None:
    """Correct CELU, LogSigmoid, `log2`, `log10` and `cdist` in place.

    This extends `float64_names`. LogSigmoid is no ONNX operator, so `add_activation` must follow.
    """
    producers: dict[str, onnx.NodeProto] = {
        name: node for node in graph.node for name in node.output
    }

    def get_producer(node: onnx.NodeProto, index: int = 0) -> onnx.NodeProto:
        return producers.get(get_input(node, index), onnx.NodeProto())

    for node in graph.node:
        if float64_names.isdisjoint(node.output):
            continue
        producer, constant = get_producer(node), get_producer(node, 1)
        operators = node.op_type, producer.op_type
        if operators == ("Cast", "Celu"):  # A float64 CELU is between casts to float32 and back.
            cast = get_producer(producer)
            if cast.op_type == "Cast" and cast.input[0] in float64_names:
                cast.op_type = "Identity"
                del cast.attribute[:]
                float64_names.update(cast.output, producer.output)
        elif operators == ("Log", "Sigmoid"):  # The sigmoid underflows.
            node.op_type, node.input[0] = "LogSigmoid", producer.input[0]
        elif operators in _EXACT_CONSTANTS and constant.op_type == "Constant":
            tensor = constant.attribute[0].t
            values = numpy_helper.to_array(tensor)
            if values.size == 1 and (exact := _EXACT_CONSTANTS[operators].get(values.item())):
                tensor.CopyFrom(numpy_helper.from_array(np.full(values.shape, exact)))
