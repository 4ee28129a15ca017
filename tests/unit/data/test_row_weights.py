"""`data.weight`: reading, caching, refusals, and the weighted validation loss."""

import contextlib

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.config.run_rules import RunRules
from duotrain.config.run_table import RunTable
from duotrain.data.preparation.table import scan_table
from duotrain.data.rows import Rows
from duotrain.data.weight_totals import WeightTotals
from duotrain.errors import ConfigError, DataError
from duotrain.inference.export import export_model
from duotrain.inference.predict import predict_file
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.metrics.summary import compute_metrics, summarize_scores
from duotrain.nn.resolution import count_lost_bits
from duotrain.nn.silo_limits import BackwardPlan
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.release_policy import RunTerms, check_setup_minimums, is_release_step
from duotrain.training.central.plain_rows import RowInputs, add_chunk_terms, create_central_model
from duotrain.training.central.row_pool import RowPool
from duotrain.training.setup_results import (
    _get_weight_span,
    count_setup_words,
    decode_weight_totals,
    reduce_setup_sum,
)
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.silo_rows.silo_profile import create_silo_profile
from duotrain.training.silo_state import SiloState
from support.cluster_harness import create_table, create_workspace, run_cli
from support.continuation_harness import create_evaluation_workspace
from support.data_fixtures import create_job, load_rows

JOB = create_job(data={"weight": "w", "categorical": {"c": {"values": [0, 1, 2]}}})


@pytest.mark.parametrize("row_count", [1, 50, 70_000])
def test_weights_are_read_without_rounding(tmp_path, row_count):
    generator = np.random.default_rng(0)
    weights, categories = generator.uniform(0, 16, row_count), generator.integers(3, size=row_count)
    columns = {"w": weights, "y": categories % 2, "c": categories, "x": weights}
    pyarrow.parquet.write_table(pa.table(columns), tmp_path / "bank.parquet")
    digest, rows = load_rows(JOB, tmp_path / "bank.parquet")
    np.testing.assert_array_equal(rows.weights, weights)
    np.testing.assert_array_equal(rows.categories, categories[:, None])
    np.testing.assert_array_equal(rows.labels, categories % 2)
    pyarrow.parquet.write_table(pa.table(columns | {"w": weights / 2}), tmp_path / "other.parquet")
    assert load_rows(JOB, tmp_path / "other.parquet")[0] != digest


@pytest.mark.parametrize(
    ("cell", "message"),
    [("", "is missing"), ("-1", "at least 0"), ("16.5", "data.max_weight"), ("inf", "exceeds")],
)
def test_invalid_weight_is_refused_with_its_row(tmp_path, cell, message):
    (tmp_path / "bank.csv").write_text(f"x,c,w,y\n1,0,0,1\n2,1,{cell},0\n")
    with pytest.raises(DataError, match=f"row 3, column 'w'.*{message}"):
        load_rows(JOB, tmp_path / "bank.csv")


@pytest.mark.parametrize(
    ("data", "pos_weight", "message"),
    [
        ({"max_weight": 2}, 1, "set weight"),
        ({"weight": "w", "max_weight": 257}, 1, "data.max_weight: 257 is invalid"),
        ({"weight": "x"}, 1, "'x' is listed 2 times"),
        ({"weight": "w"}, 1000, "times the largest class weight"),
    ],
)
def test_invalid_job_is_refused(data, pos_weight, message):
    with pytest.raises(ConfigError, match=message):
        create_job(data=data, model={"loss": {"type": "bce", "pos_weight": pos_weight}})


def test_weights_enter_only_the_validation_loss():
    logits, labels = np.array([[2.0], [-1.0], [0.5]]), np.array([1.0, 1.0, 0.0])
    weights = np.array([3.0, 0.0, 0.5])
    unweighted, weighted = (
        compute_metrics(JOB, summarize_scores(JOB, logits, labels, row_weights=each))
        for each in (None, weights)
    )
    expected_loss = np.mean(weights * np.logaddexp(0, (1 - 2 * labels) * logits[:, 0]))
    assert weighted == unweighted | {"loss": pytest.approx(expected_loss)}


def test_weighted_regression_reports_no_r2():
    job, values = create_job(data={"weight": "w"}, model={"loss": {"type": "mse"}}), np.arange(3.0)
    metrics = compute_metrics(
        job, summarize_scores(job, 2 * values[:, None], values, row_weights=values)
    )
    assert metrics == {"row_count": 3, "loss": 3.0, "mean_absolute_error": 1.0}


