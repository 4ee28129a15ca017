"""Converts a module's captured graph with PyTorch's exporter. Only a child process imports this."""

import dataclasses
import functools
from collections.abc import Sequence
from typing import Any

import torch
from onnxscript import ir
from torch.fx.node import map_aggregate
from torch.onnx._internal.exporter import _building, _registration

from duotrain.compatibility.module_export import capture_stored_module
from duotrain.errors import ConfigError
from duotrain.inference.onnx.decompositions import find_decomposition
from duotrain.nn.pytorch.eager import apply_torch_settings, draw_probe_inputs
from duotrain.nn.pytorch.function import raise_resource_error
from duotrain.nn.pytorch.graph import (
    AtenOperator,
    Graph,
    GraphFunction,
    Instruction,
    run_both_branches,
    run_branch,
)
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.ring.types import Floats


class _GraphModule(torch.nn.Module):
    def __init__(self, graph: Graph, parameters: Sequence[Floats]) -> None:
        super().__init__()
        self.run_graph = _decompose_operators(graph).__call__
        self.weights = torch.nn.ParameterList(map(torch.tensor, parameters))

    def forward(self, inputs: torch.Tensor) -> Any:
        # The module of an earlier release's model may change a parameter in place.
        return self.run_graph(inputs, *map(torch.clone, self.weights))[0].double()


def convert_module(
    source: ModuleSource,
    captured_module: bytes | None,
    parameters: Sequence[Floats],
    opset_version: int,
) -> bytes:
    """Return an ONNX model from "inputs" to "outputs", or raise ConfigError with the reason.

    A model of an earlier release has no `captured_module`.
    """
    try:
        if captured_module is None:
            graph, default_dtype = capture_stored_module(source, parameters)
        else:
            graph, default_dtype = GraphFunction(captured_module).graphs[False], torch.float64
        module, inputs = _GraphModule(graph, parameters), torch.tensor(draw_probe_inputs(source))
        with apply_torch_settings(default_dtype):
            module(inputs)  # Some decompositions compute their constants in their first call.
            return _export_module(module, inputs, opset_version)
    except Exception as error:  # The exporter raises many types.
        raise_resource_error(error)
        cause: BaseException = error
        while cause.__cause__ is not None:
            cause = cause.__cause__
        raise ConfigError(str(cause)) from None


def _export_module(module: torch.nn.Module, inputs: torch.Tensor, opset_version: int) -> bytes:
    dynamic_shapes = ({0: torch.export.Dim.DYNAMIC},)
    program: Any = torch.onnx.export(
        torch.export.export(module, (inputs,), dynamic_shapes=dynamic_shapes, strict=False),
        input_names=["inputs"],
        output_names=["outputs"],
        opset_version=opset_version,
        optimize=False,  # The optimizer treats constants as equal within a tolerance.
        verbose=False,
    )
    return bytes(program.model_proto.SerializeToString())


def _decompose_operators(value: Any) -> Any:
    if isinstance(value, AtenOperator):
        return find_decomposition(value) or value
    if isinstance(value, Instruction):
        function = _decompose_operators(value.function)
        arguments = map_aggregate(value.arguments, _decompose_operators)
        return dataclasses.replace(value, function=function, arguments=arguments)
    if isinstance(value, Graph):
        return Graph(list(map(_decompose_operators, value.instructions)), value.results)
    return run_both_branches if value is run_branch else value


def _keep_scalars_in_float64() -> None:
    """The exporter rounds a Python float to float32 before it casts it, as in `0.1 * x`."""
    determine_default_dtype = _building._determine_input_dtype

    def determine_dtype(parameter: Any, value: Any, type_binding: Any) -> Any:
        is_cast_input = (parameter.name, parameter.type_constraint.name) == ("input", "T1")
        if is_cast_input and isinstance(value, float):
            return ir.DataType.DOUBLE
        return determine_default_dtype(parameter, value, type_binding)

    _building._determine_input_dtype = determine_dtype  # type: ignore[assignment]


def _reuse_operator_registry() -> None:
    """The exporter builds it again for every module, which takes 0.7 s."""
    registry_type: Any = _registration.ONNXRegistry
    registry_type.from_torchlib = staticmethod(functools.cache(registry_type.from_torchlib))


_keep_scalars_in_float64()
_reuse_operator_registry()
_export_module(torch.nn.Linear(1, 1), torch.ones(2, 1), 20)  # Runs lazy imports in the fork server.
