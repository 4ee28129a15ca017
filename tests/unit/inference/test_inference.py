"""The model file, its exports and `predict`: ONNX Runtime and PyTorch must agree with it."""

import json
import os
import threading

import msgspec
import numpy as np
import onnx
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
import safetensors.numpy
import safetensors.torch
import torch

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.data.categories import CategoryEncoder
from duotrain.data.readers import csv_rows, reader
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError, DataError, StorageError
from duotrain.inference.export import export_model
from duotrain.inference.predict import iterate_scores, predict_file
from duotrain.model_file import (
    FORMAT_VERSION,
    compute_model_digest,
    read_model,
    write_model,
    write_result,
)
from duotrain.training.continued_runs.warm_start import read_warm_start
from support.torch_oracle import TorchModel

ROW_COUNT = 1300
NUMERIC = 'numeric = ["score", "amount"]\nlog1p = ["amount"]'
CATEGORICAL = """
    categorical.merchant = { buckets = 101, embedding_dim = 4 }
    categorical.channel = { values = ["pos", "web", "007"] }
"""
LAYERS = """
    { type = "linear", out_features = 9 }, { type = "layer_norm" }, { type = "relu" },
    { type = "dropout" }, { type = "linear", out_features = 6, bias = false },
"""
GELU = '{ type = "gelu" }'
RESIDUAL = f'{{ type = "residual", layers = [{GELU}, {LAYERS}] }}'
MODULE = '{ type = "torch", factory = "support.torch_modules:ResidualBlock", out_features = 5 }'
FACTORIES = ["support.torch_modules:ResidualBlock"]
JOBS = {
    "mixed": {},
    "numeric_only": {"columns": NUMERIC, "silo": "", "loss": "focal"},
    "categorical_only": {"columns": CATEGORICAL, "loss": "mse"},
    "regression": {"loss": "mse", "loss_keys": ", target_mean = 3, target_std = 0.5"},
    "multiclass": {"loss": "cross_entropy", "output_width": 3},
    "bins": {"columns": f"bins = 7\n{NUMERIC}{CATEGORICAL}"},
    "bins_without_silo_layers": {"columns": f"bins = 24\n{NUMERIC}", "silo": ""},
    "module_after_bins": {"columns": f"bins = 3\n{NUMERIC}{CATEGORICAL}", "silo": MODULE},
    "gelu": {"silo": f"{GELU}, {LAYERS} {GELU}"},
    "residual": {"silo": LAYERS + RESIDUAL},
    "module_after_residual": {"silo": f"{LAYERS} {RESIDUAL}, {MODULE}"},
    "module": {"silo": LAYERS + MODULE},
}


def create_job(
    columns=NUMERIC + CATEGORICAL, silo=LAYERS, loss="bce", output_width=1, loss_keys=""
):
    return parse_job(f"""
        model.silo = [{silo}]
        model.server = [{{ type = "linear", out_features = {output_width} }}]
        model.loss = {{ type = "{loss}"{loss_keys} }}
        training = {{ batch_size = 8, steps = 100 }}
        [data]
        label = "is_fraud"
        {columns}
    """)


def write_random_model(path, job):
    generator = np.random.default_rng(0)
    tensors = {
        name: np.asarray(tensor + generator.normal(scale=0.2, size=tensor.shape))
        for name, tensor in TorchModel(job).get_tensors().items()
    }
    statistics = Statistics(*generator.uniform(0.5, 2, size=(2, len(job.data.numeric))))
    write_model(path, job, tensors, statistics, 40)
    return tensors, statistics


@pytest.fixture
def model_path(tmp_path):
    write_random_model(tmp_path / "model.safetensors", create_job())
    return tmp_path / "model.safetensors"


@pytest.fixture
def table():
    generator = np.random.default_rng(1)
    is_null = generator.random((4, ROW_COUNT)) < 0.1
    merchants = [f"café {index}" for index in generator.integers(500, size=ROW_COUNT)]
    columns = {
        "merchant": np.array(merchants),
        "amount": generator.standard_cauchy(ROW_COUNT) * 100,
        "channel": generator.choice(["pos", "web", "007", "7", "unlisted"], ROW_COUNT),
        "score": generator.normal(size=ROW_COUNT),
    }
    pairs = zip(columns.items(), is_null, strict=True)
    return pa.table({name: pa.array(values, mask=mask) for (name, values), mask in pairs})


