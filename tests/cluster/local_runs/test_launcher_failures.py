"""`duotrain local` ends, and says why, whatever wraps, delays or changes its nodes."""

import os
import signal
import sys
from types import SimpleNamespace

import pytest

from duotrain import api
from duotrain.errors import ConfigError
from duotrain.launcher.supervisor import Node, NodeFailedError, Supervisor
from support.cluster_harness import create_table, create_workspace, write_job, write_silos

pytestmark = pytest.mark.cluster

ROW_COUNTS = (90, 10)
MODULE_SOURCE = """
from torch import nn

def create_encoder(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, out_features), nn.{}())
"""


def test_run_finishes_under_a_wrapper_that_forks(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    prefix = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-m", "duotrain"]
    result = workspace.run_cluster(command_prefix=prefix)
    assert result["model_digest"] == workspace.compute_reference_digest()


def test_status_shows_the_error_of_a_bank(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS)
    workspace.run_cluster(stop_step=5)
    write_silos(workspace.data_directory, create_table(100, seed=9), ROW_COUNTS)
    with pytest.raises(NodeFailedError):
        workspace.run_cluster()
    status = api.get_status(workspace.run_directory)
    assert (status.state, status.detail[:5]) == ("failed", "bank-")


def test_restart_after_an_edit_of_the_job_file_names_the_edit(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, job={"training": {"steps": 10**6}})
    with workspace.start_cluster() as cluster:
        cluster.wait_until_step(2)
        write_job(workspace.job_path, {"seed": 1, "training": {"steps": 10**6}})
        cluster.signal_party("helper", signal.SIGKILL, index=1)
        with pytest.raises(ConfigError, match="has changed during the run"):
            cluster.wait_for_result()


def test_nodes_import_the_module_that_the_caller_does(tmp_path, monkeypatch):
    for name, activation in ("installed", "Tanh"), ("edited", "ReLU"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "own_encoder.py").write_text(MODULE_SOURCE.format(activation))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "installed"), prepend=os.pathsep)
    monkeypatch.syspath_prepend(tmp_path / "edited")
    layer = {"type": "torch", "factory": "own_encoder:create_encoder", "out_features": 8}
    workspace = create_workspace(tmp_path, ROW_COUNTS, job={"model": {"silo": [layer]}})
    assert workspace.run_cluster()["model_digest"] == workspace.compute_reference_digest()


def test_finished_orchestrator_may_restart_until_a_late_silo_has_finished(tmp_path):
    orchestrator = Node("orchestrator", tmp_path, [])
    orchestrator.read_status = lambda: SimpleNamespace(state="finished")
    silo = Node("alpha", tmp_path, [], SimpleNamespace(), role="silo")
    supervisor = Supervisor([orchestrator, silo], tmp_path / "processes.json")

    def finish_orchestrator_repeatedly():
        for _ in range(10):
            supervisor._handle_exit(orchestrator, SimpleNamespace(returncode=0))

    finish_orchestrator_repeatedly()
    supervisor.finished_parties.add("alpha")
    with pytest.raises(NodeFailedError, match="without a commit"):
        finish_orchestrator_repeatedly()
