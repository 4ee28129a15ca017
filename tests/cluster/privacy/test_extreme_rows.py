"""What a server observes must not depend on a bank's extreme fraud rows."""

import pyarrow as pa
import pytest

from duotrain import api
from duotrain.commit.history import read_history
from duotrain.monitoring.status_files import read_events
from support.cluster_harness import DIVIDED_LAYERS, create_table, create_workspace, write_silos

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 200)
OUTLIER_STEP, STEP_COUNT = 5, 10


def create_outlier_workspace(directory):
    """In OUTLIER_STEP, all rows of bank-000 are fraud and have a large feature."""
    job = {
        "data": {"standardize": False},
        "model": DIVIDED_LAYERS,
        "training": {"steps": STEP_COUNT, "optimizer": {"type": "sgd", "lr": 1e-6}},
    }
    columns = create_table(sum(ROW_COUNTS)).to_pydict()
    workspace = create_workspace(directory, ROW_COUNTS, job, pa.table(columns))
    batches = list(api.iterate_batches(workspace.job_path, workspace.data_directory))
    for row_index in batches[OUTLIER_STEP - 1]:
        if row_index < ROW_COUNTS[0]:
            columns["f0"][row_index], columns["is_fraud"][row_index] = 1000.0, 1
    write_silos(workspace.data_directory, pa.table(columns), ROW_COUNTS)
    return workspace


def test_extreme_fraud_rows_change_no_sum_width_and_cause_no_warning(tmp_path):
    workspace = create_outlier_workspace(tmp_path)
    result = workspace.run_cluster(worker_count=2, has_separate_hosts=True)
    assert result["model_digest"] == workspace.compute_reference_digest()
    for name in "orchestrator", "helper":
        directory = workspace.run_directory / name
        assert [event for event in read_events(directory) if event["event"] == "warning"] == []
        assert not any(entry.record.sum_bit_count for entry in read_history(directory).entries)
