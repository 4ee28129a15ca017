"""Whole training runs of both references against PyTorch float64 autograd."""

import numpy as np
import pyarrow as pa
import pytest
from sklearn.metrics import roc_auc_score

from duotrain.config.job_file import load_job
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import read_model
from duotrain.nn.server.scales import get_weight_fraction_bits
from duotrain.reference.fixed_point import CentralRun, run_reference
from duotrain.reference.float64 import FloatRun
from support.cluster_harness import create_table, write_job, write_silos
from support.relu_replay import ReluReplay
from support.torch_oracle import OracleData, OracleRun, TorchModel, compute_distance

RELU, LAYER_NORM = {"type": "relu"}, {"type": "layer_norm"}
GELU = {"type": "gelu"}
MODULE = {"type": "torch", "factory": "support.torch_modules:ResidualBlock", "out_features": 8}
CATEGORICAL = {
    "merchant": {"buckets": 32, "embedding_dim": 3},
    "channel": {"values": ["pos", "web"]},
}
ADAM = {"type": "adam", "lr": 0.003}
ROW_COUNTS = (2000, 999, 1)


def create_layers(*items):
    """Replace each integer with a linear layer of that width."""
    return [{"type": "linear", "out_features": x} if isinstance(x, int) else x for x in items]


def create_cut(layers, index):
    return {"model": {"silo": layers[:index], "server": layers[index:]}}


DEEP_LAYERS = create_layers(12, RELU, 10, RELU, 8, RELU, 1)
UNBIASED = {"type": "linear", "out_features": 6, "bias": False}
THREE_CLASSES = {"server": create_layers(6, RELU, 3)}
HEAVY_WEIGHT = {"loss": {"type": "bce", "pos_weight": 1000.0}}
RESIDUAL = {
    "type": "residual",
    "layers": create_layers(LAYER_NORM, 24, GELU, {"type": "dropout", "p": 0.2}, 12),
}
CASES = {
    **{f"cut_{index}": create_cut(DEEP_LAYERS, index) for index in range(len(DEEP_LAYERS) + 1)},
    "no_bias": create_cut(create_layers(UNBIASED, RELU, UNBIASED, RELU, 1), 2),
    "categorical": {"data": {"categorical": CATEGORICAL}},
    "dropout": {"model": {"silo": create_layers(16, RELU, {"type": "dropout", "p": 0.2})}},
    "layer_norm": {"model": {"silo": create_layers(16, LAYER_NORM, RELU)}},
    "bins": {"data": {"bins": 6, "categorical": CATEGORICAL}},
    "bins_without_silo_layers": {"data": {"bins": 7}, "model": {"silo": []}},
    "bins_before_module": {"data": {"bins": 3}, "model": {"silo": [MODULE]}},
    "gelu": {"model": {"silo": create_layers(16, GELU, 8, GELU)}},
    "residual": {"model": {"silo": create_layers(12, RESIDUAL, RESIDUAL, GELU)}},
    "residual_before_module": {"model": {"silo": create_layers(12, RESIDUAL, MODULE)}},
    "row_weights": {"data": {"weight": "weight"}},
    "row_weights_and_class_weights": {
        "data": {"weight": "weight", "categorical": CATEGORICAL},
        "model": {"loss": {"type": "bce", "pos_weight": 5.0}},
    },
    "row_weights_without_server_layers": {"data": {"weight": "weight"}}
    | create_cut(DEEP_LAYERS, len(DEEP_LAYERS)),
    "row_weights_focal": {"data": {"weight": "weight"}, "model": {"loss": {"type": "focal"}}},
    "row_weights_mse": {
        "data": {"label": "target", "weight": "weight"},
        "model": {"silo": [], "loss": {"type": "mse"}},
    },
    "row_weights_cross_entropy": {
        "data": {"label": "category", "weight": "weight"},
        "model": THREE_CLASSES | {"loss": {"type": "cross_entropy", "weight": [1.0, 2.0, 4.0]}},
    },
    "row_weights_adam_without_relu": {
        "data": {"weight": "weight"},
        "model": {"silo": create_layers(8, GELU), "server": create_layers(4, 1)},
        "training": {"optimizer": ADAM},
    },
    "module": {"model": {"silo": [MODULE]}, "data": {"categorical": CATEGORICAL}},
    "frozen_silo": {
        "data": {"categorical": CATEGORICAL},
        "model": {"freeze_silo": True},
        "training": {"max_grad_norm": 0.2, "optimizer": ADAM | {"weight_decay": 0.01}},
    },
    "frozen_embeddings_only": {
        "data": {"categorical": CATEGORICAL},
        "model": {"silo": [], "freeze_silo": True},
    },
    "not_standardized": {"data": {"standardize": False}},
    "pos_weight": {"model": {"loss": {"type": "bce", "pos_weight": 5.0}}},
    "focal": {"model": {"loss": {"type": "focal"}}},
    "mse": {"data": {"label": "target"}, "model": {"loss": {"type": "mse"}}},
    "cross_entropy": {
        "data": {"label": "category"},
        "model": THREE_CLASSES | {"loss": {"type": "cross_entropy", "weight": [1.0, 2.0, 4.0]}},
    },
    "plain_sgd": {"training": {"optimizer": {"type": "sgd", "lr": 0.2}}},
    "nesterov": {
        "training": {
            "optimizer": {
                "type": "sgd", "lr": 0.05, "momentum": 0.8, "nesterov": True, "weight_decay": 0.01
            }
        }
    },
    "adam": {"training": {"optimizer": ADAM | {"weight_decay": 0.01}}},
    "adam_headroom": {"model": HEAVY_WEIGHT, "training": {"optimizer": ADAM}},
    "adam_headroom_layer_norm": {
        "data": {"categorical": CATEGORICAL},
        "model": HEAVY_WEIGHT | {"silo": create_layers(16, LAYER_NORM, RELU)},
        "training": {"optimizer": ADAM},
    },
    "adamw": {"training": {"optimizer": ADAM | {"type": "adamw", "weight_decay": 0.1}}},
    "adopt": {"training": {"optimizer": {"type": "adopt", "eps": 1e-3, "root_interval": 2}}},
    "warmup": {"training": {"schedule": {"warmup_steps": 8}}},
    "linear": {"training": {"schedule": {"type": "linear", "end_factor": 0.2}}},
    "cosine": {"training": {"schedule": {"type": "cosine", "warmup_steps": 5, "end_factor": 0.1}}},
    "clipping": {"training": {"max_grad_norm": 0.2}},
    "clipped_adam": {"training": {"max_grad_norm": 0.2, "optimizer": ADAM}},
}  # fmt: skip


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    table = create_table(sum(ROW_COUNTS))
    target = table["f0"].to_numpy() * table["f1"].to_numpy() + table["f2"].to_numpy()
    table = table.append_column("target", pa.array(target))
    table = table.append_column("category", pa.array(np.digitize(target, [-0.5, 1.0])))
    table = table.append_column("weight", pa.array(np.arange(len(table)) % 7 * 0.45))
    table = table.append_column("small_weight", pa.array(table["weight"].to_numpy() / 21))
    write_silos(directory, table, ROW_COUNTS)
    return directory


