"""A warm start continues its file's model and holdout, or is refused, and keeps that file."""

import dataclasses
import os
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from torch import nn

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, read_model, save_model
from duotrain.nn.pytorch import inspection
from duotrain.reference.fixed_point import run_reference
from duotrain.training.continued_runs.warm_start import read_warm_start
from support.cluster_harness import create_table, create_workspace, run_cli

LINEAR, RELU = {"type": "linear", "out_features": 8}, {"type": "relu"}
GELU = {"type": "gelu"}
TABLE = create_table(900)
BANK_ROWS = {"a": np.r_[:300], "b": np.r_[300:500], "c": np.r_[500:600]}
"""Indexes into TABLE."""
HOLDOUT_JOB = {
    "data": {"validation_fraction": 0.2, "stable_inputs": True},
    "training": {"batch_size": 100, "steps": 8},
}


class RandomFeatures(nn.Module):
    def __init__(self, in_features, out_features):
        super().__init__()
        self.activation = getattr(torch, os.environ.get("TEST_ACTIVATION", "cos"))
        self.projection = torch.randn(in_features, 16)
        self.linear = nn.Linear(16, out_features)

    def forward(self, inputs):
        return self.linear(self.activation(inputs @ self.projection))


RenamedFeatures = RandomFeatures


def create_residual(*layers):
    return {"type": "residual", "layers": list(layers)}


def create_module_job(class_name="RandomFeatures"):
    layer = {"type": "torch", "factory": f"{__name__}:{class_name}", "out_features": 8}
    return {"model": {"silo": [layer]}}


def train_centrally(workspace, **options):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    return api.train_reference(*paths, **options)


def create_run(directory, job, bank_rows=BANK_ROWS, model_path=None):
    if model_path is not None:
        job = job | {"model": job.get("model", {}) | {"warm_start": str(model_path)}}
    workspace = create_workspace(directory, (), job, TABLE)
    for name, indexes in bank_rows.items():
        pq.write_table(TABLE.take(indexes), workspace.data_directory / f"{name}.parquet")
    return workspace


def keep_only_moments(model_path):
    """Remove the statistics that release 0.1.0 did not store."""
    model = read_model(model_path)
    statistics = Statistics(model.statistics.mean, model.statistics.std)
    save_model(model_path, dataclasses.replace(model, statistics=statistics))


def create_runs(directory, first_job, second_job, bank_rows=BANK_ROWS, first_rows=BANK_ROWS):
    first = create_run(directory / "first", first_job, first_rows)
    train_centrally(first)
    model_path = first.run_directory / MODEL_FILE_NAME
    return first, create_run(directory / "second", second_job, bank_rows, model_path)


def list_trained_rows(workspace, bank_rows):
    batches = list(api.iterate_batches(workspace.job_path, workspace.data_directory))
    return set(np.concatenate(list(bank_rows.values()))[np.concatenate(batches)])


@pytest.mark.parametrize(
    ("trained_layers", "model"),
    [
        ([LINEAR, RELU], {"silo": [LINEAR, {"type": "dropout"}]}),
        ([LINEAR], {"silo": [LINEAR, RELU]}),
        (
            [LINEAR, create_residual(LINEAR, RELU)],
            {"silo": [LINEAR, create_residual(LINEAR, GELU)]},
        ),
        (
            [LINEAR, create_residual(LINEAR, RELU)],
            {"silo": [LINEAR, create_residual(LINEAR), RELU]},
        ),
        ([LINEAR, RELU], {"silo": [LINEAR, GELU]}),
        ([LINEAR, {"type": "layer_norm"}], {"silo": [LINEAR, {"type": "layer_norm", "eps": 0.5}]}),
        ([LINEAR, RELU], {"loss": {"type": "mse"}}),
    ],
)
def test_other_layers_with_the_same_tensors_are_refused(tmp_path, trained_layers, model):
    _, second = create_runs(tmp_path, {"model": {"silo": trained_layers}}, {"model": model})
    with pytest.raises(ConfigError, match=r"model\.warm_start: .* was trained with"):
        train_centrally(second)


def test_dropout_and_the_binary_loss_may_change(tmp_path):
    model = {"silo": [LINEAR, RELU, {"type": "dropout"}], "loss": {"type": "focal"}}
    first, second = create_runs(tmp_path, {}, {"seed": 8, "model": model})
    assert second.compute_reference_digest(0) == first.compute_reference_digest()


