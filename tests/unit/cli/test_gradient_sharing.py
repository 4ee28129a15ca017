"""A bank refuses a job that shows gradients, logits or early models, unless it allows that."""

import pytest

from duotrain.net.endpoint import Endpoint
from support.cluster_harness import create_workspace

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
        ({"model": {"freeze_silo": True} | CROSS_ENTROPY}, "logits"),
        ({"model": {"silo": []} | CROSS_ENTROPY}, "logits"),
        ({"model": {"silo": [{"type": "relu"}]} | CROSS_ENTROPY}, "logits"),
    ],
    ids=["silo-weights", "export-interval", "frozen-logits", "logits", "logits-after-relu"],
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
    assert "model.freeze_silo = true and without export_interval or cross_entropy" in text
    assert "pass --allow-gradient-sharing" in text
    assert calls == []


@pytest.mark.parametrize(
    "layers",
    [{"silo": []}, {"silo": [{"type": "relu"}]}, {"freeze_silo": True}],
    ids=["no-layers", "relu", "frozen"],
)
@pytest.mark.parametrize("loss", ["bce", "focal", "mse"])
def test_job_without_silo_weights_needs_no_option(
    invoke, create_consortium, tmp_path, layers, loss
):
    model = layers | {"loss": {"type": loss}}
    training = MINIMAL_TRAINING["training"]
    if "freeze_silo" in layers:  # With sgd, a relu after a second linear layer needs consent.
        training = training | {"optimizer": {"type": "adamw"}}
    create_workspace(tmp_path, job={"model": model, "training": training})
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


@pytest.mark.parametrize("command", ["silo", "check"])
@pytest.mark.parametrize(
    ("validation", "options", "message"),
    [
        ({"interval": 5}, [], "pass --allow-intermediate-validation"),
        (
            {"interval": 333, "early_stopping": {"patience": 2}},
            ["--allow-intermediate-validation"],
            "early stopping could release the model of step 999",
        ),
    ],
    ids=["no-consent", "early-stop-below-minimums"],
)
def test_intermediate_validation_is_refused(
    invoke, create_consortium, tmp_path, command, validation, options, message
):
    create_workspace(tmp_path, job=NO_SILO_LAYERS | MINIMAL_TRAINING | {"validation": validation})
    create_consortium()
    outcome = invoke(command, *ARGUMENTS, *options)
    assert message in outcome.stdout + outcome.get_error()
    assert invoke("check", *ARGUMENTS, "--offline", "--allow-gradient-sharing").exit_status == 0


@pytest.mark.parametrize(
    ("job", "is_accepted"),
    [
        (NO_SILO_LAYERS, True),
        ({}, False),
        ({"model": {"silo": []} | CROSS_ENTROPY}, False),
        (NO_SILO_LAYERS | {"training": {"steps": 999}}, False),
    ],
    ids=["private", "silo-weights", "logits", "below-minimums"],
)
def test_validation_option_allows_nothing_else(
    invoke, create_consortium, tmp_path, job, is_accepted
):
    create_workspace(tmp_path, job=MINIMAL_TRAINING | job | {"validation": {"interval": 5}})
    create_consortium()
    outcome = invoke("check", *ARGUMENTS, "--offline", "--allow-intermediate-validation")
    assert (outcome.exit_status == 0) == is_accepted


@pytest.mark.parametrize(
    ("fraction", "options", "is_accepted"),
    [(0.125, [], True), (0.1999999, [], False), (1 / 3, ["--allow-intermediate-validation"], True)],
)
def test_fraction_that_can_single_out_a_row_needs_the_validation_option(
    invoke, create_consortium, tmp_path, fraction, options, is_accepted
):
    data = {"data": {"validation_fraction": fraction}}
    create_workspace(tmp_path, job=NO_SILO_LAYERS | MINIMAL_TRAINING | data)
    create_consortium()
    outcome = invoke("check", *ARGUMENTS, "--offline", *options)
    assert (outcome.exit_status == 0) == is_accepted
    assert ("3 decimal places" in " ".join(outcome.stdout.split())) != is_accepted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="this job gives banks their logits")
def test_every_job_without_silo_weights_or_exports_needs_no_option(
    invoke, create_consortium, tmp_path
):
    create_workspace(tmp_path, job={"model": {"silo": []} | CROSS_ENTROPY} | MINIMAL_TRAINING)
    create_consortium()
    assert invoke("check", *ARGUMENTS, "--offline").exit_status == 0
