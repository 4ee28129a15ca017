"""Continued runs, added categories, best weights and evaluations, in central training."""

import itertools
import json
import re
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
import safetensors.numpy
from sklearn.metrics import average_precision_score

from duotrain import api
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError
from duotrain.model_file import read_model
from duotrain.nn.optimizers.server import ServerOptimizer
from duotrain.protocol.release_policy import check_gradient_sharing, describe_shortfall
from duotrain.reference.fixed_point import run_reference
from duotrain.training.model import SplitModel
from support.cluster_harness import create_table, create_workspace, write_job, write_silos
from support.continuation_harness import (
    ADAM,
    JOBS,
    MORE_CHANNELS,
    STEP_COUNT,
    STOP_STEP,
    create_best_job,
    create_evaluation_workspace,
    create_next_workspace,
    merge_jobs,
)


def train_centrally(workspace, **options):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    return api.train_reference(*paths, **options)


def stop_centrally(directory, job):
    workspace = create_workspace(directory, job=job)
    train_centrally(workspace, steps=STOP_STEP)
    return workspace


def read_weights(workspace):
    tensors = read_model(workspace.run_directory / "model.safetensors").tensors
    return np.concatenate([tensor.ravel() for tensor in tensors.values()])


def predict_scores(workspace):
    output_path = workspace.run_directory / "scores.parquet"
    api.predict_file(
        workspace.run_directory, workspace.data_directory / "bank-000.parquet", output_path
    )
    return pyarrow.parquet.read_table(output_path)["score"].to_numpy()


def load_overrides(directory, overrides):
    write_job(directory / "job.toml", overrides)
    return load_job(directory / "job.toml")


@pytest.mark.parametrize("name", JOBS)
def test_continued_run_has_the_digest_of_the_uninterrupted_run(tmp_path, name):
    first = stop_centrally(tmp_path, JOBS[name])
    second = create_next_workspace(first, JOBS[name], first.run_directory)
    assert train_centrally(second)["model_digest"] == first.compute_reference_digest()


@pytest.mark.parametrize(
    ("name", "scales"),
    [("private", (1, 8)), *itertools.product(["sgd", "adopt"], [(1, 8), (8, 1)])],
)
def test_state_is_converted_to_other_scales(tmp_path, monkeypatch, name, scales):
    old_job, new_job = (
        merge_jobs(JOBS[name], {"precision": {"gradient_scale": x}}) for x in scales
    )
    first = stop_centrally(tmp_path, old_job)
    second = create_next_workspace(first, new_job, first.run_directory)
    if scales[1] < scales[0]:
        with pytest.raises(ConfigError, match=r"larger gradients.*precision\.gradient_scale = "):
            train_centrally(second)
        # A run that an earlier release has begun with these jobs still converts its state.
        monkeypatch.setattr(ServerOptimizer, "count_missing_bits", lambda *arguments: 0)
    train_centrally(second)
    stopped_weights = read_weights(first)
    train_centrally(first)
    change = np.abs(read_weights(first) - stopped_weights).max()
    assert np.abs(read_weights(second) - read_weights(first)).max() < 0.01 * change


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"training": {"step_offset": 5}}, "set training.step_offset = 6"),
        ({"training": {"batch_size": 16}}, "depends on training.batch_size"),
        ({"training": {"optimizer": ADAM | {"betas": [0.8, 0.999]}}}, "optimizer.betas"),
        ({"model": {"warm_start": "../run/model.safetensors"}}, "has no optimizer state"),
        ({"data": {"categorical": {"channel": {"values": ["pos"]}}}}, "keep 'web' among"),
        (
            {"data": {"categorical": MORE_CHANNELS, "validation_fraction": 0.1}},
            "has its category indexes",
        ),
    ],
)
def test_incompatible_job_is_refused(tmp_path, changes, message):
    job = merge_jobs(JOBS["private"], {"data": {"validation_fraction": 0.1}})
    first = stop_centrally(tmp_path, job)
    with pytest.raises(ConfigError, match=message):
        train_centrally(create_next_workspace(first, job, first.run_directory, changes))


def set_training(**keys):
    return {"training": keys}


