"""A worker's connections, as its attempts use them."""

from collections.abc import Iterable
from typing import Any

from duotrain.net.connection import Connection
from duotrain.ring.types import Words
from duotrain.runtime.links import ExclusiveLink

MAX_SUM_BACKLOG_BYTES = 2**26
"""A silo with this many unsent bytes gets no further sums, and requests them when it resumes."""


class WorkerLinks:
    """silos maps each connection to its silo's index."""

    def __init__(self, worker_index: int, worker_count: int) -> None:
        self.peer = ExclusiveLink(f"the orchestrator's worker {worker_index}")
        self.coordinator = ExclusiveLink("the coordinator")
        self.siblings = {
            index: ExclusiveLink(f"worker {index}")
            for index in range(worker_count)
            if index != worker_index
        }
        self.silos: dict[Connection, int] = {}
        self.table_sizes: list[int] = []

    def send_to_siblings(self, indexes: Iterable[int], message: Any, *arrays: Words) -> None:
        """This worker's own index is skipped."""
        for index in indexes:
            if index in self.siblings:
                self.siblings[index].send(message, *arrays)

    def send_to_silos(self, message: Any, *arrays: Words) -> None:
        """Send to the silos for which this worker collects. The largest go first."""
        connections = [connection for connection in self.silos if connection.hello.receives_sums]
        if self.table_sizes:
            connections.sort(key=lambda connection: -self.table_sizes[self.silos[connection]])
        for connection in connections:
            if connection.queued_bytes < MAX_SUM_BACKLOG_BYTES:
                connection.send(message, *arrays)
