"""A bank sees its own column profile, and is warned when its data differs from the others'."""

import json
from collections import Counter
from html.parser import HTMLParser

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import compute_statistics
from duotrain.errors import DataError
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.training.silo_rows.silo_profile import add_baseline, read_silo_profile

JOB = """
    [data]
    label = "label"
    numeric = ["amount", "age"]
    categorical.channel = { values = ["pos", "web"] }
    categorical.shop = { buckets = 64 }
    [model]
    silo = [{ type = "linear", out_features = 4 }, { type = "relu" }]
    server = [{ type = "linear", out_features = 1 }]
    [training]
    batch_size = 8
    steps = 2
"""
LOG1P_JOB = JOB.replace("[model]", 'log1p = ["amount"]\n[model]')
ROW_COUNT = 400
HOSTILE_CELL = "<img src=x>\x1b[2J\u2067"
HOSTILE_TEXT = "<img src=x>[2j\u2067"
NULLS = pa.nulls(ROW_COUNT, pa.float64())


def create_columns(seed, row_count=ROW_COUNT):
    generator = np.random.default_rng(seed)
    return {
        "amount": generator.lognormal(3, 1, row_count),
        "age": generator.normal(40, 10, row_count),
        "channel": generator.choice(["pos", "web"], row_count),
        "shop": generator.zipf(1.5, row_count),
        "label": generator.integers(2, size=row_count),
    }


def write_table(path, columns):
    path.parent.mkdir(exist_ok=True)
    pyarrow.parquet.write_table(pa.table(columns), path)
    return path


@pytest.fixture
def scan_columns(tmp_path):
    def scan_files(job, columns, validation_columns=None):
        path = write_table(tmp_path / "training.parquet", columns)
        validation = validation_columns and write_table(tmp_path / "v.parquet", validation_columns)
        return SiloData(job, path, validation, tmp_path / "cache", isolate=False).scan_files()

    return scan_files


@pytest.fixture
def find_warnings(scan_columns):
    """Return the warnings of a bank with `changes`, beside one ordinary bank."""

    def compare_banks(changes, job_text=JOB):
        job = parse_job(job_text)
        other, own = (
            scan_columns(job, x) for x in (create_columns(0), create_columns(1) | changes)
        )
        total = other.moments + own.moments
        statistics = compute_statistics(job, total)
        return add_baseline(own.profile, job, statistics, own.moments, total).warnings

    return compare_banks


@pytest.mark.parametrize("job_text", [JOB, LOG1P_JOB])
def test_bank_like_the_others_gets_no_warning(find_warnings, job_text):
    assert find_warnings({}, job_text) == []


AMOUNTS = create_columns(1)["amount"]


@pytest.mark.parametrize(
    ("changes", "job_text", "expected"),
    [
        ({"amount": NULLS}, JOB, "100% of column 'amount' is null"),
        ({"shop": ["NULL"] * ROW_COUNT}, JOB, "100% of column 'shop' is null"),
        ({"channel": NULLS}, JOB, "100% of column 'channel' is null"),
        ({"channel": ["ECOM"] * ROW_COUNT}, JOB, "100% of column 'channel' is unlisted"),
        ({"channel": ["ECOM", "pos"] * 200}, JOB, "50% of column 'channel' is unlisted"),
        ({"label": [0] * ROW_COUNT}, JOB, "no row with label 1"),
        ({"label": [1] * ROW_COUNT}, JOB, "no row with label 0"),
        ({"label": [0] * 4 + [1] * 396}, JOB, "99% of the rows have label 1"),
        ({"amount": AMOUNTS * 100}, JOB, "times larger"),
        ({"amount": AMOUNTS / 100}, JOB, "times smaller"),
        ({"amount": AMOUNTS * 100}, LOG1P_JOB, "standard deviations higher"),
        ({"amount": [0.0] * ROW_COUNT}, JOB, "it is constant"),
        ({"age": [None, None, None, 40.0] * 100}, JOB, "null in 75% of the rows against 0%"),
    ],
)
def test_outlier_is_named(find_warnings, changes, job_text, expected):
    (warning,) = find_warnings(changes, job_text)
    assert expected in warning


