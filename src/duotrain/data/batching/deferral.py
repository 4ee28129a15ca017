"""Plans for `straggler_policy = "defer"`: full batches without the late silos, then repayment.

A plan is a row count per silo. A silo's debt is how many rows it is behind the "wait" schedule;
a silo that filled in for a late one is ahead, and has a negative debt. Debts sum to zero.

A plan is a function of the step, the debts and the set of late silos. Naming that set is the
orchestrator's only freedom, and every silo recomputes the plan to check it.

Invariant: a silo is never further ahead than it can fall back by contributing half of its
scheduled rows in each of the next steps, up to the job's last. So a full batch always exists when
no silo is late, no responsive silo drops out of it, and every debt is zero after the last step.

A server and a silo together can learn the sum of an aborted attempt. So a deferred plan must not
let one silo dominate the batch, or the difference from the step's plan without late silos.
`PlanHistory` applies the second bound between the deferred plans of one step.
"""

import functools
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import TrainingSpec
from duotrain.data.batching.batches import BatchStream
from duotrain.errors import HaltError
from duotrain.ring.kernels import apportion_rows
from duotrain.ring.types import Words

# Extra rows per step, as multiples of a silo's average count.
REPAYMENT_RATE = 0.5
FILL_IN_RATE = 3.0

MIN_MOVED_ROW_COUNT = 8
"""Fewer missing rows cannot be spread over several silos, so the largest silo defers as many."""
MIN_MIXING_RATIO = 1 / 8
"""In the difference of two plans: the rows outside the two largest terms, over the largest."""


def plan_step(
    stream: BatchStream, step: int, debts: Words, late_silos: Collection[int]
) -> Words | None:
    """Return the plan that takes no row from `late_silos`, or None if the step must wait."""
    debts = np.asarray(debts, dtype=np.int64)
    is_late = np.zeros(len(debts), dtype=np.bool_)
    is_late[list(late_silos)] = True
    counts = plan_repayment(stream, step, debts)
    if not counts[is_late].any():
        return counts
    deferred_counts = _plan_deferral(stream, step, debts, counts, is_late)
    if deferred_counts is not None:
        _get_step_cache(stream, step, debts.tobytes()).newest_counts = deferred_counts.copy()
    return deferred_counts


def are_plans_mixed(training: TrainingSpec, counts: Words, other_counts: Words) -> bool:
    """Return whether the difference of the plans' sums, less any one silo's term, still has rows
    of several silos. A job that allows batches from two silos has waived this."""
    if not _requires_mixing(training):
        return True
    differences = np.sort(np.abs(counts - other_counts))
    return bool(differences[:-2].sum() >= MIN_MIXING_RATIO * differences[-1])


def can_fill_batch(stream: BatchStream, step: int, debts: Words, silos: Collection[int]) -> bool:
    """Return False only if every plan of the step has rows of a silo outside `silos`."""
    training = stream.job.training
    if len(silos) < training.min_contributing_silos:
        return False
    base_counts = plan_repayment(stream, step, debts)
    max_counts = np.maximum(base_counts, _get_deferral_stages(stream, step, debts)[-1])
    return bool(max_counts[list(silos)].sum() >= training.batch_size)


def check_plan(
    stream: BatchStream, step: int, debts: Words, counts: Words, is_logged: bool = False
) -> None:
    """Raise HaltError unless `plan_step` returns `counts` for some set of late silos.

    With is_logged, also accept the plans that protocol version 1 committed.
    """
    debts, counts = np.asarray(debts, dtype=np.int64), np.asarray(counts)
    base_counts = plan_repayment(stream, step, debts)
    newest_counts = _get_step_cache(stream, step, debts.tobytes()).newest_counts
    if np.array_equal(counts, base_counts) or np.array_equal(counts, newest_counts):
        return
    if counts.shape == debts.shape:
        is_late = counts == 0
        candidates = [_plan_deferral(stream, step, debts, base_counts, is_late)]
        if is_logged and stream.job.training.straggler_policy == "defer":
            stages = _get_deferral_stages(stream, step, debts)
            candidates.append(_fill_deferred_batch(stream, step, debts, stages, is_late))
        if any(item is not None and np.array_equal(counts, item) for item in candidates):
            return
    training = stream.job.training
    raise HaltError(
        f"the plan of step {step} is not one that the job allows (straggler_policy "
        f"{training.straggler_policy}, batch_size {training.batch_size}, max_deferred_steps "
        f"{training.max_deferred_steps}, min_contributing_silos "
        f"{training.min_contributing_silos}); check the orchestrator and the source of the plan"
    )


def plan_repayment(stream: BatchStream, step: int, debts: Words) -> Words:
    """Return the plan for when no silo is late."""
    debts = np.asarray(debts, dtype=np.int64)
    return _get_step_cache(stream, step, debts.tobytes()).base_counts.copy()


class _StepCache:
    """A silo derives a plan from its message, checks it and admits it, all for the same debts."""

    def __init__(self, stream: BatchStream, step: int, debts: bytes) -> None:
        self.base_counts = _compute_repayment(stream, step, np.frombuffer(debts, np.int64))
        self.newest_counts = self.base_counts
        """The newest result of `plan_step`."""


_get_step_cache = functools.lru_cache(maxsize=4)(_StepCache)


def _compute_repayment(stream: BatchStream, step: int, debts: Words) -> Words:
    wait_counts = stream.get_wait_counts(step)
    if stream.job.training.straggler_policy == "defer":
        # Computed at once, the totals would delay the retry after a pause, or a restart.
        stream.prepare_totals(_get_oldest_step(stream, step), step, _get_horizon(stream, step))
    if not debts.any():
        return wait_counts
    stages, _ = _get_stages(stream, step, debts)
    # Reached only when the silos that are ahead are about to run out of steps to fall back in.
    last_stage = np.maximum(stages[-1], wait_counts + debts)
    counts = _fill_batch([*stages, last_stage], stream.job.training.batch_size)
    if counts is None:
        raise HaltError(
            f"the debts before step {step} cannot come from valid plans; check the step log"
        )
    return counts


