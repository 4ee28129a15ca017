"""Each way to store a table gives the clean file's rows, or an error that locates the cell."""

import re
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.config.job import CategoricalSpec
from duotrain.data.categories import CategoryEncoder
from duotrain.data.features import prepare_rows
from duotrain.data.readers import csv_rows, reader
from duotrain.data.statistics import Statistics
from duotrain.errors import DataError
from support.data_fixtures import assert_rows_equal, create_job, load_rows

JOB = create_job(
    data={
        "numeric": ["amount", "age"],
        "log1p": ["amount"],
        "categorical": {"code": {"buckets": 1000}, "channel": {"values": ["pos", "web"]}},
    }
)
CLEAN = """\
amount,age,code,channel,y,note
12.5,31,7,pos,0,a
-1234.25,,42,web,1,b
0,45,,atm,0,c
0.1,28,7,,1,d
"""
COLUMNS = {
    "amount": [12.5, -1234.25, 0.0, 0.1],
    "age": [31, None, 45, 28],
    "code": [7, 42, None, 7],
    "channel": ["pos", "web", "atm", None],
    "y": [0, 1, 0, 1],
}
LINES = CLEAN.splitlines()


def load_csv(directory, content, job=JOB):
    path = directory / "bank.csv"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return load_rows(job, path)


def load_parquet(directory, columns, job=JOB):
    pq.write_table(pa.table(columns), directory / "bank.parquet", row_group_size=3)
    return load_rows(job, directory / "bank.parquet")


def test_prepared_values(tmp_path):
    _, rows = load_csv(tmp_path, CLEAN)
    raw = np.array([COLUMNS["amount"], COLUMNS["age"]], dtype=float).T
    raw[:, 0] = np.sign(raw[:, 0]) * np.log1p(np.abs(raw[:, 0]))
    expected = np.nan_to_num((raw - np.nanmean(raw, axis=0)) / np.nanstd(raw, axis=0))
    np.testing.assert_allclose(rows.numeric / 2**16, expected, rtol=0, atol=2**-17)
    assert rows.categories[:, 0].tolist() == [0, 1, 2, 2]
    assert rows.labels.tolist() == COLUMNS["y"]


def test_hash_is_murmur3_and_null_is_empty_text():
    encoder = CategoryEncoder(CategoricalSpec(buckets=1000))
    assert encoder.encode_cells(["hello", None, "NULL"]) == [0x248BFA47 % 1000, 0, 0]


CSV_VARIANTS = {
    "byte-order mark": "\ufeff" + CLEAN,
    "CRLF": CLEAN.replace("\n", "\r\n"),
    "CR": CLEAN.replace("\n", "\r"),
    "no final newline": CLEAN.rstrip(),
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "decimal commas": CLEAN.replace(",", ";").replace(".", ","),
    "all quoted": "\n".join(",".join(f'"{x}"' for x in line.split(",")) for line in LINES),
    "spaces": CLEAN.replace(",", " , "),
    "title rows": "Export\r\n\r\n" + CLEAN.replace("\n", "\r\n"),
    "separator hint": "\ufeffsep=;\n" + CLEAN.replace(",", ";"),
    "empty rows": CLEAN.replace("\n", "\n\n,,,,,\n  \n,,\n"),
    "trailing delimiters": CLEAN.replace("\n", ",,\n"),
    "boolean labels": CLEAN.replace(",0,", ",FALSE,").replace(",1,", ",true,"),
    "float labels": CLEAN.replace(",0,", ",-0.0,").replace(",1,", ",1.0,"),
    "leading zeros": CLEAN.replace(",7,", ",007,").replace(",42,", ",042,"),
    "float codes": CLEAN.replace(",7,", ",7.0,"),
    "null words": CLEAN.replace("25,,", "25,NaN,").replace("45,,", "45,NULL,"),
    "number spellings": CLEAN.replace("12.5", "+1.25E+01").replace("0.1", ".10"),
    "column order": "\n".join(",".join(line.split(",")[::-1]) for line in LINES),
    "multi-line note": CLEAN.replace(",d", ',"one,\n""two""\n"'),
    "NUL in an undeclared column": CLEAN.replace(",a\n", ",a\0\n"),
    "undeclared column in another encoding": CLEAN.replace(",d", ",é").encode("cp1252"),
}


