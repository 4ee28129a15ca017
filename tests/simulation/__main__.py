"""Run fault schedules of the production nodes: `PYTHONPATH=tests python -m simulation`."""

import argparse
import contextlib
import functools
import sys
import time
from collections import Counter
from multiprocessing import get_context

from duotrain.system.resources import get_core_count
from simulation.combined_schedules import run_combined_schedule
from simulation.mutants import MUTANTS, apply_mutant
from simulation.scenario import get_root_directory
from simulation.schedule import run_schedule


def run_timed_schedule(options, seed):
    start_time = time.process_time()
    with apply_mutant(MUTANTS[options.mutant]) if options.mutant else contextlib.nullcontext():
        if options.combined:
            outcome = run_combined_schedule(seed)
        else:
            outcome = run_schedule(seed, options.verbose, is_wide=options.wide)
        return seed, outcome, time.process_time() - start_time


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1, help="1 also prints the trace")
    parser.add_argument("--processes", type=int, default=get_core_count())
    parser.add_argument("--verbose", action="store_true", help="trace each message and disk call")
    parser.add_argument("--wide", action="store_true", help="draw longer and more varied jobs")
    parser.add_argument("--combined", action="store_true", help="add standbys and lasting faults")
    parser.add_argument("--counters", action="store_true", help="print each event's count")
    parser.add_argument("--mutant", choices=MUTANTS, metavar="NAME", help="apply a deliberate bug")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    run_seed = functools.partial(run_timed_schedule, options)
    counters, failure_count, cpu_seconds = Counter(), 0, 0.0
    # The children inherit the directory, and this process removes it.
    get_root_directory()
    with get_context("fork").Pool(min(options.processes, options.count)) as pool:
        for seed, outcome, seconds in pool.imap_unordered(run_seed, seeds):
            counters.update(outcome.counters)
            cpu_seconds += seconds
            if options.count == 1:
                print(*outcome.trace, sep="\n")
            if outcome.violations:
                failure_count += 1
                print(f"seed {seed}: {outcome.violations[0]}", flush=True)
    for name, count in sorted(counters.items()) if options.counters else ():
        print(f"{count:9} {name}")
    print(
        f"{options.count - failure_count} of {options.count} passed, "
        f"with {cpu_seconds / options.count:.2f} CPU-seconds each"
    )
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
