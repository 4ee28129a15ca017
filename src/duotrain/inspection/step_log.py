"""Views of a server's log for commands: its steps, and its plans for a replay."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from duotrain.commit.history import History, read_history, read_history_ends
from duotrain.commit.record import get_setup_version
from duotrain.config.arguments import convert_to_integer
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.errors import ConfigError
from duotrain.inspection.formatting import format_names


def iterate_steps(state_directory: Path) -> Iterator[dict[str, Any]]:
    """Yield one description per committed step, as `duotrain log --json` prints it."""
    history = read_history(state_directory)
    silo_names = [silo.name for silo in history.roster]
    for entry in history.get_steps():
        yield {
            "step": entry.record.step,
            "attempt": entry.record.attempt.hex(),
            "record_hash": entry.record_hash.hex(),
            "row_counts": dict(zip(silo_names, entry.record.row_counts, strict=True)),
            "committed_at": entry.committed_at,
        }


def read_table_sizes(state_directory: Path) -> dict[str, int]:
    """Return the row count of each silo's training file, or {} before the setup is committed."""
    history = read_history(state_directory)
    sizes = history.entries[0].record.row_counts if history.entries else ()
    return {silo.name: size for silo, size in zip(history.roster, sizes, strict=True)}


def read_kinds(state_directory: Path, step: int) -> list[str]:
    """Return the kinds of the records of `step`, in order."""
    records = (entry.record for entry in read_history(state_directory).entries)
    return [record.kind for record in records if record.step == step]


def read_setup_version(state_directory: Path) -> int:
    """Return the version of the run in a server's log, or that of a new run if the log is empty."""
    entries = read_history_ends(state_directory).entries
    return get_setup_version(entries[0].record) if entries else SETUP_VERSION


def read_plans(
    state_directory: Path,
    job: Job,
    silo_names: Sequence[str],
    step_count: int | None,
    table_sizes: Sequence[int] | None = None,
) -> list[tuple[int, ...]]:
    """Return the row counts of the first `step_count` committed steps, or of all of them."""
    history = read_history(state_directory)
    check_same_run(history, state_directory, job, silo_names)
    if table_sizes is not None and history.entries:
        logged_sizes = history.entries[0].record.row_counts
        for name, size, logged_size in zip(silo_names, table_sizes, logged_sizes, strict=True):
            if size != logged_size:
                raise ConfigError(
                    f"the file of {name} has {size} rows, but the run in {state_directory} has "
                    f"{logged_size}; pass the data that started it"
                )
    plans = [entry.record.row_counts for entry in history.get_steps()]
    step_count = len(plans) if step_count is None else convert_to_integer("steps", step_count)
    if step_count > len(plans):
        raise ConfigError(
            f"the log in {state_directory} ends at step {len(plans)}, so step {step_count} "
            f"cannot be replayed; pass --steps {len(plans)} or less"
        )
    return plans[:step_count]


def check_same_run(history: History, source: Path, job: Job, silo_names: Sequence[str]) -> None:
    """Refuse a job or a set of silos that differs from those that `history` started with."""
    if not history.entries:
        return
    logged_hash, job_hash = history.entries[0].record.job_hash, get_job_hash(job)
    if logged_hash != job_hash:
        raise ConfigError(
            f"{source} belongs to a different job (hash {logged_hash.hex()[:12]}, not "
            f"{job_hash.hex()[:12]}); pass the job file that started it, or start a new run "
            "in another directory"
        )
    logged_names = {silo.name for silo in history.roster}
    for problem, names in (
        ("lacks", logged_names.difference(silo_names)),
        ("adds", set(silo_names) - logged_names),
    ):
        if names:
            raise ConfigError(
                f"the data directory {problem} {format_names(sorted(names))}, unlike the run in "
                f"{source}; pass the data that started it, or start a new run in another directory"
            )
