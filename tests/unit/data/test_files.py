"""Every entry of a data directory is a silo, is known not to be data, or is refused."""

import json
import re

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.data.preparation import cache
from duotrain.data.sources.files import find_silo_files, find_validation_file, get_table_size
from duotrain.errors import DataError
from support.data_fixtures import create_job, load_rows

pytestmark = pytest.mark.usefixtures("compare_with_s3")
JOB = create_job(data={"categorical": {"c": {"buckets": 64}}})
TABLE = pa.table({"x": range(12), "c": ["a/b"] * 6 + [None] * 6, "y": [0, 1] * 6})


def create_entries(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        if name.endswith("/"):
            (directory / name).mkdir()
        else:
            (directory / name).write_text("content")


def write_table(path, table=TABLE):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path)
    return path


def test_silo_names_and_ignored_entries(tmp_path):
    silos = ("a.csv.gz", "b.TSV.zst", "c/part-0.parquet", "d.parquet/part-0.parquet", "e.1.pq")
    others = ("README.txt", "job.toml", "a.csv.gz.sha256", "c/_SUCCESS", "run/result.json")
    others += ("report.html", "export.sql", "schema.json", "a.csv.dvc", "a.csv:Zone.Identifier")
    others += ("c/manifest", "c/a.metadata.json", "queries/export.sql", "notes.txt")
    create_entries(tmp_path, *silos, *others, "validation/a/0.parquet", "validation/d.csv.bz2")
    assert list(find_silo_files(tmp_path)) == ["a", "b", "c", "d", "e.1"]
    assert find_validation_file(tmp_path, "a") == tmp_path / "validation" / "a"
    assert find_validation_file(tmp_path, "d") == tmp_path / "validation" / "d.csv.bz2"


def test_parts_may_have_a_silo_name_that_extends_another(tmp_path):
    create_entries(tmp_path, "bank.csv", *(f"bank.de/bank.de{x}.parquet" for x in ("", ".0", "-1")))
    assert list(find_silo_files(tmp_path)) == ["bank", "bank.de"]
    create_entries(tmp_path, "bank.de/bank.0.parquet")
    with pytest.raises(DataError, match="holds files of other silos"):
        find_silo_files(tmp_path)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        *(
            (f"b{suffix}", f"b{suffix}: this could be a silo's data")
            for suffix in ("", ".xlsx", ".txt", ".zip", ".json", ".csv.gzip", ".csv.xz", ".gz")
        ),
        ("validation/a.xlsx", "a.xlsx: this could be a silo's data"),
        ("validation/b.csv", "b.csv: the validation file matches no silo ('a')"),
        ("b/", "b: the directory has no Parquet part file"),
        ("b/_SUCCESS", "b: the directory has no Parquet part file"),
        ("b/part-00000.json", "part-00000.json: the directory b is read as one table"),
        ("b/2024/export.csv", "export.csv: the directory b is read as one table"),
        ("_tmp.b.parquet", "_tmp.b.parquet: a name that starts with '_' marks an unfinished"),
        ("b/_staging/part-0.parquet", "b: the directory has no Parquet part file"),
        ("b/_temporary/0/part-0.parquet", "_temporary shows that"),
        ("backup/a.parquet", "backup: the directory holds files of other silos"),
        ("a/part-0.parquet", "a and a.csv both name silo 'a'"),
    ],
)
def test_entry_that_could_be_data_is_refused(tmp_path, name, message):
    create_entries(tmp_path, "a.csv", name)
    with pytest.raises(DataError, match=re.escape(message)):
        find_silo_files(tmp_path)


@pytest.mark.parametrize(
    "pattern", ["part-{:05}-f00.snappy.parquet", "part.{}.parquet", "data.{}.parq", "{:06}_0"]
)
def test_part_files_are_one_table_in_numeric_order(tmp_path, pattern):
    directory = tmp_path / "bank"
    paths = [write_table(directory / pattern.format(i), TABLE.slice(i, 1)) for i in range(13)]
    create_entries(directory, "_SUCCESS", ".part-0.parquet.crc")
    expected_digest, _ = load_rows(JOB, write_table(tmp_path / "whole.parquet"))
    assert load_rows(JOB, directory, isolate=True)[0] == expected_digest
    assert get_table_size(directory) == sum(path.stat().st_size for path in paths)


