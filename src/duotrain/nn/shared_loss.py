"""The loss gradient on shares, for a row owner that must not see its logits.

It repeats each float64 operation of `step.encode_loss_gradient`, so its integers are the same. The
gradient of bce and focal is a sign times a function of the margin, the logit times that sign. A
margin beyond MAX_MAGNITUDE gives the integer of that bound: what the bound omits is less than
2**-55 after scaling, and the dither is a multiple of 2**-53. Only a dither of 0 shows where float64
underflows, and the owner finds that bound.
"""

import math

import numpy as np

from duotrain.config.job import BceSpec, FocalSpec, LossSpec, MseSpec
from duotrain.mpc.engine import Engine, Shape, T
from duotrain.mpc.float_functions import (
    MAX_MAGNITUDE,
    compute_log1p,
    compute_negative_exp,
    limit_magnitude,
)
from duotrain.mpc.float_series import add_one
from duotrain.mpc.floats import (
    SharedFloat,
    add_floats,
    convert_integer,
    create_constant,
    divide_by_integer,
    encode_divisors,
    encode_floats,
    floor_float,
    invert_float,
    multiply_floats,
    scale_float,
    select_float,
    split_float_sign,
    split_sign,
)
from duotrain.mpc.wide_products import MANTISSA_BITS, compare_thresholds, multiply_shared
from duotrain.nn.losses import combine_weights, compute_loss_gradient, standardize_targets
from duotrain.nn.server_model import ServerModel
from duotrain.ring.types import Floats, Words

SharedLossSpec = BceSpec | FocalSpec | MseSpec

_MAX_OUTPUT = 2**62 - 1
_MATERIAL_BYTES = {BceSpec: 24_000, FocalSpec: 77_000, MseSpec: 8_000}
_WEIGHTED_MSE_MATERIAL_BYTES = 8_600


