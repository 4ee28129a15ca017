"""A silo's validation.jsonl, with one line for each validation record of the chain."""

import contextlib
import hashlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from duotrain.config.job import Job
from duotrain.errors import DiskFullError
from duotrain.nn.metrics.summary import compute_metrics, get_curve
from duotrain.ring.types import Words
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.output_file import replace_file
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.state_file import StateFile

VALIDATION_FILE_NAME = "validation.jsonl"
REWOUND_VALIDATION_FILE_NAME = "validation-before-rewind.jsonl"
OWN_METRICS_FILE_NAME = "own-metrics.v1"
_CHECKSUM_PREFIX = b',"checksum":"'


class _Entry(msgspec.Struct, frozen=True):
    step: int
    attempt: str
    own: dict[str, Any]
    consortium: dict[str, Any]
    curve: msgspec.Raw = msgspec.Raw(b"{}")


class ValidationLog:
    """The servers keep every validation, and an encrypted copy of the bank's own metrics."""

    def __init__(self, job: Job, state_directory: Path) -> None:
        self._job = job
        self._path = state_directory / VALIDATION_FILE_NAME
        self._rewound_path = state_directory / REWOUND_VALIDATION_FILE_NAME
        self._own_file = StateFile(state_directory / OWN_METRICS_FILE_NAME, bytes)
        entries, self._can_append = _read_entries(self._path)
        self._steps = {entry.attempt: entry.step for entry in entries}
        self._last_step = entries[-1].step if entries else 0
        self._unwritten_entries: list[_Entry] = []
        self._own_metrics = {
            item.attempt: item.own for item in _read_entries(self._rewound_path)[0]
        }
        with contextlib.suppress(msgspec.DecodeError):
            self._own_metrics |= msgspec.json.decode(self._own_file.read_cached_value() or b"{}")

    def get_extent(self) -> tuple[int, bytes]:
        """Return the number of entries, and the attempt ID of the newest."""
        attempt = max(reversed(self._steps), key=self._steps.__getitem__, default="")
        return len(self._steps), bytes.fromhex(attempt)

    def count_entries(self, last_step: int) -> int:
        return sum(step <= last_step for step in self._steps.values())

    def has_entry(self, step: int) -> bool:
        return step in self._steps.values()

    def replace_own_metrics(self, step: int, own: dict[str, float]) -> None:
        """Durably replace the bank's own metrics in the entry of `step`."""
        self.write_entries()
        stored_entries = _read_entries(self._path)[0]
        entries = [
            msgspec.structs.replace(entry, own=own) if entry.step == step else entry
            for entry in stored_entries
        ]
        if entries != stored_entries:
            _write_entries(self._path, entries)

    def store_own_metrics(self, attempt_id: bytes, own: dict[str, float]) -> None:
        """Call before the silo sends its term, because the record may commit after its exit."""
        metrics = {attempt_id.hex(): own}
        self._own_metrics |= metrics
        with contextlib.suppress(DiskFullError):
            self.write_entries()  # One of them may hold the metrics that are replaced next.
            self._own_file.replace_value(msgspec.json.encode(metrics))

    def restore_own_metrics(self, attempt_id: bytes, own: dict[str, float]) -> None:
        """Call before `add_entry` with the servers' copy, which is empty if they have none."""
        if own and attempt_id.hex() not in self._steps:
            self._own_metrics[attempt_id.hex()] = own

    def add_entry(self, attempt_id: bytes, step: int, summary: Words) -> None:
        """Keep the entry, unless it is known already, for the next `write_entries`."""
        if (attempt := attempt_id.hex()) not in self._steps:
            own, metrics = self._own_metrics.pop(attempt, {}), compute_metrics(self._job, summary)
            curve = msgspec.Raw(msgspec.json.encode(get_curve(self._job, summary)))
            self._unwritten_entries.append(_Entry(step, attempt, own, metrics, curve))
            self._can_append &= step > self._last_step or not self._steps
            if step <= self._last_step:  # It replaces that of a record which all nodes have lost.
                self._steps = {key: value for key, value in self._steps.items() if value != step}
            self._steps[attempt], self._last_step = step, max(step, self._last_step)

    @property
    def has_changes(self) -> bool:
        return bool(self._unwritten_entries)

    def write_entries(self) -> None:
        """Make every entry durable. After an error, the next call writes them again."""
        if not self._unwritten_entries:
            return
        can_append, self._can_append = self._can_append, False
        if can_append and self._path.exists():
            with translate_os_errors(self._path):
                with self._path.open("ab") as file:
                    file.write(_encode_entries(self._unwritten_entries))
                sync_path(self._path)
        else:
            entries = *_read_entries(self._path)[0], *self._unwritten_entries
            _write_entries(self._path, (item for item in entries if item.attempt in self._steps))
        self._unwritten_entries, self._can_append = [], True

    def move_entries_after(self, step: int) -> None:
        """Move the entries after `step` to the rewind file. Call after `write_entries`."""
        if self._last_step <= step:
            return
        entries = _read_entries(self._path)[0]
        later_entries = [entry for entry in entries if entry.step > step]
        _write_entries(self._rewound_path, _read_entries(self._rewound_path)[0] + later_entries)
        _write_entries(self._path, (entry for entry in entries if entry.step <= step))
        self._own_metrics |= {entry.attempt: entry.own for entry in later_entries}
        self._steps = {key: value for key, value in self._steps.items() if value <= step}
        self._last_step = max(self._steps.values(), default=0)

    def begin_rewind(self) -> None:
        """Move every entry to another file. The replay restores those that the chain still has."""
        if self._steps:
            entries = _read_entries(self._rewound_path)[0] + _read_entries(self._path)[0]
            _write_entries(self._rewound_path, entries)
            replace_file(self._path, b"")
            self._own_metrics |= {entry.attempt: entry.own for entry in entries}
            self._steps, self._last_step = {}, 0


