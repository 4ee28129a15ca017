"""Equal values are one category in every notation and storage type, or the column is refused."""

import contextlib
import hashlib
import sys
from datetime import date, datetime, time, timedelta
from pathlib import Path

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from duotrain.config.category_folding import fold_text
from duotrain.config.category_text import normalize_category
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_rules import RunRules
from duotrain.data.features import ColumnLocation
from duotrain.data.readers.extension_types import decode_intervals
from duotrain.data.readers.reader import read_values
from duotrain.data.readers.split_hashes import hash_keys
from duotrain.errors import ConfigError, DataError
from support.category_spellings import AMBIGUOUS_TEXTS, COMMON_SPELLINGS, RARE_SPELLINGS, list_pairs
from support.data_fixtures import create_job, load_rows

HASHED = {"buckets": 2**20, "embedding_dim": 1}


# These tests pin the refusals that stored runs and models of release 0.2.0 keep.
with_version_3 = pytest.mark.parametrize("rules", [RunRules(5, 3)], ids=["version_3"])


@pytest.fixture
def rules():
    return RunRules()


def read_indexes(path, column, rules=None):
    job = create_job(data={"categorical": {"c": column}}).replace_rules(rules or RunRules())
    batches = read_values(job, path)
    return [index for batch in batches for index in batch.values[1].tolist()]


@pytest.fixture
def read_parquet(tmp_path, rules):
    def read_cells(cells, metadata=None, column=HASHED):
        cells = pa.array(cells)
        table = pa.table({"x": [1] * len(cells), "y": [0] * len(cells)})
        table = table.append_column(pa.field("c", cells.type, metadata=metadata), cells)
        pq.write_table(table, tmp_path / "bank.parquet")
        return read_indexes(tmp_path / "bank.parquet", column, rules)

    return read_cells


@pytest.fixture
def read_csv(tmp_path, rules):
    def read_texts(texts, column=HASHED, amount="1"):
        rows = "".join(f"{text};{amount};0\n" for text in texts)
        (tmp_path / "bank.csv").write_text(f"c;x;y\n{rows}", "utf-8")
        return read_indexes(tmp_path / "bank.csv", column, rules)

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


@with_version_3
def test_different_comma_texts_stay_different_categories(read_parquet):
    texts = ["3,1", "3,10", "03,1", "3,01", "1,0", "1,000", "0,0", "-0,0"]
    assert len(set(read_parquet(texts))) == len(texts)


@pytest.mark.parametrize("text", ["1,20", "1,000", "3,00"])
@with_version_3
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
@with_version_3
def test_unlisted_boolean_word_is_refused_in_a_boolean_column(read_csv, values, text):
    with pytest.raises(DataError, match=f"row 2, column 'c': '{text}' is not a listed value"):
        read_csv([text], {"values": values})
    assert read_csv([text], {"values": [*values, text]}) == [len(values)]


@pytest.mark.parametrize("values", [["t", "f"], ["Y", "N"], ["Yes", "No"]])
@pytest.mark.parametrize("text", ["true", "FALSE", "1", "0.0"])
@with_version_3
def test_boolean_is_refused_beside_listed_boolean_words(read_csv, values, text):
    with pytest.raises(DataError, match="is not a listed value"):
        read_csv([text], {"values": values})
    assert read_csv([text], {"values": [*values, "x"]}) == [3]


@with_version_3
def test_one_listed_boolean_word_refuses_only_its_synonyms(read_csv):
    assert read_csv(["Y", "N", "false"], {"values": ["Y"]}) == [0, 1, 1]
    with pytest.raises(DataError, match="resembles 'Y'"):
        read_csv(["true"], {"values": ["Y"]})


def test_boolean_word_is_an_unlisted_code_beside_other_integers(read_csv):
    assert read_csv(["N", "1"], {"values": [0, 1, 2]}) == [3, 1]


@pytest.mark.parametrize(
    ("text", "value"), [(r'"A, B\\C"', r"A, B\C"), ("720:00:00", timedelta(days=30))]
)
def test_notation_of_another_writer_is_the_same_category_or_refused(
    read_csv, read_parquet, text, value
):
    assert read_csv([text]) == read_parquet([value])


