"""Publishes a node's state, events and timing for `status`, `report` and Prometheus.

The event loop only updates fields in memory. A thread does all file I/O, so a slow or full disk
never delays a step.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import os
import statistics
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Self, get_args

import msgspec

from duotrain.errors import DuotrainError
from duotrain.monitoring.status_files import (
    EVENTS_FILE,
    PROGRESS_FILE,
    STATUS_FILE,
    TIMING_FILE,
    NodeStatus,
    State,
    append_json_lines,
    encode_relative_path,
    read_node_status,
    write_atomically,
)
from duotrain.storage.atomic_file import (
    PRIVATE_DIRECTORY_MODE,
    create_directory,
    remove_abandoned_files,
    sync_ancestors,
)
from duotrain.storage.state_directory import DirectoryLock, translate_os_errors
from duotrain.system.exit_status import is_transient_error
from duotrain.system.internal_errors import describe_resource_error

if TYPE_CHECKING:
    from duotrain.config.consortium import Address

EventName = Literal[
    "start",
    "state",
    "dropped_attempt",
    "failed_check",
    "abort",
    "caught_up",
    "membership",
    "waiting",
    "stall",
    "refusal",
    "warning",
    "recovery",
    "certificate_reload",
]

HEARTBEAT_INTERVAL_SECONDS = 5.0
RATE_WINDOW_STEPS = 100
FIRST_WAIT_EVENT_SECONDS = 2.0
MIN_CLOCK_STEP_SECONDS = 0.05
MIN_STALL_SECONDS = 0.05
MAX_QUEUED_ENTRIES = 4096
MAX_NAMES_PER_EVENT = 20
MIN_OVERDUE_SECONDS = 3.0
MIN_SILO_OVERDUE_SECONDS = 6.0
"""Among 1,000 silos, a commit may take 5 s to reach one."""
OVERDUE_STEP_COUNT = 8
DEFAULT_STEP_SECONDS = 2.5
"""Applies until this process has seen enough commits to know the step time."""
CAUSE_SECONDS = 5.0
RUN_END_HINT_SECONDS = 30.0
SILO_RUN_END_HINT = (
    "if the run has ended, start both coordinators with --linger 3600 to get the model, "
    "or stop a spare replica with SIGTERM"
)
SERVER_RUN_END_HINT = "if the run has ended, stop this node with SIGTERM"
VALIDATION_DETAIL = "validating"
"""The detail of the state `training` while a validation runs. No commit is overdue then."""
_STEADY_STATES = ("training", "waiting")
_ACTIVE_STATES = ("connecting", "recovering", *_STEADY_STATES)


class _Cause(NamedTuple):
    party_name: str
    detail: str
    start_time: float
    expiry_time: float


class Monitor:
    """The observable state of one node process.

    `async with monitor:` locks the state directory for the whole node, and publishes the state.
    """

    def __init__(
        self,
        party_name: str,
        role: str,
        state_directory: Path,
        total_steps: int,
        metrics_address: Address | None = None,
        write_interval_seconds: float = 0.1,
        consortium_path: Path | None = None,
        identity_path: Path | None = None,
    ) -> None:
        self.party_name = party_name
        self.role = role
        self.state_directory = state_directory
        self.total_steps = total_steps
        self.event_counts: Counter[str] = Counter(dict.fromkeys(get_args(EventName), 0))
        self.seconds_by_phase: dict[str, float] = {}
        self.bytes_by_link: dict[str, int] = {}
        self.round_count = 0
        self.get_uncopied_record_count: Callable[[], int] = lambda: 0
        self._metrics_address = metrics_address
        self._consortium_path = encode_relative_path(consortium_path, state_directory)
        self._identity_path = encode_relative_path(identity_path, state_directory)
        self._write_interval_seconds = write_interval_seconds
        self._started_at = time.time()
        self._clock_offset = self._started_at - time.monotonic()
        self._state: State = "starting"
        self._detail = ""
        self._waiting_since: dict[str, float] = {}
        self._next_wait_event_seconds = FIRST_WAIT_EVENT_SECONDS
        self.committed_step = 0
        self.head_index = -1
        self._dropped_attempt_count = 0
        self._commit_times: deque[tuple[float, int]] = deque(maxlen=RATE_WINDOW_STEPS + 1)
        self._has_trained = False
        self._previous_step_seconds = DEFAULT_STEP_SECONDS
        self._progress_time: float | None = None
        self._validation_end_time = 0.0
        self._validation_seconds = 0.0  # Since the last commit or failed attempt.
        self._validation_update_time = 0.0
        self._cause: _Cause | None = None
        self._written_state: object = None
        self._child_process_ids: list[int] = []
        self._queues: dict[str, deque[dict[str, Any]]] = {
            name: deque(maxlen=MAX_QUEUED_ENTRIES)
            for name in (EVENTS_FILE, PROGRESS_FILE, TIMING_FILE)
        }
        self._next_progress_time = 0.0
        self._status_written_at = 0.0
        self._has_changed = True
        self._is_closing = False
        self._wakeup = threading.Event()
        self._resources = contextlib.ExitStack()

    async def __aenter__(self) -> Self:
        with contextlib.ExitStack() as resources:
            with translate_os_errors(self.state_directory):
                create_directory(self.state_directory, PRIVATE_DIRECTORY_MODE)
                sync_ancestors(self.state_directory)  # Another process may have created it.
            resources.callback(DirectoryLock(self.state_directory).release)
            remove_abandoned_files(self.state_directory)
            if previous_status := read_node_status(self.state_directory):
                self.committed_step = previous_status.committed_step
                self._dropped_attempt_count = previous_status.dropped_attempt_count
            self.record_event("start", process_id=os.getpid())
            writer = threading.Thread(target=self._run_writer, name="monitor", daemon=True)
            writer.start()
            resources.callback(writer.join, HEARTBEAT_INTERVAL_SECONDS)
            self._resources = resources.pop_all()
        if self._metrics_address is not None:
            from duotrain.monitoring.metrics_server import serve_metrics

            try:
                self._resources.enter_context(serve_metrics(self, self._metrics_address))
            except Exception as error:
                await self.__aexit__(type(error), error, None)
                raise
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is None:
            self.set_state("finished")
        elif isinstance(error, asyncio.CancelledError):
            self.set_state("finished" if self._state == "finished" else "stopped")
        elif isinstance(error, DuotrainError):
            self.set_state("failed", detail=str(error))
        elif is_transient_error(error):
            self.set_state("failed", detail=describe_resource_error(error))
        else:
            # The message of an unexpected exception may quote a protected value.
            self.set_state("failed", detail=f"internal error ({type(error).__name__})")
        self._next_progress_time = 0.0
        self._record_progress()
        self._is_closing = True
        self._wakeup.set()
        self._resources.close()

    def set_state(
        self,
        state: State,
        waiting_for: Sequence[str] = (),
        detail: str = "",
        waited_seconds: Mapping[str, float] | None = None,
    ) -> None:
        """Set the state. A party that stays in `waiting_for` keeps its waiting time.

        `waited_seconds` backdates the wait for a party that is new in `waiting_for`.

        Once a step has committed while this process was training, and so after its start-up, a
        party that leaves `waiting_for` is logged as a stall.
        """
        now = time.monotonic()
        if self._progress_time is None and state in _STEADY_STATES:
            self._progress_time = now
        if self._detail == VALIDATION_DETAIL:
            self._validation_end_time = now
            self._validation_seconds += now - self._validation_update_time
        self._validation_update_time = now
        if detail not in ("", VALIDATION_DETAIL):  # Only this tells a worker of failed attempts.
            self._reset_validation_seconds()
        previous_state, self._state, self._detail = self._state, state, detail
        previous_waits = self._waiting_since
        self._waiting_since = {
            name: previous_waits.get(name, now - (waited_seconds or {}).get(name, 0.0))
            for name in waiting_for
        }
        for name, since in previous_waits.items() if self._has_trained else ():
            if name not in self._waiting_since and now - since >= MIN_STALL_SECONDS:
                self.record_event("stall", party=name, seconds=round(now - since, 3))
        if not waiting_for and not self._find_cause():
            self._next_wait_event_seconds = FIRST_WAIT_EVENT_SECONDS
        self._has_changed = True
        is_steady = state in _STEADY_STATES and previous_state in _STEADY_STATES
        if state != previous_state and not is_steady:
            self.record_event("state", state=state, step=self.committed_step, detail=detail)
            if state in ("finished", "failed"):
                self._wakeup.set()

    def _reset_validation_seconds(self) -> None:
        self._validation_seconds, self._validation_update_time = 0.0, time.monotonic()

    def record_cause(self, party_name: str, detail: str) -> None:
        """Name only this party, until a commit or until CAUSE_SECONDS pass without a call.

        This is for a fault that would otherwise show as reconnections or as other late parties.
        """
        now, cause = time.monotonic(), self._find_cause()
        start_time = cause.start_time if cause else now
        self._cause = _Cause(party_name, detail, start_time, now + CAUSE_SECONDS)

    def clear_cause(self) -> None:
        self._cause = None

    def get_overdue_threshold(self) -> float:
        """Return the seconds without a commit after which the next one is overdue."""
        min_seconds = MIN_SILO_OVERDUE_SECONDS if self.role == "silo" else MIN_OVERDUE_SECONDS
        return max(min_seconds, OVERDUE_STEP_COUNT * self._estimate_step_seconds())

    def record_commit(self, step: int) -> None:
        """Report that both servers hold `step`.

        After a jump, the rate starts a new window, except at a worker, which only gets samples.
        """
        if step == self.committed_step:
            return
        is_sample = self.role == "worker" and step > self.committed_step
        is_jump = step != self.committed_step + 1 and not is_sample
        if is_jump:
            self._previous_step_seconds = self._estimate_step_seconds()
            self._commit_times.clear()
        self._commit_times.append((time.monotonic(), step))
        self._has_trained = self._has_trained or self._state in _STEADY_STATES
        self.committed_step = step
        self._progress_time, self._cause = time.monotonic(), None
        self._reset_validation_seconds()
        self._has_changed = True
        self._record_progress(is_jump)

    def record_head(self, index: int) -> None:
        """Report that both servers hold the record `index`, which need not be a step."""
        if index != self.head_index and self._progress_time is not None:
            self._progress_time = time.monotonic()
            self._reset_validation_seconds()
        self.head_index = index

    def record_event(self, event: EventName, **fields: object) -> None:
        """Append an entry to events.jsonl. `fields` must not hold a protected value."""
        self.event_counts[event] += 1
        self._queues[EVENTS_FILE].append({"time": time.time(), "event": event, **fields})

    def record_dropped_attempt(self, attempt_id: bytes, kind: str, step: int) -> None:
        """Log and count an attempt that ended at this node before its commit."""
        self._dropped_attempt_count += 1
        self._reset_validation_seconds()
        self._has_changed = True
        count = self._dropped_attempt_count
        self.record_event(
            "dropped_attempt", attempt=attempt_id.hex(), kind=kind, step=step, count=count
        )

    def record_timing(
        self,
        step: int,
        seconds_by_phase: Mapping[str, float],
        bytes_by_link: Mapping[str, int],
        round_count: int,
    ) -> None:
        """Append the cost of one step to timing.jsonl and add it to the totals."""
        for phase, seconds in seconds_by_phase.items():
            self.seconds_by_phase[phase] = self.seconds_by_phase.get(phase, 0.0) + seconds
        for link, size_bytes in bytes_by_link.items():
            self.bytes_by_link[link] = self.bytes_by_link.get(link, 0) + size_bytes
        self.round_count += round_count
        self._queues[TIMING_FILE].append(
            {
                "step": step,
                "seconds_by_phase": dict(seconds_by_phase),
                "bytes_by_link": dict(bytes_by_link),
                "round_count": round_count,
            }
        )

    def set_process_ids(self, process_ids: Iterable[int]) -> None:
        """Publish the IDs of this node's child processes."""
        self._child_process_ids = [pid for pid in process_ids if pid != os.getpid()]
        self._has_changed = True
        self._wakeup.set()

    def get_status(self) -> NodeStatus:
        """Return a snapshot of the current state. Any thread may call this."""
        clock_offset = time.time() - time.monotonic()
        if abs(clock_offset - self._clock_offset) > MIN_CLOCK_STEP_SECONDS:
            self._clock_offset = clock_offset
        state, detail, waiting_since = self._get_effective_state()
        stall_time = self._find_stall_time()
        return NodeStatus(
            party=self.party_name,
            role=self.role,
            state=state,
            detail=detail,
            committed_step=self.committed_step,
            total_steps=self.total_steps,
            steps_per_minute=self._compute_steps_per_minute(),
            waiting_since={
                name: since + self._clock_offset for name, since in waiting_since.items()
            },
            process_id=os.getpid(),
            child_process_ids=self._child_process_ids,
            started_at=self._started_at,
            updated_at=time.time(),
            dropped_attempt_count=self._dropped_attempt_count,
            uncopied_record_count=self.get_uncopied_record_count(),
            consortium_path=self._consortium_path,
            identity_path=self._identity_path,
            stalled_since=None if stall_time is None else stall_time + self._clock_offset,
        )

    def _get_effective_state(self) -> tuple[State, str, dict[str, float]]:
        """Return the state, detail and waits. They also change without a call of set_state."""
        state, detail, waiting_since = self._state, self._detail, self._waiting_since
        if state in _ACTIVE_STATES and (cause := self._find_cause()):
            return "waiting", cause.detail, {cause.party_name: cause.start_time}
        if state == "training" and self._find_stall_time() is not None:
            return "waiting", detail or "the next commit is overdue", waiting_since
        if state == "connecting" and _get_longest_wait(waiting_since) >= RUN_END_HINT_SECONDS:
            detail = detail or (SILO_RUN_END_HINT if self.role == "silo" else SERVER_RUN_END_HINT)
        return state, detail, waiting_since

    def _find_cause(self) -> _Cause | None:
        cause = self._cause
        return cause if cause and time.monotonic() < cause.expiry_time else None

    def _find_stall_time(self) -> float | None:
        """Return the time of the last commit if the next one is overdue.

        The end of a validation may reach this node before its commit does. The running time of
        a validation that has not failed is added, because it is not part of the wait.
        """
        since = self._progress_time
        if since is None or self._state not in _ACTIVE_STATES or self._detail == VALIDATION_DETAIL:
            return None
        seconds = time.monotonic() - max(since, self._validation_end_time)
        is_overdue = seconds >= MIN_OVERDUE_SECONDS and seconds >= self.get_overdue_threshold()
        return since + self._validation_seconds if is_overdue else None

    def _estimate_step_seconds(self) -> float:
        pairs = itertools.pairwise(self._commit_times.copy())
        samples = [(end[0] - start[0]) / (end[1] - start[1]) for start, end in pairs]
        if len(samples) < 2:  # A single interval may span an outage.
            samples.append(self._previous_step_seconds)
        return statistics.median_low(samples)

    def _compute_steps_per_minute(self) -> float:
        """Return the rate over the window. It decays while the next commit is overdue."""
        times = self._commit_times.copy()
        if len(times) < 2 or times[-1][0] <= times[0][0]:
            return 0.0
        (first_time, first_step), (last_time, last_step) = times[0], times[-1]
        seconds = last_time - first_time
        if self._state not in ("finishing", "finished", "stopped"):
            seconds = max(seconds, time.monotonic() - first_time - seconds / (len(times) - 1))
        return 60 * (last_step - first_step) / seconds

    def _record_progress(self, is_jump: bool = False) -> None:
        """Sample the step for throughput plots, at intervals that grow from 0.5 s to 60 s."""
        now = time.time()
        if is_jump or now >= self._next_progress_time:
            sample = {"time": now, "step": self.committed_step}
            self._queues[PROGRESS_FILE].append(sample | {"is_jump": True} if is_jump else sample)
            self._next_progress_time = now + min(60.0, max(0.5, (now - self._started_at) / 50))

    def _record_long_wait(self) -> None:
        """Log the late parties each time that the longest wait has doubled."""
        _, detail, waiting_since = self._get_effective_state()
        seconds = _get_longest_wait(waiting_since)
        if seconds >= self._next_wait_event_seconds:
            self._next_wait_event_seconds = 2 * seconds
            self.record_event(
                "waiting",
                parties=sorted(waiting_since)[:MAX_NAMES_PER_EVENT],
                party_count=len(waiting_since),
                seconds=round(seconds, 1),
                **({"detail": detail} if detail else {}),
            )

    def _run_writer(self) -> None:
        while not self._is_closing:
            self._record_long_wait()
            self._write_files()
            self._wakeup.wait(self._write_interval_seconds)
            self._wakeup.clear()
        self._write_files()

    def _write_files(self) -> None:
        """Write what has changed. On a full disk, entries are dropped and the node continues."""
        now = time.monotonic()
        state = self._get_effective_state(), self.get_uncopied_record_count()
        if self._written_state != state:
            self._written_state, self._has_changed = state, True
        if self._has_changed or now - self._status_written_at >= HEARTBEAT_INTERVAL_SECONDS:
            self._has_changed, self._status_written_at = False, now
            with contextlib.suppress(OSError):
                content = msgspec.json.encode(self.get_status())
                write_atomically(self.state_directory / STATUS_FILE, content)
        for file_name, queue in self._queues.items():
            if entries := [queue.popleft() for _ in range(len(queue))]:
                with contextlib.suppress(OSError):
                    append_json_lines(self.state_directory / file_name, entries)
                if file_name == EVENTS_FILE:
                    with contextlib.suppress(OSError):
                        _print_events(self.party_name, entries)


def _get_longest_wait(waiting_since: Mapping[str, float]) -> float:
    now = time.monotonic()
    return now - min(waiting_since.values(), default=now)


def _print_events(party_name: str, entries: list[dict[str, Any]]) -> None:
    """Copy the events that an operator may have to act on to standard error."""
    for entry in entries:
        if entry["event"] in ("refusal", "waiting", "stall", "recovery", "warning", "failed_check"):
            timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(entry["time"]))
            fields = " ".join(
                f"{key}={value}" for key, value in entry.items() if key not in ("time", "event")
            )
            print(f"{timestamp} {party_name} {entry['event']}: {fields}", file=sys.stderr)
