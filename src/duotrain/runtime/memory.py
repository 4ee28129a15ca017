"""An estimate of each process's peak memory, and the refusal of a job that cannot fit.

The coefficients cover the peaks in journal/server-memory.md and journal/row-budget.md.
"""

import math
from collections.abc import Sequence

from duotrain.config.job import get_output_width
from duotrain.errors import ConfigError
from duotrain.nn.metrics.summary import get_summary_size
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.protocol.streaming import MAX_BUFFER_BYTES, MAX_OPEN_ATTEMPT_COUNT
from duotrain.protocol.top_ups import estimate_archive_bytes
from duotrain.ring.types import WORD_BYTES
from duotrain.system.resources import read_memory_limits
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import (
    CHUNK_WINDOW,
    MAX_ROUTE_COUNT,
    ROUTE_ROW_COUNT,
    list_chunk_row_counts,
)
from duotrain.training.row_memory import (
    LOAD_IMBALANCE,
    estimate_row_bytes,
    get_min_route_row_count,
    get_row_budget,
    plan_chunks,
)
from duotrain.training.schedule import count_validations

PROCESS_BYTES = 44 * 10**6
"""The interpreter, without the library pages that processes share."""
TORCH_BYTES = 220 * 10**6
"""What PyTorch adds to that."""
BYTES_PER_SILO = {"orchestrator": 240_000, "helper": 240_000, "worker": 90_000, "silo": 14_000}
"""What each silo of the consortium adds to a process: connections, certificates and plans."""
MIN_SILO_HEAP_BYTES = 11 * 10**6
"""What training adds to a silo with a tiny model and few rows."""
ROW_PEAK_FACTORS = {"step": 2.1, "validation": 1.25}
"""The peak over the rows in progress of one attempt. Later steps' material arrives in advance."""
SHARD_TASK_WORDS = 50
"""A worker's material and tensors for the updates in progress, per word of one shard's record."""
METRIC_TASK_BYTES = 24 * 10**6
"""For the task that reduces a validation's sums, at its workers and its dealer."""
SILO_STATE_COPY_COUNT = 4
SILO_WEIGHT_COPY_COUNT = 5
"""A silo's main process has these further copies of the dense weights at a checkpoint or export."""
WORKER_SUM_COPY_COUNT = 8
"""The terms, shares and outgoing buffers of a worker's part of the silo sum."""
SUMMARY_COPY_COUNTS = {"orchestrator": 8, "helper": 8, "worker": 3, "silo": 3}
"""Of the summary of a validation in progress."""
MAX_CACHED_BYTES, MAX_CACHED_PAYLOAD_COUNT = 2**27, 16
"""A coordinator's cache of the payloads that it delivers to the silos."""
_UNKNOWN_TABLE_SIZE = 2**32


def estimate_process_bytes(model: SplitModel, role: str, silo_count: int = 1) -> int:
    """role is "orchestrator", "helper", "worker" or "silo", without the silo's child processes.

    A silo does not know the other tables yet, so it assumes an equal share of each batch.
    """
    consortium_bytes = silo_count * BYTES_PER_SILO[role]
    if role == "silo":
        row_bytes = estimate_silo_row_bytes(model, [_UNKNOWN_TABLE_SIZE] * silo_count, 0)
        return estimate_silo_bytes(model, 1, row_bytes) + consortium_bytes
    record_bytes, silo_bytes = _get_record_bytes(model), _get_silo_state_bytes(model)
    if role == "worker":  # Row tasks need the whole weights, and only a shard's owner its state.
        byte_count = 6 * WORD_BYTES * model.server.layout.size + _estimate_shard_bytes(model)
        byte_count += (2 * record_bytes + silo_bytes) // model.owner_count
        byte_count += _estimate_worker_row_bytes(model, silo_count) + _estimate_queued_bytes(model)
        byte_count += 2 * estimate_archive_bytes(model, silo_count)
        byte_count += WORKER_SUM_COPY_COUNT * WORD_BYTES * model.silo_sum_size // model.owner_count
    else:
        cached_count = min(count_validations(model.job), MAX_CACHED_PAYLOAD_COUNT)
        validation_bytes = cached_count * WORD_BYTES * model.count_released_words("validation")
        buffer_bytes = min(5 * record_bytes + 2**25 + validation_bytes, MAX_CACHED_BYTES)
        byte_count = 5 * record_bytes // 2 + 2 * silo_bytes + buffer_bytes
    byte_count += consortium_bytes + _estimate_summary_bytes(model, role)
    return _get_interpreter_bytes(model) + byte_count


