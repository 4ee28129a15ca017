"""A table gives the values that its bank meant, or a refusal that names the cause."""

import csv
import datetime as dt
import json
import os
import shutil
import unicodedata
import uuid
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from duotrain import api
from duotrain.config.run_rules import RunRules
from duotrain.data.categories import hash_text
from duotrain.data.preparation.cache import open_temporary_cache
from duotrain.data.readers import reader
from duotrain.data.readers.reader import read_values
from duotrain.data.sources.files import find_silo_files
from duotrain.data.statistics import compute_statistics
from duotrain.errors import ConfigError, DataError
from duotrain.inference.score_writer import write_tables
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.nn.float_model import FloatModel
from duotrain.training.silo_rows.silo_data import SiloData
from support.cluster_harness import create_workspace
from support.data_fixtures import create_job

pytestmark = pytest.mark.usefixtures("compare_with_s3")
ROW_COUNT = 2000
GENERATOR = np.random.default_rng(0)
LABELS = GENERATOR.random(ROW_COUNT) < 0.03
IDS = GENERATOR.integers(4 * 10**15, 5 * 10**15, ROW_COUNT)
TABLE = pa.table({"x": GENERATOR.normal(size=ROW_COUNT), "y": LABELS})
DAYS = [dt.date(2024, 1, 1) + dt.timedelta(index % 300) for index in range(ROW_COUNT)]
KEY_DATA = {"split_key": "c", "validation_fraction": 0.5}
HASHED_DATA = {"categorical": {"c": {"buckets": 4000}}}
FILE_NAMES = pytest.mark.parametrize("name", ["bank.parquet", "bank.csv"])


def write_table(path, options="", table=TABLE, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    table = table.slice(0, min(map(len, columns.values()), default=len(table)))
    for name, cells in columns.items():
        table = table.append_column(name, pa.array(cells))
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table)(table, path)
    if options:
        Path(f"{path}.toml").write_text(options, encoding="utf-8")
    return path


def scan_table(path, data=None, validation_path=None, setup_version=7):
    job = create_job(data=data or {}).replace_rules(RunRules(setup_version))
    silo = SiloData(job, path, validation_path, path.parent / ".cache", isolate=False)
    silo.scan_files()
    return silo


def read_categories(path, **column):
    job = create_job(data={"categorical": {"c": {"buckets": 4000} | column}})
    return [each for batch in read_values(job, path, has_labels=False) for each in batch.values[1]]


@pytest.mark.parametrize(
    "keys",
    [
        np.where(LABELS, 10, 1),
        np.where(LABELS, 1, 10),
        np.where(LABELS & (IDS % 5 > 0), "yes", "no"),
        pa.array(IDS, mask=~LABELS),
        pa.array(IDS, mask=LABELS),
        np.where(LABELS, IDS, 0),
    ],
    ids=["weight", "reversed", "flag", "chargeback ID", "null for fraud", "placeholder"],
)
def test_held_out_count_never_counts_a_class(tmp_path, keys):
    path, refusal_count = write_table(tmp_path / "bank.parquet", c=keys), 0
    for fraction in np.arange(1, 10) / 10:
        try:
            silo = scan_table(path, KEY_DATA | {"validation_fraction": float(fraction)})
        except DataError as error:
            refusal_count += "split_key 'c' follows the label" in str(error)
        else:
            assert silo.holdout.held_out_count in (0, ROW_COUNT)
    assert refusal_count
    scan_table(path, KEY_DATA, setup_version=6)


@pytest.mark.parametrize("card_count", [12, 100, 2000])
def test_cards_with_only_fraud_are_an_ordinary_key(tmp_path, card_count):
    cards = np.where(LABELS, -(IDS % 6), IDS % card_count)
    path = write_table(tmp_path / "bank.parquet", c=pa.array(cards, mask=IDS % 97 == 0))
    for fraction in 0.2, 0.5, 0.8:
        scan_table(path, KEY_DATA | {"validation_fraction": fraction})


@FILE_NAMES
@pytest.mark.parametrize("role", ["label", "weight"])
def test_key_is_neither_the_label_nor_the_weight_in_any_spelling(tmp_path, name, role):
    path = write_table(tmp_path / name, fraudé=LABELS)
    data = KEY_DATA | {role: "fraudé", "split_key": unicodedata.normalize("NFD", "FRAUDÉ")}
    with pytest.raises(DataError, match=f"split_key names the {role}"):
        scan_table(path, data)


