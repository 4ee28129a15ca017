"""Makes an exported program compute in float64, whatever the default dtype of its process.

The last bit of a float32 kernel depends on the element's index and on the runtime, and large
features amplify it beyond any tolerance between `predict` and ONNX.
"""

from typing import Any

import torch
from torch.export import ExportedProgram
from torch.fx.node import map_aggregate

_WIDE_DTYPES = {torch.float32: torch.float64, torch.complex64: torch.complex128}
_aten = torch.ops.aten


def convert_to_float64(program: ExportedProgram) -> None:
    """Replace float32 in place. A cast to float16 stays, because its rounding is deliberate."""
    program.constants.update({name: _widen(value) for name, value in program.constants.items()})
    for module in program.graph_module.modules():
        if isinstance(module, torch.fx.GraphModule):
            for node in list(module.graph.nodes):
                for operand in node.all_input_nodes:  # Exporting `no_grad` drops a result's users.
                    operand.users.setdefault(node)
                if node.target == _aten._assert_tensor_metadata.default:
                    module.graph.erase_node(node)
                elif node.op == "get_attr":
                    setattr(module, node.target, _widen(getattr(module, node.target)))
                elif isinstance(node.target, torch._ops.OpOverload):
                    _convert_node(node)


def _widen(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.detach().to(_widen(value.dtype))
    return _WIDE_DTYPES.get(value, value) if isinstance(value, torch.dtype) else value


def get_node_dtype(node: torch.fx.Node) -> torch.dtype | None:
    return getattr(node.meta.get("val"), "dtype", None)


def _convert_node(node: Any) -> None:
    node.args, node.kwargs = map_aggregate((node.args, node.kwargs), _widen)
    if node.target == _aten.rms_norm.default and get_node_dtype(node) == torch.float32:
        inputs, shape, weight, eps = (*node.args, None, None)[:4]
        node.args = inputs, shape, weight, torch.finfo(torch.float32).eps if eps is None else eps
    operands = {each: dtype for each in node.all_input_nodes if (dtype := get_node_dtype(each))}
    has_default_dtype = (
        get_node_dtype(node) in (torch.float32, torch.float64)
        and not any(dtype.is_floating_point or dtype.is_complex for dtype in operands.values())
        and not any(isinstance(each, torch.dtype) for each in node.args)
    )
    if not has_default_dtype:
        return
    if any(argument.name == "dtype" for argument in node.target._schema.arguments):
        node.update_kwarg("dtype", torch.float64)
        return
    with node.graph.inserting_before(node):
        if node.target == _aten.where.Scalar:
            arguments = _aten.scalar_tensor.default, (node.args[1],), {"dtype": torch.float64}
            node.target = _aten.where.ScalarOther
            node.update_arg(1, node.graph.call_function(*arguments))
        elif operands:  # Such as a division of integers.
            operand = list(operands)[-1]
            cast = node.graph.call_function(_aten.to.dtype, (operand, torch.float64))
            node.replace_input_with(operand, cast)
