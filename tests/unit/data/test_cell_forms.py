"""A hashed column in which some files have dates or durations, and others counts of some unit."""

import re
import shutil
from datetime import date, datetime, time, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.errors import ConfigError, DataError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from support.cluster_harness import create_table, create_workspace, run_cli
from support.onnx_fixtures import create_session

MESSAGE = "column 'opened' has dates in some rows and numbers like 45352"
VALIDATION_MESSAGE = r"validation/bank-000.parquet: column 'opened' has numbers .* than the dates"
DATES = [date(2024, 3, 1), None]


def write_cells(path, cells):
    table = create_table(40).append_column("opened", pa.array((cells * 40)[:40]))
    pyarrow.parquet.write_table(table, path)


def create_banks(directory, *cells_by_bank, model=None, **column):
    categorical = {"merchant": {"buckets": 8}, "opened": {"buckets": 64} | column}
    job = {"data": {"categorical": categorical}, "training": {"steps": 2}, "model": model or {}}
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
        ((["12.345.678", "20.240.301"], [12345678]), {}),
        ((DATES, [1985]), {}),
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


@pytest.mark.parametrize("duration", [timedelta(seconds=90), time(0, 1, 30), "0:01:30", "PT90S"])
@pytest.mark.parametrize("count", ["90000000", 90000, 1.5])
def test_durations_beside_numbers_are_refused(tmp_path, duration, count):
    with pytest.raises(ConfigError, match=r"'opened' has durations .* in some rows and numbers"):
        create_banks(tmp_path, [duration], [count]).run_reference()


def test_dates_beside_durations_are_refused(tmp_path):
    with pytest.raises(ConfigError, match="'opened' has dates in some rows and durations"):
        create_banks(tmp_path, DATES, ["240301 00:00:00"]).run_reference()


@pytest.mark.parametrize("cell", [1 / 3, "0.333333333333333", "-3.33333333333333e-05", 0.1 + 0.2])
def test_float_that_an_export_can_round_is_refused(tmp_path, cell):
    with pytest.raises(DataError, match=r"row 2, column 'opened'.* 15 or more significant digits"):
        create_banks(tmp_path, [None, cell]).run_reference()


def write_validation_cells(workspace, cells):
    (directory := workspace.data_directory / "validation").mkdir()
    write_cells(directory / "bank-000.parquet", cells)
    return directory


@pytest.mark.parametrize(
    ("trained_cells", "count"), [(DATES, 45352), (DATES, 5538), ([20240301], 45352)]
)
def test_validation_file_with_counts_is_refused(tmp_path, trained_cells, count):
    workspace = create_banks(tmp_path, [None], trained_cells)
    write_validation_cells(workspace, [count])
    with pytest.raises(DataError, match=VALIDATION_MESSAGE):
        workspace.run_reference()


@pytest.mark.cluster
def test_cluster_refuses_a_validation_file_with_counts(tmp_path):
    workspace = create_banks(tmp_path, [None], DATES)
    write_validation_cells(workspace, [45352])
    result = run_cli("local", *workspace.get_arguments())
    assert result.returncode == 2
    assert re.search(VALIDATION_MESSAGE, result.stderr)


@pytest.mark.cluster
def test_auditor_without_the_validation_files_verifies_the_model(tmp_path):
    workspace = create_banks(tmp_path, [742], [780])
    validation_directory = write_validation_cells(workspace, [54110])
    workspace.run_cluster()
    shutil.rmtree(validation_directory)
    paths = workspace.job_path, workspace.data_directory, tmp_path / "copy" / "helper"
    shutil.copytree(workspace.run_directory / "helper", paths[-1])
    model_path = workspace.run_directory / "bank-000" / MODEL_FILE_NAME
    assert api.verify_run(*paths, model_path=model_path).is_equal


def train_model(directory, *cells_by_bank, **options):
    workspace = create_banks(directory, *cells_by_bank, **options)
    api.train_reference(workspace.job_path, workspace.data_directory, workspace.run_directory)
    return workspace.run_directory / MODEL_FILE_NAME


