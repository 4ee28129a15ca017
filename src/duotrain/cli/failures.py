"""Describes unexpected exceptions without the values that they may carry."""

import os
import traceback
from pathlib import Path


def get_first_error(error: BaseException) -> BaseException:
    """Return the first leaf of an exception group, or `error` itself."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error


def describe_internal_error(error: BaseException) -> str:
    """Return the exception's type and stack frames. Its message may quote a protected value."""
    error = get_first_error(error)
    error_name = type(error).__name__
    if isinstance(error, OSError) and error.errno is not None:
        error_name += f" ({os.strerror(error.errno)})"
    frames = [
        f"{Path(frame.f_code.co_filename).name}:{line_number} {frame.f_code.co_name}"
        for frame, line_number in traceback.walk_tb(error.__traceback__)
        if f"{os.sep}typer{os.sep}" not in frame.f_code.co_filename
    ]
    return f"internal {error_name} at {' < '.join(reversed(frames))}; report this as a bug"
