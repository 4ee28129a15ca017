"""The programs on parameters and batch sums, and the tasks that run them.

A participating silo deals for each task. Few tasks take a `DealerInput` from it, so nearly
all of this material can be sent before the attempt starts.
"""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, Literal, NamedTuple, Protocol

import numpy as np

from duotrain.config.job import SgdSpec
from duotrain.errors import RangeError
from duotrain.mpc.engine import Engine, Shape, T
from duotrain.nn.metrics.reduced_summary import reduce_histogram
from duotrain.nn.metrics.sub_bins import reduce_sub_bins
from duotrain.nn.metrics.summary import count_histograms, get_limb_layout
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.nn.optimizers.rescaling import SlotConversion
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT, PartialUpdate
from duotrain.ring.types import Words
from duotrain.training.best_validation import is_selection_due, select_best_rows
from duotrain.training.model import SplitModel, Sum
from duotrain.training.setup_results import reduce_setup_sum
from duotrain.training.setup_sums import propagate_carries

Intermediate = Literal["masked_weights", "expanded_gradient"]
"""A value of a step's task that the next update reuses. Only the workers' cache holds it."""
Input = Literal["state", "gradient", "clip_factor", Intermediate]
Output = Literal["state", "export", "check_result", "clip_factor", "moments", "numerators"]
DealerInput = Literal["silo_squares", "dealer_bit"]

UPDATE_KINDS = ("step", "validation", "export")
"""The attempts that need the server weights, and so apply the newest step's gradient."""

# The upload for one parameter (113 and 514 bytes), in rows of the main job's batch (5,392 bytes).
SGD_ROW_COST = 0.021
ADAM_ROW_COST = 0.095
NORM_ROW_COST = 0.017  # The same for one word of a silo sum's norm.
SUB_BIN_ROW_COST = 0.044  # The same for one word of Sum.SUB_BINS.


class ParameterPort(Protocol[T]):
    """A task's inputs and outputs. Each concerns the task's shard or part, and has no offset."""

    async def load(self, name: Input, shape: Shape) -> T:
        """Return a value of the newest step, or the state of the setup."""

    async def get_sum(self, name: Sum, size: int) -> T:
        """Wait for a sum over the whole batch, or over all shards."""

    def add_term(self, name: Sum, term: T, indexes: Words | None = None) -> None:
        """Add this task's one term to a sum, or to the given indexes of it."""

    def store(self, name: Output, value: T) -> None:
        """Pass on a result."""

    def cache(self, name: Intermediate, value: T) -> None:
        """Keep a value for `load` in the next attempt."""

    async def publish_weights(self, row_index: int, weights: T) -> T:
        """Send weights to the row tasks, under a mask that every silo knows. Return them masked."""


class ParameterTask(NamedTuple):
    """part_index selects the shard, or the part of the silo sum. cost is in rows of a batch."""

    program: Callable[["TaskContext", Engine[Any], ParameterPort[Any]], Coroutine[Any, Any, None]]
    owner_index: int
    part_index: int = 0
    cost: float = 10.0


class TaskContext(NamedTuple):
    """step is that of the attempt's record. See `messages.Attempt` for the last two."""

    model: SplitModel
    kind: str
    step: int
    part_index: int
    is_step_cached: bool = False
    slot_conversion: SlotConversion | None = None


def get_cached_name(model: SplitModel) -> Intermediate | None:
    """Return what a step's task on a shard caches."""
    if model.fused is None:
        return None
    return "masked_weights" if model.clipper is None else "expanded_gradient"


