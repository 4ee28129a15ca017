"""Derives a bank's own metrics of the released model from its model file and its data files.

That needs no server and no earlier work of this process, so a silo does it before every exit
with status 0. Metrics that are already stored for that model and those inputs are kept.
"""

import asyncio
import logging
from collections.abc import Callable

from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, Model, compute_model_digest, read_model
from duotrain.runtime.disk_space import retry_while_disk_is_full
from duotrain.silo.inputs import SiloInputs
from duotrain.silo.node import SiloNode
from duotrain.system.concurrency import run_in_daemon_thread, run_with_heartbeat
from duotrain.training.bank_metrics import (
    BankEvaluation,
    BankMetrics,
    compute_input_digest,
    read_bank_metrics,
    write_bank_metrics,
)
from duotrain.training.released_scores import format_margin_warning

_logger = logging.getLogger(__name__)


async def store_final_metrics(
    node: SiloNode, inputs: SiloInputs, report_progress: Callable[[], None]
) -> None:
    """Call once the run has ended. `report_progress` runs periodically until the scoring ends."""
    await node.files.wait_until_idle()
    await node.follower.outputs.end_file.wait_until_written(node.monitor)
    job, directory = node.model.job, node.options.state_directory
    validations, head = node.follower.validations, node.follower.heads.head
    # Without a validation of the last step, the rows may fail the range checks.
    is_validated = head is not None and validations.has_entry(head.step)
    has_rows = inputs.summary.held_out_count or inputs.summary.validation_row_count
    if job.training.trial or not (job.get_rules().has_metric_bounds and is_validated and has_rows):
        return
    try:
        released = await run_in_daemon_thread(lambda: read_model(directory / MODEL_FILE_NAME))
    except ConfigError as error:
        _logger.warning("no bank metrics until this silo runs again with the servers: %s", error)
        return
    name, model_digest = node.options.identity.name, compute_model_digest(released.tensors)
    metrics = stored = read_bank_metrics(directory, model_digest).get(name)
    if metrics is None or metrics.input_digest != compute_input_digest(job, inputs.data):
        metrics = await run_with_heartbeat(_score_rows(node, inputs, released), report_progress)

    def write_files() -> None:
        validations.replace_own_metrics(released.best_step or released.step, metrics.model)
        if metrics is not stored:
            write_bank_metrics(directory, model_digest, {name: metrics})

    await retry_while_disk_is_full(node.monitor, write_files, node.files.run_write)
    if warning := format_margin_warning(metrics.model):
        _logger.warning(warning)


async def _score_rows(node: SiloNode, inputs: SiloInputs, released: Model) -> BankMetrics:
    data = inputs.data
    if not inputs.has_open_tables:
        await run_in_daemon_thread(lambda: data.open_tables(released.statistics))
    evaluation = BankEvaluation(node.model, released, data, data.get_validation_indexes())
    for _ in evaluation.iterate_chunks():
        await asyncio.sleep(0)
    return evaluation.metrics
