"""The launcher scans small files in threads, or in child processes if there are many."""

from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from duotrain.config.job_file import load_job
from duotrain.data.preparation import score_column, table
from duotrain.data.synthetic.generator import write_synthetic
from duotrain.errors import DataError
from duotrain.launcher import file_scans
from duotrain.launcher.file_scans import SiloPaths, scan_small_files
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.training.silo_rows.silo_data import SiloData


@pytest.fixture(params=[0, 3], ids=["threads", "children"])
def child_count(request, monkeypatch):
    monkeypatch.setattr(file_scans, "get_core_count", lambda: request.param)
    monkeypatch.setattr(file_scans, "SILOS_PER_CHILD", 2)
    monkeypatch.setattr(file_scans, "run_in_child", mock.Mock(wraps=file_scans.run_in_child))
    return request.param


def create_silos(directory):
    write_synthetic(directory, 5, 500, profile="many-silos", seed=1)
    paths = sorted((directory / "data").iterdir())
    silos = [SiloPaths(str(path), None, str(directory / path.stem)) for path in paths]
    return load_job(directory / "job.toml"), silos


def test_silos_find_their_scans_in_their_caches(tmp_path, child_count, monkeypatch):
    job, silos = create_silos(tmp_path)
    scan_small_files(job, silos, lambda: False)
    assert file_scans.run_in_child.call_count == child_count
    monkeypatch.setattr(table, "_run_builder", mock.Mock(side_effect=AssertionError))
    summaries = [
        SiloData(job, Path(silo.data_path), None, cache_directory).scan_files()
        for silo in silos
        for cache_directory in [Path(silo.state_directory, CACHE_DIRECTORY_NAME)]
    ]
    assert sum(summary.row_count for summary in summaries) == 500


def test_silos_find_their_incumbent_scores_in_their_caches(tmp_path, child_count, monkeypatch):
    job, silos = create_silos(tmp_path)
    job = replace(job, validation=replace(job.validation, incumbent_score=job.data.numeric[0]))
    scan_small_files(job, silos, lambda: False)
    monkeypatch.setattr(score_column, "run_in_child", mock.Mock(side_effect=AssertionError))
    cache_directory = Path(silos[0].state_directory, CACHE_DIRECTORY_NAME)
    data = SiloData(job, Path(silos[0].data_path), None, cache_directory)
    row_count = data.scan_files().row_count
    data.read_incumbent_scores("bank")
    assert len(data.incumbent_scores[0].values) == row_count


def test_error_names_the_first_invalid_file(tmp_path, child_count):
    job, silos = create_silos(tmp_path)
    for silo in silos[3:]:
        Path(silo.data_path).write_bytes(b"invalid")
    with pytest.raises(DataError, match=Path(silos[3].data_path).name):
        scan_small_files(job, silos, lambda: False)


@pytest.mark.parametrize("copy_name", ["copy.csv", "copy.parquet"])
def test_large_table_is_scanned_only_if_it_begins_like_another(
    tmp_path, child_count, monkeypatch, copy_name
):
    monkeypatch.setattr(file_scans, "MAX_SMALL_FILE_BYTES", 0)
    job, silos = create_silos(tmp_path)
    rows, path = pq.read_table(silos[0].data_path), tmp_path / copy_name
    rows = rows.cast(pa.schema((name, pa.float64()) for name in rows.column_names))
    write_rows = pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table
    silos.append(SiloPaths(str(path), None, str(tmp_path / "copy")))
    write_rows(rows[::-1], path)
    with mock.patch.object(file_scans, "_scan_silo", side_effect=AssertionError):
        scan_small_files(job, silos, lambda: False)
    write_rows(pa.concat_tables([rows[:50], rows[50:][::-1]]), path)
    scan_small_files(job, silos, lambda: False)
    write_rows(rows, path)
    with pytest.raises(DataError, match=f"{copy_name}: the file is a copy of"):
        scan_small_files(job, silos, lambda: False)


def test_stopped_launcher_scans_no_file(tmp_path, child_count):
    job, silos = create_silos(tmp_path)
    scan_small_files(job, silos, lambda: True)
    assert not any(Path(silo.state_directory).exists() for silo in silos)
