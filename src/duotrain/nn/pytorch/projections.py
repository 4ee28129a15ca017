"""Computes the numbers behind a module's fingerprint."""

import math
from collections.abc import Callable, Iterable
from itertools import product

import numpy as np

from duotrain.nn.pytorch.function import Function, raise_resource_error
from duotrain.nn.pytorch.values import add_weight_noise, draw_probe_values
from duotrain.ring.types import Floats

_ROW_COUNT = 8
_INPUT_BOUNDS = (2.0, 32.0)
_WEIGHT_NOISE_BOUND = 0.125
# Far above float64's differences between platforms, and as fine as the activations.
_FRACTION_BITS = 16
# From the activations' resolution to twice their limit.
_RANGE_BOUNDS = tuple(2.0**exponent for exponent in (-12, -8, -4, 7, 10, 13, 16))
# Large inputs amplify the differences between platforms, as in the sine of a product.
_RANGE_FRACTION_BITS = 8
# Far above a rounding error, so that all platforms agree on whether the outputs depend on it.
_INPUT_PERTURBATION = 2.0**-30
# Relative to a sentinel, and above float32's resolution.
_SENTINEL_NEIGHBOR_DISTANCE = 2.0**-20
_SENTINELS_PER_CALL = 32  # 192 rows, as in `predict`.


def compute_projections(
    function: Function, weights: Floats, width: int, has_gradient: Callable[[], bool] = lambda: True
) -> list[int | None]:
    """Return a rounded random projection of each result, or None for an input that is refused."""
    weights = add_weight_noise(weights, "weights", _WEIGHT_NOISE_BOUND)
    projections: list[int | None] = []
    for bound in _INPUT_BOUNDS:
        inputs = bound * draw_probe_values("inputs", _ROW_COUNT, width)
        try:
            outputs, backward = function.forward(weights, inputs, is_training=True)
            gradients = backward(draw_probe_values("gradient", *outputs.shape))
            scores, _ = function.forward(weights, inputs, is_training=False)
        except Exception as error:  # The user's module may accept only a narrower range.
            raise_resource_error(error)
            projections.append(None)
            continue
        if not has_gradient():  # Stored fingerprints count this as a refused input.
            projections.append(None)
            continue
        projections += [_project_values(x, _FRACTION_BITS) for x in (outputs, scores, *gradients)]
    return projections


def compute_range_projections(function: Function, weights: Floats, width: int) -> list[int | None]:
    """Like `compute_projections`, for zeros and for the other magnitudes, each with both signs.

    Results that rounding may decide are omitted: the weight gradient, the input gradient of large
    inputs, whose terms may cancel, and outputs that `_INPUT_PERTURBATION` visibly changes.
    """
    weights = add_weight_noise(weights, "weights", _WEIGHT_NOISE_BOUND)
    rows = draw_probe_values("range inputs", _ROW_COUNT, width)
    rows[0] = 0
    rows[1] *= draw_probe_values("nulls", 1, width)[0] < 0
    factors = 1 + _INPUT_PERTURBATION * draw_probe_values("perturbation", _ROW_COUNT, width)
    projections: list[int | None] = []
    for bound in _RANGE_BOUNDS:
        for inputs in bound * rows, -bound * rows:
            try:
                outputs, backward = function.forward(weights, inputs, is_training=True)
                results = [outputs]
                if bound < 1:
                    results.append(backward(draw_probe_values("gradient", *outputs.shape))[0])
                results.append(function.forward(weights, inputs, is_training=False)[0])
                perturbed, _ = function.forward(weights, inputs * factors, is_training=True)
            except Exception as error:
                raise_resource_error(error)
                projections.append(None)
                continue
            changes = np.abs(_compress_values(perturbed) - _compress_values(outputs))
            if changes.max(initial=0.0) > 2.0**-_RANGE_FRACTION_BITS:
                projections.append(None)
            else:
                projections += [_project_values(x, _RANGE_FRACTION_BITS) for x in results]
    return projections


def compute_sentinel_projections(
    function: Function, weights: Floats, width: int, constants: Iterable[float]
) -> list[int | None]:
    """Return each input value at which the outputs differ from both neighbors', and a projection.

    The candidates are the module's `constants` with both signs. One that is no such value leaves
    no trace, so a refactoring may add or remove it.
    """
    weights = add_weight_noise(weights, "weights", _WEIGHT_NOISE_BOUND)
    magnitudes = {abs(each) for each in constants if 0 < abs(each) <= _RANGE_BOUNDS[-1]}
    values = sorted(sign * each for each in magnitudes for sign in (-1, 1))
    resolution = 2.0**-_RANGE_FRACTION_BITS
    projections: list[int | None] = []
    for is_training, start in product((True, False), range(0, len(values), _SENTINELS_PER_CALL)):
        batch = values[start : start + _SENTINELS_PER_CALL]
        try:
            outputs, _ = function.forward(weights, _create_sentinel_rows(batch, width), is_training)
        except Exception as error:
            raise_resource_error(error)
            continue
        for value, rows in zip(batch, outputs.reshape(len(batch), 3, -1), strict=True):
            first, center, last = map(_compress_values, rows)
            if np.abs(last - first).max() < resolution < np.abs(center - first).max() / 2:
                projection = _project_values(rows[1], _RANGE_FRACTION_BITS)
                projections += round(math.ldexp(value, _FRACTION_BITS)), projection
    return projections


def _create_sentinel_rows(values: list[float], width: int) -> Floats:
    """Return two rows for each value and each of its neighbors. Each has it in half the columns.

    In a row of equal values, rounding would decide results such as `x > x.mean()`.
    """
    factors = 1 + _SENTINEL_NEIGHBOR_DISTANCE * np.array([-1, 0, 1])
    other_values = draw_probe_values("sentinel inputs", 2, width)
    is_selected = np.argsort(other_values[0], kind="stable") % 2 == np.arange(2)[:, None]
    rows = np.where(is_selected, np.outer(values, factors).reshape(-1, 1, 1), other_values)
    return rows.reshape(-1, width)


def _compress_values(result: Floats) -> Floats:
    values: Floats = np.arcsinh(np.nan_to_num(result.ravel()))
    return values


def _project_values(result: Floats, fraction_bits: int) -> int:
    values = _compress_values(result)
    projection = np.sum(values * draw_probe_values("projection", 1, values.size)[0])
    return round(math.ldexp(projection, fraction_bits))
