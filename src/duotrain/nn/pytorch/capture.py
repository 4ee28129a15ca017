"""Captures a module as one graph for each mode, and checks that the graphs equal the module.

Only a child process imports this file.
"""

import pickle
import re
import sys
import traceback
from collections.abc import Sized
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.export import ExportedProgram
from torch.export.graph_signature import InputKind
from torch.fx.experimental.symbolic_shapes import GuardOnDataDependentSymNode
from torch.fx.node import map_arg
from torch.overrides import TorchFunctionMode

from duotrain.errors import ConfigError
from duotrain.nn.pytorch import graph
from duotrain.nn.pytorch.coupling import has_row_count_branch, has_row_coupling
from duotrain.nn.pytorch.eager import (
    ModuleFunction,
    apply_torch_settings,
    create_function,
    draw_probe_inputs,
)
from duotrain.nn.pytorch.function import Function, raise_resource_error
from duotrain.nn.pytorch.inspection import ModuleSource
from duotrain.nn.pytorch.precision import convert_to_float64
from duotrain.nn.pytorch.probes import COUPLING_PROBLEM
from duotrain.nn.pytorch.python_state import is_library_module
from duotrain.nn.pytorch.structure import CUSTOM_BACKWARD_PROBLEM, find_structure_problem
from duotrain.nn.pytorch.values import (
    add_weight_noise,
    are_values_close,
    draw_large_inputs,
    draw_probe_values,
)
from duotrain.ring.types import Floats

_TOLERANCE = 1e-9
_SUBSET_TOLERANCE = 1e-2  # Large inputs amplify the last bit of a float32 or float16 kernel.
# `torch.export` assumes at least 2 rows, so only this comparison covers a single row.
_COMPARED_ROW_COUNTS = (1, 37)
_CONTROL_FUNCTIONS = {
    "cond": graph.run_branch,
    "wrap_with_set_grad_enabled": graph.run_with_gradient_mode,
    "wrap_with_autocast": graph.run_with_autocast,
}
_DIFFERENCE_PROBLEM = (
    "computes other values than its graph from torch.export; use the same tensor operations for "
    "any rows, without try/except, and read each parameter as an attribute of its module"
)
_ROW_COUNT_PROBLEM = (
    "has a Python branch, loop or number that depends on the row count, which differs "
    "between silos; apply tensor operations to all rows at once, with -1 as the row count"
)
_INPUT_STATE_PROBLEM = (
    "keeps values of an earlier batch, such as the first batch's mean or a running maximum, which "
    "differ between silos; use constants or parameters"
)
_DEFAULT_DTYPE_PROBLEM = (
    "depends on PyTorch's default dtype; convert integer and boolean tensors with "
    ".to(inputs.dtype) before you compute with them"
)


