"""A node's view of the commits: the newest step, the step rate and whether the next is overdue.

Only the event loop calls the `record_` methods. Any thread may call the others. `now` is a value
of `time.monotonic`.
"""

import itertools
import statistics
from collections import deque

RATE_WINDOW_STEPS = 100
MIN_OVERDUE_SECONDS = 3.0
MIN_SILO_OVERDUE_SECONDS = 6.0
"""Among 1,000 silos, a commit may take 5 s to reach one."""
OVERDUE_STEP_COUNT = 8
DEFAULT_STEP_SECONDS = 2.5
"""Applies until this process has seen enough commits to know the step time."""


class _RateWindow:
    """The newest commits since the step last jumped."""

    def __init__(self, previous_step_seconds: float) -> None:
        self.commit_times: deque[tuple[float, int]] = deque(maxlen=RATE_WINDOW_STEPS + 1)
        self._previous_step_seconds = previous_step_seconds

    def estimate_step_seconds(self) -> float:
        pairs = itertools.pairwise(self.commit_times.copy())
        samples = [(end[0] - start[0]) / (end[1] - start[1]) for start, end in pairs]
        if len(samples) < 2:  # A single interval may span an outage.
            samples.append(self._previous_step_seconds)
        return statistics.median_low(samples)


class _CommitWait:
    """The time from one commit, or from the start of training, until the next commit."""

    def __init__(self, start_time: float) -> None:
        self.start_time = self.validation_end_time = self.update_time = start_time
        self.validation_seconds = 0.0  # Since the last failed attempt.


class CommitProgress:
    def __init__(self, role: str) -> None:
        self.step = 0
        self.head_index = -1
        self._role = role
        self._window = _RateWindow(DEFAULT_STEP_SECONDS)
        self._wait: _CommitWait | None = None

    def record_commit(self, step: int, now: float) -> bool:
        """Return whether `step` is a jump, which starts a new window. Workers get only samples."""
        is_sample = self._role == "worker" and step > self.step
        is_jump = step != self.step + 1 and not is_sample
        if is_jump:
            self._window = _RateWindow(self._window.estimate_step_seconds())
        self._window.commit_times.append((now, step))
        self.step, self._wait = step, _CommitWait(now)
        return is_jump

    def record_head(self, index: int, now: float) -> None:
        if index != self.head_index and self._wait is not None:
            self._wait = _CommitWait(now)
        self.head_index = index

    def record_state(self, is_steady: bool, was_validating: bool, now: float) -> None:
        """The first steady state starts the wait. was_validating describes the previous state."""
        if wait := self._wait:
            if was_validating:
                wait.validation_end_time = now
                wait.validation_seconds += now - wait.update_time
            wait.update_time = now
        elif is_steady:
            self._wait = _CommitWait(now)

    def record_failed_attempt(self, now: float) -> None:
        """The time of a failed validation is part of the wait."""
        if wait := self._wait:
            wait.validation_seconds, wait.update_time = 0.0, now

    def get_overdue_threshold(self) -> float:
        min_seconds = MIN_SILO_OVERDUE_SECONDS if self._role == "silo" else MIN_OVERDUE_SECONDS
        return max(min_seconds, OVERDUE_STEP_COUNT * self._window.estimate_step_seconds())

    def find_stall_time(self, now: float) -> float | None:
        """Return the time of the last commit if the next one is overdue.

        The end of a validation may reach this node before its commit does. The running time of
        a validation that has not failed is added, because it is not part of the wait.
        """
        if (wait := self._wait) is None:
            return None
        seconds = now - wait.validation_end_time
        is_overdue = seconds >= MIN_OVERDUE_SECONDS and seconds >= self.get_overdue_threshold()
        return wait.start_time + wait.validation_seconds if is_overdue else None

    def compute_steps_per_minute(self, has_ended: bool, now: float) -> float:
        """Return the rate over the window. Until has_ended, it decays while a commit is late."""
        times = self._window.commit_times.copy()
        if len(times) < 2 or times[-1][0] <= times[0][0]:
            return 0.0
        (first_time, first_step), (last_time, last_step) = times[0], times[-1]
        seconds = last_time - first_time
        if not has_ended:
            seconds = max(seconds, now - first_time - seconds / (len(times) - 1))
        return 60 * (last_step - first_step) / seconds
