"""Compares each bank alone, federated averaging, duotrain and central training.

Every method has the same model, initial weights, prepared features and holdout rows. Its settings
are tuned on other seeds than those that are reported. Needs scikit-learn.

    python benchmarks/federation.py --seeds 10 --processes 4
"""

import argparse
import functools
import itertools
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.metrics import average_precision_score
from threadpoolctl import threadpool_limits

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.data.sources.files import find_silo_files
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.nn.float_model import FloatModel, TrainingBatch
from duotrain.nn.losses import compute_loss_gradient
from duotrain.reference.fixed_point import CentralRun
from duotrain.training.silo_rows.silo_data import SiloData

SCENARIOS = ("shifted", "segmented")
BANK_COUNT, ROW_COUNT = 14, 200_000
BATCH_SIZE, STEP_COUNT, MOMENTUM = 1024, 800, 0.9
TUNING_SEEDS = (1001, 1002, 1003)
FIRST_SEED = 11
ROUND_COUNTS = (5, 50, 500)
ALONE, CENTRAL = "each bank alone", "central"
FEDERATED = {f"FedAvg, {count} rounds": count for count in ROUND_COUNTS}


class Settings(NamedTuple):
    """row_factor multiplies the number of processed rows, BATCH_SIZE * STEP_COUNT."""

    lr: float = 0.1
    batch_size: int = BATCH_SIZE
    momentum: float = MOMENTUM
    server_momentum: float = 0.0
    server_lr: float = 1.0
    row_factor: float = 1.0


GRIDS = {
    "lr": tuple(0.1 * 2.0**exponent for exponent in range(-6, 9)),
    "batch_size": (32, 64, 128, 256, 512, 1024),
    "momentum": (0.0, 0.5, 0.9),
    "server_momentum": (0.0, 0.5, 0.8, 0.9, 0.95),
    "server_lr": (0.5, 1.0, 2.0, 4.0),
    "row_factor": (0.5, 1.0, 2.0, 4.0, 8.0),
}
FEDERATED_KEYS = ("lr", "server_momentum", "server_lr", "batch_size", "momentum")
SEARCHES = {
    ALONE: (Settings(0.2, 256, row_factor=2.0), ("lr", "row_factor", "batch_size")),
    CENTRAL: (Settings(), ("lr",)),
    **dict.fromkeys(FEDERATED, (Settings(0.4, 128, server_momentum=0.5), FEDERATED_KEYS)),
}


class Bank(NamedTuple):
    training_rows: Rows
    holdout_rows: Rows


