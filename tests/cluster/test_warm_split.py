"""The held-out rows of a warm start, with real processes."""

import dataclasses

import numpy as np
import pyarrow.parquet
import pytest

from cluster_harness import create_table, create_workspace
from duotrain import api
from duotrain.errors import ConfigError, DuotrainError
from duotrain.model_file import read_model, save_model

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 150, 50)
JOB = {"data": {"validation_fraction": 0.2}, "training": {"batch_size": 40, "steps": 12}}


@pytest.fixture
def workspaces(tmp_path):
    """The second run starts from the first one's model. The first is exactly one epoch."""
    first = create_workspace(tmp_path / "first", ROW_COUNTS, JOB)
    first.run_cluster()
    model_path = first.run_directory / "bank-001" / "model.safetensors"
    job = JOB | {"model": {"warm_start": str(model_path)}}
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
    assert np.count_nonzero(rows >= 200) == 100  # bank-009 may have rows of bank-000.
    assert second.run_reference().items() <= second.run_cluster().items()


def test_file_without_a_split_history_starts_no_run(workspaces):
    _, second, model_path = workspaces
    save_model(model_path, dataclasses.replace(read_model(model_path), split_history=None))
    with pytest.raises(ConfigError, match="validation_fraction = 0"):
        second.run_reference()
    with pytest.raises(DuotrainError, match="validation_fraction = 0"):
        second.run_cluster()