def create_job(directory, overrides):
    """A large batch keeps the effect of one ReLU whose sign a rounding changes small."""
    training = {"batch_size": 512} | overrides.get("training", {})
    write_job(directory / "job.toml", overrides | {"training": training})
    return load_job(directory / "job.toml")


def train_model(run_type, job, data_directory, output_directory, steps=None):
    result = run_reference(job, data_directory, output_directory, steps, run_type=run_type)
    return read_model(output_directory / "model.safetensors").tensors, result


@pytest.mark.parametrize("run_type", [CentralRun, FloatRun])
@pytest.mark.parametrize("name", CASES)
def test_training_follows_pytorch(name, run_type, data_directory, tmp_path):
    job = create_job(tmp_path, CASES[name])
    expected = OracleRun(job, OracleData(job, data_directory)).train_until(job.training.steps)
    tensors, _ = train_model(run_type, job, data_directory, tmp_path)
    trained_distance = compute_distance(TorchModel(job).get_tensors(), expected)
    tolerance = 2e-3 if run_type is CentralRun else 1e-5
    assert compute_distance(tensors, expected) < tolerance * trained_distance


PRIVATE_MODEL = {"silo": [], "server": create_layers(16, RELU, 1)}
WEIGHTS, SMALL_WEIGHTS = {"weight": "weight"}, {"weight": "small_weight"}