@FILE_NAMES
def test_exact_name_selects_the_key_and_the_id_column(tmp_path, name):
    path = write_table(tmp_path / name, c=IDS % 7, C=IDS, other=IDS)
    bitmaps = [
        scan_table(path, HASHED_DATA | KEY_DATA | {"split_key": key}, None, version).holdout.bitmap
        for key, version in [("C", 7), ("other", 7), ("C", 6), ("c", 7)]
    ]
    assert bitmaps[0] == bitmaps[1] != bitmaps[2] == bitmaps[3]
    job = create_job(data=HASHED_DATA)
    (batch,) = read_values(job, path, has_labels=False, raw_names=["C", "X", "c"])
    assert batch.raw_columns[0].cast(pa.int64()).to_pylist() == IDS.tolist()
    assert batch.raw_columns[2].cast(pa.int64()).to_pylist() == (IDS % 7).tolist()


@FILE_NAMES
def test_date_format_follows_the_name_in_the_header(tmp_path, name, monkeypatch):
    expected = read_categories(write_table(tmp_path / "iso.csv", c=["2024-03-01"]))
    for header_name, format_name in ("C", "C"), ("C", "c"), ("c", "C"):
        options = f'date_formats.{format_name} = "%Y%d%m"'
        path = write_table(tmp_path / name, options, **{header_name: ["20240103"]})
        assert read_categories(path) == expected
    path = write_table(path, 'date_formats.C = "%Y%d%m"', c=["20240301"], C=["20240103"])
    assert read_categories(path) == expected
    with pytest.raises(DataError, match=r"date_formats\.cc names no column"):
        read_categories(write_table(path, 'date_formats.cc = "%Y%d%m"', c=["20240103"]))
    scan_table(path, HASHED_DATA, setup_version=6)
    write_table(tmp_path / "parts/0.parquet", c=["20240103"])
    (tmp_path / "parts.toml").write_text('date_formats.c = "%Y%d%m"')
    monkeypatch.chdir(tmp_path / "parts")
    assert read_categories(Path()) == expected


@pytest.mark.parametrize(
    ("pattern", "cell", "min_year", "expected"),
    [
        ("%d-%b-%y", "14-MAR-55", 1930, "1955-03-14"),
        ("%d-%b-%y", "14-MAR-75", 2000, "2075-03-14"),
        ("%d-%b-%y", "14-MAR-24", None, "2024-03-14"),
        ("%d-%b-%y", "14-MAR-68", None, DataError("may be in 1968 or in 2068.*min_years")),
        ("%d-%b-%y", "29-FEB-00", 1900, DataError("does not have the date format")),
        ("%Y%j", "2024366", None, "2024-12-31"),
        ("%Y%j", "2023366", None, DataError("does not have the date format")),
        ("%d.%m.%Y %H:%M %p", "01.03.2024 10:30 PM", None, DataError("loses AM and PM")),
        ("%d/%m/%Y à %H:%M", "01/03/2024 à 10:30", None, "2024-03-01 10:30"),
        ("%Y년 %m월 %d일", "2024년 03월 01일", None, "2024-03-01"),
        (
            "%d-%b-%y %I.%M.%S.%f %p",
            "01-MAR-24 10.30.00.500000000 PM",
            None,
            "2024-03-01 22:30:00.5",
        ),
        ("%d.%m.%Y", "00.00.0000", None, ""),
        ("%Y%m%d", "00000000", None, ""),
    ],
)
def test_date_format_gives_the_date_or_a_refusal(tmp_path, pattern, cell, min_year, expected):
    options = f'date_formats.c = "{pattern}"\n' + (f"min_years.c = {min_year}" if min_year else "")
    path = write_table(tmp_path / "bank.csv", options, c=[cell])
    if isinstance(expected, DataError):
        with pytest.raises(DataError, match=str(expected)):
            read_categories(path)
    else:
        expected_path = write_table(tmp_path / "iso.csv", c=[expected])
        assert read_categories(path) == read_categories(expected_path)