@pytest.mark.parametrize("is_added", [True, False])
@pytest.mark.parametrize("has_column_list", [True, False])
def test_dropout_may_change_before_a_layer_with_weights(tmp_path, is_added, has_column_list):
    dropout = {"type": "dropout"}
    layers = [LINEAR, RELU, LINEAR], [dropout, LINEAR, RELU, dropout, LINEAR]
    first, second = create_runs(
        tmp_path, *({"model": {"silo": silo}} for silo in layers[:: 1 if is_added else -1])
    )
    model = read_model(model_path := first.run_directory / MODEL_FILE_NAME)
    if not has_column_list:
        keep_only_moments(model_path)
    train_centrally(second, steps=0)
    tensors = read_model(second.run_directory / MODEL_FILE_NAME).tensors
    for actual, expected in zip(tensors.values(), model.tensors.values(), strict=True):
        np.testing.assert_array_equal(actual, expected)


def test_dropout_before_a_module_is_refused_with_its_cause(tmp_path):
    silo = [{"type": "dropout"}, *create_module_job()["model"]["silo"]]
    _, second = create_runs(tmp_path, create_module_job(), {"model": {"silo": silo}})
    with pytest.raises(ConfigError, match="keep the number of dropout layers before it"):
        train_centrally(second)


ACTIVATION = {"type": "torch", "factory": f"{__name__}:create_activation", "out_features": 8}


def create_activation(in_features, out_features):
    return nn.GELU()


def test_stored_run_may_have_replaced_a_layer_without_weights(tmp_path):
    """Only a new run is refused for that, and `read_warm_start` serves both."""
    jobs = ({"model": {"silo": [LINEAR, layer, LINEAR]}} for layer in (RELU, ACTIVATION))
    first, second = create_runs(tmp_path, *jobs)
    tensors = read_model(first.run_directory / MODEL_FILE_NAME).tensors
    shapes = {name: tensor.shape for name, tensor in tensors.items()}
    assert read_warm_start(load_job(second.job_path), shapes).keys() == tensors.keys()


def test_moved_dropout_does_not_call_a_factory_that_only_the_file_names(tmp_path, monkeypatch):
    layers = [LINEAR, ACTIVATION], [{"type": "dropout"}, LINEAR]
    first, second = create_runs(tmp_path, *({"model": {"silo": silo}} for silo in layers))
    keep_only_moments(first.run_directory / MODEL_FILE_NAME)
    monkeypatch.setattr(inspection, "call_in_child", lambda *_, **__: pytest.fail("a factory ran"))
    with pytest.raises(ConfigError, match="declare the same layers"):
        train_centrally(second)


def test_module_must_compute_the_values_of_the_file(tmp_path, monkeypatch):
    _, second = create_runs(tmp_path, create_module_job(), create_module_job() | {"seed": 8})
    with pytest.raises(ConfigError, match="set seed = 7"):
        train_centrally(second)
    _, second = create_runs(tmp_path, create_module_job(), create_module_job("RenamedFeatures"))
    assert train_centrally(second)["steps"] == 20
    monkeypatch.setenv("TEST_ACTIVATION", "sin")
    with pytest.raises(ConfigError, match="a module that computes other values"):
        train_centrally(second)


@pytest.mark.parametrize(
    ("function", "subdirectory"),
    [(api.train_reference, ""), (api.train_local, ""), (api.train_local, "b")],
)
def test_run_does_not_replace_its_warm_start_file(tmp_path, function, subdirectory):
    first, second = create_runs(tmp_path, {}, {})
    (second.run_directory / subdirectory).mkdir(parents=True)
    model_path = second.run_directory / subdirectory / MODEL_FILE_NAME
    shutil.copy(first.run_directory / MODEL_FILE_NAME, model_path)
    (tmp_path / "link").symlink_to(model_path)
    create_run(tmp_path / "second", {}, model_path=tmp_path / "link")
    with pytest.raises(ConfigError, match="the run would replace"):
        function(second.job_path, second.data_directory, second.run_directory)
    assert model_path.read_bytes() == (first.run_directory / MODEL_FILE_NAME).read_bytes()


