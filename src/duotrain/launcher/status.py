"""The status of a local run, from its servers' status files and its launcher's lock."""

import contextlib
from pathlib import Path
from typing import Any

from duotrain.commit.history import read_history_ends
from duotrain.errors import ConfigError, StorageError
from duotrain.inspection.status import RunStatus, get_effective_state, interpret_status
from duotrain.launcher.run_directory import HELPER, ORCHESTRATOR, RunDirectory
from duotrain.model_file import RESULT_FILE_NAME
from duotrain.monitoring.status_files import NodeStatus, read_node_status
from duotrain.silo.state_files.release_store import read_verified_result


def get_run_status(run_directory: Path) -> RunStatus:
    """Return the status of a local run: the orchestrator's, or a wait for the orchestrator."""
    run = RunDirectory(run_directory)
    launcher_start_time = run.get_launcher_start_time()
    orchestrator = read_node_status(directory := run.find_active_directory())
    helper = read_node_status(run.find_active_directory(HELPER))
    status = orchestrator or helper
    if status is None:
        if not run.lock_path.exists():
            raise ConfigError(f"{run.path} holds no run; pass the --run-dir of `duotrain local`")
        state = "stopped" if launcher_start_time is None else "starting"
        return RunStatus(party=ORCHESTRATOR, state=state)
    state = get_effective_state(orchestrator, directory) if orchestrator else "stopped"
    if launcher_start_time is not None:
        has_exited = state in ("stopped", "finished", "failed")
        if has_exited and status.started_at < launcher_start_time:
            state = "starting"
            status.waiting_since, status.detail = {}, ""
        elif state == "finished":
            state = "finishing"
        elif state in ("stopped", "unresponsive", "failed"):
            state = "waiting"
            status.waiting_since = {ORCHESTRATOR: status.updated_at}
    elif state == "stopped" and (failure := _find_failure(run)):
        state, status.detail = "failed", f"{failure.party}: {failure.detail}"
    if helper is not None:
        status.uncopied_record_count = status.uncopied_record_count or helper.uncopied_record_count
    return interpret_status(status, state, _find_own_result(run) if state == "finished" else {})


def _find_failure(run: RunDirectory) -> NodeStatus | None:
    """Return the status of a node whose error ended the last launcher."""
    with contextlib.suppress(OSError):
        launcher_start_time = run.lock_path.stat().st_mtime
        for directory in run.find_state_directories(includes_workers=True):
            status = read_node_status(directory)
            if status and status.state == "failed" and status.started_at >= launcher_start_time:
                return status
    return None


def _find_own_result(run: RunDirectory) -> dict[str, Any]:
    """Return a silo's result.json that is the output of a server's last record, or {}."""
    for server_name in ORCHESTRATOR, HELPER:
        with contextlib.suppress(StorageError):
            for entry in read_history_ends(run.find_active_directory(server_name)).entries[-1:]:
                for path in sorted(run.path.glob(f"*/{RESULT_FILE_NAME}")):
                    if result := read_verified_result(path.parent, entry.record_hash):
                        return result
    return {}