@pytest.mark.parametrize("name", CSV_VARIANTS)
def test_csv_variant_equals_parquet(tmp_path, name):
    expected_digest, expected_rows = load_parquet(tmp_path, COLUMNS)
    digest, rows = load_csv(tmp_path, CSV_VARIANTS[name])
    assert_rows_equal(rows, expected_rows)
    assert digest == expected_digest


@pytest.mark.parametrize(
    "columns",
    [
        {"code": ["007", "42", None, " 7"]},
        {"code": [7.0, 42.0, float("nan"), 7.0]},
        {"code": pa.array(COLUMNS["code"], pa.uint8())},
        {"channel": pa.array(COLUMNS["channel"]).dictionary_encode()},
        {"channel": pa.array(COLUMNS["channel"], pa.large_string())},
        {"amount": [Decimal(text) for text in ("12.5", "-1234.25", "0", "0.1")]},
        {"age": ["31", "", "45", "28"]},
        {"age": pa.array([31, float("nan"), 45, 28], pa.float32())},
        {"y": [False, True, False, True]},
        {"undeclared": [[1], [2], [], None]},
    ],
)
def test_parquet_type_does_not_change_the_digest(tmp_path, columns):
    assert load_parquet(tmp_path, COLUMNS | columns)[0] == load_csv(tmp_path, CLEAN)[0]


@pytest.mark.parametrize(
    "changed",
    [CLEAN.replace(",31,", ",31.0000001,"), CLEAN.replace("1,d", "0,d"), CLEAN + LINES[1]],
)
def test_changed_value_changes_the_digest(tmp_path, changed):
    assert load_csv(tmp_path, changed)[0] != load_csv(tmp_path, CLEAN)[0]


CSV_ERRORS = {
    "row 3, column 'amount': '$5' is not a number": CLEAN.replace("-1234.25", "$5"),
    "row 3, column 'amount': '1,234.25' is not": CLEAN.replace("-1234.25", '"1,234.25"'),
    "row 3, column 'amount': '1.234' is not": (
        CSV_VARIANTS["decimal commas"].replace("-1234,25", "1.234")
    ),
    "row 2, column 'amount': '.' in '1.234' may be": f"{LINES[0]}\n1.234,1,1,pos,0,a".replace(
        ",", ";"
    ),
    "row 4, column 'age': inf is not finite": CLEAN.replace("45", "Infinity"),
    "row 2, column 'amount': -inf is not finite": CLEAN.replace("12.5", "-1e999"),
    "row 4, column 'age': 1e+30 is above the limit": CLEAN.replace("45", "1e30"),
    "row 5, column 'y': the label is missing": CLEAN.replace("1,d", ",d"),
    "row 5, column 'y': the label is 2.0": CLEAN.replace("1,d", "2,d"),
    "row 6, column 'y': the label is missing": CLEAN + ",,,,,e\n",
    "row 6, column 'amount': 'amount' is not": CLEAN + CLEAN,
    "row 8, column 'code': the row has 2 cells": "Export\n\n" + CLEAN + "1,2\n",
    "row 3, column 'note': the row has 7 cells": CLEAN.replace("-1234.25", "-1234,25"),
    "row 3, column 'note': the cell's opening quote": CLEAN.replace(",b", ',"b'),
    "row 10, column 'age': 'x' is not": "Export\n" + CLEAN + " \n\n,\n1,x,1,pos,0,e\n",
    "row 3, column 'channel': the text is not UTF-8": CLEAN.replace("web", "é").encode("cp1252"),
    "row 3, column 'channel': 'web.' is not a listed value": CLEAN.replace("web", "web."),
    "row 1 is not UTF-8": CLEAN.encode("utf-16"),
    "row 1 is not UTF-8 text": ("\n" + CLEAN).encode("utf-16"),
    "the header has no column 'amount' (it has 'Amt')": CLEAN.replace("amount", "Amt"),
    "the header has column 'age' 2 times": CLEAN.replace("note", "age"),
    "the file has no rows": LINES[0],
    "the file has no rows;": LINES[0] + "\n\n\n",
    "the file has no header": "",
}