def predict_table(model_path, table):
    data_path, output_path = (model_path.with_name(f"{stem}.parquet") for stem in ("in", "out"))
    pyarrow.parquet.write_table(table, data_path)
    assert predict_file(model_path, data_path, output_path, FACTORIES) == len(table)
    row_numbers, *scores = pyarrow.parquet.read_table(output_path).columns
    assert row_numbers.to_pylist() == list(range(1, len(table) + 1))
    return np.column_stack(scores)


@pytest.mark.parametrize("name", JOBS)
def test_onnx_runtime_agrees_with_predict(name, tmp_path, table):
    model_path, onnx_path = tmp_path / "model.safetensors", tmp_path / "model.onnx"
    write_random_model(model_path, create_job(**JOBS[name]))
    export_model(model_path, onnx_path, FACTORIES)
    onnx.checker.check_model(onnx_path, full_check=True)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(onnx_path, options)
    metadata, inputs = session.get_modelmeta().custom_metadata_map, {}
    if names := json.loads(metadata["numeric_columns"]):
        inputs["numeric"] = np.column_stack([table[name] for name in names])
    if names := json.loads(metadata["categorical_columns"]):
        inputs["categorical"] = np.column_stack([table[name].fill_null("") for name in names])
    (scores,) = session.run(["scores"], inputs)
    tolerance = 1e-5 if name == "module" else 1e-9
    np.testing.assert_allclose(scores, predict_table(model_path, table), rtol=0, atol=tolerance)


@pytest.mark.parametrize("name", JOBS)
def test_pytorch_agrees_with_predict(name, tmp_path, table):
    job = create_job(**JOBS[name])
    model_path, export_path = tmp_path / "model.safetensors", tmp_path / "export.safetensors"
    _, statistics = write_random_model(model_path, job)
    export_model(model_path, export_path)
    numeric = np.empty((ROW_COUNT, len(job.data.numeric)))
    for index, column_name in enumerate(job.data.numeric):
        values = table[column_name].to_numpy()
        is_plain = column_name not in job.data.log1p
        numeric[:, index] = values if is_plain else np.sign(values) * np.log1p(np.abs(values))
    categories = np.empty((ROW_COUNT, len(job.data.categorical)), dtype=np.int64)
    for index, (column_name, spec) in enumerate(sorted(job.data.categorical.items())):
        categories[:, index] = CategoryEncoder(spec).encode_cells(table[column_name].to_pylist())
    oracle = TorchModel(job, safetensors.torch.load_file(export_path))
    with torch.no_grad():
        logits = oracle(np.nan_to_num((numeric - statistics.mean) / statistics.std), categories)
    expected = {
        "multiclass": logits.softmax(dim=1),
        "categorical_only": logits,
        "regression": 3 + 0.5 * logits,
    }
    scores = predict_table(model_path, table)
    np.testing.assert_allclose(scores, expected.get(name, logits.sigmoid()), rtol=0, atol=2e-5)


def test_csv_and_parquet_give_the_same_scores(model_path, table, tmp_path):
    pyarrow.csv.write_csv(table.append_column("id", [range(ROW_COUNT)]), tmp_path / "in.csv")
    predict_file(model_path, tmp_path / "in.csv", tmp_path / "new" / "out.csv")
    output = pyarrow.csv.read_csv(tmp_path / "new" / "out.csv")
    assert output.column_names == ["row", "score"]
    np.testing.assert_allclose(output["score"], predict_table(model_path, table)[:, 0], rtol=1e-12)


