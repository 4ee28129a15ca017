"""The part of the model that every silo holds: the input encoding and the job's silo layers."""

from collections.abc import Iterable
from dataclasses import replace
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
from duotrain.data.rows import Rows
from duotrain.nn.bins import append_bins
from duotrain.nn.gelu import Gelu
from duotrain.nn.inputs import InputEncoder, get_embedding_name
from duotrain.nn.layers import add_linear_parameters
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.pytorch.layer import TorchLayer, TorchModule
from duotrain.nn.silo_layers import (
    Dropout,
    LayerNorm,
    Residual,
    SiloLayer,
    SiloLinear,
    SiloRelu,
    SiloTape,
    add_layer_norm_parameters,
    backward_silo_layers,
    forward_silo_layers,
)
from duotrain.nn.silo_limits import (
    ACTIVATION_FRACTION_BITS,
    SAFE_WEIGHT_MAGNITUDE,
    WEIGHT_FRACTION_BITS,
    BackwardPlan,
    check_activations,
    check_weights,
)
from duotrain.nn.sketch import Sketch
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.kernels import get_row_maxima, round_shift
from duotrain.ring.types import Floats, Words


class _SparseColumn(NamedTuple):
    """`table` indexes the weights, and `span` the words of the sketch in a gradient sum."""

    column_index: int
    table: slice
    span: slice
    sketch: Sketch


