"""A module's weights, graph and invalid rows are those that PyTorch would give."""

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.errors import DataError
from duotrain.model_file import read_model
from support.cluster_harness import create_table, create_workspace, write_silos

SOURCE = """
import torch
from torch import nn

class FrozenEncoder(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.encoder, self.head = nn.Linear(in_features, 4), nn.Linear(4, out_features)
        self.scale = nn.Parameter(torch.ones(1))

    def forward(self, inputs):
        with torch.no_grad():
            features = self.encoder(inputs).tanh()
        return self.head(features) * self.scale.detach()

class LogEncoder(nn.Linear):
    def forward(self, inputs):
        return super().forward((inputs + 10).log())

class ReciprocalEncoder(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) + 1 / (inputs[:, 1:2] + 30)

class EvaluationScale(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.head, self.scale = nn.Linear(in_features, out_features), nn.Parameter(torch.ones(1))

    def forward(self, inputs):
        return self.head(inputs) * (1 if self.training else self.scale)

class ClampedInputs(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs.detach().clamp(-3, 3))

class DetachedWeights(FrozenEncoder):
    def forward(self, inputs):
        return self.head(nn.functional.linear(inputs, self.encoder.weight.detach()))

class Autoencoder(FrozenEncoder):
    def __init__(self, in_features, out_features):
        super().__init__(in_features, out_features)
        self.decoder = nn.Linear(4, in_features)

    def forward(self, inputs):
        return self.head(self.encoder(inputs))

def create_configured(in_features, out_features):
    with open(__file__ + ".activation") as file:
        return nn.Sequential(nn.Linear(in_features, out_features), getattr(nn, file.read())())
"""


@pytest.fixture
def source_path(tmp_path, monkeypatch):
    (path := tmp_path / "frozen_encoder.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    return path


def train_tensors(workspace, **options):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    api.train_reference(*paths, **options)
    return read_model(workspace.run_directory / "model.safetensors").tensors


@pytest.mark.parametrize("arithmetic", ["fixed", "float64"])
def test_weight_decay_changes_only_parameters_with_a_gradient(tmp_path, source_path, arithmetic):
    module = {"type": "torch", "factory": "frozen_encoder:FrozenEncoder", "out_features": 8}
    job = {
        "model": {"silo": [{"type": "linear", "out_features": 6}, module]},
        "training": {"steps": 5, "optimizer": {"type": "adam", "weight_decay": 0.01}},
    }
    workspace = create_workspace(tmp_path, job=job)
    initial, final = (train_tensors(workspace, steps=n, arithmetic=arithmetic) for n in (0, 5))
    changed_names = [name for name in final if not np.array_equal(initial[name], final[name])]
    expected_names = [name for name in final if name.startswith(("silo.1.head", "server"))]
    assert changed_names == expected_names


def test_each_api_call_captures_the_module_again(tmp_path, source_path):
    module = {"type": "torch", "factory": "frozen_encoder:create_configured", "out_features": 8}
    workspace, weights = create_workspace(tmp_path, job={"model": {"silo": [module]}}), []
    for activation in "ReLU", "SiLU":
        source_path.with_suffix(".py.activation").write_text(activation)
        weights.append(train_tensors(workspace)["silo.0.0.weight"])
    assert not np.array_equal(*weights)


def test_row_for_which_a_module_gives_nan_is_invalid_in_onnx(tmp_path, source_path):
    factory = "frozen_encoder:LogEncoder"
    module = {"type": "torch", "factory": factory, "out_features": 8}
    workspace = create_workspace(tmp_path, job={"model": {"silo": [module]}})
    train_tensors(workspace, steps=2)
    api.export_model(workspace.run_directory, tmp_path / "model.onnx", factories=[factory])
    rows = np.array([[1.0, 0, 0, 0], [1.0, -30, 0, 0]])
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    assert session.run(["is_valid"], {"numeric": rows})[0].tolist() == [True, False]


@pytest.mark.parametrize(
    ("factory", "keys", "expected_names"),
    [
        ("FrozenEncoder", {"embedding_dim": 2}, ("code",)),
        ("DetachedWeights", {}, ("code",)),
        ("ClampedInputs", {}, ()),
        ("Autoencoder", {}, ()),
    ],
)
def test_column_stays_untrained_if_a_module_freezes_its_weights(
    tmp_path, source_path, factory, keys, expected_names
):
    module = {"type": "torch", "factory": f"frozen_encoder:{factory}", "out_features": 8}
    job = {"data": {"categorical": {"code": {"buckets": 50, **keys}}}}
    for name, code, warm_start in ("first", None, None), ("second", "b", "../first/run"):
        model = {"warm_start": f"{warm_start}/model.safetensors"} if warm_start else {}
        table = create_table(600).append_column("code", pa.array([code] * 600, pa.string()))
        changes = {"model": model | {"silo": [module]}}
        workspace = create_workspace(tmp_path / name, job=job | changes, table=table)
        train_tensors(workspace, steps=2)
    statistics = read_model(workspace.run_directory / "model.safetensors").statistics
    assert statistics.untrained_columns == expected_names


@pytest.mark.parametrize("optimizer_type", ["sgd", "adamw"])
@pytest.mark.parametrize("factory", ["FrozenEncoder", "EvaluationScale"])
def test_no_optimizer_decays_a_detached_or_evaluation_only_parameter(
    tmp_path, source_path, factory, optimizer_type
):
    module = {"type": "torch", "factory": f"frozen_encoder:{factory}", "out_features": 8}
    optimizer = {"type": optimizer_type, "lr": 0.05, "weight_decay": 0.1}
    job = {"model": {"silo": [module]}, "training": {"optimizer": optimizer}}
    assert train_tensors(create_workspace(tmp_path, job=job))["silo.0.scale"].tolist() == [1]


@pytest.mark.parametrize("class_name", ["LogEncoder", "ReciprocalEncoder"], ids=["nan", "infinite"])
def test_row_with_a_non_finite_module_output_gets_no_score_and_no_metric(
    tmp_path, source_path, class_name
):
    factory = f"frozen_encoder:{class_name}"
    model = {"silo": [{"type": "torch", "factory": factory, "out_features": 1}], "server": []}
    workspace = create_workspace(tmp_path, job={"data": {"standardize": False}, "model": model})
    train_tensors(workspace, steps=2)
    table = create_table(2, seed=1).drop_columns("f0").append_column("f0", pa.array([0.0, -30.0]))
    pyarrow.parquet.write_table(table, rows_path := tmp_path / "rows.parquet")
    with pytest.raises(DataError, match="row 2: the model's output is not finite"):
        api.predict_file(
            workspace.run_directory, rows_path, tmp_path / "scores.csv", factories=[factory]
        )
    api.export_model(workspace.run_directory, tmp_path / "model.onnx", factories=[factory])
    rows = np.array([[1.0, 0, 0, 0], [1.0, -30, 0, 0]])
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    assert session.run(["is_valid"], {"numeric": rows})[0].tolist() == [True, False]
    write_silos(workspace.data_directory / "validation", table, [2])
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert "validation" not in api.train_reference(*paths, steps=2)
    assert not (workspace.run_directory / "bank-metrics.json").exists()