@pytest.mark.parametrize("link_name", ["month=1", "month=1/part.parquet"])
def test_scores_do_not_replace_a_linked_part_file(model_path, tmp_path, link_name):
    (part_path := tmp_path / "export/month=1/part.parquet").parent.mkdir(parents=True)
    table = pa.table({"score": [1], "amount": [2], "merchant": ["a"], "channel": ["b"]})
    pyarrow.parquet.write_table(table, part_path)
    (link_path := tmp_path / "table" / link_name).parent.mkdir(parents=True)
    link_path.symlink_to(tmp_path / "export" / link_name)
    for output_path in part_path, tmp_path / "table/month=1/part.parquet":
        with pytest.raises(ConfigError, match="would replace the data file"):
            predict_file(model_path, tmp_path / "table", output_path)
    assert pyarrow.parquet.ParquetFile(part_path).read() == table


def test_failed_prediction_changes_no_file(model_path, tmp_path):
    data_path, output_path = tmp_path / "in.csv", tmp_path / "out.csv"
    data_path.write_text("score,amount,merchant,channel\n1,2,a,b\n1,many,a,b\n")
    output_path.write_text("earlier scores")
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    with pytest.raises(DataError, match="column 'amount'"):
        predict_file(model_path, data_path, output_path)
    with pytest.raises(ConfigError, match="would replace the data file"):
        predict_file(model_path, data_path, data_path)
    with pytest.raises(ConfigError, match=r"end its name in \.csv or \.parquet"):
        predict_file(model_path, data_path, tmp_path / "out.xlsx")
    with pytest.raises(ConfigError, match=r"end its name in \.safetensors or \.onnx"):
        export_model(model_path, tmp_path / "model.pt")
    with pytest.raises(StorageError):
        export_model(model_path, data_path / "model.onnx")
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_closing_suspended_scores_ends_the_threads_without_a_join(model_path, table, monkeypatch):
    """After an error, the garbage collector can close them inside `Thread.start`."""
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 64)
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 4096)
    pyarrow.csv.write_csv(table, data_path := model_path.with_name("in.csv"))
    earlier_threads, joined_threads = set(threading.enumerate()), []
    next(scores := iterate_scores(read_model(model_path), data_path))
    threads = set(threading.enumerate()) - earlier_threads
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "join", lambda thread: joined_threads.append(thread))
        scores.close()
    assert threads
    assert not threads.intersection(joined_threads)
    for thread in threads:
        thread.join()


def replace_warm_start(job, path):
    model_spec = msgspec.structs.replace(job.model, warm_start=str(path))
    return msgspec.structs.replace(job, model=model_spec)


def test_model_file_round_trips_and_its_bytes_are_the_same_at_every_silo(tmp_path):
    job, paths = create_job(**JOBS["module"]), [tmp_path / "first", tmp_path / "second"]
    tensors, statistics = write_random_model(paths[0], job)
    write_random_model(paths[1], replace_warm_start(job, "/local/path"))
    assert paths[0].read_bytes() == paths[1].read_bytes()
    model = read_model(paths[0])
    assert (model.job, model.step) == (job, 40)
    np.testing.assert_equal(model.tensors, tensors)
    assert {name: tensor.shape for name, tensor in model.tensors.items()} == {
        name: tensor.shape for name, tensor in tensors.items()
    }
    np.testing.assert_equal(model.statistics.mean, statistics.mean)
    np.testing.assert_equal(model.statistics.std, statistics.std)


def test_digest_covers_names_shapes_and_values_but_not_order_or_strides():
    matrix, vector = np.arange(6.0).reshape(2, 3), np.ones(2)
    expected = compute_model_digest({"a": matrix, "b": vector})
    assert compute_model_digest({"b": vector, "a": np.asfortranarray(matrix)}) == expected
    assert compute_model_digest({"a": matrix, "c": vector}) != expected
    assert compute_model_digest({"a": matrix.reshape(3, 2), "b": vector}) != expected
    assert compute_model_digest({"a": matrix, "b": np.nextafter(vector, 2)}) != expected


