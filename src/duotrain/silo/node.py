"""The objects that last as long as a silo's process, and that its shorter-lived parts share."""

import contextlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.wait_report import SiloStatus
from duotrain.net.endpoint import Endpoint
from duotrain.protocol import messages
from duotrain.protocol.release_policy import BelowMinimumsError
from duotrain.runtime.congestion_detector import CongestionDetector
from duotrain.runtime.options import NodeOptions
from duotrain.silo.exit_gate import ExitGate
from duotrain.silo.follower import SiloFollower
from duotrain.silo.range_checks import CheckOpener
from duotrain.silo.state_files.plan_writer import FileWriter
from duotrain.system.concurrency import (
    Notifier,
)
from duotrain.training.model import SplitModel


class SiloNode(NamedTuple):
    options: NodeOptions
    model: SplitModel
    endpoint: Endpoint
    monitor: Monitor
    status: SiloStatus
    follower: SiloFollower
    checks: CheckOpener
    exit_gate: ExitGate
    congestion: CongestionDetector
    changes: Notifier
    broadcast: Callable[[messages.BaseMessage], None]
    """Sends a message to the coordinators of the current session."""
    files: FileWriter
    """Runs every call of the follower that may fsync."""

    @contextlib.contextmanager
    def exit_below_minimums(self) -> Iterator[None]:
        """The servers lack the setup's results, so they would wait for this silo after its exit."""
        try:
            yield
        except BelowMinimumsError as error:
            self.broadcast(messages.MinimumsRefusal())
            self.exit_gate.request_exit(error)  # It precedes the servers' less specific Finish.

    async def write_changes(self) -> None:
        if self.follower.has_changes:
            await self.files.run_write(self.follower.write_changes)
