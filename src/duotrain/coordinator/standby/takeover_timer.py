"""When a coordinator gives up on its server's other one. No limit here affects safety."""

import asyncio

POLL_SECONDS = 0.05
MIN_SILENT_POLL_COUNT, MAX_SILENT_POLL_COUNT = 16, 30
"""Polls without input after which the other coordinator is lost. An own pause adds only one."""
SILENCE_MARGIN = 4
"""Between those limits, the timeout is this multiple of the longest recent silence."""
SILENCE_DECAY_PER_POLL = 0.5 ** (POLL_SECONDS / 300)
MAX_DOUBLING_COUNT = 7
STANDBY_DELAY_SECONDS = 0.1
"""If only their link has failed, the active coordinator asks the banks first, and stays active."""
STARTUP_DELAY_SECONDS = 1.0
"""Two coordinators that start together connect in this time, and then need no votes."""
NEW_STANDBY_DELAY_SECONDS = 5.0
BALLOT_SECONDS = 2.0, 1.0
"""Split votes end the first ballot after this time, by replica index. Each further ballot
lasts twice as long, so the two take turns, and slow votes count in the end."""
DISK_FAULT_SECONDS = 1.0
RECONNECTION_SECONDS = 2.0
"""A run's end waits this long after a lost link, because the standby may be reconnecting."""
RETRY_SECONDS = 0.5
"""The delay after a refused link, and after a copy that lacked a record or a payload."""


class TakeoverTimer:
    def __init__(self, replica_index: int, term_number: int) -> None:
        self._get_time = asyncio.get_running_loop().time
        is_new_standby = replica_index and not term_number
        delay_seconds = NEW_STANDBY_DELAY_SECONDS if is_new_standby else STARTUP_DELAY_SECONDS
        self._vote_time = self._get_time() + delay_seconds
        self._disk_fault_end_time = self._reconnection_end_time = 0.0
        self._doubling_count = self._silence_record_count = self._silent_poll_count = 0
        self._peak_poll_count = 0.0
        self._ballot_seconds = BALLOT_SECONDS[replica_index]
        self._split_time: float | None = None

    def record_poll(self, silent_poll_count: int, record_count: int) -> bool:
        """Return whether silent_poll_count has reached the timeout.

        Each timeout without progress doubles the next, so that a slow event loop can commit. The
        next session may complete one pending record, which is no progress.
        """
        if record_count > self._silence_record_count + 1:
            self._doubling_count = 0
        self._peak_poll_count *= SILENCE_DECAY_PER_POLL
        if silent_poll_count < self._silent_poll_count:  # That silence has ended.
            self._peak_poll_count = max(self._peak_poll_count, self._silent_poll_count)
        self._silent_poll_count = silent_poll_count
        limit = max(MIN_SILENT_POLL_COUNT, SILENCE_MARGIN * self._peak_poll_count)
        if silent_poll_count < min(limit, MAX_SILENT_POLL_COUNT) * 2**self._doubling_count:
            return False
        self._doubling_count = min(self._doubling_count + 1, MAX_DOUBLING_COUNT)
        self._silence_record_count = record_count
        return True

    def record_lost_link(self, is_active: bool) -> float:
        """Return the seconds until `may_ask_for_votes`."""
        delay_seconds = 0.0 if is_active else STANDBY_DELAY_SECONDS
        self._vote_time, self._split_time = self._get_time() + delay_seconds, None
        self._reconnection_end_time = self._get_time() + RECONNECTION_SECONDS
        return delay_seconds

    def get_reconnection_seconds(self) -> float:
        return max(0.0, self._reconnection_end_time - self._get_time())

    def may_ask_for_votes(self) -> bool:
        return self._get_time() >= self._vote_time

    def poll_ballot(self, has_split_votes: bool, ballot_number: int) -> bool:
        """Return whether the votes have been split for the whole timeout of ballot_number."""
        now, split_time = self._get_time(), self._split_time
        split_time = now if split_time is None else split_time
        is_due = now >= split_time + self._ballot_seconds * 2**ballot_number
        self._split_time = split_time if has_split_votes and not is_due else None
        return has_split_votes and is_due

    def record_disk_fault(self) -> None:
        self._disk_fault_end_time = self._get_time() + DISK_FAULT_SECONDS

    def has_recent_disk_fault(self) -> bool:
        return self._get_time() < self._disk_fault_end_time
