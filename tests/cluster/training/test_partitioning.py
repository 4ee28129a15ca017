"""How a table is cut into silos, workers and processes never changes the model."""

import signal
from pathlib import Path

import numpy as np
import pyarrow.csv
import pytest

from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import load_job
from duotrain.training.model import SplitModel, Sum
from duotrain.training.placement.topology import MIN_LARGE_PART_WORKER_COUNT, prefers_large_parts
from support.cluster_harness import create_table, create_workspace, wait_until, write_silos
from support.fault_injection.control import Control
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster

CREDIT_CARD_PATH = Path(__file__).parents[4] / "shared" / "data" / "creditcard_small.csv"
ROW_COUNT = 1000


def cut_unevenly(row_count, silo_count):
    """Return sizes that follow Zipf's law. With several silos, the last has one row."""
    weights = 1 / np.arange(1, silo_count + 1) ** 1.3
    sizes = np.maximum(1, (row_count * weights / weights.sum() * 0.9).astype(int))
    sizes[-1] = 1
    sizes[0] += row_count - sizes.sum()
    return sizes.tolist()


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("silo_count", "hidden_widths", "worker_count"),
    [
        (1, (6,), 1),
        (3, (6,), 2),
        (14, (6,), 3),
        (100, (6,), 2),
        (3, (), 1),
        (14, (), 2),
        (1, (8, 6, 4), 3),
        (14, (8, 6, 4), 1),
    ],
)
def test_every_cut_gives_the_digest_of_the_whole_table(
    tmp_path, silo_count, hidden_widths, worker_count
):
    job = {
        "model": {"server": list_layers(*hidden_widths, 1)},
        "training": {"batch_size": 96, "steps": 36, "checkpoint_interval": 10},  # 3.5 epochs.
    }
    table, row_counts = create_table(ROW_COUNT), cut_unevenly(ROW_COUNT, silo_count)
    workspace = create_workspace(tmp_path / "cut", row_counts, job, table)
    with workspace.start_cluster(worker_count=worker_count) as cluster:
        result = cluster.wait_for_result(timeout_seconds=800)

    whole = create_workspace(tmp_path / "whole", [ROW_COUNT], job, table)
    assert result["model_digest"] == whole.compute_reference_digest()
    assert result["model_digest"] == workspace.compute_reference_digest()
    if silo_count > 1:
        last_counts = [[*step["row_counts"].values()][-1] for step in workspace.read_log()]
        assert row_counts[-1] == 1
        assert sum(last_counts) in (3, 4)  # Once per epoch, so it is absent from most batches.


@pytest.mark.parametrize("policy", ["wait", "defer"])
def test_large_parts_on_their_own_workers_do_not_change_the_digest(tmp_path, policy):
    job = {
        "model": {"silo": list_layers(200, 256), "server": list_layers(100, 1)},
        "training": {
            "steps": 6,
            "checkpoint_interval": 4,
            "straggler_policy": policy,
            "min_contributing_silos": 1,
        },
    }
    workspace = create_workspace(tmp_path, (200, 150), job)
    result = workspace.run_cluster(worker_count=MIN_LARGE_PART_WORKER_COUNT)

    assert result["model_digest"] == workspace.compute_reference_digest(replay=True)
    assert prefers_large_parts(load_consortium(workspace.run_directory / "consortium.toml"))
    model = SplitModel(
        load_job(workspace.job_path), MIN_LARGE_PART_WORKER_COUNT, has_large_parts=True
    )
    parts = [*model.list_parts("step", Sum.SERVER), *model.list_parts("step", Sum.SILO)]
    assert [part.owner_index for part in parts] == [0, 1, 2, 3]


@pytest.mark.parametrize(("worker_count", "silo_process_count"), [(1, 1), (1, 3), (3, 2)])
def test_worker_and_process_counts_do_not_change_the_digest(
    tmp_path, worker_count, silo_process_count
):
    """The first silo has several routes, and each step spans an epoch boundary."""
    job = {"training": {"batch_size": 2048, "steps": 8}, "data": {"validation_fraction": 0.4}}
    workspace = create_workspace(tmp_path, (3000, 500, 1), job)
    result = workspace.run_cluster(worker_count=worker_count, silo_process_count=silo_process_count)
    assert workspace.run_reference().items() <= result.items()


def test_launcher_survives_sigkill_of_every_kind_of_process(tmp_path):
    job = {"training": {"batch_size": 1536, "steps": 40, "checkpoint_interval": 7}}
    workspace = create_workspace(tmp_path, (3000, 500, 100), job)
    control = Control(tmp_path / "control")
    prefix = control.create_command_prefix(workspace.run_directory)
    control.set_step_limit(0)
    # Index 0 is a coordinator or a silo's main process. The others are workers or its children.
    killed_processes = [
        (name, index)
        for index in (0, 1, 2, None)
        for name in ("helper", "orchestrator", "bank-000")
    ]
    with workspace.start_cluster(
        worker_count=2, silo_process_count=3, command_prefix=prefix
    ) as cluster:
        for kill_index, (name, index) in enumerate(killed_processes):
            step = 3 * kill_index + 3
            control.set_step_limit(step)
            cluster.wait_until_step(step)
            wait_until(lambda: len(cluster.get_process_ids(name)) == 3, "processes")  # noqa: B023
            control.set_step_limit(step + 2)
            cluster.signal_party(name, signal.SIGKILL, index)
        control.set_step_limit(None)
        result = cluster.wait_for_result()
    assert result["model_digest"] == workspace.compute_reference_digest()
    logs = [workspace.read_log(name) for name in ("orchestrator", "helper")]
    hashes = [[step["record_hash"] for step in log] for log in logs]
    assert hashes[0] == hashes[1]


@pytest.mark.skipif(not CREDIT_CARD_PATH.exists(), reason=f"{CREDIT_CARD_PATH} is absent")
def test_real_card_transactions_train_to_a_useful_model(tmp_path):
    table = pyarrow.csv.read_csv(CREDIT_CARD_PATH)
    table = table.take(np.random.default_rng(0).permutation(table.num_rows))
    job = {
        "data": {
            "label": "Class",
            "numeric": [*(f"V{number}" for number in range(1, 29)), "Amount"],
            "log1p": ["Amount"],
            "validation_fraction": 0.25,
        },
        "model": {
            "silo": [{"type": "linear", "out_features": 32}, {"type": "relu"}],
            "server": list_layers(16, 1),
        },
        "training": {"batch_size": 256, "steps": 150},
    }
    workspace = create_workspace(tmp_path, [], job, table)
    write_silos(workspace.data_directory, table, cut_unevenly(table.num_rows, 5))
    result = workspace.run_cluster()
    assert workspace.run_reference().items() <= result.items()
    assert result["validation"]["average_precision"] > 0.9  # A constant score gives 0.09.
