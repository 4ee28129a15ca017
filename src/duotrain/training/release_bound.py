"""Bounds the share of one step or one row in a private job's model. See journal/release-bound.md.

The initial weights are public, so a model is a weighted sum of gradients. Every function here takes
only public values. class_minimums.py compares the counts that are not public.
"""

import functools
import math
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from duotrain.config.job import (
    BceSpec,
    FocalSpec,
    Job,
    LinearSpec,
    MseSpec,
    ReluSpec,
    SgdSpec,
    TrainingSpec,
    iterate_layer_list,
)
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.optimizers.schedule import compute_learning_rate

MIN_STEP_COUNT = 1_000
MIN_ROW_COUNT = 100_000
MAX_STEP_SHARE_FACTOR = 4
"""One step has at most this factor divided by MIN_STEP_COUNT of all steps' influence."""
MIN_CLASS_ROW_COUNT = 250
"""Of each class, among the other banks' rows. A larger model or further passes need more."""
MAX_ROW_UPDATE = 0.25
"""Above it, one row can replace a hidden unit's weights, whatever the number of rows."""

_MAX_SGD_DEPTH = 1
"""Linear layers before a ReLU. See journal/bugs/deep-unit-shows-row.md."""
_MIN_NORMALIZED_RATE = 0.5
"""Below it, an adaptive optimizer counts as SGD. The same file has the measurements."""
_MAX_GRADIENT_RATIO = 12
"""The largest gradient over eps that counts, so that a tiny eps does not allow a tiny rate."""
_MIN_WIDTH_PER_DEPTH = 4
"""A seed search can find a narrower hidden layer whose units are all nearly inactive."""
_LAYER_GAIN = 6**-0.5
"""The factor by which a linear layer with initial weights and its ReLU scale a gradient."""
_RATE_SAMPLE_COUNT = 64
_ROWS_PER_INPUT = 4
_SEGMENT_COUNT = 512
_STEP_RESOLUTION = 16
"""Validations within about 1/16 of their step share one bound, which takes 3 ms."""


class ModelBound(NamedTuple):
    """What the model of `step` is made of.

    Attributes:
        effective_step_count: The influence of all steps, divided by that of the strongest.
        row_count: An upper limit of the distinct rows that the steps draw.
        min_class_row_count: The training rows of each class that any bank's peers must hold.
    """

    step: int
    effective_step_count: float
    row_count: int
    min_class_row_count: float

    def is_too_small(self) -> bool:
        return self.step < MIN_STEP_COUNT or self.row_count < MIN_ROW_COUNT


def list_model_bounds(job: Job, step: int, training_row_count: int | None) -> list[ModelBound]:
    """Return the bounds of the models that a release at step can give. That of step 0 is public.

    training_row_count is the total of all banks, or None if it is unknown.
    """
    if get_earliest_end_step(job) <= step < job.training.steps and _is_validated(job, step):
        step = _list_validation_steps(job, step)[-1]  # The banks checked it before training.
    steps = _list_validation_steps(job, step) if job.validation.release_best else []
    return [_compute_bound(job, item, training_row_count) for item in sorted({*steps, step} - {0})]


def describe_shortfall(
    job: Job, step: int, training_row_count: int | None, max_row_count: int | None = None
) -> str | None:
    """Return why the public values put a release at step below the minimums, or None.

    max_row_count limits the distinct rows that count for each model.
    """
    min_effective_count = MIN_STEP_COUNT / MAX_STEP_SHARE_FACTOR
    for bound in list_model_bounds(job, step, training_row_count):
        if max_row_count is not None:
            bound = bound._replace(row_count=min(bound.row_count, max_row_count))
        subject = "a model"
        if bound.step < step:
            ordinal = "the first" if bound.step == job.validation.interval else "a later"
            subject = f"with validation.release_best, {ordinal} validation's model"
        subject += f" of {bound.step:,} step(s)"
        if bound.is_too_small():
            return (
                f"{subject} and at most {bound.row_count:,} distinct rows is below the "
                f"minimum of {MIN_STEP_COUNT:,} steps and {MIN_ROW_COUNT:,} rows"
            )
        if bound.effective_step_count < min_effective_count:
            is_unbounded = job.training.optimizer.__struct_config__.tag == "adam"
            hint = " (adam divides weight_decay by as little as eps, and adamw does not)"
            return (
                f"through optimizer.lr, weight_decay{hint * is_unbounded} and the schedule, "
                f"{subject} may have only {bound.effective_step_count:,.0f} effective step(s), "
                f"which is below the minimum of {min_effective_count:,.0f}"
            )
        if (update := _compute_row_update(job)) > MAX_ROW_UPDATE:
            return (
                f"through optimizer.lr, the momentum, the row's weight and batch_size, one row can "
                f"change {subject} by {update:.3g} times its inputs, and the limit is "
                f"{MAX_ROW_UPDATE:g}"
            )
        if isinstance(loss := job.model.loss, FocalSpec) and loss.alpha in (0, 1):
            return (
                f"with loss.alpha = {loss.alpha:g}, {subject} has no row of one class, which is "
                f"below the minimum of {MIN_CLASS_ROW_COUNT:,}"
            )
        if (setting := _find_inactive_unit_cause(job, bound.step)) and MIN_CLASS_ROW_COUNT:
            return (
                f"with {setting}, a ReLU unit of {subject} may be active for a single row, which "
                f"is below the minimum of {MIN_CLASS_ROW_COUNT:,}"
            )
    return None


