"""Class weights far below 1, such as inverse class counts, get a finer gradient scale."""

import numpy as np
import pytest

from duotrain.config.job_file import load_job
from duotrain.config.run_rules import RunRules
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference.fixed_point import run_reference
from duotrain.training.central.plain_rows import create_central_model
from support.cluster_harness import create_workspace
from support.scale_harness import SGD, create_job, list_layers
from support.tolerance_harness import (
    assert_gradient_within_tolerance,
    compute_fixed_gradients,
    draw_batch,
)
from support.torch_oracle import OracleData, OracleRun, TorchModel, compute_distance

ADAM = {"type": "adam"}


def create_weighted_workspace(directory, widths, weight, **training):
    loss = {"type": "cross_entropy", "weight": [weight / 4, weight]}
    job = {"model": {"server": list_layers(*widths), "loss": loss}, "training": training}
    return create_workspace(directory, (400, 300), job)


@pytest.mark.parametrize("optimizer", [SGD, ADAM], ids=["sgd", "adam"])
@pytest.mark.parametrize("exponent", [9, 14, 20])
@pytest.mark.parametrize("widths", [(32, 2), (32, 16, 2)])
def test_gradient_is_exactly_the_scaled_one_of_weights_near_1(widths, exponent, optimizer):
    options, gradients = {"batch_size": 256, "optimizer": optimizer}, []
    for factor in 1, 2**-exponent:
        job = create_job(32, list_layers(*widths), loss={"pos_weight": 0.75 * factor}, **options)
        model, torch_model = create_central_model(job), TorchModel(job)
        assert model.server.resolution_refusal is None
        assert_gradient_within_tolerance(model, np.random.default_rng(0))
        rows = draw_batch(torch_model, np.random.default_rng(0))
        tensors = compute_fixed_gradients(model, torch_model.get_tensors(), rows)
        gradients.append({name: tensor / factor for name, tensor in tensors.items()})
    np.testing.assert_equal(*gradients)


@pytest.mark.parametrize("max_grad_norm", [None, 1e-4])
@pytest.mark.parametrize("optimizer", [SGD | {"lr": 10}, ADAM | {"lr": 0.003}], ids=["sgd", "adam"])
@pytest.mark.parametrize("weight", [1 / 625, 1e-6])
def test_run_follows_float64(tmp_path, weight, optimizer, max_grad_norm):
    """The single server layer has the most fraction bits, which the clipper must accept."""
    training = {"optimizer": optimizer} | ({"max_grad_norm": 1e-4} if max_grad_norm else {})
    workspace = create_weighted_workspace(tmp_path, (2,), weight, steps=8, **training)
    job = load_job(workspace.job_path)
    run_reference(job, workspace.data_directory, tmp_path)
    oracle = OracleRun(job, OracleData(job, workspace.data_directory))
    initial, expected = oracle.train_until(0), oracle.train_until(8)
    distance = compute_distance(read_model(tmp_path / MODEL_FILE_NAME).tensors, expected)
    assert distance < 2e-3 * compute_distance(initial, expected)


def test_earlier_setup_version_keeps_its_scales():
    jobs = [create_job(32, list_layers(16, 2), loss={"pos_weight": weight}) for weight in (1e-4, 1)]
    small, unit = (create_central_model(job.replace_rules(RunRules(2))) for job in jobs)
    assert small.server.plan.loss_gradient_bits == unit.server.plan.loss_gradient_bits
    assert small.silo.gradient_fraction_bits == unit.silo.gradient_fraction_bits


@pytest.mark.cluster
def test_cluster_equals_the_reference(tmp_path):
    workspace = create_weighted_workspace(tmp_path, (16, 8, 2), 1e-5, steps=4, optimizer=ADAM)
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()
