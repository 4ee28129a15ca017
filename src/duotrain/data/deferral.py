"""Plans for `straggler_policy = "defer"`: full batches without the late silos, then repayment.

A plan is a row count per silo. A silo's debt is how many rows it is behind the "wait" schedule;
a silo that filled in for a late one is ahead, and has a negative debt. Debts sum to zero.

A plan is a function of the step, the debts and the set of late silos. Naming that set is the
orchestrator's only freedom, and every silo recomputes the plan to check it.

Invariant: a silo is never further ahead than it can fall back by contributing half of its
scheduled rows in each of the next steps, up to the job's last. So a full batch always exists when
no silo is late, no responsive silo drops out of it, and every debt is zero after the last step.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from duotrain.data.batches import BatchStream
from duotrain.errors import HaltError
from duotrain.ring.types import Words

# Extra rows per step, as multiples of a silo's average count.
REPAYMENT_RATE = 0.5
FILL_IN_RATE = 3.0


def plan_step(
    stream: BatchStream, step: int, debts: Words, late_silos: Collection[int]
) -> Words | None:
    """Return the plan that takes no row from `late_silos`, or None if the step must wait."""
    debts = np.asarray(debts, dtype=np.int64)
    is_late = np.zeros(len(debts), dtype=np.bool_)
    is_late[list(late_silos)] = True
    counts = _plan_repayment(stream, step, debts)
    if not counts[is_late].any():
        return counts
    return _plan_deferral(stream, step, debts, is_late)


def check_plan(stream: BatchStream, step: int, debts: Words, counts: Words) -> None:
    """Raise HaltError unless `plan_step` returns `counts` for some set of late silos."""
    debts, counts = np.asarray(debts, dtype=np.int64), np.asarray(counts)
    if np.array_equal(counts, _plan_repayment(stream, step, debts)):
        return
    if counts.shape == debts.shape:
        expected_counts = _plan_deferral(stream, step, debts, counts == 0)
        if expected_counts is not None and np.array_equal(counts, expected_counts):
            return
    training = stream.job.training
    raise HaltError(
        f"the plan of step {step} is not one that the job allows (straggler_policy "
        f"{training.straggler_policy}, batch_size {training.batch_size}, max_deferred_steps "
        f"{training.max_deferred_steps}, min_contributing_silos "
        f"{training.min_contributing_silos}); check the orchestrator and the source of the plan"
    )


def _plan_repayment(stream: BatchStream, step: int, debts: Words) -> Words:
    """Return the plan for when no silo is late."""
    wait_counts = stream.get_wait_counts(step)
    if stream.job.training.straggler_policy == "defer":
        # Computed at once, the totals would delay the retry after a pause, or a restart.
        stream.prepare_totals(_get_oldest_step(stream, step), step, _get_horizon(stream, step))
    if not debts.any():
        return wait_counts
    stages, _ = _get_stages(stream, step, debts)
    # Reached only when the silos that are ahead are about to run out of steps to fall back in.
    stages.append(np.maximum(stages[-1], wait_counts + debts))
    counts = _fill_batch(stages, stream.job.training.batch_size)
    if counts is None:
        raise HaltError(
            f"the debts before step {step} cannot come from valid plans; check the step log"
        )
    return counts


def _plan_deferral(
    stream: BatchStream, step: int, debts: Words, is_late: NDArray[np.bool_]
) -> Words | None:
    """Return the plan without the late silos, or None if it would exceed one of the job's bounds.

    Marking a silo that gets no row as late does not change the result. `check_plan` relies on it.
    """
    training = stream.job.training
    if training.straggler_policy != "defer":
        return None
    wait_counts = stream.get_wait_counts(step)
    repayment_limits = _get_extra_rows(stream, REPAYMENT_RATE)
    stages, available_counts = _get_stages(stream, step, debts)
    fill_in_counts = np.minimum(
        available_counts, wait_counts + _get_extra_rows(stream, FILL_IN_RATE)
    )
    stages.append(np.where(debts > repayment_limits, stages[-1], fill_in_counts))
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
    """Return growing row counts in order of preference, and the most that the invariant allows."""
    wait_counts, horizon = stream.get_wait_counts(step), _get_horizon(stream, step)
    available_counts = wait_counts + debts + stream.sum_half_counts(step + 1, horizon)
    reduced_counts = wait_counts - np.clip(-debts, 0, wait_counts // 2)
    repayment_counts = reduced_counts + np.clip(debts, 0, _get_extra_rows(stream, REPAYMENT_RATE))
    unreduced_counts = np.maximum(repayment_counts, np.minimum(wait_counts, available_counts))
    return [reduced_counts, repayment_counts, unreduced_counts], available_counts


def _get_oldest_step(stream: BatchStream, step: int) -> int:
    """Return the first step whose rows a silo may still owe after `step`."""
    return max(1, step - stream.job.training.max_deferred_steps + 1)


def _get_horizon(stream: BatchStream, step: int) -> int:
    """Return the step by which a silo that is ahead must be able to fall back."""
    training = stream.job.training
    return min(step + 2 * training.max_deferred_steps, training.steps)


def _get_extra_rows(stream: BatchStream, rate: float) -> Words:
    rows_per_step = stream.row_counts * stream.job.training.batch_size / stream.row_count
    extra_rows: Words = np.ceil(rows_per_step * rate).astype(np.int64)
    return extra_rows


def _fill_batch(stages: list[Words], batch_size: int) -> Words | None:
    """Return counts between the two consecutive stages whose sums enclose `batch_size`."""
    previous = np.zeros_like(stages[0])
    for stage in stages:
        if stage.sum() >= batch_size:
            capacities = np.minimum(stage - previous, batch_size)
            return previous + _apportion_rows(capacities, batch_size - int(previous.sum()))
        previous = stage
    return None


def _apportion_rows(capacities: Words, row_count: int) -> Words:
    """Split `row_count` in proportion to `capacities` by the Sainte-Laguë method.

    Unlike largest remainders, it gives the same result when a silo that gets nothing is removed.
    Ties go to the lower silo index.
    """
    silo_indexes = np.repeat(np.arange(len(capacities)), capacities)
    ranks = np.arange(len(silo_indexes)) - (np.cumsum(capacities) - capacities)[silo_indexes]
    priorities = (ranks + 0.5) / capacities[silo_indexes]
    threshold = np.partition(priorities, row_count - 1)[row_count - 1]
    is_taken = priorities < threshold
    is_taken[np.flatnonzero(priorities == threshold)[: row_count - is_taken.sum()]] = True
    return np.bincount(silo_indexes[is_taken], minlength=len(capacities))
