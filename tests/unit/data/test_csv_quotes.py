"""A CSV file with malformed quoting is read as its writer meant it, or refused with the row."""

import csv
import random
import re

import pytest

from duotrain.data.readers import csv_quotes, csv_rows
from duotrain.data.readers.csv_reader import read_csv_cells
from duotrain.errors import DataError

TEXT_NAMES = ("c", "d", "note")
DECLARED_NAMES = ("x", "c", "d", "y")
# A writer that escapes nothing cannot mean `"A"`, which every reader takes for a quoted A.
UNESCAPED_TEXTS = ("pos", "", "web", '"', '"A', '12"', '"A" shop', 'a "b" c', '""x', '"a"b"', 'a""')
ESCAPED_TEXTS = (*UNESCAPED_TEXTS, '"A"', "a, b", "a; b", 'one "1"\ntwo', "one\r\n\r\ntwo")


def read_rows(path):
    batches = read_csv_cells(path, DECLARED_NAMES, TEXT_NAMES, 100, keeps_null_rows=False)
    return [
        [(cell.as_py() or b"").decode() for cell in cells]
        for batch in batches
        for cells in zip(*batch.columns, strict=True)
    ]


def create_table(generator, texts):
    """Return the header and the rows in a random column order, and the declared cells."""
    names = generator.sample([*DECLARED_NAMES, "note"], 5)
    rows = [
        {"x": str(index), "y": "1"}
        | {name: generator.choice(generator.choice([texts, ["pos"]])) for name in TEXT_NAMES}
        for index in range(generator.randint(1, 4))
    ]
    table = [names, *([row[name] for name in names] for row in rows)]
    return table, [[row[name] for name in DECLARED_NAMES] for row in rows]


@pytest.mark.parametrize("seed", range(4))
def test_unescaped_quotes_are_read_as_written_or_refused(tmp_path, seed):
    generator, path, outcomes = random.Random(seed), tmp_path / "bank.csv", set()
    for _ in range(500):
        table, expected = create_table(generator, UNESCAPED_TEXTS)
        delimiter, ending = generator.choice(",;\t|"), generator.choice(["\n", "\r\n", "\r"])
        text = ending.join(map(delimiter.join, table)) + generator.choice([ending, ""])
        path.write_bytes(text.encode())
        try:
            outcome = read_rows(path)
        except DataError as error:
            outcome = str(error)
        outcomes.add(type(outcome))
        assert outcome == expected or re.search(r"row \d+, column", str(outcome)), text
    assert outcomes == {list, str}


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_escaped_quotes_are_read_as_written(tmp_path, quoting):
    generator, path = random.Random(quoting), tmp_path / "bank.csv"
    for _ in range(200):
        table, expected = create_table(generator, ESCAPED_TEXTS)
        with path.open("w", newline="") as file:
            csv.writer(file, delimiter=generator.choice(",;\t|"), quoting=quoting).writerows(table)
        assert read_rows(path) == expected


def test_text_after_a_closing_quote_matters_only_in_a_declared_column(tmp_path):
    path = tmp_path / "bank.csv"
    path.write_text('x,c,d,y,note\n1,"a" ,b,0,"A" shop\n')
    assert read_rows(path) == [["1", "a ", "b", "0"]]
    path.write_text('x,c,d,y,note\n1,a,b,0,"two\nlines"\n\n1,a,"A" shop,0,\n')
    with pytest.raises(DataError, match="row 4, column 'd': text follows the cell's closing"):
        read_rows(path)


def test_well_quoted_file_is_not_parsed_twice(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", 64)
    monkeypatch.delattr(csv_quotes, "iterate_rows")
    (path := tmp_path / "bank.csv").write_text("x,c,d,y\n" + '"1","a,""b""",12",0\r\n' * 50)
    assert read_rows(path) == [["1", 'a,"b"', '12"', "0"]] * 50


@pytest.mark.parametrize(
    ("address", "names"),
    [
        ("Flat 2\n12, High Street, Old Town, County", ["x", "y"]),
        ("Flat 2\n12, High Street, Old Town, County", ["x"]),
        ("Flat 2\n12, High Street, 5, County", ["x", "y"]),
        ("Flat 2\n12,High Street,Old Town,County", ["x", "y"]),
    ],
)
def test_multiline_address_with_as_many_commas_as_a_row_is_one_cell(tmp_path, address, names):
    (path := tmp_path / "bank.csv").write_text(f'x,c,y,note\n1,a,0,"{address}"\n2,b,1,\n')
    (batch,) = read_csv_cells(path, [*names, "note"], ["note"], 100, keeps_null_rows=False)
    assert batch.columns[-1].to_pylist() == [address.encode(), None]


@pytest.mark.parametrize(
    "row", [r'1,a,b,0,"shop \"A\", branch"', r'1,"\"A\" shop",b,0,', r'1,a,b,0,"12\""']
)
def test_backslash_escape_is_named(tmp_path, row):
    (path := tmp_path / "bank.csv").write_text(f"x,c,d,y,note\n{row}\n2,a,b,1,\n")
    with pytest.raises(DataError, match=r"row 2, .* escapes a quote with a backslash"):
        read_rows(path)


def test_invalid_row_that_is_not_utf_8_gives_only_its_error(tmp_path, monkeypatch):
    unraisable_errors = []
    monkeypatch.setattr("sys.unraisablehook", unraisable_errors.append)
    (path := tmp_path / "bank.csv").write_text("Title\nx,c,d,y\n1,a,b,0\n1 entrée\n", "latin-1")
    with pytest.raises(DataError, match="row 4, column 'c': the row has 1 cells"):
        read_rows(path)
    assert unraisable_errors == []
