"""Refuses, before a run starts, an `mse` job whose large targets would exceed a range limit.

No threshold separates the jobs that fail from those that train, so a silo tries the job on its own
rows, locally. See journal/regression-targets.md.
"""

import asyncio
import math
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from duotrain.commit.silo_head import HEAD_FILE_NAME
from duotrain.config.job import Job, MseSpec
from duotrain.data.preparation.table import scan_table
from duotrain.errors import ConfigError, DataError, RangeError
from duotrain.model_file import resolve_run_rules
from duotrain.reference.fixed_point import CentralRun
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.system.exit_status import is_transient_error
from duotrain.training.silo_rows.silo_data import SiloData

MIN_TRIAL_TARGET = 100.0
"""The root mean square of the standardized targets from which a trial is worth its time."""
MIN_TRIAL_ROW_COUNT = 100
"""Fewer rows do not predict the consortium's batches."""
MAX_TRIAL_STEP_COUNT = 2000
MAX_TRIAL_VISITED_ROW_COUNT = 2**21
_RATE_DIVISORS = (1, 10, 100, 1000)


def find_target_refusal(job: Job, data_path: Path, state_directory: Path) -> str | None:
    """Return why no run may start, if a trial fails and one with standardized targets passes.

    A job that sets `precision.gradient_scale` chooses its own range, and gets no trial. Nor does
    a silo whose run has already started.
    """
    loss = job.model.loss
    if not isinstance(loss, MseSpec) or job.precision.gradient_scale is not None:
        return None
    if job.training.is_continuation or job.training.is_evaluation:
        return None
    head_path = state_directory / HEAD_FILE_NAME
    if head_path.exists() and head_path.stat().st_size:
        return None
    job = resolve_run_rules(job, job.setup_version)
    cache_directory = state_directory / CACHE_DIRECTORY_NAME
    try:
        labels = scan_table(job, data_path, cache_directory).profile.numeric[job.data.label]
    except DataError as error:
        if is_transient_error(error):
            raise
        return None  # No new run accepts this data. The silo tries earlier setup versions.
    if labels.mean is None or labels.std is None or labels.row_count < MIN_TRIAL_ROW_COUNT:
        return None
    if math.hypot(labels.mean - loss.target_mean, labels.std) < MIN_TRIAL_TARGET * loss.target_std:
        return None
    with tempfile.TemporaryDirectory(prefix="trial-", dir=cache_directory) as directory:
        try:
            failed_step = _find_failed_step(job, data_path, Path(directory))
        except (ConfigError, DataError):
            return None  # One silo's rows alone need not suit the job.
        if failed_step is None:
            return None
        proposed_loss = _propose_loss(loss, labels.mean, labels.std)
        remedy = _find_remedy(job, proposed_loss, data_path, Path(directory))
    if remedy is None:
        return None
    return (
        f"the values of {job.data.label!r} are too large for this job: a trial on {data_path} "
        f"exceeded a range limit at step {failed_step}; in every party's job file, set {remedy}"
    )


def _propose_loss(loss: MseSpec, mean: float, std: float) -> MseSpec:
    """Round to one digit of the deviation, because every party will read the values.

    If the job already standardizes, only `target_std` grows, so that silos' proposals converge.
    """
    if loss != MseSpec():
        return replace(loss, target_std=float(f"{math.hypot(mean - loss.target_mean, std):.1g}"))
    std = float(f"{max(std, 1.0):.1g}")
    return MseSpec(target_mean=round(mean, -math.floor(math.log10(std))), target_std=std)


def _find_remedy(job: Job, loss: MseSpec, data_path: Path, directory: Path) -> str | None:
    """Return the settings with which a trial passes, or None if it passes with none."""
    remedy = (
        f'model.loss = {{ type = "mse", target_mean = {loss.target_mean}, '
        f"target_std = {loss.target_std} }}"
    )
    for divisor in _RATE_DIVISORS:
        rate = float(f"{job.training.optimizer.lr / divisor:.12g}")
        training = replace(job.training, optimizer=replace(job.training.optimizer, lr=rate))
        candidate = replace(job, model=replace(job.model, loss=loss), training=training)
        try:
            if _find_failed_step(candidate, data_path, directory) is None:
                return remedy + (f" and training.optimizer.lr = {rate}" if divisor > 1 else "")
        except (ConfigError, DataError):
            continue
    return None


def _find_failed_step(job: Job, data_path: Path, cache_directory: Path) -> int | None:
    """Train on one file, and return the step that exceeds a range limit, if there is one."""
    training = replace(job.training, straggler_policy="wait")
    step_count = min(
        training.steps, MAX_TRIAL_STEP_COUNT, MAX_TRIAL_VISITED_ROW_COUNT // training.batch_size
    )

    async def train_steps(run: CentralRun) -> int | None:
        for step in range(1, step_count + 1):
            try:
                await run.train_step(step, (), run.layout.stream.get_wait_counts(step).tolist())
            except RangeError:
                return step
        return None

    job = replace(job, training=training)
    with ThreadPoolExecutor(1) as executor:
        run = CentralRun(job, {"trial": SiloData(job, data_path, None, cache_directory)}, executor)
        return asyncio.run(train_steps(run))
