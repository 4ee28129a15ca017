"""Repeats the tests' directory trees in S3."""

import itertools
from pathlib import Path

import pytest

from duotrain.data.preparation import table
from duotrain.data.preparation.object_store import DownloadRequest
from duotrain.data.preparation.s3_download import download_table
from duotrain.data.readers import reader
from duotrain.errors import DataError
from support.s3_server import put_object, run_s3_server

_bucket_indexes = itertools.count()


@pytest.fixture(scope="module")
def s3_client():
    with run_s3_server() as client:
        yield client


@pytest.fixture
def create_bucket(s3_client):
    def create_unique_bucket():
        s3_client.create_bucket(Bucket=(name := f"bucket-{next(_bucket_indexes)}"))
        return name

    return create_unique_bucket


@pytest.fixture
def compare_with_s3(s3_client, create_bucket, tmp_path, tmp_path_factory, monkeypatch):
    """Require of each directory that a test reads the same digest or refusal from S3."""
    scan_table, read_cells = table.scan_table, reader._read_cells

    def get_outcome(job, root, relative_path):
        path, cache_directory = root / relative_path, tmp_path_factory.mktemp("cache")
        try:
            return scan_table(job, path, cache_directory, isolate=False).content_digest
        except DataError as error:
            return str(error).replace(str(root), "")

    def compare_outcomes(job, path):
        entries = [each for each in tmp_path.rglob("*") if "cache" not in str(each.parent.name)]
        if any(each.is_symlink() or not str(each).isprintable() for each in entries):
            return  # S3 has no links, and only UTF-8 keys.
        bucket, relative_path = create_bucket(), path.absolute().relative_to(tmp_path)
        for entry in entries:
            location = f"{bucket}/{entry.relative_to(tmp_path)}"
            if entry.is_file():
                put_object(s3_client, location, entry.read_bytes())
            elif not any(entry.iterdir()):
                put_object(s3_client, f"{location}/", b"")
        store = tmp_path_factory.mktemp("copies") / "s3"
        name = download_table(DownloadRequest(str(Path(bucket, relative_path)), str(store)))
        expected = get_outcome(job, tmp_path, relative_path)
        assert get_outcome(job, store / name / bucket, relative_path) == expected

    def scan_both(job, path, *arguments, **options):
        with monkeypatch.context() as patch:
            patch.setattr(reader, "_read_cells", read_cells)  # A scan compares only once.
            if path.is_dir():
                compare_outcomes(job, path)
            return scan_table(job, path, *arguments, **options)

    def compare_and_read(job, path, *arguments):
        with monkeypatch.context() as patch:
            patch.setattr(reader, "_read_cells", read_cells)
            if path.is_dir():
                compare_outcomes(job, path)
        return read_cells(job, path, *arguments)

    monkeypatch.setattr(reader, "_read_cells", compare_and_read)
    monkeypatch.setattr(table, "scan_table", scan_both)
    for module_name in "support.data_fixtures", "duotrain.training.silo_rows.silo_data":
        monkeypatch.setattr(f"{module_name}.scan_table", scan_both)
