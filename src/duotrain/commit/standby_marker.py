"""Marks the state directory of a coordinator that is not active, whose chain may lag."""

import asyncio
import contextlib
from pathlib import Path

from duotrain.storage.atomic_file import sync_path

STANDBY_FILE_NAME = "standby.v1"


def is_standby_directory(state_directory: Path) -> bool:
    return (state_directory / STANDBY_FILE_NAME).exists()


def set_standby_marker(state_directory: Path, is_standby: bool) -> None:
    """Only commands read the marker, so a node continues without it."""
    path = state_directory / STANDBY_FILE_NAME
    with contextlib.suppress(OSError):
        if path.exists() == is_standby:
            return
        if is_standby:
            path.write_bytes(b"")
        else:
            path.unlink()
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            _sync_directory(state_directory)
        else:  # A slow fsync in the event loop would stop the node's heartbeats.
            loop.run_in_executor(None, _sync_directory, state_directory)


def _sync_directory(state_directory: Path) -> None:
    with contextlib.suppress(OSError):
        sync_path(state_directory)
