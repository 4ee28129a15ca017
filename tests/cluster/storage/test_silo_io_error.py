"""An I/O error during a silo's attempt ends only that silo."""

import sys

import pytest

from duotrain.monitoring.status_files import read_events
from support.cluster_harness import create_workspace

pytestmark = pytest.mark.cluster

NODE_SCRIPT = """
import errno, os, sys
from duotrain.storage import state_file
from duotrain.cli.main import run_command

def open_replacement(path, mode, open_file=state_file.open_replacement):
    if path.name == "own-metrics.v1":
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return open_file(path, mode=mode)

if any(argument.endswith("run/bank-000") for argument in sys.argv):
    state_file.open_replacement = open_replacement
    if process_id := os.fork():  # As an operator would, restart the silo with a repaired disk.
        os.waitpid(process_id, 0)
        os.execv(sys.executable, [sys.executable, "-m", "duotrain", *sys.argv[2:]])
    os.dup2(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), 2)
sys.exit(run_command(sys.argv[2:]))
"""


def test_other_nodes_wait_for_a_silo_with_an_io_error(tmp_path):
    workspace = create_workspace(tmp_path, (200, 200), {"data": {"validation_fraction": 0.2}})
    stderr_path = tmp_path / "stderr"
    prefix = [sys.executable, "-c", NODE_SCRIPT, str(stderr_path)]
    assert workspace.run_cluster(command_prefix=prefix, worker_count=1)["steps"] == 20
    assert "own-metrics.v1 (Input/output error)" in stderr_path.read_text()
    assert "unexpected" not in str(read_events(workspace.run_directory / "orchestrator"))
