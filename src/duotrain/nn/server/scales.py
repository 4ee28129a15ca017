"""Plans the server layers' fixed-point scales, and with them the proof that nothing wraps.

All bounds are in integer units. They follow from limits that each step checks before it commits:

- The owner scales each row, with its bias input, to an L2 norm of at most `input_norm`.
- The weights of each unit, and those that leave each input, have a limited L2 norm.
- The L2 norms of the rows' loss gradients are limited, one by one and in their sum.
- In a truncating plan, each hidden activation row and each hidden gradient has a limited norm.
  With headroom or a very small Adam eps, so has the gradient of all weights.

A check is sound only if the checked value has not wrapped, so each one is planned from the bound
that the earlier checks give. If all of them pass, then by induction no value has wrapped.
"""

import contextlib
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from duotrain.config.job import CrossEntropySpec, Job, LinearSpec, MseSpec, SgdSpec
from duotrain.errors import ConfigError
from duotrain.nn.layers import Layer, Linear, Relu, Rescale, RescaledRelu, add_linear_parameters
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.resolution import get_extra_gradient_bits

WEIGHT_NORM_BITS = 20  # The weight limit, in integer units.
GRADIENT_SUM_BOUND = 2.0**61  # What the optimizer accepts.
MAX_GRADIENT_FRACTION_BITS = 61  # What the gradient clipper accepts.
RANGE_CHECK_MARGIN = 0.98  # Gradient sums stay this far below it, which saves SGD a truncation.
PRODUCT_BOUND = 2.0**61.9  # What truncation and comparison accept.
NORM_BOUND = 2.0**31.4  # A norm below this has a square below 2**63.
COARSE_CHECK_RATIO = 2.0**20  # Leaves a check's limit 10 bits, well above its rounding error.

LAZY_INPUT_BITS = 15
LAZY_MIN_GRADIENT_BITS = 7
LAZY_MAX_LOST_BITS = 2
LAZY_MAX_BATCH_SIZE = 16384  # A larger sum with LAZY_MIN_GRADIENT_BITS needs a term_shift.
MAX_TERM_SHIFT = 8  # Its rounding stays far below the dither of a batch's loss gradients.
TRUNCATING_INPUT_BITS = 14
HIDDEN_NORM_LIMIT = 2.0**23
GRADIENT_NORM_LIMIT = (
    RANGE_CHECK_MARGIN * 2.0**53
)  # Adam keeps the 42 bits below its gradient bound.

# The least room for a row's loss gradient times its activation norm, at gradient_scale 1 and
# without headroom.
ROW_GRADIENT_MARGIN = 2.0**13
MEAN_GRADIENT_ROOM = 32.0


class NormCheck(NamedTuple):
    """The check passes if the squares of the values, rounded by shift, sum to at most limit."""

    shift: int
    limit: int


def plan_norm_check(limit: float, prior_bound: float, element_count: int) -> NormCheck:
    """Plan a check that proves norm <= limit, for a norm that is known to be <= prior_bound."""
    shift = max(0, math.ceil(math.log2(prior_bound / NORM_BOUND)))
    rounding_error = math.sqrt(element_count) / 2 if shift else 0
    coarse_limit = min(limit / 2**shift - rounding_error, NORM_BOUND)
    if coarse_limit < rounding_error:
        raise ConfigError(
            "the server layers do not fit the 64-bit budget; lower lr or precision.gradient_scale, "
            "raise batch_size, or use narrower server layers"
        )
    return NormCheck(shift, math.floor(coarse_limit**2))


def plan_exact_norm_checks(limit: float, prior_bound: float, element_count: int) -> list[NormCheck]:
    """Plan checks that lower prior_bound until the last one proves the limit without rounding."""
    checks = []
    while prior_bound > NORM_BOUND:
        next_bound = max(NORM_BOUND, prior_bound / COARSE_CHECK_RATIO)
        checks.append(plan_norm_check(next_bound, prior_bound, element_count))
        prior_bound = next_bound
    return [*checks, plan_norm_check(limit, prior_bound, element_count)]


