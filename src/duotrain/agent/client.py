"""The Python API for agents, which `duotrain.api` exports and the commands call."""

import os
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from duotrain.agent.approver import Decision
from duotrain.agent.audit_log import find_statement
from duotrain.agent.control import DecisionRequest, send_decision
from duotrain.agent.run_list import RunInfo, is_agent_running, read_run_list
from duotrain.agent.settings import Member
from duotrain.agent.statements import Amendment, Rewind, Submission
from duotrain.agent.submitter import (
    check_run_id,
    create_submissions,
    send_proposals,
    send_verification,
)
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError, DuotrainError
from duotrain.storage.state_directory import translate_path_errors

PathLike = str | os.PathLike[str]
DEFAULT_CONSORTIUM_PATH = "consortium.toml"
POLL_INTERVAL_SECONDS = 0.2
UNKNOWN_RUN_TIMEOUT_SECONDS = 40.0
"""An agent takes 30 s to notice a silent partition."""


@translate_path_errors()
def submit_job(
    job_path: PathLike,
    identity_directory: PathLike,
    dataset: str,
    *,
    sweep: Mapping[str, Sequence[object]] | None = None,
    trial: bool = False,
    consortium_path: PathLike = DEFAULT_CONSORTIUM_PATH,
) -> list[str]:
    """Submit one run per combination of `sweep`, such as {"training.optimizer.lr": [0.01, 0.03]}.

    A `trial` run releases only its final metrics. Return the run IDs once both servers' agents
    have stored the submissions.
    """
    from duotrain.agent.sweep import expand_sweep

    member = Member(Path(identity_directory), Path(consortium_path))
    jobs = expand_sweep(Path(job_path), sweep or {}, trial)
    return send_proposals(member, create_submissions(member, dataset, jobs))


@translate_path_errors()
def submit_verification(
    run_id: str,
    identity_directory: PathLike,
    *,
    consortium_path: PathLike = DEFAULT_CONSORTIUM_PATH,
) -> str:
    """Submit the verification of a finished run. It finishes only if every bank's replay passes."""
    member = Member(Path(identity_directory), Path(consortium_path))
    return send_verification(member, check_run_id(run_id))


@translate_path_errors()
def amend_run(
    run_id: str,
    identity_directory: PathLike,
    *,
    release_step: int | None = None,
    rewind_hash: str | None = None,
    rewind_count: int | None = None,
    lost_release_step: int | None = None,
    consortium_path: PathLike = DEFAULT_CONSORTIUM_PATH,
) -> str:
    """Propose to start a run's nodes again, with an early release or a rewind if given.

    Return the amendment's ID, which every party's operator must approve.
    """
    has_rewind_options = {rewind_hash, rewind_count, lost_release_step} != {None}
    if has_rewind_options and None in (rewind_hash, rewind_count):
        raise ConfigError("a rewind needs its record hash and its count; see the halt message")
    check_run_id(run_id)
    table = RunTable(run_id, rewind_count or 0, rewind_hash, release_step, lost_release_step)
    rewind = Rewind(rewind_hash, table.rewind_count, lost_release_step) if rewind_hash else None
    member = Member(Path(identity_directory), Path(consortium_path))
    amendment = Amendment(
        party=member.name, run_id=run_id, release_step=release_step, rewind=rewind
    )
    return send_proposals(member, [amendment])[0]


@translate_path_errors()
def list_runs(state_directory: PathLike) -> list[RunInfo]:
    """Return the runs that the agent of `state_directory` knows, oldest first."""
    return read_run_list(Path(state_directory)).runs


@translate_path_errors()
def read_submitted_job(run_id: str, state_directory: PathLike) -> str:
    """Return the job file of a run, for its review before an approval."""
    read_run_list(Path(state_directory))  # Refuses a directory that is no agent's.
    signed = find_statement(Path(state_directory), check_run_id(run_id))
    if signed is None or not isinstance(statement := signed.decode_statement(), Submission):
        raise ConfigError(f"this agent has no run {run_id}; see `duotrain runs`")
    if statement.verified_run_id:
        return read_submitted_job(statement.verified_run_id, state_directory)
    return statement.job


@translate_path_errors()
def wait_for_runs(
    run_ids: str | Iterable[str], state_directory: PathLike, *, timeout_seconds: float | None = None
) -> list[RunInfo]:
    """Return the runs, in the order of `run_ids`, once none is pending, queued or training."""
    ids, started_at = list(map(check_run_id, _list_ids(run_ids))), time.monotonic()
    connected_at = started_at
    while True:
        runs = {run.id: run for run in list_runs(state_directory)}
        open_ids = [run_id for run_id in ids if run_id not in runs or runs[run_id].is_open]
        if not open_ids:
            return [runs[run_id] for run_id in ids]
        directory = Path(state_directory)
        if not is_agent_running(directory) or read_run_list(directory).disconnected_servers:
            connected_at = time.monotonic()
        elif time.monotonic() > connected_at + UNKNOWN_RUN_TIMEOUT_SECONDS:
            for run_id in sorted(set(ids) - runs.keys()):
                raise ConfigError(f"this agent has no run {run_id}; see `duotrain runs`")
        if timeout_seconds is not None and time.monotonic() - started_at > timeout_seconds:
            raise DuotrainError(
                f"run {open_ids[0]} has not ended within {timeout_seconds} s; see `duotrain runs`"
            )
        time.sleep(POLL_INTERVAL_SECONDS)


@translate_path_errors()
def approve_runs(run_ids: str | Iterable[str], state_directory: PathLike) -> None:
    """Approve runs or amendments for the party whose agent runs in `state_directory`."""
    _send_decision("approve", run_ids, state_directory, "")


@translate_path_errors()
def reject_runs(run_ids: str | Iterable[str], state_directory: PathLike, reason: str = "") -> None:
    """Reject pending runs or amendments. Every party sees `reason`."""
    _send_decision("reject", run_ids, state_directory, reason)


@translate_path_errors()
def cancel_runs(run_ids: str | Iterable[str], state_directory: PathLike, reason: str = "") -> None:
    """End runs at every party, for good and without a release. Every party sees `reason`.

    Raise ConfigError if a release came first, or if no server's agent confirms the cancellation.
    """
    _send_decision("cancel", run_ids, state_directory, reason)


def _send_decision(
    decision: Decision, run_ids: str | Iterable[str], state_directory: PathLike, reason: str
) -> None:
    send_decision(Path(state_directory), DecisionRequest(decision, _list_ids(run_ids), reason))


def _list_ids(run_ids: str | Iterable[str]) -> list[str]:
    return [run_ids] if isinstance(run_ids, str) else list(run_ids)
