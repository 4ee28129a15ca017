"""Equal values are one category in every notation and storage type, or the column is refused."""

import contextlib
import hashlib
import sys
from datetime import date, datetime, time, timedelta

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from data_fixtures import create_job
from duotrain.config.category_text import normalize_category
from duotrain.config.run_rules import RunRules
from duotrain.data.reader import read_values
from duotrain.errors import DataError

HASHED = {"buckets": 2**20, "embedding_dim": 1}


def read_indexes(path, column):
    batches = read_values(create_job(data={"categorical": {"c": column}}), path)
    return [index for batch in batches for index in batch.values[1].tolist()]


@pytest.fixture
def read_parquet(tmp_path):
    def read_cells(cells, metadata=None):
        cells = pa.array(cells)
        table = pa.table({"x": [1] * len(cells), "y": [0] * len(cells)})
        table = table.append_column(pa.field("c", cells.type, metadata=metadata), cells)
        pq.write_table(table, tmp_path / "bank.parquet")
        return read_indexes(tmp_path / "bank.parquet", HASHED)

    return read_cells


@pytest.fixture
def read_csv(tmp_path):
    def read_texts(texts, column=HASHED, amount="1"):
        rows = "".join(f"{text};{amount};0\n" for text in texts)
        (tmp_path / "bank.csv").write_text(f"c;x;y\n{rows}", "utf-8")
        return read_indexes(tmp_path / "bank.csv", column)

    return read_texts


def describe_period(frequency):
    metadata = f'{{"freq": "{frequency}"}}'
    return {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": metadata}


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_dictionary_encoded_duration_equals_the_plain_one(read_parquet, unit):
    durations = pa.array([timedelta(days=30), None, timedelta(seconds=90)], pa.duration(unit))
    assert read_parquet(durations.dictionary_encode()) == read_parquet(durations)


def test_clear_decimal_comma_needs_no_fraction_in_a_numeric_column(read_csv, read_parquet):
    assert read_csv(["5411,0", "", "a,1"]) == read_parquet(["5411", None, "a,1"])


@pytest.mark.parametrize("amount", ["8", "7.5", "7,5"])
def test_comma_text_does_not_depend_on_the_numeric_cells(read_csv, read_parquet, amount):
    texts = ["3,0", "3,7", "0,0", "-0,05"]
    assert read_csv(texts, amount=amount) == read_parquet(texts) == read_parquet([3, 3.7, 0, -0.05])


def test_different_comma_texts_stay_different_categories(read_parquet):
    texts = ["3,1", "3,10", "03,1", "3,01", "1,0", "1,000", "0,0", "-0,0"]
    assert len(set(read_parquet(texts))) == len(texts)


@pytest.mark.parametrize("text", ["1,20", "1,000", "3,00"])
def test_ambiguous_comma_is_refused_and_the_remedy_works(read_csv, read_parquet, text):
    with pytest.raises(DataError, match=f"row 3, column 'c': '{text}' may be text or a number"):
        read_csv(["1", text])
    assert read_csv([text], amount="1.0") == read_parquet([text])
    assert read_csv([text], amount="1,0") == read_parquet([float(text.replace(",", "."))])


@pytest.mark.parametrize(
    ("text", "number"),
    [
        ("4.123456789012345e+17", np.float64(412345678901234496)),
        ("1e+23", np.float64(1e23)),
        ("1.2345679e+08", np.float32(123456792)),
        ("123456790.0", np.float32(123456792)),
    ],
)
def test_large_float_equals_its_shortest_text(read_csv, read_parquet, text, number):
    numbers = np.array([number, np.nan, -0.0, 0.1], type(number))
    assert read_parquet(numbers) == read_csv([text, "", "0", "0.1"])


@pytest.mark.parametrize(
    ("frequency", "ordinal", "text"),
    [
        ("D", 19783, "2024-03-01"),
        ("M", 650, "2024-03"),
        ("Q-DEC", 217, "2024Q2"),
        ("Y-DEC", 54, "2024"),
        ("h", 474802, "2024-03-01 10:00"),
        ("15min", 28488150, "2024-03-01 10:30"),
    ],
)
def test_period_equals_the_text_of_pandas(read_csv, read_parquet, frequency, ordinal, text):
    assert read_parquet([ordinal, None], describe_period(frequency)) == read_csv([text, ""])


def test_period_with_another_frequency_is_refused(read_parquet):
    with pytest.raises(DataError, match="column 'c': pandas periods with the frequency 'W-SUN'"):
        read_parquet([2827], describe_period("W-SUN"))


def test_8_bit_boolean_is_a_boolean(read_parquet):
    assert read_parquet(pa.array([1, 0], pa.bool8())) == read_parquet([True, False])


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("10:30", time(10, 30)),
        ("9:30:05", time(9, 30, 5)),
        ("0 days 00:01:00", timedelta(minutes=1)),
        ("-1 days +23:59:59.500000", timedelta(seconds=-0.5)),
        ("30 days", timedelta(days=30)),
        ("2024-03-01T10:30:00,000Z", datetime.fromisoformat("2024-03-01 10:30")),
        ("2024-01-10 24:00:00", date(2024, 1, 11)),
    ],
)
def test_time_text_equals_its_typed_value(read_csv, read_parquet, text, value):
    assert read_csv([text]) == read_parquet([value])


