"""Converts a PyTorch module to a float64 ONNX graph."""

import importlib.util
from collections.abc import Callable
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from duotrain.config.job import TorchSpec
from duotrain.errors import ConfigError
from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.float64 import (
    has_narrowing_node,
    iterate_graphs,
    rewrite_float64_nodes,
)
from duotrain.model_file import Model
from duotrain.nn.pytorch.child_process import call_in_child
from duotrain.nn.pytorch.inspection import capture_module, create_module_source, describe_module
from duotrain.nn.pytorch.values import draw_probe_values
from duotrain.ring.types import Floats


def convert_module(
    model: Model, name: str, spec: TorchSpec, width: int, opset_version: int
) -> onnx.GraphProto:
    """Return a graph from "{name}/inputs" to "{name}/outputs" that ONNX Runtime can run."""
    for package in "onnxruntime", "onnxscript":
        if importlib.util.find_spec(package) is None:
            raise ConfigError(f"the export of {name} needs {package}; install duotrain[torch]")
    source = create_module_source(name, spec, width, model.job.seed)
    captured_module = capture_module(source) if model.job.get_rules().captures_modules else None
    shapes = describe_module(source).parameter_shapes
    parameters = [model.tensors[key].reshape(shape) for key, shape in shapes.items()]
    padding = 0.5 * draw_probe_values("export", 2, width)
    try:
        function_name = "duotrain.inference.onnx.conversion:convert_module"
        content = call_in_child(function_name, source, captured_module, parameters, opset_version)
        converted = onnx.load_from_string(content)
        _remove_node_metadata(converted.graph)
        if captured_module is not None and has_narrowing_node(converted):
            raise ValueError("it rounds values to float32 or float16, which has no error bound")
        rewrite_float64_nodes(GraphBuilder(model), converted)
        _add_padding_rows(converted.graph, padding)
        create_session(converted).run(None, {"inputs": padding})
    except Exception as error:  # ONNX Runtime's exceptions have no common base class.
        reason = str(error).strip().partition("\n")[0]
        raise ConfigError(
            f"{name}: cannot convert {spec.factory} to ONNX ({reason}); score with `predict`, "
            "export the model as .safetensors, or train a module without that operation"
        ) from error
    _rename_values(converted.graph, lambda value_name: f"{name}/{value_name}")
    return converted.graph


def create_session(model: onnx.ModelProto) -> Any:
    """Return a single-threaded ONNX Runtime session that logs nothing."""
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 4
    return onnxruntime.InferenceSession(
        model.SerializeToString(), options, ["CPUExecutionProvider"]
    )


def _rename_values(main_graph: onnx.GraphProto, get_new_name: Callable[[str], str]) -> None:
    """Rename values and nodes. `onnx.compose` renames only some of a subgraph's references."""
    for graph in iterate_graphs(main_graph):
        for node in graph.node:
            for names in node.input, node.output:
                names[:] = [name and get_new_name(name) for name in names]
        for each in *graph.node, *graph.input, *graph.output, *graph.initializer, *graph.value_info:
            each.name = each.name and get_new_name(each.name)


def _add_padding_rows(graph: onnx.GraphProto, padding: Floats) -> None:
    """Append `padding` to the inputs and drop its outputs.

    `squeeze()` removes the row axis of one row, and the exporter assumes at least two.
    """
    _rename_values(graph, lambda name: f"padded/{name}" if name in ("inputs", "outputs") else name)
    graph.input[0].name, graph.output[0].name = "inputs", "outputs"
    constants = {"padding/rows": padding, "padding/start": [0], "padding/end": [-len(padding)]}
    for name, values in constants.items():
        graph.initializer.append(numpy_helper.from_array(np.asarray(values), name))
    rows, *bounds = constants
    graph.node.insert(0, helper.make_node("Concat", ["inputs", rows], ["padded/inputs"], axis=0))
    graph.node.append(helper.make_node("Slice", ["padded/outputs", *bounds], ["outputs"]))


def _remove_node_metadata(main_graph: onnx.GraphProto) -> None:
    """The exporter stores stack traces, which hold this host's paths."""
    for graph in iterate_graphs(main_graph):
        for each in *graph.node, *graph.initializer:
            each.ClearField("metadata_props")
