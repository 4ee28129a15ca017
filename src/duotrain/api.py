"""The Python API: the work of the commands, as typed functions.

Every function raises a subclass of `duotrain.errors.DuotrainError` for invalid input. Modules that
load PyArrow or ONNX are imported on first use.
"""

import os
import tempfile
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
from msgspec.structs import replace

from duotrain.agent.client import amend_run as amend_run
from duotrain.agent.client import approve_runs as approve_runs
from duotrain.agent.client import cancel_runs as cancel_runs
from duotrain.agent.client import list_runs as list_runs
from duotrain.agent.client import read_submitted_job as read_submitted_job
from duotrain.agent.client import reject_runs as reject_runs
from duotrain.agent.client import submit_job as submit_job
from duotrain.agent.client import submit_verification as submit_verification
from duotrain.agent.client import wait_for_runs as wait_for_runs
from duotrain.agent.run_list import RunInfo as RunInfo
from duotrain.commit.persistence.database import DATABASE_FILE_NAME
from duotrain.compatibility.positional_split import resolve_split
from duotrain.config.job import Job
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.data.batching.batches import BatchStream
from duotrain.data.preparation.holdout import concatenate_holdouts
from duotrain.data.preparation.table import scan_table
from duotrain.data.sources.files import find_silo_files
from duotrain.errors import ConfigError, StorageError
from duotrain.inspection.status import RunStatus
from duotrain.inspection.step_log import read_kinds, read_plans, read_setup_version
from duotrain.launcher.local import Launcher, LocalOptions
from duotrain.launcher.run_directory import RunDirectory
from duotrain.launcher.status import get_run_status
from duotrain.launcher.verification import VerificationLauncher
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    compute_model_digest,
    read_model,
    read_runnable_model,
    read_split_history,
    resolve_run_rules,
)
from duotrain.nn.pytorch.layer import isolate_module_state
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.ring.types import Words
from duotrain.storage.state_directory import (
    LOCK_FILE_NAME,
    translate_os_errors,
    translate_path_errors,
)
from duotrain.training.continued_runs.warm_start import find_holdout_refusal
from duotrain.training.schedule import get_stop_step
from duotrain.verification.comparison import (
    check_model_categories,
    find_differing_columns,
    find_differing_forms,
)
from duotrain.verification.result import VerificationResult

PathLike = str | os.PathLike[str]
Arithmetic = Literal["fixed", "float64"]


@dataclass(frozen=True)
class Verification:
    """The digests after `step`: of the run's released model, and of the central replay."""

    step: int
    run_digest: str
    reference_digest: str
    differing_columns: tuple[str, ...] = ()
    """The columns whose statistics or cell forms differ, which no digest covers."""
    differing_silos: tuple[str, ...] = ()
    """The silos whose training or validation rows are not those that the run began with."""

    @property
    def is_equal(self) -> bool:
        has_equal_inputs = not self.differing_columns and not self.differing_silos
        return self.run_digest == self.reference_digest and has_equal_inputs


@translate_path_errors()
def generate_data(
    directory: PathLike,
    silo_count: int,
    row_count: int,
    *,
    profile: str = "benchmark",
    seed: int = 7,
) -> None:
    """Write `directory`/job.toml and one file of synthetic transactions per silo."""
    from duotrain.data.synthetic.generator import write_synthetic

    with translate_os_errors(Path(directory)):
        write_synthetic(Path(directory), silo_count, row_count, profile=profile, seed=seed)


@translate_path_errors()
@isolate_module_state()
def train_local(
    job_path: PathLike,
    data_directory: PathLike,
    run_directory: PathLike,
    *,
    steps: int | None = None,
    worker_count: int | None = None,
    replica_count: int = 1,
    has_standbys: bool = False,
    on_status: Callable[[RunStatus], None] | None = None,
) -> dict[str, Any]:
    """Train or resume with every party in its own process. Return the content of result.json."""
    paths = Path(job_path), Path(data_directory), Path(run_directory)
    options = LocalOptions(*paths, steps, worker_count, replica_count, has_standbys=has_standbys)
    return Launcher(options).run(on_status)


