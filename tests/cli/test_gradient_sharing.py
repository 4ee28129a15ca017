"""A bank refuses a job that shows gradients, logits or early models, unless it allows that."""

import pytest

from cluster_harness import create_workspace
from duotrain.net.endpoint import Endpoint

ARGUMENTS = ["--identity", "alpha", "--state-dir", "state", "--data", "data/bank-000.parquet"]
NO_SILO_LAYERS = {"model": {"silo": []}}


@pytest.mark.parametrize("command", ["silo", "check"])
@pytest.mark.parametrize(
    ("job", "disclosure"),
    [
        ({}, "summed gradient"),
        (NO_SILO_LAYERS | {"training": {"export_interval": 5}}, "every 5 step"),
        (NO_SILO_LAYERS, "logits"),
        ({"model": {"silo": [{"type": "relu"}]}}, "logits"),
    ],
    ids=["silo-weights", "export-interval", "logits", "logits-after-relu"],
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
    assert "no job of this release avoids that, so pass --allow-gradient-sharing" in text
    # Either change of the job leads to another of these refusals, so it is no remedy.
    assert not any(setting in text for setting in ("model.silo", "export_interval"))
    assert calls == []


def test_job_without_silo_weights_needs_no_option(invoke, create_consortium, tmp_path):
    create_workspace(tmp_path, job=NO_SILO_LAYERS)
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0
