"""Finds an operator of an exported program whose result for a row depends on the other rows.

A probe of the whole module misses an operator that only rare values reach, as in
`torch.where(x == 0, x.roll(1, 0), x)`. So each operator is checked by itself, on random operands.
"""

import re
from collections.abc import Sequence
from typing import Any

import torch
from torch.export import ExportedProgram
from torch.fx import GraphModule, Node
from torch.fx.experimental.symbolic_shapes import SYMPY_INTERP
from torch.utils._pytree import tree_leaves
from torch.utils._sympy.printers import PythonPrinter

from duotrain.nn.pytorch.function import raise_resource_error
from duotrain.nn.pytorch.graph import run_both_branches

# These read only the dtype of the operand that has rows, or hide its row axis for `torch.vmap`.
_METADATA_OPERATOR = re.compile(r"aten\.(new_|type_as|to\.)|_add_batch_dim")
_AXIS_OPERATOR = re.compile(r"aten\.((log)?cum|(log_)?softmax|(arg)?sort|roll|flip\.|diff\.)")
_ROW_COUNT = 300
_COMPARED_ROWS = [299, 5, 0, 140, 37, 2, 260]
_CHECKED_ROW_COUNTS = *range(2, 2**16 + 1), 2**30


def has_row_count_branch(program: ExportedProgram) -> bool:
    """Evaluate the export's assumptions about the row count.

    `torch.export` cannot prove some that always hold, such as those of `cat([x, y]).chunk(2)`.
    """
    *_, inputs = program.graph.find_nodes(op="placeholder")
    row_count = inputs.meta["val"].size(0).node
    guards = (guard.expr for guard in row_count.shape_env.guards)
    conditions = {f"({PythonPrinter().doprint(each)})" for each in guards}
    expression = f"lambda {row_count.expr}: {' and '.join(conditions) or True}"
    return not all(map(eval(expression, dict(SYMPY_INTERP)), _CHECKED_ROW_COUNTS))


def has_row_coupling(program: ExportedProgram, in_features: int) -> bool:
    """Compare each operator's results in a large batch with those in a reordered subset of it."""
    used_nodes = _find_used_nodes(program)
    if any(_removes_row_axis(node) or _runs_along_rows(node) for node in used_nodes):
        return True
    batch = _RandomizedRun(list(range(_ROW_COUNT)), _COMPARED_ROWS)
    subset = _RandomizedRun(_COMPARED_ROWS, range(len(_COMPARED_ROWS)))
    for run in batch, subset:
        inputs = torch.zeros(len(run.row_ids), in_features, dtype=torch.float64)
        with torch.no_grad():
            arguments = program._graph_module_flat_inputs((inputs,), {})
            _Interpreter(program.graph_module, run).run(*map(torch.clone, arguments))
    return not all(
        _are_results_close(batch.results[node], subset.results[node])
        for node in used_nodes & batch.results.keys() & subset.results.keys()
    )


class _RandomizedRun:
    """Records each per-row result, and replaces it with values that depend on the row's ID only."""

    def __init__(self, row_ids: list[int], compared_indexes: Sequence[int]) -> None:
        self.row_ids = row_ids
        self.results: dict[Node, torch.Tensor] = {}
        self._compared_indexes = torch.tensor(compared_indexes)
        self._row_index_nodes: set[Node] = set()
        self._node_count = 0

    def replace_result(self, node: Node, result: Any) -> Any:
        """`result` is None if the operator failed."""
        self._node_count += 1
        if self._may_hold_row_indexes(node):
            self._row_index_nodes.add(node)
            return result
        if (axis := _find_row_axis(node)) is None:
            return result
        if result is not None and node.op != "placeholder":
            self.results[node] = result.index_select(axis, self._compared_indexes)
        example, generator = node.meta["val"], torch.Generator().manual_seed(self._node_count)
        shape = [_ROW_COUNT if index == axis else size for index, size in enumerate(example.shape)]
        values = torch.rand(shape, generator=generator, dtype=torch.float32) * 4 - 2
        values = values if example.is_floating_point() else values > 0
        return values.index_select(axis, torch.tensor(self.row_ids)).to(example.dtype)

    def _may_hold_row_indexes(self, node: Node) -> bool:
        """The integers in `x[torch.arange(len(x)), columns]` differ between the two runs."""
        operands = list(filter(_list_row_tensors, node.all_input_nodes))
        has_integers = any(
            each.dtype in (torch.int32, torch.int64) for each in _list_row_tensors(node)
        )
        is_reshaped = torch.is_tensor(node.meta.get("val")) and _find_row_axis(node) is None
        return has_integers and (
            not operands or is_reshaped or not self._row_index_nodes.isdisjoint(operands)
        )


