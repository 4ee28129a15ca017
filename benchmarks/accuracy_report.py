"""Compare the fixed-point runs of benchmarks/accuracy_adam.py with its floating-point runs.

Usage: python benchmarks/accuracy_report.py FILE.jsonl ... [--all-steps | --by-seed]

The exit status is 1 if a setting fails at its last step: a fixed-point run is refused, a seed's
fixed-point median is outside the floating-point range, or the rank test finds a bias.

--by-seed judges only each seed's fixed-point run 0, because the runs of one seed are correlated. A
setting then fails on a refusal, on a bias, or if too few seeds are inside their ranges.
"""

import argparse
import functools
import json
import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from scipy import stats

from duotrain.ring.types import Floats

METRICS = ("average_precision", "roc_auc", "loss")
SIGNIFICANCE_LEVEL = 0.05 / 15  # Five settings times three metrics.
SEED_SIGNIFICANCE_LEVEL = 0.05 / 6  # Two settings times three metrics.
PERMUTATION_COUNT = 100_000

Record = dict[str, Any]


class Sample(NamedTuple):
    """One metric of one seed's runs, in order of run index."""

    fixed: Floats
    floating: Floats

    def is_in_range(self, values: Floats | float) -> Any:
        return (self.floating.min() <= values) & (values <= self.floating.max())


def compute_p_value(samples: Sequence[Sample]) -> float:
    """Test the fixed-point runs' rank sum on both sides, permuting the runs within each seed."""
    generator, observed, permuted = np.random.default_rng(0), 0.0, np.zeros(PERMUTATION_COUNT)
    for fixed, floating in samples:
        values = np.concatenate([fixed, floating])
        scores = stats.rankdata(values) / (len(values) + 1) - 0.5
        observed += scores[: len(fixed)].sum()
        permutations = generator.permuted(np.tile(scores, (PERMUTATION_COUNT, 1)), axis=1)
        permuted += permutations[:, : len(fixed)].sum(axis=1)
    extreme_count = int(np.sum(np.abs(permuted) >= abs(observed) - 1e-9))
    return (extreme_count + 1) / (PERMUTATION_COUNT + 1)


def estimate_difference(samples: Sequence[Sample]) -> tuple[float, float]:
    """Return the seeds' mean of fixed minus floating point, and Welch's 95% margin."""
    groups = [group for sample in samples for group in sample]
    variances = np.array([group.var(ddof=1) / len(group) for group in groups])
    degrees = variances.sum() ** 2 / np.sum(variances**2 / [len(group) - 1 for group in groups])
    margin = stats.t.ppf(0.975, degrees) * np.sqrt(variances.sum()) / len(samples)
    return float(np.mean([fixed.mean() - floating.mean() for fixed, floating in samples])), margin