@pytest.mark.parametrize("data", [KEY_DATA, HASHED_DATA], ids=["key", "category"])
@pytest.mark.parametrize(
    "notation",
    [
        "%Y年%-m月%-d日",
        "%Y년 %-m월 %-d일 %H:%M",
        "%Y. %-m. %-d.",
        "%d.%m.%Y.",
        "%d.%m.%Y \N{CYRILLIC SMALL LETTER GHE}.",
        "%-d.%-m.%y",
        "%-d-%-m-%y",
        "%-dst %B %Y",
        "%Y. %Bus %-d.",
        "ngày %-d tháng %-m năm %Y",
        "%Y-%m-%dZ",
        "%Y-%m-%d+01:00",
        "/Date(17092%j00000)/",
        "{ts '%Y-%m-%d 00:00:00'}",
        "%d/%m/%Y",
    ],
)
def test_column_of_dates_in_an_unknown_notation_is_refused(tmp_path, data, notation):
    cells = [None] * 1200 + ["unknown"] + [day.strftime(notation) for day in DAYS[:799]]
    with pytest.raises(DataError, match=r"column 'c'.*regional notation.*date_formats"):
        scan_table(write_table(tmp_path / "bank.csv", c=cells), data)


@pytest.mark.parametrize("data", [KEY_DATA, HASHED_DATA], ids=["key", "category"])
@pytest.mark.parametrize(
    "format_code",
    [
        lambda index: f"{index % 9}.{index % 17}.{index % 41}",
        lambda index: f"{DAYS[index]}-{index:04}",
        lambda index: f"INV-{DAYS[index]}",
        lambda index: f"10.1.{index % 12}.{index % 31}",
        lambda index: "Expo 2024" if index else "shop " + "abc"[index % 3] * index,
        lambda index: str(IDS[index]),
        lambda index: f"{15 + index % 3}.{index % 7 + 1}.{index % 2 + 1}",
        lambda index: f"{index % 5 + 1}-{index % 4 + 1}-{index % 7 + 10}",
        lambda index: "Windows 10 2004" if index % 2 else "Linux",
        lambda index: f"Week {index % 30 + 1} 2024",
        lambda index: f"KW {index % 30 + 1} 2024",
        lambda index: f"2024 Period {index % 12 + 1}",
        lambda index: f"{411100 + index}{0:010}",
    ],
)
def test_codes_that_resemble_dates_are_accepted(tmp_path, data, format_code):
    scan_table(write_table(tmp_path / "bank.csv", c=list(map(format_code, range(600)))), data)


def test_key_must_have_its_date_format(tmp_path):
    cells = [f"{day:%d/%m/%Y}" for day in DAYS]
    path = write_table(tmp_path / "bank.csv", 'date_formats.c = "%d.%m.%Y"', c=cells)
    with pytest.raises(DataError, match="does not have the date format"):
        scan_table(path, KEY_DATA)
    scan_table(path, KEY_DATA, setup_version=6)


