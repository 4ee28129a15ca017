"""The job and the deployment of one schedule, and the central reference's result for them."""

import atexit
import base64
import functools
import os
import shutil
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import tomli_w

from duotrain.config.consortium import Address, Consortium, Server, Silo
from duotrain.config.job import Job
from duotrain.config.job_file import parse_job
from support.cluster_harness import create_table, write_silos

TABLE_SIZES = (60, 30, 15)
SPARSE_TABLE_SIZES = [(60, 30, 4), (14, 6, 3)]
"""The small banks are absent from most batches, and often from the validations."""
MANY_TABLE_SIZES = (50, 40, 30, 30, 20, 14, 14, 12, 12, 10, 10, 10, 8, 8)
TOP_UP_FIELDS = {
    "mode": "secure",
    "straggler_policy": "defer",
    "table_sizes": MANY_TABLE_SIZES,
    "replica_counts": (1,) * len(MANY_TABLE_SIZES),
    "batch_size": 40,
}
"""With these, the rows of a late small bank go to so few others that the retry is a top-up."""
SILO_NAMES = tuple(f"bank-{index:03}" for index in range(len(TABLE_SIZES)))
SERVER_NAMES = ("orchestrator", "helper")
BATCH_SIZE = 8

_RELU = {"type": "relu"}
_OPTIMIZERS = {"sgd": {"lr": 0.05, "momentum": 0.9}, "adam": {"lr": 0.01}}


def _create_linear(width):
    return {"type": "linear", "out_features": width}


# The silo layers and the server layers.
_MODELS = {
    "linear": ([_create_linear(3), _RELU], [_create_linear(1)]),
    "fused": ([_create_linear(3), _RELU], [_create_linear(2), _RELU, _create_linear(1)]),
    "deep": ([_create_linear(2)], [_create_linear(2), _RELU] * 2 + [_create_linear(1)]),
    "server-only": ([], [_create_linear(1)]),
    "private": ([], [_create_linear(2), _RELU, _create_linear(1)]),
    "silo-only": ([_create_linear(1)], []),
}


