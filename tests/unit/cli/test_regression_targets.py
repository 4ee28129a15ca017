"""`mse` jobs with large targets: standardization, and the refusal before the first step."""

import re
import shutil

import numpy as np
import pytest

from duotrain import api
from duotrain.audit.log_audit import audit_directories
from duotrain.config.job_file import get_job_hash, load_job, parse_job
from duotrain.data.preparation.table import scan_table
from duotrain.errors import ConfigError, DataError, RangeError
from duotrain.model_file import resolve_run_rules
from duotrain.reference.target_trial import find_target_refusal
from support.cluster_harness import run_cli

HIDDEN = '{ type = "linear", out_features = 16 }, { type = "relu" },'
OUTPUT = '{ type = "linear", out_features = 1 }'
LAYERS = {
    "linear": ("", OUTPUT),
    "server": ("", HIDDEN + OUTPUT),
    "split": (HIDDEN, HIDDEN + OUTPUT),
    "silo": (HIDDEN + OUTPUT, ""),
}
DEFAULT_LOSS = 'model.loss = { type = "mse" }'


def write_data(directory, mean, std):
    """Return the labels of the last file."""
    (directory / "data").mkdir()
    for seed, name in enumerate(("alpha", "beta")):
        features = np.random.default_rng(seed).normal(size=(600, 2))
        labels = mean + std * features[:, 0]
        rows = np.column_stack([features, labels])
        np.savetxt(directory / f"data/{name}.csv", rows, delimiter=",", header="a,b,y", comments="")
    return labels


def write_job(directory, layers, loss=DEFAULT_LOSS, rate=0.01, extra=""):
    (directory / "job.toml").write_text(f"""
        data = {{ label = "y", numeric = ["a", "b"], validation_fraction = 0.1 }}
        model.silo = [{LAYERS[layers][0]}]
        model.server = [{LAYERS[layers][1]}]
        {loss}
        training = {{ batch_size = 128, steps = 200, optimizer = {{ type = "sgd", lr = {rate} }} }}
        {extra}
    """)
    return load_job(directory / "job.toml")


def run_trial(directory, job):
    if refusal := find_target_refusal(job, directory / "data/alpha.csv", directory / "state"):
        raise ConfigError(refusal)


def train_job(directory):
    return api.train_reference(directory / "job.toml", directory / "data", directory / "out")


def parse_remedy(message):
    loss, rate = re.search(r"set (model.loss = {.*})(?: and \S+\.lr = (\S+))?", message).groups()
    return {"loss": loss} | ({"rate": rate} if rate else {})


@pytest.mark.parametrize(
    ("layers", "mean", "rate"),
    [*((layers, 1000, 0.01) for layers in LAYERS), ("linear", -150, 0.01), ("linear", 150, 2)],
)
def test_failing_job_is_refused_with_settings_that_train(tmp_path, layers, mean, rate):
    write_data(tmp_path, mean, abs(mean) / 10)
    job = write_job(tmp_path, layers, rate=rate)
    with pytest.raises(RangeError, match=r"model\.loss\.target_mean and target_std"):
        train_job(tmp_path)
    with pytest.raises(ConfigError, match="too large for this job") as refusal:
        run_trial(tmp_path, job)
    run_trial(tmp_path, write_job(tmp_path, layers, **parse_remedy(str(refusal.value))))
    assert train_job(tmp_path)["validation"]["r2"] > 0.9


def test_job_that_trains_or_sets_its_own_range_is_not_refused(tmp_path):
    write_data(tmp_path, 150, 15)
    run_trial(tmp_path, write_job(tmp_path, "silo", rate=0.0001))
    assert train_job(tmp_path)["steps"] == 200
    run_trial(tmp_path, write_job(tmp_path, "linear", extra="precision.gradient_scale = 16"))


def test_local_run_is_refused_before_any_step_and_then_trains(invoke, tmp_path):
    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear")
    arguments = ("job.toml", "--data-dir=data", "--run-dir=run")
    message = invoke("local", *arguments, "--workers=1").get_error()
    assert api.get_status("run").committed_step == 0
    write_job(tmp_path, "linear", **parse_remedy(message))
    assert invoke("local", *arguments, "--workers=1").exit_status == 0
    assert invoke("verify", *arguments).exit_status == 0


