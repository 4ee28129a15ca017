"""Traces a PyTorch module to ONNX. ONNX Runtime lacks many operators in float64."""

import contextlib
import io
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import onnx
from numpy.typing import DTypeLike, NDArray
from onnx import helper, numpy_helper

from duotrain.config.job import TorchSpec
from duotrain.data.rows import FEATURE_LIMIT
from duotrain.errors import ConfigError
from duotrain.inference.onnx_builder import GraphBuilder
from duotrain.inference.onnx_float64 import iterate_graphs, rewrite_float64_nodes
from duotrain.model_file import Model
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.torch_calls import apply_torch_settings
from duotrain.nn.torch_model import TorchModule
from duotrain.nn.torch_probe import are_values_close, draw_probe_values
from duotrain.ring.types import Floats

_PROBE_ROW_COUNTS_BY_BOUND = {0.5: 1, 2.0: 64, 8.0: 63}
_TOLERANCE = 1e-4  # Far above the rounding errors of float32.


def trace_module(
    model: Model, name: str, spec: TorchSpec, width: int, opset_version: int
) -> tuple[onnx.GraphProto, list[str]]:
    """Return a graph from "{name}/inputs" to "{name}/outputs", and its float32 operators.

    The graph is float64, or float32 if that conversion fails. Raise ConfigError unless it equals
    the module.
    """
    layout = ParameterLayout()
    module = TorchModule(name, spec, width, model.job.seed, layout)
    try:
        import onnxruntime  # noqa: F401
    except ImportError as error:
        raise ConfigError(
            f"checking the export of {name} needs onnxruntime; install duotrain[torch]"
        ) from error
    probes = [
        _draw_inputs(count, width, bound) for bound, count in _PROBE_ROW_COUNTS_BY_BOUND.items()
    ]
    weights = layout.from_tensors(model.tensors)

    def create_checked_trace(dtype: DTypeLike) -> tuple[onnx.GraphProto, list[str]]:
        content = _export_trace(module, np.zeros((2, width), dtype), opset_version)
        large_inputs = _draw_inputs(19, width, FEATURE_LIMIT).astype(dtype)
        if content != _export_trace(module, large_inputs, opset_version):
            raise ValueError("a Python branch or number depends on the inputs or their row count")
        trace = onnx.load_from_string(content)
        float32_operators = rewrite_float64_nodes(GraphBuilder(model), trace)
        _add_padding_rows(trace.graph, _draw_inputs(2, width, 0.5).astype(dtype))
        session = create_session(trace)
        for inputs, outputs in zip(probes, expected, strict=True):
            (actual,) = session.run(None, {"inputs": inputs.astype(dtype)})
            if not are_values_close(actual, outputs, _TOLERANCE):
                raise ValueError("the graph computes other values than the module")
        _rename_values(trace.graph, lambda value_name: f"{name}/{value_name}")
        return trace.graph, float32_operators

    try:
        expected = [module.forward(weights, inputs, is_training=False)[0] for inputs in probes]
        try:
            return create_checked_trace(np.float64)
        except Exception:  # The exporter assumes float32 for some functions, such as `diagonal`.
            with contextlib.suppress(Exception):
                return create_checked_trace(np.float32)
            raise
    except Exception as error:  # The module is the user's code.
        reason = str(error).strip().partition("\n")[0]
        raise ConfigError(
            f"{name}: PyTorch cannot convert {spec.factory} to ONNX ({reason}); "
            "export the model as .safetensors"
        ) from error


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


def _add_padding_rows(graph: onnx.GraphProto, padding: NDArray[Any]) -> None:
    """Append `padding` to the inputs and drop its outputs.

    `squeeze()` removes the row axis of one row, and ONNX Runtime's LSTM aborts on zero rows.
    """
    _rename_values(graph, lambda name: f"padded/{name}" if name in ("inputs", "outputs") else name)
    graph.input[0].name, graph.output[0].name = "inputs", "outputs"
    constants = {"padding/rows": padding, "padding/start": [0], "padding/end": [-len(padding)]}
    for name, values in constants.items():
        graph.initializer.append(numpy_helper.from_array(np.asarray(values), name))
    rows, *bounds = constants
    graph.node.insert(0, helper.make_node("Concat", ["inputs", rows], ["padded/inputs"], axis=0))
    graph.node.append(helper.make_node("Slice", ["padded/outputs", *bounds], ["outputs"]))


def _draw_inputs(row_count: int, width: int, bound: float) -> Floats:
    """Return values that float32 holds exactly."""
    values = bound * draw_probe_values("export", row_count, width)
    return values.astype(np.float32).astype(np.float64)


def _export_trace(module: TorchModule, inputs: NDArray[Any], opset_version: int) -> bytes:
    """Float32 `inputs` convert `module` to float32 in place."""
    import torch

    from duotrain.inference.onnx_overrides import override_conversions

    buffer: Any = io.BytesIO()
    is_float32 = inputs.dtype == np.float32
    with (
        apply_torch_settings(torch.float32 if is_float32 else module.default_dtype),
        warnings.catch_warnings(action="ignore"),
        override_conversions(torch.float32 if is_float32 else torch.float64, opset_version),
    ):
        if is_float32:
            for submodule in module.module.float().modules():
                vars(submodule).update(_convert_constants(vars(submodule)))
        torch.onnx.export(
            module.module.eval(),
            (torch.tensor(inputs),),
            buffer,
            input_names=["inputs"],
            output_names=["outputs"],
            dynamic_axes={"inputs": {0: "rows"}, "outputs": {0: "rows"}},
            opset_version=opset_version,
            dynamo=False,
        )
    return bytes(buffer.getvalue())


def _convert_constants(value: Any) -> Any:
    """`Module.float` skips tensors in plain attributes."""
    import torch

    if isinstance(value, torch.Tensor) and value.dtype == torch.float64:
        return value.float()
    if type(value) is dict:
        return {key: _convert_constants(item) for key, item in value.items()}
    return type(value)(map(_convert_constants, value)) if type(value) in (list, tuple) else value
