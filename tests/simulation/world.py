"""The simulated deployment: nodes, their supervisor, and the operator who approves rewinds."""

import asyncio
import re
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from duotrain.errors import HaltError, StorageError
from simulation.checker import Checker
from simulation.disks import DiskImage, SimulatedDisk
from simulation.nodes import SILO_COUNT, Coordinator, Silo
from simulation.runtime import Network, Process

STORAGE_KEYS = (b"o" * 32, b"h" * 32)
WRONG_STORAGE_KEY = b"w" * 32


@dataclass(eq=False)
class Node:
    """One machine with one state directory. A silo has no `server_index`."""

    name: str
    server_index: int | None = None
    image: DiskImage = field(default_factory=DiskImage)
    backups: list = field(default_factory=lambda: [DiskImage()])
    full_until: float = 0.0
    process: Process | None = None
    program: Coordinator | Silo | None = None
    is_retired: bool = False


class World:
    def __init__(self, seed: int):
        self.random = Random(seed)
        self.loop = asyncio.get_running_loop()
        self.network = Network(self.random)
        self.checker = Checker()
        self.counters = Counter()
        self.trace = []
        self.has_masked_payloads = self.random.random() < 0.8
        self.servers = [Node("orchestrator", 0), Node("helper", 1)]
        self.silos = [Node(f"silo{index}") for index in range(SILO_COUNT)]
        # The copy of each server that its address currently reaches.
        self.active_servers = self.servers.copy()
        self.stop_step = None
        self.has_restored_both = False
        # The nodes that must approve a rewind before another record may be committed.
        self.required_approvers = []
        # The records in the restored backups. Completing a decided one is not a new commit.
        self.restored_hashes = set()

    def get_nodes(self):
        return [node for node in self.servers + self.silos if not node.is_retired]

    def get_active_server(self, server_index):
        return self.active_servers[server_index]

    def resolve_server(self, server_index):
        """Return the copy that a connection reaches, which is sometimes not the active one."""
        copies = [node for node in self.get_nodes() if node.server_index == server_index]
        return self.random.choice(copies + [self.active_servers[server_index]] * 2)

    def is_finished(self, head):
        return self.stop_step is not None and head is not None and head.step >= self.stop_step

    def count_event(self, name: str, detail: str = ""):
        self.counters[name] += 1
        self.trace.append(f"{self.loop.time():9.5f} {name} {detail}")

    def open_disk(self, node):
        return SimulatedDisk(node, self.checker, self.count_event)

    def start_node(self, node, storage_key=None, trigger=None):
        if node.is_retired or (node.process is not None and node.process.is_alive):
            return
        process = node.process = Process(node.name, self.random)
        process.trigger = trigger
        if node.server_index is None:
            node.program = Silo(self, node, self.silos.index(node))
        else:
            node.program = Coordinator(self, node, storage_key or STORAGE_KEYS[node.server_index])
        try:
            process.deliver(node.program.start)
        except Exception as error:
            self.handle_exit(node, process, error)

    def crash_node(self, node, is_power_loss=False):
        """Stop the node if it runs, and restart it after a random delay."""
        node.process.terminate(closes_connections=not is_power_loss)
        node.image = node.image.create_crash_image(self.random, is_power_loss)
        self.loop.call_later(self.random.uniform(0.001, 0.2), self.start_node, node)

    def handle_exit(self, node, process, error):
        """Decide whether a final error was justified, and act as the operator."""
        if not process.is_alive:
            return
        self.crash_node(node)
        rewind_command = re.search(r"--to ([0-9a-f]{64})", str(error))
        if isinstance(error, HaltError) and rewind_command and self.has_restored_both:
            self.count_event("halt for rewind", node.name)
            self.approve_rewind(bytes.fromhex(rewind_command[1]))
        elif isinstance(error, StorageError) and node.program.storage_key == WRONG_STORAGE_KEY:
            self.count_event("wrong key refused", node.name)
        else:
            self.checker.require(False, f"{node.name} stopped: {error!r}")

    def approve_rewind(self, rewind_hash):
        """Approve on only some of the nodes, so that most halts repeat."""
        for node in self.get_nodes():
            if node.image.rewind_hash != rewind_hash and self.random.random() < 0.5:
                self.count_event("rewind approved", node.name)
                self.crash_node(node)
                node.image.rewind_hash = rewind_hash
                if node in self.required_approvers:
                    self.required_approvers.remove(node)

    def observe_serving(self, coordinator):
        is_allowed = coordinator.storage_key != WRONG_STORAGE_KEY
        self.checker.require(is_allowed, "a server with the wrong storage key is serving")

    def observe_confirmed(self, record, record_hash):
        if record.index == len(self.checker.reported):
            self.count_event("record confirmed", f"{record.index} {record_hash.hex()[:8]}")
            is_allowed = not self.required_approvers or record_hash in self.restored_hashes
            self.checker.require(is_allowed, "P1: an unapproved rewind continues")
        self.checker.observe_confirmed(record, record_hash)
