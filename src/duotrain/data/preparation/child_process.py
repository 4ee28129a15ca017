"""Runs one request in a child process, so that PyArrow takes no memory in the parent."""

import os
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

import msgspec

from duotrain.errors import DataError, StorageError
from duotrain.system.exit_status import is_transient_error

_CHILD_ATTEMPT_COUNT = 3
# Arrow's allocator would keep huge pages for each thread, a quarter of the readers' memory.
_CHILD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "MIMALLOC_ARENA_EAGER_COMMIT": "0"}
_Request = TypeVar("_Request", bound=msgspec.Struct)


def run_in_child(module_name: str, request: msgspec.Struct, data_name: str) -> str:
    """Run a module that calls `serve_request`. Return its text, or raise its error."""
    for _ in range(_CHILD_ATTEMPT_COUNT):
        reply, exit_status = _run_child(module_name, request)
        if exit_status == 0:
            outcome = msgspec.json.decode(reply, type=tuple[str, str, bool] | str)
            if isinstance(outcome, str):
                return outcome
            error_name, message, is_transient = outcome
            error_type = DataError if error_name == DataError.__name__ else StorageError
            raise error_type(message).mark_transient(is_transient)
    raise DataError(
        f"{data_name}: the process that reads the file ended with status {exit_status} "
        f"{_CHILD_ATTEMPT_COUNT} times; check the file and the free memory"
    ).mark_transient()


def serve_request(
    request_type: type[_Request], handle: Callable[[_Request], str | None]
) -> NoReturn:
    """Read one request from stdin, write its outcome to stdout, and exit."""
    line = sys.stdin.buffer.readline()
    if not line.endswith(b"\n"):  # The parent exited before it had sent the request.
        sys.exit(1)
    request = msgspec.json.decode(line, type=request_type)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    outcome: tuple[str, str, bool] | str
    try:
        outcome = handle(request) or ""
    except (DataError, StorageError) as error:
        outcome = (type(error).__name__, str(error), is_transient_error(error))
    except (ArithmeticError, LookupError, NotImplementedError, TypeError, ValueError) as error:
        # Unlike a lack of memory or a failed disk, these would recur at every start.
        traceback.print_exc()
        message = f"cannot read the data (internal {type(error).__name__}); export the table again"
        outcome = (DataError.__name__, message, False)
    os.write(sys.stdout.fileno(), msgspec.json.encode(outcome))
    # Unloading Arrow takes longer than reading a small file, and nothing is left to flush.
    os._exit(0)


def _run_child(module_name: str, request: msgspec.Struct) -> tuple[bytes, int]:
    """Return the child's reply and exit status. Its stdin stays open for as long as it runs."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(write_descriptor, "wb", buffering=0) as request_pipe:
        with os.fdopen(read_descriptor, "rb") as child_input:
            child = subprocess.Popen(
                [sys.executable, "-P", "-m", module_name],
                stdin=child_input,
                stdout=subprocess.PIPE,
                env={**os.environ, **_CHILD_ENVIRONMENT},
                # Ctrl-C then reaches only the parent, which decides how to stop.
                process_group=0,
            )
        unsent = msgspec.json.encode(request) + b"\n"
        with suppress(BrokenPipeError):
            while unsent:
                unsent = unsent[request_pipe.write(unsent) :]
        reply, _ = child.communicate()
    return reply, child.returncode


def _exit_with_parent() -> None:
    """The parent holds stdin open, so it ends when the parent does, even after SIGKILL."""
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)
