"""Measures what `straggler_policy = "defer"` does to holdout average precision.

Each seed draws new banks with different distributions. The reference trains once under `wait` and
once per pattern of absences, on the plans that the orchestrator would choose.

    python benchmarks/deferral_accuracy.py --seeds 10
"""

import argparse
import random
import statistics
import tempfile
from pathlib import Path

import numpy as np

from duotrain.config.job_file import parse_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.batching.deferral import plan_step
from duotrain.data.synthetic.generator import divide_rows, write_synthetic
from duotrain.reference.fixed_point import run_reference

SILO_COUNT = 14
PAUSE_STEPS, PERIOD_STEPS = 25, 125  # 2 s in every 10 s, at 80 ms a step.


def list_patterns(seed, step_count):
    """Return, by name, a function from a step to its late silos. Silo 0 is the largest."""

    def is_paused(step):
        return step % PERIOD_STEPS >= PERIOD_STEPS - PAUSE_STEPS

    def draw_silo(step):
        return random.Random(f"{seed} {step // PERIOD_STEPS}").randrange(SILO_COUNT)

    return {
        "wait": lambda step: [],
        "a random bank pauses": lambda step: [draw_silo(step)] * is_paused(step),
        "the largest bank pauses": lambda step: [0] * is_paused(step),
        "the largest is absent at first": lambda step: [0] * (step <= step_count // 4),
        "the largest is absent whenever allowed": lambda step: [0],
    }


def create_plans(stream, get_late_silos):
    """Return the plans, and how many of them leave out a late silo."""
    debts, plans, deferred_count = np.zeros(SILO_COUNT, np.int64), [], 0
    for step in range(1, stream.job.training.steps + 1):
        late_silos = get_late_silos(step)
        counts = plan_step(stream, step, debts, late_silos)
        if counts is None:
            counts = plan_step(stream, step, debts, [])
        elif late_silos:
            deferred_count += 1
        debts += stream.get_wait_counts(step) - counts
        plans.append(counts.tolist())
    return plans, deferred_count


def measure_seed(seed, row_count, step_count):
    """Yield each pattern's name, number of deferred steps and average precision."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_synthetic(
            directory, SILO_COUNT, row_count, profile="demo", seed=seed, steps=step_count
        )
        job = parse_job((directory / "job.toml").read_text().replace('"wait"', '"defer"'), "job")
        stream = BatchStream(job, divide_rows(SILO_COUNT, row_count))
        for pattern_name, get_late_silos in list_patterns(seed, step_count).items():
            plans, deferred_count = create_plans(stream, get_late_silos)
            result = run_reference(job, directory / "data", directory / "output", plans=plans)
            yield pattern_name, deferred_count, result["validation"]["average_precision"]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in (("seeds", 10), ("rows", 400_000), ("steps", 600)):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    scores, deferred_counts = {}, {}
    for seed in range(1, arguments.seeds + 1):
        for name, deferred_count, score in measure_seed(seed, arguments.rows, arguments.steps):
            scores.setdefault(name, []).append(score)
            deferred_counts.setdefault(name, []).append(deferred_count)
        print(f"seed {seed}:", *(f"{values[-1]:.4f}" for values in scores.values()), flush=True)
    for name, values in scores.items():
        changes = np.subtract(values, scores["wait"])
        standard_error = changes.std(ddof=1) / np.sqrt(len(changes))
        print(
            f"{name}: {statistics.mean(deferred_counts[name]):.0f} deferred steps, "
            f"average precision {statistics.mean(values):.4f} "
            f"(standard deviation {statistics.stdev(values):.4f}), "
            f"change {changes.mean():+.4f} (standard error {standard_error:.4f}, "
            f"worst {changes.min():+.4f})"
        )


if __name__ == "__main__":
    main()