@pytest.mark.parametrize(
    ("data", "model", "warm_step_count", "tolerance"),
    [
        (WEIGHTS, {}, 0, 2e-4),
        (SMALL_WEIGHTS, PRIVATE_MODEL | {"loss": {"type": "focal"}}, 0, 2e-3),
        (WEIGHTS, PRIVATE_MODEL, 300, 2e-3),
        (WEIGHTS | {"bins": 32}, PRIVATE_MODEL, 300, 2e-3),
        (
            WEIGHTS | {"bins": 256, "label": "target"},
            PRIVATE_MODEL | {"loss": {"type": "mse"}},
            0,
            5e-4,
        ),
    ],
)
def test_adam_with_row_weights_follows_pytorch_with_equal_relu_signs(
    data, model, warm_step_count, tolerance, data_directory, tmp_path, monkeypatch
):
    training, initial = {"optimizer": ADAM}, None
    if warm_step_count:
        overrides = {
            "data": data,
            "model": model,
            "training": training | {"steps": warm_step_count},
        }
        first_directory = tmp_path / "first"
        first_job = create_job(first_directory, overrides)
        initial, _ = train_model(FloatRun, first_job, data_directory, first_directory)
        model = model | {"warm_start": str(first_directory / "model.safetensors")}
    job = create_job(tmp_path, {"data": data, "model": model, "training": training})
    replay = ReluReplay(monkeypatch)
    tensors, _ = train_model(CentralRun, job, data_directory, tmp_path)
    oracle = OracleRun(job, OracleData(job, data_directory), tensors=initial)
    replay.attach_to(oracle.model)
    *history, expected = map(oracle.train_until, range(job.training.steps + 1))
    trained_distance = compute_distance(history[0], expected)
    assert compute_distance(tensors, expected) < tolerance * trained_distance
    # Every forward pass has weights within the same tolerance, plus half a unit of rounding.
    half_unit = 2.0 ** -(get_weight_fraction_bits(job) + 1)
    for step, step_expected in enumerate(history, start=1):
        shifted = {name: tensor + half_unit for name, tensor in step_expected.items()}
        limit = tolerance * trained_distance + compute_distance(shifted, step_expected)
        assert compute_distance(replay.step_tensors[step], step_expected) < limit
    # At those weights, only an input within its rounding error of 0 has another sign.
    for magnitude, bound in replay.switched_inputs:
        assert magnitude < min(bound, 2**-13 * job.data.input_width**0.5)


def test_weighted_adam_with_every_layer_on_shares_follows_pytorch(data_directory, tmp_path):
    """Some gradients are below this plan's resolution of 5e-7, and Adam normalizes them too."""
    model = HEAVY_WEIGHT | {"silo": [], "server": DEEP_LAYERS}
    job = create_job(tmp_path, {"model": model, "training": {"optimizer": ADAM}})
    expected = OracleRun(job, OracleData(job, data_directory)).train_until(job.training.steps)
    tensors, _ = train_model(CentralRun, job, data_directory, tmp_path)
    trained_distance = compute_distance(TorchModel(job).get_tensors(), expected)
    assert compute_distance(tensors, expected) < 2e-2 * trained_distance


@pytest.mark.parametrize("run_type", [CentralRun, FloatRun])
def test_warm_start_and_validation_follow_pytorch(run_type, data_directory, tmp_path):
    data = {"validation_fraction": 0.4, "categorical": CATEGORICAL, "stable_inputs": True}
    overrides = {"data": data}
    first_tensors, _ = train_model(
        run_type, create_job(tmp_path, overrides), data_directory, tmp_path
    )
    job = create_job(tmp_path, overrides | {"model": {"warm_start": "model.safetensors"}})
    tensors, result = train_model(run_type, job, data_directory, tmp_path / "second")
    oracle = OracleRun(job, OracleData(job, data_directory), tensors=first_tensors)
    assert compute_distance(tensors, oracle.train_until(job.training.steps)) < 2e-4
    logits, labels = oracle.data.score_holdout(oracle.model)
    expected_loss = np.logaddexp(0, (1 - 2 * labels) * logits[:, 0]).mean()
    assert result["validation"]["loss"] == pytest.approx(expected_loss, rel=1e-3)
    assert result["validation"]["roc_auc"] == pytest.approx(roc_auc_score(labels, logits), abs=2e-3)


@pytest.mark.parametrize("run_type", [CentralRun, FloatRun])
def test_divergence_is_refused_and_writes_no_model(run_type, data_directory, tmp_path):
    training = {"optimizer": {"type": "sgd", "lr": 10.0}}
    model = {"silo": create_layers(8), "server": create_layers(1), "loss": {"type": "mse"}}
    job = create_job(tmp_path, {"model": model, "training": training})
    with pytest.raises(RangeError, match="lower lr"):
        run_reference(job, data_directory, tmp_path, run_type=run_type)
    assert not (tmp_path / "model.safetensors").exists()


def test_benchmark_job_is_within_tolerance_after_100_steps(tmp_path):
    write_synthetic(tmp_path, silo_count=14, row_count=100_000)
    job, data_directory = load_job(tmp_path / "job.toml"), tmp_path / "data"
    tensors, _ = train_model(CentralRun, job, data_directory, tmp_path, steps=100)
    expected = OracleRun(job, OracleData(job, data_directory)).train_until(100)
    assert compute_distance(tensors, expected) <= 2e-4
