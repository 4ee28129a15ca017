"""Decides when the orchestrator retries a failed attempt, and when it stops retrying."""

from duotrain.errors import DuotrainError
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.messages import FailureKind

MAX_RETRY_DELAY_SECONDS = 0.5
MAX_UNEXPECTED_RETRY_COUNT = 12
MAX_TRANSIENT_RETRY_COUNT = 120
"""About a minute of retries. The orchestrator then exits for a restart, and no other node does."""


class RetryPolicy:
    """Counts the failures since the last commit. A missing party is awaited without limit."""

    def __init__(self) -> None:
        self._failure_count = self._unexpected_count = self._transient_count = 0

    def record_commit(self) -> None:
        self._failure_count = self._unexpected_count = self._transient_count = 0

    def record_failure(self, kind: FailureKind, reason: str) -> float:
        """Return the seconds to wait before the retry, or raise if a limit is exceeded."""
        self._unexpected_count += kind is FailureKind.UNEXPECTED
        self._transient_count += kind is FailureKind.TRANSIENT
        if self._unexpected_count > MAX_UNEXPECTED_RETRY_COUNT:
            raise RunHalted(f"every attempt fails: {reason}; report this as a bug")
        if self._transient_count > MAX_TRANSIENT_RETRY_COUNT:
            raise DuotrainError(
                f"{self._transient_count} attempts failed for lack of a resource, the last with "
                f"{reason}; free memory or file descriptors on the node that logs this error, "
                "then restart the orchestrator"
            ).mark_transient()
        delay_seconds = min(MAX_RETRY_DELAY_SECONDS, 0.005 * self._failure_count**2)
        self._failure_count += 1
        return delay_seconds
