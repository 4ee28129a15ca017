"""Waiting for free disk space, which an operator can provide without a restart."""

import asyncio
import os
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from duotrain.errors import DiskFullError
from duotrain.monitoring.monitor import Monitor
from duotrain.storage.atomic_file import PRIVATE_MODE
from duotrain.storage.state_directory import translate_os_errors

DISK_RETRY_SECONDS = 1.0
PROBE_FILE_NAME = "space-probe.tmp"
PROBE_SIZE_BYTES = 2**16

Result = TypeVar("Result")


def probe_disk_space(state_directory: Path) -> None:
    """Raise DiskFullError unless PROBE_SIZE_BYTES fit in a new file. This calls no fsync."""
    path = state_directory / PROBE_FILE_NAME
    with translate_os_errors(path):
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, PRIVATE_MODE)
            with os.fdopen(descriptor, "wb") as file:
                file.write(os.urandom(PROBE_SIZE_BYTES))  # A compressed disk stores no zeros.
        finally:
            path.unlink(missing_ok=True)


def read_free_bytes(state_directory: Path) -> int:
    """Return 0 if the file system cannot be queried."""
    try:
        return shutil.disk_usage(state_directory).free
    except OSError:
        return 0


def _record_wait_event(monitor: Monitor, error: DiskFullError) -> None:
    """The status file is on the full disk, so the cause also goes to standard error as an event."""
    monitor.record_event("recovery", action="wait_for_disk_space", detail=str(error))


async def wait_for_disk_space(monitor: Monitor, error: DiskFullError) -> None:
    _record_wait_event(monitor, error)
    monitor.set_state("waiting", [monitor.party_name], str(error))
    await asyncio.sleep(DISK_RETRY_SECONDS)


async def retry_while_disk_is_full(
    monitor: Monitor,
    function: Callable[[], Result],
    run_write: Callable[[Callable[[], Result]], Awaitable[Result]] | None = None,
) -> Result:
    """Call `function` until it raises no DiskFullError, and then restore the monitor's state.

    `run_write` calls it in a thread. Without one, it blocks the event loop.
    """
    state = None
    while True:
        try:
            result = function() if run_write is None else await run_write(function)
        except DiskFullError as error:
            state = state or monitor.get_status().state
            monitor.record_cause(monitor.party_name, str(error))
            await wait_for_disk_space(monitor, error)
        else:
            if state is not None:
                monitor.clear_cause()
                monitor.set_state(state)
            return result


async def retry_write_periodically(
    monitor: Monitor, write_changes: Callable[[], Awaitable[None]]
) -> None:
    """Run until cancelled. `write_changes` must do nothing unless an earlier write has failed."""
    while True:
        await asyncio.sleep(DISK_RETRY_SECONDS)
        try:
            await write_changes()
        except DiskFullError as error:
            _record_wait_event(monitor, error)
