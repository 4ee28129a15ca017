"""A file's values depend neither on block boundaries nor on which of two sources is believed."""

from datetime import date, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.readers import csv_rows
from duotrain.data.readers.csv_reader import read_csv_cells
from duotrain.data.readers.reader import read_values
from duotrain.errors import DataError
from support.data_fixtures import create_job

JOB = create_job(data={"categorical": {"c": {"buckets": 4000}}})
pytestmark = pytest.mark.usefixtures("compare_with_s3")


def read_column(path, index, job=JOB):
    return [value for batch in read_values(job, path) for value in batch.values[index].tolist()]


def write_table(path, cells, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    table = pa.table({"x": range(len(cells)), "c": cells, "y": [0] * len(cells)})
    pq.write_table(table, path, **options)
    return path


@pytest.mark.parametrize("suffix", [".csv", ".csv.gz"])
def test_quoted_line_ending_survives_every_block_boundary(tmp_path, monkeypatch, suffix):
    cells = [b"a\r\nb", b"plain", "\xe9\r\n\nb".encode(), b"a\rb"] * 5
    path = tmp_path / f"bank{suffix}"
    with pa.output_stream(path) as file:
        file.write(b"Title\r\nx,c\r\n" + b"".join(b'1,"%s"\r\n\r\n' % cell for cell in cells))
    for block_size in range(40, 90):
        monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_size)
        batches = read_csv_cells(path, ["c", "x"], ["c"], 7, keeps_null_rows=False)
        assert [cell for batch in batches for cell in batch.columns[0].to_pylist()] == cells


@pytest.mark.parametrize("text", ["\N{MINUS SIGN}1.500", "1.500\xa0", "\u202f1,500"])
def test_ambiguous_number_is_refused_with_any_sign_or_space(tmp_path, text):
    (path := tmp_path / "bank.csv").write_text(f"x;y\n1;0\n{text};1\n", "utf-8")
    with pytest.raises(DataError, match=r"row 3, .* may be a decimal mark or a thousands"):
        read_column(path, 0, create_job())


@pytest.mark.parametrize(
    ("delimiter", "text"), [(";", "\N{MINUS SIGN}1500,5"), (";", "-1500,5\xa0"), (",", '"-1500,5"')]
)
def test_late_decimal_comma_is_found(tmp_path, monkeypatch, delimiter, text):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 64)
    content = "x;y\n" + "1;0\n" * 100 + f"{text};1\n"
    (path := tmp_path / "bank.csv").write_text(content.replace(";", delimiter), "utf-8")
    assert read_column(path, 0, create_job()) == [1] * 100 + [-1500.5]


@pytest.mark.parametrize(
    ("directory", "stored", "expected"),
    [
        ("c=web", [None, None], ["web", "web"]),
        ("C=web", pa.array(["web", None]).dictionary_encode(), ["web", "web"]),
        ("c=07", [7.0, None], [7, 7]),
        ("c=True", [True], [True]),
        ("c=__HIVE_DEFAULT_PARTITION__", ["", None], [None, None]),
        ("c=2024-03", [datetime.fromisoformat("2024-03-02 10:30")], ["2024-03-02 10:30:00"]),
    ],
)
def test_directory_supplies_the_nulls_of_a_stored_column(tmp_path, directory, stored, expected):
    write_table(tmp_path / "bank" / directory / "0.parquet", stored)
    control_path = write_table(tmp_path / "control.parquet", expected)
    assert read_column(tmp_path / "bank", 1) == read_column(control_path, 1)


@pytest.mark.parametrize(
    ("directory", "value"),
    [("c=20240301", date(2024, 3, 1)), ("c=2024-03", 3), ("c=DE", "Germany")],
)
def test_column_without_nulls_is_read_under_any_directory_notation(tmp_path, directory, value):
    part_path = write_table(tmp_path / directory / "0.parquet", [value])
    assert read_column(tmp_path, 1) == read_column(part_path, 1)


@pytest.mark.parametrize("row_count", [1, 2**16], ids=["one_batch", "two_batches"])
def test_stored_value_that_contradicts_its_directory_is_refused(tmp_path, row_count):
    write_table(tmp_path / "c=web" / "0.parquet", ["pos", *["web"] * row_count, None])
    with pytest.raises(DataError, match=r"0\.parquet: column 'c' holds 'pos', but the directory"):
        read_column(tmp_path, 1)


@pytest.mark.parametrize("has_page_index", [False, True])
@pytest.mark.parametrize("part_count", [2, 3])
def test_concatenated_parquet_files_are_refused(tmp_path, part_count, has_page_index):
    path = tmp_path / "bank.parquet"
    contents = [
        write_table(path, [index] * 10, write_page_index=has_page_index).read_bytes()
        for index in range(part_count)
    ]
    path.write_bytes(b"".join(contents))
    with pytest.raises(DataError, match="several Parquet files concatenated"):
        read_column(path, 1)


def test_magic_bytes_in_a_cell_are_no_concatenation(tmp_path):
    options = {"compression": "none", "write_page_index": True, "row_group_size": 1}
    assert (
        len(read_column(write_table(tmp_path / "a.parquet", ["PAR1PAR1"] * 9, **options), 1)) == 9
    )


def test_row_group_with_a_damaged_row_count_is_refused(tmp_path):
    content = bytearray(write_table(path := tmp_path / "bank.parquet", range(5000)).read_bytes())
    # The last Thrift field with the value 5000 is RowGroup.num_rows.
    content[content.rindex(b"\x16\x90\x4e") + 2] ^= 0x40
    path.write_bytes(content)
    with pytest.raises(DataError, match="declares 5,000 rows, but 904"):
        read_column(path, 0)


def test_unnamed_index_before_the_only_column_is_another_column(tmp_path):
    job = create_job(data={"numeric": [], "categorical": {"c": {"values": ["web", "pos"]}}})
    (path := tmp_path / "bank.tsv").write_text("\tc\n0\tweb\n1\tpos\n")
    (batch,) = read_values(job, path, has_labels=False)
    assert batch.values[0].tolist() == [0, 1]


def test_quotes_are_removed_only_once(tmp_path):
    (path := tmp_path / "bank.csv").write_text('x,c,y\n1," ""A""",0\n\n1, "A",0\n1,"=""07""",0\n')
    for rules, text in (RunRules(), '"A"'), (RunRules(5, 3), '"A"'), (RunRules(2, 2), "A"):
        job, expected_path = (
            JOB.replace_rules(rules),
            write_table(tmp_path / "a.pq", [text, "A", "7"]),
        )
        assert read_column(path, 1, job) == read_column(expected_path, 1, job)


def test_listed_null_text_is_refused_where_quoting_makes_it_null(tmp_path):
    job, path = (
        create_job(data={"categorical": {"c": {"values": ["NA", "EU"]}}}),
        tmp_path / "a.csv",
    )
    for rows in '1,NA,0,"EU"\n1,EU,0,NA\n', '1,"NA",0,NA\nNA,"EU",0,\n':
        path.write_text(f"x,c,y,note\n{rows}")
        assert read_column(path, 1, job) == [0, 1]
    path.write_text('"x","c","y"\n1,NA,0\n1,"EU",0\n')
    with pytest.raises(DataError, match="row 2, column 'c': 'NA' is a listed value, but"):
        read_column(path, 1, job)
    assert read_column(path, 1, job.replace_rules(RunRules(2, 2))) == [0, 1]