@pytest.mark.parametrize("column", [HASHED, {"values": ["web"]}])
def test_padding_is_no_part_of_a_category(read_csv, column):
    texts = ["\ufeffweb", '\ufeff"web"', "web\x1a", "web \0\0", "\0"]
    assert read_csv(texts, column) == read_csv(["web"] * 4 + [""], column)


def test_canonical_text_is_that_of_python_3_11():
    assert normalize_category("2024-01-10 24:00:00") == "2024-01-10 24:00:00"
    assert normalize_category("2024-01-10T12:00+00:90") == "2024-01-10 10:30:00"
    # NFC moves every other combining character before U+0345. A failure here means that the
    # interpreter's Unicode version has characters to add to NEWER_NFC_CHARACTER.
    text = "".join(f" \u0345{chr(code)}" for code in range(sys.maxunicode // 8))
    content = normalize_category(text + "\U000105d2\u0307").encode(errors="surrogatepass")
    assert hashlib.sha256(content).hexdigest()[:16] == "1afce1dd20d22793"


@pytest.mark.parametrize("version", [1, 2])
def test_earlier_category_version_keeps_an_ambiguous_comma_as_text(tmp_path, version):
    job = create_job(data={"categorical": {"c": HASHED}}).replace_rules(RunRules(version, version))
    (path := tmp_path / "bank.csv").write_text("c;x;y\n5411,0;1;0\n1,2;1;0\n")
    expected = [mmh3.hash(text, signed=False) % HASHED["buckets"] for text in ("5411,0", "1,2")]
    assert [batch.values[1].tolist() for batch in read_values(job, path)] == [expected]


@pytest.mark.parametrize("values", [["true", "false"], ["True", "False", "unknown"], [0, 1]])
@pytest.mark.parametrize("text", ["t", "f", "Y", "no"])
def test_unlisted_boolean_word_is_refused_in_a_boolean_column(read_csv, values, text):
    with pytest.raises(DataError, match=f"row 2, column 'c': '{text}' is not a listed value"):
        read_csv([text], {"values": values})
    assert read_csv([text], {"values": [*values, text]}) == [len(values)]


@pytest.mark.parametrize("values", [["t", "f"], ["Y", "N"], ["Yes", "No"]])
@pytest.mark.parametrize("text", ["true", "FALSE", "1", "0.0"])
def test_boolean_is_refused_beside_listed_boolean_words(read_csv, values, text):
    with pytest.raises(DataError, match="is not a listed value"):
        read_csv([text], {"values": values})
    assert read_csv([text], {"values": [*values, "x"]}) == [3]


def test_one_listed_boolean_word_refuses_only_its_synonyms(read_csv):
    assert read_csv(["Y", "N", "false"], {"values": ["Y"]}) == [0, 1, 1]
    with pytest.raises(DataError, match="resembles 'Y'"):
        read_csv(["true"], {"values": ["Y"]})


def test_boolean_word_is_an_unlisted_code_beside_other_integers(read_csv):
    assert read_csv(["N", "1"], {"values": [0, 1, 2]}) == [3, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file does not name its writer")
@pytest.mark.parametrize(
    ("text", "value"), [(r'"A, B\\C"', r"A, B\C"), ("720:00:00", timedelta(days=30))]
)
def test_notation_of_another_writer_is_the_same_category_or_refused(
    read_csv, read_parquet, text, value
):
    expected = read_parquet([value])
    with contextlib.suppress(DataError):
        assert read_csv([text]) == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="these are hashed as they are spelled"
)
@pytest.mark.parametrize(
    ("text", "value"), [("31.03.2024", date(2024, 3, 31)), ("Joe\u2019s", "Joe's"), ("t", True)]
)
def test_regional_spelling_is_the_same_category_or_refused(read_csv, read_parquet, text, value):
    expected = read_parquet([value])
    with contextlib.suppress(DataError):
        assert read_csv([text]) == expected
