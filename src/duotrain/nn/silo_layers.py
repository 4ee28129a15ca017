"""The layers of the silo model, each with the range checks of `silo_limits`.

Rounding happens per row and sums over rows are integer sums, so a result does not depend on which
other rows share its chunk. Floating-point steps use only IEEE-exact elementwise operations.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

import numpy as np

from duotrain.config.job import DropoutSpec
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.silo_limits import (
    ACTIVATION_FRACTION_BITS,
    ACTIVATION_ONE,
    WEIGHT_FRACTION_BITS,
    BackwardPlan,
    check_activations,
)
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.kernels import get_row_maxima, matmul, round_shift
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.silo_kernels import finish_linear, zero_inactive
from duotrain.ring.types import Floats, Words


@dataclass(repr=False)
class SiloTape:
    """One pass over some rows. `step` is None in evaluation.

    The backward pass adds each parameter's sum over the rows to the flat `gradient`.
    """

    weights: Words
    row_indexes: Words
    categories: Words
    step: int | None
    plan: BackwardPlan
    saved: list[Any] = field(default_factory=list)
    gradient: Words = field(init=False)

    def encode_gradient(self, name: str, gradient: Floats, fraction_bits: int) -> Words:
        """Round the rows' gradients. Each rounding of a pass needs its own `name`."""
        if (dither := self._draw_dither(name)) is not None:
            gradient = gradient + np.ldexp(dither, -fraction_bits)
        return encode_fixed(gradient, fraction_bits)

    def rescale_gradient(self, name: str, products: Words) -> Words:
        """Like `encode_gradient`, for products of gradients and weights, which it overwrites."""
        if (dither := self._draw_dither(name)) is not None:
            products += np.floor(np.ldexp(dither, self.plan.weight_bits)).astype(np.int64)
        return round_shift(products, self.plan.weight_bits)

    def _draw_dither(self, name: str) -> Floats | None:
        """Return one value in [-0.5, 0.5) per row, which makes sums over rows unbiased."""
        if self.plan.dither_seed is None or self.step is None:
            return None
        key = derive_key(self.plan.dither_seed, "silo dither", name, self.step)
        return draw_row_uniforms(key, self.row_indexes, 1) - 0.5


class SiloLayer(Protocol):
    """`forward` leaves its inputs unchanged, whereas `backward` may overwrite its gradient."""

    def forward(self, tape: SiloTape, inputs: Words) -> Words: ...
    def backward(self, tape: SiloTape, gradient: Words) -> Words: ...


@dataclass(frozen=True)
class SiloLinear:
    """A linear layer and the ReLU after it, which sees the exact sign because it precedes rounding.

    The parameters are one matrix, with the bias as its last row. If `needs_input_gradient` is
    false, `backward` returns its argument.
    """

    name: str
    indexes: slice
    out_features: int
    has_bias: bool
    needs_input_gradient: bool
    has_relu: bool = False

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        input_maxima = check_activations(self.name, inputs)
        weight, bias = self._split_parameters(tape.weights)
        outputs = matmul(inputs, weight)
        is_positive = finish_linear(
            outputs, bias, ACTIVATION_FRACTION_BITS, WEIGHT_FRACTION_BITS, self.has_relu
        )
        tape.saved.append((inputs, input_maxima, is_positive))
        return outputs

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        plan = tape.plan
        inputs, input_maxima, is_positive = tape.saved.pop()
        if is_positive is not None:
            zero_inactive(gradient, is_positive)
        gradient_maxima = plan.check_gradient(self.name, gradient)
        plan.check_products(self.name, plan.round_operand(input_maxima), gradient_maxima)
        weight_sum, bias_sum = self._split_parameters(tape.gradient)
        weight_sum += matmul(plan.round_operand(inputs).T, gradient)
        if bias_sum is not None:
            bias_sum += matmul(np.full((1, len(gradient)), plan.activation_one), gradient)[0]
        if not self.needs_input_gradient:
            return gradient
        weight = plan.round_operand(self._split_parameters(tape.weights)[0])
        return tape.rescale_gradient(self.name, matmul(gradient, weight.T))

    def _split_parameters(self, flat: Words) -> tuple[Words, Words | None]:
        matrix = flat[self.indexes].reshape(-1, self.out_features)
        return (matrix[:-1], matrix[-1]) if self.has_bias else (matrix, None)


class SiloRelu:
    """A ReLU that follows no linear layer. The gradient at 0 is 0, as in PyTorch."""

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        tape.saved.append(inputs > 0)
        return np.maximum(inputs, 0)

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        zero_inactive(gradient, tape.saved.pop())
        return gradient


