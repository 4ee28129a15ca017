"""Sparse embeddings follow PyTorch's lazy update, at a cost that is independent of their size."""

import itertools
import resource
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from duotrain import api
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.data.rows import Rows
from duotrain.errors import ConfigError, RangeError
from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.reference.fixed_point import CentralRun, run_reference
from duotrain.reference.float64 import FloatRun
from duotrain.training import sparse_tables, time_padding
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState
from support.cluster_harness import create_workspace, write_job
from support.continuation_harness import STOP_STEP, create_next_workspace
from support.torch_oracle import OracleData, OracleRun, TorchModel

ADAM = {"type": "adam", "lr": 0.01, "eps": 1e-4}
MERCHANT_NAME = "embeddings.merchant.weight"


def create_job(merchant=None, **training):
    categorical = {
        "channel": {"values": ["pos", "web"], "embedding_dim": 2, "sparse": True},
        "merchant": {"buckets": 500, "embedding_dim": 4, "sparse": True} | (merchant or {}),
    }
    return {"data": {"categorical": categorical}, "training": {"optimizer": ADAM} | training}


def load_overrides(directory, overrides):
    write_job(directory / "job.toml", overrides)
    return load_job(directory / "job.toml")


def create_sum(model, weights, step, merchants):
    categories = np.column_stack([np.zeros_like(merchants), merchants])
    rows = Rows(np.ones((len(merchants), 4), np.int64), categories, np.zeros(len(merchants)))
    activations, tape = model.silo.forward(weights, rows, np.arange(len(merchants)), step)
    return model.silo.backward(weights, tape, np.ones(activations.shape))


@pytest.mark.parametrize(("run_type", "tolerance"), [(CentralRun, 1e-2), (FloatRun, 1e-4)])
@pytest.mark.parametrize(
    "overrides",
    [
        create_job(),
        create_job({"sparse": False}, optimizer=ADAM | {"weight_decay": 0.1}),
        create_job(optimizer={"type": "sgd", "lr": 0.05, "weight_decay": 0.1}),
        create_job(
            optimizer=ADAM | {"type": "adamw", "weight_decay": 0.1},
            max_grad_norm=0.1,
            schedule={"type": "cosine", "warmup_steps": 4},
        ),
    ],
    ids=["adam", "dense beside sparse", "sgd", "adamw with clipping"],
)
def test_training_matches_pytorch(tmp_path, overrides, run_type, tolerance):
    workspace = create_workspace(tmp_path, job=overrides)
    job = load_job(workspace.job_path)
    run_reference(job, workspace.data_directory, tmp_path / "output", run_type=run_type)
    actual = read_model(tmp_path / "output" / MODEL_FILE_NAME).tensors
    initial = TorchModel(job).get_tensors()
    expected = OracleRun(job, OracleData(job, workspace.data_directory)).train_until(20)
    for name, tensor in expected.items():
        change = np.linalg.norm(tensor - initial[name])
        assert np.linalg.norm(actual[name] - tensor) < tolerance * change, name
    is_unchanged = expected[MERCHANT_NAME] == initial[MERCHANT_NAME]
    np.testing.assert_array_equal(actual[MERCHANT_NAME] == initial[MERCHANT_NAME], is_unchanged)


def test_sgd_without_weight_decay_has_the_dense_digest(tmp_path):
    digests = set()
    for is_sparse in False, True:
        job = create_job({"sparse": is_sparse}, optimizer={"type": "sgd", "lr": 0.5})
        digests.add(create_workspace(tmp_path, job=job).compute_reference_digest())
    assert len(digests) == 1


def test_continued_and_frozen_runs_use_the_trained_tables(tmp_path):
    job = create_job(steps=20)
    first = create_workspace(tmp_path, job=job)
    api.train_reference(first.job_path, first.data_directory, tmp_path / "first", steps=STOP_STEP)
    second = create_next_workspace(first, job, tmp_path / "first")
    assert second.compute_reference_digest() == first.compute_reference_digest()
    changes = {"model": {"freeze_silo": True}}
    with pytest.raises(ConfigError, match="gradient_scale = 8,"):
        create_next_workspace(first, job, tmp_path / "first", changes).compute_reference_digest()
    changes["precision"] = {"gradient_scale": 8}
    frozen = create_next_workspace(first, job, tmp_path / "first", changes)
    api.train_reference(frozen.job_path, frozen.data_directory, tmp_path / "frozen")
    tables = [
        read_model(tmp_path / name / MODEL_FILE_NAME).tensors[MERCHANT_NAME]
        for name in ("first", "frozen")
    ]
    np.testing.assert_array_equal(*tables)