@pytest.mark.parametrize(
    ("cells", "share"),
    [
        (["4.12346E+14", "7"], "50%"),
        (["4.1e+11", "4E+14"], "100%"),
        ([4.1e18, 4.1e15], "50%"),
        (np.float32([2e7, 1e7]), "50%"),
    ],
)
def test_rounded_identifiers_are_refused_except_in_a_stored_run(scan_columns, cells, share):
    columns = create_columns(0) | {"shop": np.tile(cells, 200)}
    expected = f"{share} of column 'shop' is rounded identifiers"
    with pytest.raises(DataError, match=expected):
        scan_columns(parse_job(JOB), columns)
    (warning,) = scan_columns(parse_job(JOB).replace_rules(RunRules(6)), columns).profile.warnings
    assert expected in warning


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (
            ["14/03/2024", "2.3.2024 10:00", "2024/03/14", "14-Mar-2024", "May 2, 2024"],
            "dates in a",
        ),
        (["a\xa0b", "a\0b", "a\ufeffb", "\u200ba"], "texts with a"),
        (["5411.", "+005411.", "t", "Joe\u2019s", "(null)"], "texts in one database's notation"),
        (["4,1e+11"], "rounded identifiers"),
    ],
)
def test_run_of_category_version_3_warns_of_unmatched_notations(scan_columns, texts, expected):
    cells = texts * (200 // len(texts)) + ["2024-03-14", "a b\xa0\xa0"] * 100
    job = parse_job(JOB).replace_rules(RunRules(5, 3))
    (warning,) = scan_columns(job, create_columns(0) | {"shop": cells}).profile.warnings
    assert f"50% of column 'shop' is {expected}" in warning


def test_validation_file_is_compared_with_the_training_file(scan_columns):
    changes = {"amount": AMOUNTS * 100, "channel": ["ECOM"] * ROW_COUNT}
    summary = scan_columns(parse_job(JOB), create_columns(0), create_columns(1) | changes)
    unlisted, different = summary.profile.warnings
    assert "'channel' is unlisted in the validation file" in unlisted
    assert "'amount' of the validation file differs from the training file" in different


@pytest.mark.parametrize(
    ("codes", "subject"),
    [
        ([99999999] * 5, "an extreme value that 5 rows repeat dominates"),
        ([-9999] * 300, "an extreme value that 300 rows repeat dominates"),
        ([9999, -9999] * 3, "2 extreme values in 6 rows dominate"),
        ([1e6], "one extreme value dominates"),
    ],
)
def test_code_for_a_missing_number_is_named(scan_columns, monkeypatch, codes, subject):
    monkeypatch.setattr("duotrain.data.readers.reader._MAX_BATCH_ROW_COUNT", 16)
    columns = create_columns(0)
    columns["age"][:16] = np.nan
    columns["age"][16 + np.random.default_rng(0).permutation(384)[: len(codes)]] = codes
    (warning,) = scan_columns(parse_job(JOB), columns).profile.warnings
    assert f"{subject} the standard deviation of column 'age'" in warning


@pytest.mark.parametrize("scale", [0.01, 1, 100])
def test_constant_column_at_the_other_sides_mean_is_named(scan_columns, scale):
    ages = np.random.default_rng(2).normal(0, scale, ROW_COUNT)
    training, validation = create_columns(0) | {"age": ages}, create_columns(1) | {"age": ages * 0}
    (warning,) = scan_columns(parse_job(JOB), training, validation).profile.warnings
    assert "it is constant" in warning


def test_held_out_partition_of_a_training_table_is_named(tmp_path):
    (tmp_path / "bank").mkdir()
    for seed, name in enumerate(["split=train", "split=test"]):
        write_table(tmp_path / "bank" / name / "0.parquet", create_columns(seed))
    data = SiloData(parse_job(JOB), tmp_path / "bank", None, tmp_path / "cache", isolate=False)
    (warning,) = data.scan_files().profile.warnings
    assert "the rows under 'split=test' are trained on" in warning


def test_rare_flag_and_exact_identifiers_give_no_warning(scan_columns):
    changes = {"age": [1] * 2 + [0] * 398, "shop": ["4.12345678901e+11", "1e+05", "4E14", ""] * 100}
    assert scan_columns(parse_job(JOB), create_columns(0) | changes).profile.warnings == []


@pytest.mark.parametrize(("start", "share"), [(0, "100%"), (380, "20%")])
def test_validation_file_that_repeats_training_rows_is_named(scan_columns, start, share):
    """A new run refuses the first file."""
    job = parse_job(JOB) if start else parse_job(JOB).replace_rules(RunRules(6))
    columns = create_columns(0, 500)
    training = {name: values[:400] for name, values in columns.items()}
    validation = {name: values[start : start + 100][::-1] for name, values in columns.items()}
    (warning,) = scan_columns(job, training, validation).profile.warnings
    assert f"{share} of the validation file repeats rows of the training file" in warning


def test_validation_file_is_compared_with_a_training_file_that_was_cached_alone(tmp_path):
    path = write_table(tmp_path / "training.parquet", create_columns(0))
    data = SiloData(parse_job(JOB), path, None, tmp_path / "cache", isolate=False)
    assert data.scan_files().profile.warnings == []
    with pytest.raises(DataError, match="100% of the validation file repeats"):
        SiloData(parse_job(JOB), path, path, tmp_path / "cache", isolate=False).scan_files()


def test_warm_start_compares_with_the_statistics_of_the_model(scan_columns):
    job = parse_job(JOB.replace("[model]", '[model]\nwarm_start = "model.safetensors"'))
    earlier = scan_columns(parse_job(JOB), create_columns(0) | {"age": NULLS})
    statistics = compute_statistics(parse_job(JOB), earlier.moments)
    own = scan_columns(parse_job(JOB), create_columns(1) | {"amount": AMOUNTS * 100})
    ignored, different = add_baseline(
        own.profile, job, statistics, own.moments, own.moments
    ).warnings
    assert "'age' is null in the warm-start model's data" in ignored
    assert "'amount' of the training file differs from the warm-start" in different


@pytest.mark.parametrize("standardize", ["true", "false"])
def test_profile_equals_a_direct_count_over_several_batches(scan_columns, standardize):
    row_count = 150_000
    columns = create_columns(2, row_count)
    columns["age"][::3] = np.nan
    columns["channel"] = np.resize(np.array(["pos", " pos", "atm", "NA", None]), row_count)
    job = parse_job(JOB.replace("[model]", f"standardize = {standardize}\n[model]"))
    table = scan_columns(job, columns).profile.training
    age, channel = table.numeric["age"], table.categorical["channel"]
    assert age.null_count == row_count // 3
    assert (age.mean, age.std) == pytest.approx(
        (np.nanmean(columns["age"]), np.nanstd(columns["age"]))
    )
    assert (channel.null_count, channel.unlisted_count) == (60_000, 30_000)
    assert channel.frequent_values == [("pos", 60_000), ("atm", 30_000)]
    expected = Counter(map(str, columns["shop"])).most_common(5)
    assert table.categorical["shop"].frequent_values == expected
    assert table.label_counts == np.bincount(columns["label"]).tolist()


def test_labels_of_other_losses_are_profiled(scan_columns):
    job = parse_job(JOB.replace("[training]", 'loss.type = "mse"\n[training]'))
    table = scan_columns(job, create_columns(0) | {"label": [1.5, 2.5] * 200}).profile.training
    assert (table.label_counts, table.numeric["label"].mean) == ([], 2.0)
    text = JOB.replace("= 1 }", "= 4 }").replace(
        "[training]", 'loss.type = "cross_entropy"\n[training]'
    )
    (warning,) = scan_columns(parse_job(text), create_columns(0)).profile.warnings
    assert "no row with label 2 or 3" in warning


def test_run_check_and_report_show_the_profile_as_text(invoke, tmp_path):
    (tmp_path / "job.toml").write_text(JOB)
    changes = {"amount": AMOUNTS * 100, "shop": [HOSTILE_CELL] * ROW_COUNT, "age": NULLS}
    write_table(tmp_path / "data/a.parquet", create_columns(0) | {"age": NULLS})
    write_table(tmp_path / "data/b.parquet", create_columns(1) | changes)
    outcome = invoke("local", "job.toml", "--data-dir", "data", "--run-dir", "run")
    assert outcome.exit_status == 0
    warning = "column 'amount' of the training file differs from the other banks"
    assert outcome.stderr.count(f"warning: b: {warning}") == 1
    assert "column 'age' is null in every bank" in outcome.stderr
    own_mean = f"mean {100 * AMOUNTS.mean():.5g}"
    shared_mean = f"mean {(create_columns(0)['amount'].mean() + 100 * AMOUNTS.mean()) / 2:.5g}"

    log = (tmp_path / "run/b/node.log").read_text()
    assert all(text in log for text in (warning, own_mean, shared_mean))
    assert (tmp_path / "run/b/profile.json").stat().st_mode & 0o777 == 0o600
    readable_paths = [tmp_path / "run/b/node.log", tmp_path / "run/b/events.jsonl"]
    for name in ("a", "orchestrator", "helper"):
        readable_paths += filter(lambda path: path.is_file(), (tmp_path / "run" / name).rglob("*"))
    assert not any(b"<img" in path.read_bytes() for path in readable_paths)

    arguments = ["--consortium", "run/consortium.toml", "--identity", "run/identities/b"]
    arguments += ["--state-dir", "run/b", "--data", "data/b.parquet", "--allow-gradient-sharing"]
    output = invoke("check", *arguments, "--offline").stdout
    assert all(text in output for text in (warning, own_mean, shared_mean, repr(HOSTILE_TEXT)))
    assert output.isascii()
    assert "\x1b" not in output

    assert invoke("report", "run/b").exit_status == 0
    texts, parser = [], HTMLParser()
    parser.handle_data = texts.append
    parser.feed(html := (tmp_path / "report.html").read_text())
    assert all(
        text in "".join(texts) for text in (warning, own_mean, shared_mean, repr(HOSTILE_TEXT))
    )
    assert "<img" not in html

    # The stored comparison does not apply to a corrected file.
    write_table(tmp_path / "data/b.parquet", create_columns(1))
    lines = invoke("check", *arguments, "--offline", "--json").stdout.splitlines()
    results = [result for result in map(json.loads, lines) if result["name"] == "profile"]
    assert [result["outcome"] for result in results] == ["ok"] * 5
    (tmp_path / "run/b/profile.json").write_bytes(b'{"format_version": 1, "train')
    assert read_silo_profile(tmp_path / "run/b") is None


def test_column_without_training_values_does_not_move_a_score(invoke, tmp_path):
    (tmp_path / "job.toml").write_text(JOB)
    write_table(tmp_path / "data/a.parquet", create_columns(0) | {"age": NULLS})
    assert (
        invoke("reference", "job.toml", "--data-dir", "data", "--output-dir", "out").exit_status
        == 0
    )
    (tmp_path / "in.csv").write_text(
        "amount,age,channel,shop\n5,,pos,1\n5,250,pos,1\n5,-1e20,pos,1\n"
    )
    assert invoke("predict", "out", "in.csv", "-o", "scores.csv").exit_status == 0
    (score,) = set(pyarrow.csv.read_csv(tmp_path / "scores.csv")["score"].to_pylist())
    assert invoke("export", "out", "-o", "model.onnx").exit_status == 0
    inputs = {"numeric": np.array([[5.0, 250.0]]), "categorical": np.array([["pos", "1"]], object)}
    (scores,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(["scores"], inputs)
    assert scores[0, 0] == pytest.approx(score, abs=1e-9)


def test_reference_prints_the_warnings(invoke, tmp_path):
    (tmp_path / "job.toml").write_text(JOB)
    changes = {"amount": AMOUNTS * 100, "channel": NULLS}
    write_table(tmp_path / "data/a.parquet", create_columns(0))
    write_table(tmp_path / "data/b.parquet", create_columns(1) | changes)
    outcome = invoke("reference", "job.toml", "--data-dir", "data", "--output-dir", "out")
    assert "warning: b: 100% of column 'channel' is null" in outcome.stderr
    assert "warning: b: column 'amount' of the training file differs" in outcome.stderr
