"""Runs a captured module: a list of PyTorch operators, without the user's code and without state.

`torch.export.load` is not used, because it takes 2.9 s, and because its `cond` compiles the
branches again in every backward pass.
"""

import functools
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch.fx.node import map_aggregate
from torch.utils._pytree import tree_map

from duotrain.nn.pytorch.function import Backward
from duotrain.nn.pytorch.tensors import (
    compute_gradients,
    enable_gradients,
    restore_row_axis,
    split_weights,
)
from duotrain.ring.types import Floats


@dataclass(frozen=True)
class Variable:
    """An index into a graph's arguments, followed by the results of its instructions."""

    index: int


@dataclass(frozen=True)
class AtenOperator:
    """An operator of `torch.ops.aten` by name, because the operator cannot be pickled."""

    name: str

    @functools.cached_property
    def _operator(self) -> Any:
        return functools.reduce(getattr, self.name.split("."), torch.ops.aten)

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self._operator(*arguments, **keywords)


@dataclass(frozen=True)
class Instruction:
    function: Callable[..., Any]
    arguments: Any
    keywords: Any
    location: str
    """The file and line of the module's code that called the operator."""


@dataclass(frozen=True)
class Graph:
    instructions: list[Instruction]
    results: Any

    def __call__(self, *arguments: Any) -> Any:
        values = list(arguments)

        def get_value(item: Any) -> Any:
            return values[item.index] if type(item) is Variable else item

        for instruction in self.instructions:
            operands = map_aggregate(instruction.arguments, get_value)
            keywords = map_aggregate(instruction.keywords, get_value)
            try:
                values.append(instruction.function(*operands, **keywords))
            except Exception as error:
                vars(error).setdefault("module_location", instruction.location)
                raise
        return map_aggregate(self.results, get_value)


def run_branch(
    condition: Any, true_branch: Graph, false_branch: Graph, operands: Sequence[Any]
) -> Any:
    return (true_branch if condition else false_branch)(*operands)


def run_both_branches(pred: Any, true_fn: Any, false_fn: Any, operands: Sequence[Any] = ()) -> Any:
    """Compute `torch.cond`, whose parameter names these are, without control flow."""
    select_result = functools.partial(torch.where, torch.as_tensor(pred).bool().reshape(()))
    return tree_map(select_result, true_fn(*operands), false_fn(*operands))


def run_with_gradient_mode(is_enabled: bool, graph: Graph, *operands: Any) -> Any:
    with torch.set_grad_enabled(is_enabled):
        return graph(*operands)


def run_with_autocast(*arguments: Any) -> Any:
    settings, (graph, *operands) = arguments[:4], arguments[4:]
    with torch.autocast(*settings):
        return graph(*operands)


class GraphFunction:
    """A captured module as a function of its flat weights. Calls may overlap in any way."""

    def __init__(self, captured_module: bytes) -> None:
        self._parameter_shapes: list[torch.Size]
        self.graphs: dict[bool, Graph]
        """By `is_training`. Each takes the inputs and then the parameters."""
        with enable_gradients():  # Autograd refuses constants from inference mode.
            self._parameter_shapes, self.graphs = pickle.loads(captured_module)

    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]:
        with enable_gradients():
            leaf = torch.tensor(inputs, device="cpu", requires_grad=True)
            parts = split_weights(torch.tensor(weights, device="cpu"), self._parameter_shapes)
            parameters = [part.detach().requires_grad_() for part in parts]
            (outputs,) = self.graphs[is_training](leaf, *parameters)
            outputs = restore_row_axis(outputs, len(inputs))

        def backward(gradient: Floats) -> tuple[Floats, Floats]:
            with enable_gradients():
                return compute_gradients(outputs, gradient, leaf, parameters)

        return outputs.detach().numpy().copy(), backward
