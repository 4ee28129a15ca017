"""File system primitives for state directories: fsync, locking and error translation."""

import errno
import fcntl
import os
import struct
import threading
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import ClassVar

from duotrain.errors import DiskFullError, StorageError
from duotrain.storage.atomic_file import create_directory, sync_path

LOCK_FILE_NAME = "state.lock"
DAMAGED_DIRECTORY_NAME = "damaged"
_FLOCK = struct.Struct("hhqqi4x")
"""Linux's `struct flock`: the type, whence, start, length and process ID."""
_quarantine_lock = threading.Lock()


def create_disk_full_error(path: Path | str) -> DiskFullError:
    return DiskFullError(f"The disk that holds {path} is full; free some space to continue.")


@contextmanager
def translate_os_errors(path: Path | str) -> Iterator[None]:
    """Raise DiskFullError or StorageError, naming `path`, in place of an OSError."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise create_disk_full_error(path) from error
        raise StorageError(
            f"Cannot access {path} ({error.strerror}); check its permissions and its disk."
        ) from error


@contextmanager
def translate_path_errors() -> Iterator[None]:
    """Raise StorageError in place of an OSError that names its path. Also a decorator."""
    try:
        yield
    except OSError as error:
        if error.filename is None:
            raise
        raise StorageError(
            f"cannot access {error.filename}: {error.strerror}; "
            "check the path, its permissions and the free disk space"
        ) from error


@asynccontextmanager
async def translate_removal(state_directory: Path) -> AsyncIterator[None]:
    """Make an error transient if its cause is a missing entry of a running node's directory."""
    try:
        yield
    except (StorageError, FileNotFoundError) as error:
        cause = error if isinstance(error, OSError) else error.__cause__
        if not isinstance(cause, FileNotFoundError) or not isinstance(cause.filename, str | Path):
            raise
        if not Path(cause.filename).resolve().is_relative_to(state_directory.resolve()):
            raise
        raise StorageError(
            f"{cause.filename} or its directory was removed while this node ran; "
            "start the node again, and it copies what it lacks."
        ).mark_transient() from error


def quarantine_files(state_directory: Path, paths: Iterable[Path]) -> None:
    """Move the existing `paths` into a new numbered subdirectory of damaged/."""
    candidates = (state_directory / DAMAGED_DIRECTORY_NAME / str(number) for number in count(1))
    with _quarantine_lock:
        destination = next(candidate for candidate in candidates if not candidate.exists())
        create_directory(destination)
    for path in paths:
        if path.exists():
            path.rename(destination / path.name)
    sync_path(destination)
    sync_path(state_directory)


class DirectoryLock:
    """Exclusive use of a state directory, which is created if it is missing.

    A POSIX record lock is not inherited by child processes, so a killed node can restart while
    its children are still exiting. It does not exclude its own process; `_held_paths` does.
    """

    _held_paths: ClassVar[set[Path]] = set()

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory.resolve() / LOCK_FILE_NAME
        conflict = StorageError(
            f"The state directory {state_directory} is in use by another node; "
            "stop that node or choose another directory."
        ).mark_transient()  # The holder may be this node's previous process, which is exiting.
        if self._path in self._held_paths:
            raise conflict
        with translate_os_errors(state_directory):
            create_directory(self._path.parent)
            self._file = self._path.open("ab")
            try:
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                self._file.close()
                raise conflict from None
        self._held_paths.add(self._path)

    @classmethod
    def find_holder(cls, state_directory: Path) -> int | None:
        """Return the ID of the process that holds the lock, or 0 if it is in another namespace."""
        path = state_directory.resolve() / LOCK_FILE_NAME
        if path in cls._held_paths:  # Closing the file would release this process's lock.
            return os.getpid()
        with translate_os_errors(path), suppress(FileNotFoundError), path.open("rb") as file:
            query = _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
            lock_type, *_, process_id = _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, query))
            return None if lock_type == fcntl.F_UNLCK else max(0, int(process_id))
        return None

    def release(self) -> None:
        if not self._file.closed:
            self._file.close()
            self._held_paths.remove(self._path)
