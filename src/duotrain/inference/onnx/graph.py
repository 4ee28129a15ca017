"""Builds an ONNX graph from raw column values to scores, in float64.

The input "numeric" is [rows, len(data.numeric)] with NaN for null. The input "categorical" is
[rows, len(data.categorical)] raw text in sorted column order, with "" for null. A job without
columns of a kind has no such input. The outputs are "scores", "logits" and "is_valid". An invalid
row has NaN in the first two. Only categorical columns need operators outside the standard.
"""

import json
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import onnx
from onnx import TensorProto, helper

from duotrain.compatibility.onnx_categories import add_legacy_indexes
from duotrain.config.job import (
    CrossEntropySpec,
    GeluSpec,
    LayerNormSpec,
    LayerSpec,
    LinearSpec,
    MseSpec,
    ReluSpec,
    ResidualSpec,
    TorchSpec,
    iterate_branch,
)
from duotrain.data.input_summary import get_null_values
from duotrain.data.rows import FEATURE_FRACTION_BITS, FEATURE_LIMIT
from duotrain.data.statistics import RAW_VALUE_LIMIT
from duotrain.inference.onnx.activations import add_gelu
from duotrain.inference.onnx.builder import ML_DOMAIN, RUNTIME_DOMAIN, STANDARD_DOMAIN, GraphBuilder
from duotrain.inference.onnx.categories import add_category_indexes
from duotrain.inference.onnx.log import add_signed_log1p
from duotrain.inference.onnx.module import convert_module
from duotrain.inference.onnx.tolerance import check_tolerance
from duotrain.model_file import FORMAT_VERSION, Model, compute_model_digest
from duotrain.nn.bins import BIN_LIMIT, MAX_BIN_INPUT, get_bin_centers
from duotrain.nn.float_model import iterate_layers
from duotrain.nn.inputs import get_embedding_name
from duotrain.nn.pytorch.module_fingerprint import list_factories

# Version 20 is the first with StringSplit and RegexFullMatch.
_OPSET_VERSIONS = {STANDARD_DOMAIN: 20, ML_DOMAIN: 3, RUNTIME_DOMAIN: 1}
_IR_VERSION = 9


class _InputPart(NamedTuple):
    """The names of a [rows, width] block of features and of its [rows] flags."""

    features: str
    is_invalid: str


def build_onnx_model(model: Model) -> onnx.ModelProto:
    """Return the graph. Its metadata lists the columns of each input as JSON."""
    job, builder = model.job, GraphBuilder(model)
    parts = [*_add_numeric_inputs(builder), *_add_categorical_inputs(builder)]
    values = builder.add_node("Concat", *(part.features for part in parts), axis=1)
    features = helper.make_tensor_value_info(
        values, TensorProto.DOUBLE, ["rows", job.data.input_width]
    )
    first_layer_index = len(builder.nodes)
    for name, spec, width in iterate_layers(job):
        if isinstance(spec, TorchSpec):
            graph = convert_module(model, name, spec, width, _OPSET_VERSIONS[STANDARD_DOMAIN])
            values = _add_torch_module(builder, name, graph, values)
        else:
            values = _add_layer(builder, name, spec, width, values)
    logits = builder.add_node("Identity", values, output="logits")
    if isinstance(loss := job.model.loss, MseSpec):
        scaled = builder.add_node("Mul", logits, builder.add_constant(loss.target_std))
        mean = builder.add_constant(loss.target_mean)
        scores = builder.add_node("Add", scaled, mean, output="scores")
    else:
        operator = "Softmax" if isinstance(loss, CrossEntropySpec) else "Sigmoid"
        scores = builder.add_node(operator, logits, output="scores")
    outputs = [
        helper.make_tensor_value_info(name, TensorProto.DOUBLE, ["rows", job.get_output_width()])
        for name in (scores, logits)
    ]
    if list_factories(job):
        nodes = builder.nodes[first_layer_index:]
        layers = helper.make_graph(nodes, job.name, [features], outputs, builder.initializers)
        check_tolerance(model, _create_model(layers))
    outputs.append(_add_validity(builder, [part.is_invalid for part in parts]))
    result = _create_model(
        helper.make_graph(builder.nodes, job.name, builder.inputs, outputs, builder.initializers)
    )
    if list_factories(job):
        # The layers were checked with this shape. ONNX Runtime needs it for a `Scan`, and cannot
        # infer it from categorical columns.
        result.graph.value_info.append(features)
    properties = {
        "numeric_columns": json.dumps(job.data.numeric),
        "categorical_columns": json.dumps(sorted(job.data.categorical)),
        "step": str(model.step),
        **({} if model.best_step is None else {"best_step": str(model.best_step)}),
        "model_digest": compute_model_digest(model.tensors),
    }
    helper.set_model_props(result, properties)
    return result