@translate_path_errors()
@isolate_module_state()
def train_reference(
    job_path: PathLike,
    data_directory: PathLike,
    output_directory: PathLike,
    *,
    steps: int | None = None,
    arithmetic: Arithmetic = "fixed",
    replay_directory: PathLike | None = None,
    on_step: Callable[[int], None] | None = None,
    on_start: Callable[[dict[str, int]], None] | None = None,
    on_warnings: Callable[[list[str]], None] | None = None,
) -> dict[str, Any]:
    """Train centrally on this machine. Return the content of result.json.

    With `replay_directory`, a server's state directory, the plans come from its log, and `steps`
    defaults to the number of committed steps. `on_start` receives each silo's row count, and
    `on_warnings` the warnings about the silos' column profiles.
    """
    from duotrain.reference.fixed_point import CentralRun, run_reference
    from duotrain.reference.float64 import FloatRun

    _check_output_directory(Path(output_directory))
    job = _load_run_job(job_path, replay_directory, steps)
    data_path, plans, kinds = Path(data_directory), None, []
    if replay_directory is not None:
        plans = _read_run_plans(Path(replay_directory), job, data_path, steps)
        steps = len(plans)
        kinds = read_kinds(Path(replay_directory), steps) if job.validation.release_best else []
    if job.training.trial:  # A trial withholds the model from the banks, and not from this caller.
        job = replace(job, training=replace(job.training, trial=False))
    run_type = {"fixed": CentralRun, "float64": FloatRun}.get(arithmetic)
    if run_type is None:
        raise ConfigError(f"arithmetic is {arithmetic!r}; use 'fixed' or 'float64'")
    return run_reference(
        job,
        data_path,
        Path(output_directory),
        steps,
        plans,
        on_step,
        run_type,
        on_start,
        on_warnings,
        last_kinds=kinds,
    )


def _read_run_plans(
    replay_directory: Path, job: Job, data_directory: Path, steps: int | None
) -> list[tuple[int, ...]]:
    silo_names = list(find_silo_files(data_directory, is_new_run=False))
    return read_plans(replay_directory, job, silo_names, steps)


def _check_output_directory(directory: Path) -> None:
    if (directory / LOCK_FILE_NAME).exists() or RunDirectory(directory).lock_path.exists():
        raise ConfigError(
            f"{directory} belongs to a run, whose {MODEL_FILE_NAME} this would replace; "
            "choose another output directory"
        )


def _load_run_job(job_path: PathLike, replay_directory: PathLike | None, steps: int | None) -> Job:
    """Return the job with the rules of the replayed run, or else of a new run."""
    job = load_job(Path(job_path))
    get_stop_step(job, steps)  # Refuses a value outside the job's steps.
    if replay_directory is None:
        return resolve_run_rules(job, SETUP_VERSION)
    return resolve_run_rules(job, read_setup_version(Path(replay_directory)))


def iterate_batches(
    job_path: PathLike,
    data_directory: PathLike,
    *,
    steps: int | None = None,
    replay_directory: PathLike | None = None,
) -> Iterator[Words]:
    """Yield each step's global row indexes, which number the silos' rows in order of silo name."""
    with translate_path_errors():
        yield from _iterate_batches(job_path, data_directory, steps, replay_directory)


def _iterate_batches(
    job_path: PathLike,
    data_directory: PathLike,
    steps: int | None,
    replay_directory: PathLike | None,
) -> Iterator[Words]:
    job = _load_run_job(job_path, replay_directory, steps)
    silo_files = find_silo_files(Path(data_directory), is_new_run=replay_directory is None)
    plans = None
    with tempfile.TemporaryDirectory(prefix="duotrain-") as cache_directory:
        summaries = [
            scan_table(job, path, Path(cache_directory), isolate=False)
            for path in silo_files.values()
        ]
    row_counts = [summary.row_count for summary in summaries]
    if replay_directory is not None:
        plans = read_plans(Path(replay_directory), job, list(silo_files), steps, row_counts)
        steps = len(plans)
    history = read_split_history(job) if job.data.validation_fraction else None
    split = resolve_split(job, dict(zip(silo_files, row_counts, strict=True)), history)
    if job.model.warm_start is not None and job.data.validation_fraction:
        refusal = find_holdout_refusal(job, read_model(Path(job.model.warm_start)))
        if refusal:
            raise ConfigError(refusal)
    training_counts = [each.row_count - each.holdout.held_out_count for each in summaries]
    stream = BatchStream(job, training_counts, split.segments)
    holdout = concatenate_holdouts([summary.holdout for summary in summaries], row_counts)
    debts = np.zeros(len(row_counts), dtype=np.int64)
    for step in range(1, 1 + get_stop_step(job, steps)):
        wait_counts = stream.get_wait_counts(step)
        counts = wait_counts if plans is None else np.array(plans[step - 1], dtype=np.int64)
        is_on_schedule = not debts.any() and np.array_equal(counts, wait_counts)
        yield holdout.find_training_rows(
            stream.get_stream_rows(step)
            if is_on_schedule
            else stream.get_batch(step, debts, counts)
        )
        debts = debts + wait_counts - counts