@dataclass
class ServerPlan:
    """The layers, and the scales of what enters and leaves them.

    A row that its owner multiplied by `unit` gives logits times unit * 2**output_bits. A loss
    gradient times 2**loss_gradient_bits / unit gives a cut gradient with cut_gradient_bits more
    fraction bits, and weight gradients with gradient_fraction_bits. The checks limit their batch
    sums to gradient_bound. If requires_fusing is true, only the order of fused_layers.py is valid:
    the cut gradient may exceed a word, or the batch sum of t is rounded by term_shift bits.
    """

    input_norm: float
    layout: ParameterLayout = field(default_factory=ParameterLayout)
    layers: list[Layer] = field(default_factory=list)
    linears: list[Linear] = field(default_factory=list)
    output_width: int = 0
    output_bits: int = 0
    loss_gradient_bits: int = 0
    cut_gradient_bits: int = 0
    gradient_fraction_bits: int = 0
    row_gradient_limit: float = 0
    gradient_sum_limit: float = 0
    activation_checks: dict[Linear, NormCheck] = field(default_factory=dict)
    gradient_checks: dict[Linear, NormCheck] = field(default_factory=dict)
    sum_check: NormCheck | None = None
    gradient_bound: float = GRADIENT_SUM_BOUND * RANGE_CHECK_MARGIN
    requires_fusing: bool = False
    term_shift: int = 0

    def find_fusable_layers(self) -> tuple[Linear, Relu, Linear] | None:
        """Return None unless the layers have this shape."""
        match self.layers:
            case [
                Linear(has_bias=True) as hidden,
                Relu() as relu,
                Linear(has_bias=True, out_features=1) as output,
            ]:
                return hidden, relu, output
        return None


def get_weight_fraction_bits(job: Job) -> int:
    return WEIGHT_NORM_BITS - (job.get_weight_limit().bit_length() - 1)


def get_outgoing_limit(layer: Linear) -> float:
    """Return the limit on the L2 norm of the weights that leave one input."""
    return 2.0**WEIGHT_NORM_BITS * max(1, math.sqrt(layer.out_features / layer.in_features))


def _get_matrix_norm(layer: Linear) -> float:
    return 2.0**WEIGHT_NORM_BITS * math.sqrt(layer.out_features)


def plan_server_layers(
    job: Job,
    input_width: int,
    needs_cut_gradient: bool,
    lost_bits: int = 0,
    mean_gradient_limit: float | None = None,
    allows_term_shift: bool = False,
) -> ServerPlan:
    """Use no per-row truncation if the bits allow it, else one after each hidden linear layer.

    lost_bits is the part of gradient_scale's bits that no class weight makes up for. Above
    LAZY_MAX_LOST_BITS, a truncating plan dithers its hidden gradients, and allows a row at least
    the gradient of the lazy plan that it replaces.

    With allows_term_shift, a batch above LAZY_MAX_BATCH_SIZE can have fused layers.

    With mean_gradient_limit, the plan truncates, and checks the norm of the mean gradient. It also
    truncates with row weights, whose mean may lie 8 bits below the range of data.max_weight.
    """
    plan, bounds = _plan_forward(job, input_width, needs_cut_gradient, truncates=False)
    must_truncate = mean_gradient_limit is not None or bool(job.data.weight and plan.linears)
    may_be_lazy = max(bounds) <= PRODUCT_BOUND and not must_truncate
    arguments = input_width, needs_cut_gradient, lost_bits
    term_shifts = _list_term_shifts(job, plan, needs_cut_gradient) if allows_term_shift else [0]
    for term_shift in term_shifts if may_be_lazy else []:
        _plan_lazy_backward(job, plan, bounds, input_width, term_shift)
        resolution_bits = plan.loss_gradient_bits - LAZY_INPUT_BITS
        # Class weights enlarge the dominant gradients, whereas regression errors shrink.
        if not isinstance(job.model.loss, MseSpec):
            resolution_bits += job.get_gradient_scale().bit_length() - 1
            resolution_bits -= max(0, lost_bits - LAZY_MAX_LOST_BITS)
        if resolution_bits < LAZY_MIN_GRADIENT_BITS:
            continue
        if not term_shift or _widen_to_truncating_limits(job, plan, *arguments):
            _add_extra_gradient_bits(job, plan)
            return plan
    plan = _plan_truncating(job, *arguments)
    _add_extra_gradient_bits(job, plan)
    if mean_gradient_limit is not None:
        limit = RANGE_CHECK_MARGIN * mean_gradient_limit * job.training.batch_size
        _plan_sum_check(
            plan, min(math.ldexp(limit, plan.gradient_fraction_bits), plan.gradient_bound)
        )
    return plan


