"""Runs a job over emulated links on one machine, and fails unless each digest is the reference's.

    python benchmarks/emulated_job.py WORK --links mixed --tree . --tree ../release --runs 3
    python benchmarks/emulated_job.py WORK --link 'bank-0[45]' up_mbit=20,loss_percent=0.1
    python benchmarks/emulated_job.py WORK --change 20 bank-05 up_mbit=50 --congestion-control cubic
    python benchmarks/emulated_job.py WORK --fault 20 'helper-worker-[13]' stop

The settings of a link are delay_ms (one way, to the network's centre), up_mbit, down_mbit,
queue_ms, loss_percent, stall_percent and stall_ms. The faults are kill, stop (a silent loss) and
slow (stopped for two thirds of the time). The default job is the benchmark job, with fewer banks
and rows per batch. These options keep the load on the busiest link of two profiles:

    --links continental --silos 6 --batch-size 1228 --workers 8 --machines 4
    --links constrained --silos 14 --batch-size 4096 --workers 6 --machines 1
"""

import argparse
import contextlib
import dataclasses
import fnmatch
import itertools
import resource
import shutil
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np
from link_emulator import EmulatedNetwork, LinkSettings
from main_job import check_digest, create_job
from source_tree import (
    SERVER_NAMES,
    Deployment,
    Node,
    SourceTree,
    read_committed_step,
    set_job_value,
)

from duotrain.config.job_file import load_job
from duotrain.launcher.results import summarize_commit_times

POLL_SECONDS = 0.1
PUBLIC_PORT = 443
STALL_TIMEOUT_SECONDS = 90
SERVER_LINK = LinkSettings(1.25)
REGIONAL_LINK = LinkSettings(8.75, 1000, 1000)
CONSTRAINED_LINK = LinkSettings(5, 1000, 1000)
BANK_LINKS = {
    "regional": [(0, REGIONAL_LINK)],
    "mixed": [(0, REGIONAL_LINK), (10 / 14, LinkSettings(8.75, 100, 100))],
    "distant": [(0, LinkSettings(38.75, 100, 100))],
    "constrained": [(0, CONSTRAINED_LINK)],
    "continental": [
        (0, REGIONAL_LINK),
        (5 / 60, LinkSettings(13.75, 200, 200)),
        (20 / 60, LinkSettings(38.75, 50, 50)),
    ],
}
"""Each link applies from a fraction of the banks on, which are ordered by decreasing size."""
FAULT_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}
RUNNING_SECONDS = 0.005
TRACED_STEP_COUNT = 3
MIN_TRACED_BYTES = 1000
MIN_TRACED_GAP_SECONDS = 0.004


def parse_assignments(text):
    return dict(item.split("=", 1) for item in text.split(",") if item)


def change_links(network, pattern, assignments):
    if not (names := fnmatch.filter(network.parties, pattern)):
        sys.exit(f"{pattern!r} matches none of {', '.join(network.parties)}")
    values = {key: float(value) for key, value in parse_assignments(assignments).items()}
    for party in map(network.parties.get, names):
        party.settings = dataclasses.replace(party.settings, **values)


def inject_fault(deployment, pattern, fault):
    """The fault lasts until the end of the run."""
    nodes = [node for node in deployment.processes if fnmatch.fnmatch(node.name, pattern)]
    if not nodes or fault not in (*FAULT_SIGNALS, "slow"):
        sys.exit(f"{pattern!r} must match a node, and {fault!r} must be kill, stop or slow")
    processes = [deployment.processes[node] for node in nodes]
    deployment.faulty_nodes.update(nodes)

    def throttle_processes():
        while any(process.poll() is None for process in processes):
            for number, factor in (signal.SIGSTOP, 2), (signal.SIGCONT, 1):
                for process in processes:
                    process.send_signal(number)
                time.sleep(factor * RUNNING_SECONDS)

    if fault == "slow":
        threading.Thread(target=throttle_processes, daemon=True).start()
    else:
        for process in processes:
            process.send_signal(FAULT_SIGNALS[fault])


