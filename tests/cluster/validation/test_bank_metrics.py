"""Every successful end leaves bank-metrics.json with the metrics of the run's model and inputs."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from sklearn.metrics import roc_auc_score

from duotrain import api
from support.cluster_harness import (
    TIMEOUT_SECONDS,
    create_table,
    create_workspace,
    write_job,
    write_silos,
)
from support.fault_injection import runner
from support.release_harness import release_model

pytestmark = pytest.mark.cluster


def test_repeated_run_rebuilds_metrics_that_are_missing_damaged_or_of_other_inputs(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100))
    validation_directory = workspace.data_directory / "validation"
    input_path = validation_directory / "bank-000.parquet"
    own_path = workspace.run_directory / "bank-000" / "bank-metrics.json"
    table = create_table(300, seed=1)
    labels = table["is_fraud"].to_numpy()

    def check_metrics(column_name, incumbent_scores):
        write_job(workspace.job_path, {"validation": {"incumbent_score": column_name}})
        workspace.run_cluster()
        api.predict_file(workspace.run_directory, input_path, tmp_path / "scores.parquet")
        scores = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
        for path in own_path, workspace.run_directory / own_path.name:
            bank = json.loads(path.read_text())["banks"]["bank-000"]
            assert bank["incumbent_column"] == column_name
            assert bank["model"]["roc_auc"] == pytest.approx(roc_auc_score(labels, scores))
            expected = roc_auc_score(labels, incumbent_scores)
            assert bank["incumbent"]["roc_auc"] == pytest.approx(expected)
        last_line = own_path.with_name("validation.jsonl").read_text().splitlines()[-1]
        assert json.loads(last_line)["own"] == bank["model"]

    def write_column(scores):
        """The column is undeclared, so it does not change the table's digest."""
        training_table = create_table(300).append_column("current", pa.array(np.zeros(300)))
        write_silos(workspace.data_directory, training_table, (200, 100))
        write_silos(validation_directory, table.append_column("current", scores), [300])

    write_column(table["f1"])
    check_metrics("f0", table["f0"])
    check_metrics("current", table["f1"])
    write_column(table["f2"])
    check_metrics("current", table["f2"])
    own_path.write_text(own_path.read_text().replace('"roc_auc": 0.', '"roc_auc": 1.'))
    check_metrics("current", table["f2"])
    own_path.unlink()
    check_metrics("current", table["f2"])


def read_metrics_file(directory):
    return json.loads((directory / "bank-000" / "bank-metrics.json").read_text())


def test_metrics_follow_a_resumption_and_an_added_incumbent_column(tmp_path):
    job = {"data": {"validation_fraction": 0.3}}
    workspace = create_workspace(tmp_path, (200, 100), job)
    for step in 5, None:
        digest = workspace.run_cluster(stop_step=step)["model_digest"]
        assert read_metrics_file(workspace.run_directory)["model_digest"] == digest
    write_job(workspace.job_path, job | {"validation": {"incumbent_score": "f0"}})
    workspace.run_cluster()
    bank = read_metrics_file(workspace.run_directory)["banks"]["bank-000"]
    assert bank["incumbent"]["row_count"] == bank["model"]["row_count"]


def test_finished_silo_waits_for_disk_space_for_its_metrics(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100), {"data": {"validation_fraction": 0.3}})
    with runner.create_run(workspace) as run:
        release_model(run, None)
        expected = read_metrics_file(workspace.run_directory)
        (run.get_state_directory("bank-000") / "bank-metrics.json").unlink()
        (flag_path := run.control.get_full_flag_path("bank-000")).touch()
        run.start_nodes("bank-000")
        process = run.nodes["bank-000"].process
        run.wait_for_output("bank-000", "bank-metrics.json is full")
        flag_path.unlink()
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert read_metrics_file(workspace.run_directory) == expected
