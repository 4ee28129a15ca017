"""Exit statuses, which tell a supervisor whether restarting a node can help."""

import errno
import signal
import socket

from duotrain.errors import DuotrainError

EXIT_INTERNAL_ERROR = 1
"""An unexpected exception. A restart may succeed."""

EXIT_FINAL_FAILURE = 2
"""A DuotrainError or a usage error. A restart would fail in the same way."""

EXIT_TRANSIENT_FAILURE = 75
"""A node lacks a resource that may become available. This is EX_TEMPFAIL of sysexits.h."""

ERROR_PREFIX = "error: "
"""The start of the last line that a failed command writes to standard error."""

# EIO is absent: after a failed fsync, a restart could read data that never reached the disk.
_TRANSIENT_ERRNO_NAMES = {
    *("EADDRINUSE", "EADDRNOTAVAIL", "ENETDOWN", "ENETUNREACH", "EHOSTDOWN", "EHOSTUNREACH"),
    *("ENOMEM", "ENOBUFS", "EMFILE", "ENFILE", "ENOLCK", "ENOSPC", "EDQUOT"),
    *("EAGAIN", "EBUSY", "EINTR", "ESTALE", "ETIMEDOUT"),
}
_TRANSIENT_SQLITE_PREFIXES = ("SQLITE_BUSY", "SQLITE_LOCKED", "SQLITE_NOMEM", "SQLITE_PROTOCOL")


def is_crash_status(return_code: int) -> bool:
    """Return whether a child failed by itself. A negative `return_code` is a signal's number."""
    return -return_code not in (0, signal.SIGKILL, signal.SIGTERM, signal.SIGINT)


def is_transient_error(error: BaseException | None) -> bool:
    """Return whether `error`, or one in its `raise ... from` chain, is a lack of a resource."""
    if error is None:
        return False
    if isinstance(error, MemoryError | socket.gaierror):
        return True
    if isinstance(error, RuntimeError) and error.args == ("can't start new thread",):
        return True
    if isinstance(error, OSError) and error.errno is not None:
        return errno.errorcode.get(error.errno) in _TRANSIENT_ERRNO_NAMES
    if getattr(error, "sqlite_errorname", "").startswith(_TRANSIENT_SQLITE_PREFIXES):
        return True
    is_marked = isinstance(error, DuotrainError) and error.is_transient
    return is_marked or is_transient_error(error.__cause__)
