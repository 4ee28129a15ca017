"""Applies one elementwise subgraph to several string vectors, a bounded chunk at a time."""

from collections.abc import Callable, Sequence

from onnx import TensorProto, helper

from duotrain.inference.onnx.builder import GraphBuilder

CHUNK_TEXT_COUNT = 512
"""`Tokenizer` pads all of a chunk's texts to the longest, at about 170 bytes per character."""


def add_chunked_map(
    builder: GraphBuilder,
    vectors: Sequence[str],
    element_types: Sequence[int],
    add_body: Callable[[GraphBuilder, str], Sequence[str]],
) -> list[list[str]]:
    """Return the results of `add_body`, which have `element_types`, for each of `vectors`.

    The graph has one copy of the body. `vectors` must have at least one element in all.
    """
    add_node, add_constant = builder.add_node, builder.add_constant
    results = _add_loop(builder, add_node("Concat", *vectors, axis=0), element_types, add_body)
    parts, start = [], add_constant([0])
    for vector in vectors:
        stop = add_node("Add", start, add_node("Shape", vector))
        parts.append([add_node("Slice", result, start, stop) for result in results])
        start = stop
    return parts


def add_unique(builder: GraphBuilder, raw_texts: str) -> tuple[str, str]:
    """Return at least one distinct text, and the position of each of `raw_texts` among them."""
    add_node, add_constant = builder.add_node, builder.add_constant
    raw_texts = add_node("Concat", raw_texts, add_constant(["-"]), axis=0)
    distinct_texts, positions = (
        f"{kind}_{len(builder.nodes)}" for kind in ("distinct", "positions")
    )
    builder.nodes.append(helper.make_node("Unique", [raw_texts], [distinct_texts, "", positions]))
    return distinct_texts, add_node("Slice", positions, add_constant([0]), add_constant([-1]))


def _add_loop(
    builder: GraphBuilder,
    texts: str,
    element_types: Sequence[int],
    add_body: Callable[[GraphBuilder, str], Sequence[str]],
) -> list[str]:
    """Collect the chunks in sequences, because a loop's scan outputs need equal lengths."""
    body = GraphBuilder(builder.model, f"{builder.prefix}chunk_{len(builder.nodes)}/")
    index, condition = f"{body.prefix}index", f"{body.prefix}condition"
    sequences = [f"{body.prefix}sequence_{each}" for each in range(len(element_types))]
    size = body.add_constant([CHUNK_TEXT_COUNT])
    start = body.add_node("Mul", index, size)
    chunk = body.add_node("Slice", texts, start, body.add_node("Add", start, size))
    # `Tokenizer` needs one text that is not empty.
    results = add_body(body, body.add_node("Concat", chunk, body.add_constant(["-"]), axis=0))
    bounds = body.add_constant([0]), body.add_constant([-1])
    outputs = [body.add_node("Identity", condition)] + [
        body.add_node("SequenceInsert", sequence, body.add_node("Slice", result, *bounds))
        for sequence, result in zip(sequences, results, strict=True)
    ]
    state_types = [helper.make_tensor_type_proto(TensorProto.BOOL, ())] + [
        helper.make_sequence_type_proto(helper.make_tensor_type_proto(each, [None]))
        for each in element_types
    ]
    inputs = [helper.make_tensor_value_info(index, TensorProto.INT64, ())]
    inputs += map(helper.make_value_info, [condition, *sequences], state_types)
    output_values = list(map(helper.make_value_info, outputs, state_types))
    graph = helper.make_graph(body.nodes, body.prefix, inputs, output_values, body.initializers)

    add_node, add_constant = builder.add_node, builder.add_constant
    dividend = add_node("Add", add_node("Size", texts), add_constant(CHUNK_TEXT_COUNT - 1))
    loop_inputs = [add_node("Div", dividend, add_constant(CHUNK_TEXT_COUNT)), add_constant(True)]
    loop_inputs += [add_node("SequenceEmpty", dtype=each) for each in element_types]
    names = [f"{name}_final" for name in sequences]
    builder.nodes.append(helper.make_node("Loop", loop_inputs, names, body=graph))
    return [add_node("ConcatFromSequence", name, axis=0) for name in names]
