"""A model is scored with the category texts that its training hashed."""

import json
from dataclasses import replace
from datetime import datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
from mmh3 import hash as hash_text

from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import Statistics
from duotrain.inference.export import export_model
from duotrain.inference.predict import iterate_scores
from duotrain.model_file import read_model, write_model
from duotrain.nn.float_model import FloatModel
from support.data_fixtures import create_job

BUCKET_COUNT = 1000
JOB = create_job(data={"numeric": [], "categorical": {"c": {"buckets": BUCKET_COUNT}}})


def write_format_1_model(path):
    """The logit of this model is the bucket index divided by BUCKET_COUNT."""
    layout = FloatModel(JOB).layout
    tensors = {
        name: np.arange(tensor.size).reshape(tensor.shape) / BUCKET_COUNT
        for name, tensor in layout.to_tensors(np.zeros(layout.size)).items()
    }
    write_model(path, JOB, tensors, Statistics(np.zeros(0), np.zeros(0)), 1)
    assert read_model(path).job.get_rules() == RunRules()
    with safetensors.safe_open(path, framework="numpy") as file:
        metadata = json.loads(file.metadata()["duotrain"]) | {"format_version": 1}
    keys = ("format_version", "step", "model_digest", "job", "mean", "std")
    document = json.dumps({key: metadata[key] for key in keys})
    safetensors.numpy.save_file(tensors, path, {"duotrain": document})


@pytest.mark.parametrize(
    ("column", "format_1_text", "canonical_text"),
    [
        (["1.50"], "1.50", "1.5"),
        (pa.array([0.1], pa.float32()), "0.10000000149011612", "0.1"),
        ([datetime.fromisoformat("2024-03-01")], "2024-03-01 00:00:00.000000", "2024-03-01"),
    ],
)
def test_format_1_model_keeps_its_scores(tmp_path, column, format_1_text, canonical_text):
    write_format_1_model(tmp_path / "model.safetensors")
    export_model(tmp_path / "model.safetensors", tmp_path / "exported.safetensors")
    model = read_model(tmp_path / "exported.safetensors")
    pq.write_table(pa.table({"c": column}), tmp_path / "rows.parquet")
    models = {format_1_text: model, canonical_text: replace(model, job=JOB)}
    for text, each in models.items():
        ((_, scores),) = iterate_scores(each, tmp_path / "rows.parquet")
        logit = hash_text(text, 0, signed=False) % BUCKET_COUNT / BUCKET_COUNT
        assert scores.item() == pytest.approx(1 / (1 + np.exp(-logit)))
