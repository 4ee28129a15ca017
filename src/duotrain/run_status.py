"""Interprets the monitoring files of one node or of a local run, for `duotrain status`."""

import time
from collections import Counter
from pathlib import Path

import msgspec
import psutil

from duotrain.errors import ConfigError
from duotrain.launcher.run_directory import HELPER, ORCHESTRATOR, RunDirectory
from duotrain.nodes.monitor import HEARTBEAT_INTERVAL_SECONDS
from duotrain.nodes.status_files import TIMING_FILE, NodeStatus, read_json_lines, read_node_status

UNRESPONSIVE_AFTER_SECONDS = 4 * HEARTBEAT_INTERVAL_SECONDS
TIMING_WINDOW_STEPS = 100
_START_TIME_TOLERANCE_SECONDS = 60.0
"""The operating system's process start times move when the wall clock is adjusted."""


class RunStatus(msgspec.Struct, kw_only=True):
    """The output of `duotrain status --json`."""

    party: str
    state: str
    committed_step: int = 0
    stop_step: int | None = None
    steps_per_minute: float = 0.0
    remaining_seconds: float | None = None
    waiting_for: list[str] = []
    waiting_seconds: dict[str, float] = {}
    detail: str = ""


class StepTiming(msgspec.Struct):
    """The mean cost of a node's last `step_count` steps."""

    step_count: int
    seconds_by_phase: dict[str, float]
    bytes_by_link: dict[str, float]
    round_count: float


def get_party_status(state_directory: Path) -> RunStatus:
    """Return the status of the node that uses `state_directory` on this machine."""
    status = read_node_status(state_directory)
    if status is None:
        raise ConfigError(
            f"{state_directory} has no status file; pass the --state-dir of a node that has started"
        )
    return _interpret_status(status, _get_effective_state(status))


def get_run_status(run_directory: Path) -> RunStatus:
    """Return the status of a local run: the orchestrator's, or a wait for the orchestrator."""
    run = RunDirectory(run_directory)
    launcher_start_time = run.get_launcher_start_time()
    orchestrator = read_node_status(run.path / ORCHESTRATOR)
    status = orchestrator or read_node_status(run.path / HELPER)
    if status is None:
        if not run.lock_path.exists():
            raise ConfigError(f"{run.path} holds no run; pass the --run-dir of `duotrain local`")
        state = "stopped" if launcher_start_time is None else "starting"
        return RunStatus(party=ORCHESTRATOR, state=state)
    state = _get_effective_state(orchestrator) if orchestrator else "stopped"
    if launcher_start_time is not None:
        if status.started_at < launcher_start_time:
            state = "starting"
            status.waiting_since, status.detail = {}, ""
        elif state == "finished":
            state = "finishing"
        elif state in ("stopped", "unresponsive", "failed"):
            state = "waiting"
            status.waiting_since = {ORCHESTRATOR: status.updated_at}
    return _interpret_status(status, state)


def get_step_timing(state_directory: Path) -> StepTiming | None:
    """Return the mean cost of the node's recent steps, or None if it has recorded none."""
    entries = read_json_lines(state_directory / TIMING_FILE)[-TIMING_WINDOW_STEPS:]
    if not entries:
        return None

    def compute_means(key: str) -> dict[str, float]:
        totals: Counter[str] = Counter()
        for entry in entries:
            totals.update(entry[key])
        return {name: total / len(entries) for name, total in totals.items()}

    return StepTiming(
        len(entries),
        compute_means("seconds_by_phase"),
        compute_means("bytes_by_link"),
        sum(entry["round_count"] for entry in entries) / len(entries),
    )


def _get_effective_state(status: NodeStatus) -> str:
    """Return the reported state, unless the process has since been killed, paused or hung."""
    if status.state in ("finished", "failed", "stopped"):
        return status.state
    try:
        process = psutil.Process(status.process_id)
        is_same_process = process.create_time() < status.started_at + _START_TIME_TOLERANCE_SECONDS
        process_state = process.status()
    except psutil.Error:
        return "stopped"
    if not is_same_process or process_state == psutil.STATUS_ZOMBIE:
        return "stopped"
    is_silent = time.time() - status.updated_at > UNRESPONSIVE_AFTER_SECONDS
    return "unresponsive" if is_silent or process_state == psutil.STATUS_STOPPED else status.state


def _interpret_status(status: NodeStatus, state: str) -> RunStatus:
    now = time.time()
    waiting_since = {} if state in ("stopped", "unresponsive") else status.waiting_since
    has_rate = state == status.state or state == "finishing"
    rate = status.steps_per_minute if has_rate else 0.0
    remaining_steps = max(0, status.total_steps - status.committed_step)
    is_advancing = rate > 0 and state in ("training", "waiting")
    return RunStatus(
        party=status.party,
        state=state,
        committed_step=status.committed_step,
        stop_step=status.total_steps,
        steps_per_minute=round(rate, 2),
        remaining_seconds=round(60 * remaining_steps / rate, 1) if is_advancing else None,
        # A worker is named "<server>/worker-<index>", and a party name has no slash.
        waiting_for=sorted({name.partition("/")[0] for name in waiting_since}),
        waiting_seconds={name: round(now - since, 1) for name, since in waiting_since.items()},
        detail=status.detail,
    )