@pytest.mark.parametrize(
    ("text", "value"), [("31.03.2024", date(2024, 3, 31)), ("Joe\u2019s", "Joe's"), ("t", True)]
)
def test_regional_spelling_is_the_same_category_or_refused(read_csv, read_parquet, text, value):
    expected = read_parquet([value])
    with contextlib.suppress(DataError):
        assert read_csv([text]) == expected


def compute_buckets(texts):
    return [mmh3.hash(text, signed=False) % HASHED["buckets"] for text in texts]


@pytest.mark.parametrize("spellings", [COMMON_SPELLINGS, RARE_SPELLINGS], ids=["common", "rare"])
def test_every_spelling_is_hashed_as_its_canonical_text(read_parquet, spellings):
    canonical_texts, texts = zip(*list_pairs(spellings), strict=True)
    assert [read_parquet([text])[0] for text in texts] == compute_buckets(canonical_texts)
    assert read_parquet(list(spellings)) == compute_buckets(spellings)


@pytest.mark.parametrize("text", AMBIGUOUS_TEXTS)
def test_ambiguous_text_is_refused_unless_the_type_is_text(read_csv, text):
    with pytest.raises(DataError, match=r"row 3, column 'c': .* set type = \"text\""):
        read_csv(["a", text])
    assert read_csv([text], HASHED | {"type": "text"}) == compute_buckets([fold_text(text)])
    assert read_csv([text], {"values": [1, text]}) == read_csv([text], {"values": ["pos"]}) == [1]


def test_file_with_decimal_commas_decides_on_commas_and_refuses_a_point_as_separator(read_csv):
    assert read_csv(["5,411", "5411,00", ",5"], amount="1,5") == read_csv([5.411, 5411, 0.5])
    with pytest.raises(DataError, match="thousands separator"):
        read_csv(["5.411"], amount="1,5")


def test_letter_case_matters_only_if_the_job_says_so(read_csv):
    texts = ["web", "WEB", "TRUE", "Null"]
    assert read_csv(texts) == compute_buckets(["web", "web", "1", ""])
    with_case = {"case_sensitive": True}
    assert read_csv(texts, HASHED | with_case) == compute_buckets(["web", "WEB", "1", ""])
    assert read_csv(texts, {"values": ["Web"]}) == [0, 0, 1, 1]
    assert read_csv(texts, {"values": ["web"]} | with_case) == [0, 1, 1, 1]
    assert read_csv(texts, {"values": ["web", "WEB"]}) == [0, 1, 2, 2]
    with pytest.raises(DataError, match="'Web' is not a listed value, but resembles"):
        read_csv(["Web"], {"values": ["web", "WEB"]})


@pytest.mark.parametrize("values", [["false", "true", "other"], [0, 1], ["N", "Y"], ["f", "t"]])
def test_listed_booleans_match_every_spelling(read_csv, values):
    assert read_csv(["F", "t", "no", "Y", "0.0", "TRUE"], {"values": values}) == [0, 1] * 3


def test_listed_codes_are_not_booleans(read_csv):
    assert read_csv(["f", "N", "0"], {"values": ["M", "F"]}) == [1, 2, 2]
    with pytest.raises(DataError, match="'true' is not a listed value, but resembles 'Y'"):
        read_csv(["true"], {"values": ["Y", "N", "U"]})


def test_hashed_codes_that_would_merge_as_booleans_are_refused(tmp_path):
    def count_categories(texts, column=HASHED):
        path = tmp_path / f"{''.join(texts)}.csv"
        path.write_text("c;x;y\n" + "".join(f"{text};1;0\n" for text in texts))
        _, rows = load_rows(create_job(data={"categorical": {"c": column}}), path)
        return len(set(rows.categories[:, 0]))

    assert count_categories(["Y", "N", "U"]) == 3
    with pytest.raises(DataError, match=r"row 3, column 'c': 'N' and 'f' .* type = \"text\""):
        count_categories(["F", "N", "A"])
    assert count_categories(["F", "N", "A"], HASHED | {"type": "text"}) == 3


