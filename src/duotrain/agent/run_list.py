"""The rows of `duotrain runs`, which an agent keeps in a file of its state directory."""

from pathlib import Path
from typing import Any

import msgspec

from duotrain.agent.run_files import (
    RunFiles,
    get_run_files,
    is_locked,
    read_json_file,
)
from duotrain.agent.runs import OPEN_STATES, Run, RunState
from duotrain.agent.slots import SILO
from duotrain.agent.statements import Amendment, Rewind
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.monitoring.status_files import read_node_status
from duotrain.silo.state_files.release_store import read_intact_result

RUN_LIST_FILE_NAME = "runs.json"
AGENT_LOCK_FILE_NAME = "agent.lock"
ARRIVAL_TIMEOUT_SECONDS = 10.0
"""How long a command waits for a run that was confirmed a moment ago to reach this agent."""
_FETCH_HINT = "this machine lacks the result; `duotrain submit --amend` fetches it"


class PendingAmendment(msgspec.Struct, frozen=True):
    """An amendment that `duotrain approve` takes by its `id`."""

    id: str
    submitter: str
    release_step: int | None
    rewind: Rewind | None
    waiting_for: tuple[str, ...]


class RunInfo(msgspec.Struct, kw_only=True):
    """One run, as one party sees it. `state_dir` is that of this machine's first working node.

    Only a bank has a `model_digest` and `validation` metrics, once the run has finished.
    """

    id: str
    state: RunState
    waiting_for: list[str]
    reason: str
    state_dir: str
    model_digest: str | None = None
    committed_step: int = 0
    validation: dict[str, Any] = {}
    submitter: str
    submitted_at: float
    dataset: str | None
    sweep_id: str
    parameters: dict[str, str]
    verified_run_id: str | None
    amendments: list[PendingAmendment]

    @property
    def is_open(self) -> bool:
        """Whether the run may still train without an amendment."""
        return self.state in OPEN_STATES


class RunList(msgspec.Struct):
    disconnected_servers: list[str]
    runs: list[RunInfo]
    released_steps: dict[str, list[int]] = {}
    """By run ID, the value of `list_released_steps`. The list of release 0.3.0 has none."""


def list_released_steps(run: Run, files: RunFiles, party_name: str) -> list[int]:
    """Return the steps at which this machine's result.json is that of the run's final release.

    There are none if its nodes last ran before a rewind or a new release step.
    """
    revision = files.read_revision()
    is_current = revision is None or revision >= run.table_revision
    return sorted(run.list_finished_steps(party_name)) if is_current else []


def read_released_result(silo_directory: Path, released_steps: list[int]) -> dict[str, Any]:
    """Return result.json if it is that of the final release and has its model, or else {}."""
    result = read_intact_result(silo_directory)
    has_model = result.get("trial") or (silo_directory / MODEL_FILE_NAME).exists()
    return result if has_model and result.get("steps") in released_steps else {}


def describe_run(run: Run, state_directory: Path, node_name: str) -> RunInfo:
    """Return what the statements say about `run`, and how its nodes ended on this machine."""
    submission, files = run.submission, get_run_files(state_directory, run.id)
    result = files.read_result(run.revision) if run.state in ("failed", "finished") else None
    verified_result = result.verified_result if result and run.state == "finished" else {}
    amendments = [
        PendingAmendment(
            proposal.id,
            statement.party,
            statement.release_step,
            statement.rewind,
            proposal.missing_parties,
        )
        for proposal in run.amendments
        if proposal.is_pending and isinstance(statement := proposal.statement, Amendment)
    ]
    job_files = get_run_files(state_directory, submission.verified_run_id or run.id)
    return RunInfo(
        id=run.id,
        state=run.state,
        waiting_for=list(run.proposal.missing_parties) if run.state == "pending" else [],
        reason=(result and result.reason) or run.reason,
        model_digest=verified_result.get("model_digest"),
        validation=verified_result.get("validation") or {},
        state_dir=str((job_files.path / node_name).relative_to(state_directory)),
        submitter=submission.party,
        submitted_at=submission.time,
        dataset=submission.dataset,
        sweep_id=submission.sweep_id,
        parameters=submission.parameters,
        verified_run_id=submission.verified_run_id,
        amendments=amendments,
    )


def read_run_list(state_directory: Path) -> RunList:
    """Return the agent's last list, with the current progress and results of its nodes."""
    run_list = read_json_file(state_directory / RUN_LIST_FILE_NAME, RunList)
    if run_list is None:
        if not is_agent_directory(state_directory):
            raise ConfigError(
                f"{state_directory} is no agent's state directory; "
                "pass the --state-dir of `duotrain agent`"
            )
        return RunList([], [])
    for info in run_list.runs:
        directory = state_directory.absolute() / info.state_dir
        info.state_dir = str(directory)
        if not info.verified_run_id and (status := read_node_status(directory)):
            info.committed_step = status.committed_step
            if info.state == "training":
                info.waiting_for = sorted(status.waiting_since)
                info.reason = info.reason or (status.detail if status.state == "failed" else "")
            elif info.state == status.state == "failed":
                # Another party's outcome may have stopped the runner before it stored this cause.
                info.reason = status.detail
        if info.state == "finished" and directory.name == SILO and not info.verified_run_id:
            steps = run_list.released_steps.get(info.id, [info.committed_step])
            if result := read_released_result(directory, steps):
                info.model_digest = result.get("model_digest")
                info.validation = result.get("validation") or {}
            else:
                info.reason = "; ".join(filter(None, [_FETCH_HINT, info.reason]))
    return run_list


def is_agent_directory(state_directory: Path) -> bool:
    return (state_directory / AGENT_LOCK_FILE_NAME).exists()


def is_agent_running(state_directory: Path) -> bool:
    return is_locked(state_directory / AGENT_LOCK_FILE_NAME)