class _DirectDistanceMode(TorchFunctionMode):
    """Keeps `torch.cdist` from choosing its algorithm by the row count."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = {"compute_mode": "donot_use_mm_for_euclid_dist"} if func is torch.cdist else {}
        return func(*args, **(kwargs or {}) | options)


class _ModeSelector(torch.nn.Module):
    """Sets the mode within the capture, so that a graph includes what `train` derives."""

    def __init__(
        self, module: torch.nn.Module, is_training: bool, function_mode: TorchFunctionMode | None
    ) -> None:
        super().__init__()
        self.module, self.is_training = module, is_training
        self.function_mode = function_mode or nullcontext()

    def forward(self, inputs: torch.Tensor) -> Any:
        self.module.train(True)
        self.module.train(self.is_training)
        with _DirectDistanceMode(), self.function_mode:
            return self.module(inputs.clone())  # The copy allows ReLU(inplace=True).


def capture_module(source: ModuleSource) -> bytes:
    """Return the argument of `GraphFunction`. Raise ConfigError unless it equals the module."""
    try:
        return _capture_checked_graphs(source)
    except ConfigError:
        raise
    except Exception as error:  # The module is the user's code.
        raise_resource_error(error)
        raise source.create_refusal(_describe_export_error(error)) from error


def _capture_checked_graphs(source: ModuleSource) -> bytes:
    reference = create_function(source)
    if problem := find_structure_problem(source, reference.default_dtype):
        raise source.create_refusal(problem)
    weights = add_weight_noise(reference.initial_weights)
    shapes = [parameter.shape for parameter in reference.parameters]
    # This comes first, because an export may leave fake tensors in state that modules share.
    expected = _compute_results(source, reference, weights)
    programs = {
        is_training: export_program(source, create_function(source), is_training)
        for is_training in (True, False)
    }
    if any(map(has_row_count_branch, programs.values())):
        raise source.create_refusal(_ROW_COUNT_PROBLEM)

    def serialize_programs() -> bytes:
        graphs = {
            is_training: convert_program(source, program, reference)
            for is_training, program in programs.items()
        }
        return pickle.dumps((shapes, graphs))

    def run_graphs(content: bytes, default_dtype: torch.dtype) -> list[Floats]:
        with apply_torch_settings(default_dtype):
            return _compute_results(source, graph.GraphFunction(content), weights)

    actual = run_graphs(content := serialize_programs(), reference.default_dtype)
    if not all(are_values_close(*pair, _TOLERANCE) for pair in zip(actual, expected, strict=True)):
        raise source.create_refusal(_DIFFERENCE_PROBLEM)
    for program in programs.values():
        with apply_torch_settings(reference.default_dtype):
            if has_row_coupling(program, source.in_features):
                raise source.create_refusal(COUPLING_PROBLEM)
        convert_to_float64(program)
    if problem := _find_large_input_problem(source, graph.GraphFunction(content), weights):
        raise source.create_refusal(problem)
    content = serialize_programs()
    pairs = zip(run_graphs(content, torch.float32), run_graphs(content, torch.float64), strict=True)
    if not all(np.array_equal(*pair, equal_nan=True) for pair in pairs):
        raise source.create_refusal(_DEFAULT_DTYPE_PROBLEM)
    return content


def _find_large_input_problem(
    source: ModuleSource, captured: Function, weights: Floats
) -> str | None:
    """Compare `captured` with a module whose first batch spans the range of the features.

    Call this after the export, which refuses the loops that might not end for such inputs.
    """
    large_inputs = draw_large_inputs(source.in_features)
    function = create_function(source, first_inputs=large_inputs)

    def has_other_outputs(inputs: Floats, start: int, is_training: bool) -> bool:
        try:
            with apply_torch_settings(function.default_dtype):
                actual, _ = captured.forward(weights, inputs[start:], is_training)
            expected, _ = function.forward(weights, inputs, is_training)
        except Exception as error:  # The module may accept only a narrower range.
            raise_resource_error(error)
            return False
        return not are_values_close(
            actual, expected[start:], _SUBSET_TOLERANCE if start else _TOLERANCE
        )

    for inputs, start, problem in (
        (draw_probe_inputs(source), 0, _INPUT_STATE_PROBLEM),
        (large_inputs, 0, _DIFFERENCE_PROBLEM),
        (large_inputs[-1:], 0, _DIFFERENCE_PROBLEM),
        (large_inputs, -3, COUPLING_PROBLEM),
    ):
        if has_other_outputs(inputs, start, True) or has_other_outputs(inputs, start, False):
            return problem
    return None


def export_program(
    source: ModuleSource,
    function: ModuleFunction,
    is_training: bool,
    function_mode: TorchFunctionMode | None = None,
) -> ExportedProgram:
    """Export for any row count. `function` is unusable afterwards."""
    # The validation consists of assertions on tensor values.
    torch.distributions.Distribution.set_default_validate_args(False)
    for submodule in function.module.modules():
        for base in type(submodule).__mro__:
            for method in () if is_library_module(base.__module__) else vars(base).values():
                getattr(method, "__globals__", {}).setdefault("len", _get_symbolic_length)
    with apply_torch_settings(function.default_dtype):
        return torch.export.export(
            _ModeSelector(function.module, is_training, function_mode),
            (torch.tensor(draw_probe_inputs(source)),),
            dynamic_shapes=({0: torch.export.Dim.DYNAMIC},),
            strict=False,
        )


def _get_symbolic_length(value: Sized) -> int:
    """Replaces the built-in `len`, which turns a symbolic row count into a constant."""
    return value.size(0) if isinstance(value, torch.Tensor) and value.ndim else len(value)


def _compute_results(source: ModuleSource, function: Function, weights: Floats) -> list[Floats]:
    results: list[Floats] = []
    for row_count in _COMPARED_ROW_COUNTS:
        inputs = 2 * draw_probe_values("inputs", row_count, source.in_features)
        outputs, backward = function.forward(weights, inputs, is_training=True)
        results += outputs, *backward(draw_probe_values("gradient", *outputs.shape))
        results.append(function.forward(weights, inputs, is_training=False)[0])
    return results


def convert_program(
    source: ModuleSource, program: ExportedProgram, function: ModuleFunction
) -> graph.Graph:
    indexes = {parameter: index for index, parameter in enumerate(function.parameters, 1)}
    named_values: dict[Any, object] = dict(program.constants)
    for name, parameter in function.module.named_parameters("module", remove_duplicate=False):
        named_values[name] = graph.Variable(indexes[parameter])
    arguments = [
        graph.Variable(0) if spec.kind == InputKind.USER_INPUT else named_values[spec.target]
        for spec in program.graph_signature.input_specs
    ]
    return _convert_graph(source, program.graph_module, arguments, 1 + len(indexes))


def _convert_graph(
    source: ModuleSource, module: torch.fx.GraphModule, arguments: list[Any], variable_count: int
) -> graph.Graph:
    """`arguments` has a constant or one of the first `variable_count` variables per placeholder."""
    values = dict(zip(module.graph.find_nodes(op="placeholder"), arguments, strict=True))
    instructions: list[graph.Instruction] = []
    for node in module.graph.nodes:
        if node.op == "get_attr":
            values[node] = value = getattr(module, node.target)
            if isinstance(value, torch.fx.GraphModule):
                count = len(value.graph.find_nodes(op="placeholder"))
                variables = list(map(graph.Variable, range(count)))
                values[node] = _convert_graph(source, value, variables, count)
        elif node.op == "call_function":
            values[node] = graph.Variable(variable_count + len(instructions))
            operands, keywords = map_arg((node.args, node.kwargs), values.__getitem__)
            location = _find_user_location(node.stack_trace or "")
            function = _convert_operator(source, node.target)
            instructions.append(graph.Instruction(function, operands, dict(keywords), location))
    results = map_arg(module.graph.output_node().args[0], values.__getitem__)
    return graph.Graph(instructions, results)


def _convert_operator(source: ModuleSource, operator: Any) -> Any:
    namespace = getattr(operator, "namespace", None)
    if namespace is None:  # Python's arithmetic on sizes, or the selection of a result.
        return operator
    if namespace == "aten":
        return graph.AtenOperator(operator.__name__)
    if namespace == "higher_order" and operator.name() in _CONTROL_FUNCTIONS:
        return _CONTROL_FUNCTIONS[operator.name()]
    if "autograd_function" in operator.name():
        raise source.create_refusal(CUSTOM_BACKWARD_PROBLEM)
    raise source.create_refusal(
        f"calls {operator.name()}, which a captured graph cannot hold; "
        "use PyTorch's built-in tensor operations, torch.cond and loops of a fixed length"
    )


def _find_user_location(stack_trace: str) -> str:
    """Return the file and line of the last frame outside PyTorch, duotrain and Python's library."""
    library_directories = [Path(torch.__file__).parent, Path(__file__).parent]
    for name, line in reversed(re.findall(r'File "([^"<]+)", line (\d+)', stack_trace)):
        path = Path(name)
        is_library = path.stem in sys.stdlib_module_names
        if not is_library and not any(map(path.is_relative_to, library_directories)):
            return f"{path.name}:{line}"
    return "its forward method"


def _describe_export_error(error: Exception) -> str:
    location = _find_user_location("".join(traceback.format_tb(error.__traceback__)))
    if isinstance(error, GuardOnDataDependentSymNode):
        return (
            f"has a Python branch, loop or assertion on tensor values at {location}, which a "
            "captured graph cannot hold; use torch.where, a fixed iteration count, or no assertion"
        )
    if re.search("Constraints violated|dim hint", str(error)):
        return _ROW_COUNT_PROBLEM
    reason = str(error).strip().partition("\n")[0]
    return (
        f"fails in torch.export at {location} ({type(error).__name__}: {reason}); "
        "compute with PyTorch's tensor operations only"
    )


def _warm_up_export() -> None:
    """The fork server runs this once, which saves each capture 0.6 s of lazy imports."""
    torch.export.export(
        torch.nn.Linear(1, 1), (torch.ones(2, 1),), dynamic_shapes=({0: torch.export.Dim("rows")},)
    )


_warm_up_export()
