"""Training refuses distinct codes that would share a category of an untyped hashed column."""

import contextlib
import itertools
import random
import string

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from duotrain import api
from duotrain.config.job import CategoricalSpec
from duotrain.config.run_rules import RunRules
from duotrain.data.categories import CategoryEncoder
from duotrain.data.code_collisions import BUCKET_COUNT
from duotrain.data.profiling.code_sample import CodeSample
from duotrain.errors import ConfigError, DataError
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.training.collision_comparison import compare_buckets, create_collision_term
from support.cluster_harness import create_table, create_workspace, run_cli, write_job
from support.data_fixtures import create_job, load_rows

HASHED = {"buckets": 4000}
CASE_SENSITIVE, TEXT = HASHED | {"case_sensitive": True}, HASHED | {"type": "text"}
# Two codes, a part of the refusal, and the column that its remedy gives.
SHARED_COLLISIONS = [
    ("aB3x", "Ab3X", "letter case.* case_sensitive = true", CASE_SENSITIVE),
    ("aBcX", " AbCx ", "letter case", CASE_SENSITIVE),
    ("user_aB3x", "user_Ab3X", "letter case", CASE_SENSITIVE),
    ("001A0000006Vm9r", "001A0000006Vm9R", "letter case", CASE_SENSITIVE),
    (r"CORP\nick", r"CORP\rick", 'backslash.* type = "text"', TEXT),
    (r"d:\\Tom", r"D:\rom", "backslash", TEXT),
    ("1-6", "18 months", 'a range.* type = "text"', TEXT),
    ("2-0", "P2Y", "a range", TEXT),
    ("NA", "", "may be a code.* list the column's values", {"values": ["NA"]}),
]
TABLE_COLLISIONS = [
    ("None", "NULL", "may be a code", {"values": ["None"]}),
    ("NAN", "NaN", "may be a code", {"values": ["NAN", "NaN"]}),
    ("1.1", "1.10", 'trailing zeros.* type = "text"', TEXT),
    ("250.0", "250.00", "trailing zeros", TEXT),
]
NAMES = [f"shop {index}" for index in range(5000)]


def create_banks(directory, cells_by_bank, column=HASHED, suffix="parquet"):
    categorical = {"merchant": {"buckets": 8}, "c": column}
    job = {"data": {"categorical": categorical}, "training": {"steps": 1}}
    row_counts = [max(40, len(cells)) for cells in cells_by_bank]
    workspace = create_workspace(directory, row_counts, job)
    for index, (cells, row_count) in enumerate(zip(cells_by_bank, row_counts, strict=True)):
        (path := workspace.data_directory / f"bank-{index:03}.parquet").unlink()
        cells = pa.array(list(itertools.islice(itertools.cycle(cells), row_count)))
        table = create_table(row_count, seed=index).append_column("c", cells)
        write_table = pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv
        write_table(table, path.with_suffix(f".{suffix}"))
    return workspace


def count_categories(directory, texts, column=HASHED, rules=None):
    rows = "".join(f"{text};{index};0\n" for index, text in enumerate(texts))
    (path := directory / "bank.csv").write_text(f"c;x;y\n{rows}")
    job = create_job(data={"categorical": {"c": column}}).replace_rules(rules or RunRules())
    return len(set(load_rows(job, path)[1].categories[:, 0]))


@pytest.mark.parametrize(
    ("first", "second", "message", "column"), SHARED_COLLISIONS + TABLE_COLLISIONS
)
def test_codes_that_resemble_one_value_are_distinct_or_refused(
    tmp_path, first, second, message, column
):
    with pytest.raises(DataError, match=f"bank.csv: in column 'c', .*{message}"):
        count_categories(tmp_path, [first, second] * 100)
    assert count_categories(tmp_path, [first, second] * 100, column) == 2


@pytest.mark.parametrize(("first", "second", "message", "column"), SHARED_COLLISIONS)
def test_codes_of_two_banks_that_resemble_one_value_are_refused(
    tmp_path, first, second, message, column
):
    cells_by_bank = [first, "web"], ["pos"], [second or None, "web"], [first]
    with pytest.raises(ConfigError, match=f"column 'c' has .*{message}"):
        create_banks(tmp_path, cells_by_bank).run_reference()
    create_banks(tmp_path, cells_by_bank, column).run_reference()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R writes null with the same bytes")
