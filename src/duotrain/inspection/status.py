"""Interprets the status file of one node, for `duotrain status`."""

import contextlib
import time
from pathlib import Path
from typing import Any

import msgspec
import psutil

from duotrain.commit.silo_head import read_current_slot
from duotrain.errors import ConfigError, StorageError
from duotrain.monitoring.status_files import NodeStatus, read_node_status
from duotrain.monitoring.status_writer import HEARTBEAT_INTERVAL_SECONDS
from duotrain.silo.state_files.release_store import read_verified_result
from duotrain.storage.state_directory import DirectoryLock

UNRESPONSIVE_AFTER_SECONDS = 4 * HEARTBEAT_INTERVAL_SECONDS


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
    dropped_attempt_count: int = 0
    validation: dict[str, float] = {}
    """The released model's metrics with their bounds, once finished. A server has none."""
    uncopied_record_count: int = 0


def get_party_status(state_directory: Path) -> RunStatus:
    """Return the status of the node that uses `state_directory` on this machine."""
    status = read_node_status(state_directory)
    if status is None:
        raise ConfigError(
            f"{state_directory} has no status file; pass the state directory of a node that has "
            "started, which in a local run is RUN/<party>"
        )
    state = get_effective_state(status, state_directory)
    result = _read_own_result(state_directory) if state == "finished" else {}
    return interpret_status(status, state, result)


def _read_own_result(state_directory: Path) -> dict[str, Any]:
    """Return result.json, or {} unless it is the output of the silo's head record."""
    with contextlib.suppress(StorageError):
        if slot := read_current_slot(state_directory):
            return read_verified_result(state_directory, slot.head.record_hash)
    return {}


def get_effective_state(status: NodeStatus, state_directory: Path) -> str:
    """Return the reported state, unless the process has since been killed, paused or hung."""
    if status.state in ("finished", "failed", "stopped"):
        return status.state
    if (process_id := DirectoryLock.find_holder(state_directory)) is None:
        return "stopped"
    process_state = None
    with contextlib.suppress(psutil.Error):  # The process may be in another container.
        process_state = psutil.Process(process_id).status()
    is_silent = time.time() - status.updated_at > UNRESPONSIVE_AFTER_SECONDS
    return "unresponsive" if is_silent or process_state == psutil.STATUS_STOPPED else status.state


def interpret_status(status: NodeStatus, state: str, result: dict[str, Any]) -> RunStatus:
    """Return `status` with the rate and the awaited parties that still apply in `state`."""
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
        dropped_attempt_count=status.dropped_attempt_count,
        validation=result.get("validation", {}),
        uncopied_record_count=status.uncopied_record_count,
    )
