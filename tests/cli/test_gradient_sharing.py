"""A bank refuses a job that shows gradients, logits or early models, unless it allows that."""

import pytest

from cluster_harness import create_workspace
from duotrain.net.endpoint import Endpoint

ARGUMENTS = ["--identity", "alpha", "--state-dir", "state", "--data", "data/bank-000.parquet"]
NO_SILO_LAYERS = {"model": {"silo": []}}
MINIMAL_TRAINING = {"training": {"steps": 1000, "batch_size": 100}}
CROSS_ENTROPY = {
    "server": [{"type": "linear", "out_features": 2}],
    "loss": {"type": "cross_entropy"},
}


@pytest.mark.parametrize("command", ["silo", "check"])
@pytest.mark.parametrize(
    ("job", "disclosure"),
    [
        ({}, "summed gradient"),
        (NO_SILO_LAYERS | {"training": {"export_interval": 5}}, "every 5 step"),
        (NO_SILO_LAYERS | {"validation": {"interval": 5}}, "logits"),
        ({"model": {"silo": []} | CROSS_ENTROPY}, "logits"),
        ({"model": {"silo": [{"type": "relu"}]} | CROSS_ENTROPY}, "logits"),
    ],
    ids=["silo-weights", "export-interval", "validation-interval", "logits", "logits-after-relu"],
)
def test_job_is_refused_before_any_connection(
    invoke, create_consortium, tmp_path, monkeypatch, command, job, disclosure
):
    create_workspace(tmp_path, job=job)
    create_consortium()
    calls = []
    for name in ("connect", "probe"):
        monkeypatch.setattr(Endpoint, name, lambda *arguments: calls.append(arguments))
    outcome = invoke(command, *ARGUMENTS)
    text = outcome.stdout + outcome.get_error()
    assert disclosure in text
    assert "model.silo = [] and without export_interval, validation.interval or" in text
    assert "pass --allow-gradient-sharing" in text
    assert calls == []


@pytest.mark.parametrize("silo", [[], [{"type": "relu"}]], ids=["no-layers", "relu"])
@pytest.mark.parametrize("loss", ["bce", "focal", "mse"])
def test_job_without_silo_weights_needs_no_option(invoke, create_consortium, tmp_path, silo, loss):
    model = {"silo": silo, "loss": {"type": loss}}
    create_workspace(tmp_path, job={"model": model} | MINIMAL_TRAINING)
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0


@pytest.mark.parametrize("command", ["silo", "check"])
@pytest.mark.parametrize(("step_count", "batch_size"), [(1, 128), (999, 128), (1024, 4)])
def test_private_job_below_the_minimums_is_refused(
    invoke, create_consortium, tmp_path, command, step_count, batch_size
):
    training = {"steps": step_count, "batch_size": batch_size}
    create_workspace(tmp_path, job=NO_SILO_LAYERS | {"training": training})
    create_consortium()
    outcome = invoke(command, *ARGUMENTS)
    text = outcome.stdout + outcome.get_error()
    assert "below the minimum of 1,000 steps and 100,000 rows" in text
    assert "pass --allow-gradient-sharing" in text
    assert invoke("check", *ARGUMENTS, "--offline", "--allow-gradient-sharing").exit_status == 0


@pytest.mark.parametrize(
    ("release_step", "total_row_count", "is_accepted"),
    [(1000, 100_000, True), (1000, 99_999, False), (999, 100_000, False), (0, 600, True)],
)
def test_check_applies_the_minimums_to_the_release_step_and_the_total_rows(
    invoke, create_consortium, tmp_path, release_step, total_row_count, is_accepted
):
    create_workspace(tmp_path, job=NO_SILO_LAYERS | MINIMAL_TRAINING)
    create_consortium()
    assert invoke("consortium", "--release-step", release_step).exit_status == 0
    outcome = invoke("check", *ARGUMENTS, "--offline", "--total-rows", total_row_count)
    assert (outcome.exit_status == 0) == is_accepted
    assert ("below the minimum" in outcome.stdout) != is_accepted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these jobs give banks their logits")
@pytest.mark.parametrize(
    "job",
    [{"model": {"silo": []} | CROSS_ENTROPY}, NO_SILO_LAYERS | {"validation": {"interval": 5}}],
    ids=["cross-entropy", "validation-interval"],
)
def test_every_job_without_silo_weights_or_exports_needs_no_option(
    invoke, create_consortium, tmp_path, job
):
    create_workspace(tmp_path, job=job | MINIMAL_TRAINING)
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0
