"""Tells a congested uplink from a faulty link.

A Ping waits behind the uploads that are already in the kernel, and overload can also stop one TCP
connection for seconds while the others advance. A retry would repeat the uploads and add to the
load. journal/link-scheduler.md has the measurements.
"""

import asyncio
import math
from collections.abc import Collection
from dataclasses import dataclass

from duotrain.net.uplink.access_link import AccessLink
from duotrain.runtime.ping_detector import PingDetector

MIN_PROGRESS_BYTES = 512
"""More than a Ping and some heartbeats, which are overdue on any link with a long round trip."""
MIN_RECOVERY_SECONDS = 0.5


@dataclass
class _PingProgress:
    end_bytes: int
    acknowledged_bytes: float = math.inf
    """At most end_bytes. Infinite until the Ping is overdue."""


class CongestionDetector:
    """The uplink is congested while the bytes ahead of any overdue Ping are being acknowledged."""

    def __init__(self, link: AccessLink) -> None:
        self._link = link
        self._pings: dict[PingDetector, _PingProgress] = {}

    def poll_peers(self, detectors: Collection[PingDetector]) -> list[PingDetector]:
        """Return those whose peer is unresponsive for another reason than congestion."""
        answered = {detector for detector in self._pings if not detector.has_unanswered_ping}
        unresponsive = [detector for detector in detectors if detector.poll_peer()]
        self._record_progress(answered | (self._pings.keys() - detectors))
        for detector in detectors:
            if detector.has_unanswered_ping and detector not in self._pings:
                self._pings[detector] = _PingProgress(detector.connection.bytes_sent)
        return [detector for detector in unresponsive if not self._explains_silence(detector)]

    def _record_progress(self, finished: Collection[PingDetector]) -> None:
        for detector, ping in list(self._pings.items()):
            byte_count = min(ping.end_bytes, detector.connection.bytes_acknowledged)
            if byte_count >= ping.acknowledged_bytes + MIN_PROGRESS_BYTES:
                self._link.record_congestion(asyncio.get_running_loop().time())
            if detector in finished:
                del self._pings[detector]
            elif detector.is_unresponsive:
                ping.acknowledged_bytes = byte_count

    def _explains_silence(self, detector: PingDetector) -> bool:
        """TCP doubles its timeout, so a connection may idle for as long again as it was stopped."""
        elapsed_seconds = asyncio.get_running_loop().time() - self._link.get_congestion_time()
        stopped_seconds = max(0.0, detector.unanswered_seconds - elapsed_seconds)
        return elapsed_seconds < MIN_RECOVERY_SECONDS + stopped_seconds
