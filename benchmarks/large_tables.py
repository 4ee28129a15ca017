"""Measures one run over emulated links: gaps, bytes, memory, disk, and the restarts of nodes.

    python benchmarks/large_tables.py WORK --buckets 8000000 --restart 300 bank-01 keep
    python benchmarks/large_tables.py WORK --profile fraud-team --tree ../release

A restart kills a node once STEP has committed, and keeps or empties its state directory. The rate
omits the steps around a restart. All banks must have the reference's digest.
"""

import argparse
import contextlib
import json
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import emulated_job
import numpy as np
from emulated_job import BANK_LINKS, create_network, list_nodes, wait_until
from main_job import check_digest, create_job
from source_tree import Deployment, SourceTree, read_committed_step, set_job_value

RESTART_STEP_COUNT = 10
emulated_job.STALL_TIMEOUT_SECONDS = 600  # An emptied node copies gigabytes.


def sample_peaks(deployment, peaks, has_ended):
    """Record the largest resident memory and state directory of each role, in bytes."""
    while not has_ended.wait(1):
        for node, process in list(deployment.processes.items()):
            with contextlib.suppress(OSError, TypeError):
                status = Path(f"/proc/{process.pid}/status").read_text()
                memory_bytes = 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])
                paths = (deployment.directory / node.name).rglob("*")
                disk_bytes = sum(path.stat().st_size for path in paths if "cache" not in path.parts)
                sizes = {f"{node.role} memory": memory_bytes, f"{node.role} disk": disk_bytes}
                peaks |= Counter(sizes)


def restart_node(deployment, network, name, disk):
    """Print the seconds from the start to the node's first connection, and on to a commit."""
    node = next(node for node in deployment.nodes if node.name == name)
    deployment.processes[node].kill()
    deployment.processes[node].wait()
    directory = deployment.directory / name
    if disk == "empty":
        shutil.rmtree(directory)
    time.sleep(2)
    step, start_time = read_committed_step(deployment.directory / "orchestrator"), time.time()
    deployment.start_node(node, network.parties[node.party_name].command_prefix)
    wait_until(deployment, lambda committed_step: committed_step > step + RESTART_STEP_COUNT)
    events = map(json.loads, (directory / "events.jsonl").read_text().splitlines())
    ready_time = next(
        event["time"]
        for event in events
        if event["time"] > start_time and event.get("state") == "connecting"
    )
    times = deployment.tree.read_commit_times(deployment.directory / "orchestrator")
    commit_time = next(item for item in times if item > ready_time)
    print(
        f"{name} ({disk}) at step {step}: ready after {ready_time - start_time:.1f} s, "
        f"commit {commit_time - ready_time:.1f} s later"
    )
    return step


def has_final_models(deployment, step_count):
    paths = [
        deployment.directory / n.name / "result.json" for n in deployment.nodes if n.role == "silo"
    ]
    with contextlib.suppress(FileNotFoundError):
        return all(json.loads(path.read_text())["steps"] == step_count for path in paths)
    return False


def measure_run(arguments, deployment, network):
    peaks, has_ended, restart_steps = Counter(), threading.Event(), []
    with network.connect_parties(60000, "bbr", arguments.machines):
        threading.Thread(target=sample_peaks, args=(deployment, peaks, has_ended)).start()
        try:
            for node in deployment.nodes:
                deployment.start_node(node, network.parties[node.party_name].command_prefix)
            for text, name, disk in arguments.restart:
                wait_until(deployment, lambda step, limit=int(text): step >= limit)
                restart_steps.append(restart_node(deployment, network, name, disk))
            wait_until(deployment, lambda step: step >= arguments.steps - RESTART_STEP_COUNT)
            print("MB before the export:", {name: size // 10**6 for name, size in peaks.items()})
            wait_until(deployment, lambda _: has_final_models(deployment, arguments.steps))
            end_time = time.time()
        finally:
            has_ended.set()
            deployment.stop_nodes()
    times = deployment.tree.read_commit_times(deployment.directory / "orchestrator")
    offsets = range(-RESTART_STEP_COUNT, RESTART_STEP_COUNT)
    gaps = np.delete(np.diff(times), [s + i for s in [10, *restart_steps] for i in offsets])
    p50, p99, longest = np.percentile(gaps, [50, 99, 100])
    print("MB at the end:", {name: size // 10**6 for name, size in peaks.items()})
    print(
        f"{60 / gaps.mean():.1f} steps/min, gap p50/p99/max {p50:.3f}/{p99:.3f}/{longest:.3f} s, "
        f"export {end_time - times[-1]:.1f} s"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="holds data and node state")
    parser.add_argument("--profile", default="large-table", help="a profile of `duotrain synth`")
    parser.add_argument("--tree", default=Path(__file__).parents[1], help="a built source tree")
    parser.add_argument("--links", choices=BANK_LINKS, default="regional")
    for name, metavar in (
        ("link", ("PARTIES", "KEY=VALUE,...")),
        ("replace", ("OLD", "NEW")),
        ("restart", ("STEP", "NODE", "keep|empty")),
    ):
        options = {"nargs": len(metavar), "action": "append", "default": [], "metavar": metavar}
        parser.add_argument(f"--{name}", **options)
    defaults = {"silos": 4, "rows": 400_000, "batch-size": 4096, "steps": 400, "seed": 7}
    for name, default in (defaults | {"buckets": 10**6, "workers": 2, "machines": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    sys.stdout.reconfigure(line_buffering=True)
    parser.set_defaults(largest_share=0, trace=None)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The namespaces are then removed.
    job_path, data_directory = create_job(arguments)
    job_text = job_path.read_text().replace("= 1000000,", f"= {arguments.buckets},")
    job_text = set_job_value(job_text, "steps", arguments.steps)
    job_text = set_job_value(job_text, "batch_size", arguments.batch_size)
    silo_names = sorted(path.stem for path in data_directory.glob("*.parquet"))
    tree, network = SourceTree(arguments.tree), create_network(arguments, silo_names)
    directory, identities = (arguments.work_directory / name for name in ("run", "identities"))
    tree.generate_identities(identities, silo_names)
    shutil.rmtree(directory, ignore_errors=True)
    nodes = list_nodes(arguments, network)
    deployment = Deployment(tree, nodes, directory, data_directory, identities)
    deployment.write_files(job_text)
    measure_run(arguments, deployment, network)
    paths = directory / "job.toml", data_directory, directory / "reference"
    expected_digest = tree.compute_reference_digest(*paths)
    for digest in deployment.list_digests():
        check_digest(digest, expected_digest)
    print("digest correct")


if __name__ == "__main__":
    main()
