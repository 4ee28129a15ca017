"""The monitoring files in a state directory.

They are diagnostics: recovery never reads them and they are not synced to disk. They hold names,
step numbers, durations and byte counts, and never a value that promise P3 protects.
"""

import errno
import functools
import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

STATUS_FILE = "status.json"
EVENTS_FILE = "events.jsonl"
PROGRESS_FILE = "progress.jsonl"
TIMING_FILE = "timing.jsonl"
MAX_FILE_BYTES = 1 << 20
"""A JSON Lines file of this size replaces its previous generation, `<name>.1`."""

_REQUIRED_KEYS_BY_EVENT = {
    "abort": ("reason",),
    "caught_up": ("party", "seconds"),
    "refusal": ("reason",),
    "stall": ("party", "seconds"),
    "warning": ("reason",),
}

State = Literal[
    "starting",
    "preparing",
    "connecting",
    "recovering",
    "standby",
    "training",
    "waiting",
    "finishing",
    "finished",
    "failed",
    "stopped",
]


class NodeStatus(msgspec.Struct, kw_only=True):
    """The content of status.json. Times are Unix seconds."""

    version: Literal[1] = 1
    party: str
    role: str
    replica_index: int = 0
    state: State
    detail: str
    committed_step: int
    rewind_count: int = 0
    """That of the node's run table. A later rewind may have abandoned committed_step."""
    total_steps: int
    steps_per_minute: float
    waiting_since: dict[str, float]
    process_id: int
    child_process_ids: list[int]
    started_at: float
    updated_at: float
    dropped_attempt_count: int = 0
    uncopied_record_count: int = 0
    stalled_since: float | None = None
    """The time of the last commit, once the next one is overdue."""
    consortium_path: str = ""
    """The node's consortium file, relative to its state directory."""
    identity_path: str = ""
    """Likewise its identity directory, with which `duotrain evidence` signs."""


def encode_relative_path(path: Path | None, directory: Path) -> str:
    """The result stays valid in a copy of a tree that has both. JSON needs valid UTF-8."""
    if path is None:
        return ""
    relative_path = os.path.relpath(path.parent.resolve() / path.name, directory.resolve())
    return relative_path.encode(errors="replace").decode()


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Replace `path` so that a concurrent reader sees either the old or the new content."""
    temporary_path = path.with_name(path.name + ".tmp")
    with open(temporary_path, "wb", opener=functools.partial(os.open, mode=mode)) as file:
        file.write(content)
    temporary_path.replace(path)


def read_node_status(state_directory: Path) -> NodeStatus | None:
    """Return the last status that the node wrote, or None if it is missing or damaged."""
    try:
        return msgspec.json.decode((state_directory / STATUS_FILE).read_bytes(), type=NodeStatus)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def append_json_lines(path: Path, entries: Iterable[dict[str, Any]]) -> None:
    """Append `entries` to `path`, and rotate the file once it reaches MAX_FILE_BYTES."""
    encoder = msgspec.json.Encoder(enc_hook=_encode_other_type)
    with path.open("ab", buffering=0) as file:
        content, start = encoder.encode_lines(entries), file.tell()
        if file.write(content) < len(content):  # A partial line would swallow the next entry.
            file.truncate(start)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        size_bytes = file.tell()
    if size_bytes >= MAX_FILE_BYTES:
        path.replace(path.with_name(path.name + ".1"))


def read_json_lines(path: Path, required_keys: Collection[str] = ()) -> list[dict[str, Any]]:
    """Return the entries of both generations of `path`, oldest first.

    A line is skipped if it is truncated, or if corruption changed one of `required_keys`.
    """
    entries = []
    for generation in (path.with_name(path.name + ".1"), path):
        try:  # A link to a device, such as /dev/full, would have no end.
            lines = generation.read_bytes().splitlines() if generation.is_file() else []
        except FileNotFoundError:
            continue
        for line in lines:
            try:
                entry = msgspec.json.decode(line, type=dict[str, Any])
            except (msgspec.DecodeError, UnicodeDecodeError):
                continue
            if all(key in entry for key in required_keys):
                entries.append(entry)
    return entries


def read_events(state_directory: Path) -> list[dict[str, Any]]:
    """Return the node's events that have the keys of their kind."""
    return [
        entry
        for entry in read_json_lines(state_directory / EVENTS_FILE, ("time", "event"))
        if all(key in entry for key in _REQUIRED_KEYS_BY_EVENT.get(entry["event"], ()))
    ]


def read_dropped_attempt_count(state_directory: Path) -> int:
    """Return the newest count in the events, which a power loss does not empty like the status."""
    try:
        events = read_events(state_directory)
    except OSError:
        return 0
    counts = (each.get("count") for each in reversed(events) if each["event"] == "dropped_attempt")
    return next((count for count in counts if type(count) is int), 0)


def _encode_other_type(value: object) -> object:
    """Encode NumPy scalars as numbers. Other types, arrays included, give only their name."""
    if getattr(value, "shape", None) == () and hasattr(value, "item"):
        return value.item()
    return f"<{type(value).__name__}>"
