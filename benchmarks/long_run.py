"""Trains a tiny model for many steps with a fault every few seconds, and samples every node.

    PYTHONPATH=. python benchmarks/long_run.py WORK --steps 100000
    python -m checker check WORK/deployment WORK/records
    PYTHONPATH=. python benchmarks/long_run_report.py WORK

Each of seven hosts is a network namespace with a promise checker's recorder, so this needs root.
One node of each role is paused and cut off, but never killed, so that its growth shows.
WORK/samples has the nodes' resources, and the machine's load and fsync latency.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import routed_network

from checker.deployment import SERVERS, Options, prepare_deployment
from checker.faults import inject_fault
from checker.processes import NodeFiles
from checker.records import RecordWriter

HOSTS = routed_network.list_hosts(7)
UNKILLED_NODES = ("orchestrator", "helper", "helper-worker-0", "bank-00")
JOB_SETTINGS = [
    'model.silo=[{type="linear",out_features=4},{type="relu"}]',
    'model.server=[{type="linear",out_features=1}]',
    "training.batch_size=32",
    "training.optimizer.lr=0.001",
    "validation.interval=500",
]
ACTION_WEIGHTS = {"kill": 3, "terminate": 1, "empty": 2, "pause": 2, "cut": 2}
FAULT_SECONDS = {"pause": (0.3, 0.3, 1, 3), "cut": (0.3, 0.3, 1, 3)}
RESOURCE_SAMPLE_SECONDS = 5
LOAD_SAMPLE_SECONDS = 0.25
FSYNC_SAMPLE_SECONDS = 0.05
FINAL_STEP_COUNT = 200


class LongRun:
    def __init__(self, directory, deployment):
        self.directory, self.deployment = directory, deployment
        self.files = {
            name: NodeFiles(node, *self.get_host_directories(node.host))
            for name, node in deployment.nodes.items()
        }
        self.samples = RecordWriter(directory / "samples", "machine")
        self.stop_event = threading.Event()

    def get_host_directories(self, host):
        return self.directory / "state" / host, self.directory / "records" / host

    def start_recorder(self, host, timeout_seconds):
        state_root, record_directory = self.get_host_directories(host)
        command = [*routed_network.get_command_prefix(host), sys.executable, "-m", "checker", "run"]
        command += [self.deployment.directory, "--host", host, "--timeout", timeout_seconds]
        command += ["--state-dir", state_root, "--record-dir", record_directory]
        return subprocess.Popen(list(map(str, command)))

    def read_status(self, name):
        """Returns the status that the node's current process wrote, or an empty one."""
        process = self.files[name].find_process()
        with contextlib.suppress(OSError, ValueError):
            status = json.loads((self.files[name].state_directory / "status.json").read_text())
            if process and status["process_id"] == process.pid:
                return status
        return {"state": "stopped", "committed_step": 0}

    def get_committed_step(self):
        names = self.deployment.list_coordinators("orchestrator")
        return max(self.read_status(name)["committed_step"] for name in names)

    def has_redundancy(self, party):
        """Returns whether the party could lose any one of its nodes."""
        nodes = [node for node in self.deployment.nodes.values() if node.party == party]
        states = [self.read_status(node.name)["state"] for node in nodes]
        is_ready = set(states) <= {"training", "standby"}
        return is_ready and (party not in SERVERS or "standby" in states)

    def cut_host(self, host, seconds):
        with routed_network.drop_packets([f"from {host}", f"to {host}"]):
            start_time = time.time()
            time.sleep(seconds)
            end_time = time.time()
        RecordWriter(self.directory / "records" / "notes", "notes").append_entry(
            "note", hosts=[host], start=start_time, end=end_time, is_isolated=True
        )

    def inject_random_fault(self, generator):
        """Skips the parties that are still recovering from an earlier fault."""
        [action] = generator.choices([*ACTION_WEIGHTS], [*ACTION_WEIGHTS.values()])
        seconds = generator.choice(FAULT_SECONDS.get(action, (0, 0, 1)))
        nodes = self.deployment.nodes.values()
        ready_parties = set(filter(self.has_redundancy, {node.party for node in nodes}))
        busy_hosts = {node.host for node in nodes if node.party not in ready_parties}
        candidates = [
            node
            for node in nodes
            if node.party in ready_parties
            and (action in FAULT_SECONDS or node.name not in UNKILLED_NODES)
            and (action != "cut" or node.host not in busy_hosts)
        ]
        if not candidates:
            return
        node = generator.choice(candidates)
        states = {name: self.read_status(name)["state"] for name in self.files}
        fields = {"node": node.name, "action": action, "seconds": seconds, "states": states}
        self.samples.append_entry("fault", step=self.get_committed_step(), **fields)
        if action == "cut":
            self.cut_host(node.host, seconds)
        else:
            state_root, record_directory = self.get_host_directories(node.host)
            writer = RecordWriter(record_directory, node.host)
            inject_fault(self.deployment, node, action, seconds, state_root, writer)

    def inject_faults(self, recorders, seed, mean_gap_seconds):
        """Each fault follows a commit after the previous one."""
        generator, previous_step = random.Random(seed), 0
        last_step = self.deployment.job["training"]["steps"] - FINAL_STEP_COUNT
        while previous_step < last_step and all(each.poll() is None for each in recorders):
            time.sleep(generator.uniform(0.5, 1.5) * mean_gap_seconds)
            step = self.get_committed_step()
            if previous_step + 2 < step < last_step:
                self.inject_random_fault(generator)
            previous_step = max(previous_step, step, self.get_committed_step())

    def iterate_processes(self):
        for name, files in self.files.items():
            if process := files.find_process():
                yield name, process

    def sample_resources(self):
        step = self.get_committed_step()
        for name, process in self.iterate_processes():
            with contextlib.suppress(psutil.Error, OSError):
                paths = self.files[name].state_directory.rglob("*")
                self.samples.append_entry(
                    "resources",
                    node=name,
                    step=step,
                    process_id=process.pid,
                    resident_bytes=process.memory_info().rss,
                    open_file_count=process.num_fds(),
                    thread_count=process.num_threads(),
                    disk_bytes=sum(map(get_allocated_bytes, paths)),
                )

    def sample_load(self):
        """Records the total seconds that each node's main thread has run, and awaited a core."""
        seconds_by_node = {}
        for name, process in self.iterate_processes():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process.pid}/schedstat").read_text().split()
                seconds_by_node[name] = [round(int(text) / 1e9, 3) for text in fields[:2]]
        times = psutil.cpu_times()
        self.samples.append_entry(
            "load", load=os.getloadavg()[0], steal_seconds=times.steal, nodes=seconds_by_node
        )

    def sample_fsync(self):
        with (self.samples.directory / "fsync-probe").open("ab", buffering=0) as file:
            start_time = time.time()
            file.write(b"0")
            os.fsync(file.fileno())
        self.samples.append_entry("fsync", seconds=round(time.time() - start_time, 4))

    def start_sampler(self, sample, interval_seconds):
        def repeat_sample():
            while not self.stop_event.wait(interval_seconds):
                sample()

        threading.Thread(target=repeat_sample, daemon=True).start()


def get_allocated_bytes(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_blocks * 512
    return 0


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--steps", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--mean-gap", type=float, default=4, help="seconds between faults")
    parser.add_argument("--timeout", type=float, default=4 * 3600)
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    sizes = {"silos": 3, "rows": 20_000, "steps": arguments.steps, "replicas": 2, "coordinators": 2}
    settings = [*JOB_SETTINGS, *arguments.settings]
    options = Options(HOSTS[:2], HOSTS[2:4], HOSTS[4:], "demo", **sizes, settings=settings)
    run = LongRun(directory, prepare_deployment(directory / "deployment", options))
    with routed_network.connect_hosts(HOSTS):
        recorders = [run.start_recorder(host, arguments.timeout) for host in HOSTS]
        run.start_sampler(run.sample_resources, RESOURCE_SAMPLE_SECONDS)
        run.start_sampler(run.sample_load, LOAD_SAMPLE_SECONDS)
        run.start_sampler(run.sample_fsync, FSYNC_SAMPLE_SECONDS)
        run.inject_faults(recorders, arguments.seed, arguments.mean_gap)
        exit_statuses = [recorder.wait() for recorder in recorders]
        run.stop_event.set()
    return any(exit_statuses)


if __name__ == "__main__":
    sys.exit(main())
