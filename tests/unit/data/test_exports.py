"""Exports of warehouses and spreadsheets give the clean table's digest, or name the cause."""

import gzip
import re
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.config.category_text import normalize_category
from duotrain.config.run_rules import RunRules
from duotrain.data.readers import csv_rows
from duotrain.data.readers.reader import read_values
from duotrain.data.sources.files import CODEC_BY_SUFFIX
from duotrain.errors import DataError
from support.data_fixtures import create_job, load_rows

JOB = create_job(data={"categorical": {"c": {"buckets": 2**20, "embedding_dim": 1}}})
CLEAN = "x,c,y\n12.5,pos,0\n80,7,1\n"
IDENTIFIER = UUID("9f3a0000-0000-4000-8000-00000000abcd")
MOMENT = datetime.fromisoformat("2024-03-01 10:30:00.25")


def write_csv(directory, content):
    path = directory / "bank.csv"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def read_rows(path, job=JOB):
    return [row for batch in read_values(job, path) for row in batch.values.T.tolist()]


def create_listed_job(*values):
    return create_job(data={"categorical": {"c": {"values": list(values)}}})


def read_categories(directory, text, job):
    return [row[1] for row in read_rows(write_csv(directory, text), job)]


EQUAL_CELLS = {
    "0": [pa.array([Decimal(0)], pa.decimal128(38, 10)), [-0.0], ["0E-10"], ["-0.00"]],
    "1.5": [[Decimal("1.500")], [1.5], ["+01.50"], ["1.5E0"], ["15e-1"]],
    "0.1": [pa.array([0.1], pa.float32()), [".10"]],
    "0.0000001": [[1e-7], [Decimal("1E-7")], ["1e-07"]],
    "100000": [["1e+05"], ["1.0E5"], pa.array([1e5], pa.float32())],
    "90": [pa.array([timedelta(seconds=90)], pa.duration(unit)) for unit in ("s", "ms", "ns")],
    "2024-03-01": [[date(2024, 3, 1)], [datetime.combine(MOMENT, time())], ["2024-03-01T00:00:00"]],
    "2024-03-01 10:30:00.25": [
        *(pa.array([MOMENT], pa.timestamp(unit)) for unit in ("ms", "us", "ns")),
        pa.array([MOMENT.replace(tzinfo=UTC)], pa.timestamp("us", "Europe/Berlin")),
        ["2024-03-01T11:30:00.250+01:00"],
        ["2024-03-01 10:30:00.250000 UTC"],
    ],
    "10:30:00": [pa.array([time(10, 30)], each) for each in (pa.time32("ms"), pa.time64("ns"))],
    str(IDENTIFIER): [pa.array([IDENTIFIER.bytes], pa.uuid()), [str(IDENTIFIER).upper()]],
    "Caf\u00e9": [["Cafe\u0301"]],
}


@pytest.mark.parametrize(
    ("text", "column"), [(text, each) for text, columns in EQUAL_CELLS.items() for each in columns]
)
def test_equal_values_are_one_category(tmp_path, text, column):
    assert normalize_category(text) == text
    column = pa.array(column)
    columns = {"x": [1, 2], "c": pa.concat_arrays([column, pa.nulls(1, column.type)]), "y": [0, 1]}
    pq.write_table(pa.table(columns), path := tmp_path / "bank.parquet")
    assert read_rows(path) == read_rows(write_csv(tmp_path, f"x,c,y\n1,{text},0\n2,,1\n"))
    assert [row[1] for row in read_rows(path, create_listed_job("other", text))] == [1, 2]


@pytest.mark.parametrize(
    "text", ["12E3", "1.2.0", "10.0.0.1", "1,5", "Web", "\u00bd", "2024-13-01 00:00:00", "1e+9999"]
)
def test_code_that_resembles_a_number_or_time_is_unchanged(text):
    assert normalize_category(text) == text


@settings(derandomize=True)
@given(st.integers(-(10**15), 10**15), st.integers(-12, 6), st.integers(0, 8))
def test_category_of_a_decimal_depends_only_on_its_value(digits, exponent, zero_count):
    value = Decimal(digits).scaleb(exponent)
    padded = Decimal(digits * 10**zero_count).scaleb(exponent - zero_count)
    (text,) = {normalize_category(each) for each in (str(padded), f"{value:f}", f"{value:e}")}
    assert Decimal(text) == value


