"""The loss gradient as an integer function of the server layers' outputs, for any engine.

The owner folds a row's label, weights, `unit` and dither into a few constants, none of which
depends on the model. So it needs no logit. docs/numerics.md gives the distance from the gradient
of losses.py, and journal/integer-loss.md the alternatives.
"""

import math
from abc import ABC, abstractmethod

import numpy as np
from msgspec.structs import replace

from duotrain.config.job import BceSpec, FocalSpec, MseSpec
from duotrain.data.rows import Rows
from duotrain.errors import RangeError
from duotrain.mpc.engine import (
    KNOT_COUNT,
    KNOT_SHIFT,
    MAX_POSITION,
    POSITION_SHIFT,
    Engine,
    Interpolation,
    T,
)
from duotrain.nn.losses import combine_weights, compute_loss_gradient, standardize_targets
from duotrain.nn.server.server_model import RangeCheck, ServerModel
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.types import Floats, Words

SharedLossSpec = BceSpec | FocalSpec | MseSpec
"""The softmax of `cross_entropy` is no function of one word."""

MATERIAL_BYTES_PER_ROW = 1_500
"""About what the owner deals for one row's loss."""
MAX_MARGIN = 16.0
"""A margin is the logit, negated for label 1. Beyond this one, the sigmoid is 0 or 1."""
COARSE_OUTPUT_BITS = 6
"""The fraction bits of a coarse output. A row's inputs have none, so this loses no precision."""
_MAX_OUTPUT_BITS = 32  # With more, the scale of an interpolation would have under 12 bits.
_KNOT_BITS = 24
_PRODUCT_BITS = 62
_INTERPOLATION_BITS = _KNOT_BITS + KNOT_SHIFT - POSITION_SHIFT


class SharedLoss(ABC):
    """unit and outputs are vectors, and constants has a row for each of constant_count."""

    constant_count: int

    def __init__(self, server: ServerModel) -> None:
        self.range_checks: list[RangeCheck] = []
        """These precede the check on the sum of the loss gradients."""
        self._server = server
        self._output_bits = server.plan.output_bits
        limit = server.plan.row_gradient_limit
        self._fraction_bits = min(_INTERPOLATION_BITS, _PRODUCT_BITS - math.ceil(math.log2(limit)))
        """The bits of an unrounded gradient below the plan's scale."""
        self._product_limit = math.ldexp(limit, self._fraction_bits) - 2 ** (
            _INTERPOLATION_BITS + 1
        )

    @abstractmethod
    def encode_rows(self, rows: Rows, unit: Words, dither: Floats) -> list[Words]:
        """Return the owner's constants. dither has two columns of values in [0, 1)."""

    @abstractmethod
    async def compute_gradient(self, engine: Engine[T], outputs: T, constants: T) -> tuple[T, T]:
        """Return the masked gradient at the plan's scale, and an operand for `measure_gradient`."""

    @abstractmethod
    async def measure_gradient(self, engine: Engine[T], gradient: T, operand: T) -> T:
        """Return these rows' terms of `range_checks`, and the sum of the gradient's magnitudes."""

    def _scale_gradient(self, gradient: Floats, unit: Words) -> Floats:
        """Return the gradient at the scale of the input of `_round_gradient`."""
        bit_count = self._server.plan.loss_gradient_bits + self._fraction_bits
        scaled: Floats = np.ldexp(gradient, bit_count) / unit
        return scaled

    def _encode_dither(self, dither: Floats) -> Words:
        """`truncate_by_tables` adds a half."""
        half = 1 << self._fraction_bits - 1
        return np.ldexp(dither[:, 0], self._fraction_bits).astype(np.int64) - half

    async def _round_gradient(self, engine: Engine[T], dithered: T) -> T:
        return await engine.mask(await engine.truncate_by_tables(dithered, self._fraction_bits))