def estimate_silo_bytes(model: SplitModel, process_count: int, row_bytes: int = 0) -> int:
    """process_count includes the main process. row_bytes is from `estimate_silo_row_bytes`."""
    dealing_bytes = min(process_count, model.owner_count) * _estimate_shard_bytes(model) // 2
    byte_count = process_count * _estimate_executor_bytes(model) + dealing_bytes + row_bytes
    return byte_count + _estimate_main_process_bytes(model)


def estimate_silo_row_bytes(model: SplitModel, table_sizes: Sequence[int], silo_index: int) -> int:
    """Return the peak memory of a silo's rows in progress, in all of its processes."""
    job, topology = model.job, model.get_topology(table_sizes)
    batch_size, total_size = job.training.batch_size, sum(table_sizes)
    step_counts = [math.ceil(batch_size * size / total_size) for size in table_sizes]
    if not model.has_final_plans:  # The silo may have to fill in for all others.
        step_counts[silo_index] = batch_size

    def estimate_kind_bytes(kind: str, row_counts: Sequence[int]) -> int:
        plan = plan_chunks(model, kind, max(list_chunk_row_counts(job)), topology, row_counts)
        task_count = len(topology.routes[silo_index])
        task_count *= plan.window_size if model.has_server_layers else 1
        row_count = min(row_counts[silo_index], task_count * plan.row_count)
        tape_bytes = row_count * _estimate_tape_bytes(model)
        return _estimate_peak_bytes(model, kind, row_count) + tape_bytes

    return max(map(estimate_kind_bytes, ("step", "validation"), (step_counts, table_sizes)))


def check_process_memory(model: SplitModel, role: str, silo_count: int = 1) -> str:
    remedy = {"worker": "more workers or ", "silo": "a smaller batch_size or "}.get(role, "")
    byte_count = estimate_process_bytes(model, role, silo_count)
    return _check_memory(byte_count, f"the {role} process", f"{remedy}a smaller model")


def limit_process_count(
    model: SplitModel, process_count: int, is_requested: bool, row_bytes: int = 0
) -> int:
    """Return how many of a silo's processes fit. Refuse a count from --processes, or if none fits.

    The main process already runs, so its interpreter is not part of the available memory.
    """

    def estimate_needed_bytes(count: int) -> int:
        return estimate_silo_bytes(model, count, row_bytes) - _get_interpreter_bytes(model)

    if not is_requested and (limits := read_memory_limits()) is not None:
        for count in range(process_count, 1, -1):
            if estimate_needed_bytes(count) <= limits.available_bytes:
                return count
        process_count = 1
    subject = f"a silo with {process_count} process(es) and this bank's share of each batch"
    remedy = "fewer --processes" if process_count > 1 else "a smaller batch_size"
    _check_memory(estimate_needed_bytes(process_count), subject, remedy)
    return process_count


def check_local_memory(model: SplitModel, silo_count: int) -> None:
    """silo_count includes replicas."""
    worker_bytes = estimate_process_bytes(model, "worker", silo_count)
    byte_count = 2 * (estimate_process_bytes(model, "helper") + model.worker_count * worker_bytes)
    byte_count -= model.worker_count * _estimate_queued_bytes(model)  # A pair has one buffer.
    byte_count += silo_count * _estimate_executor_bytes(model)
    byte_count += silo_count * _estimate_main_process_bytes(model)
    byte_count += silo_count * (MIN_SILO_HEAP_BYTES + silo_count * BYTES_PER_SILO["silo"])
    # The silos together deal for the tasks that one server's workers run.
    byte_count += model.worker_count * _estimate_worker_row_bytes(model, silo_count)
    byte_count += model.owner_count * _estimate_shard_bytes(model) // 2
    byte_count += model.job.training.batch_size * _estimate_tape_bytes(model)
    subject = f"a local run with {silo_count} silo(s) and {model.worker_count} worker(s) per server"
    _check_memory(byte_count, subject, "fewer --workers, fewer --replicas or a smaller model")


