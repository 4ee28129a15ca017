"""The directory through which a test controls the hooks in its node processes.

A node's name is the path of its state directory within the run directory, such as "helper",
"helper/worker-0" or "bank-000". A point is a position in a node's execution:

    before send Done        after receive Announce        before store record step
"""

import contextlib
import fnmatch
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any
from urllib.parse import quote

PACKAGE_DIRECTORY = Path(__file__).parent
Event = dict[str, Any]


class Control:
    """Both the test and the nodes create one for the same directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.preload_path = directory / "preload.so"
        self.checkpoint_hold_path = directory / "hold_checkpoints"
        """While this file exists, the orchestrator does not begin to commit a checkpoint."""
        self.fixed_members_path = directory / "fixed_members"
        """While this file exists, the orchestrator waits for every worker."""
        self.straggler_flag_path = directory / "straggler_hooks"
        self.minimums_path = directory / "release_minimums"
        """A node that starts while this file exists installs the hooks of stragglers.py."""
        self.steps_option_path = directory / "steps_option"
        self._history_path = directory / "history.jsonl"
        self._kills_path = directory / "kills.jsonl"
        self._limit_path = directory / "step_limit"
        self._history_descriptor: int | None = None
        self._history: list[Event] = []
        self._history_offset = 0
        self._last_events: dict[str, dict[str, Event]] = {}
        self._kill_patterns: list[tuple[str, str]] = []
        self._kills_size = 0

    def create_command_prefix(self, run_directory: Path, planted_bug: str = "") -> list[str]:
        """Prepare the directory, and return the command that replaces `duotrain` for a node."""
        (self.directory / "claims").mkdir(parents=True, exist_ok=True)
        self._kills_path.touch()
        self._history_path.touch()
        source = PACKAGE_DIRECTORY / "preload.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.preload_path, source], check=True)
        paths = filter(None, [str(PACKAGE_DIRECTORY.parents[1]), os.environ.get("PYTHONPATH")])
        return [
            *("env", f"LD_PRELOAD={self.preload_path}", f"PYTHONPATH={os.pathsep.join(paths)}"),
            *(sys.executable, "-m", "support.fault_injection.node"),
            *(str(self.directory), str(run_directory), planted_bug),
        ]

    def set_step_limit(self, step: int | None) -> None:
        """The orchestrator computes the step after `step`, but does not begin to commit it."""
        temporary_path = self._limit_path.with_suffix(".tmp")
        temporary_path.write_text(str(sys.maxsize if step is None else step))
        temporary_path.replace(self._limit_path)

    def get_step_limit(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return int(self._limit_path.read_text())
        return sys.maxsize

    def add_kill(self, node_name: str, point_pattern: str) -> None:
        """From now on, the node kills itself once at each distinct point that matches."""
        with self._kills_path.open("a") as file:
            file.write(json.dumps([node_name, point_pattern]) + "\n")

    def claim_kill(self, node_name: str, point: str) -> bool:
        """Return whether the node must die at `point`, and note that it has."""
        if (size := self._kills_path.stat().st_size) != self._kills_size:
            lines = self._kills_path.read_bytes()[:size].splitlines()
            self._kill_patterns, self._kills_size = [json.loads(line) for line in lines], size
        for index, (name, pattern) in enumerate(self._kill_patterns):
            if name == node_name and fnmatch.fnmatchcase(point, pattern):
                with contextlib.suppress(FileExistsError):
                    (self.directory / "claims" / f"{index} {point}").touch(exist_ok=False)
                    return True
        return False

    def set_release_minimums(
        self,
        step_count: int = 0,
        row_count: int = 0,
        class_row_count: int = 0,
        rows_per_input: int = 4,
    ) -> None:
        """Let nodes that start from now on release a small private model without consent."""
        self.minimums_path.write_text(
            f"{step_count} {row_count} {class_row_count} {rows_per_input}"
        )

    def allow_steps_option(self) -> None:
        """Let --steps release a private model without `run.release_step`, as in a stored run."""
        self.steps_option_path.touch()

    def get_full_flag_path(self, node_name: str) -> Path:
        """While this file exists, every write under the node's state directory gets ENOSPC."""
        return self.directory / f"full-{quote(node_name, safe='')}"

    def append_event(self, event: Event) -> None:
        """One O_APPEND write per event orders the events of all processes by real time."""
        if self._history_descriptor is None:
            self._history_descriptor = os.open(self._history_path, os.O_WRONLY | os.O_APPEND)
        os.write(self._history_descriptor, json.dumps(event).encode() + b"\n")

    def read_history(self) -> list[Event]:
        with self._history_path.open("rb") as file:
            file.seek(self._history_offset)
            content = file.read()
        content = content[: content.rfind(b"\n") + 1]
        self._history_offset += len(content)
        # SIGKILL can cut a write at a page boundary, and the next event then shares its line.
        for line in content.splitlines():
            self._history.append(event := json.loads(line[line.rfind(b'{"node"') :]))
            if event["event"] == "start":
                self._last_events.pop(event["node"], None)
            self._last_events.setdefault(event["node"], {})[event["event"]] = event
        return self._history

    def find_last_event(self, node_name: str, event_name: str) -> Event | None:
        """Return the node's newest such event since its last start."""
        self.read_history()
        return self._last_events.get(node_name, {}).get(event_name)

    def find_events(self, **fields: object) -> list[Event]:
        return [event for event in self.read_history() if fields.items() <= event.items()]
