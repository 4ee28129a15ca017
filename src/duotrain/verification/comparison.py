"""Compares a released model with that of a replay, beyond the weights' digest."""

import contextlib
import hashlib
import tempfile
from collections.abc import Iterable
from itertools import compress
from pathlib import Path

import msgspec

from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.data.cell_forms import RefusedForm, find_conflicts
from duotrain.data.preparation.table import scan_table
from duotrain.data.statistics import ALL_NULL_STD
from duotrain.errors import DataError, HaltError
from duotrain.model_file import MODEL_FILE_NAME, Model, compute_model_digest


def compute_scoring_digest(model: Model) -> str:
    """Return the SHA-256 of the step and of everything in `model` that determines its scores."""
    statistics = model.statistics
    fields = (
        compute_model_digest(model.tensors),
        model.step,
        get_job_hash(model.job),
        model.job.setup_version,
        model.job.category_version,
        statistics.mean.astype("<f8").tobytes(),
        statistics.std.astype("<f8").tobytes(),
        statistics.untrained_columns,
        sorted(model.tied_tensors.items()),
        *statistics.column_forms,
        *filter(None, [model.job.get_rules().reader_version]),
    )
    return hashlib.sha256(msgspec.json.encode(fields)).hexdigest()


def find_differing_columns(model: Model, replayed: Model) -> tuple[str, ...]:
    """Return the columns whose statistics differ. They change the scores, but not the digest."""
    actual, expected = model.statistics, replayed.statistics
    differs = actual.std != expected.std
    if not model.job.get_rules().marks_null_statistics:
        differs &= (actual.std != 1) | (expected.std != ALL_NULL_STD)
    differs |= actual.mean != expected.mean
    names = set(actual.untrained_columns or ()) ^ set(expected.untrained_columns or ())
    return tuple(dict.fromkeys([*compress(model.job.data.numeric, differs), *sorted(names)]))


def find_differing_forms(model: Model, replayed: Model) -> tuple[str, ...]:
    """Return the columns in which the models, or warm starts from them, refuse different cells.

    Equivalent forms, such as compact dates and their conversion to a date type, do not differ.
    """
    is_strict = replayed.job.get_rules().reads_cells_strictly

    def describe_refusals(source: Model, name: str) -> tuple[set[RefusedForm], bool]:
        forms = source.statistics.column_forms
        return set(find_conflicts(forms, name, is_strict)), (name, "other") in forms

    return tuple(
        name
        for name in sorted(replayed.job.data.categorical)
        if describe_refusals(model, name) != describe_refusals(replayed, name)
    )


def check_model_categories(model_job: Job, run_job: Job, data_paths: Iterable[Path]) -> None:
    """Raise HaltError if the model file maps a training cell to another category than the run."""
    model_versions, run_versions = (
        (job.category_version, job.get_rules().reader_version) for job in (model_job, run_job)
    )
    if model_versions == run_versions or not run_job.data.categorical:
        return
    for path in data_paths:
        with tempfile.TemporaryDirectory(prefix="duotrain-") as cache_directory:
            paths = path, Path(cache_directory)
            expected_digest = scan_table(run_job, *paths, isolate=False).content_digest
            with contextlib.suppress(DataError):
                if scan_table(model_job, *paths, isolate=False).content_digest == expected_digest:
                    continue
        raise HaltError(
            f"the model file has category version {model_job.category_version}, which reads "
            f"{path} differently from the run's version {run_job.category_version}, so its scores "
            f"are wrong; move each silo's {MODEL_FILE_NAME} away, and repeat the release"
        )
