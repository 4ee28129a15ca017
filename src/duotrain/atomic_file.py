"""Replaces a file so that a reader never sees partial content, even after a crash."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO


@contextmanager
def open_replacement(path: Path, temporary_path: Path | None = None) -> Iterator[BinaryIO]:
    """Yield a temporary file that is fsynced and renamed to `path`, unless the block raises.

    The caller translates OSError, and fsyncs the directory if the rename must be durable.
    """
    temporary_path = temporary_path or path.with_name(f".{path.name}.tmp")
    try:
        with temporary_path.open("wb") as file:
            yield file
        # A writer that wraps `file` may already have closed it.
        with temporary_path.open("rb") as written_file:
            os.fsync(written_file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
