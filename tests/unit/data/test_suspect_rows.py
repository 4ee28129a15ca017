"""Rows of a stale export and codes for "missing" are named, and chance is not."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.errors import DataError
from duotrain.training.silo_rows.silo_data import SiloData
from support.data_fixtures import create_job

pytestmark = pytest.mark.usefixtures("compare_with_s3")


def create_table(values):
    return pa.table({"x": values, "y": np.random.default_rng(1).random(len(values)) < 0.2})


TABLE = create_table(np.random.default_rng(0).lognormal(4, 1, 3000).round(2))


def list_warnings(path, setup_version=SETUP_VERSION):
    job = create_job().replace_rules(RunRules(setup_version))
    silo = SiloData(job, path, None, path.parent / "cache", isolate=False)
    return silo.scan_files().profile.warnings


def write_parts(directory, parts):
    directory.mkdir()
    for index, part in enumerate(parts):
        pq.write_table(part, directory / f"data_{index}.parquet")
    return directory


@pytest.mark.parametrize("sample_size", [2**18, 1500])
@pytest.mark.parametrize(
    "parts",
    [
        [TABLE, TABLE[2000:]],
        [TABLE, TABLE[2900:].sort_by("x")],
        [TABLE[:1500], TABLE[1500:], TABLE[1000:2000], TABLE[2000:]],
        [TABLE] * 4,
    ],
)
def test_stale_part_is_refused_except_in_a_stored_run(tmp_path, monkeypatch, parts, sample_size):
    monkeypatch.setattr("duotrain.data.profiling.repeated_rows._MAX_SAMPLE_SIZE", sample_size)
    with pytest.raises(DataError, match=r"repeats rows of other parts|is a copy of"):
        list_warnings(write_parts(tmp_path / "bank", parts))
    (warning,) = list_warnings(tmp_path / "bank", setup_version=6)
    assert f"'data_{len(parts) - 1}.parquet' repeats rows of other parts" in warning


@pytest.mark.parametrize("sample_size", [2**18, 1500])
def test_overlapping_part_is_named(tmp_path, monkeypatch, sample_size):
    monkeypatch.setattr("duotrain.data.profiling.repeated_rows._MAX_SAMPLE_SIZE", sample_size)
    (warning,) = list_warnings(write_parts(tmp_path / "bank", [TABLE[:2000], TABLE[1700:]]))
    assert "'data_1.parquet' repeats rows of other parts" in warning


def test_csv_parts_are_refused_and_their_concatenation_is_checked(tmp_path):
    (tmp_path / "bank").mkdir()
    pyarrow.csv.write_csv(TABLE, tmp_path / "bank/data_0.csv")
    with pytest.raises(DataError, match="not a Parquet part file"):
        list_warnings(tmp_path / "bank")
    pyarrow.csv.write_csv(pa.concat_tables([TABLE[:100], TABLE[70:100]]), tmp_path / "bank.csv")
    (warning,) = list_warnings(tmp_path / "bank.csv")
    assert "rows 102 to 131 repeat rows 72 to 101" in warning


@pytest.mark.parametrize("value_count", [2, 100, 3000, 10**5, 10**6])
@pytest.mark.parametrize("part_size", [100, 1500, 2990])
def test_rows_that_are_equal_by_chance_give_no_warning(tmp_path, value_count, part_size):
    table = create_table(np.random.default_rng(0).integers(value_count, size=3000))
    parts = [table[start : start + part_size] for start in range(0, 3000, part_size)]
    assert list_warnings(write_parts(tmp_path / "bank", parts)) == []


@pytest.mark.parametrize("copy_count", [1, 20])
@pytest.mark.parametrize(
    "codes",
    [[99998, 99999], [-9997, -9998, -9999], [7777, 8888, 9999, -8888, -9999], range(9990, 10000)],
)
def test_several_codes_are_named(tmp_path, monkeypatch, codes, copy_count):
    monkeypatch.setattr("duotrain.data.readers.reader._MAX_BATCH_ROW_COUNT", 64)
    generator = np.random.default_rng(0)
    values = np.r_[generator.normal(40, 10, 500), np.nan, np.repeat(codes, copy_count)]
    table = create_table(generator.permutation(values))
    (warning,) = list_warnings(write_parts(tmp_path / "bank", [table]))
    assert f"{len(codes)} extreme values in {len(codes) * copy_count} rows dominate" in warning


@pytest.mark.parametrize(
    "values",
    [np.r_[np.linspace(0, 1, 100), 2.0 ** np.arange(1, 12)], np.repeat([*range(20), 9.01], 50)],
    ids=["continuous tail", "two close values among few"],
)
def test_ordinary_values_are_not_taken_for_codes(tmp_path, values):
    table = create_table(values)
    assert list_warnings(write_parts(tmp_path / "bank", [table])) == []


@pytest.mark.parametrize(
    ("values", "codes", "copy_count"),
    [
        (np.r_[np.geomspace(1, 200, 3000).round(), 900, 4000], [9998, 9999], 75),
        (np.r_[np.geomspace(1, 30, 3000).round(), 200, 500], [-998, -999], 150),
        (np.repeat([0, 1, 2, 3, 13], [8400, 1100, 300, 199, 1]), [96, 98], 9),
        (np.repeat(range(18, 90), 40), [998, 999], 30),
    ],
    ids=["days", "negative codes", "delinquency counts", "ages"],
)
def test_repeated_codes_near_the_other_values_are_named(tmp_path, values, codes, copy_count):
    table = create_table(np.random.default_rng(0).permutation(np.r_[values, codes * copy_count]))
    (warning,) = list_warnings(write_parts(tmp_path / "bank", [table]))
    assert f"2 extreme values in {2 * copy_count} rows dominate" in warning