@pytest.mark.parametrize(
    ("category_type", "canonical_by_text", "refused_texts"),
    [
        ("text", {"007": "007", "7.0": "7.0", "T": "t", " A  b": "a b"}, []),
        (
            "integer",
            {"+005411.": "5411", "5.411E3": "5411", "20240301": "20240301"},
            ["5411.5", "true", "abc", "9:30", "5,411", "4.12346E+14"],
        ),
        ("boolean", {"t": "1", "-1": "1", "Off": "0", "0.0": "0"}, ["2", "maybe", "0:00"]),
        (
            "date",
            {"20240301": "2024-03-01", "2024-03-01T00:00:00Z": "2024-03-01"},
            ["2023-02-29", "2024-03-01 10:30", "01/03/2024", "45352", "soon"],
        ),
    ],
)
def test_declared_type_is_parsed_strictly(
    read_csv, category_type, canonical_by_text, refused_texts
):
    column = HASHED | {"type": category_type}
    expected = compute_buckets([*canonical_by_text.values(), ""])
    assert read_csv([*canonical_by_text, "NULL"], column) == expected
    for text in refused_texts:
        with pytest.raises(DataError, match="row 3, column 'c'"):
            read_csv(["NULL", text], column)


def test_text_type_refuses_storage_that_has_several_texts(read_parquet):
    column = HASHED | {"type": "text"}
    assert read_parquet([7, None], column=column) == compute_buckets(["7", ""])
    assert read_parquet([np.nan], column=column) == read_parquet([None], column=column) == [0]
    with pytest.raises(DataError, match="row 2, column 'c': '7' is a double"):
        read_parquet([None, 7.0], column=column)


def test_new_keys_change_the_job_hash_unless_they_are_defaults():
    def get_hash(**keys):
        return get_job_hash(create_job(data={"categorical": {"c": {"values": ["a"], **keys}}}))

    assert get_hash() == get_hash(case_sensitive=False)
    assert len({get_hash(), get_hash(case_sensitive=True), get_hash(type="text")}) == 3
    with pytest.raises(ConfigError, match="'a' is not of type integer"):
        get_hash(type="integer")
    with pytest.raises(ConfigError, match="use one of boolean, date, integer, text"):
        get_hash(type="string")


@pytest.mark.parametrize("column", [HASHED, HASHED | {"type": "date"}])
@pytest.mark.parametrize(
    ("date_format", "text"),
    [
        ("%d.%m.%Y", "01.03.2024"),
        ("%m/%d/%Y %I:%M %p", "3/1/2024 12:00 AM"),
        ("%d-%b-%y", "01-MAR-24"),
        ("%d%m%Y", "1032024"),
    ],
)
def test_bank_names_its_date_format(tmp_path, read_csv, column, date_format, text):
    (tmp_path / "bank.csv.toml").write_text(f'date_formats.c = "{date_format}"')
    assert read_csv([text, "NULL"], column) == compute_buckets(["2024-03-01", ""])
    with pytest.raises(DataError, match="row 3, column 'c': '13/13/2024' does not have the date"):
        read_csv([text, "13/13/2024"], column)


def test_changed_date_format_replaces_the_cached_rows(tmp_path):
    job = create_job(data={"categorical": {"c": {"values": ["2024-03-01", "2024-01-03"]}}})
    (path := tmp_path / "bank.csv").write_text("c,x,y\n01/03/2024,1,0\n")
    for index, date_format in enumerate(["%d/%m/%Y", "%m/%d/%Y"]):
        (tmp_path / "bank.csv.toml").write_text(f'date_formats.c = "{date_format}"')
        assert load_rows(job, path)[1].categories.tolist() == [[index]]


@pytest.mark.parametrize(
    "line", ['date_formats.c = "DD.MM.YYYY"', 'date_formats.c = "%d.%d.%Y"', "c = 1", "%d"]
)
def test_invalid_date_format_names_its_file(tmp_path, read_csv, line):
    (tmp_path / "bank.csv.toml").write_text(line)
    with pytest.raises(DataError, match=r'bank\.csv\.toml: .*"%d\.%m\.%Y"'):
        read_csv(["01.03.2024"])