DECAYED_SGD = {"type": "sgd", "lr": 0.05, "momentum": 0.9, "weight_decay": 0.3}


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        ("sgd", {}, set_training(max_grad_norm=0.01), "may hold larger gradients"),
        ("adam", {}, set_training(max_grad_norm=0.45), "may hold larger gradients"),
        ("adopt", {}, set_training(max_grad_norm=0.01), "may hold larger gradients"),
        (
            "sgd",
            set_training(max_grad_norm=0.01, optimizer=DECAYED_SGD),
            set_training(optimizer=DECAYED_SGD | {"weight_decay": 0}),
            "may hold larger gradients",
        ),
        (
            "private",
            {"precision": {"gradient_scale": 8}},
            {"precision": {"gradient_scale": 1}},
            r"finer gradient scale; set precision\.gradient_scale = 8,",
        ),
    ],
)
def test_state_that_a_conversion_would_change_is_refused(tmp_path, name, old, new, message):
    job = merge_jobs(JOBS[name], old)
    first = stop_centrally(tmp_path, job)
    with pytest.raises(ConfigError, match=message):
        train_centrally(create_next_workspace(first, job, first.run_directory, new))


@pytest.mark.parametrize(
    "changes",
    [
        set_training(max_grad_norm=2.0),
        set_training(optimizer=ADAM | {"lr": 0.001, "weight_decay": 0.01}),
        {"model": {"freeze_silo": True}},
    ],
)
def test_clipped_run_continues_with_limits_that_are_not_lower(tmp_path, changes):
    first = stop_centrally(tmp_path, JOBS["adam"])
    second = create_next_workspace(first, JOBS["adam"], first.run_directory, changes)
    assert train_centrally(second)["steps"] == STEP_COUNT - STOP_STEP


def test_run_does_not_replace_the_file_that_it_continues(tmp_path):
    first = stop_centrally(tmp_path, JOBS["sgd"])
    second = create_next_workspace(first, JOBS["sgd"], first.run_directory)
    with pytest.raises(ConfigError, match="the run would replace"):
        train_centrally(replace(second, run_directory=first.run_directory))


def test_damaged_state_is_refused_and_export_drops_the_state(tmp_path):
    first = stop_centrally(tmp_path, JOBS["sgd"])
    path = first.run_directory / "continuation.safetensors"
    api.export_model(path, tmp_path / "exported.safetensors")
    content = (tmp_path / "exported.safetensors").read_bytes()
    assert content == (first.run_directory / "model.safetensors").read_bytes()
    with safetensors.safe_open(tmp_path / "exported.safetensors", "numpy") as file:
        assert content == safetensors.numpy.save(safetensors.numpy.load(content), file.metadata())
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(ConfigError, match=r"training state in .* does not match its digest"):
        train_centrally(create_next_workspace(first, JOBS["sgd"], first.run_directory))


@pytest.mark.parametrize("name", ["adam", "private"])
def test_added_value_changes_no_score(tmp_path, name):
    first = stop_centrally(tmp_path, JOBS[name])
    spec = JOBS[name]["data"]["categorical"]["channel"] | MORE_CHANNELS["channel"]
    changes = {"data": {"categorical": {"channel": spec}}}
    second = create_next_workspace(first, JOBS[name], first.run_directory, changes)
    train_centrally(second, steps=0)
    np.testing.assert_allclose(predict_scores(second), predict_scores(first), rtol=1e-12)
    assert len(read_weights(second)) > len(read_weights(first))


@pytest.mark.parametrize("arithmetic", ["fixed", "float64"])
@pytest.mark.parametrize("layers", [{}, {"silo": []}, JOBS["no-server-layers"]["model"]])
def test_best_weights_are_those_of_a_run_that_stops_there(tmp_path, layers, arithmetic):
    job = create_best_job({"model": layers})
    result = train_centrally(create_workspace(tmp_path / "best", job=job), arithmetic=arithmetic)
    plain = create_workspace(tmp_path / "plain", job=job | {"validation": {"interval": 4}})
    steps = [*range(4, 30, 4), 30]
    results = [train_centrally(plain, steps=step, arithmetic=arithmetic) for step in steps]
    best = min(results, key=lambda item: item["validation"]["loss"])
    assert result == best | {"steps": 30, "best_step": best["steps"]}


