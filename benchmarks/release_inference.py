"""Measure how well a bank can recover training rows from the released model of a private job.

Usage: python benchmarks/release_inference.py JOB DATA_DIR [--seeds N]

The initial weights are public, so each first-layer unit's change is a weighted sum of training
rows. A row's cosine is that with the closest unit's change. Members are the fraud rows that
training has used, and controls are fraud rows that it never uses. Training is in float64, with the
job's columns and layers and each of SHAPES and OPTIMIZERS. Each output line is a JSON object.
"""

import argparse
import functools
import itertools
import json
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from gradient_inference import FEATURE_SCALE, normalize_rows
from sklearn.metrics import roc_auc_score

from duotrain.config.job import Job
from duotrain.config.job_file import load_job, parse_job
from duotrain.data.rows import Rows
from duotrain.data.sources.files import find_silo_files
from duotrain.nn.float_model import FloatModel, TrainingBatch
from duotrain.nn.inputs import InputEncoder
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.nn.parameters import ParameterLayout
from duotrain.reference.fixed_point import CentralRun
from duotrain.ring.types import Floats
from duotrain.training.silo_rows.silo_data import SiloData

SHAPES = [
    (4_000, 4),
    (4_000, 1_000),
    (30_000, 30),
    (30_000, 1_000),
    (100_000, 100),
    (100_000, 1_000),
    (500_000, 500),
]
"""Pairs of the training row count and the batch size."""
OPTIMIZERS = [
    {"type": "sgd", "lr": 0.05, "momentum": 0.9},
    {"type": "sgd", "lr": 1e-4},
    {"type": "adam", "lr": 1e-3},
    {"type": "adam", "lr": 1e-5},
]
RELEASE_STEPS = (1, 10, 30, 100, 300, 1_000)
RECOVERED_COSINE = 0.9


def read_rows(job: Job, data_directory: Path) -> Rows:
    with tempfile.TemporaryDirectory() as cache, ThreadPoolExecutor(1) as executor:
        silos = {
            name: SiloData(job, path, None, Path(cache, name), isolate=False)
            for name, path in find_silo_files(data_directory).items()
        }
        run = CentralRun(job, silos, executor)
        counts = run.layout.stream.row_counts
        silo_indexes = np.repeat(np.arange(len(counts)), counts)
        return run._read_chunk(silo_indexes, np.concatenate(list(map(np.arange, counts)))).rows


def encode_fraud_rows(job: Job, rows: Rows) -> Floats:
    """Return the first layer's inputs for the rows with a positive label, scaled to norm 1."""
    rows = rows[np.flatnonzero(rows.labels > 0)]
    parts = [rows.numeric / FEATURE_SCALE]
    encoder = InputEncoder(job.data, ParameterLayout())
    if encoder.columns:
        parts.append(encoder.encode_categories(np.empty(0), rows.categories, 1))
    return normalize_rows(np.hstack(parts))


def iterate_unit_changes(job: Job, rows: Rows) -> Iterator[tuple[int, Floats]]:
    """Train on rows, and yield each of RELEASE_STEPS with the first layer's change of weights."""
    model, optimizer = FloatModel(job), SiloOptimizer(job, gradient_fraction_bits=0)
    initial_weights = model.layout.create_initial_weights(job.seed)
    state = optimizer.create_state(initial_weights.copy())
    loss_gradient = functools.partial(compute_loss_gradient, job.model.loss)
    generator = np.random.default_rng(job.seed)
    batches = np.arange(len(rows)).reshape(-1, job.training.batch_size)
    for step in range(1, RELEASE_STEPS[-1] + 1):
        indexes = batches[(step - 1) % len(batches)]
        batch = TrainingBatch(step, indexes)
        gradient = model.compute_gradient(state[0], rows[indexes], batch, loss_gradient)
        optimizer.update(state, gradient, step)
        if step % len(batches) == 0:
            batches = generator.permutation(len(rows)).reshape(batches.shape)
        if step in RELEASE_STEPS:
            yield step, model.layout.to_tensors(state[0] - initial_weights)["server.0.weight"]


def measure_cosines(job: Job, rows: Rows, row_count: int) -> list[tuple[Floats, Floats]]:
    """Return the members' and the controls' cosines at each of RELEASE_STEPS."""
    order = np.random.default_rng(job.seed).permutation(len(rows))
    training_rows, unused = rows[order[:row_count]], order[row_count:]
    controls = encode_fraud_rows(job, rows[unused[rows.labels[unused] > 0]])
    cosines = []
    for step, changes in iterate_unit_changes(job, training_rows):
        members = encode_fraud_rows(job, training_rows[: step * job.training.batch_size])
        units = normalize_rows(changes).T
        cosines.append((np.abs(members @ units).max(axis=1), np.abs(controls @ units).max(axis=1)))
    return cosines


def summarize_cosines(members: Floats, controls: Floats) -> dict[str, object]:
    """Return each figure for the members and the controls, and the membership ROC AUC."""
    groups = members, controls
    if not len(members):
        return {"count": [0, len(controls)]}
    is_member = np.repeat([1, 0], [len(members), len(controls)])
    return {
        "count": [len(group) for group in groups],
        "median": [round(np.median(group), 3) for group in groups],
        "p99": [round(np.quantile(group, 0.99), 3) for group in groups],
        "recovered": [round(np.mean(group >= RECOVERED_COSINE), 4) for group in groups],
        "auc": round(roc_auc_score(is_member, np.concatenate(groups)), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("job", type=Path, help="a job with `silo = []`")
    parser.add_argument("data_directory", type=Path, help="files with over 500,000 rows in total")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    rows = read_rows(load_job(arguments.job), arguments.data_directory)
    table = msgspec.toml.decode(arguments.job.read_text())
    for (row_count, batch_size), optimizer in itertools.product(SHAPES, OPTIMIZERS):
        training = {"batch_size": batch_size, "steps": RELEASE_STEPS[-1], "optimizer": optimizer}
        runs = []
        for seed in range(arguments.seeds):
            text = msgspec.toml.encode(table | {"seed": seed, "training": training}).decode()
            runs.append(measure_cosines(parse_job(text), rows, row_count))
        for step, *pairs in zip(RELEASE_STEPS, *runs, strict=True):
            summary = summarize_cosines(*map(np.concatenate, zip(*pairs, strict=True)))
            used_count = min(row_count, step * batch_size)
            setting = training | {"steps": step, "rows": row_count, "distinct_rows": used_count}
            print(json.dumps(setting | summary), flush=True)


if __name__ == "__main__":
    main()