@translate_path_errors()
@isolate_module_state()
def verify_run(
    job_path: PathLike,
    data_directory: PathLike,
    run_directory: PathLike,
    *,
    model_path: PathLike | None = None,
    on_step: Callable[[int], None] | None = None,
) -> Verification:
    """Replay a run's log centrally, up to the step of its released model.

    `run_directory` is that of a local run, or a server's state directory. A server has no model,
    so outside a local run `model_path` must name a bank's model file.
    """
    from duotrain.launcher.run_inputs import find_changed_silos
    from duotrain.reference.fixed_point import InputDigests, run_reference

    run_path, data_path, digests = Path(run_directory), Path(data_directory), InputDigests()
    log_directory = find_log_directory(run_path)
    run = RunDirectory(run_path.resolve().parent if log_directory == run_path else run_path)
    if model_path is None and log_directory == run_path and not run.lock_path.exists():
        raise ConfigError(
            f"{run_path} is a server's state directory, which holds no model; "
            f"name a bank's {MODEL_FILE_NAME} with --model"
        )
    model_file = find_model_file(model_path or run.path)
    model = read_runnable_model(model_file, list_factories(load_job(Path(job_path))))
    if not (log_path := log_directory / DATABASE_FILE_NAME).exists():
        raise StorageError(
            f"{log_path} does not exist; name the directory of a local run or of a server, "
            "or run `duotrain local` again, which copies the helper's log"
        )
    job = _load_run_job(job_path, log_directory, None)
    plans = _read_run_plans(log_directory, job, data_path, None)[: model.step]
    if len(plans) < model.step:
        raise ConfigError(
            f"the model is of step {model.step}, but the log in {log_directory} ends at "
            f"step {len(plans)}; run `duotrain local` again, or restore a newer backup"
        )
    check_model_categories(model.job, job, find_silo_files(data_path, is_new_run=False).values())
    with tempfile.TemporaryDirectory(prefix="duotrain-") as output_directory:
        paths = data_path, Path(output_directory)
        kinds = read_kinds(log_directory, model.step) if job.validation.release_best else []
        result = run_reference(
            job, *paths, model.step, plans, on_step, on_digests=digests.update, last_kinds=kinds
        )
        replayed = read_model(Path(output_directory, MODEL_FILE_NAME))
    return Verification(
        model.step,
        compute_model_digest(model.tensors),
        str(result["model_digest"]),
        tuple(
            dict.fromkeys(
                find_differing_columns(model, replayed) + find_differing_forms(model, replayed)
            )
        ),
        tuple(find_changed_silos(run, log_directory, digests)),
    )


@translate_path_errors()
def find_log_directory(run_directory: PathLike) -> Path:
    """Return `run_directory` if it is a server's state directory, or else its orchestrator's."""
    path = Path(run_directory)
    return (
        path
        if (path / DATABASE_FILE_NAME).is_file()
        else RunDirectory(path).find_active_directory()
    )


@translate_path_errors()
@isolate_module_state()
def verify_distributed(
    job_path: PathLike,
    data_directory: PathLike,
    run_directory: PathLike,
    *,
    on_step: Callable[[int], None] | None = None,
) -> list[VerificationResult]:
    """Run a local run's verification run, with a process per party. Return each bank's result."""
    paths = Path(job_path), Path(data_directory), Path(run_directory)
    return VerificationLauncher(*paths).run(on_step)


@translate_path_errors()
def write_comparison(state_directory: PathLike, output_path: PathLike) -> None:
    """Write an HTML page that compares the runs of each sweep in an agent's state directory."""
    from duotrain.report.comparison import write_comparison_page

    write_comparison_page(Path(state_directory), Path(output_path))


@translate_path_errors()
def get_status(run_directory: PathLike) -> RunStatus:
    """Return the status of a local run."""
    return get_run_status(Path(run_directory))


@translate_path_errors()
@isolate_module_state()
def export_model(
    model_path: PathLike, output_path: PathLike, *, factories: Collection[str] = ()
) -> None:
    """Write the model as safetensors or ONNX, by the suffix of `output_path`.

    For ONNX, `factories` must list the factory of each `torch` layer, which is then called.
    """
    from duotrain.inference import export

    if Path(output_path).name in (MODEL_FILE_NAME, CONTINUATION_FILE_NAME):
        _check_output_directory(Path(output_path).parent)
    export.export_model(find_model_file(model_path), Path(output_path), factories)


@translate_path_errors()
@isolate_module_state()
def predict_file(
    model_path: PathLike,
    data_path: PathLike,
    output_path: PathLike,
    *,
    factories: Collection[str] = (),
    id_columns: str | Sequence[str] = (),
) -> int:
    """Write the scores of every row of a Parquet or CSV file, and return the row count.

    `factories` must list the factory of each `torch` layer, which is then called. `id_columns`
    names the input columns to copy into the output.
    """
    from duotrain.inference import predict

    paths = find_model_file(model_path), Path(data_path), Path(output_path)
    id_names = [id_columns] if isinstance(id_columns, str) else id_columns
    return predict.predict_file(*paths, factories, id_names)


@translate_path_errors()
def find_model_file(path: PathLike) -> Path:
    """Return `path`, or the released model in it if it is a directory."""
    model_path = Path(path, MODEL_FILE_NAME) if Path(path).is_dir() else Path(path)
    if not model_path.exists():
        raise ConfigError(
            f"{model_path} does not exist; a run writes its model to the silos' state "
            "directories when it reaches its stop step"
        )
    return model_path