def test_warm_start_keeps_the_forms_of_every_earlier_run(tmp_path):
    path = train_model(tmp_path / "dates", DATES)
    path = train_model(tmp_path / "placeholders", [0], model={"warm_start": str(path)})
    with pytest.raises(ConfigError, match=MESSAGE):
        train_model(tmp_path / "counts", [45352], model={"warm_start": str(path)})


@pytest.mark.cluster
def test_banks_learn_no_form_of_a_column_with_text(tmp_path):
    workspace = create_banks(tmp_path, ["0:01:30"], ["P1D", None])
    workspace.run_cluster()
    statistics = read_model(workspace.run_directory / "bank-000" / MODEL_FILE_NAME).statistics
    assert statistics.column_forms == (("merchant", "other"), ("opened", "duration"))
    path = train_model(tmp_path / "text", DATES, [45352], ["invoice 7"])
    assert read_model(path).statistics.column_forms == (("merchant", "other"), ("opened", "other"))


DATE_TEXTS = {"2024-03-01", "2024/3/1", "2024-03-01T10:30:00"}
DURATION_TEXTS = {"0:01:30", "30 Days", "P1D", "9:30 AM"}
COUNT_TEXTS, NUMBER_TEXTS = {"45352", "+90000000", "45352.4375"}, {"90", "1.50"}
LONG_TEXTS = {"0.333333333333333", "33.333333333333336"}
WORDS = {"pos", "today", "2024年3月1日", "2024. 3. 1.", "INTERVAL '01' HOUR", "10 KG"}
AMOUNT_TEXTS = {"10 EUR", "usd 10.50", "-1,000.00CHF", "\u20ac10", "10 $"}
WORDS |= AMOUNT_TEXTS
OTHER_TEXTS = {"", "0", "-1", "99999999", "20240301", "20.240.301"} | WORDS
SCORED_TEXTS = sorted(
    DATE_TEXTS | DURATION_TEXTS | COUNT_TEXTS | NUMBER_TEXTS | LONG_TEXTS | OTHER_TEXTS
)


@pytest.mark.parametrize(
    ("trained_cells", "expected"),
    [
        (DATES, COUNT_TEXTS | NUMBER_TEXTS | DURATION_TEXTS | WORDS),
        (["2024-03-01", "1985"], COUNT_TEXTS | DURATION_TEXTS),
        ([20240301], COUNT_TEXTS | NUMBER_TEXTS | DURATION_TEXTS | WORDS),
        ([20240301, 20241301], DATE_TEXTS | DURATION_TEXTS | AMOUNT_TEXTS),
        ([timedelta(seconds=90)], COUNT_TEXTS | NUMBER_TEXTS | DATE_TEXTS | WORDS),
        ([45352], DATE_TEXTS | DURATION_TEXTS | AMOUNT_TEXTS),
        ([0.12345678901234], DATE_TEXTS | DURATION_TEXTS | AMOUNT_TEXTS),
        (["2024-03-01", "invoice 7"], set()),
        (["10", "5 EUR"], set()),
    ],
)
@pytest.mark.parametrize("case_sensitive", [False, True])
def test_scoring_refuses_the_forms_that_conflict_with_training(
    tmp_path, trained_cells, expected, case_sensitive
):
    model_path = train_model(tmp_path, trained_cells, case_sensitive=case_sensitive)
    input_path, messages = tmp_path / "rows.parquet", {}
    for text in SCORED_TEXTS:
        write_cells(input_path, [text])
        try:
            api.predict_file(model_path, input_path, tmp_path / "scores.csv")
        except DataError as error:
            messages[text] = str(error)
    assert messages.keys() == expected | LONG_TEXTS
    assert all("on which the model was trained" in messages[text] for text in expected)
    inputs = {
        "numeric": np.zeros((len(SCORED_TEXTS), 4)),
        "categorical": np.array([["m1", text] for text in SCORED_TEXTS], object),
    }
    (is_valid,) = create_session(read_model(model_path)).run(["is_valid"], inputs)
    assert is_valid.tolist() == [text not in messages for text in SCORED_TEXTS]