CHANGED_ROWS = {
    "merger": {"a": np.r_[:300, 500:600], "b": BANK_ROWS["b"]},
    "merger_beside_departure": {"ab": np.r_[:500]},
    "moved_portfolio": BANK_ROWS | {"a": np.r_[:250], "b": np.r_[300:500, 250:300]},
    "reordered": BANK_ROWS | {"b": BANK_ROWS["b"][::-1]},
    "sliding_window": BANK_ROWS | {"c": np.r_[510:610]},
    "reordered_beside_new_bank": BANK_ROWS | {"b": BANK_ROWS["b"][::-1], "d": np.r_[600:650]},
}


@pytest.mark.parametrize("name", CHANGED_ROWS)
def test_moved_rows_keep_their_side_of_the_split(tmp_path, name):
    check_holdout(tmp_path, CHANGED_ROWS[name])


@pytest.mark.parametrize(
    "bank_rows",
    [{"a": BANK_ROWS["a"], "b": BANK_ROWS["b"][::-1]}, {"c": BANK_ROWS["c"], "x": np.r_[:200]}],
    ids=["reversed", "part of a with the row count of b"],
)
def test_reordered_rows_are_not_validated_on_after_another_bank_has_left(tmp_path, bank_rows):
    check_holdout(tmp_path, bank_rows)


def check_holdout(directory, bank_rows, first_rows=BANK_ROWS):
    second_job = HOLDOUT_JOB | {"seed": 8}
    first, second = create_runs(directory, HOLDOUT_JOB, second_job, bank_rows, first_rows)
    result = train_centrally(second)
    held_out = set(np.concatenate(list(bank_rows.values()))) - list_trained_rows(second, bank_rows)
    assert result["validation"]["row_count"] == len(held_out)
    earlier_rows = list_trained_rows(first, first_rows)
    assert held_out.isdisjoint(earlier_rows)
    earlier_held_out = set(np.concatenate(list(first_rows.values()))) - earlier_rows
    assert earlier_held_out.isdisjoint(list_trained_rows(second, bank_rows))


def test_higher_fraction_is_refused_if_every_bank_has_a_new_name(tmp_path):
    bank_rows = {f"bank-{name}": rows for name, rows in BANK_ROWS.items()} | {"d": np.r_[600:650]}
    second_job = HOLDOUT_JOB | {"data": {"validation_fraction": 0.3}}
    _, second = create_runs(tmp_path, HOLDOUT_JOB, second_job, bank_rows)
    with pytest.raises(ConfigError, match="validation_fraction exceeds"):
        train_centrally(second)


EQUAL_ROWS = {"a": np.r_[:200], "b": np.r_[200:400], "c": np.r_[400:600]}


def rename_equal_banks(**old_names):
    tables = EQUAL_ROWS | {"new": np.r_[600:800]}
    return {name: tables[old_name] for name, old_name in old_names.items()}


@pytest.mark.parametrize(
    "old_names",
    [
        {"x": "c", "y": "b", "z": "a"},
        {"c": "c", "x": "b", "y": "a"},
        {"b": "b", "c": "c", "x": "new", "y": "a"},
        {"c": "c", "x": "b"},
        {"x": "a", "y": "b", "z": "c"},
        {"c": "c", "x": "a", "y": "b"},
        {"b": "b", "c": "c", "x": "a", "y": "new"},
        {"a": "a", "b": "b", "x": "new"},
    ],
)
def test_renamed_banks_of_equal_size_keep_their_holdout(tmp_path, old_names):
    check_holdout(tmp_path, rename_equal_banks(**old_names), EQUAL_ROWS)


@pytest.mark.parametrize(
    "bank_rows",
    [
        BANK_ROWS,
        {"a": np.r_[:100], "b": np.r_[100:300], "c": np.r_[300:600]},
        {"a": BANK_ROWS["a"], "aa": np.r_[600:650], "b": BANK_ROWS["b"], "c": BANK_ROWS["c"]},
        {"b": BANK_ROWS["b"], "c": BANK_ROWS["c"], "z": BANK_ROWS["a"]},
        {"b": BANK_ROWS["b"], "z": BANK_ROWS["a"]},
        {"a": BANK_ROWS["a"], "b": BANK_ROWS["b"], "d": np.r_[600:700]},
    ],
    ids=["unchanged", "other_cut", "joined", "renamed", "renamed_and_left", "replaced"],
)
def test_identified_rows_keep_their_holdout(tmp_path, bank_rows):
    check_holdout(tmp_path, bank_rows)


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("job", "bank_rows", "message"),
    [
        ({"data": {"validation_fraction": 0.3}}, BANK_ROWS, "validation_fraction exceeds"),
        ({"model": {"silo": [LINEAR]}}, BANK_ROWS, "declare the same layers"),
    ],
)
def test_cluster_refuses_before_the_first_step(tmp_path, job, bank_rows, message):
    _, second = create_runs(tmp_path, HOLDOUT_JOB, HOLDOUT_JOB | job, bank_rows)
    process = run_cli("local", *second.get_arguments())
    assert (process.returncode, message in process.stderr) == (2, True), process.stderr
    assert second.read_log() == []


