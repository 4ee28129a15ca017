"""The server layers: their passes and range checks on any engine, and the owner's encoding.

Linear and ReLU layers commute with a positive factor on a row, if its bias input takes the factor
too. So the owner scales each row to the same norm, and a heavy tail costs no range.
"""

import contextlib
import math
from typing import NamedTuple

import msgspec
import numpy as np

from duotrain.config.job import Job, PrecisionSpec, SgdSpec
from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError, RangeError
from duotrain.mpc.engine import Engine, T
from duotrain.nn.layers import Tape
from duotrain.nn.optimizers.server import Precision, ServerOptimizer
from duotrain.nn.resolution import (
    MAX_WEIGHT_LIMIT,
    count_lost_bits,
    find_scale_refusal,
)
from duotrain.nn.server.scales import (
    MEAN_GRADIENT_ROOM,
    WEIGHT_NORM_BITS,
    NormCheck,
    ServerPlan,
    get_outgoing_limit,
    get_weight_fraction_bits,
    plan_server_layers,
)
from duotrain.nn.server.weight_checks import WeightChecks, count_positive, sum_row_squares
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS, describe_remedy
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.kernels import get_row_norms
from duotrain.ring.silo_kernels import decode_rows, scale_rows
from duotrain.ring.types import Floats, Words

_MEAN_GRADIENT_LIMITS = (2.0**20, 2.0**18, 2.0**16)

_ROW_GRADIENT_EXCESS = "a row's loss gradient exceeds the server layers' limit"


class RangeCheck(NamedTuple):
    """A sum over the batch that must not exceed limit, and the error message if it does."""

    limit: int
    message: str


class _Arithmetic(NamedTuple):
    plan: ServerPlan
    optimizer: ServerOptimizer
    refusal: str | None = None
    is_limited_by_eps: bool = False


def _plan_arithmetic(job: Job, input_width: int, needs_cut_gradient: bool) -> _Arithmetic:
    """Return the cheapest arithmetic that meets the tolerance, or else one with a refusal.

    Raise ConfigError only if the job's limits do not fit into the ring in any setup version,
    because a node plans a new run before it learns the version of a stored one.
    """
    plan = plan_server_layers(job, input_width, needs_cut_gradient)
    cheapest = _Arithmetic(plan, _create_optimizer(job, plan, Precision.NARROW))
    if not job.get_rules().checks_resolution:
        return cheapest
    if refusal := find_scale_refusal(job):
        return cheapest._replace(refusal=refusal)
    lost_bits = count_lost_bits(job)
    # A term_shift widens the gradient's bound, which can leave the optimizer too few bits.
    for allows_shift in (True, False) if job.get_rules().fuses_large_batches else (False,):
        try:
            plan = plan_server_layers(
                job, input_width, needs_cut_gradient, lost_bits, allows_term_shift=allows_shift
            )
            for precision in Precision:
                optimizer = _create_optimizer(job, plan, precision)
                if not plan.linears or not (refusal := optimizer.refusal):
                    return _Arithmetic(plan, optimizer)
        except ConfigError as error:
            refusal = str(error)
    return _plan_small_eps(job, input_width, needs_cut_gradient) or cheapest._replace(
        refusal=refusal
    )


def _plan_small_eps(job: Job, input_width: int, needs_cut_gradient: bool) -> _Arithmetic | None:
    """Adam keeps a fixed number of bits below the gradient's bound, which a norm check lowers."""
    if isinstance(job.training.optimizer, SgdSpec) or job.training.max_grad_norm is not None:
        return None
    least_limit = MEAN_GRADIENT_ROOM * job.get_gradient_scale() * 2 ** job.get_headroom_bits()
    for limit in (each for each in _MEAN_GRADIENT_LIMITS if each >= least_limit):
        with contextlib.suppress(ConfigError):
            lost_bits = count_lost_bits(job)
            plan = plan_server_layers(job, input_width, needs_cut_gradient, lost_bits, limit)
            if not (optimizer := _create_optimizer(job, plan, Precision.WIDE)).refusal:
                return _Arithmetic(plan, optimizer, is_limited_by_eps=True)
    return None


def _create_optimizer(job: Job, plan: ServerPlan, precision: Precision) -> ServerOptimizer:
    weight_bits = get_weight_fraction_bits(job)
    largest_limit = max(map(get_outgoing_limit, plan.linears), default=2**WEIGHT_NORM_BITS)
    return ServerOptimizer(
        job,
        plan.gradient_fraction_bits,
        weight_bits,
        largest_limit / 2**weight_bits,
        plan.gradient_bound,
        precision,
    )


