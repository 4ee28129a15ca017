"""Every command that loads a job refuses one that does not fit the 64-bit budget."""

import pytest

from support.cluster_harness import create_workspace

NODE_OPTIONS = "--job job.toml --consortium consortium.toml --state-dir state"


@pytest.mark.parametrize(
    "arguments",
    [
        "hash job.toml",
        "local job.toml --data-dir data --run-dir run",
        "reference job.toml --data-dir data --output-dir output",
        f"orchestrator {NODE_OPTIONS} --identity north",
        f"helper {NODE_OPTIONS} --identity south",
        f"worker {NODE_OPTIONS} --identity north --index 0",
        f"silo {NODE_OPTIONS} --identity alpha --data missing.csv",
    ],
    ids=lambda arguments: arguments.split()[0],
)
def test_job_beyond_the_budget_is_refused(invoke, create_consortium, tmp_path, arguments):
    training = {"batch_size": 1, "optimizer": {"type": "sgd", "lr": 10.0, "momentum": 0.999}}
    job = {"training": training, "precision": {"gradient_scale": 65536}}
    create_workspace(tmp_path, (20, 10), job)
    create_consortium()
    assert "64-bit budget" in invoke(*arguments.split()).get_error()
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("arguments", ["local --run-dir run", "reference --output-dir output"])
def test_job_with_too_coarse_gradients_is_refused(invoke, tmp_path, arguments):
    create_workspace(tmp_path, (200, 100), {"precision": {"gradient_scale": 65536}})
    error = invoke(*arguments.split(), "job.toml", "--data-dir", "data").get_error()
    assert "precision.gradient_scale is 65536" in error
    assert not (tmp_path / "run").exists()


def test_float64_reference_is_not_refused_for_the_resolution(invoke, tmp_path):
    create_workspace(tmp_path, (200, 100), {"precision": {"gradient_scale": 65536}})
    arguments = "reference job.toml --data-dir data --output-dir output --arithmetic float64"
    assert invoke(*arguments.split()).exit_status == 0
