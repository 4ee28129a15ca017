"""Lets the workers send the parts of a step's sum no faster than the silo's downlink takes them.

The workers of both servers share that link, and only the silo sees all of them. It has them hold
the later parts, and releases each about a round trip before the link is free for it.
"""

import asyncio
from collections.abc import Sequence

from duotrain.net.connection import Connection
from duotrain.net.uplink.access_link import AccessLink
from duotrain.protocol.data_messages import SumLimit

BURST_SECONDS = 0.03
"""Parts that take this long may queue at the link. On a fast link, no part is ever held."""
RELEASE_DELAY_SECONDS = 0.045
"""A SumLimit waits behind the term in the uplink, so a release takes more than a round trip."""
RELEASE_GAIN = 1.25
MIN_AWAITED_COUNT = 2


class SumWindow:
    """part_bytes has the size of each part, and senders the connection on which it arrives."""

    def __init__(
        self, link: AccessLink, step: int, part_bytes: Sequence[int], senders: Sequence[Connection]
    ) -> None:
        self._step = step
        self._senders = senders
        self._durations = [byte_count / link.rates.download for byte_count in part_bytes]
        self._window_seconds = link.round_trip_seconds + RELEASE_DELAY_SECONDS + BURST_SECONDS
        self._held_indexes = list(range(len(part_bytes)))
        self._awaited_indexes = {self._held_indexes.pop(0)}
        while self._held_indexes and self._fits_next_part(BURST_SECONDS):
            self._awaited_indexes.add(self._held_indexes.pop(0))
        self._is_started = False
        self._timer: asyncio.TimerHandle | None = None
        self._send_limits(self._held_indexes)

    def start_releases(self) -> None:
        """Call once the silo has sent its term. Until then, its rows' results need the link."""
        self._is_started = True
        self._release_periodically()

    def record_arrival(self, part_index: int) -> None:
        """A part may have left before its limit arrived."""
        if part_index in self._held_indexes:
            self._release_part(part_index)
        self._awaited_indexes.discard(part_index)
        if self._is_started:
            self._release_periodically()

    def release_all(self) -> None:
        indexes, self._held_indexes = self._held_indexes, []
        self._send_limits(indexes)

    def _release_periodically(self) -> None:
        """Released parts may wait for another silo and then come at once, so few are awaited."""
        if self._timer is not None:
            self._timer.cancel()
        self._timer = None
        has_few = len(self._awaited_indexes) < MIN_AWAITED_COUNT
        if self._held_indexes and (has_few or self._fits_next_part(self._window_seconds)):
            seconds = self._durations[self._held_indexes[0]] / RELEASE_GAIN
            self._release_part(self._held_indexes[0])
            self._timer = asyncio.get_running_loop().call_later(seconds, self._release_periodically)

    def _fits_next_part(self, limit_seconds: float) -> bool:
        awaited_seconds = sum(self._durations[index] for index in self._awaited_indexes)
        return awaited_seconds + self._durations[self._held_indexes[0]] / 2 <= limit_seconds

    def _release_part(self, part_index: int) -> None:
        self._held_indexes.remove(part_index)
        self._awaited_indexes.add(part_index)
        self._send_limits([part_index])

    def _send_limits(self, part_indexes: Sequence[int]) -> None:
        for sender in dict.fromkeys(self._senders[index] for index in part_indexes):
            held_indexes = (i for i in self._held_indexes if self._senders[i] is sender)
            sender.send(SumLimit(self._step, next(held_indexes, None)))
