"""When a retry under `defer` may be a top-up, which keeps most silos' terms of the late attempt.

Only the silos whose row counts change compute again, so a pause of one of many silos costs much
less than a step. journal/top-ups.md has the privacy argument.
"""

from duotrain.protocol.messages import Attempt
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.placement.plan_history import MIN_TOP_UP_SILO_COUNT, has_witness_quorum
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.row_memory import SLOW_CHUNK_ROW_COUNT

MAX_ARCHIVE_BYTES = 2**27
STORING_SILO_COUNT = 16
"""The largest silos, which store each deferred plan. They include the witnesses."""


def allows_top_ups(model: SplitModel, silo_count: int) -> bool:
    return estimate_archive_bytes(model, silo_count) > 0


def estimate_archive_bytes(model: SplitModel, silo_count: int) -> int:
    """Return what an average worker retains of one step, or 0 if the job has no top-ups."""
    if not model.finalizes_plans or silo_count < MIN_TOP_UP_SILO_COUNT:
        return 0
    chunk_count = silo_count + model.job.training.batch_size // SLOW_CHUNK_ROW_COUNT
    word_count = (chunk_count + silo_count) * model.server.layout.size
    word_count += silo_count * model.silo_sum_size
    size_bytes = WORD_BYTES * word_count // max(1, model.worker_count)
    return size_bytes if size_bytes <= MAX_ARCHIVE_BYTES else 0


def is_valid_top_up(model: SplitModel, layout: RunLayout, attempt: Attempt) -> bool:
    """Check the fields that need no earlier attempt. Each worker checks `can_keep_terms`."""
    kept_silos, participants = set(attempt.kept_silos), set(attempt.participants)
    return (
        attempt.kind == "step"
        and allows_top_ups(model, len(layout.table_sizes))
        and bool(attempt.base_id and kept_silos)
        and attempt.kept_silos == sorted(kept_silos & participants)
        and kept_silos.isdisjoint(attempt.dealers)
        and has_witness_quorum(layout, participants - kept_silos)
    )


def must_store_plan(
    model: SplitModel, layout: RunLayout, attempt: Attempt, silo_index: int
) -> bool:
    """Return whether a silo that computes in a deferred step must first make its plan durable.

    If a quorum of witnesses computes, a helper without its file needs no other silo's copy.
    """
    largest_silos = layout.silos_by_size[:STORING_SILO_COUNT]
    if silo_index in largest_silos or not allows_top_ups(model, len(layout.table_sizes)):
        return True
    computing_silos = {i for i in largest_silos if attempt.row_counts[i]}
    return not has_witness_quorum(layout, computing_silos.difference(attempt.kept_silos))


def can_keep_terms(attempt: Attempt, base: Attempt) -> bool:
    """Return whether base has the terms of the kept silos' rows and weights in attempt."""

    def describe_terms(item: Attempt) -> tuple[object, ...]:
        position = item.kind, item.index, item.step, item.parent_attempts[-1:], item.debts
        layout = item.worker_weights, item.worker_machines, item.has_owner_collectors
        return position, layout, [item.row_counts[index] for index in attempt.kept_silos]

    is_complete_step = base.kind == "step" and not base.kept_silos
    return is_complete_step and describe_terms(attempt) == describe_terms(base)
