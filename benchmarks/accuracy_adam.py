"""Train with Adam in fixed point, float32 and float64 many times, and print holdout metrics.

Usage: python benchmarks/accuracy_adam.py SETTING SEED [--processes N] [--shard I N] > runs.jsonl

With Adam, runs that differ by one rounding error end far apart, so single runs cannot be compared.
Run 0 of each arithmetic starts from the job's initial weights, and every other run from weights
with its own relative error of up to 2**-24. Each output line is one run at one step, as JSON.
benchmarks/accuracy_report.py summarizes the lines, and benchmarks/accuracy_runs/ holds those of
docs/numerics.md.
"""

import argparse
import dataclasses
import json
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import torch
from sklearn.metrics import average_precision_score, roc_auc_score
from threadpoolctl import threadpool_limits

from duotrain.config.job import Job
from duotrain.config.job_file import load_job
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model, write_outputs
from duotrain.reference.fixed_point import CentralRun, run_reference
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.types import Floats

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.torch_oracle import OracleData, OracleRun, TorchModel, compute_torch_losses

SILO_COUNT = 14
PERTURBATION = 2.0**-24
CONTROL_PERTURBATION = 2.0**-16  # Absolute: the rounding error of a server weight with Adam.
CONTROL_STREAM_INDEX = 99
ARITHMETICS = ("fixed", "float64", "float32")

Tensors = dict[str, Floats]


@dataclass(frozen=True)
class Setting:
    """The last of `scored_steps` ends the run."""

    fraud_rate: float
    pos_weight: float
    row_count: int
    batch_size: int
    scored_steps: tuple[int, ...]
    profile: str = "fraud-team"
    validation_fraction: float = 0.5
    gradient_scale: int | None = None
    is_control: bool = False


SETTINGS = {
    "adam": Setting(0.002, 1.0, 2_000_000, 4096, (1000,)),
    "adam-rare": Setting(0.0002, 1000.0, 4_000_000, 4096, (1000,)),
    "adam-long": Setting(0.002, 1.0, 2_000_000, 1024, (3000, 10_000, 30_000)),
    "adam-long-rare": Setting(0.0002, 1000.0, 4_000_000, 1024, (3000, 10_000, 30_000)),
    "adam-small-rare": Setting(0.0002, 1000.0, 1_000_000, 1024, (30_000,), "many-silos", 0.4),
}


class Run(NamedTuple):
    arithmetic: str
    run_index: int


