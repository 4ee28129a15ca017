"""The commands that talk to agents: `submit`, `runs`, `approve`, `reject` and `cancel`."""

import re
import shlex
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Option

from duotrain.agent import client
from duotrain.agent.run_list import (
    ARRIVAL_TIMEOUT_SECONDS,
    RunInfo,
    is_agent_running,
    read_run_list,
)
from duotrain.agent.statements import replace_unprintable_characters
from duotrain.cli.display import create_console, create_table, print_json
from duotrain.cli.parameters import DEFAULT_CONSORTIUM, ConsortiumOption, IdentityOption, JsonOption
from duotrain.errors import ConfigError, DuotrainError
from duotrain.inspection.formatting import format_names

SHORT_ID_LENGTH = 12

AgentDirectoryOption = Annotated[
    Path, Option("--state-dir", help="The state directory of this party's agent.")
]
RunIdsArgument = Annotated[
    list[str], Argument(metavar="RUN_ID...", help="IDs from `duotrain runs`, or their beginnings.")
]
ReasonOption = Annotated[str, Option("--reason", help="A reason that every party sees.")]


def submit_runs(
    job: Annotated[Path | None, Argument(metavar="[JOB]", help="The job file.")] = None,
    *,
    identity: IdentityOption,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    dataset: Annotated[
        str | None, Option("--dataset", metavar="NAME", help="Its name in the banks' policies.")
    ] = None,
    set_options: Annotated[
        list[str] | None,
        Option(
            "--set",
            metavar="KEY=V1,V2",
            help="Submit a run for each value of this job key. Repeatable.",
        ),
    ] = None,
    is_trial: Annotated[
        bool, Option("--trial", help="Release only the final metrics, and no model.")
    ] = False,
    verified_id: Annotated[
        str | None,
        Option("--verify", metavar="RUN_ID", help="Submit the verification of this finished run."),
    ] = None,
    amended_id: Annotated[
        str | None,
        Option("--amend", metavar="RUN_ID", help="Propose to start this run's nodes again."),
    ] = None,
    release_step: Annotated[
        int | None,
        Option("--release-step", min=0, help="With --amend: end with the model of this step."),
    ] = None,
    rewind_hash: Annotated[
        str | None,
        Option("--rewind-to", metavar="RECORD_HASH", help="With --amend: from the halt message."),
    ] = None,
    rewind_count: Annotated[
        int | None, Option("--rewind-count", min=1, help="The --count of the halt message.")
    ] = None,
    lost_release_step: Annotated[
        int | None, Option("--lost-release", min=0, help="As in the halt message.")
    ] = None,
) -> None:
    """Submit runs to the consortium's agents, and print one ID per line."""
    has_job_options = bool(job or dataset or set_options or is_trial)
    has_table_options = {release_step, rewind_hash, rewind_count, lost_release_step} != {None}
    if job and dataset is not None and not (amended_id or verified_id or has_table_options):
        from duotrain.agent.sweep import parse_set_options

        sweep = parse_set_options(set_options or ())
        ids = client.submit_job(
            job, identity, dataset, sweep=sweep, trial=is_trial, consortium_path=consortium
        )
    elif verified_id and not (amended_id or has_job_options or has_table_options):
        ids = [client.submit_verification(verified_id, identity, consortium_path=consortium)]
    elif amended_id and not (verified_id or has_job_options):
        amendment_id = client.amend_run(
            amended_id,
            identity,
            release_step=release_step,
            rewind_hash=rewind_hash,
            rewind_count=rewind_count,
            lost_release_step=lost_release_step,
            consortium_path=consortium,
        )
        ids = [amendment_id]
    else:
        raise ConfigError(
            "pass JOB and --dataset, or --verify, or --amend; see `duotrain submit --help`"
        )
    print("\n".join(ids))


