"""Starts clusters with the hooks, and reads what they recorded.

Nothing here depends on the names, the number or the order of the protocol's messages.
"""

import functools
import os
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cluster.privacy.hooks import LENGTH_BYTES, SETTINGS_VARIABLE, Event, Settings
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.job_file import load_job
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel
from duotrain.training.sum_encoding import SumEncoding, get_released_encoding
from support.cluster_harness import Workspace

PACKAGE_DIRECTORY = Path(__file__).parent


def get_capture_directory(workspace: Workspace) -> Path:
    return workspace.run_directory.with_name("capture")


def create_cluster_options(
    workspace: Workspace, *modifications: str, has_separate_hosts: bool = True
) -> dict[str, Any]:
    """Return the options of `Workspace.start_cluster` for a recorded run."""
    directory = get_capture_directory(workspace)
    directory.mkdir(exist_ok=True)
    settings = Settings(str(directory), str(workspace.run_directory), list(modifications))
    paths = (
        PACKAGE_DIRECTORY / "startup",
        PACKAGE_DIRECTORY.parents[1],
        os.environ.get("PYTHONPATH"),
    )
    prefix = [
        "env",
        f"{SETTINGS_VARIABLE}={msgspec.json.encode(settings).decode()}",
        f"PYTHONPATH={os.pathsep.join(str(path) for path in paths if path)}",
        "OPENBLAS_NUM_THREADS=1",
        *(sys.executable, "-m", "duotrain"),
    ]
    return {
        "command_prefix": prefix,
        "worker_count": 2,
        "silo_process_count": 2,
        "has_separate_hosts": has_separate_hosts,
    }


def iterate_values(value: Any) -> Iterator[Any]:
    """Yield a decoded header and everything nested in it."""
    yield value
    if isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iterate_values(item)


def widen_words(words: Words, encoding: SumEncoding) -> Words:
    """Move each narrow word's bits to the top, and repeat its lowest bits below them.

    Each byte of the result is uniform if the word is, and small or close words stay small or close.
    The words after encoding.narrow_count are unchanged, so they must be uniform in all 64 bits.
    """
    narrow, full = np.split(words, [encoding.narrow_count])
    shift = 64 - encoding.ring.bit_count
    assert not (narrow >> encoding.ring.bit_count).any(), "a narrow word has bits above its ring"
    return np.concatenate([narrow << shift | narrow & (2**shift - 1), full])


@dataclass(frozen=True)
class Message:
    """A message that a node received. A silo's are recorded only on request."""

    node: str
    sender: str
    type_name: str
    is_ledger_message: bool
    encoded_header: bytes
    payload: Words

    @functools.cached_property
    def header_values(self) -> list[Any]:
        return list(iterate_values(msgspec.msgpack.decode(self.encoded_header)))

    @property
    def sum_bit_count(self) -> int:
        """The width of a narrow sum of which this message is a part, or 0."""
        is_part = self.type_name == "ReleasedPart"
        return self.header_values[0].get("sum_bit_count", 0) if is_part else 0

    @property
    def has_foreign_words(self) -> bool:
        """Whether another party sent new words. The ledger only copies stored data."""
        is_internal = self.sender == self.node.split("/")[0]
        return bool(self.payload.size) and not is_internal and not self.is_ledger_message


class Capture:
    """The events of all processes of a run that has ended, in order of time."""

    def __init__(self, workspace: Workspace) -> None:
        self.workspace = workspace
        paths = get_capture_directory(workspace).glob("*.events")
        events = [event for path in paths for event in _read_events(path)]
        self.events = sorted(events, key=lambda event: event.time_ns)
        self.messages: dict[str, list[Message]] = {name: [] for name in SERVER_NAMES}
        for event in self.find_events("receive"):
            *fields, payload = event.fields
            message = Message(event.node, *fields, np.frombuffer(payload, np.int64))
            self.messages.setdefault(event.party, []).append(message)

    def find_events(self, kind: str, party: str | None = None) -> list[Event]:
        return [e for e in self.events if e.kind == kind and party in (None, e.party)]

    def get_branch_names(self) -> set[str]:
        """Return the keys of `deployment_branches.BRANCHES` that any process has taken."""
        return {event.fields[0] for event in self.find_events("branch")}

    @functools.cached_property
    def attempts(self) -> dict[bytes, tuple[str, int]]:
        """The kind and the step of each attempt ID that a server has been told of."""
        attempts = {}
        for messages in self.messages.values():
            for value in (value for message in messages for value in message.header_values):
                if isinstance(value, dict) and {"kind", "step"} <= value.keys():
                    attempt_id = value.get("attempt_id") or value.get("id")
                    attempts[attempt_id] = value["kind"], value["step"]
        return attempts

    def group_by_attempt(self, server_name: str) -> dict[bytes | None, list[Message]]:
        """Return the messages with foreign words by the first attempt ID in their header."""
        groups = defaultdict(list)
        for message in self.messages[server_name]:
            if message.has_foreign_words:
                values = (value for value in message.header_values if isinstance(value, bytes))
                groups[next(filter(self.attempts.__contains__, values), None)].append(message)
        return groups

    def get_staged_payloads(self, server_name: str) -> list[Words]:
        """Return the payloads that the server has computed for its disk, with wide words.

        A narrow sum starts with the same word as its first part.
        """
        parts = [message for message in self.messages[server_name] if message.sum_bit_count]
        bit_counts = {part.payload[:1].tobytes(): part.sum_bit_count for part in parts}
        contents = [event.fields[0] for event in self.find_events("stage", server_name)]
        encodings = [self._get_encoding(bit_counts.get(content[:8], 0)) for content in contents]
        payloads = [np.frombuffer(content, np.int64) for content in contents]
        return list(map(widen_words, payloads, encodings))

    def get_wide_payload(self, message: Message) -> Words:
        """Return the words of a message from another party, with wide words."""
        if not message.sum_bit_count:
            return message.payload
        part_index = message.header_values[0]["part_index"]
        start = sum(self._part_sizes[index] for index in range(part_index))
        ring, narrow_count = self._get_encoding(message.sum_bit_count)
        return widen_words(message.payload, SumEncoding(ring, max(0, narrow_count - start)))

    @functools.cached_property
    def _part_sizes(self) -> dict[int, int]:
        """The word count of each part of a narrow sum, from the messages between the servers."""
        return {
            message.header_values[0]["part_index"]: message.payload.size
            for name in SERVER_NAMES
            for message in self.messages[name]
            if message.has_foreign_words and message.sum_bit_count
        }

    def _get_encoding(self, sum_bit_count: int) -> SumEncoding:
        return get_released_encoding(self._model, sum_bit_count) if sum_bit_count else SumEncoding()

    @functools.cached_property
    def _model(self) -> SplitModel:
        return SplitModel(load_job(self.workspace.job_path))

    def read_files(self, server_name: str) -> list[tuple[str, bytes]]:
        """Return the path and content of the server's files, past ones and stderr included."""
        directory = self.workspace.run_directory / server_name
        files = [(str(path), path.read_bytes()) for path in directory.rglob("*") if path.is_file()]
        return files + [tuple(event.fields) for event in self.find_events("file", server_name)]


def _read_events(path: Path) -> Iterator[Event]:
    """Skip the last event if SIGKILL cut it."""
    content, decoder, start = memoryview(path.read_bytes()), msgspec.msgpack.Decoder(Event), 0
    while (start := start + LENGTH_BYTES) <= len(content):
        stop = start + int.from_bytes(content[start - LENGTH_BYTES : start])
        if stop <= len(content):
            yield decoder.decode(content[start:stop])
        start = stop