def create_weighted_workspace(directory, weights, data=None):
    table = create_table(600).append_column("w", pa.array(weights, pa.float64()))
    return create_workspace(directory, (300, 300), {"data": {"weight": "w"} | (data or {})}, table)


@pytest.mark.parametrize(
    ("weights", "message"),
    [
        (np.zeros(600), "'w' is 0 in every bank's training rows"),
        (np.where(np.arange(600) % 300, 1e-4, 16), r"mean of at most 0\.0534 .* needs 0\.0625"),
    ],
)
def test_weights_with_a_tiny_mean_are_refused(tmp_path, weights, message):
    with pytest.raises(ConfigError, match=message):
        create_weighted_workspace(tmp_path, weights).run_reference()


@pytest.mark.cluster
def test_cluster_refuses_zero_weights_before_the_first_step(tmp_path):
    workspace = create_weighted_workspace(tmp_path, np.zeros(600))
    result = run_cli("local", *workspace.get_arguments())
    assert result.returncode == 2
    assert "'w' is 0 in every bank's training rows" in result.stderr
    assert workspace.read_log() == []


def test_one_bank_may_have_only_zero_weights_and_is_warned(tmp_path):
    workspace = create_weighted_workspace(tmp_path, np.repeat([0, 0.125], 300))
    assert workspace.compute_reference_digest() != workspace.compute_reference_digest(steps=1)
    job = load_job(workspace.job_path)
    for name, warning_count in ("bank-000", 1), ("bank-001", 0):
        summary = scan_table(
            job, workspace.data_directory / f"{name}.parquet", tmp_path / name, isolate=False
        )
        warnings = create_silo_profile(job, summary).warnings
        assert sum("only weights below 0.0625" in each for each in warnings) == warning_count


@pytest.mark.parametrize("row_count", [600, 2**39])
@pytest.mark.parametrize(("excess", "expected_excess"), [(-1, -1), (0, 0), (1, 0), (2**61, 0)])
def test_banks_learn_no_weight_sum_above_the_minimum(row_count, excess, expected_excess):
    """With weights of 1 for fraud and 10 for other rows, the sum would count the fraud rows."""
    job, min_sum = create_job(data={"weight": "w"}), row_count << 14
    words = np.zeros(count_setup_words(job), np.int64)
    words[_get_weight_span(job)] = row_count, row_count, min_sum + excess
    released = run_immediately(reduce_setup_sum(PlainEngine(), job, words))
    assert decode_weight_totals(job, released) == (row_count, row_count, min_sum + expected_excess)


@pytest.mark.parametrize("fingerprint", [-(2**62), 2**62])
def test_snapshot_of_setup_version_6_loads_before_the_silo_knows_that_version(fingerprint):
    """Version 7 has the key's format hash before the totals, and the fingerprint follows them."""
    job = create_job(data={"weight": "w", "split_key": "k", "validation_fraction": 0.3})
    stored_job = job.replace_rules(RunRules.from_setup_version(6))
    released = np.zeros(count_setup_words(stored_job), np.int64)
    released[_get_weight_span(stored_job)] = totals = 600, 600, 600 << 14
    released[-1] = fingerprint
    for each_job, expected in (job, None), (stored_job, totals):
        state = SiloState(create_central_model(each_job))
        state.apply_setup(released)
        assert state.weight_totals == expected


@pytest.mark.parametrize("data", [{}, {"weight": "w"}])
def test_evaluation_recognizes_the_training_rows_with_other_weights(tmp_path, data):
    workspace = create_weighted_workspace(tmp_path, np.ones(600))
    api.train_reference(workspace.job_path, workspace.data_directory, workspace.run_directory)
    create_weighted_workspace(tmp_path, np.full(600, 2))
    with pytest.raises(ConfigError, match="was trained on these data files"):
        create_evaluation_workspace(workspace, {"data": data}).run_reference()


def test_totals_omit_the_held_out_rows(tmp_path):
    path, values = tmp_path / "bank.parquet", np.arange(70_000)
    weights = np.resize([0, 2**-5, 2**-4, 16], len(values))
    pyarrow.parquet.write_table(pa.table({"x": values, "w": weights, "y": values % 2}), path)
    job = create_job(data={"weight": "w", "validation_fraction": 0.5})
    for _ in range(2):  # The second scan reads the cache.
        summary = scan_table(job, path, tmp_path / "cache", isolate=False)
        kept = np.delete(weights, summary.holdout.list_held_out_rows())
        assert summary.inputs.weight_totals == (len(kept), sum(kept >= 2**-4), kept.sum() * 2**18)