class SiloModel:
    """Stateless: the weights are an argument, and a tape carries one chunk between its passes.

    The weights and a gradient sum both begin with `dense_size` elements. The sparse embedding
    tables follow in the weights, and their sketches in the sum, which has `term_size` words.
    """

    def __init__(self, job: Job) -> None:
        self._job = job
        self._plan = BackwardPlan(job)
        self.gradient_fraction_bits = self._plan.sum_bits
        self.layout = ParameterLayout()
        self._encoder = InputEncoder(job.data, self.layout, omits_sparse=True)
        self.output_width = job.get_cut_width()
        # Without embeddings, the backward pass ends at the first layer that has parameters.
        self._first_backward_index = 0
        specs = iterate_layer_list("silo", job.model.silo, self._encoder.width)
        self._layers = self._create_layers(specs, is_branch=False)
        self.dense_size = self.term_size = self.layout.size
        self.gradient_size = self.dense_size
        """The most elements that have a gradient in one step."""
        self._sparse_columns = [
            self._add_sparse_column(index, column.name)
            for index, column in enumerate(self._encoder.columns)
            if job.data.categorical[column.name].sparse
        ]

    def _add_sparse_column(self, column_index: int, name: str) -> _SparseColumn:
        job, spec = self._job, self._job.data.categorical[name]
        capacity = spec.count_updated_rows(job.training.batch_size)
        shape = spec.category_count, spec.width
        sketch = Sketch(get_embedding_name(name), shape, capacity, job.seed)
        span = slice(self.term_size, self.term_size + sketch.size)
        self.term_size = span.stop
        self.gradient_size += capacity * spec.width
        table = self._encoder.add_table(self.layout, column_index)
        return _SparseColumn(column_index, table, span, sketch)

    def _has_earlier_parameters(self) -> bool:
        return self.layout.size > 0 or self._encoder.has_embeddings

    def _create_layers(
        self, specs: Iterable[tuple[str, LayerSpec, int]], is_branch: bool
    ) -> list[SiloLayer]:
        layers: list[SiloLayer] = []
        for name, spec, width in specs:
            if isinstance(spec, ReluSpec) and layers and isinstance(layers[-1], SiloLinear):
                layers[-1] = replace(layers[-1], has_relu=True)
                continue
            if not self._has_earlier_parameters() and not is_branch:
                self._first_backward_index = len(layers)
            layers.append(self._create_layer(name, spec, width, is_branch))
        return layers

    def _create_layer(self, name: str, spec: LayerSpec, width: int, is_branch: bool) -> SiloLayer:
        match spec:
            case LinearSpec(out_features=out_features, bias=has_bias):
                needs_input_gradient = is_branch or self._has_earlier_parameters()
                indexes = add_linear_parameters(self.layout, name, width, out_features, has_bias)
                return SiloLinear(name, indexes, out_features, has_bias, needs_input_gradient)
            case ReluSpec():
                return SiloRelu()
            case GeluSpec():
                return Gelu(name)
            case ResidualSpec():
                specs = iterate_branch(name, spec, width)
                return Residual(name, self._create_layers(specs, is_branch=True))
            case DropoutSpec():
                return Dropout(name, spec, self._job.seed)
            case LayerNormSpec(eps=eps):
                return LayerNorm(name, eps, *add_layer_norm_parameters(self.layout, name, width))
            case TorchSpec(out_features=out_features):
                module = TorchModule(self._job, name, spec, width, self.layout)
                return TorchLayer(module, self._job.get_rules().checks_single_rows)

    def create_initial_weights(self) -> Floats:
        """Return the weights that the job's seed determines. A warm start replaces them."""
        return self.layout.create_initial_weights(self._job.seed)

    def encode_weights(self, master: Floats) -> Words:
        """Return the rounded copy that both passes use. Raise RangeError past the norm limits.

        `master` may end at `dense_size`.
        """
        weights = encode_fixed(master, WEIGHT_FRACTION_BITS)
        if get_row_maxima(weights[None, :])[0] > SAFE_WEIGHT_MAGNITUDE:
            for parameter in self.layout.parameters:
                if parameter.indexes.stop > len(weights):
                    break
                values = weights[parameter.indexes]
                if parameter.is_transposed:
                    matrix = values.reshape(parameter.shape[::-1])
                    check_weights(parameter.name, matrix)
                    check_weights(parameter.name, matrix.T)
                else:
                    check_weights(parameter.name, get_row_maxima(values[None, :])[:, None])
        return weights

    def forward(
        self, weights: Words, rows: Rows, row_indexes: Words, step: int | None
    ) -> tuple[Words, SiloTape]:
        """Return the cut activations with 16 fraction bits. `step` is None in evaluation."""
        if step is not None:
            step = self._job.training.get_total_step(step)
        tape = SiloTape(weights, row_indexes, rows.categories, step, self._plan)
        values = forward_silo_layers(self._layers, tape, self._encode_rows(weights, rows))
        check_activations("the server layers", values)
        return values, tape

    def backward(
        self,
        weights: Words,
        tape: SiloTape,
        cut_gradient: Floats,
        gradient_sum: Words | None = None,
    ) -> Words:
        """Consume `tape`; add its rows' exact flat gradients to `gradient_sum`, and return that.

        The sum has `gradient_fraction_bits`, and `batch_size` rows add at most 2**61. It starts at
        zero if omitted. After a RangeError it holds a part of the terms.
        """
        plan, tape.weights = self._plan, weights
        tape.gradient = np.zeros(self.term_size, np.int64) if gradient_sum is None else gradient_sum
        if self.layout.size:
            gradient = tape.encode_gradient("cut", cut_gradient, plan.row_bits)
            layers = self._layers[self._first_backward_index :]
            gradient = backward_silo_layers(layers, tape, gradient)
            if self._encoder.has_embeddings:
                maxima = plan.check_gradient("embeddings", gradient)
                plan.check_products("embeddings", plan.activation_one, maxima)
                terms = gradient * plan.activation_one
                self._encoder.add_gradient(tape.gradient, tape.categories, terms)
                for column_index, _, span, sketch in self._sparse_columns:
                    indexes = tape.categories[:, column_index]
                    rows = terms[:, self._encoder.columns[column_index].positions]
                    sketch.add_rows(tape.gradient[span], tape.step or 0, indexes, rows)
        return tape.gradient

    def create_fullest_sum(self, step: int) -> Words:
        """Return a gradient sum in which every row of the batch has other categories."""
        gradient_sum = np.zeros(self.term_size, np.int64)
        for _, _, span, sketch in self._sparse_columns:
            sketch.add_distinct_rows(gradient_sum[span], self._job.training.get_total_step(step))
        return gradient_sum

    def decode_sparse_gradient(self, gradient_sum: Words, step: int) -> tuple[Words, Words, Words]:
        """Return the elements of the decoded rows, counted from `dense_size`, their gradients, and
        1 for each that is no dummy. Raise RangeError if a sketch does not decode."""
        indexes, values, flags = ([np.empty(0, np.int64)] for _ in range(3))
        for _, table, span, sketch in self._sparse_columns:
            rows = sketch.decode_rows(gradient_sum[span], self._job.training.get_total_step(step))
            width = rows.gradients.shape[1]
            starts = table.start - self.dense_size + width * rows.indexes
            indexes.append((starts[:, None] + np.arange(width)).ravel())
            values.append(rows.gradients.ravel())
            flags.append(rows.is_present.astype(np.int64).repeat(width))
        return np.concatenate(indexes), np.concatenate(values), np.concatenate(flags)

    def _encode_rows(self, weights: Words, rows: Rows) -> Words:
        numeric = append_bins(rows.numeric, self._job.data.bin_count)
        if not self._encoder.columns:
            return numeric
        values = self._encoder.encode_categories(weights, rows.categories, 2**WEIGHT_FRACTION_BITS)
        values = round_shift(values, WEIGHT_FRACTION_BITS - ACTIVATION_FRACTION_BITS)
        return np.concatenate([numeric, values], axis=1)


def create_silo_model(job: Job) -> SiloModel:
    """Build the job's silo model. Only a layer of type "torch" imports PyTorch."""
    return SiloModel(job)
