"""The part of the model that every silo holds: the input encoding and the job's silo layers."""

import numpy as np

from duotrain.config.job import (
    MAX_WIDTH,
    DropoutSpec,
    Job,
    LayerNormSpec,
    LinearSpec,
    ReluSpec,
    TorchSpec,
)
from duotrain.data.rows import Rows
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.inputs import InputEncoder
from duotrain.nn.layers import Linear, Relu, Rescale, add_linear_parameters
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.silo_layers import (
    CheckedLinear,
    Dropout,
    LayerNorm,
    SiloLayer,
    SiloTape,
    add_layer_norm_parameters,
)
from duotrain.nn.silo_limits import (
    ACTIVATION_FRACTION_BITS,
    ACTIVATION_ONE,
    WEIGHT_FRACTION_BITS,
    WEIGHT_NORM_LIMIT,
    BackwardPlan,
    check_activations,
    check_weights,
)
from duotrain.nn.torch_model import TorchLayer, TorchModule
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.kernels import get_row_maxima, round_shift
from duotrain.ring.types import Floats, Words

# If no weight is larger than this, no row or column of any matrix can exceed the norm limit.
_SAFE_WEIGHT_MAGNITUDE = WEIGHT_NORM_LIMIT / MAX_WIDTH**0.5


class SiloModel:
    """Stateless: the weights are an argument, and a tape carries one chunk between its passes."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._plan = BackwardPlan(job)
        self.gradient_fraction_bits = self._plan.sum_bits
        self.layout = ParameterLayout()
        self._encoder = InputEncoder(job.data, self.layout)
        self.output_width = self._encoder.width
        self._layers: list[SiloLayer] = []
        # Without embeddings, the backward pass ends at the first layer that has parameters.
        self._first_backward_index = 0
        # A ReLU precedes the rounding of its linear layer, so that it sees the exact sign.
        pending_shift = 0
        for index, spec in enumerate(job.model.silo):
            if isinstance(spec, ReluSpec):
                self._layers.append(Relu())
                continue
            is_linear = isinstance(spec, LinearSpec)
            self._layers.append(Rescale(pending_shift, self._plan.weight_bits if is_linear else 0))
            if not self.layout.size:
                self._first_backward_index = len(self._layers)
            self._layers.append(self._create_layer(f"silo.{index}", spec))
            pending_shift = WEIGHT_FRACTION_BITS if is_linear else 0
        self._layers.append(Rescale(pending_shift, 0))

    def _create_layer(
        self, name: str, spec: LinearSpec | DropoutSpec | LayerNormSpec | TorchSpec
    ) -> SiloLayer:
        width = self.output_width
        match spec:
            case LinearSpec(out_features=out_features, bias=has_bias):
                needs_input_gradient = self.layout.size > 0
                indexes = add_linear_parameters(self.layout, name, width, out_features, has_bias)
                self.output_width = out_features
                return CheckedLinear(
                    Linear(name, indexes, width, out_features, has_bias, 0, needs_input_gradient)
                )
            case DropoutSpec():
                return Dropout(name, spec, self._job.seed)
            case LayerNormSpec(eps=eps):
                return LayerNorm(name, eps, *add_layer_norm_parameters(self.layout, name, width))
            case TorchSpec(out_features=out_features):
                self.output_width = out_features
                return TorchLayer(TorchModule(name, spec, width, self._job.seed, self.layout))

    def create_initial_weights(self) -> Floats:
        """Return the weights that the job's seed determines. A warm start replaces them."""
        return self.layout.create_initial_weights(self._job.seed)

    def encode_weights(self, master: Floats) -> Words:
        """Return the rounded copy that both passes use. Raise RangeError past the norm limits."""
        weights = encode_fixed(master, WEIGHT_FRACTION_BITS)
        if get_row_maxima(weights[None, :])[0] > _SAFE_WEIGHT_MAGNITUDE:
            for parameter in self.layout.parameters:
                values = weights[parameter.indexes]
                if parameter.is_transposed:
                    matrix = values.reshape(parameter.shape[::-1])
                    check_weights(parameter.name, matrix)
                    check_weights(parameter.name, matrix.T)
                else:
                    check_weights(parameter.name, values[:, None])
        return weights

    def forward(
        self, weights: Words, rows: Rows, row_indexes: Words, step: int | None
    ) -> tuple[Words, SiloTape]:
        """Return the cut activations with 16 fraction bits. `step` is None in evaluation."""
        tape = SiloTape(
            PlainEngine(),
            weights,
            np.full((len(rows), 1), ACTIVATION_ONE),
            row_indexes=row_indexes,
            categories=rows.categories,
            step=step,
            plan=self._plan,
        )
        return run_immediately(self._forward_layers(tape, self._encode_rows(weights, rows))), tape

    def backward(self, weights: Words, tape: SiloTape, cut_gradient: Floats) -> Words:
        """Consume `tape`; return the flat gradient's exact sum over its rows.

        The result has `gradient_fraction_bits`. Over `batch_size` rows it is at most 2**61.
        """
        plan = self._plan
        tape.weights, tape.unit = plan.round_operand(weights), plan.round_operand(tape.unit)
        tape.gradient = np.empty(self.layout.size, dtype=np.int64)
        if self.layout.size:
            gradient = encode_fixed(cut_gradient, plan.row_bits)
            gradient = run_immediately(self._backward_layers(tape, gradient))
            if self._encoder.has_embeddings:
                maxima = plan.check_gradient("embeddings", gradient)
                plan.check_products("embeddings", plan.activation_one, maxima)
                terms = gradient * plan.activation_one
                self._encoder.write_gradient(tape.gradient, tape.categories, terms)
        return tape.gradient

    def _encode_rows(self, weights: Words, rows: Rows) -> Words:
        if not self._encoder.columns:
            return rows.numeric
        values = self._encoder.encode_categories(weights, rows.categories, 2**WEIGHT_FRACTION_BITS)
        values = round_shift(values, WEIGHT_FRACTION_BITS - ACTIVATION_FRACTION_BITS)
        return np.concatenate([rows.numeric, values], axis=1)

    async def _forward_layers(self, tape: SiloTape, values: Words) -> Words:
        for layer in self._layers:
            values = await layer.forward(tape, values)
        check_activations("the server layers", values)
        return values

    async def _backward_layers(self, tape: SiloTape, gradient: Words) -> Words:
        for layer in reversed(self._layers[self._first_backward_index :]):
            gradient = await layer.backward(tape, gradient)
        return gradient


def create_silo_model(job: Job) -> SiloModel:
    """Build the job's silo model. Only a layer of type "torch" imports PyTorch."""
    return SiloModel(job)
