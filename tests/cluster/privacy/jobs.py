"""Small jobs that together use every kind of record, server depth, optimizer and cut position."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from support.cluster_harness import Workspace, create_table, create_workspace
from support.scale_harness import list_layers

ROW_COUNTS = (1700, 240, 60)
BATCH_SIZE = 192
"""Between hosts, the largest silo's part of such a batch has two chunks."""
CHILD_BATCH_SIZE = 1024
"""The largest silo's part of such a batch has several routes, so it starts a child process."""
SGD = {"type": "sgd", "lr": 0.05, "momentum": 0.9}
ADAM = {"type": "adam", "lr": 0.01}


JOBS: dict[str, dict[str, Any]] = {
    # Real-valued labels are distinctive enough for a search.
    "linear_server": {
        "data": {"label": "f2", "numeric": ["amount", "f0", "f1"]},
        "model": {"server": list_layers(1), "loss": {"type": "mse"}},
    },
    "one_hidden_layer": {"training": {"batch_size": CHILD_BATCH_SIZE}},
    "clipped_sgd": {"training": {"max_grad_norm": 0.1}},
    "clipped_sgd_defer": {
        "training": {"max_grad_norm": 0.1, "straggler_policy": "defer", "min_contributing_silos": 1}
    },
    "two_hidden_layers_adam": {
        "data": {"categorical": {"merchant": {"buckets": 16, "embedding_dim": 2}}},
        "model": {"server": list_layers(5, 3, 1)},
        "training": {"optimizer": ADAM, "max_grad_norm": 0.1},
    },
    "sparse_embedding": {
        "data": {"categorical": {"merchant": {"buckets": 500, "embedding_dim": 2, "sparse": True}}},
        "training": {"optimizer": ADAM, "max_grad_norm": 0.1},
    },
    "no_silo_layers_adam": {
        "model": {"silo": []},
        "validation": None,  # A validation on shares is slow.
        "training": {"optimizer": ADAM, "max_grad_norm": 0.1},
    },
    "two_hidden_layers_weighted_adam": {
        "model": {"server": list_layers(5, 3, 1), "loss": {"type": "bce", "pos_weight": 1000}},
        "training": {"optimizer": ADAM},
    },
    "clipped_adopt": {"training": {"optimizer": {"type": "adopt"}, "max_grad_norm": 0.1}},
    "no_server_layers": {
        "model": {"silo": list_layers(8, 1), "server": []},
        "training": {"max_grad_norm": 0.1},
    },
    # Without a bias, the zero features give zero activations.
    "zero_input": {
        "data": {"split_key": "row_id"},  # Without it, equal rows are on one side of the split.
        "model": {"silo": [{"type": "linear", "out_features": 8, "bias": False}]},
    },
}
_DEFAULTS = {
    "data": {"validation_fraction": 0.1},
    "training": {"batch_size": BATCH_SIZE, "steps": 3, "optimizer": SGD, "checkpoint_interval": 2},
    "validation": {"interval": 2},
}


def create_job(job_name: str, **overrides: Any) -> dict[str, Any]:
    job = {}
    for source in _DEFAULTS, JOBS[job_name], overrides:
        for key, value in source.items():
            job[key] = job.get(key, {}) | value if isinstance(value, dict) else value
    return {key: value for key, value in job.items() if value is not None}


def create_job_workspace(directory: Path, job_name: str, **overrides: Any) -> Workspace:
    job = create_job(job_name, **overrides)
    table = create_table(sum(ROW_COUNTS))
    if job_name == "zero_input":
        table = pa.table({name: np.zeros(len(table), np.int64) for name in table.column_names})
        table = table.append_column("row_id", pa.array(range(len(table))))
    return create_workspace(directory, ROW_COUNTS, job, table)
