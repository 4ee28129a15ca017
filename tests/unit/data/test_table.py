"""The cache of prepared rows, the reader process and the data directory."""

import errno
import mmap
import os
import subprocess
import sys
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest

from duotrain.data.preparation import builder
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.readers import reader
from duotrain.data.sources.files import find_silo_files, find_validation_file
from duotrain.data.statistics import compute_statistics
from duotrain.errors import DataError, StorageError
from duotrain.system.exit_status import is_transient_error
from support.data_fixtures import assert_rows_equal, create_job, load_rows

JOB = create_job(data={"categorical": {"c": {"buckets": 64}}})
ROW_COUNT = 1000


def create_table(row_count=ROW_COUNT, seed=0):
    generator = np.random.default_rng(seed)
    return pa.table(
        {
            "x": generator.lognormal(size=row_count),
            "c": generator.integers(100, size=row_count),
            "y": generator.integers(2, size=row_count),
        }
    )


@pytest.fixture
def path(tmp_path, monkeypatch):
    """A file that is read in several batches and prepared on disk."""
    monkeypatch.setattr(builder, "SMALL_TABLE_VALUE_COUNT", 0)
    monkeypatch.setattr(builder, "_SLICE_VALUE_COUNT", 200)
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 300)
    pq.write_table(create_table(), tmp_path / "bank.parquet")
    return tmp_path / "bank.parquet"


def test_any_cut_gives_the_same_rows(tmp_path, path, monkeypatch):
    _, expected = load_rows(JOB, path)
    monkeypatch.undo()
    cuts = {tmp_path / f"{a}.parquet": slice(a, b) for a, b in [(0, 1), (1, 700), (700, 1000)]}
    for part_path, cut in cuts.items():
        pq.write_table(create_table()[cut], part_path)
    moments = sum(scan_table(JOB, each, tmp_path, isolate=False).moments for each in cuts)
    for part_path, cut in cuts.items():
        table = open_table(JOB, part_path, compute_statistics(JOB, moments), tmp_path)
        assert_rows_equal(table.get_rows(np.arange(table.row_count)), expected[cut])
        assert table.get_rows(np.arange(0)).numeric.shape == (0, 1)


def test_restart_does_not_read_the_file(path, monkeypatch):
    _, expected = load_rows(JOB, path)
    monkeypatch.delattr(builder, "build_cache_file")
    assert_rows_equal(load_rows(JOB, path)[1], expected)


def test_changed_file_with_restored_modification_time_is_noticed(tmp_path):
    path = tmp_path / "bank.csv"
    path.write_text("x,c,y\n1,1,0\n")
    status = path.stat()
    load_rows(JOB, path)
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        path.write_text("x,c,y\n1,1,1\n")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert load_rows(JOB, path)[1].labels.tolist() == [1]


def test_other_job_or_statistics_do_not_reuse_the_cache(path):
    _, rows = load_rows(JOB, path)
    other_job = create_job(data={"categorical": {"c": {"buckets": 2}}})
    assert load_rows(other_job, path)[1].categories.max() == 1
    summary = scan_table(JOB, path, path.parent / "cache", isolate=False)
    statistics = compute_statistics(JOB, summary.moments)
    statistics.std[:] /= 2
    table = open_table(JOB, path, statistics, path.parent / "cache", isolate=False)
    assert np.abs(table.get_rows(np.arange(ROW_COUNT)).numeric - 2 * rows.numeric).max() <= 1


DAMAGES = {
    "emptied": lambda content: b"",
    "truncated": lambda content: content[:-20],
    "zeroed end": lambda content: content[:-40] + bytes(40),
    "flipped bit": lambda content: content[:-5] + bytes([content[-5] ^ 128]) + content[-4:],
    "swapped rows": lambda content: content[:-40] + content[-20:] + content[-40:-20],
}


