"""A bank's own snapshots of the replay. They never leave the bank, so no server can alter one."""

import contextlib
from pathlib import Path

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.errors import DiskFullError, StorageError
from duotrain.reference.fixed_point import RunSnapshot
from duotrain.ring.types import Words
from duotrain.storage.state_file import StateFile
from duotrain.training.schedule import ChainHead

MAX_INTERVAL_STEPS = 25
TABLE_INTERVAL_FACTOR = 6
"""The steps between two snapshots update about this many times the sparse parameter count."""
MIN_UPDATED_PARAMETER_COUNT = 2**15
"""A step that updates fewer counts as this many, because it still waits for a sum."""
SLOT_COUNT = 2
"""No bank is more than one sum ahead of another, so all have one of each other's last two."""


class _Content(msgspec.Struct, array_like=True):
    head_hash: bytes
    position: ChainHead
    silo_state: bytes
    server_values: dict[str, bytes]


class SnapshotStore:
    """A missing or damaged snapshot, or one of another head, only costs time."""

    def __init__(self, directory: Path, job: Job, head_hash: bytes) -> None:
        self._files = [
            StateFile(directory / f"snapshot-{index}.v1", _Content) for index in range(SLOT_COUNT)
        ]
        self._head_hash = head_hash
        self._interval = min(job.get_checkpoint_interval(), MAX_INTERVAL_STEPS)
        if job.data.sparse_parameter_count:  # A snapshot has the whole tables.
            updated_count = max(job.count_updated_silo_parameters(), MIN_UPDATED_PARAMETER_COUNT)
            step_count = job.data.sparse_parameter_count // updated_count
            self._interval = max(self._interval, TABLE_INTERVAL_FACTOR * step_count)

    def list_steps(self) -> list[int]:
        return [item.position.step for item in map(self._read_content, self._files) if item]

    def is_due(self, step: int) -> bool:
        return step % self._interval == 0

    def write_snapshot(self, snapshot: RunSnapshot) -> None:
        values = {name: words.tobytes() for name, words in snapshot.server_values.items()}
        content = _Content(
            self._head_hash, snapshot.position, snapshot.silo_state.tobytes(), values
        )
        with contextlib.suppress(DiskFullError):
            self._get_file(snapshot.position.step).replace_value(content)

    def read_snapshot(self, step: int) -> RunSnapshot:
        file = self._get_file(step)
        if (content := self._read_content(file)) is None or content.position.step != step:
            raise StorageError(f"{file.path} has changed; start this node again").mark_transient()
        values = {name: _decode_words(data) for name, data in content.server_values.items()}
        return RunSnapshot(content.position, _decode_words(content.silo_state), values)

    def remove_snapshots(self) -> None:
        for file in self._files:
            file.remove_file()

    def _get_file(self, step: int) -> StateFile[_Content]:
        return self._files[step // self._interval % SLOT_COUNT]

    def _read_content(self, file: StateFile[_Content]) -> _Content | None:
        content = file.read_cached_value()
        return content if content and content.head_hash == self._head_hash else None


def _decode_words(data: bytes) -> Words:
    return np.frombuffer(data, np.int64).copy()