def test_written_weights_follow_dropped_steps_replays_and_checkpoints(tmp_path):
    model = SplitModel(load_overrides(tmp_path, create_job()))
    expected, actual, generator = SiloState(model), SiloState(model), np.random.default_rng(0)
    weights, checksums = actual.encode_weights(), set()
    for step in range(1, 91):
        dropped, released = (
            create_sum(model, expected.encode_weights(), step, generator.integers(500, size=8))
            for _ in range(2)
        )
        expected.apply_step(released, step)
        if step < 10 or step > 80:  # The steps between are a replay without rows.
            actual.prepare_step(dropped, step, weights)
            if step % 2:
                actual.prepare_step(released, step, weights)
                np.testing.assert_array_equal(weights, expected.encode_weights())
                assert actual.summarize_weights(weights)[1] == expected.summarize_weights()[1]
        if step == 85:
            actual.load_checkpoint(expected.create_checkpoint(), step)
        else:
            actual.apply_step(released, step)
        if step in (2, 85, 88):
            actual.write_weights(weights)
            np.testing.assert_array_equal(weights, expected.encode_weights())
        assert actual.summarize_weights()[1] == expected.summarize_weights()[1]
        checksums.add(actual.summarize_weights()[1])
    np.testing.assert_array_equal(actual.create_checkpoint(), expected.create_checkpoint())
    assert len(checksums) == 90


def test_step_costs_do_not_grow_with_the_table(tmp_path):
    peaks, sum_sizes = [], []
    for bucket_count in 2**15, 2**20:
        job = load_overrides(tmp_path, create_job({"buckets": bucket_count}))
        state = SiloState(model := SplitModel(job))
        weights = state.encode_weights()
        weights[-1] = 12345  # A pass over the whole table would restore it.
        tracemalloc.start()
        for step in 1, 2:
            released = create_sum(model, weights, step, np.arange(32))
            state.prepare_step(released, step, weights)
            state.apply_step(released, step)
            state.write_weights(weights)
            state.summarize_weights()
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
        assert weights[-1] == 12345
        sum_sizes.append(model.get_sum_sizes("step"))
    assert sum_sizes[0] == sum_sizes[1]
    assert peaks[1] < 1.1 * peaks[0]


def measure_reply_times(tmp_path, monkeypatch, slowdown_factor=1, slows_only_decoding=False):
    """Processor time advances by the number of decoded, updated and encoded elements.

    slowdown_factor applies from step 2 on. Return the durations for three category counts.
    """
    clock = SimpleNamespace(seconds=0.0, factor=1)

    def advance_clock(seconds):
        clock.seconds += seconds

    def charge_elements(owner, name, count_elements):
        def call_function(*arguments):
            result = function(*arguments)
            factor = 1 if slows_only_decoding and owner is not model.silo else clock.factor
            advance_clock(factor * count_elements(arguments, result))
            return result

        function = getattr(owner, name)
        monkeypatch.setattr(owner, name, call_function)

    def poll_clock():
        advance_clock(1 / 8)
        return clock.seconds

    monkeypatch.setattr(sparse_tables, "time", SimpleNamespace(thread_time=lambda: clock.seconds))
    monkeypatch.setattr(time_padding, "time", SimpleNamespace(thread_time=poll_clock))
    model = SplitModel(load_overrides(tmp_path, create_job()))
    charge_elements(model.silo, "decode_sparse_gradient", lambda _, result: len(result[0]))
    charge_elements(model.sparse_optimizer, "update", lambda arguments, _: len(arguments[1]))
    charge_elements(sparse_tables, "_encode_weights", lambda _, result: len(result))
    durations = []
    for category_count in 1, 7, 32:
        weights, times = (state := SiloState(model)).encode_weights(), [clock.seconds]
        for step in 1, 2:
            clock.factor = 1 if step == 1 else slowdown_factor
            released = create_sum(model, weights, step, np.arange(32) % category_count)
            state.decode_sparse_values(released, step)
            times.append(clock.seconds)
            if step == 1:  # Only a silo that runs ahead prepares the step.
                state.prepare_step(released, step, weights)
            times.append(clock.seconds)
            state.apply_step(released, step)
            state.write_weights(weights)
            times.append(clock.seconds)
        durations.append([end - start for start, end in itertools.pairwise(times)])
        clock.factor = 1
    return durations


