"""The silo layers' fixed-point scales, and the checks which prove that nothing wraps.

Each value is checked before it enters a product. In integer units:

- An activation row has an L2 norm below 2**31, and a gradient row at most 2**32.
- Each row and each column of a weight matrix has an L2 norm of at most 2**30. By Cauchy-Schwarz,
  a forward or backward product is then at most 2**62.
- A row adds at most 2**61 / batch_size to any element of the parameter gradient.

Every check reads one row, or the weights that all silos have in common. Whether a step is refused
therefore does not depend on how the rows are cut into silos and chunks.
"""

import math

import numpy as np

from duotrain.config.job import Job
from duotrain.data.rows import FEATURE_FRACTION_BITS
from duotrain.errors import RangeError
from duotrain.ring.kernels import get_row_maxima, get_row_norms
from duotrain.ring.types import Words

ACTIVATION_FRACTION_BITS = FEATURE_FRACTION_BITS
WEIGHT_FRACTION_BITS = 20
ACTIVATION_ONE = 1 << ACTIVATION_FRACTION_BITS
WEIGHT_NORM_LIMIT = 2**30
GRADIENT_REMEDY = "raise precision.gradient_scale, lower lr or apply log1p to heavy-tailed columns"

_ACTIVATION_NORM_LIMIT = 2**31 - 1
_GRADIENT_NORM_LIMIT = 2**32
_GRADIENT_SUM_LIMIT = 2**61


def get_row_gradient_bits(job: Job) -> int:
    """Return the fraction bits of the gradient rows that flow backward through the silo layers."""
    batch_bits = (job.training.batch_size - 1).bit_length()
    return min(24, 32 - batch_bits) - (job.get_gradient_scale().bit_length() - 1)


def check_weights(name: str, weights: Words) -> None:
    """Limit the norm of each row of `weights`."""
    if _exceeds_norm(weights, get_row_maxima(weights), WEIGHT_NORM_LIMIT):
        raise RangeError(
            f"{name} exceeds the norm limit {WEIGHT_NORM_LIMIT >> WEIGHT_FRACTION_BITS}; "
            "lower lr, add weight_decay or set max_grad_norm"
        )


def check_activations(name: str, activations: Words) -> Words:
    """Limit the norm of each row that enters the layer `name`, and return the row maxima."""
    maxima = get_row_maxima(activations)
    if _exceeds_norm(activations, maxima, _ACTIVATION_NORM_LIMIT):
        raise RangeError(
            f"a row's input to {name} exceeds the norm limit "
            f"{(_ACTIVATION_NORM_LIMIT + 1) >> ACTIVATION_FRACTION_BITS}; "
            "lower lr or apply log1p to heavy-tailed columns"
        )
    return maxima


def check_gradient(name: str, gradient: Words) -> Words:
    """Limit the norm of each row's gradient at the layer `name`, and return the row maxima."""
    maxima = get_row_maxima(gradient)
    if _exceeds_norm(gradient, maxima, _GRADIENT_NORM_LIMIT):
        raise RangeError(f"a row's gradient at {name} exceeds its limit; {GRADIENT_REMEDY}")
    return maxima


def check_gradient_products(
    name: str, input_maxima: Words | int, gradient_maxima: Words, batch_size: int
) -> None:
    """Limit each row's term of the gradient of a weight, and of a bias, whose input is 1.0."""
    products = np.maximum(input_maxima, ACTIVATION_ONE) * gradient_maxima
    check_gradient_sum(name, products.max(initial=0), 1, batch_size)


def check_gradient_sum(name: str, magnitude: float, row_count: int, batch_size: int) -> None:
    """Limit a sum over `row_count` rows to their part of the batch's limit. NaN fails too."""
    if not magnitude <= _GRADIENT_SUM_LIMIT // batch_size * row_count:
        raise RangeError(f"the weight gradient of {name} exceeds its limit; {GRADIENT_REMEDY}")


def _exceeds_norm(matrix: Words, row_maxima: Words, limit: int) -> bool:
    """The norms are computed only if the maxima do not already prove the limit."""
    norm_bound = int(row_maxima.max(initial=0)) * (math.isqrt(matrix.shape[1]) + 1)
    return norm_bound > limit and int(get_row_norms(matrix).max()) > limit
