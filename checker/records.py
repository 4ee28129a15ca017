"""The record format: JSON lines with `version`, `time`, `host`, `kind` and the kind's fields."""

import json
import time
from pathlib import Path

FORMAT_VERSION = 3
RECORD_FILE_NAME = "record.jsonl"


class CheckerError(Exception):
    """A failure of the checker's own inputs or commands, as opposed to a violated promise."""


class RecordWriter:
    """Appends each entry with one write, so several threads and processes can share the file."""

    def __init__(self, directory, host):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.host = host
        self.path = directory / RECORD_FILE_NAME
        self._append_text("\n")  # Terminates a line that a killed writer left incomplete.

    def append_entry(self, kind, **fields):
        entry = {"version": FORMAT_VERSION, "time": round(time.time(), 3), "host": self.host}
        self._append_text(json.dumps(entry | {"kind": kind} | fields, separators=(",", ":")) + "\n")

    def _append_text(self, text):
        with self.path.open("ab", buffering=0) as file:
            file.write(text.encode())


def parse_json_lines(lines):
    """Returns the objects of `lines`, without the lines that a crash left incomplete."""
    objects = []
    for line in lines:
        try:
            objects.append(json.loads(line))
        except ValueError:
            continue
    return [item for item in objects if isinstance(item, dict)]


def read_entries(directories):
    """Merges every record below `directories` by time. Overlapping copies count once."""
    lines = {}
    for directory in directories:
        for path in sorted(Path(directory).rglob(RECORD_FILE_NAME)):
            lines.update(dict.fromkeys(path.read_bytes().splitlines()))
    entries = parse_json_lines(lines)
    versions = {entry["version"] for entry in entries}
    if versions - {FORMAT_VERSION}:
        raise CheckerError(f"record versions are {sorted(versions)}; expected {FORMAT_VERSION}")
    return sorted(entries, key=lambda entry: entry["time"])