def replace_format_version(content, version):
    template = b'format_version\\":%d'
    assert content.count(template % FORMAT_VERSION) == 1
    return content.replace(template % FORMAT_VERSION, template % version)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda content: content[:-9], "cannot read the model"),
        (lambda content: b"", "cannot read the model"),
        (lambda content: content[:-9] + bytes(9), "do not match its digest"),
        (
            lambda content: replace_format_version(content, FORMAT_VERSION + 1),
            f"model format {FORMAT_VERSION + 1}",
        ),
        (lambda content: replace_format_version(content, 1), "its checksum"),
        (lambda content: safetensors.numpy.save({"a": np.ones(1)}), "no duotrain metadata"),
    ],
)
def test_damaged_or_foreign_model_file_is_refused(model_path, damage, message):
    model_path.write_bytes(damage(model_path.read_bytes()))
    with pytest.raises(ConfigError, match=message):
        read_model(model_path)


def rewrite_metadata(path, update):
    with safetensors.safe_open(path, framework="numpy") as file:
        document = json.loads(file.metadata()["duotrain"])
    update(document)
    tensors = safetensors.numpy.load(path.read_bytes())
    safetensors.numpy.save_file(tensors, path, metadata={"duotrain": json.dumps(document)})


@pytest.mark.parametrize(
    "update",
    [
        lambda document: document["mean"].reverse(),
        lambda document: document["std"].reverse(),
        lambda document: document["job"]["data"]["numeric"].reverse(),
        lambda document: document["job"]["data"]["log1p"].clear(),
        lambda document: document.update(step=41),
        lambda document: document.pop("checksum"),
    ],
)
def test_checksum_covers_the_statistics_the_job_and_the_step(model_path, update):
    rewrite_metadata(model_path, lambda document: None)
    assert read_model(model_path).step == 40
    rewrite_metadata(model_path, update)
    with pytest.raises(ConfigError, match="does not match its checksum"):
        read_model(model_path)


def test_format_1_gives_the_same_scores(model_path, table):
    def convert_to_format_1(document):
        for key in document.keys() - {"step", "model_digest", "job", "mean", "std"}:
            del document[key]
        document["format_version"] = 1

    write_random_model(model_path, create_job().replace_rules(RunRules(5, 3)))
    expected = predict_table(model_path, table)
    rewrite_metadata(model_path, convert_to_format_1)
    np.testing.assert_equal(predict_table(model_path, table), expected)


def test_models_and_scores_are_private_in_a_public_directory(tmp_path, table):
    tmp_path.chmod(0o755)
    model_path, names = tmp_path / "model.safetensors", ["copy.safetensors", "model.onnx"]
    previous_umask = os.umask(0o022)
    try:
        model_path.touch()
        write_random_model(model_path, create_job())
        for name in names:
            export_model(model_path, tmp_path / name)
        predict_table(model_path, table)
        write_result(tmp_path, {})
    finally:
        os.umask(previous_umask)
    for name in [*names, model_path.name, "out.parquet", "result.json"]:
        assert (tmp_path / name).stat().st_mode & 0o777 == 0o600


def test_warm_start_needs_the_same_columns_and_layers(model_path):
    def read_tensors(**options):
        job = create_job(**options)
        shapes = {name: tensor.shape for name, tensor in TorchModel(job).get_tensors().items()}
        return read_warm_start(replace_warm_start(job, model_path), shapes)

    np.testing.assert_equal(read_tensors(loss="focal"), read_model(model_path).tensors)
    with pytest.raises(ConfigError, match=r"different data\.numeric"):
        read_tensors(columns='numeric = ["amount", "score"]\nlog1p = ["amount"]' + CATEGORICAL)
    with pytest.raises(ConfigError, match=r"needs silo\.0\.weight with shape \(8, 10\)"):
        read_tensors(silo=LAYERS.replace("9", "8"))
    with pytest.raises(ConfigError, match=r"needs silo\.5\.gain"):
        read_tensors(silo=LAYERS + MODULE)
    with pytest.raises(ConfigError, match=r"has no layer for silo\.4\.weight"):
        read_tensors(silo=LAYERS.replace('"linear", out_features = 6, bias = false', '"relu"'))


def test_result_file_is_json(tmp_path):
    result = {"steps": 3, "validation": {"loss": 0.5}}
    write_result(tmp_path / "output", result)
    assert json.loads((tmp_path / "output" / "result.json").read_text()) == result