def _find_inactive_unit_cause(job: Job, step: int) -> str | None:
    """Return the setting under which a server's ReLU units may start nearly inactive.

    A unit's change sums only the rows that activate it, so no count of the job's rows bounds it.
    With random weights and centered inputs, a unit starts active for about half of the rows.
    Each further layer adds an offset, and SGD's update is proportional to the unit's inputs.
    If a whole layer is nearly inactive, every earlier trained layer's change sums only its rows.
    """
    server = job.model.server
    indexes = [index for index, spec in enumerate(server) if isinstance(spec, ReluSpec)]
    if not indexes:
        return None
    if job.model.warm_start is not None:
        return "model.warm_start"
    frozen_widths = _list_linear_widths(spec for _, spec, _ in job.iterate_silo_layers())
    depth = len(frozen_widths + _list_linear_widths(server[: indexes[-1]]))
    hidden_widths = _list_linear_widths(server[:-1])
    if depth > _MAX_SGD_DEPTH:
        if isinstance(job.training.optimizer, SgdSpec):
            return f"sgd instead of adamw and {depth} linear layers before a relu"
        total_rate = _compute_normalized_rate(job, step, frozen_widths + hidden_widths)
        if total_rate < _MIN_NORMALIZED_RATE:
            return (
                f"{depth} linear layers before a relu and a normalized rate of {total_rate:.2g} "
                f"instead of at least {_MIN_NORMALIZED_RATE:g} (raise optimizer.lr or "
                "max_grad_norm, or lower optimizer.eps)"
            )
    for layer_depth, width in enumerate(hidden_widths, len(frozen_widths) + 1):
        if len(hidden_widths) > 1 and width < (min_width := _MIN_WIDTH_PER_DEPTH * layer_depth):
            return f"out_features = {width} instead of {min_width} in linear layer {layer_depth}"
    return "data.standardize = false" if job.data.numeric and not job.data.standardize else None


def _list_linear_widths(specs: Iterable[object]) -> list[int]:
    return [spec.out_features for spec in specs if isinstance(spec, LinearSpec)]


def _compute_normalized_rate(job: Job, step: int, hidden_widths: list[int]) -> float:
    """Return the sum of the learning rates, times one row's gradient of a weight, divided by eps.

    An adaptive optimizer is SGD for gradients below eps. At a low rate, the layers before a unit
    also stay near their public initial weights, so that the unit's change can be inverted.
    The gradient is an estimate for the initial weights and a row of the lighter class.
    """
    training, loss = job.training, job.model.loss
    weights = [1.0]
    if isinstance(loss, BceSpec):
        weights.append(loss.pos_weight)
    elif isinstance(loss, FocalSpec):
        factor = 0.5**loss.gamma * (1 + loss.gamma * math.log(2))  # Relative to bce at logit 0.
        weights = [factor * loss.alpha, factor * (1 - loss.alpha)]
    elif isinstance(loss, MseSpec):
        weights.append(max(1.0, 1 / loss.target_std))
    clip_factor = min(1.0, (training.max_grad_norm or math.inf) / max(weights))
    layer_gain = _LAYER_GAIN ** len(hidden_widths) / math.sqrt(max(hidden_widths))
    gradient = min(weights) * clip_factor * layer_gain / training.batch_size
    steps = np.linspace(1, step, _RATE_SAMPLE_COUNT).round().astype(int).tolist()
    rates = [compute_learning_rate(training, training.get_total_step(item)) for item in steps]
    gain = min(gradient / UpdateRule(training).eps, _MAX_GRADIENT_RATIO)
    return step * sum(rates) / len(rates) * gain


def get_earliest_end_step(job: Job) -> int:
    """Return the first step at which the job itself may end, by early stopping or by its steps."""
    interval, stopping = job.validation.interval, job.validation.early_stopping
    if interval is None or stopping is None:
        return job.training.steps
    return min((stopping.patience + 1) * interval, job.training.steps)  # The first one improves.


def list_early_stop_steps(job: Job, last_step: int) -> list[int]:
    """Return steps whose bounds, with those of last_step, cover every early stop before it."""
    first_step = get_earliest_end_step(job)
    steps = [step for step in _list_validation_steps(job, last_step - 1) if step >= first_step]
    return steps[:1] if job.validation.release_best else steps


def _is_validated(job: Job, step: int) -> bool:
    return job.validation.interval is not None and step % job.validation.interval == 0


