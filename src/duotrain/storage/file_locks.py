"""Explains a file system on which locks fail, such as NFS without its lock service."""

import contextlib
import errno
import fcntl
import tempfile
from collections.abc import Iterator
from pathlib import Path

from duotrain.errors import StorageError


@contextlib.contextmanager
def translate_lock_errors(directory: Path) -> Iterator[None]:
    """Raise StorageError in place of an OSError that says that `directory` has no locks."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP):
            raise
        raise StorageError(
            f"the file system of {directory} has no file locks ({error.strerror}); use a "
            "directory on a local disk, or enable locking on this mount"
        ) from error


def check_lock_support(directory: Path) -> None:
    """Raise StorageError unless both kinds of lock that nodes take work in `directory`."""
    for lock_file in fcntl.lockf, fcntl.flock:
        with tempfile.TemporaryFile(dir=directory) as file, translate_lock_errors(directory):
            lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
