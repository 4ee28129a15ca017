"""The files through which an agent controls a run's runner, and reads its result.

An agent never signals a process: a runner works while `launch.json` is the one that it read.
"""

import contextlib
import fcntl
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from duotrain.runtime.run_end import RUN_END_FILE_NAME
from duotrain.storage.atomic_file import PRIVATE_MODE, open_replacement

RUNS_DIRECTORY_NAME = "runs"

_T = TypeVar("_T")


class NodeCommand(msgspec.Struct, frozen=True):
    """`directory` has the node's status file, and gets its log."""

    name: str
    directory: str
    arguments: tuple[str, ...]


class Launch(msgspec.Struct, frozen=True):
    revision: int
    slot: int
    max_memory_bytes: int | None
    nodes: tuple[NodeCommand, ...]
    verified_directory: str = ""
    """In a bank's verification run, the state directory whose model the silo verifies."""
    time: float = 0.0
    """Unix seconds. A node's older files may be those of an earlier revision."""
    node_groups: tuple[tuple[str, ...], ...] = ()
    """The runner fails once all nodes of a group have failed, or all of its own."""


class NodeFailures(msgspec.Struct, frozen=True):
    """By node name, the final failures after which the runner has kept its other nodes."""

    revision: int
    reasons: dict[str, str]


class RunnerResult(msgspec.Struct, frozen=True):
    """`reason` stays at a bank, because a silo's error may quote a cell.

    `verified_result` is the content of the result.json whose model a verification run has passed.
    """

    revision: int
    state: Literal["finished", "failed"]
    step: int = 0
    reason: str = ""
    verified_result: dict[str, Any] = {}


@dataclass(frozen=True)
class RunFiles:
    """The paths of one run. Each node's state directory is `path / node name`."""

    path: Path

    @property
    def job_path(self) -> Path:
        return self.path / "job.toml"

    @property
    def consortium_path(self) -> Path:
        return self.path / "consortium.toml"

    @property
    def launch_path(self) -> Path:
        return self.path / "launch.json"

    @property
    def result_path(self) -> Path:
        return self.path / "outcome.json"

    @property
    def failures_path(self) -> Path:
        return self.path / "failures.json"

    @property
    def lock_path(self) -> Path:
        return self.path / "runner.lock"

    @property
    def revision_path(self) -> Path:
        return self.path / "revision.json"

    def read_revision(self) -> int | None:
        """Return the revision for which this machine last started the nodes, if that is known."""
        return read_json_file(self.revision_path, int)

    def has_ended_node(self, revision: int) -> bool:
        """Return whether a node that was launched for `revision` has seen the final release."""
        if (launch := self.read_launch()) is None or launch.revision != revision:
            return False
        for directory in (Path(node.directory) for node in launch.nodes):
            with contextlib.suppress(OSError):
                if (directory / RUN_END_FILE_NAME).stat().st_mtime > launch.time:
                    return True
        return False

    def read_launch(self) -> Launch | None:
        return read_json_file(self.launch_path, Launch)

    def read_result(self, revision: int) -> RunnerResult | None:
        result = read_json_file(self.result_path, RunnerResult)
        return result if result and result.revision == revision else None

    def read_failures(self, revision: int) -> dict[str, str]:
        failures = read_json_file(self.failures_path, NodeFailures)
        return failures.reasons if failures and failures.revision == revision else {}

    def has_runner(self) -> bool:
        """Return whether the runner or any of its nodes is alive."""
        return is_locked(self.lock_path)

    def request_stop(self) -> None:
        self.launch_path.unlink(missing_ok=True)


def get_run_files(state_directory: Path, run_id: str) -> RunFiles:
    return RunFiles(state_directory / RUNS_DIRECTORY_NAME / run_id)


def read_node_result(node_directory: Path) -> dict[str, Any]:
    """Return the content of a silo's result.json, or {} if it has none."""
    return read_json_file(node_directory / "result.json", dict[str, Any]) or {}


def acquire_lock(path: Path) -> int | None:
    """Return a descriptor that holds the lock on `path`, or None if another one holds it."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, PRIVATE_MODE)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor


def is_locked(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except FileNotFoundError:
        pass
    return False


def read_json_file(path: Path, content_type: type[_T]) -> _T | None:
    """Return None if the file is missing or damaged."""
    with contextlib.suppress(OSError, msgspec.MsgspecError, UnicodeError):
        return msgspec.json.decode(path.read_bytes(), type=content_type)
    return None


def write_json_file(path: Path, content: object) -> None:
    with open_replacement(path) as file:
        file.write(msgspec.json.encode(content))