def _plan_deferral(
    stream: BatchStream, step: int, debts: Words, base_counts: Words, is_late: NDArray[np.bool_]
) -> Words | None:
    """Return base_counts with the late silos' rows spread over the others, or None past a bound.

    Marking a silo that gets no row as late does not change the result. `check_plan` relies on it.
    """
    training, wait_counts = stream.job.training, stream.get_wait_counts(step)
    if training.straggler_policy != "defer" or not base_counts[is_late].any():
        return None
    kept_counts = base_counts * ~is_late
    max_counts = np.maximum(kept_counts, _get_deferral_stages(stream, step, debts)[-1])
    if _requires_mixing(training) and base_counts[is_late].sum() < MIN_MOVED_ROW_COUNT:
        index = kept_counts.argmax()
        half_count = (max(kept_counts[index], wait_counts[index]) + 1) // 2
        kept_counts[index] -= min(max(0, kept_counts[index] - half_count), MIN_MOVED_ROW_COUNT)
        max_counts[index] = kept_counts[index]
    counts = _fill_deferred_batch(stream, step, debts, [kept_counts, max_counts], is_late)
    if counts is None or not _requires_mixing(training):
        return counts
    # Beside each silo's rows, at least half as many of other silos remain as without deferral.
    usual_counts = np.maximum(base_counts, wait_counts)
    is_dominant = 2 * counts > training.batch_size + usual_counts
    return (
        None if is_dominant.any() or not are_plans_mixed(training, counts, base_counts) else counts
    )


def _requires_mixing(training: TrainingSpec) -> bool:
    return training.min_contributing_silos > 2


def _get_deferral_stages(stream: BatchStream, step: int, debts: Words) -> list[Words]:
    """Return the stages of repayment, then the most rows with which each silo may fill in."""
    stages, available_counts = _get_stages(stream, step, debts)
    fill_in_counts = np.minimum(
        available_counts, stream.get_wait_counts(step) + _get_extra_rows(stream, FILL_IN_RATE)
    )
    is_repaying = debts > _get_extra_rows(stream, REPAYMENT_RATE)
    return [*stages, np.where(is_repaying, stages[-1], fill_in_counts)]


def _fill_deferred_batch(
    stream: BatchStream, step: int, debts: Words, stages: list[Words], is_late: NDArray[np.bool_]
) -> Words | None:
    """Return None if the batch would have too few rows or silos, or leave too large a debt."""
    training = stream.job.training
    wait_counts = stream.get_wait_counts(step)
    repayment_limits = _get_extra_rows(stream, REPAYMENT_RATE)
    counts = _fill_batch([stage * ~is_late for stage in stages], training.batch_size)
    if counts is None or np.count_nonzero(counts) < training.min_contributing_silos:
        return None
    debt_limits = np.minimum(
        stream.sum_wait_counts(_get_oldest_step(stream, step), step),
        repayment_limits * max(0, training.steps - step),
    )
    exceeds_limit = (counts == 0) & (debts + wait_counts > debt_limits)
    return None if exceeds_limit.any() else counts


def _get_stages(stream: BatchStream, step: int, debts: Words) -> tuple[list[Words], Words]:
    """Return growing row counts in order of preference, and the most that the invariant allows.

    Do not modify the result.
    """
    return _compute_stages(stream, step, debts.tobytes())


@functools.lru_cache(maxsize=4)
def _compute_stages(stream: BatchStream, step: int, debt_bytes: bytes) -> tuple[list[Words], Words]:
    debts = np.frombuffer(debt_bytes, np.int64)
    wait_counts, horizon = stream.get_wait_counts(step), _get_horizon(stream, step)
    available_counts = wait_counts + debts + stream.sum_half_counts(step + 1, horizon)
    reduced_counts = wait_counts + np.maximum(np.minimum(debts, 0), -(wait_counts // 2))
    repayment_limits = _get_extra_rows(stream, REPAYMENT_RATE)
    repayment_counts = reduced_counts + np.minimum(np.maximum(debts, 0), repayment_limits)
    unreduced_counts = np.maximum(repayment_counts, np.minimum(wait_counts, available_counts))
    return [reduced_counts, repayment_counts, unreduced_counts], available_counts


def _get_oldest_step(stream: BatchStream, step: int) -> int:
    """Return the first step whose rows a silo may still owe after `step`."""
    return max(1, step - stream.job.training.max_deferred_steps + 1)


def _get_horizon(stream: BatchStream, step: int) -> int:
    """Return the step by which a silo that is ahead must be able to fall back."""
    training = stream.job.training
    return min(step + 2 * training.max_deferred_steps, training.steps)


@functools.lru_cache(maxsize=4)
def _get_extra_rows(stream: BatchStream, rate: float) -> Words:
    """Do not modify the result."""
    rows_per_step = stream.row_counts * stream.job.training.batch_size / stream.row_count
    extra_rows: Words = np.ceil(rows_per_step * rate).astype(np.int64)
    return extra_rows


def _fill_batch(stages: list[Words], batch_size: int) -> Words | None:
    """Return counts between the two consecutive stages whose sums enclose `batch_size`."""
    previous: Words | int = 0
    missing_count = batch_size
    for stage in stages:
        if (row_count := int(stage.sum())) >= batch_size:
            capacities = np.minimum(stage - previous, batch_size)
            return previous + apportion_rows(capacities, missing_count)
        previous, missing_count = stage, batch_size - row_count
    return None