def test_code_na_in_a_csv_file_differs_from_another_banks_null(tmp_path):
    workspace = create_banks(tmp_path, (["NA", "DE"], [None, "DE"]), suffix="csv")
    with contextlib.suppress(ConfigError):
        workspace.run_reference()
        assert len(set(CategoryEncoder(CategoricalSpec(**HASHED)).encode_cells(["NA", None]))) == 2


@pytest.mark.parametrize(
    "texts",
    [
        ["Amazon Prime", "AMAZON PRIME", "amazon prime", "Amazon prime", "AMAZON Prime"],
        ["McDonald's", "McDonald'S", "MCDONALD'S"],
        ["PayPal", "payPal", "Paypal", "PAYPAL"],
        ["eBay", "EBay", "eBAY"],
        ["iPhone12", "IPhone12", "iphone12"],
        ["macOS14", "MacOS14", "MacOs14"],
        ["iOS", "IOS", "Ios", "ios"],
        ["Eni-SpA", "ENI-SpA", "ENI-SPA"],
        ["AMZN Mktp US*2K4aB3", "Amzn Mktp Us*2K4Ab3"],
        ["aB3x", " aB3x ", "AB3X", "ab3x"],
        [r"a\nb", r"a\r\nb", r"A\\nB", "a b"],
        [r"1 High St\nLeeds", r"1 High St \nLeeds", r"1 High St\n\nLeeds\r\n"],
        ["1 year 6 mons", "P1Y6M", "+01-06"],
        ["", "NULL", "N/A", "NaN", "nan", "-", r"\N"],
        ["None", "nan", "NONE"],
        ["5411", "5411.0", "5411."],
    ],
    ids=lambda texts: texts[0],
)
def test_spellings_of_one_value_remain_one_category(tmp_path, texts):
    assert count_categories(tmp_path, texts * 10) == 1
    create_banks(tmp_path / "banks", [[text] for text in texts]).run_reference()


@pytest.mark.parametrize(
    ("cells_by_bank", "suffix"),
    [
        ((["NA", "DE"], [None, "DE"]), "csv"),
        ((["None", "nan", "DE"], [None, "DE"]), "parquet"),
        ((["NA", "DE"], ["NA", "US"]), "parquet"),
        ((["1.10", "2.50"], ["1.1", "2.5"]), "csv"),
        ((["0-1", "1-3"], ["3-5", "5 years"]), "csv"),
    ],
)
def test_notations_of_different_exports_are_accepted(tmp_path, cells_by_bank, suffix):
    create_banks(tmp_path, cells_by_bank, suffix=suffix).run_reference()


@pytest.mark.parametrize(
    ("frequent_text", "stray_text"), [("", "None"), ("", "na"), ("NA", ""), ("None", "N/A")]
)
def test_stray_spelling_of_null_is_accepted(tmp_path, frequent_text, stray_text):
    texts = [frequent_text, "web"] * 1000
    assert count_categories(tmp_path, [*texts, stray_text]) == 2
    with pytest.raises(DataError, match="may be a code"):
        count_categories(tmp_path, texts + [stray_text] * 3)


def test_single_code_na_beside_null_is_refused(tmp_path):
    with pytest.raises(DataError, match="may be a code"):
        count_categories(tmp_path, ["", "DE"] * 1000 + ["NA"])


def test_evaluation_accepts_a_collision_and_a_warm_start_gets_its_own_remedy(tmp_path):
    earlier = create_banks(tmp_path / "earlier", [["aB3x", "web"]])
    api.train_reference(earlier.job_path, earlier.data_directory, tmp_path / "model")
    workspace = create_banks(tmp_path / "later", [["aB3x", "Ab3X"] * 25])
    job = {
        "data": {"categorical": {"merchant": {"buckets": 8}, "c": HASHED}},
        "model": {"warm_start": str(tmp_path / "model" / MODEL_FILE_NAME)},
    }
    write_job(workspace.job_path, job)
    with pytest.raises(DataError, match=r"letter case[^=]* export one spelling[^=]*$"):
        workspace.run_reference()
    job["data"]["validation_fraction"] = 1
    write_job(workspace.job_path, job | {"training": {"steps": 0}})
    assert workspace.run_reference()["validation"]["row_count"] == 50


