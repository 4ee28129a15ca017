"""A finished run does not present its old model as the result for new data."""

import pytest

from duotrain.errors import DuotrainError
from duotrain.silo.state_files.table_digest import TABLE_DIGEST_FILE_NAME
from support.cluster_harness import create_table, create_workspace, write_silos
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (100, 50)
MESSAGE = "differs from the data that this run began with"


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 3}})


def replace_data(workspace):
    write_silos(workspace.data_directory, create_table(sum(ROW_COUNTS), seed=1), ROW_COUNTS)


def test_finished_silo_refuses_other_data_with_or_without_the_servers(workspace):
    with start_run(workspace) as run:
        run.finish()
        replace_data(workspace)
        run.start_nodes("bank-000")
        assert MESSAGE in run.wait_for_failure("bank-000")

        (run.get_state_directory("bank-001") / TABLE_DIGEST_FILE_NAME).unlink()
        for name in ("orchestrator", "helper"):
            run.nodes[name].flags["linger"] = 600
        run.start_nodes("orchestrator", "helper", "bank-001")
        assert MESSAGE in run.wait_for_failure("bank-001")


@pytest.mark.parametrize("stop_step", [2, None])
def test_local_run_refuses_other_data_after_its_end(workspace, stop_step):
    workspace.run_cluster(stop_step=stop_step)
    replace_data(workspace)
    with pytest.raises(DuotrainError, match=MESSAGE):
        workspace.run_cluster(stop_step=stop_step)
