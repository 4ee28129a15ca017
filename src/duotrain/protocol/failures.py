"""Turns an exception into a message that may leave the process."""

import traceback
from pathlib import Path

from duotrain.errors import HaltError, quote_claim
from duotrain.protocol.messages import Failure, FailureKind
from duotrain.ring.wire import PayloadSizeError
from duotrain.system.exit_status import is_transient_error
from duotrain.system.internal_errors import log_internal_error

PLAN_REFUSAL_REASON = "the step's earlier attempts rule out this deferred plan"


class RunHalted(HaltError):
    """A halt that concerns the whole run, so every connected party is told and stops."""


class ProtocolViolation(RunHalted):
    """A party sent a message that contradicts the job, the chain or another party."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"{cause}; check that every party runs the same duotrain release, and have the "
            "servers' operators explain it before you restart"
        )


def create_plan_refusal(attempt_id: bytes) -> Failure:
    return Failure(attempt_id, PLAN_REFUSAL_REASON, FailureKind.PLAN_REFUSAL)


def _create_error_failure(attempt_id: bytes, kind: FailureKind, description: str) -> Failure:
    return Failure(attempt_id, f"{kind.name.lower()} {description}", kind)


def quote_failure(sender_name: str, failure: Failure) -> Failure:
    """Name the sender of a reason that may end up in this node's error."""
    if failure.kind not in (FailureKind.UNEXPECTED, FailureKind.TRANSIENT):
        return failure
    claim = quote_claim(sender_name, failure.reason)
    return _create_error_failure(failure.attempt_id, failure.kind, f"error; {claim}")


def describe_failure(attempt_id: bytes, error: BaseException) -> Failure:
    """Return the error's type and source lines, without its text, which may hold a value.

    The error is also logged here, because the orchestrator ignores a closed attempt's Failure.
    """
    if isinstance(error, PayloadSizeError):
        return _create_error_failure(attempt_id, FailureKind.UNEXPECTED, str(error))
    log_internal_error(error)
    frames = traceback.extract_tb(error.__traceback__)[-3:]
    locations = " > ".join(f"{Path(frame.filename).name}:{frame.lineno}" for frame in frames)
    kind = FailureKind.TRANSIENT if is_transient_error(error) else FailureKind.UNEXPECTED
    return _create_error_failure(attempt_id, kind, f"{type(error).__name__} at {locations}")
