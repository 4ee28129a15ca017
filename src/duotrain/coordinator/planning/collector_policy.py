"""Decides when the owners collect the terms of many silos, in place of each silo's route."""

from collections import deque

MIN_REPORT_COUNT = 3
REPORT_STEP_COUNT = 12
"""One silo must report a small window MIN_REPORT_COUNT times within this many steps."""
HOLD_STEP_COUNT = 100


class CollectorPolicy:
    """A route has two connections, and the owners have more, each with its own TCP window.

    One silo on a lossy path delays every step by more than the routes save, so the choice applies
    to all silos (journal/two-connections-with-loss.md).
    """

    def __init__(self) -> None:
        self._step_count = self._end_step_count = 0
        self._reports: dict[int, deque[int]] = {}

    def record_step(self) -> None:
        self._step_count += 1

    def record_small_window(self, silo_index: int) -> None:
        reports = self._reports.setdefault(silo_index, deque(maxlen=MIN_REPORT_COUNT))
        reports.append(self._step_count)
        if len(reports) == MIN_REPORT_COUNT and self._step_count - reports[0] < REPORT_STEP_COUNT:
            self._end_step_count = self._step_count + HOLD_STEP_COUNT

    def prefers_owners(self) -> bool:
        return self._step_count < self._end_step_count
