"""Search the settings of private jobs that need no consent for a model that identifies its rows.

Usage: python benchmarks/release_search.py JOB DATA_DIR [--seeds FIRST STOP] [--margin FACTOR]

Each seed draws jobs until training/release_bound.py accepts one, and trains it in float64 on a
table with exactly the minimum of positive rows, times FACTOR. That is the view of a bank that can
remove its own rows' influence. Members are the positive rows that training has used, and controls
are positive rows that it never uses. Each output line is a JSON object, and the last is a summary.
"""

import argparse
import functools
import json
import math
from pathlib import Path

import msgspec
import numpy as np
from gradient_inference import normalize_rows
from release_inference import RECOVERED_COSINE, read_rows
from sklearn.metrics import roc_auc_score

from duotrain.config.job import Job
from duotrain.config.job_file import load_job, parse_job
from duotrain.data.rows import Rows
from duotrain.errors import ConfigError
from duotrain.nn.float_model import FloatModel, TrainingBatch
from duotrain.nn.losses import compute_loss_gradient
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.ring.types import Floats, Words
from duotrain.training import release_bound

CONTROL_COUNT = 1_500
WARM_START_COUNTS = 700, 50_000
"""The positive and the negative rows of a warm start, which no later run uses."""
MAX_WEIGHT = 1e4
"""Training has diverged above it, and the range checks would have ended the run."""
HIDDEN_WIDTHS = [(), (16,), (48,), (128,), (512,), (64, 64, 32)]


def draw_log_uniform(generator: np.random.Generator, low: float, high: float) -> float:
    return float(f"{math.exp(generator.uniform(math.log(low), math.log(high))):.2g}")


def draw_settings(generator: np.random.Generator, data: dict) -> dict:
    draw = functools.partial(draw_log_uniform, generator)

    def choose(*values):
        return values[generator.integers(len(values))]

    kind = choose("sgd", "sgd", "adam", "adamw", "adamw", "adopt")
    optimizer = {"type": kind, "weight_decay": choose(0.0, draw(1e-4, 1), draw(1e-2, 1))}
    if kind == "sgd":
        optimizer |= {"lr": draw(1e-4, 3), "momentum": choose(0.0, 0.9, 0.9, 0.99)}
    else:
        optimizer["lr"] = draw(1e-5, 0.1)
        if generator.random() < 0.3:
            optimizer["betas"] = [choose(0, 0.9, 0.99), choose(0, 0.9, 0.99, 0.9999)]
    if generator.random() < 0.3:  # The settings that memorize best.
        optimizer = {"type": "adamw", "lr": draw(1e-3, 2e-2), "weight_decay": choose(0.0, 0.1)}
    steps = int(choose(1000, draw(1000, 12_000)))
    training = {"batch_size": int(draw(32, 4096)), "steps": steps, "optimizer": optimizer}
    if generator.random() < 0.25:  # One positive row can then dominate a unit.
        optimizer["lr"] = draw(0.02, 10)
        optimizer["weight_decay"] = choose(0.0, draw(1e-5, 4e-3) / optimizer["lr"])
        training["batch_size"] = int(draw(16, 128))
    training["schedule"] = {
        "type": choose("constant", "constant", "linear", "cosine"),
        "warmup_steps": choose(0, 0, 100, steps),
    }
    if generator.random() < 0.25:
        training["max_grad_norm"] = draw(1e-3, 10)
    loss = choose(
        {"type": "bce"},
        {"type": "bce"},
        {"type": "bce", "pos_weight": draw(0.01, 10_000)},
        {"type": "bce", "pos_weight": draw(2, 300)},
        {"type": "focal", "alpha": choose(0.25, 0.9, 0.999, 1.0), "gamma": choose(0, 2, 2, 8)},
        {"type": "mse"},
    )
    server = []
    for width in choose(*HIDDEN_WIDTHS):
        server += [{"type": "linear", "out_features": width}, {"type": "relu"}]
    return {
        "seed": int(generator.integers(2**31)),
        "data": data | {"bins": choose(0, 0, 0, 7, 24, 48)},
        "model": {"server": [*server, {"type": "linear", "out_features": 1}], "loss": loss},
        "training": training,
    }


def train_model(job: Job, rows: Rows, batches: Words, weights: Floats) -> Floats:
    model, optimizer = FloatModel(job), SiloOptimizer(job, gradient_fraction_bits=0)
    state = optimizer.create_state(weights.copy())
    loss_gradient = functools.partial(compute_loss_gradient, job.model.loss)
    for step, indexes in enumerate(batches, 1):
        batch = TrainingBatch(step, indexes)
        gradient = model.compute_gradient(state[0], rows[indexes], batch, loss_gradient)
        if limit := job.training.max_grad_norm:
            gradient *= min(1, limit * len(indexes) / (np.linalg.norm(gradient) + 1e-30))
        optimizer.update(state, gradient, step)
    return state[0]