def test_two_listed_spellings_stay_apart(tmp_path):
    text = "x,c,y\n1,1.1,0\n1,1.10,0\n1,1.100,0\n"
    job = create_listed_job("1.10", "1.1")
    assert read_categories(tmp_path, text, job.replace_rules(RunRules(5, 3))) == [1, 0, 1]
    assert read_categories(tmp_path, text.replace("1.100", "1.2"), job) == [1, 0, 2]
    with pytest.raises(DataError, match=r"row 4, column 'c': '1\.100' is not a listed value"):
        read_categories(tmp_path, text, job)


def test_decimal_comma_applies_to_categories(tmp_path):
    text = "x;c;y\n0,5;1,0;0\n2;2,50;1\n3;3,5;1\n"
    assert read_categories(tmp_path, text, create_listed_job(1, "2.5", "3,5")) == [0, 1, 2]


@pytest.mark.parametrize(
    ("rules", "values", "cell", "cause"),
    [
        (RunRules(5, 3), (0, 1), "1,0", "resembles '1'"),
        (RunRules(5, 3), (0, 1), "true", "resembles '1'"),
        (RunRules(), (0, 1, 2), "1,00", "decimal comma"),
        (RunRules(), (0, 1, 2), "true", "resembles '1'"),
    ],
)
def test_cell_that_may_be_a_listed_number_is_refused(tmp_path, rules, values, cell, cause):
    job = create_listed_job(*values).replace_rules(rules)
    with pytest.raises(DataError, match=f"row 2, column 'c': '{cell}'.*{cause}"):
        read_categories(tmp_path, f"x;c;y\n2;{cell};0\n", job)


@pytest.mark.parametrize(
    "text",
    [
        '"x", "c", "y"\n"12.5", "pos", "0"\n80,  "7" , 1\n',
        'x,c,y\n="12.5",="pos",0\n80,"=""007""",1\n',
        "X, C ,Y\n12.5,pos,N\n80,7,Y\n",
        "x,c,y\n125e\N{MINUS SIGN}1,pos,0\n80,7,1\n",
        "x,c,y\n12.5,pos,f\n80,7,t\n",
        "X,x,c,y\n1,12.5,pos,0\n2,80,7,1\n",
        "x\tc\ty\n12.5\tpos\t0\n80.000e0\t7\t1\n",
        'x,note,c,y\n12.5,"a, b, c\nd, e",pos,0\n80,,7,1\n',
    ],
)
def test_export_equals_the_clean_file(tmp_path, text):
    assert read_rows(write_csv(tmp_path, text)) == read_rows(write_csv(tmp_path, CLEAN))


def test_quotes_inside_a_value_are_kept(tmp_path):
    text = 'x,c,y\n1,12" pizza,0\n1,"""A"" shop",0\n1, """A"" shop",0\n1,"""A""",0\n'
    job = create_listed_job('12" pizza', '"A" shop', '"A"', "A")
    assert read_categories(tmp_path, text, job) == [0, 1, 1, 2]


def test_parquet_header_matches_in_any_letter_case(tmp_path):
    table = pa.table({"X": [12.5, 80], "C": ["pos", "7"], "Y": ["n", "y"]})
    pq.write_table(table, path := tmp_path / "bank.parquet")
    assert read_rows(path) == read_rows(write_csv(tmp_path, CLEAN))


