"""A warm start that changes its job keeps the earlier scores and state, or is refused."""

import dataclasses
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.data.sources.files import CHECKSUM_FILE_NAME, is_in_s3_copy
from duotrain.errors import ConfigError
from duotrain.model_file import read_model, read_result, save_model
from duotrain.nn.optimizers.server import StateScales
from duotrain.reference import fixed_point
from support.cluster_harness import create_table, create_workspace, write_job, write_silos
from support.continuation_harness import create_best_job, merge_jobs
from support.scale_harness import list_layers


def train_model(directory, name, job, table, **options):
    write_silos(directory / f"{name}-data", table, (len(table) - 100, 100))
    write_job(directory / f"{name}.toml", job)
    paths = directory / f"{name}.toml", directory / f"{name}-data", directory / name
    return api.train_reference(*paths, **options)


def create_code_table(cells, row_count=400):
    codes = pa.array(np.resize(np.array(cells, object), row_count), pa.string())
    return create_table(row_count).append_column("code", codes)


def score_cells(directory, name, cells):
    table = create_table(1).take([0] * len(cells)).append_column("code", pa.array(cells))
    pyarrow.parquet.write_table(table, directory / "rows.parquet")
    api.predict_file(directory / name, directory / "rows.parquet", directory / "scores.parquet")
    return pyarrow.parquet.read_table(directory / "scores.parquet")["score"].to_numpy()


def add_value(directory, values, added_value, cells, **keys):
    """Train on `values`, and release a warm start with `added_value` at step 0."""
    data = {"categorical": {"code": {"values": values}}}
    train_model(directory, "first", {"data": data}, create_code_table(cells))
    data = {"categorical": {"code": {"values": [*values, added_value], **keys}}}
    job = {"data": data, "model": {"warm_start": "first/model.safetensors"}}
    train_model(directory, "second", job, create_code_table(cells), steps=0)


@pytest.mark.parametrize(("values", "added_value"), [(["1.1", "1.2"], "1.10"), (["a", "b"], "A")])
def test_added_spelling_starts_as_the_category_that_it_had(tmp_path, values, added_value):
    add_value(tmp_path, values, added_value, values)
    cells = [*values, added_value, "other"]
    expected = score_cells(tmp_path, "first", cells)
    assert expected[2] == pytest.approx(expected[0]) != pytest.approx(expected[3])
    np.testing.assert_allclose(score_cells(tmp_path, "second", cells), expected, rtol=1e-12)


def test_added_value_that_unlists_boolean_words_needs_a_type(tmp_path):
    with pytest.raises(ConfigError, match=r"data\.categorical\.code, a cell .* another score"):
        add_value(tmp_path, [0, 1], 2, ["0", "1"])
    add_value(tmp_path, [0, 1], 2, ["0", "1"], type="integer")
    scores = (score_cells(tmp_path, name, ["0", "1", "2"]) for name in ("first", "second"))
    np.testing.assert_allclose(*scores, rtol=1e-12)


def test_adopt_changes_eps_only_at_a_root(tmp_path):
    def continue_run(step_offset, eps):
        optimizer, table = {"type": "adopt", "root_interval": 4}, create_table(400)
        job = {"training": {"steps": step_offset, "optimizer": optimizer}}
        train_model(tmp_path, "first", job, table)
        training = {"steps": 1, "step_offset": step_offset, "optimizer": optimizer | {"eps": eps}}
        job = {"model": {"warm_start": "first/continuation.safetensors"}, "training": training}
        return train_model(tmp_path, "second", job, table)["model_digest"]

    refused_offsets = []
    for step_offset in range(32, 36):
        try:
            assert continue_run(step_offset, 1.0) != continue_run(step_offset, 1e-6)
        except ConfigError as error:
            refused_offsets.append((step_offset, "optimizer.eps" in str(error)))
    assert [names_key for _, names_key in refused_offsets] == [True] * 3


