"""A bank's metrics come from the files that its run scanned, and describe the model beside them."""

import json
import shutil

import pyarrow as pa
import pyarrow.csv
import pytest
from sklearn.metrics import roc_auc_score

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.data.readers import reader
from duotrain.errors import ConfigError, DataError
from duotrain.reference.fixed_point import run_reference
from duotrain.training.silo_rows.silo_data import SiloData
from support.cluster_harness import create_table, create_workspace, write_job, write_silos

TABLE = create_table(300, seed=1)


@pytest.fixture
def workspace(tmp_path):
    workspace = create_workspace(tmp_path, (200,), {"validation": {"incumbent_score": "f0"}})
    write_silos(workspace.data_directory / "validation", TABLE, [len(TABLE)])
    return workspace


def train_centrally(workspace, on_step=None):
    paths = workspace.data_directory, workspace.run_directory
    run_reference(load_job(workspace.job_path), *paths, on_step=on_step)
    content = (workspace.run_directory / "bank-metrics.json").read_text()
    return json.loads(content)["banks"]["bank-000"]


def test_no_data_file_is_read_after_the_start(workspace, monkeypatch):
    def replace_files(step):
        write_silos(workspace.data_directory, create_table(50, seed=2), [50])
        write_silos(workspace.data_directory / "validation", TABLE[::-1], [len(TABLE)])
        monkeypatch.delattr(reader.TableReader, "read_cells", raising=False)

    incumbent = train_centrally(workspace, replace_files)["incumbent"]
    assert incumbent["roc_auc"] == pytest.approx(roc_auc_score(TABLE["is_fraud"], TABLE["f0"]))


@pytest.mark.parametrize("isolate", [False, True])
def test_file_that_changes_after_its_scan_is_refused(workspace, isolate, tmp_path):
    path = workspace.data_directory / "bank-000.parquet"
    data = SiloData(load_job(workspace.job_path), path, None, tmp_path / "cache", isolate)
    data.scan_files()
    write_silos(workspace.data_directory, TABLE, [len(TABLE)])
    with pytest.raises(DataError, match="changed while it was in use"):
        data.read_incumbent_scores("bank-000")


def test_damaged_cache_file_is_rebuilt(workspace, tmp_path):
    path = workspace.data_directory / "validation" / "bank-000.parquet"
    data = SiloData(load_job(workspace.job_path), path, None, tmp_path / "cache", False)
    data.scan_files()
    data.read_incumbent_scores("bank-000")
    (cache_path,) = tmp_path.glob("cache/*/*.scores")
    with cache_path.open("r+b") as file:
        file.write(bytes(8))
    data.read_incumbent_scores("bank-000")
    assert data.incumbent_scores[0].values.tolist() == TABLE["f0"].to_pylist()


@pytest.mark.parametrize("column_name", ["absent", "channel", "IS_FRAUD"])
def test_unusable_column_keeps_the_metrics_of_the_model(workspace, column_name, caplog):
    write_job(workspace.job_path, {"validation": {"incumbent_score": column_name}})
    metrics = train_centrally(workspace)
    assert metrics["model"]["row_count"] == len(TABLE)
    assert "incumbent" not in metrics
    assert "bank-000 has no incumbent metrics" in caplog.text


def test_column_that_is_the_label_is_refused(workspace):
    write_job(workspace.job_path, {"validation": {"incumbent_score": "is_fraud"}})
    with pytest.raises(ConfigError, match="incumbent_score names the label"):
        load_job(workspace.job_path)


def test_new_model_removes_the_metrics_of_the_earlier_one(workspace):
    train_centrally(workspace)
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    api.train_reference(*paths, steps=5, arithmetic="float64")
    assert not (workspace.run_directory / "bank-metrics.json").exists()


def test_model_without_validation_rows_removes_the_metrics_of_the_earlier_one(workspace):
    train_centrally(workspace)
    shutil.rmtree(workspace.data_directory / "validation")
    api.train_reference(
        workspace.job_path, workspace.data_directory, workspace.run_directory, steps=5
    )
    assert not (workspace.run_directory / "bank-metrics.json").exists()


@pytest.mark.cluster
def test_replayed_model_does_not_keep_the_metrics_of_the_earlier_one(workspace, tmp_path):
    workspace.run_cluster(stop_step=5)
    paths = workspace.job_path, workspace.data_directory, tmp_path / "output"
    api.train_reference(*paths)
    assert (tmp_path / "output" / "bank-metrics.json").exists()
    api.train_reference(*paths, replay_directory=workspace.run_directory / "orchestrator")
    assert not (tmp_path / "output" / "bank-metrics.json").exists()


@pytest.mark.parametrize(("delimiter", "note"), [(",", "two\nlines"), (";", "one line")])
def test_csv_file_with_integer_scores_is_not_parsed_after_the_start(workspace, delimiter, note):
    """A multi-line cell, or the search for a decimal mark, takes a pass over the whole file."""
    scores = (100 * TABLE["f0"].to_numpy()).astype(int)
    table = TABLE.append_column("current", pa.array(scores))
    table = table.append_column("note", pa.array([note] + ["-"] * (len(TABLE) - 1)))
    paths = []
    for directory, rows in (
        ("", create_table(200).append_column("current", pa.array(scores[:200]))),
        ("validation", table),
    ):
        (path := workspace.data_directory / directory / "bank-000.parquet").unlink()
        paths.append(path.with_suffix(".csv"))
        pyarrow.csv.write_csv(rows, paths[-1], pyarrow.csv.WriteOptions(delimiter=delimiter))
    write_job(workspace.job_path, {"validation": {"incumbent_score": "current"}})

    def truncate_files(step):
        for path in paths:
            path.write_bytes(b"")

    metrics = train_centrally(workspace, truncate_files)
    assert metrics["model_on_incumbent_rows"] == metrics["model"]
    assert metrics["incumbent"]["roc_auc"] == pytest.approx(
        roc_auc_score(TABLE["is_fraud"], scores)
    )