@pytest.mark.parametrize(
    ("first_data", "second_data", "message"),
    [
        ({"split_key": "f0"}, {}, "set data.split_key = 'f0'"),
        ({"split_key": "f0"}, {"split_key": "f1"}, "set data.split_key = 'f0'"),
        ({}, {"split_key": "f0"}, "remove data.split_key"),
        ({"validation_fraction": 0.0}, {}, "held out no rows"),
    ],
)
def test_other_split_is_refused_unless_no_row_is_held_out(
    tmp_path, first_data, second_data, message
):
    first_job, second_job = ({"data": HOLDOUT_JOB["data"] | x} for x in (first_data, second_data))
    first, second = create_runs(tmp_path, first_job, second_job)
    with pytest.raises(ConfigError, match=message):
        train_centrally(second)
    with pytest.raises(ConfigError, match=message):
        list_trained_rows(second, BANK_ROWS)
    second_job["data"]["validation_fraction"] = 0.0
    create_run(tmp_path / "second", second_job, model_path=first.run_directory / MODEL_FILE_NAME)
    assert train_centrally(second)["steps"] == 20


def test_fraction_cannot_return_to_that_of_the_first_run(tmp_path):
    _, second = create_runs(tmp_path, HOLDOUT_JOB, {"data": {"validation_fraction": 0.1}})
    train_centrally(second)
    model_path = second.run_directory / MODEL_FILE_NAME
    with pytest.raises(ConfigError, match=r"exceeds the file's 0\.1"):
        train_centrally(create_run(tmp_path / "third", HOLDOUT_JOB, model_path=model_path))


MERGED_ROWS = {"ab": np.r_[1:500], "c": BANK_ROWS["c"], "d": np.r_[600:650]}
REGROUPED_ROWS = {
    "split_with_the_row_count_of_another_departed_bank": {
        "a1": np.r_[:100],
        "a2": np.r_[100:299],
        "b": BANK_ROWS["b"],
    },
    "merger_with_new_name": {"ac": np.r_[:300, 500:600], "b": BANK_ROWS["b"]},
    "merger_beside_new_bank": {"ab": np.r_[:500], "c": BANK_ROWS["c"], "d": np.r_[600:650]},
    "split_beside_new_bank": {
        "a1": np.r_[:170],
        "a2": np.r_[170:300],
        "b": BANK_ROWS["b"],
        "c": BANK_ROWS["c"],
        "d": np.r_[600:650],
    },
    "new_banks_with_the_row_count_of_one_of_two_departed_banks": {
        "a": BANK_ROWS["a"],
        "d": np.r_[600:640],
        "e": np.r_[640:700],
    },
}


def test_merger_that_drops_a_row_is_not_validated_on_trained_rows(tmp_path):
    check_holdout(tmp_path, MERGED_ROWS)


@pytest.mark.parametrize("name", REGROUPED_ROWS)
def test_regrouped_banks_are_not_validated_on_trained_rows(tmp_path, name):
    check_holdout(tmp_path, REGROUPED_ROWS[name])


def test_merger_of_every_bank_keeps_the_holdout(tmp_path):
    check_holdout(tmp_path, {"abc": np.r_[1:600]})


def train_with_setup_version(workspace, setup_version):
    job = load_job(workspace.job_path).replace_rules(RunRules(setup_version))
    return run_reference(job, workspace.data_directory, workspace.run_directory)


def test_run_of_setup_version_4_keeps_the_holdout_of_a_new_name(tmp_path):
    first, second = create_runs(tmp_path, HOLDOUT_JOB, HOLDOUT_JOB, MERGED_ROWS)
    train_with_setup_version(first, 4)
    result = train_with_setup_version(second, 4)
    # Commit fcc3a9c gave this digest.
    assert result["model_digest"].startswith("09e6747c6167432ed1890242a048affd")


