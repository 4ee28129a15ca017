"""Computes the numbers behind a module's fingerprint."""

from collections.abc import Callable

import numpy as np

from duotrain.nn.pytorch.function import Function, raise_resource_error
from duotrain.nn.pytorch.values import add_weight_noise, draw_probe_values
from duotrain.ring.types import Floats

_ROW_COUNT = 8
_INPUT_BOUNDS = (2.0, 32.0)
_WEIGHT_NOISE_BOUND = 0.125
# Far above float64's differences between platforms, and as fine as the activations.
_FRACTION_BITS = 16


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
        for result in (outputs, scores, *gradients):
            values = np.arcsinh(np.nan_to_num(result.ravel()))
            projection = np.sum(values * draw_probe_values("projection", 1, values.size)[0])
            projections.append(round(float(projection) * 2**_FRACTION_BITS))
    return projections
