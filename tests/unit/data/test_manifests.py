"""A directory's parts are compared with the records that their writer left beside them."""

import json

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.preparation import table
from duotrain.data.readers.reader import read_values
from duotrain.errors import DataError
from support.data_fixtures import create_job

pytestmark = pytest.mark.usefixtures("compare_with_s3")


def write_parts(directory, part_count, manifest_name, first_value=0):
    """Write parts of two rows each, and return their paths."""
    directory.mkdir(parents=True, exist_ok=True)
    names, footers = [f"part-{index}.parquet" for index in range(part_count)], []
    for index, name in enumerate(names):
        rows = pa.table({"x": [first_value + index, -1], "y": [0, 1]})
        pq.write_table(rows, directory / name, metadata_collector=footers)
        footers[-1].set_file_path(name)
    path = directory / manifest_name
    if manifest_name == "_metadata":
        pq.write_metadata(rows.schema, path, metadata_collector=footers)
    elif manifest_name == "manifest":
        path.write_text(json.dumps({"entries": [{"url": f"s3://b/{name}"} for name in names]}))
    else:
        path.write_text(json.dumps({"added": names, "removed": []}))
    return [directory / name for name in names]


def count_rows(path, setup_version=7):
    job = create_job().replace_rules(RunRules(setup_version))
    return table.scan_table(job, path, path.parent / ".cache", isolate=False).row_count


@pytest.mark.parametrize("subdirectory", ["", "day=1"])
@pytest.mark.parametrize("manifest_name", ["_metadata", "_committed_7", "manifest"])
def test_missing_part_is_refused_except_in_a_stored_run(tmp_path, manifest_name, subdirectory):
    parts = write_parts((path := tmp_path / "bank") / subdirectory, 3, manifest_name)
    assert count_rows(path) == 6
    parts[1].unlink()
    with pytest.raises(DataError, match=f"{manifest_name}: the file lists .* remove"):
        count_rows(path)
    with pytest.raises(DataError, match=f"{manifest_name}: the file lists"):
        next(read_values(create_job(), path, has_labels=False))
    assert count_rows(path, setup_version=6) == 4
    (path / subdirectory / manifest_name).unlink()
    assert count_rows(path) == 4


def test_parts_that_a_shorter_export_did_not_overwrite_are_refused(tmp_path):
    write_parts(path := tmp_path / "bank", 3, "_metadata")
    write_parts(path, 2, "_metadata", first_value=10)
    with pytest.raises(DataError, match="lists 4 rows, but the directory's parts have 6"):
        count_rows(path)


@pytest.mark.parametrize("manifest_name", ["_metadata", "_committed_7", "manifest"])
def test_renamed_single_part_is_accepted(tmp_path, manifest_name):
    (part,) = write_parts(path := tmp_path / "bank", 1, manifest_name)
    part.rename(path / "rows.parquet")
    assert count_rows(path) == 2


def test_files_that_list_no_current_part_are_ignored(tmp_path):
    parts = write_parts(path := tmp_path / "bank", 3, "_committed_7")
    pq.write_metadata(pq.read_schema(parts[0]), path / "_metadata")
    (path / "manifest").write_text("exported on Monday")
    (path / "_committed_8").write_text(json.dumps({"removed": [parts[0].name]}))
    parts[0].unlink()
    assert count_rows(path) == 4


def test_marker_of_another_format_needs_no_value_error_from_msgspec(tmp_path, monkeypatch):
    """In msgspec 0.19, DecodeError is no subclass of ValueError."""
    write_parts(path := tmp_path / "bank", 1, "manifest")
    monkeypatch.setattr(msgspec, "DecodeError", type("DecodeError", (Exception,), {}))
    decode = msgspec.json.decode

    def decode_json(content, **options):
        try:
            return decode(content, **options)
        except msgspec.MsgspecError as error:
            raise msgspec.DecodeError from error

    monkeypatch.setattr(msgspec.json, "decode", decode_json)
    (path / "manifest").write_text("text")
    assert count_rows(path) == 2
    (path / "_committed_7").write_text("text")
    with pytest.raises(DataError, match="cannot read the commit marker"):
        count_rows(path)
