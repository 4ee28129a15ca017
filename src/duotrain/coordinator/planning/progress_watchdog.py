"""Finds an attempt that has stopped advancing although every party answers, as after a lost
message. It limits the time without progress, not the attempt's duration."""

import asyncio
from collections.abc import Callable

from duotrain.training.schedule import Kind

POLL_SECONDS = 0.5
MIN_ATTEMPT_TIMEOUT_SECONDS = 15.0
COMMIT_TIMEOUT_SECONDS = 120.0
"""A commit cannot be aborted, so its retry costs a new session."""
IDLE_MARGIN = 4
IDLE_DECAY_PER_COMMIT = 0.999


class ProgressWatchdog:
    """get_progress returns a value that changes with any progress, or None in an expected wait."""

    def __init__(
        self,
        get_progress: Callable[[], object],
        is_committing: Callable[[], bool],
        get_kind: Callable[[], Kind],
    ) -> None:
        self._get_progress = get_progress
        self._is_committing = is_committing
        self._get_kind = get_kind
        self._longest_idle_seconds = 0.0
        self._recent_idle_seconds = 0.0

    def record_step(self) -> None:
        """Only a step's timeout decays. Other records are rare, and their retries cost more."""
        self._recent_idle_seconds *= IDLE_DECAY_PER_COMMIT

    async def wait_for_stall(self) -> float:
        """Return the seconds without progress. An idle time, as in a slow fsync, raises later
        timeouts. Polls are counted, so a pause of this process adds only one."""
        progress, idle_seconds = None, 0.0
        while not idle_seconds or idle_seconds < self._get_timeout():
            await asyncio.sleep(POLL_SECONDS)
            previous, progress = progress, self._get_progress()
            if progress is not None and progress == previous:
                idle_seconds += POLL_SECONDS
            else:
                self._record_idle_time(idle_seconds)
                idle_seconds = 0.0
        self._record_idle_time(2 * idle_seconds / IDLE_MARGIN)  # This doubles the timeout.
        return idle_seconds

    def _record_idle_time(self, seconds: float) -> None:
        self._longest_idle_seconds = max(self._longest_idle_seconds, seconds)
        self._recent_idle_seconds = max(self._recent_idle_seconds, seconds)

    def _get_timeout(self) -> float:
        seconds = COMMIT_TIMEOUT_SECONDS if self._is_committing() else MIN_ATTEMPT_TIMEOUT_SECONDS
        is_step = self._get_kind() == "step"
        idle_seconds = self._recent_idle_seconds if is_step else self._longest_idle_seconds
        return max(seconds, IDLE_MARGIN * idle_seconds)