@pytest.mark.parametrize(
    ("second_rows", "third_rows", "expected_digest"),
    [
        (MERGED_ROWS, MERGED_ROWS, "7cc5ad1f1ff98b7b"),
        (MERGED_ROWS, BANK_ROWS, "02f175e37fabe23d"),
        ({"a": BANK_ROWS["a"]}, BANK_ROWS, "9c1c1fc92847f410"),
    ],
    ids=["merger", "return after a merger", "return"],
)
def test_holdout_of_setup_version_4_is_inherited_only_where_it_is_reliable(
    tmp_path, second_rows, third_rows, expected_digest
):
    """Release 0.2.0 gave these digests."""
    first, second = create_runs(tmp_path, HOLDOUT_JOB, HOLDOUT_JOB, second_rows)
    train_with_setup_version(first, 5)
    train_with_setup_version(second, 4)
    model_path = second.run_directory / MODEL_FILE_NAME
    third = create_run(tmp_path / "third", HOLDOUT_JOB, third_rows, model_path)
    assert train_with_setup_version(third, 5)["model_digest"].startswith(expected_digest)


def test_holdout_of_an_unconfirmed_cut_is_not_inherited(tmp_path):
    bank_rows = {"a": BANK_ROWS["a"], "b": np.r_[BANK_ROWS["c"], BANK_ROWS["b"]]}
    check_refusal_after_unconfirmed_cut(tmp_path, bank_rows)


def test_holdout_of_a_row_transfer_in_release_0_1_0_is_not_inherited(tmp_path):
    bank_rows = {"a": BANK_ROWS["a"], "b": np.r_[550:600, 300:500], "c": np.r_[500:550]}
    check_refusal_after_unconfirmed_cut(tmp_path, bank_rows)


def check_refusal_after_unconfirmed_cut(tmp_path, bank_rows):
    first, second = create_runs(tmp_path, HOLDOUT_JOB, HOLDOUT_JOB, bank_rows)
    train_with_setup_version(first, 2)
    train_with_setup_version(second, 2)
    model_path = second.run_directory / MODEL_FILE_NAME
    with pytest.raises(ConfigError, match=r"set data\.validation_fraction = 0"):
        train_centrally(create_run(tmp_path / "third", HOLDOUT_JOB, bank_rows, model_path))


def test_new_banks_may_have_as_many_rows_together_as_a_departed_bank(tmp_path):
    new_rows = {"d": np.r_[600:640], "e": np.r_[640:700]}
    check_holdout(tmp_path, {"a": BANK_ROWS["a"], "b": BANK_ROWS["b"]} | new_rows)


def test_other_bin_count_is_refused(tmp_path):
    _, second = create_runs(tmp_path, {"data": {"bins": 4}}, {"data": {"bins": 5}})
    with pytest.raises(ConfigError, match=r"a different data\.bins"):
        train_centrally(second)


def test_bins_change_no_held_out_row_and_allow_a_warm_start(tmp_path):
    job = HOLDOUT_JOB | {"data": HOLDOUT_JOB["data"] | {"bins": 4}}
    _, second = create_runs(tmp_path, job, job)
    train_centrally(second)
    expected = list_trained_rows(create_run(tmp_path / "without_bins", HOLDOUT_JOB), BANK_ROWS)
    assert list_trained_rows(second, BANK_ROWS) == expected


@pytest.mark.parametrize("outer_dropout_count", [0, 1])
def test_dropout_may_be_added_to_a_residual_block(tmp_path, outer_dropout_count):
    dropout = {"type": "dropout"}
    trained_layers = [LINEAR, GELU, create_residual(LINEAR, LINEAR, GELU)]
    block = create_residual(dropout, LINEAR, LINEAR, GELU)
    layers = [LINEAR, *[dropout] * outer_dropout_count, GELU, block]
    first, second = create_runs(
        tmp_path, {"model": {"silo": trained_layers}}, {"model": {"silo": layers}}
    )
    train_centrally(second)
    trained, continued = (
        read_model(each.run_directory / MODEL_FILE_NAME).tensors for each in (first, second)
    )
    shapes = {name: tensor.shape for name, tensor in continued.items()}
    tensors = read_warm_start(load_job(second.job_path), shapes)
    for index in range(2):
        np.testing.assert_array_equal(
            tensors[f"silo.{2 + outer_dropout_count}.layers.{index + 1}.weight"],
            trained[f"silo.2.layers.{index}.weight"],
        )
