"""The order of a run's records: steps, and the checkpoints, validations and exports between."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from duotrain.config.arguments import convert_to_integer
from duotrain.config.job import Job
from duotrain.errors import ConfigError

Kind = Literal["setup", "step", "checkpoint", "validation", "export"]

_ORDER_AFTER_STEP: tuple[Kind, ...] = ("setup", "step", "checkpoint", "validation", "export")


class ChainHead(NamedTuple):
    """The end of the chain, or where it will be if the open attempts commit.

    attempt_ids has the last record's ID, after its parent's if it is an uncommitted checkpoint.
    is_unvalidated_export is true for an export that no validation precedes.
    """

    record_index: int = -1
    kind: Kind | None = None
    step: int = 0
    attempt_ids: Sequence[bytes] = (b"",)
    debts: Sequence[int] = ()
    is_unvalidated_export: bool = False


def get_next_kind(
    job: Job, position: ChainHead, stop_step: int, has_validation_rows: bool
) -> Kind | None:
    """Return the kind of the next record, or None when the model of stop_step is released."""
    if position.kind is None:
        return "setup"
    step, is_last = position.step, position.step >= stop_step

    def is_due(interval: int | None) -> bool:
        return interval is not None and step > 0 and step % interval == 0

    due_kinds = {
        "checkpoint": is_due(job.get_checkpoint_interval()),
        "validation": has_validation_rows and (is_last or is_due(job.validation.interval)),
        "export": is_last or is_due(job.training.export_interval),
    }
    if position.is_unvalidated_export and due_kinds["validation"]:
        return "validation"  # A release omitted it, or the export was not then the last record.
    for kind in _ORDER_AFTER_STEP[_ORDER_AFTER_STEP.index(position.kind) + 1 :]:
        if due_kinds.get(kind):
            return kind
    return None if is_last else "step"


def get_stop_step(job: Job, requested_step: int | None) -> int:
    last_step = job.training.steps
    if requested_step is None:
        return last_step
    requested_step = convert_to_integer("steps", requested_step)
    if not 0 <= requested_step <= last_step:
        raise ConfigError(
            f"--steps is {requested_step}, but the job has {last_step} steps; "
            f"give a value from 0 to {last_step}"
        )
    return requested_step


def describe_last_model(step: int) -> str:
    """Return the remedy that every range error ends with."""
    return (
        "a changed job needs a new run, without a warm start if training has diverged; otherwise "
        "it can warm-start from the last completed step, and `duotrain check` says if that needs a "
        f"larger weight limit; to get that model, keep the job and start again with --steps {step}"
    )


def count_validations(job: Job) -> int:
    """Return the validations of a whole run. A server cannot know that the banks have no rows."""
    interval = job.validation.interval
    return 1 if interval is None else max(1, -(-job.training.steps // interval))
