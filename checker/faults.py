"""Faults on one node of this host. Each is recorded, and returns when the fault has ended."""

import os
import random
import shutil
import signal
import time
from contextlib import suppress

from checker import product
from checker.misconfigurations import (
    MISCONFIGURATIONS,
    run_misconfigured_node,
    validate_misconfiguration,
)
from checker.processes import NodeFiles
from checker.records import CheckerError

ACTIONS = ("kill", "terminate", "pause", "empty", "backup", "restore")
STATUS_QUERY_SECONDS = 3


def inject_fault(deployment, node, action, seconds, state_root, writer):
    """Applies `action` and keeps the node paused or down for `seconds`. False if it is not up."""
    files = NodeFiles(node, state_root, writer.directory)
    if action == "restore" and not files.backup_directory.exists():
        raise CheckerError(f"node {node.name} has no backup; inject `backup` first")
    validate_misconfiguration(deployment, node, action)
    with files.hold_lock("restart"):
        process = files.find_process()
        if process is None:
            return False
        writer.append_entry("fault", node=node.name, action=action)
        with suppress(ProcessLookupError):
            if action == "pause":
                pause_node(node, files, process.pid, seconds, writer)
                return True
            os.kill(process.pid, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
        with files.hold_lock("running"):
            if action == "backup":
                shutil.rmtree(files.backup_directory, ignore_errors=True)
                files.state_directory.mkdir(parents=True, exist_ok=True)
                shutil.copytree(files.state_directory, files.backup_directory)
            if action in ("empty", "restore"):
                replace_state(node.name, files, writer, should_restore=action == "restore")
            if action in MISCONFIGURATIONS:
                outcome = run_misconfigured_node(deployment, node, action, files.state_directory)
                writer.append_entry("misconfiguration", node=node.name, action=action, **outcome)
            wait_and_record_status(node, files, seconds, "stopped", writer)
    return True


def replace_state(name, files, writer, should_restore):
    """Empties the state directory of a stopped node, or restores its backup."""
    writer.append_entry("state_replaced", node=name)
    shutil.rmtree(files.state_directory, ignore_errors=True)
    if should_restore:
        # The rename keeps a concurrent `duotrain log` from opening a partial copy.
        copy_directory = files.backup_directory.with_name(f"{name}-copy")
        shutil.copytree(files.backup_directory, copy_directory)
        shutil.rmtree(files.state_directory, ignore_errors=True)
        copy_directory.rename(files.state_directory)


def inject_random_faults(deployment, state_root, writer, seed, mean_gap_seconds, last_step):
    """No orchestrator loses its disk, so that the hosts need no coordination to keep the log."""
    generator, nodes = random.Random(seed), deployment.get_host_nodes(writer.host)
    while True:
        time.sleep(generator.uniform(0, 2 * mean_gap_seconds))
        answers = filter(None, (product.read_health(node.metrics_port) for node in nodes))
        directories = (NodeFiles(n, state_root, writer.directory).state_directory for n in nodes)
        has_ended = any(map(product.read_run_end, directories))
        if has_ended or any(health["committed_step"] >= last_step for health in answers):
            return
        node = generator.choice(nodes)
        actions = ["kill", "terminate", "pause", "pause"]
        action = generator.choice(actions + ["empty"] * (node.role != "orchestrator"))
        inject_fault(deployment, node, action, generator.choice([0.5, 1, 4]), state_root, writer)


def pause_node(node, files, process_group_id, seconds, writer):
    os.killpg(process_group_id, signal.SIGSTOP)
    start_time = time.time()
    try:
        wait_and_record_status(node, files, seconds, "unresponsive", writer)
    finally:
        writer.append_entry("pause", node=node.name, start=start_time, end=time.time())
        os.killpg(process_group_id, signal.SIGCONT)


def wait_and_record_status(node, files, seconds, expected_state, writer):
    deadline = time.monotonic() + seconds
    if seconds >= STATUS_QUERY_SECONDS and (status := product.read_status(files.state_directory)):
        states = {"state": status["state"], "expected_state": expected_state}
        writer.append_entry("fault_status", node=node.name, **states)
    time.sleep(max(0, deadline - time.monotonic()))
