"""Finds the local paths of a silo's tables, which for S3 depend on its stored run."""

import contextlib
import os
from pathlib import Path

from duotrain.commit.record import EMPTY_CHAIN_HASH
from duotrain.commit.silo_head import HeadSlot, read_current_slot
from duotrain.config.job import Job
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.config.run_table import RunTable
from duotrain.data.preparation.object_store import StoredRun, TablePaths, fetch_tables, is_s3_path
from duotrain.errors import DataError
from duotrain.model_file import resolve_run_rules
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.silo.state_files.table_digest import (
    TableDigestFile,
    compute_table_digest,
    read_stored_setup_version,
)
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.system.exit_status import is_transient_error
from duotrain.training.model import SplitModel
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.training.silo_state import SiloState


def has_run_begun(slot: HeadSlot | None, run: RunTable) -> bool:
    """A rewind to the empty chain starts the run again, with any inputs."""
    return slot is not None and (
        slot.head.rewind_count == run.rewind_count or run.get_rewind_hash() != EMPTY_CHAIN_HASH
    )


def _restore_link_target(cache_directory: Path) -> None:
    """An agent's run has a relative link into the agent's cache, which may have been deleted.

    The target of an absolute link may be on a disk that is not mounted, so it is not created.
    """
    with contextlib.suppress(OSError):  # Not a link, or the cache's first write has the error.
        if not (target := cache_directory.readlink()).is_absolute():
            path = Path(os.path.realpath(cache_directory.parent / target))
            create_directory(path, PRIVATE_DIRECTORY_MODE)


def fetch_run_tables(
    job: Job,
    run: RunTable,
    storage_key: bytes,
    state_directory: Path,
    paths: TablePaths,
    *,
    is_read_only: bool = False,
) -> TablePaths:
    """Apply `fetch_tables`. The stored table digest identifies the copies of the run's rows."""
    cache_directory = state_directory / CACHE_DIRECTORY_NAME
    _restore_link_target(cache_directory)
    if not any(map(is_s3_path, filter(None, paths))):
        return paths
    has_digest = TableDigestFile(state_directory, b"").has_digest()
    version = read_stored_setup_version(state_directory)

    def has_digest_under(tables: TablePaths, setup_version: int) -> bool:
        run_job = resolve_run_rules(job, setup_version)
        try:
            summary = SiloData(run_job, *tables, cache_directory).scan_files()
        except DataError as error:
            if is_transient_error(error):
                raise
            return False
        digests = summary.content_digest, SiloState(SplitModel(run_job)).warm_start_digest
        table_digest = compute_table_digest(storage_key, *digests)
        return not TableDigestFile(state_directory, table_digest).has_other_digest()

    def has_tables(tables: TablePaths) -> bool:
        versions = [version] if version else range(SETUP_VERSION, 0, -1)
        return has_digest and any(has_digest_under(tables, each) for each in versions)

    slot = read_current_slot(state_directory)
    has_begun = has_run_begun(slot, run) if slot else has_digest
    stored_run = StoredRun(state_directory, has_tables if has_begun else None)
    return fetch_tables(*paths, cache_directory, stored_run, is_read_only=is_read_only)