def test_private_job_applies_the_minimums_to_its_own_steps_and_its_first_validation(tmp_path):
    job = {"model": {"silo": []}, "training": {"batch_size": 100, "steps": 2000}}

    def check_job(changes):
        model = SplitModel(load_overrides(tmp_path, merge_jobs(job, changes)))
        check_gradient_sharing(model, False, allows_intermediate_validation=True)
        return model.job

    check_job({"validation": {"interval": 1000, "release_best": "loss"}})
    with pytest.raises(ConfigError, match="first validation's model of 999 step"):
        check_job({"validation": {"interval": 999, "release_best": "loss"}})
    warm_start = {
        "model": {"warm_start": "file", "server": [{"type": "linear", "out_features": 1}]}
    }
    with pytest.raises(ConfigError, match="a model of 1 step"):
        check_job(warm_start | {"training": {"step_offset": 5000, "steps": 1}})
    continued = check_job(warm_start | {"training": {"step_offset": 500, "steps": 1000}})
    assert "75,000 distinct rows" in describe_shortfall(continued, 1000, 100_000)


def test_evaluation_needs_consent_and_gradient_sharing_only_for_a_histogram(tmp_path):
    job = {"model": {"warm_start": "file"}, "training": {"steps": 0}}
    model = SplitModel(load_overrides(tmp_path, job))
    with pytest.raises(ConfigError, match=r"difference of two.*--allow-intermediate-validation"):
        check_gradient_sharing(model, False)
    check_gradient_sharing(model, True)
    job["validation"] = {"interval": 1}
    check_gradient_sharing(SplitModel(load_overrides(tmp_path, job)), False, True)
    job = merge_jobs(job, {"model": JOBS["no-server-layers"]["model"]})
    with pytest.raises(ConfigError, match="a histogram"):
        check_gradient_sharing(SplitModel(load_overrides(tmp_path, job)), False, True)


@pytest.mark.parametrize("name", ["sgd", "no-server-layers"])
def test_evaluation_refuses_the_rows_of_any_earlier_run(tmp_path, name):
    job = merge_jobs(JOBS[name], {"data": {"stable_inputs": True}})
    first = stop_centrally(tmp_path, job)
    write_silos(first.data_directory, create_table(300, seed=1), (100, 100, 100))
    second = create_next_workspace(first, job, first.run_directory)
    digest = train_centrally(second)["model_digest"]
    evaluation = create_evaluation_workspace(second, job)
    for table in create_table(300, seed=1), create_table(600):
        write_silos(first.data_directory, table, (100, 100, len(table) - 200))
        with pytest.raises(ConfigError, match="was trained on these data files"):
            train_centrally(evaluation)
    write_silos(first.data_directory, create_table(300, seed=2), (100, 100, 100))
    result = train_centrally(evaluation)
    assert (result["model_digest"], result["validation"]["row_count"]) == (digest, 300)
    with pytest.raises(ConfigError, match="no silo has any"):
        train_centrally(create_evaluation_workspace(second, job, fraction=0))
    with pytest.raises(ConfigError, match="the output of an evaluation"):
        train_centrally(create_evaluation_workspace(evaluation, job, fraction=0.5))


def test_added_value_does_not_hide_the_rows_of_training_from_an_evaluation(tmp_path):
    first = stop_centrally(tmp_path, JOBS["private"])
    job = merge_jobs(JOBS["private"], {"data": {"categorical": MORE_CHANNELS}})
    with pytest.raises(ConfigError, match="was trained on these data files"):
        train_centrally(create_evaluation_workspace(first, job))


