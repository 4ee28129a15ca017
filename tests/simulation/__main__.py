"""Run many fault schedules: `PYTHONPATH=tests python -m simulation --count 10000`."""

import argparse
import sys
from collections import Counter
from multiprocessing import Pool

from simulation.schedule import run_schedule


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1, help="1 also prints the trace")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    counters, failures = Counter(), []
    with Pool(options.processes) as pool:
        for seed, outcome in zip(seeds, pool.imap(run_schedule, seeds, chunksize=8), strict=True):
            counters += outcome.counters
            if options.count == 1:
                print(*outcome.trace, sep="\n")
            if outcome.violations:
                failures.append(f"seed {seed}: {outcome.violations[0]}")
    for name, count in sorted(counters.items()):
        print(f"{count:9} {name}")
    print(*failures, f"{options.count - len(failures)} of {options.count} passed", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
