"""A column that was null throughout training does not move a score, and every other column does."""

import dataclasses

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.data.statistics import Statistics
from duotrain.inference.export import export_model
from duotrain.inference.predict import predict_file
from duotrain.inference.untrained_columns import neutralize_untrained_columns
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model, save_model
from support.cluster_harness import Workspace, write_job

ROW_COUNT = 200
OPTIMIZERS = [
    {"type": "sgd", "lr": 0.05, "momentum": 0.9, "weight_decay": 0.0},
    {"type": "sgd", "lr": 0.05, "momentum": 0.9, "weight_decay": 0.01},
    {"type": "adamw", "lr": 0.01, "weight_decay": 0.1},
]
COLUMNS = {
    "age": [None, 3.0, -1.0],
    "channel": [None, "pos", "web"],
    "shop": [None, "7", "x"],
}


def train_model(
    directory, optimizer, has_silo_layers, null_names, steps=20, seed=7, bin_count=0, **model
):
    generator = np.random.default_rng(0)
    columns = {
        name: [
            values[0 if name in null_names else i] for i in generator.integers(3, size=ROW_COUNT)
        ]
        for name, values in COLUMNS.items()
    }
    columns |= {"amount": generator.normal(size=ROW_COUNT), "is_fraud": np.arange(ROW_COUNT) % 2}
    (directory / "data").mkdir(parents=True)
    pyarrow.parquet.write_table(pa.table(columns), directory / "data/bank.parquet")
    shop = {"buckets": 8} | ({"embedding_dim": 2} if has_silo_layers else {})
    data = {"numeric": ["amount", "age"], "log1p": [], "standardize": False, "bins": bin_count}
    data["categorical"] = {"channel": {"values": ["pos", "web"]}, "shop": shop}
    model |= {} if has_silo_layers else {"silo": []}
    job_path = directory / "job.toml"
    write_job(
        job_path, {"seed": seed, "data": data, "model": model, "training": {"optimizer": optimizer}}
    )
    api.train_reference(job_path, directory / "data", directory, steps=steps)
    return directory / MODEL_FILE_NAME


def remove_column_record(model_path):
    """Leave the statistics that releases before model format 3 stored."""
    statistics = Statistics(np.zeros(2), np.ones(2))
    save_model(model_path, dataclasses.replace(read_model(model_path), statistics=statistics))


def list_neutralized_columns(model_path):
    return neutralize_untrained_columns(read_model(model_path)).statistics.untrained_columns


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("has_silo_layers", [True, False])
@pytest.mark.parametrize("optimizer", OPTIMIZERS)
def test_untrained_columns_do_not_move_a_score(
    tmp_path, caplog, optimizer, has_silo_layers, has_record
):
    model_path = train_model(tmp_path, optimizer, has_silo_layers, COLUMNS)
    if not has_record:
        remove_column_record(model_path)
    check_ignored_columns(model_path, tmp_path, caplog)


@pytest.mark.parametrize("has_silo_layers", [True, False])
def test_bins_of_untrained_columns_do_not_move_a_score(tmp_path, caplog, has_silo_layers):
    model_path = train_model(tmp_path, OPTIMIZERS[0], has_silo_layers, COLUMNS, bin_count=4)
    check_ignored_columns(model_path, tmp_path, caplog)


@pytest.mark.parametrize("case", ["adam_with_decay", "layer_norm", "warm_start", "old_warm_start"])
def test_untrained_columns_are_ignored_whatever_their_weights(tmp_path, caplog, case):
    optimizer, options = OPTIMIZERS[0], {}
    if case == "adam_with_decay":
        optimizer = {"type": "adam", "lr": 0.01, "weight_decay": 0.1}
    elif case == "layer_norm":
        options = {"silo": [{"type": "layer_norm"}, {"type": "linear", "out_features": 8}]}
    else:
        earlier_path = train_model(tmp_path / "earlier", optimizer, True, COLUMNS)
        if case == "old_warm_start":
            remove_column_record(earlier_path)
        options = {"seed": 8, "warm_start": str(earlier_path)}
    model_path = train_model(tmp_path, optimizer, True, COLUMNS, **options)
    check_ignored_columns(model_path, tmp_path, caplog)


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("operation", ["predict", "onnx", "safetensors", "warm_start"])
def test_model_of_release_0_1_0_gets_a_warning_about_untrained_columns(
    tmp_path, caplog, operation, has_record
):
    """After a first `layer_norm`, the weights do not show which columns were null."""
    options = {"silo": [{"type": "layer_norm"}, {"type": "linear", "out_features": 8}]}
    model_path = train_model(tmp_path, OPTIMIZERS[0], True, COLUMNS, **options)
    if not has_record:
        remove_column_record(model_path)
    if operation == "predict":
        predict_file(model_path, tmp_path / "data/bank.parquet", tmp_path / "scores.csv")
    elif operation == "warm_start":
        options["warm_start"] = str(model_path)
        train_model(tmp_path / "later", OPTIMIZERS[0], True, COLUMNS, **options)
    else:
        export_model(model_path, tmp_path / f"exported.{operation}")
    assert caplog.text.count("its values can move the scores") == (0 if has_record else 1)


def test_column_counts_as_trained_if_any_run_of_a_warm_start_had_values(tmp_path):
    earlier_path = train_model(tmp_path / "earlier", OPTIMIZERS[0], True, ["age", "channel"])
    model_path = train_model(
        tmp_path, OPTIMIZERS[0], True, ["channel", "shop"], warm_start=str(earlier_path)
    )
    assert list_neutralized_columns(model_path) == ("channel",)
    assert read_model(model_path).statistics.std.tolist() == [1, 1]