def test_reply_times_do_not_depend_on_the_number_of_categories(tmp_path, monkeypatch):
    durations = measure_reply_times(tmp_path, monkeypatch)
    assert durations[0] == durations[1] == durations[2]
    assert durations[0][-1] > 0


def test_reply_times_hide_the_categories_after_the_processor_slows_down(tmp_path, monkeypatch):
    durations = measure_reply_times(tmp_path, monkeypatch, slowdown_factor=2)
    assert durations[0] == durations[1] == durations[2]


def test_reply_times_hide_the_categories_after_a_slowdown_that_the_probe_misses(
    tmp_path, monkeypatch
):
    durations = measure_reply_times(
        tmp_path, monkeypatch, slowdown_factor=2, slows_only_decoding=True
    )
    assert durations[0] == durations[1] == durations[2]


@pytest.mark.parametrize(("batch_size", "width"), [(1, 1), (64, 1), (4096, 8)])
def test_checkpoints_do_not_grow_with_the_table(tmp_path, batch_size, width):
    word_rates = []
    for bucket_count in 2**22, 2**23 - 1:
        merchant = {"buckets": bucket_count, "embedding_dim": width}
        job = load_overrides(tmp_path, create_job(merchant, batch_size=batch_size))
        word_count = sum(SplitModel(job).get_sum_sizes("checkpoint").values())
        assert word_count < 2**22
        word_rates.append(word_count / job.get_checkpoint_interval())
    assert word_rates[1] < 1.1 * word_rates[0]


def test_table_row_past_the_limit_is_refused(tmp_path):
    model = SplitModel(load_overrides(tmp_path, create_job()))
    checkpoint = (state := SiloState(model)).create_checkpoint()
    checkpoint.view(np.float64)[model.silo.layout.size - 1] = 1025.0
    state.load_checkpoint(checkpoint, 1)
    with pytest.raises(RangeError, match="a sparse embedding exceeds the norm limit"):
        state.encode_weights()


@pytest.mark.parametrize(
    ("overrides", "expected_text"),
    [
        (create_job(straggler_policy="defer"), 'set training.straggler_policy = "wait"'),
        (create_job(optimizer={"type": "sgd", "momentum": 0.9}), "no lazy update"),
        (create_job(optimizer={"type": "adopt"}), "no lazy update"),
        (create_job({"buckets": 2**24}), "the limit is 67108864"),
        (create_job({"buckets": 2**16, "embedding_dim": 200}, batch_size=2**16), "its sketches"),
        (
            create_job()
            | {
                "data": {
                    "categorical": {
                        f"c{index}": {"buckets": 4, "embedding_dim": 1, "sparse": True}
                        for index in range(65)
                    }
                }
            },
            "65 columns set sparse = true and the limit is 64",
        ),
        (create_job({"buckets": 2**20 + 1, "sparse": False}), "or set sparse = true"),
        ({"data": {"categorical": {"a": {"buckets": 4, "sparse": True}}}}, "set embedding_dim"),
    ],
)
def test_unsupported_job_is_refused(tmp_path, overrides, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        load_overrides(tmp_path, overrides)


def test_only_a_true_value_changes_the_job_hash(tmp_path):
    hashes = []
    for keys in {}, {"sparse": False}, {"sparse": True}:
        job = create_job()
        job["data"]["categorical"]["merchant"] = {"buckets": 4, "embedding_dim": 2} | keys
        hashes.append(get_job_hash(load_overrides(tmp_path, job)))
    assert hashes[0] == hashes[1] != hashes[2]


def test_first_update_of_a_row_causes_no_page_fault(tmp_path):
    """A fault takes up to a millisecond, so the reply would show how many rows are new."""
    model = SplitModel(load_overrides(tmp_path, create_job({"buckets": 2**20})))
    state = SiloState(model)._tables.state
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    state[:, ::512] = 1
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count
    assert fault_count < 16  # The moments have 32 huge pages.