def test_scores_and_errors_are_in_the_unit_of_the_label(tmp_path):
    labels = write_data(tmp_path, 5e9, 2e4)
    write_job(tmp_path, "linear")
    with pytest.raises(DataError, match=r"model\.loss\.target_mean and target_std"):
        train_job(tmp_path)
    write_job(tmp_path, "linear", 'model.loss = {type="mse", target_mean=5e9, target_std=2e4}')
    metrics = train_job(tmp_path)["validation"]
    api.predict_file(tmp_path / "out", tmp_path / "data/beta.csv", tmp_path / "scores.csv")
    scores = np.loadtxt(tmp_path / "scores.csv", delimiter=",", skiprows=1)[:, 1]
    assert metrics["r2"] > 0.99
    assert metrics["mean_absolute_error"] == pytest.approx(np.abs(scores - labels).mean(), rel=0.3)

    loss = 'model.loss = {type="mse", target_mean=5e9, target_std=1e4}'
    (tmp_path / "out").rename(tmp_path / "old")
    write_job(tmp_path, "linear", loss, extra='model.warm_start = "old/model.safetensors"')
    with pytest.raises(ConfigError, match=r"target_mean = 5000000000\.0"):
        train_job(tmp_path)


def test_only_values_other_than_the_defaults_change_the_job_hash(tmp_path):
    losses = ["", ", target_mean = 0, target_std = 1", ", target_mean = 1", ", target_std = 2"]
    hashes = [
        get_job_hash(write_job(tmp_path, "linear", f'model.loss = {{ type = "mse"{keys} }}'))
        for keys in losses
    ]
    assert hashes[0] == hashes[1]
    assert len(set(hashes)) == 3


def test_trial_skips_data_that_only_an_earlier_setup_version_accepts(tmp_path):
    job = parse_job("""
        data = { label = "y", numeric = ["a"], categorical.shop = { values = ["EU", "NA"] } }
        model.silo = []
        model.server = [{ type = "linear", out_features = 1 }]
        model.loss = { type = "mse" }
        training = { batch_size = 8, steps = 2, optimizer = { type = "sgd", lr = 0.01 } }
    """)
    data_path = tmp_path / "bank.csv"
    data_path.write_text("a,y,shop\n" + '1,0,"EU"\n2,1,"NA"\n3,0,NA\n' * 50)
    with pytest.raises(DataError, match="is a listed value"):
        scan_table(resolve_run_rules(job, job.setup_version), data_path, tmp_path / "cache")
    scan_table(resolve_run_rules(job, 1), data_path, tmp_path / "cache")
    assert find_target_refusal(job, data_path, tmp_path / "state") is None


def test_silo_that_ends_during_its_trial_passes_the_audit(invoke, tmp_path):
    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear")
    message = invoke(
        "local", "job.toml", "--data-dir=data", "--run-dir=run", "--workers=1"
    ).get_error()
    silo_name = re.search(r"a trial on \S*/(\w+)\.csv", message)[1]
    assert audit_directories([tmp_path / "run" / silo_name]).findings == []


@pytest.mark.cluster
def test_emptied_silo_rejoins_a_run_that_began_without_a_trial(invoke, tmp_path):
    """2c5c32f had no trial. The default `gradient_scale` skips it, and keeps the job hash."""
    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear", extra="precision.gradient_scale = 16")
    arguments = ("job.toml", "--data-dir=data", "--run-dir=run", "--workers=1", "--steps=0")
    assert invoke("local", *arguments).exit_status == 0
    write_job(tmp_path, "linear")
    shutil.rmtree(tmp_path / "run/alpha")
    options = ("--consortium=run/consortium.toml", "--identity=run/identities/alpha")
    options += ("--state-dir=run/alpha", "--data=data/alpha.csv", "--allow-gradient-sharing")
    process = run_cli("silo", *options, cwd=tmp_path)  # No server is reachable.
    assert process.returncode == 2
    assert "too large for this job" in process.stderr
    assert invoke("local", *arguments).exit_status == 0
    assert (tmp_path / "run/alpha/model.safetensors").is_file()
