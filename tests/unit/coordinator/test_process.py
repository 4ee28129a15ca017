"""The orchestrator's coordinator, with scripted connections to the helper."""

import asyncio
import contextlib

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.ledger import Ledger
from duotrain.commit.replication.messages import ChainSummary
from duotrain.config.job_file import get_job_hash
from duotrain.coordinator.final_plan import FinalPlanStore
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.process import Coordinator
from duotrain.monitoring.monitor import Monitor
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.system.concurrency import run_first
from support.node_harness import RecordingConnection, create_options, wait_until


class ScriptedEndpoint:
    def __init__(self, connections):
        self._connections = iter(connections)

    async def listen(self, bind_address, allowed_roles, on_connection):
        """No client connects."""

    async def connect(self, address, expected_name, hello):
        return next(self._connections)


def test_orchestrator_reconnects_if_the_connection_closes_right_after_the_greeting(tmp_path):
    options = create_options(tmp_path, "orchestrator")

    async def run_coordinator():
        first, second = RecordingConnection("helper"), RecordingConnection("helper")
        first.close()
        directory, storage_key = options.state_directory, options.identity.storage_key
        monitor = Monitor("orchestrator", "orchestrator", directory, 20)
        ledger = Ledger(directory, get_job_hash(options.job), storage_key, 0)
        with contextlib.closing(ledger):
            endpoint = ScriptedEndpoint([first, second])
            model, files = (
                options.create_model(),
                (
                    MetricsStore(directory),
                    FinalPlanStore(directory, 1, ledger),
                    SeedFingerprintLog(directory),
                ),
            )
            finder = CoordinatorFinder(endpoint, options.consortium.helper)
            coordinator = Coordinator(options, model, 0, ledger, endpoint, monitor, *files, finder)
            await run_first(coordinator.run(), wait_until(lambda: second.sent))
        return second.sent[0][0]

    assert isinstance(asyncio.run(run_coordinator()), ChainSummary)
