"""A model from before setup version 7 reads cells as its release did, also in a warm start."""

import datetime as dt

import msgspec
import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.categories import hash_text
from duotrain.data.cell_forms import check_column_forms
from duotrain.data.preparation.table import scan_table
from duotrain.data.readers.reader import read_values
from duotrain.errors import DataError
from support.data_fixtures import create_job

BUCKET_COUNT = 4000
JOB = create_job(data={"categorical": {"c": {"buckets": BUCKET_COUNT}}})
WARM_START_RULES = RunRules().inherit_cell_rules(RunRules(6))
EARLIER_RULES = pytest.mark.parametrize("rules", [RunRules(6), WARM_START_RULES])


def write_table(directory, cells, options="", header="c"):
    lines = (f"{index},{cell},{index % 2}\n" for index, cell in enumerate(cells))
    (path := directory / "bank.csv").write_text("".join([f"x,{header},y\n", *lines]))
    if options:
        (directory / "bank.csv.toml").write_text(options)
    return path


def read_categories(path, rules, has_labels=False, **options):
    batches = read_values(JOB.replace_rules(rules), path, has_labels=has_labels, **options)
    return np.concatenate([batch.values[1] for batch in batches]).tolist()


def hash_texts(*texts):
    return [hash_text(text) % BUCKET_COUNT for text in texts]


def test_chain_of_warm_starts_keeps_the_notation_of_its_model(tmp_path):
    path, rules = (
        write_table(tmp_path, ['="05001"']),
        RunRules(6).inherit_cell_rules(RunRules(1, 1)),
    )
    expected = read_categories(path, rules)
    assert expected != read_categories(path, RunRules(1, 1))
    for _ in range(2):
        content = msgspec.json.encode(RunRules().inherit_cell_rules(rules))
        rules = msgspec.json.decode(content, type=RunRules)
        assert read_categories(path, rules) == expected


def test_warm_start_of_a_new_model_has_the_default_rules():
    assert RunRules().inherit_cell_rules(RunRules()) == RunRules()


@EARLIER_RULES
def test_date_format_in_another_letter_case_stays_ignored(tmp_path, rules, caplog):
    path = write_table(tmp_path, ["1.3.24"], 'date_formats.C = "%d.%m.%y"', "C")
    assert read_categories(path, rules) == hash_texts("1.3.24")
    assert "date_formats.C is ignored" in caplog.text


@EARLIER_RULES
def test_two_digit_year_keeps_its_century(tmp_path, rules):
    options, expected = 'date_formats.c = "%d-%b-%y"\n', hash_texts("2058-01-01")
    assert read_categories(write_table(tmp_path, ["01-JAN-58"], options), rules) == expected
    path = write_table(tmp_path, ["01-JAN-58"], options + "min_years.c = 1930")
    with pytest.raises(DataError, match="set min_years to 1969"):
        read_categories(path, rules)
    assert read_categories(path, RunRules(6), has_labels=True) == expected
    path = write_table(tmp_path, ["01-JAN-58"], options + "min_years.c = 1969")
    assert read_categories(path, rules) == expected


@EARLIER_RULES
def test_column_of_dates_and_times_is_scored(tmp_path, rules):
    path, forms = (
        write_table(tmp_path, ["2024-03-01", "00:01:00"]),
        [("c", "date"), ("c", "duration")],
    )
    assert read_categories(path, rules, column_forms=forms) == hash_texts("2024-03-01", "60")
    check_column_forms(forms, rules.reads_cells_strictly)


def test_warm_start_accepts_the_texts_on_which_its_model_was_trained(tmp_path):
    days = (dt.date(2024, 1, 1) + dt.timedelta(index) for index in range(99))
    path = write_table(tmp_path, [f"{day:%-d.%-m.%y}" for day in days])
    scan_table(JOB.replace_rules(WARM_START_RULES), path, tmp_path / "cache", isolate=False)
    with pytest.raises(DataError, match="regional notation"):
        scan_table(JOB, path, tmp_path / "cache", isolate=False)