@pytest.mark.parametrize("data", [KEY_DATA, HASHED_DATA], ids=["key", "category"])
@pytest.mark.parametrize(
    "round_number",
    [
        lambda number: f"{number:.7E}".replace("+", ""),
        lambda number: f"{number:.5e}".replace("+", "+0"),
        lambda number: f"-{number:.5E}",
        lambda number: f"{number / 10**6:.5e}",
        lambda number: f"0.{number // 10**8}E16",
        lambda number: f"{number * 100.0:.18e}",
        lambda number: str(number // 10 * 10),
    ],
)
def test_rounded_identifiers_are_refused_in_any_notation(tmp_path, data, round_number):
    path = write_table(tmp_path / "bank.csv", c=list(map(round_number, IDS.tolist())))
    with pytest.raises(DataError, match="rounded"):
        scan_table(path, data)
    scan_table(path, data, setup_version=6)


@pytest.mark.parametrize("row_count", [1, 300])
def test_java_notation_without_trailing_zeros_is_exact(tmp_path, row_count):
    numbers = [87256220, *(IDS[1:row_count] // 10**8).tolist()]
    texts = [f"{str(number)[0]}.{str(number)[1:].rstrip('0') or 0}E7" for number in numbers]
    paths = write_table(tmp_path / "a.csv", c=numbers), write_table(tmp_path / "b.csv", c=texts)
    expected, actual = (scan_table(path, KEY_DATA | HASHED_DATA) for path in paths)
    assert (actual.holdout.bitmap, actual.file_digests) == (
        expected.holdout.bitmap,
        expected.file_digests,
    )
    assert read_categories(paths[1], type="integer") == read_categories(paths[0], type="integer")


def test_exact_integers_with_an_exponent_are_keys(tmp_path):
    numbers = [100000, 125000000, 4123456789012345, 12345678]
    texts = ["1e+05", "1.25e+08", "4.123456789012345E15", "1.2345678E7"]
    expected, actual = (
        scan_table(write_table(tmp_path / f"{index}.csv", c=cells), KEY_DATA).holdout.bitmap
        for index, cells in enumerate([numbers, texts])
    )
    assert actual == expected


@pytest.mark.parametrize(
    ("spark_type", "stored_type", "data"),
    [
        ("interval day", pa.int64(), {"numeric": ["c"]}),
        ("interval hour to second", pa.int64(), {"numeric": ["c"], "log1p": ["c"]}),
        ("interval month", pa.int32(), {"numeric": ["c"]}),
        ("interval year to month", pa.int32(), HASHED_DATA),
        ("", pa.dictionary(pa.int32(), pa.duration("s")), {"numeric": ["c"]}),
    ],
)
def test_interval_is_never_its_stored_integer(tmp_path, spark_type, stored_type, data):
    schema = json.dumps({"fields": [{"name": "c", "type": spark_type}]})
    table = TABLE.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": schema})
    cells = pa.array([1, 2], getattr(stored_type, "value_type", stored_type))
    cells = cells if spark_type else cells.dictionary_encode()
    path = write_table(tmp_path / "bank.parquet", table=table, c=cells)
    with pytest.raises(DataError, match=r"column 'c'.*(is not numeric|intervals of months)"):
        scan_table(path, data)
    scan_table(path, data, setup_version=6)


def test_interval_text_without_a_parser_is_refused(tmp_path):
    with pytest.raises(DataError, match="intervals in an unsupported notation"):
        scan_table(write_table(tmp_path / "bank.csv", c=["INTERVAL '01' HOUR"]), HASHED_DATA)


@pytest.mark.parametrize("view_type", [pa.string_view(), pa.binary_view()])
def test_view_type_gives_the_keys_of_text(tmp_path, view_type):
    cells = pa.array([None, *(f"card {number}" for number in IDS[:99])])
    expected, actual = (
        scan_table(write_table(tmp_path / f"{index}.parquet", c=each), KEY_DATA).holdout.bitmap
        for index, each in enumerate([cells, cells.cast(view_type)])
    )
    assert actual == expected


def test_failed_conversion_names_the_column(tmp_path, monkeypatch):
    def fail_conversion(*_):
        raise pa.ArrowInvalid("Take operation overflowed binary array capacity")

    monkeypatch.setattr("duotrain.data.readers.category_cells.simplify_type", fail_conversion)
    with pytest.raises(DataError, match="column 'c': cannot convert the cells"):
        scan_table(write_table(tmp_path / "bank.parquet", c=["a"]), HASHED_DATA)


def test_decimal_zero_is_a_boolean(tmp_path):
    cells = pa.array([Decimal(0), Decimal(1)], pa.decimal128(38, 10))
    paths = write_table(tmp_path / "a.parquet", c=cells), write_table(tmp_path / "b.csv", c=[0, 1])
    assert read_categories(paths[0], type="boolean") == read_categories(paths[1], type="boolean")


@pytest.mark.parametrize("copy_name", ["c=web (1)", "c=web - Copy", "c=web - Copy (2)"])
@pytest.mark.parametrize("copy_file", [shutil.copy, os.link])
def test_copied_partition_is_refused(tmp_path, copy_name, copy_file):
    directory = write_table(tmp_path / "bank/c=web/0.parquet").parent
    shutil.copytree(directory, directory.with_name(copy_name), copy_function=copy_file)
    with pytest.raises(DataError, match="copy of"):
        scan_table(directory.parent, HASHED_DATA)
    with pytest.raises(DataError, match="copy of"):
        read_categories(directory.parent)
    scan_table(directory.parent, HASHED_DATA, setup_version=6)


@pytest.mark.parametrize("data", [{}, HASHED_DATA], ids=["unread", "category"])
def test_partitions_with_different_values_are_no_copies(tmp_path, data):
    for value, table in ("Berlin", TABLE[:99]), ("Bonn", TABLE[:99]), ("Bonn (2)", TABLE[99:200]):
        write_table(tmp_path / f"bank/c={value}/0.parquet", table=table)
    assert scan_table(tmp_path / "bank", data).scan_files().row_count == 299
    assert len(set(read_categories(tmp_path / "bank"))) == 3


def test_standing_orders_are_no_copy(tmp_path):
    months = [rows for start in (25, 700, 1400) for rows in (TABLE[:25], TABLE[start:][:600])]
    scan_table(write_table(tmp_path / "bank.csv", table=pa.concat_tables(months)))


def test_table_that_is_appended_twice_is_refused_unless_its_keys_differ(tmp_path):
    table = pa.concat_tables([TABLE, TABLE])
    scan_table(write_table(tmp_path / "a.csv", table=table, c=range(2 * ROW_COUNT)), KEY_DATA)
    with pytest.raises(DataError, match="repeat rows 2 to 2,001"):
        scan_table(write_table(tmp_path / "b.csv", table=table, c=np.tile(IDS, 2)), KEY_DATA)


def test_small_overlap_of_parts_does_not_hide_a_copied_range(tmp_path):
    write_table(tmp_path / "bank/0.parquet", table=pa.concat_tables([TABLE[:900]] * 2))
    write_table(tmp_path / "bank/1.parquet", table=TABLE[900:1500])
    write_table(tmp_path / "bank/2.parquet", table=TABLE[1100:])
    with pytest.raises(DataError, match="repeat rows 1 to 900"):
        scan_table(tmp_path / "bank")


def test_empty_and_tiny_parts_may_be_equal(tmp_path):
    for index, row_count in enumerate([0, 0, 1, 1]):
        write_table(tmp_path / f"bank/c={index}/0.parquet", table=TABLE[:row_count])
    assert len(read_categories(tmp_path / "bank")) == 2


@pytest.mark.parametrize("rows", [slice(None), slice(100, 400), slice(None, None, -1)])
def test_validation_file_of_training_rows_is_refused(tmp_path, rows):
    paths = write_table(tmp_path / "a.parquet"), write_table(tmp_path / "b.csv", table=TABLE[rows])
    with pytest.raises(DataError, match="100% of the validation file repeats"):
        scan_table(paths[0], validation_path=paths[1])
    scan_table(paths[0], validation_path=paths[1], setup_version=6)


@pytest.mark.parametrize("copy_file", [shutil.copy, os.symlink])
@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
@pytest.mark.parametrize("copy_name", ["latest", "validation/b"])
def test_copy_of_another_silos_table_is_refused(tmp_path, copy_name, suffix, copy_file):
    write_table(tmp_path / "b.parquet", table=TABLE[:50])
    (tmp_path / "validation").mkdir()
    copy_file(write_table(tmp_path / f"a{suffix}"), tmp_path / f"{copy_name}{suffix}")
    with pytest.raises(DataError, match=f"{copy_name}{suffix}: the file is a copy of"):
        find_silo_files(tmp_path)
    assert "a" in find_silo_files(tmp_path, is_new_run=False)


@pytest.mark.parametrize("name", ["parts", "bank.csv", "bank.parquet"])
def test_scoring_refuses_an_input_that_is_replaced_meanwhile(tmp_path, monkeypatch, name):
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 64)
    for version, table in ("old", TABLE), ("new", TABLE[::-1]):
        for index in range(8) if name == "parts" else ():
            write_table(tmp_path / version / name / f"{index}.parquet", table=table[index::8])
        if name != "parts":
            write_table(tmp_path / version / name, table=table)
    (tmp_path / "current").symlink_to("old")
    (tmp_path / "next").symlink_to("new")
    batches = read_values(create_job(), tmp_path / "current" / name, has_labels=False)
    next(batches)
    (tmp_path / "next").replace(tmp_path / "current")
    with pytest.raises(DataError, match="changed while it was in use"):
        list(batches)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([4111111111111111.0, np.nan, None], ["4111111111111111", "", ""]),
        ([4111111111111111.0, 0.5, np.inf], ["4111111111111111", "0.5", "inf"]),
        (np.array([12.34, np.nan], np.float32), ["12.34", ""]),
        (np.array([12.34, 2**30], np.float32), ["12.34", "1073741824"]),
        (pa.array([uuid.UUID(int=7).bytes, None], pa.uuid()), [str(uuid.UUID(int=7)), ""]),
    ],
)
def test_id_has_a_notation_that_depends_on_no_other_id(tmp_path, cells, expected):
    table = pa.table({"id": cells, "score": np.ones(len(cells))})
    write_tables(path := tmp_path / "scores.csv", [table], ["id"])
    assert [row["id"] for row in csv.DictReader(path.read_text().splitlines())] == expected