def read_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def create_network(arguments, silo_names):
    server_link = CONSTRAINED_LINK if arguments.links == "constrained" else SERVER_LINK
    settings = dict.fromkeys(SERVER_NAMES, server_link)
    for fraction, link in BANK_LINKS[arguments.links]:
        first_index = max(round(fraction * len(silo_names)), fraction > 0)
        settings |= dict.fromkeys(silo_names[first_index:], link)
    network = EmulatedNetwork(settings)
    for pattern, assignments in arguments.link:
        change_links(network, pattern, assignments)
    if party := network.parties.get(arguments.trace):
        party.uplink.trace, party.downlink.trace = [], []
    return network


def print_trace(party, commit_times):
    """Print the party's bursts during the last steps, in ms since the first of their commits."""
    start_time, *times = np.array(commit_times[-TRACED_STEP_COUNT - 2 : -1]) - (
        time.time() - time.monotonic()
    )
    lines = [(commit_time, "commit") for commit_time in times]
    for direction, link in ("up", party.uplink), ("down", party.downlink):
        packets = np.array([item for item in link.trace if item[3] >= MIN_TRACED_BYTES])
        is_gap = packets[1:, 1] - packets[:-1, 2] > MIN_TRACED_GAP_SECONDS
        for burst in np.split(packets, 1 + np.flatnonzero(is_gap)):
            arrivals, starts, ends, sizes = burst.T
            text = (
                f"to {1e3 * (ends[-1] - start_time):5.0f} {direction:4} "
                f"{sizes.sum() / 1e3:5.0f} kB, longest wait {1e3 * max(starts - arrivals):.0f} ms"
            )
            lines.append((starts[0], text))
    for line_time, text in sorted(lines):
        if start_time <= line_time <= times[-1]:
            print(f"{1e3 * (line_time - start_time):5.0f} {text}")


def list_nodes(arguments, network):
    nodes = []
    for name, party in network.parties.items():
        nodes.append(Node(party.get_host(), name if name in SERVER_NAMES else "silo", name))
        for index in range(arguments.workers if name in SERVER_NAMES else 0):
            nodes.append(Node(party.get_host(index % arguments.machines), "worker", name, index))
    return nodes


def wait_until(deployment, condition):
    """`condition` gets the committed step."""
    first_seen_times = {}
    while not condition(step := read_committed_step(deployment.directory / "orchestrator")):
        if failures := deployment.list_failures():
            sys.exit(failures[0])
        now = time.monotonic()
        if now - first_seen_times.setdefault(step, now) > STALL_TIMEOUT_SECONDS:
            sys.exit(f"no commit for {STALL_TIMEOUT_SECONDS} s after step {step}")
        time.sleep(POLL_SECONDS)


def measure_run(arguments, deployment, network):
    """Return the run's figures as one line."""
    actions = [(partial(change_links, network), item) for item in arguments.change]
    actions += [(partial(inject_fault, deployment), item) for item in arguments.fault]
    changes = [(int(step), partial(action, *values)) for action, (step, *values) in actions]
    start_cpu_seconds = read_child_cpu_seconds()
    with (
        network.connect_parties(arguments.mtu, arguments.congestion_control, arguments.machines),
        contextlib.ExitStack() as proxies,
    ):
        for name in SERVER_NAMES if deployment.public_port else ():
            prefix = network.parties[name].command_prefix
            proxies.enter_context(deployment.run_haproxy(name, prefix))
        try:
            for node in deployment.nodes:
                deployment.start_node(node, network.parties[node.party_name].command_prefix)
            for change_step, apply_change in sorted(changes, key=lambda change: change[0]):
                wait_until(deployment, lambda step, limit=change_step: step >= limit)
                apply_change()
            wait_until(deployment, lambda _: all(deployment.list_digests()))
            counts = {n: party.read_retransmission_count() for n, party in network.parties.items()}
        finally:
            deployment.stop_nodes()
    cpu_seconds = read_child_cpu_seconds() - start_cpu_seconds
    times = deployment.tree.read_commit_times(deployment.directory / "orchestrator")
    if arguments.trace:
        print_trace(network.parties[arguments.trace], times)
    drop_count = sum(p.uplink.drop_count + p.downlink.drop_count for p in network.parties.values())
    top_name = max(counts, key=counts.get)
    line = (
        f"{deployment.describe_commits(times)}, retransmissions {sum(counts.values())} "
        f"({top_name}: {counts[top_name]}), drops {drop_count}, CPU {cpu_seconds:.1f} s, "
        f"emulator lateness p99 {1e3 * np.percentile(network.lateness_samples, 99):.1f} ms"
    )
    edges = sorted({0, *(change[0] for change in changes), len(times)})
    for start, stop in itertools.pairwise(edges) if changes else ():
        rate = summarize_commit_times(times[start:stop])["steps_per_minute"]
        line += f", steps {start + 1} to {stop}: {rate:.0f}/min"
    return line


