"""The whole model in NumPy float64, for prediction and for the float64 reference run.

It has the fixed-point model's parameter names, initial weights and dropout masks, but neither its
rounding nor its limits. Its sums come from BLAS, so the last bits depend on the platform.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from duotrain.config.job import (
    DropoutSpec,
    GeluSpec,
    Job,
    LayerNormSpec,
    LayerSpec,
    LinearSpec,
    ReluSpec,
    ResidualSpec,
    TorchSpec,
    iterate_branch,
    iterate_layer_list,
)
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.nn.bins import append_bins
from duotrain.nn.inputs import InputEncoder
from duotrain.nn.layers import add_linear_parameters
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.pytorch.function import Backward
from duotrain.nn.pytorch.layer import TorchModule
from duotrain.nn.silo_layers import add_layer_norm_parameters, draw_dropout_factors
from duotrain.ring.exact_math import compute_normal_distribution
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.types import Floats, Words

_NO_PARAMETERS = np.empty(0)
BLOCK_ROW_COUNT = 192
"""A multiple of the rows in a tile of each of OpenBLAS's x86 kernels."""


class TrainingBatch(NamedTuple):
    """What determines the dropout masks."""

    step: int
    row_indexes: Words


# Maps a layer's own weights and its inputs to its outputs and its backward pass.
_Layer = Callable[[Floats, Floats, TrainingBatch | None], tuple[Floats, Backward]]


def iterate_layers(job: Job) -> Iterator[tuple[str, LayerSpec, int]]:
    """Yield the name, specification and input width of each silo layer, then each server layer."""
    yield from iterate_layer_list("silo", job.model.silo, job.data.input_width)
    yield from iterate_layer_list("server", job.model.server, job.get_cut_width())


class FloatModel:
    """`layout` covers the embeddings, the silo layers and the server layers."""

    def __init__(self, job: Job) -> None:
        self.layout = ParameterLayout()
        self._encoder = InputEncoder(job.data, self.layout)
        self.columns = self._encoder.columns
        self._bin_count = job.data.bin_count
        self._layers = self._create_layers(job, iterate_layers(job), 0)

    def _create_layers(
        self, job: Job, specs: Iterable[tuple[str, LayerSpec, int]], offset: int
    ) -> list[tuple[_Layer, slice]]:
        """Return each layer with the indexes of its weights, counted from `offset`."""
        layers = []
        for name, spec, width in specs:
            start = self.layout.size
            layer = self._create_layer(job, name, spec, width)
            layers.append((layer, slice(start - offset, self.layout.size - offset)))
        return layers

    def _create_layer(self, job: Job, name: str, spec: LayerSpec, width: int) -> _Layer:
        match spec:
            case LinearSpec():
                add_linear_parameters(self.layout, name, width, spec.out_features, spec.bias)
                return partial(_apply_linear, spec)
            case ReluSpec():
                return _apply_relu
            case GeluSpec():
                return _apply_gelu
            case ResidualSpec():
                specs = iterate_branch(name, spec, width)
                return partial(_apply_residual, self._create_layers(job, specs, self.layout.size))
            case DropoutSpec():
                return partial(_apply_dropout, job.seed, name, spec)
            case LayerNormSpec():
                add_layer_norm_parameters(self.layout, name, width)
                return partial(_apply_layer_norm, spec)
            case TorchSpec():
                return partial(_apply_module, TorchModule(job, name, spec, width, self.layout))

    def compute_logits(self, weights: Floats, rows: Rows) -> Floats:
        """Return the [n, k] outputs in evaluation mode."""
        values = self.encode_rows(weights, rows)
        for layer, indexes in self._layers:
            values = layer(weights[indexes], values, None)[0]
        return values

    def compute_gradient(
        self,
        weights: Floats,
        rows: Rows,
        batch: TrainingBatch,
        compute_logit_gradient: Callable[[Floats, Floats], Floats],
    ) -> Floats:
        """Return the flat gradient, summed over the rows. The callback takes logits and labels."""
        inputs = self.encode_rows(weights, rows)
        logits, backward = _apply_layers(self._layers, weights, inputs, batch)
        row_gradient, gradient = backward(compute_logit_gradient(logits, rows.labels))
        self._encoder.add_gradient(gradient, rows.categories, row_gradient)
        return gradient

    def encode_rows(self, weights: Floats, rows: Rows) -> Floats:
        """Return the inputs of the first layer."""
        numeric = decode_fixed(append_bins(rows.numeric, self._bin_count), FEATURE_FRACTION_BITS)
        if not self._encoder.columns:
            return numeric
        return np.hstack([numeric, self._encoder.encode_categories(weights, rows.categories, 1)])


def _apply_layers(
    layers: Sequence[tuple[_Layer, slice]],
    weights: Floats,
    values: Floats,
    batch: TrainingBatch | None,
) -> tuple[Floats, Backward]:
    backward_passes = []
    for layer, indexes in layers:
        values, backward_pass = layer(weights[indexes], values, batch)
        backward_passes.append((backward_pass, indexes))

    def backward(gradient: Floats) -> tuple[Floats, Floats]:
        weight_gradient = np.zeros(len(weights))
        for backward_pass, indexes in reversed(backward_passes):
            gradient, weight_gradient[indexes] = backward_pass(gradient)
        return gradient, weight_gradient

    return values, backward


