"""A row's own cells decide whether it is held out."""

import datetime as dt
import re
import textwrap
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.data.features import ColumnLocation
from duotrain.data.preparation.holdout import Holdout
from duotrain.data.readers.category_cells import decode_key_texts
from duotrain.data.readers.split_hashes import hash_keys
from duotrain.errors import ConfigError, DataError
from duotrain.training.silo_rows.silo_data import SiloData
from support.data_fixtures import create_job

ROW_COUNT = 2000
GENERATOR = np.random.default_rng(0)
COLUMNS = {
    "x": GENERATOR.lognormal(4, 1, ROW_COUNT).round(2),
    "z": GENERATOR.normal(size=ROW_COUNT),
    "card": GENERATOR.integers(1, 300, ROW_COUNT),
    "y": GENERATOR.integers(2, size=ROW_COUNT),
}
CARDS = COLUMNS["card"].tolist()


@pytest.fixture
def scan_holdout(tmp_path_factory):
    def scan_columns(changes=None, name="bank.parquet", seed=0, date_format=None, **data):
        """Return whether each row is held out, and the DataSummary."""
        path = tmp_path_factory.mktemp("bank") / name
        write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table
        write_table(pa.table(COLUMNS | (changes or {})), path)
        if date_format:
            Path(f"{path}.toml").write_text(f'date_formats.card = "{date_format}"')
        job = create_job(seed=seed, data={"numeric": ["x", "z"], "validation_fraction": 0.2} | data)
        silo = SiloData(job, path, None, path.parent / "cache", isolate=False)
        summary = silo.scan_files()
        return np.isin(np.arange(ROW_COUNT), silo.holdout.list_held_out_rows()), summary

    return scan_columns


def compute_key_hash(text):
    text = text and (re.sub("[- .,'/]", "", text).lstrip("0x\\*") or "0")
    content, state = text.encode(), 0x9E3779B97F4A7C15
    for start in range(0, len(content), 8):
        state ^= int.from_bytes(content[start : start + 8], "little")
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        state = (state ^ state >> 27) * 0x94D049BB133111EB % 2**64
        state ^= state >> 31
    return state


KEY_TEXTS = st.one_of(
    st.none(),
    st.sampled_from(["NULL", "t", "0", "007", "70.0", "20240301", "2024-03-01", "P1D", "É 1"]),
    st.text("0012aEtp-+.:/ ,_", max_size=10),
    st.text("001eA", min_size=15, max_size=34),
    st.uuids().map(str),
)


@settings(derandomize=True, deadline=None)
@given(
    st.lists(KEY_TEXTS, min_size=1).map(lambda cells: pa.array(cells, pa.string()))
    | st.lists(st.none() | st.integers(-(2**63), 2**63 - 1), min_size=1).map(pa.array)
    | st.lists(
        st.floats(-(2**53), 2**53) | st.just(np.nan) | st.integers(-9, 2**53).map(float), min_size=1
    ).map(pa.array)
)
def test_key_hash_is_that_of_the_canonical_text(column):
    location = ColumnLocation(Path("bank"), "card", np.arange(len(column)))
    texts, positions = decode_key_texts(column, location, ".")
    expected = [compute_key_hash(texts[position]) for position in positions]
    assert hash_keys(column, location, ".", None).tolist() == expected


@pytest.mark.parametrize("fraction", [0, 0.1, 0.9, 0.99])
@pytest.mark.parametrize("row_count", [1, 64, 1001])
def test_ranks_map_to_the_training_rows(fraction, row_count):
    is_held_out = np.random.default_rng(0).random(row_count) < fraction
    holdout = Holdout(np.packbits(is_held_out, bitorder="little").tobytes())
    expected = np.flatnonzero(~is_held_out)
    np.testing.assert_array_equal(holdout.find_training_rows(np.arange(len(expected))), expected)


def test_inputs_select_the_rows_that_released_models_rely_on(scan_holdout):
    is_held_out, summary = scan_holdout()
    assert np.flatnonzero(is_held_out)[:8].tolist() == [0, 5, 13, 20, 24, 26, 29, 33]
    assert is_held_out.mean() == pytest.approx(0.2, abs=0.03)
    assert summary.profile.warnings == []


@pytest.mark.parametrize(
    "options",
    [
        {"name": "other.csv"},
        {"seed": 5},
        {"numeric": ["z", "x"], "log1p": ["x"], "standardize": False},
        {"changes": {"y": 1 - COLUMNS["y"]}},
        {"changes": {"x": COLUMNS["x"].astype(np.float32)}},
        {"changes": {"z": COLUMNS["z"].astype(np.float32)}, "name": "bank.csv"},
        {"changes": {"z": [f"{value:.15g}" for value in COLUMNS["z"]]}},
        {"changes": {"x": [Decimal(f"{value:.2f}") for value in COLUMNS["x"]]}},
    ],
)
def test_holdout_depends_only_on_the_input_values(scan_holdout, options):
    np.testing.assert_array_equal(scan_holdout(**options)[0], scan_holdout()[0])


def test_inputs_do_not_affect_the_holdout_of_a_job_with_a_key(scan_holdout):
    cards = {"card": [None] * 1000 + CARDS[1000:]}
    is_held_out, _ = scan_holdout(cards | {"z": COLUMNS["z"].round(4)}, split_key="card")
    np.testing.assert_array_equal(is_held_out, scan_holdout(cards, split_key="card")[0])


def test_holdout_does_not_depend_on_the_row_order_or_the_batches(scan_holdout, monkeypatch):
    expected = scan_holdout()[0][::-1]
    monkeypatch.setattr("duotrain.data.readers.reader._MAX_BATCH_ROW_COUNT", 101)
    is_held_out, _ = scan_holdout({name: values[::-1] for name, values in COLUMNS.items()})
    np.testing.assert_array_equal(is_held_out, expected)


