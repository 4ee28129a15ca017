"""Classifies SQLite's errors as corruption, a lack of a resource or an I/O error."""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from duotrain.commit.errors import InvalidChainError
from duotrain.errors import StorageError
from duotrain.storage.state_directory import create_disk_full_error, translate_os_errors

# SQLITE_ERROR means that a table or column of the database's fixed statements does not exist.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_SYSTEM_CALL_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)
_PROBE_SIZE_BYTES = 1 << 20
_PROBE_DESCRIPTOR_COUNT = 6
"""Two connections open the database and its log, and share its index and its directory."""


@contextmanager
def translate_database_errors(path: Path, is_writer: bool = False) -> Iterator[None]:
    """Raise InvalidChainError, DiskFullError or StorageError, naming the database at `path`."""
    try:
        with translate_os_errors(path):
            yield
    except UnicodeDecodeError as error:
        raise InvalidChainError(f"{path} has a corrupt schema") from error
    except sqlite3.Error as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE):
            raise create_disk_full_error(path) from error
        if code & 0xFF in _CORRUPTION_CODES:
            raise InvalidChainError(f"{path} is corrupt ({error})") from error
        if is_writer and code & 0xFF in _SYSTEM_CALL_CODES:
            with translate_os_errors(path):
                _probe_resources(Path(f"{path}-probe"))
        raise StorageError(
            f"Cannot access {path} ({error}); check its permissions and its disk."
        ) from error


def is_failed_fsync(error: BaseException | None) -> bool:
    """Return whether `error` was raised for a failed fsync in SQLite."""
    if error is None:
        return False
    code = getattr(error, "sqlite_errorcode", None)
    return code == sqlite3.SQLITE_IOERR_FSYNC or is_failed_fsync(error.__context__)


def is_transient_fsync_failure(error: StorageError) -> bool:
    """Return whether an fsync failed in SQLite, and the probe's fsync then succeeded."""
    return getattr(error.__cause__, "sqlite_errorcode", None) == sqlite3.SQLITE_IOERR_FSYNC


def _probe_resources(path: Path) -> None:
    """Repeat SQLite's system calls on a new file, because `sqlite3` does not expose errno."""
    with ExitStack() as cleanup:
        file = cleanup.enter_context(path.open("wb"))
        cleanup.callback(path.unlink)
        for _ in range(_PROBE_DESCRIPTOR_COUNT):
            cleanup.callback(os.close, os.dup(file.fileno()))
        file.write(os.urandom(_PROBE_SIZE_BYTES))  # Zeros take no space if they are compressed.
        file.flush()
        os.fsync(file.fileno())
