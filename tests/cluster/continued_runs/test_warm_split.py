"""The held-out rows of first runs and warm starts, with real processes."""

import dataclasses

import numpy as np
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError, DuotrainError
from duotrain.model_file import read_model, save_model
from support.cluster_harness import create_table, create_workspace

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 150, 50)
JOB = {"data": {"validation_fraction": 0.2}, "training": {"batch_size": 50, "steps": 12}}


@pytest.fixture
def workspaces(tmp_path):
    """The second run starts from the first one's model. Each covers an epoch."""
    first = create_workspace(tmp_path / "first", ROW_COUNTS, JOB)
    first.run_cluster()
    model_path = first.run_directory / "bank-001" / "model.safetensors"
    data = JOB["data"] | {"stable_inputs": True}
    job = JOB | {"data": data, "model": {"warm_start": str(model_path)}}
    return first, create_workspace(tmp_path / "second", ROW_COUNTS, job), model_path


def list_trained_rows(workspace):
    batches = api.iterate_batches(workspace.job_path, workspace.data_directory)
    return np.unique(np.concatenate(list(batches)))


def test_banks_keep_their_held_out_rows_when_one_leaves_and_one_joins(workspaces):
    first, second, _ = workspaces
    (second.data_directory / "bank-000.parquet").unlink()
    pyarrow.parquet.write_table(create_table(100, 1), second.data_directory / "bank-009.parquet")
    earlier_rows, rows = list_trained_rows(first), list_trained_rows(second)
    np.testing.assert_array_equal(rows[rows < 200], earlier_rows[earlier_rows >= 400] - 400)
    assert 65 < np.count_nonzero(rows >= 200) < 95
    assert second.run_reference().items() <= second.run_cluster().items()


def test_export_with_fewer_digits_holds_out_no_trained_row(tmp_path):
    table = create_table(sum(ROW_COUNTS))
    first = create_workspace(tmp_path / "first", ROW_COUNTS, JOB, table)
    api.train_reference(first.job_path, first.data_directory, first.run_directory)
    job = JOB | {"model": {"warm_start": str(first.run_directory / "model.safetensors")}}
    assert "validation" in create_workspace(tmp_path / "cut", (100, 500), job, table).run_cluster()
    table = table.drop_columns("f0").append_column("f0", [table["f0"].to_numpy().round(4)])
    second = create_workspace(tmp_path / "rounded", ROW_COUNTS, job, table)
    for train in second.run_reference, second.run_cluster:
        with pytest.raises(DuotrainError, match=r"set data\.stable_inputs = true"):
            train()
    assert second.read_log() == []


def test_recomputed_listed_column_holds_out_no_trained_row(tmp_path):
    """The row fingerprint omits that column."""
    job = JOB | {"data": JOB["data"] | {"categorical": {"channel": {"values": ["pos", "web"]}}}}
    table = create_table(sum(ROW_COUNTS))
    first = create_workspace(tmp_path / "first", ROW_COUNTS, job, table)
    api.train_reference(first.job_path, first.data_directory, first.run_directory)
    job["model"] = {"warm_start": str(first.run_directory / "model.safetensors")}
    table = table.drop_columns("channel").append_column("channel", [["web"] * len(table)])
    with pytest.raises(ConfigError, match=r"set data\.stable_inputs = true"):
        create_workspace(tmp_path / "second", ROW_COUNTS, job, table).run_reference()


def test_reference_reports_row_counts_that_include_held_out_rows(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, JOB, create_table(sum(ROW_COUNTS)))
    paths, row_counts = (workspace.job_path, workspace.data_directory, tmp_path / "output"), {}
    api.train_reference(*paths, on_start=row_counts.update)
    assert list(row_counts.values()) == list(ROW_COUNTS)


def test_file_of_an_earlier_setup_version_starts_no_run(workspaces):
    _, second, model_path = workspaces
    model = read_model(model_path)
    save_model(model_path, dataclasses.replace(model, job=model.job.replace_rules(RunRules(5, 3))))
    with pytest.raises(ConfigError, match="validation_fraction = 0"):
        second.run_reference()
    with pytest.raises(DuotrainError, match="validation_fraction = 0"):
        second.run_cluster()


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_banks_may_lack_training_rows_or_held_out_rows(tmp_path, policy):
    table, job = (
        create_table(600),
        JOB | {"training": JOB["training"] | {"straggler_policy": policy}},
    )
    trained_rows = list_trained_rows(create_workspace(tmp_path / "whole", (600,), JOB, table))
    held_out_rows = np.delete(np.arange(600), trained_rows)
    table = table.take(np.r_[held_out_rows, trained_rows])
    row_counts = len(held_out_rows), 150, 150, len(trained_rows) - 300
    workspace = create_workspace(tmp_path / "cut", row_counts, job, table)
    result = workspace.run_cluster()
    assert result["validation"]["row_count"] == len(held_out_rows)
    paths = workspace.job_path, workspace.data_directory, tmp_path / "replay"
    expected = api.train_reference(
        *paths, replay_directory=workspace.run_directory / "orchestrator"
    )
    assert result["model_digest"] == expected["model_digest"]


def test_run_without_training_rows_is_refused(tmp_path):
    table = create_table(600)
    trained_rows = list_trained_rows(create_workspace(tmp_path / "whole", (600,), JOB, table))
    table = table.take(np.delete(np.arange(600), trained_rows))
    workspace = create_workspace(tmp_path / "cut", (30, len(table) - 30), JOB, table)
    for train in workspace.run_reference, workspace.run_cluster:
        with pytest.raises(DuotrainError, match="holds out every row of every silo"):
            train()