def _list_domains(graph: onnx.GraphProto) -> set[str]:
    subgraphs = (each.g for node in graph.node for each in node.attribute if each.HasField("g"))
    return {node.domain for node in graph.node}.union(*map(_list_domains, subgraphs))


def _create_model(graph: onnx.GraphProto) -> onnx.ModelProto:
    domains = sorted(_list_domains(graph))
    return helper.make_model(
        graph,
        producer_name="duotrain",
        model_version=FORMAT_VERSION,
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid(domain, _OPSET_VERSIONS[domain]) for domain in domains],
    )


def _add_validity(builder: GraphBuilder, invalid_flags: Sequence[str]) -> onnx.ValueInfoProto:
    """Add the output "is_valid", and replace the scores and logits of an invalid row with NaN."""
    unmasked_names = {name: f"unmasked_{name}" for name in ("scores", "logits")}
    for node in builder.nodes:
        for names in node.input, node.output:
            names[:] = [unmasked_names.get(name, name) for name in names]
    if list_factories(builder.model.job):  # A module may not accept every valid input.
        logits = unmasked_names["logits"]
        is_nan = builder.add_node("IsNaN", builder.add_node("Sub", logits, logits))  # Or infinite.
        flags = builder.add_node("Cast", is_nan, to=TensorProto.INT64)
        counts = builder.add_node("ReduceSum", flags, builder.add_constant([1]), keepdims=0)
        invalid_flags = [*invalid_flags, builder.add_node("Cast", counts, to=TensorProto.BOOL)]
    is_valid = builder.add_node("Not", builder.add_any(*invalid_flags), output="is_valid")
    mask = builder.add_node("Unsqueeze", is_valid, builder.add_constant([1]))
    for name, unmasked_name in unmasked_names.items():
        builder.add_node("Where", mask, unmasked_name, builder.add_constant(np.nan), output=name)
    return helper.make_tensor_value_info(is_valid, TensorProto.BOOL, ["rows"])


def _add_numeric_inputs(builder: GraphBuilder) -> Sequence[_InputPart]:
    data, statistics = builder.model.job.data, builder.model.statistics
    if not data.numeric:
        return []
    add_node, add_constant = builder.add_node, builder.add_constant
    values = builder.add_input("numeric", TensorProto.DOUBLE, len(data.numeric))
    if data.log1p:
        values = add_signed_log1p(builder, values, [name in data.log1p for name in data.numeric])
    # This finds infinity too, which log1p keeps.
    is_huge = add_node("Greater", add_node("Abs", values), add_constant(RAW_VALUE_LIMIT))
    values = add_node("Sub", values, add_constant(statistics.mean, "mean"))
    values = add_node("Div", values, add_constant(statistics.std, "std"))
    values = add_node("Where", add_node("IsNaN", values), add_constant(0.0), values)
    is_outlier = add_node("Greater", add_node("Abs", values), add_constant(float(FEATURE_LIMIT)))
    is_invalid = add_node("Or", is_huge, is_outlier)
    values = add_node("Where", is_invalid, add_constant(0.0), values)
    flags = add_node("Cast", is_invalid, to=TensorProto.INT64)
    invalid_counts = add_node("ReduceSum", flags, add_constant([1]), keepdims=0)
    # Training and `predict` see features that are rounded like this.
    scale = add_constant(2.0**FEATURE_FRACTION_BITS)
    words = add_node("Floor", add_node("Add", add_node("Mul", values, scale), add_constant(0.5)))
    is_invalid = add_node("Cast", invalid_counts, to=TensorProto.BOOL)
    if data.bin_count:
        words = add_node("Concat", words, _add_bins(builder, words, data.bin_count), axis=1)
    return [_InputPart(add_node("Div", words, scale), is_invalid)]


