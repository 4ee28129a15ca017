"""A worker's view of its links to the other workers, which it reports to the orchestrator."""

import asyncio
from collections.abc import Callable, Iterable

from duotrain.net.connection import Connection
from duotrain.net.liveness import SERVER_PING_LIMITS, SERVER_POLL_SECONDS
from duotrain.protocol.messages import LinkReport
from duotrain.protocol.nodes import NodeId
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.ping_detector import PingDetector


class LinkProber:
    """Sends Pings only on request, so a link costs nothing while records commit on time.

    on_change gets each new `report`. A silence that congestion explains is not reported.
    """

    def __init__(
        self,
        node: NodeId,
        others: Iterable[NodeId],
        congestion: CongestionDetector,
        on_change: Callable[[], None],
    ) -> None:
        self._detectors: dict[NodeId, PingDetector | None] = dict.fromkeys(others)
        self.report = LinkReport(node, list(self._detectors), [])
        self._congestion = congestion
        self._on_change = on_change
        self._has_unanswered_ping = asyncio.Event()

    def set_connection(self, node: NodeId, connection: Connection | None) -> None:
        """None marks the link as closed."""
        detector = None if connection is None else PingDetector(connection, SERVER_PING_LIMITS)
        self._detectors[node] = detector
        self._update_report([other for other in self.report.silent if other != node])

    def probe_links(self) -> None:
        """Ping each idle link. `run` then watches it until it answers."""
        for detector in filter(None, self._detectors.values()):
            detector.poll_peer()
            if detector.has_unanswered_ping:
                self._has_unanswered_ping.set()

    async def run(self) -> None:
        while True:
            await self._has_unanswered_ping.wait()
            await asyncio.sleep(SERVER_POLL_SECONDS)
            items = self._detectors.items()
            pinged = {item: node for node, item in items if item and item.has_unanswered_ping}
            if not pinged:
                self._has_unanswered_ping.clear()
            self._update_report([pinged[item] for item in self._congestion.poll_peers(pinged)])

    def _update_report(self, silent: list[NodeId]) -> None:
        closed = [node for node, detector in self._detectors.items() if detector is None]
        if (report := LinkReport(self.report.node, closed, silent)) != self.report:
            self.report = report
            self._on_change()