def print_runs(
    run_ids: Annotated[
        list[str] | None, Argument(metavar="[RUN_ID]...", help="Default: every run.")
    ] = None,
    *,
    state_directory: AgentDirectoryOption,
    is_json: JsonOption = False,
    waits: Annotated[
        bool, Option("--wait", help="First wait until they have ended. Fail unless they finish.")
    ] = False,
    shows_job: Annotated[bool, Option("--show-job", help="Print the job files instead.")] = False,
) -> None:
    """List the submitted runs: their states, whom they wait for and why a party refused."""
    runs = _select_runs(state_directory, run_ids)
    if not is_agent_running(state_directory):
        print("warning: the agent is not running, so the list may be outdated", file=sys.stderr)
    else:
        _warn_if_disconnected(state_directory, "the list may be outdated")
    awaited_ids = {run.id for run in runs if waits and (run_ids or run.is_open)}
    if waits:
        runs = client.wait_for_runs([run.id for run in runs], state_directory)
    if shows_job:
        for run in runs:
            lines = [f"# Run {run.id}", *([f"# {run.reason}"] if run.reason else [])]
            # str.splitlines also splits at characters that end no TOML comment, such as U+2028.
            lines += re.split(r"\r?\n", client.read_submitted_job(run.id, state_directory).rstrip())
            print(*map(replace_unprintable_characters, lines), sep="\n")
    elif is_json:
        for run in runs:
            print_json(run)
    else:
        headers = "Run", "State", "Step", "Submitter", "Job", "Waiting for", "Reason"
        rows = (row for run in runs for row in _create_rows(run))
        create_console().print(create_table(headers, rows))
    for run in runs:
        if run.id in awaited_ids and run.state != "finished":
            raise DuotrainError(f"run {run.id[:SHORT_ID_LENGTH]} is {run.state}: {run.reason}")


def approve_runs(run_ids: RunIdsArgument, state_directory: AgentDirectoryOption) -> None:
    """Approve runs or amendments for this party."""
    client.approve_runs(run_ids, state_directory)
    _report_decision("Approved", run_ids, state_directory)


def reject_runs(
    run_ids: RunIdsArgument, state_directory: AgentDirectoryOption, reason: ReasonOption = ""
) -> None:
    """Reject pending runs or amendments for this party."""
    client.reject_runs(run_ids, state_directory, reason)
    _report_decision("Rejected", run_ids, state_directory)


def cancel_runs(
    run_ids: RunIdsArgument, state_directory: AgentDirectoryOption, reason: ReasonOption = ""
) -> None:
    """End runs at every party, for good and without a release."""
    client.cancel_runs(run_ids, state_directory, reason)
    _report_decision("Cancelled", run_ids, state_directory)


def _report_decision(verb: str, run_ids: list[str], state_directory: Path) -> None:
    print(verb, *run_ids)
    _warn_if_disconnected(state_directory, "other parties may not learn of this until it is back")


def _warn_if_disconnected(state_directory: Path, consequence: str) -> None:
    if names := " or ".join(read_run_list(state_directory).disconnected_servers):
        message = f"the agent has no connection to that of {names}, so {consequence}; see its log"
        print(f"warning: {message}", file=sys.stderr)


def _select_runs(state_directory: Path, prefixes: list[str] | None) -> list[RunInfo]:
    """A run that was confirmed a moment ago may still be on its way to this agent."""
    deadline = time.monotonic() + ARRIVAL_TIMEOUT_SECONDS
    while True:
        runs = client.list_runs(state_directory)
        missing = [p for p in prefixes or () if not any(run.id.startswith(p) for run in runs)]
        if not missing:
            return [run for run in runs if run.id.startswith(tuple(prefixes or [""]))]
        if time.monotonic() > deadline:
            raise ConfigError(f"this agent has no run {missing[0]!r}; see `duotrain runs`")
        time.sleep(client.POLL_INTERVAL_SECONDS)


def _create_rows(run: RunInfo) -> Iterator[tuple[object, ...]]:
    """Yield the row of `run`, and one for each of its pending amendments."""
    words = [run.dataset, *(f"{k}={shlex.quote(value)}" for k, value in run.parameters.items())]
    if run.verified_run_id:
        words = [f"verifies {run.verified_run_id[:SHORT_ID_LENGTH]}"]
    start = run.id[:SHORT_ID_LENGTH], run.state, run.committed_step, run.submitter
    yield *start, " ".join(filter(None, words)), format_names(run.waiting_for), run.reason
    for amendment in run.amendments:
        fields = {"release_step": amendment.release_step}
        fields |= msgspec.structs.asdict(amendment.rewind) if amendment.rewind else {}
        words = [f"{key}={value}" for key, value in fields.items() if value is not None]
        description = " ".join(filter(None, [f"amends {run.id[:SHORT_ID_LENGTH]}", *words]))
        start = amendment.id[:SHORT_ID_LENGTH], "pending", run.committed_step, amendment.submitter
        yield *start, description, format_names(list(amendment.waiting_for)), ""
