"""Measures the time from a restarted node being ready to the next commit, and checks the digest.

    PYTHONPATH=tests python benchmarks/recovery_time.py WORK --faults helper-disk worker

All nodes run on this machine. A proxy delays the connections to the coordinators, and limits the
rate of each connection and of each coordinator. Connections to workers are not shaped.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import sys
import time
from collections import defaultdict
from pathlib import Path

from main_job import check_digest, create_job

from duotrain.data.synthetic.profiles import PROFILES
from duotrain.launcher.ports import reserve_addresses
from duotrain.monitoring.status_files import read_node_status
from support.cluster_harness import Workspace
from support.fault_injection.proxy import Proxy
from support.fault_injection.runner import FaultRun

FAULTS = ("helper-disk", "orchestrator-disk", "helper", "worker", "banks")
STEPS_PER_FAULT = 50
SERVER_DELAY_SECONDS, SILO_DELAY_SECONDS = 0.0025, 0.01
CONNECTION_BYTES_PER_SECOND, COORDINATOR_BYTES_PER_SECOND = 0.6e9 / 8, 1.2e9 / 8


class ShapingProxy(Proxy):
    """Unlike an unreachable node, it accepts a connection and then closes it."""

    def __init__(self, coordinator_addresses):
        super().__init__()
        self._coordinator_addresses = coordinator_addresses
        self._free_times = defaultdict(float)

    def add_route(self, client_name, server_name, target):
        is_shaped = target in self._coordinator_addresses and client_name != server_name
        return super().add_route(client_name, server_name, target) if is_shaped else target

    def _reserve_time(self, key, seconds):
        self._free_times[key] = max(self._free_times[key], time.monotonic()) + seconds
        return self._free_times[key]

    async def _forward_bytes(self, link, direction, reader, writer):
        is_between_servers = set(direction) == {"orchestrator", "helper"}
        delay_seconds = SERVER_DELAY_SECONDS if is_between_servers else SILO_DELAY_SECONDS
        queue = asyncio.Queue()

        async def write_chunks():
            while (item := await queue.get()) is not None:
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        writing = asyncio.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while content := await reader.read(1 << 17):
                end_time = max(
                    self._reserve_time(writer, len(content) / CONNECTION_BYTES_PER_SECOND),
                    self._reserve_time(direction[0], len(content) / COORDINATOR_BYTES_PER_SECOND),
                )
                queue.put_nowait((end_time + delay_seconds, content))
                await asyncio.sleep(end_time - time.monotonic() - 0.01)
        queue.put_nowait(None)
        await writing


def wait_for_step(run, step):
    def has_committed():
        status = read_node_status(run.get_state_directory("orchestrator"))
        return status is not None and status.committed_step >= step

    run.wait_until(has_committed, f"commit of step {step}")


def list_affected_nodes(run, fault):
    if fault == "banks":
        return [name for name, node in run.nodes.items() if node.role == "silo"]
    prefix = "helper/" if fault == "worker" else fault.removesuffix("-disk")
    return [name for name in run.nodes if name.startswith(prefix)]


def measure_fault(run, fault):
    """Return the seconds from the last affected node's first `connecting` state to each event."""
    names = list_affected_nodes(run, fault)
    with run.take_offline(*names):
        time.sleep(1)
        if fault.endswith("-disk"):
            shutil.rmtree(run.get_state_directory(names[0]))
        server_name = "helper" if fault.startswith("orchestrator") else "orchestrator"
        step, start_time = len(run.read_chain(server_name).get_steps()), time.time()
    wait_for_step(run, step + 4)

    def list_events(name, event_name):
        return [e for e in run.read_events(name, event_name) if e["time"] > start_time]

    def find_ready_time(name):
        return next(e["time"] for e in list_events(name, "state") if e["state"] == "connecting")

    ready_time = max(map(find_ready_time, names))
    steps = [e for e in run.read_chain(server_name).get_steps() if e.committed_at > ready_time]
    seconds = {e["action"]: e["time"] - ready_time for e in list_events(names[0], "recovery")}
    seconds["commit"] = steps[0].committed_at - ready_time
    seconds["next_commit"] = steps[1].committed_at - ready_time
    deferred_count = sum(entry.record.row_counts.count(0) for entry in steps[:2])
    return {key: round(value, 2) for key, value in seconds.items()} | {"deferred": deferred_count}


def run_faults(arguments, run):
    run.command = [sys.executable, "-m", "duotrain"]  # Without the hooks.
    for name in run.silo_names:
        run.nodes[name].flags["processes"] = None
    run.start_nodes(*run.nodes)
    for name in run.silo_names if arguments.has_replicas else ():
        run.start_copy(name, replica=1)
    interval = run.job.get_checkpoint_interval()
    for number, fault in enumerate(arguments.faults, 1):
        # The servers retain the most payloads at a checkpoint's step.
        wait_for_step(run, number * STEPS_PER_FAULT // interval * interval)
        print(fault, json.dumps(measure_fault(run, fault)), flush=True)
    digest = run.finish()["model_digest"]
    check_digest(digest, run.workspace.compute_reference_digest(replay=True))
    print("digest correct")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="holds data and node state")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--profile", default="fraud-team")
    parser.add_argument("--policy", choices=("wait", "defer"), default="defer")
    parser.add_argument("--replicas", dest="has_replicas", action="store_true")
    for name, default in {"silos": 6, "rows": 100_000, "workers": 2, "seed": 7}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    arguments.largest_share, arguments.steps = 0, STEPS_PER_FAULT * len(arguments.faults) + 15
    arguments.replace = [
        (f"steps = {PROFILES[arguments.profile].steps}\n", f"steps = {arguments.steps}\n"),
        ('"wait"', f'"{arguments.policy}"'),
    ]
    shutil.rmtree(arguments.work_directory / "nodes", ignore_errors=True)
    workspace = Workspace(*create_job(arguments), arguments.work_directory / "nodes" / "run")
    workspace.run_directory.mkdir(parents=True)
    with contextlib.ExitStack() as cleanup:
        addresses = cleanup.enter_context(reserve_addresses(2 + 2 * arguments.workers))
        proxy = cleanup.enter_context(contextlib.closing(ShapingProxy(addresses[:2])))
        run = FaultRun(workspace, addresses, proxy, "")
        cleanup.callback(lambda: run.stop_nodes(*run.nodes))
        run_faults(arguments, run)


if __name__ == "__main__":
    main()
