"""Replaces a bank's own metrics of the last validation with those of the released model."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from duotrain.commit.errors import DiskFullError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.silo.attempt import SiloContext
from duotrain.training.released_scores import ReleasedScores, format_margin_warning
from duotrain.training.topology import split_chunks

_CHUNK_ROW_COUNT = 512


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
    released = read_model(context.options.state_directory / MODEL_FILE_NAME)
    scores = ReleasedScores(context.model, released)
    for span in split_chunks(len(indexes), _CHUNK_ROW_COUNT):
        scores.add_chunk(context.data.read_chunk(indexes[span], 0))
        report_progress()
        await asyncio.sleep(0)
    metrics = scores.compute_metrics()
    with contextlib.suppress(DiskFullError):  # The validation's own metrics remain.
        context.follower.validations.replace_own_metrics(released.step, metrics)
    if warning := format_margin_warning(metrics):
        logging.getLogger(__name__).warning(warning)