def test_cache_keeps_only_the_current_path_of_a_table(tmp_path, monkeypatch):
    monkeypatch.setattr("duotrain.data.preparation.builder.SMALL_TABLE_VALUE_COUNT", 0)
    for name in "a.parquet", "b.csv", "c.parquet":
        silo = scan_table(write_table(tmp_path / name))
        silo.open_tables(compute_statistics(create_job(), silo.scan_files().moments))
    names = sorted(path.name[16:] for path in (tmp_path / ".cache/training").iterdir())
    assert names == [".rows", ".rows.lock", ".scan", ".scan.lock"]


def read_ids(path):
    batches = read_values(create_job(), path, has_labels=False, raw_names=["c"])
    return pa.concat_tables(pa.table({"c": batch.raw_columns[0]}) for batch in batches)["c"]


def test_id_keeps_its_quotes_and_nanoseconds(tmp_path, monkeypatch):
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", 2)
    texts = ["A1", ' "A1"', '="A1"']
    assert read_ids(write_table(tmp_path / "bank.csv", c=texts)).to_pylist() == texts
    for unit, last_count in ("ns", 1709251200123456789), ("us", 253402214400 * 10**6):
        times = pa.array([0, None, 1000, -1000, last_count], pa.timestamp(unit))
        table, path = TABLE[:5].append_column("c", times), tmp_path / "bank.parquet"
        pq.write_table(table, path, row_group_size=3, use_deprecated_int96_timestamps=True)
        assert read_ids(path).combine_chunks() == times