async def run_shard(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    """Apply the previous step's gradient, serve the row tasks, and measure for the checks.

    A step's record holds the state before the step and its gradient, so the commit never waits
    for the optimizer.
    """
    model, kind = context.model, context.kind
    server, fused, shard = model.server, model.fused, model.shards[context.part_index]
    if kind == "export":
        rows = await _select_exported_rows(context, engine, port)
        port.store("export", rows * 0 if model.job.training.trial else rows)
        return
    weights = await _publish_update(context, engine, port)
    squares, indexes = await server.weight_checks.sum_squares(engine, shard.blocks, weights)
    port.add_term(Sum.WEIGHT_SQUARES, await engine.absorb_offset(squares), indexes)
    if kind != "step" or (model.clipper is None and not server.sum_checks):
        return
    gradient = await port.get_sum(Sum.SERVER, shard.size)
    if model.clipper is not None:
        expanded = gradient
        if fused is not None:
            expanded = await engine.absorb_offset(
                await fused.expand_terms(engine, weights, gradient)
            )
            port.cache("expanded_gradient", expanded)
        term = await model.clipper.sum_squares(engine, expanded, server.plan.gradient_fraction_bits)
        port.add_term(Sum.CLIP_SQUARES, await engine.absorb_offset(term))
    if server.sum_checks:
        term = await server.measure_gradient_sum(engine, gradient.reshape((1, -1)))
        port.add_term(Sum.GRADIENT_SQUARES, await engine.absorb_offset(term))


async def _select_exported_rows(
    context: TaskContext, engine: Engine[T], port: ParameterPort[T]
) -> T:
    """The coordinators seal the rows after the weights, which would reveal gradients."""
    state = await update_state(context, engine, port)
    weight_rows = state[-WEIGHT_ROW_COUNT:] if context.model.job.validation.release_best else state
    slots = state[WEIGHT_ROW_COUNT : context.model.export_row_count]
    return engine.concatenate([weight_rows[:WEIGHT_ROW_COUNT], slots])


async def _publish_update(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> T:
    """Return the masked weights. The update's arrays are freed before the task's next wait."""
    model, kind, fused = context.model, context.kind, context.model.fused
    update = await _start_update(context, engine, port)
    weights = await port.publish_weights(0, update.weights)
    if kind == "step":
        if fused is not None and model.trains_silo_weights:
            folded_weights = await fused.fold_weights(engine, weights)
            await port.publish_weights(
                1, await engine.absorb_offset(folded_weights, fused.ring_bits)
            )
        if get_cached_name(model) == "masked_weights":
            port.cache("masked_weights", weights)
        port.store("state", await update.compute_state())
    return weights


async def update_state(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> T:
    """Return the shard's state after the newest step."""
    return await (await _start_update(context, engine, port)).compute_state()


async def _start_update(
    context: TaskContext, engine: Engine[T], port: ParameterPort[T]
) -> PartialUpdate[T]:
    model, step = context.model, context.step - (context.kind == "step")
    optimizer, size = model.server.optimizer, model.shards[context.part_index].size
    rows = await port.load("state", (model.server_state_shape[0], size))
    state = rows[: optimizer.slot_count]
    cached_name = get_cached_name(model) if context.is_step_cached else None

    async def load_gradient() -> T:
        if model.fused is None or cached_name == "expanded_gradient":
            return await port.load(cached_name or "gradient", (size,))
        weights = await (port.load(cached_name, (size,)) if cached_name else engine.mask(state[0]))
        terms = await port.load("gradient", (size,))
        return await model.fused.expand_terms(engine, weights, terms)

    factor = None if model.clipper is None else functools.partial(port.load, "clip_factor", (1,))
    if step:
        update = await optimizer.start_update(engine, state, load_gradient, step, factor)
    else:
        rescale = functools.partial(optimizer.rescale_state, engine, state, context.slot_conversion)
        update = PartialUpdate(state[0], rescale)

    async def append_best_rows() -> T:
        new_state, best_rows = await update.compute_state(), rows[optimizer.slot_count :]
        if is_selection_due(model.job, context.kind, context.step):
            best_rows = await select_best_rows(engine, new_state[:WEIGHT_ROW_COUNT], best_rows)
        return engine.concatenate([new_state, best_rows])

    if model.job.validation.release_best:
        return PartialUpdate(update.weights, append_best_rows)
    return update


async def check_ranges(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    """Store one bit per range check, which is 1 if it failed."""
    model, kind = context.model, context.kind
    sizes, weight_checks = model.get_sum_sizes(kind), model.server.weight_checks
    squares = await port.get_sum(Sum.WEIGHT_SQUARES, weight_checks.size)
    values = [await weight_checks.count_excesses(engine, squares)]
    for name in Sum.ROW_CHECKS, Sum.GRADIENT_SQUARES:
        if name in sizes:
            values.append(await port.get_sum(name, sizes[name]))
    limits = np.array([range_check.limit for range_check in model.get_range_checks(kind)])
    excesses = engine.add_constant(engine.concatenate(values), -limits)
    port.store(
        "check_result", await engine.is_positive(excesses, model.get_ring(kind).bit_count - 1)
    )


def find_failed_check(model: SplitModel, kind: str, bits: Words) -> str | None:
    """Return the message of the first check that failed."""
    for range_check, has_failed in zip(model.get_range_checks(kind), bits, strict=True):
        if has_failed:
            return range_check.message
    return None


def raise_for_failed_check(model: SplitModel, kind: str, bits: Words) -> None:
    """Raise RangeError for the first check that failed."""
    if reason := find_failed_check(model, kind, bits):
        raise RangeError(reason)


async def square_silo_part(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    model, part = context.model, context.model.list_parts("step", Sum.SILO)[context.part_index]
    values = await port.get_sum(Sum.SILO, part.size)
    term = await _get_clipper(model).sum_squares(engine, values, model.silo.gradient_fraction_bits)
    port.add_term(Sum.CLIP_SQUARES, await engine.absorb_offset(term))


async def compute_clip_factor(
    context: TaskContext, engine: Engine[T], port: ParameterPort[T]
) -> None:
    """If the silos get their sum before the commit, the dealer squares it in plaintext."""
    model, terms = context.model, []
    if model.clipper is None:
        raise ValueError("compute_clip_factor needs max_grad_norm")
    size = model.clipper.summary_size
    if Sum.CLIP_SQUARES in model.get_sum_sizes("step"):
        terms.append(await port.get_sum(Sum.CLIP_SQUARES, size))
    if takes_silo_squares(model):
        terms += await engine.receive_inputs((size,))
    total = engine.concatenate(terms).reshape((-1, size)).sum(0)
    factor = await model.clipper.compute_factor(engine, total)
    port.store("clip_factor", await engine.absorb_offset(factor))


def takes_silo_squares(model: SplitModel) -> bool:
    return model.has_final_plans and model.trains_silo_weights


def find_dealer_input(
    model: SplitModel, kind: str, step: int, task: ParameterTask
) -> DealerInput | None:
    if task.program is compute_clip_factor and takes_silo_squares(model):
        return "silo_squares"
    if task.program is run_shard and is_selection_due(model.job, kind, step):
        return "dealer_bit"
    if task.program is finish_summary and _takes_curve_bit(model, step):
        return "dealer_bit"
    return None


def compute_silo_squares(
    model: SplitModel, silo_sum: Words, step: int, sparse_values: Words | None = None
) -> Words:
    """Return the dealer's input to `compute_clip_factor`. Pass sparse_values if already decoded."""
    if model.has_sketches:
        if sparse_values is None:
            sparse_values = model.silo.decode_sparse_gradient(silo_sum, step)[1]
        silo_sum = np.append(silo_sum[: model.silo.dense_size], sparse_values)
    return _get_clipper(model).sum_plain_squares(silo_sum, model.silo.gradient_fraction_bits)


def _get_clipper(model: SplitModel) -> GradientClipper:
    if model.clipper is None:
        raise ValueError("squaring the silo sum needs max_grad_norm")
    return model.clipper


async def finish_moments(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    moments = await port.get_sum(Sum.SILO, context.model.get_sum_sizes("setup")[Sum.SILO])
    port.store("moments", await reduce_setup_sum(engine, context.model.job, moments))


async def finish_summary(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    """Propagate the carries of a validation's sums, whose separate limbs say more than totals."""
    model = context.model
    sum_count, limb_count, limb_bits = get_limb_layout(model.job)
    part = await port.get_sum(Sum.SILO, model.list_parts("validation", Sum.SILO)[0].size)
    limbs = part[: sum_count * limb_count].reshape((sum_count, limb_count))
    limbs = (await propagate_carries(engine, limbs.T, limb_bits)).T.reshape((-1,))
    counts = part[sum_count * limb_count :]
    if model.hides_logits and counts.shape[0]:
        has_curve = _may_show_curve(model, context.step)
        is_shown = None
        if _takes_curve_bit(model, context.step):
            (is_shown,) = await engine.receive_inputs((1,))
        reduced = await reduce_histogram(engine, model.job, counts, has_curve, is_shown)
        counts = await engine.absorb_offset(reduced)
    port.store("moments", engine.concatenate([limbs, counts]))


def _may_show_curve(model: SplitModel, step: int) -> bool:
    """An evaluation can be repeated with any model, so even coarse bins would locate a row.

    A run without the setup's class counts may have too few positive rows.
    """
    is_trained = bool(step) or model.job.model.warm_start is None
    return is_trained and model.job.get_rules().compares_class_counts


def _takes_curve_bit(model: SplitModel, step: int) -> bool:
    """The dealer knows from the setup whether the validation has enough positive rows."""
    has_histogram = model.hides_logits and count_histograms(model.job) > 0
    return has_histogram and _may_show_curve(model, step)


async def finish_ranking(context: TaskContext, engine: Engine[T], port: ParameterPort[T]) -> None:
    model = context.model
    counts = await port.get_sum(Sum.SUB_BINS, model.get_sum_sizes("validation")[Sum.SUB_BINS])
    port.store("numerators", await reduce_sub_bins(engine, model.job, counts))


@functools.lru_cache(maxsize=16)
def list_parameter_tasks(model: SplitModel, kind: str) -> list[ParameterTask]:
    """A task needs only the results of those before it, and of the row tasks."""
    last_owner = model.owner_count - 1
    if kind not in UPDATE_KINDS:
        return [ParameterTask(finish_moments, last_owner)] if kind == "setup" else []
    row_cost = SGD_ROW_COST if isinstance(model.job.training.optimizer, SgdSpec) else ADAM_ROW_COST
    tasks = [
        ParameterTask(run_shard, model.get_owner_index(index), index, row_cost * shard.size)
        for index, shard in enumerate(model.shards)
    ]
    if kind != "export" and model.shards:
        tasks.append(ParameterTask(check_ranges, last_owner))
    if kind == "validation":
        tasks.append(ParameterTask(finish_summary, model.get_owner_index(0)))
        if size := model.get_sum_sizes(kind).get(Sum.SUB_BINS):
            tasks.append(ParameterTask(finish_ranking, last_owner, cost=SUB_BIN_ROW_COST * size))
    if kind == "step" and model.clipper is not None:
        tasks += [
            ParameterTask(square_silo_part, part.owner_index, index, NORM_ROW_COST * part.size)
            for index, part in enumerate(model.list_parts(kind, Sum.SILO))
            if not takes_silo_squares(model)
        ]
        tasks.append(ParameterTask(compute_clip_factor, last_owner))
    return tasks


def list_task_sums(model: SplitModel, kind: str, task: ParameterTask) -> list[Sum]:
    """Return the sums to which a task adds a term."""
    names = [Sum.CLIP_SQUARES] if task.program in (run_shard, square_silo_part) else []
    if task.program is run_shard:
        names += Sum.WEIGHT_SQUARES, Sum.GRADIENT_SQUARES
    return [name for name in names if model.list_parts(kind, name)]