class Experiment:
    """One setting and seed: the data, the job and the initial weights that all its runs share."""

    def __init__(self, name: str, setting: Setting, seed: int, directory: Path) -> None:
        self._name, self._setting, self._directory = name, setting, directory
        options = {"profile": setting.profile, "seed": seed, "fraud_rate": setting.fraud_rate}
        write_synthetic(directory, SILO_COUNT, setting.row_count, **options)
        document = msgspec.to_builtins(load_job(directory / "job.toml"))
        document["data"]["validation_fraction"] = setting.validation_fraction
        document["data"]["stable_inputs"] = True  # The perturbed weights are a warm start.
        document["model"]["loss"] = {"type": "bce", "pos_weight": setting.pos_weight}
        document["precision"]["gradient_scale"] = setting.gradient_scale
        document["training"] |= {
            "optimizer": {"type": "adam"},
            "steps": setting.scored_steps[-1],
            "batch_size": setting.batch_size,
        }
        self.job = msgspec.convert(document, Job)
        self._data = OracleData(self.job, directory / "data")

    def create_initial_tensors(self, run: Run) -> Tensors:
        entropy = [self.job.seed, ARITHMETICS.index(run.arithmetic), run.run_index]
        generator, error = np.random.default_rng(entropy), PERTURBATION if run.run_index else 0.0
        tensors = {
            name: tensor * generator.uniform(1 - error, 1 + error, tensor.shape)
            for name, tensor in TorchModel(self.job).get_tensors().items()
        }
        if self._setting.is_control:
            generator = np.random.default_rng([self.job.seed, CONTROL_STREAM_INDEX, run.run_index])
            for tensor in tensors.values():
                tensor += generator.uniform(-1, 1, tensor.shape) * CONTROL_PERTURBATION
        return tensors

    def measure_run(self, run: Run) -> Iterator[dict[str, object]]:
        """Yield one record per scored step. After a refusal, the records hold its message."""
        start_time, tensors = time.monotonic(), self.create_initial_tensors(run)
        header = {"setting": self._name, "seed": self.job.seed, **run._asdict()}
        if run.arithmetic == "fixed":
            header["gradient_scale"] = self.job.get_gradient_scale()
        models: dict[int, Tensors] = {}
        refusal = None
        if run.arithmetic == "fixed":
            try:
                self._train_fixed_point(tensors, models)
            except RangeError as error:
                refusal = str(error)
        else:
            oracle = OracleRun(self.job, self._data, getattr(torch, run.arithmetic), tensors)
            models = {step: oracle.train_until(step) for step in self._setting.scored_steps}
        header["seconds"] = round(time.monotonic() - start_time)
        for step in self._setting.scored_steps:
            values = self._score_model(models[step]) if step in models else {"refusal": refusal}
            yield header | {"step": step} | values

    def _train_fixed_point(self, tensors: Tensors, models: dict[int, Tensors]) -> None:
        """Train from `tensors` as a warm start, and add each scored step's model to `models`."""
        scored_steps = self._setting.scored_steps

        class RecordingRun(CentralRun):
            async def train_step(
                self, step: int, debts: Sequence[int], counts: Sequence[int]
            ) -> None:
                await super().train_step(step, debts, counts)
                if step in scored_steps:
                    self.write_outputs(output_directory, step)
                    models[step] = read_model(output_directory / MODEL_FILE_NAME).tensors

            async def validate(self, step: int) -> None:
                """Skip the validation, because `_score_model` scores every arithmetic alike."""

        with tempfile.TemporaryDirectory(dir=self._directory) as directory_name:
            start_directory, data_directory = Path(directory_name), self._directory / "data"
            output_directory = start_directory / "output"
            run_reference(self.job, data_directory, start_directory, 0, run_type=RecordingRun)
            start = read_model(start_directory / MODEL_FILE_NAME)
            write_outputs(start_directory, dataclasses.replace(start, tensors=tensors), {})
            model = msgspec.structs.replace(
                self.job.model, warm_start=str(start_directory / MODEL_FILE_NAME)
            )
            job = msgspec.structs.replace(self.job, model=model)
            run_reference(job, data_directory, output_directory, run_type=RecordingRun)

    def _score_model(self, tensors: Tensors) -> dict[str, object]:
        logits, labels = self._data.score_holdout(TorchModel(self.job, tensors, torch.float32))
        loss = self.job.model.loss
        losses = compute_torch_losses(loss, torch.tensor(logits), torch.tensor(labels))
        return {
            "positive_count": int(labels.sum()),
            "average_precision": float(average_precision_score(labels, logits)),
            "roc_auc": float(roc_auc_score(labels, logits)),
            "loss": float(losses.mean()),
        }


def print_runs(
    experiment: Experiment, queue: "multiprocessing.Queue[Run | None]", core: int
) -> None:
    """Take runs from `queue` until None. The affinity limits the reference to one thread."""
    os.sched_setaffinity(0, {core})
    tune_allocator()
    with threadpool_limits(1):
        for run in iter(queue.get, None):
            for record in experiment.measure_run(run):
                os.write(sys.stdout.fileno(), f"{json.dumps(record)}\n".encode())


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("setting", choices=SETTINGS)
    parser.add_argument("seed", type=int)
    for arithmetic, run_count in zip(ARITHMETICS, (6, 4, 26), strict=True):
        parser.add_argument(f"--{arithmetic}", type=int, default=run_count, metavar="RUN_COUNT")
    parser.add_argument("--gradient-scale", type=int, help="replaces the job's default")
    parser.add_argument("--control", action="store_true", help="also move weights by up to 2**-16")
    parser.add_argument("--processes", type=int, default=len(cores))
    parser.add_argument(
        "--shard",
        nargs=2,
        type=int,
        default=(0, 1),
        metavar=("I", "N"),
        help="every Nth run from I",
    )
    arguments = parser.parse_args()
    runs = [Run(name, index) for name in ARITHMETICS for index in range(getattr(arguments, name))]
    shard_index, shard_count = arguments.shard
    cores = cores[: arguments.processes]
    # Forked processes share the oracle's table.
    context = multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory() as directory_name:
        setting = replace(
            SETTINGS[arguments.setting],
            gradient_scale=arguments.gradient_scale,
            is_control=arguments.control,
        )
        experiment = Experiment(arguments.setting, setting, arguments.seed, Path(directory_name))
        queue = context.Queue()
        processes = [
            context.Process(target=print_runs, args=(experiment, queue, core)) for core in cores
        ]
        for process in processes:
            process.start()
        for run in [*runs[shard_index::shard_count], *[None] * len(processes)]:
            queue.put(run)
        for process in processes:
            process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
