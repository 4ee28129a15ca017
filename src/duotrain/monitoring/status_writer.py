"""The thread that does a monitor's file I/O, so that a slow or full disk never delays a step."""

import contextlib
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from duotrain.monitoring.status_files import (
    EVENTS_FILE,
    PROGRESS_FILE,
    STATUS_FILE,
    TIMING_FILE,
    NodeStatus,
    append_json_lines,
    write_atomically,
)

HEARTBEAT_INTERVAL_SECONDS = 5.0
MAX_QUEUED_ENTRIES = 4096


class StatusWriter:
    """get_derived_state returns the part of the status that changes without `mark_changed`."""

    def __init__(
        self,
        party_name: str,
        directory: Path,
        interval_seconds: float,
        get_status: Callable[[], NodeStatus],
        get_derived_state: Callable[[], object],
    ) -> None:
        self._party_name = party_name
        self._directory = directory
        self._interval_seconds = interval_seconds
        self._get_status = get_status
        self._get_derived_state = get_derived_state
        self._queues: dict[str, deque[dict[str, Any]]] = {
            name: deque(maxlen=MAX_QUEUED_ENTRIES)
            for name in (EVENTS_FILE, PROGRESS_FILE, TIMING_FILE)
        }
        self._written_state: object = None
        self._status_written_at = 0.0
        self._has_changed = True
        self._is_closing = False
        self._wakeup = threading.Event()

    def start_thread(self, before_write: Callable[[], None]) -> threading.Thread:
        """The thread calls before_write once per interval, until `request_stop`."""

        def run_loop() -> None:
            while not self._is_closing:
                before_write()
                self.write_files()
                self._wakeup.wait(self._interval_seconds)
                self._wakeup.clear()
            self.write_files()

        thread = threading.Thread(target=run_loop, name="monitor", daemon=True)
        thread.start()
        return thread

    def request_stop(self) -> None:
        """Make the thread write once more and end."""
        self._is_closing = True
        self._wakeup.set()

    def append_entry(self, file_name: str, entry: dict[str, Any]) -> None:
        self._queues[file_name].append(entry)

    def mark_changed(self, is_urgent: bool = False) -> None:
        """Have the status written at the end of the interval, or at once if is_urgent."""
        self._has_changed = True
        if is_urgent:
            self._wakeup.set()

    def write_files(self) -> None:
        """Write what has changed. On a full disk, entries are dropped and the node continues."""
        now, state = time.monotonic(), self._get_derived_state()
        if self._written_state != state:
            self._written_state, self._has_changed = state, True
        if self._has_changed or now - self._status_written_at >= HEARTBEAT_INTERVAL_SECONDS:
            self._has_changed, self._status_written_at = False, now
            with contextlib.suppress(OSError):
                content = msgspec.json.encode(self._get_status())
                write_atomically(self._directory / STATUS_FILE, content)
        for file_name, queue in self._queues.items():
            if entries := [queue.popleft() for _ in range(len(queue))]:
                with contextlib.suppress(OSError):
                    append_json_lines(self._directory / file_name, entries)
                if file_name == EVENTS_FILE:
                    with contextlib.suppress(OSError):
                        _print_events(self._party_name, entries)


def _print_events(party_name: str, entries: list[dict[str, Any]]) -> None:
    """Copy the events that an operator may have to act on to standard error."""
    for entry in entries:
        if entry["event"] in ("refusal", "waiting", "stall", "recovery", "warning", "failed_check"):
            timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(entry["time"]))
            fields = " ".join(
                f"{key}={value}" for key, value in entry.items() if key not in ("time", "event")
            )
            print(f"{timestamp} {party_name} {entry['event']}: {fields}", file=sys.stderr)
