"""The commands and events between a silo's main process and its executors.

An executor is the part of a silo that serves some of its routes. Executor 0 runs in the main
process, and each other one in a child process. Weights and sums pass through shared memory.
"""

import math
import mmap

import msgspec
import numpy as np

from duotrain.config.consortium import Consortium
from duotrain.config.job import Job
from duotrain.data.preparation.row_set import RowSet
from duotrain.net.uplink.access_link import get_link_memory_bytes
from duotrain.nn.optimizers.rescaling import SlotConversion
from duotrain.protocol.messages import Close, Failure, Ping, Pong
from duotrain.ring.types import Words
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.placement.topology import Pair
from duotrain.training.row_memory import ChunkPlan
from duotrain.training.schedule import Kind


class ExecutorSettings(msgspec.Struct, frozen=True):
    """The executor stays connected to worker_indexes at both servers."""

    job: Job
    consortium: Consortium
    identity_directory: str
    state_directory: str
    data_path: str
    validation_path: str | None
    silo_index: int
    global_offset: int = 0
    worker_indexes: list[int] = []
    module_cache: bytes = b""
    """The silo's captured PyTorch modules, from `serialize_cache`."""
    consortium_path: str | None = None


class OpenTables(msgspec.Struct, frozen=True, tag=True):
    mean: list[float]
    std: list[float]
    file_digests: list[bytes]
    untrained_columns: tuple[str, ...] | None = None
    activated_columns: tuple[str, ...] = ()


class Prepare(msgspec.Struct, frozen=True, tag=True):
    """Send the input-independent material. row_indexes maps a route to its local rows.

    A step has the bytes of an index array, and a validation a RowSet.
    """

    attempt_id: bytes
    kind: Kind
    step: int
    weight_seeds: list[bytes]
    row_indexes: dict[int, bytes | RowSet]
    route_pairs: list[Pair]
    task_pairs: dict[int, Pair]
    narrow_bit_count: int
    cached_weight_seeds: list[bytes]
    """The weight_seeds of the step that the workers have cached, or empty."""
    record_index: int
    chunk_plan: ChunkPlan
    worker_weights: list[list[int]] = []
    slot_conversion: SlotConversion | None = None
    download_rate: float = math.inf
    """The measured bytes per second of the silo's downlink."""
    has_direct_reveals: bool = False


class Start(msgspec.Struct, frozen=True, tag=True):
    """The shared memory holds the attempt's weights."""

    attempt_id: bytes


class TaskInput(msgspec.Struct, frozen=True, tag=True):
    """The dealer's input to a parameter task."""

    attempt_id: bytes
    task_index: int
    words: list[int]


class SumReady(msgspec.Struct, frozen=True, tag=True):
    """The shared memory holds the executor's term of a sum. Sum.SERVER implies ROW_CHECKS."""

    attempt_id: bytes
    name: Sum


class KeysReady(msgspec.Struct, frozen=True, tag=True):
    """The keys of some rows of a validation with sub-bins. All precede the SumReady of Sum.SILO."""

    attempt_id: bytes
    keys: bytes


class UploadSent(msgspec.Struct, frozen=True, tag=True):
    """Nearly all of the executor's upload for an attempt of a streamed job has left its process."""

    attempt_id: bytes


class RangeExceeded(msgspec.Struct, frozen=True, tag=True):
    """One of the silo's own range checks failed. The reason names only a layer."""

    attempt_id: bytes
    reason: str
    is_streamed_step: bool = False


class DataUnavailable(msgspec.Struct, frozen=True, tag=True):
    """The executor cannot read the silo's rows. The reason may quote a cell, so it stays here."""

    reason: str
    is_transient: bool


Command = OpenTables | Prepare | Start | TaskInput | Close
AttemptEvent = SumReady | KeysReady | UploadSent | RangeExceeded | Failure
Event = AttemptEvent | DataUnavailable
ChildCommand = Command | Ping
ChildEvent = Event | Pong


class ExecutorMemory:
    """The silo weights, each executor's term of each sum, and the state of the link."""

    def __init__(self, model: SplitModel, executor_count: int, descriptor: int = -1) -> None:
        memory = mmap.mmap(descriptor, get_memory_bytes(model, executor_count))
        link_offset = len(memory) - get_link_memory_bytes(executor_count)
        self.link_memory = memoryview(memory)[link_offset:]
        words = np.frombuffer(memory, np.int64, link_offset // 8)
        self.weights = words[: model.silo.layout.size]
        self._terms = words[model.silo.layout.size :].reshape(
            executor_count, len(SILO_TERM_SUMS), -1
        )

    def get_term(self, executor_index: int, name: Sum, size: int) -> Words:
        return self._terms[executor_index, name, :size]


def _get_term_size(model: SplitModel) -> int:
    return max(
        size for kind in ("step", "validation") for size in model.get_sum_sizes(kind).values()
    )


def get_memory_bytes(model: SplitModel, executor_count: int) -> int:
    return get_link_memory_bytes(executor_count) + 8 * (
        model.silo.layout.size + executor_count * len(SILO_TERM_SUMS) * _get_term_size(model)
    )