def run_trees(arguments):
    job_path, data_directory = create_job(arguments)
    job_text = set_job_value(job_path.read_text(), "steps", arguments.steps)
    job_text = set_job_value(job_text, "batch_size", arguments.batch_size)
    silo_names = sorted(path.stem for path in data_directory.glob("*.parquet"))
    run_directory = arguments.work_directory / "run"
    identity_directory = arguments.work_directory / "identities"
    expected_digests = {}
    trees = arguments.tree or [str(Path(__file__).parents[1])]
    public_ports = [None, PUBLIC_PORT] if arguments.haproxy else [None]
    for _, text, public_port in itertools.product(range(arguments.runs), trees, public_ports):
        directory, _, assignments = text.partition(",")
        tree = SourceTree(directory, parse_assignments(assignments))
        tree.generate_identities(identity_directory, silo_names)
        network = create_network(arguments, silo_names)
        shutil.rmtree(run_directory, ignore_errors=True)
        nodes = list_nodes(arguments, network)
        deployment = Deployment(tree, nodes, run_directory, data_directory, identity_directory)
        deployment.public_port = public_port
        deployment.write_files(job_text)
        line = measure_run(arguments, deployment, network)
        paths = run_directory / "job.toml", data_directory, run_directory / "reference"
        # Under `defer`, the digest depends on the run's plans.
        is_deferred = load_job(paths[0]).training.straggler_policy == "defer"
        if is_deferred or directory not in expected_digests:
            options = ("--replay", run_directory / "orchestrator") if is_deferred else ()
            expected_digests[directory] = tree.compute_reference_digest(*paths, *options)
        for digest in deployment.list_digests():
            check_digest(digest, expected_digests[directory])
        print(f"{text}{' with HAProxy' * bool(public_port)}: {line}, digest correct", flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="holds data and node state")
    parser.add_argument("--links", choices=BANK_LINKS, default="regional")
    parser.add_argument("--congestion-control", choices=["bbr", "cubic"], default="bbr")
    parser.add_argument("--haproxy", action="store_true", help="repeat each run behind HAProxy")
    parser.add_argument("--trace", metavar="PARTY", help="print when its link is busy")
    parser.add_argument("--profile", default="benchmark", help="a profile of `duotrain synth`")
    parser.add_argument(
        "--tree",
        action="append",
        metavar="DIRECTORY[,VARIABLE=VALUE...]",
        help="a built source tree; several alternate",
    )
    for name, metavar, help_text in (
        ("link", ("PARTIES", "KEY=VALUE,..."), "set the links of the parties that match a glob"),
        ("change", ("STEP", "PARTIES", "KEY=VALUE,..."), "the same, once STEP has committed"),
        ("fault", ("STEP", "NODES", "FAULT"), "inject FAULT into the nodes that match a glob"),
        ("replace", ("OLD", "NEW"), "edit the job file's text"),
    ):
        parser.add_argument(
            f"--{name}",
            nargs=len(metavar),
            action="append",
            default=[],
            metavar=metavar,
            help=help_text,
        )
    defaults = {"silos": 4, "rows": 100_000, "batch-size": 512, "steps": 40, "seed": 7, "runs": 1}
    for name, default in (defaults | {"workers": 4, "machines": 2, "mtu": 60000}).items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.set_defaults(largest_share=0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The namespaces are then removed.
    run_trees(parser.parse_args())


if __name__ == "__main__":
    main()
