"""The status of a local run, from its servers' status files and its launcher's lock."""

from pathlib import Path

from duotrain.errors import ConfigError
from duotrain.inspection.status import RunStatus, get_effective_state, interpret_status
from duotrain.launcher.run_directory import HELPER, ORCHESTRATOR, RunDirectory
from duotrain.monitoring.status_files import read_node_status


def get_run_status(run_directory: Path) -> RunStatus:
    """Return the status of a local run: the orchestrator's, or a wait for the orchestrator."""
    run = RunDirectory(run_directory)
    launcher_start_time = run.get_launcher_start_time()
    orchestrator = read_node_status(run.path / ORCHESTRATOR)
    helper = read_node_status(run.path / HELPER)
    status = orchestrator or helper
    if status is None:
        if not run.lock_path.exists():
            raise ConfigError(f"{run.path} holds no run; pass the --run-dir of `duotrain local`")
        state = "stopped" if launcher_start_time is None else "starting"
        return RunStatus(party=ORCHESTRATOR, state=state)
    state = (
        get_effective_state(orchestrator, run.path / ORCHESTRATOR) if orchestrator else "stopped"
    )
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
    if helper is not None:
        status.uncopied_record_count = status.uncopied_record_count or helper.uncopied_record_count
    return interpret_status(status, state, run.path)