def collect_samples(
    records: Iterable[Record], metric: str, min_run_count: int = 2
) -> dict[int, Sample]:
    """Return the sample of each seed that has min_run_count runs of each kind."""
    groups: dict[int, tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for record in sorted(records, key=lambda record: (record["seed"], record["run_index"])):
        if metric in record:
            groups[record["seed"]][record["arithmetic"] != "fixed"].append(record[metric])
    return {
        seed: Sample(*map(np.array, values))
        for seed, values in groups.items()
        if min(map(len, values)) >= min_run_count
    }


def report_metric(metric: str, samples: dict[int, Sample]) -> bool:
    has_passed, inside_count, expected_count, run_count = True, 0, 0.0, 0
    for seed, sample in samples.items():
        fixed, floating = sample
        median = float(np.median(fixed))
        is_inside = bool(sample.is_in_range(median))
        has_passed &= is_inside
        inside_count += int(sample.is_in_range(fixed).sum())
        expected_count += len(fixed) * (len(floating) - 1) / (len(floating) + 1)
        run_count += len(fixed)
        print(
            f"  {metric} seed {seed}: {len(fixed)} fixed {fixed.min():.5g} to {fixed.max():.5g}, "
            f"median {median:.5g} {'inside' if is_inside else 'OUTSIDE'}, "
            f"run 0 {fixed[0]:.5g} above {np.sum(floating < fixed[0])}; "
            f"{len(floating)} floating {floating.min():.5g} to {floating.max():.5g}, "
            f"median {np.median(floating):.5g}"
        )
    p_value = compute_p_value(list(samples.values()))
    difference, margin = estimate_difference(list(samples.values()))
    is_biased = p_value < SIGNIFICANCE_LEVEL
    print(
        f"  {metric}: {inside_count} of {run_count} runs inside ({expected_count:.1f} expected), "
        f"difference {difference:+.3g} +- {margin:.2g}, p {p_value:.2g}{' BIASED' * is_biased}"
    )
    return has_passed and not is_biased


def report_seeds(records: Sequence[Record]) -> bool:
    """Like `report_step`, with each seed as one trial."""
    has_passed = not any("refusal" in record for record in records)
    print(f"{records[0]['setting']} step {records[0]['step']}{' REFUSED' * (not has_passed)}")
    for metric in METRICS:
        samples = collect_samples(records, metric, 1).values()
        trials = [Sample(fixed[:1], floating) for fixed, floating in samples]
        inside_count = sum(int(trial.is_in_range(trial.fixed[0])) for trial in trials)
        chances = [1 - 2 / (len(trial.floating) + 1) for trial in trials]
        distribution = functools.reduce(np.convolve, ([1 - chance, chance] for chance in chances))
        p_values = compute_p_value(trials), distribution[: inside_count + 1].sum()
        differences = [fixed[0] - floating.mean() for fixed, floating in trials]
        margin = stats.t.ppf(0.975, len(trials) - 1) * stats.sem(differences)
        has_passed &= min(p_values) >= SEED_SIGNIFICANCE_LEVEL
        print(
            f"  {metric}: {inside_count} of {len(trials)} seeds inside ({sum(chances):.1f} "
            f"expected, p {p_values[1]:.2g}), difference {np.mean(differences):+.3g} +- "
            f"{margin:.2g}, p {p_values[0]:.2g}"
        )
    return bool(has_passed)


def report_step(records: Sequence[Record]) -> bool:
    """Print the comparison of one setting at one step, and return whether it passes."""
    positive_counts = {r["seed"]: r["positive_count"] for r in records if "positive_count" in r}
    print(f"{records[0]['setting']} step {records[0]['step']}, positives by seed {positive_counts}")
    refused_records = [record for record in records if "refusal" in record]
    for record in refused_records:
        print(f"  seed {record['seed']} run {record['run_index']} REFUSED: {record['refusal']}")
    has_passed = not refused_records
    for metric in METRICS:
        samples = collect_samples(records, metric)
        if not samples or samples.keys() != positive_counts.keys():
            print(f"  {metric}: INCOMPLETE; each seed needs two runs of each kind")
            has_passed = False
        if samples:
            has_passed &= report_metric(metric, samples)
    return has_passed


def report_records(
    records: Iterable[Record], includes_all_steps: bool = False, is_by_seed: bool = False
) -> bool:
    settings: dict[str, dict[int, list[Record]]] = defaultdict(lambda: defaultdict(list))
    for record in records:
        settings[record["setting"]][record["step"]].append(record)
    has_passed = bool(settings)
    for _, steps in sorted(settings.items()):
        *earlier_steps, last_step = sorted(steps)
        for step in earlier_steps if includes_all_steps else ():
            report_step(steps[step])
        has_passed &= (report_seeds if is_by_seed else report_step)(steps[last_step])
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--all-steps", action="store_true", help="also print the earlier steps")
    parser.add_argument("--by-seed", action="store_true", help="one trial per seed")
    arguments = parser.parse_args()
    lines = [line for path in arguments.paths for line in path.read_text().splitlines()]
    records = map(json.loads, lines)
    return 0 if report_records(records, arguments.all_steps, arguments.by_seed) else 1


if __name__ == "__main__":
    sys.exit(main())
