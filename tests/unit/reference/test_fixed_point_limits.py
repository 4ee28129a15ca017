"""Whole runs at the limits of docs/numerics.md: unstable training, and range checks."""

import re

import msgspec
import numpy as np
import pytest

from duotrain.config.job import BceSpec
from duotrain.config.job_file import load_job
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference.fixed_point import run_reference
from duotrain.reference.float64 import FloatRun
from duotrain.ring.fixed import encode_fixed
from duotrain.training.central.plain_rows import create_central_model
from support.cluster_harness import create_workspace
from support.gradient_bound import measure_gradient_errors
from support.torch_oracle import OracleData, OracleRun, compute_distance
from support.whole_run import OPTIMIZERS, STEP_COUNT, SmallRun


def check_gradient(job, data, tensors, step):
    indexes = data.stream.get_stream_rows(step)
    numeric = encode_fixed(data.numeric[indexes], FEATURE_FRACTION_BITS)
    rows = Rows(numeric, data.categories[indexes], data.labels[indexes])
    errors, bounds, _ = measure_gradient_errors(create_central_model(job), tensors, rows).T
    assert (errors <= bounds).all(), step


def test_unstable_job_keeps_the_tolerance_of_one_update(tmp_path):
    """Float64 itself misses the benchmark's tolerance after one rounding of the initial weights."""
    write_synthetic(tmp_path, silo_count=2, row_count=100_000, fraud_rate=0.0002)
    job, data_directory = load_job(tmp_path / "job.toml"), tmp_path / "data"
    model = msgspec.structs.replace(job.model, loss=BceSpec(pos_weight=1000.0))
    job = msgspec.structs.replace(job, model=model)
    data = OracleData(job, data_directory)
    run = OracleRun(job, data)
    rounded = {name: np.round(value * 2**16) / 2**16 for name, value in run.train_until(0).items()}
    for step in range(0, 101, 25):
        check_gradient(job, data, tensors := run.train_until(step), step + 1)
    assert compute_distance(OracleRun(job, data, tensors=rounded).train_until(100), tensors) > 2e-4


@pytest.mark.parametrize("batch_size", [32, 128])
@pytest.mark.parametrize("optimizer_name", OPTIMIZERS)
def test_small_job_leaves_float64_only_through_its_own_sensitivity(
    tmp_path, optimizer_name, batch_size
):
    run = SmallRun(tmp_path, optimizer_name, batch_size, seed=7)
    assert compute_distance(run.tensors, run.train_with_replayed_signs()) <= 2e-3
    assert all(magnitude <= bound for magnitude, bound in run.replay.switched_inputs)
    for step in range(1, STEP_COUNT + 1, 37):
        check_gradient(run.job, run.data, run.replay.step_tensors[step], step)
    expected = run.train_oracle()
    assert run.compute_loss(run.tensors) == pytest.approx(run.compute_loss(expected), rel=0.006)
    assert compute_distance(run.train_from_rounded_weights(), expected) > 2e-3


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


def test_range_check_ends_a_run_without_a_model_and_keeps_its_completed_steps(tmp_path):
    """Float64 finishes this job."""
    arguments = create_high_rate_arguments(tmp_path)
    model_path = arguments[-1] / MODEL_FILE_NAME
    completed_steps = []
    with pytest.raises(RangeError, match=r"weights of server\.0 exceed.*weight_limit = "):
        run_reference(*arguments, on_step=completed_steps.append)
    assert not model_path.exists()
    run_reference(*arguments, steps=completed_steps[-1])
    actual = read_model(model_path).tensors
    run_reference(*arguments, steps=completed_steps[-1], run_type=FloatRun)
    assert compute_distance(actual, read_model(model_path).tensors) <= 2e-4
    assert run_reference(*arguments, run_type=FloatRun)["validation"]["roc_auc"] > 0.7