def create_codes(count, length, seed=0):
    generator, alphabet = random.Random(seed), string.ascii_letters + string.digits
    return ["".join(generator.choices(alphabet, k=length)) for _ in range(count)]


def test_mixed_case_codes_without_a_collision_are_accepted(tmp_path):
    codes = [f"cus_{code}" for code in create_codes(3000, 14)]
    create_banks(tmp_path, [codes[:2000], codes[1000:], codes[::7]]).run_reference()


def test_many_codes_with_collisions_are_refused(tmp_path):
    with pytest.raises(DataError, match="letter case"):
        count_categories(tmp_path, create_codes(20_000, 3))
    codes = create_codes(3000, 12)
    with pytest.raises(ConfigError, match="letter case"):
        create_banks(tmp_path, [codes, [code.swapcase() for code in codes]]).run_reference()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the setup compares a sample")
def test_single_collision_of_two_banks_is_refused_among_many_codes(tmp_path):
    codes = create_codes(900, 12)
    with pytest.raises(ConfigError, match="letter case"):
        create_banks(tmp_path, [[*codes, "aB3x"], [*codes, "Ab3X"]]).run_reference()


@pytest.mark.parametrize(("first", "second"), [each[:2] for each in SHARED_COLLISIONS])
def test_only_frequent_collisions_count_among_over_1000_categories(tmp_path, first, second):
    count_categories(tmp_path, [*NAMES, first, second, *[""] * 500])
    with pytest.raises(DataError, match="would be one category"):
        count_categories(tmp_path, NAMES + [first, second] * 100)


def test_sample_is_bounded_and_independent_of_the_batches():
    texts, results = create_codes(20_000, 12), []
    for batch_size in 700, 3000, 20_000:
        sample = CodeSample()
        for start in range(0, len(texts), batch_size):
            batch, batch_sample = texts[start : start + batch_size], CodeSample()
            batch_sample.add_cells(batch, list(map(str.lower, batch)), np.arange(len(batch)))
            sample.add_sample(batch_sample)
        results.append(set(sample.list_codes()))
    assert results[0] == results[1] == results[2]
    assert 500 < len(results[0]) <= 1000


@pytest.mark.parametrize("rules", [RunRules(6), RunRules(reader_version=6)], ids=["run", "warm"])
def test_run_or_warm_start_of_release_0_3_0_keeps_its_categories(tmp_path, rules):
    assert count_categories(tmp_path, ["aB3x", "Ab3X", "NA", ""], rules=rules) == 2


@pytest.mark.parametrize(
    ("hashes", "other_hashes", "expected"),
    [
        ((0, 0, 0), (0, 0, 65535), 1),
        ((65535, 65535, 65535), (65535, 65535, 65534), 1),
        ((65535, 65535, 65535), (65535, 65535, 65535), 0),
        ((0, 0, 0), (65535, 65535, 65535), 0),
        ((1, 2, 3), (2, 1, 4), 0),
        ((1, 2, 3), (1, 3, 4), 0),
    ],
)
@pytest.mark.parametrize("bank_count", [1, 2**15 - 1])
def test_setup_releases_only_whether_one_text_has_two_spellings(
    hashes, other_hashes, expected, bank_count
):
    job = create_job(data={"categorical": {"b": {"buckets": 8}, "c": HASHED}})
    terms = [
        create_collision_term(job, {"c": [(BUCKET_COUNT - 1, *each)]})
        for each in (hashes, other_hashes)
    ]
    released = run_immediately(compare_buckets(PlainEngine(), sum(terms) * bank_count))
    assert released.tolist() == [0] * 7 + [expected] + [0] * (len(terms[0]) - 8)


@pytest.mark.cluster
def test_cluster_refuses_a_collision_before_the_first_step(tmp_path):
    workspace = create_banks(tmp_path, (["aB3x", "xY7z"], ["Ab3X", "xY7z"]))
    result = run_cli("local", *workspace.get_arguments())
    assert result.returncode == 2
    assert "column 'c' has codes that differ only in letter case" in result.stderr
    assert workspace.read_log() == []
