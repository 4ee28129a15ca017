"""Stores a bank's own metrics of the released model, in the validation log and their own file."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from duotrain.errors import DiskFullError
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model
from duotrain.silo.attempt import SiloContext
from duotrain.training.bank_metrics import BankEvaluation, write_bank_metrics
from duotrain.training.released_scores import format_margin_warning


def needs_final_metrics(context: SiloContext) -> bool:
    """Without a validation of the last step, the rows may fail the range checks."""
    follower = context.follower
    return (
        context.model.job.get_rules().has_metric_bounds
        and not context.model.job.training.trial
        and follower.record is not None
        and follower.record.kind == "export"
        and follower.validations.has_entry(follower.record.step)
    )


async def store_final_metrics(context: SiloContext, report_progress: Callable[[], None]) -> None:
    """Call once the run has ended and the tables are open."""
    indexes = context.data.get_validation_indexes(context.layout.stream, context.silo_index)
    if not len(indexes):
        return
    directory, name = context.options.state_directory, context.options.identity.name
    released = read_model(directory / MODEL_FILE_NAME)
    evaluation = BankEvaluation(context.model, released, name, context.data, indexes)
    for _ in evaluation.iterate_chunks():
        report_progress()
        await asyncio.sleep(0)
    metrics = evaluation.metrics
    with contextlib.suppress(DiskFullError):  # The validation's own metrics remain.
        step = released.best_step or released.step
        context.follower.validations.replace_own_metrics(step, metrics.model)
        write_bank_metrics(directory, compute_model_digest(released.tensors), {name: metrics})
    if warning := format_margin_warning(metrics.model):
        logging.getLogger(__name__).warning(warning)
