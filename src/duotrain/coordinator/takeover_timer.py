"""When a coordinator gives up on its server's other one. No limit here affects safety."""

import asyncio

POLL_SECONDS = 0.1
SILENT_POLL_COUNT = 8
"""Polls without input after which the other coordinator is lost. An own pause adds only one."""
MAX_DOUBLING_COUNT = 7
STANDBY_DELAY_SECONDS = 0.2
"""If only their link has failed, the active coordinator asks the banks first, and stays active."""
STARTUP_DELAY_SECONDS = 1.0
"""Two coordinators that start together connect in this time, and then need no votes."""
NEW_STANDBY_DELAY_SECONDS = 5.0
DISK_FAULT_SECONDS = 1.0


class TakeoverTimer:
    def __init__(self, replica_index: int, term_number: int) -> None:
        self._get_time = asyncio.get_running_loop().time
        is_new_standby = replica_index and not term_number
        delay_seconds = NEW_STANDBY_DELAY_SECONDS if is_new_standby else STARTUP_DELAY_SECONDS
        self._vote_time = self._get_time() + delay_seconds
        self._disk_fault_end_time = 0.0
        self._doubling_count = self._silence_record_count = 0

    def get_silent_poll_limit(self, record_count: int) -> int:
        """Each timeout without progress doubles the next, so that a slow event loop can commit.

        The next session may complete one pending record, which is no progress.
        """
        if record_count > self._silence_record_count + 1:
            self._doubling_count = 0
        return SILENT_POLL_COUNT << self._doubling_count

    def record_silence(self, record_count: int) -> None:
        self._doubling_count = min(self._doubling_count + 1, MAX_DOUBLING_COUNT)
        self._silence_record_count = record_count

    def record_lost_link(self, is_active: bool) -> None:
        self._vote_time = self._get_time() + (0.0 if is_active else STANDBY_DELAY_SECONDS)

    def may_ask_for_votes(self) -> bool:
        return self._get_time() >= self._vote_time

    def record_disk_fault(self) -> None:
        self._disk_fault_end_time = self._get_time() + DISK_FAULT_SECONDS

    def has_recent_disk_fault(self) -> bool:
        return self._get_time() < self._disk_fault_end_time
