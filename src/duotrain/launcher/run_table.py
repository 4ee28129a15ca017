"""Chooses the `[run]` table of a local run, whose consortium file each invocation rewrites."""

import contextlib
import secrets
from collections.abc import Iterable
from pathlib import Path

from duotrain.commit.history import read_history_ends
from duotrain.commit.persistence.database import DATABASE_FILE_NAME
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import read_current_slot
from duotrain.config.consortium import MAX_REPLICA_COUNT, load_consortium
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError, StorageError
from duotrain.launcher.run_directory import RunDirectory, get_replica_name
from duotrain.protocol.messages import RunEnded
from duotrain.runtime.run_end import RunEndFile
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.storage.state_directory import translate_os_errors


def choose_run_table(run: RunDirectory, silo_names: list[str]) -> RunTable:
    """Continue the run of the state directories, with its rewinds, or else draw a new ID.

    A spare replica may be the only evidence of lost steps, so it counts until the run has finished.
    """
    installed = RunTable()
    with contextlib.suppress(ConfigError):
        installed = load_consortium(run.consortium_path).run
    tables = _list_primary_tables(run, silo_names)
    if _open_end_file(run, installed).run_end is None:
        tables += filter(None, map(_read_silo_table, _list_spare_directories(run, silo_names)))
    server_directories = run.list_coordinator_directories(*SERVER_NAMES)
    database_paths = (path / DATABASE_FILE_NAME for path in server_directories)
    if not tables and not any(map(Path.exists, database_paths)):
        return RunTable(secrets.token_hex(8))
    run_id = (tables[0] if tables else installed).id
    own_tables = (table for table in (installed, *tables) if table.id == run_id)
    return max(own_tables, key=lambda table: table.rewind_count)


def move_earlier_replicas(run: RunDirectory, table: RunTable, silo_names: list[str]) -> None:
    """Move each spare replica's directory of another run to RUN/earlier-run-ID/."""
    if any(stored.id != table.id for stored in _list_primary_tables(run, silo_names)):
        return  # Either ID may be the current one. A node reports the conflict.
    for directory in _list_spare_directories(run, silo_names):
        if (stored := _read_silo_table(directory)) and stored.id != table.id:
            parent = run.path / f"earlier-run-{stored.id or 'unnamed'}"
            with translate_os_errors(parent):
                create_directory(parent, PRIVATE_DIRECTORY_MODE)
                directory.rename(parent / directory.name)


def store_run_end(run: RunDirectory, table: RunTable, step: int) -> None:
    """Call once RUN has the final model. Its spare replicas are then no evidence of a loss."""
    _open_end_file(run, table).store(RunEnded(b"", step, is_final=True))


def _open_end_file(run: RunDirectory, table: RunTable) -> RunEndFile:
    return RunEndFile(run.path, table.bind_job_hash(b""))  # The next run may have another job.


def _list_primary_tables(run: RunDirectory, silo_names: Iterable[str]) -> list[RunTable]:
    """Return the stored tables of the servers, and then those of each silo's replica 0."""
    tables = list(map(_read_server_table, run.list_coordinator_directories(*SERVER_NAMES)))
    tables += (_read_silo_table(run.path / name) for name in silo_names)
    return [table for table in tables if table is not None]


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