class Experiment:
    """One draw of the banks, with their rows in memory."""

    def __init__(self, directory, scenario, seed):
        self.directory, self.seed = directory, seed
        write_synthetic(
            directory, BANK_COUNT, ROW_COUNT, profile="demo", seed=seed, steps=STEP_COUNT
        )
        paths = find_silo_files(directory / "data")
        if scenario == "segmented":
            segment_banks(list(paths.values()))
        job = load_job(directory / "job.toml")
        silos = [SiloData(job, path, None, directory / name, False) for name, path in paths.items()]
        with ThreadPoolExecutor(1) as executor:
            stream = CentralRun(job, dict(zip(paths, silos, strict=True)), executor).layout.stream
        self.banks = []
        for index, silo in enumerate(silos):
            holdout = silo.get_validation_indexes(stream, index)[:]
            training = silo.holdout.find_training_rows(np.arange(stream.row_counts[index]))
            self.banks.append(
                Bank(*(silo.read_chunk(rows, 0).rows for rows in (training, holdout)))
            )
        self._rows_per_training_row = BATCH_SIZE * STEP_COUNT / stream.training_row_count
        self._model = FloatModel(job)
        self._compute_loss_gradient = functools.partial(compute_loss_gradient, job.model.loss)

    def run_method(self, method, settings):
        if method == CENTRAL:
            return self.run_job(settings, "float64")[0]
        if method == ALONE:
            return self._score_holdout(
                [self._train_model([bank], 1, settings) for bank in self.banks]
            )
        return self._score_holdout(
            [self._train_model(self.banks, FEDERATED[method], settings)] * BANK_COUNT
        )

    def run_job(self, settings, mode):
        """Return the scores and the digest. mode is "float64", "fixed" or "local"."""
        job_path, output_directory = self.directory / "tuned.toml", self.directory / mode
        text = (self.directory / "job.toml").read_text().partition("[training]")[0]
        job_path.write_text(
            f"{text}[training]\nbatch_size = {BATCH_SIZE}\nsteps = {STEP_COUNT}\n"
            f'optimizer = {{ type = "sgd", lr = {settings.lr}, momentum = {MOMENTUM} }}\n'
            'schedule = { type = "linear" }\n'
        )
        paths = job_path, self.directory / "data", output_directory
        if mode == "local":
            result = api.train_local(*paths, worker_count=1)
        else:
            try:
                result = api.train_reference(*paths, arithmetic=mode)
            except RangeError as error:
                print(f"seed {self.seed} in {mode} scores 0, because {error}", flush=True)
                return (0.0, 0.0, 0.0), None
        tensors = read_model(output_directory / MODEL_FILE_NAME).tensors
        weights = self._model.layout.from_tensors(tensors)
        return self._score_holdout([weights] * BANK_COUNT), result["model_digest"]

    def _train_model(self, banks, round_count, settings):
        """Federated averaging with server momentum. One bank and one round is plain SGD."""
        generator = np.random.default_rng(self.seed)
        sizes = np.array([len(bank.training_rows) for bank in banks])
        row_counts = np.round(sizes * self._rows_per_training_row * settings.row_factor)
        schedules = [
            np.array_split(draw_row_order(generator, size, int(row_count)), round_count)
            for size, row_count in zip(sizes, row_counts, strict=True)
        ]
        weights, velocity = self._model.layout.create_initial_weights(self.seed), 0.0
        with np.errstate(all="ignore"):
            for index in range(round_count):
                decay = 1 - index / round_count, 1 - (index + 1) / round_count
                local_weights = [
                    self._train_locally(weights, bank.training_rows[order[index]], settings, decay)
                    for bank, order in zip(banks, schedules, strict=True)
                ]
                change = np.average(local_weights, axis=0, weights=sizes) - weights
                velocity = settings.server_momentum * velocity + change
                weights = weights + settings.server_lr * velocity
        return weights

    def _train_locally(self, weights, rows, settings, decay):
        """The learning rate's factor falls from decay[0] to decay[1]."""
        step_count, velocity = -(-len(rows) // settings.batch_size), 0.0
        factors = np.linspace(*decay, step_count, endpoint=False)
        for indexes, factor in zip(
            np.array_split(np.arange(len(rows)), step_count), factors, strict=True
        ):
            gradient = self._model.compute_gradient(
                weights, rows[indexes], TrainingBatch(0, indexes), self._compute_loss_gradient
            )
            velocity = settings.momentum * velocity + gradient / len(indexes)
            weights = weights - settings.lr * factor * velocity
        return weights

    def _score_holdout(self, weights_by_bank):
        """Return the average precision of all holdout rows, the largest bank and the smaller half.

        Each bank scores its own rows. The last figure is a mean over the banks that have fraud.
        """
        labels = [bank.holdout_rows.labels for bank in self.banks]
        with np.errstate(all="ignore"):
            logits = [
                np.nan_to_num(self._model.compute_logits(weights, bank.holdout_rows)[:, 0])
                for weights, bank in zip(weights_by_bank, self.banks, strict=True)
            ]
            by_bank = [
                average_precision_score(*pair) if pair[0].any() else np.nan
                for pair in zip(labels, logits, strict=True)
            ]
            overall = average_precision_score(np.concatenate(labels), np.concatenate(logits))
        return overall, by_bank[0], np.nanmean(by_bank[BANK_COUNT // 2 :])


def segment_banks(paths):
    """Give each bank one range of f02, the feature that separates two of the fraud patterns."""
    tables = [pq.read_table(path) for path in paths]
    pooled, start = pa.concat_tables(tables).sort_by("f02"), 0
    for path, table in zip(paths, tables, strict=True):
        pq.write_table(pooled.slice(start, len(table)), path)
        start += len(table)


def draw_row_order(generator, size, row_count):
    epochs = [generator.permutation(size) for _ in range(-(-row_count // size))]
    return np.concatenate(epochs)[:row_count]


def tune_method(scenario, method):
    """Move one setting at a time along its grid, until no neighbor has a better overall score.

    Return these "best" settings and "cautious" ones. The latter have half the lr if twice the lr
    diverges on a tuning seed, because a learning rate that close to divergence fails on some seeds.
    """
    threadpool_limits(1)
    best, keys = SEARCHES[method]
    with tempfile.TemporaryDirectory() as root:
        experiments = [Experiment(Path(root, str(seed)), scenario, seed) for seed in TUNING_SEEDS]

        @functools.cache
        def measure_scores(settings):
            scores = np.array([item.run_method(method, settings)[0] for item in experiments])
            print(f"tuning, {scenario}, {method}: {scores.round(3)} with {settings}", flush=True)
            return scores

        def move_setting(settings, key, direction):
            grid = GRIDS[key]
            index = min(max(grid.index(getattr(settings, key)) + direction, 0), len(grid) - 1)
            return settings._replace(**{key: grid[index]})

        previous = None
        while best != previous:
            previous = best
            for key in keys:
                for direction in (1, -1):
                    neighbor = move_setting(best, key, direction)
                    while measure_scores(neighbor).mean() > measure_scores(best).mean():
                        best, neighbor = neighbor, move_setting(neighbor, key, direction)
        diverges = np.any(measure_scores(move_setting(best, "lr", 1)) < measure_scores(best) / 2)
    tuned = {"cautious": move_setting(best, "lr", -1) if diverges else best, "best": best}
    print(f"tuned, {scenario}, {method}: {tuned}", flush=True)
    return tuned


def evaluate_seed(scenario, seed, settings_by_method, runs_processes):
    """With runs_processes, duotrain also trains on shares and must give the reference's digest."""
    threadpool_limits(1)
    with tempfile.TemporaryDirectory() as root:
        experiment = Experiment(Path(root), scenario, seed)
        scores = {
            method: experiment.run_method(method, settings)
            for method, settings in settings_by_method.items()
        }
        scores["duotrain"], digest = experiment.run_job(settings_by_method[CENTRAL], "fixed")
        if runs_processes:
            scores["duotrain"], actual = experiment.run_job(settings_by_method[CENTRAL], "local")
            if actual != digest:
                raise SystemExit(f"the local run has the digest {actual}, expected {digest}")
            print(f"the local run has the reference's digest {digest}", flush=True)
        rates = [bank.training_rows.labels.mean() for bank in experiment.banks]
    overall = ", ".join(f"{method} {values[0]:.3f}" for method, values in scores.items())
    rate_range = f"{min(rates):.2%} to {max(rates):.2%}"
    print(f"{scenario}, seed {seed}, fraud rates {rate_range}: {overall}", flush=True)
    return scores


def print_table(title, results):
    print(f"\n{title}: mean and standard deviation over {len(results)} seeds")
    print("| Method | All rows | Largest bank | Smaller half | Minus duotrain | Seeds above it |")
    baseline = np.array([scores["duotrain"][0] for scores in results])
    for method in (ALONE, *FEDERATED, "duotrain", CENTRAL):
        scores = np.array([result[method] for result in results])
        differences = scores[:, 0] - baseline
        cells = [f"{item.mean():.3f} ± {item.std(ddof=1):.3f}" for item in (*scores.T, differences)]
        print(f"| {method} | {' | '.join(cells)} | {np.sum(differences > 0)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=int, default=10, choices=range(2, 101), metavar="2..100")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        tunings = {
            (scenario, method): pool.submit(tune_method, scenario, method)
            for method in reversed(SEARCHES)
            for scenario in SCENARIOS
        }
        evaluations = {}
        for scenario, variant in itertools.product(SCENARIOS, ("cautious", "best")):
            settings = {method: tunings[scenario, method].result()[variant] for method in SEARCHES}
            is_first = not evaluations
            evaluations[f"{scenario}, {variant}"] = [
                pool.submit(
                    evaluate_seed, scenario, seed, settings, is_first and seed == FIRST_SEED
                )
                for seed in range(FIRST_SEED, FIRST_SEED + arguments.seeds)
            ]
        for title, futures in evaluations.items():
            print_table(title, [future.result() for future in futures])


if __name__ == "__main__":
    main()
