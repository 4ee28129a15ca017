"""The reported validation loss against the loss of the scores of `predict`."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from cluster_harness import create_table, create_workspace, write_silos
from duotrain import api
from scale_harness import list_layers

REGRESSION_JOB = {
    "model": {"silo": list_layers(512), "server": list_layers(32, 1), "loss": {"type": "mse"}},
    "training": {"steps": 60, "optimizer": {"type": "adam", "lr": 0.003}},
    "precision": {"weight_limit": 512},
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weights have 11 fraction bits")
def test_validation_loss_equals_that_of_predict_at_the_largest_weight_limit(tmp_path):
    table = create_table(600)
    table = table.drop_columns("is_fraud").append_column("is_fraud", table["f0"])
    workspace = create_workspace(tmp_path, (600,), REGRESSION_JOB, table)
    data_directory, scores_path = workspace.data_directory, tmp_path / "scores.parquet"
    write_silos(data_directory / "validation", table, (600,))
    result = api.train_reference(workspace.job_path, data_directory, workspace.run_directory)
    api.predict_file(workspace.run_directory, data_directory / "bank-000.parquet", scores_path)
    errors = pq.read_table(scores_path)["score"].to_numpy() - table["f0"].to_numpy()
    assert result["validation"]["loss"] == pytest.approx(np.mean(errors**2), rel=1e-3)