@dataclass(frozen=True)
class Scenario:
    mode: str
    model: str
    optimizer: str
    straggler_policy: str
    step_count: int
    checkpoint_interval: int
    validation_interval: int | None
    export_interval: int | None
    has_clipping: bool
    worker_count: int
    replica_counts: tuple[int, ...]
    has_collector_groups: bool
    has_small_limits: bool
    """Whether the tiny model is divided into several routes, tasks and messages, as a large one."""
    has_several_hosts: bool
    """Whether each worker has its own host. Their weights then change at random."""
    is_wide: bool = False
    """Whether `widen` drew the scenario. It then has further faults too."""
    table_sizes: tuple[int, ...] = TABLE_SIZES
    batch_size: int = BATCH_SIZE
    stop_step: int | None = None
    """The --steps of the first part of the run, which the operator then resumes."""
    has_early_stopping: bool = False
    standby_names: tuple[str, ...] = ()
    """The servers that have a standby coordinator."""

    @property
    def silo_names(self):
        return tuple(f"bank-{index:03}" for index in range(len(self.table_sizes)))

    @property
    def last_step(self):
        return 2 * self.validation_interval if self.has_early_stopping else self.step_count

    def widen(self, random: Random):
        """Return a longer job with sparse banks, adjacent kinds of record and early ends."""
        is_deferring = self.straggler_policy == "defer"
        has_early_stopping = random.random() < 0.2
        scenario = replace(
            self,
            table_sizes=random.choice([TABLE_SIZES, *SPARSE_TABLE_SIZES]),
            batch_size=BATCH_SIZE if is_deferring else random.choice([1, 2, BATCH_SIZE]),
            step_count=random.randint(9, 16),
            checkpoint_interval=random.randint(1, 5),
            validation_interval=random.choice([3, 4] if has_early_stopping else [None, 1, 2, 3]),
            export_interval=random.choice([None, 1, 2, 5]),
            replica_counts=tuple(random.choice([1, 1, 2]) for _ in SILO_NAMES),
            has_early_stopping=has_early_stopping,
        )
        stop_step = random.choice([None, None, random.randrange(scenario.last_step)])
        return replace(scenario, stop_step=stop_step)

    @classmethod
    def draw(cls, random: Random):
        """Options that cost more processor time have lower weights."""

        def choose(weights):
            return random.choices(list(weights), list(weights.values()))[0]

        return cls(
            mode=choose({"secure": 4, "plaintext": 1}),
            model=choose({"linear": 5, "fused": 3, "deep": 1, "server-only": 1, "silo-only": 1}),
            optimizer=choose({"sgd": 9, "adam": 1}),
            straggler_policy=choose({"wait": 1, "defer": 1}),
            step_count=random.randint(4, 7),
            checkpoint_interval=random.randint(2, 3),
            validation_interval=choose({None: 3, 3: 1}),
            export_interval=choose({None: 3, 2: 1}),
            has_clipping=choose({False: 5, True: 1}),
            worker_count=choose({1: 3, 2: 2, 3: 1}),
            replica_counts=tuple(choose({1: 4, 2: 1}) for _ in SILO_NAMES),
            has_collector_groups=choose({False: 2, True: 1}),
            has_small_limits=choose({False: 3, True: 1}),
            has_several_hosts=choose({False: 1, True: 1}),
        )

    def create_job(self) -> Job:
        silo_layers, server_layers = _MODELS[self.model]
        training = {
            "batch_size": self.batch_size,
            "steps": self.step_count,
            "optimizer": {"type": self.optimizer, **_OPTIMIZERS[self.optimizer]},
            "straggler_policy": self.straggler_policy,
            "min_contributing_silos": 2,
            "checkpoint_interval": self.checkpoint_interval,
            "export_interval": self.export_interval,
            "max_grad_norm": 0.5 if self.has_clipping else None,
        }
        job = {
            "mode": self.mode,
            "data": {"label": "is_fraud", "numeric": ["f0", "f1"]},
            "model": {"silo": silo_layers, "server": server_layers},
            "training": {key: value for key, value in training.items() if value is not None},
        }
        if self.validation_interval:
            job["data"]["validation_fraction"] = 0.1
            job["validation"] = {"interval": self.validation_interval}
        if self.has_early_stopping:  # The second validation ends the run.
            job["validation"]["early_stopping"] = {
                "patience": 1,
                "min_delta": 10.0,
                "metric": "loss",
            }
        return parse_job(tomli_w.dumps(job), "job")

    def create_consortium(self) -> Consortium:
        """The addresses are only keys of the simulated network, and no certificate is parsed."""

        def create_certificates(name):
            body = base64.b64encode(name.encode()).decode()
            return (f"-----BEGIN CERTIFICATE-----{body}-----END CERTIFICATE-----",)

        def create_server(name):
            address, *workers = (
                Address(f"{name}-{port * self.has_several_hosts}.invalid", port)
                for port in range(1, self.worker_count + 2)
            )
            standby = Address(f"{name}-standby.invalid", 1) if name in self.standby_names else None
            return Server(name, address, tuple(workers), create_certificates(name), standby=standby)

        silos = tuple(Silo(name, create_certificates(name)) for name in self.silo_names)
        return Consortium(*map(create_server, SERVER_NAMES), silos)


def get_data_directory(table_sizes, root_directory=None) -> Path:
    return (root_directory or get_root_directory()) / f"data-{'-'.join(map(str, table_sizes))}"


@functools.cache
def get_root_directory() -> Path:
    """Return a directory, in memory if possible, whose subdirectories have the tables."""
    parent = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
    directory = Path(tempfile.mkdtemp(prefix="duotrain-simulation-", dir=parent)).resolve()
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    for sizes in (TABLE_SIZES, MANY_TABLE_SIZES, *SPARSE_TABLE_SIZES):
        write_silos(get_data_directory(sizes, directory), create_table(sum(sizes)), sizes)
    return directory
