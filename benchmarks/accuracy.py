"""Measure fixed-point training against PyTorch float64, with PyTorch float32 beside it.

Usage: python benchmarks/accuracy.py [SETTING ...] [--seeds 7 8 9] [--rows N]

SGD settings print the relative L2 distance of all weights, and the exit status is 1 if one is
beyond the tolerance. Adam settings print holdout metrics, because there the weights of float32 and
float64 runs drift apart too. Their float32 runs are repeated from initial weights that differ by
one rounding error, which shows the spread that rounding alone causes.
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
from sklearn.metrics import average_precision_score, roc_auc_score

from duotrain.config.job import Job, load_job
from duotrain.data.synthetic import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference import run_reference
from duotrain.ring.types import Floats

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from torch_oracle import OracleData, OracleRun, TorchModel, compute_distance, compute_torch_losses

SILO_COUNT = 14
TOLERANCES = {100: 2e-4, 1000: 2e-3}
OUTLIER_MAGNITUDE = 200
FLOAT32_RUN_COUNT = 3


@dataclass(frozen=True)
class Setting:
    """A synthetic profile, and the keys of its job that differ. `steps` selects holdout metrics."""

    profile: str = "benchmark"
    fraud_rate: float = 0.002
    overrides: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    has_outliers: bool = False
    steps: int | None = None


def create_adam_setting(profile: str, steps: int, is_rare: bool, batch_size: int) -> Setting:
    overrides = {
        "data": {"validation_fraction": 0.4},
        "model": {"loss": {"type": "bce", "pos_weight": 1000.0 if is_rare else 1.0}},
        "training": {"optimizer": {"type": "adam"}, "steps": steps, "batch_size": batch_size},
    }
    return Setting(profile, 0.0002 if is_rare else 0.002, overrides, steps=steps)


WEIGHTED_LOSS = {"model": {"loss": {"type": "bce", "pos_weight": 1000.0}}}
LOW_RATE = {"training": {"optimizer": {"type": "sgd", "lr": 0.001, "momentum": 0.9}}}
SETTINGS = {
    "benchmark": Setting(),
    "rare": Setting(fraud_rate=0.0002),
    "rare-weighted": Setting(fraud_rate=0.0002, overrides=WEIGHTED_LOSS),
    "rare-weighted-low-lr": Setting(fraud_rate=0.0002, overrides=WEIGHTED_LOSS | LOW_RATE),
    "outliers": Setting(has_outliers=True),
    "adam": create_adam_setting("fraud-team", 1000, False, 4096),
    "adam-rare": create_adam_setting("benchmark", 1000, True, 4096),
    "adam-long": create_adam_setting("many-silos", 30_000, False, 1024),
    "adam-long-rare": create_adam_setting("many-silos", 30_000, True, 1024),
}


def prepare_job(setting: Setting, directory: Path, row_count: int, seed: int) -> Job:
    options = {"profile": setting.profile, "seed": seed, "fraud_rate": setting.fraud_rate}
    write_synthetic(directory, SILO_COUNT, row_count, **options)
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


def compare_metrics(label: str, job: Job, directory: Path, data: OracleData, steps: int) -> None:
    expected = OracleRun(job, data).train_until(steps)
    models = {"float64": expected, "fixed": train_fixed_point(job, directory, steps)}
    generator, initial_tensors = np.random.default_rng(job.seed), TorchModel(job).get_tensors()
    for run_index in range(FLOAT32_RUN_COUNT):
        noise = 2.0**-24 if run_index else 0.0
        tensors = {
            name: tensor * generator.uniform(1 - noise, 1 + noise, tensor.shape)
            for name, tensor in initial_tensors.items()
        }
        run = OracleRun(job, data, torch.float32, tensors)
        models[f"float32 #{run_index + 1}"] = run.train_until(steps)
    for name, tensors in models.items():
        logits, labels = data.score_holdout(TorchModel(job, tensors))
        losses = compute_torch_losses(job.model.loss, torch.tensor(logits), torch.tensor(labels))
        print(
            f"{label} {name:10}: loss {losses.mean():.5f}, "
            f"average precision {average_precision_score(labels, logits):.4f}, "
            f"ROC AUC {roc_auc_score(labels, logits):.4f}, "
            f"distance {compute_distance(tensors, expected):.1e}, {labels.sum():.0f} positives",
            flush=True,
        )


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
                    if setting.steps is None:
                        is_within_tolerance &= compare_weights(label, job, directory, data)
                    else:
                        compare_metrics(label, job, directory, data, setting.steps)
                except RangeError as error:
                    print(f"{label} refused: {error}", flush=True)
                    is_within_tolerance = False
    return 0 if is_within_tolerance else 1


if __name__ == "__main__":
    sys.exit(main())
