"""Prints when the machines finish each phase of a step, and how they spend their time.

    python benchmarks/tracing/summarize.py DIRECTORY

DIRECTORY has one subdirectory per machine, with the files of sitecustomize.py and sample_host.py.
That of a bank's machine has the bank's name.
"""

import argparse
import itertools
import json
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

LAST_TERM_PHASE = "server R Contribution.2 (by bank)"
MIN_DELAY_COUNT = 20


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def merge_span(spans, key, first, last, byte_count):
    span = spans.setdefault(key, [first, last, 0])
    span[:] = min(span[0], first), max(span[1], last), span[2] + byte_count


class Trace:
    """`phases[name][step][machine]` has the first time, the last time and the bytes."""

    def __init__(self, directory):
        self._directory = directory
        spans, steps = {}, {}
        for path in directory.glob("*/trace-*.jsonl"):
            for line in read_lines(path):
                steps |= line["steps"]
                for key, span in line["spans"].items():
                    merge_span(spans, (path.parent.name, *key.split()), *span)
        self.banks = {key[4] for key in spans} - {"server"}
        self.servers = {key[0] for key in spans} - self.banks
        self.offsets = self._estimate_offsets(spans)
        self.phases = defaultdict(lambda: defaultdict(dict))
        for (host, attempt, direction, label, peer), (first, last, size) in spans.items():
            if attempt in steps:
                name = f"{'bank' if host in self.banks else 'server'} {direction} {label}"
                name, owner = (name, host) if peer == "server" else (f"{name} (by bank)", peer)
                times = first - self.offsets[host], last - self.offsets[host]
                merge_span(self.phases[name][steps[attempt]], owner, *times, size)
        self.step_ends = {
            step: max(span[1] for span in by_bank.values())
            for step, by_bank in self.phases[LAST_TERM_PHASE].items()
        }

    def _estimate_offsets(self, spans):
        """Clock offsets follow from a low quantile of the delays in each direction."""
        delays = defaultdict(lambda: {"R": [], "S": []})
        for (host, attempt, direction, label, peer), (first, last, _) in spans.items():
            other = spans.get((peer, attempt, "S" if direction == "R" else "R", label, "server"))
            if other:
                seconds = first - other[0] if direction == "R" else other[1] - last
                delays[peer, host][direction].append(seconds)
        differences = {
            pair: (np.percentile(item["R"], 5) - np.percentile(item["S"], 5)) / 2
            for pair, item in delays.items()
            if min(map(len, item.values())) >= MIN_DELAY_COUNT
        }
        offsets = dict.fromkeys(self.banks | self.servers, 0.0)
        for side, sign in [(0, -1), (1, 1)] * 3:
            estimates = defaultdict(list)
            for pair, value in differences.items():
                estimates[pair[side]].append(offsets[pair[1 - side]] + sign * value)
            offsets |= {host: float(np.median(values)) for host, values in estimates.items()}
        return offsets

    def measure_usage(self, host, start_time, stop_time):
        """Return the increase of each of a machine's counters."""
        samples = read_lines(self._directory / host / "samples.jsonl")
        times = [sample["time"] - self.offsets[host] for sample in samples]
        return {
            name: np.diff(np.interp([start_time, stop_time], times, [s[name] for s in samples]))[0]
            for name in samples[0]
        }


def print_phases(trace, steps):
    print("Milliseconds after the previous step's last term arrived:")
    print("  first   half    90%   last     kB  phase; the machines that were last")
    rows = []
    for name, by_step in trace.phases.items():
        figures, last_hosts = [], Counter()
        for step in set(steps) & set(by_step):
            firsts, lasts, sizes = np.array(list(by_step[step].values())).T
            times = np.r_[firsts.min(), np.percentile(lasts, [50, 90, 100])]
            figures.append([*1e3 * (times - trace.step_ends[step - 1]), sizes.sum() / 1e3])
            last_hosts[list(by_step[step])[lasts.argmax()]] += 1
        if len(figures) > len(steps) / 2:
            hosts = (f"{host} {n / len(figures):.0%}" for host, n in last_hosts.most_common(3))
            rows.append((*np.median(figures, 0), f"{name}; {', '.join(hosts)}"))
    for *figures, name in sorted(rows, key=lambda row: row[3]):
        print("".join(f"{figure:7.0f}" for figure in figures), name, sep="  ")


def print_usage(trace, steps):
    print("   user kernel  steal   idle   disk  TCP retransmissions per machine and step")
    by_step, times = trace.phases[LAST_TERM_PHASE], [trace.step_ends[steps[i]] for i in (0, -1)]
    last_banks = Counter(max(by_step[s], key=lambda bank: by_step[s][bank][1]) for s in steps)
    banks = sorted(trace.banks)
    groups = {"servers": trace.servers, banks[0]: banks[:1], "smaller half of the banks": []}
    groups["smaller half of the banks"] = banks[len(banks) // 2 :]
    groups |= {f"{bank}, last in {n} steps": [bank] for bank, n in last_banks.most_common(6)}
    for name, hosts in groups.items():
        total = Counter()
        for host in hosts:
            total.update(trace.measure_usage(host, *times))
        seconds = [total[key] for key in ("user", "kernel", "steal", "idle")]
        shares = [*np.divide(seconds, sum(seconds)), total["disk"] / total["time"]]
        count = total["retransmissions"] / len(hosts) / len(steps)
        print("".join(f"{share:7.0%}" for share in shares), f"{count:6.1f}  {name}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--first", type=int, default=10, help="steps to omit at the start")
    parser.add_argument("--last", type=int, default=8, help="steps to omit at the end")
    arguments = parser.parse_args()
    trace = Trace(arguments.directory)
    ends = trace.step_ends
    pairs = itertools.pairwise(sorted(ends)[arguments.first : -arguments.last])
    steps = [step for previous, step in pairs if step == previous + 1]
    milliseconds = [1e3 * (ends[step] - ends[step - 1]) for step in steps]
    print(f"{len(steps)} steps: mean {np.mean(milliseconds):.0f} ms", end="; ")
    print("10%, 50%, 90%, 99%:", *np.percentile(milliseconds, [10, 50, 90, 99]).round())
    print_phases(trace, steps)
    print_usage(trace, steps)


if __name__ == "__main__":
    main()
