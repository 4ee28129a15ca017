"""The order of a run's records: steps, and the checkpoints, validations and exports between."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from duotrain.config.job import Job
from duotrain.errors import ConfigError

Kind = Literal["setup", "step", "checkpoint", "validation", "export"]

_ORDER_AFTER_STEP: tuple[Kind, ...] = ("setup", "step", "checkpoint", "validation", "export")


class ChainHead(NamedTuple):
    """The end of the chain, or where it will be if the open attempts commit.

    attempt_ids has the last record's ID, after its parent's if it is an uncommitted checkpoint.
    """

    record_index: int = -1
    kind: Kind | None = None
    step: int = 0
    attempt_ids: Sequence[bytes] = (b"",)
    debts: Sequence[int] = ()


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
    for kind in _ORDER_AFTER_STEP[_ORDER_AFTER_STEP.index(position.kind) + 1 :]:
        if due_kinds.get(kind):
            return kind
    return None if is_last else "step"


def get_stop_step(job: Job, requested_step: int | None) -> int:
    """Stopping releases the model, so a job with export_interval restricts where it may stop."""
    last_step, interval = job.training.steps, job.training.export_interval
    if requested_step is None or requested_step == last_step:
        return last_step
    if not 0 <= requested_step <= last_step:
        raise ConfigError(
            f"--steps is {requested_step}, but the job has {last_step} steps; "
            f"give a value from 0 to {last_step}"
        )
    if interval is not None and requested_step % interval:
        raise ConfigError(
            f"--steps is {requested_step}, but the job releases the model only at multiples of "
            f"export_interval ({interval}); give such a multiple"
        )
    return requested_step
