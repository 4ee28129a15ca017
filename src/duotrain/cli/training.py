"""The commands that train on one machine: `local`, `reference`, `batches` and `verify`."""

import contextlib
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

from typer import Option

from duotrain import api
from duotrain.cli.data_warnings import WarningPrinter, print_warnings
from duotrain.cli.display import describe_activity, print_json, show_progress
from duotrain.cli.parameters import (
    DataDirectoryOption,
    JobArgument,
    ReplayOption,
    RunDirectoryOption,
    StepsOption,
)
from duotrain.commit.history import read_history_ends
from duotrain.config.consortium import MAX_REPLICA_COUNT
from duotrain.config.job_file import load_job
from duotrain.errors import ConfigError, HaltError, StorageError
from duotrain.inspection.formatting import format_metrics, format_names
from duotrain.inspection.status import RunStatus
from duotrain.inspection.step_log import read_table_sizes
from duotrain.launcher.local import MAX_WORKER_COUNT, Launcher, LocalOptions
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.monitoring.status_files import read_events
from duotrain.system.queued_streams import drain_standard_error


def train_locally(
    job: JobArgument,
    data_directory: DataDirectoryOption,
    run_directory: RunDirectoryOption,
    steps: StepsOption = None,
    workers: Annotated[
        int | None,
        Option(
            min=1,
            max=MAX_WORKER_COUNT,
            help="Worker processes per server. Default: by the job and the machine's cores.",
        ),
    ] = None,
    replicas: Annotated[int, Option(min=1, max=MAX_REPLICA_COUNT, help="Nodes per silo.")] = 1,
    silo_processes: Annotated[
        int | None, Option(min=1, help="Processes per silo node. Default: by the workload.")
    ] = None,
    standbys: Annotated[
        bool, Option("--standbys", help="Also run a standby coordinator for each server.")
    ] = False,
) -> None:
    """Train with every party as its own process on this machine. Run it again to resume."""
    arguments = job, data_directory, run_directory, steps, workers, replicas, silo_processes
    result = run_launcher(LocalOptions(*arguments, has_standbys=standbys))
    print_result(result, run_directory)


def train_centrally(
    job: JobArgument,
    data_directory: DataDirectoryOption,
    output_directory: Annotated[
        Path, Option("--output-dir", help="The directory for the model and result.json.")
    ],
    steps: StepsOption = None,
    arithmetic: Annotated[
        api.Arithmetic, Option(help="`fixed` is the cluster's arithmetic.")
    ] = "fixed",
    replay: ReplayOption = None,
) -> None:
    """Train centrally on this machine, on the same batches as a cluster."""
    total_steps = load_job(job).training.steps if steps is None else steps
    with _exit_on_sigterm(), show_progress("Reference", total_steps) as show_step:
        result = api.train_reference(
            job,
            data_directory,
            output_directory,
            steps=steps,
            arithmetic=arithmetic,
            replay_directory=replay,
            on_start=print_silos,
            on_warnings=print_warnings,
            on_step=lambda step: show_step(step, ""),
        )
    print_result(result, output_directory)


def print_batches(
    job: JobArgument,
    data_directory: DataDirectoryOption,
    steps: StepsOption = None,
    replay: ReplayOption = None,
) -> None:
    """Print each step's global row indexes as one JSON array per line."""
    for rows in api.iterate_batches(job, data_directory, steps=steps, replay_directory=replay):
        print_json(rows.tolist())


def verify_run(
    job: JobArgument,
    data_directory: DataDirectoryOption,
    run_directory: Annotated[
        Path,
        Option("--run-dir", help="The directory of a local run, or a server's state directory."),
    ],
    model: Annotated[
        Path | None, Option("--model", help="A bank's model file. Default: the local run's.")
    ] = None,
    is_distributed: Annotated[
        bool,
        Option("--distributed", help="Let each bank of a local run replay only its own rows."),
    ] = False,
) -> None:
    """Replay a run's committed steps, and fail unless the digests are equal."""
    if api.find_log_directory(run_directory) == run_directory:
        entries = read_history_ends(run_directory).entries
        committed_step = entries[-1].record.step if entries else 0
    else:
        committed_step = api.get_status(run_directory).committed_step
    if is_distributed and model is not None:
        raise ConfigError("with --distributed, each bank checks its own model file; omit --model")
    if is_distributed:
        _verify_distributed(job, data_directory, run_directory, committed_step)
        return
    with _exit_on_sigterm(), show_progress("Reference", committed_step) as show_step:
        verification = api.verify_run(
            job,
            data_directory,
            run_directory,
            model_path=model,
            on_step=lambda step: show_step(step, ""),
        )
    print(f"Run digest:       {verification.run_digest}")
    print(f"Reference digest: {verification.reference_digest}")
    if not verification.is_equal:
        subject = f"the digests after step {verification.step}"
        if verification.run_digest == verification.reference_digest:
            subject = (
                f"the statistics of {format_names(verification.differing_columns)}"
                if verification.differing_columns
                else f"the inputs of {format_names(verification.differing_silos)} and the run's"
            )
        raise HaltError(
            f"{subject} differ; check that --data-dir holds "
            "the data that the run trained on, then run `duotrain audit`"
        )
    print(f"The digests after step {verification.step} are equal.")
    if committed_step > verification.step:
        print(
            f"Steps {verification.step + 1} to {committed_step} have no released model yet. "
            "Finish the run to verify them."
        )