def _list_validation_steps(job: Job, last_step: int) -> list[int]:
    """Return the steps up to last_step whose bounds represent those of all validations.

    The effective steps are not monotonic: with weight decay, they fall until the warm-up ends.
    """
    if (interval := job.validation.interval) is None:
        return []
    warmup_end = job.training.schedule.warmup_steps - job.training.get_total_step(0)
    counts = {get_earliest_end_step(job) // interval, warmup_end // interval}
    counts.add(warmup_end // interval + 1)
    count = 1
    while count * interval <= last_step:
        counts.add(count)
        count += max(1, count // _STEP_RESOLUTION)
    return sorted(count * interval for count in counts if 0 < count * interval <= last_step)


def count_release_minimum(job: Job, step: int, training_row_count: int) -> float:
    """Return the largest `min_class_row_count` of a release at step."""
    bounds = list_model_bounds(job, step, training_row_count)
    return max((bound.min_class_row_count for bound in bounds), default=0)


def count_job_minimum(job: Job, training_row_count: int) -> float:
    """Like `count_release_minimum`, for the steps at which the job itself ends."""
    steps = *list_early_stop_steps(job, job.training.steps), job.training.steps
    return max(count_release_minimum(job, step, training_row_count) for step in steps)


def _compute_bound(job: Job, step: int, training_row_count: int | None) -> ModelBound:
    step_count, batch_size = count_effective_steps(job.training, step), job.training.batch_size
    table_size = max(1, step * batch_size if training_row_count is None else training_row_count)
    # A model memorizes more with each pass, but not more rows than it has parameters.
    pass_count = max(1, step * batch_size / table_size)
    memorized_count = min(_count_parameters(job), 6 * MIN_CLASS_ROW_COUNT * pass_count**0.2)
    if job.model.warm_start is not None and MIN_CLASS_ROW_COUNT:
        memorized_count = _count_parameters(job)  # No public value limits the earlier passes.
    # Few rows span a subspace of the inputs, which the first layer's change shows.
    spanning_count = _ROWS_PER_INPUT * job.get_cut_width() * bool(MIN_CLASS_ROW_COUNT)
    effective_row_count = _count_distinct_rows(job, math.ceil(step_count), table_size)
    return ModelBound(
        step,
        step_count,
        _count_distinct_rows(job, step, training_row_count),
        max(MIN_CLASS_ROW_COUNT, memorized_count, spanning_count)
        * (table_size / effective_row_count),
    )


@functools.lru_cache(maxsize=1024)
def count_effective_steps(training: TrainingSpec, step: int) -> float:
    """Return `ModelBound.effective_step_count`, which is at least 1.

    A step's influence is the response of the released weights to its gradient: momentum spreads it
    over the later learning rates, and weight decay removes it. The segments of steps that share one
    value are shortest before the release.
    """
    rule = UpdateRule(training)
    momentum = rule.momentum
    gain = 1 / rule.eps if rule.is_adaptive else 1 / (1 - momentum)
    decay = rule.decoupled_decay + rule.gradient_decay * gain
    ends = np.unique(np.geomspace(1, step + 1, _SEGMENT_COUNT).round().astype(int)).tolist()
    survival, influence, total, largest = 1.0, 0.0, 0.0, 0.0
    for start, stop in pairwise(ends):
        size, total_step = stop - start, training.get_total_step(step + 1 - (start + stop) // 2)
        rate = compute_learning_rate(training, total_step) / training.optimizer.lr
        response = rate * survival
        if rule.is_adaptive and not rule.root_interval:  # Adam's bias correction.
            response /= 1 - momentum**total_step
        influence += (response - influence) * (1 - momentum**size)
        survival *= max(0.0, 1 - rate * training.optimizer.lr * decay) ** size
        total, largest = total + influence * size, max(largest, influence)
    return total / largest if largest else 1.0


def _compute_row_update(job: Job) -> float:
    """Return the factor between one row's unweighted gradient and the change that it causes."""
    training, loss, rule = job.training, job.model.loss, UpdateRule(job.training)
    class_weight = max(1.0, loss.pos_weight) if isinstance(loss, BceSpec) else 1.0
    gradient = class_weight * job.data.max_row_weight / training.batch_size
    gradient = min(gradient, training.max_grad_norm or gradient)
    gain = min(1.0, gradient / rule.eps) if rule.is_adaptive else gradient / (1 - rule.momentum)
    return training.optimizer.lr * gain


def _count_distinct_rows(job: Job, step: int, training_row_count: int | None) -> int:
    """A continued run starts within an epoch, so the next one repeats an expected share of rows."""
    drawn_count = step * job.training.batch_size
    if training_row_count is None:
        return drawn_count
    if not training_row_count:
        return 0
    position = job.training.get_total_step(0) * job.training.batch_size % training_row_count
    first_count = min(drawn_count, training_row_count - position)
    second_count = min(drawn_count - first_count, training_row_count)
    return first_count + second_count * (training_row_count - first_count) // training_row_count


def _count_parameters(job: Job) -> int:
    layers = iterate_layer_list("server", job.model.server, job.get_cut_width())
    return sum(
        (width + 1) * layer.out_features
        for _, layer, width in layers
        if isinstance(layer, LinearSpec)
    )
