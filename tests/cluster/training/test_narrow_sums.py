"""An overflow of a narrow sum costs a retry and changes no result. A fraud row causes none."""

import shutil

import pyarrow as pa
import pytest

from duotrain import api
from duotrain.commit.history import read_history
from support.cluster_harness import DIVIDED_LAYERS, create_table, create_workspace, write_silos
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 200)
OVERFLOW_STEP, STEP_COUNT = 5, 10


def list_sum_bit_counts(workspace):
    steps = read_history(workspace.run_directory / "helper").get_steps()
    return [entry.record.sum_bit_count for entry in steps]


def create_outlier_workspace(directory):
    """In OVERFLOW_STEP, all rows of bank-000 are fraud and have a large feature."""
    job = {
        "data": {"standardize": False},
        "model": DIVIDED_LAYERS,
        "training": {"steps": STEP_COUNT, "optimizer": {"type": "sgd", "lr": 1e-6}},
    }
    columns = create_table(sum(ROW_COUNTS)).to_pydict()
    workspace = create_workspace(directory, ROW_COUNTS, job, pa.table(columns))
    batches = list(api.iterate_batches(workspace.job_path, workspace.data_directory))
    for row_index in batches[OVERFLOW_STEP - 1]:
        if row_index < ROW_COUNTS[0]:
            columns["f0"][row_index], columns["is_fraud"][row_index] = 1000.0, 1
    write_silos(workspace.data_directory, pa.table(columns), ROW_COUNTS)
    return workspace


def test_overflow_during_run_ahead_and_catch_up_across_both_widths(tmp_path):
    workspace = create_outlier_workspace(tmp_path)
    with start_run(workspace, worker_count=2, has_separate_hosts=True) as run:

        def has_warning(name):
            return any("64 bits" in event["reason"] for event in run.read_events(name, "warning"))

        run.advance_to(OVERFLOW_STEP - 2)
        run.wait_until(lambda: has_warning("bank-000") and has_warning("orchestrator"), "overflow")
        run.advance_to(OVERFLOW_STEP + 1)
        with run.take_offline("bank-001"):
            shutil.rmtree(run.get_state_directory("bank-001"))
        run.finish_and_verify()
    bit_counts = list_sum_bit_counts(workspace)
    assert bit_counts[: OVERFLOW_STEP - 2] == [49] * (OVERFLOW_STEP - 2)
    assert not any(bit_counts[OVERFLOW_STEP - 1 :])


def test_weighted_fraud_rows_cause_no_overflow(tmp_path):
    """An overflow would show the servers which bank has a fraud row in that step."""
    job = {
        "model": {"loss": {"type": "bce", "pos_weight": 500.0}},
        "precision": {"gradient_scale": 1},
        "training": {"steps": 6, "optimizer": {"type": "sgd", "lr": 1e-4}},
    }
    workspace = create_workspace(tmp_path, job=job)
    result = workspace.run_cluster(has_separate_hosts=True)
    assert result["model_digest"] == workspace.compute_reference_digest()
    assert list_sum_bit_counts(workspace) == [59] * 6
