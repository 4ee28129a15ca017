"""A simulated run whose faults a test chooses. The checker applies as in a random schedule."""

import asyncio
import contextlib
import io
import tempfile
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from simulation.scenario import Scenario, get_root_directory
from simulation.schedule import check_run_end
from simulation.seams import install_seams
from simulation.world import World

DEFAULT_SCENARIO = {
    "mode": "secure",
    "model": "linear",
    "optimizer": "sgd",
    "straggler_policy": "wait",
    "step_count": 1000,
    "checkpoint_interval": 10,
    "validation_interval": None,
    "export_interval": None,
    "has_clipping": False,
    "worker_count": 1,
    "replica_counts": (1, 1, 1),
    "has_collector_groups": False,
    "has_small_limits": False,
    "has_several_hosts": False,
}


class ViolationError(AssertionError):
    """The checker has found a violation. Unlike a timeout, this counts as a mutant's detection."""


class ScriptedRun:
    def __init__(self, world: World):
        self.world = world
        self.nodes = {node.name: node for node in world.get_nodes()}

    @property
    def step(self):
        return self.world.checker.reported_step

    def list_aborts(self):
        return [line for line in self.world.trace if " abort: orchestrator " in line]

    def get_status(self, name):
        """The status depends on the clock, which is simulated only inside a process."""
        asyncio._set_running_loop(self.nodes[name].process)
        try:
            return self.nodes[name].monitor.get_status()
        finally:
            asyncio._set_running_loop(None)

    def get_awaited_names(self, name="orchestrator"):
        return sorted(self.get_status(name).waiting_since)

    def stop_node(self, name):
        self.nodes[name].has_finished = True  # The supervisor then does not restart it.
        self.world.crash_node(self.nodes[name])

    def restart_node(self, name):
        self.stop_node(name)
        self.nodes[name].has_finished = False
        self.world.start_node(self.nodes[name])

    def cut_link(self, first_name, second_name, is_reset=False):
        """No message and no new connection passes. With is_reset, both ends notice at once."""
        first, second = self.nodes[first_name], self.nodes[second_name]
        network = self.world.network
        for ends in (first, second), (second, first):
            network.blocked_until[ends] = 1e9
            for connection in list(network.open_connections) if is_reset else ():
                if (connection.process.node, connection.peer.process.node) == ends:
                    connection.abort(is_silent=True)

    def run_for(self, seconds, condition=lambda: False):
        """Return whether condition became true, which ends the wait early."""
        violations = self.world.checker.violations
        is_true = self.world.scheduler.run_until(lambda: violations or condition(), seconds)
        self._raise_violations()
        return is_true

    def check_end(self):
        check_run_end(self.world)
        self._raise_violations()

    def _raise_violations(self):
        if violations := self.world.checker.violations:
            raise ViolationError("\n".join(violations))

    def wait_until(self, condition, timeout_seconds=10):
        assert self.run_for(timeout_seconds, condition), "\n".join(self.world.trace[-30:])

    def advance_by(self, step_count, timeout_seconds=10):
        step = self.step + step_count
        self.wait_until(lambda: self.step >= step, timeout_seconds)


@contextlib.contextmanager
def start_run(**scenario_fields):
    """The nodes have started, but no simulated time has passed."""
    create_job = Scenario.create_job

    def create_deferrable_job(scenario):
        """With three banks and tiny batches, a higher minimum would often forbid a deferral."""
        job = create_job(scenario)
        return replace(job, training=replace(job.training, min_contributing_silos=1))

    with (
        tempfile.TemporaryDirectory(dir=get_root_directory()) as directory,
        contextlib.redirect_stderr(io.StringIO()),
        mock.patch.object(Scenario, "create_job", create_deferrable_job),
    ):
        world = World(0, Path(directory), False, DEFAULT_SCENARIO | scenario_fields)
        world.network.latency_seconds, world.network.timeout_seconds = 0.005, 6.0
        with install_seams(world), contextlib.closing(world):
            for node in world.get_nodes():
                world.start_node(node)
            yield ScriptedRun(world)
