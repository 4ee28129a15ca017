"""Compares the inputs of a central replay with those that a local run began with."""

import contextlib
import tempfile
from collections.abc import Mapping
from pathlib import Path

from duotrain.commit.history import read_history_ends
from duotrain.commit.record import is_in_roster
from duotrain.config.job import Job
from duotrain.data.files import find_silo_files
from duotrain.data.table import scan_table
from duotrain.errors import DataError, HaltError
from duotrain.launcher.run_directory import RunDirectory
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.net.identity import has_identity, load_identity
from duotrain.silo.table_digest import compute_table_digest


def find_changed_silos(
    run: RunDirectory, log_directory: Path, digests_by_name: Mapping[str, tuple[bytes, bytes]]
) -> list[str]:
    """Return the silos whose content and warm-start digests are not those of the setup record.

    The record's digests are keyed, so a silo without an identity in `run` cannot be compared.
    """
    entries, names = read_history_ends(log_directory).entries, []
    for name, digests in digests_by_name.items():
        if entries and has_identity(directory := run.get_identity_directory(name)):
            table_digest = compute_table_digest(load_identity(directory).storage_key, *digests)
            if not is_in_roster(entries[0].record, name, table_digest):
                names.append(name)
    return names


def check_model_categories(model_job: Job, run_job: Job, data_directory: Path) -> None:
    """Raise HaltError if the model file maps a training cell to another category than the run."""
    if model_job.category_version == run_job.category_version or not run_job.data.categorical:
        return
    for path in find_silo_files(data_directory, is_new_run=False).values():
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
