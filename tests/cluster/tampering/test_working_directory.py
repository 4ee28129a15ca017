"""No child process imports a module from the working directory, which others may write to."""

import pytest

from duotrain.reference import fixed_point as reference
from support.cluster_harness import create_workspace, wait_until

pytestmark = pytest.mark.cluster


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    (tmp_path / "duotrain.py").write_text("open('imported', 'w').close()\n")
    monkeypatch.chdir(tmp_path)
    for variable_name in "PYTHONPATH", "PYTHONSAFEPATH":
        monkeypatch.delenv(variable_name, raising=False)
    yield create_workspace(tmp_path, (600, 10), {"training": {"batch_size": 512, "steps": 2}})
    assert not (tmp_path / "imported").exists()


def test_nodes_and_executors_ignore_the_working_directory(workspace):
    with workspace.start_cluster(worker_count=1, silo_process_count=2) as cluster:
        wait_until(
            lambda: cluster.get_status() and cluster.launcher.get_process_ids()["bank-000"][1:],
            "child process of bank-000",
        )
        assert cluster.wait_for_result()["steps"] == 2


def test_file_readers_and_row_pool_ignore_the_working_directory(workspace, monkeypatch):
    monkeypatch.setattr(reference, "MIN_ISOLATED_FILE_BYTES", 0)
    monkeypatch.setattr(reference, "choose_process_count", lambda *_: 1)
    assert workspace.run_reference()["steps"] == 2
