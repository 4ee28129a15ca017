"""An estimate of each process's peak memory, and the refusal of a job that cannot fit.

The coefficients are fitted to runs of benchmarks/server_memory.py; see journal/server-memory.md.
The estimate is on the low side, so that a job that fits is not refused.
"""

from duotrain.errors import ConfigError
from duotrain.resources import read_memory_limits
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.row_memory import estimate_row_bytes
from duotrain.training.topology import CHUNK_ROW_COUNT, CHUNK_WINDOW, MAX_ROUTE_COUNT

PROCESS_BYTES = 40 * 10**6
"""The interpreter, without the library pages that processes share."""
WINDOW_ROW_COUNT = MAX_ROUTE_COUNT * CHUNK_WINDOW * CHUNK_ROW_COUNT
"""A batch that one silo dominates is not in progress all at once."""
PEAK_MARGIN = 2
"""Covers the peak. It applies to optional processes, where too high an estimate refuses no job."""


def estimate_process_bytes(model: SplitModel, role: str) -> int:
    """role is "orchestrator", "helper", "worker" or "silo", without the silo's child processes."""
    slot_count, parameter_count = model.server_state_shape
    record_words = (slot_count + 1) * parameter_count  # One step's state and gradient.
    silo_words = (model.silo_optimizer.slot_count + 1) * model.silo.layout.size
    if role == "worker":  # Row tasks need the whole weights, and only a shard's owner its state.
        word_count = 6 * parameter_count + (2 * record_words + silo_words) // model.owner_count
        row_count = min(model.job.training.batch_size, WINDOW_ROW_COUNT)
        batch_bytes = row_count * estimate_row_bytes(model, "step")
        word_count += batch_bytes // (WORD_BYTES * model.worker_count)
    elif role == "silo":
        word_count = 9 * parameter_count + 3 * silo_words
    else:
        word_count = 3 * record_words // 2 + 2 * silo_words
    return PROCESS_BYTES + WORD_BYTES * word_count


def estimate_dealing_bytes(model: SplitModel, row_count: int) -> int:
    """Return a silo's memory for the loss material of its row_count rows in a step."""
    return min(row_count, WINDOW_ROW_COUNT) * model.get_loss_material_bytes()


def check_process_memory(model: SplitModel, role: str, silo_count: int = 1) -> str:
    """A silo does not know the other tables yet, so it assumes an equal share of each batch."""
    byte_count = estimate_process_bytes(model, role)
    remedy = "more workers or " if role == "worker" else ""
    if role == "silo" and model.get_loss_material_bytes():
        byte_count += estimate_dealing_bytes(model, model.job.training.batch_size // silo_count)
        remedy = "a smaller batch_size or "
    return _check_memory(byte_count, f"the {role} process", f"{remedy}a smaller model")


def estimate_silo_bytes(model: SplitModel, process_count: int) -> int:
    """process_count includes the main process. A child process needs about as much."""
    return process_count * estimate_process_bytes(model, "silo")


def limit_process_count(
    model: SplitModel, process_count: int, is_requested: bool, row_count: int = 0
) -> int:
    """Return how many of a silo's processes fit. A count from --processes is refused instead.

    row_count is the silo's share of a batch.
    The main process already runs, so its interpreter is not part of the available memory.
    """
    if process_count == 1 or (limits := read_memory_limits()) is None:
        return process_count

    dealing_bytes = estimate_dealing_bytes(model, row_count)

    def estimate_needed_bytes(count: int) -> int:
        return estimate_silo_bytes(model, count) + dealing_bytes - PROCESS_BYTES

    if is_requested:
        subject = f"a silo with {process_count} processes"
        _check_memory(estimate_needed_bytes(process_count), subject, "fewer --processes")
        return process_count
    while (
        process_count > 1
        and PEAK_MARGIN * estimate_needed_bytes(process_count) > limits.available_bytes
    ):
        process_count -= 1
    return process_count


def check_local_memory(model: SplitModel, silo_count: int) -> None:
    """silo_count includes replicas."""
    counts = {"orchestrator": 2, "worker": 2 * model.worker_count, "silo": silo_count}
    byte_count = sum(count * estimate_process_bytes(model, role) for role, count in counts.items())
    byte_count += estimate_dealing_bytes(model, model.job.training.batch_size)
    subject = f"a local run with {silo_count} silo(s) and {model.worker_count} worker(s) per server"
    _check_memory(byte_count, subject, "fewer --workers, fewer --replicas or a smaller model")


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
