"""The reference's child processes change no result and never outlive their run."""

import os
import signal

import msgspec
import numpy as np
import pytest

from duotrain.config.job_file import load_job, parse_job
from duotrain.data.batching.batches import BatchStream
from duotrain.data.batching.deferral import plan_step
from duotrain.data.synthetic.profiles import PROFILES, format_job
from duotrain.errors import HaltError, RangeError
from duotrain.reference import fixed_point as reference
from duotrain.training.central import row_pool
from duotrain.training.central.plain_rows import create_central_model
from support.cluster_harness import create_workspace

LINEAR, RELU = {"type": "linear", "out_features": 6}, {"type": "relu"}
OUTPUT = {"type": "linear", "out_features": 1}
ADAM = {"type": "adam", "lr": 0.01}
JOBS = {
    "embeddings_dropout_clipping": {
        "data": {"categorical": {"merchant": {"buckets": 32, "embedding_dim": 3}}},
        "model": {"silo": [LINEAR, RELU, {"type": "dropout", "p": 0.2}]},
        "training": {"max_grad_norm": 0.2, "optimizer": ADAM},
    },
    "validation_larger_than_a_batch": {
        "data": {"validation_fraction": 0.5},
        "model": {"server": [LINEAR, RELU, LINEAR, RELU, OUTPUT]},
        "training": {"batch_size": 8},
        "validation": {"interval": 3},
    },
    "fused_layers": {
        "model": {"loss": {"type": "bce", "pos_weight": 1000.0}},
        "training": {"optimizer": ADAM},
    },
    "listed_integer_above_64_bits": {"data": {"categorical": {"merchant": {"values": [10**20]}}}},
    "no_silo_layers": {"model": {"silo": []}},
    "no_server_layers": {"model": {"silo": [LINEAR, RELU, OUTPUT], "server": []}},
    "fewer_rows_than_processes": {"training": {"batch_size": 2}},
    "several_chunks_per_process": {"training": {"batch_size": 1000}},
}


@pytest.fixture
def children(monkeypatch):
    """Collect the pool's processes, and check that all of them have ended after the test."""
    processes, start_processes = [], row_pool.RowPool._start_processes

    def record_processes(pool):
        start_processes(pool)
        processes.extend(process for process, _ in pool._children)

    monkeypatch.setattr(row_pool.RowPool, "_start_processes", record_processes)
    yield processes
    assert [process.returncode is not None for process in processes] == [True] * 3


def train_with_processes(monkeypatch, workspace, process_count, **options):
    monkeypatch.setattr(reference, "choose_process_count", lambda *_: process_count)
    output_directory = workspace.job_path.with_name(f"output-{process_count}")
    job = load_job(workspace.job_path)
    return reference.run_reference(job, workspace.data_directory, output_directory, **options)


@pytest.mark.parametrize("name", JOBS)
def test_result_equals_that_of_one_process(tmp_path, monkeypatch, children, name):
    workspace = create_workspace(tmp_path, (700, 400, 1), JOBS[name])
    expected = train_with_processes(monkeypatch, workspace, 0)
    assert train_with_processes(monkeypatch, workspace, 3) == expected


def test_replayed_deferrals_do_not_use_the_prefetched_batch(tmp_path, monkeypatch, children):
    row_counts, training = [200] * 8, {"batch_size": 256, "straggler_policy": "defer"}
    workspace = create_workspace(tmp_path, row_counts, {"training": training})
    stream = BatchStream(load_job(workspace.job_path), row_counts)
    debts, plans = np.zeros(8, np.int64), []
    for step in range(1, 6):
        counts = plan_step(stream, step, debts, [0] if step == 3 else [])
        debts += stream.get_wait_counts(step) - counts
        plans.append(counts.tolist())
    assert plans[2][0] == 0
    expected = train_with_processes(monkeypatch, workspace, 0, plans=plans)
    assert train_with_processes(monkeypatch, workspace, 3, plans=plans) == expected


def test_range_error_of_a_child_reaches_the_caller(tmp_path, monkeypatch, children):
    model = {"silo": [LINEAR] * 4 + [OUTPUT], "server": []}
    optimizer = {"type": "sgd", "lr": 10.0}
    workspace = create_workspace(
        tmp_path, job={"model": model, "training": {"optimizer": optimizer}}
    )
    with pytest.raises(RangeError, match="a row's") as expected:
        train_with_processes(monkeypatch, workspace, 0)
    with pytest.raises(RangeError, match="a row's") as actual:
        train_with_processes(monkeypatch, workspace, 3)
    assert str(actual.value).split(";")[-1] == str(expected.value).split(";")[-1]  # The step.


def test_killed_child_ends_the_run_without_a_model(tmp_path, monkeypatch, children):
    def kill_child(step):
        os.kill(children[1].pid, signal.SIGKILL)
        children[1].wait()

    with pytest.raises(HaltError, match=r"child process .* ended with status -9; check") as raised:
        train_with_processes(monkeypatch, create_workspace(tmp_path), 3, on_step=kill_child)
    assert raised.value.is_transient  # A verifying bank then exits with 75, and is restarted.
    assert not list((tmp_path / "output-3").iterdir())


@pytest.mark.parametrize(
    ("profile", "step_count", "batch_size", "expected"),
    [
        ("benchmark", 14649, 4096, 23),
        ("benchmark", 14649, 512, 4),
        ("benchmark", 100, 4096, 5),
        ("benchmark", 20, 4096, 0),
        ("many-silos", 14649, 4096, 0),
    ],
)
def test_process_count_follows_the_work(monkeypatch, profile, step_count, batch_size, expected):
    monkeypatch.setattr(row_pool, "get_core_count", lambda: 24)
    job = parse_job(format_job(profile, PROFILES[profile], 7, step_count))
    training = msgspec.structs.replace(job.training, batch_size=batch_size)
    model = create_central_model(msgspec.structs.replace(job, training=training))
    assert row_pool.choose_process_count(model, step_count) == expected
