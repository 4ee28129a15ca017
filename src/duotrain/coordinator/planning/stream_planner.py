"""The orchestrator's choices for a streamed job: how many attempts are open, and who deals.

A silo uploads all of an attempt once it is announced, so the open attempts are a buffer at the
workers that hides a silo's pause and distance. journal/streaming.md has the measurements.
"""

import asyncio
import math
import statistics
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from duotrain.coordinator.load_balancer import ROW_COST_BYTES
from duotrain.protocol.messages import Attempt
from duotrain.protocol.streaming import MAX_BUFFER_BYTES, MAX_OPEN_ATTEMPT_COUNT
from duotrain.training.model import SplitModel
from duotrain.training.passes import ROW_KINDS
from duotrain.training.placement.topology import CHUNK_WINDOW, choose_dealers
from duotrain.training.programs import list_parameter_tasks, run_shard
from duotrain.training.step_cost import count_term_bytes, measure_parameter_cost, measure_row_cost

BUFFER_SECONDS = 3.0
MIN_OPEN_COUNT = 2
INITIAL_OPEN_COUNT = 4
"""Each commit allows one more, so filling the buffer at most doubles the silos' traffic."""
SHORT_BUFFER_COMMIT_COUNT = 8
RATE_SMOOTHING = 0.3


class _Upload(NamedTuple):
    """pending_bytes has each silo that has any and has not reported Done."""

    start_time: float
    pending_bytes: dict[int, float]
    worker_bytes: float