def _apply_residual(
    layers: Sequence[tuple[_Layer, slice]],
    weights: Floats,
    inputs: Floats,
    batch: TrainingBatch | None,
) -> tuple[Floats, Backward]:
    outputs, backward_pass = _apply_layers(layers, weights, inputs, batch)

    def backward(gradient: Floats) -> tuple[Floats, Floats]:
        input_gradient, weight_gradient = backward_pass(gradient)
        return gradient + input_gradient, weight_gradient

    return inputs + outputs, backward


def _multiply_in_blocks(inputs: Floats, matrix: Floats) -> Floats:
    """Return `inputs @ matrix`, with equal results for equal rows, so that their scores tie.

    BLAS rounds a partial tile differently, and selects its kernel by the shape.
    """
    row_count, width = inputs.shape
    full_count = row_count - row_count % BLOCK_ROW_COUNT
    outputs = np.empty((row_count, matrix.shape[1]))
    blocks = np.ascontiguousarray(inputs[:full_count]).reshape(-1, BLOCK_ROW_COUNT, width)
    np.matmul(blocks, matrix, outputs[:full_count].reshape(-1, BLOCK_ROW_COUNT, matrix.shape[1]))
    if remainder := row_count - full_count:
        last_block = np.zeros((BLOCK_ROW_COUNT, width))
        last_block[:remainder] = inputs[full_count:]
        outputs[full_count:] = (last_block @ matrix)[:remainder]
    return outputs


def _apply_linear(
    spec: LinearSpec, weights: Floats, inputs: Floats, batch: TrainingBatch | None
) -> tuple[Floats, Backward]:
    matrix, bias = np.split(weights.reshape(-1, spec.out_features), [inputs.shape[1]])
    outputs = _multiply_in_blocks(inputs, matrix) if batch is None else inputs @ matrix
    if spec.bias:
        outputs += bias

    def backward(gradient: Floats) -> tuple[Floats, Floats]:
        bias_gradient = gradient.sum(axis=0) if spec.bias else _NO_PARAMETERS
        return gradient @ matrix.T, np.append(inputs.T @ gradient, bias_gradient)

    return outputs, backward


def _apply_relu(_: Floats, inputs: Floats, __: TrainingBatch | None) -> tuple[Floats, Backward]:
    return np.maximum(inputs, 0.0), lambda gradient: (gradient * (inputs > 0), _NO_PARAMETERS)


def _apply_gelu(_: Floats, inputs: Floats, __: TrainingBatch | None) -> tuple[Floats, Backward]:
    cdf, density = compute_normal_distribution(inputs, np.exp)
    return inputs * cdf, lambda gradient: (gradient * (cdf + inputs * density), _NO_PARAMETERS)


def _apply_dropout(
    job_seed: int,
    name: str,
    spec: DropoutSpec,
    _: Floats,
    inputs: Floats,
    batch: TrainingBatch | None,
) -> tuple[Floats, Backward]:
    if batch is None:
        return inputs, lambda gradient: (gradient, _NO_PARAMETERS)
    factors = draw_dropout_factors(job_seed, name, spec, *batch, inputs.shape[1])
    return inputs * factors, lambda gradient: (gradient * factors, _NO_PARAMETERS)


def _apply_layer_norm(
    spec: LayerNormSpec, weights: Floats, inputs: Floats, _: TrainingBatch | None
) -> tuple[Floats, Backward]:
    scale, bias = weights.reshape(2, -1)
    stds = np.sqrt(inputs.var(axis=1, keepdims=True) + spec.eps)
    normalized = (inputs - inputs.mean(axis=1, keepdims=True)) / stds

    def backward(gradient: Floats) -> tuple[Floats, Floats]:
        scaled = gradient * scale
        projections = (scaled * normalized).mean(axis=1, keepdims=True)
        centered = scaled - scaled.mean(axis=1, keepdims=True) - normalized * projections
        return centered / stds, np.append((gradient * normalized).sum(axis=0), gradient.sum(axis=0))

    return normalized * scale + bias, backward


def _apply_module(
    module: TorchModule, weights: Floats, inputs: Floats, batch: TrainingBatch | None
) -> tuple[Floats, Backward]:
    if batch is not None:
        return module.forward(weights, inputs, is_training=True)
    # PyTorch selects its kernels by the shape too. A module may refuse zeros, so rows are repeated.
    outputs = np.empty((len(inputs), module.out_features))
    for start in range(0, len(inputs), BLOCK_ROW_COUNT):
        rows = inputs[start : start + BLOCK_ROW_COUNT]
        block = np.resize(rows, (BLOCK_ROW_COUNT, inputs.shape[1]))
        results = module.forward(weights, block, is_training=False)[0]
        outputs[start : start + len(rows)] = results.reshape(BLOCK_ROW_COUNT, -1)[: len(rows)]
    return outputs, lambda gradient: module.forward(weights, inputs, is_training=False)[1](gradient)