@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv"])
@pytest.mark.parametrize(
    "options",
    [
        {"changes": {"card": [f" {card:06}" for card in CARDS]}},
        {"changes": {"card": [f"{card}.0" for card in CARDS]}},
        {"changes": {"card": pa.array(map(str, CARDS)).dictionary_encode()}},
        {"changes": {"card": COLUMNS["card"].astype(np.float32)}},
        {"changes": {"card": COLUMNS["card"].astype(np.float64)}},
        {"numeric": ["Card"]},
        {"categorical": {"card": {"buckets": 2}}},
    ],
)
def test_key_keeps_a_card_on_one_side_in_any_notation(scan_holdout, name, options):
    expected, _ = scan_holdout(split_key="card")
    assert set(COLUMNS["card"][expected]).isdisjoint(COLUMNS["card"][~expected])
    assert expected.mean() == pytest.approx(0.2, abs=0.07)
    np.testing.assert_array_equal(scan_holdout(name=name, split_key="card", **options)[0], expected)


CARD_NUMBERS = [f"{card * 7919**4 % 10**16:016}" for card in CARDS]
DIGESTS = [f"{card * 7919**20 % 2**256:064x}" for card in CARDS]


@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv"])
@pytest.mark.parametrize(
    ("keys", "format_key"),
    [
        (CARD_NUMBERS, lambda key: " ".join(textwrap.wrap(key, 4))),
        (CARD_NUMBERS, lambda key: "-".join(textwrap.wrap(key, 4))),
        (CARD_NUMBERS, lambda key: f"{key[:4]}.{key[4:7]}.{key[7:10]}/{key[10:14]}-{key[14:]}"),
        ([card * 1010 for card in CARDS], "{:,}".format),
        (DIGESTS, lambda key: "0x" + key.upper()),
        (DIGESTS, lambda key: "\\x" + key),
    ],
)
def test_separators_and_prefixes_do_not_change_a_key(scan_holdout, name, keys, format_key):
    expected, _ = scan_holdout({"card": keys}, split_key="card")
    actual, _ = scan_holdout({"card": list(map(format_key, keys))}, name, split_key="card")
    assert expected.mean() == pytest.approx(0.2, abs=0.07)
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("name", ["bank.parquet", "bank.csv"])
@pytest.mark.parametrize("round_key", [float, np.float32, "{:.5E}".format])
def test_rounded_key_is_refused(scan_holdout, name, round_key):
    keys = [round_key(int(f"123{number}")) for number in CARD_NUMBERS]
    with pytest.raises(DataError, match=r"column 'card'.* is a rounded number; export"):
        scan_holdout({"card": keys}, name, split_key="card")


def test_regional_date_key_needs_a_date_format(scan_holdout):
    dates = [dt.date(2024, 1, 1) + dt.timedelta(card) for card in CARDS]
    texts = {"card": [f"{date:%d.%m.%Y}" for date in dates]}
    with pytest.raises(DataError, match=r"regional notation.*date_formats"):
        scan_holdout(texts, split_key="card")
    actual, _ = scan_holdout(texts, date_format="%d.%m.%Y", split_key="card")
    np.testing.assert_array_equal(actual, scan_holdout({"card": dates}, split_key="card")[0])
    codes = ["-".join(textwrap.wrap(number[:6], 2)) for number in CARD_NUMBERS]
    assert scan_holdout({"card": codes}, split_key="card")[1].profile.warnings == []


@pytest.mark.parametrize("placeholder", ["unknown", "0"])
def test_placeholder_key_is_named(scan_holdout, placeholder):
    keys = [placeholder] * 1000 + list(map(str, range(1, 1001)))
    (warning,) = scan_holdout({"card": keys}, split_key="card")[1].profile.warnings
    assert "if that value is a placeholder" in warning


def test_row_with_a_null_key_is_trained_on(scan_holdout):
    cards = [None, "", "NULL", "nan"] * 250 + list(map(str, CARDS[1000:]))
    is_held_out, summary = scan_holdout({"card": cards}, split_key="card")
    by_key, other_summary = scan_holdout(split_key="card")
    np.testing.assert_array_equal(is_held_out, np.r_[[False] * 1000, by_key[1000:]])
    assert "'card' is null in 50% of the rows" in summary.profile.warnings[0]
    assert summary.content_digest != other_summary.content_digest


def test_few_distinct_keys_are_named(scan_holdout):
    flags = {"x": COLUMNS["x"] > 50, "z": COLUMNS["z"] > 0}
    (warning,) = scan_holdout(flags)[1].profile.warnings
    assert "set data.split_key" in warning
    assert scan_holdout(flags, split_key="card")[1].profile.warnings == []
    (warning,) = scan_holdout({"card": [7] * ROW_COUNT}, split_key="card")[1].profile.warnings
    assert "'card' has few distinct values" in warning


def test_key_must_be_a_column_other_than_the_label(scan_holdout):
    with pytest.raises(ConfigError, match="split_key names the label"):
        scan_holdout(split_key="Y")
    with pytest.raises(DataError, match="no column 'customer'"):
        scan_holdout(split_key="customer")


def test_validation_file_needs_no_key_column(tmp_path):
    paths = tmp_path / "training.parquet", tmp_path / "validation.parquet"
    pq.write_table(pa.table(COLUMNS)[:1500], paths[0])
    pq.write_table(pa.table(COLUMNS)[1500:].drop_columns("card"), paths[1])
    job = create_job(data={"validation_fraction": 0.2, "split_key": "card"})
    summary = SiloData(job, *paths, tmp_path / "cache").scan_files()
    assert (summary.validation_row_count, summary.held_out_count > 0) == (500, True)
