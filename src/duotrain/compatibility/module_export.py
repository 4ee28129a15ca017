"""Captures the module of a model of setup versions 1 to 5, only for its ONNX export.

Hooks, counters and in-place constraints do not matter there, because the weights are fixed and the
export compares its scores with the module's. Only a child process imports this file.
"""

import pickle
import sys
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.jit._fuser import optimized_execution
from torch.overrides import TorchFunctionMode

from duotrain.nn.pytorch.capture import convert_program, export_program
from duotrain.nn.pytorch.eager import create_function, draw_probe_inputs
from duotrain.nn.pytorch.function import raise_resource_error
from duotrain.nn.pytorch.graph import Graph
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.precision import convert_to_float64, get_node_dtype
from duotrain.nn.pytorch.tensors import flatten_tensors
from duotrain.nn.pytorch.values import draw_large_inputs
from duotrain.ring.types import Floats

_CONVERSION_NAMES = {"__bool__", "__float__", "__int__", "item", "numpy", "tolist"}
_Conversions = dict[tuple[str, int, str], list[Any]]
"""The Python values that each call site read from tensors, in call order."""


class _ConversionMode(TorchFunctionMode):
    """Records conversions of tensors to Python values, and answers those in `constants`."""

    def __init__(self, constants: _Conversions) -> None:
        super().__init__()
        self._constants = constants
        self.conversions: _Conversions = defaultdict(list)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__name__", "") not in _CONVERSION_NAMES:
            return func(*args, **(kwargs or {}))
        caller = sys._getframe(1)
        call_site = caller.f_code.co_filename, caller.f_lineno, func.__name__
        if self._constants.get(call_site):
            return self._constants[call_site].pop(0)
        self.conversions[call_site].append(value := func(*args, **(kwargs or {})))
        return value


class _DataAccessMode(TorchFunctionMode):
    """Replaces `.data`, which `torch.export` cannot trace, with operators."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__self__", None) is not torch.Tensor.data:
            return func(*args, **(kwargs or {}))
        return args[0].detach() if func.__name__ == "__get__" else args[0].detach().copy_(args[1])


class _LoadedScript(torch.nn.Module):
    """Owns the parameters of a module from `torch.jit.load`, which the export cannot replace."""

    def __init__(self, script: torch.jit.ScriptModule) -> None:
        super().__init__()
        self.weights = torch.nn.ParameterList(script.parameters())
        self.call_script = script.eval().__call__
        indexes = {parameter: index for index, parameter in enumerate(script.parameters())}
        self.setters = [
            (partial(setattr, owner, name), indexes[parameter])
            for owner in script.modules()
            for name, parameter in owner.named_parameters(recurse=False)
        ]

    def forward(self, inputs: torch.Tensor) -> Any:
        for set_parameter, index in self.setters:
            set_parameter(self.weights[index])
        with optimized_execution(False):  # Its profiler makes the row count a constant.
            return self.call_script(inputs)


def capture_stored_module(
    source: ModuleSource, parameters: Sequence[Floats]
) -> tuple[Graph, torch.dtype]:
    """Return an evaluation graph that may hold only for `parameters`, and its default dtype."""
    # `torch.jit.script` and `torch.jit.trace` now return the plain module.
    torch.jit._state.disable()
    function, weights = create_function(source), flatten_tensors(map(torch.tensor, parameters))
    if isinstance(function.module, torch.jit.ScriptModule):
        function.module = _LoadedScript(function.module)
        function.parameters = list(function.module.parameters())
    function.load_weights(weights, is_training=True)
    conversion_mode = _ConversionMode(_find_constant_conversions(source, weights))
    with _DataAccessMode():
        program = export_program(source, function, False, conversion_mode)
    if torch.float32 not in map(get_node_dtype, program.graph.nodes):
        convert_to_float64(program)  # This only names the dtypes, whose default ONNX lacks.
    return convert_program(source, program, function), function.default_dtype


def _find_constant_conversions(source: ModuleSource, weights: Floats) -> _Conversions:
    """Return those that are equal for null, small and large inputs, such as `x.isnan().any()`."""
    function, recordings = create_function(source), []
    small_inputs = draw_probe_inputs(source)
    for inputs in np.zeros_like(small_inputs), small_inputs, draw_large_inputs(source.in_features):
        mode = _ConversionMode({})
        try:
            with mode:
                function.forward(weights, inputs, is_training=False)
        except Exception as error:  # The module may accept only a narrower range.
            raise_resource_error(error)
        recordings.append(mode.conversions)
    return {
        call_site: values
        for call_site, values in recordings[0].items()
        if len({pickle.dumps(each.get(call_site)) for each in recordings}) == 1
    }
