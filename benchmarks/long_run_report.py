"""Prints the growth of long_run.py's nodes, and the evidence for each long commit gap.

    PYTHONPATH=. python benchmarks/long_run_report.py WORK

It also works during the run.
"""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path

import numpy as np
from long_run import UNKILLED_NODES

from checker.deployment import SERVERS, Deployment
from checker.history import History
from checker.records import read_entries

RESOURCE_UNITS = {"resident_bytes": 2**20, "open_file_count": 1, "thread_count": 1}
RESOURCE_UNITS["disk_bytes"] = 2**20


def print_row(*cells):
    print("|", " | ".join(f"{c:.3g}" if isinstance(c, float) else str(c) for c in cells), "|")


def select_interval(entries, start, end):
    return [entry for entry in entries if start <= entry["time"] <= end]


def measure_core_wait(load_samples, start, end):
    """Returns the longest time for which one node's main thread awaited a core, and that node."""
    seconds_by_node = defaultdict(float)
    for first, second in itertools.pairwise(select_interval(load_samples, start - 0.3, end + 0.3)):
        for name in first["nodes"].keys() & second["nodes"].keys():
            seconds_by_node[name] += max(0, second["nodes"][name][1] - first["nodes"][name][1])
    return max(((round(value, 2), name) for name, value in seconds_by_node.items()), default=None)


def print_growth(history, samples, interval_steps):
    """Each cell is the median of one interval of steps."""
    last_step = max(history.commit_times)
    starts = range(1, last_step, interval_steps)
    windows = [
        (history.commit_times[step], history.commit_times[min(step + interval_steps, last_step)])
        for step in starts
    ]
    times = np.array(sorted(history.commit_times.values()))

    def print_series(label, entries, key, unit=1.0, summarize=np.median):
        series = ([e[key] for e in select_interval(entries, *window)] for window in windows)
        print_row(label, *(float(summarize(values) / unit) if values else "" for values in series))

    print_row("From step", *starts)
    gaps = [{"time": b, "seconds": b - a} for a, b in itertools.pairwise(times)]
    print_series("Step, ms", gaps, "seconds", 1e-3)
    print_series("Load", samples["load"], "load")
    print_series("fsync, ms", samples["fsync"], "seconds", 1e-3)
    print_series("Longest fsync, ms", samples["fsync"], "seconds", 1e-3, max)
    for (key, unit), name in itertools.product(RESOURCE_UNITS.items(), UNKILLED_NODES):
        entries = [entry for entry in samples["resources"] if entry["node"] == name]
        print_series(f"{name}: {key}", entries, key, unit)
    for label, entries in sorted(measure_restarts(history).items()):
        print_series(f"Start to serving, s: {label}", entries, "seconds")


def measure_restarts(history):
    """Returns the times from a process's start to `training` or `standby`, by role and disk."""
    restarts = defaultdict(list)
    for name, node in history.deployment.nodes.items():
        events = history.find_state_events(name, ("training", "standby"), 0)
        role = "coordinator" if node.role in SERVERS else node.role
        for start in history.get_node_entries("start", name)[1:]:
            if served := next((e for e in events if e["time"] > start["time"]), None):
                label = role if start["offsets"]["events"] else f"{role}, emptied"
                restarts[label].append({**start, "seconds": served["time"] - start["time"]})
    return restarts


def print_gaps(history, samples, limit_seconds):
    """Prints the gaps by kind of fault, and then each one above `limit_seconds`."""
    gaps_by_fault, long_gaps = defaultdict(list), []
    steps, times = map(np.array, zip(*sorted(history.commit_times.items()), strict=True))
    gaps, faults = np.diff(times), samples["fault"]
    for fault, next_fault in itertools.pairwise([*faults, {"time": np.inf}]):
        indexes = np.flatnonzero((times[1:] > fault["time"]) & (times[1:] <= next_fault["time"]))
        node = history.deployment.nodes[fault["node"]]
        role = "coordinator" if node.role in SERVERS else node.role
        role = ("server" if node.party in SERVERS else "bank") if fault["action"] == "cut" else role
        if indexes.size:
            gaps_by_fault[role, fault["action"]].append(gaps[indexes].max())
        long_gaps += [(index, fault) for index in indexes[gaps[indexes] > limit_seconds]]
    print_row("Target", "Fault", "Count", "Median longest gap, s", "90%", "Maximum")
    for key, values in sorted(gaps_by_fault.items()):
        print_row(*key, len(values), *map(float, np.percentile(values, [50, 90, 100])))
    print_row("Step", "Time", "Gap, s", "Last fault", "Its age, s", "Longest fsync, s", "Core wait")
    for index, fault in long_gaps:
        start, end = times[index : index + 2]
        fsyncs = select_interval(samples["fsync"], start, end + 1)
        state = fault["states"][fault["node"]]
        print_row(
            steps[index],
            f"{start:.2f}",
            float(gaps[index]),
            f"{fault['action']} {fault['node']} ({state}), {fault['seconds']} s",
            float(start - fault["time"]),
            max((entry["seconds"] for entry in fsyncs), default=""),
            measure_core_wait(samples["load"], start, end),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--interval", type=int, default=10_000, help="steps per column")
    parser.add_argument("--gap-limit", type=float, default=2, help="seconds")
    arguments = parser.parse_args()
    deployment = Deployment(arguments.directory / "deployment")
    history = History(deployment, read_entries([arguments.directory / "records"]))
    samples = defaultdict(list)
    for entry in read_entries([arguments.directory / "samples"]):
        samples[entry["kind"]].append(entry)
    print_growth(history, samples, arguments.interval)
    print_gaps(history, samples, arguments.gap_limit)


if __name__ == "__main__":
    main()
