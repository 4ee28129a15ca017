"""The silo layers' fixed-point scales, and the checks which prove that nothing wraps.

Each value is checked before it enters a product. In integer units:

- An activation row has an L2 norm below 2**31, and a gradient row at most 2**32 without
  headroom.
- Each row and each column of a weight matrix has an L2 norm of at most 2**30. By Cauchy-Schwarz,
  a forward or backward product is then at most 2**62, plus the rounding of `BackwardPlan`.
- A row adds at most 2**61 / batch_size to any element of the parameter gradient.

Every check reads one row, or the weights that all silos have in common. Whether a step is refused
therefore does not depend on how the rows are cut into silos and chunks.
"""

import math

import numpy as np

from duotrain.config.job import MAX_WIDTH, Job, MseSpec
from duotrain.data.rows import FEATURE_FRACTION_BITS
from duotrain.errors import RangeError
from duotrain.nn.resolution import get_extra_gradient_bits, get_loss_scale_bits
from duotrain.ring.kernels import get_row_maxima, get_row_norms, round_shift
from duotrain.ring.types import Words

ACTIVATION_FRACTION_BITS = FEATURE_FRACTION_BITS
WEIGHT_FRACTION_BITS = 20
ACTIVATION_ONE = 1 << ACTIVATION_FRACTION_BITS
WEIGHT_NORM_LIMIT = 2**30
SAFE_WEIGHT_MAGNITUDE = WEIGHT_NORM_LIMIT // math.isqrt(MAX_WIDTH)
"""If no weight is larger, no row or column of any matrix can exceed the norm limit."""

_GRADIENT_REMEDY = "raise precision.gradient_scale, lower lr or apply log1p to heavy-tailed columns"

_ACTIVATION_NORM_LIMIT = 2**31 - 1
_GRADIENT_NORM_LIMIT = 2**32
_GRADIENT_SUM_LIMIT = 2**61
_MIN_UNDITHERED_BITS = 20


def describe_remedy(job: Job, remedy: str = _GRADIENT_REMEDY) -> str:
    """Return the advice of a range error. For `mse`, the usual cause is the scale of the label."""
    if not isinstance(job.model.loss, MseSpec):
        return remedy
    return (
        "set model.loss.target_mean and target_std to the label's mean and standard deviation, "
        f"or {remedy}"
    )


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


class BackwardPlan:
    """The scales and the checks of the backward pass.

    Its products take activations and weights with `headroom_bits` fewer fraction bits than the
    forward pass, so a gradient row may have that many more.
    """

    def __init__(self, job: Job) -> None:
        self._batch_size = job.training.batch_size
        self._remedy = describe_remedy(job)
        self._headroom_bits = job.get_headroom_bits()
        batch_bits = (self._batch_size - 1).bit_length()
        self.row_bits = min(24, 32 - batch_bits) - (job.get_gradient_scale().bit_length() - 1)
        self.row_bits += get_extra_gradient_bits(job)
        is_coarse = self.row_bits + get_loss_scale_bits(job) < _MIN_UNDITHERED_BITS
        self.dither_seed = job.seed if is_coarse and job.get_rules().checks_resolution else None
        """Set if rounding to nearest would erase the small gradients of the frequent class."""
        self.activation_bits = ACTIVATION_FRACTION_BITS - self._headroom_bits
        self.weight_bits = WEIGHT_FRACTION_BITS - self._headroom_bits
        self.sum_bits = self.row_bits + self.activation_bits
        self.activation_one: int = 2**self.activation_bits

    def round_operand(self, values: Words) -> Words:
        """Convert activations or weights from the scale of the forward pass."""
        return round_shift(values, self._headroom_bits) if self._headroom_bits else values

    def check_gradient(self, name: str, gradient: Words) -> Words:
        """Limit the norm of each row's gradient at the layer `name`, and return the row maxima."""
        maxima = get_row_maxima(gradient)
        if _exceeds_norm(gradient, maxima, _GRADIENT_NORM_LIMIT << self._headroom_bits):
            raise RangeError(f"a row's gradient at {name} exceeds its limit; {self._remedy}")
        return maxima

    def check_products(self, name: str, input_maxima: Words | int, gradient_maxima: Words) -> None:
        """Limit each row's term of the gradient of a weight, and of a bias, whose input is 1.0."""
        factors = np.maximum(input_maxima, self.activation_one)
        if (gradient_maxima > _GRADIENT_SUM_LIMIT // self._batch_size // factors).any():
            raise self._create_sum_error(name)

    def check_sum(self, name: str, magnitude: float, row_count: int) -> None:
        """Limit a sum over `row_count` rows to their part of the batch's limit. NaN fails too."""
        if not magnitude <= _GRADIENT_SUM_LIMIT // self._batch_size * row_count:
            raise self._create_sum_error(name)

    def _create_sum_error(self, name: str) -> RangeError:
        return RangeError(f"the weight gradient of {name} exceeds its limit; {self._remedy}")


def _exceeds_norm(matrix: Words, row_maxima: Words, limit: int) -> bool:
    """The norms are computed only if the maxima do not already prove the limit."""
    norm_bound = int(row_maxima.max(initial=0)) * (math.isqrt(matrix.shape[1]) + 1)
    return norm_bound > limit and int(get_row_norms(matrix).max()) > limit
