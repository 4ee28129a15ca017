"""Another order of evaluation for the server layers linear, ReLU, linear with one output.

With x a row and its bias input, W and v the two layers' weights, s the ReLU's signs and d the loss
gradient, let u = s @ (W * v).T and t = x.T @ (d * s). Then

    logit = x . u        cut gradient = d * u
    gradient of W = t * v        gradient of v = column sums of t * W

These are the integers of the layer-by-layer pass, which the reference runs unless the plan requires
fusing. The owner gets u and computes the logit and the cut gradient itself, which saves a round
trip and lets the cut gradient exceed a word. Neither u nor t has more than two factors at full
scale, so the rows need only `ring_bits` bits. Unless d is 0, the owner could compute u from the
layer-by-layer pass too: it is the cut gradient divided by d, and the logit determines its bias
element.

With a `term_shift`, the batch sum of t is rounded by that many bits before it meets a weight. The
gradient of a large batch then fits a word, at the cost of one truncation per parameter.

If the loss runs on shares, nobody gets u. The servers extend the ReLU's inputs and v to 64 bits,
and multiply them during the rounds of the comparison that gives s.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from duotrain.mpc.engine import Engine, T
from duotrain.nn.layers import Linear, Relu, Tape
from duotrain.nn.server.scales import WEIGHT_NORM_BITS, ServerPlan, get_outgoing_limit


@dataclass(frozen=True)
class FusedLayers:
    hidden: Linear
    relu: Relu
    output: Linear
    ring_bits: int
    term_shift: int

    @property
    def fits_doubled_u(self) -> bool:
        """`reveal_product` needs one matrix product instead of two, and one more bit."""
        return _count_u_bits(self.hidden, self.output) < self.ring_bits

    async def compute_signs(self, tape: Tape[T], inputs: T) -> T:
        """Return s, masked. The product of owned inputs needs only the comparison's bits."""
        engine = tape.engine
        sign_tape = replace(tape, engine=engine.select_ring(self.relu.bit_count + 1))
        preactivations = await self.hidden.forward(sign_tape, inputs)
        return await engine.mask(await engine.is_positive(preactivations, self.relu.bit_count))

    async def compute_outputs(self, tape: Tape[T], inputs: T, wide_unit: T) -> tuple[T, T]:
        """Return the vector of outputs and s, in 64 bits like wide_unit, in the rounds of s."""
        engine, wide = tape.engine, tape.engine.select_ring(64)
        preactivations = await engine.absorb_offset(await self.hidden.forward(tape, inputs))
        bit_count = self.relu.bit_count + 1
        low, extended, column = await engine.gather(
            engine.mask_low_bits(preactivations, bit_count),
            wide.extend(preactivations, self.ring_bits),
            wide.extend(tape.weights[self.output.indexes], self.ring_bits),
        )

        async def multiply_weights() -> tuple[T, T]:
            values, weights = await wide.gather(
                wide.mask_high_bits(extended, low, bit_count), wide.mask(column)
            )
            products = await wide.mask_for_owner(wide.multiply(weights[:-1], values))
            return products, wide.multiply(wide_unit, weights[-1:])

        signs, (products, bias_terms) = await engine.gather(
            wide.is_positive(low, self.relu.bit_count), multiply_weights()
        )
        outputs = await wide.sum_selected(signs, products)
        return outputs + bias_terms * 2**self.output.unit_shift, signs

    async def reveal_input_gradients(self, tape: Tape[T], folded_weights: T, signs: T) -> None:
        """Send u to the owner."""
        bias_factors = np.zeros(self.hidden.in_features + 1, np.int64)
        bias_factors[-1] = 2**self.output.unit_shift
        matrix, bias_terms = (
            self.hidden.get_matrix(folded_weights),
            tape.weights[-1:] * bias_factors,
        )
        if self.fits_doubled_u:
            await tape.engine.reveal_product(signs, matrix.T, bias_terms)
        else:
            await tape.engine.reveal(tape.engine.matmul(signs, matrix.T) + bias_terms)

    async def sum_terms(self, tape: Tape[T], inputs: T, selected: T, loss_gradient: T) -> list[T]:
        """Return t at the indexes of W, zeros at those of v, and the output bias's gradient.

        selected is d * s.
        """
        engine = tape.engine
        gated = await engine.mask_for_owner(selected)
        weight_terms, bias_terms = self.hidden.compute_gradients(tape, inputs, gated)
        output_bias_term = engine.matmul(tape.unit.T, loss_gradient).reshape((1,))
        return [weight_terms, bias_terms, bias_terms * 0, output_bias_term]

    async def expand_terms(self, engine: Engine[T], weights: T, terms: T) -> T:
        """Turn a shard of the batch sum of `sum_terms` into the gradient. weights is masked."""
        matrix_terms, _, bias_term = self._split_shard(terms)
        matrix_indexes, column_indexes, _ = self._split_shard(np.arange(weights.shape[0]))
        factors = weights[np.array(np.broadcast_arrays(column_indexes, matrix_indexes))]
        products, bias_term = await engine.gather(
            self._multiply_terms(engine, matrix_terms, factors),
            engine.extend(bias_term, self.ring_bits),
        )
        bias_gradient = bias_term * 2 ** (self.output.unit_shift - self.term_shift)
        return engine.concatenate([products[0].reshape((-1,)), products[1].sum(0), bias_gradient])

    async def _multiply_terms(self, engine: Engine[T], terms: T, factors: T) -> T:
        if not self.term_shift:
            return await engine.multiply_extended(terms, self.ring_bits, factors)
        rounded = await engine.truncate(await engine.extend(terms, self.ring_bits), self.term_shift)
        return engine.multiply(await engine.mask(rounded), factors)

    async def fold_weights(self, engine: Engine[T], weights: T) -> T:
        """Return W * v at the indexes of a masked shard's W, and zeros after it."""
        matrix, column, _ = self._split_shard(weights)
        zeros = weights[math.prod(matrix.shape) :] * 0
        return engine.concatenate([engine.multiply(matrix, column).reshape((-1,)), zeros])

    def _split_shard(self, parameters: T) -> tuple[T, T, T]:
        """Return some hidden units' W and v, and the output bias if the shard has it."""
        row_count = self.hidden.in_features + 2
        size = parameters.shape[0] // row_count * row_count
        rows = parameters[:size].reshape((row_count, -1))
        return rows[:-1], rows[-1:], parameters[size:]


def fuse_layers(plan: ServerPlan) -> FusedLayers | None:
    if (layers := plan.find_fusable_layers()) is None:
        return None
    hidden, relu, output = layers
    t_bits = math.frexp(plan.input_norm * plan.gradient_sum_limit)[1] + 2
    ring_bits = max(_count_u_bits(hidden, output), t_bits, relu.bit_count + 1)
    return FusedLayers(hidden, relu, output, ring_bits, plan.term_shift)


def _count_u_bits(hidden: Linear, output: Linear) -> int:
    u_bound = 2.0**WEIGHT_NORM_BITS * (get_outgoing_limit(hidden) + 2**output.unit_shift)
    return math.frexp(u_bound)[1] + 1