@pytest.mark.parametrize("suffix", ["scan", "rows"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_cache_is_rebuilt(path, suffix, damage):
    expected_digest, expected_rows = load_rows(JOB, path)
    (cache_path,) = (path.parent / "cache").glob(f"*.{suffix}")
    content = cache_path.read_bytes()
    cache_path.write_bytes(DAMAGES[damage](content))
    abandoned_path = cache_path.with_name(f"{cache_path.name}.1.tmp")
    abandoned_path.write_bytes(content[:50])
    digest, rows = load_rows(JOB, path)
    assert_rows_equal(rows, expected_rows)
    assert (digest, cache_path.read_bytes()) == (expected_digest, content)
    assert not abandoned_path.exists()


def test_rebuild_from_a_changed_file_is_refused(path):
    cache_directory = path.parent / "cache"
    statistics = compute_statistics(
        JOB, scan_table(JOB, path, cache_directory, isolate=False).moments
    )
    table = open_table(JOB, path, statistics, cache_directory, isolate=False)
    pq.write_table(create_table(seed=1).append_column("z", [[0] * ROW_COUNT]), path)
    with next(cache_directory.glob("*.rows")).open("r+b") as file:
        file.write(bytes(100))
    with pytest.raises(DataError, match="the file changed while it was in use"):
        table.get_rows(np.arange(5))


def test_rebuild_accepts_equal_values_with_other_metadata(path):
    _, expected = load_rows(JOB, path)
    cache_directory = path.parent / "cache"
    statistics = compute_statistics(
        JOB, scan_table(JOB, path, cache_directory, isolate=False).moments
    )
    table = open_table(JOB, path, statistics, cache_directory, isolate=False)
    pq.write_table(create_table().append_column("z", [[0] * ROW_COUNT]), path)
    path.chmod(0o400)
    with next(cache_directory.glob("*.rows")).open("r+b") as file:
        file.write(bytes(100))
    assert_rows_equal(table.get_rows(np.arange(ROW_COUNT)), expected)


@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv"])
@pytest.mark.parametrize("function_name", ["_scan_file", "_write_records"])
def test_link_that_is_switched_during_one_pass_is_noticed(path, monkeypatch, name, function_name):
    write_table = arrow_csv.write_csv if name.endswith("csv") else pq.write_table
    for seed in range(2):
        (path.parent / str(seed)).mkdir()
        write_table(create_table(seed=seed), path.parent / str(seed) / name)
    link, run_pass = path.parent / "current", getattr(builder, function_name)

    def switch_link(target):
        link.unlink(missing_ok=True)
        link.symlink_to(target)

    def run_pass_on_other_file(*arguments):
        switch_link("1")
        try:
            return run_pass(*arguments)
        finally:
            switch_link("0")

    switch_link("0")
    monkeypatch.setattr(builder, function_name, run_pass_on_other_file)
    with pytest.raises(DataError, match="the file changed while it was in use"):
        load_rows(JOB, link / name)
    monkeypatch.setattr(builder, function_name, run_pass)
    assert_rows_equal(load_rows(JOB, link / name)[1], load_rows(JOB, path)[1])


def test_change_that_keeps_the_metadata_is_refused_and_then_scanned(path, monkeypatch):
    scan_table(JOB, path, path.parent / "cache", isolate=False)
    (other_path := path.parent / "other" / path.name).parent.mkdir()
    pq.write_table(create_table(seed=1), other_path)
    expected_digest, expected_rows = load_rows(JOB, other_path)

    read_cells = reader._read_cells

    def read_other_cells(job, _, names, signature, has_labels):
        return read_cells(job, other_path, names, None, has_labels)

    monkeypatch.setattr(reader, "_read_cells", read_other_cells)
    with pytest.raises(DataError, match="the file changed while it was in use"):
        load_rows(JOB, path)
    digest, rows = load_rows(JOB, path)
    assert digest == expected_digest
    assert_rows_equal(rows, expected_rows)


@pytest.mark.parametrize("error_number", [errno.ENOMEM, errno.EMFILE])
def test_cache_that_cannot_be_mapped_is_transient_and_not_rebuilt(path, monkeypatch, error_number):
    load_rows(JOB, path)
    monkeypatch.setattr(builder, "build_cache_file", None)
    monkeypatch.setattr(mmap, "mmap", mock.Mock(side_effect=OSError(error_number, "")))
    with pytest.raises(StorageError, match=r"cannot map .* check the free memory") as error:
        load_rows(JOB, path)
    assert is_transient_error(error.value)


def test_unwritable_cache_directory_is_a_storage_error(path):
    with pytest.raises(StorageError, match="cannot write the prepared data"):
        scan_table(JOB, path, path / "cache")


def test_silo_process_does_not_load_pyarrow(tmp_path):
    path = tmp_path / "bank.parquet"
    program = (
        "import sys, pathlib, support.data_fixtures as fixtures\n"
        "_, rows = fixtures.load_rows(fixtures.create_job(), pathlib.Path(sys.argv[1]), True)\n"
        "print(len(rows), 'pyarrow' in sys.modules)"
    )
    pq.write_table(create_table(140_000), path)
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    output = subprocess.check_output([sys.executable, "-c", program, path], env=environment)
    assert output.split() == [b"140000", b"False"]
    assert list((tmp_path / "cache").glob("*.rows"))


def test_error_in_the_reader_process_reaches_the_caller(tmp_path):
    (tmp_path / "bank.csv").write_text("x,c,y\nabc,1,0\n")
    with pytest.raises(DataError, match="row 2, column 'x'"):
        scan_table(JOB, tmp_path / "bank.csv", tmp_path)


@pytest.mark.parametrize("request_prefix", [b"", b'{"job":'])
def test_reader_process_exits_silently_if_its_parent_sent_no_whole_request(request_prefix):
    command = [sys.executable, "-m", builder.__name__]
    result = subprocess.run(command, input=request_prefix, capture_output=True, check=False)
    assert (result.returncode, result.stdout, result.stderr) == (1, b"", b"")


def test_data_directory_listing(tmp_path):
    with pytest.raises(DataError, match="no data file"):
        find_silo_files(tmp_path)
    (tmp_path / "validation").mkdir()
    for name in ("a-b.CSV", "a.parquet", "._a.csv", "~$a.csv", "notes.md", "validation/a.csv"):
        (tmp_path / name).touch()
    assert list(find_silo_files(tmp_path)) == ["a", "a-b"]
    assert find_validation_file(tmp_path, "a") == tmp_path / "validation" / "a.csv"
    assert find_validation_file(tmp_path, "a-b") is None
    (tmp_path / "a.csv").touch()
    with pytest.raises(DataError, match="both name silo 'a'"):
        find_silo_files(tmp_path)