def _verify_distributed(
    job: Path, data_directory: Path, run_directory: Path, step_count: int
) -> None:
    with _exit_on_sigterm(), show_progress("Verifying", step_count) as show_step:
        results = api.verify_distributed(
            job, data_directory, run_directory, on_step=lambda step: show_step(step, "")
        )
    for result in results:
        print(f"{result.silo_name}: {result.state}" + (result.reason and f" ({result.reason})"))
    if failures := [result for result in results if result.state == "failed"]:
        raise HaltError(
            f"the verification failed at {format_names([item.silo_name for item in failures])}: "
            f"{failures[0].reason}; do not use the model, and run `duotrain audit`"
        )
    replayed = results[0]
    print(f"Run digest:       {replayed.model_digest}")
    print(f"Reference digest: {replayed.replay_digest}")
    print(f"The digests after step {replayed.step} are equal at all {len(results)} banks.")


@contextlib.contextmanager
def _exit_on_sigterm() -> Iterator[None]:
    """Unwind the stack, so that the temporary cache of every bank's rows is removed."""
    previous_handler = signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def run_launcher(options: LocalOptions) -> dict[str, Any]:
    """Run a launcher with a progress display. SIGINT, SIGTERM and SIGHUP stop it cleanly."""
    launcher, started_at = Launcher(options), time.time()
    # A signal that the caller ignores, as nohup does with SIGHUP, stays ignored.
    previous_handlers = {
        number: signal.signal(number, lambda *_: launcher.request_stop())
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN
    }
    warning_printer = WarningPrinter(options.run_directory, launcher.silo_files)
    try:
        with show_progress("Training", launcher.stop_step) as show_step:
            table_sizes: dict[str, int] = {}

            def show_status(status: RunStatus) -> None:
                if not table_sizes and (status.committed_step or status.state == "finished"):
                    # The orchestrator may have yet to copy or repair its chain.
                    with contextlib.suppress(StorageError):
                        table_sizes.update(
                            read_table_sizes(api.find_log_directory(options.run_directory))
                        )
                    print_silos(table_sizes)
                    warning_printer.print_new_warnings()
                show_step(status.committed_step, describe_activity(status))

            result = launcher.run(show_status)
        # A silo without rows in the first step may have compared its data later.
        warning_printer.print_new_warnings()
        warning_printer.print_margin_warnings()
        print_release_warnings(api.find_log_directory(options.run_directory), started_at)
        drain_standard_error()
        return result
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def print_release_warnings(state_directory: Path, started_at: float) -> None:
    """Show what a release since the Unix time started_at has omitted."""
    for event in read_events(state_directory):
        if event["event"] == "warning" and event["time"] >= started_at:
            print(f"warning: {event['reason']}", file=sys.stderr)


def print_silos(table_sizes: dict[str, int]) -> None:
    """Show every silo on standard error, so that a missing bank or part file is noticed."""
    for name, row_count in table_sizes.items():
        print(f"Silo {name}: {row_count:,} rows", file=sys.stderr)


def print_result(result: dict[str, Any], directory: Path) -> None:
    rate = result.get("steps_per_minute")
    print(f"Steps:      {result['steps']}" + (f" at {rate:,.0f} per minute" if rate else ""))
    print(f"Digest:     {result['model_digest']}")
    if "best_step" in result and "validation" in result:
        print(f"Weights:    step {result['best_step']}, the best validation")
    if metrics := result.get("validation"):
        print(f"Validation: {format_metrics(metrics)}")
    print(f"Model:      {directory / MODEL_FILE_NAME}")
