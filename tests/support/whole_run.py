"""Separates a small job's own sensitivity from the error of the fixed-point arithmetic."""

import numpy as np
import pytest
import torch

from duotrain.config.job_file import load_job
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference.fixed_point import run_reference
from support.cluster_harness import create_workspace
from support.relu_replay import ReluReplay
from support.scale_harness import list_layers
from support.torch_oracle import OracleData, OracleRun, TorchModel, compute_torch_losses

STEP_COUNT = 1000
OPTIMIZERS = {
    "sgd": {"type": "sgd", "lr": 0.05, "momentum": 0.9},
    "adam": {"type": "adam", "lr": 0.001},
}


class SmallRun:
    """`tensors` are the weights after STEP_COUNT steps in fixed point."""

    def __init__(self, directory, optimizer_name, batch_size, seed):
        layers, optimizer = list_layers(32, 16, 1), OPTIMIZERS[optimizer_name]
        overrides = {
            "seed": seed,
            "model": {"silo": layers[:2], "server": layers[2:]},
            "training": {"steps": STEP_COUNT, "batch_size": batch_size, "optimizer": optimizer},
        }
        workspace = create_workspace(directory, (6000, 4000), overrides)
        self.job = load_job(workspace.job_path)
        self.data = OracleData(self.job, workspace.data_directory)
        with pytest.MonkeyPatch.context() as monkeypatch:
            self.replay = ReluReplay(monkeypatch)
            run_reference(self.job, workspace.data_directory, directory)
        self.tensors = read_model(directory / MODEL_FILE_NAME).tensors

    @torch.no_grad()
    def compute_loss(self, tensors):
        """Return the mean float64 loss over all rows."""
        logits = TorchModel(self.job, tensors)(self.data.numeric, self.data.categories)
        labels = torch.from_numpy(self.data.labels)
        return float(compute_torch_losses(self.job.model.loss, logits, labels).mean())

    def train_oracle(self, **options):
        return OracleRun(self.job, self.data, **options).train_until(STEP_COUNT)

    def train_from_rounded_weights(self):
        """Train in float64, after one rounding of the initial weights to 16 fraction bits."""
        tensors = OracleRun(self.job, self.data).train_until(0)
        rounded = {name: np.round(value * 2**16) / 2**16 for name, value in tensors.items()}
        return self.train_oracle(tensors=rounded)

    def train_with_replayed_signs(self):
        """Train in float64, with the fixed-point run's side of every ReLU."""
        oracle = OracleRun(self.job, self.data)
        self.replay.attach_to(oracle.model)
        return oracle.train_until(STEP_COUNT)
