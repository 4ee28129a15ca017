"""Compares a run directory with the arguments before a run, and collects the result after it."""

import contextlib
from collections.abc import Sequence
from typing import Any

import numpy as np

from duotrain.commit.history import read_commit_times, read_history_ends
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.job import Job
from duotrain.errors import ConfigError, HaltError, StorageError
from duotrain.inspection.formatting import format_names
from duotrain.inspection.step_log import check_same_run
from duotrain.launcher.run_directory import RunDirectory
from duotrain.model_file import copy_models, remove_result, write_result
from duotrain.silo.state_files.release_store import ReleaseStore, read_verified_result
from duotrain.training.bank_metrics import merge_bank_metrics


def check_resumption(
    run: RunDirectory, job: Job, silo_names: list[str], stop_step: int | None
) -> tuple[int, list[str]]:
    """Return the last committed step and the run's silos that have no data file.

    Refuse arguments that contradict a server's log. Only a release may lack a silo's file.
    """
    committed_step, absent_names = 0, set[str]()
    for directory in run.list_coordinator_directories(*SERVER_NAMES):
        # A server replaces a missing or damaged log with a copy from the other server.
        with contextlib.suppress(StorageError):
            history = read_history_ends(directory)
            absent_names |= {silo.name for silo in history.roster}.difference(silo_names)
            check_same_run(history, run.path, job, [*silo_names, *absent_names])
            committed_step = max([committed_step, *(e.record.step for e in history.entries)])
    if absent_names and stop_step != committed_step:
        raise ConfigError(
            f"the data directory lacks {format_names(sorted(absent_names))}, unlike the run in "
            f"{run.path}; pass the data that started it, or pass --steps {committed_step} to "
            "release the last committed model and warm-start a new run from it"
        )
    if stop_step is not None and stop_step < committed_step:
        raise ConfigError(
            f"--steps is {stop_step}, but {run.path} has already committed step {committed_step}; "
            f"pass at least {committed_step}, or another --run-dir"
        )
    return committed_step, sorted(absent_names)


def collect_result(
    run: RunDirectory,
    replica_names: Sequence[Sequence[str]],
    final_step: int,
    first_step: int,
    started_at: float,
) -> dict[str, Any] | None:
    """Write the run's model and result.json, once a replica of every silo has `final_step`.

    `replica_names` has one list per silo. The rate and the gaps cover this invocation only: the
    steps from `first_step` that were committed after the Unix time `started_at`.
    """
    results: dict[str, dict[str, Any]] = {}
    entries = read_history_ends(run.find_active_directory()).entries
    export_hash = entries[-1].record_hash if entries else b""
    is_new_export = final_step >= first_step  # Then outputs without a release file are stale.
    for group in replica_names:
        stores = {name: ReleaseStore(run.path / name) for name in group}
        names = [
            name
            for name, store in stores.items()
            if (
                store.has_outputs(export_hash) if is_new_export else store.has_intact_continuation()
            )
        ]
        silo_results = {name: read_verified_result(run.path / name, export_hash) for name in names}
        current_names = [name for name in names if silo_results[name].get("steps") == final_step]
        if not current_names:
            return None
        results[current_names[0]] = silo_results[current_names[0]]
    source_name, result = next(iter(results.items()))
    for name, other_result in results.items():
        if other_result["model_digest"] != result["model_digest"]:
            raise HaltError(
                f"{source_name} and {name} hold different models for step {final_step}; "
                "run `duotrain audit` and `duotrain verify` on the run directory"
            )
    commit_times = read_commit_times(run.find_active_directory(), first_step)
    result |= summarize_commit_times([time for time in commit_times if time >= started_at])
    remove_result(run.path)
    copy_models(run.path / source_name, run.path)
    merge_bank_metrics([run.path / name for name in results], run.path, result["model_digest"])
    write_result(run.path, result)
    return result


def summarize_commit_times(commit_times: Sequence[float]) -> dict[str, Any]:
    """Return the rate and the gaps between commits. Fewer than two commits give zeros."""
    gaps = np.diff(commit_times) if len(commit_times) > 1 else np.zeros(1)
    p50, p99, longest = np.percentile(gaps, [50, 99, 100]).round(6).tolist()
    return {
        "steps_per_minute": round(60 / float(gaps.mean()), 2) if gaps.mean() > 0 else 0.0,
        "commit_gap_seconds": {"p50": p50, "p99": p99, "max": longest},
    }