def test_int96_id_has_one_unit_in_all_parts(tmp_path):
    times = pa.array([1000, 1001], pa.timestamp("ns"))
    (tmp_path / "bank").mkdir()
    for index in range(2):
        table, path = (
            TABLE[:2].append_column("c", times)[index:][:1],
            tmp_path / f"bank/{index}.parquet",
        )
        pq.write_table(table, path, use_deprecated_int96_timestamps=True)
    assert read_ids(tmp_path / "bank").combine_chunks() == times


@pytest.mark.parametrize("batch_row_count", [4, 7, 64])
def test_int96_time_beside_a_dictionary_stays_in_its_row(tmp_path, monkeypatch, batch_row_count):
    monkeypatch.setattr(reader, "_MAX_BATCH_ROW_COUNT", batch_row_count)
    times = pa.array(1709251200123456789 + np.arange(50), pa.timestamp("ns"))
    channels = pa.array(["web", "pos"] * 25).dictionary_encode()
    table = TABLE[:50].append_column("c", times).append_column("channel", channels)
    path = tmp_path / "bank.parquet"
    pq.write_table(table, path, row_group_size=7, use_deprecated_int96_timestamps=True)
    batches = list(read_values(create_job(), path, has_labels=False, raw_names=["c", "channel"]))
    assert [len(batch.raw_columns[0]) for batch in batches] == list(map(len, batches))
    assert pa.concat_arrays(batch.raw_columns[0] for batch in batches) == times


def test_scoring_refuses_an_empty_row_with_too_few_cells(tmp_path):
    (path := tmp_path / "bank.csv").write_text("x,c,y\n1,2,0\n,\n \n4,5,1\n")
    assert scan_table(path).scan_files().row_count == 2
    with pytest.raises(DataError, match=r"row 3.*the row has 2 cells"):
        read_ids(path)


def test_int96_time_with_nanoseconds_is_the_category_and_key_of_its_text(tmp_path):
    times = pa.array(1709251200123456789 + np.arange(50), pa.timestamp("ns"))
    table, path = TABLE[:50].append_column("c", times), tmp_path / "bank.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=True)
    paths = path, write_table(tmp_path / "bank.csv", c=times)
    assert read_categories(paths[0]) == read_categories(paths[1])
    assert len({scan_table(each, KEY_DATA).holdout.bitmap for each in paths}) == 1
    assert scan_table(path, KEY_DATA, setup_version=6).holdout.held_out_count in (0, 50)


@pytest.mark.parametrize("rules", [RunRules(1, 1), RunRules().inherit_cell_rules(RunRules(1, 1))])
def test_model_of_the_first_release_hashes_the_stored_notation(tmp_path, rules, caplog):
    (csv_path := tmp_path / "bank.csv").write_text('x,c\n1,="5411"\n2, "bet"\n')
    table = TABLE[:1].append_column("c", pa.array([0], pa.timestamp("ns")))
    pq.write_table(table, path := tmp_path / "bank.parquet", use_deprecated_int96_timestamps=True)
    job = create_job(data=HASHED_DATA).replace_rules(rules)
    batches = (next(read_values(job, each, has_labels=False)) for each in (csv_path, path))
    texts = '="5411"', '"bet"', "1970-01-01 00:00:00.000000000"
    assert [index for batch in batches for index in batch.values[1]] == [
        hash_text(text) % 4000 for text in texts
    ]
    assert "write it as the training files did" in caplog.text