class _Interpreter(torch.fx.Interpreter):
    def __init__(self, module: GraphModule, run: _RandomizedRun) -> None:
        super().__init__(module)
        self._run = run

    def run_node(self, node: Node) -> Any:
        try:
            if node.target is torch.ops.higher_order.cond:
                result = run_both_branches(*self.fetch_args_kwargs_from_env(node)[0])
            else:
                result = super().run_node(node)
        except Exception as error:  # An operator such as `cholesky` rejects random operands.
            raise_resource_error(error)
            result = None
        if isinstance(result, GraphModule):
            return _Interpreter(result, self._run).run
        if torch.is_tensor(result) and "empty" in str(node.target):
            result.zero_()
        return self._run.replace_result(node, result)


def _are_results_close(actual: torch.Tensor, expected: torch.Tensor) -> bool:
    if not (expected.is_floating_point() or expected.is_complex()):
        return actual.equal(expected)
    tolerance = max(torch.finfo(expected.dtype).eps, torch.finfo(torch.float32).eps) ** 0.5
    return actual.allclose(expected, tolerance, tolerance, equal_nan=True)


def _find_used_nodes(program: ExportedProgram) -> set[Node]:
    used_nodes: set[Node] = set()
    for module in program.graph_module.modules():
        for node in reversed(module.graph.nodes) if isinstance(module, GraphModule) else ():
            is_in_place = getattr(getattr(node.target, "_schema", None), "is_mutable", False)
            if node.op == "output" or is_in_place or node in used_nodes:
                used_nodes.update([node, *node.all_input_nodes])
    return used_nodes


def _removes_row_axis(node: Node) -> bool:
    return (
        any(map(_list_row_tensors, node.all_input_nodes))
        and any(map(torch.is_tensor, tree_leaves(node.meta.get("val"))))
        and not _list_row_tensors(node)
        and not _METADATA_OPERATOR.search(str(node.target))
    )


def _runs_along_rows(node: Any) -> bool:
    """This covers rows that are merged with another axis, whose results cannot be compared."""
    if not _AXIS_OPERATOR.match(str(node.target)):
        return False
    arguments = {each.name: each.default_value for each in node.target._schema.arguments}
    arguments |= dict(zip(arguments, node.args, strict=False)) | node.kwargs
    axes, shape = arguments.get("dims") or [arguments.get("dim")], node.args[0].meta["val"].shape
    sizes = [shape[axis] for axis in axes if axis is not None and shape]
    return any(isinstance(size, torch.SymInt) and size.node.has_hint() for size in sizes)


def _list_row_tensors(node: Node) -> list[torch.Tensor]:
    """Return the node's example results whose shape depends on the rows."""
    tensors = filter(torch.is_tensor, tree_leaves(node.meta.get("val")))
    return [each for each in tensors if any(isinstance(size, torch.SymInt) for size in each.shape)]


def _find_row_axis(node: Node) -> int | None:
    """Return the axis whose size is the row count, if all other sizes are constant."""
    example = node.meta.get("val")
    if not isinstance(example, torch.Tensor) or example.layout != torch.strided:
        return None
    sizes: dict[int, Any] = dict(enumerate(example.shape))
    axes = [axis for axis, size in sizes.items() if isinstance(size, torch.SymInt)]
    if len(axes) != 1:
        return None
    size = sizes[axes[0]].node
    return axes[0] if size.expr.is_Symbol and size.has_hint() else None