def test_private_minimum_counts_the_drawn_rows_with_significant_weights():
    job = create_job(data={"weight": "w"}, training={"batch_size": 100, "steps": 5000})
    totals = WeightTotals().add_weights(job, np.resize([0, 1e-9, 1, 16], 10**6))
    terms = RunTerms(job, RunTable(), totals.row_count)
    check_setup_minimums(terms, 2000, totals, None)
    with pytest.raises(RunHalted, match="at most 99,950 distinct rows"):
        check_setup_minimums(terms, 1999, totals, None)
    # The servers lack the totals, so they may not choose an early step for an absent bank.
    assert not is_release_step(job, RunTable(), 2000)
    assert is_release_step(job, RunTable(release_step=2000), 2000)


def test_default_max_weight_does_not_change_the_job_hash():
    unset, default, other = (
        get_job_hash(create_job(data={"weight": "w"} | data))
        for data in ({}, {"max_weight": 16}, {"max_weight": 15})
    )
    assert unset == default != other


def test_weights_change_neither_the_holdout_nor_the_row_sample(tmp_path):
    path, values = tmp_path / "bank.parquet", np.arange(200)
    pyarrow.parquet.write_table(pa.table({"x": values, "w": values % 7, "y": values % 2}), path)
    jobs = (create_job(data={"validation_fraction": 0.5} | data) for data in ({}, {"weight": "w"}))
    expected, actual = (
        scan_table(job, path, tmp_path / "cache", isolate=False, samples_rows=True) for job in jobs
    )
    assert 0 < expected.holdout.held_out_count < 200
    assert actual.holdout.bitmap == expected.holdout.bitmap
    assert actual.row_sample == expected.row_sample != b""


def test_bits_of_max_weight_count_as_lost():
    job = create_job(data={"weight": "w"}, training={"batch_size": 4096})
    assert (job.get_gradient_scale(), count_lost_bits(job)) == (16, 4)
    assert BackwardPlan(job).dither_seed is not None


def test_scoring_and_a_warm_start_need_no_weight_column(tmp_path):
    table = create_table(300)
    weighted_table = table.append_column("w", pa.array(np.arange(300) % 5))
    first = create_workspace(tmp_path / "first", (300,), {"data": {"weight": "w"}}, weighted_table)
    model_path = first.run_directory / MODEL_FILE_NAME
    job = {"model": {"warm_start": str(model_path)}}
    second = create_workspace(tmp_path / "second", (300,), job, table)
    for workspace in first, second:
        api.train_reference(workspace.job_path, workspace.data_directory, workspace.run_directory)
    scores_path, onnx_path = tmp_path / "scores.parquet", tmp_path / "model.onnx"
    predict_file(model_path, second.data_directory / "bank-000.parquet", scores_path)
    export_model(model_path, onnx_path)
    numeric = np.column_stack([table[name] for name in read_model(model_path).job.data.numeric])
    (scores,) = onnxruntime.InferenceSession(onnx_path).run(["scores"], {"numeric": numeric})
    expected = pyarrow.parquet.read_table(scores_path)["score"]
    np.testing.assert_allclose(scores[:, 0], expected, rtol=0, atol=1e-9)


def test_row_pool_passes_the_weights_to_its_processes():
    job = create_job(data={"weight": "w"}, training={"batch_size": 64})
    model, indexes = create_central_model(job), np.arange(64)
    rows = Rows(indexes[:, None] << 10, np.empty((64, 0), np.int64), indexes % 2.0, indexes / 4)
    chunk = Chunk(rows, indexes)
    silo_weights = model.silo.encode_weights(model.silo.create_initial_weights())
    server_state = model.server.create_state(model.server.layout.create_initial_weights(job.seed))
    inputs = RowInputs("step", 1, silo_weights, [server_state[0]])
    halves = [chunk.select_rows(span) for span in (slice(32), slice(32, 64))]
    with contextlib.closing(RowPool(model, 2)) as pool:
        pool.start_rows(inputs, Chunk.concatenate(halves))
        actual = pool.finish_rows("step")
        expected = {name: np.zeros_like(words) for name, words in actual.items()}
        add_chunk_terms(model, inputs, chunk, expected)
        assert any(words.any() for words in expected.values())
        np.testing.assert_equal(actual, expected)