@pytest.mark.parametrize("names", [["c"], ["x", "y"]])
def test_partition_directories_supply_their_columns(tmp_path, names):
    table = TABLE.set_column(1, "c", [[None] * 6 + ["a/b"] * 6])
    pq.write_to_dataset(table, tmp_path / "bank", partition_cols=names)
    expected_digest, _ = load_rows(JOB, write_table(tmp_path / "whole.parquet", table))
    assert load_rows(JOB, tmp_path / "bank")[0] == expected_digest


def test_cache_follows_every_change_of_the_part_files(tmp_path):
    directory = write_table(tmp_path / "bank" / "c=a" / "0.parquet", TABLE.drop(["c"])).parents[1]
    digests = [load_rows(JOB, directory)[0]]
    (directory / "c=a").rename(directory / "c=b")
    digests.append(load_rows(JOB, directory)[0])
    write_table(directory / "1.parquet")
    digests.append(load_rows(JOB, directory)[0])
    assert len(set(digests)) == 3
    (directory / "1.parquet").write_bytes(b"PAR1")
    with pytest.raises(DataError, match=r"1\.parquet: cannot read the data file"):
        load_rows(JOB, directory)


def test_cache_of_an_earlier_version_is_replaced(tmp_path, monkeypatch):
    path = write_table(tmp_path / "bank.parquet")
    with monkeypatch.context() as patch:
        patch.setattr(cache, "_FORMAT_VERSION", 1)
        patch.setattr("duotrain.data.categories.hash_text", lambda text: 1)
        misread_digest, _ = load_rows(JOB, path)
    assert load_rows(JOB, path)[0] != misread_digest
    assert len(list((tmp_path / "cache").glob("*.scan"))) == 1


@pytest.mark.parametrize(
    "name",
    [
        "_impala_insert_staging/query/part-0.parquet",
        "_tmp.part-0.parquet",
        "_tmp.month=1/part-0.parquet",
        "month=1/_SCRATCH0.5/000000_0",
        ".spark-staging-1/part-0.parquet",
    ],
)
def test_staged_part_files_are_skipped_as_by_arrow(tmp_path, name):
    directory = tmp_path / "bank"
    path = write_table(directory / "month=1" / "part-0.parquet")
    write_table(directory / name)
    digest, rows = load_rows(JOB, directory)
    assert len(rows) == len(pq.read_table(directory)) == len(TABLE)
    assert digest == load_rows(JOB, path)[0]


def test_partition_column_may_start_with_an_underscore(tmp_path):
    write_table(tmp_path / "bank" / "_day=1" / "part-0.parquet")
    assert len(load_rows(JOB, tmp_path / "bank")[1]) == len(TABLE)


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/00001-123e4567-e89b-12d3-a456-426614174000.metadata.json", "Iceberg"),
        ("metadata/v2.gz.metadata.json", "Iceberg"),
        ("snapshot/snapshot-1", "Paimon"),
    ],
)
def test_every_path_into_a_table_with_a_log_is_refused(tmp_path, marker, format_name):
    part_path = write_table(tmp_path / "lake" / "table" / "data" / "month=1" / "0.parquet")
    create_entries(tmp_path, f"lake/table/{marker}", "links/")
    (tmp_path / "bank").symlink_to(part_path.parents[1])
    (tmp_path / "links" / "0.parquet").symlink_to(part_path)
    for path in (*part_path.parents[3::-1], part_path, tmp_path / "bank", tmp_path / "links"):
        with pytest.raises(DataError, match=f"a table in the {format_name} format"):
            load_rows(JOB, path)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("base_0000002/000000_0", "Hive ACID"),
        ("delta_0000001_0000001_0000/000000_0", "Hive ACID"),
        ("123e4567-e89b-12d3-a456-426614174000-0_0-25-30_20240101120000123.parquet", "Hudi"),
        ("ducklake-123e4567-e89b-12d3-a456-426614174000.parquet", "DuckLake"),
        ("part-0 (1).parquet", "a copy of part-0.parquet"),
        ("part-0 - Copy (2).parquet", "a copy of part-0.parquet"),
        ("part-1.parquet._COPYING_", "not a Parquet part file"),
    ],
)
def test_part_file_whose_name_shows_stale_rows_is_refused(tmp_path, name, message):
    write_table(tmp_path / "bank" / "part-0.parquet")
    write_table(tmp_path / "bank" / name)
    with pytest.raises(DataError, match=message):
        load_rows(JOB, tmp_path / "bank")


