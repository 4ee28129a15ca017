"""Chooses the `[run]` table of a local run, whose consortium file each invocation rewrites."""

import contextlib
import secrets
from collections.abc import Iterable
from pathlib import Path

from duotrain.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.commit.database import DATABASE_FILE_NAME
from duotrain.commit.files import translate_os_errors
from duotrain.commit.history import read_history_ends
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import read_current_slot
from duotrain.config.consortium import MAX_REPLICA_COUNT, load_consortium
from duotrain.config.job import Job
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError, StorageError
from duotrain.launcher.run_directory import RunDirectory, get_replica_name
from duotrain.model_file import read_result


def choose_run_table(run: RunDirectory, job: Job, silo_names: list[str]) -> RunTable:
    """Continue the run of the state directories, with its rewinds, or else draw a new ID.

    A spare replica may be the only evidence of lost steps, so it counts until the run has finished.
    """
    silo_directories = [run.path / name for name in silo_names]
    if read_result(run.path).get("steps") != job.training.steps:
        silo_directories += _list_spare_directories(run, silo_names)
    server_directories = [run.path / name for name in SERVER_NAMES]
    candidates = (
        *map(_read_server_table, server_directories),
        *map(_read_silo_table, silo_directories),
    )
    tables = [table for table in candidates if table is not None]
    if not tables and not any((path / DATABASE_FILE_NAME).exists() for path in server_directories):
        return RunTable(secrets.token_hex(8))
    installed = RunTable()
    with contextlib.suppress(ConfigError):
        installed = load_consortium(run.consortium_path).run
    run_id = (tables[0] if tables else installed).id
    own_tables = (table for table in (installed, *tables) if table.id == run_id)
    return max(own_tables, key=lambda table: table.rewind_count)


def move_earlier_replicas(run: RunDirectory, table: RunTable, silo_names: list[str]) -> None:
    """Move each spare replica's directory of another run to RUN/earlier-run-ID/."""
    for directory in _list_spare_directories(run, silo_names):
        if (stored := _read_silo_table(directory)) and stored.id != table.id:
            parent = run.path / f"earlier-run-{stored.id or 'unnamed'}"
            with translate_os_errors(parent):
                create_directory(parent, PRIVATE_DIRECTORY_MODE)
                directory.rename(parent / directory.name)


def _list_spare_directories(run: RunDirectory, silo_names: Iterable[str]) -> list[Path]:
    indexes = range(1, MAX_REPLICA_COUNT)
    return [run.path / get_replica_name(name, index) for name in silo_names for index in indexes]


def _read_server_table(state_directory: Path) -> RunTable | None:
    """A server replaces a missing or damaged log with a copy from the other server."""
    with contextlib.suppress(StorageError):
        if entries := read_history_ends(state_directory).entries:
            setup, head = entries[0], entries[-1]
            return _create_table(setup.record.run_id, head.record.rewind_count, head.record_hash)
    return None


def _read_silo_table(state_directory: Path) -> RunTable | None:
    """The silo itself reports a failure of its disk."""
    with contextlib.suppress(StorageError):
        if slot := read_current_slot(state_directory):
            return _create_table(slot.run_id, slot.head.rewind_count, slot.head.record_hash)
    return None


def _create_table(run_id: str | None, rewind_count: int, head_hash: bytes) -> RunTable:
    """The result stands in for a lost consortium file, and approves no further loss."""
    return RunTable(run_id, rewind_count, head_hash.hex() if rewind_count else None)
