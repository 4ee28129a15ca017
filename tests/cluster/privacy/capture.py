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

from cluster.privacy.hooks import LENGTH_BYTES, SETTINGS_VARIABLE, Event, Settings, get_party_name
from duotrain.commit.record import SERVER_NAMES
from duotrain.ring.types import Words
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
    def has_foreign_words(self) -> bool:
        """Whether another party sent new words. The ledger only copies stored data."""
        is_internal = self.sender == get_party_name(self.node)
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
        """Return the payloads that the server has computed for its disk, without their copies
        at its other coordinator."""
        events, first_nodes = self.find_events("stage", server_name), {}
        events = [e for e in events if first_nodes.setdefault(e.fields[0], e.node) == e.node]
        return [np.frombuffer(event.fields[0], np.int64) for event in events]

    def read_files(self, server_name: str) -> list[tuple[str, bytes]]:
        """Return the path and content of the server's files, past ones and stderr included."""
        directories = self.workspace.run_directory.glob(f"{server_name}*")  # With the standby's.
        paths = (path for directory in directories for path in directory.rglob("*"))
        files = [(str(path), path.read_bytes()) for path in paths if path.is_file()]
        return files + [tuple(event.fields) for event in self.find_events("file", server_name)]


def _read_events(path: Path) -> Iterator[Event]:
    """Skip the last event if SIGKILL cut it."""
    content, decoder, start = memoryview(path.read_bytes()), msgspec.msgpack.Decoder(Event), 0
    while (start := start + LENGTH_BYTES) <= len(content):
        stop = start + int.from_bytes(content[start - LENGTH_BYTES : start])
        if stop <= len(content):
            yield decoder.decode(content[start:stop])
        start = stop