def test_wide_state_continues_despite_a_rounded_bound():
    earlier, scales = (
        StateScales(True, 20, 20, 2.0**-30, bound) for bound in (128450.56024432, 128450.56024431)
    )
    assert scales.get_shift_from(earlier) is None
    assert StateScales(True, 20, 20, 2.0**-30, 128000.0).get_shift_from(earlier) == 0


def test_reference_trains_the_model_of_a_trial_job(tmp_path):
    job, table = {"data": {"validation_fraction": 0.2}}, create_table(400)
    expected = train_model(tmp_path, "full", job, table)
    assert train_model(tmp_path, "trial", job | {"training": {"trial": True}}, table) == expected
    assert read_model(tmp_path / "trial/model.safetensors").job == load_job(tmp_path / "full.toml")


def test_reference_replay_follows_a_release_that_omitted_its_validation(tmp_path, monkeypatch):
    job = merge_jobs(create_best_job({}, lr=0.003), {"training": {"batch_size": 256}})
    workspace = create_workspace(tmp_path, job=job)
    monkeypatch.setattr(api, "read_setup_version", lambda _: SETUP_VERSION)
    monkeypatch.setattr(api, "_read_run_plans", lambda *_: [None] * 6)
    monkeypatch.setattr(api, "read_kinds", lambda *_: ["step", "export"])
    run_reference = fixed_point.run_reference

    def run_default_plans(job, data, output, steps, _plans, *arguments, **options):
        return run_reference(job, data, output, steps, None, *arguments, **options)

    monkeypatch.setattr(fixed_point, "run_reference", run_default_plans)
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert api.train_reference(*paths, replay_directory=tmp_path)["best_step"] == 4


