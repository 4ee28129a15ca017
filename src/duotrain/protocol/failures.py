"""Turns an exception into a message that may leave the process."""

import traceback
from pathlib import Path

from duotrain.errors import HaltError, quote_claim
from duotrain.protocol.messages import Failure
from duotrain.ring.wire import PayloadSizeError
from duotrain.system.exit_status import is_transient_error
from duotrain.system.internal_errors import log_internal_error

UNEXPECTED_PREFIX = "unexpected "
TRANSIENT_PREFIX = "transient "
SUM_OVERFLOW = "a term exceeds its share of the narrow sum"


class RunHalted(HaltError):
    """A halt that concerns the whole run, so every connected party is told and stops."""


class ProtocolViolation(RunHalted):
    """A party sent a message that contradicts the job, the chain or another party."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"{cause}; check that every party runs the same duotrain release, and have the "
            "servers' operators explain it before you restart"
        )


def quote_failure(sender_name: str, failure: Failure) -> Failure:
    """Name the sender of a reason that may end up in this node's error. Keep its prefix."""
    for prefix in UNEXPECTED_PREFIX, TRANSIENT_PREFIX:
        if failure.reason.startswith(prefix):
            claim = quote_claim(sender_name, failure.reason)
            return Failure(failure.attempt_id, f"{prefix}error; {claim}")
    return failure


def describe_failure(attempt_id: bytes, error: BaseException) -> Failure:
    """Return the error's type and source lines, without its text, which may hold a value.

    The error is also logged here, because the orchestrator ignores a closed attempt's Failure.
    """
    if isinstance(error, PayloadSizeError):
        return Failure(attempt_id, f"{UNEXPECTED_PREFIX}{error}")
    log_internal_error(error)
    frames = traceback.extract_tb(error.__traceback__)[-3:]
    locations = " > ".join(f"{Path(frame.filename).name}:{frame.lineno}" for frame in frames)
    prefix = TRANSIENT_PREFIX if is_transient_error(error) else UNEXPECTED_PREFIX
    return Failure(attempt_id, f"{prefix}{type(error).__name__} at {locations}")