class StreamPlanner:
    def __init__(self, model: SplitModel, get_step_seconds: Callable[[], float]) -> None:
        self._model = model
        self._get_step_seconds = get_step_seconds
        self._max_open_count = INITIAL_OPEN_COUNT
        self._row_bytes = {kind: measure_row_cost(model, kind).upload_bytes for kind in ROW_KINDS}
        self._term_bytes = {kind: count_term_bytes(model, kind) for kind in ROW_KINDS}
        self._parameter_bytes = measure_parameter_cost(model).upload_bytes
        self._uploads: dict[bytes, _Upload] = {}
        self._commit_count = 0
        self._done_times: dict[int, float] = {}
        self._backlog_bytes: dict[int, float] = {}
        self._seconds_per_byte: dict[int, float] = {}

    def has_capacity(self) -> bool:
        """Return whether one more attempt may open, if it is as large as the largest open one."""
        sizes = [upload.worker_bytes for upload in self._uploads.values()]
        has_memory = sum(sizes) + max(sizes, default=0) <= MAX_BUFFER_BYTES
        return len(sizes) < (self._max_open_count if has_memory else MIN_OPEN_COUNT)

    def choose_dealers(self, kind: str, row_counts: Mapping[int, int]) -> list[int]:
        """Give each task to the silo that would finish it first.

        A silo that has not reported counts as the slowest. While the buffer is too short to hide a
        slow dealer, small silos count as slower still, as a slow uplink suffices for their rows.
        """
        tasks = list_parameter_tasks(self._model, kind)
        self._record_overdue_uploads()
        default_seconds = max(self._seconds_per_byte.values(), default=1.0)
        loads = {
            index: self._backlog_bytes.get(index, 0.0) + self._count_silo_bytes(kind, row_count)
            for index, row_count in row_counts.items()
        }
        seconds = {index: self._seconds_per_byte.get(index, default_seconds) for index in loads}
        if self._commit_count < SHORT_BUFFER_COMMIT_COUNT:
            mean_count = statistics.fmean(row_counts.values())
            for index, row_count in row_counts.items():
                seconds[index] *= max(1.0, mean_count / max(1, row_count)) ** 2
        return choose_dealers(loads, [task.cost * ROW_COST_BYTES for task in tasks], seconds)

    def record_announcement(self, attempt: Attempt, table_sizes: Sequence[int]) -> None:
        """A worker counts as the primary of all its tasks, which bounds what it holds."""
        model, kind, counts = self._model, attempt.kind, attempt.row_counts
        topology = model.get_topology(table_sizes, attempt.worker_weights, attempt.worker_machines)
        silo_bytes = dict.fromkeys(attempt.participants, 0.0)
        worker_bytes: Counter[tuple[int, int]] = Counter()
        for index in attempt.participants if kind in ROW_KINDS else ():
            silo_bytes[index] = self._count_silo_bytes(kind, counts[index])
            routes = topology.routes[index]
            collectors = topology.get_collectors(index, attempt.has_owner_collectors)
            row_count = min(counts[index] / len(routes), CHUNK_WINDOW * attempt.chunk_row_count)
            term_bytes = self._term_bytes[kind] / len(collectors)
            for pairs, size in (
                (routes, row_count * self._row_bytes[kind]),
                (collectors, term_bytes),
            ):
                for first, second in pairs:
                    worker_bytes[0, first] += int(size)
                    worker_bytes[1, second] += int(size)
        for task, index in zip(list_parameter_tasks(model, kind), attempt.dealers, strict=True):
            silo_bytes[index] += (size := task.cost * ROW_COST_BYTES)
            if task.program is run_shard:  # Clipping or a wide update can double the usual cost.
                size = model.shards[task.part_index].size * self._parameter_bytes
            worker_bytes.update(
                dict.fromkeys(enumerate(topology.owners[task.owner_index]), int(size))
            )
        silo_bytes = {index: size for index, size in silo_bytes.items() if size}
        for index, size in silo_bytes.items():
            self._backlog_bytes[index] = self._backlog_bytes.get(index, 0.0) + size
        now = asyncio.get_running_loop().time()
        self._uploads[attempt.id] = _Upload(now, silo_bytes, max(worker_bytes.values(), default=0))

    def record_done(self, silo_index: int, attempt_id: bytes) -> None:
        """A silo serves its attempts in order, so each starts when the previous one is done."""
        upload = self._uploads.get(attempt_id)
        if upload is None or silo_index not in upload.pending_bytes:
            return
        sample = self._measure_upload(silo_index, upload)
        previous = self._seconds_per_byte.get(silo_index, sample)
        self._seconds_per_byte[silo_index] = previous + RATE_SMOOTHING * (sample - previous)
        self._backlog_bytes[silo_index] -= upload.pending_bytes.pop(silo_index)
        self._done_times[silo_index] = asyncio.get_running_loop().time()

    def record_commit(self, attempt_id: bytes) -> None:
        """A checkpoint takes no time, so it does not count toward BUFFER_SECONDS."""
        del self._uploads[attempt_id]
        self._commit_count += 1
        step_count = math.ceil(BUFFER_SECONDS / max(self._get_step_seconds(), 1e-3))
        checkpoint_count = step_count // self._model.job.get_checkpoint_interval()
        full_count = INITIAL_OPEN_COUNT + step_count + checkpoint_count
        ramp_count = min(self._max_open_count + 1, len(self._uploads) + INITIAL_OPEN_COUNT)
        self._max_open_count = min(MAX_OPEN_ATTEMPT_COUNT, full_count, ramp_count)

    def record_abort(self) -> None:
        self._record_overdue_uploads()
        self._uploads.clear()
        self._backlog_bytes.clear()
        self._commit_count, self._max_open_count = 0, INITIAL_OPEN_COUNT

    def _record_overdue_uploads(self) -> None:
        """A slowdown shows before the silo's next Done."""
        oldest = {i: item for item in reversed(self._uploads.values()) for i in item.pending_bytes}
        for index in oldest.keys() & self._seconds_per_byte.keys():
            seconds = self._measure_upload(index, oldest[index])
            self._seconds_per_byte[index] = max(self._seconds_per_byte[index], seconds)

    def _measure_upload(self, silo_index: int, upload: _Upload) -> float:
        """Return the seconds per byte of a silo's oldest upload, if that ended now."""
        start_time = max(upload.start_time, self._done_times.get(silo_index, 0.0))
        return (asyncio.get_running_loop().time() - start_time) / upload.pending_bytes[silo_index]

    def _count_silo_bytes(self, kind: str, row_count: int) -> float:
        """Return the upload for a silo's rows and for its terms of the sums."""
        return row_count * self._row_bytes.get(kind, 0.0) + self._term_bytes.get(kind, 0.0)
