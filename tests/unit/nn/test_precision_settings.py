"""Large values of `precision.weight_limit` and `precision.gradient_scale`."""

import itertools

import msgspec
import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.training.central.plain_rows import create_central_model
from support.cluster_harness import create_workspace
from support.scale_harness import create_job, list_layers
from support.tolerance_harness import (
    assert_gradient_within_tolerance,
    compute_fixed_gradients,
    compute_rms,
    compute_torch_gradients,
    draw_accepted_model,
    draw_batch,
    group_by_layer,
)
from support.torch_oracle import TorchModel


@pytest.mark.parametrize("weight_limit", [1024, 65536])
def test_only_a_new_run_is_refused_for_its_weight_limit(weight_limit):
    job = create_job(512, list_layers(1), precision={"weight_limit": weight_limit})
    assert "set it to at most 512" in (create_central_model(job).server.resolution_refusal or "")
    assert create_central_model(job.replace_rules(RunRules(2))).server.resolution_refusal is None


@pytest.mark.parametrize("weight_limit", [64, 128, 256, 512])
def test_accepted_weight_limit_is_within_tolerance_on_random_jobs(weight_limit):
    generator, job_count = np.random.default_rng(weight_limit), 0
    wide_job = create_job(512, list_layers(128, 64, 1), loss={"type": "mse"}, batch_size=1024)
    for job in [wide_job, *(draw_accepted_model(generator).job for _ in range(8))]:
        precision = msgspec.structs.replace(job.precision, weight_limit=weight_limit)
        try:
            model = create_central_model(msgspec.structs.replace(job, precision=precision))
        except ConfigError:
            continue
        if not model.server.resolution_refusal:
            assert_gradient_within_tolerance(model, generator)
            job_count += 1
    assert job_count >= 6


def get_gradient_limits(job):
    plan = create_central_model(job).server.plan
    unit = plan.input_norm / 2**plan.loss_gradient_bits
    return unit * np.array([plan.row_gradient_limit, plan.gradient_sum_limit])


@pytest.mark.parametrize("has_silo_layers", [False, True])
@pytest.mark.parametrize(("cut_width", "batch_size"), [(12, 16384), (512, 4096), (64, 256)])
def test_larger_gradient_scale_widens_the_limits(cut_width, batch_size, has_silo_layers):
    limits, options = [], {"has_silo_layers": has_silo_layers, "batch_size": batch_size}
    for scale_bits in range(9):
        precision = {"gradient_scale": 2**scale_bits}
        job = create_job(cut_width, list_layers(16, 1), precision=precision, **options)
        limits.append(get_gradient_limits(job))
        assert (limits[-1] >= get_gradient_limits(job.replace_rules(RunRules(2)))).all()
    assert all((larger > smaller).all() for smaller, larger in itertools.pairwise(limits))


@pytest.mark.parametrize(
    "layers", [list_layers(32, 1), list_layers(32, 16, 1), list_layers(32) + list_layers(1)]
)
def test_large_gradient_scale_keeps_hidden_gradients_below_the_resolution(layers):
    """Every row is legitimate and scores about 1e-3, as in a trained model."""
    options = {"has_silo_layers": False, "precision": {"gradient_scale": 256}}
    job = create_job(16, layers, batch_size=16384, **options)
    torch_model = TorchModel(job)
    torch_model.server[-1].bias.data.fill_(-6.5)
    rows = draw_batch(torch_model, np.random.default_rng(0))
    rows.labels[:] = 0
    actual = compute_fixed_gradients(create_central_model(job), torch_model.get_tensors(), rows)
    for name, expected in group_by_layer(compute_torch_gradients(torch_model, rows)).items():
        projection = (group_by_layer(actual)[name] * expected).mean() / compute_rms(expected) ** 2
        assert projection == pytest.approx(1, abs=0.1), name


@pytest.mark.cluster
@pytest.mark.parametrize("layers", [list_layers(8, 1), list_layers(8) + list_layers(4, 1)])
def test_dithered_hidden_gradients_on_shares_equal_the_reference(layers, tmp_path):
    job = {"model": {"server": layers}, "precision": {"gradient_scale": 64}}
    workspace = create_workspace(tmp_path, (200, 100), job | {"training": {"steps": 4}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()


@pytest.mark.parametrize(
    ("widths", "loss", "eps"),
    [((32, 16, 2), {"pos_weight": 1 / 625}, 1e-8), ((32, 1), {"type": "mse"}, 1e-12)],
)
def test_job_that_release_0_1_0_trained_well_is_accepted(widths, loss, eps):
    options = {"loss": loss, "batch_size": 256, "optimizer": {"type": "adam", "eps": eps}}
    job = create_job(32, list_layers(*widths), **options)
    assert create_central_model(job).server.resolution_refusal is None


@pytest.mark.cluster
def test_small_eps_on_shares_equals_the_reference(tmp_path):
    job = {
        "model": {"server": list_layers(8, 1), "loss": {"type": "mse"}},
        "training": {"steps": 4, "batch_size": 256, "optimizer": {"type": "adam", "eps": 1e-12}},
    }
    workspace = create_workspace(tmp_path, (400, 300), job)
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()


def test_gradient_norm_check_of_a_small_eps_covers_the_optimizers_bound():
    options = {"loss": {"type": "mse"}, "optimizer": {"type": "adam", "eps": 1e-12}}
    server = create_central_model(create_job(32, list_layers(32, 1), **options)).server
    (range_check,) = server.sum_checks
    assert "raise eps, set max_grad_norm" in range_check.message
    for factor in 0.99, 1.01:
        gradient_sum = np.array([[round(factor * server.plan.gradient_bound)]])
        (term,) = run_immediately(server.measure_gradient_sum(PlainEngine(), gradient_sum))
        assert (term > range_check.limit) == (factor > 1)
