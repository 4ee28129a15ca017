"""Rewrites convolutions, pooling and normalization with float64 operators.

Inputs are [rows, channels, *spatial axes]. No static shape is assumed.
"""

import itertools
from collections.abc import Sequence

import numpy as np
import onnx
from numpy.typing import NDArray

from duotrain.inference.onnx.builder import GraphBuilder
from duotrain.inference.onnx.nodes import create_node_adder, get_attribute, get_input, get_number

Integers = NDArray[np.int64]

_MAX_INDEX = np.iinfo(np.int64).max


def add_spatial_operator(builder: GraphBuilder, node: onnx.NodeProto) -> str | None:
    """Return None for any other operator."""
    add, x = create_node_adder(builder), node.input[0]
    match node.op_type:
        case "Conv":
            return _add_convolution(builder, node)
        case "ConvTranspose":
            return _add_transposed_convolution(builder, node)
        case "AveragePool":
            return _add_average_pool(builder, node)
        case "MaxPool" if get_attribute(node, "ceil_mode") and len(node.output) == 1:
            # ONNX Runtime 1.20 keeps a last window that starts in the padding.
            x = add("Pad", x, _get_pads(node) + _get_ceil_mode_pads(node), -np.inf)
            return add("Max", *_add_windows(builder, node, x, _get_strides(node)))
        case "InstanceNormalization":
            scale, bias = (add("Unsqueeze", name, [1]) for name in node.input[1:])
            values = _add_normalization(builder, node, add("Reshape", x, [0, 0, -1]), [2])
            return add("Reshape", add("Add", add("Mul", values, scale), bias), add("Shape", x))
        case "LayerNormalization":  # Its float64 kernel has a float32 `epsilon`.
            axes = range(get_attribute(node, "axis", -1), 0)  # PyTorch's `axis` is negative.
            values = add("Mul", _add_normalization(builder, node, x, axes), node.input[1])
            return add("Add", values, node.input[2]) if get_input(node, 2) else values
    return None


def _add_normalization(
    builder: GraphBuilder, node: onnx.NodeProto, x: str, axes: Sequence[int]
) -> str:
    return builder.add_normalization(x, axes, get_number(node, "epsilon", 1e-5))


def _add_convolution(builder: GraphBuilder, node: onnx.NodeProto) -> str:
    add, (x, weight) = create_node_adder(builder), node.input[:2]
    windows = _add_windows(builder, node, add("Pad", x, _get_pads(node)), _get_strides(node))
    weight = add("Reshape", weight, [0, 0, -1])
    group_count = get_attribute(node, "group", 1)
    shape = add("Concat", [group_count, -1], add("Shape", weight, start=1), axis=0)
    return _add_window_product(builder, node, windows, add("Reshape", weight, shape))


def _add_transposed_convolution(builder: GraphBuilder, node: onnx.NodeProto) -> str:
    """Insert `stride - 1` zeros after each element, and convolve with the reversed kernel."""
    add, (x, weight), strides = create_node_adder(builder), node.input[:2], _get_strides(node)
    for axis, stride in enumerate(strides, start=2):
        shape = add("Concat", [0] * axis + [-1], add("Shape", x, start=axis + 1), axis=0)
        x = add("Pad", add("Unsqueeze", x, [axis + 1]), [0, stride - 1], "", [axis + 1])
        x = add("Reshape", x, shape)
    extents = _get_kernel_extents(node)
    end_pads = extents + get_attribute(node, "output_padding", 0) - (strides - 1)
    x = add("Pad", x, _join_pads(extents, end_pads) - _get_pads(node))
    windows = _add_windows(builder, node, x, np.ones_like(strides))[::-1]
    group_count, output_count = (
        get_attribute(node, "group", 1),
        add("Shape", weight, start=1, end=2),
    )
    shape = add("Concat", [group_count, -1], output_count, [len(windows)], axis=0)
    weight = add("Transpose", add("Reshape", weight, shape), perm=[0, 2, 1, 3])
    return _add_window_product(builder, node, windows, weight)


