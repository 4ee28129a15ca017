"""A bank refuses a job that shows gradients, logits or early models, unless it allows that."""

import pytest

from cluster_harness import create_workspace
from duotrain.net.endpoint import Endpoint

ARGUMENTS = ["--identity", "alpha", "--state-dir", "state", "--data", "data/bank-000.parquet"]
NO_SILO_LAYERS = {"model": {"silo": []}}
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
    create_workspace(tmp_path, job={"model": {"silo": silo, "loss": {"type": loss}}})
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these jobs give banks their logits")
@pytest.mark.parametrize(
    "job",
    [{"model": {"silo": []} | CROSS_ENTROPY}, NO_SILO_LAYERS | {"validation": {"interval": 5}}],
    ids=["cross-entropy", "validation-interval"],
)
def test_every_job_without_silo_weights_or_exports_needs_no_option(
    invoke, create_consortium, tmp_path, job
):
    create_workspace(tmp_path, job=job)
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0
