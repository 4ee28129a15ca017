"""Describes and logs unexpected exceptions without the values that they may carry."""

import contextlib
import os
import sys
import threading
import traceback
from pathlib import Path
from typing import TYPE_CHECKING, Any

from duotrain.system.exit_status import (
    ERROR_PREFIX,
    EXIT_INTERNAL_ERROR,
    EXIT_TRANSIENT_FAILURE,
    is_transient_error,
)
from duotrain.system.queued_streams import drain_standard_error

if TYPE_CHECKING:
    import asyncio

INFINITE_LOOP_MESSAGE = (
    "one computation has blocked the event loop for 10 minutes, which counts as an infinite loop; "
    "restart this node, and check any `torch` layer of the job"
)


def get_first_error(error: BaseException) -> BaseException:
    """Return the first leaf of an exception group, or `error` itself."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error


def get_error_name(error: BaseException) -> str:
    """Return the exception's type, and the system's text for its errno if it has one."""
    error_name = type(error).__name__
    if isinstance(error, OSError) and error.errno is not None:
        error_name += f" ({os.strerror(error.errno)})"
    return error_name


def describe_internal_error(error: BaseException) -> str:
    """Return the exception's type and stack frames. Its message may quote a protected value."""
    error = get_first_error(error)
    frames = [
        f"{Path(frame.f_code.co_filename).name}:{line_number} {frame.f_code.co_name}"
        for frame, line_number in traceback.walk_tb(error.__traceback__)
        if f"{os.sep}typer{os.sep}" not in frame.f_code.co_filename
    ]
    return (
        f"internal {get_error_name(error)} at {' < '.join(reversed(frames))}; report this as a bug"
    )


def describe_resource_error(error: BaseException) -> str:
    """Return the message for an error that is_transient_error selects."""
    return (
        f"a system resource is unavailable: {get_error_name(error)}; check the free memory "
        "and disk space, and the limits that `ulimit -a` shows"
    )


def log_internal_error(error: BaseException | None) -> None:
    """Write the description of `error`, if there is one, to standard error."""
    if error is not None:
        with contextlib.suppress(OSError):  # Standard error may be a file on a full disk.
            describe = (
                describe_resource_error if is_transient_error(error) else describe_internal_error
            )
            print(describe(error), file=sys.stderr)


def _handle_loop_error(loop: "asyncio.AbstractEventLoop", context: dict[str, Any]) -> None:
    """Exit after a failed callback: a peer may wait for a message that it lost."""
    error = context.get("exception")
    if "handle" in context and error is not None and is_transient_error(error):
        with contextlib.suppress(OSError):
            print(ERROR_PREFIX + describe_resource_error(error), file=sys.stderr)
        sys.exit(EXIT_TRANSIENT_FAILURE)
    log_internal_error(error)
    if "handle" in context:
        sys.exit(EXIT_INTERNAL_ERROR)


def exit_infinite_loop() -> None:
    """End the process from any thread, so that a supervisor restarts it."""
    with contextlib.suppress(OSError):
        print(ERROR_PREFIX + INFINITE_LOOP_MESSAGE, file=sys.stderr)
    drain_standard_error()
    os._exit(EXIT_INTERNAL_ERROR)


def install_error_handlers(loop: "asyncio.AbstractEventLoop") -> None:
    """Replace the default handlers of `loop`, threads and finalizers, which print messages."""
    loop.set_exception_handler(_handle_loop_error)
    threading.excepthook = lambda arguments: log_internal_error(arguments.exc_value)
    sys.unraisablehook = lambda arguments: log_internal_error(arguments.exc_value)