@pytest.mark.parametrize("message", CSV_ERRORS)
def test_csv_error_names_file_row_and_column(tmp_path, message):
    with pytest.raises(DataError, match=re.escape(f"bank.csv: {message}")) as error:
        load_csv(tmp_path, CSV_ERRORS[message])
    assert "\n" not in str(error.value)


def test_row_numbers_and_digest_survive_block_boundaries(tmp_path, monkeypatch):
    text = LINES[0] + "\n" + ("\n".join(LINES[1:]) + "\n \n\n") * 200
    expected_digest, _ = load_csv(tmp_path, text)
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 256)
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 50)
    assert load_csv(tmp_path, text.replace("\n", "\r\n"))[0] == expected_digest
    for last_row in ("1,x,1,pos,0,e", "1,2"):
        with pytest.raises(DataError, match="row 1202, "):
            load_csv(tmp_path, (text + last_row).replace("\n", "\r\n"))


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"age": [1.0, 2.0, 3.0, float("inf")]}, "row 4, column 'age': inf is not finite"),
        ({"age": [date(2024, 1, 1)] * 4}, "column 'age': the type date32[day] is not numeric"),
        ({"code": [[1]] * 4}, "column 'code': the type list"),
        ({"y": [0, None, 0, 1]}, "row 2, column 'y': the label is missing"),
    ],
)
def test_parquet_error_names_the_cell(tmp_path, columns, message):
    with pytest.raises(DataError, match=re.escape(message)):
        load_parquet(tmp_path, COLUMNS | columns)


def test_truncated_parquet_file_is_refused(tmp_path):
    load_parquet(tmp_path, COLUMNS)
    path = tmp_path / "bank.parquet"
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(DataError, match=r"bank\.parquet: cannot read the data file"):
        load_rows(JOB, path)


def test_amount_of_1e12_is_standardized_or_refused(tmp_path):
    text = "x,y\n1,0\n1e12,1\n"
    assert load_csv(tmp_path, text, create_job())[1].numeric.ravel().tolist() == [-(2**16), 2**16]
    with pytest.raises(DataError, match=r"row 3, column 'x': .* 8192 .*data\.log1p"):
        load_csv(tmp_path, text, create_job(data={"standardize": False}))
    _, rows = load_csv(tmp_path, text, create_job(data={"standardize": False, "log1p": ["x"]}))
    assert rows.numeric[1, 0] == round(np.log1p(1e12) * 2**16)


@pytest.mark.parametrize(
    ("loss", "width", "valid", "invalid"),
    [("cross_entropy", 3, 2, 3), ("cross_entropy", 3, 0, 0.5), ("mse", 1, -0.1, 1e5)],
)
def test_labels_are_checked_against_the_loss(tmp_path, loss, width, valid, invalid):
    layers = [{"type": "linear", "out_features": width}]
    job = create_job(model={"silo": layers, "loss": {"type": loss}})
    assert load_csv(tmp_path, f"x,y\n1,{valid}\n", job)[1].labels[0] == valid
    with pytest.raises(DataError, match="row 2, column 'y'"):
        load_csv(tmp_path, f"x,y\n1,{invalid}\n", job)


def test_scoring_needs_no_label_and_keeps_all_null_rows(tmp_path):
    path = tmp_path / "new.csv"
    path.write_text("id,x\n1,5\n2,\n3,1\n")
    (batch,) = reader.read_values(create_job(), path, has_labels=False)
    rows = prepare_rows(create_job(), path, batch, Statistics(np.array([3.0]), np.array([2.0])))
    assert rows.numeric.ravel().tolist() == [2**16, 0, -(2**16)]