def test_parquet_durations_of_spark_and_fastparquet_are_those_of_pandas(tmp_path, read_parquet):
    expected, microseconds = read_parquet([timedelta(days=30)]), [30 * 86400 * 10**6]
    assert read_parquet(pa.array(microseconds, pa.time64("us"))) == expected
    schema = '{"type": "struct", "fields": [{"name": "c", "type": "interval day to second"}]}'
    metadata = {"org.apache.spark.sql.parquet.row.metadata": schema}
    table = pa.table({"c": microseconds, "x": [1], "y": [0]}, metadata=metadata)
    pq.write_table(table, tmp_path / "spark.parquet")
    assert read_indexes(tmp_path / "spark.parquet", HASHED) == expected


def test_parquet_interval_of_duckdb_is_the_duration_of_pandas(read_parquet):
    # COPY (SELECT INTERVAL '30 days 1.5 seconds' AS c, 1 AS x, 0 AS y) TO 'duckdb_interval.parquet'
    path = Path(__file__).with_name("duckdb_interval.parquet")
    assert read_indexes(path, HASHED) == read_parquet([timedelta(days=30, seconds=1.5)])


def test_parquet_interval_is_a_duration_unless_it_has_months(tmp_path):
    location = ColumnLocation(tmp_path / "bank.parquet", "c", np.array([1]))

    def decode_fields(*fields):
        cells = pa.array([np.array(fields, "<u4").tobytes(), None], pa.binary(12))
        return decode_intervals(cells, location).to_pylist()

    assert decode_fields(0, 30, 1500) == [timedelta(days=30, seconds=1.5), None]
    assert decode_fields(0, 0, 30 * 86_400_000) == [timedelta(days=30), None]
    with pytest.raises(DataError, match="intervals of months"):
        decode_fields(1, 0, 0)


