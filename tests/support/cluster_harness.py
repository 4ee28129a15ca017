"""Helpers for tests that run real node processes through the launcher.

workspace = create_workspace(tmp_path, job={"training": {"steps": 200}})
with workspace.start_cluster(worker_count=2) as cluster:
    cluster.wait_until_step(10)
    cluster.signal_party("helper", signal.SIGKILL)
    result = cluster.wait_for_result()
assert result["model_digest"] == workspace.compute_reference_digest()
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import tomli_w

from duotrain import api
from duotrain.config.consortium import Address, Consortium
from duotrain.errors import ConfigError
from duotrain.inspection.status import RunStatus
from duotrain.inspection.step_log import iterate_steps
from duotrain.launcher.local import Launcher, LocalOptions
from duotrain.launcher.status import get_run_status

TIMEOUT_SECONDS = 120.0
UNEVEN_ROW_COUNTS = (400, 150, 50)
SMALL_JOB: dict[str, Any] = {
    "name": "test",
    "seed": 7,
    "data": {"label": "is_fraud", "numeric": ["amount", "f0", "f1", "f2"], "log1p": ["amount"]},
    "model": {
        "silo": [{"type": "linear", "out_features": 8}, {"type": "relu"}],
        "server": [
            {"type": "linear", "out_features": 4},
            {"type": "relu"},
            {"type": "linear", "out_features": 1},
        ],
        "loss": {"type": "bce"},
    },
    "training": {
        "batch_size": 32,
        "steps": 20,
        "optimizer": {"type": "sgd", "lr": 0.05, "momentum": 0.9},
    },
}
DIVIDED_LAYERS: dict[str, Any] = {
    "silo": [
        {"type": "linear", "out_features": 128},
        {"type": "relu"},
        {"type": "linear", "out_features": 160},
    ],
    "server": [
        {"type": "linear", "out_features": 64},
        {"type": "relu"},
        {"type": "linear", "out_features": 1},
    ],
}
"""With these layers, each of two worker pairs owns a shard and a part of the silo sum."""

T = TypeVar("T")


def wait_until(
    condition: Callable[[], T], description: str, timeout_seconds: float = TIMEOUT_SECONDS
) -> T:
    """Return the first true value of `condition`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.01)
    return value


def run_cli(*arguments: object, cwd: Path | None = None) -> subprocess.CompletedProcess[str]:
    """Run `duotrain` in a new process and capture its output."""
    command = [sys.executable, "-m", "duotrain", *map(str, arguments)]
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def create_table(row_count: int, seed: int = 0) -> pa.Table:
    """Return rows for SMALL_JOB, with `merchant` and `channel` for jobs that declare them."""
    generator = np.random.default_rng(seed)
    features = generator.normal(size=(3, row_count))
    logits = 2 * features[0] + features[1] * features[2] - 2
    return pa.table(
        {
            "amount": generator.lognormal(3, 1.5, row_count).round(2),
            **{f"f{index}": column for index, column in enumerate(features)},
            "merchant": [f"m{code}" for code in generator.zipf(1.5, row_count) % 100],
            "channel": generator.choice(["pos", "web", "atm"], row_count, p=[0.7, 0.25, 0.05]),
            "is_fraud": (generator.logistic(size=row_count) < logits).astype(np.int64),
        }
    )


def write_silos(data_directory: Path, table: pa.Table, row_counts: Sequence[int]) -> list[str]:
    """Cut `table` in order into bank-000.parquet, bank-001.parquet, ... and return the names."""
    data_directory.mkdir(parents=True, exist_ok=True)
    names = [f"bank-{index:03}" for index in range(len(row_counts))]
    for name, end, row_count in zip(names, np.cumsum(row_counts), row_counts, strict=True):
        silo_table = table.slice(end - row_count, row_count)
        pyarrow.parquet.write_table(silo_table, data_directory / f"{name}.parquet")
    return names


def write_job(path: Path, overrides: Mapping[str, Any] | None = None) -> None:
    """Write SMALL_JOB with `overrides`, which replace single keys of its top-level tables."""
    job = dict(SMALL_JOB)
    for key, value in (overrides or {}).items():
        job[key] = {**job.get(key, {}), **value} if isinstance(value, Mapping) else value
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(tomli_w.dumps(job))


def assign_separate_hosts(addresses: Sequence[Address]) -> list[Address]:
    """Give each address its own loopback host, which selects the data path of a deployment."""
    return [Address(f"127.0.0.{2 + index}", port) for index, (_, port) in enumerate(addresses)]


