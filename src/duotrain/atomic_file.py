"""Replaces a file so that a reader never sees partial content, even after a crash."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

PRIVATE_MODE = 0o600
"""For weights, scores, rows and shares: the directory may be open to other users."""
PUBLIC_MODE = 0o666


def sync_path(path: Path) -> None:
    """Make the content of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def open_replacement(
    path: Path, temporary_path: Path | None = None, mode: int = PRIVATE_MODE
) -> Iterator[BinaryIO]:
    """Yield a temporary file that is fsynced and renamed to `path`, unless the block raises.

    The file has the permissions `mode`, less the umask, from its creation. The caller translates
    OSError, and fsyncs the directory if the rename must be durable.
    """
    temporary_path = temporary_path or path.with_name(f".{path.name}.tmp")
    try:
        # A file that a crash left behind would keep its own permissions.
        temporary_path.unlink(missing_ok=True)
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        with os.fdopen(descriptor, "wb") as file:
            yield file
        # A writer that wraps `file` may already have closed it.
        sync_path(temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
