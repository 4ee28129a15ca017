"""Measure fixed-point training against PyTorch float64, with PyTorch float32 beside it.

Usage: python benchmarks/accuracy.py [SETTING ...] [--seeds 7 8 9] [--rows N]

Each setting trains with SGD and prints the relative L2 distance of all weights. The exit status is
1 if one is beyond the tolerance. benchmarks/accuracy_adam.py has the comparison for Adam.
"""

import argparse
import sys
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import torch

from duotrain.config.job import Job
from duotrain.config.job_file import load_job
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference.fixed_point import run_reference
from duotrain.ring.types import Floats

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.scale_harness import list_layers
from support.torch_oracle import OracleData, OracleRun, TorchModel, compute_distance

SILO_COUNT = 14
TOLERANCES = {100: 2e-4, 1000: 2e-3}
OUTLIER_MAGNITUDE = 200


@dataclass(frozen=True)
class Setting:
    """The data, and the keys that differ from the benchmark job."""

    fraud_rate: float = 0.002
    overrides: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    has_outliers: bool = False


WEIGHTED_LOSS = {"model": {"loss": {"type": "bce", "pos_weight": 1000.0}}}
LOW_RATE = {"training": {"optimizer": {"type": "sgd", "lr": 0.001, "momentum": 0.9}}}
SETTINGS = {
    "benchmark": Setting(),
    "rare": Setting(fraud_rate=0.0002),
    "rare-weighted": Setting(fraud_rate=0.0002, overrides=WEIGHTED_LOSS),
    "rare-weighted-low-lr": Setting(fraud_rate=0.0002, overrides=WEIGHTED_LOSS | LOW_RATE),
    "outliers": Setting(has_outliers=True),
}
PRIVATE_WIDTHS = {"private": (128, 1), "private-deep": (128, 64, 32, 1)}
SETTINGS |= {
    name: Setting(overrides={"data": {"bins": 7}, "model": {"silo": [], "server": list_layers(*x)}})
    for name, x in PRIVATE_WIDTHS.items()
}


def prepare_job(setting: Setting, directory: Path, row_count: int, seed: int) -> Job:
    write_synthetic(directory, SILO_COUNT, row_count, seed=seed, fraud_rate=setting.fraud_rate)
    document = msgspec.to_builtins(load_job(directory / "job.toml"))
    for table_name, values in setting.overrides.items():
        document[table_name] |= values
    job = msgspec.convert(document, Job)
    if setting.has_outliers:
        plant_outliers(job, min((directory / "data").iterdir()), row_count, seed)
    return job


def plant_outliers(job: Job, path: Path, row_count: int, seed: int) -> None:
    """Move enough cells of every column to OUTLIER_MAGNITUDE to make up half of its variance."""
    table, generator = pyarrow.parquet.read_table(path), np.random.default_rng(seed)
    outlier_count = max(1, row_count // (2 * OUTLIER_MAGNITUDE**2))
    for name in job.data.numeric:
        values = table[name].to_numpy().copy()
        magnitude = OUTLIER_MAGNITUDE * np.sqrt(2) * values.std()
        rows = generator.integers(len(values), size=outlier_count)
        values[rows] = magnitude * generator.choice([-1, 1], outlier_count)
        table = table.set_column(table.column_names.index(name), name, pa.array(values))
    pyarrow.parquet.write_table(table, path)


def train_fixed_point(job: Job, directory: Path, steps: int) -> dict[str, Floats]:
    run_reference(job, directory / "data", directory / "output", steps)
    return read_model(directory / "output" / MODEL_FILE_NAME).tensors


def compare_weights(label: str, job: Job, directory: Path, data: OracleData) -> bool:
    runs = [OracleRun(job, data, dtype) for dtype in (torch.float64, torch.float32)]
    # The control rounds once. If it misses the tolerance too, the training is ill-conditioned.
    initial_tensors = TorchModel(job).get_tensors().items()
    rounded = {name: np.round(tensor * 2**16) / 2**16 for name, tensor in initial_tensors}
    control_run = OracleRun(job, data, tensors=rounded)
    is_within_tolerance = True
    for steps, tolerance in TOLERANCES.items():
        expected, float32_tensors = (run.train_until(steps) for run in runs)
        distance = compute_distance(train_fixed_point(job, directory, steps), expected)
        is_within_tolerance &= distance <= tolerance
        print(
            f"{label} step {steps:5}: fixed {distance:.1e} (tolerance {tolerance:.0e}), "
            f"float32 {compute_distance(float32_tensors, expected):.1e}, "
            f"largest input {np.abs(data.numeric).max():.0f}",
            flush=True,
        )
        if distance > tolerance:
            control_distance = compute_distance(control_run.train_until(steps), expected)
            print(f"{label} step {steps:5}: control {control_distance:.1e}")
    return is_within_tolerance


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="SETTING", help=", ".join(SETTINGS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[7, 8, 9])
    parser.add_argument("--rows", type=int, default=1_000_000)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.settings) - set(SETTINGS):
        parser.error(f"unknown settings: {', '.join(sorted(unknown_names))}")
    is_within_tolerance = True
    for name in arguments.settings or SETTINGS:
        for seed in arguments.seeds:
            with tempfile.TemporaryDirectory() as directory_name:
                setting, directory = SETTINGS[name], Path(directory_name)
                job = prepare_job(setting, directory, arguments.rows, seed)
                label, data = f"{name} seed {seed}", OracleData(job, directory / "data")
                try:
                    is_within_tolerance &= compare_weights(label, job, directory, data)
                except RangeError as error:
                    print(f"{label} refused: {error}", flush=True)
                    is_within_tolerance = False
    return 0 if is_within_tolerance else 1


if __name__ == "__main__":
    sys.exit(main())
