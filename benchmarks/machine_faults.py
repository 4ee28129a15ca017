"""Measures the gap after the loss of a server's machine, and the cost of a slow one, on one host.

    python benchmarks/machine_faults.py WORK --fault 15 orchestrator-0 cut --fault 30 helper-2 kill
    python benchmarks/machine_faults.py WORK --links continental --silos 60 --fault 9 'helper-0' cut
    python benchmarks/machine_faults.py WORK --steps 600 --fault 10 helper-3 compare

Each machine has its own emulated link, as in link_emulator.py. Machine 0 of a server has its first
coordinator, machine 1 its standby, and each has an equal share of the workers. The faults are cut
(its packets are dropped), kill (its connections are reset), steal (half speed from then on) and
compare (the periods of slow_machine.py). A run fails unless each digest is the reference's.
"""

import argparse
import dataclasses
import fnmatch
import json
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
from emulated_job import parse_assignments
from link_emulator import EmulatedNetwork, LinkSettings
from main_job import check_digest, create_job
from slow_machine import compare_rates, send_signal, throttle_processes
from source_tree import (
    SERVER_NAMES,
    Deployment,
    Node,
    SourceTree,
    read_committed_step,
    set_job_value,
)

STALL_TIMEOUT_SECONDS = 180
SERVER_LINK, FAST_LINK = LinkSettings(1.25), LinkSettings(8.75, 1000, 1000)
CONTINENTAL_LINKS = [FAST_LINK] + [LinkSettings(13.75, 200, 200)] * 3
CONTINENTAL_LINKS += [LinkSettings(38.75, 50, 50)] * 8
"""Each serves a twelfth of the banks, from the largest."""
GAP_STEP_COUNT = 6
"""The steps after a fault whose gaps are printed."""


