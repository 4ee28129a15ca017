"""Whole runs in which fixed point does not yet follow float64."""

import re

import msgspec
import pytest

from cluster_harness import create_workspace
from duotrain.config.job import BceSpec
from duotrain.config.job_file import load_job
from duotrain.data.synthetic import write_synthetic
from duotrain.errors import RangeError
from duotrain.float_reference import FloatRun
from duotrain.model_file import read_model
from duotrain.reference import run_reference
from torch_oracle import OracleData, OracleRun, compute_distance


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="unstable training amplifies each update's rounding"
)
def test_rare_fraud_with_a_large_class_weight_is_within_the_benchmark_tolerance(tmp_path):
    write_synthetic(tmp_path, silo_count=2, row_count=100_000, fraud_rate=0.0002)
    job, data_directory = load_job(tmp_path / "job.toml"), tmp_path / "data"
    model = msgspec.structs.replace(job.model, loss=BceSpec(pos_weight=1000.0))
    job = msgspec.structs.replace(job, model=model)
    run_reference(job, data_directory, tmp_path, steps=100)
    expected = OracleRun(job, OracleData(job, data_directory)).train_until(100)
    assert compute_distance(read_model(tmp_path / "model.safetensors").tensors, expected) <= 2e-4


def create_high_rate_arguments(directory, **precision):
    """Return the arguments of `run_reference` for a job whose weights reach a norm above 64."""
    overrides = {
        "data": {"validation_fraction": 0.3},
        "model": {
            "silo": [],
            "server": [{"type": "linear", "out_features": 1}],
            "loss": {"type": "bce", "pos_weight": 20},
        },
        "training": {"batch_size": 512, "optimizer": {"type": "sgd", "lr": 10, "momentum": 0.99}},
        "precision": precision,
    }
    workspace = create_workspace(directory, (2000, 1000), overrides)
    return load_job(workspace.job_path), workspace.data_directory, directory / "output"


def test_advised_weight_limit_finishes_a_run_whose_weights_keep_growing(tmp_path):
    with pytest.raises(RangeError) as failure:
        run_reference(*create_high_rate_arguments(tmp_path / "failed"))
    (limit,) = re.findall(r"set precision\.weight_limit = (\d+)", str(failure.value))
    arguments = create_high_rate_arguments(tmp_path / "advised", weight_limit=int(limit))
    assert run_reference(*arguments)["validation"]["roc_auc"] > 0.7


@pytest.mark.xfail(
    strict=True, raises=RangeError, reason="the range limits are fixed when the run begins"
)
def test_run_that_float64_finishes_is_not_ended_by_a_range_check(tmp_path):
    arguments = create_high_rate_arguments(tmp_path)
    assert run_reference(*arguments, run_type=FloatRun)["validation"]["roc_auc"] > 0.7
    run_reference(*arguments)
