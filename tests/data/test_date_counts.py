"""A hashed column in which one bank has dates and another counts of days or seconds."""

import contextlib
from datetime import date, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet
import pytest

from cluster_harness import create_table, create_workspace, run_cli
from duotrain import api
from duotrain.errors import ConfigError, DataError

MESSAGE = "column 'opened' has dates in some training rows and numbers like 45352"
DATES = [date(2024, 3, 1), None]


def write_cells(path, cells):
    table = create_table(40).append_column("opened", pa.array((cells * 40)[:40]))
    pyarrow.parquet.write_table(table, path)


def create_banks(directory, *cells_by_bank, **column):
    categorical = {"merchant": {"buckets": 8}, "opened": {"buckets": 64} | column}
    job = {"data": {"categorical": categorical}, "training": {"steps": 2}}
    workspace = create_workspace(directory, [40] * len(cells_by_bank), job)
    for index, cells in enumerate(cells_by_bank):
        write_cells(workspace.data_directory / f"bank-{index:03}.parquet", cells)
    return workspace


@pytest.mark.parametrize(
    "cells_by_bank",
    [
        (DATES, [45352, 0]),
        (["2024/3/1", "9999-12-31"], ["19783", "NULL"]),
        ([datetime.fromisoformat("2024-03-01 10:30")], [45352.4375]),
        (["20240301T103000Z"], [1709289000000], [None]),
        (["2024-03-01 10:30"], ["202403011030"]),
        (["2024-03-01", "-86400"],),
    ],
)
def test_dates_beside_counts_are_refused(tmp_path, cells_by_bank):
    with pytest.raises(ConfigError, match=MESSAGE):
        create_banks(tmp_path, *cells_by_bank).run_reference()


def test_dates_in_a_named_format_beside_counts_are_refused(tmp_path):
    workspace = create_banks(tmp_path, ["01032024"], [45352])
    (workspace.data_directory / "bank-000.parquet.toml").write_text(
        'date_formats.opened = "%d%m%Y"'
    )
    with pytest.raises(ConfigError, match=MESSAGE):
        workspace.run_reference()


@pytest.mark.parametrize(
    ("cells_by_bank", "column"),
    [
        ((DATES, [20240301, 0, -1, 99999999]), {}),
        (([20240301, 20241301], [45352]), {}),
        ((["2024-03-01"], ["45352"], ["invoice 7"]), {}),
        ((["2024-03-01"], ["45352"]), {"type": "text"}),
    ],
)
def test_placeholders_and_codes_beside_dates_are_accepted(tmp_path, cells_by_bank, column):
    assert create_banks(tmp_path, *cells_by_bank, **column).run_reference()["steps"] == 2


@pytest.mark.cluster
def test_cluster_refuses_dates_beside_counts_before_the_first_step(tmp_path):
    workspace = create_banks(tmp_path, DATES, [45352])
    result = run_cli("local", *workspace.get_arguments())
    assert result.returncode == 2
    assert MESSAGE in result.stderr
    assert workspace.read_log() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the setup compares the forms")
def test_date_as_a_count_gets_the_score_of_its_date_or_is_refused(tmp_path):
    workspace, scores = create_banks(tmp_path, DATES), []
    api.train_reference(workspace.job_path, workspace.data_directory, workspace.run_directory)
    input_path, output_path = tmp_path / "rows.parquet", tmp_path / "scores.csv"
    with contextlib.suppress(DataError):
        for cell in DATES[0], 45352:
            write_cells(input_path, [cell])
            api.predict_file(workspace.run_directory, input_path, output_path)
            scores.append(output_path.read_text())
    assert len(set(scores)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a number does not show its unit")
@pytest.mark.parametrize(
    ("value", "text"), [(timedelta(seconds=90), "90000000"), (1 / 3, "0.333333333333333")]
)
def test_export_without_a_unit_or_digits_trains_like_its_value_or_is_refused(tmp_path, value, text):
    expected = create_banks(tmp_path, [value], [value]).compute_reference_digest()
    with contextlib.suppress(ConfigError, DataError):
        assert create_banks(tmp_path, [value], [text]).compute_reference_digest() == expected