def create_machines(arguments, silo_names):
    """Return the network, and each node's machine name."""
    links = CONTINENTAL_LINKS if arguments.links == "continental" else [FAST_LINK]
    settings = {f"{n}-{i}": SERVER_LINK for n in SERVER_NAMES for i in range(arguments.machines)}
    settings |= {n: links[i * len(links) // len(silo_names)] for i, n in enumerate(silo_names)}
    network, machine_names = EmulatedNetwork(settings), {}

    def add_node(machine_name, *fields):
        machine_names[Node(network.parties[machine_name].get_host(), *fields)] = machine_name

    for name in SERVER_NAMES:
        for index in range(2):
            add_node(f"{name}-{index}", name, name, index)
        for index in range(arguments.workers):
            add_node(f"{name}-{index % arguments.machines}", "worker", name, index)
    for name in silo_names:
        add_node(name, "silo", name)
    return network, machine_names


def wait_until(deployment, condition):
    """`condition` gets the committed step of the first bank."""
    bank = next(node for node in deployment.nodes if node.role == "silo")
    first_seen_times = {}
    while not condition(step := read_committed_step(deployment.directory / bank.name)):
        if failures := deployment.list_failures():
            sys.exit(failures[0])
        now = time.monotonic()
        if now - first_seen_times.setdefault(step, now) > STALL_TIMEOUT_SECONDS:
            sys.exit(f"no commit for {STALL_TIMEOUT_SECONDS} s after step {step}")
        time.sleep(0.05)


def inject_fault(arguments, deployment, network, machine_names, pattern, fault):
    names = [name for item in pattern.split(",") for name in fnmatch.filter(network.parties, item)]
    if not names or fault not in ("cut", "kill", "steal", "compare"):
        sys.exit(f"{pattern!r} must match a machine, and {fault!r} be cut, kill, steal or compare")
    nodes = [node for node, name in machine_names.items() if name in names]
    processes = [deployment.processes[node] for node in nodes]
    process_ids = [process.pid for process in processes]
    if fault == "cut":
        for party in map(network.parties.get, names):
            party.settings = dataclasses.replace(party.settings, loss_percent=100)
    elif fault == "kill":
        send_signal(process_ids, signal.SIGKILL)
    elif fault == "steal":
        values = process_ids, 0.5, lambda: all(process.poll() is None for process in processes)
        threading.Thread(target=throttle_processes, args=values, daemon=True).start()
    else:
        directory = deployment.directory / "orchestrator"
        print(compare_rates(process_ids, directory, 0.333, arguments.seconds, arguments.cycles))
    if fault in ("cut", "kill"):
        deployment.faulty_nodes.update(nodes)


def describe_run(deployment, fault_times):
    """Return the rate, the counts of the events that a fault causes, and the gaps after each."""
    directories = [
        deployment.directory / node.name
        for node in deployment.nodes
        if node.role in SERVER_NAMES and node not in deployment.faulty_nodes
    ]
    times = deployment.tree.read_commit_times(directories[0])
    gaps, paths = np.diff(times), (directory / "events.jsonl" for directory in directories)
    events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    kinds = [e.get("action", e["event"]) for e in events if times[0] < e["time"] < times[-1]]
    counts = [f"{kind} {kinds.count(kind)}" for kind in ("abort", "membership", "lose_replica")]
    lines = [f"gap p50/max {np.median(gaps):.2f}/{gaps.max():.2f} s, {', '.join(counts)}"]
    for label, fault_time in fault_times:
        first_index = max(0, np.searchsorted(times, fault_time) - 1)
        after = " ".join(f"{gap:.2f}" for gap in gaps[first_index:][:GAP_STEP_COUNT])
        lines.append(f"  {label} at {fault_time:.3f}: gaps {after} s")
    return "\n".join(lines)


def measure_run(arguments, deployment, network, machine_names):
    fault_times = []
    with network.connect_parties(60000, "bbr", 1):
        try:
            for node, machine_name in machine_names.items():
                deployment.start_node(node, network.parties[machine_name].command_prefix)
            for step, *fault in sorted(arguments.fault, key=lambda item: int(item[0])):
                wait_until(deployment, lambda committed, step=step: committed >= int(step))
                fault_times.append((" ".join(fault), time.time()))
                inject_fault(arguments, deployment, network, machine_names, *fault)
            wait_until(deployment, lambda _: all(deployment.list_digests()))
        finally:
            send_signal([process.pid for process in deployment.processes.values()], signal.SIGKILL)
            deployment.stop_nodes()
    return describe_run(deployment, fault_times)


def run_trees(arguments):
    job_path, data_directory = create_job(arguments)
    job_text = set_job_value(job_path.read_text(), "steps", arguments.steps)
    job_text = set_job_value(job_text, "batch_size", arguments.batch_size)
    silo_names = sorted(path.stem for path in data_directory.glob("*.parquet"))
    run_directory = arguments.work_directory / "run"
    identity_directory = arguments.work_directory / "identities"
    reference_directory = job_path.with_suffix(f".reference-{arguments.batch_size}")
    for text in (arguments.tree or [str(Path(__file__).parents[1])]) * arguments.runs:
        directory, _, assignments = text.partition(",")
        tree = SourceTree(directory, parse_assignments(assignments))
        tree.generate_identities(identity_directory, silo_names)
        network, machine_names = create_machines(arguments, silo_names)
        shutil.rmtree(run_directory, ignore_errors=True)
        directories = run_directory, data_directory, identity_directory
        deployment = Deployment(tree, list(machine_names), *directories)
        deployment.write_files(job_text)
        report = measure_run(arguments, deployment, network, machine_names)
        print(f"{text}: {report}", flush=True)
        paths = run_directory / "job.toml", data_directory, reference_directory
        expected_digest = tree.compute_reference_digest(*paths)
        for digest in deployment.list_digests():
            check_digest(digest, expected_digest)
        print("  digest correct", flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="holds data and node state")
    parser.add_argument("--links", choices=["regional", "continental"], default="regional")
    parser.add_argument("--profile", default="benchmark", help="a profile of `duotrain synth`")
    parser.add_argument("--tree", action="append", help="as in emulated_job.py")
    parser.add_argument(
        "--fault",
        nargs=3,
        action="append",
        default=[],
        metavar=("STEP", "MACHINES", "FAULT"),
        help="once STEP has committed, inject FAULT into the machines that match any of the globs",
    )
    parser.add_argument("--replace", nargs=2, action="append", default=[], help="edit the job")
    defaults = {"silos": 6, "rows": 100_000, "batch-size": 1024, "steps": 60, "seed": 7, "runs": 1}
    defaults |= {"workers": 4, "machines": 4, "seconds": 10, "cycles": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.set_defaults(largest_share=0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The namespaces are then removed.
    run_trees(parser.parse_args())


if __name__ == "__main__":
    main()
