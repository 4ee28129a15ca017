"""Runs every host of a deployment on this machine under a seeded sequence of faults."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

from checker import product
from checker.collector import collect_host
from checker.deployment import SERVERS
from checker.faults import ACTIONS, inject_fault
from checker.processes import NodeFiles
from checker.recorder import POLL_SECONDS, record_host
from checker.records import RecordWriter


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


def get_committed_step(deployment):
    """Returns the step that both servers serve, or -1."""

    def read_served_step(name):
        health = product.read_health(deployment.nodes[name].metrics_port)
        is_serving = health and health["state"] in ("training", "waiting")
        return health["committed_step"] if is_serving else -1

    return min(max(map(read_served_step, deployment.list_coordinators(s))) for s in SERVERS)


def run_loopback(deployment, directory, faults, timeout_seconds):
    """Writes the records to `directory`/records.

    Each fault waits for a commit after the previous one, so one server always holds the log.
    """
    hosts = sorted({node.host for node in deployment.nodes.values()})
    paths = {host: (directory / "state" / host, directory / "records" / host) for host in hosts}
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(hosts)) as pool:
        futures = [
            pool.submit(record_host, deployment, host, *paths[host], stop_event, timeout_seconds)
            for host in hosts
        ]

        def wait_until(predicate, *arguments):
            while not predicate(*arguments) and not any(future.done() for future in futures):
                time.sleep(POLL_SECONDS / 4)

        try:
            step = 0
            for name, action, seconds in faults:
                node = deployment.nodes[name]
                state_root, record_directory = paths[node.host]
                wait_until(lambda previous: get_committed_step(deployment) > previous, step)
                wait_until(NodeFiles(node, state_root, record_directory).find_process)
                step = get_committed_step(deployment)
                writer = RecordWriter(record_directory, node.host)
                inject_fault(deployment, node, action, seconds, state_root, writer)
                step = max(step, get_committed_step(deployment)) + 1
            for future in as_completed(futures):
                future.result()
        finally:
            stop_event.set()
        list(pool.map(lambda host: collect_host(deployment, host, *paths[host]), hosts))