class MarginLoss(SharedLoss):
    """`bce` and `focal`: one function of the margin, times a weight."""

    constant_count = 5

    def __init__(self, server: ServerModel, spec: BceSpec | FocalSpec) -> None:
        super().__init__(server)
        self._spec = spec
        values = _fit_knots(spec)
        values[0] = 0
        self._knots = encode_fixed(values, _KNOT_BITS)
        self._factor_limit = (
            self._product_limit / 2 ** (_INTERPOLATION_BITS - _KNOT_BITS) / self._knots.max()
        )
        self._is_coarse = self._output_bits > _MAX_OUTPUT_BITS

    def encode_rows(self, rows: Rows, unit: Words, dither: Floats) -> list[Words]:
        weights = combine_weights(self._spec, rows.labels, rows.weights)
        factors = np.floor(
            self._scale_gradient(weights, unit) / 2**_INTERPOLATION_BITS + dither[:, 1]
        )
        if factors.max() > self._factor_limit:
            raise RangeError(self._server.row_gradient_message)
        signs = np.where(rows.labels > 0, -1, 1)
        bit_count = COARSE_OUTPUT_BITS if self._is_coarse else self._output_bits
        scales = _encode_margin_scales(signs, unit, bit_count)
        return [*scales, signs * factors.astype(np.int64), self._encode_dither(dither), signs]

    async def compute_gradient(self, engine: Engine[T], outputs: T, constants: T) -> tuple[T, T]:
        if self._is_coarse:
            outputs = await _coarsen_outputs(engine, outputs, self._output_bits)
        function = Interpolation(self._knots, constants[0], constants[1], constants[2])
        dithered = await engine.interpolate(outputs, function) + constants[3]
        return await self._round_gradient(engine, dithered), constants[4]

    async def measure_gradient(self, engine: Engine[T], gradient: T, operand: T) -> T:
        total: T = engine.multiply(operand, gradient).reshape((1, -1)).sum(1)
        return total


class SquaredErrorLoss(SharedLoss):
    constant_count = 4

    def __init__(self, server: ServerModel, spec: MseSpec) -> None:
        super().__init__(server)
        self.range_checks = [server.row_gradient_check]
        self._spec = spec

    def encode_rows(self, rows: Rows, unit: Words, dither: Floats) -> list[Words]:
        weights = combine_weights(self._spec, rows.labels, rows.weights)
        scaled = self._scale_gradient(2 * weights, unit) / unit
        slopes = encode_fixed(scaled / 2**COARSE_OUTPUT_BITS + dither[:, 1] - 0.5, 0)
        bounds = int(self._product_limit) // np.maximum(slopes, 1)
        targets = _encode_targets(self._spec, rows, unit)
        return [targets, slopes, self._encode_dither(dither), bounds]

    async def compute_gradient(self, engine: Engine[T], outputs: T, constants: T) -> tuple[T, T]:
        coarse = await _coarsen_outputs(engine, outputs, self._output_bits)
        errors, bounds = await engine.mask(coarse - constants[0]), constants[3]
        dithered = engine.multiply(constants[1], errors) + constants[2]
        operand = engine.concatenate([errors, errors - bounds, -(errors + bounds)])
        return await self._round_gradient(engine, dithered), operand

    async def measure_gradient(self, engine: Engine[T], gradient: T, operand: T) -> T:
        row_count, bits = gradient.shape[0], await engine.is_positive(operand, 63)
        magnitudes = await engine.select(bits[:row_count], gradient) * 2 - gradient
        terms = bits[row_count:], magnitudes
        return engine.concatenate([term.reshape((1, -1)).sum(1) for term in terms])


def create_shared_loss(server: ServerModel, spec: SharedLossSpec) -> SharedLoss:
    return SquaredErrorLoss(server, spec) if isinstance(spec, MseSpec) else MarginLoss(server, spec)


def _fit_knots(spec: BceSpec | FocalSpec) -> Floats:
    """Return the knots for the loss gradient of label 0, without a class weight.

    A position is rounded down, so a knot stands for the middle of its lowest position. A chord's
    mean exceeds the function's by a twelfth of the second difference, which the knots omit.
    """
    unweighted = BceSpec() if isinstance(spec, BceSpec) else replace(spec, alpha=0.0)
    indexes = np.arange(-1, KNOT_COUNT + 1) + 2.0 ** (POSITION_SHIFT - KNOT_SHIFT - 1)
    margins = (indexes * (2 / KNOT_COUNT) - 1) * MAX_MARGIN
    values = compute_loss_gradient(unweighted, margins[:, None], np.zeros_like(margins))[:, 0]
    return values[1:-1] - np.diff(values, 2) / 12


def _encode_margin_scales(signs: Words, unit: Words, output_bits: int) -> tuple[Words, Words]:
    """Return the scales and the bounds of an `Interpolation` by the margin."""
    scales = encode_fixed(1 / (MAX_MARGIN * unit), 63 - output_bits)
    return signs * scales, MAX_POSITION // scales


def _encode_targets(spec: MseSpec, rows: Rows, unit: Words) -> Words:
    return encode_fixed(standardize_targets(spec, rows.labels) * unit, COARSE_OUTPUT_BITS)


async def _coarsen_outputs(engine: Engine[T], outputs: T, output_bits: int) -> T:
    """Return the logits times unit, with COARSE_OUTPUT_BITS."""
    if output_bits > COARSE_OUTPUT_BITS:
        return await engine.truncate_by_tables(outputs, output_bits - COARSE_OUTPUT_BITS)
    coarse: T = outputs * 2 ** (COARSE_OUTPUT_BITS - output_bits)
    return coarse
