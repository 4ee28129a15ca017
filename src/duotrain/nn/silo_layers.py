"""The layers of the silo model, each with the range checks of `silo_limits`.

Rounding happens per row and sums over rows are integer sums, so a result does not depend on which
other rows share its chunk. Floating-point steps use only IEEE-exact elementwise operations.
"""

from dataclasses import dataclass, field
from typing import Protocol

import numpy as np

from duotrain.config.job import DropoutSpec
from duotrain.nn.layers import Linear, Tape
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.silo_limits import (
    ACTIVATION_FRACTION_BITS,
    ACTIVATION_ONE,
    WEIGHT_FRACTION_BITS,
    BackwardPlan,
    check_activations,
)
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.ring.kernels import get_row_maxima, round_shift
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats, Words


@dataclass(kw_only=True, repr=False)
class SiloTape(Tape[Words]):
    """One pass over some rows. `step` is None in evaluation.

    The backward pass writes each parameter's sum over the rows into the flat `gradient`. During
    that pass, `weights` and `unit` have the scales of `plan`.
    """

    row_indexes: Words
    categories: Words
    step: int | None
    plan: BackwardPlan
    gradient: Words = field(init=False)


class SiloLayer(Protocol):
    async def forward(self, tape: SiloTape, inputs: Words) -> Words: ...
    async def backward(self, tape: SiloTape, gradient: Words) -> Words: ...


@dataclass(frozen=True)
class CheckedLinear:
    """`Linear` with its checks. Both passes add the fraction bits of their weights."""

    linear: Linear

    async def forward(self, tape: SiloTape, inputs: Words) -> Words:
        tape.saved.append(check_activations(self.linear.name, inputs))
        return await self.linear.forward(tape, inputs)

    async def backward(self, tape: SiloTape, gradient: Words) -> Words:
        linear, plan = self.linear, tape.plan
        gradient_maxima = plan.check_gradient(linear.name, gradient)
        input_gradient = await linear.backward(tape, gradient)
        plan.check_products(linear.name, plan.round_operand(tape.saved.pop()), gradient_maxima)
        inputs = plan.round_operand(tape.linear_operands.pop().inputs)
        parts = linear.compute_gradients(tape, inputs, gradient)
        np.concatenate(parts, out=tape.gradient[linear.indexes])
        return input_gradient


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

    async def forward(self, tape: SiloTape, inputs: Words) -> Words:
        if tape.step is None:
            return inputs
        check_activations(self.name, inputs)
        factors = draw_dropout_factors(
            self.job_seed, self.name, self.spec, tape.step, tape.row_indexes, inputs.shape[1]
        )
        tape.saved.append(factors)
        return encode_fixed(inputs * factors, 0)

    async def backward(self, tape: SiloTape, gradient: Words) -> Words:
        if tape.step is None:
            return gradient
        tape.plan.check_gradient(self.name, gradient)
        return encode_fixed(gradient * tape.saved.pop(), 0)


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

    async def forward(self, tape: SiloTape, inputs: Words) -> Words:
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

    async def backward(self, tape: SiloTape, gradient: Words) -> Words:
        normalized, inverse_stds = tape.saved.pop()
        plan = tape.plan
        normalized_words = encode_fixed(normalized, plan.activation_bits)
        gradient_maxima = plan.check_gradient(self.name, gradient)
        plan.check_products(self.name, get_row_maxima(normalized_words), gradient_maxima)
        tape.gradient[self.weight_indexes] = np.einsum("ij,ij->j", gradient, normalized_words)
        tape.gradient[self.bias_indexes] = gradient.sum(axis=0) * plan.activation_one

        scaled = round_shift(gradient * tape.weights[self.weight_indexes], plan.weight_bits)
        plan.check_gradient(self.name, scaled)
        width = scaled.shape[1]
        projections = _sum_row_products(scaled, normalized_words) / (width * plan.activation_one)
        input_gradient = scaled - scaled.sum(axis=1, keepdims=True) / width
        input_gradient -= normalized * projections
        input_gradient *= inverse_stds
        return encode_fixed(input_gradient, 0)


def _sum_row_products(left: Words, right: Words) -> Words:
    sums: Words = np.einsum("ij,ij->i", left, right)
    return sums[:, None]
