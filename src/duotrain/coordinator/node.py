"""The objects that last while a coordinator is active, and that its sessions share."""

from collections.abc import Callable
from typing import NamedTuple

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.config.consortium import Server
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.range_checks import RangeChecks
from duotrain.coordinator.shutdown import Shutdown
from duotrain.coordinator.worker_pool import WorkerPool
from duotrain.monitoring.monitor import Monitor
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.standby_messages import CoordinatorRole
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.links import ExclusiveLink
from duotrain.runtime.mailbox import Mailboxes
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import Notifier
from duotrain.training.model import SplitModel


class CoordinatorNode(NamedTuple):
    options: NodeOptions
    model: SplitModel
    """It and `options` have the setup version of a new run. A session finds that of its chain."""
    server_index: int
    ledger: Ledger
    endpoint: Endpoint
    monitor: Monitor
    metrics: MetricsStore
    final_plan: FinalPlanStore
    fingerprints: SeedFingerprintLog
    finder: CoordinatorFinder
    get_role: Callable[[], CoordinatorRole]
    changes: Notifier
    mailboxes: Mailboxes
    peer: ExclusiveLink
    range_checks: RangeChecks
    workers: WorkerPool
    shutdown: Shutdown
    attempt_failures: AttemptFailures

    @property
    def server(self) -> Server:
        return self.options.consortium.servers[self.server_index]

    @property
    def other_server(self) -> Server:
        return self.options.consortium.servers[1 - self.server_index]
