"""The loss gradient on shares, for a row owner that must not see its logits.

It repeats each float64 operation of `step.encode_loss_gradient`, so its integers are the same.
"""

import math

import numpy as np

from duotrain.config.job import BceSpec, LossSpec, MseSpec
from duotrain.mpc.engine import Engine, Shape, T
from duotrain.mpc.exponential import MAX_MAGNITUDE, compute_sigmoid
from duotrain.mpc.floats import (
    SharedFloat,
    add_floats,
    convert_integer,
    divide_float,
    encode_divisors,
    encode_floats,
    floor_float,
    multiply_floats,
    scale_float,
    split_sign,
)
from duotrain.mpc.wide_products import MANTISSA_BITS, compare_thresholds, multiply_shared
from duotrain.nn.losses import compute_loss_gradient, standardize_targets
from duotrain.nn.server_model import ServerModel
from duotrain.ring.types import Floats, Words

_MAX_OUTPUT = 2**62 - 1


class SharedLoss:
    """The owner's inputs hold the label, the dither and `unit`, and depend on no weight."""

    def __init__(self, spec: LossSpec, server: ServerModel) -> None:
        if not isinstance(spec, BceSpec | MseSpec):
            raise TypeError(f"{type(spec).__name__} cannot run on shares")
        self._spec = spec
        self._server = server

    def list_input_shapes(self, row_count: int) -> list[Shape]:
        sizes = (4, 2, 2, 3) if isinstance(self._spec, BceSpec) else (4, 2, 2)
        return [(size, row_count) for size in sizes]

    def encode_inputs(self, labels: Floats, unit: Words, dither: Floats) -> list[Words]:
        """Return the owner's inputs. Each argument has one element per row."""
        inputs = [encode_divisors(unit), encode_floats(dither)]
        if isinstance(self._spec, MseSpec):
            return [*inputs, encode_floats(-standardize_targets(self._spec, labels))]
        is_positive = labels > 0
        output_bits = self._server.plan.output_bits
        bounds = np.minimum(unit * MAX_MAGNITUDE, (_MAX_OUTPUT >> output_bits) + 1) << output_bits
        underflow_bounds = np.full(len(unit), _MAX_OUTPUT)
        for index in np.flatnonzero(is_positive & (dither == 0)):
            underflow_bounds[index] = self._find_underflow_bound(unit[index : index + 1])
        weights = encode_floats(np.where(is_positive, self._spec.pos_weight, 1.0))
        return [*inputs, weights, np.array([1 - 2 * is_positive, bounds, underflow_bounds])]

    async def compute_gradient(self, engine: Engine[T], outputs: T, inputs: list[T]) -> T:
        """Return each row's integer, or if that is 2**52 or more in magnitude, another such one."""
        divisor, dither, *inputs = inputs
        outputs = await engine.absorb_offset(outputs)
        if isinstance(self._spec, BceSpec):
            magnitude, signs, addend = await self._compute_bce(engine, outputs, divisor, *inputs)
        else:
            magnitude, signs = await self._compute_mse(engine, outputs, divisor, *inputs)
            addend = outputs * 0
        scaled = scale_float(engine, magnitude, self._server.plan.loss_gradient_bits)
        mantissa, exponent = await divide_float(engine, scaled, divisor)
        signed = SharedFloat(await multiply_shared(engine, mantissa, signs), exponent)
        total = await add_floats(engine, signed, SharedFloat(dither[0], dither[1]))
        gradient: T = await floor_float(engine, total) + addend
        return gradient

    async def measure_gradient(self, engine: Engine[T], gradient: T) -> list[T]:
        """Return the number of rows above the row limit, and the sum of the magnitudes."""
        magnitudes, _ = await split_sign(engine, gradient, MANTISSA_BITS + 1)
        threshold = math.floor(self._server.plan.row_gradient_limit) + 1
        is_excessive = await compare_thresholds(engine, magnitudes, threshold, MANTISSA_BITS + 1)
        return [is_excessive.sum(1), magnitudes.reshape((1, -1)).sum(1)]

    async def _compute_bce(
        self, engine: Engine[T], outputs: T, divisor: T, weights: T, constants: T
    ) -> tuple[SharedFloat[T], T, T]:
        """Return the gradient's magnitude and sign, and 1 where float64 underflows to 0.

        A logit beyond MAX_MAGNITUDE has the same integer as that bound, but for the underflow.
        """
        signs, bounds, underflow_bounds = constants[0], constants[1], constants[2]
        margins = await multiply_shared(engine, outputs, signs)
        (magnitudes, is_negative), has_underflow = await engine.gather(
            split_sign(engine, margins, 63), engine.is_positive(outputs - underflow_bounds, 63)
        )
        excesses = await engine.mask(magnitudes - bounds)
        magnitudes -= await engine.select(await engine.is_positive(excesses, 63), excesses)
        logits = await self._decode_logits(engine, magnitudes, divisor)
        gradient = await compute_sigmoid(engine, logits, is_negative)
        if self._spec != BceSpec():
            gradient = await multiply_floats(engine, gradient, SharedFloat(weights[0], weights[1]))
        return gradient, signs, has_underflow

    async def _compute_mse(
        self, engine: Engine[T], outputs: T, divisor: T, targets: T
    ) -> tuple[SharedFloat[T], T]:
        """Return the gradient's magnitude and sign. The targets are negated."""
        magnitudes, is_negative = await split_sign(engine, outputs, 63)
        mantissa, exponent = await self._decode_logits(engine, magnitudes, divisor)
        logits = SharedFloat(mantissa - await engine.select(is_negative, mantissa) * 2, exponent)
        mantissa, exponent = await add_floats(engine, logits, SharedFloat(targets[0], targets[1]))
        mantissa, is_negative = await split_sign(engine, mantissa, MANTISSA_BITS + 1)
        gradient = scale_float(engine, SharedFloat(mantissa, exponent), 1)
        return gradient, engine.add_constant(is_negative * -2, 1)

    async def _decode_logits(self, engine: Engine[T], magnitudes: T, divisor: T) -> SharedFloat[T]:
        value = await convert_integer(engine, magnitudes)
        value = scale_float(engine, value, -self._server.plan.output_bits)
        return await divide_float(engine, value, divisor)

    def _find_underflow_bound(self, unit: Words) -> int:
        """Return the largest output for which a positive row without dither rounds below 0."""
        server, low, high = self._server, -_MAX_OUTPUT, _MAX_OUTPUT
        while low < high:
            middle = (low + high + 1) // 2
            logits = server.decode_logits(np.array([[middle]]), unit)
            gradient = compute_loss_gradient(self._spec, logits, np.ones(1))
            is_negative = server.round_loss_gradient(gradient, unit, np.zeros(1)).item() < 0
            low, high = (middle, high) if is_negative else (low, middle - 1)
        return low
