"""Spaces the parts of a step's sum on their way to a silo with a slow downlink.

If a fast silo's term is the last, all parts are complete at once, at different workers. Together
they would overflow a slow link's queue. Each worker derives from its own terms when part 0 was
complete, so the workers need no message for this. See journal/continental-trace.md.
"""

import asyncio
import math

from duotrain.net.uplink.access_link import LinkRates

DOWNLOAD_GAIN = 1.25
"""Parts leave this much faster than the measured rate, so that a low estimate delays none."""
MIN_DELAY_SECONDS, MAX_DELAY_SECONDS = 0.01, 5.0


class PartTimer:
    def __init__(self) -> None:
        self._rates: dict[int, LinkRates] = {}
        self._offsets_bytes: dict[int, int] = {}
        self._start_time = -math.inf

    def set_rates(self, silo_index: int, rates: LinkRates) -> None:
        self._rates[silo_index] = rates

    def get_rates(self, silo_index: int) -> LinkRates:
        return self._rates.get(silo_index, LinkRates())

    def record_term(self, silo_index: int, part_index: int, offset_bytes: int) -> None:
        """offset_bytes is the size of the earlier parts, which the silo has uploaded first."""
        upload_seconds = offset_bytes / self.get_rates(silo_index).upload
        self._start_time = max(self._start_time, asyncio.get_running_loop().time() - upload_seconds)
        self._offsets_bytes[part_index] = offset_bytes

    def get_delay_seconds(self, silo_index: int, part_index: int) -> float:
        """Return when the earlier parts will have passed the silo's downlink, or 0."""
        rate = DOWNLOAD_GAIN * self.get_rates(silo_index).download
        due_time = self._start_time + self._offsets_bytes.get(part_index, 0) / rate
        seconds = min(due_time - asyncio.get_running_loop().time(), MAX_DELAY_SECONDS)
        return seconds if seconds >= MIN_DELAY_SECONDS else 0.0