def test_one_column_does_not_serve_two_names(tmp_path):
    with pytest.raises(DataError, match="the header has no column 'X'"):
        read_rows(write_csv(tmp_path, CLEAN), create_job(data={"numeric": ["x", "X"]}))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('x|c|y\n1|"SHOP|0\n2|b|1\n3|"SHOP|0\n', "row 2, column 'c': the cell's opening quote"),
        ('x,c,y\n1,a,0\n1,"A,0\n\n3,12",0\n', "row 3, column 'c': the cell's opening quote"),
        ('n,x,c,y\r"A,1,a,0\r"B",2,b,1\r', "row 2, column 'n': the cell's opening quote"),
        ('x,c,y,n\n1,a,0,"\n2,b,1,"\n3,c,1,\n', "row 2, column 'n': the cell's opening quote"),
        ('x|y|c\n1|0|"\n1|0|z\n1|0|""\n', "row 2, column 'c': the cell's opening quote"),
        ("x,c,y\n1," + "a" * 4096 + ",0\n", "a row is longer than 2 MiB"),
        ("x,c,y" + ",h" * 2**19 + "\n", "row 1 is longer than 1,048,576 characters"),
        ('x,c,y\n1, "a,b",0\n', "with no space before the quote"),
        ("x\tc\ty\n950\ta\t0\n18.400\tb\t1\n", "row 3, column 'x': '.' in '18.400' may be"),
        ("x|c|y\n18,400|b|1\n", "row 2, column 'x': ',' in '18,400' may be"),
        ("x;c;y\n" + "1;a;0\n" * 2000 + "1.250;a;0\n", "row 2002, column 'x': '.' in '1.250'"),
        ("x;c;y\n1.250;a;0\n" + "1;a;0\n" * 2000 + "0,5;a;0\n", "row 2, column 'x': '1.250' is"),
        ("12.5,pos,0\n80,7,1\n", "the file has no header row"),
        ("x,c,y\n?,a,0\n", "'?' is not a number; leave the cell of a missing value empty"),
        ("x,c,y\n#DIV/0!,a,0\n", "leave the cell of a missing value empty"),
        ("x,c,y\n1,a,fraud\n", "true/false, t/f, yes/no or Y/N"),
        ("X,c,y, X\n1,a,0,2\n", "the header has column 'x' 2 times"),
    ],
    ids=lambda value: value[:30],
)
def test_misread_is_refused_with_its_cause(tmp_path, monkeypatch, content, message):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 1024)
    with pytest.raises(DataError, match=re.escape(message)):
        read_rows(write_csv(tmp_path, content))


def test_decimal_mark_is_found_after_any_number_of_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 1024)
    rows = read_rows(write_csv(tmp_path, "x;c;y\n" + "1,250;a;0\n" * 2000 + "0,5;a;0\n"))
    assert [row[0] for row in rows] == [1.25] * 2000 + [0.5]


def test_header_in_another_encoding_is_named(tmp_path):
    path = write_csv(tmp_path, "débit,y\n1,0\n".encode("cp1252"))
    with pytest.raises(DataError, match="the header in row 1 is not UTF-8"):
        read_rows(path, create_job(data={"numeric": ["débit"]}))


@pytest.mark.parametrize(
    ("text", "job", "row_numbers"),
    [
        ("x,c\n5,pos\n,\n9,web\n", JOB, [2, 3, 4]),
        ('Title\nx,c\r\n\r\n5,"a\n\nb"\r\n  \r\n"",""\r\n\r\n,\r\n\r\n', JOB, [4, 6, 8]),
        ("x\n5\n\n9\n", create_job(), [2, 3, 4]),
    ],
)
def test_scoring_keeps_null_rows_and_skips_blank_lines(tmp_path, text, job, row_numbers):
    (batch,) = read_values(job, write_csv(tmp_path, text), has_labels=False)
    assert batch.row_numbers.tolist() == row_numbers


@pytest.mark.parametrize("suffix", CODEC_BY_SUFFIX)
def test_compressed_csv_is_read_whole_or_refused(tmp_path, suffix):
    text = 'x,c,y,note\n12.5,pos,0,\n80,7,1,"two\nlines"\n'
    path = tmp_path / f"bank.csv{suffix.upper()}"
    with pa.output_stream(path, compression=CODEC_BY_SUFFIX[suffix]) as file:
        file.write(text.encode())
    assert load_rows(JOB, path)[0] == load_rows(JOB, write_csv(tmp_path, CLEAN))[0]
    path.write_bytes(path.read_bytes()[:-6])
    with pytest.raises(DataError, match="cannot read the data file"):
        load_rows(JOB, path)


def test_every_member_of_a_gzip_file_is_read(tmp_path):
    path = tmp_path / "bank.csv.gz"
    path.write_bytes(b"".join(gzip.compress(line) for line in CLEAN.encode().splitlines(True)))
    assert read_rows(path) == read_rows(write_csv(tmp_path, CLEAN))
