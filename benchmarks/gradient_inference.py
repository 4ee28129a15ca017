"""Measure what a bank can infer about other banks' rows from the summed silo gradient.

Usage: python benchmarks/gradient_inference.py [--rows N] [--steps N]

The observer is the largest bank. It subtracts its own term from the sum that it receives after each
step. The sums come from the reference run, whose words equal the cluster's. Each cosine is a median
over standardized feature vectors. The control is the same measure for rows of other batches.
"""

import argparse
import asyncio
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np

from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.data.sources.files import find_silo_files
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.reference.fixed_point import CentralRun
from duotrain.ring.types import Floats, Words
from duotrain.training.silo_rows.silo_data import SiloData

OBSERVED_STEP_COUNT = 40
THREAD_COUNT = 4
FEATURE_SCALE = 2.0**16


class Observation(NamedTuple):
    """The other banks' rows of one batch, and the observer's copy of their summed gradient."""

    rows: Rows
    gradient: dict[str, Floats]

    def get_features(self, is_fraud: bool | None = None) -> Floats:
        features = self.rows.numeric / FEATURE_SCALE
        return features if is_fraud is None else features[(self.rows.labels > 0) == is_fraud]

    def get_unit_gradients(self) -> Floats:
        """Each first-layer unit's gradient is a weighted sum of the rows that activate it."""
        return self.gradient["silo.0.weight"][:, : self.rows.numeric.shape[1]]


class ObservedRun(CentralRun):
    step = 0

    def train_until(self, step: int) -> None:
        while self.step < step:
            self.step += 1
            counts = self.layout.stream.get_wait_counts(self.step).tolist()
            asyncio.run(self.train_step(self.step, [], counts))

    def observe_steps(self, other_row_limit: int | None = None) -> list[Observation]:
        observations = []
        for _ in range(OBSERVED_STEP_COUNT):
            observations.append(self._observe_next_step(other_row_limit))
            self.train_until(self.step + 1)
        return observations

    def _observe_next_step(self, other_row_limit: int | None) -> Observation:
        stream, step = self.layout.stream, self.step + 1
        own, *others = (
            stream.get_rows(step, index, 0, count) - stream.offsets[index]
            for index, count in enumerate(stream.get_wait_counts(step).tolist())
        )
        others = [indexes[:other_row_limit] for indexes in others]

        def compute_sum(indexes: list[Words]) -> Words:
            return asyncio.run(self._run_pass("step", step, indexes)).get_released()

        remainder = compute_sum([own, *others]) - compute_sum([own] + [own[:0]] * len(others))
        silo_indexes = np.repeat(np.arange(1, 1 + len(others)), list(map(len, others)))
        rows = self._read_chunk(silo_indexes, np.concatenate(others)).rows
        return Observation(rows, self.model.silo.layout.to_tensors(remainder.astype(np.float64)))


@contextmanager
def create_run(
    profile: str, silo_count: int, row_count: int, fraud_rate: float
) -> Iterator[ObservedRun]:
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(THREAD_COUNT) as executor:
        directory = Path(name)
        write_synthetic(directory, silo_count, row_count, profile=profile, fraud_rate=fraud_rate)
        job = load_job(directory / "job.toml")
        silos = {
            silo_name: SiloData(job, path, None, directory / silo_name, isolate=False)
            for silo_name, path in find_silo_files(directory / "data").items()
        }
        yield ObservedRun(job, silos, executor)


def normalize_rows(matrix: Floats) -> Floats:
    return matrix / np.linalg.norm(matrix, axis=1, keepdims=True).clip(min=1e-300)


def compute_unit_cosines(observation: Observation, features: Floats) -> Floats:
    """Return each row's cosine with the closest first-layer unit's gradient."""
    candidates = normalize_rows(observation.get_unit_gradients())
    return np.abs(normalize_rows(features) @ candidates.T).max(axis=1)


def compute_subspace_cosines(observation: Observation, features: Floats) -> Floats:
    """Return each row's cosine with the top singular vectors, one per fraud row of the batch."""
    _, _, vectors = np.linalg.svd(observation.get_unit_gradients(), full_matrices=False)
    basis = vectors[: len(observation.get_features(is_fraud=True))]
    return np.linalg.norm(normalize_rows(features) @ basis.T, axis=1)


def format_cosines(observations: list[Observation], is_fraud: bool | None, measure) -> str:
    selected = [item for item in observations if len(item.get_features(is_fraud))]
    medians = []
    for sources in selected, selected[1:] + selected[:1]:
        pairs = zip(selected, sources, strict=True)
        cosines = [measure(item, source.get_features(is_fraud)) for item, source in pairs]
        medians.append(np.median(np.concatenate(cosines)))
    return f"{medians[0]:.3f} (control {medians[1]:.3f})"


def print_feature_inference(title: str, observations: list[Observation]) -> None:
    fraud_count = sum(len(item.get_features(is_fraud=True)) for item in observations)
    print(f"{title}: {fraud_count} fraud rows of other banks in {len(observations)} batches")
    print(f"  fraud, closest unit: {format_cosines(observations, True, compute_unit_cosines)}")
    print(f"  fraud, top subspace: {format_cosines(observations, True, compute_subspace_cosines)}")
    print(f"  other, closest unit: {format_cosines(observations, False, compute_unit_cosines)}")


def print_category_inference(run: ObservedRun, observations: list[Observation]) -> None:
    column = sorted(run.model.job.data.categorical).index("merchant")
    present_count = found_count = reported_count = fraud_count = found_fraud_count = 0
    for rows, gradient in observations:
        norms = np.linalg.norm(gradient["embeddings.merchant.weight"], axis=1)
        present = np.unique(rows.categories[:, column])
        fraud = np.unique(rows.categories[rows.labels > 0, column])
        present_count += len(present)
        found_count += np.count_nonzero(norms[present])
        reported_count += np.count_nonzero(norms)
        fraud_count += len(fraud)
        found_fraud_count += np.isin(fraud, np.argsort(-norms)[: len(fraud)]).sum()
    print(
        f"  merchant buckets with a nonzero gradient: {found_count} of the {present_count} that "
        f"occurred, and {reported_count - found_count} others\n"
        f"  of {fraud_count} buckets of fraud rows, {found_fraud_count} are among as many "
        "largest gradients of their batch"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rows", type=int, default=1_200_000)
    parser.add_argument("--steps", type=int, default=100, help="steps before the observed ones")
    arguments = parser.parse_args()
    for profile, silo_count, fraud_rate in [
        ("benchmark", 14, 0.002),
        ("benchmark", 14, 0.0002),
        ("fraud-team", 14, 0.002),
        ("benchmark", 2, 0.002),
    ]:
        with create_run(profile, silo_count, arguments.rows, fraud_rate) as run:
            run.train_until(arguments.steps)
            observations = run.observe_steps()
            title = f"{profile}, {silo_count} banks, {fraud_rate:.2%} fraud"
            print_feature_inference(title, observations)
            if profile == "fraud-team":
                print_category_inference(run, observations)
            for row_count in (1, 16) if silo_count == 2 else ():
                cosines = format_cosines(run.observe_steps(row_count), None, compute_unit_cosines)
                print(f"  the other bank has {row_count} rows in a batch, closest unit: {cosines}")


if __name__ == "__main__":
    main()
