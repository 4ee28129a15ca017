"""Publishes a node's state, events and timing for `status`, `report` and Prometheus.

The event loop only updates fields in memory. The thread of `StatusWriter` does all file I/O.
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import os
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Literal, NamedTuple, Self, get_args

from duotrain.errors import DuotrainError
from duotrain.monitoring.commit_progress import CommitProgress
from duotrain.monitoring.status_files import (
    EVENTS_FILE,
    PROGRESS_FILE,
    TIMING_FILE,
    NodeStatus,
    State,
    encode_relative_path,
    read_dropped_attempt_count,
    read_node_status,
)
from duotrain.monitoring.status_writer import HEARTBEAT_INTERVAL_SECONDS, StatusWriter
from duotrain.storage.atomic_file import (
    PRIVATE_DIRECTORY_MODE,
    create_directory,
    remove_abandoned_files,
    sync_ancestors,
)
from duotrain.storage.state_directory import DirectoryLock, translate_os_errors
from duotrain.system.concurrency import run_in_daemon_thread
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

FIRST_WAIT_EVENT_SECONDS = 2.0
MIN_CLOCK_STEP_SECONDS = 0.05
MIN_STALL_SECONDS = 0.05
MAX_NAMES_PER_EVENT = 20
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


class _ReportedState(NamedTuple):
    """One call of `set_state`. It is replaced as a whole, because other threads read it."""

    state: State
    detail: str
    waiting_since: dict[str, float]


@dataclasses.dataclass
class _ProcessInfo:
    """The fields of the status that describe the process, and not its progress."""

    total_steps: int
    consortium_path: str
    identity_path: str
    rewind_count: int
    replica_index: int
    started_at: float
    child_process_ids: list[int]


class MetricTotals:
    """The counters since the start of the process."""

    def __init__(self) -> None:
        self.event_counts: Counter[str] = Counter(dict.fromkeys(get_args(EventName), 0))
        self.seconds_by_phase: dict[str, float] = {}
        self.bytes_by_link: dict[str, int] = {}
        self.round_count = 0

    def add_step(
        self,
        seconds_by_phase: Mapping[str, float],
        bytes_by_link: Mapping[str, int],
        round_count: int,
    ) -> None:
        for phase, seconds in seconds_by_phase.items():
            self.seconds_by_phase[phase] = self.seconds_by_phase.get(phase, 0.0) + seconds
        for link, size_bytes in bytes_by_link.items():
            self.bytes_by_link[link] = self.bytes_by_link.get(link, 0) + size_bytes
        self.round_count += round_count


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
        rewind_count: int = 0,
        replica_index: int = 0,
    ) -> None:
        self.party_name = party_name
        self.role = role
        self.state_directory = state_directory
        self.totals = MetricTotals()
        self.get_uncopied_record_count: Callable[[], int] = lambda: 0
        self._metrics_address = metrics_address
        self._process_info = _ProcessInfo(
            total_steps,
            encode_relative_path(consortium_path, state_directory),
            encode_relative_path(identity_path, state_directory),
            rewind_count,
            replica_index,
            started_at=time.time(),
            child_process_ids=[],
        )
        self._clock_offset = self._process_info.started_at - time.monotonic()
        self._reported = _ReportedState("starting", "", {})
        self._cause: _Cause | None = None
        self._progress = CommitProgress(role)
        self._has_trained = False
        self._dropped_attempt_count = 0
        self._next_wait_event_seconds = FIRST_WAIT_EVENT_SECONDS
        self._next_progress_time = 0.0
        self._writer = StatusWriter(
            party_name,
            state_directory,
            write_interval_seconds,
            self.get_status,
            lambda: (self._get_effective_state(), self.get_uncopied_record_count()),
        )
        self._resources = contextlib.ExitStack()

    @property
    def committed_step(self) -> int:
        return self._progress.step

    @property
    def head_index(self) -> int:
        return self._progress.head_index

    def _create_state_directory(self) -> None:
        with translate_os_errors(self.state_directory):
            create_directory(self.state_directory, PRIVATE_DIRECTORY_MODE)
            sync_ancestors(self.state_directory)  # Another process may have created it.

    async def __aenter__(self) -> Self:
        await run_in_daemon_thread(self._create_state_directory)
        with contextlib.ExitStack() as resources:
            resources.callback(DirectoryLock(self.state_directory).release)
            remove_abandoned_files(self.state_directory)
            if previous_status := read_node_status(self.state_directory):
                if previous_status.rewind_count == self._process_info.rewind_count:
                    self._progress.step = previous_status.committed_step
                self._dropped_attempt_count = previous_status.dropped_attempt_count
            else:
                self._dropped_attempt_count = read_dropped_attempt_count(self.state_directory)
            self.record_event("start", process_id=os.getpid())
            thread = self._writer.start_thread(self._record_long_wait)
            resources.callback(thread.join, HEARTBEAT_INTERVAL_SECONDS)
            self._resources = resources.pop_all()
        if self._metrics_address is not None:
            from duotrain.monitoring.metrics_server import serve_metrics

            try:
                server = serve_metrics(self.get_status, self.totals, self._metrics_address)
                self._resources.enter_context(server)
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
            self.set_state("finished" if self._reported.state == "finished" else "stopped")
        elif isinstance(error, DuotrainError):
            self.set_state("failed", detail=str(error))
        elif is_transient_error(error):
            self.set_state("failed", detail=describe_resource_error(error))
        else:
            # The message of an unexpected exception may quote a protected value.
            self.set_state("failed", detail=f"internal error ({type(error).__name__})")
        self._next_progress_time = 0.0
        self._record_progress()
        self._writer.request_stop()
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
        previous_state, previous_detail, previous_waits = self._reported
        was_validating = previous_detail == VALIDATION_DETAIL
        self._progress.record_state(state in _STEADY_STATES, was_validating, now)
        if detail not in ("", VALIDATION_DETAIL):  # Only this tells a worker of failed attempts.
            self._progress.record_failed_attempt(now)
        waiting_since = {
            name: previous_waits.get(name, now - (waited_seconds or {}).get(name, 0.0))
            for name in waiting_for
        }
        self._reported = _ReportedState(state, detail, waiting_since)
        for name, since in previous_waits.items() if self._has_trained else ():
            if name not in waiting_since and now - since >= MIN_STALL_SECONDS:
                self.record_event("stall", party=name, seconds=round(now - since, 3))
        if not waiting_for and not self._find_cause():
            self._next_wait_event_seconds = FIRST_WAIT_EVENT_SECONDS
        is_steady = state in _STEADY_STATES and previous_state in _STEADY_STATES
        is_new_state = state != previous_state and not is_steady
        if is_new_state:
            self.record_event("state", state=state, step=self.committed_step, detail=detail)
        self._writer.mark_changed(is_urgent=is_new_state and state in ("finished", "failed"))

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
        return self._progress.get_overdue_threshold()

    def record_commit(self, step: int) -> None:
        """Report that both servers hold `step`."""
        if step == self._progress.step:
            return
        is_jump = self._progress.record_commit(step, time.monotonic())
        self._has_trained = self._has_trained or self._reported.state in _STEADY_STATES
        self._cause = None
        self._writer.mark_changed()
        self._record_progress(is_jump)

    def record_head(self, index: int) -> None:
        """Report that both servers hold the record `index`, which need not be a step."""
        self._progress.record_head(index, time.monotonic())

    def record_event(self, event: EventName, **fields: object) -> None:
        """Append an entry to events.jsonl. `fields` must not hold a protected value."""
        self.totals.event_counts[event] += 1
        self._writer.append_entry(EVENTS_FILE, {"time": time.time(), "event": event, **fields})

    def record_dropped_attempt(self, attempt_id: bytes, kind: str, step: int) -> None:
        """Log and count an attempt that ended at this node before its commit."""
        self._dropped_attempt_count += 1
        self._progress.record_failed_attempt(time.monotonic())
        self._writer.mark_changed()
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
        self.totals.add_step(seconds_by_phase, bytes_by_link, round_count)
        self._writer.append_entry(
            TIMING_FILE,
            {
                "step": step,
                "seconds_by_phase": dict(seconds_by_phase),
                "bytes_by_link": dict(bytes_by_link),
                "round_count": round_count,
            },
        )

    def set_process_ids(self, process_ids: Iterable[int]) -> None:
        """Publish the IDs of this node's child processes."""
        self._process_info.child_process_ids = [pid for pid in process_ids if pid != os.getpid()]
        self._writer.mark_changed(is_urgent=True)

    def get_status(self) -> NodeStatus:
        """Return a snapshot of the current state. Any thread may call this."""
        clock_offset = time.time() - time.monotonic()
        if abs(clock_offset - self._clock_offset) > MIN_CLOCK_STEP_SECONDS:
            self._clock_offset = clock_offset
        state, detail, waiting_since = self._get_effective_state()
        stall_time = self._find_stall_time()
        has_ended = state in ("finishing", "finished", "stopped")
        return NodeStatus(
            party=self.party_name,
            role=self.role,
            replica_index=self._process_info.replica_index,
            state=state,
            detail=detail,
            committed_step=self.committed_step,
            rewind_count=self._process_info.rewind_count,
            total_steps=self._process_info.total_steps,
            steps_per_minute=self._progress.compute_steps_per_minute(has_ended, time.monotonic()),
            waiting_since={
                name: since + self._clock_offset for name, since in waiting_since.items()
            },
            process_id=os.getpid(),
            child_process_ids=self._process_info.child_process_ids,
            started_at=self._process_info.started_at,
            updated_at=time.time(),
            dropped_attempt_count=self._dropped_attempt_count,
            uncopied_record_count=self.get_uncopied_record_count(),
            consortium_path=self._process_info.consortium_path,
            identity_path=self._process_info.identity_path,
            stalled_since=None if stall_time is None else stall_time + self._clock_offset,
        )

    def _get_effective_state(self) -> tuple[State, str, dict[str, float]]:
        """Return the state, detail and waits. They also change without a call of set_state."""
        state, detail, waiting_since = self._reported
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
        state, detail, _ = self._reported
        if state not in _ACTIVE_STATES or detail == VALIDATION_DETAIL:
            return None
        return self._progress.find_stall_time(time.monotonic())

    def _record_progress(self, is_jump: bool = False) -> None:
        """Sample the step for throughput plots, at intervals that grow from 0.5 s to 60 s."""
        now = time.time()
        if is_jump or now >= self._next_progress_time:
            sample = {"time": now, "step": self.committed_step}
            entry = sample | {"is_jump": True} if is_jump else sample
            self._writer.append_entry(PROGRESS_FILE, entry)
            self._next_progress_time = now + min(
                60.0, max(0.5, (now - self._process_info.started_at) / 50)
            )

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


def _get_longest_wait(waiting_since: Mapping[str, float]) -> float:
    now = time.monotonic()
    return now - min(waiting_since.values(), default=now)