def _add_window_product(
    builder: GraphBuilder, node: onnx.NodeProto, windows: Sequence[str], weight: str
) -> str:
    """`weight` is [groups, outputs per group, channels per group, len(windows)]."""
    add = create_node_adder(builder)
    group_count = get_attribute(node, "group", 1)
    shape = add("Concat", [0, group_count], add("Shape", weight, start=2, end=3), [-1], axis=0)
    values = ""  # Concatenating the windows would double the memory.
    for index, window in enumerate(windows):
        product = add("MatMul", add("Gather", weight, index, axis=3), add("Reshape", window, shape))
        values = add("Add", values, product) if values else product
    if bias := get_input(node, 2):
        values = add("Add", values, add("Reshape", bias, [group_count, -1, 1]))
    return add("Reshape", values, add("Concat", [0, -1], add("Shape", windows[0], start=2), axis=0))


def _add_average_pool(builder: GraphBuilder, node: onnx.NodeProto) -> str:
    add, x = create_node_adder(builder), node.input[0]
    pads, extra_pads, strides = _get_pads(node), _get_ceil_mode_pads(node), _get_strides(node)

    def add_window_sums(values: str, pad_value: float) -> str:
        values = add("Pad", add("Pad", values, pads, pad_value), extra_pads)
        return add("Sum", *_add_windows(builder, node, values, strides))

    ones = add("Expand", 1.0, add("Concat", [1, 1], add("Shape", x, start=2), axis=0))
    counts = add_window_sums(ones, float(get_attribute(node, "count_include_pad", 0)))
    return add("Div", add_window_sums(x, 0.0), counts)


def _add_windows(
    builder: GraphBuilder, node: onnx.NodeProto, x: str, strides: Integers
) -> list[str]:
    """Return the slice of the padded `x` that each kernel element covers, in row-major order."""
    add, extents = create_node_adder(builder), _get_kernel_extents(node)
    axes, windows = range(2, 2 + len(extents)), []
    for index in itertools.product(*map(range, get_attribute(node, "kernel_shape"))):
        starts = np.multiply(index, get_attribute(node, "dilations", 1))
        ends = np.where(starts < extents, starts - extents, _MAX_INDEX)
        windows.append(add("Slice", x, starts, ends, axes, strides))
    return windows


def _get_kernel_extents(node: onnx.NodeProto) -> Integers:
    """Return the distance between the first and the last kernel element on each spatial axis."""
    sizes = np.array(get_attribute(node, "kernel_shape"))
    return np.asarray((sizes - 1) * get_attribute(node, "dilations", 1))


def _get_strides(node: onnx.NodeProto) -> Integers:
    return np.array(get_attribute(node, "strides", np.ones_like(_get_kernel_extents(node))))


def _get_pads(node: onnx.NodeProto) -> Integers:
    extents = _get_kernel_extents(node)
    if get_attribute(node, "auto_pad") == b"SAME_UPPER":  # PyTorch allows it only with stride 1.
        return _join_pads(extents // 2, extents - extents // 2)
    return _join_pads(*np.reshape(get_attribute(node, "pads", [0 * extents] * 2), (2, -1)))


def _get_ceil_mode_pads(node: onnx.NodeProto) -> Integers:
    """With `ceil_mode`, a window may end after the padding, but must start before it."""
    pads, strides = _get_pads(node), _get_strides(node)
    overhangs = np.minimum(strides - 1, _get_kernel_extents(node) - pads[-len(strides) :])
    return _join_pads(0 * overhangs, overhangs * get_attribute(node, "ceil_mode", 0))


def _join_pads(start_pads: Integers, end_pads: Integers) -> Integers:
    """Return the `pads` input of `Pad`, which includes the row and channel axes."""
    return np.concatenate([[0, 0], start_pads, [0, 0], end_pads])