def test_score_that_is_not_finite_is_refused(tmp_path, monkeypatch):
    workspace = create_workspace(tmp_path, [50], {"training": {"steps": 1}})
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "model")
    logits = np.where(np.arange(50) == 6, np.nan, 0)[:, None]
    monkeypatch.setattr(FloatModel, "compute_logits", lambda *_: logits)
    paths = tmp_path / "model", workspace.data_directory / "bank-000.parquet"
    with pytest.raises(DataError, match="row 7: the model's output is not finite"):
        api.predict_file(*paths, tmp_path / "scores.csv")


def test_large_converted_copy_of_another_silos_table_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("duotrain.launcher.file_scans.MAX_SMALL_FILE_BYTES", 0)
    test_converted_copy_of_another_silos_table_is_refused(tmp_path)


def test_converted_copy_of_another_silos_table_is_refused(tmp_path):
    workspace = create_workspace(tmp_path, [50], {"training": {"steps": 1}})
    table = pq.read_table(workspace.data_directory / "bank-000.parquet")
    write_table(workspace.data_directory / "latest.csv", table=table)
    for run in workspace.run_reference, workspace.run_cluster:
        with pytest.raises(DataError, match=r"latest\.csv: the file is a copy of"):
            run()


def test_only_the_temporary_cache_of_an_ended_process_is_removed(tmp_path):
    with open_temporary_cache(tmp_path) as directory:
        (directory / "bank").mkdir()
        shutil.copytree(directory, tmp_path / ".cache-killed")
        with open_temporary_cache(tmp_path) as other_directory:
            assert set(tmp_path.iterdir()) == {directory, other_directory}


def create_code_banks(directory, cells_by_bank, **column):
    categorical = {"merchant": {"buckets": 8}, "c": {"buckets": 4000} | column}
    job = {"data": {"categorical": categorical}, "training": {"steps": 1}}
    workspace = create_workspace(directory, [40] * len(cells_by_bank), job)
    for index, cells in enumerate(cells_by_bank):
        path = workspace.data_directory / f"bank-{index:03}.parquet"
        write_table(path, table=pq.read_table(path), c=(cells * 40)[:40])
    return workspace


@pytest.mark.parametrize(
    ("cells_by_bank", "problem"),
    [
        ((["007", "201"], ["7", "201"]), "leading zeros"),
        ((["007", "A1"], [7]), "leading zeros"),
        ((["007"], ["x"], ["07"]), "leading zeros"),
        ((["00", "x"], ["0", "x"]), "leading zeros"),
        ((["7", "007"],), "leading zeros"),
        ((["000000000012345"], ["12345"]), "leading zeros"),
        ((["F", "M"], ["N", "M"]), "two spellings of one boolean"),
        ((["T"], ["1"], ["2"]), "two spellings of one boolean"),
    ],
)
def test_distinct_codes_of_two_banks_are_distinct_categories(tmp_path, cells_by_bank, problem):
    """Without a type they are refused, and the type that the refusal names keeps them apart."""
    with pytest.raises(ConfigError, match=f"column 'c' has .*{problem}.*\"text\""):
        create_code_banks(tmp_path, cells_by_bank).run_reference()
    create_code_banks(tmp_path, cells_by_bank, type="text").run_reference()
    codes = sorted({str(cell) for cells in cells_by_bank for cell in cells})
    path = write_table(tmp_path / "codes.csv", c=codes)
    assert len(set(read_categories(path, type="text"))) == len(codes)


@pytest.mark.parametrize(
    ("cells_by_bank", "column"),
    [
        ((["0742", "5411", "0"], ["0763", None], [5411, 0]), {}),
        ((["Y", "N"], ["t", "f"], [1, 0]), {}),
        ((["true", "U"], ["1", "U"]), {}),
        ((["+0007."], [7.0], ["7"]), {}),
        ((["0012345678901234"], ["0x0012345678901234"], ["\\x0012345678901234"]), {}),
        ((["0742"], [742]), {"type": "integer"}),
    ],
)
def test_codes_without_a_second_reading_are_accepted(tmp_path, cells_by_bank, column):
    create_code_banks(tmp_path, cells_by_bank, **column).run_reference()