def _read_entries(path: Path) -> tuple[list[_Entry], bool]:
    """Return the intact entries, and whether the file holds no others."""
    entries, lines = [], []
    with translate_os_errors(path), contextlib.suppress(FileNotFoundError):
        lines = path.read_bytes().splitlines(keepends=True)
    for line in filter(_has_valid_checksum, lines):
        with contextlib.suppress(msgspec.DecodeError, ValueError):
            entry = msgspec.json.decode(line, type=_Entry)
            if bytes.fromhex(entry.attempt):
                entries.append(entry)
    return entries, len(entries) == len(lines) and all(line.endswith(b"\n") for line in lines)


def read_validations(state_directory: Path) -> list[dict[str, Any]]:
    """Return the intact entries of validation.jsonl, for display."""
    entries = _read_entries(state_directory / VALIDATION_FILE_NAME)[0]
    return list(msgspec.json.decode(msgspec.json.encode(entries)))


def has_damaged_entries(state_directory: Path) -> bool:
    return not _read_entries(state_directory / VALIDATION_FILE_NAME)[1]


def _write_entries(path: Path, entries: Iterable[_Entry]) -> None:
    merged = {entry.attempt: entry for entry in entries}
    ordered = sorted(merged.values(), key=lambda entry: entry.step)
    replace_file(path, _encode_entries(ordered))


def _encode_entries(entries: Iterable[_Entry]) -> bytes:
    bodies = (msgspec.json.encode(entry).removesuffix(b"}") for entry in entries)
    return b"".join(body + _CHECKSUM_PREFIX + _compute_checksum(body) + b'"}\n' for body in bodies)


def _has_valid_checksum(line: bytes) -> bool:
    """The last key covers the bytes before it. The lines of release 0.3.0 have no checksum."""
    body, prefix, checksum = line.rpartition(_CHECKSUM_PREFIX)
    return not prefix or checksum.startswith(_compute_checksum(body))


def _compute_checksum(body: bytes) -> bytes:
    return hashlib.sha256(body).hexdigest()[:16].encode()