def test_evaluation_refuses_the_trained_rows_in_another_order(tmp_path):
    table = create_table(400)
    train_model(tmp_path, "first", {}, table)
    job = {"data": {"validation_fraction": 1}, "training": {"steps": 0}}
    job["model"] = {"warm_start": "first/model.safetensors"}
    with pytest.raises(ConfigError, match="was trained on these data files"):
        train_model(tmp_path, "second", job, table.take(np.random.default_rng(0).permutation(400)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a model has no row sample")
def test_evaluation_refuses_a_partial_overlap_with_the_trained_rows(tmp_path):
    table = create_table(600)
    train_model(tmp_path, "first", {}, table[:400])
    job = {"data": {"validation_fraction": 1}, "training": {"steps": 0}}
    job["model"] = {"warm_start": "first/model.safetensors"}
    with pytest.raises(ConfigError, match="was trained on"):
        train_model(tmp_path, "second", job, table[200:])


@pytest.mark.parametrize("is_frozen", [False, True])
def test_column_without_values_stays_null_until_its_weights_train(tmp_path, is_frozen):
    data = {"categorical": {"code": {"buckets": 50, "embedding_dim": 4}}}
    train_model(tmp_path, "first", {"data": data}, create_code_table([None]))
    model = {"warm_start": "first/model.safetensors", "freeze_silo": is_frozen}
    train_model(tmp_path, "second", {"data": data, "model": model}, create_code_table(["a", "b"]))
    null_score, score = score_cells(tmp_path, "second", [None, "b"])
    assert (score == pytest.approx(null_score, rel=1e-12)) == is_frozen


def test_continued_run_may_lower_its_weight_decay(tmp_path):
    def create_job(weight_decay, **keys):
        optimizer = {"type": "adam", "weight_decay": weight_decay}
        return {"model": {"silo": []}, "training": {"steps": 2, "optimizer": optimizer, **keys}}

    train_model(tmp_path, "first", create_job(0.5), create_table(400))
    job = create_job(0.01, step_offset=2)
    job["model"]["warm_start"] = "first/continuation.safetensors"
    assert train_model(tmp_path, "second", job, create_table(400))["steps"] == 2


def test_warm_start_keeps_the_split_keys_of_an_earlier_release(tmp_path):
    days = [f"{1 + index % 28}.{1 + index % 12}.23" for index in range(400)]
    table = create_table(400).append_column("day", pa.array(days))
    write_silos(tmp_path / "data", table, (300, 100))
    data = {"validation_fraction": 0.3, "split_key": "day"}
    write_job(tmp_path / "first.toml", {"data": data})
    job = load_job(tmp_path / "first.toml").replace_rules(RunRules.from_setup_version(6))
    first = fixed_point.run_reference(job, tmp_path / "data", tmp_path / "first")
    job = {"data": data, "model": {"warm_start": "first/model.safetensors"}}
    stable_job = job | {"data": data | {"stable_inputs": True}}
    second = train_model(tmp_path, "second", stable_job, table, steps=0)
    assert second["validation"] == first["validation"]
    job["model"] = {"warm_start": "second/model.safetensors"}  # It records the lack of a format.
    assert train_model(tmp_path, "third", job, table, steps=0)["validation"] == first["validation"]


def test_checksum_file_marks_only_an_s3_copy(tmp_path):
    for name, is_copy in ("s3", True), ("exports", False):
        (root := tmp_path / name / "version").mkdir(parents=True)
        (root / CHECKSUM_FILE_NAME).touch()
        assert is_in_s3_copy(root / "bank.csv") == is_copy


def train_with_key_formats(directory, name, patterns, column_name="DAY", **data):
    """Each pattern is one bank's. Every key is a valid date with its day and month swapped too."""
    days = [f"2023-{1 + index % 12:02}-{1 + index // 12 % 12:02}" for index in range(400)]
    table = create_table(400).append_column("day", pa.array(days))
    (directory / f"{name}-data").mkdir()
    for index, pattern in enumerate(patterns):
        if pattern:
            path = directory / f"{name}-data" / f"bank-{index:03}.parquet.toml"
            path.write_text(f'date_formats.{column_name} = "{pattern}"')
    job = {"data": {"validation_fraction": 0.3, "split_key": "day", **data}}
    if name == "first":
        return train_model(directory, name, job, table)
    job["model"] = {"warm_start": "first/model.safetensors"}
    return train_model(directory, name, job, table, steps=0)


@pytest.mark.parametrize(
    ("first_patterns", "second_patterns"),
    [
        (["", ""], ["%Y-%d-%m", "%Y-%d-%m"]),
        (["%Y-%d-%m", ""], ["%Y-%d-%m", "%Y-%d-%m"]),
        (["%Y-%d-%m", ""], ["", ""]),
        (["%Y-%d-%m", ""], ["%Y-%m-%d", ""]),
        (["%Y-%d-%m", ""], ["", "%Y-%d-%m"]),
    ],
    ids=["added", "added at one bank", "removed", "changed", "moved"],
)
def test_added_date_format_of_a_split_key_keeps_the_holdout_or_is_refused(
    tmp_path, first_patterns, second_patterns
):
    first = train_with_key_formats(tmp_path, "first", first_patterns)
    with pytest.raises(ConfigError, match=r"date_formats .* data\.split_key 'day' may differ"):
        train_with_key_formats(tmp_path, "second", second_patterns)
    unchanged = train_with_key_formats(tmp_path, "third", first_patterns)
    assert unchanged["validation"] == first["validation"]


def test_stable_inputs_allows_a_date_format_that_keeps_the_keys(tmp_path):
    first = train_with_key_formats(tmp_path, "first", ["", ""])
    second = train_with_key_formats(tmp_path, "second", ["%Y-%m-%d", ""], stable_inputs=True)
    assert second["validation"] == first["validation"]


def test_removed_key_format_after_a_model_of_0_3_0_keeps_the_holdout_or_is_refused(
    tmp_path, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(api, "SETUP_VERSION", 6)
        first = train_with_key_formats(tmp_path, "first", ["%Y-%d-%m", ""], "day")
    try:
        second = train_with_key_formats(tmp_path, "second", ["", ""])
    except ConfigError:
        return
    assert second["validation"] == first["validation"]


def warm_start_from_0_3_0(directory, monkeypatch, keys, pattern=""):
    """Return the validations of a run with the format `pattern`, and of a warm start without it."""
    table = create_table(400).append_column("key", pa.array(keys))
    job = {"data": {"validation_fraction": 0.3, "split_key": "key"}}
    (directory / "first-data").mkdir()
    for index in range(2 * bool(pattern)):
        path = directory / "first-data" / f"bank-{index:03}.parquet.toml"
        path.write_text(f'date_formats.key = "{pattern}"')
    with monkeypatch.context() as patch:
        patch.setattr(api, "SETUP_VERSION", 6)
        first = train_model(directory, "first", job, table)
    job["model"] = {"warm_start": "first/model.safetensors"}
    return first["validation"], train_model(directory, "second", job, table, steps=0)["validation"]


DAYS = [date(2023, 1, 1) + timedelta(index) for index in range(400)]


@pytest.mark.parametrize(
    "pattern",
    [
        *("%d.%m.%Y", "%m/%d/%y", "%d-%b-%y", "%d%b%Y", "%B %d, %Y", "%a %d %b %Y", "%Y-%d-%m"),
        *("%d%m%Y", "%y%m%d", "%Y%j", "%d%m%Y%H%M%S", "%d/%m/%Y %H:%M", "%Y年%m月%d日"),
    ],
)
def test_key_without_its_format_is_refused_after_a_model_of_0_3_0(tmp_path, monkeypatch, pattern):
    with pytest.raises(ConfigError, match=r"date_formats .* data\.stable_inputs"):
        warm_start_from_0_3_0(tmp_path, monkeypatch, [f"{day:{pattern}}" for day in DAYS], pattern)


@pytest.mark.parametrize(
    "keys",
    [
        DAYS,
        list(map(str, DAYS)),
        [day.replace(day=1) for day in DAYS],
        list(range(400)),
        list(range(100_001, 100_401)),
        [4 * 10**15 + 7919 * index for index in range(400)],
        [f"TX-{index:06}" for index in range(400)],
        [f"{day:%Y%m%d}-{index:04}" for index, day in enumerate(DAYS)],
    ],
    ids=lambda keys: repr(keys[-1]),
)
def test_key_with_one_reading_is_accepted_after_a_model_of_0_3_0(tmp_path, monkeypatch, keys):
    first, second = warm_start_from_0_3_0(tmp_path, monkeypatch, keys)
    assert second == first


@pytest.mark.parametrize("operation", ["predict", "onnx", "safetensors", "warm_start"])
def test_zero_server_weights_of_a_trial_job_are_refused(tmp_path, operation):
    """`reference` of release 0.3.0 wrote such a file."""
    job, table = {"data": {"validation_fraction": 0.2}}, create_table(400)
    train_model(tmp_path, "first", job, table)
    model = read_model(path := tmp_path / "first/model.safetensors")
    trial_job = replace(model.job, training=replace(model.job.training, trial=True))
    tensors = {name: x * (not name.startswith("server.")) for name, x in model.tensors.items()}
    save_model(path, dataclasses.replace(model, job=trial_job, tensors=tensors))
    job["model"] = {"warm_start": str(path)}
    operations = {
        "predict": lambda: score_cells(tmp_path, "first", ["a"]),
        "onnx": lambda: api.export_model(path, tmp_path / "export.onnx"),
        "safetensors": lambda: api.export_model(path, tmp_path / "export.safetensors"),
        "warm_start": lambda: train_model(tmp_path, "second", job, table),
    }
    with pytest.raises(ConfigError, match="whose server weights are zeros"):
        operations[operation]()


def score_populated_column(directory, data, cells, model_changes, **options):
    """Return the scores of `cells`, whose first is null, after a warm start with the others."""
    for name, values in ("first", cells[:1]), ("second", cells[1:]):
        column = pa.array(values * (400 // len(values)), pa.array(cells).type)
        table = create_table(400).append_column("code", column)
        if name == "first":
            train_model(directory, name, {"data": data}, table)
        else:
            model = {"warm_start": "first/model.safetensors"} | model_changes
            train_model(directory, name, {"data": data, "model": model}, table, **options)
    return score_cells(directory, "second", cells).tolist()


ONE_HOT_COLUMN = {"categorical": {"code": {"values": ["a", "b"]}}}, [None, "a", "b"]
NUMERIC_COLUMN = {"numeric": ["amount", "code"], "standardize": False}, [None, 1.0, -2.0]


@pytest.mark.parametrize("column", [ONE_HOT_COLUMN, NUMERIC_COLUMN], ids=["one_hot", "numeric"])
def test_column_without_values_stays_null_before_a_frozen_linear_layer(tmp_path, column):
    scores = score_populated_column(tmp_path, *column, {"freeze_silo": True})
    assert scores == scores[:1] * 3


@pytest.mark.parametrize("arithmetic", ["fixed", "float64"])
@pytest.mark.parametrize("column", [ONE_HOT_COLUMN, NUMERIC_COLUMN], ids=["one_hot", "numeric"])
def test_column_without_values_stays_null_in_a_release_of_step_0(tmp_path, column, arithmetic):
    data = column[0] | {"validation_fraction": 0.3, "split_key": "f0"}
    options = {"steps": 0, "arithmetic": arithmetic}
    scores = score_populated_column(tmp_path, data, column[1], {}, **options)
    assert scores == scores[:1] * 3
    expected, actual = (read_result(tmp_path / x)["validation"] for x in ("first", "second"))
    assert actual["loss"] == pytest.approx(expected["loss"], abs=1e-4)


@pytest.mark.parametrize("schedule_type", ["cosine", "linear"])
def test_decaying_schedule_continues_if_the_first_run_was_the_longer_job(tmp_path, schedule_type):
    table, training = create_table(400), {"schedule": {"type": schedule_type}, "steps": 10}
    expected = train_model(tmp_path, "whole", {"training": training}, table)["model_digest"]
    job = {"model": {"warm_start": "first/continuation.safetensors"}}
    job["training"] = training | {"step_offset": 6, "steps": 4}
    for step_count in 10, 6:
        first_job = {"training": training | {"steps": step_count}}
        train_model(tmp_path, "first", first_job, table, steps=6)
        digest = train_model(tmp_path, "second", job, table)["model_digest"]
        assert (digest == expected) == (step_count == 10)


@pytest.mark.parametrize(
    ("old", "new"),
    [({"max_grad_norm": 1.0}, {}), ({}, {"optimizer": {"type": "adam", "eps": 1e-6}})],
    ids=["max_grad_norm", "eps"],
)
def test_continued_run_may_change_its_need_for_the_wide_arithmetic(tmp_path, old, new):
    model, table = {"silo": [], "server": list_layers(64, 64, 32, 1)}, create_table(400)
    training = {"batch_size": 256, "steps": 2, "optimizer": {"type": "adam"}}
    train_model(tmp_path, "first", {"model": model, "training": training | old}, table)
    model["warm_start"] = "first/continuation.safetensors"
    job = {"model": model, "training": training | new | {"step_offset": 2}}
    assert train_model(tmp_path, "second", job, table)["steps"] == 2
    whole_job = {"model": model, "training": training | {"steps": 4}}
    del whole_job["model"]["warm_start"]
    train_model(tmp_path, "whole", whole_job, table)
    first, second, whole = (
        read_model(tmp_path / name / "model.safetensors").tensors["server.0.weight"]
        for name in ("first", "second", "whole")
    )
    assert np.linalg.norm(second - whole) < 0.05 * np.linalg.norm(whole - first)


@pytest.mark.xfail(strict=True, raises=ConfigError, reason="the narrow state is too coarse")
def test_continued_run_may_lower_eps_below_the_resolution_of_its_state(tmp_path):
    old = {"optimizer": {"type": "adam", "eps": 1e-6}}
    test_continued_run_may_change_its_need_for_the_wide_arithmetic(tmp_path, old, {})