class ServerModel:
    """The range checks are in this order: weights, activations, row gradients, gradient sum."""

    def __init__(self, job: Job, input_width: int, needs_cut_gradient: bool) -> None:
        self.input_width = input_width
        self.needs_cut_gradient = needs_cut_gradient
        self._job = job
        arithmetic = _plan_arithmetic(job, input_width, needs_cut_gradient)
        plan, self.optimizer = arithmetic.plan, arithmetic.optimizer
        self.resolution_refusal = arithmetic.refusal
        """Why no run of this job may start. One that has begun still resumes."""
        self.plan, self.layout = plan, plan.layout
        self.input_bit_count = math.ceil(plan.input_norm).bit_length() + 1
        """Every element of `encode_activations` fits this many bits with its sign."""
        weight_bits, weight_limit = get_weight_fraction_bits(job), job.get_weight_limit()
        weight_bound = self.optimizer.weight_bound * 2**weight_bits + 1
        self._weight_limit, self._remedy = weight_limit, describe_remedy(job)
        self.weight_checks = WeightChecks(plan.linears, weight_bound)
        weight_remedy = "lower lr or add weight_decay"
        # The weights' later growth is unknown, so only the largest limit works whenever any does.
        shifts = range(MAX_WEIGHT_LIMIT.bit_length() - weight_limit.bit_length())
        if larger_limit := self._find_weight_limit([MAX_WEIGHT_LIMIT >> shift for shift in shifts]):
            weight_remedy = (
                f"set precision.weight_limit = {larger_limit} (the most that suits this job; "
                f"a lower limit rounds the weights less), {weight_remedy}"
            )
        self._weight_remedy = describe_remedy(job, weight_remedy)
        self.weight_range_checks = [
            RangeCheck(0, self._describe_weight_excess(layer.name)) for layer in plan.linears
        ]
        self.forward_checks = [
            RangeCheck(
                0,
                f"the inputs of {layer.name} exceed their limit; "
                + describe_remedy(job, "lower lr or add weight_decay"),
            )
            for layer in plan.activation_checks
        ]
        self.row_gradient_message = f"{_ROW_GRADIENT_EXCESS}; {self._remedy}"
        self.row_gradient_check = RangeCheck(
            0, f"{_ROW_GRADIENT_EXCESS}, in any bank's part of the batch; {self._remedy}"
        )
        """The owner checks this itself, except for `mse` on shares."""
        self.backward_checks = [
            RangeCheck(
                math.floor(plan.gradient_sum_limit),
                f"the batch's loss gradients exceed the server layers' limit; {self._remedy}",
            ),
            *(
                RangeCheck(
                    check.limit, f"the gradient of {layer.name} is too large; {self._remedy}"
                )
                for layer, check in plan.gradient_checks.items()
            ),
        ]
        self.sum_checks = []
        if plan.sum_check is not None:
            remedy = self._remedy
            if arithmetic.is_limited_by_eps:
                remedy = describe_remedy(job, "raise eps, set max_grad_norm or lower lr")
            message = f"the server layers' gradient exceeds its norm limit; {remedy}"
            self.sum_checks.append(RangeCheck(plan.sum_check.limit, message))

    def create_state(self, weights: Floats) -> Words:
        """Return the initial state."""
        self.check_initial_weights(weights)
        return self.optimizer.create_state(weights)

    def check_initial_weights(self, weights: Floats) -> None:
        """The range checks on weights are sound only for bounded weights."""
        is_unbounded = np.abs(weights).max(initial=0) > self._weight_limit
        if is_unbounded and (refusal := self.find_warm_start_refusal(weights)):
            raise ConfigError(refusal)

    def find_warm_start_refusal(self, weights: Floats) -> str | None:
        """Return why the first step's range checks would fail on these weights, or None."""
        norm = 0.0
        for layer in self.plan.linears:
            matrix = weights[layer.indexes].reshape(-1, layer.out_features)
            incoming, outgoing = (np.linalg.norm(matrix, axis=axis).max() for axis in (0, 1))
            norm = max(norm, incoming, outgoing * 2**WEIGHT_NORM_BITS / get_outgoing_limit(layer))
        if norm <= self._weight_limit:
            return None
        least_limit = 2 ** math.ceil(math.log2(norm))
        limit = self._find_weight_limit([2 * least_limit, least_limit])
        return (
            "the server weights of model.warm_start exceed the norm limit of "
            f"precision.weight_limit, which is {self._weight_limit}; "
            + (f"set precision.weight_limit = {limit}" if limit else "train a new model")
        )

    def check_input_gradients(self, input_gradients: Words) -> None:
        """Raise RangeError if no weights within the limit give this u of fused_layers.py."""
        hidden, output = self.plan.linears
        if np.abs(input_gradients).max() > get_outgoing_limit(hidden) * 2**WEIGHT_NORM_BITS:
            raise RangeError(self._describe_weight_excess(f"{hidden.name} or {output.name}"))

    def _describe_weight_excess(self, layer_names: str) -> str:
        return (
            f"the weights of {layer_names} exceed the norm limit {self._weight_limit}; "
            + self._weight_remedy
        )

    def _find_weight_limit(self, candidates: list[int]) -> int | None:
        """Return the first candidate that leaves this job's layers and optimizer enough bits.

        A larger limit lowers that of the hidden activations. If one unit within a candidate could
        exceed theirs, the next candidate is preferred.
        """
        accepted_limit = None
        for limit in candidates:
            with contextlib.suppress(ConfigError, msgspec.ValidationError):
                fields = msgspec.structs.asdict(self._job.precision) | {"weight_limit": limit}
                precision = msgspec.convert(fields, PrecisionSpec)
                job = msgspec.structs.replace(self._job, precision=precision)
                job = job.replace_rules(RunRules())  # A changed job starts a new run.
                arithmetic = _plan_arithmetic(job, self.input_width, self.needs_cut_gradient)
                if not arithmetic.refusal:
                    accepted_limit, unit_bound = limit, limit * arithmetic.plan.input_norm
                    checks = arithmetic.plan.activation_checks.values()
                    if all(math.isqrt(each.limit) << each.shift >= unit_bound for each in checks):
                        break
        return accepted_limit

    async def measure_activations(self, tape: Tape[T]) -> list[T]:
        """Return these rows' terms of the forward range checks."""
        if not (checks := self.plan.activation_checks):
            return []
        excesses = [
            await _compute_excess(tape.engine, inputs, checks[layer])
            for layer, inputs in zip(self.plan.linears, tape.linear_inputs, strict=True)
            if layer in checks
        ]
        sizes = [excess.shape[0] for excess in excesses]
        return [await count_positive(tape.engine, tape.engine.concatenate(excesses), sizes)]

    async def measure_gradients(self, tape: Tape[T]) -> list[T]:
        """Return these rows' terms of the backward range checks, but for the first."""
        gradients = {operands.layer: operands.output_gradient for operands in tape.linear_operands}
        branches = [
            sum_row_squares(tape.engine, gradients[layer].reshape((1, -1)), check)
            for layer, check in self.plan.gradient_checks.items()
        ]
        return await tape.engine.gather(*branches)

    async def measure_gradient_sum(self, engine: Engine[T], gradient_sum: T) -> T:
        """Return the range check's term for a row of elements of the gradient's batch sum."""
        if self.plan.sum_check is None:
            raise ValueError("measure_gradient_sum needs a plan with a sum_check")
        return await sum_row_squares(engine, gradient_sum, self.plan.sum_check)

    def encode_activations(self, activations: Words) -> tuple[Words, Words]:
        """Return the rows scaled to the planned norm, and the column of their factors."""
        one = 2.0**ACTIVATION_FRACTION_BITS
        norms = get_row_norms(activations).astype(np.float64)
        norm_before_rounding = self.plan.input_norm - math.sqrt(self.input_width)
        unit = (norm_before_rounding * one / np.sqrt(norms * norms + one * one)).astype(np.int64)
        if not unit.all():
            raise RangeError(
                "a row's cut-layer activations exceed their limit; "
                "lower lr or apply log1p to heavy-tailed columns"
            )
        if self._job.data.bins:
            # Most bin inputs are 0.5 or -0.5. An odd unit would round all of them up.
            unit = np.maximum(unit & -2, 1)
        unit = unit[:, None]
        return scale_rows(activations, unit, ACTIVATION_FRACTION_BITS), unit

    def decode_logits(self, outputs: Words, unit: Words) -> Floats:
        return decode_fixed(outputs, self.plan.output_bits) / unit

    def round_loss_gradient(self, gradient: Floats, unit: Words, dither: Floats) -> Floats:
        """Round without bias, by dither in [0, 1)."""
        scaled: Floats = np.floor(np.ldexp(gradient, self.plan.loss_gradient_bits) / unit + dither)
        return scaled

    def encode_loss_gradient(
        self, gradient: Floats, unit: Words, dither: Floats
    ) -> tuple[Words, Words]:
        """Return the rounded gradient, and the term of the check on the batch's loss gradients."""
        limit = self.plan.row_gradient_limit
        scaled = self.round_loss_gradient(gradient, unit, dither)
        words = np.clip(scaled, -2 * limit, 2 * limit).astype(np.int64)
        norms = get_row_norms(words)
        if norms.max() > limit:
            raise RangeError(self.row_gradient_message)
        return words, norms.sum(keepdims=True)

    def decode_cut_gradient(
        self, gradient: Words, unit: Words, loss_gradient: Words | None = None
    ) -> Floats:
        """With loss_gradient, gradient is that for a loss gradient of 1 in each row.

        Both are exact in float64, so their product is the rounded integer one and cannot wrap.
        """
        factors = np.ones(len(unit)) if loss_gradient is None else loss_gradient.astype(np.float64)
        fraction_bits = self.plan.loss_gradient_bits + self.plan.cut_gradient_bits
        return decode_rows(gradient, factors, decode_fixed(unit, fraction_bits))


async def _compute_excess(engine: Engine[T], matrix: T, check: NormCheck) -> T:
    return engine.add_constant(await sum_row_squares(engine, matrix, check), -check.limit)