@dataclass(frozen=True)
class Residual:
    """inputs + layers(inputs). The checks keep a chain of these sums from wrapping."""

    name: str
    layers: Sequence[SiloLayer]

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        check_activations(self.name, inputs)
        return inputs + forward_silo_layers(self.layers, tape, inputs)

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        tape.plan.check_gradient(self.name, gradient)
        gradient += backward_silo_layers(self.layers, tape, gradient.copy())
        return gradient


def forward_silo_layers(layers: Sequence[SiloLayer], tape: SiloTape, values: Words) -> Words:
    for layer in layers:
        values = layer.forward(tape, values)
    return values


def backward_silo_layers(layers: Sequence[SiloLayer], tape: SiloTape, gradient: Words) -> Words:
    for layer in reversed(layers):
        gradient = layer.backward(tape, gradient)
    return gradient


def draw_dropout_factors(
    job_seed: int, name: str, spec: DropoutSpec, step: int, row_indexes: Words, width: int
) -> Floats:
    """Return 0 or 1 / (1 - p) per element, a function of the row's global index, not its silo."""
    uniforms = draw_row_uniforms(derive_key(job_seed, "dropout", name, step), row_indexes, width)
    return np.multiply(uniforms >= spec.p, 1.0 / (1.0 - spec.p), out=uniforms)


@dataclass(frozen=True)
class Dropout:
    """Inverted dropout, as in PyTorch. It is the identity in evaluation."""

    name: str
    spec: DropoutSpec
    job_seed: int

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        if tape.step is None:
            return inputs
        check_activations(self.name, inputs)
        factors = draw_dropout_factors(
            self.job_seed, self.name, self.spec, tape.step, tape.row_indexes, inputs.shape[1]
        )
        tape.saved.append(factors)
        return encode_fixed(inputs * factors, 0)

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        if tape.step is None:
            return gradient
        tape.plan.check_gradient(self.name, gradient)
        return tape.encode_gradient(self.name, gradient * tape.saved.pop(), 0)


def add_layer_norm_parameters(
    layout: ParameterLayout, name: str, width: int
) -> tuple[slice, slice]:
    """Append the weight (ones) and the bias (zeros), and return their indexes."""
    return (
        layout.add_parameter(f"{name}.weight", (width,), lambda _, count: np.ones(count)),
        layout.add_parameter(f"{name}.bias", (width,), lambda _, count: np.zeros(count)),
    )


@dataclass(frozen=True)
class LayerNorm:
    """Normalizes each row. Its moments are integer sums, so their order cannot matter."""

    name: str
    eps: float
    weight_indexes: slice
    bias_indexes: slice

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        check_activations(self.name, inputs)
        width = inputs.shape[1]
        # Subtracting the mean's integer part first avoids cancellation in the variance.
        integer_means, remainders = np.divmod(inputs.sum(axis=1, keepdims=True), width)
        deviations, fractions = inputs - integer_means, remainders / width
        variances = _sum_row_products(deviations, deviations) / width - fractions * fractions
        inverse_stds = 1.0 / np.sqrt(variances + self.eps * ACTIVATION_ONE**2)
        normalized = deviations - fractions
        normalized *= inverse_stds
        tape.saved.append((normalized, inverse_stds * ACTIVATION_ONE))
        outputs = normalized * decode_fixed(tape.weights[self.weight_indexes], WEIGHT_FRACTION_BITS)
        outputs += decode_fixed(tape.weights[self.bias_indexes], WEIGHT_FRACTION_BITS)
        return encode_fixed(outputs, ACTIVATION_FRACTION_BITS)

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        normalized, inverse_stds = tape.saved.pop()
        plan = tape.plan
        normalized_words = encode_fixed(normalized, plan.activation_bits)
        gradient_maxima = plan.check_gradient(self.name, gradient)
        plan.check_products(self.name, get_row_maxima(normalized_words), gradient_maxima)
        tape.gradient[self.weight_indexes] += np.einsum("ij,ij->j", gradient, normalized_words)
        tape.gradient[self.bias_indexes] += gradient.sum(axis=0) * plan.activation_one

        weights = plan.round_operand(tape.weights[self.weight_indexes])
        scaled = tape.rescale_gradient(f"{self.name}.weight", gradient * weights)
        plan.check_gradient(self.name, scaled)
        width = scaled.shape[1]
        projections = _sum_row_products(scaled, normalized_words) / (width * plan.activation_one)
        input_gradient = scaled - scaled.sum(axis=1, keepdims=True) / width
        input_gradient -= normalized * projections
        input_gradient *= inverse_stds
        return tape.encode_gradient(self.name, input_gradient, 0)


def _sum_row_products(left: Words, right: Words) -> Words:
    sums: Words = np.einsum("ij,ij->i", left, right)
    return sums[:, None]
