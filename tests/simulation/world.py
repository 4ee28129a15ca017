"""The simulated deployment: production nodes, their supervisor, and an operator for rewinds."""

import ast
import functools
import re
import traceback
from collections import Counter
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

import msgspec
from blake3 import blake3

from duotrain.config.run_table import RunTable
from duotrain.coordinator.process import run_coordinator
from duotrain.errors import HaltError, StorageError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.identities.identity import Identity
from duotrain.protocol import messages
from duotrain.runtime.options import NodeOptions
from duotrain.silo.process import run_silo
from duotrain.storage.state_file import sync_state_files
from duotrain.worker.process import run_worker
from simulation.checker import Checker
from simulation.disk import Disk
from simulation.disk_image import DiskImage
from simulation.network import Network, SimulatedEndpoint
from simulation.outputs import OutputChecker
from simulation.process import Process, Scheduler
from simulation.scenario import SERVER_NAMES, Scenario, get_data_directory

RUN_ID = "simulation"


@dataclass(eq=False)
class Node:
    """One machine with one state directory. `image` is its content while no process runs."""

    name: str
    party_name: str
    server_index: int | None = None
    worker_index: int | None = None
    replica_index: int = 0
    image: DiskImage = field(default_factory=DiskImage)
    backups: list = field(default_factory=lambda: [DiskImage()])
    full_until: float = 0.0
    process: Process | None = None
    monitor: Monitor | None = None
    has_wrong_key: bool = False
    has_finished: bool = False
    has_acknowledged_end: bool = False

    @property
    def is_coordinator(self):
        return self.server_index is not None and self.worker_index is None

    @property
    def is_running(self):
        return self.process is not None and self.process.is_alive

    def get_image(self) -> DiskImage:
        return self.process.disk.capture_image() if self.is_running else self.image


class ObservedMonitor(Monitor):
    """Passes a node's reports to the checker and the trace. It is not entered, and has no files."""

    def __init__(self, world, process, *arguments):
        super().__init__(*arguments)
        self._world, self._process = world, process
        self.has_synchronized = False

    def record_commit(self, step):
        self._world.checker.observe_commit(self._process, step)
        super().record_commit(step)

    def record_event(self, event, **fields):
        node, world = self._process.node, self._world
        if self._process.is_alive:
            name = f"{fields['action']} on {self.role}" if event == "recovery" else event
            world.record_event(name, f"{node.name} {fields}")
            is_serving = fields.get("state") in ("training", "waiting") and self.committed_step
            is_allowed = not (is_serving and node.has_wrong_key)
            world.checker.require(is_allowed, "a server with the wrong storage key is serving")


