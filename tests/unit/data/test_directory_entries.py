"""Nothing that could be data is skipped, and nothing doubtful becomes a silo."""

import re
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain import api
from duotrain.data.sources.files import find_silo_files, list_table_files
from duotrain.errors import DataError
from support.cluster_harness import create_workspace
from support.data_fixtures import create_job, load_rows

pytestmark = pytest.mark.usefixtures("compare_with_s3")
TABLE = pa.table({"x": [1, 2], "y": [0, 1]})


def write_tables(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(TABLE, directory / name)


def write_texts(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("x,y\n1,0\n")


@pytest.mark.parametrize(
    "name",
    [
        "test/a.parquet/part-0.parquet",
        "later/a/part-0.parquet",
        "later/a.snappy.parquet",
        "test/part-0.parquet",
        "Hold-out/part-0.parquet",
        "backup_2024-03/part-0.parquet",
        "validation.parquet",
        "_new/0/part-0.parquet",
        "split=test/part-0.parquet",
        "part-00000-123e4567-c000.snappy.parquet",
        "a_test.parquet",
        "test_a.parquet",
        "b-test.parquet",
        "a (1).parquet",
        "a - Copy.parquet",
        "a.bak/part-0.parquet",
    ],
)
def test_held_out_rows_and_copies_are_not_a_silo(tmp_path, name):
    write_tables(tmp_path, "a.parquet/part-0.parquet", "b-train.parquet", name)
    with pytest.raises(DataError, match=re.escape(f"{tmp_path / name.split('/')[0]}: ")):
        find_silo_files(tmp_path)


@pytest.mark.parametrize(
    "names",
    [
        ["test.parquet"],
        ["test-1.parquet", "test-2.parquet"],
        ["old-mutual.parquet", "valley.parquet", "test-bank.parquet"],
        ["01/2024/02/part-0.parquet", "02/2024/01/part-0.parquet"],
        ["a/counterparty=b/part-0.parquet", "b.parquet"],
    ],
)
def test_ordinary_names_are_silos(tmp_path, names):
    write_tables(tmp_path, *names)
    assert len(find_silo_files(tmp_path)) == len(names)


@pytest.mark.parametrize(
    "name",
    [
        "c/0000_part_00",
        "c/000000000000",
        "c/transactions.jsonl",
        "c/2024/rows.unknown",
        "validation/a/rows.jsonl",
        "c.csv.asc",
        "c.csv.done",
    ],
)
def test_export_in_an_unknown_form_is_named(tmp_path, name):
    write_texts(tmp_path, "a.csv", name)
    with pytest.raises(DataError, match=re.escape(name)):
        find_silo_files(tmp_path)


def test_markers_and_directories_without_data_are_ignored(tmp_path):
    write_texts(tmp_path, "a.csv", "a.csv.done", "a.csv.asc", "export.ok", "layers/__init__.py")
    write_texts(tmp_path, "runs/1/local.lock", "runs/1/a/validation.jsonl", "logs/export.log.1")
    write_texts(tmp_path, "state/state.lock", "state/head.v1", "env/pyvenv.cfg", "env/lib/a.csv")
    load_rows(create_job(), tmp_path / "a.csv")
    assert list(find_silo_files(tmp_path)) == ["a"]


@pytest.mark.cluster
def test_existing_run_keeps_a_doubtful_silo_name(tmp_path, monkeypatch):
    workspace = create_workspace(tmp_path, (60, 40))
    (workspace.data_directory / "bank-001.parquet").rename(
        workspace.data_directory / "test.parquet"
    )
    with pytest.raises(DataError, match="suggests held-out rows"):
        workspace.run_cluster(stop_step=2)
    with monkeypatch.context() as patch:  # Earlier releases had no such check.
        patch.setattr("duotrain.data.sources.files.check_silo_names", lambda tables: None)
        workspace.run_cluster(stop_step=2)
    digest = workspace.run_cluster()["model_digest"]
    assert workspace.compute_reference_digest(replay=True) == digest
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert api.verify_run(*paths).is_equal


@pytest.mark.parametrize(
    ("name", "message"), [("_delta_log/0.json", "Delta Lake"), ("_temporary/0", "uncommitted")]
)
def test_data_directory_that_has_stale_rows_itself_is_refused(tmp_path, name, message):
    write_tables(tmp_path, "bank=a/0.parquet", "bank=b/0.parquet", name)
    with pytest.raises(DataError, match=message):
        find_silo_files(tmp_path)


def test_directory_is_read_whatever_its_suffix(tmp_path):
    write_tables(tmp_path, "a/2024-01.done/0.parquet", "a/2024-02/0.parquet")
    write_tables(tmp_path, "bank.md/0.parquet", "notice/0.parquet")
    assert list(find_silo_files(tmp_path)) == ["a", "bank.md", "notice"]
    assert len(list_table_files(tmp_path / "a")) == 2


@pytest.mark.parametrize("name", ["part-00000-1f.c000", "rows.parquet.snappy", "rows.pqt"])
def test_part_file_is_recognized_under_its_writers_suffix(tmp_path, name):
    write_tables(tmp_path, f"a/{name}")
    assert len(load_rows(create_job(), find_silo_files(tmp_path)["a"])[1]) == len(TABLE)


@pytest.mark.parametrize("name", ["_2023/0.parquet", "_1.parquet", "0.parquet.bak", "1.done"])
def test_doubtful_part_file_is_neither_read_nor_skipped(tmp_path, name):
    write_tables(tmp_path, "0.parquet", name)
    with pytest.raises(DataError, match=re.escape(f"{name.split('/')[0]}: ")):
        list_table_files(tmp_path)


@pytest.mark.parametrize("marker", ["_SUCCESS", "_started_1", "manifest"])
def test_export_without_parts_is_refused_beside_any_other_file(tmp_path, marker):
    write_texts(tmp_path, "a.csv", f"b/{marker}", "b/schema.yaml")
    with pytest.raises(DataError, match="b: the directory has no Parquet part file"):
        find_silo_files(tmp_path)


def test_auxiliary_directory_is_ignored_unless_it_holds_a_table(tmp_path):
    write_texts(tmp_path, "a.csv", "docs/data_dictionary.json", "logs/export.out")
    assert list(find_silo_files(tmp_path)) == ["a"]
    write_texts(tmp_path, "logs/rows.csv")
    with pytest.raises(DataError, match="the directory logs is read as one table"):
        find_silo_files(tmp_path)


@pytest.mark.cluster
def test_only_a_run_with_a_log_ignores_a_directory_of_unknown_files(tmp_path):
    workspace = create_workspace(tmp_path, (60, 40))
    workspace.run_cluster(stop_step=2)
    write_texts(workspace.data_directory, "other/dictionary.json", "validation/other/export.out")
    digest = workspace.run_cluster()["model_digest"]
    assert workspace.compute_reference_digest(replay=True) == digest
    for name in "orchestrator", "helper":
        shutil.rmtree(workspace.run_directory / name)
    with pytest.raises(DataError, match=r"dictionary\.json"):
        workspace.run_cluster()