def _plan_truncating(
    job: Job, input_width: int, needs_cut_gradient: bool, lost_bits: int
) -> ServerPlan:
    is_coarse = lost_bits > LAZY_MAX_LOST_BITS
    plan, bounds = _plan_forward(
        job, input_width, needs_cut_gradient, truncates=True, is_dithered=is_coarse
    )
    input_bound = max(bounds[:-1], default=plan.input_norm)
    _plan_truncating_backward(job, plan, input_bound, input_width, widens_limits=is_coarse)
    if job.data.weight and not needs_cut_gradient:
        # The shared loss's factors have 30 bits below this limit, so spare range adds noise.
        room = 2 * ROW_GRADIENT_MARGIN * job.get_gradient_scale() * 2 ** job.get_headroom_bits()
        row_limit = math.ldexp(room / plan.input_norm, plan.loss_gradient_bits)
        plan.row_gradient_limit = min(plan.row_gradient_limit, row_limit)
    return plan


def _widen_to_truncating_limits(
    job: Job, plan: ServerPlan, input_width: int, needs_cut_gradient: bool, lost_bits: int
) -> bool:
    """Raise term_shift until the plan accepts all loss gradients that the truncating plan does.

    Return False if no term_shift achieves that.
    """
    row_limit = sum_limit = 0.0
    with contextlib.suppress(ConfigError):
        other = _plan_truncating(job, input_width, needs_cut_gradient, lost_bits)
        ratio = 2.0 ** (plan.loss_gradient_bits - other.loss_gradient_bits)
        ratio *= other.input_norm / plan.input_norm
        row_limit, sum_limit = other.row_gradient_limit * ratio, other.gradient_sum_limit * ratio
    while plan.gradient_sum_limit < sum_limit:
        plan.gradient_sum_limit *= 2
        plan.term_shift += 1
        plan.gradient_fraction_bits -= 1
    # This frees input_norm units of the rounded t, more than the norm of its rounding error.
    plan.gradient_sum_limit -= 2**plan.term_shift
    return plan.row_gradient_limit >= row_limit and plan.term_shift <= MAX_TERM_SHIFT