class SharedLoss:
    """The owner's inputs hold the label, the dither and `unit`, and depend on no weight."""

    def __init__(self, spec: LossSpec, server: ServerModel, has_row_weights: bool) -> None:
        if not isinstance(spec, SharedLossSpec):
            raise TypeError(f"{type(spec).__name__} cannot run on shares")
        self._spec = spec
        self._server = server
        self._is_weighted_mse = has_row_weights and isinstance(spec, MseSpec)

    def get_material_bytes(self) -> int:
        """Return about how much the owner deals for one row."""
        if self._is_weighted_mse:
            return _WEIGHTED_MSE_MATERIAL_BYTES
        return _MATERIAL_BYTES[type(self._spec)]

    def list_input_shapes(self, row_count: int) -> list[Shape]:
        sizes = [4, 2, 2] if isinstance(self._spec, MseSpec) else [4, 2, 2, 3]
        sizes += [2] * self._is_weighted_mse
        return [(size, row_count) for size in sizes]

    def encode_inputs(
        self, labels: Floats, unit: Words, dither: Floats, row_weights: Floats | None = None
    ) -> list[Words]:
        """Return the owner's inputs. Each argument has one element per row."""
        spec, inputs = self._spec, [encode_divisors(unit), encode_floats(dither)]
        weights = encode_floats(combine_weights(spec, labels, row_weights))
        if isinstance(spec, MseSpec):
            inputs.append(encode_floats(-standardize_targets(spec, labels)))
            return inputs + [weights] * self._is_weighted_mse
        is_positive = labels > 0
        output_bits = self._server.plan.output_bits
        bounds = np.minimum(unit * MAX_MAGNITUDE, (_MAX_OUTPUT >> output_bits) + 1) << output_bits
        underflow_bounds = np.full(len(unit), _MAX_OUTPUT)
        for index in np.flatnonzero(is_positive & (dither == 0)):
            row_weight = None if row_weights is None else row_weights[[index]]
            underflow_bounds[index] = self._find_underflow_bound(unit[[index]], row_weight)
        return [*inputs, weights, np.array([1 - 2 * is_positive, bounds, underflow_bounds])]

    async def compute_gradient(self, engine: Engine[T], outputs: T, inputs: list[T]) -> T:
        """Return each row's integer, or if that is 2**52 or more in magnitude, another such one."""
        divisor, dither, *inputs = inputs
        compute = self._compute_mse if isinstance(self._spec, MseSpec) else self._compute_binary
        magnitude, signs = await compute(
            engine, await engine.absorb_offset(outputs), divisor, inputs
        )
        scaled = scale_float(engine, magnitude, self._server.plan.loss_gradient_bits)
        mantissa, exponent = await divide_by_integer(engine, scaled, divisor)
        signed = SharedFloat(await multiply_shared(engine, mantissa, signs), exponent)
        total = await add_floats(engine, signed, SharedFloat(dither[0], dither[1]))
        return await floor_float(engine, total)

    async def measure_gradient(self, engine: Engine[T], gradient: T) -> list[T]:
        """Return the number of rows above the row limit, and the sum of the magnitudes."""
        magnitudes, _ = await split_sign(engine, gradient, MANTISSA_BITS + 1)
        threshold = math.floor(self._server.plan.row_gradient_limit) + 1
        is_excessive = await compare_thresholds(engine, magnitudes, threshold, MANTISSA_BITS + 1)
        return [is_excessive.sum(1), magnitudes.reshape((1, -1)).sum(1)]

    async def _compute_binary(
        self, engine: Engine[T], outputs: T, divisor: T, inputs: list[T]
    ) -> tuple[SharedFloat[T], T]:
        """Return the gradient's magnitude, and its sign or 0 where float64 underflows."""
        (weight_rows, constants), spec = inputs, self._spec
        signs, bounds, underflow_bounds = constants[0], constants[1], constants[2]
        margins = await multiply_shared(engine, outputs, signs)
        (magnitudes, is_negative), has_underflow = await engine.gather(
            split_sign(engine, margins, 63), engine.is_positive(outputs - underflow_bounds, 63)
        )
        excesses = await engine.mask(magnitudes - bounds)
        magnitudes = magnitudes - await engine.select(
            await engine.is_positive(excesses, 63), excesses
        )
        magnitude = await self._decode_logits(engine, magnitudes, divisor)
        weights = SharedFloat(weight_rows[0], weight_rows[1])
        odds = await compute_negative_exp(engine, magnitude)
        total = await add_one(engine, odds)
        if isinstance(spec, FocalSpec):
            factor, slope = await _compute_focal_terms(
                engine, spec.gamma, magnitude, is_negative, odds, total
            )
            weights = await multiply_floats(engine, weights, factor)
        else:
            slope, _ = await _compute_sigmoid_pair(engine, is_negative, odds, total)
        return await multiply_floats(engine, weights, slope), signs + has_underflow

    async def _compute_mse(
        self, engine: Engine[T], outputs: T, divisor: T, inputs: list[T]
    ) -> tuple[SharedFloat[T], T]:
        """Return the gradient's magnitude and sign."""
        negated_targets = SharedFloat(inputs[0][0], inputs[0][1])
        magnitudes, is_negative = await split_sign(engine, outputs, 63)
        mantissa, exponent = await self._decode_logits(engine, magnitudes, divisor)
        logits = SharedFloat(mantissa - await engine.select(is_negative, mantissa) * 2, exponent)
        errors = await add_floats(engine, logits, negated_targets)
        magnitude, signs = await split_float_sign(engine, scale_float(engine, errors, 1))
        if self._is_weighted_mse:
            weights = SharedFloat(inputs[1][0], inputs[1][1])
            magnitude = await multiply_floats(engine, magnitude, weights)
        return magnitude, signs

    async def _decode_logits(self, engine: Engine[T], magnitudes: T, divisor: T) -> SharedFloat[T]:
        value = await convert_integer(engine, magnitudes)
        value = scale_float(engine, value, -self._server.plan.output_bits)
        return await divide_by_integer(engine, value, divisor)

    def _find_underflow_bound(self, unit: Words, row_weight: Floats | None) -> int:
        """Return the largest output for which a positive row without dither rounds below 0."""
        server, low, high = self._server, -_MAX_OUTPUT, _MAX_OUTPUT
        while low < high:
            middle = (low + high + 1) // 2
            logits = server.decode_logits(np.array([[middle]]), unit)
            gradient = compute_loss_gradient(self._spec, logits, np.ones(1), row_weight)
            is_negative = server.round_loss_gradient(gradient, unit, np.zeros(1)).item() < 0
            low, high = (middle, high) if is_negative else (low, middle - 1)
        return low


async def _compute_sigmoid_pair(
    engine: Engine[T], is_negative: T, odds: SharedFloat[T], total: SharedFloat[T]
) -> list[SharedFloat[T]]:
    """Return sigmoid(margin) and sigmoid(-margin). odds is exp(-abs(margin)), total 1 + odds."""
    larger = await invert_float(engine, total)
    smaller = await multiply_floats(engine, odds, larger)
    return await engine.gather(
        select_float(engine, is_negative, smaller, larger),
        select_float(engine, is_negative, larger, smaller),
    )


async def _compute_focal_terms(
    engine: Engine[T],
    gamma: float,
    magnitude: SharedFloat[T],
    is_negative: T,
    odds: SharedFloat[T],
    total: SharedFloat[T],
) -> list[SharedFloat[T]]:
    """Return sigmoid(margin)**gamma, and the slope by which losses.py multiplies it."""
    (sigmoid, complement), smaller = await engine.gather(
        _compute_sigmoid_pair(engine, is_negative, odds, total), compute_log1p(engine, odds, total)
    )
    larger = await add_floats(engine, magnitude, smaller)
    gammas = create_constant(engine, is_negative, gamma)

    async def compute_factor() -> SharedFloat[T]:
        entropy = await select_float(engine, is_negative, larger, smaller)
        exponent = await limit_magnitude(engine, await multiply_floats(engine, gammas, entropy))
        return await compute_negative_exp(engine, exponent)

    async def compute_slope() -> SharedFloat[T]:
        entropy = await select_float(engine, is_negative, smaller, larger)
        scaled = await multiply_floats(engine, gammas, complement)
        return await add_floats(engine, sigmoid, await multiply_floats(engine, scaled, entropy))

    return await engine.gather(compute_factor(), compute_slope())
