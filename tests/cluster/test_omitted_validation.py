"""The validation that a release without a bank omitted, after that bank has returned."""

import pytest

from cluster_harness import create_workspace
from duotrain.runtime.run_end import RUN_END_FILE_NAME
from fault_injection import runner

pytestmark = pytest.mark.cluster


@pytest.fixture
def workspace(tmp_path):
    """A run whose last step has been released without bank-000, whose data is back."""
    job = {"data": {"validation_fraction": 0.1}, "training": {"steps": 3}}
    workspace = create_workspace(tmp_path, (200, 100), job)
    with runner.start_run(workspace) as run:
        run.control.add_kill("orchestrator", "before store record validation")
        run.nodes["orchestrator"].is_supervised = False
        run.control.set_step_limit(None)
        run.wait_until(lambda: run.nodes["orchestrator"].process.poll(), "kill")
    data_path = workspace.data_directory / "bank-000.parquet"
    moved_path = data_path.rename(tmp_path / data_path.name)
    assert "validation" not in workspace.run_cluster(stop_step=3)
    moved_path.rename(data_path)
    return workspace


@pytest.mark.xfail(strict=True, raises=KeyError, reason="a run that has ended stays ended")
def test_repeated_release_with_every_bank_adds_the_omitted_validation(workspace):
    assert workspace.run_cluster()["validation"] == workspace.run_reference()["validation"]


def test_omitted_validation_is_added_after_the_removal_of_the_run_end_files(workspace):
    for path in list(workspace.run_directory.rglob(RUN_END_FILE_NAME)):
        path.unlink()
    assert workspace.run_cluster().items() >= workspace.run_reference().items()
