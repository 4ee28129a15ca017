"""Replaces the functions that PyTorch's exporter rejects in float64 or converts incorrectly."""

import math
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from onnx import TensorProto
from torch.onnx.symbolic_helper import parse_args
from torch.onnx.utils import register_custom_op_symbolic, unregister_custom_op_symbolic
from torch.overrides import TorchFunctionMode

_ATTENTION_OPERATOR = "aten::scaled_dot_product_attention"
_DIVISION_NAMES = {"div", "rdiv", "truediv", "rtruediv"}
_ARITHMETIC_NAMES = {"add", "sub", "rsub", "mul", "pow", "rpow"} | _DIVISION_NAMES
_POOLING_NAME = re.compile("(?:adaptive_)?(?:avg|lp|max)_pool([123])d")


@contextmanager
def override_conversions(dtype: torch.dtype, opset_version: int) -> Iterator[None]:
    """`dtype` is that of the traced inputs."""
    previous_function = _get_attention_symbolic(opset_version)
    register_custom_op_symbolic(_ATTENTION_OPERATOR, _convert_attention, opset_version)
    try:
        with _TracingMode(dtype):
            yield
    finally:
        unregister_custom_op_symbolic(_ATTENTION_OPERATOR, opset_version)
        if previous_function not in (None, _get_attention_symbolic(opset_version)):
            register_custom_op_symbolic(_ATTENTION_OPERATOR, previous_function, opset_version)


def _get_attention_symbolic(opset_version: int) -> Any:
    """The registry is filled lazily, and its module depends on PyTorch's version."""
    registry = sys.modules[register_custom_op_symbolic.__module__].registration.registry
    functions = registry.get_function_group(_ATTENTION_OPERATOR)
    return None if functions is None else functions.get(opset_version)


class _TracingMode(TorchFunctionMode):
    def __init__(self, dtype: torch.dtype) -> None:
        self.dtype = dtype

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # Each export enables this log before tracing, and a failure then prints the IR to stdout.
        torch._C._jit_set_onnx_log_enabled(False)
        name = getattr(func, "__name__", "")
        if name in ("atan2", "arctan2") and not kwargs:
            return _compute_atan2(*args)
        if not kwargs and _is_float_size_arithmetic(name, args):
            # The exporter casts the operands to float32 if all of them are scalars.
            args = [each[None].to(self.dtype) if torch.is_tensor(each) else each for each in args]
            return func(*args)[0]
        pooling_match = _POOLING_NAME.fullmatch(name)
        if pooling_match and args and args[0].ndim == int(pooling_match[1]) + 1:
            # ONNX's pooling operators need both a batch axis and a channel axis.
            return func(args[0].unsqueeze(1), *args[1:], **(kwargs or {})).select(1, 0)
        return func(*args, **(kwargs or {}))


def _is_float_size_arithmetic(function_name: str, operands: Any) -> bool:
    """A traced size is an int64 scalar tensor, so `size ** 0.5` is float32, unlike in Python."""
    name = function_name.removeprefix("__").removesuffix("__")
    tensors = [each for each in operands if torch.is_tensor(each)]
    if name not in _ARITHMETIC_NAMES or not tensors or any(each.ndim for each in tensors):
        return False
    dtypes = {each.dtype for each in tensors}
    has_float = torch.float64 in dtypes or any(isinstance(each, float) for each in operands)
    return dtypes <= {torch.int64, torch.float64} and (has_float or name in _DIVISION_NAMES)


def _compute_atan2(y: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
    """The exporter's formula is wrong for y = 0. Adding the reciprocal keeps the sign of a zero."""
    angle = (y / x).masked_fill(y == 0, 0).atan()
    y_sign = (y + y.reciprocal()).sign().to(angle.dtype)
    return torch.where(x + x.reciprocal() < 0, angle + math.pi * y_sign, angle)


@parse_args("v", "v", "v", "v", "f", "b", "v", "b")
def _convert_attention(
    graph: Any,
    query: Any,
    key: Any,
    value: Any,
    mask: Any,
    dropout_p: float,
    is_causal: bool,
    scale: Any,
    enable_gqa: bool = False,
) -> Any:
    """The exporter rejects a float64 `mask`, and gives NaN if a float32 one excludes every key."""
    if dropout_p or enable_gqa:
        raise ValueError("attention with dropout_p or enable_gqa is not supported")
    add, dtype = graph.op, query.type().dtype() or torch.float64
    element_type = TensorProto.DOUBLE if dtype == torch.float64 else TensorProto.FLOAT

    def add_constant(number: float, dtype: torch.dtype = dtype) -> Any:
        return add("Constant", value_t=torch.tensor(number, dtype=dtype))

    if scale.node().mustBeNone():
        width = add("Gather", add("Shape", query), add_constant(-1, torch.int64))
        scale = add("Reciprocal", add("Sqrt", add("Cast", width, to_i=element_type)))
    *batch_axes, token_axis, feature_axis = range(key.type().dim())
    key = add("Transpose", key, perm_i=[*batch_axes, feature_axis, token_axis])
    logits = add("MatMul", add("Mul", query, add("Cast", scale, to_i=element_type)), key)
    if is_causal:
        ones = add("Expand", add_constant(1, torch.int64), add("Shape", logits))
        mask = add("Cast", add("Trilu", ones, upper_i=0), to_i=TensorProto.BOOL)
    if mask.node().mustBeNone():
        return add("MatMul", add("Softmax", logits, axis_i=-1), value)
    if is_causal or mask.type().dtype() == torch.bool:
        mask = add("Where", mask, add_constant(0), add_constant(-math.inf))
    weights = add("Softmax", add("Add", logits, add("Cast", mask, to_i=element_type)), axis_i=-1)
    return add("MatMul", add("Where", add("IsNaN", weights), add_constant(0), weights), value)
