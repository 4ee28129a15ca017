"""Tells a coordinator's peers that its disk is full or blocked."""

import asyncio
from collections.abc import Collection
from typing import NamedTuple

from duotrain.coordinator.node import CoordinatorNode
from duotrain.monitoring.monitor import CAUSE_SECONDS
from duotrain.monitoring.wait_report import (
    publish_disk_fault,
)
from duotrain.net.connection import Connection
from duotrain.protocol import messages


class _FullDisk(NamedTuple):
    head_hash: bytes
    expiry_time: float


class DiskFaultReporter:
    def __init__(self, node: CoordinatorNode, silo_connections: Collection[Connection]) -> None:
        self._node = node
        self._silo_connections = silo_connections
        self._full_disk: _FullDisk | None = None

    @property
    def is_disk_full(self) -> bool:
        """A full disk ends each session, so its report outlasts one, but not a commit."""
        return (
            self._full_disk is not None
            and self._full_disk.head_hash == self._node.ledger.head_hash
            and asyncio.get_running_loop().time() < self._full_disk.expiry_time
        )

    def record_full_disk(self) -> None:
        expiry_time = asyncio.get_running_loop().time() + CAUSE_SECONDS
        self._full_disk = _FullDisk(self._node.ledger.head_hash, expiry_time)
        self.report_fault()

    def report_fault(self) -> None:
        node = self._node
        is_full = self.is_disk_full
        blocked_seconds = node.ledger.writes.get_oldest_seconds()
        if is_full or blocked_seconds >= node.monitor.get_overdue_threshold():
            fault = messages.DiskFault(is_full)
            publish_disk_fault(node.monitor, node.server.name, fault)
            node.peer.send(fault)
            node.workers.broadcast(fault)
            for connection in self._silo_connections:
                connection.send(fault)
