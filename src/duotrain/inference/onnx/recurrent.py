"""Rewrites PyTorch's RNN, GRU and LSTM nodes as a `Scan` of operators with float64 kernels."""

from collections.abc import Sequence

import onnx
from onnx import TensorProto, helper

from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.nodes import create_node_adder, get_attribute, get_input

_SEQUENCE_LENGTHS_INDEX = 4
_STATE_INDEXES_BY_OPERATOR = {"RNN": [5], "GRU": [5], "LSTM": [5, 6]}


def add_recurrent_operator(builder: GraphBuilder, node: onnx.NodeProto) -> list[str] | None:
    """Return the node's outputs, or None for any other operator and for a packed sequence."""
    state_indexes = _STATE_INDEXES_BY_OPERATOR.get(node.op_type)
    if state_indexes is None or get_input(node, _SEQUENCE_LENGTHS_INDEX):
        return None
    add, x, results = create_node_adder(builder), node.input[0], []
    row_count, width = add("Shape", x, start=1, end=2), get_attribute(node, "hidden_size")
    for direction in range(2 if get_attribute(node, "direction") == b"bidirectional" else 1):
        states = [
            add("Gather", node.input[index], direction)
            if get_input(node, index)
            else add("Expand", 0.0, add("Concat", row_count, [width], axis=0))
            for index in state_indexes
        ]
        parameters = [add("Gather", name, direction) for name in node.input[1:4] if name]
        prefix = f"{builder.prefix}Scan_{len(builder.nodes)}/"
        *final_states, sequence = outputs = [f"{prefix}output_{i}" for i in range(len(states) + 1)]
        scan = helper.make_node(
            "Scan",
            [*states, x],
            outputs,
            body=_build_step_graph(GraphBuilder(builder.model, prefix), node, parameters),
            num_scan_inputs=1,
            scan_input_directions=[direction],
            scan_output_directions=[direction],
        )
        builder.nodes.append(scan)
        results.append([sequence, *final_states])
    return [
        add("Concat", *(add("Unsqueeze", name, [-3]) for name in names), axis=-3)
        for names in zip(*results, strict=True)
    ]


def _build_step_graph(
    builder: GraphBuilder, node: onnx.NodeProto, parameters: Sequence[str]
) -> onnx.GraphProto:
    """The graph maps the states and one input to the next states and one output."""
    add, width = create_node_adder(builder), get_attribute(node, "hidden_size")
    hidden, cell, x = (builder.prefix + name for name in ("hidden", "cell", "x"))
    input_weight, hidden_weight, *biases = parameters
    terms = [add("Gemm", x, input_weight, transB=1), add("Gemm", hidden, hidden_weight, transB=1)]
    if biases:
        bias = add("Reshape", biases[0], [2, -1])
        terms = [add("Add", term, add("Gather", bias, index)) for index, term in enumerate(terms)]

    def add_gate_terms(index: int) -> list[str]:
        return [add("Slice", term, [index * width], [(index + 1) * width], [1]) for term in terms]

    def add_gate(index: int, activation: str = "Sigmoid") -> str:
        return add(activation, add("Add", *add_gate_terms(index)))

    if node.op_type == "LSTM":
        input_gate, output_gate, forget_gate = map(add_gate, range(3))
        update = add("Mul", input_gate, add_gate(3, "Tanh"))
        next_cell = add("Add", add("Mul", forget_gate, cell), update)
        states = {hidden: add("Mul", output_gate, add("Tanh", next_cell)), cell: next_cell}
    elif node.op_type == "GRU":  # PyTorch always sets `linear_before_reset`.
        update_gate, reset_gate = map(add_gate, range(2))
        input_term, hidden_term = add_gate_terms(2)
        candidate = add("Tanh", add("Add", input_term, add("Mul", reset_gate, hidden_term)))
        update = add("Mul", update_gate, add("Sub", hidden, candidate))
        states = {hidden: add("Add", candidate, update)}
    else:
        states = {hidden: add_gate(0, get_attribute(node, "activations")[0].decode())}
    inputs, outputs = (
        [helper.make_tensor_value_info(name, TensorProto.DOUBLE, None) for name in names]
        for names in ([*states, x], [*states.values(), add("Identity", states[hidden])])
    )
    return helper.make_graph(builder.nodes, "step", inputs, outputs, builder.initializers)