@pytest.mark.parametrize("has_record", [True, False])
def test_trained_weight_near_its_initial_value_is_applied(tmp_path, has_record):
    server = [{"type": "linear", "out_features": 1}]
    initial = read_model(train_model(tmp_path / "0", OPTIMIZERS[1], False, (), 0, server=server))
    model = read_model(model_path := train_model(tmp_path, OPTIMIZERS[1], False, (), server=server))
    weight = initial.tensors["server.0.weight"][0, 1] + 2**-17
    model.tensors["server.0.weight"][0, 1] = weight
    save_model(model_path, model)
    if not has_record:
        remove_column_record(model_path)
    (tmp_path / "input.csv").write_text("amount,age,channel,shop\n1,0,pos,7\n1,1,pos,7\n")
    predict_file(model_path, tmp_path / "input.csv", tmp_path / "scores.parquet")
    scores = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
    assert np.diff(np.log(scores / (1 - scores))).item() == pytest.approx(weight)


@pytest.mark.cluster
def test_untrained_columns_do_not_move_the_validation_metrics(tmp_path):
    train_model(tmp_path, OPTIMIZERS[0], True, COLUMNS)
    workspace = Workspace(tmp_path / "job.toml", tmp_path / "data", tmp_path / "run")
    (tmp_path / "data/validation").mkdir()

    def write_validation_file(columns):
        table = pa.table(columns | {"amount": [1.0] * 3, "is_fraud": [0, 1, 1]})
        pyarrow.parquet.write_table(table, tmp_path / "data/validation/bank.parquet")

    write_validation_file({name: [None] * 3 for name in COLUMNS})
    expected = workspace.run_reference()
    write_validation_file(COLUMNS)
    assert workspace.run_reference() == expected
    assert workspace.run_cluster(silo_process_count=2)["validation"] == expected["validation"]


def check_ignored_columns(model_path, tmp_path, caplog):
    input_path, scores_path = tmp_path / "input.parquet", tmp_path / "scores.parquet"
    pyarrow.parquet.write_table(pa.table(COLUMNS | {"amount": [1.0] * 3}), input_path)
    predict_file(model_path, input_path, scores_path)
    null_score, *scores = pyarrow.parquet.read_table(scores_path)["score"].to_pylist()
    assert all(repr(name) in caplog.text for name in COLUMNS)
    assert "amount" not in caplog.text
    export_model(model_path, tmp_path / "model.onnx")
    inputs = {"numeric": np.array([[1.0, 3.0]]), "categorical": np.array([["pos", "7"]], object)}
    (exported,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(["scores"], inputs)
    assert [*scores, exported[0, 0]] == pytest.approx([null_score] * 3, abs=1e-12)


@pytest.mark.parametrize("steps", [0, 1, 20])
@pytest.mark.parametrize("has_silo_layers", [True, False])
@pytest.mark.parametrize("optimizer", OPTIMIZERS)
def test_columns_with_values_keep_their_weights(tmp_path, optimizer, has_silo_layers, steps):
    model_path = train_model(tmp_path, optimizer, has_silo_layers, (), steps)
    expected_digest = compute_model_digest(read_model(model_path).tensors)
    for has_record in True, False:
        if not has_record:
            remove_column_record(model_path)
        model = neutralize_untrained_columns(read_model(model_path))
        assert model.statistics.untrained_columns == ()
        assert compute_model_digest(model.tensors) == expected_digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.1.0 did not record them")
def test_untrained_columns_of_release_0_1_0_are_found_before_a_layer_norm(tmp_path):
    options = {"silo": [{"type": "layer_norm"}, {"type": "linear", "out_features": 8}]}
    model_path = train_model(tmp_path, OPTIMIZERS[0], True, COLUMNS, **options)
    remove_column_record(model_path)
    assert set(list_neutralized_columns(model_path) or ()) == set(COLUMNS)


def test_null_and_populated_column_can_train_equal_weights_before_a_layer_norm(tmp_path):
    """So the weights cannot replace the record that release 0.1.0 omitted."""
    first, second, offsets = np.random.default_rng(0).integers(-9, 9, (3, ROW_COUNT)).astype(float)
    null_columns = {"a": first, "b": second, "age": pa.nulls(ROW_COUNT, pa.float64())}
    shifted_columns = {"a": first + offsets, "b": second + offsets, "age": offsets}
    data = {"numeric": ["a", "b", "age"], "log1p": [], "standardize": False, "categorical": {}}
    layers = [{"type": "layer_norm"}, {"type": "linear", "out_features": 8}]
    write_job(tmp_path / "job.toml", {"data": data, "model": {"silo": layers}})
    models = []
    for index, columns in enumerate([null_columns, shifted_columns]):
        (directory := tmp_path / str(index) / "data").mkdir(parents=True)
        table = pa.table(columns | {"is_fraud": (first > second).astype(int)})
        pyarrow.parquet.write_table(table, directory / "bank.parquet")
        api.train_reference(tmp_path / "job.toml", directory, directory.parent, steps=20)
        models.append(read_model(directory.parent / MODEL_FILE_NAME))
    assert [model.statistics.untrained_columns for model in models] == [("age",), ()]
    assert len({compute_model_digest(model.tensors) for model in models}) == 1
