"""Measures what one slow machine costs. Run it on that machine, beside `main_job.py run`.

    python benchmarks/slow_machine.py WORK --speed 0.333 --seconds 30 --cycles 3

It alternates periods at full speed with periods in which it stops the machine's nodes for a part
of every 15 ms, as a hypervisor's steal does. It needs only the right to signal those nodes. The
rates come from their status files, and each period includes the time that the placement needs to
adapt.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import sys
import time
from pathlib import Path

from source_tree import read_committed_step

CYCLE_SECONDS = 0.015


def send_signal(process_ids, number):
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


def throttle_processes(process_ids, speed, should_continue):
    """Let the processes run for the fraction `speed` of the time, while should_continue()."""
    running_seconds, start_time = 0.0, time.monotonic()
    try:
        while should_continue():
            if speed < 1:  # A sleep lasts longer than requested, so the stop makes up for that.
                send_signal(process_ids, signal.SIGSTOP)
                time.sleep(max(0.0, start_time + running_seconds / speed - time.monotonic()))
            resume_time = time.monotonic()
            send_signal(process_ids, signal.SIGCONT)
            time.sleep(speed * CYCLE_SECONDS)
            running_seconds += time.monotonic() - resume_time
    finally:
        send_signal(process_ids, signal.SIGCONT)


def measure_rate(process_ids, state_directory, speed, seconds):
    """Return the steps per minute between the first and the last status change in the period."""
    end_time, first_seen_times = time.monotonic() + seconds, {}

    def record_step():
        first_seen_times.setdefault(read_committed_step(state_directory), time.monotonic())
        return time.monotonic() < end_time

    throttle_processes(process_ids, speed, record_step)
    samples = list(first_seen_times.items())[1:]
    if len(samples) < 2:
        sys.exit(f"{state_directory}/status.json showed fewer than 2 new steps in {seconds:g} s")
    (first_step, first_time), (last_step, last_time) = samples[0], samples[-1]
    return 60 * (last_step - first_step) / (last_time - first_time)


def compare_rates(process_ids, state_directory, speed, seconds, cycle_count):
    """Return a line with each period's rate, and the median cost."""
    pairs = [
        [measure_rate(process_ids, state_directory, value, seconds) for value in (1, speed)]
        for _ in range(cycle_count)
    ]
    rates = "; ".join(f"{full:.0f}, {slow:.0f}" for full, slow in pairs)
    cost = 1 - statistics.median(slow / full for full, slow in pairs)
    return f"steps/min at speed 1, {speed:g}: {rates}. Median cost {100 * cost:.0f}%"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work_directory", type=Path, help="that of `main_job.py run`")
    parser.add_argument("--speed", type=float, default=0.333, help="default: 0.333")
    parser.add_argument("--seconds", type=float, default=30, help="per period; default: 30")
    parser.add_argument("--cycles", type=int, default=3, help="default: 3")
    arguments = parser.parse_args()
    if not 0 < arguments.speed < 1:
        parser.error("--speed must be between 0 and 1")
    run_directory = arguments.work_directory / "run"
    ids_by_party = json.loads((run_directory / "processes.json").read_text())
    process_ids = [item for items in ids_by_party.values() for item in items if item]
    state_directory = min(run_directory.rglob("status.json")).parent
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The nodes then continue.
    settings = arguments.speed, arguments.seconds, arguments.cycles
    print(compare_rates(process_ids, state_directory, *settings))


if __name__ == "__main__":
    main()