def _estimate_worker_row_bytes(model: SplitModel, silo_count: int) -> int:
    """Return the peak memory of a worker's rows in progress, for any table sizes."""
    batch_size = model.job.training.batch_size
    route_count = min(MAX_ROUTE_COUNT * silo_count, silo_count + batch_size // ROUTE_ROW_COUNT)
    own_route_count = min(route_count, math.ceil(LOAD_IMBALANCE * route_count / model.worker_count))
    min_count = own_route_count * get_min_route_row_count(model)
    window_row_count = route_count * CHUNK_WINDOW * max(list_chunk_row_counts(model.job))
    return max(
        _estimate_peak_bytes(model, kind, min(limit, max(get_row_budget(model, kind), min_count)))
        for kind, limit in (("step", batch_size), ("validation", window_row_count))
    )


def _estimate_queued_bytes(model: SplitModel) -> int:
    """Return a pair's material for queued steps. One worker can be the primary of nearly all."""
    if not model.is_streamed:
        return 0
    row_bytes = model.job.training.batch_size * estimate_row_bytes(model, "step")
    shard_bytes = SHARD_TASK_WORDS * _get_record_bytes(model)
    step_bytes = row_bytes // model.worker_count + shard_bytes // model.owner_count
    return min(MAX_BUFFER_BYTES, MAX_OPEN_ATTEMPT_COUNT * step_bytes)


def _estimate_peak_bytes(model: SplitModel, kind: str, row_count: int) -> int:
    row_bytes = math.ceil(ROW_PEAK_FACTORS[kind] * estimate_row_bytes(model, kind))
    return row_count * row_bytes + METRIC_TASK_BYTES * (kind == "validation")


def _estimate_tape_bytes(model: SplitModel) -> int:
    """Return the memory of one row's features and activations in the silo layers."""
    job = model.job
    widths = (get_output_width([spec], width) for _, spec, width in job.iterate_silo_layers())
    return WORD_BYTES * (job.data.input_width + sum(widths))


def _estimate_executor_bytes(model: SplitModel) -> int:
    mask_bytes = 15 * WORD_BYTES * model.server.layout.size
    dense_bytes = _get_silo_state_bytes(model) - _get_sparse_state_bytes(model)
    sketch_bytes = WORD_BYTES * (model.silo.term_size - model.silo.dense_size)
    state_bytes = SILO_STATE_COPY_COUNT * (dense_bytes + sketch_bytes)
    return _get_interpreter_bytes(model) + mask_bytes + state_bytes


def _estimate_main_process_bytes(model: SplitModel) -> int:
    """Return what a silo's main process needs beyond an executor's memory."""
    dense_count = model.silo.layout.size - model.job.data.sparse_parameter_count
    byte_count = SILO_WEIGHT_COPY_COUNT * WORD_BYTES * dense_count
    byte_count += SILO_STATE_COPY_COUNT * _get_sparse_state_bytes(model)
    return byte_count + _estimate_summary_bytes(model, "silo")


def _estimate_summary_bytes(model: SplitModel, role: str) -> int:
    return SUMMARY_COPY_COUNTS[role] * WORD_BYTES * get_summary_size(model.job)


def _estimate_shard_bytes(model: SplitModel) -> int:
    return SHARD_TASK_WORDS * _get_record_bytes(model) // max(1, len(model.shards))


def _get_interpreter_bytes(model: SplitModel) -> int:
    return PROCESS_BYTES + TORCH_BYTES * bool(list_factories(model.job))


def _get_record_bytes(model: SplitModel) -> int:
    """Return the size of one step's server state and gradient."""
    slot_count, parameter_count = model.server_state_shape
    return WORD_BYTES * (slot_count + 1) * parameter_count


def _get_silo_state_bytes(model: SplitModel) -> int:
    slot_words = model.silo_optimizer.slot_count * model.trained_silo_size
    return WORD_BYTES * (slot_words + model.silo.layout.size)


def _get_sparse_state_bytes(model: SplitModel) -> int:
    """Return the part of the silo's state for which child processes allocate nothing."""
    row_count = 1 + model.sparse_optimizer.slot_count * model.has_sketches
    return WORD_BYTES * row_count * model.job.data.sparse_parameter_count


def _check_memory(needed_bytes: int, subject: str, remedy: str) -> str:
    """Return the figures. The error is transient if only other processes' use is in the way."""
    text = f"{subject} needs about {needed_bytes / 1e9:,.2f} GB of memory for this job"
    if (limits := read_memory_limits()) is None:
        return text
    text += f", and {limits.available_bytes / 1e9:,.2f} of {limits.total_bytes / 1e9:,.2f} GB"
    text += " are available"
    if needed_bytes > limits.available_bytes:
        error = ConfigError(f"{text}; free memory, raise the memory limit, or use {remedy}")
        raise error.mark_transient(needed_bytes <= limits.total_bytes)
    return text