def _list_term_shifts(job: Job, plan: ServerPlan, needs_cut_gradient: bool) -> list[int]:
    """Return 0, and the shift with which a larger batch has the scales of LAZY_MAX_BATCH_SIZE.

    Fused layers reveal u, unless the loss runs on shares. Only a trained silo may learn it.
    """
    shift = ((job.training.batch_size - 1) // LAZY_MAX_BATCH_SIZE).bit_length()
    may_fuse = needs_cut_gradient or not isinstance(job.model.loss, CrossEntropySpec)
    return [0, shift] if shift and may_fuse and plan.find_fusable_layers() else [0]


def _add_extra_gradient_bits(job: Job, plan: ServerPlan) -> None:
    """The limits are in integer units, so they shrink with the class weights."""
    if extra_bits := get_extra_gradient_bits(job):
        extra_bits = min(extra_bits, MAX_GRADIENT_FRACTION_BITS - plan.gradient_fraction_bits)
        plan.loss_gradient_bits += extra_bits
        plan.gradient_fraction_bits += extra_bits


def _plan_forward(
    job: Job, input_width: int, needs_cut_gradient: bool, truncates: bool, is_dithered: bool = False
) -> tuple[ServerPlan, list[float]]:
    """Return the plan, and bounds on the elements that enter each linear layer and on logits."""
    weight_bits = get_weight_fraction_bits(job)
    plan = ServerPlan(2.0 ** (TRUNCATING_INPUT_BITS if truncates else LAZY_INPUT_BITS))
    widths = [spec.out_features for spec in job.model.server if isinstance(spec, LinearSpec)]
    width, norm, element_bound = input_width, plan.input_norm, plan.input_norm
    bounds = []
    for index, spec in enumerate(job.model.server):
        if not isinstance(spec, LinearSpec):
            relu = Relu(math.floor(element_bound).bit_length())
            if plan.layers and isinstance(plan.layers[-1], Rescale):
                # One SGD step can take weights far past their limit. A wrong sign could then fail
                # a silo's range check, and so hide the check that names the cause.
                is_unbounded = needs_cut_gradient and isinstance(job.training.optimizer, SgdSpec)
                bit_count = 63 - weight_bits if is_unbounded else relu.bit_count
                plan.layers[-1] = RescaledRelu(weight_bits, bit_count, is_dithered)
            else:
                plan.layers.append(relu)
            continue
        name = f"server.{index}"
        indexes = add_linear_parameters(plan.layout, name, width, spec.out_features, spec.bias)
        needs_input_gradient = needs_cut_gradient or bool(plan.linears)
        layer = Linear(
            name, indexes, width, spec.out_features, spec.bias, plan.output_bits,
            needs_input_gradient,
        )  # fmt: skip
        if plan.linears:
            unit_bound = plan.input_norm * 2.0**plan.output_bits
            if truncates:
                # The limit leaves the next layer's check free of a rounding of its own.
                gain = _get_matrix_norm(layer) / 2**weight_bits
                limit = min(HIDDEN_NORM_LIMIT, 0.99 * NORM_BOUND / gain)
                plan.activation_checks[layer] = plan_norm_check(limit, norm, width)
                norm = element_bound = limit
            norm, element_bound = math.hypot(norm, unit_bound), max(element_bound, unit_bound)
        bounds.append(element_bound)
        plan.layers.append(layer)
        plan.linears.append(layer)
        width, element_bound = spec.out_features, norm * 2.0**WEIGHT_NORM_BITS
        if truncates and len(plan.linears) < len(widths):
            plan.layers.append(Rescale(weight_bits, weight_bits, is_dithered))
            element_bound = element_bound / 2**weight_bits + 1
        else:
            plan.output_bits += weight_bits
        norm = element_bound * math.sqrt(width)
    plan.output_width = width
    return plan, [*bounds, element_bound]


def _plan_lazy_backward(
    job: Job, plan: ServerPlan, input_bounds: Sequence[float], input_width: int, term_shift: int
) -> None:
    """Bound every gradient by a multiple of its row's loss gradient norm."""
    element_gain = norm_gain = 1.0
    sum_limit = row_limit = GRADIENT_SUM_BOUND / plan.input_norm
    for layer, input_bound in reversed(list(zip(plan.linears, input_bounds, strict=False))):
        sum_limit = min(sum_limit, GRADIENT_SUM_BOUND / (input_bound * element_gain))
        if layer.needs_input_gradient:
            element_gain = norm_gain * get_outgoing_limit(layer)
            norm_gain *= _get_matrix_norm(layer)
            row_limit = min(row_limit, PRODUCT_BOUND / element_gain)
    has_cut_gradient = any(layer.needs_input_gradient for layer in plan.linears[:1])
    if job.get_headroom_bits() and has_cut_gradient and plan.find_fusable_layers():
        # Fused layers multiply the loss gradient with a weight only after the sum over the batch.
        plan.requires_fusing, row_limit = True, sum_limit
    if term_shift:
        plan.requires_fusing, plan.term_shift = True, term_shift
        row_limit, sum_limit = min(row_limit, sum_limit), sum_limit * 2**term_shift
    _set_loss_gradient_scale(job, plan, row_limit, sum_limit, input_width)
    plan.cut_gradient_bits = plan.output_bits
    hidden_bits = plan.linears[-1].unit_shift if plan.linears else 0
    plan.gradient_fraction_bits = plan.loss_gradient_bits + hidden_bits - term_shift


def _plan_truncating_backward(
    job: Job, plan: ServerPlan, input_bound: float, input_width: int, widens_limits: bool
) -> None:
    """Bound each weight gradient by Cauchy-Schwarz over the batch."""
    batch_size, weight_bits = job.training.batch_size, get_weight_fraction_bits(job)
    sum_limit = GRADIENT_SUM_BOUND / input_bound
    outgoing_limit = max(map(get_outgoing_limit, plan.linears))
    limit = min(sum_limit / math.sqrt(max(batch_size, 4096)), PRODUCT_BOUND / outgoing_limit)
    _set_loss_gradient_scale(job, plan, limit, sum_limit, input_width)
    if widens_limits and len(plan.linears) == 2:
        # sum_limit alone bounds the last layer's weight gradient, and the first has small inputs.
        batch_input_norm = plan.input_norm * math.sqrt(batch_size)
        limit = min(GRADIENT_SUM_BOUND / batch_input_norm, PRODUCT_BOUND / outgoing_limit)
        plan.row_gradient_limit = _get_row_gradient_limit(job, limit, sum_limit)
    batch_norm = math.sqrt(plan.row_gradient_limit * plan.gradient_sum_limit)
    for layer, above in reversed(list(zip(plan.linears, plan.linears[1:], strict=False))):
        element_count = batch_size * layer.out_features
        prior_bound = batch_norm * _get_matrix_norm(above) / 2**weight_bits
        prior_bound += math.sqrt(element_count)
        plan.gradient_checks[layer] = plan_norm_check(
            limit * RANGE_CHECK_MARGIN, prior_bound, element_count
        )
        batch_norm = limit
    plan.cut_gradient_bits = weight_bits
    plan.gradient_fraction_bits = plan.loss_gradient_bits
    # GRADIENT_SUM_BOUND would leave Adam too few fraction bits. Clipping has a lower bound.
    if job.get_headroom_bits() and job.training.max_grad_norm is None:
        _plan_sum_check(plan, GRADIENT_NORM_LIMIT)


def _plan_sum_check(plan: ServerPlan, limit: float) -> None:
    """Limit the norm of a truncating plan's gradient sum."""
    # GRADIENT_SUM_BOUND also holds for each layer's norm. The 2 covers the bias input.
    prior_bound = 2 * GRADIENT_SUM_BOUND * math.sqrt(len(plan.linears))
    plan.sum_check = plan_norm_check(limit, prior_bound, plan.layout.size)
    plan.gradient_bound = limit


def _set_loss_gradient_scale(
    job: Job, plan: ServerPlan, row_limit: float, sum_limit: float, input_width: int
) -> None:
    """Use the finest scale at which both limits leave the room that training needs."""
    sum_room = max(MEAN_GRADIENT_ROOM, math.sqrt(2 * input_width)) * job.training.batch_size
    row_room = ROW_GRADIENT_MARGIN * 2 ** job.get_headroom_bits()
    steps_per_unit = min(min(row_limit, sum_limit) / row_room, sum_limit / max(sum_room, 2.0**15))
    scale = steps_per_unit * plan.input_norm / job.get_gradient_scale()
    plan.loss_gradient_bits = math.frexp(scale)[1] - 1
    plan.gradient_sum_limit = sum_limit * RANGE_CHECK_MARGIN
    plan.row_gradient_limit = _get_row_gradient_limit(job, row_limit, sum_limit)


def _get_row_gradient_limit(job: Job, row_limit: float, sum_limit: float) -> float:
    return min(row_limit, sum_limit, 2.0**62 / job.training.batch_size)