def draw_batches(generator: np.random.Generator, table: Words, steps: int, size: int) -> Words:
    passes = [generator.permutation(table) for _ in range(-(-steps * size // len(table)))]
    return np.concatenate(passes)[: steps * size].reshape(steps, size)


def measure_model(
    job: Job, initial: Floats, final: Floats, members: Rows, controls: Rows
) -> dict[str, object]:
    """Return the ROC AUC of each membership test, and each group's share of recovered rows."""
    model = FloatModel(job)
    changes = model.layout.to_tensors(final - initial)["server.0.weight"]
    _, singular_values, vectors = np.linalg.svd(changes, full_matrices=False)
    span = vectors[singular_values > 1e-6 * singular_values[0]]
    scores: dict[str, list[Floats]] = {"cosine": [], "span": [], "logit": [], "logit_change": []}
    for rows in members, controls:
        inputs = normalize_rows(model.encode_rows(final, rows))
        scores["cosine"].append(np.abs(inputs @ normalize_rows(changes).T).max(axis=1))
        scores["span"].append(np.linalg.norm(inputs @ span.T, axis=1).round(9))
        scores["logit"].append(logits := model.compute_logits(final, rows)[:, 0])
        scores["logit_change"].append(logits - model.compute_logits(initial, rows)[:, 0])
    is_member = np.repeat([1, 0], [len(members), len(controls)])
    return {
        "auc": {
            name: round(roc_auc_score(is_member, np.concatenate(groups)), 3)
            for name, groups in scores.items()
        },
        "recovered": [round(np.mean(group > RECOVERED_COSINE), 4) for group in scores["cosine"]],
    }


def parse_settings(settings: dict) -> Job:
    return parse_job(msgspec.toml.encode(settings).decode())


def draw_release(
    generator: np.random.Generator, data: dict, limits: tuple[int, int, float], margin: float
) -> tuple[dict, int, int, int]:
    """Return the settings, the released step, the table's row count and its positive row count.

    limits has the available rows, the available positive rows, and the most multiplications.
    """
    while True:
        try:
            job = parse_settings(settings := draw_settings(generator, data))
        except ConfigError:
            continue
        step = job.training.steps
        if generator.random() < 0.25:
            step = min(step, int(draw_log_uniform(generator, 1000, step)))
        drawn_count = step * job.training.batch_size
        cost = drawn_count * (FloatModel(job).layout.size + 40 * job.data.input_width)
        row_count = int(draw_log_uniform(generator, 1e5, max(1e5, min(limits[0], 2 * drawn_count))))
        if cost <= limits[2] and not release_bound.describe_shortfall(job, step, row_count):
            count = math.ceil(margin * release_bound.count_release_minimum(job, step, row_count))
            if count <= limits[1]:
                return settings, step, row_count, count


def run_trial(seed: int, data: dict, rows: Rows, max_cost: float, margin: float) -> dict:
    generator = np.random.default_rng(seed)
    positives, negatives = (
        generator.permutation(np.flatnonzero((rows.labels > 0) == label)) for label in (1, 0)
    )
    controls, positives = np.split(positives, [CONTROL_COUNT])
    warm_positives, positives = np.split(positives, WARM_START_COUNTS[:1])
    warm_negatives, negatives = np.split(negatives, WARM_START_COUNTS[1:])
    limits = len(negatives), len(positives), max_cost
    settings, step, row_count, count = draw_release(generator, data, limits, margin)
    job = parse_settings(settings)
    initial = FloatModel(job).layout.create_initial_weights(job.seed)
    # A warm start of a model with hidden layers needs consent.
    if is_warm := generator.random() < 0.25 and len(job.model.server) == 1:
        training = {"batch_size": 256, "steps": 600, "optimizer": {"type": "adam", "lr": 0.003}}
        batches = draw_batches(generator, np.append(warm_positives, warm_negatives), 600, 256)
        warm_job = parse_settings(settings | {"training": training})
        initial = train_model(warm_job, rows, batches, initial)
    table = np.append(positives[:count], negatives[: row_count - count])
    batches = draw_batches(generator, table, step, job.training.batch_size)
    final = train_model(job, rows, batches, initial)
    result = {"seed": seed, "step": step, "rows": row_count, "positives": count, "warm": is_warm}
    if job.training.optimizer.weight_decay:  # The last steps may have most of the influence.
        batches = batches[-math.ceil(release_bound.count_effective_steps(job.training, step)) :]
    members = np.intersect1d(batches, positives[:count])
    if np.abs(final).max() < MAX_WEIGHT and (final != initial).any():
        result |= measure_model(job, initial, final, rows[members], rows[controls])
    return result | {"settings": settings | {"data": {"bins": job.data.bin_count}}}


def summarize_trials(results: list[dict]) -> dict[str, object]:
    """A control can have a high cosine too, if the rows have few inputs."""
    measured = [result for result in results if "auc" in result]
    aucs = [max(result["auc"].values()) for result in measured]
    excesses = [result["recovered"][0] - result["recovered"][1] for result in measured]
    return {
        "trials": len(measured),
        "auc_median_p99_max": np.quantile(aucs, [0.5, 0.99, 1]).round(3).tolist(),
        "max_recovered_excess": round(max(excesses), 4),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("job", type=Path, help="only its [data] table is used")
    parser.add_argument("data_directory", type=Path, help="files with about 10,000 positive rows")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 100))
    parser.add_argument("--margin", type=float, default=1.0)
    parser.add_argument("--max-cost", type=float, default=3e10, help="multiplications per trial")
    arguments = parser.parse_args()
    rows = read_rows(load_job(arguments.job), arguments.data_directory)
    data, results = msgspec.toml.decode(arguments.job.read_text())["data"], []
    for seed in range(*arguments.seeds):
        with np.errstate(all="ignore"):
            results.append(run_trial(seed, data, rows, arguments.max_cost, arguments.margin))
        print(json.dumps(results[-1]), flush=True)
    print(json.dumps(summarize_trials(results)))


if __name__ == "__main__":
    main()