@pytest.mark.parametrize("marker", ["_temporary/", "_spark_metadata/0"])
def test_partition_of_an_unfinished_export_is_refused(tmp_path, marker):
    partition = write_table(tmp_path / "bank" / "year=1" / "month=1" / "0.parquet").parent
    create_entries(tmp_path / "bank", marker)
    with pytest.raises(DataError, match="can be incomplete or uncommitted"):
        load_rows(JOB, partition)


@pytest.mark.parametrize("target", ["month=1", "month=1/0.parquet", "."])
def test_link_that_repeats_rows_is_refused(tmp_path, target):
    write_table(tmp_path / "bank" / "month=1" / "0.parquet")
    (tmp_path / "bank" / "newest.parquet").symlink_to(target)
    with pytest.raises(DataError, match="would be read twice"):
        find_silo_files(tmp_path)


def test_databricks_part_files_must_be_committed_and_current(tmp_path):
    directory = tmp_path / "bank"
    old_path, new_path = (write_table(directory / f"part-0-tid-{i}-a-c000.parquet") for i in (1, 2))
    create_entries(directory, "_started_1", "_started_2")
    (directory / "_committed_2").write_text(json.dumps({"added": [new_path.name], "removed": []}))
    with pytest.raises(DataError, match="_started_1 has no _committed_1"):
        load_rows(JOB, directory)
    (directory / "_committed_1").write_text(json.dumps({"added": [old_path.name], "removed": []}))
    assert len(load_rows(JOB, directory)[1]) == 2 * len(TABLE)
    (directory / "_committed_2").write_text(json.dumps({"removed": [old_path.name]}))
    with pytest.raises(DataError, match="_committed_2 lists this part file as removed"):
        load_rows(JOB, directory)
    old_path.unlink()
    assert len(load_rows(JOB, directory)[1]) == len(TABLE)


@pytest.mark.parametrize("value", [float("inf"), 1e9], ids=["scan", "preparation"])
def test_error_names_the_part_file_and_its_row(tmp_path, value):
    write_table(tmp_path / "bank" / "part-0.parquet")
    write_table(tmp_path / "bank" / "part-1.parquet", pa.table({"x": [1, value], "y": [0, 1]}))
    with pytest.raises(DataError, match=r"bank: row 14 \(row 2 of part-1\.parquet\), column 'x'"):
        load_rows(create_job(data={"standardize": False}), tmp_path / "bank")


@pytest.mark.parametrize(
    ("part_name", "other_name"),
    [
        ("transactions_2024-03-01_20240302013000.parquet", "README"),
        ("0.parquet", "metadata/bank.metadata.json"),
        ("0.parquet", "snapshot/snapshot-2024-03-01.tar.gz"),
        ("0.parquet", "snapshot/snapshot-20240301"),
        ("0.parquet", "snapshot/snapshot-1/"),
    ],
)
def test_plain_export_is_not_taken_for_a_table_format(tmp_path, part_name, other_name):
    write_table(tmp_path / "bank" / part_name)
    create_entries(tmp_path, other_name)
    assert len(load_rows(JOB, tmp_path / "bank")[1]) == len(TABLE)