class SeparateHostLauncher(Launcher):
    def _create_consortium(self, addresses: list[Address], *arguments: Any) -> Consortium:
        return super()._create_consortium(assign_separate_hosts(addresses), *arguments)


@dataclass(frozen=True)
class Cluster:
    """A launcher that runs in a background thread."""

    launcher: Launcher
    _result: Future[dict[str, Any]]

    def get_status(self) -> RunStatus:
        """Return the run's status, or raise the launcher's error if it has failed."""
        if self._result.done():
            self._result.result()
        try:
            return get_run_status(self.launcher.options.run_directory)
        except ConfigError:
            return RunStatus(party="orchestrator", state="starting")

    def wait_until_step(self, step: int) -> None:
        wait_until(lambda: self.get_status().committed_step >= step, f"commit of step {step}")

    def wait_until_late(self, party_name: str) -> None:
        wait_until(lambda: party_name in self.get_status().waiting_for, f"wait for {party_name}")

    def get_process_ids(self, party_name: str) -> list[int]:
        """Return the coordinator or main process first, then workers or child processes."""
        return wait_until(lambda: self.launcher.get_process_ids()[party_name], f"{party_name} PID")

    def signal_party(self, party_name: str, signal_number: int, index: int | None = None) -> None:
        """Signal every process of a party, or only the one at `index` of `get_process_ids`."""
        process_ids = self.get_process_ids(party_name)
        for process_id in process_ids if index is None else [process_ids[index]]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    @contextlib.contextmanager
    def take_offline(self, *party_names: str, signal_number: int = 9) -> Iterator[None]:
        """Kill the parties and keep them down within the context, for changes to their disks."""
        with self.launcher.suspend_restarts(*party_names):
            for name in party_names:
                self.signal_party(name, signal_number)
            wait_until(
                lambda: not any(self.launcher.get_process_ids()[name] for name in party_names),
                f"exit of {party_names}",
            )
            yield

    def wait_for_result(self, timeout_seconds: float = TIMEOUT_SECONDS) -> dict[str, Any]:
        """Return the content of result.json, or raise the launcher's error."""
        return self._result.result(timeout_seconds)


@dataclass(frozen=True)
class Workspace:
    """The paths of one test run. `**options` are fields of LocalOptions."""

    job_path: Path
    data_directory: Path
    run_directory: Path

    @contextlib.contextmanager
    def start_cluster(self, has_separate_hosts: bool = False, **options: Any) -> Iterator[Cluster]:
        """Start a run in the background. No node is left when the context ends."""
        launcher = (SeparateHostLauncher if has_separate_hosts else Launcher)(
            LocalOptions(self.job_path, self.data_directory, self.run_directory, **options)
        )
        with ThreadPoolExecutor(1) as executor:
            try:
                yield Cluster(launcher, executor.submit(launcher.run))
            finally:
                launcher.request_stop()

    def run_cluster(self, **options: Any) -> dict[str, Any]:
        with self.start_cluster(**options) as cluster:
            return cluster.wait_for_result()

    def run_reference(self, steps: int | None = None, replay: bool = False) -> dict[str, Any]:
        """Train centrally. With `replay`, take the plans from the orchestrator's log."""
        with tempfile.TemporaryDirectory() as output_directory:
            return api.train_reference(
                self.job_path,
                self.data_directory,
                output_directory,
                steps=steps,
                replay_directory=self.run_directory / "orchestrator" if replay else None,
            )

    def compute_reference_digest(self, steps: int | None = None, replay: bool = False) -> str:
        return self.run_reference(steps, replay)["model_digest"]

    def read_log(self, server_name: str = "orchestrator") -> list[dict[str, Any]]:
        """Return the objects that `duotrain log --json` prints."""
        return list(iterate_steps(self.run_directory / server_name))

    def get_arguments(self) -> list[object]:
        """Return the arguments of `duotrain local` and `duotrain verify`."""
        return [self.job_path, "--data-dir", self.data_directory, "--run-dir", self.run_directory]


def create_workspace(
    directory: Path,
    row_counts: Sequence[int] = UNEVEN_ROW_COUNTS,
    job: Mapping[str, Any] | None = None,
    table: pa.Table | None = None,
) -> Workspace:
    """Write a job (see `write_job`) and silos (see `write_silos`) under `directory`."""
    workspace = Workspace(directory / "job.toml", directory / "data", directory / "run")
    write_job(workspace.job_path, job)
    table = create_table(sum(row_counts)) if table is None else table
    write_silos(workspace.data_directory, table, row_counts)
    return workspace