def _add_bins(builder: GraphBuilder, words: str, bin_count: int) -> str:
    """Return the integers that `append_bins` appends, which float64 holds exactly."""
    add_node, add_constant = builder.add_node, builder.add_constant
    # With the 0.5, no quotient is near an integer, so `Floor` tolerates an inexact division.
    scaled = add_node("Mul", words, add_constant(float(bin_count)))
    dividends = add_node("Add", scaled, add_constant(BIN_LIMIT + 0.5))
    positions = add_node("Floor", add_node("Div", dividends, add_constant(2.0 * BIN_LIMIT)))
    centers = add_constant(get_bin_centers(1, bin_count).astype(np.float64))
    inputs = add_node("Sub", add_node("Unsqueeze", positions, add_constant([2])), centers)
    limits = [add_constant(sign * float(MAX_BIN_INPUT)) for sign in (-1, 1)]
    return add_node("Clip", add_node("Flatten", inputs), *limits)


def _add_categorical_inputs(builder: GraphBuilder) -> Sequence[_InputPart]:
    columns = sorted(builder.model.job.data.categorical.items())
    if not columns:
        return []
    add_node, add_constant = builder.add_node, builder.add_constant
    texts = builder.add_input("categorical", TensorProto.STRING, len(columns))
    vectors = {
        name: add_node("Gather", texts, add_constant(column_index), axis=1)
        for column_index, (name, _) in enumerate(columns)
    }
    if builder.model.job.get_rules().folds_categories:
        encodings = add_category_indexes(builder, vectors)
    else:
        encodings = add_legacy_indexes(builder, vectors)
    parts = []
    for name, spec in columns:
        indexes, is_invalid = encodings[name]
        if name in (builder.model.statistics.untrained_columns or ()):
            null_index = add_constant(get_null_values(builder.model.job)[name])
            indexes = add_node("Clip", indexes, null_index, null_index)
        if spec.embedding_dim is None:
            indexes = add_node("Unsqueeze", indexes, add_constant([1]))
            matches = add_node("Equal", indexes, add_constant(np.arange(spec.category_count)))
            features = add_node("Cast", matches, to=TensorProto.DOUBLE)
        else:
            features = add_node("Gather", builder.add_parameter(get_embedding_name(name)), indexes)
        parts.append(_InputPart(features, is_invalid))
    return parts


def _add_layer(builder: GraphBuilder, name: str, spec: LayerSpec, width: int, inputs: str) -> str:
    match spec:
        case LinearSpec():
            suffixes = ("weight", "bias") if spec.bias else ("weight",)
            parameters = [builder.add_parameter(f"{name}.{suffix}") for suffix in suffixes]
            return builder.add_node("Gemm", inputs, *parameters, transB=1)
        case ReluSpec():
            return builder.add_node("Relu", inputs)
        case GeluSpec():
            return add_gelu(builder, inputs)
        case ResidualSpec():
            values = inputs
            for layer in iterate_branch(name, spec, width):
                values = _add_layer(builder, *layer, values)
            return builder.add_node("Add", inputs, values)
        case LayerNormSpec():
            return _add_layer_norm(builder, name, spec, inputs)
        case _:  # Dropout is the identity in evaluation.
            return inputs


def _add_layer_norm(builder: GraphBuilder, name: str, spec: LayerNormSpec, inputs: str) -> str:
    normalized = builder.add_normalization(inputs, [1], spec.eps)
    weight, bias = (builder.add_parameter(f"{name}.{key}") for key in ("weight", "bias"))
    return builder.add_node("Add", builder.add_node("Mul", normalized, weight), bias)


def _add_torch_module(builder: GraphBuilder, name: str, graph: onnx.GraphProto, inputs: str) -> str:
    builder.add_node("Identity", inputs, output=f"{name}/inputs")
    builder.nodes += graph.node
    builder.initializers += graph.initializer
    return f"{name}/outputs"
