"""When a silo deals the next attempt's material: as late as its uplink allows.

Priorities order only this silo's own bytes, and only while its link is paced. Early material would
compete with all silos' activations and with the update's rounds at the servers' links.
"""

import asyncio
from collections import deque

from duotrain.net.uplink.access_link import AccessLink

MAX_BYTES_PER_SECOND = 125e6
DEALING_SECONDS = 0.02
IDLE_FRACTION = 0.9
TIMED_STEP_COUNT = 4
MAX_DELAY_SECONDS = 1.0


class DealingTimer:
    """The material follows the running step's terms if the wait for the sum has time for it.

    Otherwise, it should have left before the silo's last term_bytes of that step.
    """

    def __init__(self, link: AccessLink, term_bytes: int) -> None:
        self._link = link
        self._term_bytes = term_bytes
        self._get_time = asyncio.get_running_loop().time
        self._durations: deque[float] = deque(maxlen=TIMED_STEP_COUNT)
        self._sum_waits: deque[float] = deque(maxlen=TIMED_STEP_COUNT)
        self._start_time = self._due_time = self._sent_bytes = 0.0
        self._end_time: float | None = None
        self._fits_sum_wait = False

    def record_start(self) -> None:
        """Call when a step's rows start. It is assumed to upload as much as the previous step."""
        previous_bytes, self._sent_bytes = self._sent_bytes, self._link.get_byte_counts()[0]
        byte_count = self._sent_bytes - previous_bytes
        rate = min(self._link.rates.upload, MAX_BYTES_PER_SECOND)
        self._start_time = self._get_time()
        if self._end_time is not None:
            self._sum_waits.append(self._start_time - self._end_time)
        wait_seconds = IDLE_FRACTION * min(self._sum_waits, default=0.0)
        self._fits_sum_wait = byte_count / rate + DEALING_SECONDS <= wait_seconds
        busy_seconds = max(0.0, byte_count - self._term_bytes) / rate
        idle_seconds = min(self._durations, default=0.0) - busy_seconds - DEALING_SECONDS
        self._due_time = self._start_time + IDLE_FRACTION * idle_seconds

    def record_end(self) -> None:
        """Call when that step's last term is queued."""
        self._end_time = self._get_time()
        self._durations.append(self._end_time - self._start_time)

    def get_delay_seconds(self, has_parameter_task: bool) -> float:
        """Return how long the material may wait for the running step's terms.

        The servers' update runs during the wait for the sum, so its material must precede that.
        """
        if self._fits_sum_wait and not has_parameter_task:
            return MAX_DELAY_SECONDS
        return self._due_time - self._get_time()