def train_on_many_codes(directory, cells_by_bank, **column):
    workspace = create_code_banks(directory, [["x"]] * len(cells_by_bank), **column)
    for index, cells in enumerate(cells_by_bank):
        path = workspace.data_directory / f"bank-{index:03}.parquet"
        table = pq.read_table(path).drop_columns("c").take(np.arange(len(cells)) % 40)
        write_table(path, table=table, c=cells)
    workspace.run_reference()


@pytest.mark.parametrize("other_count", [500, 1500])
def test_paddings_of_over_1000_distinct_codes_are_compared(tmp_path, other_count):
    cells_by_bank = [f"{code:06}" for code in range(1500)], list(range(other_count))
    with pytest.raises(ConfigError, match="column 'c' has numbers with different leading zeros"):
        train_on_many_codes(tmp_path, cells_by_bank)
    train_on_many_codes(tmp_path, cells_by_bank, type="integer")


def test_single_collisions_among_over_1000_distinct_codes_are_accepted(tmp_path):
    names = [f"shop {code}" for code in range(1500)]
    train_on_many_codes(tmp_path, [[*names, "007", "F", *["0", "0000"] * 50], [*names, "7", "N"]])
    codes = [f"{code:05}" for code in range(1, 30_000, 20)]
    train_on_many_codes(tmp_path, [codes, codes[::2], list(range(10_000, 11_500))])


def test_null_partition_of_flink_is_null_except_for_an_earlier_model(tmp_path):
    write_table(tmp_path / "bank/c=__DEFAULT_PARTITION__/0.parquet", table=TABLE[:1])
    assert read_categories(tmp_path / "bank") == [0]
    job = create_job(data=HASHED_DATA).replace_rules(RunRules(6))
    assert next(read_values(job, tmp_path / "bank")).values[1] != 0


@pytest.mark.parametrize("text", ['x,y\n"012,345",0\n', "x;y\n012.345;0\n", "x;y\n01,250;0\n"])
def test_padded_thousands_do_not_show_the_decimal_mark(tmp_path, text):
    (path := tmp_path / "bank.csv").write_text(text)
    with pytest.raises(DataError, match=r"row 2, column 'x'.*thousands separator"):
        scan_table(path)
    assert scan_table(path, setup_version=6).scan_files().row_count == 1
    path.write_text("x;y\n012,345;0\n0,125;1\n")
    assert next(read_values(create_job(), path)).values[0].tolist() == [12.345, 0.125]


def test_cluster_compares_the_spellings_of_two_banks(tmp_path):
    with pytest.raises(
        NodeFailedError, match="column 'c' has numbers with different leading zeros"
    ):
        create_code_banks(tmp_path, (["007"], ["7"])).run_cluster()


@pytest.mark.parametrize("part_name", ["0.parquet", "day=1/0.parquet"])
@pytest.mark.parametrize(
    "copy_name",
    ["c=web - Kopie", "c=web - 副本 (2)", "c=webのコピー", "Copie de c=web", "c=web.bak", "c=web2"],
)
def test_copied_partition_with_a_localized_name_is_refused(tmp_path, copy_name, part_name):
    write_table((directory := tmp_path / "bank/c=web") / part_name)
    shutil.copytree(directory, directory.with_name(copy_name))
    with pytest.raises(DataError, match="copy of"):
        scan_table(directory.parent, HASHED_DATA)


def test_partition_that_extends_a_name_is_no_copy_without_equal_bytes(tmp_path):
    for value, start in ("web", 0), ("web - shop", 100), ("1", 200), ("10", 200):
        write_table(tmp_path / f"bank/c={value}/0.parquet", table=TABLE[start : start + 100])
    assert scan_table(tmp_path / "bank", HASHED_DATA).scan_files().row_count == 400


@pytest.mark.parametrize("data", [KEY_DATA, HASHED_DATA], ids=["key", "category"])
@pytest.mark.parametrize("notation", ["2024. március {}.", "{} Februari 2024 r.", "Machi {}, 2024"])
def test_one_month_of_dates_in_an_unknown_notation_is_refused(tmp_path, data, notation):
    cells = [notation.format(1 + index % 28) for index in range(ROW_COUNT)]
    with pytest.raises(DataError, match="regional notation"):
        scan_table(write_table(tmp_path / "bank.csv", c=cells), data)
