"""Runs every host of a deployment on this machine under a seeded sequence of faults."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from checker import product
from checker.collector import collect_host
from checker.deployment import SERVERS
from checker.faults import ACTIONS, inject_fault
from checker.processes import NodeFiles
from checker.recorder import POLL_SECONDS, record_host
from checker.records import RecordWriter

STANDBY_EXIT_SECONDS = 15


def draw_faults(deployment, seed, fault_count):
    """Returns (node name, action, seconds) triples. Half of them hit a coordinator."""
    generator, backed_up, faults = random.Random(seed), set(), []
    for _ in range(fault_count):
        name = generator.choice(
            generator.choice([deployment.list_coordinators(), [*deployment.nodes]])
        )
        action = generator.choice(ACTIONS)
        if action == "backup" or (action == "restore" and name not in backed_up):
            action = "backup"
            backed_up.add(name)
        faults.append((name, action, generator.choice([0, 0, 0.5, 5])))
    return faults


class Loopback:
    """Starts and stops every host's recorder, and injects faults. Records go to `records/`."""

    def __init__(self, deployment, directory, timeout_seconds):
        self.deployment = deployment
        self.deadline = time.monotonic() + timeout_seconds
        hosts = sorted({node.host for node in deployment.nodes.values()})
        self.paths = {h: (directory / "state" / h, directory / "records" / h) for h in hosts}
        self.pool = ThreadPoolExecutor(len(hosts))
        self.stop_event, self.futures, self.recorders = threading.Event(), [], {}

    def start_hosts(self):
        self.stop_event.clear()
        self.recorders.clear()
        arguments = (self.stop_event, self.deadline - time.monotonic(), self.recorders)
        self.futures = [
            self.pool.submit(record_host, self.deployment, host, *paths, *arguments)
            for host, paths in self.paths.items()
        ]

    def stop_hosts(self):
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def get_files(self, name):
        node = self.deployment.nodes[name]
        return NodeFiles(node, *self.paths[node.host])

    def record_operation(self, action, **fields):
        """Call with every host stopped. Each node then starts again, also one that has finished."""
        fields |= {"action": action, "time": round(time.time(), 3)}
        for host, (_, record_directory) in self.paths.items():
            RecordWriter(record_directory, host).append_entry("operation", **fields)

    def is_running(self):
        return not all(future.done() for future in self.futures)

    def wait_until(self, predicate, timeout_seconds=float("inf")):
        """Also returns when every recorder has ended. The checks report what is then missing."""
        deadline = time.monotonic() + timeout_seconds
        while not predicate() and self.is_running() and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS / 8)

    def read_served_step(self, name):
        health = product.read_health(self.deployment.nodes[name].metrics_port)
        is_serving = health and health["state"] in ("training", "waiting")
        return health["committed_step"] if is_serving else -1

    def find_active_coordinator(self, server):
        return max(self.deployment.list_coordinators(server), key=self.read_served_step)

    def get_committed_step(self):
        """Returns the step that both servers serve, or -1."""
        groups = map(self.deployment.list_coordinators, SERVERS)
        return min(max(map(self.read_served_step, names)) for names in groups)

    def has_exited(self, name):
        """Returns whether the node has finished or halted, so that it does not start again."""
        return name in self.recorders and self.recorders[name].is_done

    def has_run_ended(self):
        return any(map(self.has_exited, self.deployment.list_nodes("silo")))

    def wait_for_step(self, step):
        self.wait_until(lambda: self.get_committed_step() >= step or self.has_run_ended())

    def wait_for_standbys(self):
        """Waits until each server that has two coordinators could fail over."""

        def has_standby(names):
            answers = (product.read_health(self.deployment.nodes[n].metrics_port) for n in names)
            return len(names) == 1 or any(a and a["state"] == "standby" for a in answers)

        groups = list(map(self.deployment.list_coordinators, SERVERS))
        self.wait_until(lambda: all(map(has_standby, groups)) or self.has_run_ended())

    def wait_for_end(self):
        """A standby that was down at the end does not exit, so its operator has to stop it."""
        groups = list(map(self.deployment.list_coordinators, SERVERS))
        self.wait_until(lambda: all(any(map(self.has_exited, names)) for names in groups))
        self.wait_until(lambda: False, STANDBY_EXIT_SECONDS)

    def inject_fault(self, name, action, seconds, delay_seconds=0):
        time.sleep(delay_seconds)
        node = self.deployment.nodes[name]
        state_root, record_directory = self.paths[node.host]
        writer = RecordWriter(record_directory, node.host)
        inject_fault(self.deployment, node, action, seconds, state_root, writer)

    def inject_overlapping_faults(self, faults):
        """Then waits for a commit, so that one server holds the log before the next faults."""
        step = self.get_committed_step()
        with ThreadPoolExecutor(len(faults)) as pool:
            list(pool.map(lambda fault: self.inject_fault(*fault), faults))
        self.wait_for_step(max(step, self.get_committed_step()) + 2)


@contextmanager
def start_loopback(deployment, directory, timeout_seconds):
    """Yields a running `Loopback`. Afterwards waits for the end of the run, and collects."""
    loopback = Loopback(deployment, directory, timeout_seconds)
    with loopback.pool:
        loopback.start_hosts()
        try:
            yield loopback
            loopback.wait_for_end()
        finally:
            loopback.stop_hosts()
        paths = loopback.paths
        list(loopback.pool.map(lambda host: collect_host(deployment, host, *paths[host]), paths))


def run_loopback(deployment, directory, faults, timeout_seconds):
    with start_loopback(deployment, directory, timeout_seconds) as loopback:
        loopback.wait_for_step(1)
        for fault in faults:
            loopback.wait_until(loopback.get_files(fault[0]).find_process)
            loopback.inject_overlapping_faults([fault])
