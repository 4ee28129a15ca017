"""Creates directories and replaces files durably, so that no reader sees partial content."""

import fcntl
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import BinaryIO

PRIVATE_MODE = 0o600
"""For weights, scores, rows and shares: the directory may be open to other users."""
PUBLIC_MODE = 0o666
PRIVATE_DIRECTORY_MODE = 0o700
_STATE_TEMPORARY_NAME = re.compile(
    r"\.([a-z-]+\.v1|module-fingerprint|(profile|result)\.json|validation(-before-rewind)?\.jsonl"
    r"|model(-before-rewind[-\d]+)?\.safetensors)\.tmp(\.\d+)?"
)
"""Other temporary files in a state directory belong to other programs."""


def sync_path(path: Path) -> None:
    """Make the content of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_ancestors(path: Path) -> None:
    """Make each directory entry that leads to `path` durable, if this user could have made it."""
    for parent in path.resolve().parents:
        if os.access(parent, os.R_OK | os.W_OK):
            sync_path(parent)
        if parent.is_mount():
            return


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` with `mode`, and its missing ancestors, durably."""
    if not directory.is_dir():
        directory.mkdir(mode, parents=True, exist_ok=True)
        sync_ancestors(directory)


@contextmanager
def open_replacement(
    path: Path, temporary_path: Path | None = None, mode: int = PRIVATE_MODE
) -> Iterator[BinaryIO]:
    """Yield a temporary file that durably replaces `path`, unless the block raises.

    The file has the permissions `mode`, less the umask, from its creation. Concurrent writers
    have separate files, and the last rename wins. The caller translates OSError.
    """
    temporary_path = temporary_path or path.with_name(f".{path.name}.tmp")
    descriptor, temporary_path = _create_locked_file(temporary_path, mode)
    try:
        # A writer that wraps `file` may close it, which must not release the lock.
        with os.fdopen(descriptor, "wb", closefd=False) as file:
            yield file
        os.fsync(descriptor)
        temporary_path.replace(path)
    except BaseException:
        if is_open_file(temporary_path, descriptor):
            temporary_path.unlink()
        raise
    finally:
        os.close(descriptor)
    sync_path(path.parent)


def remove_abandoned_files(state_directory: Path) -> None:
    """Remove the temporary files of nodes that were killed in `open_replacement`."""
    for path in state_directory.glob(".*.tmp*"):
        if _STATE_TEMPORARY_NAME.fullmatch(path.name):
            _remove_if_abandoned(path)


def is_open_file(path: Path, descriptor: int) -> bool:
    """Return whether `path` still names the file that `descriptor` refers to."""
    try:
        return os.path.samestat(path.stat(), os.fstat(descriptor))
    except FileNotFoundError:
        return False


def _create_locked_file(preferred_path: Path, mode: int) -> tuple[int, Path]:
    """Only the holder of a file's lock renames or removes it, so an unlocked one is abandoned."""
    suffixes = (f".{index}" if index else "" for index in count())
    while True:
        path = preferred_path.with_name(preferred_path.name + next(suffixes))
        # An abandoned file is not reused, because it would keep its own permissions.
        _remove_if_abandoned(path)
        with suppress(FileExistsError):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
            is_owned = True  # On a file system without locks, no other writer removes it.
            with suppress(OSError):
                is_owned = _lock_file(path, descriptor)
            if is_owned:
                return descriptor, path
            os.close(descriptor)


def _remove_if_abandoned(path: Path) -> None:
    with suppress(OSError), path.open("r+b") as file:
        if _lock_file(path, file.fileno()):
            path.unlink()


def _lock_file(path: Path, descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return is_open_file(path, descriptor)
