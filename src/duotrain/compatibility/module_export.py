"""Captures the module of a model of setup versions 1 to 5, only for its ONNX export.

Hooks, counters and in-place constraints do not matter there, because the weights are fixed and the
export compares its scores with the module's. Only a child process imports this file.
"""

from collections.abc import Sequence
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from duotrain.nn.pytorch.capture import convert_program, export_program
from duotrain.nn.pytorch.eager import create_function
from duotrain.nn.pytorch.graph import Graph
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.precision import convert_to_float64, get_node_dtype
from duotrain.nn.pytorch.structure import find_script_problem
from duotrain.nn.pytorch.tensors import flatten_tensors
from duotrain.ring.types import Floats


class _DataAccessMode(TorchFunctionMode):
    """Replaces `.data`, which `torch.export` cannot trace, with operators."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__self__", None) is not torch.Tensor.data:
            return func(*args, **(kwargs or {}))
        return args[0].detach() if func.__name__ == "__get__" else args[0].detach().copy_(args[1])


def capture_stored_module(
    source: ModuleSource, parameters: Sequence[Floats]
) -> tuple[Graph, torch.dtype]:
    """Return an evaluation graph that may hold only for `parameters`, and its default dtype."""
    function = create_function(source)
    if problem := find_script_problem(function.module):
        raise ValueError(f"it {problem}")
    function.load_weights(flatten_tensors(map(torch.tensor, parameters)), is_training=True)
    with _DataAccessMode():
        program = export_program(source, function, is_training=False)
    if torch.float32 not in map(get_node_dtype, program.graph.nodes):
        convert_to_float64(program)  # This only names the dtypes, whose default ONNX lacks.
    return convert_program(source, program, function), function.default_dtype