class World:
    def __init__(self, seed: int, directory: Path, is_verbose: bool, scenario_fields):
        self.random = Random(seed)
        self.directory = directory
        scenario = replace(Scenario.draw(self.random), **scenario_fields)
        if scenario.is_wide:
            scenario = replace(scenario.widen(self.random), **scenario_fields)
        self.scenario, self.stop_step = scenario, scenario.stop_step
        self.data_directory = get_data_directory(scenario.table_sizes)
        self.job, self.consortium = scenario.create_job(), scenario.create_consortium()
        self.approved_table = RunTable(RUN_ID)
        self.run_tables = dict.fromkeys((*SERVER_NAMES, *scenario.silo_names), self.approved_table)
        self.scheduler = Scheduler()
        self.counters, self.trace = Counter(), [str(scenario)]
        self.checker = Checker(self.job, self.record_event)
        self.outputs = OutputChecker(self.checker)
        self.network = Network(self.scheduler, self.random, self._observe_message)
        self.on_point = lambda process, name: None
        self.coordinators = [Node(name, name, index) for index, name in enumerate(SERVER_NAMES)]
        self.coordinators += [
            Node(f"{name}.1", name, SERVER_NAMES.index(name), replica_index=1)
            for name in scenario.standby_names
        ]
        self.workers = [
            Node(f"{name}/worker-{worker_index}", name, server_index, worker_index)
            for server_index, name in enumerate(SERVER_NAMES)
            for worker_index in range(scenario.worker_count)
        ]
        self.silos = [
            Node(f"{name}.{index}", name, replica_index=index)
            for name, count in zip(scenario.silo_names, scenario.replica_counts, strict=True)
            for index in range(count)
        ]
        self._is_verbose = is_verbose
        self._processes = []
        self._used_links = set()

    def get_nodes(self):
        return self.coordinators + self.workers + self.silos

    def record_event(self, name: str, detail: str = ""):
        self.counters[name] += 1
        self.trace.append(f"{self.scheduler.now:9.5f} {name}: {detail}")

    def start_node(self, node, has_wrong_key=False):
        if node.has_finished or node.is_running:
            return
        process = Process(node, self.scheduler, self.random, self._reach_point, self._report_error)
        directory = self.directory / str(len(self._processes))
        process.disk = Disk(process, str(directory), node.image.copy(), self.checker)
        node.process, node.has_wrong_key = process, has_wrong_key
        self._processes.append(process)
        self.record_event("start", node.name)
        process.create_task(self._run_node(node, process, directory))

    def crash_node(self, node, is_power_loss=False):
        """Stop the node if it runs. The supervisor restarts it unless it has finished."""
        node.image = node.get_image().create_crash_image(self.random, is_power_loss)
        if node.is_running:
            node.process.terminate()
            for connection in list(node.process.connections):
                connection.abort(is_silent=is_power_loss)
        max_delay_seconds = self.random.choice([0.05, 0.2, 0.2, 1.5])
        self.scheduler.call_later(self.random.uniform(0, max_delay_seconds), self.start_node, node)

    def is_late_replica(self, node):
        """Whether the node is a spare replica of which the last orchestrator process never knew."""
        return (self.coordinators[0].process, node) not in self._used_links and any(
            other.has_finished and other.party_name == node.party_name for other in self.silos
        )

    def close(self):
        for process in self._processes:
            process.terminate()
        for process in self._processes:
            process.unwind_tasks()
            process.disk.close_descriptors()

    async def _run_node(self, node, process, directory):
        storage_key = blake3(f"{node.party_name} {node.has_wrong_key}".encode()).digest()
        if node.server_index is not None:
            self.checker.keys.storage_key_owners[storage_key] = node.party_name
        options = NodeOptions(
            self.job,
            msgspec.structs.replace(self.consortium, run=self.run_tables[node.party_name]),
            Identity(node.party_name, directory, storage_key, ()),
            directory,
            endpoint_type=functools.partial(SimulatedEndpoint, self.network),
            allows_gradient_sharing=True,
            stop_step=self.stop_step if node.is_coordinator else None,
            replica_index=node.replica_index if node.is_coordinator else 0,
        )
        role = self.consortium.get_party(node.party_name)[1]
        role = role if node.worker_index is None else "worker"
        node.monitor = monitor = ObservedMonitor(
            self, process, node.party_name, role, directory, self.job.training.steps
        )
        try:
            sync_state_files(directory)
            if node.is_coordinator:
                await run_coordinator(options, node.server_index, monitor)
            elif node.server_index is not None:
                await run_worker(options, node.server_index, node.worker_index, monitor)
            else:
                data_path = self.data_directory / f"{node.party_name}.parquet"
                await run_silo(options, data_path, None, node.replica_index, 1, monitor)
        except Exception as error:
            if process.is_alive:
                self._handle_exit(node, error)
        else:
            if process.is_alive:
                self.record_event("finished", node.name)
                node.has_finished = True
                self.crash_node(node)
                if node is self.coordinators[0] and self.stop_step is not None:
                    self._resume_run()

    def _resume_run(self):
        """As the operator, restart every node without --steps."""
        self.record_event("run resumed", str(self.stop_step))
        head = self.checker.reported_records[-1]
        is_released = (head.kind, head.step) == ("export", self.stop_step)
        self.checker.require(is_released, f"--steps {self.stop_step} ended without its export")
        self.stop_step = None
        for node in self.get_nodes():
            node.has_finished = node.has_acknowledged_end = False
            self.crash_node(node)

    def _handle_exit(self, node, error):
        """Decide whether a final error was justified, and act as the operator."""
        rewind_command = re.search(r"--to ([0-9a-f]{64}) --count (\d+)", str(error))
        has_restored_both = self.checker.restored_hashes is not None
        if isinstance(error, HaltError) and rewind_command and has_restored_both:
            self.record_event("halt for rewind", node.name)
            if node.is_coordinator:
                self._approve_rewind(RunTable(RUN_ID, int(rewind_command[2]), rewind_command[1]))
        elif isinstance(error, StorageError) and node.has_wrong_key:
            self.record_event("wrong key refused", node.name)
        else:
            self._report_error(node.process, error)
        self.crash_node(node)

    def _approve_rewind(self, table):
        """Each party installs the table after its own delay, so nodes with both tables meet."""
        if table.rewind_count > self.approved_table.rewind_count:
            self.approved_table = table
            for party_name in self.run_tables:
                delay_seconds = self.random.choice([0, 0.1, 1, 3]) * self.random.random()
                self.scheduler.call_later(delay_seconds, self._install_table, party_name)

    def _install_table(self, party_name):
        self.record_event("rewind approved", party_name)
        self.run_tables[party_name] = self.approved_table
        self.checker.required_approvers.discard(party_name)
        for node in self.get_nodes():
            if node.party_name == party_name:
                self.crash_node(node)

    def _report_error(self, process, error):
        self.checker.require(False, f"{process.node.name} failed: {error!r}")
        self.trace.append("".join(traceback.format_exception(error)))

    def _reach_point(self, process, name):
        if self._is_verbose and not name.startswith("send"):
            self.trace.append(f"{self.scheduler.now:9.5f}     {process.node.name}: {name}")
        self.on_point(process, name)

    def _observe_message(self, sender, receiver, message, payload):
        self._used_links.add((sender, receiver.node))
        if self._is_verbose:
            route = f"{sender.node.name} -> {receiver.node.name}"
            fields = re.sub(r"b(['\"])(?:\\.|.)*?\1", _abbreviate_bytes, repr(message))
            self.trace.append(f"{self.scheduler.now:9.5f}     {route}: {fields} +{len(payload)} B")
        self.checker.observe_message(sender, receiver, message, payload)
        if isinstance(message, messages.Propose) and message.attempt.kept_silos:
            self.record_event("top-up", f"{message.attempt.step} {message.attempt.kept_silos}")
        sender.node.has_acknowledged_end |= isinstance(message, messages.Finished)
        if isinstance(message, messages.Applied) and receiver.node.server_index == 0:
            self.outputs.observe_position(sender, message.index)


def _abbreviate_bytes(match):
    return ast.literal_eval(match[0]).hex()[:6] or "''"
