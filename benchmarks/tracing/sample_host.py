"""Prints this machine's counters as lines of JSON until it is stopped, for summarize.py.

    python benchmarks/tracing/sample_host.py 0.05 > TRACE_DIRECTORY/samples.jsonl

The argument is the interval in seconds. A longer gap between two lines shows a stalled machine.
"""

import json
import re
import sys
import time
from pathlib import Path


def read_counters():
    """Times are in seconds, and those of the processors are sums over all cores."""
    with Path("/proc/stat").open() as file:
        ticks = [int(value) / 100 for value in file.readline().split()[1:9]]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = ticks
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    disk_milliseconds = [int(d[12]) for d in disks if re.fullmatch(r"[vs]d.|nvme\d+n\d+", d[2])]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    counters = {
        "time": time.time(),
        "user": user + nice,
        "kernel": system + interrupt + soft_interrupt,
        "steal": steal,
        "idle": idle + io_wait,
        "disk": max(disk_milliseconds, default=0) / 1e3,
        "retransmissions": int(values[names.index("RetransSegs")]),
    }
    return {name: round(value, 3) for name, value in counters.items()}


def main():
    while True:
        print(json.dumps(read_counters()), flush=True)
        time.sleep(float(sys.argv[1]))


if __name__ == "__main__":
    main()