def test_bank_metrics_match_scikit_learn_and_omit_rows_without_an_incumbent_score(tmp_path):
    first = stop_centrally(tmp_path, {})
    table = create_table(400, seed=1)
    labels, scores = table["is_fraud"].to_numpy(), np.round(100 * table["f0"].to_numpy())
    column = pa.array(scores, mask=np.arange(400) < 50)
    write_silos(first.data_directory, table.append_column("current", column), (300, 50, 50))
    job_hash = get_job_hash(load_job(create_evaluation_workspace(first, {}).job_path))
    evaluation = create_evaluation_workspace(first, {"validation": {"incumbent_score": "current"}})
    assert get_job_hash(load_job(evaluation.job_path)) == job_hash
    train_centrally(evaluation)
    bank = json.loads((evaluation.run_directory / "bank-metrics.json").read_text())["banks"][
        "bank-000"
    ]
    predicted, keys = predict_scores(evaluation), ("model", "model_on_incumbent_rows", "incumbent")
    assert {key: bank[key]["average_precision"] for key in keys} == pytest.approx(
        {
            "model": average_precision_score(labels[:300], predicted),
            "model_on_incumbent_rows": average_precision_score(labels[50:300], predicted[50:]),
            "incumbent": average_precision_score(labels[50:300], scores[50:300]),
        }
    )


@pytest.mark.parametrize(
    ("layers", "kinds", "best_step"),
    [
        ({}, ["step", "validation", "export"], 6),
        ({}, ["step", "export"], 4),
        ({}, ["step", "export", "validation", "export"], 4),
        ({"silo": []}, ["step", "export", "validation", "export"], 4),
    ],
)
def test_replay_selects_like_a_release_that_omitted_its_validation(
    tmp_path, layers, kinds, best_step
):
    job = create_best_job({"model": layers}, lr=0.003)
    workspace = create_workspace(tmp_path, job=merge_jobs(job, {"training": {"batch_size": 256}}))
    paths = workspace.data_directory, workspace.run_directory
    result = run_reference(load_job(workspace.job_path), *paths, 6, last_kinds=kinds)
    assert result["best_step"] == best_step
    assert result["model_digest"] == workspace.compute_reference_digest(steps=best_step)


def test_replay_of_a_stored_run_lets_the_added_validation_compete(tmp_path):
    job = create_best_job({}, lr=0.003)
    workspace = create_workspace(tmp_path, job=merge_jobs(job, {"training": {"batch_size": 256}}))
    stored_job = load_job(workspace.job_path).replace_rules(RunRules.from_setup_version(6))
    paths = workspace.data_directory, workspace.run_directory
    kinds = ["step", "export", "validation", "export"]
    assert run_reference(stored_job, *paths, 6, last_kinds=kinds)["best_step"] == 6


def test_large_momentum_is_kept_or_refused_under_a_lower_class_weight(tmp_path):
    """The first run's gradient is over 100,000, and the second run's own is below 1."""

    def create_rows(limit):
        return pa.table({"x": np.linspace(-limit, limit, 600), "is_fraud": [1] * 599 + [0]})

    def set_class_weight(weight, scale):
        loss = {"type": "bce", "pos_weight": weight}
        return {"model": {"loss": loss}, "precision": {"gradient_scale": scale}}

    job = {
        "data": {"numeric": ["x"], "log1p": [], "standardize": False},
        "model": {"silo": [], "server": [{"type": "linear", "out_features": 1}]},
        "training": {"steps": 2, "optimizer": {"type": "sgd", "lr": 1e-7, "momentum": 0.5}},
    }
    job = merge_jobs(job, set_class_weight(1000, 256))
    first = create_workspace(tmp_path, (600,), job, create_rows(500))
    train_centrally(first, steps=0)
    initial_weights = read_weights(first)
    train_centrally(first, steps=1)
    weights = read_weights(first)
    write_silos(first.data_directory, create_rows(1), (600,))
    second = create_next_workspace(first, job, first.run_directory, set_class_weight(1, 1), 1)
    with pytest.raises(ConfigError, match=r"set precision\.gradient_scale = \d+,") as refusal:
        train_centrally(second)
    scale = int(re.search(r"gradient_scale = (\d+)", str(refusal.value))[1])
    second = create_next_workspace(first, job, first.run_directory, set_class_weight(1, scale), 1)
    train_centrally(second)
    expected = weights + 0.5 * (weights - initial_weights)
    np.testing.assert_allclose(read_weights(second), expected, atol=1e-5)
