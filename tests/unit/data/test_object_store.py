"""A table in S3 reads like the same files on a disk."""

import gzip
import itertools
from pathlib import Path

import pytest
from moto import settings

from duotrain.data.preparation import s3_download
from duotrain.data.preparation.object_store import DownloadRequest, fetch_tables
from duotrain.data.sources.files import get_file_signature
from duotrain.data.sources.table_logs import check_ancestors
from duotrain.errors import DataError
from duotrain.launcher.ports import reserve_addresses
from support.s3_server import put_object, run_s3_server

_bucket_indexes = itertools.count()


@pytest.fixture(scope="module")
def client():
    with run_s3_server() as client:
        yield client


@pytest.fixture
def bucket(client):
    client.create_dir(name := f"bucket-{next(_bucket_indexes)}")
    return name


def fetch_table(location, cache_directory):
    return fetch_tables(Path(f"s3://{location}"), None, cache_directory)[0]


def read_files(directory):
    paths = filter(Path.is_file, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def test_object_is_downloaded_again_only_if_it_or_its_copy_changed(client, bucket, tmp_path):
    location, content = f"{bucket}/2027 ä+%20/rows.csv.gz", gzip.compress(b"a\n1\n")
    put_object(client, location, content)
    path = fetch_table(location, tmp_path)
    assert path.read_bytes() == content
    signature = get_file_signature(path)
    assert get_file_signature(fetch_table(location, tmp_path)) == signature
    put_object(client, location, content[::-1])
    assert fetch_table(location, tmp_path).read_bytes() == content[::-1]
    path.write_bytes(b"")
    assert fetch_table(location, tmp_path).read_bytes() == content[::-1]


def test_prefix_has_exactly_its_current_objects(client, bucket, tmp_path):
    files = {"day=1/a.parquet": b"1", "day=2/b.parquet": b"2", "_SUCCESS": b""}
    for name, content in files.items():
        put_object(client, f"{bucket}/rows/{name}", content)
    put_object(client, f"{bucket}/rows-old/c.parquet", b"3")
    assert read_files(fetch_table(f"{bucket}/rows/", tmp_path)) == files
    client.delete_file(f"{bucket}/rows/day=2/b.parquet")
    del files["day=2/b.parquet"]
    assert read_files(fetch_table(f"{bucket}/rows", tmp_path)) == files


def test_empty_directory_markers_are_ignored_and_other_conflicts_refused(client, bucket, tmp_path):
    files = {"day=1/a.parquet": b"1", "day=2/b.parquet": b"2"}
    for key in "rows", "rows/day=1", "rows/day=2_$folder$":
        put_object(client, f"{bucket}/{key}", b"")
    for name, content in files.items():
        put_object(client, f"{bucket}/rows/{name}", content)
    assert read_files(fetch_table(f"{bucket}/rows/", tmp_path)) == files
    for key in "rows/day=1", "rows":
        put_object(client, f"{bucket}/{key}", b"3")
        with pytest.raises(DataError, match=f"{key}' is both an object and a prefix"):
            fetch_table(f"{bucket}/rows/", tmp_path)


@pytest.mark.parametrize(
    ("marker", "expected"),
    [("_delta_log/0.json", "Delta Lake"), ("metadata/v1.metadata.json", "Iceberg")],
)
def test_partition_of_a_table_with_a_log_is_refused(client, bucket, tmp_path, marker, expected):
    for name in marker, "day=1/a.parquet":
        put_object(client, f"{bucket}/table/{name}", b"1")
    with pytest.raises(DataError, match=expected):
        check_ancestors(fetch_table(f"{bucket}/table/day=1", tmp_path))


def test_export_during_the_download_leaves_no_copy(client, bucket, tmp_path, monkeypatch):
    put_object(client, f"{bucket}/rows/a.parquet", b"1")
    monkeypatch.setattr(
        s3_download, "sync_path", lambda _: put_object(client, f"{bucket}/rows/b.parquet", b"2")
    )
    with pytest.raises(DataError, match="changed during the download"):
        s3_download.download_table(DownloadRequest(f"{bucket}/rows", str(tmp_path / "copy")))
    assert [path.name for path in tmp_path.iterdir()] == ["copy.lock"]


def test_each_failure_has_its_own_message(client, bucket, tmp_path, monkeypatch):
    def check_failure(location, expected, is_transient=False):
        with pytest.raises(DataError, match=expected) as error:
            fetch_table(location, tmp_path)
        assert error.value.is_transient is is_transient
        assert "secret" not in str(error.value)
        assert "\n" not in str(error.value)

    put_object(client, location := f"{bucket}/rows.csv", b"1")
    for invalid in "", f"key:secret@{location}", f"{location}?key=secret", f"{bucket}/../rows.csv":
        check_failure(invalid, "must have the form s3://BUCKET/KEY")
    for missing in f"{bucket}/other.csv", "absent/rows.csv":
        check_failure(missing, f"s3://{missing}: no object has this key")
    with monkeypatch.context() as patch:
        patch.setattr(settings, "INITIAL_NO_AUTH_ACTION_COUNT", 0)
        check_failure(location, "access is denied")
    with reserve_addresses(1) as (address,):
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        check_failure(location, f"s3://{location}: the bucket is unreachable", is_transient=True)