def test_folded_text_is_that_of_python_3_11():
    text = "".join(f" \u0301{chr(code)}" for code in range(sys.maxunicode // 8))
    content = (fold_text(text) + fold_text(text, case_sensitive=True)).encode(
        errors="surrogatepass"
    )
    assert hashlib.sha256(content).hexdigest()[:16] == "be45992c32e52254"


@pytest.mark.parametrize("version", [1, 2, 3])
def test_earlier_model_keeps_its_categories_and_warns_of_a_trailing_point(
    tmp_path, caplog, version
):
    job = create_job(data={"categorical": {"c": HASHED}}).replace_rules(RunRules(version, version))
    for texts, warning_count in (["5411", "Web"], 0), (["5411", "5411.", "742."], 1):
        (path := tmp_path / "bank.csv").write_text("x,c\n" + "".join(f"1,{t}\n" for t in texts))
        (batch,) = read_values(job, path, has_labels=False)
        assert batch.values[1].tolist() == compute_buckets(texts)
        assert len(caplog.messages) == warning_count
    assert "row 3, column 'c': '5411.'" in caplog.text


def test_stored_integers_equal_their_texts(read_csv, read_parquet):
    integers = [20240301, 20241301, 20240301103000, -7, 0, 2**63 - 1]
    assert read_parquet([*integers, None]) == read_csv([*integers, ""])


def test_raw_bits_are_refused(read_parquet):
    with pytest.raises(DataError, match=r"row 2, column 'c': .* is a raw bit"):
        read_parquet([b"\0", b"\1"])


def test_names_and_ranges_that_resemble_values_are_text(read_csv):
    texts = ["7-ELEVEN 2011", "7 Eleven 2041", "5 Guys 1987", "12-SHOP-2024", "1 Market 2020"]
    texts += ["65+", "0+", "10+ years", "0x1f", "@ home", "b's"]
    assert read_csv(texts) == compute_buckets(map(str.lower, texts))


def test_boolean_words_among_many_names_are_an_ordinary_collision(read_parquet):
    names = [f"shop {index}" for index in range(1000)]
    assert read_parquet(["T", "Y", *names]) == compute_buckets(["1", "1", *names])


def test_trailing_minus_follows_the_decimal_mark_of_the_file(read_csv):
    assert read_csv(["5411,00-", "5,411-"], amount="1,5") == read_csv([-5411, -5.411])


@pytest.mark.parametrize(
    "stored_type", [pa.date32(), pa.timestamp("us"), pa.timestamp("ns", "UTC")]
)
def test_infinite_date_of_duckdb_equals_its_text(read_csv, read_parquet, stored_type):
    limit = 2 ** (stored_type.bit_width - 1) - 1
    cells = pa.array([limit, -limit, 0, None], stored_type)
    assert read_parquet(cells) == read_csv(["infinity", "-infinity", "1970-01-01", ""])


@pytest.mark.parametrize("column", [HASHED, {"values": ["a\nb", "abc"]}], ids=["hashed", "listed"])
@pytest.mark.parametrize(
    ("text", "value"), [(r"a\nb", "a\nb"), (r"\x616263", b"abc"), ("bytearray(b'abc')", b"abc")]
)
def test_escape_sequence_is_the_category_of_its_value_or_refused(
    read_csv, read_parquet, column, text, value
):
    expected = read_parquet([value], column=column)
    with contextlib.suppress(DataError):
        assert read_csv([text], column) == expected


def test_literal_backslash_merges_two_texts_unless_they_are_listed_or_of_type_text(read_csv):
    texts = [r"CORP\nick", r"corp\\Nick", r"CORP\rick"]
    assert read_csv(texts) == compute_buckets(["corp ick"] * 3)
    expected = compute_buckets([r"corp\nick", r"corp\nick", r"corp\rick"])
    assert read_csv(texts, HASHED | {"type": "text"}) == expected
    assert read_csv(texts, {"values": texts[:1]}) == [0, 0, 1]


def test_codes_that_resemble_a_notation_are_accepted_and_distinct(read_csv):
    texts = [f"{low}-{high}" for low in range(14) for high in range(14)]
    texts += ["01-06", "1-06", "1234567-8", "$10", "\u20ac10", "\xa310", "$", "$$", "$10-$20"]
    texts += ["20240301-0001", "20240301-000100", "20240301-000100-01", "20240301-010100"]
    texts += ["20240301103000", "20240301103060", "20240231103000", "P1M2", "$1.25 store"]
    texts += [r"CORP\x12345", r"CORP\x27001", r"BAR\XABIA\ES", r"C:\temp", "0x41", "0x4142"]
    assert len(set(read_csv(texts))) == len(texts)


@pytest.mark.parametrize("text", ["45352", "19783", "1709251200", "1709251200000", "202403010000"])
def test_date_as_a_bare_count_is_an_integer_that_type_date_refuses(read_csv, read_parquet, text):
    assert read_csv([text]) == read_parquet([int(text)]) == compute_buckets([text])
    for read_cells, cell in (read_csv, text), (read_parquet, int(text)):
        with pytest.raises(DataError, match=f"column 'c': '{text}' .* write dates like 2024-03-31"):
            read_cells([cell], column=HASHED | {"type": "date"})


def test_duration_equals_only_its_count_of_seconds(read_csv, read_parquet):
    seconds, microseconds = read_csv(["90", "90000000"])
    assert [seconds] == read_parquet([timedelta(seconds=90)]) != [microseconds]


def test_float_with_15_digits_is_the_number_that_it_shows(read_csv, read_parquet):
    texts = ["0.1", "0.33333333333333", "123456789012345.0", "4.11111111111111e+15"]
    assert read_csv(texts) == read_parquet(list(map(float, texts)))
    with pytest.raises(DataError, match=r"row 3, column 'c': .* is a rounded number"):
        read_csv(texts[2:], HASHED | {"type": "integer"})


@pytest.mark.parametrize("digits", [20240301103000, 20240301000000])
def test_compact_timestamp_has_one_split_key_hash(tmp_path, digits):
    location = ColumnLocation(tmp_path / "bank.parquet", "c", np.array([1]))
    text = f"{digits // 10**6}T{digits % 10**6:06}"
    cells = digits, str(digits), f"{digits}.", text, datetime.fromisoformat(text)
    hashes = {hash_keys(pa.chunked_array([[cell]]), location, ".", None)[0] for cell in cells}
    assert len(hashes) == 1
